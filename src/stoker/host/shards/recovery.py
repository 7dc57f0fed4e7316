"""Taking a shard over: reading it, and resuming its sessions one by one."""

import asyncio
from collections import Counter
from collections.abc import Iterator, Sequence
from contextlib import suppress
from itertools import accumulate

from stoker.host.core.backlog import Stored
from stoker.host.core.events import Recovered, ShardRead
from stoker.host.core.state import Session
from stoker.host.runtime import Runtime
from stoker.host.shards.compaction import Compactor
from stoker.host.shards.shard import ENDINGS, Shard
from stoker.host.storage import chunks
from stoker.host.storage.history import History, weight
from stoker.host.storage.records import (
    Finished,
    Head,
    Opened,
    Purged,
    Record,
    Row,
    head_key,
    log_prefix,
    row_prefix,
)
from stoker.host.storage.slicing import Sliced
from stoker.host.storage.usage import UsageMeter
from stoker.ledger.interface import Items, Ledger, LedgerUnavailable, Range
from stoker.protocol import stored

RETRY_S = 0.1
READ_SESSIONS = 64
SLICE_BYTES = 400_000
"""How much is replayed before the event loop gets a turn: about 10 ms of work. A step of one of
the host's other sessions waits for three or four slices."""
SLICE_GAP_S = 0.0
REPLAY_WAIT_S = 0.25
"""The next slice waits for the last one's agents to replay, or all would end together and late.
After so long it goes ahead, and slow agents replay beside it. Part of a slice gets that part of the
time, so that one slow session does not keep the other shards waiting."""
RECORD_BYTES, SESSION_BYTES = 200, 10_000
"""What decoding a row or a record of the log counts for, of a slice, and starting a session."""
LOG_BYTES_A_BYTE = 8
"""Unpacking this many bytes of the log counts for one more."""


class Recovery:
    def __init__(self, runtime: Runtime, shard: Shard, ledger: Ledger, turns: asyncio.Lock) -> None:
        """All of a host's recoveries share `turns`, so its loop runs one slice at a time."""
        self._rt = runtime
        self._shard = shard
        self._ledger = ledger
        self._turns = turns
        self._waking: list[Session] = []

    async def read(self, compactor: Compactor) -> None:
        """Fill the backlog. From then on, the sessions that are not in it are served."""
        shard, prefix = self._shard, row_prefix(self._shard.number)
        # The head has moved, so nothing that an earlier owner sent can change what is read.
        found, log, tombstones = await self._read(
            [Range.prefix(prefix), Range.prefix(log_prefix(shard.number)), shard.tombstones.keys]
        )
        shard.tombstones.inherit(tombstones, self._rt.now())
        contents = _Contents()
        await self._in_slices(contents.sort(len(prefix), found, log, compactor.usage))
        compactor.inherit(log, contents.weights)
        self._rt.handle(ShardRead(shard.state, contents.idle, contents.active, contents.live))
        shard.interrupt_polls()

    async def replay(self) -> None:
        """Empty the backlog. The nodes must have been asked what they hold."""
        backlog = self._shard.backlog
        backlog.rank()
        while backlog.sessions:
            if backlog.sessions[backlog.next()].unread:
                await self._read_chunks(backlog.unread(READ_SESSIONS))
            else:
                await self._in_slices(self._resume_ready())

    async def _read(self, ranges: Sequence[Range]) -> list[Items]:
        """Several reads are one snapshot only if no newer owner has written in between."""
        head = Range.key(head_key(self._shard.number))
        while True:
            with suppress(LedgerUnavailable):
                found = await self._ledger.read(ranges)
                (((_, value),),) = await self._ledger.read([head])
                if stored.decode(value, Head).epoch == self._shard.epoch:
                    return found
                self._shard.log.lost()  # which cancels this task
            await asyncio.sleep(RETRY_S)

    async def _read_chunks(self, ids: list[str]) -> None:
        found = await self._read([chunks.chunks_of(self._shard.number, id) for id in ids])
        for id, items in zip(ids, found, strict=True):
            self._shard.backlog.sessions[id].chunks = items

    async def _in_slices(self, work: Iterator[int]) -> None:
        """`work` yields the size of each piece that it has done."""
        while True:
            async with self._turns:
                await asyncio.sleep(SLICE_GAP_S)
                size = 0
                for size in accumulate(work):
                    if size >= SLICE_BYTES:
                        break
                await self._await_replays(REPLAY_WAIT_S * min(size / SLICE_BYTES, 1))
            if size < SLICE_BYTES:
                return

    async def _await_replays(self, wait_s: float) -> None:
        waking, self._waking = self._waking, []
        deadline_s = self._rt.now() + wait_s
        for session in waking:
            while session.waking and (left_s := deadline_s - self._rt.now()) > 0:
                await self._shard.wait(session.id, left_s)

    def _resume_ready(self) -> Iterator[int]:
        backlog = self._shard.backlog
        while backlog.sessions:
            if backlog.sessions[id := backlog.next()].unread:
                return
            yield from self._resume(id)

    def _resume(self, id: str) -> Iterator[int]:
        shard = self._shard
        found = shard.backlog.sessions[id]
        row = found.row
        history = yield from _rebuild(shard.number, id, found)
        self._rt.handle(Recovered(shard.state, id, history, row, found.tail))
        self._waking.append(shard.sessions[id])
        yield SESSION_BYTES + history.size


def _rebuild(shard: int, id: str, found: Stored) -> Sliced[History]:
    row = found.row
    compacted = (yield from chunks.unpacking(shard, id, row, found.chunks or [])) if row else None
    return (yield from chunks.applying(found.tail, compacted))


class _Contents:
    """A shard's sessions, as its rows and its log describe them."""

    def __init__(self) -> None:
        self.idle: dict[str, Row] = {}
        self.active: dict[str, Stored] = {}
        """Those that must be replayed, each with its records that are in no chunk."""
        self.live = 0
        self.weights: Counter[str] = Counter()
        """Of each tenant's records in the log."""

    def sort(self, prefix_bytes: int, rows: Items, log: Items, usage: UsageMeter) -> Iterator[int]:
        for key, value in rows:
            id, row = key[prefix_bytes:].decode(), stored.decode(value, Row)
            usage.inherit_row(row)
            if row.wake_at == 0:
                self.active[id] = Stored(row)
            else:
                self.idle[id] = row
            self.live += row.state not in ENDINGS
            yield RECORD_BYTES
        for seq, items in chunks.read_log(log):
            size = sum(self._add(seq, id, record) for id, record in items)
            yield RECORD_BYTES * (len(items) + 1) + size // LOG_BYTES_A_BYTE

    def _add(self, seq: int, id: str, record: Record) -> int:
        session, size = self.active.get(id), weight(record)
        row = session.row if session else self.idle.get(id)
        if row is not None and seq <= row.through:
            self.weights[row.tenant] += size
            return size
        if type(record) in (Opened, Purged):  # Whatever had the id before has ended.
            self.idle.pop(id, None)
            self.active.pop(id, None)
            row = session = None
        if type(record) is Opened:
            session = self.active[id] = Stored()
            self.live += 1
        elif session is None and row is not None:
            session = self.active[id] = Stored(self.idle.pop(id))
        if session is not None:
            session.tail.append(record)
            owner = row or session.tail[0]
            assert isinstance(owner, Row | Opened)
            self.weights[owner.tenant] += size
            self.live -= type(record) is Finished and not (row and row.state in ENDINGS)
        return size
