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


class Pace(Struct, frozen=True, gc=False):
    """When a stream is read."""

    owner: str
    is_watched: Callable[[], bool]


class Stream(Protocol):
    def data_received(self, data: bytes) -> None: ...
    def break_off(self, error: OSError) -> None: ...
    def let_read(self) -> None: ...


_Source = tuple[int, Callable[[], bool] | None]
"""A stream's descriptor, and whether it is watched. None: it has TLS."""


class _Gulps:
    def __init__(self) -> None:
        self.groups: list[dict[Stream, _Source]] = [{} for _ in range(GROUPS)]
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
        self._read(list(self.groups[self._tick % GROUPS].items()))

    def _read(self, streams: list[tuple[Stream, _Source]]) -> None:
        rounds, number = divmod(self._tick, GROUPS)
        group, streams, rest = self.groups[number], streams[:READS_AT_ONCE], streams[READS_AT_ONCE:]
        if rest:
            asyncio.get_running_loop().call_soon(self._read, rest)
        elif any(self.groups):
            self.await_tick()
        else:
            self.is_ticking = False
        for stream, (descriptor, is_watched) in streams:
            if stream not in group:
                continue
            if is_watched is None:
                stream.let_read()
                continue
            if not is_watched() and (rounds + descriptor) % UNWATCHED_ROUNDS:
                continue
            try:
                data = os.read(descriptor, _READ_BYTES)
            except BlockingIOError:
                continue
            except OSError as error:
                stream.break_off(error)
                continue
            if data:  # Otherwise it has ended, which the loop sees too.
                stream.data_received(data)


_OF_LOOP = WeakKeyDictionary[asyncio.AbstractEventLoop, _Gulps]()


def report_at(tcp: socket.socket, size: int) -> None:
    """Have the kernel report a socket once so many bytes have gathered there."""
    with suppress(OSError, ValueError):  # It may be closed already.
        tcp.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, size)


def begin_gulps(
    stream: Stream, tcp: socket.socket, pace: Pace, is_secure: bool
) -> Callable[[], object]:
    """Returns what ends them. It must be called before the socket is closed."""
    loop = asyncio.get_running_loop()
    gulps = _OF_LOOP.get(loop) or _OF_LOOP.setdefault(loop, _Gulps())
    group = gulps.groups[xxh3_64_intdigest(pace.owner.encode()) % GROUPS]
    report_at(tcp, GATHERED_BYTES)
    group[stream] = tcp.fileno(), None if is_secure else pace.is_watched
    if not gulps.is_ticking:
        gulps.is_ticking = True
        gulps.await_tick()
    return lambda: group.pop(stream, None)
