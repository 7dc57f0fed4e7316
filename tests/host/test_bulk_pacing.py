"""The group commit beside a flood of large records, on a virtual clock."""

import asyncio
from collections import Counter
from functools import partial
from random import Random

import pytest

from stoker import sim
from stoker.host.storage.committer import Committer
from stoker.host.storage.log import ShardLog
from stoker.host.storage.records import Head, Posted, head_key
from stoker.ledger.interface import Put
from stoker.ledger.memory import MemoryLedger
from stoker.net.commit_tick import CommitTick
from stoker.protocol import stored
from tests.host.test_shard_log import append

FLOOD_BYTES = 12_000_000


class SlowLedger(MemoryLedger):
    """A transaction takes 1 ms, and 8 ms more for each 200 KB."""

    busy_with_bulk_s = 0.0

    async def txn(self, guards, writes, reads=()):
        bulk_s = sum(len(write.value) for write in writes) * 4e-8
        self.busy_with_bulk_s += bulk_s
        await asyncio.sleep(0.001 + bulk_s)
        return self.apply(guards, writes, reads)


def share_of_bulk(record_bytes, others, flood_bytes=FLOOD_BYTES):
    """Of the ledger's time, until the flood has committed."""

    async def main():
        ledger, done, logs = SlowLedger(), asyncio.Event(), []
        committer = Committer(ledger, Counter(), CommitTick(0.01), lambda: 0, lambda: None)
        for shard in range(2):
            ledger.apply([], [Put(head_key(shard), stored.encode(Head(1, "a", 1)))])
            logs.append(ShardLog(shard, Head(1, "a", 1), committer.wake))
        rng, now = Random(0), asyncio.get_running_loop().time
        for number in range(flood_bytes // record_bytes):
            append(logs[0], ("heavy", Posted(str(number), rng.randbytes(record_bytes))))
        logs[0].barrier(done.set, "heavy")

        async def chat():
            while True:
                append(logs[1], ("light", Posted("m", b"1")))
                await asyncio.sleep(0.05)

        began_s = now()
        tasks = [asyncio.create_task(work()) for work in (committer.run, chat)[: 1 + others]]
        await done.wait()
        for task in tasks:
            task.cancel()
        return ledger.busy_with_bulk_s / (now() - began_s)

    return sim.run(main())


@pytest.mark.parametrize("record_bytes", [60_000, 500_000, FLOOD_BYTES])
def test_a_flood_leaves_the_ledger_mostly_idle_only_while_others_use_it(record_bytes):
    assert 0.15 < share_of_bulk(record_bytes, others=True) < 0.35
    assert share_of_bulk(record_bytes, others=False) > 0.8


def test_a_little_bulk_and_many_small_records_take_no_rests():
    assert share_of_bulk(500_000, others=True, flood_bytes=1_000_000) > 0.8
    assert share_of_bulk(5000, others=True) > 0.8


def test_a_large_record_commits_while_small_ones_make_every_commit_bulky():
    async def main():
        ledger, done, logs = SlowLedger(), asyncio.Event(), []
        committer = Committer(ledger, Counter(), CommitTick(0.01), lambda: 0, lambda: None)
        for shard in range(12):
            ledger.apply([], [Put(head_key(shard), stored.encode(Head(1, "a", 1)))])
            logs.append(ShardLog(shard, Head(1, "a", 1), committer.wake))
        rng = Random(0)

        def chat(log):
            append(log, (f"light{log.shard}", Posted("m", rng.randbytes(10_000))))
            log.barrier(partial(chat, log), f"light{log.shard}")

        for log in logs:
            chat(log)
        append(logs[0], ("heavy", Posted("m", rng.randbytes(4_000_000))))
        logs[0].barrier(done.set, "heavy")
        task = asyncio.create_task(committer.run())
        async with asyncio.timeout(5):
            await done.wait()
        task.cancel()

    sim.run(main())
