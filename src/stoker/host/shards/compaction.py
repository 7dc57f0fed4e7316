"""Moving records from a shard's log into their sessions' chunks, so that the log can be trimmed.

Most records are steps of agents that will end within minutes, and copying those is waste. So the
log keeps as much as the working sessions hold, and only what is still alive after that is copied.
"""

import asyncio
from collections import Counter
from collections.abc import AsyncIterator, Callable
from dataclasses import dataclass, field
from itertools import chain, pairwise

from stoker.host.core.state import Session
from stoker.host.shards.contents import Contents
from stoker.host.shards.shard import Shard
from stoker.host.shards.tombstones import generation_of
from stoker.host.storage import aside, chunks
from stoker.host.storage.history import History, may_end_agent, weight
from stoker.host.storage.log import BACKGROUND_WRITE_BYTES, KEY_BYTES, BackgroundWrite, ShardLog
from stoker.host.storage.records import (
    NO_LOOSE_ENDS,
    LooseEnds,
    Record,
    Row,
    aside_prefix,
    chunk_key,
    chunk_prefix,
    log_key,
    log_prefix,
    log_seq,
    row_key,
)
from stoker.host.storage.slicing import Breathe, drive
from stoker.host.storage.stored import Stored
from stoker.host.storage.usage import UsageMeter, packed_bytes
from stoker.ledger.interface import Items, Put, Range, Write
from stoker.limits import MIB
from stoker.protocol import stored
from stoker.protocol.outcomes import Entry

STRETCH_BYTES_MIN = 8 * MIB
STRETCHES_MAX = 8
TRIM_KEYS = 200
CHUNKS_MAX = 64
CHUNK_BYTES_MIN = 256_000
"""A session with more than `CHUNKS_MAX` chunks is rewritten only if they are smaller on average."""
QUEUED_BYTES_MAX = MIB
"""Of chunks that wait to be committed."""
RUN_RECORDS, RUN_BYTES = 4000, 100_000
"""How many records are looked through at a time, and what that counts for, of a slice."""


@dataclass(slots=True)
class _Tail:
    """A session's records, up to the sequence number `through`."""

    through: int
    records: list[Record]


@dataclass(slots=True)
class _Stretch:
    """The part of the log that was written between two passes."""

    through: int
    size: int
    cuts: list[int]
    """Sequence numbers that divide it into deletes of a modest size."""
    bytes_by_tenant: Counter[str]
    tails: dict[str, _Tail] = field(default_factory=dict)
    copied: list[str] = field(default_factory=list)
    """The sessions whose records it has from copies, which go when it does."""


@dataclass(slots=True)
class _Chunk:
    whole: bool
    parts: int = 0
    size: int = 0


def _needed(records: list[Record], history: History) -> list[Record]:
    """All but the steps of ended agents. The record that ended one has committed, so it is in the
    log or a chunk, and whoever reads it forgets that journal."""
    journals = history.journals
    return [r for r in records if type(r) is not Entry or r.agent in journals or r.timing is None]


async def _runs(records: list[Record], breathe: Breathe) -> AsyncIterator[list[Record]]:
    for start in range(0, len(records), RUN_RECORDS):
        if start:
            await breathe(RUN_BYTES)
        yield records[start : start + RUN_RECORDS]


def _is_wasteful(history: History, row: Row, size: int, pressed: bool) -> bool:
    """Whether to rewrite a session whole. That needs room for two copies for a moment, so a large
    one is rewritten only if that gains much. Above all, closing it must not fill the ledger: in one
    that is `pressed`, the copy must fit in the quarter of its quota that is kept in reserve."""
    if history.finished and history.size < CHUNK_BYTES_MIN:
        return True
    scattered = len(row.chunks) >= max(CHUNKS_MAX, size / CHUNK_BYTES_MIN)
    return scattered or size > (4 if pressed else 2) * history.size


def _if_any(loose_ends: LooseEnds) -> LooseEnds | None:
    return None if loose_ends == NO_LOOSE_ENDS else loose_ends


def _row_is_stale(session: Session) -> bool:
    row = session.row
    return row is None or (row.state, row.wake_at) != (session.state, session.wake_at())


async def commit_background_writes(log: ShardLog, background_writes: list[BackgroundWrite]) -> None:
    """Wait for these, and so for all earlier ones."""
    done = asyncio.Event()
    for background_write in (*background_writes, BackgroundWrite([], 0, done.set)):
        log.add_background_write(background_write)
    await done.wait()


