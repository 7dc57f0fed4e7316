"""Sessions that park because an agent blocks: their timers after a resume, and their end."""

import asyncio
import time

import pytest

import stoker
from tests.host.rig import crash_hosts, reach, reach_state, simulated


@pytest.fixture(autouse=True)
def impatient_watchdog(monkeypatch):
    monkeypatch.setattr("stoker.workflow.replay.watchdog.BLOCKING_S_MAX", 0.5)


def block_unless_fixed(c):
    if not c.runs["fixed"]:
        c.runs["blocked"] += 1
        time.sleep(600)


@pytest.mark.parametrize("where", ["first step", "later step", "child", "caller"])
@pytest.mark.parametrize("trouble", ["none", "crashes", "a fix that fails"])
@simulated(hosts=1)
async def test_time_spent_parked_is_not_taken_off_new_timers(c, where, trouble):
    @c.app.tool
    async def pause(seconds: float) -> None:
        await asyncio.sleep(seconds)

    @c.app.agent
    async def timed(flawed: bool) -> float:
        if flawed:
            block_unless_fixed(c)
        async with asyncio.timeout(40):
            await pause(1)
        await asyncio.sleep(50)
        return 1.0

    @c.app.agent
    async def job() -> float:
        if where != "first step":
            await pause(1)
        if where != "child":
            block_unless_fixed(c)
        return await (
            timed(where == "child") if where in ("child", "caller") else timed.function(False)
        )

    await crash_hosts(c)
    session = await c.user.open("job", {})
    await reach_state(session, "parked")
    await asyncio.sleep(300)
    if trouble == "a fix that fails":
        await session.resume()
        await reach(lambda: c.runs["blocked"] == 2)
        await reach_state(session, "parked")
        await asyncio.sleep(300)
    if trouble == "crashes":
        await crash_hosts(c)
    c.runs["fixed"] = 1
    began = asyncio.get_running_loop().time()
    await asyncio.gather(session.resume(), session.send("at the same moment"))
    if trouble == "crashes":
        await asyncio.sleep(10)
        await crash_hosts(c)
    assert await session.result() == 1
    assert 51 <= asyncio.get_running_loop().time() - began < 55


@simulated(hosts=1)
async def test_a_sleep_that_began_before_a_bad_deploy_ends_on_time(c):
    @c.app.agent
    async def dozer() -> None:
        await asyncio.sleep(1)
        block_unless_fixed(c)
        await asyncio.sleep(1000)

    c.runs["fixed"] = 1
    await crash_hosts(c)
    began = asyncio.get_running_loop().time()
    session = await c.user.open("dozer", {})
    await asyncio.sleep(300)
    c.runs["fixed"] = 0
    await session.send("wakes it")
    await reach_state(session, "parked")
    c.runs["fixed"] = 1
    await session.resume()
    await session.result()
    assert asyncio.get_running_loop().time() - began == pytest.approx(1001, abs=3)


@pytest.mark.parametrize("in_child", [False, True])
@simulated(hosts=1)
async def test_a_cancelled_session_whose_clean_up_blocks_ends(c, in_child):
    @c.app.agent
    async def messy(delegate: bool) -> None:
        if delegate:
            await messy(False)
        try:
            await asyncio.sleep(1e5)
        finally:
            await stoker.emit("cleaning up")
            block_unless_fixed(c)

    await crash_hosts(c)
    session = await c.user.open("messy", {"delegate": in_child})
    await reach_state(session, "waiting")
    await session.cancel()
    await reach_state(session, "cancelled")
    assert c.runs["blocked"] == 1
