"""Requests and answers over TCP, many at a time on each connection.

A connection begins as `net/member_port.py` says, with `MARK`.
A message is a length, a number that pairs a request with its answer, and MessagePack.
"""

import asyncio
import socket
import ssl
import struct
from collections.abc import Callable, Sequence
from contextlib import suppress
from functools import partial
from itertools import count
from math import inf
from typing import cast

import msgspec

from stoker.frames.messages import CopyFrames, FrameAnswer, FrameRequest, ReadPieces, Reply
from stoker.limits import MIB
from stoker.net.member_port import MemberPort, accept

MARK = b"\xb2"
"""Neither TLS, HTTP nor a connection to a blob server begins with it."""
BACKLOG_BYTES_MAX = 8 * MIB
"""Of requests that a member has not answered. It is sent no more, and copies the rest later."""
_REQUEST_BYTES = 1000
"""What a request counts for beside its bytes."""
_MESSAGE_BYTES_MAX = 64 * MIB
_SILENCE_S = 5.0
"""After a partition, a silent connection would sit in TCP's backoff. A new one does not."""
_RECONNECT_S = 0.25
_HEAD = struct.Struct("!IQ")
_encode = msgspec.msgpack.Encoder().encode
_REQUEST: msgspec.msgpack.Decoder[FrameRequest] = msgspec.msgpack.Decoder(FrameRequest)
_ANSWER = msgspec.msgpack.Decoder(FrameAnswer)

Handle = Callable[[FrameRequest, Reply], None]


def _message(serial: int, value: object) -> bytes:
    body = _encode(value)
    return _HEAD.pack(len(body), serial) + body


class _Stream(asyncio.Protocol):
    """Gives each message to `receive`, which may raise to end the connection."""

    transport: asyncio.Transport

    def __init__(self, receive: Callable[[int, bytearray], None]) -> None:
        self.ended = asyncio.Event()
        self.cause: object = "its frame server is not running"
        self._receive = receive
        self._buffer = bytearray()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)

    def connection_lost(self, exc: Exception | None) -> None:
        self.ended.set()

    def data_received(self, data: bytes) -> None:
        buffer, at = self._buffer, 0
        buffer += data
        try:
            while len(buffer) - at >= _HEAD.size:
                size, serial = _HEAD.unpack_from(buffer, at)
                if size > _MESSAGE_BYTES_MAX:
                    raise ValueError("it is not a frame server of this release")
                if (end := at + _HEAD.size + size) > len(buffer):
                    break
                self._receive(serial, buffer[at + _HEAD.size : end])
                at = end
            del buffer[:at]
        except (ValueError, msgspec.DecodeError) as error:
            self.cause = str(error)
            self.transport.abort()

    def write(self, data: bytes) -> None:
        if self.transport.get_write_buffer_size() > _MESSAGE_BYTES_MAX:
            self.transport.abort()
        elif not self.transport.is_closing():
            self.transport.write(data)


async def serve_connection(
    accepted: socket.socket, tls: ssl.SSLContext | None, greeting: Sequence[str], handle: Handle
) -> None:
    """Serve until the client leaves or sends nonsense. `MARK` has been read."""

    def reply(serial: int, answer: object) -> None:
        stream.write(_message(serial, answer))

    stream = _Stream(lambda serial, body: handle(_REQUEST.decode(body), partial(reply, serial)))
    with suppress(OSError):
        await accept(accepted, stream, tls)
        try:
            reply(0, greeting)
            await stream.ended.wait()
        finally:
            stream.transport.abort()


