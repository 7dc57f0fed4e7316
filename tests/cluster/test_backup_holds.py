"""A backup on etcd, beside another backup, a compaction or a full ledger."""

import os
from contextlib import suppress

import pytest

from stoker.cluster.configuration.layout import plan
from stoker.cluster.data.backup import back_up
from stoker.cluster.data.ledgers import open_ledgers
from stoker.cluster.data.shape import check_shape
from stoker.cluster.machine.local import LocalCluster
from stoker.config import ClusterConfig, LedgerConfig
from stoker.ledger.channel import EtcdError
from stoker.ledger.interface import Put, Range
from stoker.ledger.snapshot import HOLDS, snapshot
from stoker.ledger.supervisor.maintenance import Maintenance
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


async def test_a_snapshot_holds_its_own_moment_and_only_while_it_lasts(ledger, tmp_path):
    maintenance = Maintenance(LedgerConfig(members=[]), ledger, ledger.channel, tmp_path)

    async def change():
        return (await ledger.txn([], [Put(b"z", b"\1later")])).revision

    async def is_kept(revision):
        request = pb.RangeRequest(key=b"z", revision=revision)
        with suppress(EtcdError):
            return bool(await ledger.channel.call("KV/Range", request, pb.RangeResponse, 30))

    earlier, (z,) = await change(), (await ledger.read([Range.key(b"z")]))[0]
    slow = snapshot(ledger, [b"b", b"m"])
    pages = [await anext(slow), await anext(slow)]
    await ledger.txn([], [Put(b"z", b"\1too late")])
    await back_up([ledger], 1, tmp_path / "backup")
    await maintenance._compact(0)
    assert not await is_kept(earlier)
    assert [*pages, *[page async for page in slow]][-1] == [z]
    last = await change()
    await change()
    await maintenance._compact(1)
    assert not await is_kept(last)


async def test_the_hold_of_a_snapshot_that_was_killed_lapses(ledger, tmp_path):
    maintenance = Maintenance(LedgerConfig(members=[]), ledger, ledger.channel, tmp_path)
    killed = snapshot(ledger)
    await anext(killed)
    for now, holds in (0, 1), (29, 1), (31, 0):
        with suppress(EtcdError):
            await maintenance._compact(now)
        assert len((await ledger.read([Range.prefix(HOLDS)]))[0]) == holds
    await killed.aclose()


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
