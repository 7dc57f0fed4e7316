"""The rounds of `Sync` on a host with so many steps that it asks seldom and reads in slices."""

import asyncio

import pytest

from tests.host.rig import crash_hosts, reach, simulated

WIDTH = 12


@pytest.fixture(autouse=True)
def crowded(monkeypatch):
    monkeypatch.setattr("stoker.host.shards.reconciler.STEPS_A_SYNC", 1)
    monkeypatch.setattr("stoker.host.shards.reconciler.SLICE_KEYS", 1)
    monkeypatch.setattr("stoker.host.shards.reconciler.SLICE_GAP_S", 0.2)


def answers():
    return [f"{n}@1" for n in range(WIDTH)]


@simulated()
async def test_long_steps_run_once_and_no_node_is_taken_for_lost(c):
    session = await c.user.open("fan", {"width": WIDTH, "seconds": 60})
    await asyncio.sleep(20)
    assert not c.counters()["instances_lost"]
    await crash_hosts(c)
    assert await session.result() == answers()
    assert [c.runs[f"began {n}"] for n in range(WIDTH)] == [1] * WIDTH


@simulated()
async def test_steps_that_never_arrived_are_sent_again(c):
    await (await c.user.open("once")).result()
    send = c.network.send

    def lossy(source, address, message):
        if type(message).__name__ != "Run" or message.tries > 1:
            send(source, address, message)

    c.network.send = lossy
    session = await c.user.open("fan", {"width": WIDTH})
    await reach(lambda: c.counters()["resent"] == WIDTH, within_s=13)
    assert await session.result() == answers()
