"""Watched conversations with a coding assistant: its app, model server, users and checker."""
