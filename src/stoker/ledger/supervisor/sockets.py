"""Makes a running etcd's connections give up when the other end falls silent (on Linux).

From 3.5 on, the timeout on etcd's streams from its peers has no effect. After a partition they sit
in TCP's backoff for about as long as it lasted, and the member cannot vote meanwhile.
"""

import contextlib
import os
import socket
from collections.abc import Callable

from stoker.ledger.supervisor.descriptors import Descriptors, open_files

SILENCE_S = 4


def sockets_of(pid: int) -> set[str]:
    """Empty if they cannot be listed."""
    with contextlib.suppress(OSError):
        return {name for _, name in open_files(pid) if name.startswith("socket:")}
    return set()


class Sockets:
    """Raises `OSError` as `Descriptors` does."""

    def __init__(self, pid: int) -> None:
        self._descriptors = Descriptors(pid)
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
        for number, name in self._descriptors.named():
            if name.startswith("socket:"):
                self._ages[name] = ages.get(name, -1) + 1
                if self._ages[name] == age:
                    self._borrow(number, action)

    def _borrow(self, number: int, action: Callable[[socket.socket], None]) -> None:
        if (borrowed := self._descriptors.borrow(number)) is None:
            return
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
        self._descriptors.close()


def _limit(each: socket.socket) -> None:
    each.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, 1000 * SILENCE_S)
    each.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, SILENCE_S // 2)
    each.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, 1)
    each.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, True)


def _hang_up(each: socket.socket) -> None:
    # A listener has no peer, and the stream to systemd's journal is not TCP.
    if each.getpeername() and each.family != socket.AF_UNIX:
        each.shutdown(socket.SHUT_RDWR)
