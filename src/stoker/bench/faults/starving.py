"""Holds a process and its descendants to a share of the CPU that they were using."""

import asyncio
import os
import signal
import threading
import time
from collections import deque
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from typing import Protocol

SHARE = 0.1
_USUAL_OVER_S = 5
_LOOK_S = 0.004
_FIND_EVERY_S = 1.0
_CREDIT_MAX_S = 0.005


class ProcessTree(Protocol):
    def pids(self) -> list[int]: ...
    def signal(self, number: int) -> None: ...


def _cpu_s(pids: Sequence[int]) -> dict[int, float]:
    """To the nanosecond, where /proc counts in ticks of 10 ms."""
    found = {}
    for pid in pids:
        with suppress(OSError):
            found[pid] = time.clock_gettime((~pid << 3) | 2)  # Linux's id for that process's clock.
    return found


def _used_s(before: Mapping[int, float], after: Mapping[int, float]) -> float:
    return sum(cpu_s - before.get(pid, cpu_s) for pid, cpu_s in after.items())


class UsualCpu:
    """The cores that each process has used over the last few seconds."""

    def __init__(self) -> None:
        self._readings: deque[tuple[float, dict[str, dict[int, float]]]] = deque(maxlen=2)

    def read(self, children: Mapping[str, ProcessTree]) -> None:
        reading = {name: _cpu_s(child.pids()) for name, child in children.items()}
        self._readings.append((time.monotonic(), reading))

    async def watch(self, children: Callable[[], Mapping[str, ProcessTree]]) -> None:
        while True:
            await asyncio.sleep(_USUAL_OVER_S)
            await asyncio.to_thread(self.read, children())

    def cores(self, name: str, child: ProcessTree) -> float:
        then, reading = self._readings[0]
        return _used_s(reading.get(name, {}), _cpu_s(child.pids())) / (time.monotonic() - then)


@contextmanager
def starving(child: ProcessTree, cores: float, paused: Callable[[], int]) -> Iterator[None]:
    """Stop them whenever they have had more than `cores`. While `paused`, they stay stopped."""
    over = threading.Event()

    def ration() -> None:
        credit_s, then, found_at, used = 0.0, time.monotonic(), 0.0, dict[int, float]()
        pids: list[int] = []
        while not over.wait(_LOOK_S):
            if then > found_at + _FIND_EVERY_S:
                pids, found_at = child.pids(), then
            before, used, now = used, _cpu_s(pids), time.monotonic()
            credit_s = min(_CREDIT_MAX_S, credit_s + (now - then) * cores - _used_s(before, used))
            then = now
            for pid in used:
                with suppress(ProcessLookupError):
                    os.kill(pid, signal.SIGSTOP if credit_s <= 0 or paused() else signal.SIGCONT)

    thread = threading.Thread(target=ration, daemon=True)
    thread.start()
    try:
        yield
    finally:
        over.set()
        thread.join()
        if not paused():
            child.signal(signal.SIGCONT)
