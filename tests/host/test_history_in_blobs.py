"""Large records and chunks in the blob store: what waits for it, and when blobs are deleted."""

import asyncio
from contextlib import contextmanager
from math import inf

import pytest

import stoker
from stoker.blobs.interface import BlobMissing, BlobsFull, BlobsUnavailable
from stoker.blobs.memory import MemoryBlobs
from stoker.blobs.names import name_blob
from stoker.cluster.data import backup
from stoker.cluster.data.shape import check_shape
from stoker.config import TenantConfig
from stoker.host.core.events import Post
from stoker.host.storage.blobs import ShardBlobs
from stoker.host.storage.committer import Committer
from stoker.ledger.interface import Put
from stoker.ledger.memory import MemoryLedger
from stoker.sim.ledger import LedgerClient
from tests.host.rig import blobs, crash_hosts, noise, reach, simulated, stored, turn
from tests.sim.custody import WatchedBlobs, watch_blobs
from tests.sim.evidence import Evidence

LARGE = noise("large", 100_000)
COMPACTED_S, SWEPT_S = 200, 1100


async def watched(c):
    """From now on, returns the breaches of the rules for blobs."""
    watch_blobs(c, evidence := Evidence(float))
    await crash_hosts(c)
    return evidence.mismatches


@contextmanager
def failing(call, error=BlobsUnavailable):
    async def fail(*_):
        await asyncio.sleep(0.01)
        raise error("the test's fault")

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(WatchedBlobs, call, fail, raising=False)
        yield


def owner(c):
    (name,) = (name for name, host in c.hosts.items() if 0 in host.shards)
    return name


@pytest.mark.parametrize("age_s", [0, COMPACTED_S])
@simulated(shards=1)
async def test_every_kind_of_large_value_stays_out_of_the_ledger_and_comes_back(c, age_s):
    @c.app.agent
    async def bulky(first: str, again: bool = False) -> str:
        if not again:
            stoker.restart(first + await stoker.receive(str), True)
        await stoker.emit(first)
        return first + await stoker.receive(str)

    breaches = await watched(c)
    session = await c.user.open("bulky", {"first": LARGE})
    counter = await c.user.open("counter", {"size": 100_000})
    await session.send(LARGE * 2)
    for total, message in enumerate((LARGE, None), 1):
        assert await turn(counter, 1) == total
        await asyncio.sleep(age_s)
        assert c.ledgers[0].store.used_bytes < 20_000
        await crash_hosts(c)
        if message:
            await session.send(message)
    assert (await session.next_event()).value == LARGE * 3 and await session.result() == LARGE * 4
    await asyncio.gather(session.delete(), counter.delete())
    await reach(lambda: not stored(c), within_s=100)
    assert not breaches


@pytest.mark.parametrize("error", [BlobsUnavailable, BlobsFull])
@simulated(shards=1, hosts=1)
async def test_without_the_store_only_large_values_wait_and_they_keep_their_order(c, error):
    breaches = await watched(c)
    heavy, light, doomed = [await c.user.open("mirror") for _ in range(3)]
    with failing("put", error):
        sending = [asyncio.create_task(heavy.send(LARGE, id="first"))]
        await asyncio.sleep(1)
        sending.append(asyncio.create_task(heavy.send("second", id="second")))
        for n in range(20):
            async with asyncio.timeout(0.1):
                await turn(light, noise(n, 5000))
            await asyncio.sleep(10)
        await doomed.delete()
        outcomes = await asyncio.gather(*sending, return_exceptions=True)
        assert all("still being written" in str(outcome) for outcome in outcomes)
        assert "Blobs cannot be written" in c.hosts["host-0"].stats().warnings[0]
    await reach(lambda: not stored(c, b"log/"), within_s=COMPACTED_S)
    await crash_hosts(c)
    assert [(await heavy.next_event()).value for _ in "12"] == [LARGE, "second"]
    again = c.user.session(light.id)
    assert [(await again.next_event()).value == noise(n, 5000) for n in range(20)] == [True] * 20
    assert not breaches and not c.hosts["host-0"].stats().warnings


