"""Moving records from a shard's log into their sessions' chunks, so that the log can be trimmed.

A pass writes the blobs, then the rows that name them, and then trims the log. Only after all that
has landed does it delete the blobs that nothing names any more. See journal/history-in-blobs.md.
"""

import asyncio
from collections.abc import AsyncIterator, Callable, Container, Iterable
from dataclasses import dataclass, field
from functools import partial
from itertools import chain, pairwise

from msgspec import DecodeError
from msgspec.structs import replace

from stoker.blobs.names import LAYER_KIND, leaving_key, session_mark, step_mark, step_of
from stoker.errors import ConfigError
from stoker.host.core.failures import brief_failure
from stoker.host.core.state import SessionState
from stoker.host.shards import archiving
from stoker.host.shards.contents import Contents
from stoker.host.shards.frames import trimming
from stoker.host.shards.shard import Shard
from stoker.host.shards.tombstones import generation_of
from stoker.host.storage import aside, chunks
from stoker.host.storage.bills import bill_key
from stoker.host.storage.blobs import ShardBlobs, size_of
from stoker.host.storage.files import files_in, names_for_row, still_needed, warm_until
from stoker.host.storage.history import History, Seal, weight
from stoker.host.storage.log import (
    BACKGROUND_WRITE_BYTES,
    KEY_BYTES,
    BackgroundWrite,
    ShardLog,
    is_large,
)
from stoker.host.storage.records import (
    ENDINGS,
    NO_LOOSE_ENDS,
    LooseEnds,
    Record,
    Row,
    Segment,
    Tallied,
    aside_prefix,
    chunk_key,
    chunk_prefix,
    first_seq,
    log_key,
    log_prefix,
    log_seq,
    outline,
    row_key,
    spilled_in,
)
from stoker.host.storage.slicing import Breathe
from stoker.host.storage.sources import ShardSources
from stoker.host.storage.stored import Stored
from stoker.host.storage.usage import UsageMeter
from stoker.ledger.interface import Items, Put, Range, Write
from stoker.limits import MIB
from stoker.protocol import stored
from stoker.protocol.outcomes import Entry
from stoker.protocol.usage import pack_usage
from stoker.workflow.calls import CallKind

OVERDUE_BYTES_MIN = 8 * MIB
TRIM_KEYS = 200
CHUNKS_MAX = 16
CHUNK_BYTES_MIN = 256_000
"""A session with `CHUNKS_MAX` chunks is rewritten only if they are smaller on average."""
SPILLED_A_CHUNK = 4
"""So many blobs of large records count as one chunk."""
NAMES_MAX = 1000
"""A session with more chunks and large records is always rewritten, so that its row stays small."""
BATCH_BYTES, BATCH_SESSIONS = MIB, 32
"""How much is gathered for one write to the blob store."""
COMPRESSION = 3
"""About how many times smaller a chunk is than its records."""
RUN_RECORDS, RUN_BYTES = 4000, 100_000
"""How many records are looked through at a time, and what that counts for, of a slice."""
SESSION_BYTES, SWEPT_ROW_BYTES = 2000, 200
"""What a visit to a session counts for, and a sweep's look at a row."""

_AT_REST = ("waiting", *ENDINGS)


@dataclass(slots=True)
class _Chunk:
    """What a pass stores of a session. It has neither parts nor data if only the row changes."""

    session: SessionState
    through: int
    records: int
    """How many of the session's `uncompacted` it covers."""
    whole: bool = False
    stored_bytes: int = 0
    """Of all the session's chunks, with this one."""
    parts: list[str] = field(default_factory=list)
    spilled: tuple[str, ...] = ()
    inline: bytes = b""
    """In place of parts, if it is small enough for the ledger itself."""
    merged: int = 0
    """How many of the row's last tails it takes the place of."""
    seal: Seal | None = None
    segments: tuple[tuple[Segment, ...], tuple[Segment, ...]] = ((), ())
    """With a seal: the row's new `old_events` and `old_traces`."""
    segment_parts: list[str] = field(default_factory=list)
    """All that were written for those, also the ones that were then merged."""


