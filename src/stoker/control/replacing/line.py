"""The connection between a node's old process and its new one."""

import asyncio
import os
import signal
import socket
import struct
from collections import deque
from collections.abc import Callable
from contextlib import suppress

from stoker.net.pipe import Pipe
from stoker.protocol.succession import Succession

_CREDENTIALS = struct.Struct("iII")


def peer_of(sock: socket.socket) -> tuple[int, int]:
    """The process and the user at the other end. The first is 0 in another container."""
    found = sock.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, _CREDENTIALS.size)
    pid, user, _ = _CREDENTIALS.unpack(found)
    return pid, user


class Line:
    """Messages wait for `next`, until `listen` is called."""

    def __init__(self, sock: socket.socket) -> None:
        self._pid, _ = peer_of(sock)
        self._unread = deque[Succession]()
        self._receive: Callable[[Succession], None] = self._keep
        self._stirred = asyncio.Event()
        self.lost = asyncio.Event()
        self._pipe = Pipe[Succession](sock, Succession, self._on_message, self._on_lost)
        self.open, self.send, self.flush = self._pipe.open, self._pipe.send, self._pipe.flush
        self.close = self._pipe.close

    async def next(self) -> Succession | None:
        """None once the other process has gone."""
        while not (self._unread or self.lost.is_set()):
            self._stirred.clear()
            await self._stirred.wait()
        return self._unread.popleft() if self._unread else None

    def listen(self, receive: Callable[[Succession], None]) -> None:
        self._receive = receive
        while self._unread:
            receive(self._unread.popleft())

    def kill_peer(self) -> None:
        if self._pid and not self.lost.is_set():  # So its id has not passed to another process.
            with suppress(OSError):
                os.kill(self._pid, signal.SIGKILL)
        self.close()

    def _on_message(self, message: Succession) -> None:
        self._receive(message)

    def _keep(self, message: Succession) -> None:
        self._unread.append(message)
        self._stirred.set()

    def _on_lost(self) -> None:
        self.lost.set()
        self._stirred.set()
