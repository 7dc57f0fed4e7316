"""Moving records from a shard's log into their sessions' chunks, so that the log can be trimmed.

Most records are steps of agents that will end within minutes, and copying those is waste. So the
log keeps as much as the working sessions hold, and only what is still alive after that is copied.
"""

import asyncio
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field
from itertools import pairwise

from stoker.host.core.state import Session
from stoker.host.shards.shard import Shard
from stoker.host.storage import chunks
from stoker.host.storage.history import History, may_end_agent, weight
from stoker.host.storage.log import CHORE_BYTES, Chore, ShardLog
from stoker.host.storage.records import (
    Record,
    Row,
    chunk_key,
    chunk_prefix,
    log_key,
    log_prefix,
    log_seq,
    row_key,
)
from stoker.ledger.interface import Items, Put, Range, Write
from stoker.limits import MIB
from stoker.protocol import stored
from stoker.protocol.outcomes import Entry

STRETCH_BYTES_MIN = 8 * MIB
STRETCHES_MAX = 8
TRIM_KEYS = 200
CHUNKS_MAX = 64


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
    tails: dict[str, _Tail] = field(default_factory=dict)


def _needed(records: list[Record], history: History) -> list[Record]:
    """All but the steps of ended agents. The record that ended one has committed, so it is in the
    log or a chunk, and whoever reads it forgets that journal."""
    journals = history.journals
    return [r for r in records if type(r) is not Entry or r.agent in journals or r.timing is None]


def _row_is_stale(session: Session) -> bool:
    row = session.row
    return row is None or (row.state, row.wake_at) != (session.state, session.wake_at())


async def commit_chores(log: ShardLog, chores: list[Chore]) -> None:
    """Wait for these, and so for all earlier ones."""
    done = asyncio.Event()
    for chore in (*chores, Chore([], 0, done.set)):
        log.add_chore(chore)
    await done.wait()


class Folder:
    def __init__(self, shard: Shard) -> None:
        self.trimmed = shard.log.applied
        """The ledger has no log key of this shard up to this sequence number."""
        self._shard = shard
        self._stretches: list[_Stretch] = []
        self._sealed = shard.log.applied
        self._inherited_cuts: list[int] = []
        self._working_bytes = 0

    def inherit(self, found: Items) -> None:
        """The log as earlier owners left it. Its records must join their sessions' `unfolded`.
        It counts for its compressed size, so a takeover is seldom followed by copying it all."""
        if found:
            self.trimmed = log_seq(found[0][0]) - 1
            self._inherited_cuts = [log_seq(key) for key, _ in found[TRIM_KEYS::TRIM_KEYS]]
            self._shard.log.grown_bytes += sum(len(value) for _, value in found)

    @property
    def overdue(self) -> bool:
        return self._shard.log.grown_bytes > max(STRETCH_BYTES_MIN, self._working_bytes // 3)

    def is_folded(self, session: Session) -> bool:
        """Whether its row and chunks say all that there is to say of it."""
        return not (session.unfolded or self._in_log(session) or _row_is_stale(session))

    async def fold(self, breathe: Callable[[int], Awaitable[None]]) -> bool:
        """One pass, which ends once its writes have committed. Returns whether there were any."""
        sessions = [session for session in self._shard.sessions.values() if session.opened]
        self._working_bytes = sum(s.history.size for s in sessions if s.turn is not None)
        self._seal()
        old = self._stretches[: len(self._stretches) - self._count_young()]
        wrote = False
        for session in sessions:
            size = self._visit(session, old)
            wrote = wrote or size > 0
            await breathe(3 * size + 2000)
        del self._stretches[: len(old)]
        trims = [chore for stretch in old for chore in self._trim(stretch)]
        if wrote or trims:
            await commit_chores(self._shard.log, trims)
        if old:
            self.trimmed = old[-1].through
        return wrote or bool(trims)

    def _seal(self) -> None:
        log = self._shard.log
        cuts = [*self._inherited_cuts, *range(self._sealed, log.trimmable, TRIM_KEYS)[1:]]
        self._stretches.append(_Stretch(log.trimmable, log.grown_bytes, cuts))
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

    def _trim(self, stretch: _Stretch) -> list[Chore]:
        number = self._shard.number
        ends = (log_key(number, seq) for seq in (*stretch.cuts, stretch.through + 1))
        spans = pairwise([log_prefix(number), *ends]) if stretch.size else ()
        return [Chore([Range(start, end)], CHORE_BYTES) for start, end in spans]

    def _in_log(self, session: Session) -> bool:
        return any(session.id in stretch.tails for stretch in self._stretches)

    def _take(self, session: Session, stretches: list[_Stretch]) -> list[_Tail]:
        return [tail for stretch in stretches if (tail := stretch.tails.pop(session.id, None))]

    def _prune(self, session: Session) -> None:
        for stretch in self._stretches:
            if (tail := stretch.tails.get(session.id)) is not None:
                tail.records = _needed(tail.records, session.history)

    def _visit(self, session: Session, old: list[_Stretch]) -> int:
        """Store what the session has in the old stretches, or everything if it is not working.
        Returns the bytes written."""
        id, history, applied = session.id, session.history, self._shard.log.applied
        if session.unfolded:
            self._stretches[-1].tails[id] = _Tail(applied, session.unfolded)
            if any(map(may_end_agent, session.unfolded)):
                self._prune(session)
            session.unfolded = []
        tails = self._take(session, old if session.state == "working" else self._stretches)
        records = [record for tail in tails for record in tail.records]
        young = self._in_log(session)
        if not records and (young or not _row_is_stale(session)):
            return 0  # A takeover loads any session that has records in the log.
        row = session.row
        size = (row.stored_bytes if row else 0) + sum(map(weight, records))
        through = tails[-1].through if young else applied
        if row is None and young:
            first = chunks.history_of(records)
            return self._store(session, through, first, first.size)
        if row is None or (records and self._wasteful(session, row, size)):
            self._take(session, self._stretches)
            return self._store(session, applied, history, history.size)
        return self._store(session, through, records, size)

    @staticmethod
    def _wasteful(session: Session, row: Row, size: int) -> bool:
        history = session.history
        return bool(history.finished) or size > 2 * history.size or len(row.chunks) >= CHUNKS_MAX

    def _store(self, session: Session, seq: int, value: History | list[Record], size: int) -> int:
        """A history replaces the session's chunks, and records are added to them."""
        number, id, history = self._shard.number, session.id, session.history
        slices = chunks.pack(number, id, seq, value) if value else ()
        parts = [part for _, made in slices for part in made]
        writes: list[Write] = []
        kept = session.row.chunks if session.row else ()
        if isinstance(value, History):
            kept = ()
            writes.append(Range(chunk_prefix(number, id), chunk_key(number, id, seq, 0)))
        opened = history.opened
        session.row = row = Row(
            opened.tenant, opened.agent, opened.version, session.state, opened.at,
            history.updated_at, history.turns, len(history.events), session.turn_s,
            session.wake_at(), seq, (*kept, (seq, len(parts))) if parts else kept, size,
        )  # fmt: skip
        encoded = stored.encode(row)
        chores = [*parts, Chore([*writes, Put(row_key(number, id), encoded)], len(encoded))]
        for chore in chores:
            self._shard.log.add_chore(chore)
        return sum(chore.size for chore in chores)
