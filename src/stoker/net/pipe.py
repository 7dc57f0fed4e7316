"""Messages between a process and one of its workers: in order, in one write a turn of the loop."""

import asyncio
import socket
from collections.abc import Callable
from typing import Any, ClassVar, Generic, TypeVar, cast

import msgspec

from stoker.net.bulk import Weighers
from stoker.net.frames import Buffer, FrameDecoder, LargeMessage, Outbox, encode

T = TypeVar("T")


class Pipe(asyncio.Protocol, Generic[T]):
    """Nothing here bounds what waits to be written."""

    weighers: ClassVar[Weighers] = {}

    def __init__(
        self, sock: socket.socket, kind: Any, receive: Callable[[T], None], lost: Callable[[], None]
    ) -> None:
        self._socket = sock
        self._transport: asyncio.Transport | None = None
        self._frames: FrameDecoder[T] = FrameDecoder(msgspec.msgpack.Decoder(list[kind]))
        self._receive, self._lost = receive, lost
        self._loop = asyncio.get_running_loop()
        self._unwritten: list[Buffer] = []
        self.outbox = Outbox()

    async def open(self) -> None:
        await self._loop.create_unix_connection(lambda: self, sock=self._socket)

    def close(self) -> None:
        if self._transport:
            self._transport.abort()
        else:
            self._socket.close()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self.flush()

    def data_received(self, data: bytes) -> None:
        for messages in self._frames.feed(data):
            for message in messages:
                self._receive(message)

    def connection_lost(self, exc: Exception | None) -> None:
        self._lost()

    def send(self, message: object) -> None:
        encoded = encode(message, self.weighers)
        if isinstance(encoded, LargeMessage):
            # Alone in the outbox, it can neither overtake nor be overtaken.
            self.flush()
            self.outbox.add(encoded)
            return self.flush()
        if not self.outbox.size:
            self._loop.call_soon(self.flush)
        self.outbox.add(encoded)

    def flush(self) -> None:
        while self.outbox.size:
            self._unwritten += self.outbox.take()
        if self._transport and self._unwritten:
            data, self._unwritten = self._unwritten, []
            if not self._transport.is_closing():
                self._transport.writelines(data)
