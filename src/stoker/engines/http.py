"""A keep-alive HTTP/1.1 client for one server. A general one cost more than the rest of a step.

httptools does the parsing. There are no redirects, cookies or proxies.
"""

import asyncio
import socket
import ssl
import zlib
from collections import deque
from collections.abc import Callable, Sequence
from contextlib import suppress
from copy import copy
from functools import cache, partial
from typing import cast

import httptools
from msgspec import Struct
from yarl import URL

from stoker import limits
from stoker.engines.failures import BAD_REPLY, EngineError
from stoker.engines.gulps import (
    GATHERED_BYTES,
    SECURE_AFTER_S,
    Pace,
    Source,
    begin_gulps,
    report_at,
)
from stoker.net.names import HostName
from stoker.protocol.outcomes import Retry

CONNECT_TIMEOUT_S = 5.0
STREAM_BYTES_MAX = 8 * limits.VALUE_BYTES_MAX
"""A stream wraps each token in some 200 bytes."""

_TCP_PROBES = {"TCP_KEEPIDLE": 5, "TCP_KEEPINTVL": 2, "TCP_KEEPCNT": 3, "TCP_USER_TIMEOUT": 11_000}
"""A server whose machine lost power says nothing, as one that is thinking does. With these the
kernel tells them apart in about 11 s."""
_WAIT_HEADERS = (b"retry-after", b"retry-after-ms", b"date")
_GZIP_OR_ZLIB = 32 + zlib.MAX_WBITS

Listener = Callable[[bytes], bool]
"""It returns whether the reply has begun. Until then, nothing that arrives is left to wait."""


class ReplyTooLarge(Exception):
    """Its argument is the limit, in bytes."""

    def __str__(self) -> str:
        return f"the reply passed the limit of {self.args[0] // limits.MIB} MiB"


class HttpResponse(Struct, gc=False):
    status: int
    body: bytes | None
    """None: it was an event stream, and the listener has had it."""
    headers: dict[bytes, bytes] = {}
    """Of a refusal, those that say when to try again, by their names in lower case."""
    framed: bool = True
    """False: it ended where its connection did, so it may be cut."""


class Exchange(Struct, eq=False):
    """A request under way. Unless it is aborted, `done` gets the response or what went wrong:
    an `OSError`, `ReplyTooLarge`, `EngineError`, or what the listener raised."""

    done: Callable[[HttpResponse | Exception], None]
    listener: Listener | None
    pace: Pace | None = None
    """With this, a stream may be read in gulps."""
    sent: bool = False
    connecting: asyncio.Task[None] | None = None
    connection: "_HttpConnection | None" = None

    def abort(self) -> None:
        """Closes the connection, which is how engines are told. Does nothing after the end."""
        if self.connecting:
            self.connecting.cancel()
        if self.connection:
            self.connection.end(reusable=False)