def _needed(records: list[Record], history: History) -> list[Record]:
    """All but the steps of ended agents. The record that ended one has committed, so it is in the
    log or a chunk, and whoever reads it forgets that journal. A lent object's state outlives it,
    and so do a checkpoint, a saved file, and for a while the replies that viewers may lack."""
    journals = history.journals
    return [
        record
        for record in records
        if type(r := outline(record)) is not Entry
        or r.agent in journals
        or r.timing is None
        or (r.state_version and r.lent)
        or (r.holds and r.holds.sets_a_name)
        or (history.last_replies and f"{r.agent}.{r.index}" in history.last_replies)
    ]


async def _runs(records: list[Record], breathe: Breathe) -> AsyncIterator[list[Record]]:
    for start in range(0, len(records), RUN_RECORDS):
        if start:
            await breathe(RUN_BYTES)
        yield records[start : start + RUN_RECORDS]


def _is_wasteful(history: History, row: Row | None, chunk: _Chunk, pressed: bool) -> bool:
    """Whether to rewrite a session whole. That needs room for two copies for a moment, so a large
    one is rewritten only if that gains much. Above all, closing it must not fill the store: if its
    tenant is `pressed`, the copy must fit in the quarter of the quota that is kept in reserve."""
    tails, spilled = (len(row.tails), len(row.spilled)) if row else (0, 0)
    size, pieces = chunk.stored_bytes, 1 + tails + spilled / SPILLED_A_CHUNK
    scattered = not pressed and pieces >= max(CHUNKS_MAX, size / CHUNK_BYTES_MIN)
    crowded = tails + spilled + len(chunk.spilled) > NAMES_MAX
    return scattered or crowded or size > (4 if pressed else 2) * history.loaded_size


def _if_any(loose_ends: LooseEnds) -> LooseEnds | None:
    return None if loose_ends == NO_LOOSE_ENDS else loose_ends


def _row_is_stale(session: SessionState) -> bool:
    row = session.row
    return row is None or (row.state, row.wake_at) != (session.state, session.wake_at())


def _open_keys(session: SessionState) -> list[str] | None:
    """Of its open calls on sandboxes. None while a replay or a commit may show that it had more."""
    tree = session.tree
    if session.state in _AT_REST and not session.waking:
        return []
    if tree is None or tree.waking or tree.dormant or session.parked or session.unsettled:
        return None
    return [
        agent.key(".", index)
        for agent in tree.live.values()
        for index, future in agent.futures.items()
        if future.call.kind in (CallKind.TOOL, CallKind.METHOD)
    ]


async def commit_background_writes(log: ShardLog, background_writes: list[BackgroundWrite]) -> None:
    """Wait for these, and so for all earlier ones."""
    done = asyncio.Event()
    for background_write in (*background_writes, BackgroundWrite([], 0, done.set)):
        log.add_background_write(background_write)
    await done.wait()