@pytest.mark.parametrize("error", [BlobsUnavailable, BlobMissing])
@pytest.mark.parametrize("age_s", [0, COMPACTED_S])
@simulated(shards=1)
async def test_a_blob_that_cannot_be_read_is_never_taken_for_an_empty_one(c, age_s, error):
    breaches = await watched(c)
    session, small = await c.user.open("talker"), await c.user.open("mirror")
    await turn(session, LARGE)
    await asyncio.sleep(age_s)
    with failing("get", error):
        await crash_hosts(c)
        assert await turn(small, 1) == 1
        with pytest.raises(stoker.StokerError) as refusal:
            await session.send("two", id="two")
        assert refusal.value.code == ("unreadable" if error is BlobMissing else "unavailable")
        await asyncio.sleep(SWEPT_S if error is BlobMissing else 0)
    await session.send("two", id="two")
    assert (await session.next_event()).value == "4:two@1" and not breaches


@simulated(shards=1)
async def test_the_blob_of_a_host_that_died_before_its_commit_is_swept(c, monkeypatch):
    breaches, put, orphans = await watched(c), ShardBlobs.put, set()

    async def put_and_die(self, parts, *can_wait):
        await put(self, parts, *can_wait)
        monkeypatch.setattr(ShardBlobs, "put", put)
        orphans.update(parts)
        c.kill(owner(c))
        await asyncio.sleep(1)

    session = await c.user.open("sleeper", {"seconds": 1e6})
    monkeypatch.setattr(ShardBlobs, "put", put_and_die)
    await session.send(LARGE)
    await reach(lambda: orphans and orphans.isdisjoint(blobs(c)), within_s=SWEPT_S)
    assert [each.value for each in await session.messages()] == [LARGE] and not breaches


@simulated(shards=1)
async def test_a_deposed_host_that_sweeps_late_leaves_its_heirs_blobs(c, monkeypatch):
    monkeypatch.setattr("stoker.host.shards.manager.SWEEP_EVERY_S", 1.0)
    breaches, suspects = await watched(c), ShardBlobs.suspects
    sweeping, late = asyncio.Event(), asyncio.Event()

    async def list_late(self):
        sweeping.set()
        await late.wait()
        return set(blobs(c))

    session = await c.user.open("mirror")
    monkeypatch.setattr(ShardBlobs, "suspects", list_late)
    await sweeping.wait()
    monkeypatch.setattr(ShardBlobs, "suspects", suspects)
    with c.faulty("isolate", "host", [owner(c)]):
        assert await turn(session, LARGE) == LARGE
        late.set()
        await asyncio.sleep(5)
    assert not breaches and not c.counters()["blobs_swept"]


@simulated(shards=1, hosts=1)
async def test_a_sweep_leaves_the_blobs_of_a_commit_whose_fate_is_unknown(c, monkeypatch):
    breaches = await watched(c)
    session = await c.user.open("mirror")
    await asyncio.sleep(COMPACTED_S)
    compactor = c.hosts["host-0"]._owned_shards.managers[0]._compactor
    with monkeypatch.context() as patch:
        patch.setattr(Committer, "_commit", lambda *_: asyncio.sleep(0.05, False))
        sending = asyncio.create_task(session.send(LARGE))
        await reach(lambda: c.counters()["records_spilled"])
        assert await compactor.sweep(lambda _: asyncio.sleep(0)) == 0
        await compactor.collect()
    await sending
    await crash_hosts(c)
    assert (await session.next_event()).value == LARGE and not breaches


