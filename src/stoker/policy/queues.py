"""A priority queue whose items can be withdrawn or given a new key."""

from __future__ import annotations

from collections.abc import Hashable, Iterator
from heapq import heapify, heappop, heappush
from typing import Generic, TypeVar

Item = TypeVar("Item", bound=Hashable)


class KeyedHeap(Generic[Item]):
    """Lowest key first, then first in."""

    __slots__ = ("_count", "_heap", "_live")

    def __init__(self) -> None:
        self._heap: list[tuple[float, int, Item]] = []
        self._live: dict[Item, tuple[float, int, Item]] = {}
        self._count = 0

    def __len__(self) -> int:
        return len(self._live)

    def __contains__(self, item: Item) -> bool:
        return item in self._live

    def __iter__(self) -> Iterator[Item]:
        """In the order of first arrival."""
        return iter(self._live)

    def put(self, item: Item, key: float) -> None:
        self._count += 1
        entry = self._live[item] = (key, self._count, item)
        heappush(self._heap, entry)
        if len(self._heap) > 2 * len(self._live) + 32:
            self._heap = list(self._live.values())
            heapify(self._heap)

    def discard(self, item: Item) -> bool:
        found = self._live.pop(item, None) is not None
        if not self._live:
            self._heap.clear()
        return found

    def key(self, item: Item) -> float:
        return self._live[item][0]

    def peek(self) -> tuple[float, Item]:
        heap, live = self._heap, self._live
        while live.get(heap[0][2]) is not heap[0]:
            heappop(heap)
        return heap[0][0], heap[0][2]

    def pop(self) -> Item:
        item = self.peek()[1]
        heappop(self._heap)
        del self._live[item]
        return item
