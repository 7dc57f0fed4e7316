"""Resuming the sessions of all the shards that a host has taken over, from one queue."""

import asyncio
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from functools import partial
from itertools import accumulate, islice
from typing import NamedTuple

from stoker.errors import StokerError, Unavailable
from stoker.host.budget.budget import NO_MEMORY, Room
from stoker.host.core import copies
from stoker.host.core.backlog import ReplayQueue
from stoker.host.core.events import CopyGrew, ReadFailed, Recovered, Replay
from stoker.host.core.past import last_replies
from stoker.host.core.state import SessionState
from stoker.host.runtime import Runtime
from stoker.host.shards.compaction import Compactor
from stoker.host.shards.contents import rebuilding
from stoker.host.shards.shard import Shard
from stoker.host.storage.records import ROOT, Head, Record, Spilled, head_key
from stoker.host.storage.stored import Stored
from stoker.ledger.interface import Ledger, Range
from stoker.protocol import stored

RETRY_S = 0.1
READ_SESSIONS = 64
"""How far fetching runs ahead of the replay."""
SLICE_BYTES = 400_000
"""How much is unpacked between two looks at the clock: a few milliseconds of work."""
SLICE_GAP_S = 0.0
STRETCH_S_MAX = 0.015
"""In each turn of the event loop a takeover gets as much time as all else has had, up to this. A
step of one of the host's other sessions takes about five turns."""
WINDOW_BYTES, WINDOW_SESSIONS = 16_000_000, 128
"""Of sessions whose agents are replaying. With more, all would end together and late. With less,
the workers would idle while a busy host's loop turns."""
REPLAY_WAIT_S = 0.5
"""A session that takes longer leaves the window, so that slow agents hold up no others."""
WINDOW_LOOK_S = 0.005
UNHURRIED_SHARE = 1 / 4
"""The share of the window for replays that nothing waits for yet."""
SESSION_BYTES = 10_000
"""What starting a session counts for, of a slice."""
WARM_BYTES = SLICE_BYTES // 8
"""The same with a copy. Its agents go on only once the loop has turned."""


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
        """All its rows and its backlog are known, or else its `damage`."""
        self.replayed = asyncio.Event()
        self.warm, self.warm_s, self.cold = 0, 0.0, 0
        """For the log: how many sessions had a copy, when the last of them went on, and how many
        working ones had none."""

    async def still_owns(self) -> bool:
        (((_, value),),) = await self.ledger.read([Range.key(head_key(self.shard.number))])
        return stored.decode(value, Head).epoch == self.shard.epoch


def _is_divisible(session: SessionState) -> bool:
    """Whether its agents can go on apart. A borrowed object or an answer may wait for any."""
    history, tree = session.history, session.tree
    if tree is None or not session.waking or history.questions or history.loans or tree.loans:
        return False
    return bool(history.journals.keys() - {ROOT})


class Warm(NamedTuple):
    """A standby's copy of a session, and the log's records that it lacks."""

    copy: SessionState
    records: list[Record]


class _Waking(NamedTuple):
    shard: Shard
    session: SessionState
    share: float
    """Its share of the window."""
    until_s: float


