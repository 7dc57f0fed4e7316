"""Requests that crash model servers, and servers that are killed round innocent ones."""

import asyncio
from contextlib import asynccontextmanager
from random import Random

import msgspec
import pytest

import stoker
from stoker import sim
from stoker.config import InstanceConfig
from stoker.protocol.outcomes import OutcomeStatus, Result, Retry, Suspicion, Timing, failed
from stoker.protocol.signals import Instance

app = stoker.App("fragile")
model = app.model("model")


@app.agent
async def ask(seconds: float, poison: bool = False, padding: int = 0) -> str:
    try:
        return await model.ask(f"{seconds} {poison} {'x' * padding}")
    except stoker.CallFailed as error:
        return error.kind


class Fragile:
    """A prompt says how long it takes, and whether the server then crashes."""

    def __init__(self, config):
        self.config, self.up, self.crashes, self.fallen = config, True, 0, asyncio.Event()

    def fall(self, for_s):
        if self.up:
            self.up, self.crashes = False, self.crashes + 1
            self.fallen.set()
            self.fallen = asyncio.Event()
            asyncio.get_running_loop().call_later(for_s, setattr, self, "up", True)

    async def describe(self):
        return Instance(self.config.name, "model", 64, 1_000_000, 16) if self.up else None

    async def complete(self, completion):
        down = failed("EngineDown", "", Retry.FREE)
        if not self.up:
            return down
        seconds, poison, _ = msgspec.json.decode(completion.messages[-1])["content"].split(" ")
        try:
            await asyncio.wait_for(self.fallen.wait(), float(seconds))
        except TimeoutError:
            if poison == "False":
                return Result(OutcomeStatus.OK, b'{"role":"assistant","content":"ok"}', Timing())
            self.fall(20)
        down.suspicion = Suspicion(crashes=1)
        return down

    def order(self, orders):
        pass


@asynccontextmanager
async def fleet(size, seed=0):
    engines = []

    def engine(config):
        engines.append(Fragile(config))
        return engines[-1]

    servers = [InstanceConfig(name=f"m{n}", pool="model", slots=64) for n in range(size)]
    config = sim.layout("fragile", [servers], hosts=1, shards=1)
    async with sim.SimCluster(config, app, engine, seed) as cluster, asyncio.timeout(3600):
        client = cluster.client(timeout_s=60)

        async def answer(seconds, poison=False, padding=0):
            arguments = {"seconds": seconds, "poison": poison, "padding": padding}
            return await (await client.open("ask", arguments)).result()

        yield engines, answer, cluster


@pytest.mark.parametrize(
    ("size", "poisons", "padding", "crashes_max"),
    [(1, 1, 0, 6), (2, 1, 0, 6), (8, 1, 0, 6), (1, 3, 0, 18), (2, 1, 400_000, 9)],
)
def test_a_request_that_crashes_servers_fails_and_its_neighbours_do_not(
    size, poisons, padding, crashes_max
):
    async def play():
        async with fleet(size) as (engines, answer, _):
            bad = [answer(0.3, True, padding) for _ in range(poisons)]
            answers = await asyncio.gather(*bad, answer(0.4), answer(2), answer(15))
        assert answers == ["CrashesEngine"] * poisons + ["ok"] * 3
        assert sum(engine.crashes for engine in engines) <= crashes_max

    sim.run(play())


@pytest.mark.parametrize(("size", "gap_s"), [(1, 3), (1, 20), (2, 2), (8, 0.5)])
def test_no_step_fails_for_servers_that_are_killed_round_it(size, gap_s):
    async def play():
        rng = Random(size)
        async with fleet(size) as (engines, answer, cluster):
            answers = asyncio.gather(*(answer(seconds) for seconds in (0.5, 3, 10, 60) * 2))
            for _ in range(round(300 / gap_s)):
                await asyncio.sleep(gap_s * rng.uniform(0.5, 1.5))
                rng.choice(engines).fall(1)
            assert await answers == ["ok"] * 8
            assert cluster.counters()["suspects_tried"]

    sim.run(play())


async def restart_model_node(cluster, down_s):
    (node,) = (n.name for n in cluster.config.nodes if n.instances)
    cluster.kill(node)
    await asyncio.sleep(down_s)
    cluster.start(node)


