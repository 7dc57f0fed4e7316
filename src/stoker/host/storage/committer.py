"""Group commit: rounds for all of a host's shards in one ledger cluster.

Rounds of keys go one at a time. Those in frames may overlap, but a shard is in only one at a time.
"""

import asyncio
from collections import deque
from collections.abc import Callable, Coroutine
from contextvars import copy_context
from functools import partial
from operator import attrgetter

from stoker.containment import InternalErrors
from stoker.host.storage.frame_writer import RETRY_S, WRITES_MAX, FrameWriter
from stoker.host.storage.log import ROOM_BYTES, Commit, FramedCommit, ShardLog
from stoker.host.storage.owner_versions import new_versions
from stoker.ledger.interface import (
    TXN_BYTES_MAX,
    TXN_OPS_MAX,
    Guard,
    Ledger,
    LedgerUnavailable,
    Range,
    Write,
)
from stoker.net.commit_tick import CommitTick

TXNS_A_ROUND_MAX = 24
"""A transaction has room for the guards of 50 shards. More go in others, side by side, so that a
host whose rounds are slow does more in each. This is half of what the ledger's client sends at
once, and leaves room for beats."""
FRAMES_AT_ONCE = 4
"""Rounds in frames that may be under way together."""
_URGENT = attrgetter("urgent")

Batch = list[tuple[ShardLog, Commit]]
FramedBatch = list[tuple[ShardLog, Commit, FramedCommit]]
Landing = Coroutine[None, None, bool]


def _framed(writer: FrameWriter, batches: list[Batch]) -> FramedBatch:
    """The commits that go with the round's frame, if it has one. They are all that may, for as long
    as its transaction has room for their other writes."""
    commits = [each for batch in batches for each in batch]
    if (open_log := writer.log) is None:
        if any(commit.batch.items for _, commit in commits):
            writer.want_log()
        return []
    framed, room = FramedBatch(), WRITES_MAX
    for log, commit in commits:
        if (rest := log.in_frame(open_log.name, open_log.last + 1)) and len(rest.writes) <= room:
            framed.append((log, commit, rest))
            room -= len(rest.writes)
    return framed if any(rest.piece for _, _, rest in framed) else []


