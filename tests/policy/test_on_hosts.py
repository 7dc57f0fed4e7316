"""The gate and the door as production hosts work them, in the simulator."""

import asyncio
import functools
import inspect

import pytest

import stoker
from stoker import sim
from stoker.config import InstanceConfig
from stoker.errors import Refused
from stoker.policy.aware.governor import Governor
from stoker.policy.aware.policy import Aware
from stoker.policy.aware.sandboxes import SandboxScheduler
from stoker.protocol import requests as rq
from stoker.protocol.signals import Directive, Load
from tests.host.rig import Parrot, reach


class Fleet(Aware):
    """`aware` on three sandboxes. A test may set the strain that they report, and the directive."""

    def __init__(self):
        self.strain = self.directive = None
        self.began, self.calls = [], {}
        self._opened = 0

    def scheduler(self, instance, setting):
        scheduler = SandboxScheduler(instance, setting)
        load = scheduler.load
        scheduler.load = lambda now: (
            load(now) if self.strain is None else Load(instance.name, strain=self.strain)
        )
        return scheduler

    def planner(self, setting):
        governor = Governor(setting)
        plan = governor.plan

        governor.plan = lambda summaries, *rest: (
            plan(summaries, *rest) if self.directive is None else self.directive(summaries)
        )
        return governor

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
        async def desk() -> None:
            """Each message is a turn, which calls `work` once for each label in it."""
            while True:
                await asyncio.gather(*map(work, await stoker.receive(list[str])))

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

    async def desks(self, count):
        """Sessions that were admitted earlier, and are idle."""
        self.host._rt.policy.admit = lambda *_: 0.0
        desks = await asyncio.gather(*(self.user.open("desk") for _ in range(count)))
        del self.host._rt.policy.admit
        await asyncio.sleep(15)
        return desks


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


@pytest.mark.parametrize(("strain", "least", "most"), [(0.1, 80, 80), (2.0, 6, 9)])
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


@pytest.mark.parametrize(("hosts", "slots"), [(4, 8)])
@on_hosts
async def test_hosts_take_their_share_of_a_small_fleet_whatever_they_have_had(fleet, hosts, slots):
    fleet.directive = lambda _: Directive(
        running_agents=12, pressure=0.5, strain=0.5, places_taken=40
    )
    for _ in range(60):
        await asyncio.gather(fleet.knock(80, "light"), asyncio.sleep(1))
    assert all(host.stats().summary.places_taken >= 9 for host in fleet.cluster.hosts.values())


@pytest.mark.parametrize(("slots", "crowd"), [(3, 80), (10, 130)])
@on_hosts
async def test_of_a_crowd_that_wakes_the_rest_start_in_order_as_turns_end(fleet, slots, crowd):
    desks, fleet.strain = await fleet.desks(crowd), 0.0
    woken, released = [], []
    policy = fleet.host._rt.policy
    step_ready, place = policy.step_ready, policy.place
    policy.step_ready = lambda step, now: woken.append(step) or step_ready(step, now)
    policy.place = lambda step, now: released.append(step) or place(step, now)
    await asyncio.gather(*(desk.send([str(n)]) for n, desk in enumerate(desks)))
    await reach(lambda: len(woken) == crowd)
    working = len(released)
    assert 3 * slots <= working <= 4 * slots
    assert await fleet.knock(1, "desk") == 0
    for ended in range(0, crowd, slots):
        for label in fleet.began[ended : ended + slots]:
            fleet.end(label)
        await asyncio.sleep(0.05)
        assert len(released) >= min(working + ended + slots, crowd)
    assert released == woken
    assert await fleet.gated() == 0


@on_hosts
async def test_a_held_turn_starts_whole_even_if_no_other_ever_ends(fleet):
    desks, fleet.strain = await fleet.desks(13), 0.0
    await asyncio.gather(*(desk.send(["for ever"]) for desk in desks[1:]))
    assert await fleet.gated() == 0
    await desks[0].send(["a", "b", "c"])
    assert await fleet.gated() == 1
    await asyncio.sleep(10)
    assert await fleet.gated() == 0
    fleet.end("for ever")
    await reach(lambda: {"a", "b", "c"} <= set(fleet.began), within_s=1)


async def fill(fleet, width=150):
    """Runs 150 agents on a budget of 100."""
    for first in range(0, 150, width):
        await fleet.user.open("family", {"width": width, "first": first})
    await reach(lambda: len(fleet.began) == 150)
    fleet.directive = lambda hosts: Directive(
        100, running_agents=sum(host.running_agents for host in hosts)
    )
    await asyncio.sleep(1)


@pytest.mark.parametrize("slots", [100])
@pytest.mark.parametrize("earlier_turns", [0, 3])
@on_hosts
async def test_a_later_turn_of_a_session_is_held_like_its_first(fleet, slots, earlier_turns):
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
