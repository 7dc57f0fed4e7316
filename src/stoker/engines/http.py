"""A keep-alive HTTP/1.1 client for one server. A general one cost more than the rest of a step.

httptools does the parsing. There are no redirects, cookies, proxies or content encodings.
"""

import asyncio
import socket
import ssl
from collections import deque
from collections.abc import Callable, Sequence
from contextlib import suppress
from functools import cache
from typing import NamedTuple, cast

import httptools
from yarl import URL

from stoker import limits

CONNECT_TIMEOUT_S = 5.0
STREAM_BYTES_MAX = 8 * limits.VALUE_BYTES_MAX
"""A stream wraps each token in some 200 bytes."""

_TCP_PROBES = {"TCP_KEEPIDLE": 5, "TCP_KEEPINTVL": 2, "TCP_KEEPCNT": 3, "TCP_USER_TIMEOUT": 11_000}
"""A server whose machine lost power says nothing, as one that is thinking does. With these the
kernel tells them apart in about 11 s."""

Listener = Callable[[bytes], None]


class ReplyTooLarge(Exception):
    pass


class Response(NamedTuple):
    status: int
    body: bytes | None
    """None: it was an event stream, and the listener has had it."""


class _Exchange:
    """One response as it arrives. The `on_` methods are the parser's callbacks."""

    __slots__ = ("complete", "events", "framed", "keep_alive", "parser", "pieces", "status")

    def __init__(self) -> None:
        self.parser = httptools.HttpResponseParser(self)
        self.pieces: list[bytes] = []
        self.status = 0
        self.events = self.framed = self.complete = self.keep_alive = False

    def on_message_begin(self) -> None:
        if self.complete:
            raise ConnectionError("a second reply to one request")

    def on_header(self, name: bytes, value: bytes) -> None:
        name = name.lower()
        if name == b"content-type":
            self.events = value.lower().startswith(b"text/event-stream")
        elif name in (b"content-length", b"transfer-encoding"):
            self.framed = True

    def on_headers_complete(self) -> None:
        self.status = self.parser.get_status_code()
        self.keep_alive = self.parser.should_keep_alive()

    def on_body(self, piece: bytes) -> None:
        self.pieces.append(piece)

    def on_message_complete(self) -> None:
        self.complete = self.status >= 200


class _Connection(asyncio.Protocol):
    transport: asyncio.Transport

    def __init__(self) -> None:
        self.reusable = False
        self.idle_since_s = 0.0
        self._exchange: _Exchange | None = None
        self._outcome: asyncio.Future[Response] | None = None
        self._listener: Listener | None = None
        self._received = 0

    def send(self, pieces: Sequence[bytes], listener: Listener | None) -> asyncio.Future[Response]:
        if self.transport.is_closing():
            raise ConnectionResetError("the server closed the connection")
        self._exchange, self._listener = _Exchange(), listener
        self.reusable, self._received = False, 0
        self._outcome = asyncio.get_running_loop().create_future()
        self.transport.writelines(pieces)
        return self._outcome

    def forget(self) -> None:
        if self._exchange:
            del self._exchange.parser  # They refer to each other.
        self._exchange = self._outcome = self._listener = None

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)
        tcp = transport.get_extra_info("socket")
        with suppress(OSError):  # It may be closed already.
            tcp.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
            for name, value in _TCP_PROBES.items():
                if hasattr(socket, name):
                    tcp.setsockopt(socket.IPPROTO_TCP, getattr(socket, name), value)

    def data_received(self, data: bytes) -> None:
        exchange, outcome = self._exchange, self._outcome
        if exchange is None or outcome is None or outcome.done():
            self.transport.abort()  # What follows could be taken for the next request's reply.
            return
        try:
            self._feed(exchange, data)
        except (httptools.HttpParserError, httptools.HttpParserUpgrade):
            outcome.set_exception(ConnectionError("the server does not speak HTTP/1.1"))
        except Exception as error:
            if not outcome.done():
                outcome.set_exception(error)
        if exchange.complete and not outcome.done():
            self.reusable = exchange.keep_alive and not self.transport.get_write_buffer_size()
            outcome.set_result(self._response(exchange))

    def connection_lost(self, error: Exception | None) -> None:
        exchange, outcome = self._exchange, self._outcome
        if exchange is None or outcome is None or outcome.done():
            return
        if exchange.status >= 200 and not exchange.framed and error is None:
            outcome.set_result(self._response(exchange))
        else:
            outcome.set_exception(ConnectionResetError("the connection closed before the reply"))

    def _streams(self, exchange: _Exchange) -> bool:
        return self._listener is not None and exchange.events and exchange.status == 200

    def _feed(self, exchange: _Exchange, data: bytes) -> None:
        exchange.parser.feed_data(data)
        self._received += len(data)
        streams = self._streams(exchange)
        most = STREAM_BYTES_MAX if streams else limits.VALUE_BYTES_MAX
        if self._received > most:
            raise ReplyTooLarge(f"the reply passed the limit of {most // limits.MIB} MiB")
        if streams and self._listener and exchange.pieces:
            pieces, exchange.pieces = exchange.pieces, []
            self._listener(b"".join(pieces))

    def _response(self, exchange: _Exchange) -> Response:
        body = None if self._streams(exchange) else b"".join(exchange.pieces)
        return Response(exchange.status, body)


