"""Requests and answers over TCP, many at a time on each connection.

A client sends `MARK`, which tells the supervisor's port to hand the connection to its frame server.
Then comes TLS, if the cluster has it, and the server's greeting: the peer addresses of its ledger.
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

import msgspec

from stoker.config import split_address
from stoker.frames.messages import CopyFrames, FrameAnswer, FrameRequest, ReadPieces
from stoker.limits import MIB

MARK = b"\xb2"
"""Neither TLS, HTTP nor a connection to a blob server begins with it."""
BACKLOG_BYTES_MAX = 8 * MIB
"""Of requests that a member has not answered. It is sent no more, and copies the rest later."""
_REQUEST_BYTES = 1000
"""What a request counts for beside its bytes."""
_MESSAGE_BYTES_MAX = 64 * MIB
_BUFFER_BYTES = MIB
_SILENCE_S = 5.0
"""After a partition, a silent connection would sit in TCP's backoff. A new one does not."""
_RECONNECT_S = 0.25
_HEAD = struct.Struct("!IQ")
_BROKEN = (OSError, EOFError, ValueError, msgspec.DecodeError)
_encode = msgspec.msgpack.Encoder().encode
_REQUEST: msgspec.msgpack.Decoder[FrameRequest] = msgspec.msgpack.Decoder(FrameRequest)
_ANSWER = msgspec.msgpack.Decoder(FrameAnswer)

Handle = Callable[[FrameRequest, Callable[[FrameAnswer], None]], None]


def _message(serial: int, value: object) -> bytes:
    body = _encode(value)
    return _HEAD.pack(len(body), serial) + body


async def _receive(reader: asyncio.StreamReader) -> tuple[int, bytes]:
    size, serial = _HEAD.unpack(await reader.readexactly(_HEAD.size))
    if size > _MESSAGE_BYTES_MAX:
        raise ValueError("it is not a frame server of this release")
    return serial, await reader.readexactly(size)


async def serve_connection(
    accepted: socket.socket, tls: ssl.SSLContext | None, greeting: Sequence[str], handle: Handle
) -> None:
    """Serve until the client leaves or sends nonsense. `MARK` has been read."""
    loop, reader = asyncio.get_running_loop(), asyncio.StreamReader(_BUFFER_BYTES)
    with suppress(*_BROKEN):
        accepted.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
        protocol = asyncio.StreamReaderProtocol(reader)
        transport, _ = await loop.connect_accepted_socket(lambda: protocol, accepted, ssl=tls)

        def reply(serial: int, answer: object) -> None:
            if transport.get_write_buffer_size() > _MESSAGE_BYTES_MAX:
                transport.abort()
            elif not transport.is_closing():
                transport.write(_message(serial, answer))

        try:
            reply(0, greeting)
            while True:
                serial, body = await _receive(reader)
                handle(_REQUEST.decode(body), partial(reply, serial))
        finally:
            transport.abort()


class _Connection:
    """It takes requests while it is still connecting."""

    def __init__(self, member: "RemoteFrames") -> None:
        self._loop = asyncio.get_running_loop()
        self.trouble = ""
        """Why it has ended, if it has."""
        self.heard_s = self._loop.time()
        """When it last had an answer, began to wait for one, or ended."""
        self.waiting: dict[int, tuple[asyncio.Future[FrameAnswer], int]] = {}
        self.backlog_bytes = 0
        self._serials = count(1)
        self._unsent: list[bytes] = []
        self._writer: asyncio.StreamWriter | None = None
        self.task = asyncio.create_task(self._run(member))

    def send(self, request: FrameRequest, answer: asyncio.Future[FrameAnswer]) -> None:
        if not self.waiting:
            self.heard_s = self._loop.time()
        data = _message(serial := next(self._serials), request)
        self.waiting[serial] = answer, len(data) + _REQUEST_BYTES
        self.backlog_bytes += len(data) + _REQUEST_BYTES
        if self._writer is None:
            self._unsent.append(data)
        elif not self._writer.is_closing():
            self._writer.write(data)

    def end(self, cause: str) -> None:
        self.task.cancel()
        self.trouble, self.heard_s, self._unsent = cause, self._loop.time(), []
        while self.waiting:
            self.waiting.popitem()[1][0].set_result(FrameAnswer(cause))

    async def _run(self, member: "RemoteFrames") -> None:
        host, port = split_address(member.address)
        writer = None
        try:
            reader, writer = await asyncio.open_connection(host, port, limit=_BUFFER_BYTES)
            writer.write(MARK)
            if member.tls:
                await writer.start_tls(member.tls(), server_hostname=host)
            greeting = msgspec.msgpack.decode((await _receive(reader))[1], type=list[str])
            if not member.belongs(greeting):
                raise ValueError("it belongs to another cluster")
            writer.write(b"".join(self._unsent))
            self._writer, self._unsent = writer, []
            while True:
                self._on_answer(*await _receive(reader))
        except _BROKEN as error:
            cause = "its frame server is not running" if isinstance(error, EOFError) else error
            self.end(f"{member.name} at {member.address}: {cause}")
        finally:
            if writer:
                writer.transport.abort()

    def _on_answer(self, serial: int, body: bytes) -> None:
        decoded = _ANSWER.decode(body)
        if serial not in self.waiting:
            raise ValueError("it answered what was not asked")
        answer, size = self.waiting.pop(serial)
        self.heard_s, self.backlog_bytes = self._loop.time(), self.backlog_bytes - size
        answer.set_result(decoded)


class RemoteFrames:
    """Reads have a connection of their own, so that no append's answer waits behind one.

    `belongs` says whether a greeting is that of this ledger.
    """

    def __init__(
        self,
        name: str,
        address: str,
        tls: Callable[[], ssl.SSLContext] | None,
        belongs: Callable[[list[str]], bool],
    ) -> None:
        self.name, self.address, self.tls, self.belongs = name, address, tls, belongs
        self._connections: dict[bool, _Connection] = {}

    def send(self, request: FrameRequest) -> asyncio.Future[FrameAnswer]:
        loop, is_read = asyncio.get_running_loop(), isinstance(request, ReadPieces | CopyFrames)
        answer: asyncio.Future[FrameAnswer] = loop.create_future()
        connection = self._connections.get(is_read)
        quiet_s = loop.time() - connection.heard_s if connection else inf
        if connection and connection.waiting and quiet_s > _SILENCE_S:
            connection.end(f"{self.name} has fallen silent")
        if connection is None or (connection.trouble and quiet_s > _RECONNECT_S):
            connection = self._connections[is_read] = _Connection(self)
        if connection.trouble or connection.backlog_bytes > BACKLOG_BYTES_MAX:
            answer.set_result(FrameAnswer(connection.trouble or f"{self.name} has fallen behind"))
        else:
            connection.send(request, answer)
        return answer

    async def close(self) -> None:
        """End every request and connection. It can be used again."""
        while self._connections:
            connection = self._connections.popitem()[1]
            connection.end("the connection was closed")
            await asyncio.wait([connection.task])
