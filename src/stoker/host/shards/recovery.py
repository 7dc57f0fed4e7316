"""Resuming the sessions of all the shards that a host has taken over, from one queue."""

import asyncio
from collections.abc import Iterator
from contextlib import suppress
from functools import partial
from itertools import accumulate, islice

from stoker.errors import StokerError, Unavailable
from stoker.host.core.backlog import ReplayQueue
from stoker.host.core.events import ReadFailed, Recovered
from stoker.host.core.state import Session
from stoker.host.runtime import Runtime
from stoker.host.shards.compaction import Compactor
from stoker.host.shards.contents import rebuilding
from stoker.host.shards.shard import Shard
from stoker.host.storage.records import Head, head_key
from stoker.ledger.interface import Ledger, Range
from stoker.protocol import stored

RETRY_S = 0.1
READ_SESSIONS = 64
"""How far fetching runs ahead of the replay."""
SLICE_BYTES = 400_000
"""How much is replayed before the event loop gets a turn: about 10 ms of work. A step of one of
the host's other sessions waits for three or four slices."""
SLICE_GAP_S = 0.0
REPLAY_WAIT_S = 0.25
"""A slice waits for the agents of the last but one to replay, or all would end together and late.
Those of the last keep the workers busy meanwhile. After so long it goes ahead, and slow agents
replay beside it. Part of a slice gets that part of the time."""
SESSION_BYTES = 10_000
"""What starting a session counts for, of a slice."""


class Unreadable(StokerError):
    """What the ledger holds of a session, or of a shard, cannot be decoded. The others go on."""

    code = "unreadable"


class Recovery:
    """One shard's part in a takeover."""

    def __init__(self, shard: Shard, ledger: Ledger, compactor: Compactor) -> None:
        self.shard = shard
        self.ledger = ledger
        self.compactor = compactor
        self.read = asyncio.Event()
        """Its backlog is known, or else its `damage`."""
        self.replayed = asyncio.Event()

    async def still_owns(self) -> bool:
        (((_, value),),) = await self.ledger.read([Range.key(head_key(self.shard.number))])
        return stored.decode(value, Head).epoch == self.shard.epoch


class Replayer:
    def __init__(self, runtime: Runtime) -> None:
        self._rt = runtime
        self._queue = ReplayQueue[Shard]()
        self._shards: dict[Shard, Recovery] = {}
        """Those whose sessions are in the queue."""
        self._fetching: set[tuple[Shard, str]] = set()
        self._waking: list[tuple[Shard, Session]] = []
        self._stirred = asyncio.Event()
        self._turns = asyncio.Lock()
        self._tasks = asyncio.TaskGroup()

    def watch(self, shard: Shard) -> None:
        """Note from now on which of its sessions are waited for."""
        shard.backlog.on_awaited = partial(self._on_awaited, shard)

    def add(self, recovery: Recovery) -> None:
        """The shard has been read, and the nodes have been asked what they hold."""
        shard = recovery.shard
        self._shards[shard] = recovery
        self._queue.add(shard, shard.backlog)
        self._stirred.set()
        self._on_resumed(shard)

    def forget(self, shard: Shard) -> None:
        """Its backlog is empty, or it has been abandoned."""
        if (recovery := self._shards.pop(shard, None)) is not None:
            recovery.replayed.set()
        self._queue.forget(shard)
        shard.backlog.on_awaited = None
        self._stirred.set()

    async def run(self) -> None:
        earlier: tuple[list[tuple[Shard, Session]], int] = [], 0
        async with self._tasks:
            while await self._stirred.wait():
                self._stirred.clear()
                while self._next_ready():
                    size = await self._slice(work := self._resume_ready())
                    while size:
                        await self._await_replays(*earlier)
                        earlier, self._waking = (self._waking, size), []
                        size = await self._slice(work) if size >= SLICE_BYTES else 0
                if not self._shards:
                    earlier = [], 0

    async def in_slices(self, work: Iterator[int]) -> None:
        """`work` yields the size of each piece that it has done."""
        while await self._slice(work) >= SLICE_BYTES:
            pass

    async def _slice(self, work: Iterator[int]) -> int:
        async with self._turns:
            await asyncio.sleep(SLICE_GAP_S)
            size = 0
            for size in accumulate(work):
                if size >= SLICE_BYTES:
                    break
            return size

    async def _await_replays(self, waking: list[tuple[Shard, Session]], size: int) -> None:
        deadline_s = self._rt.now() + REPLAY_WAIT_S * min(size / SLICE_BYTES, 1)
        for shard, session in waking:
            while shard.owned and session.waking and (left_s := deadline_s - self._rt.now()) > 0:
                await shard.wait(session.id, left_s)

    def _on_awaited(self, shard: Shard, id: str, waited_s: float) -> None:
        self._queue.on_awaited(shard, id, self._rt.now() - waited_s)
        self._stirred.set()

    def _next_ready(self) -> tuple[Shard, str] | None:
        """The first that has been fetched. It also starts fetching those that come next."""
        first = None
        for entry in list(islice(self._queue, READ_SESSIONS)):
            shard, id = entry
            if not shard.backlog.sessions[id].unread:
                first = first or entry
            elif entry not in self._fetching:
                self._fetching.add(entry)
                self._tasks.create_task(self._fetch(shard, id))
        return first

    async def _fetch(self, shard: Shard, id: str) -> None:
        """One that cannot be fetched now steps out of the queue, so that it holds up no other."""
        while shard.owned:
            try:
                await shard.reader.fetch(id, shard.backlog.sessions[id])
                break
            except Unavailable as error:
                if id not in shard.backlog.unfetched:
                    shard.notify(id)
                shard.backlog.unfetched[id] = str(error)
            self._queue.remove(shard, id)
            self._stirred.set()
            await asyncio.sleep(RETRY_S * (1 + len(self._fetching) / READ_SESSIONS))
        self._fetching.remove((shard, id))
        shard.backlog.unfetched.pop(id, None)
        if shard.owned:
            self._queue.put(shard, id)
            self._stirred.set()

    def _resume_ready(self) -> Iterator[int]:
        while entry := self._next_ready():
            self._queue.remove(*entry)
            yield from self._resume(*entry)

    def _resume(self, shard: Shard, id: str) -> Iterator[int]:
        found = shard.backlog.sessions[id]
        try:
            history = yield from rebuilding(shard.number, id, found)
        except Exception as error:
            self._tasks.create_task(self._park(shard, id, error))
            return
        if shard.owned:
            self._rt.handle(Recovered(shard.state, id, history, found.row, found.tail))
            self._waking.append((shard, shard.sessions[id]))
            self._on_resumed(shard)
        yield SESSION_BYTES + history.size

    async def _park(self, shard: Shard, id: str, error: Exception) -> None:
        """Unless the cause is a newer owner, who has deleted what was not found."""
        while shard.owned:
            with suppress(Unavailable):
                if not await self._shards[shard].still_owns():
                    shard.log.lost()
                elif shard.owned:
                    self._shards[shard].compactor.copy_aside(id, shard.backlog.sessions[id])
                    self._rt.handle(ReadFailed(shard.state, id, error))
                    self._on_resumed(shard)
                return
            await asyncio.sleep(RETRY_S)

    def _on_resumed(self, shard: Shard) -> None:
        if not shard.backlog.sessions:
            self.forget(shard)
