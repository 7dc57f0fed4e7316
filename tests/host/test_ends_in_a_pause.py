"""Agents can end while their tenant is paused for space."""

import asyncio

import pytest

import stoker
from tests.host.rig import crash_hosts, noise, reach_state, simulated, stored_bytes, turn
from tests.host.test_held_for_space import add_report, pause_switch
from tests.host.test_ledger_space import QUOTA, TENANTS, limit_ledger, settle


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


@simulated(tenants=TENANTS)
async def test_the_results_of_a_paused_tenant_do_not_overfill_the_ledger(c):
    add_report(c)
    peak, sessions = await limit_ledger(c), {}
    for seed in range(140):
        args = {"way": "return", "seed": seed, "size": QUOTA // 60, "after_s": 20 + seed / 5}
        sessions[seed] = await c.user.open("report", args, tenant="noisy")
    await asyncio.sleep(90)
    assert await turn(await c.user.open("mirror", {}, tenant="quiet"), 1) == 1
    while sessions:
        assert peak[0] < QUOTA
        done = [n for n, each in sessions.items() if (await each.status()).state == "done"]
        assert done
        for seed in done:
            assert await sessions[seed].result() == noise(seed, QUOTA // 60)
            await sessions.pop(seed).delete()
        await settle(c)


@pytest.mark.parametrize("then", ["resume", "take over", "cancel", "close"])
@pytest.mark.parametrize("way", ["return", "restart", "child", "emit"])
@simulated(hosts=1)
async def test_a_large_value_waits_for_room_but_holds_up_no_cancel(c, monkeypatch, way, then):
    @c.app.agent
    async def job(way: str, value: str = "") -> str:
        if way == "child":
            return await job("return")
        await asyncio.sleep(5)
        value = value or noise(0, 400_000)
        if way == "restart":
            stoker.restart("return", value)
        if way == "emit":
            await stoker.emit(value)
        return value

    switch = pause_switch(c, monkeypatch, overdrawn=True)
    session = await c.user.open("job", {"way": way})
    await asyncio.sleep(2)
    switch(True)
    await asyncio.sleep(10)
    if then == "take over":
        await crash_hosts(c)
    await asyncio.sleep(130)
    assert (await session.status()).error.kind == "Paused"
    if then in ("cancel", "close"):
        await getattr(session, then)()
        await reach_state(session, "cancelled" if then == "cancel" else "closed", within_s=35)
    assert stored_bytes(c) < 10_000
    if then in ("resume", "take over"):
        switch(False)
        assert await session.result() == noise(0, 400_000)


@simulated(hosts=1)
async def test_a_clean_up_is_told_of_an_event_that_had_no_room(c, monkeypatch):
    @c.app.agent
    async def wordy() -> None:
        try:
            await stoker.receive()
        finally:
            try:
                await stoker.emit("x" * 300_000)
            except stoker.CallFailed as error:
                stoker.emit(error.kind)

    switch = pause_switch(c, monkeypatch)
    session = await c.user.open("wordy", {})
    await asyncio.sleep(2)
    switch(True)
    await session.cancel()
    assert (await session.next_event()).value == "Paused"
    await reach_state(session, "cancelled", within_s=2)


@simulated(hosts=1)
async def test_a_cancel_in_a_short_pause_loses_no_event(c, monkeypatch):
    add_report(c)
    switch = pause_switch(c, monkeypatch)
    session = await c.user.open("report", {"way": "emit", "seed": 0, "size": 300_000, "after_s": 5})
    await asyncio.sleep(2)
    switch(True)
    await asyncio.sleep(60)
    await session.cancel()
    await asyncio.sleep(20)
    switch(False)
    assert (await session.next_event()).value == noise(0, 300_000)
    await reach_state(session, "cancelled", within_s=2)


@pytest.mark.parametrize("as_child", [False, True])
@simulated(hosts=1)
async def test_the_cancellation_of_an_end_that_waits_outlives_its_host(c, monkeypatch, as_child):
    @c.app.agent
    async def report(as_child: bool) -> str:
        if as_child:
            return await report(False)
        await asyncio.sleep(5)
        return noise(0, 400_000)

    switch = pause_switch(c, monkeypatch, overdrawn=True)
    session = await c.user.open("report", {"as_child": as_child})
    await asyncio.sleep(2)
    switch(True)
    await asyncio.sleep(10)
    await session.cancel()
    await crash_hosts(c)
    await asyncio.sleep(300)
    assert (await session.status()).state == "cancelled"
