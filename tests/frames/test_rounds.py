"""When rounds in frames go, on a virtual clock."""

import asyncio
from collections import Counter

import pytest

from stoker.containment import InternalErrors
from stoker.host.storage.committer import Committer
from stoker.host.storage.frame_writer import FrameWriter
from stoker.host.storage.log import ShardLog
from stoker.host.storage.records import Head, Posted, head_key, log_prefix
from stoker.host.storage.sources import NO_SOURCES
from stoker.ledger.frame_keys import closings
from stoker.ledger.interface import Put, Range
from stoker.net.commit_tick import CommitTick
from stoker.protocol import stored
from stoker.sim.ledger import LedgerClient
from tests.frames.test_members import simulated
from tests.host.test_shard_log import append


class Host:
    def __init__(self, cell):
        self.ledger = LedgerClient(cell.ledger, "host", cell.process)
        self.errors, self.now = InternalErrors(), asyncio.get_running_loop().time
        self.counters, tick, head = self.errors.counters, CommitTick(0.01), Head(1, "me", 1)
        writer = FrameWriter(self.ledger, "me", self.counters, {})
        committer = Committer(
            self.ledger, self.errors, tick, lambda: tick.left_s(self.now()), lambda: None, writer
        )
        cell.ledger.store.apply([], [Put(head_key(n), stored.encode(head)) for n in range(50)])
        self.logs, self.landed = [ShardLog(n, head, committer.wake) for n in range(50)], Counter()
        for log in self.logs:
            log.sources = NO_SOURCES
            log.on_items = lambda items, _: self.landed.update(id for id, _ in items)
        self.task = asyncio.create_task(committer.run())

    async def post(self, *shards, gap_s=0.01):
        for shard in shards:
            append(self.logs[shard], (f"s{shard}", Posted("m", b"1")))
            await asyncio.sleep(gap_s)

    async def open_log(self):
        await self.post(49, 49, gap_s=1)
        assert self.counters["frames"] == 1
        self.counters.clear()
        self.landed.clear()
        return self

    def stall_once(self, for_s):
        txn = self.ledger.txn

        async def slow(*args):
            self.ledger.txn = txn
            await asyncio.sleep(for_s)
            return await txn(*args)

        self.ledger.txn = slow


@simulated
async def test_the_rounds_behind_a_slow_tip_share_the_next(cell):
    host = await Host(cell).open_log()
    host.stall_once(0.1)
    await host.post(0, 1, 2, 3, 0)
    assert not host.landed
    await asyncio.sleep(0.2)
    assert host.landed == {"s0": 2, "s1": 1, "s2": 1, "s3": 1}
    assert (host.counters["frames"], host.counters["commits"]) == (5, 3)


@simulated
async def test_when_a_log_is_closed_each_round_under_way_lands_once_as_keys(cell):
    host = await Host(cell).open_log()
    host.stall_once(0.1)
    await host.post(0, 1, 2)
    cell.ledger.store.apply([], closings(["me"]))
    await asyncio.sleep(0.5)
    assert host.landed == {"s0": 1, "s1": 1, "s2": 1} and not host.counters["frames"]
    assert all(cell.ledger.store.scan(Range.prefix(log_prefix(n))) for n in range(3))


@simulated
async def test_a_host_leaves_the_gap_that_a_lagging_member_asks_for(cell):
    host = await Host(cell).open_log()
    host.ledger.frames.gap_s = lambda now_s: 0.04
    await host.post(*range(40))
    await asyncio.sleep(0.1)
    assert len(host.landed) == 40 and host.counters["commits"] == pytest.approx(10, abs=1)
