"""Reads a file that a person named, which may be the wrong one, and huge."""

import errno
from pathlib import Path

from stoker.limits import MIB


def read_limited(path: Path, limit_mib: int = 16) -> bytes:
    """Raises `OSError`, also past the limit. A pipe or a device has no size to ask for, so this
    reads one byte more than the limit."""
    with path.open("rb") as file:
        data = file.read(limit_mib * MIB + 1)
    if len(data) > limit_mib * MIB:
        raise OSError(errno.EFBIG, f"the file is over the limit of {limit_mib} MiB")
    return data
