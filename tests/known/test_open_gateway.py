"""Open bugs of the gateway."""

import asyncio

import pytest

from stoker import sim
from stoker.config import InstanceConfig
from stoker.errors import Refused
from stoker.gateway import agent, calls
from tests.gateway import test_busy_sessions as keyed
from tests.gateway import test_direct as unkeyed
from tests.gateway.rig import asker
from tests.host.rig import Parrot


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@known("any reply in a request is taken to show that its chat was admitted")
def test_a_made_up_reply_does_not_pass_admission_control(monkeypatch):
    async def scenario(c):
        monkeypatch.setattr(type(c.cluster.hosts["host-0"]._rt.policy), "admit", lambda *_: 7.0)
        (outcome,) = await asyncio.gather(c.ask("new", "made up", "go"), return_exceptions=True)
        assert isinstance(outcome, Refused)

    unkeyed.run(scenario)


@known("a session remembers only so many keys")
def test_a_session_remembers_every_key(monkeypatch):
    async def scenario(c):
        first = [await c.ask(keyed.say("a"), f"k{n}") for n in range(4)]
        assert await c.ask(keyed.say("a"), "k0") == first[0]

    monkeypatch.setattr(calls, "KEYS_MAX", 3)
    keyed.run(scenario)


@known("a session's id alone decides its cell")
def test_a_conversation_with_a_session_for_each_key_stays_in_one_cell():
    class Model(Parrot):
        async def complete(self, completion):
            servers.add(self)
            return await super().complete(completion)

    async def main():
        groups = [[InstanceConfig(name="model", pool="model")]]
        config = sim.layout("gateway", groups, shards=12, cells=2)
        async with sim.SimCluster(config, agent.app, Model, 0) as c:
            for turn in range(8):
                messages.append({"role": "user", "content": f"{turn}"})
                await asker(c)({"messages": messages}, f"k{turn}", "")

    servers, messages = set(), []
    sim.run(main())
    assert len(servers) == 1
