"""One shard's queue of writes, cut into transactions that its head guards."""

from collections import defaultdict, deque
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from itertools import compress
from math import inf
from typing import Literal, NamedTuple

from msgspec import Struct

from stoker.host.storage import packing
from stoker.host.storage.history import RECORD_BYTES
from stoker.host.storage.queues import LIGHT_BYTES, RecordBatch, RecordQueues
from stoker.host.storage.records import Head, Item, Piece, Purged, Rebound, head_key, log_key
from stoker.ledger.interface import Guard, Put, Range, Write
from stoker.protocol import stored
from stoker.protocol.bindings import binding_key, revocation_key

PIECE_BYTES = 200_000
"""Large records and chunks are stored in values of this size."""
BULK_BYTES = 200_000
"""A transaction's room for more than each shard's `LIGHT_BYTES`. It is small because every step of
every host waits behind a large transaction."""
BACKGROUND_WRITE_BYTES = 64_000
"""The most that small background writes add to one commit."""
SHARD_OPS_MAX = 24
KEY_BYTES = 120
"""About what a ledger needs for a key, besides its value."""


class BackgroundWrite(NamedTuple):
    """Writes that land together, after every background write before them."""

    writes: list[Write]
    size: int
    done: Callable[[], None] | None = None


class Commit(Struct):
    """A shard's part of a transaction. It is sent again, unchanged, until its fate is known: the
    guards let only one copy land, so it does not matter which.

    The first guard is the head. A commit that only adds to the log leaves the head alone, which
    halves the keys written, and is guarded by its log key's absence too. That is safe because
    whatever deletes log keys also advances the head.
    """

    guards: list[Guard]
    seq: int
    head: Head
    head_guard: Guard
    """For the commits after this one."""
    writes: list[Write]
    size: int
    bulk: int
    """How much of the transaction's room it has used."""
    batch: RecordBatch
    sizes: list[float]
    """About how many of the ledger's bytes each record of the batch takes."""

    def fate(self, found: list[bytes | None]) -> Literal["landed", "fenced", "open"]:
        """From the values that the guards' keys now have."""
        if found[0] not in (self.guards[0].value, self.head_guard.value):
            return "fenced"
        return "open" if found == [guard.value for guard in self.guards] else "landed"


def _binding_writes(record: Rebound) -> list[Write]:
    binding = record.binding
    bound, revoked = binding_key(binding.session), revocation_key(binding)
    match record.change:
        case "bound":
            return [Put(bound, stored.encode(binding))]
        case "revoked":
            return [Range.key(bound), Put(revoked, stored.encode(binding))]
        case "over":
            return [Range.key(bound), Range.key(revoked)]


@dataclass(slots=True)
class _LargeRecord:
    """A record that is on its way in pieces. Other sessions' batches go between them."""

    session: str
    pieces: packing.Pieces
    first_seq: int
    size: int = 0


