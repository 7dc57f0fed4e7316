"""Reads streams on a tick, several tokens at a time. See journal/live-text.md.

An engine sends each token by itself, and to be woken for each costs more than all the rest of its
way to a viewer. So the kernel is told to report a socket only when much has gathered there, or
when it is closed. The server has been asked to close it, so the reply's end is not delayed.

vLLM could be asked for a `stream_interval` instead. But several of its parsers lose parts of a
tool's arguments if tokens come together, and its list of tokens would not show that.
"""

import asyncio
import os
import socket
from collections.abc import Callable
from contextlib import suppress
from typing import Protocol
from weakref import WeakKeyDictionary

TICK_S, GROUPS = 0.02, 3
"""One group is read at each tick, so a watched stream is read every 60 ms."""
UNWATCHED_ROUNDS = 8
"""A stream that nobody watches is read once in so many rounds."""
GATHERED_BYTES = 48 << 10
_READ_BYTES = 64 << 10


class Stream(Protocol):
    def data_received(self, data: bytes) -> None: ...
    def break_off(self, error: OSError) -> None: ...


_Group = dict[Stream, tuple[int, Callable[[], bool]]]
"""Each stream's descriptor, and whether it is watched."""


class _Gulps:
    def __init__(self) -> None:
        self.groups: list[_Group] = [{} for _ in range(GROUPS)]
        self.is_ticking = False
        self._ticks = 0

    def tick(self, due_s: float) -> None:
        loop = asyncio.get_running_loop()
        self.is_ticking = any(self.groups)
        if self.is_ticking:
            due_s = max(due_s + TICK_S, loop.time())
            loop.call_at(due_s, self.tick, due_s)
        self._ticks += 1
        rounds, number = divmod(self._ticks, GROUPS)
        group = self.groups[number]
        for stream, (descriptor, is_watched) in list(group.items()):
            is_due = is_watched() or not (rounds + descriptor) % UNWATCHED_ROUNDS
            if not (is_due and stream in group):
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


def begin_gulps(
    stream: Stream, tcp: socket.socket, is_watched: Callable[[], bool]
) -> Callable[[], object]:
    """Returns what ends them. It must be called before the socket is closed."""
    loop = asyncio.get_running_loop()
    gulps = _OF_LOOP.get(loop) or _OF_LOOP.setdefault(loop, _Gulps())
    group = min(gulps.groups, key=len)
    with suppress(OSError):  # It may be closed already.
        tcp.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, GATHERED_BYTES)
        group[stream] = tcp.fileno(), is_watched
    if not gulps.is_ticking:
        gulps.is_ticking = True
        loop.call_later(TICK_S, gulps.tick, loop.time() + TICK_S)
    return lambda: group.pop(stream, None)
