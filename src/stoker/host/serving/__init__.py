"""Clients' requests: admission, the way to a session's owner, and what is shown of it."""
