"""Copies of working sessions, kept by the host that would take them over. See journal/standbys.md.

A copy is only a cache. A takeover reads the ledger as ever, and replays whatever has no valid copy.
"""