@simulated(shards=1, hosts=1)
async def test_a_large_value_is_written_once_and_a_long_session_has_few_blobs(c, monkeypatch):
    written, put = [], ShardBlobs.put

    def counting(self, parts, *can_wait):
        written.extend(map(len, parts.values()))
        return put(self, parts, *can_wait)

    monkeypatch.setattr(ShardBlobs, "put", counting)
    monkeypatch.setattr("stoker.host.shards.manager.COMPACT_EVERY_S", 2.0)
    session = await c.user.open("sleeper", {"seconds": 1e6})
    await session.send(noise(0, 1_000_000))
    await reach(lambda: not stored(c, b"log/"), within_s=COMPACTED_S)
    assert sum(written) < 1.01 * written[0]
    for n in range(40):
        await session.send(noise(n, 1000))
        await asyncio.sleep(5)
        assert len(blobs(c)) <= 18
    assert sum(written) < 4 * written[0]


@simulated(shards=1, hosts=1)
async def test_a_row_stays_small_however_many_large_records_come_at_once(c, monkeypatch):
    monkeypatch.setattr("stoker.host.shards.compaction.NAMES_MAX", 10)
    session = await c.user.open("sleeper", {"seconds": 1e6})
    await asyncio.gather(*(session.send(noise(n, 40_000)) for n in range(30)))
    await reach(lambda: stored(c, b"row/"), within_s=COMPACTED_S)
    assert len(stored(c, b"row/")[0][1]) < 1000


@simulated(shards=8, retention_s=900)
async def test_idle_shards_write_nothing_and_their_sessions_still_expire(c):
    await (await c.user.open("once", {"size": 100_000})).result()
    await asyncio.sleep(COMPACTED_S)
    store, written = c.ledgers[0].store, set()
    apply = store.apply

    def noting(guards, writes, reads=()):
        written.update(it.key.partition(b"/")[0] for it in writes if isinstance(it, Put))
        return apply(guards, writes, reads)

    for _ in range(3):
        await crash_hosts(c)
        await asyncio.sleep(20)
        store.apply = noting
        await asyncio.sleep(200)
        store.apply = apply
    assert not written & {b"head", b"row", b"log", b"holdings"} and stored(c)
    await reach(lambda: not stored(c), within_s=300)


@pytest.fixture
def one_disk(monkeypatch):
    """The simulated ledger and its blobs share a disk, which writes in order at a finite speed."""
    txn, put, free_at = LedgerClient.txn, MemoryBlobs.put, [0.0]

    async def write(size):
        now = asyncio.get_running_loop().time()
        free_at[0] = max(free_at[0], now) + size / 5e6
        await asyncio.sleep(free_at[0] - now)

    async def slow_txn(self, guards, writes, reads=()):
        await write(sum(len(each.value) for each in writes if isinstance(each, Put)))
        return await txn(self, guards, writes, reads)

    async def slow_put(self, blobs):
        await write(sum(map(len, blobs.values())))
        await put(self, blobs)

    monkeypatch.setattr(LedgerClient, "txn", slow_txn)
    monkeypatch.setattr(MemoryBlobs, "put", slow_put)


@simulated(tenants={"noisy": TenantConfig(), "quiet": TenantConfig()})
async def check_a_flood_delays_no_other_tenant(c, size, count, seed=0, slowest_s=0.6):
    """The slowest of ten turns may take `slowest_s`, and the others 0.6 s."""

    async def once(tenant, **args):
        began = asyncio.get_running_loop().time()
        await (await c.user.open("once", args, tenant=tenant)).result()
        return asyncio.get_running_loop().time() - began

    filling = asyncio.gather(*(once("noisy", label=f"{n}", size=size) for n in range(count)))
    took_s = [await once("quiet", seconds=0.2) for _ in range(10)]
    await filling
    assert sorted(took_s)[-2] <= 0.6 and max(took_s) <= slowest_s


@pytest.mark.usefixtures("one_disk")
@pytest.mark.parametrize("seed", range(3))
def test_a_flood_of_large_values_delays_at_most_one_turn_in_ten_of_another_tenant(seed):
    check_a_flood_delays_no_other_tenant(size=2_000_000, count=12, seed=seed, slowest_s=1.1)


