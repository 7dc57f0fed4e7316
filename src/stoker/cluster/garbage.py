"""Garbage collection on our own schedule. Python's stops a large process for seconds.

The runtime makes next to no cycles, so a collection usually finds nothing, at a cost that follows
the objects it visits. Users' code may make many. So look often only while looking pays.
"""

import asyncio
import gc
import logging
import sys
from collections.abc import Callable

log = logging.getLogger(__name__)

PERIOD_S = 0.2
WORTHWHILE_OBJECTS = 200
"""A young collection that frees this many is followed by another."""
PERIODS_BETWEEN_LOOKS = 25


class FullCollections:
    """Decides when to look for cycles among old objects, which pauses for as long as the heap is
    large. Sizes are in the allocator's blocks, not counting those of start-up."""

    QUICK_BLOCKS = 150_000
    GROWTH_BLOCKS_MIN = 50_000
    GROWTH_BLOCKS_MAX = 16_000_000

    def __init__(self) -> None:
        self.live_blocks = 0
        self._most_work = 0

    def due(self, blocks: int, work: int = 0) -> bool:
        """`work` counts whatever the process holds for its users."""
        if blocks > self.QUICK_BLOCKS and work > 1.1 * self._most_work:
            self.live_blocks, self._most_work = blocks, work  # the load explains this growth
        growth = blocks - self.live_blocks
        if growth < max(self.GROWTH_BLOCKS_MIN, self.live_blocks // 2):
            return False
        return blocks <= self.QUICK_BLOCKS or growth >= self.GROWTH_BLOCKS_MAX


async def collect_garbage(work: Callable[[], int]) -> None:
    """Each period, the objects made in it are frozen: that takes constant time, and keeps the
    next young collection from visiting them."""
    gc.collect()
    gc.disable()
    base, full, paying = sys.getallocatedblocks(), FullCollections(), False
    while True:
        for period in range(PERIODS_BETWEEN_LOOKS):
            gc.freeze()
            await asyncio.sleep(PERIOD_S)
            if paying or period == 0:
                paying = gc.collect(0) >= WORTHWHILE_OBJECTS
        if full.due(sys.getallocatedblocks() - base, work()):
            _collect_all()
            full.live_blocks = sys.getallocatedblocks() - base


def _collect_all() -> None:
    clock = asyncio.get_running_loop().time
    started = clock()
    gc.unfreeze()
    freed = gc.collect()
    pause_ms = round(1000 * (clock() - started))
    level = logging.INFO if pause_ms > 100 else logging.DEBUG
    log.log(level, "full collection", extra={"freed": freed, "pause_ms": pause_ms})
