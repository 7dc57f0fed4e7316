"""What a cluster of 4,096 shards asks of its ledger and its nodes, by count."""

import asyncio
from collections import Counter
from contextlib import contextmanager

import pytest
from msgspec.structs import replace

from stoker import sim
from stoker.host.cluster.heartbeat import Heartbeat
from stoker.host.shards.heads import Heads
from stoker.host.storage.blobs import ShardBlobs
from stoker.host.storage.owner_versions import new_versions
from stoker.host.storage.records import Head, head_key
from stoker.ledger.interface import Put
from stoker.ledger.memory import MemoryLedger
from stoker.protocol import requests as rq
from stoker.protocol import stored
from stoker.protocol.sharding import shard_of
from stoker.protocol.steps import Sync
from tests.host.rig import crash_hosts, reach, simulated

SHARDS = 4096


@pytest.fixture(autouse=True)
def unchecked(monkeypatch):
    """The check visits every shard at every event."""
    monkeypatch.setattr("stoker.host.core.machine.HostCore.check_invariants", lambda self: None)


@contextmanager
def counting(c):
    """Keys read and written by their first word, transactions on heads, and takeovers' `Sync`s."""
    counts, store, send = Counter(), c.ledgers[0].store, c.network.send
    apply, scan = store.apply, store.scan

    def counted_apply(guards, writes, reads=()):
        kinds = [write[0].partition(b"/")[0].decode() for write in writes]
        counts.update(f"wrote {kind}" for kind in kinds)
        counts["transactions on heads"] += "head" in kinds
        return apply(guards, writes, reads)

    def counted_scan(span):
        counts["ranges"] += 1
        counts.update(f"read {key.partition(b'/')[0].decode()}" for key, _ in scan(span))
        return scan(span)

    def counted_send(source, address, message):
        counts["syncs"] += type(message) is Sync and message.takeover is not None
        send(source, address, message)

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(store, "apply", counted_apply)
        patch.setattr(store, "scan", counted_scan)
        patch.setattr(c.network, "send", counted_send)
        yield counts


def shard_counts(c):
    return sorted(len(host._rt.shards) for host in c.hosts.values())


@simulated(shards=SHARDS, hosts=4, policy="blind")
async def test_idle_shards_cost_nothing_and_a_lost_hosts_move_in_bulk(c):
    await reach(lambda: shard_counts(c) == [1024] * 4, within_s=2)
    with counting(c) as idle:
        await asyncio.sleep(5)
        assert await c.user.list() == []
    assert not (idle["read head"] or idle["wrote head"] or c.counters()["takeovers"])

    opens = (c.user.open("once", {"label": str(n), "seconds": 1}) for n in range(16))
    sessions = await asyncio.gather(*opens)
    with counting(c) as moved:
        c.kill("host-1")
        await reach(lambda: shard_counts(c) == [1365, 1365, 1366], within_s=1.6)
        assert [await s.result() for s in sessions] == [f"{n}@1" for n in range(16)]
    assert moved["syncs"] == 3 * 2 and moved["ranges"] < 1000
    assert moved["wrote owners"] <= 20 and set(c.runs.values()) == {1}


@simulated(shards=256, hosts=1)
async def test_quiet_shards_are_all_swept_and_then_seldom(c, monkeypatch):
    sweeps, suspects = Counter(), ShardBlobs.suspects
    monkeypatch.setattr(ShardBlobs, "suspects", lambda it: sweeps.update([it]) or suspects(it))
    for name in ("SWEEP_EVERY_S", "COMPACT_EVERY_S"):
        monkeypatch.setattr(f"stoker.host.shards.manager.{name}", 2)
    await crash_hosts(c)
    await asyncio.sleep(30)
    assert len(sweeps) == sweeps.total() == 256
    await reach(lambda: min(sweeps.values()) > 1)


