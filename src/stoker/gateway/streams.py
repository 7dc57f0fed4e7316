"""A streamed reply. Each piece goes straight to the socket, and wakes no task."""

import asyncio
import socket
import struct

from aiohttp import HttpVersion11, web

from stoker.api.budget import FREE_BYTES
from stoker.api.exchange import write
from stoker.api.streams import HEARTBEAT_S, STREAM_HEADERS
from stoker.gateway.apis.writing import ReplyWriter
from stoker.gateway.orders import Answered, Failed
from stoker.protocol.deltas import Delta

_HEADERS = "".join(f"{name}: {value}\r\n" for name, value in STREAM_HEADERS.items()).encode()
_HEAD = b"HTTP/1.1 200 OK\r\n%bTransfer-Encoding: chunked\r\n\r\n" % _HEADERS
_OLD_HEAD = b"HTTP/1.0 200 OK\r\n%b\r\n" % _HEADERS


class ReplyStream(web.StreamResponse):
    """Its headers wait for its first piece or heartbeat, so an early failure has its own status.

    It has only what aiohttp's server asks of a response that a handler has returned.
    """

    status = 200

    def __init__(self, request: web.Request, writer: ReplyWriter) -> None:
        if request.transport is None:
            raise ConnectionResetError("the client has left")
        self.begun = False
        self._request = request
        self._transport = request.transport
        self._writer = writer
        self._framed = request.version >= HttpVersion11
        self._heartbeat_timer = asyncio.get_running_loop().call_later(
            HEARTBEAT_S, self._send_heartbeat
        )

    @property
    def keep_alive(self) -> bool:
        return self._framed and self._request.keep_alive

    def on_piece(self, offset: int, delta: Delta) -> None:
        """A client that has fallen behind gets the rest in one piece, at the end."""
        if self._transport.get_write_buffer_size() < FREE_BYTES:
            self._send(self._writer.add(offset, delta))

    async def finish(self, outcome: Answered | Failed) -> None:
        self.stop_heartbeats()
        await write(self._request, self, self._writer.end(outcome))
        if not self._transport.is_closing():
            self._transport.write(b"0\r\n\r\n" if self._framed else b"")
            self._reset_at_close(False)

    def stop_heartbeats(self) -> None:
        self._heartbeat_timer.cancel()

    def break_off(self) -> None:
        """A graceful close of TLS would pass for the end of the reply too."""
        if self.begun:
            self._transport.abort()

    async def write(self, data: bytes | bytearray | memoryview) -> None:
        if self._transport.is_closing():
            raise ConnectionResetError("the client has left")
        self._send(bytes(data))
        await self._request.writer.drain()

    async def prepare(self, request: web.BaseRequest) -> None:
        pass

    async def write_eof(self, data: bytes = b"") -> None:
        pass

    def _send_heartbeat(self) -> None:
        if not self._transport.get_write_buffer_size():
            self._send(self._writer.heartbeat())
        self._heartbeat_timer = asyncio.get_running_loop().call_later(
            HEARTBEAT_S, self._send_heartbeat
        )

    def _send(self, frames: bytes) -> None:
        if not frames or self._transport.is_closing():
            return
        if self._framed:
            frames = b"%x\r\n%b\r\n" % (len(frames), frames)
        if not self.begun:
            self.begun, frames = True, (_HEAD if self._framed else _OLD_HEAD) + frames
            self._reset_at_close(True)
        self._transport.write(frames)

    def _reset_at_close(self, reset: bool) -> None:
        """Under HTTP/1.0, which nginx speaks to us by default, a body ends with its connection. So
        the kernel must reset one whose reply is unfinished, even if this process is killed."""
        if not self._framed and (sock := self._transport.get_extra_info("socket")):
            sock.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", reset, 0))
