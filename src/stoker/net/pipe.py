"""Messages between a process and one of its workers: in order, in one write a turn of the loop."""

import asyncio
import socket
from collections.abc import Callable
from functools import cache
from itertools import chain
from typing import Any, ClassVar, Generic, TypeVar, cast

import msgspec

from stoker.net.bulk import Weighers
from stoker.net.frames import PIECE_BYTES, Buffer, FrameDecoder, LargeMessage, batch_frame, encode

T = TypeVar("T")


@cache
def decoder_of(kind: Any) -> "msgspec.msgpack.Decoder[list[Any]]":
    return msgspec.msgpack.Decoder(list[kind])


class Pipe(asyncio.Protocol, Generic[T]):
    """Nothing here bounds what waits to be written."""

    weighers: ClassVar[Weighers] = {}

    def __init__(
        self, sock: socket.socket, kind: Any, receive: Callable[[T], None], lost: Callable[[], None]
    ) -> None:
        self._socket = sock
        self._transport: asyncio.Transport | None = None
        self._frames: FrameDecoder[T] = FrameDecoder(decoder_of(kind))
        self._receive, self._lost = receive, lost
        self._unwritten: list[Buffer] = []
        self._batch: list[bytes] = []
        self.batch_bytes = 0
        """The size of the small messages that wait for the end of this turn."""

    async def open(self) -> None:
        await asyncio.get_running_loop().create_unix_connection(lambda: self, sock=self._socket)

    def close(self) -> None:
        if self._transport:
            self._transport.abort()
        else:
            self._socket.close()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._write(*self._unwritten)
        self._unwritten = []

    def data_received(self, data: bytes) -> None:
        for messages in self._frames.feed(data):
            for message in messages:
                self._receive(message)

    def connection_lost(self, exc: Exception | None) -> None:
        self._lost()

    def send(self, message: object) -> None:
        encoded = encode(message, self.weighers)
        if isinstance(encoded, LargeMessage):
            self.flush()  # So that it neither overtakes nor is overtaken.
            return self._write(*chain(*encoded.frames()))
        if not self._batch:
            self._flush_soon()
        self._batch.append(encoded)
        self.batch_bytes += len(encoded)
        if self.batch_bytes > PIECE_BYTES:
            self.flush()

    def _flush_soon(self) -> None:
        asyncio.get_running_loop().call_soon(self.flush)

    def flush(self) -> None:
        if self._batch:
            frame = batch_frame(self._batch, self.batch_bytes)
            self._batch, self.batch_bytes = [], 0
            self._write(frame)

    def _write(self, *data: Buffer) -> None:
        transport = self._transport
        if transport is None:
            self._unwritten += data
        elif transport.is_closing():
            return
        elif len(data) == 1:
            transport.write(data[0])
        elif data:
            transport.writelines(data)
