"""Turns a configuration into running processes."""