class _Connection:
    """It takes requests while it is still connecting."""

    def __init__(self, member: MemberPort) -> None:
        self._loop = asyncio.get_running_loop()
        self.trouble = ""
        """Why it has ended, if it has."""
        self.heard_s = self._loop.time()
        """When it last had an answer, began to wait for one, or ended."""
        self.waiting: dict[int, tuple[Reply, int]] = {}
        self.backlog_bytes = 0
        self._serials = count(1)
        self._unsent: list[bytes] = []
        self._check_greeting = member.check_greeting
        self._stream = _Stream(self._on_message)
        self._is_connected = self._is_greeted = False
        self.task = asyncio.create_task(self._run(member))

    def send(self, request: FrameRequest, reply: Reply) -> None:
        if not self.waiting:
            self.heard_s = self._loop.time()
        data = _message(serial := next(self._serials), request)
        self.waiting[serial] = reply, len(data) + _REQUEST_BYTES
        self.backlog_bytes += len(data) + _REQUEST_BYTES
        self._unsent.append(data)
        self._flush()

    def end(self, cause: str) -> None:
        self.task.cancel()
        self.trouble, self.heard_s, self._unsent = cause, self._loop.time(), []
        while self.waiting:
            self.waiting.popitem()[1][0](FrameAnswer(cause))

    async def _run(self, member: MemberPort) -> None:
        stream, transport = self._stream, None
        connect = partial(self._loop.create_connection, asyncio.Protocol, port=member.number)
        try:
            transport, _ = await member.host_name.connect(connect, lambda made: made[0].abort())
            transport.set_protocol(stream)
            stream.connection_made(transport)
            if transport.is_closing():
                raise ConnectionResetError("it closed the connection")
            transport.write(MARK)
            if member.tls:
                secured = self._loop.start_tls(
                    transport, stream, member.tls(), server_hostname=member.host
                )
                stream.transport = cast(asyncio.Transport, await secured)
            self._is_connected = True
            self._flush()
            await stream.ended.wait()
        except OSError as error:
            stream.cause = str(error) or stream.cause
        finally:
            if transport:
                transport.abort()
        self.end(member.describe(stream.cause))

    def _flush(self) -> None:
        """With TLS, the greeting may come just before the handshake is known to be over."""
        if self._is_connected and self._is_greeted:
            self._stream.write(b"".join(self._unsent))
            self._unsent = []

    def _on_message(self, serial: int, body: bytearray) -> None:
        if self.trouble:
            return
        if not self._is_greeted:
            self._check_greeting(body)
            self._is_greeted = True
            return self._flush()
        decoded = _ANSWER.decode(body)
        if serial not in self.waiting:
            raise ValueError("it answered what was not asked")
        reply, size = self.waiting.pop(serial)
        self.heard_s, self.backlog_bytes = self._loop.time(), self.backlog_bytes - size
        reply(decoded)


class RemoteFrames:
    """Reads have a connection of their own, so that no append's answer waits behind one."""

    def __init__(self, port: MemberPort) -> None:
        self.name, self._port = port.name, port
        self._connections: dict[bool, _Connection] = {}

    def send(self, request: FrameRequest, reply: Reply) -> None:
        if not self._connections:
            self._connection(is_read=True)  # So that a takeover need not wait for a handshake.
        connection = self._connection(isinstance(request, ReadPieces | CopyFrames))
        if connection.trouble or connection.backlog_bytes > BACKLOG_BYTES_MAX:
            reply(FrameAnswer(connection.trouble or f"{self.name} has fallen behind"))
        else:
            connection.send(request, reply)

    def _connection(self, is_read: bool) -> _Connection:
        connection = self._connections.get(is_read)
        quiet_s = asyncio.get_running_loop().time() - connection.heard_s if connection else inf
        if connection and connection.waiting and quiet_s > _SILENCE_S:
            connection.end(f"{self.name} has fallen silent")
        if connection is None or (connection.trouble and quiet_s > _RECONNECT_S):
            connection = self._connections[is_read] = _Connection(self._port)
        return connection

    async def close(self) -> None:
        """End every request and connection. It can be used again."""
        while self._connections:
            connection = self._connections.popitem()[1]
            connection.end("the connection was closed")
            await asyncio.wait([connection.task])
