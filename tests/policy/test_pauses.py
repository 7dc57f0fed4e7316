"""Agents that pause after long tool calls: whom the policy picks, and what a host makes of it."""

import asyncio

import pytest

import stoker
from stoker import sim
from stoker.bench.harness import run_job
from stoker.bench.runs import make_job
from stoker.config import InstanceConfig
from stoker.policy.base import BaseDispatcher, Parts
from stoker.policy.default.concurrency import STALL_S
from stoker.policy.default.pauses import STILL_S
from tests.bench.tiny import write_tiny
from tests.host.rig import Parrot, reach
from tests.policy.hosts import Host
from tests.policy.rig import ok


def running_tests(host, tenant="tenant"):
    """The tool call of a new turn's agent, which has had a model step."""
    agent = host.agent(host.turn(tenant=tenant))
    host.finish(host.call(agent))
    return host.call(agent, "tests")


def limit(host, agents, pausing=True):
    host.limit(agents, "model", priced=True, pausing=pausing)


def pauses(host, step, seconds):
    return host.dispatcher.holds_result(step, ok(seconds, step.instance), host.now)


def test_only_a_long_call_pauses_and_only_at_the_limit_of_a_pool_that_keeps_contexts():
    host = Host()
    steps = [running_tests(host) for _ in range(6)]
    limit(host, 7)
    assert not pauses(host, steps[0], 10)
    limit(host, 3, pausing=False)
    assert not pauses(host, steps[1], 10)
    limit(host, 3)
    assert not pauses(host, steps[2], 1.9)
    assert pauses(host, steps[3], 10)
    assert (host.tick().running_agents, host.tick().gated_agents) == (5, 1)


@pytest.mark.parametrize(("weight", "first"), [(1, "behind"), (100, "ahead")])
def test_the_agent_with_the_least_slack_goes_on_first(weight, first):
    host = Host(weighs={"ahead": weight})
    steps = {name: running_tests(host, name) for name in ("ahead", "behind", "a", "b")}
    host.now = 30.0
    limit(host, 2)
    assert pauses(host, steps["ahead"], 30)
    assert pauses(host, steps["behind"], 3)
    assert not host.dispatcher.released(host.now)
    limit(host, 3)
    assert host.dispatcher.released(host.now) == [steps[first]]
    assert not pauses(host, steps[first], 3), "it pauses once for each call"


def test_a_turn_that_has_stood_still_goes_on_whatever_the_load():
    host = Host()
    steps = [running_tests(host) for _ in range(10)]
    limit(host, 2)
    assert pauses(host, steps[0], 10)
    assert not host.dispatcher.released(STILL_S - 1)
    assert host.dispatcher.released(STILL_S + 1) == steps[:1]


def test_an_agent_does_not_pause_for_ever_while_its_siblings_work():
    host = Host()
    others = [running_tests(host) for _ in range(10)]
    sibling = host.agent(others[0].agent.turn, others[0].agent)
    host.finish(host.call(sibling))
    step = host.call(sibling, "tests")
    limit(host, 2)
    assert pauses(host, step, 10)
    assert not host.dispatcher.released(STALL_S)
    assert host.dispatcher.released(STALL_S + STILL_S + 1) == [step]


def test_a_sandbox_that_drains_does_not_wait_for_a_pause():
    host = Host()
    steps = [running_tests(host) for _ in range(10)]
    limit(host, 2)
    assert pauses(host, steps[0], 10)
    host.dispatcher.instance_down(steps[0].instance, host.now)
    assert host.dispatcher.released(host.now) == steps[:1]


def test_a_paused_call_that_is_cancelled_leaves_no_trace():
    host = Host()
    steps = [running_tests(host) for _ in range(3)]
    limit(host, 1)
    assert pauses(host, steps[0], 10)
    for step in steps:
        host.dispatcher.step_ended(step, None, host.now)
        host.end(step.agent)
    demands = host.tick().pools.values()
    assert not any(each.running or each.wanting or each.steps or each.paused_k for each in demands)
    assert not host.dispatcher.released(1000.0)


