"""Stateful objects on a sandbox: making them, and finding all the state that is theirs."""
