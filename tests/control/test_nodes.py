"""The shells, on the virtual clock, with a test in the place of the host."""

import asyncio
from random import Random

import pytest

from stoker import sim
from stoker.config import InstanceConfig
from stoker.context import NodeContext
from stoker.control.global_controller import GlobalNode
from stoker.control.node import InstanceNode
from stoker.membership import EnrolledNode, Membership
from stoker.policy.baselines import BLIND
from stoker.protocol.outcomes import Retry, failed
from stoker.protocol.signals import Hint, Instance, Summary
from stoker.protocol.steps import Done, Drop, Publish, Report, Returned, Run, Summarise
from stoker.sim.ledger import LEDGER, LedgerClient, SimLedger
from stoker.sim.loop import Process, running_loop
from stoker.sim.network import SimEndpoint, SimNetwork
from tests.control.rig import ok, prompt


class FakeEngine:
    def __init__(self):
        self.description = Instance("m", "pool", 1, cache_tokens=1000)
        self.aborted = 0

    async def describe(self):
        return self.description

    async def complete(self, completion):
        try:
            await asyncio.sleep(10)
        except asyncio.CancelledError:
            self.aborted += 1
            raise
        return ok() if self.description else failed("Down", "", Retry.FREE)


class World:
    def __init__(self):
        self.network = SimNetwork(sim.Weather(copying=True), Random(0))
        self.ledger = SimLedger(self.network, Random(0))
        self.config = sim.layout("app", [[InstanceConfig(name="m", pool="pool")]], 0, 2)
        self.heard, self.processes, self.nodes = [], {}, {}
        self.endpoint = SimEndpoint(self.network, "host", "host", Process("host"))
        self.membership = Membership(LedgerClient(self.ledger, "host", Process("host")), "h")
        self.engine = FakeEngine()

    async def open(self):
        await self.endpoint.listen(lambda _, message: self.heard.append(message))
        await self.membership.enrol(EnrolledNode("host", "host", "host", "h"))
        for node in self.config.nodes:
            self.start(node)
        self.beat = asyncio.create_task(self.summarise())
        await asyncio.sleep(3)

    def start(self, config):
        process = self.processes[config.name] = Process(config.name)
        endpoint = SimEndpoint(self.network, config.name, config.address, process)
        ledger = LedgerClient(self.ledger, config.name, process)
        life = f"{config.name}-{running_loop().time()}"
        ctx = NodeContext(self.config, config, life, endpoint, ledger, BLIND, Random(0))
        is_global = config.role == "global"
        node = GlobalNode(ctx) if is_global else InstanceNode(ctx, {"m": self.engine}, None)
        self.nodes[config.name] = node
        running_loop().create_task(node.run(), context=process.context.copy())

    async def summarise(self):
        while True:
            for n in range(2):
                self.endpoint.send(f"global-{n}:1", Summarise(Summary("host")))
            await asyncio.sleep(0.25)

    def run(self, key):
        run = Run("m", key, 0, 1, 1, "session", prompt([], b"q", chat=key), None, Hint())
        self.endpoint.send("instances-0:1", run)

    async def hear(self, kind, seconds):
        self.heard.clear()
        await asyncio.sleep(seconds)
        return [message for message in self.heard if isinstance(message, kind)]

    def acting(self):
        return [name for name in ("global-0", "global-1") if self.nodes[name].acting]


def simulated(test):
    async def main():
        world = World()
        await world.open()
        await test(world)

    def wrapper():
        sim.run(main())

    return wrapper


@simulated
async def test_a_node_enrols_with_what_its_engine_says_and_follows_a_change(world):
    for cache_tokens in (1000, 2000):
        world.engine.description = Instance("m", "pool", 1, cache_tokens)
        await asyncio.sleep(8)
        await world.membership.refresh()
        assert world.membership.members["instances-0"].instances == (world.engine.description,)


@simulated
async def test_steps_and_reports_go_on_without_the_ledger(world):
    with world.ledger.without([0, 1, 2]):
        world.run("step")
        heard = await world.hear((Report, Done, Publish), 11)
    kinds = [type(message) for message in heard]
    assert kinds.count(Done) == 1 and kinds.count(Report) >= 43 and kinds.count(Publish) >= 43


@simulated
async def test_a_drop_aborts_the_request(world):
    world.run("step")
    await asyncio.sleep(1)
    world.endpoint.send("instances-0:1", Drop("m", "step", 0, 1))
    assert not await world.hear(Done, 20) and world.engine.aborted == 1


@simulated
async def test_an_engine_that_is_down_is_not_reported_and_its_queue_goes_back(world):
    world.run("running")
    world.run("queued")
    description, world.engine.description = world.engine.description, None
    assert [back.key for back in await world.hear(Returned, 2.5)] == ["queued"]
    assert not any(report.loads for report in await world.hear(Report, 2))
    world.engine.description = description
    assert (await world.hear(Report, 2))[-1].loads


@simulated
async def test_an_engine_that_is_down_does_not_keep_its_requests(world):
    world.run("running")
    world.engine.description = None
    (done,) = await world.hear(Done, 2.5)
    assert done.result.retry is Retry.FREE and world.engine.aborted == 1


@pytest.mark.parametrize("fault", ["kill", "pause", "no ledger", "no hosts"])
def test_a_standby_takes_over_with_a_higher_election(fault):
    @simulated
    async def check(world):
        (first,) = world.acting()
        before = (await world.hear(Publish, 1))[-1].election
        process = world.processes[first]
        if fault == "kill":
            running_loop().kill(process)
        elif fault == "pause":
            running_loop().pause(process)
        with world.network.cut(
            {"no ledger": [LEDGER], "no hosts": ["host"]}.get(fault, []), [first]
        ):
            await asyncio.sleep(5)
            assert {publish.election for publish in await world.hear(Publish, 30)} == {before + 1}
        running_loop().resume(process)
        await asyncio.sleep(2)
        assert {publish.election for publish in await world.hear(Publish, 30)} == {before + 1}

    check()


@simulated
async def test_a_ledger_outage_causes_no_election(world):
    acting = world.acting()
    with world.ledger.without([0, 1]):
        await asyncio.sleep(30)
    await asyncio.sleep(10)
    assert world.acting() == acting


@pytest.mark.parametrize("method", ["describe", "complete"])
def test_a_server_whose_driver_raises_is_down_and_comes_back(method, internal_errors):
    async def test(world):
        setattr(world.engine, method, lambda *_: 1 / 0)
        world.run("first")
        async with asyncio.timeout(30):
            while not internal_errors:  # noqa: ASYNC110
                await asyncio.sleep(0.1)
        delattr(world.engine, method)
        report = (await world.hear(Report, 1))[-1]
        assert not report.loads and "error in the driver of m" in report.warnings[0]
        await asyncio.sleep(3)
        world.run("second")
        assert [done.key for done in await world.hear(Done, 11)] == ["second"]

    simulated(test)()
    assert "ZeroDivisionError" in internal_errors.pop()


def test_an_error_in_one_request_fails_only_that_attempt(internal_errors):
    async def broken(completion):
        raise ZeroDivisionError

    async def test(world):
        world.engine.complete = broken
        world.run("step")
        (done,) = await world.hear(Done, 1)
        assert done.result.retry is Retry.FREE and (await world.hear(Report, 0.5))[-1].loads

    simulated(test)()
    assert "ZeroDivisionError" in internal_errors.pop()
