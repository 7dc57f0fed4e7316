"""Taking a shard over: reading it, and resuming its sessions one by one."""

import asyncio
from collections.abc import Iterator, Sequence
from contextlib import suppress
from itertools import accumulate

from stoker.errors import StokerError, Unavailable
from stoker.host.core.events import ReadFailed, Recovered, ShardRead
from stoker.host.core.state import Session
from stoker.host.runtime import Runtime
from stoker.host.shards.compaction import Compactor
from stoker.host.shards.contents import Contents, ranges_of, rebuilding
from stoker.host.shards.shard import Shard
from stoker.host.storage.records import (
    Head,
    head_key,
)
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
SESSION_BYTES = 10_000
"""What starting a session counts for, of a slice."""


class Unreadable(StokerError):
    """What the ledger holds of a session, or of a shard, cannot be decoded. The others go on."""

    code = "unreadable"


class Recovery:
    def __init__(
        self,
        runtime: Runtime,
        shard: Shard,
        ledger: Ledger,
        compactor: Compactor,
        turns: asyncio.Lock,
    ) -> None:
        """All of a host's recoveries share `turns`, so its loop runs one slice at a time."""
        self._rt = runtime
        self._shard = shard
        self._ledger = ledger
        self._compactor = compactor
        self._turns = turns
        self._waking: list[Session] = []

    async def read(self) -> None:
        """Fill the backlog. From then on, the sessions that are not in it are served.
        Raises `Unreadable` for damage that cannot be laid to one session."""
        shard, contents = self._shard, Contents()
        # The head has moved, so nothing that an earlier owner sent can change what is read.
        rows, copies, log, tombstones = await self._read(
            [*ranges_of(shard.number), shard.tombstones.keys]
        )
        try:
            shard.tombstones.inherit(tombstones, self._rt.now())
            await self._in_slices(
                contents.sort(rows, copies, log, self._compactor.usage.inherit_row)
            )
        except Exception as error:
            raise Unreadable(
                f"shard {shard.number} cannot be read from the ledger, so none of its sessions "
                f"runs: {error!r}"
            ) from error
        self._compactor.inherit(log, contents)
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

    async def still_owns(self) -> bool:
        (((_, value),),) = await self._ledger.read([Range.key(head_key(self._shard.number))])
        return stored.decode(value, Head).epoch == self._shard.epoch

    async def _read(self, ranges: Sequence[Range]) -> list[Items]:
        """Several reads are one snapshot only if no newer owner has written in between."""
        while True:
            with suppress(LedgerUnavailable):
                found = await self._ledger.read(ranges)
                if await self.still_owns():
                    return found
                self._shard.log.lost()  # which cancels this task
            await asyncio.sleep(RETRY_S)

    async def _read_chunks(self, ids: list[str]) -> None:
        async with asyncio.TaskGroup() as group:
            for id in ids:
                group.create_task(self._fetch(id))
        await self._read([])  # A newer owner may have deleted what was not found.

    async def _fetch(self, id: str) -> None:
        while True:
            with suppress(Unavailable):
                return await self._shard.reader.fetch(id, self._shard.backlog.sessions[id])
            await asyncio.sleep(RETRY_S)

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
        try:
            history = yield from rebuilding(shard.number, id, found)
        except Exception as error:
            self._compactor.copy_aside(id, found)
            self._rt.handle(ReadFailed(shard.state, id, error))
            return
        self._rt.handle(Recovered(shard.state, id, history, found.row, found.tail))
        self._waking.append(shard.sessions[id])
        yield SESSION_BYTES + history.size
