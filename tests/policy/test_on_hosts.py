"""The concurrency limit and admission as production hosts work them, in the simulator."""

import asyncio
import functools
import inspect

import pytest

import stoker
from stoker import sim
from stoker.config import InstanceConfig
from stoker.errors import Refused
from stoker.policy.default.concurrency import SANDBOX_TOLERANCE
from stoker.policy.default.policy import TwoLevelPolicy
from stoker.policy.default.shadow import ShadowCache
from stoker.protocol import requests as rq
from stoker.protocol.signals import Allowance, Load
from tests.host.rig import Parrot, reach
from tests.policy.office import in_office


class Fleet(TwoLevelPolicy):
    """`aware` on three sandboxes. A test may set their steps for each slot, and the limit."""

    def __init__(self):
        self.strain = self.limit = None
        self.began, self.calls = [], {}
        self._opened = 0

    def scheduler(self, instance, setting):
        scheduler = super().scheduler(instance, setting)
        load = scheduler.load
        scheduler.load = lambda now: (
            load(now)
            if self.strain is None
            else Load(instance.name, round(self.strain * instance.slots))
        )
        return scheduler

    def planner(self, setting):
        planner = super().planner(setting)
        plan = planner.plan

        def limited(*args):
            directive = plan(*args)
            for pool in directive.pools.values() if self.limit else ():
                pool.allowance = Allowance(self.limit, pool.allowance.wanting)
            return directive

        planner.plan = limited
        return planner

    def make_app(self):
        app = stoker.App("crowds")

        @app.tool
        async def work(label: str) -> None:
            """Runs until the test ends it."""
            self.began.append(label)
            await self.calls.setdefault(label, asyncio.Event()).wait()

        @app.tool
        async def glance() -> None:
            pass

        @app.agent
        async def busy(calls: int) -> None:
            await asyncio.gather(*(work("for ever") for _ in range(calls)))

        @app.agent
        async def light() -> None:
            """A turn that goes on, and whose load is only what the sandboxes report."""
            await glance()
            while True:  # noqa: ASYNC110
                await asyncio.sleep(2)

        @app.agent
        async def serial() -> None:
            while True:
                for label in await stoker.receive(list[str]):
                    await work(label)

        @app.agent
        async def family(width: int, first: int = 0) -> None:
            await asyncio.gather(*(child(f"child {first + n}") for n in range(width)))

        @app.agent
        async def child(label: str) -> None:
            await glance()
            await work(label)

        return app

    @property
    def host(self):
        return self.cluster.hosts["host-0"]

    async def gated(self):
        await asyncio.sleep(0.6)
        return self.host.stats().summary.gated_agents

    def end(self, label):
        self.calls.setdefault(label, asyncio.Event()).set()

    async def knock(self, count, agent, args=b"{}"):
        """How many of so many new sessions, which all come at once, are let in."""

        async def admitted(number):
            try:
                await self.host.ask(rq.Open(f"new-{number}", "default", agent, args))
            except Refused:
                return False
            return True

        self._opened += count
        return sum(await asyncio.gather(*map(admitted, range(self._opened - count, self._opened))))


def on_hosts(test):
    """Runs `async def test(fleet, ...)`. It may have `hosts`, and `slots` for each sandbox."""

    async def play(arguments):
        fleet, slots = Fleet(), arguments.get("slots", 3)
        boxes = [[InstanceConfig(name=f"box-{n}", slots=slots) for n in range(3)]]
        config = sim.layout("crowds", boxes, hosts=arguments.get("hosts", 1), shards=4)
        async with sim.SimCluster(config, fleet.make_app(), Parrot, policy=fleet) as fleet.cluster:
            fleet.user = fleet.cluster.client(timeout_s=None)
            async with asyncio.timeout(3600):
                await test(fleet, **arguments)

    @functools.wraps(test)
    def run(**arguments):
        sim.run(play(arguments))

    run.__signature__ = inspect.Signature(list(inspect.signature(test).parameters.values())[1:])
    return run


@pytest.mark.parametrize(("strain", "least", "most"), [(0.1, 80, 80), (2.0, 6, 10)])
@on_hosts
async def test_a_crowd_at_a_cold_small_fleet_gets_in_only_as_fast_as_it_proves_light(
    fleet, strain, least, most
):
    until_s, fleet.strain = asyncio.get_running_loop().time() + 30, 0.0
    knocking = asyncio.create_task(fleet.knock(80, "light"))
    await asyncio.sleep(0.02)
    assert fleet.cluster.counters()["admitted"] == 6
    fleet.strain = strain
    admitted = await knocking
    while asyncio.get_running_loop().time() < until_s:
        admitted += (await asyncio.gather(fleet.knock(80 - admitted, "light"), asyncio.sleep(1)))[0]
    assert least <= admitted <= most


@on_hosts
async def test_turns_that_are_stalled_by_a_fault_are_not_taken_for_light_ones(fleet):
    admitted, fleet.strain = 0, 0.0
    for _ in range(30):
        knocking = fleet.knock(80 - admitted, "busy", b'{"calls":3}')
        admitted += (await asyncio.gather(knocking, asyncio.sleep(1)))[0]
    assert 6 <= admitted <= 18


async def fill(fleet, width=150):
    """Runs 150 agents on a budget of 100."""
    for first in range(0, 150, width):
        await fleet.user.open("family", {"width": width, "first": first})
    await reach(lambda: len(fleet.began) == 150)
    fleet.limit = 100 / SANDBOX_TOLERANCE
    await asyncio.sleep(1)


@pytest.mark.parametrize("slots", [100])
@pytest.mark.parametrize("earlier_turns", [2])
@on_hosts
async def test_a_long_turn_of_an_admitted_session_waits_for_room(fleet, slots, earlier_turns):
    desk = await fleet.user.open("serial")
    fleet.end("earlier")
    for _ in range(earlier_turns):
        await desk.send(["earlier"] * 150)
        await asyncio.sleep(5)
    assert len(fleet.began) == 150 * earlier_turns
    fleet.began.clear()
    await fill(fleet, 30)
    await desk.send(["held"])
    assert await fleet.gated() == 1 and "held" not in fleet.began
    for n in range(51):
        fleet.end(f"child {n}")
    await reach(lambda: "held" in fleet.began, within_s=1)


@pytest.mark.parametrize(("hosts", "slots"), [(2, 100)])
@on_hosts
async def test_an_agent_that_was_taken_over_is_not_held(fleet, hosts, slots):
    """The sandboxes restart too, so that the new owner has to send every step again."""
    await fill(fleet)
    fleet.began.clear()
    owner = max(fleet.cluster.hosts, key=lambda name: fleet.cluster.hosts[name].work)
    fleet.cluster.kill(owner)
    await fleet.cluster.fault("kill", "sandbox", ["instances-0"], 0.1)
    (heir,) = fleet.cluster.hosts.values()
    for _ in range(100):
        await asyncio.sleep(0.05)
        assert not heir.stats().summary.gated_agents
    assert len(fleet.began) == 150


def test_a_session_that_is_closed_while_out_of_memory_releases_its_chats(monkeypatch):
    released = []
    monkeypatch.setattr(ShadowCache, "release", lambda self, chat, moved: released.append(chat))

    @in_office(slots=4)
    async def play(office):
        await office.work(
            sessions := await office.admitted("user"), "model", 0.5, steps=1, agents=0
        )
        await asyncio.sleep(200)
        assert office.cluster.hosts["host-0"].stats().counters["sessions_evicted"] and not released
        await office.ask(rq.Close(*sessions[0]))
        await asyncio.sleep(1)

    play()
    assert len(released) == 1
