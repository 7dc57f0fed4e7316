"""A file's extended attributes. Only those under `user.` are saved: the others belong to the
machine, as owners do."""

import errno
import os
import stat
import sys
from collections.abc import Iterator
from contextlib import contextmanager, suppress

Attributes = tuple[tuple[bytes, bytes], ...]


def _names(file: int) -> list[bytes]:
    if sys.platform == "linux":
        with suppress(OSError):  # Some file systems have none.
            return sorted(os.fsencode(it) for it in os.listxattr(file) if it.startswith("user."))
    return []


@contextmanager
def _allowed(file: int, right: int) -> Iterator[None]:
    """Linux checks the file's mode, and not how it was opened."""
    mode = stat.S_IMODE(os.fstat(file).st_mode)
    if lacking := right & ~mode:
        os.fchmod(file, mode | right)
    try:
        yield
    finally:
        if lacking:
            os.fchmod(file, mode)


def attributes_of(file: int) -> Attributes:
    if not (names := _names(file)):
        return ()
    found = []
    with _allowed(file, stat.S_IRUSR):
        for name in names:
            try:
                found.append((name, os.getxattr(file, name)))
            except OSError as error:
                if error.errno != errno.ENODATA:  # A program may have just removed it.
                    raise
    return tuple(found)


def set_attributes(file: int, attributes: Attributes) -> None:
    if (stale := _names(file)) or attributes:
        with _allowed(file, stat.S_IWUSR):
            for name in stale:
                os.removexattr(file, name)
            for name, value in attributes:
                os.setxattr(file, name, value)
