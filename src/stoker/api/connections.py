"""What a connection may cost outside a handler: reading a request's head, and closing.

aiohttp has no option for most of this, so its protocol is extended, protected attributes and all.
"""

import asyncio
import socket
from collections import OrderedDict, defaultdict
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from functools import partial
from typing import Any, cast

from aiohttp import StreamReader, web

from stoker.timeshare import TimeShare, TimeSlice

HEAD_BYTES_MAX = 32 << 10
"""The limit on a request's line and headers together."""
READ_AHEAD_BYTES = 4 << 10
"""aiohttp stops reading a body that waits once it holds twice this, or 2,048 chunks."""
READ_BYTES = 64 << 10
WIDE_READ_BYTES = 512 << 10
"""For a body that has room in the host's budget."""
NARROW_WINDOW_BYTES = 16 << 10
"""TCP's window on loopback, until a handler reads a body that is not all here yet."""
PIPELINED_MAX = 2
"""Nothing more is read while this many requests wait behind the one in progress."""
CLOSING_MAX = 10_000
"""How many closed connections may wait to be cleaned up. Accepting is quicker than that."""
LINGER_S = 5.0
"""How long a client whose head is too large may go on sending. To close sooner would reset it."""

_HEADS, _CLOSING = "/heads", "/closing"
"""These have shares of their own, so that they do not wait behind a tenant's handlers."""
_SEARCHED_MAX = 256
_WHY_TOO_LARGE = b"A request's headers are over the limit of %d KiB.\n" % (HEAD_BYTES_MAX >> 10)
_TOO_LARGE = (
    b"HTTP/1.1 431 Request Header Fields Too Large\r\nContent-Type: text/plain\r\n"
    b"Content-Length: %d\r\nConnection: close\r\n\r\n%b"
) % (len(_WHY_TOO_LARGE), _WHY_TOO_LARGE)


class Census:
    """The open connections, by whose request each had last. At the limit, a new one takes the place
    of an idle one of whoever has most, since a host with no sockets left cannot do its work."""

    def __init__(self, connections_max: float) -> None:
        self._max = connections_max
        self._by_tenant = defaultdict[str, OrderedDict["Requests", None]](OrderedDict)

    def room(self) -> float:
        return self._max - sum(map(len, self._by_tenant.values()))

    def add(self, connection: "Requests") -> None:
        if self.room() <= 0:
            self._close_an_idle_one()
        self._by_tenant[connection.tenant][connection] = None

    def remove(self, connection: "Requests") -> None:
        self._by_tenant[connection.tenant].pop(connection, None)

    def _close_an_idle_one(self) -> None:
        for connections in sorted(self._by_tenant.values(), key=len, reverse=True):
            for _ in range(min(len(connections), _SEARCHED_MAX)):
                if not (oldest := next(iter(connections))).busy:
                    del connections[oldest]
                    oldest.force_close()
                    return
                connections.move_to_end(oldest)


