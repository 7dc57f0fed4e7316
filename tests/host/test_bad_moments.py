"""Requests that come at an awkward moment of a session's life."""

import asyncio
from functools import partial

import pytest

import stoker
from stoker.config import SANDBOX_POOL
from stoker.host.execution.interface import FeedAgent, StartAgent, StopAgent
from stoker.host.serving.service import SessionService
from stoker.host.shards.manager import ShardManager
from stoker.host.shards.space import SpaceMonitor
from stoker.host.storage.committer import Committer
from stoker.protocol import requests as rq
from tests.host.rig import crash_hosts, reach, reach_state, simulated, stored, turn


def pause_everyone(c, monkeypatch):
    def review(monitor):
        monitor._on_paused({"default": "full"})

    monkeypatch.setattr(SpaceMonitor, "_review", review)
    for host in c.hosts.values():
        review(host._space)


async def unanswered(*_):
    """In place of a commit."""
    await asyncio.sleep(0.05)
    return False


@simulated()
async def test_a_paused_session_that_has_an_event_to_emit_can_be_cancelled(c, monkeypatch):
    @c.app.agent
    async def ticker() -> None:
        while True:
            await asyncio.sleep(1)
            stoker.emit("tick")

    await crash_hosts(c)
    session = await c.user.open("ticker", {})
    pause_everyone(c, monkeypatch)
    await asyncio.sleep(10)
    assert (await session.status()).events <= 1
    await session.cancel()
    await reach_state(session, "cancelled")


@simulated()
async def test_a_paused_session_cleans_up_on_the_next_owner_too(c, monkeypatch):
    @c.app.tool
    async def sweep() -> None:
        c.runs["sweep"] += 1
        await asyncio.sleep(20)

    @c.app.agent
    async def neat() -> None:
        try:
            await stoker.receive()
        finally:
            await sweep()
            stoker.emit("swept")

    await crash_hosts(c)
    session = await c.user.open("neat", {})
    pause_everyone(c, monkeypatch)
    await session.cancel()
    await reach(lambda: c.runs["sweep"])
    await crash_hosts(c)
    await reach_state(session, "cancelled")
    assert (await session.status()).events == 1


@simulated(hosts=1)
async def test_a_message_waits_for_an_agent_that_is_restarting(c, monkeypatch):
    session = await c.user.open("talker", {"shed": True})
    held, (host,) = [], c.hosts.values()
    monkeypatch.setitem(host._rt._performers, StartAgent, held.append)
    await turn(session, "one")
    await reach(lambda: held)
    sending = asyncio.create_task(host.ask(rq.Send(session.id, None, "m", b'"two"')))
    await asyncio.sleep(0.5)
    host._rt.executor.start(held.pop())
    async with asyncio.timeout(0.5):
        await sending
    assert (await session.next_event()).value == "2:two@1"


@simulated(hosts=1)
async def test_a_session_that_is_evicted_and_read_again_meanwhile_is_still_deleted(c, monkeypatch):
    session = await c.user.open("once", {})
    await session.result()
    (host,) = c.hosts.values()
    delete = SessionService._delete

    async def late(service, manager, ended):
        await reach(lambda: ended.id in manager.shard.rows, within_s=300)
        await manager.load(ended.id)
        await delete(service, manager, ended)

    monkeypatch.setattr(SessionService, "_delete", late)
    await host.ask(rq.Close(session.id, None, delete=True))
    assert not stored(c, b"row/")


@simulated(hosts=1, shards=1)
async def test_a_sleeper_that_is_read_while_its_shard_is_taken_over_wakes_on_time(c, monkeypatch):
    sleepers = [await c.user.open("sleeper", {"seconds": 600}) for _ in range(2)]
    await asyncio.sleep(560)
    monkeypatch.setattr("stoker.host.shards.manager.SLICE_ROWS", 1)
    monkeypatch.setattr(ShardManager, "_breathe", lambda *_, **__: asyncio.sleep(3))
    await crash_hosts(c)
    await asyncio.gather(*(sleeper.timeline() for sleeper in sleepers))
    assert all(slept_s < 601 for slept_s in [await sleeper.result() for sleeper in sleepers])


