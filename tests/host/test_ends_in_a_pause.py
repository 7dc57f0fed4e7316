"""Agents can end while their tenant is paused for space."""

import asyncio

import pytest

import stoker
from tests.host.rig import noise, simulated
from tests.host.test_held_for_space import pause_switch
from tests.host.test_ledger_space import QUOTA, limit_ledger


@pytest.mark.parametrize("way", ["return", "restart", "child", "helper"])
@simulated()
async def test_a_pause_ends_as_the_jobs_that_filled_the_ledger_end(c, way):
    size = 6000
    await limit_ledger(c)

    @c.app.tool
    async def fetch(seed: int) -> str:
        return noise(seed, QUOTA // 40)

    @c.app.agent
    async def helper(seed: int) -> str:
        await asyncio.sleep(40)
        return noise(seed, size)

    @c.app.agent
    async def job(seed: int, way: str, summary: str = "") -> str:
        if summary:
            return "ok"
        if way == "child":
            return (await job(seed, "return"))[:10]
        await asyncio.sleep(5 + seed / 3)
        writing = helper(seed) if way == "helper" else None
        page = await fetch(seed)
        if writing is not None:  # Its own end frees nothing, but its caller's waits for it.
            return (await writing)[:10]
        await asyncio.sleep(40)
        if way == "restart":
            stoker.restart(seed, way, page[:size])
        return page[:size]

    sessions = [await c.user.open("job", {"seed": n, "way": way}) for n in range(85)]
    await asyncio.sleep(200)
    assert {(await each.status()).state for each in sessions} == {"done"}


@simulated()
async def test_a_small_clean_up_runs_after_children_have_ended_in_a_pause(c, monkeypatch):
    @c.app.agent
    async def part(after_s: float) -> str:
        await asyncio.sleep(after_s)
        return "x" * 5000

    @c.app.agent
    async def planner() -> None:
        try:
            await asyncio.gather(part(9999), *(part(5) for _ in range(99)))
        finally:
            await stoker.emit("x" * 20_000)

    switch = pause_switch(c, monkeypatch)
    session = await c.user.open("planner", {})
    await asyncio.sleep(2)
    switch(True)
    await asyncio.sleep(10)
    await session.cancel()
    await asyncio.sleep(60)
    assert (await session.status()).state == "cancelled"


@simulated()
async def test_a_child_that_ends_in_time_during_a_pause_does_not_time_out(c, monkeypatch):
    @c.app.agent
    async def part() -> str:
        await asyncio.sleep(5)
        return "x" * 5000

    @c.app.agent
    async def planner() -> int:
        try:
            return len(await asyncio.wait_for(part(), 15))
        except TimeoutError:
            return 0

    switch = pause_switch(c, monkeypatch)
    session = await c.user.open("planner", {})
    await asyncio.sleep(2)
    switch(True)
    await asyncio.sleep(25)
    switch(False)
    assert await session.result() == 5000
