"""An error in Stoker's own code, or a record of any size, costs no more than its own part."""

import asyncio
from collections import Counter
from typing import Literal

import pytest

import stoker
from stoker import sim
from stoker.config import InstanceConfig
from stoker.host.cluster.atlas import Atlas
from stoker.host.core.agents import Agents
from stoker.host.core.bindings import Bindings
from stoker.host.core.calls import CallHandler
from stoker.host.core.dispatch import Dispatch
from stoker.host.core.proposals import Proposals
from stoker.host.moving.exporter import Exporter
from stoker.host.operations.deploy_watch import DeployWatch
from stoker.host.operations.totals import Adder
from stoker.host.shards.compaction import Compactor
from stoker.host.shards.manager import ShardManager
from stoker.host.shards.space import SpaceMonitor
from stoker.host.storage.log import ShardLog
from stoker.host.storage.uptime import Uptime
from stoker.policy.default.dispatcher import HostDispatcher
from stoker.policy.default.planner import GlobalPlanner
from stoker.policy.default.sandboxes import SandboxScheduler
from stoker.protocol import operations as op
from tests.host.rig import Parrot, crash_hosts, make_app, noise, reach_state, simulated


def plant(monkeypatch, owner, name, after=0):
    """Have one call of a method raise."""
    real, calls = getattr(owner, name), []

    def broken(*args, **named):
        calls.append(None)
        if len(calls) == after + 1:
            raise RuntimeError("planted")
        return real(*args, **named)

    monkeypatch.setattr(owner, name, broken)


def assert_shown(c, internal_errors, part):
    assert "planted" in internal_errors.pop()
    warnings = [each for host in c.hosts.values() for each in host.stats().warnings]
    assert any(f"internal error in {part}" in each for each in warnings), warnings


@pytest.mark.parametrize(
    ("owner", "name"),
    [(Proposals, "resolve"), (Agents, "deliver"), (Dispatch, "_invoke"), (CallHandler, "ring")],
)
@simulated(hosts=1)
async def test_an_error_parks_only_its_session(c, monkeypatch, internal_errors, owner, name):
    plant(monkeypatch, owner, name)
    session = await c.user.open("sleeper", {"seconds": 1})
    await reach_state(session, "parked")
    assert_shown(c, internal_errors, "a session")
    assert await (await c.user.open("once")).result() == "once@1"
    await session.resume()
    assert await session.result() >= 1


@simulated(hosts=1)
async def test_an_error_in_a_binding_parks_its_session(c, monkeypatch, internal_errors):
    plant(monkeypatch, Bindings, "_bind")
    session = await c.user.open("counter")
    await session.send(3)
    await reach_state(session, "parked")
    assert_shown(c, internal_errors, "a session")
    await session.resume()
    assert (await session.next_event()).value == 3


@pytest.mark.parametrize(
    ("owner", "name", "part"),
    [
        *((HostDispatcher, hook, "the policy's dispatcher")
          for hook in ("step_ready", "place", "step_ended", "released", "summary")),
        *((SandboxScheduler, hook, "the scheduler of box-")
          for hook in ("enqueue", "next_job", "finished", "load")),
        (GlobalPlanner, "plan", "the policy's planner"),
    ],
)  # fmt: skip
@simulated(hosts=1, policy="aware")
async def test_an_error_in_the_policy_loses_no_step(
    c, monkeypatch, internal_errors, owner, name, part
):
    plant(monkeypatch, owner, name, after=5)
    session = await c.user.open("fan", {"width": 40, "seconds": 2})
    assert await session.result() == [f"{n}@1" for n in range(40)]
    assert all(c.runs[f"began {n}"] == 1 for n in range(40))
    assert_shown(c, internal_errors, part)


def play(test):
    app = make_app(Counter())

    @app.agent
    async def choose(questions: int, choices: int) -> list[str]:
        kind = Literal[("yes", *(noise(n, 2000) for n in range(choices)))]
        return await asyncio.gather(*(stoker.ask_user("?", returns=kind) for _ in range(questions)))

    @app.agent
    async def pick(name: str) -> str:
        try:
            return await app.model(name).ask("hello")
        except stoker.CallFailed as failure:
            return failure.kind

    async def main():
        config = sim.layout("rig", [[InstanceConfig(name="box")]], shards=1, hosts=1)
        async with sim.SimCluster(config, app, Parrot, 0) as c, asyncio.timeout(600):
            await test(c, c.client(timeout_s=60))

    sim.run(main())


def test_a_question_with_megabytes_of_choices_is_answered_after_a_takeover():
    async def test(c, user):
        session = await user.open("choose", {"questions": 1, "choices": 1200})
        await reach_state(session, "waiting")
        await crash_hosts(c)
        await session.answer((await session.questions())[0], "yes")
        assert await session.result() == ["yes"]

    play(test)


@pytest.mark.parametrize("size", [10, 3_000_000])
def test_the_name_of_a_model_that_does_not_exist_is_not_billed(size):
    async def test(c, user):
        assert await (await user.open("pick", {"name": noise(0, size)})).result() == "NoSuchPool"
        await asyncio.sleep(120)
        assert not (await c.hosts["host-0"].ask(op.ReadUsage())).rows

    play(test)


@simulated(hosts=1)
async def test_an_error_in_adding_up_usage_costs_one_round(c, monkeypatch, internal_errors):
    plant(monkeypatch, Adder, "_add")
    await (await c.user.open("once")).result()
    await asyncio.sleep(120)
    assert_shown(c, internal_errors, "Adder.add_up")
    assert [row.steps for row in (await c.hosts["host-0"].ask(op.ReadUsage())).rows] == [1]


@pytest.mark.parametrize(
    ("owner", "name", "part"),
    [
        (ShardLog, "_build", "a shard"),
        (ShardManager, "tick", "a shard"),
        (ShardManager, "_expire", "a shard"),
        (Compactor, "_replace_row", "a shard"),
        (Compactor, "_trims", "a shard"),
        (DeployWatch, "_warn", "checking a deploy"),
        (Exporter, "_misplaced", "moving shards"),
        (Atlas, "refresh", "comparing with other cells"),
        (SpaceMonitor, "_until_due", "counting space"),
        (Uptime, "_advance", "counting uptime"),
    ],
)
@simulated(hosts=1)
async def test_an_error_in_the_background_ends_no_host_and_loses_nothing(
    c, monkeypatch, internal_errors, owner, name, part
):
    host, session = c.hosts["host-0"], await c.user.open("counter")
    await session.send(1)
    assert (await session.next_event()).value == 1
    plant(monkeypatch, owner, name)
    for total in range(2, 8):
        await session.send(1)
        assert (await session.next_event()).value == total
        await asyncio.sleep(40)
    assert c.hosts["host-0"] is host
    assert_shown(c, internal_errors, part)
    await crash_hosts(c)
    await session.send(1)
    assert (await session.next_event()).value == 8


@simulated(hosts=1)
async def test_a_compaction_that_always_raises_stops_no_session(c, monkeypatch, internal_errors):
    monkeypatch.setattr(Compactor, "_replace_row", None)
    session = await c.user.open("counter")
    for total in range(1, 8):
        await session.send(1)
        assert (await session.next_event()).value == total
        await asyncio.sleep(70)
    assert len(internal_errors) > 1
    internal_errors.clear()
