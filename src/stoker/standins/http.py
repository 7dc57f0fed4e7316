"""A keep-alive HTTP/1.1 server on httptools. A general one cost more than the model it served."""

import asyncio
from collections.abc import Callable
from http import HTTPStatus
from typing import cast

import httptools

from stoker import limits

JSON, TEXT, EVENTS = b"application/json", b"text/plain; charset=utf-8", b"text/event-stream"

_HEAD = b"HTTP/1.1 %d %b\r\nContent-Type: %b\r\n%b\r\n\r\n"
_PHRASES = {status.value: status.phrase.encode() for status in HTTPStatus}


def as_chunk(piece: bytes) -> bytes:
    return b"%x\r\n%b\r\n" % (len(piece), piece)


class ServerConnection(asyncio.Protocol):
    """Gives `handle` each request's method and path, as in `GET /health`, and its body. The answer
    is one `reply`, or a stream. A client that sends again before its answer has ended is cut off.

    The `on_` methods are the parser's callbacks.
    """

    def __init__(
        self,
        handle: Callable[["ServerConnection", bytes, bytes], None],
        every: set["ServerConnection"],
    ) -> None:
        self.abandoned: Callable[[], object] | None = None
        """Called if the client leaves before the answer has ended."""
        self._handle = handle
        self._every = every
        self._parser = httptools.HttpRequestParser(self)
        self._url = self._route = b""
        self._pieces: list[bytes] = []
        self._received = 0
        self._answering = self._keep_alive = False

    def reply(self, body: bytes = b"", status: int = 200, kind: bytes = JSON) -> None:
        self.write(
            _HEAD % (status, _PHRASES[status], kind, b"Content-Length: %d" % len(body)) + body
        )
        self._end()

    def begin_stream(self) -> None:
        framing = b"Transfer-Encoding: chunked" + b"\r\nConnection: close" * (not self._keep_alive)
        self.write(_HEAD % (200, _PHRASES[200], EVENTS, framing))

    def stream(self, piece: bytes) -> None:
        """An empty piece ends the stream."""
        self.write(as_chunk(piece))
        if not piece:
            self._end()

    def write(self, data: bytes) -> None:
        if not self.transport.is_closing():
            self.transport.write(data)

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)
        self._every.add(self)

    def data_received(self, data: bytes) -> None:
        self._received += len(data)
        if self._received > limits.FRAME_BYTES_MAX:
            return self._refuse(413)
        try:
            self._parser.feed_data(data)
        except (httptools.HttpParserError, httptools.HttpParserUpgrade):
            return self._refuse(400)
        if self._route:
            route, body = self._route, b"".join(self._pieces)
            self._url, self._route, self._pieces, self._received = b"", b"", [], 0
            self._handle(self, route, body)

    def connection_lost(self, error: Exception | None) -> None:
        self._every.remove(self)
        del self._parser  # They refer to each other.
        abandoned, self.abandoned = self.abandoned, None
        if abandoned:
            abandoned()

    def on_url(self, piece: bytes) -> None:
        if self._answering:
            raise ConnectionError("a request before the last one's answer")
        self._url += piece

    def on_header(self, name: bytes, value: bytes) -> None:
        if value == b"100-continue":
            self.write(b"HTTP/1.1 100 Continue\r\n\r\n")

    def on_body(self, piece: bytes) -> None:
        self._pieces.append(piece)

    def on_message_complete(self) -> None:
        self._route = b"%b %b" % (self._parser.get_method(), self._url.partition(b"?")[0])
        self._answering, self._keep_alive = True, self._parser.should_keep_alive()

    def _end(self) -> None:
        self._answering, self.abandoned = False, None
        if not self._keep_alive:
            self.transport.close()

    def _refuse(self, status: int) -> None:
        if self._answering:
            self.transport.abort()
        else:
            self._keep_alive = False
            self.reply(status=status)
