"""A pool's calls and chats go to its own servers, and do not wait for a removed one."""

import asyncio
from contextlib import ExitStack

import pytest

import stoker
from stoker import sim
from stoker.config import InstanceConfig
from stoker.policy.base import BaseDispatcher, BaseScheduler, Parts
from stoker.policy.interface import Advising
from stoker.protocol import requests as rq
from stoker.protocol.outcomes import Retry, failed
from stoker.protocol.signals import Advice
from tests.host.rig import Parrot, turn


def make_app():
    app = stoker.App("pools")
    large, small = app.model("large"), app.model("small")

    @app.agent
    async def talk() -> None:
        chat = large.chat()
        while True:
            stoker.emit(await chat.ask(await stoker.receive(str)))

    @app.agent
    async def brief() -> str:
        return await small.ask("x")

    return app


def layout(*pools):
    servers = [[InstanceConfig(name=pool, pool=pool)] for pool in pools]
    return sim.layout("pools", servers, shards=4)


def test_a_removed_pool_is_warned_of_and_its_calls_fail_once_its_node_is_forgotten():
    async def play():
        async with sim.SimCluster(layout("large", "small"), make_app(), Parrot) as c:
            await (await c.client(timeout_s=60).open("brief")).result()
            with pytest.raises(stoker.Conflict, match="still running"):
                await c.hosts["host-0"].ask(rq.Forget(c.config.nodes[-1].name))
            c.kill(removed := c.config.nodes.pop().name)
            for name in list(c.hosts):
                c.kill(name)
                c.start(name)
            session = await c.client(timeout_s=60).open("brief")
            await asyncio.sleep(60)
            host = c.hosts["host-0"]
            (warning,) = host.stats().warnings
            assert "small" in warning and f"stoker forget {removed}" in warning
            assert (await session.status()).state == "working"
            await host.ask(rq.Forget(removed))
            await asyncio.sleep(5)
            assert "NoSuchPool" in str((await session.status()).error)
            assert not host.stats().warnings
            assert await turn(await c.client(timeout_s=60).open("talk"), "hello")

    sim.run(play())


@pytest.mark.parametrize("why", ["its server is down", "the host is cut off from it"])
def test_forgetting_a_node_that_still_runs_fails_no_call(why):
    class Restarting(Parrot):
        unresponsive = answering = False

        async def describe(self):
            return None if down else await super().describe()

        async def complete(self, completion):
            refusal = failed("EngineDown", "down", Retry.FREE)
            return refusal if down else await super().complete(completion)

    async def play():
        config = layout("large", "small")
        node = config.nodes.pop()  # The hosts' file lacks its pool.
        async with sim.SimCluster(config, make_app(), Restarting) as c:
            c.config.nodes.append(node)
            c.start(node.name)
            await asyncio.sleep(5)
            user, host = c.client(timeout_s=60), c.hosts["host-0"]
            with ExitStack() as fault:
                if why == "its server is down":
                    down.append(True)
                    fault.callback(down.clear)
                else:
                    fault.enter_context(c.network.cut([node.name], list(c.hosts)))
                await asyncio.sleep(20)
                session = await user.open("brief")
                await asyncio.sleep(20)
                if down:
                    assert "stoker forget" not in " ".join(host.stats().warnings)
                    with pytest.raises(stoker.Conflict, match="still running"):
                        await host.ask(rq.Forget(node.name))
                else:
                    for _ in range(5):  # At each point between two of the node's polls.
                        await host.ask(rq.Forget(node.name))
                        await asyncio.sleep(10.1)
                await asyncio.sleep(20)
            assert await session.result()

    down = []
    sim.run(play())


def test_no_policy_can_send_a_chat_to_another_pool():
    told = []

    class AdvisesSmall(BaseDispatcher):
        def step_ended(self, step, result, now):
            super().step_ended(step, result, now)
            self._advice.append(Advising("small", step.chat, Advice(), step.transcript))

    class Listens(BaseScheduler):
        def on_advice(self, chat, advice, transcript, now):
            if transcript is not None:
                told.append(self.instance.pool)

    async def play():
        config, policy = layout("large", "small"), Parts(AdvisesSmall, Listens)
        async with sim.SimCluster(config, make_app(), Parrot, policy=policy) as c:
            await turn(await c.client(timeout_s=60).open("talk"), "private")
            await asyncio.sleep(5)

    sim.run(play())
    assert "small" not in told


@pytest.mark.parametrize("rules", [3, 4, 5])
def test_a_server_s_missing_setting_parks_a_session(monkeypatch, rules):
    class Unnamed(Parrot):
        async def complete(self, completion):
            refusal = failed("UnknownEngine", "set `engine`", Retry.NEVER)
            return await super().complete(completion) if named else refusal

    async def play():
        async with sim.SimCluster(layout("large", "small"), make_app(), Unnamed) as c:
            session = await c.client(timeout_s=60).open("brief")
            await asyncio.sleep(5)
            status = await session.status()
            assert status.state == "parked" and "set `engine`" in status.error.message
            named.append(True)
            await session.resume()
            assert await session.result()

    named = []
    monkeypatch.setattr("stoker.host.serving.service.LOOP_RULES", rules)
    sim.run(play())


def test_a_node_that_takes_a_forgotten_one_s_name_does_not_inherit_its_drain():
    async def play():
        async with sim.SimCluster(layout("large", "small"), make_app(), Parrot) as c:
            user, name = c.client(timeout_s=60), c.config.nodes[-1].name
            await (await user.open("brief")).result()
            await user.drain(name)
            c.kill(name)
            await asyncio.sleep(60)
            await c.hosts["host-0"].ask(rq.Forget(name))
            c.start(name)
            await asyncio.sleep(10)
            session = await user.open("brief")
            await asyncio.sleep(30)
            assert (await session.status()).state == "done"

    sim.run(play())
