"""One shard's queue of writes, cut into transactions that its head guards."""

from collections import defaultdict, deque
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from itertools import compress
from math import inf
from typing import Literal, NamedTuple

from msgspec import Struct
from msgspec.structs import replace

from stoker.containment import InternalErrors
from stoker.frames.codec import ShardPiece
from stoker.host.storage import packing
from stoker.host.storage.files import bodies_linked, files_added, files_in, own_bytes
from stoker.host.storage.history import RECORD_BYTES, weight
from stoker.host.storage.queues import RecordBatch, RecordQueues
from stoker.host.storage.records import (
    NO_LOOSE_ENDS,
    Decided,
    EventEmitted,
    Finished,
    Halted,
    Head,
    Item,
    Kept,
    Left,
    Opened,
    Piece,
    Pinned,
    Posted,
    Purged,
    QuestionAnswered,
    Rebound,
    Record,
    Restarted,
    Spilled,
    head_key,
    log_key,
    spilled_in,
)
from stoker.host.storage.sources import ShardSources
from stoker.ledger.interface import Guard, Put, Range, Write
from stoker.protocol import stored
from stoker.protocol.bindings import binding_key, revocation_key
from stoker.protocol.outcomes import Entry, Saved

SPILL_BYTES = 32_000
"""A larger record goes to blobs, and the log holds only their names."""
ROOM_BYTES = 200_000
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
    billed: int = 0
    """If it is a bill: what `Head.billed` becomes."""
    sources: Callable[[ShardSources], ShardSources] | None = None
    """How it changes the shard's sources."""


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
    """The guard for the commits after this one."""
    writes: list[Write]
    size: int
    batch: RecordBatch
    sizes: list[float]
    """About how many of the ledger's bytes each record of the batch takes."""
    sources: ShardSources | None = None
    """What the shard's sources become, if it changes them."""
    sources_write: Write | None = None
    was_sent: bool = False
    """From then on it goes only as keys, since a copy that went as keys may land at any time."""

    def fate(self, found: list[bytes | None]) -> Literal["landed", "fenced", "open"]:
        """Tell what became of the commit from the values that its guards' keys now have."""
        if found[0] not in (self.guards[0].value, self.head_guard.value):
            return "fenced"
        return "open" if found == [guard.value for guard in self.guards] else "landed"


class FramedCommit(NamedTuple):
    """A commit as it goes with a frame: its piece, and what is left for the ledger."""

    piece: ShardPiece | None
    guards: list[Guard]
    writes: list[Write]
    sources: ShardSources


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


def logged_size(record: Record) -> int:
    """At least what it takes in a commit, whichever of its fields are large. Its `weight` counts
    only the values that its history keeps, and cannot change, since histories store their sums."""
    size = weight(record)
    if size > SPILL_BYTES:  # Encoding it would copy megabytes only to count them.
        return size + len(getattr(record, "schema", b""))
    return max(size, len(packing.encode(record)))


def is_large(record: Record) -> bool:
    return logged_size(record) > SPILL_BYTES


def _stub_for(record: Record, size: int) -> Spilled:
    """It keeps what a takeover reads without the blobs, and nothing whose size a user chooses."""
    match record:
        case Entry():
            bare = replace(record, value=b"", state=None, finish_reason="", stop="", label=None)
            return Spilled(bare, size)
        case Opened() | Restarted():
            return Spilled(replace(record, args=b""), size)
        case EventEmitted():
            return Spilled(replace(record, value=b"", schema=b"", replaces=""), size)
        case Halted():
            return Spilled(replace(record, reason="", unrun={}), size)
        case Saved() | Kept() | Pinned():
            return Spilled(record, size)
        case Left():
            return Spilled(replace(record, loose_ends=NO_LOOSE_ENDS), size)
    assert isinstance(record, Posted | Finished | QuestionAnswered | Decided), "it cannot be large"
    return Spilled(replace(record, value=b""), size)


@dataclass(slots=True)
class Spill:
    """A large record, and what stands for it in the log."""

    session: str
    record: Record
    stub: Spilled
    size: int
    """The size of its blobs. Until they are made, its weight."""
    seq: int = 0
    """The sequence number of the commit that logged it."""
    frees_room: bool = False
    """Its session will be deleted once it has committed, so it may use the disks' reserve."""


@dataclass(slots=True)
class LogGrowth:
    """Shared by the logs of a host's shards in one ledger."""

    bytes_left: float = inf
    """When this much weight has been appended, `on_spent` is called."""
    on_spent: Callable[[], None] = lambda: None


