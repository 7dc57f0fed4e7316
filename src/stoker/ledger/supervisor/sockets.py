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
from collections.abc import Callable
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
        self._ages: dict[str, int] = {}

    def limit_new(self) -> None:
        """Accepted connections inherit the limits of their listener. Dialled ones need a visit."""
        self._visit(0, _limit)

    def hang_up_old(self) -> None:
        """End the connections that have lasted through `SILENCE_S` calls, one a second.

        A joining etcd asks each peer in turn for its version. It would wait for ever for one that
        is frozen, whose kernel keeps the connection alive. It does without an answer that fails.
        """
        self._visit(SILENCE_S, _hang_up)

    def _visit(self, age: int, action: Callable[[socket.socket], None]) -> None:
        ages, self._ages = self._ages, {}
        for path in self._folder.iterdir():
            with contextlib.suppress(FileNotFoundError):
                if (name := os.readlink(path)).startswith("socket:"):
                    self._ages[name] = ages.get(name, -1) + 1
                    if self._ages[name] == age:
                        self._borrow(int(path.name), action)

    def _borrow(self, number: int, action: Callable[[socket.socket], None]) -> None:
        try:
            borrowed = _system_call(_PIDFD_GETFD, self._process, number, 0)
        except OSError as error:
            if error.errno == errno.EBADF:  # It has just been closed.
                return
            raise
        try:
            with contextlib.suppress(OSError):  # It is not TCP, or not connected.
                each = socket.socket(fileno=borrowed)
                try:
                    action(each)
                finally:
                    each.detach()
        finally:
            os.close(borrowed)

    def close(self) -> None:
        os.close(self._process)


def _limit(each: socket.socket) -> None:
    each.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, 1000 * SILENCE_S)
    each.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, SILENCE_S // 2)
    each.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, 1)
    each.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, True)


def _hang_up(each: socket.socket) -> None:
    # A listener has no peer, and the stream to systemd's journal is not TCP.
    if each.getpeername() and each.family != socket.AF_UNIX:
        each.shutdown(socket.SHUT_RDWR)
