"""Makes a running etcd's connections give up when the other end falls silent (on Linux).

From 3.5 on, the timeout on etcd's streams from its peers has no effect. After a partition they sit
in TCP's backoff for about as long as it lasted, and the member cannot vote meanwhile.
"""

import contextlib
import ctypes
import errno
import os
import socket
import sys
from pathlib import Path

SILENCE_S = 4
_PIDFD_OPEN, _PIDFD_GETFD = 434, 438
"""The same on every architecture that etcd runs on. Not every Python has `os.pidfd_open`."""


def _system_call(*arguments: int) -> int:
    result: int = ctypes.CDLL(None, use_errno=True).syscall(*map(ctypes.c_long, arguments))
    if result < 0:
        raise OSError(code := ctypes.get_errno(), os.strerror(code))
    return result


class Sockets:
    """Raises `OSError` where the system does not let a parent borrow its child's descriptors."""

    def __init__(self, pid: int) -> None:
        if sys.platform != "linux":
            raise OSError(errno.ENOSYS, "only Linux can")
        self._folder = Path(f"/proc/{pid}/fd")
        self._process = _system_call(_PIDFD_OPEN, pid, 0)
        self._seen: set[str] = set()

    def limit_new(self) -> None:
        """Accepted connections inherit the limits of their listener. Dialled ones need a visit."""
        seen, self._seen = self._seen, set()
        for path in self._folder.iterdir():
            with contextlib.suppress(FileNotFoundError):
                if (name := os.readlink(path)).startswith("socket:"):
                    if name not in seen:
                        self._limit(int(path.name))
                    self._seen.add(name)

    def _limit(self, number: int) -> None:
        try:
            borrowed = _system_call(_PIDFD_GETFD, self._process, number, 0)
        except OSError as error:
            if error.errno == errno.EBADF:  # It has just been closed.
                return
            raise
        try:
            with contextlib.suppress(OSError):  # It is not TCP.
                each = socket.socket(fileno=borrowed)
                try:
                    each.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, 1000 * SILENCE_S)
                    each.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, SILENCE_S // 2)
                    each.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, 1)
                    each.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, True)
                finally:
                    each.detach()
        finally:
            os.close(borrowed)

    def close(self) -> None:
        os.close(self._process)