class _HttpConnection(asyncio.Protocol):
    """The `on_` methods are the parser's callbacks."""

    transport: asyncio.Transport

    def __init__(self, idle: deque["_HttpConnection"]) -> None:
        self.idle_since_s = 0.0
        self._idle = idle
        self._now = asyncio.get_running_loop().time
        self._exchange: Exchange | None = None
        self._pieces: list[bytes] = []
        self._headers: dict[bytes, bytes] = {}
        self.on_body = self._pieces.append
        self._parser = httptools.HttpResponseParser(self)
        self._encoding, self._is_llamacpp = b"", False
        self._inflate: Callable[[bytes, int], bytes] | None = None
        self._status = self._received = 0
        self._events = self._framed = self._complete = self._keep_alive = False
        self._source: Source | None = None
        self._is_chunked = False
        self._gulps_from_s: float | None = None
        """Over TLS, once its reply has begun."""
        self._is_let_read = False
        self._error: OSError | None = None

    def send(self, exchange: Exchange, pieces: Sequence[bytes]) -> None:
        self._exchange, exchange.connection, exchange.sent = exchange, self, True
        self._status = self._received = 0
        self._events = self._framed = self._complete = False
        if self._encoding:
            self._encoding, self._inflate = b"", None
        if self._headers:
            self._headers = {}
        self.transport.writelines(pieces)

    def end(self, reusable: bool) -> None:
        self._stop_gulps()
        if self._exchange:
            self._exchange.connection = None
        self._exchange = None
        self._pieces.clear()
        if reusable:
            self.idle_since_s = self._now()
            self._idle.append(self)
        else:
            self.transport.abort()

    def _stop_gulps(self) -> None:
        if self._source:
            self._take_back()
            self._source.close()
            self._source = None
            if self._is_secure:
                report_at(self._tcp, 1)
        self._gulps_from_s, self._is_let_read = None, False

    def _lend(self, source: Source, pace: Pace) -> None:
        if pace.reader and (repeats := pace.reader.lend()):
            source.repeats, repeats.note = repeats, pace.note

    def _take_back(self) -> None:
        if (source := self._source) and (repeats := source.repeats):
            assert self._exchange and self._exchange.pace and self._exchange.pace.reader
            source.repeats = None
            self._received += repeats.size
            self._exchange.pace.reader.take_back(repeats)

    def fail(self, error: Exception) -> None:
        if exchange := self._exchange:
            self.end(reusable=False)
            exchange.done(error.with_traceback(None))

    def let_read(self) -> None:
        if not self._is_let_read:
            self._is_let_read = True
            report_at(self._tcp, 1)

    def break_off(self, error: OSError) -> None:
        self._stop_gulps()
        self._error = error
        self.transport.abort()

    def eof_received(self) -> None:
        self._stop_gulps()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)
        self._is_secure = transport.get_extra_info("sslcontext") is not None
        self._tcp = tcp = transport.get_extra_info("socket")
        with suppress(OSError):  # It may be closed already.
            tcp.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
            for name, value in _TCP_PROBES.items():
                if hasattr(socket, name):
                    tcp.setsockopt(socket.IPPROTO_TCP, getattr(socket, name), value)

    def data_received(self, data: bytes) -> None:
        if (exchange := self._exchange) is None:
            self.transport.abort()  # What follows could be taken for the next request's reply.
            return
        outcome: HttpResponse | Exception | None
        try:
            outcome = self._feed(data, exchange)
        except (httptools.HttpParserError, httptools.HttpParserUpgrade):
            outcome = ConnectionError("the server does not speak HTTP/1.1")
        except Exception as error:
            outcome = error.with_traceback(None)  # which would refer to this frame, in a cycle
        if outcome is not None and self._exchange is exchange:
            whole = type(outcome) is HttpResponse and not self.transport.get_write_buffer_size()
            self.end(reusable=whole and self._keep_alive and (self._is_secure or not exchange.pace))
            exchange.done(outcome)

    def connection_lost(self, error: Exception | None) -> None:
        del self._parser  # They refer to each other.
        if exchange := self._exchange:
            outcome: HttpResponse | Exception
            if self._status >= 200 and not self._framed and not (error or self._error):
                outcome = self._response()
            else:
                outcome = ConnectionResetError("the connection closed before the reply")
            self.end(reusable=False)
            exchange.done(outcome)

    def on_message_begin(self) -> None:
        if self._complete:
            raise ConnectionError("a second reply to one request")

    def on_header(self, name: bytes, value: bytes) -> None:
        name = name.lower()
        if name == b"content-type":
            self._events = value.lower().startswith(b"text/event-stream")
        elif name in (b"content-length", b"transfer-encoding"):
            self._framed, self._is_chunked = True, value.lower() == b"chunked"
        elif name == b"content-encoding" and value.lower() != b"identity":
            self._encoding = value.lower()
        elif name == b"server":
            self._is_llamacpp = value == b"llama.cpp"
        elif name in _WAIT_HEADERS and self._parser.get_status_code() != 200:
            self._headers = self._headers | {name: value}

    def on_headers_complete(self) -> None:
        self._status = self._parser.get_status_code()
        closes = self._events and self._is_llamacpp  # although it says that it will not
        self._keep_alive = self._parser.should_keep_alive() and not closes

    def on_message_complete(self) -> None:
        self._complete = self._status >= 200

    def _feed(self, data: bytes, exchange: Exchange) -> HttpResponse | None:
        known, listener = len(self._pieces), exchange.listener
        self._take_back()
        self._parser.feed_data(data)
        self._received += len(data)
        if self._status:
            self._events = self._events and listener is not None and self._status == 200
        most = STREAM_BYTES_MAX if self._events else limits.VALUE_BYTES_MAX
        if self._encoding and len(self._pieces) > known:
            self._inflate_from(known, most)
        if self._received > most:
            raise ReplyTooLarge(most)
        if self._events and listener and self._pieces:
            piece = b"".join(self._pieces)
            self._pieces.clear()
            has_begun = listener(piece)
            if self._is_let_read:
                self._is_let_read = False
                report_at(self._tcp, GATHERED_BYTES)
            elif not self._source and has_begun and self._exchange is exchange:
                self._consider_gulps(exchange.pace)
            # The parser misses nothing if it is left out from one chunk's end to another's.
            at_chunk_end = data.endswith(b"\n\n\r\n") and piece.endswith(b"\n\n")
            is_plain = self._is_chunked and not (
                self._encoding or self._is_secure or self._complete
            )
            if self._source and exchange.pace and at_chunk_end and is_plain:
                self._lend(self._source, exchange.pace)
        return self._response() if self._complete else None

    def _consider_gulps(self, pace: Pace | None) -> None:
        if self._is_secure:
            self._gulps_from_s = self._gulps_from_s or self._now() + SECURE_AFTER_S
            may_wait = self._now() >= self._gulps_from_s
        else:
            may_wait = not self._keep_alive
        if pace and may_wait and not self.transport.is_closing():
            self._source = begin_gulps(self, self._tcp, pace, self._is_secure)

    def _inflate_from(self, start: int, most: int) -> None:
        """Some proxies compress although they were asked not to."""
        name = self._encoding.decode(errors="replace")
        if name not in ("gzip", "x-gzip", "deflate"):
            if self._status != 200:  # which says enough
                return
            said = f"the reply has the Content-Encoding {name[:40]!r}: turn that compression off"
            raise EngineError(BAD_REPLY, said, Retry.NEVER)
        self._inflate = self._inflate or zlib.decompressobj(_GZIP_OR_ZLIB).decompress
        packed = b"".join(self._pieces[start:])
        try:
            self._pieces[start:] = [self._inflate(packed, most + 1)]
        except zlib.error as error:
            raise EngineError(BAD_REPLY, f"unreadable {name}: {error}", Retry.COUNTED) from None
        self._received += max(len(self._pieces[start]) - len(packed), 0)

    def _response(self) -> HttpResponse:
        body = None if self._events else b"".join(self._pieces)
        return HttpResponse(self._status, body, self._headers, self._framed)


