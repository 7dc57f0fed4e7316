"""Requests that come at an awkward moment of a session's life."""

import asyncio

import stoker
from stoker.host.execution.interface import StartAgent
from stoker.host.serving.service import Service
from stoker.host.shards.space import SpaceMonitor
from stoker.host.shards.steward import Steward
from stoker.protocol import requests as rq
from tests.host.rig import crash_hosts, reach, reach_state, simulated, stored, turn


def pause_everyone(c, monkeypatch):
    def review(monitor):
        monitor._on_paused({"default": "full"})

    monkeypatch.setattr(SpaceMonitor, "_review", review)
    for host in c.hosts.values():
        review(host._space)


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
    delete = Service._delete

    async def late(service, steward, ended):
        await reach(lambda: ended.id in steward.shard.rows, within_s=300)
        await steward.load(ended.id)
        await delete(service, steward, ended)

    monkeypatch.setattr(Service, "_delete", late)
    await host.ask(rq.Close(session.id, None, delete=True))
    assert not stored(c, b"row/")


@simulated(hosts=1, shards=1)
async def test_a_sleeper_that_is_read_while_its_shard_is_taken_over_wakes_on_time(c, monkeypatch):
    sleepers = [await c.user.open("sleeper", {"seconds": 600}) for _ in range(2)]
    await asyncio.sleep(560)
    monkeypatch.setattr("stoker.host.shards.steward.SLICE_ROWS", 1)
    monkeypatch.setattr(Steward, "_breathe", lambda *_, **__: asyncio.sleep(3))
    await crash_hosts(c)
    await asyncio.gather(*(sleeper.timeline() for sleeper in sleepers))
    assert all(slept_s < 601 for slept_s in [await sleeper.result() for sleeper in sleepers])