class Requests(web.RequestHandler):
    """The requests of one connection."""

    def __init__(self, server: web.Server, census: Census, **options: Any) -> None:
        super().__init__(
            server,
            loop=asyncio.get_running_loop(),
            read_bufsize=READ_AHEAD_BYTES,
            # Handlers inflate bodies and discard unread ones, on their tenants' time.
            auto_decompress=False,
            lingering_time=0,
            **options,
        )
        self._max_msg_queue_size, self._msg_queue_resume_size = PIPELINED_MAX, PIPELINED_MAX - 1
        self._last_body: StreamReader | None = None
        self._head_bytes = 0
        self._lingering: asyncio.TimerHandle | None = None
        self._narrow = hasattr(socket, "TCP_WINDOW_CLAMP")
        self._is_clamped = False
        self._expected = 0
        """The length of the last body, while it has room and is being read."""
        self._census = census
        self.client_left = False
        self.tenant = ""
        """Whose the last request was. Empty for a stranger's, or before the first."""

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        super().connection_made(transport)
        self._census.add(self)

    @property
    def _handler_waiter(self) -> asyncio.Future[None] | None:
        """As a server stops, aiohttp sets this when the handler ends, even if it has timed out."""
        waiter = self._awaits_handler
        return None if waiter is None or waiter.done() else waiter

    @_handler_waiter.setter
    def _handler_waiter(self, waiter: asyncio.Future[None] | None) -> None:
        self._awaits_handler = waiter

    def belong_to(self, tenant: str) -> None:
        if tenant != self.tenant and self.connected:
            self._census.remove(self)
            self.tenant = tenant
            self._census.add(self)

    def widen_window(self) -> None:
        # With TLS, a transport whose client has just left has no socket.
        if self._narrow and self.transport and (raw := self.transport.get_extra_info("socket")):
            self._narrow = False
            clamp = raw.getsockopt(socket.IPPROTO_TCP, socket.TCP_WINDOW_CLAMP)
            self._is_clamped = clamp <= NARROW_WINDOW_BYTES
            self._clamp(READ_BYTES)

    @contextmanager
    def expecting(self, length: int) -> Iterator[None]:
        """Around the reading of a body that has room for all of its length."""
        self.widen_window()
        self._clamp(WIDE_READ_BYTES)
        self._expected = length
        try:
            yield
        finally:
            self._expected = 0
            self._clamp(READ_BYTES)

    def _clamp(self, size: int) -> None:
        if self._is_clamped and self.transport and (raw := self.transport.get_extra_info("socket")):
            with suppress(OSError):
                raw.setsockopt(socket.IPPROTO_TCP, socket.TCP_WINDOW_CLAMP, size)

    @property
    def body_room(self) -> int:
        """How much to read next. What follows a body has no room."""
        owed = self._expected - self._last_body.total_bytes if self._last_body else 0
        return max(owed, READ_BYTES)

    def client_waits(self) -> bool:
        return (
            not self.client_left and self.transport is not None and not self.transport.is_closing()
        )

    @property
    def busy(self) -> bool:
        return self._request_in_progress

    @property
    def awaits_head(self) -> bool:
        in_body = self._last_body is not None and not self._last_body.is_eof()
        return not in_body and len(self._messages) < PIPELINED_MAX

    @property
    def head_room(self) -> int:
        """How much to read next. A head that ends within it is not over the limit."""
        return max(min(HEAD_BYTES_MAX // 2, HEAD_BYTES_MAX - self._head_bytes), 1)

    def data_received(self, data: bytes) -> None:
        if self._lingering:
            return
        requests, awaited_head = self._request_count, self.awaits_head
        super().data_received(data)
        if self._request_count != requests:
            if (body := self._last_body) is not None and not body.is_eof():
                # What follows an unfinished body is a parser's error. aiohttp only queues that.
                body.set_exception(web.RequestPayloadError())
            self._last_body, self._head_bytes = self._messages[-1][1], 0
        elif awaited_head and not self._close:  # One that is closing has parsed nothing.
            self._head_bytes += len(data)
            if self._head_bytes >= HEAD_BYTES_MAX and self.transport:
                self._refuse_head(self.transport)

    def _refuse_head(self, transport: asyncio.Transport) -> None:
        if self._request_in_progress:
            return self.force_close()
        transport.write(_TOO_LARGE)
        if transport.can_write_eof():
            with suppress(OSError):  # The client may have gone.
                transport.write_eof()
        self._head_bytes = 0
        self._lingering = self._loop.call_later(LINGER_S, self.force_close)

    def handle_error(
        self,
        request: web.BaseRequest,
        status: int = 500,
        exc: BaseException | None = None,
        message: str | None = None,
    ) -> web.StreamResponse:
        """aiohttp's refusal of an `Expect` header quotes it, and so fails if it is not UTF-8."""
        if isinstance(exc, UnicodeEncodeError) and not request.headers.get("Expect", "").isascii():
            (refusal := web.Response(status=417, text="Unknown Expect")).force_close()
            return refusal
        return super().handle_error(request, status, exc, message)

    def connection_lost(self, exc: BaseException | None) -> None:
        if self._lingering:
            self._lingering.cancel()
        self._census.remove(self)
        self._last_body = None  # It refers back to this.
        super().connection_lost(exc)


class PacedConnection(asyncio.BufferedProtocol):
    """Reads in small pieces. When thousands of connections send or close at once, it passes them
    on a few in each turn of the loop."""

    def __init__(
        self,
        make_requests: Callable[[], Requests],
        timeshare: TimeShare,
        buffer: memoryview,
        tenant_named_in: Callable[[bytes], str],
    ) -> None:
        """All of a server's connections share one `buffer`, of `WIDE_READ_BYTES`."""
        self._buffer = buffer
        self._tenant_named_in = tenant_named_in
        self._requests = make_requests()
        self._timeshare = timeshare
        self._held = b""
        self._turn: TimeSlice | None = None

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._requests.connection_made(transport)

    def get_buffer(self, sizehint: int) -> memoryview:
        requests = self._requests
        return self._buffer[: requests.head_room if requests.awaits_head else requests.body_room]

    def buffer_updated(self, nbytes: int) -> None:
        requests, data = self._requests, bytes(self._buffer[:nbytes])
        if not self._held:
            if not requests.awaits_head:
                requests.data_received(data)
                return
            account = (requests.tenant or self._tenant_named_in(data)) + _HEADS
            if self._timeshare.try_call(account, partial(requests.data_received, data)):
                return
            self._turn = self._timeshare.call_later(account, self._release)
        self._held += data
        self._transport.pause_reading()

    def _release(self) -> None:
        data, self._held, self._turn = self._held, b"", None
        if data and not self._transport.is_closing():
            self._transport.resume_reading()
            self._requests.data_received(data)

    def eof_received(self) -> bool:
        """Closing a socket costs more than hearing of it. TLS cannot be kept half open."""
        self._requests.client_left = True
        if self._transport.get_extra_info("sslcontext"):
            return False
        self._pace_closing(self._transport.close)
        return True

    def connection_lost(self, exc: Exception | None) -> None:
        if self._turn is not None:
            self._turn.cancel()  # That does nothing if the turn has just come.
            self._turn, self._held = None, b""
        del self._transport  # With TLS it refers back to this, and holds a large buffer.
        self._pace_closing(partial(self._requests.connection_lost, exc))

    def _pace_closing(self, step: Callable[[], None]) -> None:
        if self._timeshare.waiting(_CLOSING) >= CLOSING_MAX:
            step()
        elif not self._timeshare.try_call(_CLOSING, step):
            self._timeshare.call_later(_CLOSING, step)

    def pause_writing(self) -> None:
        self._requests.pause_writing()

    def resume_writing(self) -> None:
        self._requests.resume_writing()