class Committer:
    def __init__(
        self,
        ledger: Ledger,
        errors: InternalErrors,
        tick: CommitTick,
        pause_s: Callable[[], float],
        after_commit: Callable[[], None],
        writer: FrameWriter | None = None,
    ) -> None:
        """`pause_s` gives the time until the next tick, or 0 if commits are not to wait for it.
        With no `writer`, all commits go as keys."""
        self.latencies_s: deque[float] = deque(maxlen=1000)
        self._ledger = ledger
        self._errors, self._counters = errors, errors.counters
        self._tick = tick
        self._pause_s = pause_s
        self._after_commit = after_commit
        self._writer = writer
        self._waiting: dict[ShardLog, None] = {}
        self._in_frames: set[ShardLog] = set()
        """Those whose commit is in a frame that is under way."""
        self._framings: dict[asyncio.Task[None], None] = {}
        self._error: BaseException | None = None
        """What one of those raised. It ends `run`, as it would in a round of keys."""
        self._loop = asyncio.get_running_loop()
        self._context = copy_context()
        self._due: asyncio.Future[None] = self._loop.create_future()
        self._idle = False
        """`run` waits for `_due`, and no timer is set for that."""
        self._next_tick_s = 0.0
        """The tick after the one that the next commit belongs to."""
        self._round_s = 0.0
        """When the last round began."""

    def wake(self, log: ShardLog) -> None:
        self._waiting[log] = None
        if self._idle:
            self._idle = False
            if not self._await_tick(behind=False):
                self._ring()

    async def run(self) -> None:
        if self._writer is None:
            return await self._run_rounds()
        opening = asyncio.create_task(
            self._errors.keep_running("opening a log", self._writer.keep_open)
        )
        try:
            await self._run_rounds()
        finally:
            for task in (opening, *self._framings):
                task.cancel()

    async def _run_rounds(self) -> None:
        loop, behind = self._loop, False
        while True:
            # Results that came during a late commit may still be in their sockets.
            self._due, self._idle = loop.create_future(), not (behind or self._waiting)
            if self._idle or self._await_tick(behind):
                await self._due
            else:
                await asyncio.sleep(0)  # What the last commit has set going comes first.
            if self._error:
                raise self._error
            for log in self._in_frames:  # The end of its frame wakes it again.
                self._waiting.pop(log, None)
            batches, behind = self._next_batches()
            if self._writer and batches[0]:
                await self._send_with_frame(self._writer, batches)
            elif len(batches) > 1:
                await asyncio.gather(*map(self._send, batches))
            elif batches[0]:
                await self._send(batches[0])
            else:
                continue
            behind = behind or loop.time() > self._next_tick_s

    async def _send_with_frame(self, writer: FrameWriter, batches: list[Batch]) -> None:
        """Return once the next round may begin."""
        self._round_s = self._loop.time()
        if as_keys := self._start_frame(writer, batches):
            await asyncio.gather(*map(self._send, as_keys))
        if len(self._framings) >= FRAMES_AT_ONCE:
            await asyncio.wait(self._framings, return_when=asyncio.FIRST_COMPLETED)

    def _start_frame(self, writer: FrameWriter, batches: list[Batch]) -> list[Batch]:
        """Returns the commits that cannot go with the round's frame. They go beside it, as keys."""
        framed = _framed(writer, batches)
        for batch in batches:
            for _, commit in batch:
                commit.was_sent = True
        if not framed:
            return batches
        pieces = [rest.piece for _, _, rest in framed if rest.piece]
        guards = [guard for _, _, rest in framed for guard in rest.guards]
        writes = [write for _, _, rest in framed for write in rest.writes]
        began, landing = self._loop.time(), writer.commit(pieces, guards, writes)
        self._in_frames.update(log for log, _, _ in framed)
        task = asyncio.create_task(self._end_frame(framed, landing, began, self._next_tick_s))
        self._framings[task] = None
        task.add_done_callback(partial(self._forget_framing, landing))
        rest = ([each for each in batch if each[0] not in self._in_frames] for batch in batches)
        return [batch for batch in rest if batch]

    def _forget_framing(self, landing: Landing, task: asyncio.Task[None]) -> None:
        del self._framings[task]
        landing.close()  # The task may have been cancelled before it began.
        if not task.cancelled() and (error := task.exception()):
            self._error = error
            self._ring()

    async def _end_frame(
        self, framed: FramedBatch, landing: Landing, began: float, next_tick_s: float
    ) -> None:
        """If it fails, its commits go as keys, whose guards tell which shards have been lost."""
        try:
            has_landed = await landing
        except Exception:
            has_landed = False
            for log, _, _ in framed:
                log.fail(self._errors)
        if has_landed:
            for log, commit, rest in framed:
                commit.sources = rest.sources
                log.committed()
            self.latencies_s.append(self._loop.time() - began)
        self._in_frames.difference_update(log for log, _, _ in framed)
        pending = [log for log, _, _ in framed if log.pending]
        for log in pending:
            self.wake(log)
        if pending and self._loop.time() > next_tick_s:  # They have missed a round.
            self._ring()
        self._after_commit()

    async def _send(self, batch: Batch) -> None:
        began = self._loop.time()
        if await self._commit(batch):
            self.latencies_s.append(self._loop.time() - began)
        for log, _ in batch:
            if log.pending:
                self._waiting[log] = None
        self._after_commit()

    def _await_tick(self, behind: bool) -> bool:
        """Set a timer for the next tick, unless the commit must not wait for it."""
        pause_s = self._pause_s()
        if pause_s and self._writer and (gap_s := self._writer.gap_s()) > self._tick.period_s:
            behind = False
            while self._loop.time() + pause_s < self._round_s + gap_s - self._tick.period_s / 2:
                pause_s += self._tick.period_s
        self._next_tick_s = self._loop.time() + pause_s
        if behind or not pause_s or any(map(_URGENT, self._waiting)):
            return False
        self._next_tick_s += self._tick.period_s
        self._loop.call_later(pause_s, self._ring, context=self._context)
        return True

    def _ring(self) -> None:
        self._idle = False
        if not self._due.done():
            self._due.set_result(None)

    def _next_batches(self) -> tuple[list[Batch], bool]:
        """The shards that have waited longest, and whether any were left for lack of room."""
        batches: list[Batch] = [[]]
        size = ops = 0
        room = ROOM_BYTES // (len(self._waiting) or 1)
        for log in list(self._waiting):
            if size >= ROOM_BYTES and log.can_wait:
                continue  # It keeps its place for the next round.
            if log.pending:
                try:
                    commit = log.next_commit(room)
                except Exception:
                    log.fail(self._errors)
                    continue
                needed = max(len(commit.writes) + (not commit.head.owner), len(commit.guards))
                size, ops = size + commit.size, ops + needed
                if batches[0] and size > TXN_BYTES_MAX * 0.9:
                    return batches, True
                if ops > TXN_OPS_MAX:
                    if len(batches) == TXNS_A_ROUND_MAX:
                        return batches, True
                    batches.append([])
                    ops = needed
                batches[-1].append((log, commit))
            self._waiting.pop(log, None)
        return batches, bool(self._waiting)

    async def _commit(self, batch: Batch) -> bool:
        guards: list[Guard] = []
        writes: list[Write] = []
        for _, commit in batch:
            guards += commit.guards
            writes += commit.writes
        if let_go := [(log.shard, commit.head) for log, commit in batch if not commit.head.owner]:
            writes += new_versions(let_go)
        try:
            ok = (await self._ledger.txn(guards, writes)).ok
            found = [] if ok else await self._ledger.read([Range.key(it.key) for it in guards])
        except LedgerUnavailable:
            # If this attempt lands after all, the next one's guard fails and its keys tell.
            self._counters["commits_unanswered"] += 1
            await asyncio.sleep(RETRY_S)
            return False
        except Exception:
            for log, _ in batch:
                log.fail(self._errors)
            return False
        if ok:
            self._counters["commits"] += 1
            for log, _ in batch:
                log.committed()
            return True
        values = (items[0][1] if items else None for items in found)
        for log, commit in batch:
            fate = commit.fate([next(values) for _ in commit.guards])
            if fate == "landed":
                self._counters["commits_landed_late"] += 1
                log.committed()
            elif fate == "fenced":
                self._counters["commits_fenced"] += 1
                log.lost()
        return False