async def cancel_during_a_replay_that_parks(c, monkeypatch, as_child, crash):
    @c.app.tool
    async def echo(mood: int) -> int:
        return mood

    @c.app.agent
    async def moody(delegate: bool) -> None:
        await (moody(False) if delegate else echo(c.runs["mood"]))
        await asyncio.sleep(1e5)

    await crash_hosts(c)
    session = await c.user.open("moody", {"delegate": as_child})
    await reach_state(session, "waiting")
    await asyncio.sleep(200)
    assert c.counters()["sessions_evicted"]
    c.runs["mood"] = 1
    held, performers = [], c.hosts["host-0"]._rt._performers

    def slowly(perform, order):
        if order.task.start.agent == ("0.0" if as_child else "0"):
            held.append(partial(perform, order))
        else:
            perform(order)

    with monkeypatch.context() as patch:
        for kind in (StartAgent, FeedAgent, StopAgent):
            patch.setitem(performers, kind, partial(slowly, performers[kind]))
        assert (await session.cancel()).state == "working" and held
        if crash:
            await crash_hosts(c)
    for order in () if crash else held:
        order()
    return session


@pytest.mark.parametrize("crash", [False, True])
@pytest.mark.parametrize("as_child", [False, True])
@simulated(hosts=1)
async def test_one_cancel_is_enough_if_a_slow_replay_then_parks(c, monkeypatch, as_child, crash):
    session = await cancel_during_a_replay_that_parks(c, monkeypatch, as_child, crash)
    await reach_state(session, "cancelled")


@pytest.mark.parametrize("first", ["call", "sleep"])
@simulated(hosts=1)
async def test_a_clean_up_that_follows_a_slow_replay_outlasts_a_bad_deploy(c, monkeypatch, first):
    @c.app.tool
    async def sweep(mood: int, seconds: float) -> None:
        c.runs[f"sweep {seconds:.0f}"] += 1
        await asyncio.sleep(seconds)

    @c.app.agent
    async def neat() -> None:
        try:
            await sweep(c.runs["mood"], 0)
            await asyncio.sleep(1e5)
        finally:
            await (sweep(0, 100) if first == "call" else asyncio.sleep(100))
            await sweep(0, 1)

    await crash_hosts(c)
    session = await c.user.open("neat", {})
    await asyncio.sleep(200)
    held, runtime = [], c.hosts["host-0"]._rt

    def slowly(perform, order):
        held.append(partial(perform, order))

    with monkeypatch.context() as patch:
        for kind in (StartAgent, FeedAgent):
            patch.setitem(runtime._performers, kind, partial(slowly, runtime._performers[kind]))
        assert (await session.cancel()).state == "working" and held

    with monkeypatch.context() as patch:
        patch.setattr(Committer, "_commit", unanswered)
        for order in held:
            order()
        await asyncio.sleep(0.5)
        assert not c.runs["sweep 100"], "the next host would take it that no clean-up had begun"
    await asyncio.sleep(1)
    assert c.runs["sweep 100"] == (first == "call")
    c.runs["mood"] = 1
    await crash_hosts(c)
    await reach_state(session, "parked")
    c.runs["mood"] = 0
    await session.resume()
    await asyncio.sleep(200)
    assert (await session.status()).state == "cancelled" and c.runs["sweep 1"] == 1


@simulated(hosts=1)
async def test_a_paused_session_with_large_results_in_hand_can_be_cancelled(c, monkeypatch):
    @c.app.tool
    async def make(size: int, seconds: float) -> str:
        await asyncio.sleep(seconds)
        return "x" * size

    @c.app.stateful
    class Score:
        count: int = 0

        async def add(self, size: int) -> str:
            await asyncio.sleep(11)
            self.count += 1
            return str(self.count) * size

    @c.app.agent
    async def greedy() -> None:
        score = Score()
        try:
            await asyncio.gather(make(1_100_000, 10), make(300_000, 11), score.add(300_000))
        finally:
            stoker.emit(await score.add(1))

    await crash_hosts(c)
    session = await c.user.open("greedy", {})
    await asyncio.sleep(5)
    with monkeypatch.context() as patch:
        patch.setattr(Committer, "_commit", unanswered)
        await reach(lambda: c.counters()["records_withheld"] == 2)
        pause_everyone(c, monkeypatch)
    await session.cancel()
    await reach_state(session, "cancelled")
    assert (await session.next_event()).value == "1"


@simulated(hosts=1)
async def test_a_paused_session_can_be_cancelled_though_tied_work_has_a_large_result(
    c, monkeypatch
):
    @c.app.tool
    async def make(size: int, seconds: float) -> str:
        await asyncio.sleep(seconds)
        return "x" * size

    @c.app.agent
    async def greedy() -> None:
        large = asyncio.gather(make(1_100_000, 10), make(300_000, 11))
        try:
            await asyncio.sleep(1e5)
        finally:
            await make(1, 0)
            large.cancel()

    await crash_hosts(c)
    session = await c.user.open("greedy", {})
    await asyncio.sleep(5)
    with monkeypatch.context() as patch:
        patch.setattr(Committer, "_commit", unanswered)
        await reach(lambda: c.counters()["records_withheld"] == 1)
        pause_everyone(c, monkeypatch)
    await session.cancel()
    await asyncio.sleep(60)
    assert (await session.status()).state == "cancelled"


