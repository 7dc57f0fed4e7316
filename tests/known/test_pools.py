"""Bugs of pools that are still open."""

import asyncio

import pytest

import stoker
from stoker import sim
from stoker.config import InstanceConfig
from stoker.policy.base import BaseDispatcher, BaseScheduler, Parts
from stoker.policy.interface import Advising
from stoker.protocol.signals import Advice
from tests.host.rig import Parrot, turn


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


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


@known("a removed node stays in the directory, so its pool is taken to be only away")
def test_a_call_of_a_removed_pool_fails_or_is_warned_of():
    async def play():
        async with sim.SimCluster(layout("large", "small"), make_app(), Parrot) as c:
            await (await c.client(timeout_s=60).open("brief")).result()
            c.kill(c.config.nodes.pop().name)
            for name in list(c.hosts):
                c.kill(name)
                c.start(name)
            session = await c.client(timeout_s=60).open("brief")
            await asyncio.sleep(600)
            warnings = [text for host in c.hosts.values() for text in host.stats().warnings]
            return (await session.status()).state, warnings

    state, warnings = sim.run(play())
    assert state == "failed" or any("small" in text for text in warnings)


@known("a host sends a chat wherever the policy's advice says")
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
