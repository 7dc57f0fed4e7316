"""A host keeps within its memory and its load, with room for what it may inherit."""

import asyncio
from collections import Counter
from itertools import count

import pytest

import stoker
from stoker.errors import Refused
from stoker.host.budget import budget, sharing
from stoker.host.budget.holdings import InUse, weigh
from stoker.host.budget.meter import Meter, Reading
from stoker.host.core.events import MemoryReviewed
from stoker.protocol.gauge import Gauge
from stoker.protocol.sharding import shard_of
from tests.host.rig import crash_hosts, reach, simulated, turn

SIZE, MEMORY = 400_000, 10_000_000


async def begin(c):
    @c.app.tool
    async def fetch() -> str:
        return "x" * SIZE

    @c.app.agent
    async def heavy(seconds: float) -> None:
        """It holds `SIZE` for good, and works for so long at first and after each message."""
        await fetch()
        while True:
            for _ in range(30):  # After a longer sleep, its turn would be over.
                await asyncio.sleep(seconds / 30)
            seconds = await stoker.receive(float)
            stoker.emit(seconds)

    for node in c.config.nodes:
        node.memory_bytes = MEMORY
    await crash_hosts(c)
    await asyncio.sleep(10)
    c.fullest = 0.0

    async def watch():
        while True:
            c.fullest = max(c.fullest, *(each.memory_used / MEMORY for each in gauges(c)))
            await asyncio.sleep(0.5)

    c.watching = asyncio.create_task(watch())


def gauges(c):
    return [host.stats().gauge for host in c.hosts.values()]


async def fill(c, seconds, ids=None, most=60):
    """Open one every two seconds, until five in a row are refused."""
    sessions, refusals = [], 0
    for id in ids or map("s{}".format, count()):
        try:
            sessions.append(await c.user.open("heavy", {"seconds": seconds}, id=id, wait=False))
            refusals = 0
        except Refused as refusal:
            assert "short of memory" in str(refusal)
            refusals += 1
        if refusals == 5 or len(sessions) == most:
            return sessions
        await asyncio.sleep(2)


@simulated(hosts=1, policy="blind")
async def test_resting_sessions_leave_early_and_none_is_refused(c):
    await begin(c)
    sessions = await fill(c, 0.1)
    assert len(sessions) == 60 and 0.5 < c.fullest < budget.PUT_OUT_ALL
    assert await turn(sessions[0], 0.1) == 0.1


@simulated(hosts=1)
async def test_the_replies_that_are_kept_for_viewers_count(c):
    @c.app.agent
    async def child() -> None:
        await c.app.model("model").ask("hello")

    @c.app.agent
    async def parent() -> None:
        await asyncio.gather(*(child() for _ in range(20)))
        await asyncio.sleep(5)

    await c.user.open("parent", stream=True)
    await asyncio.sleep(3)
    shards = [*c.hosts["host-0"]._rt.state.shards.values()]
    (history,) = (it.history for shard in shards for it in shard.sessions.values())
    size, before = (
        sum(len(it.value) for it in history.last_replies.values()),
        await weigh(shards, tuple),
    )
    history.last_replies.clear()
    assert sum(before) - sum(await weigh(shards, tuple)) == size > 0


@simulated(hosts=2, policy="blind", shards=16)
async def test_working_sessions_leave_room_for_a_lost_hosts(c):
    await begin(c)
    sessions = await fill(c, 600)
    assert 0.6 * MEMORY < len(sessions) * SIZE < 0.8 * MEMORY
    await c.fault("kill", "host", ["host-0"], 30)
    assert 0.6 < c.fullest < budget.SPENT
    await asyncio.sleep(700)
    assert len(await fill(c, 0.1, map("later-{}".format, count()), most=5)) == 5
    assert not any("memory" in text for host in c.hosts.values() for text in host.stats().warnings)


