"""One fault at a time under steady load: how long sessions pause, and what runs twice.

The times are virtual, so they are those of the protocol and its timers, with no CPU in them.
"""

import asyncio
from collections import Counter, defaultdict
from itertools import pairwise

import pytest

import stoker
from stoker import sim
from stoker.config import InstanceConfig, NodeConfig
from stoker.errors import Unavailable
from stoker.protocol.requests import Open
from stoker.sim.ledger import LEDGER
from tests.sim.evidence import Evidence, Touch, two_holders

STEP_S = 0.1
SESSIONS = 12


class Steady:
    """Sessions that make one short call after another until they are told to stop."""

    def __init__(self, seed):
        self.now = asyncio.get_running_loop().time
        self.evidence = Evidence(self.now)
        self.resolved_at, self.starts, self.places = defaultdict(list), Counter(), Counter()
        groups = [[InstanceConfig(name=f"sandbox-{n}", slots=64)] for n in range(3)]
        config = sim.layout("steady", groups, hosts=3, globals_=2, shards=12)
        self.cluster = sim.SimCluster(config, self.make_app(), engines=None, seed=seed)

    def make_app(self):
        app = stoker.App("steady")

        async def body(seconds):
            step, serial = stoker.step(), self.evidence.serial()
            self.starts[step.key] += 1
            self.places[step.instance] += 1
            for wait_s in (0, seconds):
                await asyncio.sleep(wait_s)
                if step.object:
                    touch = Touch(self.now(), step.session, sim.current_node(), step.fence, serial)
                    self.evidence.touches.append(touch)

        @app.tool
        async def work(seconds: float) -> None:
            await body(seconds)

        @app.stateful
        class Tally:
            def __init__(self) -> None:
                self.count = 0

            async def add(self, seconds: float) -> int:
                self.count += 1
                await body(seconds)
                return self.count

        @app.agent
        async def worker(stateful: bool, seconds: float) -> bool:
            call, stop, count = Tally().add if stateful else work, stoker.receive(), 0
            times = self.resolved_at[stoker.info().session]
            while not stop.done():
                count += 1
                if await call(seconds) not in (None, count):
                    return False
                if len(times) < count:
                    times.append(self.now())
            return True

        return app

    async def play(self, fault, stateful, seconds):
        async with self.cluster:
            self.client = self.cluster.client(timeout_s=None)
            args = {"stateful": stateful, "seconds": seconds}
            sessions = [await self.client.open("worker", args, id=f"s{n}") for n in range(SESSIONS)]
            await asyncio.sleep(3.3)
            await fault(self)
            await asyncio.sleep(6)
            async with asyncio.timeout(seconds + 10):
                for session in sessions:
                    await session.send("stop")
                assert all([await session.result() for session in sessions])
        assert not list(two_holders(self.evidence))

    @property
    def pause_s(self):
        gaps = (b - a for times in self.resolved_at.values() for a, b in pairwise(times))
        return max(gaps) - STEP_S

    @property
    def repeats(self):
        return sum(self.starts.values()) - len(self.starts)


def steady(fault, stateful=False, seconds=STEP_S, seed=0):
    async def main():
        world = Steady(seed)
        await world.play(fault, stateful, seconds)
        return world

    return sim.run(main())


def harm(do, target, *victims, for_s=12.0, count=1):
    return lambda world: world.cluster.fault(do, target, victims, for_s, count)


def cut(senders, receivers):
    async def fault(world):
        with world.cluster.network.cut(senders, receivers):
            await asyncio.sleep(12)

    return fault


HOSTS = [f"host-{n}" for n in range(3)]
NODES = [f"instances-{n}" for n in range(3)]

