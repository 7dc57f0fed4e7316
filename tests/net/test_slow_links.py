"""A large step or result is not sent again while its last copy is still on the way."""

import asyncio
from collections import Counter

import pytest

import stoker
from stoker import sim
from stoker.config import InstanceConfig
from stoker.limits import MIB
from stoker.net.bulk import BETWEEN_NODES
from stoker.net.frames import Outbox, encode
from stoker.protocol.requests import Told
from stoker.sim.network import SimEndpoint
from tests.host.rig import Parrot

CROSSING_S = 20


def test_a_large_message_is_in_transit_until_its_last_frame_is_acknowledged():
    outbox, large = Outbox(window=100), Told(1, bytes(MIB))
    for message in Told(0, b"small"), large:
        outbox.add(encode(message, BETWEEN_NODES))
    assert list(outbox.in_transit()) == [large]
    frames = sum(1 for _ in iter(outbox.take, []))
    outbox.acknowledge(frames - 1)
    assert list(outbox.in_transit()) == [large]
    outbox.acknowledge(1)
    assert not list(outbox.in_transit())


@pytest.fixture
def crossings(monkeypatch):
    """Large messages take long, and small ones overtake them. Counts the large ones by type."""
    counts, carried, send = Counter(), [], SimEndpoint.send

    def slowly(self, address, message):
        weigh = BETWEEN_NODES.get(type(message))
        if not weigh or weigh(message) < MIB:
            return send(self, address, message)
        counts[type(message).__name__] += 1
        carried.append((self, address, message))
        asyncio.get_running_loop().call_later(CROSSING_S, lambda: send(*carried.pop(0)))

    def in_transit(self):
        return [(address, message) for source, address, message in carried if source is self]

    monkeypatch.setattr(SimEndpoint, "send", slowly)
    monkeypatch.setattr(SimEndpoint, "in_transit", in_transit, raising=False)
    return counts


def test_large_calls_cross_a_slow_link_once(crossings):
    app = stoker.App("rig")

    @app.tool
    async def check(text: str, fail: bool) -> str:
        if fail:
            raise ValueError("not valid")
        return text

    @app.agent
    async def job() -> None:
        await check(await check("x" * MIB, False), True)

    async def story():
        config = sim.layout("rig", [[InstanceConfig(name="box")]], shards=2)
        async with sim.SimCluster(config, app, Parrot, 0) as c, asyncio.timeout(200):
            with pytest.raises(stoker.SessionFailed, match="not valid"):
                await (await c.client(timeout_s=60).open("job")).result()

    sim.run(story())
    assert crossings == {"Run": 2, "Done": 1}
