"""Group commit: one round at a time for all of a host's shards in one ledger cluster."""

import asyncio
from collections import deque
from collections.abc import Callable
from contextvars import copy_context
from operator import attrgetter

from stoker.containment import InternalErrors
from stoker.host.storage.log import ROOM_BYTES, Commit, ShardLog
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

RETRY_S = 0.02
TXNS_A_ROUND_MAX = 24
"""A transaction has room for the guards of 50 shards. More go in others, side by side, so that a
host whose rounds are slow does more in each. This is half of what the ledger's client sends at
once, and leaves room for beats."""
_URGENT = attrgetter("urgent")

Batch = list[tuple[ShardLog, Commit]]


class Committer:
    def __init__(
        self,
        ledger: Ledger,
        errors: InternalErrors,
        tick: CommitTick,
        pause_s: Callable[[], float],
        after_commit: Callable[[], None],
    ) -> None:
        """`pause_s` gives the time until the next tick, or 0 if commits are not to wait for it."""
        self.latencies_s: deque[float] = deque(maxlen=1000)
        self._ledger = ledger
        self._errors, self._counters = errors, errors.counters
        self._tick = tick
        self._pause_s = pause_s
        self._after_commit = after_commit
        self._waiting: dict[ShardLog, None] = {}
        self._loop = asyncio.get_running_loop()
        self._context = copy_context()
        self._due: asyncio.Future[None] = self._loop.create_future()
        self._idle = False
        """`run` waits for `_due`, and no timer is set for that."""
        self._next_tick_s = 0.0
        """The tick after the one that the next commit belongs to."""

    def wake(self, log: ShardLog) -> None:
        self._waiting[log] = None
        if self._idle:
            self._idle = False
            if not self._await_tick(behind=False):
                self._ring()

    async def run(self) -> None:
        loop, behind = self._loop, False
        while True:
            # Results that came during a late commit may still be in their sockets.
            self._due, self._idle = loop.create_future(), not (behind or self._waiting)
            if self._idle or self._await_tick(behind):
                await self._due
            else:
                await asyncio.sleep(0)  # What the last commit has set going comes first.
            batches, behind = self._next_batches()
            if len(batches) > 1:
                await asyncio.gather(*map(self._send, batches))
            elif batches[0]:
                await self._send(batches[0])
            else:
                continue
            behind = behind or loop.time() > self._next_tick_s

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