@simulated(hosts=1)
async def test_a_clean_up_s_result_passes_large_values_and_events_keep_their_order(c, monkeypatch):
    @c.app.tool
    async def make(size: int) -> str:
        await asyncio.sleep(10)
        c.runs[size] += 1
        return "x" * size

    @c.app.agent
    async def greedy() -> None:
        try:
            await asyncio.sleep(10)
            for size in sizes:
                stoker.emit("x" * size)
            await stoker.receive()
        finally:
            await make(1)
            await make(2)

    sizes = [1_100_000, 300_000, 1]
    await crash_hosts(c)
    session = await c.user.open("greedy", {})
    commit = Committer._commit

    def stalling(*args):
        return (unanswered if c.counters()["records_withheld"] else commit)(*args)

    with monkeypatch.context() as pause:
        with monkeypatch.context() as patch:
            patch.setattr(Committer, "_commit", stalling)
            await reach(lambda: c.counters()["records_withheld"] == 2)
            pause_everyone(c, pause)
        await session.cancel()
        await reach(lambda: c.runs[2])
    c.hosts["host-0"]._space._on_paused({})
    assert [len((await session.next_event()).value) for _ in sizes] == sizes
    await reach_state(session, "cancelled")


@pytest.mark.parametrize("settled", [0, 1])
@simulated(hosts=1)
async def test_a_session_that_parks_part_way_through_its_clean_up_can_finish_it(c, settled):
    @c.app.tool
    async def sweep(mood: int, seconds: float) -> None:
        c.runs["sweep"] += 1
        await asyncio.sleep(seconds)

    @c.app.agent
    async def neat() -> None:
        try:
            if not settled:
                await sweep(c.runs["mood"], 0)
            await (stoker.receive() if settled else asyncio.sleep(1e5))
        finally:
            if settled:
                await sweep(c.runs["mood"], 0)
            await sweep(0, 20)

    await crash_hosts(c)
    session = await c.user.open("neat", {})
    await reach_state(session, "waiting")
    await session.cancel()
    await reach(lambda: c.runs["sweep"] == 2)
    c.runs["mood"] = 1
    await crash_hosts(c)
    await reach_state(session, "parked")
    c.runs["mood"] = 0
    await session.resume()
    await reach_state(session, "cancelled")


@simulated(hosts=1)
async def test_a_paused_session_cleans_up_with_more_calls_than_its_pool_takes(c, monkeypatch):
    monkeypatch.setattr("stoker.host.core.calls.STEPS_BEYOND_SLOTS", 0)

    @c.app.tool
    async def sweep(number: int) -> None:
        c.runs["sweep"] += 1

    @c.app.agent
    async def neat(width: int) -> None:
        try:
            await stoker.receive()
        finally:
            await asyncio.gather(*map(sweep, range(width)))

    await crash_hosts(c)
    await reach(lambda: c.hosts["host-0"]._rt.fleet.slots[SANDBOX_POOL])
    width = c.hosts["host-0"]._rt.fleet.slots[SANDBOX_POOL] + 5
    session = await c.user.open("neat", {"width": width})
    pause_everyone(c, monkeypatch)
    await session.cancel()
    await reach_state(session, "cancelled")
    assert c.runs["sweep"] == width


@pytest.mark.parametrize("seconds", [3, 60], ids=["finished", "running"])
@simulated(hosts=1)
async def test_a_paused_session_s_steps_survive_a_takeover(c, monkeypatch, seconds):
    @c.app.tool
    async def pay() -> None:
        c.runs["pay"] += 1
        await asyncio.sleep(seconds)

    @c.app.agent
    async def payer() -> None:
        await pay()

    await crash_hosts(c)
    session = await c.user.open("payer", {})
    await reach(lambda: c.runs["pay"])
    with monkeypatch.context() as patch:
        pause_everyone(c, patch)
        start = SpaceMonitor.__init__

        def start_paused(monitor, *args, **options):
            start(monitor, *args, **options)
            asyncio.get_running_loop().call_soon(monitor._review)

        patch.setattr(SpaceMonitor, "__init__", start_paused)
        await crash_hosts(c)
        await asyncio.sleep(30)
    for host in c.hosts.values():
        host._space._on_paused({})
    await reach_state(session, "done")
    assert c.runs["pay"] == 1