class Replayer:
    def __init__(self, runtime: Runtime, cpu_s: Callable[[], float]) -> None:
        self._rt = runtime
        self._cpu_s = cpu_s
        self._waited_s = 0.0
        """The wait for the window. It is counted in looks, which are rare on a busy host."""
        self.find_copy: Callable[[Shard, str, Stored], Warm | None] = lambda *_: None
        self._queue, self._warm_queue = ReplayQueue[Shard](), ReplayQueue[Shard]()
        """The second has the sessions with a copy, which need no fetch and no room."""
        self._warm: dict[Shard, dict[str, Warm]] = {}
        self._shards: dict[Shard, Recovery] = {}
        """The shards whose sessions are in the queue."""
        self._fetching: set[tuple[Shard, str]] = set()
        self._rooms: dict[Shard, dict[str, Room]] = {}
        """The memory that sessions with no copy have asked for, until they are in it."""
        self._window: list[_Waking] = []
        self._stirred = asyncio.Event()
        self._turns = asyncio.Lock()
        self._tasks = asyncio.TaskGroup()

    def watch(self, shard: Shard) -> None:
        """Note from now on which of its sessions are waited for."""
        shard.backlog.on_awaited = partial(self._on_awaited, shard)

    @property
    def has_urgent_work(self) -> bool:
        first = next(iter(self._queue), None)
        return bool(self._next_warm() or (first and self._queue.is_awaited(*first)))

    def add(self, recovery: Recovery, ids: Iterable[str]) -> None:
        """These of the backlog have been read, and the nodes have been asked what they hold."""
        shard, backlog = recovery.shard, recovery.shard.backlog
        self._shards[shard] = recovery
        found = {id: self.find_copy(shard, id, backlog.sessions[id]) for id in ids if shard.owned}
        warm = {id: it for id, it in found.items() if it}
        self._warm.setdefault(shard, {}).update(warm)
        large = [id for id, it in warm.items() if Spilled in map(type, it.records)]
        for id in large:
            self._tasks.create_task(self._fetch_large(shard, id, warm[id].records))
        self._warm_queue.add(shard, backlog, (id for id in warm if id not in large))
        self._queue.add(shard, backlog, (id for id in found if id not in warm))
        self._stirred.set()
        self._on_resumed(shard)

    async def _fetch_large(self, shard: Shard, id: str, records: list[Record]) -> None:
        """Read those of a copy's last records that are in blobs. If that fails, a replay meets the
        same trouble, and knows what to do about it."""
        queue = self._warm_queue
        try:
            for place, record in enumerate(records):
                if type(record) is Spilled:
                    (records[place],) = await shard.reader.records_in(record.blobs)
        except Exception:
            self._warm.get(shard, {}).pop(id, None)
            queue = self._queue
        if shard.owned:
            queue.add(shard, shard.backlog, [id])
            self._stirred.set()

    def forget(self, shard: Shard) -> None:
        """Its backlog is empty, or it has been abandoned."""
        if (recovery := self._shards.pop(shard, None)) is not None:
            recovery.replayed.set()
        self._queue.forget(shard)
        self._warm_queue.forget(shard)
        self._warm.pop(shard, None)
        for room in self._rooms.pop(shard, {}).values():
            self._rt.budget.release(room)
        shard.backlog.on_awaited = None
        self._stirred.set()

    async def run(self) -> None:
        async with self._tasks:
            while await self._stirred.wait():
                self._stirred.clear()
                while (entry := self._next_ready()) or self._next_warm():
                    if self._next_warm() or (entry and self._has_room(entry)):
                        await self.in_slices(self._resume_ready())
                    else:
                        await asyncio.sleep(WINDOW_LOOK_S)
                        self._waited_s += WINDOW_LOOK_S
                if not self._shards:
                    self._window.clear()

    async def in_slices(self, work: Iterator[int]) -> None:
        """`work` yields the size of each piece that it has done."""
        while await self._stretch(work):
            pass

    async def at_once_or_in_slices(self, work: Iterator[int]) -> None:
        """Work of under one slice does not wait for its turn."""
        if any(size >= SLICE_BYTES for size in accumulate(work)):
            await self.in_slices(work)

    async def _stretch(self, work: Iterator[int]) -> bool:
        """False once there is no more."""
        async with self._turns:
            left_s = self._cpu_s()
            await asyncio.sleep(SLICE_GAP_S)
            until_s = (back_s := self._cpu_s()) + min(back_s - left_s, STRETCH_S_MAX)
            while any(size >= SLICE_BYTES for size in accumulate(work)):
                if self._cpu_s() >= until_s:
                    return True
            return False

    def _has_room(self, entry: tuple[Shard, str]) -> bool:
        self._window = [
            it
            for it in self._window
            if self._waited_s < it.until_s and it.session.replaying and it.shard.owned
        ]
        room = UNHURRIED_SHARE if self._queue.can_wait(*entry) else 1
        return sum([it.share for it in self._window]) < room

    def _on_awaited(self, shard: Shard, id: str, waited_s: float) -> None:
        for queue in self._queue, self._warm_queue:
            queue.on_awaited(shard, id, self._rt.now() - waited_s)
        self._stirred.set()

    def _next_warm(self) -> tuple[Shard, str] | None:
        return next(iter(self._warm_queue), None)

    def _next_ready(self) -> tuple[Shard, str] | None:
        """The first that has been fetched. It also starts fetching those that come next."""
        first = None
        for entry in list(islice(self._queue, READ_SESSIONS)):
            shard, id = entry
            if id in shard.backlog.begun:
                first = first or entry
            elif not self._has_memory(shard, id):
                self._stirred.set()  # Another takes its place among the first.
            elif not shard.backlog.sessions[id].unread:
                first = first or entry
            elif entry not in self._fetching:
                self._fetching.add(entry)
                self._tasks.create_task(self._fetch(shard, id))
        return first

    def _has_memory(self, shard: Shard, id: str) -> bool:
        """One for which the host has none steps out of the queue, until other turns have ended."""
        rooms, backlog = self._rooms.setdefault(shard, {}), shard.backlog
        if id not in rooms:
            rooms[id] = self._rt.budget.reserve(backlog.sessions[id].size())
        if rooms[id].done():
            return True

        def come_back(room: asyncio.Future[None]) -> None:
            if not room.cancelled() and shard in self._rooms:
                del backlog.unfetched[id], backlog.hurries[id]
                self._queue.put(shard, id)
                self._stirred.set()

        backlog.unfetched[id] = NO_MEMORY
        backlog.hurries[id] = partial(self._rt.budget.hurry, rooms[id])
        self._queue.remove(shard, id)
        shard.notify(id)
        rooms[id].add_done_callback(come_back)
        return False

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
        """Those with a copy go first, unless something waits only for one without."""
        while True:
            if (warm := self._next_warm()) and self._warm_queue.is_awaited(*warm):
                yield self._resume_warm(*warm)
                continue
            entry = self._next_ready()
            if warm and not (entry and self._queue.is_awaited(*entry) and self._has_room(entry)):
                yield self._resume_warm(*warm)
            elif entry and self._has_room(entry):
                shard, id = entry
                self._queue.remove(shard, id)
                if id in shard.backlog.begun:
                    yield self._replay(shard, shard.sessions[id])
                else:
                    yield from self._resume(shard, id)
            else:
                return

    def _resume_warm(self, shard: Shard, id: str) -> int:
        (copy, records), found = self._warm[shard].pop(id), shard.backlog.sessions[id]
        self._warm_queue.remove(shard, id)
        replies = last_replies(found.tail, self._rt.wall())
        self._rt.handle(CopyGrew(copy, records, None))
        if not copies.is_sound(copy):
            self._queue.add(shard, shard.backlog, [id])
            return 0
        self._rt.counters["copies_used"] += 1
        self._shards[shard].warm += 1
        self._shards[shard].warm_s = self._rt.now()
        shard.backlog.add_copy(id, copy)
        self._rt.handle(Recovered(shard.state, id, copy.history, found.row, found.tail, replies))
        self._rt.handle(Replay(shard.sessions[id], whole=True))
        self._on_resumed(shard)
        return WARM_BYTES

    def _resume(self, shard: Shard, id: str) -> Iterator[int]:
        found = shard.backlog.sessions[id]
        replies = last_replies(found.tail, self._rt.wall())  # Rebuilding clears ended agents' ones.
        try:
            history = yield from rebuilding(shard.number, id, found)
        except Exception as error:
            self._tasks.create_task(self._park(shard, id, error))
            return
        finally:
            if room := self._rooms.get(shard, {}).pop(id, None):
                self._rt.budget.release(room)
        if shard.owned:
            self._rt.handle(Recovered(shard.state, id, history, found.row, found.tail, replies))
            if shard.sessions[id].turn is not None:
                self._rt.counters["copies_lacking"] += 1
                self._shards[shard].cold += 1
            yield self._replay(shard, shard.sessions[id])

    def _replay(self, shard: Shard, session: SessionState) -> int:
        """Replay the agents that results wait for, or all. Returns about the size of that work."""
        id, tree = session.id, session.tree
        whole = not (_is_divisible(session) and self._queue.has_only_results(shard, id))
        size = SESSION_BYTES + session.history.size
        if tree and id in shard.backlog.begun and not whole:
            size //= len(tree.live)
        self._rt.handle(Replay(session, whole))
        share = max(size / WINDOW_BYTES, 1 / WINDOW_SESSIONS)
        self._window.append(_Waking(shard, session, share, self._waited_s + REPLAY_WAIT_S))
        if whole:
            shard.backlog.begun.discard(id)
            self._on_resumed(shard)
        else:
            shard.backlog.begun.add(id)
            self._queue.put_off(shard, id)
        return size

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
        if shard.damage or not shard.recovering:
            self.forget(shard)
