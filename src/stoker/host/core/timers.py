"""The core's timers. It has no clock, so it asks to be woken for the earliest."""

from dataclasses import dataclass
from heapq import heapify, heappop, heappush
from math import inf
from typing import Generic, TypeVar

T = TypeVar("T")

_CANCELLED_KEPT = 64


@dataclass(slots=True, eq=False)
class Timer(Generic[T]):
    subject: T | None
    """None once it has rung or been cancelled."""


class Timers(Generic[T]):
    def __init__(self) -> None:
        self.live = 0
        self.earliest_s = inf
        """No timer is due before this."""
        self._heap: list[tuple[float, int, Timer[T]]] = []
        self._count = 0

    def set(self, at_s: float, subject: T) -> Timer[T]:
        timer = Timer(subject)
        self._count += 1
        self.live += 1
        self.earliest_s = min(self.earliest_s, at_s)
        heappush(self._heap, (at_s, self._count, timer))
        return timer

    def cancel(self, timer: Timer[T]) -> None:
        if timer.subject is None:
            return
        timer.subject = None
        self.live -= 1
        if len(self._heap) > 2 * self.live + _CANCELLED_KEPT:  # A sleep can be months away.
            self._heap = [place for place in self._heap if place[2].subject is not None]
            heapify(self._heap)

    def take_due(self, now: float) -> T | None:
        heap = self._heap
        while heap and heap[0][2].subject is None:
            heappop(heap)
        self.earliest_s = heap[0][0] if heap else inf
        if self.earliest_s > now:
            return None
        timer = heappop(heap)[2]
        subject, timer.subject = timer.subject, None
        self.live -= 1
        return subject
