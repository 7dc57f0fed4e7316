"""A call is answered only by a server of the pool that it names."""

import asyncio
from collections import Counter

import msgspec
import pytest

import stoker
from stoker import sim
from stoker.config import InstanceConfig
from stoker.host.core.dispatch import Dispatch
from stoker.policy.base import BaseDispatcher, Parts
from stoker.policy.baselines import STICKY
from tests.host.rig import Parrot, turn


class NamesItsPool(Parrot):
    async def complete(self, completion):
        result = await super().complete(completion)
        reply = {"role": "assistant", "content": self.config.pool}
        return msgspec.structs.replace(result, value=msgspec.json.encode(reply))


def make_app():
    app = stoker.App("pools")
    large, small = app.model("large"), app.model("small")

    @app.agent
    async def talk() -> None:
        chat = large.chat()
        while True:
            stoker.emit(await chat.ask(await stoker.receive(str)))

    @app.agent
    async def both() -> list[str]:
        return [await large.ask("x"), await small.ask("x")]

    return app


def layout(*pools):
    servers = [[InstanceConfig(name=f"gpu-{n}", pool=pool)] for n, pool in enumerate(pools)]
    return sim.layout("pools", servers, shards=4)


@pytest.mark.parametrize("policy", [None, STICKY], ids=["default", "sticky"])
def test_a_chat_leaves_a_server_that_is_given_to_another_pool(policy):
    async def play():
        config = layout("large", "large")
        async with sim.SimCluster(config, make_app(), NamesItsPool, policy=policy) as c:
            user = c.client(timeout_s=60)
            sessions = [await user.open("talk") for _ in range(8)]
            await asyncio.gather(*(turn(session, "one") for session in sessions))
            c.config = layout("small", "large")
            node = next(node.name for node in c.config.nodes if node.instances)
            c.kill(node)
            c.start(node)
            await asyncio.sleep(5)
            return Counter(await asyncio.gather(*(turn(session, "two") for session in sessions)))

    assert sim.run(play()) == {"large": 8}


class KeepsItsFirstServer(BaseDispatcher):
    def place(self, step, now):
        step.agent.turn.notes = step.agent.turn.notes or super().place(step, now)
        return step.agent.turn.notes


def test_no_policy_can_give_a_call_to_another_pool():
    async def play():
        config, policy = layout("large", "small"), Parts(KeepsItsFirstServer)
        async with sim.SimCluster(config, make_app(), NamesItsPool, policy=policy) as c:
            session = await c.client(timeout_s=60).open("both")
            await asyncio.sleep(30)
            return bytes((await session.status()).result)

    assert sim.run(play()) == b'["large","small"]'


def test_a_server_turns_away_a_host_that_takes_it_for_one_of_another_pool(monkeypatch):
    """As one does that has yet to read the new membership."""
    place, tries = Dispatch.place, []

    def stale(dispatch, step):
        tries.append(step.pool)
        return dispatch._servers["gpu-0"] if len(tries) <= 2 else place(dispatch, step)

    async def play():
        async with sim.SimCluster(layout("large", "small"), make_app(), NamesItsPool) as c:
            await asyncio.sleep(5)
            monkeypatch.setattr(Dispatch, "place", stale)
            session = await c.client(timeout_s=60).open("both")
            await asyncio.sleep(30)
            return bytes((await session.status()).result)

    assert sim.run(play()) == b'["large","small"]'
    assert tries == ["large", "small", "small"]
