"""Results that wait on a sandbox for room: how much is kept, and when it is sent."""

import asyncio

import pytest

import stoker
from stoker.limits import MIB
from stoker.protocol.steps import Done, Fetch
from tests.host.rig import crash_hosts, noise, reach, reach_state, simulated, stored_bytes
from tests.host.test_held_for_space import pause_switch
from tests.host.test_ledger_space import TENANTS, limit_ledger, settle

SIZE = 200_000


def results_sent(c, monkeypatch, lose=lambda message: False):
    """Returns the list to which the size of each large result is added as it is sent."""
    sizes, send = [], c.network.send

    def sending(source, address, message):
        if type(message) is Done and message.result.size >= SIZE:
            sizes.append(message.result.size)
        if not lose(message):
            send(source, address, message)

    monkeypatch.setattr(c.network, "send", sending)
    return sizes


async def open_scans(c, sessions, files):
    @c.app.tool
    async def read(size: int) -> str:
        await asyncio.sleep(2)
        c.runs["read"] += 1
        return "x" * size

    @c.app.agent
    async def scan(files: int) -> int:
        await stoker.receive()
        try:
            return sum(map(len, await asyncio.gather(*(read(SIZE) for _ in range(files)))))
        except asyncio.CancelledError:
            stoker.emit(await read(4))
            raise

    await crash_hosts(c)
    await asyncio.sleep(10)
    scans = await asyncio.gather(*(c.user.open("scan", {"files": files}) for _ in range(sessions)))
    await asyncio.gather(*(scan.send("go") for scan in scans))
    await asyncio.sleep(0.5)
    return scans


@simulated(hosts=1)
async def test_a_result_is_sent_again_only_when_its_host_has_room(c, monkeypatch):
    sent, switch = results_sent(c, monkeypatch), pause_switch(c, monkeypatch)
    scans = await open_scans(c, 10, 8)
    switch(True)
    await asyncio.sleep(60)
    assert len(sent) == 80
    switch(False)
    assert [await scan.result() for scan in scans] == [8 * SIZE] * 10
    assert len(sent) == 160 and c.runs["read"] == 80


@simulated(hosts=1)
async def test_a_moment_of_room_fetches_only_a_few_results(c, monkeypatch):
    def pause_again(message):
        if type(message) is Fetch:
            asyncio.get_running_loop().call_soon(switch, True)

    sent, switch = results_sent(c, monkeypatch, pause_again), pause_switch(c, monkeypatch)
    await open_scans(c, 10, 8)
    switch(True)
    await asyncio.sleep(60)
    sent.clear()
    switch(False)
    await asyncio.sleep(60)
    assert 0 < sum(sent) < 4 * MIB + 2 * SIZE


@pytest.mark.parametrize("lost", [[Done], [Done, Fetch], [Done, Done]])
@simulated(hosts=1)
async def test_a_large_result_that_is_lost_is_fetched(c, monkeypatch, lost):
    lost = list(lost)
    results_sent(c, monkeypatch, lambda message: lost[:1] == [type(message)] and lost.pop(0))
    session = await c.user.open("once", {"size": SIZE})
    assert await session.result() == noise("once", SIZE)
    assert not lost and c.runs["began once"] == 1


@pytest.mark.parametrize("bound", ["SESSION", "TENANT"])
@simulated(hosts=1)
async def test_what_a_sandbox_keeps_is_bounded_and_a_clean_up_still_runs(c, monkeypatch, bound):
    monkeypatch.setattr(f"stoker.control.backpressure.{bound}_KEPT_BYTES_MAX", SIZE)
    switch = pause_switch(c, monkeypatch)
    first, *others = await open_scans(c, 3, 40)
    switch(True)
    await asyncio.sleep(60)
    slots = sum(each.slots for each in c.config.instances if each.name.startswith("box"))
    assert c.runs["read"] <= slots * (3 if bound == "SESSION" else 1) < 120
    assert await (await c.user.open("once", {}, tenant="other")).result()
    await first.cancel()
    await reach_state(first, "cancelled", within_s=5)
    assert (await first.next_event()).value == "xxxx"
    switch(False)
    assert [await scan.result() for scan in others] == [40 * SIZE] * 2


@simulated(tenants=TENANTS)
async def test_a_sandbox_drains_while_a_tenant_is_paused(c):
    await limit_ledger(c)
    args = {"size": 500_000, "on_cue": True}  # Or a late opening could find its tenant paused.
    opens = (c.user.open("keeper", args, tenant="noisy") for _ in range(12))
    await asyncio.gather(*(each.send(None) for each in await asyncio.gather(*opens)))
    await settle(c)
    remaining = 0
    for name in "instances-0", "instances-1":
        await c.user.drain(name)
        await asyncio.sleep(120)
        remaining += await c.user.drain(name)
        await c.user.drain(name, undo=True)
    assert not remaining


@pytest.mark.parametrize("case", ["plain", "takeover", "host is full"])
@simulated(hosts=1)
async def test_no_call_runs_again_after_a_drain_in_a_pause(c, monkeypatch, case):
    async def drained():
        return not sum([await c.user.drain(name) for name in nodes])

    nodes, switch = ["instances-0", "instances-1"], pause_switch(c, monkeypatch)
    once = await c.user.open("once", {"seconds": 5, "size": SIZE})
    counter = await c.user.open("counter", {"seconds": 5, "size": SIZE})
    await counter.send(3)
    await asyncio.sleep(2)
    switch(True)
    await asyncio.sleep(10)
    if case == "takeover":
        await crash_hosts(c)
    if case == "host is full":
        with monkeypatch.context() as patch:
            patch.setattr("stoker.host.core.state.HELD_RESULT_BYTES_MAX", 1.5 * SIZE)
            with pytest.raises(TimeoutError):
                await reach(drained, within_s=20)
    await reach(drained, within_s=20)
    await c.fault("kill", "instances", nodes, 0.5)
    for name in nodes:
        await c.user.drain(name, undo=True)
    await asyncio.sleep(10)
    assert stored_bytes(c) < SIZE / 10
    switch(False)
    assert await once.result() == noise("once", SIZE) and c.runs["began once"] == 1
    await counter.send(4)
    assert [(await counter.next_event()).value for _ in "12"] == [3, 7]
    assert not c.counters()["resent"]
    assert not c.hosts["host-0"]._rt.state.held_result_bytes
