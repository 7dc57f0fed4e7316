"""Runs one etcd member, and keeps it from voting with a disk that has forgotten what it confirmed.

`admission` decides, `shell` acts, and the rest are its hands.
"""
