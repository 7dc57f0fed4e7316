"""Durable directories, and a ready class that runs confined commands in one."""