async def test_a_backup_keeps_the_blobs_of_a_row_that_cannot_be_decoded(tmp_path):
    await check_shape([ledger := MemoryLedger()], 1)
    await ledger.blobs.put({(name := name_blob(0, "h1.1.1", b"history")): b"history"})
    ledger.apply([], [Put(b"row/0000/s", b"\x04\x01")])
    await backup.back_up([ledger], 1, tmp_path / "backup")
    assert await backup.load(tmp_path / "backup")[1].blobs.get([name]) == [b"history"]


@simulated(hosts=1, shards=1)
async def test_a_large_record_that_comes_while_its_host_stops_raises_nothing(c):
    await turn(await c.user.open("mirror"), "first")
    host = c.hosts["host-0"]
    (state,) = host.shards[0].sessions.values()
    host._group._parent_task.cancel()
    await asyncio.sleep(0)
    assert host._group._aborting and state.shard.owned
    host._rt.handle(Post(state, "late", b'"%b"' % LARGE.encode(), 1))


@simulated(shards=1)
async def test_a_session_that_cannot_be_fetched_prevents_no_others_deletion(c):
    breaches = await watched(c)
    kept, deleted = [await c.user.open("mirror") for _ in range(2)]
    await turn(kept, LARGE)
    with failing("get"):
        await crash_hosts(c)
        await asyncio.wait_for(deleted.delete(), 100)
    await crash_hosts(c)
    await turn(kept, "again")
    with pytest.raises(stoker.NotFound):
        await deleted.status()
    await asyncio.sleep(SWEPT_S)
    assert not breaches


@pytest.mark.parametrize(("age_s", "is_taken_over"), [(0, True), (COMPACTED_S, False)])
@simulated(shards=1)
async def test_a_session_that_cannot_be_fetched_lets_the_log_be_trimmed(
    c, monkeypatch, age_s, is_taken_over
):
    monkeypatch.setattr("stoker.host.shards.recovery.RETRY_S", 5)
    monkeypatch.setattr("stoker.host.shards.manager.SWEEP_EVERY_S", 60)
    breaches = await watched(c)
    large, other = [await c.user.open("mirror") for _ in range(2)]
    await turn(large, LARGE)
    await asyncio.sleep(age_s)
    await turn(large, "small")
    with failing("get"):
        await crash_hosts(c)
        await turn(other, "hello")
        await asyncio.sleep(COMPACTED_S)
        assert not stored(c, b"log/")
        if is_taken_over:
            await crash_hosts(c)
    assert await turn(large, "again") == "again"
    await asyncio.sleep(COMPACTED_S)
    await crash_hosts(c)
    assert (await large.status()).events == 3 and await turn(large, "last") == "last"
    assert not breaches and not stored(c, b"aside/")


@simulated(shards=1)
async def test_a_session_whose_blob_is_lost_can_be_deleted(c):
    await watched(c)
    await turn(session := await c.user.open("mirror"), LARGE)
    with failing("get", BlobMissing):
        await crash_hosts(c)
        await session.delete()
    await asyncio.sleep(SWEPT_S)
    assert not blobs(c) and not await c.user.list()


@pytest.mark.parametrize("too_early", [False, True])
@simulated(shards=1)
async def test_a_deleted_sessions_blob_stays_while_the_log_names_it(c, monkeypatch, too_early):
    """With `too_early` the safeguard is removed, to show that the checker would notice."""
    if too_early:
        collect = ShardBlobs.collect
        monkeypatch.setattr(ShardBlobs, "collect", lambda it, _, wait: collect(it, inf, wait))
    breaches = await watched(c)
    session = await c.user.open("mirror")
    assert await turn(session, LARGE) == LARGE
    await session.delete()
    await reach(lambda: not blobs(c), within_s=COMPACTED_S)
    assert ("lost_blob" in str(breaches)) is too_early, breaches
