"""Requests and answers over TCP, one at a time on each connection.

A connection begins as `net/member_port.py` says, with `MARK`.
A message is a length, that much MessagePack, and then the bytes of the blobs that it names.
"""

import asyncio
import io
import socket
import ssl
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress
from functools import partial
from typing import TypeVar

import msgspec
from msgspec.structs import replace

from stoker.blobs.calls import OnProgress, in_time, is_large
from stoker.blobs.interface import BlobsUnavailable
from stoker.blobs.limiter import RequestLimiter
from stoker.blobs.messages import BlobAnswer, BlobMessage, Link, PutBlob, Relay, Request, unwrapped
from stoker.blobs.names import BLOB_BYTES_MAX, parse_name
from stoker.net.member_port import MemberPort, accept

M = TypeVar("M", bound=BlobMessage)

MARK = b"\xb1"
"""Neither TLS nor HTTP begins with it."""
_HEADER_BYTES_MAX = 256 << 20
_PIECE_BYTES = 256 << 10
"""The event loop gets a turn after each."""
_CALLS_AT_ONCE = {False: 16, True: 4}
"""How many reads, and how many writes, one member is sent at a time, by `is_large`."""
_BROKEN = (OSError, EOFError, ValueError, msgspec.DecodeError)
_REQUEST: msgspec.msgpack.Decoder[Request] = msgspec.msgpack.Decoder(Request)
_ANSWER = msgspec.msgpack.Decoder(BlobAnswer)


class _BlobConnection:
    def __init__(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self._reader, self._writer = reader, writer

    def send_header(self, value: object) -> None:
        header = msgspec.msgpack.encode(value)
        self._write(len(header).to_bytes(4) + header)

    def _write(self, data: bytes | memoryview) -> None:
        if self._writer.is_closing():
            raise ConnectionResetError("the connection was closed")
        self._writer.write(data)

    async def send(self, message: BlobMessage, moved: OnProgress = lambda: None) -> None:
        self.send_header(replace(message, blobs=dict.fromkeys(message.blobs, b"")))
        for data in message.blobs.values():
            for start in range(0, len(data), _PIECE_BYTES):
                self._write(memoryview(data)[start : start + _PIECE_BYTES])
                await self._writer.drain()
                moved()
                await asyncio.sleep(0)

    async def receive_header(self) -> bytes:
        if (size := int.from_bytes(await self._reader.readexactly(4))) > _HEADER_BYTES_MAX:
            raise ValueError("it is not a blob server of this release")
        return await self._reader.readexactly(size)

    async def receive(
        self, decoder: msgspec.msgpack.Decoder[M], moved: OnProgress = lambda: None
    ) -> M:
        message = decoder.decode(await self.receive_header())
        sizes = {name: parse_name(name).size for name in message.blobs}
        if sum(sizes.values()) > BLOB_BYTES_MAX:
            raise ValueError("the message is too large")
        for name, size in sizes.items():
            message.blobs[name] = await self._receive_blob(size, moved)
        return message

    async def _receive_blob(self, size: int, moved: OnProgress) -> bytes:
        """`readexactly` would fill three buffers of this size, and two of them in one turn."""
        whole = io.BytesIO(bytes(size))
        while left := size - whole.tell():
            if not whole.write(await self._reader.read(left)):
                raise EOFError
            moved()
        return whole.getvalue()

    def close(self) -> None:
        self._writer.transport.abort()


async def serve_connection(
    accepted: socket.socket,
    tls: ssl.SSLContext | None,
    greeting: Sequence[str],
    answer: Callable[[Request], Awaitable[BlobAnswer]],
) -> None:
    """Serve until the client leaves or sends nonsense. `MARK` has been read."""
    loop, reader = asyncio.get_running_loop(), asyncio.StreamReader(_PIECE_BYTES)
    with suppress(*_BROKEN):
        protocol = asyncio.StreamReaderProtocol(reader)
        transport = await accept(accepted, protocol, tls)
        connection = _BlobConnection(
            reader, asyncio.StreamWriter(transport, protocol, reader, loop)
        )
        try:
            connection.send_header(greeting)
            while True:
                await connection.send(await answer(await connection.receive(_REQUEST)))
        finally:
            connection.close()


class RemoteMember:
    """Reads never wait behind writes, small calls behind large ones, or any behind those that it
    relays to another member."""

    def __init__(self, port: MemberPort) -> None:
        self.name, self._port = port.name, port
        self._idle: list[_BlobConnection] = []
        self._limiters: dict[tuple[bool, bool, str], RequestLimiter] = {}

    async def call(self, request: Request) -> BlobAnswer:
        large, to = is_large(request), request.to if isinstance(request, Relay) else ""
        is_write = isinstance(unwrapped(request), PutBlob | Link)
        if (kind := (is_write, large, to)) not in self._limiters:
            send = partial(in_time, self.name, self._send)
            self._limiters[kind] = RequestLimiter(_CALLS_AT_ONCE[large], send)
        return await self._limiters[kind].call(request)

    async def _send(self, request: Request, moved: OnProgress) -> BlobAnswer:
        if self._idle:
            with suppress(*_BROKEN):  # The server may have restarted since.
                return await self._exchange(self._idle.pop(), request, moved)
            self._close_idle()
        try:
            return await self._exchange(await self._connect(), request, moved)
        except _BROKEN as error:
            cause = "its blob server is not running" if isinstance(error, EOFError) else error
            raise BlobsUnavailable(self._port.describe(cause)) from None

    async def _exchange(
        self, connection: _BlobConnection, request: Request, moved: OnProgress
    ) -> BlobAnswer:
        try:
            await connection.send(request, moved)
            answer = await connection.receive(_ANSWER, moved)
        except BaseException:
            connection.close()
            raise
        self._idle.append(connection)
        return answer

    async def _connect(self) -> _BlobConnection:
        port = self._port
        reader, writer = await port.host_name.connect(
            partial(asyncio.open_connection, port=port.number, limit=_PIECE_BYTES),
            lambda it: it[1].close(),
        )
        connection = _BlobConnection(reader, writer)
        try:
            writer.write(MARK)
            if port.tls:
                await writer.start_tls(port.tls(), server_hostname=port.host)
            port.check_greeting(await connection.receive_header())
        except BaseException:
            connection.close()
            raise
        return connection

    async def close(self) -> None:
        """End every request and connection. It can be used again."""
        for limiter in list(self._limiters.values()):
            await limiter.close()
        self._close_idle()

    def _close_idle(self) -> None:
        while self._idle:
            self._idle.pop().close()