class Compactor:
    def __init__(self, shard: Shard, uptime_s: Callable[[], float]) -> None:
        self.trimmed = shard.log.applied
        """The ledger has no log key of this shard up to this sequence number."""
        self.usage = UsageMeter(shard.log, shard.tenant_of)
        self._shard = shard
        self._uptime_s = uptime_s
        self._stretches: list[_Stretch] = []
        self._sealed = shard.log.applied
        self._inherited_cuts: list[int] = []
        self._copied: dict[str, int] = {}
        """As in `Contents`."""
        self._working_bytes = 0
        self._queued_bytes = 0

    def inherit(self, found: Items, contents: Contents) -> None:
        """The log as earlier owners left it, and the weight of each tenant's records in it. They
        must join their sessions' `uncompacted`. The log counts for its compressed size, so a
        takeover is seldom followed by copying it all."""
        self._copied = contents.copied
        if found:
            self.trimmed = log_seq(found[0][0]) - 1
            self._inherited_cuts = [log_seq(key) for key, _ in found[TRIM_KEYS::TRIM_KEYS]]
            size = sum(len(value) for _, value in found)
            self._shard.log.grown_bytes += size
            self.usage.inherit_log(size + KEY_BYTES * len(found), contents.weights)

    def copy_aside(self, id: str, found: Stored) -> None:
        """Keep the records of a session that cannot be read. Any trim commits after these do."""
        if records := found.records_after(self._copied.get(id, 0)):
            self._copied[id] = records[-1][0]
            for part in aside.pack(self._shard.number, id, records):
                self._shard.log.add_background_write(part)

    def has_left_log(self, id: str, row: Row) -> bool:
        return row.through <= self.trimmed and id not in self._copied

    @property
    def overdue(self) -> bool:
        return self._shard.log.grown_bytes > max(STRETCH_BYTES_MIN, self._working_bytes // 3)

    def is_compacted(self, session: Session) -> bool:
        """Whether its row and chunks say all that there is to say of it."""
        return not (session.uncompacted or self._in_log(session) or _row_is_stale(session))

    def forget(self, id: str, row: Row | None) -> None:
        """A session has been deleted, between two passes."""
        self.usage.delete(row)
        for stretch in self._stretches:
            stretch.tails.pop(id, None)

    async def compact(self, breathe: Breathe, everything: bool) -> bool:
        """One pass, which ends once its writes have committed. Returns whether there were any.
        With `everything`, the log keeps nothing of what it has now."""
        sessions = [session for session in self._shard.sessions.values() if session.opened]
        self._working_bytes = sum(s.history.size for s in sessions if s.turn is not None)
        self._seal()
        old = self._stretches[: len(self._stretches) - (0 if everything else self._count_young())]
        wrote = False
        for session in sessions:
            size = await self._visit(session, old, breathe, pressed=everything)
            wrote = wrote or size > 0
            await breathe(3 * size + 2000)
        del self._stretches[: len(old)]
        trims = [background_write for stretch in old for background_write in self._trim(stretch)]
        if wrote or trims:
            await commit_background_writes(self._shard.log, trims)
        if old:
            self.trimmed = old[-1].through
        for id in chain.from_iterable(stretch.copied for stretch in old):
            self._copied.pop(id, None)
        self.usage.end_compact([stretch.bytes_by_tenant for stretch in old])
        return wrote or bool(trims)

    def _seal(self) -> None:
        log = self._shard.log
        cuts = [*self._inherited_cuts, *range(self._sealed, log.trimmable, TRIM_KEYS)[1:]]
        self._stretches.append(_Stretch(log.trimmable, log.grown_bytes, cuts, self.usage.seal()))
        self._stretches[-1].copied = [id for id in self._copied if id not in self._shard.unreadable]
        self._sealed, self._inherited_cuts, log.grown_bytes = log.trimmable, [], 0

    def _count_young(self) -> int:
        """A shard that holds less than a stretch would copy it all, so it gets more room."""
        working, count = self._working_bytes, 0
        room = max(working, min(4 * working, 5 * STRETCH_BYTES_MIN // 2))
        for stretch in reversed(self._stretches[-STRETCHES_MAX:]):
            room -= stretch.size
            if room <= 0:
                break
            count += 1
        return count

    def _trim(self, stretch: _Stretch) -> list[BackgroundWrite]:
        number = self._shard.number
        ends = (log_key(number, seq) for seq in (*stretch.cuts, stretch.through + 1))
        spans = pairwise([log_prefix(number), *ends]) if stretch.size else ()
        # A copy goes first, or it could bring back a session whose `Purged` had been trimmed.
        copies = [Range.prefix(aside_prefix(number, id)) for id in stretch.copied]
        return [
            BackgroundWrite([Range(*span)], BACKGROUND_WRITE_BYTES) for span in (*copies, *spans)
        ]

    def _in_log(self, session: Session) -> bool:
        return any(session.id in stretch.tails for stretch in self._stretches)

    def _take(self, session: Session, stretches: list[_Stretch]) -> list[_Tail]:
        return [tail for stretch in stretches if (tail := stretch.tails.pop(session.id, None))]

    async def _prune(self, session: Session, breathe: Breathe) -> None:
        for stretch in self._stretches:
            if (tail := stretch.tails.get(session.id)) is not None:
                needed = [
                    _needed(run, session.history) async for run in _runs(tail.records, breathe)
                ]
                tail.records = list(chain.from_iterable(needed))

    async def _visit(
        self, session: Session, old: list[_Stretch], breathe: Breathe, pressed: bool
    ) -> int:
        """Store what the session has in the old stretches, or everything if it is not working.
        Returns the size of its new row, if any. Later records commit while this goes on."""
        log, history = self._shard.log, session.history
        through = log.applied
        if fresh := session.uncompacted:
            self._stretches[-1].tails[session.id], session.uncompacted = _Tail(through, fresh), []
            if True in [any(map(may_end_agent, run)) async for run in _runs(fresh, breathe)]:
                await self._prune(session, breathe)
        tails = self._take(session, old if session.state == "working" else self._stretches)
        records = list(chain.from_iterable(tail.records for tail in tails))
        young = self._in_log(session)
        if not records and (young or not _row_is_stale(session)):
            return 0  # A takeover loads any session that has records in the log.
        row = session.row
        size = sum([sum(map(weight, run)) async for run in _runs(records, breathe)])
        size += row.stored_bytes if row else 0
        through = tails[-1].through if young else through
        value: History | list[Record] = records
        if row is None and young:
            value = await drive(chunks.applying(records), breathe)
            size = value.size
        elif row is None or (records and _is_wasteful(history, row, size, pressed)):
            self._take(session, self._stretches)
            value, through, size, session.uncompacted = history, log.applied, history.size, []
        chunk = await self._write(session.id, through, value, breathe)
        return self._store(session, through, chunk, size)

    async def _write(
        self, id: str, seq: int, value: History | list[Record], breathe: Breathe
    ) -> _Chunk:
        log, chunk = self._shard.log, _Chunk(isinstance(value, History))
        for size, parts in chunks.pack(log.shard, id, seq, value) if value else ():
            for part in parts:
                log.add_background_write(part)
                chunk.parts += 1
                chunk.size += part.size + KEY_BYTES
                self._queued_bytes += part.size
            if self._queued_bytes > QUEUED_BYTES_MAX:
                self._queued_bytes = 0
                await commit_background_writes(log, [])
            await breathe(size)
        return chunk

    def _store(self, session: Session, seq: int, chunk: _Chunk, size: int) -> int:
        """Write its row. A whole history replaces its chunks, and records are added to them."""
        number, id, history, old = self._shard.number, session.id, session.history, session.row
        writes: list[Write] = []
        kept, packed = (old.chunks, packed_bytes(old)) if old and not chunk.whole else ((), 0)
        if chunk.whole:
            writes.append(Range(chunk_prefix(number, id), chunk_key(number, id, seq, 0)))
        opened = history.opened
        session.row = row = Row(
            opened.tenant, opened.agent, opened.version, session.state, opened.at,
            history.updated_at, history.turns, len(history.events), session.turn_s,
            session.wake_at(), seq, (*kept, (seq, chunk.parts)) if chunk.parts else kept, size,
            packed + chunk.size, self._uptime_s(), generation_of(opened.uid),
            held=_if_any(session.held()), loose_ends=_if_any(session.loose_ends()),
        )  # fmt: skip
        self.usage.replace_row(old, row)
        encoded = stored.encode(row)
        writes.append(Put(row_key(number, id), encoded))
        self._shard.log.add_background_write(BackgroundWrite(writes, len(encoded)))
        return len(encoded)
