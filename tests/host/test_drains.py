"""Sandboxes that are drained, or gone, while sessions still want them."""

import asyncio

import pytest

import stoker
from stoker import sim
from stoker.config import InstanceConfig
from tests.host.rig import Parrot, reach, simulated, turn
from tests.host.test_deploys import drain


@simulated()
async def test_a_pool_s_last_instance_is_drained_although_calls_wait_for_it(c):
    await drain(c, "box-0")
    session = await c.user.open("fan", {"width": 30, "seconds": 5})
    await asyncio.sleep(1)
    await drain(c, "box-1")
    await c.user.drain("box-1", undo=True)
    assert len(await session.result()) == 30


@simulated()
async def test_a_host_that_reaches_only_a_drained_sandbox_gives_its_shards_up(c):
    sessions = [await c.user.open("counter", {}) for _ in range(12)]
    await drain(c, "instances-1")
    with c.network.cut(["host-0"], ["instances-0"]), c.network.cut(["instances-0"], ["host-0"]):
        async with asyncio.timeout(30):
            assert [await turn(s, 1) for s in sessions] == [1] * 12


@simulated()
async def test_a_session_with_an_object_is_deleted_while_no_sandbox_is_up(c):
    session = await c.user.open("counter", {})
    await turn(session, 1)
    c.kill("instances-0")
    c.kill("instances-1")
    async with asyncio.timeout(15):
        await session.delete()


@simulated()
async def test_a_dead_sandbox_is_missed_although_the_ledger_is_slow(c):
    session = await c.user.open("fan", {"width": 8, "seconds": 20})
    c.weather.commit_s = 0.5
    await asyncio.sleep(10)
    c.kill("instances-0")
    await reach(lambda: c.counters()["instances_lost"], within_s=10)
    assert len(await session.result()) == 8


@pytest.mark.parametrize("undo", [False, True])
@pytest.mark.parametrize("long_s", [7, 600])
def test_a_drain_waits_for_long_calls_but_other_objects_do_not(long_s, undo):
    app, quick = stoker.App("rig"), []

    @app.stateful
    class Bench:
        async def run(self, seconds: float) -> None:
            if not seconds:
                quick.append((asyncio.get_running_loop().time(), stoker.step().instance))
            await asyncio.sleep(seconds)

    @app.agent
    async def worker(first_s: float, seconds: float, pause_s: float) -> None:
        bench = Bench()
        await bench.run(first_s)
        while True:
            await bench.run(seconds)
            await asyncio.sleep(pause_s)

    @app.agent
    async def job() -> None:
        overlapping = [worker(long_s * n / 3, long_s, 0) for n in (1, 2, 3)]
        await asyncio.gather(worker(0, 0, 0.2), *overlapping)

    async def story():
        config = sim.layout("rig", [[InstanceConfig(name=f"box-{n}")] for n in range(2)], shards=4)
        async with sim.SimCluster(config, app, Parrot, 0) as c, asyncio.timeout(600):
            c.user = c.client(timeout_s=60)
            await c.user.open("job")
            await reach(lambda: quick)
            await c.user.drain(first := quick[0][1])
            await asyncio.sleep(1)
            if undo:
                await c.user.drain(first, undo=True)
            count = len(quick)
            await reach(lambda: len(quick) > count + 5, within_s=5)
            if undo:
                await asyncio.sleep(60)
                assert {instance for _, instance in quick} == {first}
            elif long_s < 60:
                await drain(c, first)

    sim.run(story())
