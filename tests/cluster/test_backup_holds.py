"""A backup on etcd, beside another backup, a compaction or a full ledger."""

import os

import pytest

from stoker.cluster.configuration.layout import plan
from stoker.cluster.data.backup import back_up
from stoker.cluster.data.ledgers import open_ledgers
from stoker.cluster.data.shape import check_shape
from stoker.cluster.machine.local import LocalCluster
from stoker.config import ClusterConfig
from stoker.ledger.channel import EtcdError
from stoker.ledger.interface import Put, Range
from stoker.ledger.snapshot import HOLD_KEY
from stoker.ledger.wire import etcd_pb2 as pb


@pytest.fixture
async def ledger(etcd, tmp_path):
    config = plan(ClusterConfig(app="app.py", data=str(tmp_path / "d"), shards=1), members=1)
    cluster = LocalCluster(config)
    try:
        cluster.start(*cluster.members)
        await cluster.wait_ready()
        async with open_ledgers(config) as (ledger,):
            await check_shape([ledger], 1)
            await ledger.txn([], [Put(key, os.urandom(10)) for key in (b"a", b"z")])
            yield ledger
    finally:
        await cluster.stop()


async def test_a_backup_leaves_the_hold_that_another_may_need(ledger, tmp_path):
    await back_up([ledger], 1, tmp_path / "backup")
    assert await ledger.read([Range.key(HOLD_KEY)]) != [[]]


async def test_a_backup_starts_again_if_its_moment_is_compacted(ledger, tmp_path):
    pages, compacted = ledger.pages, []

    async def compacting_once(ranges, revision=0, **options):
        if revision and not compacted:
            compacted.append((await ledger.txn([], [Put(b"m", b"")])).revision)
            request = pb.CompactionRequest(revision=compacted[0], physical=True)
            await ledger.channel.call("KV/Compact", request, pb.Ack, 30)
        async for page in pages(ranges, revision, **options):
            yield page

    ledger.pages = compacting_once
    assert await back_up([ledger], 1, tmp_path / "backup") == 3


async def test_a_ledger_that_takes_no_writes_is_backed_up(ledger, tmp_path):
    txn = ledger.txn

    async def full(guards, writes, reads=()):
        if any(isinstance(write, Put) for write in writes):
            raise EtcdError("member", "etcdserver: mvcc: database space exceeded")
        return await txn(guards, writes, reads)

    ledger.txn = full
    assert await back_up([ledger], 1, tmp_path / "backup") == 2
