"""Beside other sessions, a fan-out of brief tool calls has few of them in flight."""

import asyncio

import pytest

import stoker
from stoker import sim
from stoker.config import InstanceConfig
from stoker.host.core.calls import STEPS_BEYOND_SLOTS
from tests.host.rig import Parrot

SLOTS = 100


def most_at_once(lengths_s, alone):
    """How many of the last 200 calls, which are all alike, ran at once."""
    app, running, counts = stoker.App("rig"), set(), []

    @app.tool
    async def nap(number: int, seconds: float) -> None:
        running.add(number)
        counts.append(len(running))
        await asyncio.sleep(seconds)
        running.remove(number)

    @app.agent
    async def wide() -> None:
        await asyncio.gather(*(nap(*each) for each in enumerate(lengths_s)))

    @app.agent
    async def other() -> None:
        await nap(-1, 100)

    async def main():
        boxes = [[InstanceConfig(name="box", slots=SLOTS)]]
        config = sim.layout("rig", boxes, shards=1, policy="sticky")
        async with sim.SimCluster(config, app, Parrot, 0) as c, asyncio.timeout(600):
            user = c.client(timeout_s=60)
            if not alone:
                await user.open("other")
            await (await user.open("wide")).result()

    sim.run(main())
    return max(counts[-200:])


def test_brief_calls_go_a_few_at_a_time_beside_another_session():
    assert most_at_once([0.005] * 3000, alone=False) <= STEPS_BEYOND_SLOTS + 1


@pytest.mark.parametrize(
    ("lengths_s", "alone"),
    [([0.005] * 3000, True), ([0.02] * 3000, False), ([0.005] * 2000 + [5.0] * 200, False)],
    ids=["alone", "longer calls", "calls that grow long"],
)
def test_any_other_fan_out_fills_the_pool(lengths_s, alone):
    assert most_at_once(lengths_s, alone) > SLOTS / 2