class HttpClient:
    """A connection for each request in flight. One idle for `keepalive_s` is not used again."""

    def __init__(self, base: URL, token: str, keepalive_s: float) -> None:
        self._base = base
        self._keepalive_s = keepalive_s
        self._prefix = base.raw_path.rstrip("/").encode()
        headers = [
            f"Host: {base.host_port_subcomponent}",
            "User-Agent: stoker",
            "Accept-Encoding: identity",
            "Content-Type: application/json",
            *([f"Authorization: Bearer {token}"] if token else []),
        ]
        self._headers = "\r\n".join(headers).encode()
        self._idle: deque[_Connection] = deque()

    async def request(
        self, path: bytes, body: Sequence[bytes] = (), listener: Listener | None = None
    ) -> Response:
        """A GET, or with a body a POST. Raises `OSError`, `ReplyTooLarge`, or what the listener
        does. Cancelling closes the connection, which is how engines are told to abort."""
        loop = asyncio.get_running_loop()
        head = b"%b %b/%b HTTP/1.1\r\n%b\r\nContent-Length: %d\r\n\r\n" % (
            b"POST" if body else b"GET", self._prefix, path, self._headers, sum(map(len, body)),
        )  # fmt: skip
        connection = self._take_idle(loop.time()) or await self._connect()
        try:
            return await connection.send([head, *body], listener)
        finally:
            connection.forget()
            if connection.reusable:
                connection.idle_since_s = loop.time()
                self._idle.append(connection)
            else:
                connection.transport.abort()

    def close(self) -> None:
        while self._idle:
            self._idle.pop().transport.abort()

    def _take_idle(self, now: float) -> _Connection | None:
        idle = self._idle
        while idle and now - idle[0].idle_since_s > self._keepalive_s:
            idle.popleft().transport.close()
        while idle:
            if not (connection := idle.pop()).transport.is_closing():
                return connection
        return None

    async def _connect(self) -> _Connection:
        base, loop = self._base, asyncio.get_running_loop()
        assert base.raw_host and base.port
        async with asyncio.timeout(CONNECT_TIMEOUT_S):
            _, connection = await loop.create_connection(
                _Connection,
                base.raw_host,
                base.port,
                ssl=_trust() if base.scheme == "https" else None,
            )
        return connection


@cache
def _trust() -> ssl.SSLContext:
    """The system's authorities, or those in `SSL_CERT_FILE`."""
    return ssl.create_default_context()
