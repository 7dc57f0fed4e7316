"""Logs, metrics, traces, and the account of where a turn's time went."""