@pytest.mark.parametrize("others_return", [False, True])
@simulated(hosts=3, policy="blind", shards=18)
async def test_the_heir_of_two_hosts_keeps_within_its_memory(c, others_return):
    await begin(c)
    sessions = await fill(c, 180)
    assert len(sessions) * SIZE > 1.2 * MEMORY and c.fullest < budget.SPENT
    heir, began = c.hosts["host-2"], asyncio.get_running_loop().time()
    c.kill("host-0")
    c.kill("host-1")
    await asyncio.sleep(30)
    assert len(heir.shards) == 18 and c.counters()["loads_held_for_memory"]
    if others_return:
        c.start("host-0")
        c.start("host-1")
        await asyncio.sleep(30)
        assert sum(len(host._rt.state.working) for host in c.hosts.values()) == len(sessions)
    await reach(lambda: not any(host._rt.state.working for host in c.hosts.values()), 400)
    assert asyncio.get_running_loop().time() - began < (200 if others_return else 400)
    assert [await turn(each, 0.1) for each in sessions] == [0.1] * len(sessions)
    assert c.fullest < 0.9


async def overfill(c):
    await begin(c)
    sessions = await fill(c, 100)
    c.kill("host-0")
    c.kill("host-1")
    await asyncio.sleep(10)
    return sessions


@simulated(hosts=3, policy="blind", shards=18)
async def test_busy_sessions_in_memory_keep_no_others_out(c):
    sessions, turns = await overfill(c), Counter()

    async def keep_busy(session):
        handle = c.client(timeout_s=None).session(session.id)
        while True:
            while (await handle.status()).state == "working":  # noqa: ASYNC110
                await asyncio.sleep(1)
            turns[session] += await turn(handle, 10.0) == 10.0

    tasks = [asyncio.create_task(keep_busy(each)) for each in sessions]
    await asyncio.sleep(220)
    assert not any(task.done() for task in tasks) and c.fullest < 0.95
    assert min(turns[each] for each in sessions) >= 2, sorted(turns.values())
    for task in tasks:
        task.cancel()


@simulated(hosts=3, policy="blind", shards=18)
async def test_a_session_that_waits_for_memory_is_counted_and_can_be_closed(c):
    sessions, heir = await overfill(c), c.hosts["host-2"]
    held = [id for shard in heir._rt.shards.values() for id in shard.backlog.unfetched]
    assert any(f"so {len(held)} of its sessions wait" in text for text in heir.stats().warnings)
    async with asyncio.timeout(2):
        last = next(each for each in reversed(sessions) if any(each.id in id for id in held))
        assert (await last.close()).state == "closed"


@simulated(hosts=1, policy="blind")
async def test_a_crowd_that_wakes_takes_turns_in_memory(c):
    await begin(c)
    sessions = await fill(c, 0.1)
    await asyncio.sleep(200)
    assert await asyncio.gather(*(turn(each, 5.0) for each in sessions)) == [5.0] * 60
    assert c.fullest < 1 and c.counters()["loads_held_for_memory"]