@pytest.mark.parametrize(("poisons", "down_s"), [(1, 1), (1, 30), (2, 1)])
def test_a_request_that_also_ends_the_controllers_node_fails(poisons, down_s, monkeypatch):
    async def play():
        crashes = asyncio.Queue()
        monkeypatch.setattr(Fragile, "fall", lambda self, _: crashes.put_nowait(None))
        complete, restarts = Fragile.complete, []

        async def die_silently(self, completion):
            result = await complete(self, completion)
            return result if result.status is OutcomeStatus.OK else await asyncio.Future()

        async def end_node(cluster):
            while len(restarts) < 10 * poisons:
                restarts.append(await crashes.get())
                await restart_model_node(cluster, down_s)
                while not crashes.empty():
                    crashes.get_nowait()

        monkeypatch.setattr(Fragile, "complete", die_silently)
        async with fleet(1) as (_, answer, cluster):
            ending = asyncio.create_task(end_node(cluster))
            bad = [answer(0.3, True) for _ in range(poisons)]
            answers = await asyncio.gather(*bad, answer(2), answer(15))
            ending.cancel()
        assert answers == ["CrashesEngine"] * poisons + ["ok"] * 2

    sim.run(play())


@pytest.mark.parametrize("gap_s", [2, 5, 20])
def test_no_step_fails_for_a_controller_that_is_killed_round_it(gap_s):
    async def play():
        rng = Random(gap_s)
        async with fleet(1) as (_, answer, cluster):
            answers = asyncio.gather(*(answer(seconds) for seconds in (0.5, 3, 10, 60) * 2))
            for _ in range(round(300 / gap_s)):
                await asyncio.sleep(gap_s * rng.uniform(0.5, 1.5))
                await restart_model_node(cluster, 0.5)
            assert await answers == ["ok"] * 8

    sim.run(play())


@pytest.mark.parametrize("restarts", [4, 5])
def test_steps_that_were_only_unlucky_still_run_together(restarts, monkeypatch):
    async def play():
        sent, complete = asyncio.Queue(), Fragile.complete
        monkeypatch.setattr(Fragile, "complete", lambda *a: sent.put_nowait(0) or complete(*a))
        async with fleet(1) as (_, answer, cluster):
            answers = asyncio.gather(*(answer(100) for _ in range(8)))
            async with asyncio.timeout(400):
                for _ in range(restarts):
                    for _ in range(8):
                        await sent.get()
                    await asyncio.sleep(10)
                    await restart_model_node(cluster, 0.5)
                assert await answers == ["ok"] * 8

    sim.run(play())


async def restart_machine(cluster, down_s):
    nodes = [node.name for node in cluster.config.nodes if node.role != "global"]
    for node in nodes:
        cluster.kill(node)
    await asyncio.sleep(down_s)
    for node in nodes:
        cluster.start(node)


@pytest.mark.parametrize(("lasts_s", "down_s"), [(0.1, 1), (0.3, 30), (5, 1)])
def test_a_request_that_also_ends_its_host_fails(lasts_s, down_s, monkeypatch):
    crashes, complete = [], Fragile.complete

    async def play():
        fallen = asyncio.Event()

        async def end_machine(self, completion):
            if b"True" not in completion.messages[-1]:
                return await complete(self, completion)
            await asyncio.sleep(lasts_s)
            fallen.set()
            await asyncio.Future()

        async def restart(cluster):
            while len(crashes) < 12:
                crashes.append(await fallen.wait())
                fallen.clear()
                await restart_machine(cluster, down_s)

        monkeypatch.setattr(Fragile, "complete", end_machine)
        async with fleet(1) as (_, answer, cluster):
            restarting = asyncio.create_task(restart(cluster))
            answers = await asyncio.gather(answer(0, True), answer(15))
            restarting.cancel()
        assert answers == ["CrashesEngine", "ok"]

    sim.run(play())


@pytest.mark.parametrize("gap_s", [3, 5, 20])
def test_no_step_fails_for_a_machine_that_is_killed_round_it(gap_s):
    async def play():
        rng = Random(gap_s)
        async with fleet(1) as (_, answer, cluster):
            answers = asyncio.gather(*(answer(seconds) for seconds in (0.5, 3, 10, 60) * 2))
            for _ in range(round(300 / gap_s)):
                await asyncio.sleep(gap_s * rng.uniform(0.5, 1.5))
                await restart_machine(cluster, 0.5)
            assert await answers == ["ok"] * 8

    sim.run(play())


def test_a_request_that_ends_its_machine_at_once_fails(monkeypatch):
    async def main():
        fallen = asyncio.Event()

        async def end_machine(self, completion):
            fallen.set()
            await asyncio.Future()

        monkeypatch.setattr(Fragile, "complete", end_machine)
        async with fleet(1) as (_, answer, cluster):
            asking = asyncio.create_task(answer(0, True))
            try:
                for _ in range(12):
                    await asyncio.wait_for(fallen.wait(), 60)
                    fallen.clear()
                    await restart_machine(cluster, 1)
            except TimeoutError:
                return await asking
            asking.cancel()

    assert sim.run(main()) == "CrashesEngine"
