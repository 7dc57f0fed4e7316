"""The files in which a node keeps its copies of the app's code."""

import os
import tempfile


def open_copies(folder: str, name: str) -> int:
    """A descriptor for `Sources`. In a folder, the file may hold an earlier process's copies."""
    if folder:
        os.makedirs(folder, 0o700, exist_ok=True)
        return os.open(os.path.join(folder, name), os.O_RDWR | os.O_CREAT, 0o600)
    if hasattr(os, "memfd_create"):
        return os.memfd_create("stoker")
    with tempfile.TemporaryFile() as file:
        return os.dup(file.fileno())
