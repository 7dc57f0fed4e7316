"""Group commit: one transaction at a time for all of a host's shards in one ledger cluster."""

import asyncio
from collections import Counter, deque
from collections.abc import Callable

from stoker.host.storage.log import BULK_BYTES, Commit, ShardLog
from stoker.ledger.interface import TXN_BYTES_MAX, TXN_OPS_MAX, Ledger, LedgerUnavailable, Range
from stoker.net.beat import Beat

RETRY_S = 0.02


class Committer:
    def __init__(
        self,
        ledger: Ledger,
        counters: Counter[str],
        beat: Beat,
        pause_s: Callable[[], float],
        after_commit: Callable[[], None],
    ) -> None:
        """`pause_s` gives the time until the next beat, or 0 if commits are not to wait for it."""
        self.latencies_s: deque[float] = deque(maxlen=1000)
        self._ledger = ledger
        self._counters = counters
        self._beat = beat
        self._pause_s = pause_s
        self._after_commit = after_commit
        self._waiting: dict[ShardLog, None] = {}
        self._turns: dict[ShardLog, None] = {}
        self._work = asyncio.Event()

    def wake(self, log: ShardLog) -> None:
        self._waiting[log] = None
        self._work.set()

    async def run(self) -> None:
        loop = asyncio.get_running_loop()
        behind = False
        while True:
            await self._work.wait()
            pause_s = self._pause_s()
            next_beat_s = loop.time() + pause_s
            if pause_s and not behind and not any(log.urgent for log in self._waiting):
                await asyncio.sleep(pause_s)
                next_beat_s += self._beat.period_s
            batch, behind = self._next_batch()
            if not batch:
                self._work.clear()
                continue
            began = loop.time()
            if await self._commit(batch):
                self.latencies_s.append(loop.time() - began)
            for log, _ in batch:
                if log.pending:
                    self._waiting[log] = None
            self._after_commit()
            await asyncio.sleep(0)
            behind = behind or loop.time() > next_beat_s

    def _next_batch(self) -> tuple[list[tuple[ShardLog, Commit]], bool]:
        """The shards that have waited longest, and whether any were left for lack of room."""
        batch: list[tuple[ShardLog, Commit]] = []
        size = ops = bulk = 0
        for log in self._in_order():
            if bulk >= BULK_BYTES and log.needs_room:
                continue
            if log.pending:
                commit = log.next_commit(BULK_BYTES - bulk)
                bulk += commit.bulk
                size += commit.size
                ops += max(len(commit.writes), len(commit.guards))
                if batch and (size > TXN_BYTES_MAX * 0.9 or ops > TXN_OPS_MAX):
                    return batch, True
                batch.append((log, commit))
            self._waiting.pop(log, None)
        return batch, bool(self._waiting)

    def _in_order(self) -> list[ShardLog]:
        """Shards with a backlog take turns to come first, and so to have the room for bulk."""
        turns = self._turns | dict.fromkeys(self._waiting)
        self._turns = turns = {log: None for log in turns if log.backlogged}
        if (first := next(iter(turns), None)) is None:
            return list(self._waiting)
        turns[first] = turns.pop(first)
        return list({first: None} | self._waiting)

    async def _commit(self, batch: list[tuple[ShardLog, Commit]]) -> bool:
        guards = [guard for _, commit in batch for guard in commit.guards]
        writes = [write for _, commit in batch for write in commit.writes]
        try:
            if (await self._ledger.txn(guards, writes)).ok:
                self._counters["commits"] += 1
                for log, _ in batch:
                    log.committed()
                return True
            found = await self._ledger.read([Range.key(guard.key) for guard in guards])
        except LedgerUnavailable:
            # If this attempt lands after all, the next one's guard fails and its keys tell.
            self._counters["commits_unanswered"] += 1
            await asyncio.sleep(RETRY_S)
            return False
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
