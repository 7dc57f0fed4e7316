"""How a long-lived process runs: uvloop, open-file limits, garbage collection and signals."""

import asyncio
import contextlib
import gc
import logging
import os
import resource
import signal
import sys
from collections.abc import Coroutine
from typing import Any

import uvloop

from stoker.errors import ConfigError, StokerError

log = logging.getLogger(__name__)

HASH_SEED = {"PYTHONHASHSEED": "0"}
_YOUNG_PERIOD_S = 0.2
_YOUNG_OBJECTS_MAX = 20_000
_NEVER = 1 << 30


def run(main: Coroutine[Any, Any, None]) -> None:
    """Run until `main` ends or a signal asks it to."""
    raise_file_limit()
    try:
        uvloop.run(_until_signalled(main))
    except ExceptionGroup as group:
        cause: BaseException = group
        while isinstance(cause, BaseExceptionGroup):
            cause = cause.exceptions[0]
        if isinstance(cause, StokerError):
            raise cause from None
        if isinstance(cause, OSError) and "bind" in str(cause):
            raise ConfigError(f"cannot listen: {cause.strerror}") from None
        raise


def fix_hash_seed() -> None:
    """Start this process again if need be, so that an agent which iterates over a set of strings
    replays alike on every host."""
    if "PYTHONHASHSEED" not in os.environ:
        os.execve(sys.executable, [sys.executable, *sys.orig_argv[1:]], {**os.environ, **HASH_SEED})


def raise_file_limit() -> None:
    """Every waiting client holds a socket."""
    _, hard = resource.getrlimit(resource.RLIMIT_NOFILE)
    with contextlib.suppress(ValueError, OSError):  # macOS refuses its own hard limit.
        resource.setrlimit(resource.RLIMIT_NOFILE, (hard, hard))


async def _until_signalled(main: Coroutine[Any, Any, None]) -> None:
    async with asyncio.TaskGroup() as tasks:
        task = tasks.create_task(main)

        def stop() -> None:
            if not task.cancelling():
                task.cancel()

        for number in (signal.SIGINT, signal.SIGTERM):
            asyncio.get_running_loop().add_signal_handler(number, stop)


class FullCollections:
    """Decides when to look for cycles among old objects, which pauses for as long as the heap is
    large. Sizes are in the allocator's blocks, not counting those of start-up."""

    QUICK_BLOCKS = 500_000
    GROWTH_BLOCKS_MIN = 100_000
    GROWTH_BLOCKS_MAX = 16_000_000
    SLOW_GAP_S = 1800.0

    def __init__(self, now: float) -> None:
        self.collected(0, now)

    def collected(self, blocks: int, now: float) -> None:
        self._live_blocks, self._at = blocks, now

    def due(self, blocks: int, now: float) -> bool:
        growth = blocks - self._live_blocks
        if growth < max(self.GROWTH_BLOCKS_MIN, self._live_blocks // 2):
            return False
        overdue = growth >= self.GROWTH_BLOCKS_MAX or now - self._at >= self.SLOW_GAP_S
        return blocks <= self.QUICK_BLOCKS or overdue


async def collect_garbage() -> None:
    """Replace the collector's own schedule, which stops a large process for seconds.

    The young generations are collected by the clock as well as by count: the count is of
    allocations less frees, so under steady churn it lets them grow to the whole heap.
    """
    clock = asyncio.get_running_loop().time
    gc.collect()
    gc.freeze()
    gc.set_threshold(_YOUNG_OBJECTS_MAX, 1, _NEVER)
    base, full = sys.getallocatedblocks(), FullCollections(clock())
    while True:
        for _ in range(5):
            await asyncio.sleep(_YOUNG_PERIOD_S)
            gc.collect(1)
        if full.due(sys.getallocatedblocks() - base, started := clock()):
            freed = gc.collect()
            full.collected(sys.getallocatedblocks() - base, clock())
            pause_ms = round(1000 * (clock() - started))
            level = logging.INFO if pause_ms > 50 else logging.DEBUG
            log.log(level, "full collection", extra={"freed": freed, "pause_ms": pause_ms})
