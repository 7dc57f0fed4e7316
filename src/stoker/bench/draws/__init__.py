"""Scenarios that nobody tuned to, drawn whole from a seed."""
