"""The three ledgers behave alike."""

import asyncio
from functools import partial
from random import Random

import pytest

from stoker.cluster.data.backup import back_up
from stoker.cluster.data.shape import check_shape
from stoker.errors import ConfigError
from stoker.host.storage.records import chunk_key, log_key, row_key
from stoker.ledger.interface import TXN_BYTES_MAX, TXN_OPS_MAX, Guard, Put, Range
from stoker.ledger.memory import MemoryLedger
from stoker.ledger.retry import with_retries
from stoker.ledger.snapshot import snapshot
from stoker.ledger.sqlite import SqliteLedger


@pytest.fixture
async def in_memory():
    return MemoryLedger()


@pytest.fixture
async def on_sqlite(tmp_path):
    ledger = SqliteLedger(tmp_path / "ledger.sqlite")
    yield ledger
    await ledger.close()


@pytest.fixture
async def on_etcd(make_members, monkeypatch):
    # These tests count on every write's answer, however busy the machine is.
    monkeypatch.setattr(
        "stoker.ledger.endpoint_selector.EndpointSelector.deadline_s", lambda self, size: 60
    )
    members = make_members(1)
    await members.bring_up()
    await with_retries(partial(members.client.read, [Range.key(b"any")]))
    return members.client


@pytest.fixture(params=["in_memory", "on_sqlite", "on_etcd"])
def ledger(request):
    return request.getfixturevalue(request.param)


async def test_guards_decide_and_reads_come_after(ledger):
    key, seen = b"head", [Range.key(b"head")]
    first = await ledger.txn([Guard(key, None)], [Put(key, b"")], seen)
    assert first.ok and first.reads == [[(key, b"")]]
    again = await ledger.txn([Guard(key, None)], [Put(key, b"late")], seen)
    assert not again.ok and again.reads == first.reads
    second = await ledger.txn([Guard(key, b"")], [Put(key, b"2")], seen)
    assert second.ok and second.revision > first.revision
    assert not (await ledger.txn([Guard(b"absent", b"")], [Range.key(key)])).ok

    for writes in ([Put(b"big", bytes(TXN_BYTES_MAX))], [Put(b"%d" % n, b"") for n in range(101)]):
        with pytest.raises(ValueError, match="over the limit"):
            await ledger.txn([], writes)
    assert (await ledger.health()).members[0].used_bytes > 0


async def test_random_transactions_agree_with_a_dict(ledger):
    rng, model = Random(1), {}
    keys = [b"k", b"k\0", b"k\0\0", b"k/", b"k/a", b"k/a/b", b"k/\xfe", b"k0"]

    def span():
        return rng.choice([Range.key(rng.choice(keys)), Range(*sorted(rng.sample(keys, 2)))])

    def within(span):
        return sorted(item for item in model.items() if span.start <= item[0] < span.end)

    for _ in range(300):
        guards = [Guard(rng.choice(keys), rng.choice([None, b"0", b"1"]))][: rng.randint(0, 1)]
        gone, reads = span(), [span(), span()]
        spared = (key for key in rng.sample(keys, 3) if not gone.start <= key < gone.end)
        puts = [Put(key, rng.choice([b"0", b"1"])) for key in spared]
        done = await ledger.txn(guards, [gone, *puts], reads)
        assert done.ok == all(model.get(key) == value for key, value in guards)
        if done.ok:
            model = dict(model.items() - within(gone)) | dict(puts)
        assert done.reads == await ledger.read(reads) == [within(each) for each in reads]


async def test_reads_of_many_ranges_and_of_huge_ones(ledger):
    small = [Put(b"small/%05d" % n, b"%d" % n) for n in range(3000)]
    large = [Put(b"large/%02d" % n, bytes([n]) * (TXN_BYTES_MAX - 8)) for n in range(12)]
    for start in range(0, len(small), TXN_OPS_MAX):
        await ledger.txn([], small[start : start + TXN_OPS_MAX])
    for put in large:
        await ledger.txn([], [put])
    each = [Range.key(put.key) for put in small[:250]]
    found = await ledger.read([Range.prefix(b"small/"), *each, Range.prefix(b"large/")])
    assert found == [small, *([put] for put in small[:250]), large]
    assert await ledger.read([]) == []


async def test_a_snapshot_outlasts_writes_and_holds_off_compaction(make_members, until):
    single = make_members(1, quota_bytes=16 << 20)  # So tight that it compacts every second.
    await single.bring_up()
    ledger, puts = single.client, [Put(b"a/%04d" % n, bytes(5000)) for n in range(2200)]
    for start in range(0, len(puts), TXN_OPS_MAX):
        await with_retries(partial(ledger.txn, [], puts[start : start + TXN_OPS_MAX]))
    pages = snapshot(ledger)
    seen = await anext(pages)
    assert len(seen) < len(puts)
    deleted = await with_retries(partial(ledger.txn, [], [Range.prefix(b"a/")]))

    async def maintenance_ran_thrice():  # Each round writes once.
        await asyncio.sleep(0.2)
        return (await with_retries(partial(ledger.txn, [], []))).revision >= deleted.revision + 3

    await until(maintenance_ran_thrice)
    assert seen + [item async for page in pages for item in page] == puts

    async def compacted():
        return 0 < (await ledger.health()).members[0].used_bytes < 1 << 20

    await until(compacted)


async def test_a_backup_never_has_etcd_count_the_keys_of_two_shards(
    make_members, monkeypatch, tmp_path
):
    single = make_members(1)
    await single.bring_up()
    ledger, asked = single.client, []
    await with_retries(partial(check_shape, [ledger], 3))
    keys = [
        key
        for n in range(3)
        for key in (log_key(n, 1), row_key(n, "session"), chunk_key(n, "session", 1, 0))
    ]
    await with_retries(partial(ledger.txn, [], [Put(key, b"v") for key in keys]))
    pages = ledger.pages
    monkeypatch.setattr(
        ledger, "pages", lambda spans, *a, **kw: asked.extend(spans) or pages(spans, *a, **kw)
    )
    assert await back_up([ledger], 3, tmp_path / "backup") == len(keys)
    assert max(sum(start <= key < end for key in keys) for start, end in asked) == 1


async def test_memory_refuses_overlapping_writes_as_etcd_does():
    for other in (Put(b"a/1", b"2"), Range.prefix(b"a/")):
        with pytest.raises(ValueError, match="same key"):
            await MemoryLedger().txn([], [Put(b"a/1", b"1"), other])


async def test_sqlite_keeps_its_data_and_has_one_user(tmp_path):
    path = tmp_path / "ledger.sqlite"
    first = SqliteLedger(path)
    done = await first.txn([], [Put(b"k", b"v")])
    await first.close()
    second = SqliteLedger(path)
    with pytest.raises(ConfigError, match="another process"):
        SqliteLedger(path)
    assert await second.txn([], [], [Range.key(b"k")]) == (True, done.revision, [[(b"k", b"v")]])
    await second.close()