PAUSES = {
    "host killed": (harm("kill", "host", "host-0"), False, 2.0),
    "host paused": (harm("pause", "host", "host-0"), False, 3.0),
    "host isolated": (harm("isolate", "host", "host-0"), False, 3.0),
    "host muted": (harm("mute", "host", "host-0"), False, 3.0),
    "host cut from the ledger": (cut(["host-0"], [LEDGER]), False, 3.0),
    "host hears no instance": (cut(NODES, ["host-0"]), False, 3.0),
    "ledger leader killed": (harm("kill", "ledger-leader"), False, 2.0),
    "ledger leader killed, stateful": (harm("kill", "ledger-leader"), True, 2.0),
    "ledger follower wiped": (harm("wipe", "ledger-follower"), False, 0.05),
    "global killed": (harm("kill", "global"), False, 0.05),
    "every global killed": (harm("kill", "global", "global-0", "global-1"), False, 0.05),
    "host killed, stateful": (harm("kill", "host", "host-0"), True, 2.0),
    "sandbox killed": (harm("kill", "sandbox", "instances-0"), False, 2.0),
    "sandbox killed, stateful": (harm("kill", "sandbox", "instances-0"), True, 7.0),
    "holder paused, then wakes": (harm("pause", "sandbox", "instances-0"), True, 7.0),
    "holder reaches the ledger but no host": (cut(["instances-0"], HOSTS), True, 7.0),
    "holder hears no host": (cut(HOSTS, ["instances-0"]), True, 7.0),
    "holder cut from the ledger": (cut(["instances-0"], [LEDGER]), True, 7.0),
    "split": (harm("split", "", "host-0", "instances-0", "global-0"), False, 4.0),
}


@pytest.mark.parametrize("name", PAUSES)
def test_sessions_pause_only_briefly(name):
    fault, stateful, limit_s = PAUSES[name]
    assert steady(fault, stateful).pause_s <= limit_s


@pytest.mark.parametrize("stateful", [False, True])
@pytest.mark.parametrize("do", ["kill", "pause", "isolate", "mute"])
def test_a_long_step_survives_its_host(do, stateful):
    assert steady(harm(do, "host", "host-0"), stateful, seconds=90).repeats == 0


def test_a_long_step_survives_every_host():
    assert steady(harm("kill", "host", *HOSTS), seconds=90).repeats == 0


@pytest.mark.parametrize("stateful", [False, True])
def test_with_no_majority_all_pause_and_then_resume(stateful):
    world = steady(harm("kill", "ledger", for_s=20, count=2), stateful)
    assert 20 <= world.pause_s + STEP_S <= 24
    assert stateful or world.repeats == 0


def test_a_host_cut_off_from_the_majority_refuses_new_sessions():
    async def fault(world):
        with world.cluster.network.cut(["host-0", "nearby"], None):
            host = world.cluster.sessions("host-0")[0]
            await asyncio.sleep(3)
            for n in range(6):
                with pytest.raises(Unavailable):
                    await host.ask(Open(f"new{n}", "", "worker", b'{"stateful":false,"seconds":1}'))

    assert steady(fault).pause_s <= 3


@pytest.mark.parametrize("stateful", [False, True])
@pytest.mark.parametrize("name", ["host-0", "instances-0"])
def test_a_drained_node_can_be_killed_at_no_cost(name, stateful):
    async def fault(world):
        async with asyncio.timeout(20):
            while await world.client.drain(name):  # noqa: ASYNC110
                await asyncio.sleep(0.2)
        world.cluster.kill(name)

    world = steady(fault, stateful)
    assert world.repeats == 0 and world.pause_s <= 1


def test_nodes_join_under_load():
    async def fault(world):
        sandbox = InstanceConfig(name="sandbox-new", slots=64)
        for role, carried in (("host", []), ("instances", [sandbox])):
            node = NodeConfig(name=f"{role}-new", role=role, address=role, instances=carried)
            world.cluster.config.nodes.append(node)
            world.cluster.start(node.name)
        await asyncio.sleep(5)
        assert world.cluster.hosts["host-new"].stats().shards == 3

    world = steady(fault)
    assert world.places["sandbox-new"] and world.repeats == 0 and world.pause_s <= 1
