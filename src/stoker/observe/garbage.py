"""Garbage collection on our own schedule. Python's stops a large process for seconds.

A collection costs as much as the objects that it visits, and it never visits frozen ones. Those of
start-up are frozen at once. A small heap is then collected every few seconds. A large one is frozen
as it grows: the runtime makes next to no cycles, but users' code may make many, so young objects
are looked at often only while looking pays.
"""

import asyncio
import gc
import logging
import sys
import time
from collections.abc import Callable, Generator, Iterator

import psutil

log = logging.getLogger(__name__)

PERIOD_S = 0.2
PERIODS_A_ROUND = 25
WORTHWHILE_OBJECTS = 200
"""A young collection that frees this many is followed by another."""
GLANCE = 0.2
"""The share of a period that shows whether looking pays. A whole one stops a host for 10 ms."""
SMALL_BLOCKS = 150_000
"""Sizes are in the allocator's blocks, not counting those of start-up."""


class FullCollections:
    """Decides when to look for cycles in the whole of a large heap, which takes seconds."""

    GROWTH_BLOCKS_MIN = 16_000_000

    def __init__(self) -> None:
        self.live_blocks = 0
        self._most_work = 0

    def due(self, blocks: int, work: int) -> bool:
        """`work` counts whatever the process holds for its users."""
        if work > 1.1 * self._most_work:
            self.live_blocks, self._most_work = blocks, work  # the load explains this growth
        # Under a steady load, the heap still grows by two thirds as its sessions age.
        return blocks - self.live_blocks >= max(self.GROWTH_BLOCKS_MIN, self.live_blocks)


async def collect_garbage(work: Callable[[], int]) -> None:
    for pause_s in collections(work):
        await asyncio.sleep(pause_s)


def collections(work: Callable[[], int]) -> Iterator[float]:
    """Each item is the time to let pass before the next is taken."""
    gc.disable()
    gc.freeze()
    base = sys.getallocatedblocks()

    def count() -> int:
        return sys.getallocatedblocks() - base

    yield from _while_small(count)
    process, full, counted_at_bytes, paying = psutil.Process(), FullCollections(), 0, False
    while True:
        paying = yield from _freeze_a_round(paying)
        # Counting walks the heap, and garbage does no harm until that grows.
        if (resident_bytes := _resident_bytes(process)) > 1.03 * counted_at_bytes:
            counted_at_bytes = resident_bytes
            if full.due(count(), work()):
                _collect_all()
                full.live_blocks = count()


def _resident_bytes(process: psutil.Process) -> int:
    try:
        return process.memory_info().rss
    except OSError:  # The process has no files left for the moment.
        return 0


def _while_small(count: Callable[[], int]) -> Iterator[float]:
    live_blocks = 0
    while True:
        yield PERIOD_S * PERIODS_A_ROUND
        if (blocks := count()) > SMALL_BLOCKS:
            return
        if blocks - live_blocks < SMALL_BLOCKS // 5:
            gc.collect(0)
        else:
            gc.collect()
            live_blocks = count()


def _freeze_a_round(paying: bool) -> Generator[float, None, bool]:
    """Freezing takes constant time, and leaves only one period's objects to a young collection."""
    for period in range(PERIODS_A_ROUND):
        gc.freeze()
        if period == 0 and not paying:
            yield GLANCE * PERIOD_S
            paying = gc.collect(0) >= GLANCE * WORTHWHILE_OBJECTS
        else:
            yield PERIOD_S
            paying = paying and gc.collect(0) >= WORTHWHILE_OBJECTS
    return paying


def _collect_all() -> None:
    started = time.monotonic()
    gc.unfreeze()
    freed = gc.collect()
    pause_ms = round(1000 * (time.monotonic() - started))
    log.info("full collection", extra={"freed": freed, "pause_ms": pause_ms})
