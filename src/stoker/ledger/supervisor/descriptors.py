"""Borrows the open files of a child process (on Linux)."""

import contextlib
import ctypes
import errno
import os
import sys
from collections.abc import Iterator

_PIDFD_OPEN, _PIDFD_GETFD = 434, 438
"""The same on every architecture that etcd runs on. Not every Python has `os.pidfd_open`."""


def _system_call(*arguments: int) -> int:
    result: int = ctypes.CDLL(None, use_errno=True).syscall(*map(ctypes.c_long, arguments))
    if result < 0:
        raise OSError(code := ctypes.get_errno(), os.strerror(code))
    return result


def open_files(pid: int) -> Iterator[tuple[int, str]]:
    """Each one's number, and what it leads to."""
    for number in os.listdir(f"/proc/{pid}/fd"):
        with contextlib.suppress(FileNotFoundError):
            yield int(number), os.readlink(f"/proc/{pid}/fd/{number}")


class Descriptors:
    """Raises `OSError` where the system does not let a parent borrow its child's descriptors."""

    def __init__(self, pid: int) -> None:
        if sys.platform != "linux":
            raise OSError(errno.ENOSYS, "only Linux can")
        self._pid = pid
        self._process = _system_call(_PIDFD_OPEN, pid, 0)

    def named(self) -> Iterator[tuple[int, str]]:
        return open_files(self._pid)

    def borrow(self, number: int) -> int | None:
        """A descriptor that shares the child's position and locks. None if it was just closed."""
        try:
            return _system_call(_PIDFD_GETFD, self._process, number, 0)
        except OSError as error:
            if error.errno == errno.EBADF:
                return None
            raise

    def close(self) -> None:
        os.close(self._process)
