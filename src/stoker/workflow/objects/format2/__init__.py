"""Reads the snapshots of formats 1 and 2. It is frozen, since it must find what those found."""