class ShardLog:
    def __init__(self, shard: int, head: Head, wake: Callable[["ShardLog"], None]) -> None:
        self.shard = shard
        self.head = head
        self.applied = head.seq
        """Every record that ends at or before this sequence number has been applied."""
        self.trimmable = head.seq
        """So has every record that begins at or before this one."""
        self.uptime_s = head.uptime_s
        """To be stored with the head when that is next written."""
        self.grown_bytes = 0
        """The weight of the records applied since the last compaction."""
        self.written: defaultdict[str, float] = defaultdict(float)
        """The bytes that each session has added to the log, until someone takes the count."""
        self.bytes_until_notice = inf
        """When this much weight has been appended, `on_growth` is called."""
        self.on_growth: Callable[[], None] = lambda: None
        self.on_items: Callable[[list[Item], list[int]], None] = lambda items, weights: None
        self.on_lost: Callable[[], None] = lambda: None
        self.gone = False
        self.queues = RecordQueues(PIECE_BYTES)
        self._wake = wake
        self._head_guard = Guard(head_key(shard), stored.encode(head))
        self._background_writes: deque[BackgroundWrite] = deque()
        self._large: _LargeRecord | None = None
        self._turn = self._purges = 0
        self._leaving = False
        self._commit: Commit | None = None

    @property
    def pending(self) -> bool:
        work = self._commit or not self.queues.empty or self._background_writes or self._leaving
        return not self.gone and bool(work)

    @property
    def backlogged(self) -> bool:
        return not self.gone and bool(self._background_writes or self.queues.backlog)

    @property
    def needs_room(self) -> bool:
        """All that it has to write has been waiting for a turn at the room for bulk."""
        return not (self._commit or self.queues.has_news)

    @property
    def unbuilt(self) -> int:
        """Once `applied` reaches this, a commit that was made after now has landed."""
        return (self._commit.seq if self._commit else self.applied) + 1

    @property
    def urgent(self) -> bool:
        """A step waits for a binding, and will need a commit of its own after it."""
        bindings = self.queues.arrived.bindings
        return bool(bindings) and any(record.change == "bound" for record in bindings)

    def waiting(self) -> Iterator[tuple[str, float]]:
        """Sessions, and at most how many bytes their records that have not committed will take."""
        yield from self.queues.waiting()
        if commit := self._commit:
            yield from zip((id for id, _ in commit.batch.items), commit.sizes, strict=True)

    def purge(self, session: str) -> None:
        """Its row is gone, and its records must not bring it back while they are in the log."""
        self._purges += 1
        self.append((session, Purged()), RECORD_BYTES)

    def append(self, item: Item, weight: int) -> None:
        if self._leaving:
            return
        self.queues.arrived.add(item, weight)
        self._wake(self)
        self.bytes_until_notice -= weight
        if self.bytes_until_notice < 0:
            self.on_growth()

    def barrier(self, done: Callable[[], None], session: str | None = None) -> None:
        """Call back after a commit that starts later, once all that was appended so far has
        committed: for one session, or with None for all of them."""
        self.queues.add_barrier(session, done)
        self._wake(self)

    def add_background_write(self, background_write: BackgroundWrite) -> None:
        self._background_writes.append(background_write)
        self._wake(self)

    def leave(self, done: Callable[[], None]) -> None:
        """Commit the records that wait, and no later ones. Then let the shard go."""
        self._leaving = True
        self._background_writes.clear()
        self.barrier(done)

    def next_commit(self, room: int = BULK_BYTES) -> Commit:
        """`room` is what the transaction has left for bulk. Any room is enough for one piece."""
        if self._commit is None:
            self._commit = self._build(room)
        return self._commit

    def committed(self) -> None:
        commit, self._commit = self._commit, None
        assert commit is not None
        self.head, self._head_guard = commit.head, commit.head_guard
        self.applied = commit.seq
        self.trimmable = self._large.first_seq - 1 if self._large else commit.seq
        self.gone = self.gone or not commit.head.owner
        if items := commit.batch.items:
            weights, written = commit.batch.weights, self.written
            self.grown_bytes += sum(weights)
            for number, size in enumerate(commit.sizes):
                written[items[number][0]] += size
            if self._purges:
                kept = [type(record) is not Purged for _, record in items]
                self._purges -= kept.count(False)
                items, weights = [*compress(items, kept)], [*compress(weights, kept)]
            self.on_items(items, weights)
        for callback in commit.batch.callbacks:
            callback()

    def lost(self) -> None:
        if not self.gone:
            self.gone = True
            self._background_writes.clear()
            self.on_lost()

    def _build(self, room: int) -> Commit:
        """Background writes, batches and large records take turns to have the first claim on the
        room."""
        self._turn += room > 0
        background_writes, queues = self._background_writes, self.queues
        background_writes_first = bool(background_writes) and self._turn % 3 == 0
        large_first = self._large is not None and self._turn % 3 == 1
        batch = queues.take(0 if background_writes_first or large_first or room < 0 else room)
        guard, bulk = self._head_guard, max(batch.cost - LIGHT_BYTES, 0)
        commit = Commit([guard], self.applied, self.head, guard, [], 0, bulk, batch, [])
        for record in batch.bindings:
            commit.writes += _binding_writes(record)
        if batch.items:
            self._add_piece(commit, Piece(True, True, packing.pack(batch.items)))
            ratio = (commit.size + KEY_BYTES) / sum(batch.weights)
            commit.sizes = [each * ratio for each in batch.weights]
        if queues.backlog and bulk < room and not background_writes_first:
            self._add_large_piece(commit)
        if commit.seq > self.applied and not background_writes and not self._leaving:
            commit.guards.append(Guard(commit.writes[-1][0], None))
        else:
            self._add_head(commit, room)
        return commit

    def _add_piece(self, commit: Commit, piece: Piece) -> None:
        commit.seq += 1
        commit.size += len(piece.data)
        commit.writes.append(Put(log_key(self.shard, commit.seq), stored.encode(piece)))

    def _add_large_piece(self, commit: Commit) -> None:
        """With its last piece, the large record joins the batch."""
        seq = commit.seq + 1
        if self._large is None:
            if (item := self.queues.next_large()) is None:
                return
            self._large = _LargeRecord(item[0], packing.Pieces([item], PIECE_BYTES), seq)
        large = self._large
        data = large.pieces.take()
        large.size += len(data) + KEY_BYTES
        if large.pieces.ended:
            self._large = None
            self.queues.take_large(large.session, commit.batch)
            commit.sizes.append(large.size)
        commit.bulk += len(data)
        self._add_piece(commit, Piece(seq == large.first_seq, large.pieces.ended, data))

    def _add_head(self, commit: Commit, room: int) -> None:
        """With the background writes that fit."""
        size = self._take_background_writes(
            commit.writes, commit.batch.callbacks, commit.bulk < room
        )
        commit.size += size
        commit.bulk += size
        commit.seq = max(commit.seq, self.applied + 1)
        owner = "" if self._leaving and self.queues.empty else self.head.owner
        commit.head = Head(self.head.epoch, owner, commit.seq, self.uptime_s)
        key, value = self._head_guard.key, stored.encode(commit.head)
        commit.head_guard = Guard(key, value)
        commit.writes.append(Put(key, value))

    def _take_background_writes(
        self, writes: list[Write], callbacks: list[Callable[[], None]], has_room: bool
    ) -> int:
        size = 0
        while self._background_writes:
            background_write = self._background_writes[0]
            fits = size + background_write.size <= (
                BACKGROUND_WRITE_BYTES if has_room else LIGHT_BYTES
            )
            if not (fits or (has_room and not size)):
                break
            if len(writes) + len(background_write.writes) >= SHARD_OPS_MAX:
                break
            self._background_writes.popleft()
            writes += background_write.writes
            size += background_write.size
            if background_write.done:
                callbacks.append(background_write.done)
        return size
