"""Compaction, eviction, waking and expiry, and values larger than a transaction."""

import asyncio

import pytest

import stoker
from stoker.limits import MIB
from tests.host.rig import (
    crash_hosts,
    noise,
    reach,
    reach_state,
    simulated,
    stored,
    stored_bytes,
    turn,
)


async def evicted(c, count=1):
    await reach(lambda: c.counters()["sessions_evicted"] >= count, within_s=300)


@simulated()
async def test_an_idle_session_leaves_memory_and_wakes_with_its_chat(c):
    s = await c.user.open("talker", {})
    for n in range(3):
        assert await turn(s, str(n)) == f"{2 + 2 * n}:{n}@1"
        await evicted(c, n + 1)
        assert not stored(c, b"log/")
    assert c.counters()["sessions_loaded"] == 3 - 1 and c.runs["began 0"] == 1


@simulated()
async def test_a_follower_does_not_keep_an_idle_session_in_memory(c):
    s = await c.user.open("mirror", {})
    following = asyncio.create_task(s.next_event())
    await evicted(c)
    await s.send("wake")
    assert (await following).value == "wake"


@simulated()
async def test_an_idle_session_gives_up_its_sandbox_and_keeps_its_state(c):
    s = await c.user.open("counter", {})
    assert [await turn(s, n) for n in (1, 2)] == [1, 3]
    await evicted(c)
    assert not stored(c, b"binding/")
    await crash_hosts(c)
    assert await turn(s, 4) == 7


@pytest.mark.parametrize("crash_after_s", [None, 1, 200])
@simulated()
async def test_a_timer_rings_on_time_through_eviction_and_takeover(c, crash_after_s):
    s = await c.user.open("sleeper", {"seconds": 400})
    if crash_after_s:
        await asyncio.sleep(crash_after_s)
        await crash_hosts(c)
    await reach(lambda: c.runs["ended awake"], within_s=401)
    assert 400 <= await s.result() < 401


@simulated()
async def test_a_timer_that_fell_due_with_no_host_rings_when_one_returns(c):
    s = await c.user.open("sleeper", {"seconds": 200})
    await evicted(c)
    await c.fault("kill", "host", list(c.hosts), 200)
    await reach(lambda: c.runs["ended awake"], within_s=5)
    assert await s.result() > 200


@simulated(retention_s=30)
async def test_the_ledger_stays_flat_under_steady_load_and_then_empties(c):
    sizes = []
    for _ in range(600):
        await c.user.open("once", {"size": 2000})
        await asyncio.sleep(1)
        sizes.append(stored_bytes(c))
    assert max(sizes[400:]) < 1.3 * max(sizes[:300])
    await reach(lambda: not stored(c), within_s=300)


@simulated()
async def test_old_snapshots_do_not_pile_up(c):
    s = await c.user.open("counter", {"size": 100_000})
    for n in range(100):
        assert await turn(s, 1) == n + 1
        await asyncio.sleep(3)
    await evicted(c)
    assert stored_bytes(c) < 500_000
    assert await turn(s, 1) == 101


@simulated(retention_s=100, idle_expiry_s=300)
async def test_an_abandoned_session_expires_and_its_id_can_be_used_again(c):
    s = await c.user.open("mirror", {}, id="s")
    await turn(s, "old")
    await asyncio.sleep(290)
    assert (await s.status()).state == "waiting"
    await reach(lambda: c.counters()["sessions_expired"], within_s=600)
    with pytest.raises(stoker.NotFound):
        await s.status()
    s = await c.user.open("talker", {}, id="s")
    await crash_hosts(c)
    await s.send("new")
    event = await s.next_event()
    assert (event.seq, event.value) == (1, "2:new@1")


@simulated(retention_s=100, idle_expiry_s=300)
async def test_a_session_that_is_polled_still_expires(c):
    s = await c.user.open("mirror", {})
    for _ in range(25):
        await asyncio.sleep(20)
        if (await s.status()).state == "closed":
            return
    pytest.fail("it never expired")


@simulated(retention_s=100, idle_expiry_s=300)
async def test_a_parked_session_is_kept_until_someone_closes_it(c):
    s = await c.user.open("fickle", {})
    await reach_state(s, "waiting")
    c.runs["mood"] += 1
    await crash_hosts(c)
    await reach_state(s, "parked")
    await asyncio.sleep(900)
    assert (await s.status()).state == "parked"
    await s.close()
    await reach(lambda: not stored(c), within_s=300)


@simulated()
async def test_values_of_several_megabytes_survive_the_log_and_the_chunks(c):
    s, big = await c.user.open("mirror", {}), noise("message", 5 * MIB)
    assert await turn(s, big) == big
    result = await c.user.open("once", {"size": 7 * MIB})
    state = await c.user.open("counter", {"size": 3 * MIB})
    assert await turn(state, 1) == 1
    for total in (2, 3):
        await crash_hosts(c)
        assert await result.result() == noise("once", 7 * MIB)
        assert (await c.user.session(s.id).next_event()).value == big
        assert await turn(state, 1) == total
        await asyncio.sleep(200)


@pytest.mark.parametrize("crash_after_ms", [2, 10, 20, 40])
@simulated()
async def test_a_host_that_dies_inside_a_large_commit_delivers_it_once(c, crash_after_ms):
    s, big = await c.user.open("mirror", {}), noise("message", 4 * MIB)
    sending = asyncio.create_task(s.send(big))
    await asyncio.sleep(crash_after_ms / 1000)
    await crash_hosts(c)
    await sending
    await s.send("next")
    assert [(await s.next_event()).value for _ in range(2)] == [big, "next"]
