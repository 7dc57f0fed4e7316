"""A node that is busy is not taken for lost."""

import asyncio
from collections import Counter
from types import SimpleNamespace

from stoker import sim
from stoker.config import InstanceConfig
from tests.host.rig import Parrot, make_app


def test_a_node_of_many_instances_reports_while_its_loop_turns_slowly(monkeypatch):
    slow = SimpleNamespace(**vars(asyncio) | {"sleep": lambda s: asyncio.sleep(s + 0.1)})
    models = [InstanceConfig(name=f"model-{n}", pool="model") for n in range(133)]

    async def play():
        config = sim.layout("busy", [models], hosts=1, shards=1)
        async with sim.SimCluster(config, make_app(Counter()), Parrot, 0) as c:
            await asyncio.sleep(5)
            monkeypatch.setattr("stoker.control.node.asyncio", slow)
            await asyncio.sleep(10)
            return c.counters()["instances_lost"]

    assert sim.run(play()) == 0
