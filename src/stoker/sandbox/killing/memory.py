"""Memory that processes can share by passing a descriptor."""

import os
import tempfile


def shared_memory(size: int) -> int:
    """Its descriptor. Some builds of Python for Linux have no `memfd_create` either."""
    if hasattr(os, "memfd_create"):
        descriptor = os.memfd_create("stoker")
    else:
        with tempfile.TemporaryFile() as file:
            descriptor = os.dup(file.fileno())
    os.ftruncate(descriptor, size)
    return descriptor
