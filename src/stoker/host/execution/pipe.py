"""The two ends of the connection between a host and one of its agent workers."""

import asyncio
import select
import socket
from collections import deque
from collections.abc import Callable
from contextlib import suppress
from typing import cast

from stoker.host.execution import wire
from stoker.net.frames import PIECE_BYTES, Buffer
from stoker.net.pipe import Pipe


class PipeToWorker(Pipe[wire.Report]):
    """It takes messages before it has a socket. `after_reading` acts on all that one read has
    brought, with no turn of the loop in between."""

    weighers = wire.WEIGHERS

    def __init__(
        self,
        receive: Callable[[wire.Report], None],
        after_reading: Callable[[], None],
        lost: Callable[[], None],
    ) -> None:
        super().__init__(cast(socket.socket, None), wire.Report, receive, lost)
        self._after_reading = after_reading
        self._loop = asyncio.get_running_loop()

    async def open_on(self, connection: socket.socket) -> None:
        self._socket = connection
        await self.open()

    def data_received(self, data: bytes) -> None:
        super().data_received(data)
        self._after_reading()

    def _flush_soon(self) -> None:
        self._loop.call_soon(self.flush)


class PipeToHost(Pipe[wire.Order]):
    """It needs no event loop, which would cost each worker 2 MB. See journal/agents-apart.md."""

    weighers = wire.WEIGHERS

    def __init__(
        self,
        connection: socket.socket,
        receive: Callable[[wire.Order], None],
        lost: Callable[[], None],
    ) -> None:
        connection.setblocking(True)  # Whatever default timeout the app has set.
        super().__init__(connection, wire.Order, receive, lost)
        self._unsent = deque[Buffer]()
        self._poll = select.poll()
        self._poll.register(connection, select.POLLIN | select.POLLOUT)

    def exchange(self, may_wait: bool) -> None:
        """Write what the socket has room for, and read once. If it `may_wait`, it returns only
        when there was something to read, or is room to write more."""
        self.flush()
        try:
            if self._unsent and not self._write_some() and may_wait:
                self._poll.poll()
            waits = may_wait and not self._unsent
            data = self._socket.recv(PIECE_BYTES, 0 if waits else socket.MSG_DONTWAIT)
        except BlockingIOError:
            return
        except ConnectionError:
            data = b""
        if data:
            self.data_received(data)
        else:
            self._lost()

    def _write_some(self) -> bool:
        """Returns whether that was all."""
        unsent = self._unsent
        with suppress(BlockingIOError):
            while unsent:
                sent = self._socket.send(unsent[0], socket.MSG_DONTWAIT)
                if sent < len(unsent[0]):
                    unsent[0] = memoryview(unsent[0])[sent:]
                    break
                unsent.popleft()
        return not unsent

    def _flush_soon(self) -> None:
        """`exchange` does."""

    def _write(self, *data: Buffer) -> None:
        self._unsent += data
