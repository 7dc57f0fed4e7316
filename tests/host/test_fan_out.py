"""A session has a bounded number of steps in flight and of bytes on the way to the ledger."""

import asyncio

import pytest

import stoker
from stoker import sim
from stoker.config import InstanceConfig
from stoker.host.core.machine import HostCore
from tests.host.rig import Parrot, crash_hosts, noise, reach, reach_state

SLOTS, BEYOND, WIDTH = 4, 3, 60


@pytest.fixture(autouse=True)
def peaks(monkeypatch):
    """The most steps in a host's table, and the most uncommitted bytes of a session."""
    monkeypatch.setattr("stoker.host.core.calls.STEPS_BEYOND_SLOTS", BEYOND)
    monkeypatch.setattr("stoker.host.core.proposals.UNSETTLED_BYTES_MAX", 10_000)
    seen, handle = {"steps": 0, "bytes": 0}, HostCore.handle

    def watching(core, *event):
        handle(core, *event)
        seen["steps"] = max(seen["steps"], len(core.state.steps))
        sizes = (session.unsettled_bytes for session in core.state.working.values())
        seen["bytes"] = max(seen["bytes"], max(sizes, default=0))

    monkeypatch.setattr(HostCore, "handle", watching)
    return seen


def play(test):
    app, began = stoker.App("rig"), []

    @app.tool
    async def nap(n: int) -> int:
        began.append(n)
        await asyncio.sleep(3)
        return n

    @app.agent
    async def wide(first: int = 0, width: int = WIDTH) -> list[int]:
        return await asyncio.gather(*(nap(first + n) for n in range(width)))

    @app.agent
    async def deep() -> list[int]:
        parts = await asyncio.gather(*(wide(n, 10) for n in range(0, WIDTH, 10)))
        return [n for part in parts for n in part]

    @app.agent
    async def picky() -> list[int]:
        calls = [nap(n) for n in range(WIDTH)]
        await asyncio.sleep(1)
        for call in calls[1::2]:
            call.cancel()
        return await asyncio.gather(*calls[::2])

    @app.agent
    async def loud() -> None:
        for n in range(WIDTH):
            stoker.emit(noise(n, 4000 * (n % 3)))

    async def main():
        config = sim.layout("rig", [[InstanceConfig(name="box", slots=SLOTS)]], shards=2)
        async with sim.SimCluster(config, app, Parrot, 0) as c, asyncio.timeout(600):
            await test(c, c.client(timeout_s=60), began)

    sim.run(main())


@pytest.mark.parametrize("crash", [False, True])
@pytest.mark.parametrize("agent", ["wide", "deep"])
def test_a_fan_out_keeps_the_pool_full_and_runs_each_call_once(peaks, agent, crash):
    async def test(c, user, began):
        session = await user.open(agent)
        await asyncio.sleep(1)
        assert (await session.status()).pending == WIDTH and len(began) == SLOTS
        if crash:
            await asyncio.sleep(10)
            await crash_hosts(c)
        assert await session.result() == sorted(began) == list(range(WIDTH))

    play(test)
    assert peaks["steps"] >= SLOTS + BEYOND and peaks["steps"] <= (1 + crash) * (SLOTS + BEYOND)


def test_held_calls_that_are_cancelled_never_run():
    async def test(c, user, began):
        assert await (await user.open("picky")).result() == list(range(0, WIDTH, 2))
        assert not any(n % 2 for n in began[SLOTS:])

    play(test)


@pytest.mark.parametrize("ending", ["cancel", "close"])
def test_a_fan_out_can_be_ended_while_most_of_it_is_held(ending):
    async def test(c, user, began):
        session = await user.open("deep")
        await reach(lambda: len(began) == SLOTS)
        await getattr(session, ending)()
        await reach_state(session, "cancelled" if ending == "cancel" else "closed", within_s=2)
        await asyncio.sleep(20)
        assert len(began) <= SLOTS + BEYOND

    play(test)


def test_events_that_must_wait_for_room_keep_their_order(peaks):
    async def test(c, user, began):
        events = [event.value async for event in (await user.open("loud")).events()]
        assert events == [noise(n, 4000 * (n % 3)) for n in range(WIDTH)]

    play(test)
    assert 10_000 <= peaks["bytes"] < 20_000
