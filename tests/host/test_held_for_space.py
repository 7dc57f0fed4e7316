"""What a pause for space holds back, and how it is let go."""

import asyncio

import pytest

import stoker
from stoker.host.shards.space import SpaceMonitor
from stoker.host.storage.records import HOLDINGS
from stoker.ledger.interface import Put
from tests.host.rig import crash_hosts, noise, simulated, stored, turn
from tests.host.test_ledger_space import QUOTA, TENANTS, limit_ledger, settle, used, warnings


def add_report(c):
    """An agent that sleeps, and then stores one value in the way that it is told."""

    @c.app.agent
    async def report(way: str, seed: int, size: int, after_s: float) -> str:
        await asyncio.sleep(after_s)
        value = noise(seed, size)
        if way == "emit":
            await stoker.emit(value)
        return value if way == "return" else str(size)


def pause_switch(c, monkeypatch, overdrawn=False):
    reasons = {}

    def review(monitor):
        monitor._on_paused(dict(reasons), frozenset(reasons if overdrawn else ()))

    def switch(on):
        reasons.clear()
        reasons.update({"default": "full"} if on else {})
        for host in c.hosts.values():
            review(host._space)

    monkeypatch.setattr(SpaceMonitor, "_review", review)
    return switch


@pytest.mark.parametrize("gap_s", [0, 0.2])
@simulated(tenants=TENANTS)
async def test_a_tenant_stays_within_its_share_through_pauses_and_loses_nothing(c, gap_s):
    add_report(c)
    peak, size, sessions = await limit_ledger(c), QUOTA // 60, {}
    for n in range(140):
        args = {"way": "emit", "seed": n, "size": size, "after_s": 20 + n * gap_s}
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
            assert (await session.next_event()).value == noise(n, size)
            await session.delete()
        await settle(c)


@simulated(tenants=TENANTS)
async def test_a_host_that_is_slow_to_learn_of_a_pause_stores_nothing_meanwhile(c, monkeypatch):
    add_report(c)
    await limit_ledger(c)
    for n in range(140):
        args = {"way": "emit", "seed": n, "size": QUOTA // 60, "after_s": 20}
        await c.user.open("report", args, tenant="noisy")
    await asyncio.sleep(60)
    read = SpaceMonitor._read_health

    async def slowly(monitor):
        await asyncio.sleep(2.5)  # as when a member does not answer
        await read(monitor)

    monkeypatch.setattr(SpaceMonitor, "_read_health", slowly)
    await crash_hosts(c)
    await settle(c)
    assert used(c) < 0.8 * QUOTA


@simulated(hosts=1)
async def test_an_adopted_method_runs_again_if_its_binding_ends_in_a_pause(c, monkeypatch):
    switch = pause_switch(c, monkeypatch)
    session = await c.user.open("counter", {"seconds": 5})
    await session.send(1)
    await asyncio.sleep(2)
    switch(True)
    await crash_hosts(c)
    await asyncio.sleep(15)
    await c.fault("kill", "instances", ["instances-0", "instances-1"], 0.5)
    await asyncio.sleep(30)
    switch(False)
    assert (await session.next_event()).value == 1


@pytest.mark.parametrize("value", [b"\x02\x01", b"\xff", b""])
@simulated(hosts=1)
async def test_a_host_does_without_a_usage_that_it_cannot_decode(c, value):
    session = await c.user.open("mirror")
    c.kill("host-0")
    await asyncio.sleep(1)
    c.ledgers[0].store.apply([], [Put(HOLDINGS + b"gone", value)])
    c.start("host-0")
    assert await turn(session, 2) == 2
    await asyncio.sleep(10)
    assert len(stored(c, HOLDINGS)) == 1 and stored(c, HOLDINGS)[0][1] != value