class HttpClient:
    """A connection for each request in flight. One idle for `keepalive_s` is not used again."""

    def __init__(self, base: URL, token: str, keepalive_s: float) -> None:
        self._base, self._host = base, HostName(base.raw_host or "")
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
        self._idle: deque[_HttpConnection] = deque()

    def send(
        self, exchange: Exchange, path: bytes, body: Sequence[bytes], now: float, lines: bytes = b""
    ) -> None:
        """A GET, or with a body a POST, with further `lines` of headers. Nothing keeps the body
        once it is written."""
        if exchange.pace and self._base.scheme != "https":  # A handshake would cost too much.
            lines += b"Connection: close\r\n"
        head = b"%b %b/%b HTTP/1.1\r\n%b%b\r\nContent-Length: %d\r\n\r\n" % (
            b"POST" if body else b"GET", self._prefix, path, lines, self._headers,
            sum(map(len, body)),
        )  # fmt: skip
        idle = self._idle
        while idle and now - idle[0].idle_since_s > self._keepalive_s:
            idle.popleft().transport.close()
        while idle:
            if not (connection := idle.pop()).transport.is_closing():
                return connection.send(exchange, [head, *body])
        exchange.connecting = asyncio.create_task(self._connect(exchange, [head, *body]))

    async def request(
        self, path: bytes, body: Sequence[bytes] = (), lines: bytes = b""
    ) -> HttpResponse:
        """Raises `OSError`, `ReplyTooLarge`, or `EngineError` for a body that it cannot inflate."""
        outcomes: asyncio.Queue[HttpResponse | Exception] = asyncio.Queue(1)
        exchange = Exchange(outcomes.put_nowait, None)
        self.send(exchange, path, body, asyncio.get_running_loop().time(), lines)
        try:
            outcome = await outcomes.get()
        finally:
            exchange.abort()
        if isinstance(outcome, Exception):
            raise copy(outcome)  # This frame holds the original, so its traceback would be a cycle.
        return outcome

    def close(self) -> None:
        while self._idle:
            self._idle.pop().transport.abort()

    async def _connect(self, exchange: Exchange, pieces: Sequence[bytes]) -> None:
        try:
            async with asyncio.timeout(CONNECT_TIMEOUT_S):
                transport, connection = await self._host.connect(
                    self._open, lambda it: it[0].abort()
                )
            if transport.is_closing():
                raise ConnectionResetError("the server closed the connection")
        except Exception as error:
            exchange.connecting = None
            exchange.done(error.with_traceback(None))
        else:
            exchange.connecting = None
            connection.send(exchange, pieces)

    async def _open(self, address: str) -> tuple[asyncio.Transport, _HttpConnection]:
        base, is_secure = self._base, self._base.scheme == "https"
        assert base.port
        return await asyncio.get_running_loop().create_connection(
            partial(_HttpConnection, self._idle),
            address,
            base.port,
            ssl=_trust() if is_secure else None,
            server_hostname=base.raw_host if is_secure else None,
        )


@cache
def _trust() -> ssl.SSLContext:
    """The system's authorities, or those in `SSL_CERT_FILE`."""
    return ssl.create_default_context()
