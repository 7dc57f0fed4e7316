"""A step whose result asks the host to park: nothing commits, and only a resume runs it again."""

import asyncio

import pytest

import stoker
from stoker.control.controller import Controller
from stoker.host.core.agents import Agents
from stoker.protocol.outcomes import Retry
from tests.host.rig import crash_hosts, reach, reach_state, simulated
from tests.host.test_adoption import earlier_release

REASON = "mend the code"


@pytest.fixture(autouse=True)
def failures_ask_to_park(monkeypatch):
    on_finished = Controller.on_finished

    def asking(self, run, result, now):
        if REASON.encode() in result.value:
            result.retry = Retry.PARK
        on_finished(self, run, result, now)

    monkeypatch.setattr(Controller, "on_finished", asking)


async def deploy(c):
    async def body() -> None:
        c.runs["tries"] += 1
        await asyncio.sleep(1)
        if not c.runs["mended"]:
            raise ValueError(REASON)

    @c.app.tool(retries=3)
    async def flawed() -> int:
        await body()
        return 3

    @c.app.stateful
    class Till:
        total: int = 0

        async def add(self, n: int) -> int:
            self.total += n
            if n > 1:
                await body()
            return self.total

    @c.app.agent
    async def job(where: str) -> int:
        try:
            if where == "method":
                await (till := Till()).add(1)
                return await till.add(2)
            return await (job("tool") if where == "child" else flawed())
        except Exception:
            return -1

    @c.app.agent
    async def cleans_up() -> None:
        try:
            await stoker.receive()
        finally:
            await stoker.emit(await flawed())

    await crash_hosts(c)


@pytest.mark.parametrize("where", ["tool", "method", "child"])
@pytest.mark.parametrize("crash", ["never", "before the result", "while parked", "after resuming"])
@simulated(hosts=1)
async def test_it_parks_until_a_resume_runs_the_step_again(c, where, crash):
    await deploy(c)
    session = await c.user.open("job", {"where": where})
    if crash == "before the result":
        await reach(lambda: c.runs["tries"])
        await asyncio.sleep(0.8)
        await crash_hosts(c)
    for tries in 1, 2:
        await reach_state(session, "parked")
        await asyncio.sleep(300)
        if crash == "while parked":
            await crash_hosts(c)
            await asyncio.sleep(30)
        status = await session.status()
        assert (status.state, c.runs["tries"]) == ("parked", tries)
        assert REASON in status.error.message
        assert ("Till.add" if where == "method" else "flawed") in status.error.message
        c.runs["mended"] = tries - 1
        await session.resume()
    if crash == "after resuming":
        await crash_hosts(c)
    assert await session.result() == 3


@simulated(hosts=1)
async def test_a_refused_clean_up_is_not_cut_short(c):
    await deploy(c)
    session = await c.user.open("cleans_up")
    await session.cancel()
    await reach_state(session, "parked")
    c.runs["mended"] = 1
    await session.resume()
    assert (await session.next_event()).value == 3
    await reach_state(session, "cancelled")


@simulated(hosts=1)
async def test_a_refusal_in_an_old_session_s_replay_spares_no_child_its_check(c, monkeypatch):
    @c.app.tool
    async def slow(seconds: float) -> None:
        await asyncio.sleep(seconds)
        if not c.runs["mended"]:
            raise ValueError(REASON)

    async def numbers():
        yield 1

    @c.app.agent
    async def descend(depth: int) -> None:
        if depth:
            return await descend(depth - 1)
        unfinished = numbers()
        await anext(unfinished)
        await slow(500)

    @c.app.agent
    async def job() -> None:
        child = descend(1)
        await slow(10.5)
        await child

    await crash_hosts(c)
    with earlier_release():
        session = await c.user.open("job")
        await asyncio.sleep(10)
    launch = Agents.launch

    def children_are_late(self, session, tree):
        if tree.unlaunched[0].caller is None or c.runs["mended"]:
            launch(self, session, tree)

    monkeypatch.setattr(Agents, "launch", children_are_late)
    await crash_hosts(c)
    for reason in REASON, "when Stoker was upgraded":
        await reach_state(session, "parked")
        assert reason in (await session.status()).error.message
        c.runs["mended"] = 1
        await session.resume()
    await session.result()