class Compactor:
    """Only it changes a shard's rows. One task calls its coroutines, one at a time."""

    def __init__(self, shard: Shard, blobs: ShardBlobs, uptime_s: Callable[[], float]) -> None:
        self.trimmed = shard.log.applied
        """The ledger has no log key of this shard up to this sequence number."""
        self.usage = UsageMeter(shard.log, shard.tenant_of)
        self._shard = shard
        self._blobs = blobs
        self._uptime_s = uptime_s
        self._inherited_cuts: list[int] = []
        """Sequence numbers that divide the earlier owners' log into deletes of a modest size."""
        self._copied: dict[str, int] = {}
        """As in `Contents`."""
        self._working_bytes = 0
        self._unsent: dict[str, bytes] = {}
        self._unstored: list[_Chunk] = []
        self._unconfirmed = False
        """Rows have been queued, and may not have landed."""

    def inherit(self, found: Items, sources: ShardSources, contents: Contents) -> None:
        """The log as earlier owners left it. Its records must join their sessions' `uncompacted`.
        It counts for its compressed size, so a takeover is seldom followed at once by a pass."""
        self._copied, log = contents.copied, self._shard.log
        self._shard.state.unbilled.merge(contents.unbilled.items())
        self.usage.inherit_spilled(contents.spilled_bytes, contents.links)
        log.sources = sources
        if sources.trimmed:  # The last owner was lost during a trim, and may have left keys.
            self.trimmed, log.logged = sources.trimmed - 1, sources.trimmed
        if found:
            self.trimmed, log.logged = log_seq(found[0][0]) - 1, log_seq(found[-1][0])
            self._inherited_cuts = [log_seq(key) for key, _ in found[TRIM_KEYS::TRIM_KEYS]]
            size = sum(len(value) for _, value in found)
            log.grown_bytes += size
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
    def has_log(self) -> bool:
        return self._shard.log.logged > self.trimmed

    @property
    def overdue(self) -> bool:
        grown = self._shard.log.grown_bytes
        return grown > OVERDUE_BYTES_MIN and grown > self._working_bytes // 3

    def is_compacted(self, session: SessionState) -> bool:
        """Whether its row and chunks say all that there is to say of it."""
        return not (session.uncompacted or _row_is_stale(session))

    def forget(self, id: str, row: Row | None) -> None:
        """A session's deletion has landed, between two passes."""
        log, session = self._shard.log, self._shard.sessions.get(id)
        logged = (
            self._take_logged(session, len(session.uncompacted), log.applied) if session else ()
        )
        self.usage.delete(id, row, size_of(logged))
        self._blobs.free(logged, log.applied)
        if row is not None:
            self._free(row)
            self._blobs.free(row.segment_blobs())
            self._blobs.free(row.files, row.through)

    def bill(self) -> None:
        """Call it before queueing a write after which no new owner could count a step."""
        log, unbilled = self._shard.log, self._shard.state.unbilled
        if unbilled and self._shard.owned:
            put = Put(bill_key(log.shard, log.applied), unbilled.take())
            log.add_background_write(BackgroundWrite([put], len(put.value), billed=log.applied))

    # A pass

    async def compact(self, breathe: Breathe, held_back: Container[str]) -> bool:
        """Empty the log of all that it has now. Returns whether anything was written. If the blob
        store raises, the log stays, and so do the records that are in no chunk yet."""
        shard, log = self._shard, self._shard.log
        sessions = [session for session in shard.sessions.values() if session.opened]
        self._working_bytes = sum(s.history.size for s in sessions if s.turn is not None)
        through, sealed, log.grown_bytes = log.applied, self.usage.seal(), 0
        for id, unfetched in shard.backlog.sessions.items():
            self.copy_aside(id, unfetched)
        absent = shard.unreadable.keys() | shard.backlog.sessions.keys()
        copied = [id for id in self._copied if id not in absent]
        trims = self._trims(through, copied)
        try:
            for session in sessions:
                if not self.is_compacted(session):
                    await self._write(session, breathe, session.tenant in held_back)
                if len(self._unstored) >= BATCH_SESSIONS:
                    await self._store_batch()
                await breathe(SESSION_BYTES)
            await self._store_batch(can_wait=True)
        finally:
            self._blobs.free(
                name for chunk in self._unstored for name in chunk.parts + chunk.segment_parts
            )
            self._unsent, self._unstored = {}, []
        self._blobs.trouble = ""  # What failed before may have been deleted since.
        self.bill()
        wrote = await self.confirm(trims)
        self.trimmed, self._inherited_cuts = through, []
        for id in copied:
            del self._copied[id]
        self.usage.settle(sealed)
        return wrote

    async def confirm(self, more: list[BackgroundWrite]) -> bool:
        """Wait for every row that has been queued, and these. False if there was nothing."""
        if waits := self._unconfirmed or bool(more):
            await commit_background_writes(self._shard.log, more)
            self._unconfirmed = False
        self.usage.count_rows()
        return waits

    def _trims(self, through: int, copied: list[str]) -> list[BackgroundWrite]:
        number, begun = self._shard.number, max(self.trimmed, first_seq(self._shard.epoch))
        cuts = (*self._inherited_cuts, *range(begun, through, TRIM_KEYS)[1:], through + 1)
        ends = [log_key(number, seq) for seq in cuts] if self.has_log else []
        # A copy goes first, or it could bring back a session whose `Purged` had been trimmed.
        copies = [Range.prefix(aside_prefix(number, id)) for id in copied]
        spans = (*copies, *pairwise([log_prefix(number), *ends]))
        trims = [BackgroundWrite([Range(*span)], BACKGROUND_WRITE_BYTES) for span in spans]
        sources = self._shard.log.sources
        if ends and sources and (sources.spans or sources.trimmed):
            trims[len(copies) :] = trimming(trims[len(copies) :], sources, through)
        return trims

    async def _write(self, session: SessionState, breathe: Breathe, pressed: bool) -> None:
        """Make a session's next chunk. Later records commit while this goes on."""
        log, history, row = self._shard.log, session.history, session.row
        chunk = _Chunk(session, log.applied, len(session.uncompacted))
        stubs = {id(s.record): s.stub for s in log.spills.get(session.id, ()) if is_large(s.record)}
        records: list[Record] = []
        size, usage = row.stored_bytes if row else 0, dict(history.usage)
        async for run in _runs(session.uncompacted[:], breathe):
            needed = _needed([stubs.get(id(r), r) for r in run] if stubs else run, history)
            size += sum(map(weight, needed))
            chunk.spilled += spilled_in(needed)
            records += needed
        if len(records) < chunk.records:
            records.append(Tallied(usage))
        chunk.stored_bytes = size
        is_new = history.size < CHUNK_BYTES_MIN and not (chunk.spilled or (row and row.blob_bytes))
        may_shed = history.restart_count or history.size > archiving.DUE_BYTES
        seal, old_bytes = archiving.plan(history) if may_shed else (None, 0)
        is_due = old_bytes and not pressed and archiving.is_due(history, old_bytes)
        self._unstored.append(chunk)
        if records and (is_new or is_due or _is_wasteful(history, row, chunk, pressed)):
            if seal and (is_due or (history.restart_count and old_bytes > archiving.WORTH_BYTES)):
                read, write = self._shard.reader.records_in, partial(self._segment, chunk, breathe)
                chunk.segments = await archiving.with_sealed(history, row, seal, read, write)
                chunk.seal, history = seal, history.sealed(seal)
            chunk.through, chunk.records = log.applied, len(session.uncompacted)
            chunk.whole, chunk.stored_bytes, chunk.spilled = True, history.loaded_size, ()
        elif records and row and len(row.tails) >= archiving.TAILS_MAX and not pressed:
            records = await self._merged(chunk, row, records)
        for work, parts in chunks.pack(history if chunk.whole else records) if records else ():
            if chunk.whole and not (work or chunk.parts) and chunks.fits_inline(parts):
                (chunk.inline,) = parts
                break
            for part in parts:
                chunk.parts.append(name := self._blobs.name(session.uid, part))
                self._unsent[name] = part
            if parts and sum(map(len, self._unsent.values())) >= BATCH_BYTES:
                await self._send()
            await breathe(work)

    async def _merged(self, chunk: _Chunk, row: Row, records: list[Record]) -> list[Record]:
        """Return the records of its new tail, with those of the small tails before it."""
        sizes, added = [*map(size_of, row.tails)], sum(map(weight, records)) // COMPRESSION
        count = archiving.count_to_merge(
            sizes, added, archiving.TAILS_MAX, archiving.TAIL_BYTES_MAX
        )
        tails = row.tails[len(sizes) - count :]
        if (earlier := await archiving.read_to_merge(self._shard.reader.records_in, tails)) is None:
            return records
        chunk.merged = count
        return earlier + records

    async def _segment(
        self, chunk: _Chunk, breathe: Breathe, records: list[Record]
    ) -> tuple[str, ...]:
        named: dict[str, bytes] = {}
        for work, parts in chunks.pack(records):
            named |= {self._blobs.name(chunk.session.uid, part): part for part in parts}
            await breathe(work)
        chunk.segment_parts += named
        await self._blobs.put_chunks(named)
        return tuple(named)

    async def _send(self, can_wait: bool = False) -> None:
        if unsent := self._unsent:
            self._unsent = {}
            await self._blobs.put_chunks(unsent, can_wait)

    async def _store_batch(self, can_wait: bool = False) -> None:
        await self._send(can_wait)
        for chunk in self._unstored:
            self._store(chunk)
        self._unstored = []

    def _store(self, chunk: _Chunk) -> None:
        """Write its row. A whole history replaces the chunks, and records are added to them."""
        session, seq, number = chunk.session, chunk.through, self._shard.number
        history, old, opened = session.history, session.row, session.history.opened
        known = (old.files if old else ()) + files_in(number, session.uncompacted[: chunk.records])
        logged, files = self._take_logged(session, chunk.records, seq), still_needed(known, history)
        if logged or known:
            self._blobs.free(sorted({*logged, *known} - {*chunk.spilled, *files}), seq)
        row = Row(
            opened.tenant, opened.agent, opened.version, session.state, opened.at,
            history.updated_at, history.turns, history.event_count, session.turn_s,
            session.wake_at(), seq, (), chunk.stored_bytes, 0, self._uptime_s(),
            generation_of(opened.uid), held=_if_any(session.held()),
            loose_ends=_if_any(session.loose_ends()), events_dropped=history.events_dropped,
            questions=tuple(history.questions), failure=brief_failure(session),
        )  # fmt: skip
        row.files, row.binding, row.warm_until = files, history.binding, warm_until(history)
        row.labels, row.keep = opened.labels or None, opened.keep
        row.names, row.usage = names_for_row(files, history), pack_usage(history.usage)
        writes: list[Write] = []
        key = chunk_key(number, session.id, seq, 0)
        if old is not None and chunk.whole:
            self._free(old)
            writes += [Range(chunk_prefix(number, session.id), key)] if old.chunks else []
        elif old is not None:
            row.chunks, row.packed_bytes, row.base = old.chunks, old.packed_bytes, old.base
            row.tails, row.spilled, row.blob_bytes = old.tails, old.spilled, old.blob_bytes
            if chunk.merged:
                row.tails, merged = (
                    old.tails[: -chunk.merged],
                    [*chain(*old.tails[-chunk.merged :])],
                )
                row.blob_bytes -= size_of(merged)
                self._blobs.free(merged)
        if chunk.seal or (old and (old.old_events or old.old_traces)):
            self._store_segments(chunk, old, row)
        if history.restart_count:
            row.between_turns = history.between_turns
        if chunk.inline:
            row.chunks, row.packed_bytes = ((seq, 1),), len(chunk.inline) + KEY_BYTES
            writes.append(Put(key, stored.encode(chunk.inline)))
        elif chunk.whole:
            row.base = tuple(chunk.parts)
        elif chunk.parts:
            row.tails += (tuple(chunk.parts),)
        row.spilled += chunk.spilled
        row.blob_bytes += size_of((*chunk.parts, *chunk.spilled))
        self._replace_row(session.id, old, row, writes)

    def _store_segments(self, chunk: _Chunk, old: Row | None, row: Row) -> None:
        history = chunk.session.history
        events, row.old_traces = (old.old_events, old.old_traces) if old else ((), ())
        if chunk.seal is not None:
            history.seal(chunk.seal)
            events, row.old_traces = chunk.segments
        row.old_events = tuple(each for each in events if each.through > history.events_dropped)
        names, earlier = row.segment_blobs(), old.segment_blobs() if old else []
        row.blob_bytes += size_of(names) - (0 if chunk.whole else size_of(earlier))
        self._blobs.free(sorted({*earlier, *chunk.segment_parts} - {*names}))

    def _take_logged(self, session: SessionState, count: int, through: int) -> tuple[str, ...]:
        """Forget its first records that were in no chunk, and return the blobs that they name."""
        records = session.uncompacted[:count]
        named = spilled_in(records) + files_in(self._shard.number, records)
        del session.uncompacted[:count]
        return named + spilled_in(self._shard.log.take_spills(session.id, through))

    def _free(self, row: Row) -> None:
        """All but its segments and its files, which outlast a rewrite."""
        self._blobs.free(row.history_blobs())
        self._blobs.free(row.spilled, row.through)

    def _replace_row(self, id: str, old: Row | None, row: Row, writes: list[Write]) -> None:
        shard = self._shard
        if (session := shard.sessions.get(id)) is not None:
            session.row = row
        else:
            shard.rows[id] = row
        self._blobs.keep(row.blob_names())
        self.usage.replace_row(old, row)
        writes = [*writes, Put(row_key(shard.number, id), stored.encode(row))]
        shard.log.add_background_write(BackgroundWrite(writes, sum(len(w[1]) for w in writes)))
        self._unconfirmed = True

    # Between passes

    async def move(self, id: str, row: Row, found: Items) -> bool:
        """Copy the chunks that an earlier format left in the ledger to blobs, as they are.
        Damaged ones stay, so that they can be repaired where they are."""
        shard, blobs, moved = self._shard, dict[str, bytes](), list[tuple[str, ...]]()
        try:
            old = list(chunks.in_ledger(shard.number, id, row, found))
        except (LookupError, DecodeError, ConfigError):
            return False
        for parts in map(chunks.rejoined, old):
            named = {self._blobs.name(shard.uid_of(id), part): part for part in parts}
            moved.append(tuple(named))
            blobs |= named
        try:
            await self._blobs.put(blobs)
            if shard.row_of(id) is not row or id in shard.unreadable:
                return False
            new = replace(
                row, chunks=(), packed_bytes=0, base=moved[0], tails=(*moved[1:], *row.tails),
                blob_bytes=row.blob_bytes + size_of(blobs),
            )  # fmt: skip
            self._replace_row(id, row, new, [chunks.chunks_of(shard.number, id)])
            blobs = {}
            return True
        finally:
            self._blobs.free(blobs)

    async def consolidate(self, id: str, row: Row, history: History, breathe: Breathe) -> bool:
        """Store a session that is not in memory as one chunk. `history` is what its row adds up to.
        The session has not changed, so the row keeps its date."""
        shard, blobs = self._shard, dict[str, bytes]()
        try:
            for work, parts in chunks.pack(history):
                blobs |= {self._blobs.name(history.opened.uid, part): part for part in parts}
                await breathe(work)
            await self._blobs.put(blobs)
            if shard.rows.get(id) is not row or id in shard.unreadable:
                return False
            new = replace(
                row, chunks=(), packed_bytes=0, base=tuple(blobs), tails=(), spilled=(),
                stored_bytes=history.loaded_size,
                blob_bytes=size_of([*blobs, *row.segment_blobs()]),
            )  # fmt: skip
            self._free(row)
            self._replace_row(id, row, new, [chunks.chunks_of(shard.number, id)])
            blobs = {}
            return True
        finally:
            self._blobs.free(blobs)

    async def sweep(self, breathe: Breathe) -> int:
        """Free the blobs that nothing names, and return how many. It does nothing while a blob may
        be named by something that is not in memory."""
        shard = self._shard
        damaged = any(found.damage for found in shard.unreadable.values())
        if damaged or shard.recovering or self._copied or self.trimmed < first_seq(shard.epoch):
            return 0
        rows = [*shard.rows.values(), *(session.row for session in shard.sessions.values())]
        suspects = await self._blobs.suspects() if shard.owned else set[str]()
        if not shard.owned:
            return 0
        suspects -= self._files_under_way(suspects)
        for row in filter(None, rows if suspects else ()):
            suspects.difference_update(row.blob_names())
            await breathe(SWEPT_ROW_BYTES)
        return self._blobs.free_orphans(suspects)

    def _files_under_way(self, listed: set[str]) -> set[str]:
        """Sandboxes write these, for calls that this host may know nothing of yet. Once its call is
        no longer open, a blob that was listed before is in an entry, or never will be. The same
        goes for a save that an object makes as it leaves its sandbox, once that binding is over."""
        shard, spared = self._shard, set[str]()
        start = f"{shard.number}/{LAYER_KIND}"
        if not (files := {name for name in listed if name.startswith(start)}):
            return files
        unknown = [id for id, row in shard.rows.items() if row.state not in _AT_REST]
        open_steps = set[tuple[str, str]]()
        for session in shard.sessions.values():
            if (keys := _open_keys(session)) is None:
                unknown.append(session.id)
                continue
            spared.update(files_in(shard.number, session.uncompacted))
            mark = start + session_mark(session.uid)
            open_steps.update((mark, step) for key in keys for step in (step_mark(key), ""))
        holders: Iterable[Row | History]
        holders = chain(shard.rows.values(), (each.history for each in shard.sessions.values()))
        for held in filter(None, (each.binding for each in holders)):
            leaving = step_mark(leaving_key(held.session, held.fence))
            open_steps.add((start + session_mark(held.session), leaving))
        marks = {start + session_mark(shard.uid_of(id)) for id in (*unknown, *shard.unreadable)}
        for name in files:
            if (mark := name.partition(".")[0]) in marks or (mark, step_of(name)) in open_steps:
                spared.add(name)
        return spared

    async def collect(self, can_wait: bool = True) -> None:
        await self.confirm([])
        await self._blobs.collect(self.trimmed, can_wait)
