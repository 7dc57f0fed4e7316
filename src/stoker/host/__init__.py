"""Hosts: they own shards of sessions, run their agents, and commit every outcome."""
