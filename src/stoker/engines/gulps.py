"""Reads streams on a tick, several tokens at a time. See journal/live-text.md.

An engine sends each token by itself, and to be woken for each costs more than all the rest of its
way to a viewer. So the kernel is told to report a socket only when much has gathered there, or
when it is closed. The server has been asked to close it, so the reply's end is not delayed.

Over TLS a connection is kept, and nothing would report the end. So the loop is let read such a
socket once in each round, and only after the reply has run for a while.

vLLM could be asked for a `stream_interval` instead. But several of its parsers lose parts of a
tool's arguments if tokens come together, and its list of tokens would not show that.
"""

import asyncio
import os
import socket
import time
from collections.abc import Callable
from contextlib import suppress
from typing import Protocol
from weakref import WeakKeyDictionary

from msgspec import Struct
from xxhash import xxh3_64_intdigest

from stoker.engines.repeats import Repeats
from stoker.protocol.live import TICK_S

GROUPS = 6
"""One group is read at each tick, so a watched stream is read every 60 ms. All the streams of one
host are in one group, so that each node sends it one message in that time."""
UNWATCHED_ROUNDS = 8
"""A stream that nobody watches is read once in so many rounds."""
READS_AT_ONCE = 64
"""In one turn of the loop. A call's start takes several turns, and must not wait a tick in each."""
SECURE_AFTER_S = 0.5
"""Over TLS, a reply's end waits for 30 ms on average. That is at most 6% of a reply this long."""
GATHERED_BYTES = 48 << 10
_READ_BYTES = 64 << 10
_LENT_BYTES_MAX = 1 << 20
"""After so many, the stream's own reader sees to its limits."""


class Lender(Protocol):
    def lend(self) -> Repeats | None: ...
    def take_back(self, lent: Repeats) -> None: ...


class Pace(Struct, frozen=True, gc=False):
    """When a stream is read, and who else may read its plain events."""

    owner: str
    is_watched: Callable[[], bool]
    reader: Lender | None = None
    note: Callable[[bytes], None] | None = None


class Stream(Protocol):
    def data_received(self, data: bytes) -> None: ...
    def break_off(self, error: OSError) -> None: ...
    def fail(self, error: Exception) -> None: ...
    def let_read(self) -> None: ...


class Source(Struct, gc=False, eq=False):
    """A socket that is read in gulps."""

    stream: Stream
    descriptor: int
    is_watched: Callable[[], bool] | None
    """None: it has TLS."""
    group: "dict[Source, None]"
    was_watched: bool = False
    """A stream stays watched once it is."""
    repeats: Repeats | None = None
    is_open: bool = True

    def close(self) -> None:
        """It must be called before the socket is closed."""
        self.is_open = False
        del self.group[self]


class _Gulps:
    def __init__(self) -> None:
        self.groups: list[dict[Source, None]] = [{} for _ in range(GROUPS)]
        self.is_ticking = False
        self._tick = int(time.time() / TICK_S)

    def await_tick(self) -> None:
        """A node that is late leaves out whole rounds, so that each group still has its turn."""
        ticks = time.time() / TICK_S
        self._tick += 1
        if abs(behind := ticks - self._tick) > GROUPS:
            self._tick += int(behind // GROUPS) * GROUPS
        asyncio.get_running_loop().call_later((self._tick - ticks) * TICK_S, self._on_tick)

    def _on_tick(self) -> None:
        self._read(list(self.groups[self._tick % GROUPS]))

    def _read(self, sources: list[Source]) -> None:
        rounds, sources, rest = (
            self._tick // GROUPS,
            sources[:READS_AT_ONCE],
            sources[READS_AT_ONCE:],
        )
        if rest:
            asyncio.get_running_loop().call_soon(self._read, rest)
        elif any(self.groups):
            self.await_tick()
        else:
            self.is_ticking = False
        for source in sources:
            if not source.is_open:
                continue
            if not source.was_watched:
                if source.is_watched is None:
                    source.stream.let_read()
                    continue
                source.was_watched = source.is_watched()
                if not source.was_watched and (rounds + source.descriptor) % UNWATCHED_ROUNDS:
                    continue
            try:
                data = os.read(source.descriptor, _READ_BYTES)
            except BlockingIOError:
                continue
            except OSError as error:
                source.stream.break_off(error)
                continue
            if not data:  # It has ended, which the loop sees too.
                continue
            repeats = source.repeats
            try:
                if repeats and repeats.size < _LENT_BYTES_MAX and repeats.take(data):
                    continue
            except Exception as error:
                source.stream.fail(error)
            else:
                source.stream.data_received(data)


_OF_LOOP = WeakKeyDictionary[asyncio.AbstractEventLoop, _Gulps]()


def report_at(tcp: socket.socket, size: int) -> None:
    """Have the kernel report a socket once so many bytes have gathered there."""
    with suppress(OSError, ValueError):  # It may be closed already.
        tcp.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, size)


def begin_gulps(stream: Stream, tcp: socket.socket, pace: Pace, is_secure: bool) -> Source:
    loop = asyncio.get_running_loop()
    gulps = _OF_LOOP.get(loop) or _OF_LOOP.setdefault(loop, _Gulps())
    group = gulps.groups[xxh3_64_intdigest(pace.owner.encode()) % GROUPS]
    report_at(tcp, GATHERED_BYTES)
    group[source := Source(stream, tcp.fileno(), None if is_secure else pace.is_watched, group)] = (
        None
    )
    if not gulps.is_ticking:
        gulps.is_ticking = True
        gulps.await_tick()
    return source
