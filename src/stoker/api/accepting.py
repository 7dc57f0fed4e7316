"""Taking new connections out of the kernel's queue, which is first come, first served.

Accepting a bare socket is quick, so that queue stays short. Building its transport and its handler
costs ten times as much, and waits for the share of the tenant whose token is in its first bytes.
The measurements are in journal/connection-bursts.md.
"""

import asyncio
import errno
import socket
import sys
from collections.abc import Callable, Coroutine
from contextlib import suppress
from functools import partial

from stoker.api import budget
from stoker.api.connections import NARROW_WINDOW_BYTES
from stoker.api.exchange import PIECE_BYTES
from stoker.config import is_loopback
from stoker.timeshare import TimeShare, TimeSlice

BACKLOG = 4096
ACCEPTS_A_TURN = 64
WAITING_MIN, WAITING_MAX = 8, 20_000
"""How many sockets may wait or be built. Between these, it is as many as there is room for."""
HANDSHAKE_S = 1.0
"""At that limit, a TLS handshake that has taken this long gives way to a new connection."""
RETRY_S = 0.1

_PEEKED_BYTES = 4096
_TCP_ESTABLISHED = 1
_ETHERNET_SEGMENT_BYTES = 1460

Build = Callable[[socket.socket], Coroutine[None, None, object]]


class Acceptor:
    def __init__(
        self,
        build: Build,
        timeshare: TimeShare,
        tenant_named_in: Callable[[bytes], str],
        room: Callable[[], float],
    ) -> None:
        """`room` says how many more connections this node may have."""
        self._loop = asyncio.get_running_loop()
        self._build = build
        self._timeshare = timeshare
        self._tenant_named_in = tenant_named_in
        self._room = room
        self._listeners: list[socket.socket] = []
        self._waiting: dict[socket.socket, TimeSlice] = {}
        self._building: dict[asyncio.Task[None], float] = {}
        """Since when, oldest first."""
        self._paused: asyncio.TimerHandle | None = None

    async def listen(self, host: str, port: int) -> None:
        """On each of the host's addresses, but for those of a family that this machine lacks."""
        found = await self._loop.getaddrinfo(host, port, type=socket.SOCK_STREAM)
        addresses = list(dict.fromkeys((each[0], each[4]) for each in found))
        for family, address in addresses:
            try:
                listener = socket.create_server(address, family=family, backlog=BACKLOG)
            except OSError as error:
                others = self._listeners or (family, address) != addresses[-1]
                if others and error.errno in (errno.EAFNOSUPPORT, errno.EADDRNOTAVAIL):
                    continue
                raise
            self._listeners.append(listener)
            listener.setblocking(False)
            _bound_stalled_clients(listener)
            self._loop.add_reader(listener, self._accept, listener)

    def close(self) -> None:
        for listener in self._listeners:
            self._loop.remove_reader(listener)
            listener.close()
        self._listeners.clear()
        for client, turn in self._waiting.items():
            turn.cancel()
            client.close()
        self._waiting.clear()
        for task in self._building:
            task.cancel()

    def _accept(self, listener: socket.socket) -> None:
        allowed = min(max(self._room(), WAITING_MIN), WAITING_MAX)
        for _ in range(ACCEPTS_A_TURN):
            if len(self._waiting) + len(self._building) >= allowed:
                self._drop_a_stalled_handshake()
                return self._pause()
            try:
                client, _ = listener.accept()
            except (BlockingIOError, ConnectionAbortedError):
                return None
            except OSError:  # There are no files left, or no memory.
                return self._pause()
            self._queue(client, self._tenant_of(client))
        return None

    def _tenant_of(self, client: socket.socket) -> str:
        with suppress(OSError):
            head = client.recv(_PEEKED_BYTES, socket.MSG_PEEK | socket.MSG_DONTWAIT)
            return self._tenant_named_in(head)
        return ""

    def _queue(self, client: socket.socket, tenant: str) -> None:
        self._waiting[client] = self._timeshare.call_later(
            f"{tenant}/new", partial(self._on_turn, client, tenant)
        )

    def _on_turn(self, client: socket.socket, tenant: str) -> None:
        """One that had said nothing yet has waited with strangers, and may have spoken since."""
        if self._waiting.pop(client, None) is None:
            return
        if _has_left(client):
            client.close()
        elif not tenant and (tenant := self._tenant_of(client)):
            self._queue(client, tenant)
        else:
            task = asyncio.create_task(self._try_to_build(client))
            self._building[task] = self._loop.time()
            task.add_done_callback(self._on_built)
        self._resume()

    def _on_built(self, task: asyncio.Task[None]) -> None:
        del self._building[task]
        self._resume()

    def _drop_a_stalled_handshake(self) -> None:
        for task, since_s in self._building.items():
            if not task.cancelling():
                if self._loop.time() - since_s > HANDSHAKE_S:
                    task.cancel()
                return

    async def _try_to_build(self, client: socket.socket) -> None:
        with suppress(OSError):  # The client has left, or its TLS handshake has failed.
            await self._build(client)

    def _pause(self) -> None:
        self._paused = self._paused or self._loop.call_later(RETRY_S, self._resume)
        for listener in self._listeners:
            self._loop.remove_reader(listener)

    def _resume(self) -> None:
        if self._paused:
            self._paused.cancel()
            self._paused = None
            for listener in self._listeners:
                self._loop.add_reader(listener, self._accept, listener)


def _has_left(client: socket.socket) -> bool:
    """Its request would be cancelled as soon as it began. Building it all the same would let a
    flood of such clients fill the line here, and then the kernel's."""
    if sys.platform != "linux":
        return False
    return client.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 1)[0] != _TCP_ESTABLISHED


def _bound_stalled_clients(listener: socket.socket) -> None:
    """Connections inherit these options."""
    # For what `write` cannot time: aiohttp sends small replies and the end of each itself, and
    # waits for ever. Linux ends a connection whose peer takes nothing.
    if hasattr(socket, "TCP_USER_TIMEOUT"):
        listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, int(budget.STALL_S * 1000))
    # Or the kernel would hold megabytes for each, and show a reader's progress only in those steps.
    if hasattr(socket, "TCP_NOTSENT_LOWAT"):
        listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_NOTSENT_LOWAT, PIECE_BYTES // 2)
    # A local client's send buffer is this machine's memory too. It grows with the size of segments
    # and with what has been acknowledged, to 4 MB for each upload that waits for room.
    if hasattr(socket, "TCP_WINDOW_CLAMP") and is_loopback(listener.getsockname()[0]):
        listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, _ETHERNET_SEGMENT_BYTES)
        listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_WINDOW_CLAMP, NARROW_WINDOW_BYTES)
