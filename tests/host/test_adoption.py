"""A session that an earlier release left in mid-work goes on unasked only if it is plain."""

import asyncio
from contextlib import contextmanager
from unittest.mock import patch

import pytest

import stoker
from stoker.host.execution.local import LocalExecutor
from tests.host.rig import crash_hosts, reach_state, simulated


@contextmanager
def earlier_release():
    with (
        patch("stoker.host.serving.service.LOOP_RULES", 3),
        patch("stoker.host.core.upgrades.needs_adoption", lambda _: False),
    ):
        yield


async def deploy(c):
    @c.app.tool
    async def step(label: str, seconds: float = 0) -> str:
        c.runs[label] += 1
        await asyncio.sleep(seconds)
        return label

    async def labels():
        yield "first"

    @c.app.agent
    async def job(plain: bool, rests: bool = False, delegates: bool = False) -> str:
        if delegates:
            return await job(plain, rests)
        unfinished = labels()
        if not plain:
            await anext(unfinished)
        await (asyncio.sleep(200) if rests else step("first", 200))
        return await step("second", 100)

    @c.app.agent
    async def deployer() -> None:
        async def background() -> None:
            await step("build", 10)
            await step("deploy")

        task = asyncio.create_task(background())
        try:
            await stoker.receive()
        finally:
            await stoker.emit(step("clean up", 100))
            del task

    await crash_hosts(c)


@pytest.mark.parametrize("delegates", [False, True])
@pytest.mark.parametrize(
    ("plain", "rests", "stopped_s", "parks"),
    [(True, False, 100, 0), (False, True, 100, 0), (False, True, 1, 1), (False, False, 100, 1)],
    ids=["plain", "at rest", "at rest with newer records", "in mid-work"],
)
@simulated(hosts=1)
async def test_an_old_session_parks_at_most_once(c, plain, rests, stopped_s, parks, delegates):
    await deploy(c)
    with earlier_release():
        session = await c.user.open("job", {"plain": plain, "rests": rests, "delegates": delegates})
        await asyncio.sleep(stopped_s)
    await crash_hosts(c)
    if parks:
        await reach_state(session, "parked")
        await crash_hosts(c)
        await asyncio.sleep(300)
        assert "when Stoker was upgraded" in (await session.status()).error.message
        assert not c.runs["second"]
        await session.resume()
    for _ in range(5):
        await asyncio.sleep(70)
        await crash_hosts(c)
    assert await session.result() == "second"
    assert c.counters()["parked"] == parks


@simulated(hosts=1)
async def test_background_work_in_an_old_clean_up_waits_for_one_resume(c):
    await deploy(c)
    with earlier_release():
        session = await c.user.open("deployer")
    await crash_hosts(c)
    await session.cancel()
    await reach_state(session, "parked")
    await crash_hosts(c)
    await asyncio.sleep(200)
    assert "deploy" in (await session.status()).error.message and not c.runs["deploy"]
    await session.resume()
    await asyncio.sleep(20)
    await crash_hosts(c)
    assert (await session.next_event()).value == "clean up"
    await reach_state(session, "cancelled")
    assert (c.runs["deploy"], c.counters()["parked"]) == (1, 1)


@simulated(hosts=1)
async def test_no_call_starts_before_a_sibling_has_parked_the_session(c, monkeypatch):
    await deploy(c)
    start, upgrades = LocalExecutor.start, []

    @c.app.tool
    async def charge() -> None:
        c.runs["charge"] += 1
        await asyncio.sleep(5)

    @c.app.agent
    async def child() -> None:
        await anext(unfinished := labels())
        await asyncio.sleep(20)
        del unfinished

    @c.app.agent
    async def parent() -> None:
        sibling = child()
        await asyncio.sleep(2)
        await asyncio.gather(sibling, charge())

    async def labels():
        yield "first"

    def start_child_late(self, order):
        is_late = upgrades and order.task.start.name == "child"
        asyncio.get_running_loop().call_later(3 if is_late else 0, start, self, order)

    monkeypatch.setattr(LocalExecutor, "start", start_child_late)
    await crash_hosts(c)
    with earlier_release():
        session = await c.user.open("parent")
        await asyncio.sleep(1)
    upgrades.append(True)
    await c.fault("kill", "host", ["host-0"], 3)
    await reach_state(session, "parked")
    await asyncio.sleep(300)
    assert not c.runs["charge"]
    await session.resume()
    await session.result()
    assert c.runs["charge"] == 1
