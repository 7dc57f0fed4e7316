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
_PIDFD_GETFD = 438
"""The system call's number, on every architecture that etcd runs on."""


class Sockets:
    """Raises `OSError` where the system does not let a parent borrow its child's descriptors."""

    def __init__(self, pid: int) -> None:
        if sys.platform != "linux":
            raise OSError(errno.ENOSYS, "only Linux can")
        self._folder = Path(f"/proc/{pid}/fd")
        self._process = os.pidfd_open(pid)
        self._call = ctypes.CDLL(None, use_errno=True).syscall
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
        if (borrowed := self._call(_PIDFD_GETFD, self._process, number, 0)) < 0:
            if (code := ctypes.get_errno()) in (errno.EBADF, errno.ESRCH):  # It has just gone.
                return
            raise OSError(code, os.strerror(code))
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