def in_full_sandboxes(folder, *sets):
    seconds = "[{share=0.5,min=0.3,max=1},{share=0.5,min=10,max=30}]"
    sets = [
        *sets, f"kinds.0.tools.tests.seconds={seconds}", "kinds.0.steps=20", "sandboxes.slots=24",
        "models.slots=64", "models.prefill_tokens_per_s=50_000", "models.cache_tokens=2_000_000",
        "load.sessions=60", "load.turns=50", "run={warmup_s=400,measure_s=300,drain_s=0}",
    ]  # fmt: skip
    return run_job(make_job(write_tiny(folder), sets, rig=True), folder, lambda line: None)


def test_pauses_can_keep_short_calls_from_queueing_behind_their_tools_long_ones(tmp_path):
    queued = in_full_sandboxes(tmp_path)["short_steps"]["p99"]
    paused = in_full_sandboxes(tmp_path, "cluster.policy_options.sandbox_pauses=1")
    assert paused["short_steps"]["p99"] < queued / 5


class Pausing(BaseDispatcher):
    """Holds every result that it is asked about, for `PAUSE_S`."""

    PAUSE_S = 60.0

    def __init__(self, setting):
        super().__init__(setting)
        self.until_s = {}

    def holds_result(self, step, result, now):
        return now < self.until_s.setdefault(step, now + self.PAUSE_S)

    def released(self, now):
        return [step for step, until_s in self.until_s.items() if now >= until_s]


def on_a_cluster(test, agent, size=10):
    """Calls `test(cluster, session)` once the result of the session's one long call is held."""
    app, runs = stoker.App("pauses"), []

    async def work(size):
        runs.append(size)
        await asyncio.sleep(5)
        return "x" * size

    @app.tool
    async def build(size: int) -> str:
        return await work(size)

    @app.stateful
    class Builder:
        async def build(self, size: int) -> str:
            return await work(size)

    @app.agent
    async def tool(size: int) -> int:
        return len(await build(size))

    @app.agent
    async def method(size: int) -> int:
        return len(await Builder().build(size))

    async def play():
        boxes = [[InstanceConfig(name=f"box-{n}")] for n in range(2)]
        config = sim.layout("pauses", boxes, hosts=2, shards=4)
        async with sim.SimCluster(config, app, Parrot, policy=Parts(Pausing)) as cluster:
            session = await cluster.client(timeout_s=None).open(agent, {"size": size})
            await reach(lambda: cluster.counters()["results_paused"], within_s=20)
            async with asyncio.timeout(300):
                await test(cluster, session)

    sim.run(play())
    return len(runs)


def holder(cluster):
    return max(cluster.hosts, key=lambda name: cluster.hosts[name].work)


@pytest.mark.parametrize("size", [10, 20_000])
@pytest.mark.parametrize("agent", ["tool", "method"])
def test_a_result_comes_late_and_its_timeline_shows_a_hold(agent, size):
    async def test(cluster, session):
        assert await session.result() == size
        held_s = sum(future.gated_s for future in (await session.timeline()).turn.futures)
        assert held_s == pytest.approx(Pausing.PAUSE_S, abs=1)
        assert not cluster.counters()["results_fetched"]

    assert on_a_cluster(test, agent, size) == 1


@pytest.mark.parametrize("victim", ["sandboxes", "host"])
@pytest.mark.parametrize("agent", ["tool", "method"])
def test_a_held_result_outlives_its_sandbox_or_its_host(agent, victim):
    async def test(cluster, session):
        if victim == "host":
            cluster.kill(holder(cluster))
        else:
            await cluster.fault("kill", "sandbox", ["instances-0", "instances-1"], 10)
        assert await session.result() == 10

    assert on_a_cluster(test, agent) == 1


def test_a_cancel_does_not_wait_for_a_pause():
    async def test(cluster, session):
        async with asyncio.timeout(5):
            await session.cancel()
            with pytest.raises(stoker.errors.StokerError):
                await session.result()

    on_a_cluster(test, "tool")
