"""Group commit for one member's small writes. See journal/blob-groups.md.

A thread that writes a file gives up the interpreter's lock at each of a dozen system calls, so many
such threads mostly wait for each other. A few that each write many files also share the file
system's commits.
"""

import asyncio
from collections.abc import Awaitable, Callable, Mapping
from dataclasses import dataclass, field

from stoker.blobs.calls import BATCH_BLOBS, BATCH_BYTES

WRITERS = 2
TURN_S_MAX = 0.1
"""Then the next group goes beside this one, so that a sync which hangs holds up no later write."""
_SMALL_BYTES = 256 << 10
"""A larger write goes alone, since the others in its group would wait for its bytes."""

Write = Callable[[Mapping[str, bytes], bool], Awaitable[None]]
"""Makes blobs durable. The flag lets them use the disk's reserve."""


@dataclass(slots=True)
class _Group:
    blobs: dict[str, bytes] = field(default_factory=dict)
    size: int = 0
    requests: int = 0
    done: asyncio.Event = field(default_factory=asyncio.Event)
    is_durable: bool = False


class GroupCommit:
    def __init__(self, write: Write) -> None:
        self._write = write
        self._writers = asyncio.Semaphore(WRITERS)
        self._open: _Group | None = None

    async def write(self, blobs: Mapping[str, bytes], use_reserve: bool) -> None:
        """A group's first request writes it. If that fails, each request is tried by itself, so
        that none fails for another's fault or size."""
        size = sum(map(len, blobs.values()))
        if use_reserve or size > _SMALL_BYTES:
            return await self._write(blobs, use_reserve)
        group = self._open
        if group is None or len(group.blobs) >= BATCH_BLOBS or group.size >= BATCH_BYTES:
            group = self._open = _Group()
        elif not group.blobs.keys().isdisjoint(blobs):  # Only the store checks whose are right.
            return await self._write(blobs, False)
        group.blobs.update(blobs)
        group.size += size
        group.requests += 1
        try:
            await (self._lead(group) if group.requests == 1 else group.done.wait())
        except (OSError, ValueError):
            if group.requests == 1:
                raise
        if not group.is_durable:
            await self._write(blobs, False)

    async def _lead(self, group: _Group) -> None:
        try:
            await self._writers.acquire()
            self._close(group)
            turn = asyncio.create_task(asyncio.sleep(TURN_S_MAX))
            turn.add_done_callback(lambda _: self._writers.release())
            try:
                await self._write(group.blobs, False)
                group.is_durable = True
            finally:
                turn.cancel()
        finally:
            self._close(group)
            group.done.set()

    def _close(self, group: _Group) -> None:
        if self._open is group:
            self._open = None
