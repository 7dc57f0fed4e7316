"""What the operating system says of a host's memory and its event loop."""

import asyncio
import threading
from collections.abc import Callable, Mapping
from contextlib import suppress
from heapq import nlargest
from math import inf
from pathlib import Path
from typing import NamedTuple

import psutil

from stoker.system.memory import memory

WORKERS_A_READING = 2
"""The kernel walks a worker's page tables for this, which takes up to 2 ms with a framework."""


class Reading(NamedTuple):
    resident: int
    """The bytes of the host and its workers."""
    shared: int
    """Those of the app as it was imported, which the workers share."""
    free: int
    """What its machine, and each cgroup that it is in, would still give it."""
    waited_s: float
    """For how long its loop has had work and no core, in all."""


class Meter:
    """`workers` gives a count of the orders that each has had, by process id."""

    def __init__(self, workers: Callable[[], Mapping[int, int]]) -> None:
        self._workers = workers
        self._known: dict[int, tuple[int, int]] = {}
        """Each worker's count of orders and its bytes, as they last were read."""
        self._forker_bytes = 0
        self._process = psutil.Process()
        self._schedule = Path(f"/proc/self/task/{threading.get_native_id()}/schedstat")

    async def read(self) -> Reading | None:
        """None if the process has no file or thread left for the moment."""
        with suppress(OSError, RuntimeError):
            return await asyncio.to_thread(self._read, self._workers())
        return None

    def _read(self, orders: Mapping[int, int]) -> Reading:
        """A worker grows only by its orders, so it reads those that have had the most. One that it
        has yet to read counts as the smallest."""
        known = self._known = {pid: each for pid, each in self._known.items() if pid in orders}
        news = {pid: now - known[pid][0] if pid in known else inf for pid, now in orders.items()}
        for pid in filter(news.__getitem__, nlargest(WORKERS_A_READING, news, news.__getitem__)):
            with suppress(psutil.Error):
                worker = psutil.Process(pid)
                known[pid] = orders[pid], worker.memory_full_info().uss
                self._forker_bytes = psutil.Process(worker.ppid()).memory_info().rss
        sizes = [size for _, size in known.values()]
        unread = (len(orders) - len(sizes)) * min(sizes, default=0)
        resident = self._process.memory_info().rss + sum(sizes) + unread
        free = min(free for _, free in memory())
        return Reading(resident, self._forker_bytes, free, self._waited_s())

    def _waited_s(self) -> float:
        try:
            return int(self._schedule.read_text().split()[1]) / 1e9
        except FileNotFoundError:  # Only Linux says.
            return 0.0
