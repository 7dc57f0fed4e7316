"""When the group commit goes, on a virtual clock."""

import asyncio
from contextlib import asynccontextmanager

import pytest

from stoker import sim
from stoker.containment import InternalErrors
from stoker.host.storage.committer import Committer
from stoker.host.storage.log import ShardLog
from stoker.host.storage.records import Head, Posted, head_key
from stoker.ledger.interface import Put
from stoker.ledger.memory import MemoryLedger
from stoker.net.commit_tick import CommitTick
from stoker.protocol import stored
from tests.host.test_shard_log import append


@asynccontextmanager
async def committing(tick, takes_s, after_commit=lambda post: None):
    """Gives a way to append a record, and the times at which commits began."""
    began, now = [], asyncio.get_running_loop().time

    class SlowLedger(MemoryLedger):
        async def txn(self, guards, writes, reads=()):
            began.append(now())
            await asyncio.sleep(takes_s)
            return self.apply(guards, writes, reads)

    def post():
        append(log, ("s", Posted("m", b"1")))

    ledger, head = SlowLedger(), Head(1, "a", 1)
    ledger.apply([], [Put(head_key(0), stored.encode(head))])
    committer = Committer(
        ledger, InternalErrors(), tick, lambda: tick.left_s(now()), lambda: after_commit(post)
    )
    log, task = ShardLog(0, head, committer.wake), asyncio.create_task(committer.run())
    yield post, began
    await asyncio.sleep(5 * tick.period_s)
    task.cancel()


def test_the_records_of_one_beat_share_a_commit_at_its_end():
    async def main():
        async with committing(CommitTick(0.01), 0.0001) as (post, began):
            for gap_s in (0.001, 0.005, 0.03):
                await asyncio.sleep(gap_s)
                post()
        assert began == pytest.approx([0.01, 0.04])

    sim.run(main())


@pytest.mark.parametrize(("takes_s", "second_s"), [(0.002, 0.02), (0.012, 0.022)])
def test_a_result_that_is_read_just_after_a_late_commit_waits_for_no_beat(takes_s, second_s):
    unread = [None]

    def after_commit(post):
        if unread:
            unread.clear()
            asyncio.get_running_loop().call_soon(post)

    async def main():
        async with committing(CommitTick(0.01), takes_s, after_commit) as (post, began):
            await asyncio.sleep(0.001)
            post()
        assert began == pytest.approx([0.01, second_s])

    sim.run(main())
