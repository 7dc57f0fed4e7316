"""The store's rules, one at a time, on simulated members."""

import asyncio
from contextlib import ExitStack
from functools import wraps

import pytest

from stoker import sim
from stoker.blobs import quorum
from stoker.blobs.interface import KEEP_S, BlobMissing, BlobsFull, BlobsUnavailable
from stoker.blobs.messages import BlobAnswer, Delete, DescribeBlobs
from stoker.blobs.server import COMPARE_EVERY_S, SCRUB_EVERY_S
from stoker.blobs.store import Store
from stoker.sim.disk import SimDisk
from tests.blobs.trial import Rig


def simulated(test):
    return wraps(test)(lambda **arguments: sim.run(test(**arguments)))


async def stored(rig, *sizes):
    store, blobs = rig.client().blobs, {}
    for size in sizes:
        blobs |= rig.blob(size)
    await store.put(blobs)
    await asyncio.sleep(1)
    return store, blobs


@simulated
async def test_a_slow_member_delays_no_write_and_one_read_and_holds_bounded_memory(monkeypatch):
    monkeypatch.setattr(quorum, "LAG_BYTES_MAX", 1 << 20)
    rig, now = Rig(), asyncio.get_running_loop().time
    store, blobs = await stored(rig, 100)
    for member in rig.members:
        member.slow_s, began = 1e6, now()
        for _ in range(100):
            await store.put(rig.blob())
            assert await store.get([*blobs]) == [*blobs.values()]
        assert now() - began < 0.5 and len(store._attempts) < 20
        member.slow_s = 0
        await asyncio.sleep(6)


@simulated
async def test_a_deleted_blob_stays_for_a_while_and_for_as_long_as_it_is_pinned():
    store, blobs = await stored(rig := Rig(), 100)
    await store.delete([*blobs])
    assert await store.list(["0/"]) == [] and (await store.space()).used_bytes == 0
    for _ in range(4):
        await asyncio.sleep(KEEP_S - 1)
        assert await store.get([*blobs]) == [*blobs.values()]
        await store.pin()
    await asyncio.sleep(KEEP_S + 10)
    assert not any(list(member.disk.scan()) for member in rig.members)
    with pytest.raises(BlobMissing):
        await store.get([*blobs])


@simulated
async def test_a_deletion_that_a_member_missed_is_listed_again_and_not_copied_back():
    store, blobs = await stored(rig := Rig(), 100)
    with rig.members[0].stopped():
        await store.delete([*blobs])
        await store.close()  # or it would repeat the deletion
    await asyncio.sleep(600)
    assert [len(member.store) for member in rig.members] == [1, 0, 0]
    assert await store.list(["0/"]) == [*blobs]


@simulated
async def test_the_deletions_that_a_restart_takes_back_are_made_again():
    store, blobs = await stored(rig := Rig(), 100, 200, 300)
    early, late, kept = blobs
    await store.delete([early])
    await asyncio.sleep(KEEP_S - 10)
    with rig.members[0].stopped():
        await asyncio.sleep(40)
    assert len(rig.members[0].store) == 3
    await store.delete([late])
    await asyncio.sleep(30)
    assert [member.store.names() for member in rig.members] == [[kept]] * 3


@simulated
async def test_a_deletion_that_was_prepared_before_a_restart_is_refused():
    _, blobs = await stored(rig := Rig(), 100)
    state = (await (member := rig.members[0]).server.answer(DescribeBlobs())).state
    with member.stopped():
        pass
    assert "restarted" in (await member.server.answer(Delete([*blobs], state.incarnation))).error
    assert member.store.names() == [*blobs]


@pytest.mark.parametrize("returns", [False, True])
@simulated
async def test_a_checked_deletion_spares_what_is_put_again_after_the_check(returns):
    store, blobs = await stored(Rig(), 100)

    async def check():
        await store.put(blobs if returns else {})
        await asyncio.sleep(1)

    await store.delete([*blobs], check)
    await asyncio.sleep(1)
    assert await store.list(["0/"]) == [*blobs] * returns


@pytest.mark.parametrize("after_s", [1, KEEP_S + 10])
@simulated
async def test_a_member_copies_a_cleared_blob_that_has_returned_to_the_others(after_s):
    store, blobs = await stored(rig := Rig(), 100)
    await store.delete([*blobs], lambda: asyncio.sleep(0))
    await asyncio.sleep(after_s)
    for member in rig.members[1:]:
        member.store.write(blobs)
    await asyncio.sleep(2 * COMPARE_EVERY_S)
    assert rig.members[0].store.names() == [*blobs]


@simulated
async def test_bytes_that_are_spoiled_on_the_way_are_no_answer():
    store, blobs = await stored(rig := Rig(), 100)

    async def spoiled(request):
        return BlobAnswer(blobs=dict.fromkeys(blobs, bytes(100)))

    for member in rig.members[:2]:
        member.server.answer = spoiled
    assert await store.get([*blobs]) == [*blobs.values()]
    rig.members[2].server.answer = spoiled
    with pytest.raises(BlobsUnavailable):
        await store.get([*blobs])


