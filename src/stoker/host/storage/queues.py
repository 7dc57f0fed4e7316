"""A shard's records that wait to be committed, and which of them go next.

Order matters only within a session. So a session that has little waiting goes in the next commit,
and those that have much take turns with the room that is left. A session whose next record
is still being written to blobs is passed over.
"""

from collections import OrderedDict, deque
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from itertools import chain, takewhile

from msgspec import Struct

from stoker.host.storage.records import Item, Rebound, Record, Spilled

LIGHT_BYTES = 32_000
"""What each shard may add to any transaction, besides its part of the shared room."""
SMALL_BYTES = 8_000
"""A session with no more waiting is never left out of a round of commits."""
RECORD_COST_MIN = 1_200
"""Applying a record holds the event loop for about 40 microseconds, however small it is."""
BINDINGS_MAX = 6
"""The most bindings in one batch. Each writes up to two keys."""

Callback = Callable[[], None]


class RecordBatch(Struct):
    items: list[Item] = []
    weights: list[int] = []
    cost: int = 0
    """The sum of the weights, with none counted as less than `RECORD_COST_MIN`."""
    bindings: list[Rebound] = []
    callbacks: list[Callback] = []
    """The barriers that are passed once it has committed."""

    def add(self, item: Item, weight: int) -> None:
        self.items.append(item)
        self.weights.append(weight)
        self.cost += weight if weight > RECORD_COST_MIN else RECORD_COST_MIN
        if type(item[1]) is Rebound:
            self.bindings.append(item[1])


@dataclass(slots=True)
class _SessionQueue:
    records: deque[tuple[Record, int]] = field(default_factory=deque)
    """Each with its weight."""
    weight: int = 0
    taken: int = 0
    barriers: deque[tuple[int, Callback]] = field(default_factory=deque)
    """Each with the count that `taken` must reach."""

    @property
    def cost(self) -> int:
        return max(self.weight, RECORD_COST_MIN * len(self.records))

    @property
    def ready(self) -> bool:
        return bool(self.records) and _may_commit(self.records[0][0])


def _may_commit(record: Record) -> bool:
    return type(record) is not Spilled or bool(record.blobs)


class RecordQueues:
    def __init__(self) -> None:
        self.arrived = RecordBatch()
        """Since the last batch was taken."""
        self._barriers: list[tuple[str | None, Callback]] = []
        self.backlog: OrderedDict[str, _SessionQueue] = OrderedDict()
        """The queues of sessions whose records did not fit a batch, in the order of their turns."""

    @property
    def ready(self) -> bool:
        """Whether a commit would have anything of theirs to do."""
        if self.arrived.items or self._barriers:
            return True
        return bool(self.backlog) and any(queue.ready for queue in self.backlog.values())

    @property
    def has_small(self) -> bool:
        queued = (queue.weight for queue in self.backlog.values() if queue.ready)
        weights = chain(self.arrived.weights, queued)
        return bool(self._barriers) or any(weight <= SMALL_BYTES for weight in weights)

    @property
    def empty(self) -> bool:
        return not (self.arrived.items or self._barriers or self.backlog)

    def waiting(self) -> Iterator[tuple[str, int]]:
        """Sessions, and weights that they have waiting."""
        yield from ((id, queue.weight) for id, queue in self.backlog.items())
        yield from zip((id for id, _ in self.arrived.items), self.arrived.weights, strict=True)

    def add_barrier(self, session: str | None, done: Callback) -> None:
        self._barriers.append((session, done))

    def add_spilled(self, item: Item, weight: int) -> None:
        """It holds up the rest of its session until it has its blobs."""
        arrived, self.arrived = self.arrived, RecordBatch()
        arrived.add(item, weight)
        self._sort(arrived)

    def drop_unspilled(self) -> None:
        """Give up each record that has no blobs yet, and all that its session has after it."""
        arrived, self.arrived = self.arrived, RecordBatch()
        self._sort(arrived)
        for id, queue in list(self.backlog.items()):
            kept = deque(takewhile(lambda each: _may_commit(each[0]), queue.records))
            queue.records, queue.weight = kept, sum(weight for _, weight in kept)
            if not kept:
                del self.backlog[id]
        self._barriers.clear()

    def take(self, room: int) -> RecordBatch:
        """The next records. All but one cost at most `LIGHT_BYTES` and `room` together."""
        arrived, barriers = self.arrived, self._barriers
        self.arrived, self._barriers = RecordBatch(), []
        fits = arrived.cost <= LIGHT_BYTES + room and len(arrived.bindings) <= BINDINGS_MAX
        if fits and not self.backlog:
            for _, done in barriers:
                arrived.callbacks.append(done)
            return arrived
        self._sort(arrived)
        batch = RecordBatch()
        for session, done in barriers:
            self._place(session, done, batch)
        self._take_lightest(batch)
        self._take_turns(batch, LIGHT_BYTES + room)
        return batch

    def _sort(self, arrived: RecordBatch) -> None:
        for (id, record), weight in zip(arrived.items, arrived.weights, strict=True):
            if (queue := self.backlog.get(id)) is None:
                queue = self.backlog[id] = _SessionQueue()
            queue.records.append((record, weight))
            queue.weight += weight

    def _place(self, session: str | None, done: Callback, batch: RecordBatch) -> None:
        ids = self.backlog if session is None else self.backlog.keys() & {session}
        left = len(ids)

        def count_down() -> None:
            nonlocal left
            if not (left := left - 1):
                done()

        for queue in map(self.backlog.__getitem__, ids):
            queue.barriers.append((queue.taken + len(queue.records), count_down))
        if not ids:
            batch.callbacks.append(done)

    def _take_lightest(self, batch: RecordBatch) -> None:
        for id, queue in sorted(self.backlog.items(), key=lambda each: each[1].cost):
            if batch.cost + queue.cost > LIGHT_BYTES:
                return
            while queue.ready:
                if len(batch.bindings) == BINDINGS_MAX:
                    return
                self._move(id, batch)

    def _take_turns(self, batch: RecordBatch, limit: int) -> None:
        """One record from each session in turn, so that none is starved by lighter ones."""
        turns = deque(self.backlog.items())
        moved = False
        while turns and len(batch.bindings) < BINDINGS_MAX:
            id, queue = turns.popleft()
            if not queue.ready:
                continue
            if moved and batch.cost + queue.records[0][1] > limit:
                return
            moved = True
            self.backlog.move_to_end(id)
            self._move(id, batch)
            if queue.records:
                turns.append((id, queue))

    def _move(self, id: str, batch: RecordBatch) -> None:
        queue = self.backlog[id]
        record, weight = queue.records.popleft()
        queue.weight -= weight
        queue.taken += 1
        batch.add((id, record), weight)
        while queue.barriers and queue.barriers[0][0] <= queue.taken:
            batch.callbacks.append(queue.barriers.popleft()[1])
        if not queue.records:
            del self.backlog[id]