@simulated(hosts=1, policy="blind")
async def test_turns_that_grow_take_turns_and_all_end(c):
    @c.app.tool
    async def piece() -> str:
        await asyncio.sleep(2)
        return "x" * (SIZE // 40)

    @c.app.agent
    async def grows() -> None:
        count = await stoker.receive(int)
        stoker.emit(sum([len(await piece()) for _ in range(count)]))
        await stoker.receive()

    await begin(c)
    sessions = [await c.user.open("grows") for _ in range(36)]
    assert await asyncio.gather(*(turn(each, 40) for each in sessions)) == [SIZE] * 36
    assert budget.SPENT < c.fullest < 1 and c.counters()["rations_given"]


@simulated(hosts=1, policy="blind")
async def test_a_ration_ends_with_its_turn(c):
    @c.app.tool
    async def piece() -> str:
        return "x" * 20_000

    @c.app.agent
    async def napper() -> int:
        await asyncio.sleep(5)
        await piece()
        await asyncio.sleep(40)
        return len(await piece())

    await begin(c)
    session, rt = await c.user.open("napper"), c.hosts["host-0"]._rt
    rt.handle(MemoryReviewed(40_000, is_short=True))
    await asyncio.sleep(20)
    rt.handle(MemoryReviewed(MEMORY, is_short=False))
    async with asyncio.timeout(60):
        assert await session.result() == 20_000


@simulated(hosts=1, policy="blind")
async def test_a_session_that_is_too_large_for_now_keeps_no_other_out(c):
    await begin(c)
    await fill(c, 100, most=13)
    its = c.hosts["host-0"]._rt.budget
    large, small = its.reserve(MEMORY // 2), its.reserve(SIZE)
    await asyncio.sleep(budget.WAIT_S_MAX + 2)
    assert small.done() and not (large.done() or its.is_awaited)
    its.release(small)
    await reach(large.done, 300)


@pytest.mark.parametrize(("bytes_for_each", "size"), [(222, SIZE), (1, MEMORY)])
@simulated(hosts=1, policy="blind")
async def test_a_host_that_is_nearly_empty_lets_a_large_session_wake(c, bytes_for_each, size):
    await begin(c)
    await c.user.open("heavy", {"seconds": 600}, wait=False)
    await asyncio.sleep(3)
    rt = c.hosts["host-0"]._rt
    rt.budget._bytes_for_each = bytes_for_each
    assert rt.budget.reserve(size).done() and rt.budget._loading <= 2 * MEMORY


@simulated(hosts=4, policy="blind", shards=32)
async def test_a_host_with_the_busy_shards_hands_some_on_and_later_asks_for_them(c):
    await begin(c)
    host = c.hosts["host-0"]
    await reach(lambda: len(host.shards) == 8)
    own = {*host.shards}
    ids = (id for id in map("s{}".format, count()) if shard_of(id, 32) in own)
    assert len(await fill(c, 300, ids, most=22)) == 22
    assert len(host.shards) < 8 and c.fullest < budget.SPENT
    await reach(lambda: len(host.shards) == 8, 1000)


@simulated(hosts=1, policy="blind")
async def test_a_host_takes_only_the_sessions_that_its_core_can_carry(c, monkeypatch):
    monkeypatch.setattr("stoker.host.serving.admission.SESSIONS_MIN", 4)
    await begin(c)
    rt, busy_s = c.hosts["host-0"]._rt, 0.0

    class EachSessionTakesATenth:
        async def read(self):
            nonlocal busy_s
            busy_s += len(rt.state.working) / 10
            return Reading(0, 0, 1 << 40, busy_s)

    rt.budget.lag_s = lambda: budget.LAG_S_MIN
    rt.budget._meter, opened = EachSessionTakesATenth(), 0
    for _ in range(20):
        try:
            opened += bool(await c.user.open("once", {"label": "", "seconds": 500}, wait=False))
        except Refused as refusal:
            assert "short of CPU" in str(refusal)
        await asyncio.sleep(3)
    assert opened in (9, 10)


def test_memory_that_sessions_have_left_counts_as_free_until_the_process_grows():
    in_use = InUse(100)
    assert in_use.bytes_for_each(1100, 500) == 2
    assert in_use.bytes_for_each(1100, 100) == 2
    assert in_use.bytes_for_each(600, 100) == 2
    assert in_use.bytes_for_each(700, 100) == 6


def test_a_host_inherits_by_its_weight_from_the_fullest_other():
    others = [(64, Gauge(working_bytes=900, load=0.3)), (32, Gauge(working_bytes=100, load=0.8))]
    assert sharing.inheritance(64, others) == (600, pytest.approx(0.4))


async def test_the_meter_counts_workers():
    child = await asyncio.create_subprocess_exec("sleep", "60")
    try:
        meter = Meter(lambda: {child.pid: 1})
        assert (await meter.read()).free > 0 and meter._known[child.pid][1] > 0
    finally:
        child.kill()
        await child.wait()