@simulated
async def test_rot_that_nobody_reads_is_mended_within_a_day(monkeypatch):
    monkeypatch.setattr("stoker.blobs.server.COMPARE_EVERY_S", 3600)
    _, blobs = await stored(rig := Rig(), *[100] * 10)
    (disk := rig.members[0].disk).corrupt(rig.rng)
    await asyncio.sleep(SCRUB_EVERY_S + COMPARE_EVERY_S)
    assert {name: disk.read(name) for name in disk.scan()} == blobs


@simulated
async def test_an_empty_member_copies_a_listing_of_many_pages(monkeypatch):
    monkeypatch.setattr("stoker.blobs.index._PAGE_NAMES", 7)
    store, blobs = await stored(rig := Rig(), *[10] * 300)
    with (member := rig.members[0]).stopped():
        member.disk = SimDisk()
    await store.await_copies()
    assert sorted(member.disk.scan()) == sorted(blobs)


@simulated
async def test_room_and_copies_are_judged_by_the_majority():
    rig = Rig()
    rig.members[0].disk.full = True
    store, _ = await stored(rig, 100)
    assert (await store.space()).quota_bytes > 10**9
    with rig.members[2].stopped(), pytest.raises(BlobsUnavailable, match="0, ledger-2 cannot copy"):
        await store.await_copies()
    rig.members[1].disk.full = True
    assert await store.space() == (100, 100)
    with pytest.raises(BlobsFull):
        await store.put(rig.blob())


@pytest.mark.parametrize(("least", "reserve", "fitting"), [(0, 200, 8), (0, 900, 5), (700, 900, 3)])
@simulated
async def test_blobs_leave_the_reserve_or_half_and_deleted_ones_give_way(
    monkeypatch, least, reserve, fitting
):
    monkeypatch.setattr("stoker.blobs.store.FREE_BYTES_MIN", least)
    rig, disk = Rig(), SimDisk()
    disk.free_bytes = lambda: 1000 - sum(len(disk.read(path)) for path in disk.scan())
    store = Store(disk, reserve)
    for _ in range(fitting):
        store.write(rig.blob())
    with pytest.raises(OSError, match="kept for the ledger"):
        store.write(rig.blob())
    oldest, newer, *_ = store.names()
    store.delete([oldest], 1.0)
    store.delete([newer], 2.0)
    store.write(rig.blob())
    assert list(store.read([oldest, newer])) == [newer]


@pytest.mark.parametrize(("members", "away", "caught_up"), [(3, 1, 0), (5, 1, 1), (5, 2, 0)])
@simulated
async def test_a_member_is_not_caught_up_while_those_away_may_have_the_last_copy(
    members, away, caught_up
):
    first, *others = (rig := Rig(members=members)).members
    store = rig.client().blobs
    with ExitStack() as stops:
        with first.stopped():
            for member in others[:away]:
                stops.enter_context(member.stopped())
        await asyncio.sleep(30)
    assert (await store.members())[first.name].caught_up == caught_up
    await store.await_copies()
    assert (await store.members())[first.name].caught_up


@simulated
async def test_a_file_that_is_put_back_on_a_running_member_spreads_once_it_is_read():
    store, blobs = await stored(rig := Rig(), 100)
    ((name, data),) = blobs.items()
    for member in rig.members:
        member.disk.remove(name)
    with pytest.raises(BlobMissing):
        await store.get([name])
    rig.members[0].disk.write(name, data)
    assert await store.get([name]) == [data]
    await store.await_copies()
    assert [member.disk.read(name) for member in rig.members] == [data] * 3


@simulated
async def test_a_write_that_frees_room_may_take_a_quarter_of_the_reserve(monkeypatch):
    monkeypatch.setattr("stoker.blobs.store.FREE_BYTES_MIN", 1000)
    monkeypatch.setattr(SimDisk, "free_bytes", lambda it: 1000 - sum(map(it.size, it.scan())))
    store = (rig := Rig()).client().blobs
    with pytest.raises(BlobsFull):
        await store.put(rig.blob(200))
    await store.put(rig.blob(200), use_reserve=True)
    await asyncio.sleep(1)
    with pytest.raises(BlobsFull):
        await store.put(rig.blob(200), use_reserve=True)


@simulated
async def test_a_member_that_lags_deletes_once_it_has_caught_up():
    store, blobs = await stored(rig := Rig(), 100)
    (laggard := rig.members[0]).lags = True
    await store.delete([*blobs])
    await asyncio.sleep(60)
    assert laggard.store.names() == [*blobs]
    laggard.lags = False
    await asyncio.sleep(20)
    assert not rig.ledger.disks.names()
