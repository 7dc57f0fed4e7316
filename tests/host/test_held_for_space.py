"""What a pause for space holds back, and how it is let go."""

import asyncio

import pytest

import stoker
from stoker.host.shards.space import SpaceMonitor
from tests.host.rig import crash_hosts, noise, reach_state, simulated
from tests.host.test_ledger_space import QUOTA, TENANTS, limit_ledger, settle, warnings

LARGE = 300_000


def add_report(c):
    """An agent that sleeps, and then stores one value in the way that it is told."""

    @c.app.agent
    async def part(seed: int, size: int, after_s: float) -> str:
        await asyncio.sleep(after_s)
        return noise(seed, size)

    @c.app.agent
    async def report(way: str, seed: int, size: int, after_s: float, kept: str = "") -> str:
        if kept:
            return str(len(kept))
        if way == "child":
            return str(len(await part(seed, size, after_s)))
        await asyncio.sleep(after_s)
        value = noise(seed, size)
        if way == "restart":
            stoker.restart(way, seed, size, after_s, value)
        elif way == "emit":
            await stoker.emit(value)
        return value if way == "return" else str(size)


def pause_switch(c, monkeypatch):
    reasons = {}

    def review(monitor):
        monitor._on_paused(dict(reasons))

    def switch(on):
        reasons.clear()
        reasons.update({"default": "full"} if on else {})
        for host in c.hosts.values():
            review(host._space)

    monkeypatch.setattr(SpaceMonitor, "_review", review)
    return switch


async def paused_report(c, monkeypatch, way, size):
    add_report(c)
    switch = pause_switch(c, monkeypatch)
    session = await c.user.open("report", {"way": way, "seed": 0, "size": size, "after_s": 5})
    await asyncio.sleep(1)
    switch(True)
    await asyncio.sleep(10)
    return session, switch


async def is_held(session):
    status = await session.status()
    return status.state == "working" and status.error.kind == "Paused"


@pytest.mark.parametrize("way", ["emit", "return"])
@pytest.mark.parametrize("gap_s", [0, 0.2])
@simulated(tenants=TENANTS)
async def test_a_tenant_stays_within_its_share_through_pauses_and_loses_nothing(c, way, gap_s):
    add_report(c)
    peak, size, sessions = await limit_ledger(c), QUOTA // 60, {}
    for n in range(140):
        args = {"way": way, "seed": n, "size": size, "after_s": 20 + n * gap_s}
        sessions[n] = await c.user.open("report", args, tenant="noisy")
    await asyncio.sleep(60)
    assert "has filled its share" in warnings(c)
    await crash_hosts(c)
    await settle(c)
    while sessions:
        assert peak[0] < QUOTA
        done = [n for n, each in sessions.items() if (await each.status()).state == "done"]
        assert done
        for n in done[:25]:
            session = sessions.pop(n)
            value = (await session.next_event()).value if way == "emit" else await session.result()
            assert value == noise(n, size)
            await session.delete()
        await settle(c)


@pytest.mark.parametrize("way", ["return", "restart", "child"])
@pytest.mark.parametrize("crash", [False, True])
@simulated()
async def test_a_large_end_waits_for_the_pause_to_end(c, monkeypatch, way, crash):
    session, switch = await paused_report(c, monkeypatch, way, LARGE)
    if crash:
        await crash_hosts(c)
    await asyncio.sleep(200)
    assert await is_held(session) and c.ledgers[0].store.used_bytes < LARGE / 4
    switch(False)
    value = noise(0, LARGE)
    assert await session.result() == (value if way == "return" else str(len(value)))


@pytest.mark.parametrize("way", ["return", "restart", "child"])
@simulated()
async def test_a_small_end_does_not_wait(c, monkeypatch, way):
    session, _ = await paused_report(c, monkeypatch, way, 1000)
    assert (await session.status()).state == "done"


@pytest.mark.parametrize("way", ["return", "restart", "child"])
@pytest.mark.parametrize("how", ["cancel", "close", "delete"])
@pytest.mark.parametrize("crash", [False, True])
@simulated()
async def test_a_session_whose_end_waits_can_be_ended(c, monkeypatch, way, how, crash):
    session, _ = await paused_report(c, monkeypatch, way, LARGE)
    assert await is_held(session)
    if crash:
        await crash_hosts(c)
    await getattr(session, how)()
    if how == "delete":
        with pytest.raises(stoker.NotFound):
            await session.status()
    else:
        await reach_state(session, "cancelled" if how == "cancel" else "closed")
    assert c.ledgers[0].store.used_bytes < LARGE / 4


@simulated()
async def test_a_result_that_answers_a_cancellation_is_kept(c, monkeypatch):
    @c.app.agent
    async def partial() -> str:
        try:
            await asyncio.sleep(1000)
        except asyncio.CancelledError:
            return noise(0, LARGE)
        return ""

    switch = pause_switch(c, monkeypatch)
    session = await c.user.open("partial", {})
    await asyncio.sleep(1)
    switch(True)
    await session.cancel()
    await crash_hosts(c)
    await asyncio.sleep(10)
    assert await is_held(session)
    switch(False)
    assert await session.result() == noise(0, LARGE)


@simulated()
async def test_the_results_of_many_children_all_come_after_a_pause(c, monkeypatch):
    @c.app.agent
    async def piece(seed: int) -> str:
        await asyncio.sleep(5)
        return noise(seed, LARGE)

    @c.app.agent
    async def whole() -> bool:
        pieces = await asyncio.gather(*(piece(n) for n in range(20)))
        return pieces == [noise(n, LARGE) for n in range(20)]

    switch = pause_switch(c, monkeypatch)
    session = await c.user.open("whole", {})
    await asyncio.sleep(1)
    switch(True)
    await asyncio.sleep(10)
    assert await is_held(session) and c.ledgers[0].store.used_bytes < LARGE / 4
    switch(False)
    assert await session.result() is True


@simulated(tenants=TENANTS)
async def test_a_host_that_is_slow_to_learn_of_a_pause_stores_nothing_meanwhile(c, monkeypatch):
    add_report(c)
    await limit_ledger(c)
    for n in range(140):
        args = {"way": "return", "seed": n, "size": QUOTA // 60, "after_s": 20}
        await c.user.open("report", args, tenant="noisy")
    await asyncio.sleep(60)
    read = SpaceMonitor._read_health

    async def slowly(monitor, position):
        await asyncio.sleep(2.5)  # as when a member does not answer
        await read(monitor, position)

    monkeypatch.setattr(SpaceMonitor, "_read_health", slowly)
    await crash_hosts(c)
    await settle(c)
    assert c.ledgers[0].store.used_bytes < 0.8 * QUOTA
