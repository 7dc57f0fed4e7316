"""An agent that makes another call on a replay than it made before."""

import asyncio

import pytest

import stoker
from stoker import sim
from stoker.config import InstanceConfig
from tests.host.rig import Parrot, crash_hosts


@pytest.mark.parametrize("seconds", [2.2, 20])
@pytest.mark.parametrize("stateful", [False, True])
def test_a_call_in_flight_is_not_answered_with_the_result_of_another(seconds, stateful):
    app, order = stoker.App("rig"), ["A"]

    @app.tool
    async def refund(order: str) -> str:
        await asyncio.sleep(seconds)
        return f"refunded {order}"

    @app.stateful
    class Till:
        async def refund(self, order: str) -> str:
            return await refund.function(order)

    @app.agent
    async def clerk() -> list[str]:
        return [order[0], await (Till().refund if stateful else refund)(order[0])]

    async def play():
        config = sim.layout("rig", [[InstanceConfig(name="box")]], shards=4)
        async with sim.SimCluster(config, app, Parrot, 0) as c, asyncio.timeout(600):
            session = await c.client(timeout_s=60).open("clerk")
            await asyncio.sleep(2)
            order[0] = "B"
            await crash_hosts(c)
            assert await session.result() == ["B", "refunded B"]

    sim.run(play())
