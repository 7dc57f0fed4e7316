"""Hosts' commits on the disks of the ledger's members. See journal/log-in-frames.md."""