class ShardLog:
    def __init__(self, shard: int, head: Head, wake: Callable[["ShardLog"], None]) -> None:
        self.shard = shard
        self.head = head
        self.applied = head.seq
        """Every record at or before this sequence number has been applied."""
        self.logged = 0
        """The last sequence number that has had a piece in the log."""
        self.sources: ShardSources | None = None
        """None until a takeover has read them. Its commits go as keys until then."""
        self.grown_bytes = 0
        """The weight of the records applied since the last compaction."""
        self.written: defaultdict[str, float] = defaultdict(float)
        """The bytes that each session has added to the log, until someone takes the count."""
        self.spilled: defaultdict[str, float] = defaultdict(float)
        """The same, for the blobs of its large records and its directories."""
        self.linked: list[tuple[str, str]] = []
        """Likewise, each new link's session and body."""
        self.spills: dict[str, list[Spill]] = {}
        """By session: those that have committed, until a chunk has them."""
        self.growth = LogGrowth()
        self.on_large: Callable[[Spill], None] = lambda spill: None
        """Must write the record to blobs, and then call `on_spilled`."""
        self.on_items: Callable[[list[Item], list[int]], None] = lambda items, weights: None
        self.on_lost: Callable[[], None] = lambda: None
        self.gone = False
        self.queues = RecordQueues()
        self._wake = wake
        self._head_guard = Guard(head_key(shard), stored.encode(head))
        self._background_writes: deque[BackgroundWrite] = deque()
        self._spilling: dict[int, Spill] = {}
        """The spills that have not committed, by the `id` of their stubs."""
        self._has_files = False
        """Some entry has added blobs to a directory."""
        self._purges = 0
        self._leaving = False
        self._sealed_for: int | None = None
        self._commit: Commit | None = None

    @property
    def pending(self) -> bool:
        work = self._commit or self.queues.ready or self._background_writes or self._leaving
        return not self.gone and bool(work)

    @property
    def open(self) -> bool:
        """Whether it takes records."""
        return not (self.gone or self._leaving)

    @property
    def busy(self) -> bool:
        """Whether it may have records that have not committed."""
        return self._commit is not None or not self.queues.empty

    @property
    def can_wait(self) -> bool:
        """It has only bulk to write, so a full round of commits may leave it out."""
        return self._commit is None and not self.queues.has_small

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

    def spilling(self) -> Iterator[tuple[str, float]]:
        """The same, in the blob store."""
        return ((spill.session, spill.size) for spill in self._spilling.values())

    def take_spills(self, session: str, through: int) -> list[Spilled]:
        spills = self.spills.pop(session, [])
        if later := [spill for spill in spills if spill.seq > through]:
            self.spills[session] = later
        return [spill.stub for spill in spills if spill.seq <= through]

    def expect_deletion(self, session: str) -> None:
        for spill in self._spilling.values():
            spill.frees_room |= spill.session == session

    def purge(self, session: str) -> None:
        """Its row is gone, and its records must not bring it back while they are in the log."""
        self._purges += 1
        self.append((session, Purged()), RECORD_BYTES)

    def append(self, item: Item, weight: int) -> None:
        """`weight` is the record's `logged_size`."""
        if self._leaving:
            return
        if weight <= SPILL_BYTES:
            self.queues.arrived.add(item, weight)
            self._wake(self)
        else:
            stub = _stub_for(item[1], weight)
            self._spilling[id(stub)] = spill = Spill(*item, stub, weight)
            self.queues.add_spilled((spill.session, stub), RECORD_BYTES + logged_size(stub.outline))
            self.on_large(spill)
        growth = self.growth
        growth.bytes_left -= weight
        if files_added(record := item[1]):
            self._has_files = True
            growth.bytes_left -= own_bytes(files_in(self.shard, [record]))
        if growth.bytes_left < 0:
            growth.on_spent()

    def on_spilled(self, spill: Spill, blobs: tuple[str, ...], size: int) -> None:
        """Its blobs are durable, so a commit may name them."""
        spill.stub.blobs, spill.size = blobs, size
        self._wake(self)

    def barrier(self, done: Callable[[], None], session: str | None = None) -> None:
        """Call back after a commit that starts later, once all that was appended so far has
        committed: for one session, or with None for all of them."""
        self.queues.add_barrier(session, done)
        self._wake(self)

    def add_background_write(self, background_write: BackgroundWrite) -> None:
        self._background_writes.append(background_write)
        self._wake(self)

    def leave(self, done: Callable[[], None], cell: int | None = None) -> None:
        """Commit the records that wait only for the ledger. Then let the shard go, to this cell's
        hosts or to another `cell`."""
        self._leaving, self._sealed_for = True, cell
        self.queues.drop_unspilled()
        self._background_writes.clear()
        self.barrier(done)

    def next_commit(self, room: int = ROOM_BYTES) -> Commit:
        """`room` is its part of the transaction's."""
        if self._commit is None:
            self._commit = self._build(room)
        return self._commit

    def in_frame(self, log: str, number: int) -> FramedCommit | None:
        """Its next commit as it would go with this frame, or None if it must go as keys."""
        commit = self._commit
        if commit is None or commit.was_sent or self.sources is None or self._leaving:
            return None
        sources, change, piece = commit.sources or self.sources, commit.sources_write, None
        key, writes = log_key(self.shard, commit.seq), list[Write]()
        for write in commit.writes:
            if type(write) is Put and write.key == key:
                piece = ShardPiece(self.shard, commit.seq, write.value)
            elif write is not change:
                writes.append(write)
        if piece:
            is_joining, sources = sources.joined != log, sources.with_piece(log, number, commit.seq)
            change = sources.write(self.shard) if is_joining else change
        writes += [change] if change else []
        return FramedCommit(piece, commit.guards[:1] if writes else [], writes, sources)

    def committed(self) -> None:
        commit, self._commit = self._commit, None
        assert commit is not None
        self.head, self._head_guard = commit.head, commit.head_guard
        self.applied = commit.seq
        if commit.sources:
            self.sources = commit.sources
        self.gone = self.gone or not commit.head.owner
        if items := commit.batch.items:
            weights, written = commit.batch.weights, self.written
            self.logged = commit.seq
            if self._spilling:
                self._restore_large(items, weights)
            self.grown_bytes += sum(weights)
            for number, size in enumerate(commit.sizes):
                written[items[number][0]] += size
            for session, record in items if self._has_files else ():
                if files_added(record):
                    self.linked += ((session, body) for body in bodies_linked(record))
                    self.spilled[session] += own_bytes(files_in(self.shard, [record]))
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

    def fail(self, errors: InternalErrors) -> None:
        """Call this while handling an error in the shard's commit or upkeep. The host forgets the
        shard, as a crash would, and then takes it again from what the ledger holds."""
        errors.report("a shard", "it read that shard from the ledger again")
        self.lost()

    def _restore_large(self, items: list[Item], weights: list[int]) -> None:
        """Put each large record in the place of its stub."""
        for number, (session, record) in enumerate(items):
            if type(record) is Spilled:
                spill = self._spilling.pop(id(record))
                items[number], weights[number] = (session, spill.record), record.weight
                spill.seq = self.applied
                self.spills.setdefault(session, []).append(spill)
                self.spilled[session] += spill.size

    def _build(self, room: int) -> Commit:
        batch, guard = self.queues.take(room), self._head_guard
        commit = Commit([guard], self.applied + 1, self.head, guard, [], 0, batch, [])
        for record in batch.bindings:
            commit.writes += _binding_writes(record)
        if batch.items:
            blobs = spilled_in(record for _, record in batch.items) if self._spilling else ()
            if self._has_files:
                blobs += files_in(self.shard, (record for _, record in batch.items))
            value = stored.encode(Piece(True, True, packing.pack(batch.items), blobs))
            commit.writes.append(Put(log_key(self.shard, commit.seq), value))
            commit.size = len(value)
            ratio = (commit.size + KEY_BYTES) / sum(batch.weights)
            commit.sizes = [each * ratio for each in batch.weights]
        if batch.items and not self._background_writes and not self._leaving:
            commit.guards.append(Guard(commit.writes[-1][0], None))
        else:
            self._add_head(commit)
        return commit

    def _add_head(self, commit: Commit) -> None:
        """With the background writes that fit."""
        commit.size += self._take_background_writes(commit)
        owner = "" if self._leaving and self.queues.empty else self.head.owner
        commit.head = replace(commit.head, owner=owner, seq=commit.seq)
        if not owner and self._sealed_for is not None:
            commit.head = replace(commit.head, state="sealed", cell=self._sealed_for)
        if not owner and self.sources:  # or its span would go on growing with the host's log
            commit.sources = (commit.sources or self.sources)._replace(joined="")
        if commit.sources and commit.sources != self.sources:
            commit.sources_write = commit.sources.write(self.shard)
            commit.writes.append(commit.sources_write)
        key, value = self._head_guard.key, stored.encode(commit.head)
        commit.head_guard = Guard(key, value)
        commit.writes.append(Put(key, value))

    def _take_background_writes(self, commit: Commit) -> int:
        size, writes, callbacks = 0, commit.writes, commit.batch.callbacks
        while self._background_writes:
            background_write = self._background_writes[0]
            if size and size + background_write.size > BACKGROUND_WRITE_BYTES:
                break
            if len(writes) + len(background_write.writes) >= SHARD_OPS_MAX:
                break
            self._background_writes.popleft()
            writes += background_write.writes
            size += background_write.size
            if background_write.billed:
                commit.head = replace(commit.head, billed=background_write.billed)
            if background_write.sources:
                assert self.sources is not None
                commit.sources = background_write.sources(commit.sources or self.sources)
            if background_write.done:
                callbacks.append(background_write.done)
        return size
