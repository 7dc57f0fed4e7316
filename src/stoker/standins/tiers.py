"""Where computed blocks are kept besides a server's own cache."""

import heapq
import sys
from collections.abc import Sequence
from typing import Protocol

from stoker.standins.segments import Segment


class Tier(Protocol):
    """Each call is about the blocks of one context, whose `names` count from its first."""

    from_disks: int
    """How many of the blocks that the last `read` found were only on disks."""

    def read(self, names: Sequence[int], start: int, stop: int) -> Sequence[int]:
        """Use the blocks from `start` up to the first that is missing, and those before them.
        Returns the context's states that far, or nothing if block `start` is missing."""

    def write(self, names: Sequence[int], states: Sequence[int], start: int, stop: int) -> None: ...

    def touch(self, names: Sequence[int], stop: int) -> None:
        """The context was used."""


class _Stored(Segment):
    """Blocks that were last used together."""

    __slots__ = ("forks", "used")

    def __init__(
        self, names: Sequence[int], states: Sequence[int], start: int, end: int, used: int
    ) -> None:
        self.names = names
        self.states = states
        self.start = start
        self.end = end
        self.used = used
        self.forks = False
        """Contexts part at its end, so joining it to what follows would not last."""


class HostTier:
    """Host memory. The least recently used block goes first, and a context's tail before its head,
    since a block is of no use without those before it."""

    def __init__(self, capacity: int) -> None:
        self.capacity = capacity
        self.size = self.from_disks = 0
        self._segments: dict[int, _Stored] = {}
        """By the name of each one's first block."""
        self._order: list[tuple[int, int, int]] = []
        """A heap of uses, starts and names. A later use is entered only when the earlier is due."""
        self._uses = 0

    def read(self, names: Sequence[int], start: int, stop: int) -> Sequence[int]:
        last = self._use(names, start, stop)
        return last.states[: last.end] if last and last.end > start else ()

    def write(self, names: Sequence[int], states: Sequence[int], start: int, stop: int) -> None:
        segments, at = self._segments, 0
        while at < stop:
            segment = segments.get(names[at])
            if segment is None:
                at += 1
                continue
            end, limit = segment.end, start if at < start else stop
            if end > limit or segment.names[end - 1] != names[end - 1]:
                end = self._cut(segment, names, limit)
            if at >= start:
                del segments[names[at]]
                self.size -= end - at
            at = end
        self._uses += 1
        self._add(_Stored(names, states, start, stop, self._uses))
        self.size += stop - start
        if self.size > self.capacity:
            self._evict()

    def touch(self, names: Sequence[int], stop: int) -> None:
        self._use(names, stop, stop)

    def peek(self, names: Sequence[int], start: int, stop: int) -> int:
        """How many blocks `read` would find from `start` on. It does not count as a use."""
        at = 0
        while at < stop and ((segment := self._segments.get(names[at])) or at < start):
            at = segment.overlap(names, stop) if segment else at + 1
        return max(at - start, 0)

    def clear(self) -> None:
        self.size = 0
        self._segments.clear()
        self._order.clear()

    def _use(self, names: Sequence[int], unbroken_from: int, stop: int) -> _Stored | None:
        """Mark a context's blocks as used, up to the first that is missing from `unbroken_from`
        on. Returns the last segment."""
        segments, at, last = self._segments, 0, None
        used = self._uses = self._uses + 1
        while at < stop:
            segment = segments.get(names[at])
            if segment is None:
                if at >= unbroken_from:
                    break
                at += 1
                continue
            end = segment.end
            if end > stop or segment.names[end - 1] != names[end - 1]:
                end = self._cut(segment, names, stop)
            if last is None or last.forks or last.end < at:
                segment.used, last = used, segment
            else:
                del segments[names[at]]
                last.names, last.states = segment.names, segment.states
                last.end, last.forks = end, segment.forks
            at = end
        return last

    def _cut(self, segment: _Stored, names: Sequence[int], stop: int) -> int:
        """Split off what lies beyond a context's first `stop` blocks. Returns the new end."""
        end = segment.overlap(names, stop)
        rest = _Stored(segment.names, segment.states, end, segment.end, segment.used)
        rest.forks, segment.forks, segment.end = segment.forks, end < stop, end
        self._add(rest)
        return end

    def _add(self, segment: _Stored) -> None:
        segments, name = self._segments, segment.names[segment.start]
        segments[name] = segment
        heapq.heappush(self._order, (segment.used, -segment.start, name))
        if len(self._order) > 4 * len(segments) + 64:
            self._order = sorted((each.used, -each.start, key) for key, each in segments.items())

    def _evict(self) -> None:
        segments, order, excess = self._segments, self._order, self.size - self.capacity
        self.size = self.capacity
        while excess:
            used, _, name = order[0]
            segment = segments.get(name)
            if segment is None:
                heapq.heappop(order)
            elif segment.used != used:
                heapq.heapreplace(order, (segment.used, -segment.start, name))
            elif segment.end - segment.start > excess:
                segment.end -= excess
                segment.forks, excess = False, 0
            else:
                excess -= segment.end - segment.start
                del segments[name]


class TierWithDisks:
    """A store whose most recently used blocks are in memory, and the others on disks."""

    def __init__(self, memory_blocks: int, disk_blocks: int) -> None:
        self.from_disks = 0
        self._memory = HostTier(memory_blocks)
        self._all = HostTier(memory_blocks + disk_blocks)

    def read(self, names: Sequence[int], start: int, stop: int) -> Sequence[int]:
        found, in_memory = self._all.read(names, start, stop), self._memory.read(names, start, stop)
        self.from_disks = max(len(found) - max(len(in_memory), start), 0)
        return found

    def write(self, names: Sequence[int], states: Sequence[int], start: int, stop: int) -> None:
        self._all.write(names, states, start, stop)
        self._memory.write(names, states, start, stop)

    def touch(self, names: Sequence[int], stop: int) -> None:
        self._all.touch(names, stop)
        self._memory.touch(names, stop)

    def peek(self, names: Sequence[int], start: int, stop: int) -> int:
        return self._all.peek(names, start, stop)


class PooledTier(HostTier):
    """The `pooled` yardstick: every block that any server has computed, for ever and at no cost."""

    def __init__(self) -> None:
        super().__init__(sys.maxsize)