@simulated(shards=1024, hosts=1, policy="blind")
async def test_a_slow_ledger_takes_all_of_a_hosts_shards_in_one_round(c):
    ids = {shard_of(id, 1024): id for id in map(str, range(3000))}.values()
    sessions = await asyncio.gather(*(c.user.open("mirror", id=id) for id in ids))
    await asyncio.sleep(1)
    c.weather.commit_s, now = 0.1, asyncio.get_running_loop().time
    began_s = now()
    await asyncio.gather(*(session.send(1) for session in sessions))
    assert now() - began_s < 4.1 * c.weather.commit_s, "two rounds, each of up to twice that"


def test_a_head_that_changes_meanwhile_is_left_and_the_rest_of_its_batch_is_taken():
    ledger, written = MemoryLedger(), Head(3, "old", 99)
    ledger.apply([], [Put(head_key(n), stored.encode(Head(3, "old", 1))) for n in range(9)])

    async def txn(guards, writes, reads=()):
        if writes:
            ledger.apply([], [Put(head_key(4), stored.encode(written))])
        return ledger.apply(guards, writes, reads)

    async def main():
        heads = Heads(ledger, 9, range(9), lambda moved: None)
        await heads.refresh()
        ledger.apply([], [Put(head_key(7), stored.encode(Head(4, "rival", 1)))])
        ledger.txn = txn
        return heads, await heads.take(dict.fromkeys(range(9), "old"), "me")

    heads, taken = sim.run(main())
    assert {n: head.epoch for n, head in taken.items()} == dict.fromkeys({*range(9)} - {4, 7}, 4)
    assert heads.owned == {"me": {*taken}, "old": {4}, "rival": {7}}
    assert ledger.items[head_key(4)] == stored.encode(written)


@simulated(shards=8, hosts=2)
async def test_a_deposed_host_lists_none_of_the_shards_that_it_had(c, monkeypatch):
    stale = c.hosts["host-0"]
    monkeypatch.setattr(stale._peers, "send_heartbeat", lambda *_: asyncio.Event().wait())
    monkeypatch.setattr("stoker.host.cluster.heartbeat.CONFIRMED_S", 60)
    await reach(lambda: shard_counts(c) == [4, 8])
    assert (await stale._router.answer(rq.ListSessions())).shards == []


@simulated(shards=8, hosts=1)
async def test_a_host_that_writes_no_versions_is_seen_to_let_shards_go(c):
    """As one of release 0.4.0 does, if it was left running."""
    store = c.ledgers[0].store
    beat = stored.decode(store.items[b"beat/host-0"], Heartbeat)
    c.kill("host-0")

    async def beat_for(seconds, owners):
        store.apply([], [Put(head_key(n), stored.encode(Head(9, o, 1))) for n, o in owners.items()])
        for _ in range(5 * seconds):
            beat.count += 1
            old = replace(beat, incarnation="old", address="old:1", writes_versions=False)
            store.apply([], [Put(b"beat/old", stored.encode(old))])
            await asyncio.sleep(0.2)

    c.start("host-0")
    await beat_for(5, dict.fromkeys(range(8), "old"))
    assert shard_counts(c) == [0]
    await beat_for(1, dict.fromkeys(range(4), ""))
    assert shard_counts(c) == [4]
    await reach(lambda: shard_counts(c) == [8], within_s=2)


@simulated(shards=8, hosts=1)
async def test_an_owner_that_is_newer_than_the_last_beat_is_not_taken_for_dead(c):
    store, ledger = c.ledgers[0].store, c.running["host-0"].ctx.ledger
    beat = replace(stored.decode(store.items[b"beat/host-0"], Heartbeat), incarnation="new")
    read, head = ledger.read, Head(9, "new", 1)

    async def overtaken(ranges):
        if ranges[0].start == head_key(0):
            store.apply([], [Put(b"beat/new", stored.encode(beat))])
            store.apply([], [Put(head_key(n), stored.encode(head)) for n in range(4)])
            ledger.read = read
        return await read(ranges)

    ledger.read = overtaken
    store.apply([], new_versions([(0, head)]))
    await asyncio.sleep(0.8)
    assert shard_counts(c) == [4] and not c.counters()["takeovers"]
