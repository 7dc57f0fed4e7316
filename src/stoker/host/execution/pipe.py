"""Either end of the connection between a host and one of its agent workers."""

import socket
from collections.abc import Callable
from typing import TypeVar

from stoker.host.execution import wire
from stoker.net.pipe import Pipe

T = TypeVar("T")


class WorkerPipe(Pipe[T]):
    weighers = wire.WEIGHERS
    after_reading: Callable[[], None]
    """Acts on all that one read has brought, with no turn of the loop in between."""

    async def open_on(self, connection: socket.socket) -> None:
        """Attach a socket to an end that was already taking messages."""
        self._socket = connection
        await self.open()

    def data_received(self, data: bytes) -> None:
        super().data_received(data)
        self.after_reading()
