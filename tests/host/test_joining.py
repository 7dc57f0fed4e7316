"""Nodes that no file lists come and go, and the metrics say how many are wanted."""

import asyncio

import pytest

from stoker.config import InstanceConfig, NodeConfig
from stoker.host.cluster.presence import LEFT_AFTER_S, RETIRE_AFTER_S
from stoker.observe.overview import Window, summarise
from stoker.protocol.requests import ReadStats
from tests.host.rig import crash_hosts, reach, simulated

GONE_S = LEFT_AFTER_S + 15


def sandbox(name, address=None, slots=2):
    box = InstanceConfig(name=name, slots=slots)
    return NodeConfig(name=name, role="instances", address=address or f"{name}:1", instances=[box])


def host(name):
    return NodeConfig(name=name, role="host", address=f"{name}:1")


def entries(c):
    return c.hosts["host-0"]._membership._entries


async def overview(c):
    stats = await c.hosts["host-0"].ask(ReadStats())
    (window := Window()).add(stats, 0.0)
    return summarise(stats, [], window, stats.cells[0].nodes)


async def pool(c, name="sandbox"):
    return next(each for each in (await overview(c)).pools if each.name == name)


async def join(c, *nodes):
    for node in nodes:
        c.join(node)
    await asyncio.sleep(5)


@simulated(slots=2, shards=8)
async def test_nodes_that_join_take_work_and_leave_no_trace(c):
    await join(c, sandbox("pod-a"), sandbox("pod-b"), host("pod-c"))
    assert (await pool(c)).slots == 8
    assert c.hosts["pod-c"].shards
    session = await c.user.open("fan", {"width": 8, "seconds": 6})
    await asyncio.sleep(2)
    assert all(each.running for each in (await pool(c)).instances if "pod" in each.name)
    await c.user.drain("pod-b")
    await asyncio.gather(*map(c.stop, ["pod-a", "pod-b", "pod-c"]))
    assert len(await session.result()) == 8
    assert set(c.runs.values()) == {1}
    for _ in range(int(GONE_S)):
        assert not (await overview(c)).warnings
        await asyncio.sleep(1)
    assert "pod-a" not in entries(c) and "pod-c" not in entries(c) and "pod-b" not in entries(c)
    await join(c, sandbox("pod-b"))
    assert (await pool(c)).slots == 6, "its drain went with it"


@pytest.mark.parametrize("node", [sandbox("pod"), host("pod")], ids=["sandbox", "host"])
@simulated()
async def test_one_that_is_lost_is_a_warning_until_it_is_removed(c, node):
    await join(c, node)
    c.kill("pod")
    await asyncio.sleep(RETIRE_AFTER_S - 20)
    assert any("pod" in text for text in (await overview(c)).warnings)
    await asyncio.sleep(30 + GONE_S)
    assert "pod" not in entries(c)
    assert not (await overview(c)).warnings


@simulated()
async def test_one_host_that_cannot_hear_it_does_not_remove_it(c):
    await join(c, sandbox("pod"))
    with c.network.cut(["host-1"], ["pod"]):
        for _ in range(int(RETIRE_AFTER_S + 2 * GONE_S) * 5):
            await asyncio.sleep(0.2)
            assert "pod" in entries(c)
    assert not entries(c)["pod"].stopping


@simulated()
async def test_a_lost_pod_whose_address_is_used_again_does_not_come_back(c):
    await join(c, sandbox("pod-a", "ip:1"))
    c.kill("pod-a")
    await join(c, sandbox("pod-b", "ip:1"))
    await asyncio.sleep(10)
    await c.stop("pod-b")
    await asyncio.sleep(GONE_S)
    assert not entries(c).keys() & {"pod-a", "pod-b"}


@simulated()
async def test_a_pool_that_begins_with_or_shrinks_to_nothing_waits_and_asks_for_slots(c):
    for node in c.config.nodes:
        node.instances = [each for each in node.instances if each.pool != "sandbox"]
    for name in "instances-0", "instances-1":
        c.kill(name)
        c.start(name)
    await asyncio.sleep(5)
    await crash_hosts(c)
    first = await c.user.open("once")
    await asyncio.sleep(10)
    assert (await pool(c)).slots_wanted == 1
    assert "No sandbox has joined" in str((await overview(c)).warnings)
    await join(c, sandbox("pod-a"), sandbox("pod-b"))
    assert await first.result() == "once@1"
    await asyncio.gather(c.stop("pod-a"), c.stop("pod-b"))
    await asyncio.sleep(2 * GONE_S)
    assert (await pool(c)).slots_wanted == 0
    session = await c.user.open("once")
    await asyncio.sleep(30)
    assert ((await pool(c)).slots, (await pool(c)).slots_wanted) == (0, 1)
    await join(c, sandbox("pod-c"))
    assert await session.result() == "once@1"
    await reach(lambda: not entries(c).keys() & {"pod-a", "pod-b"})


@pytest.mark.parametrize("agents", [2, 12, 36])
@simulated(slots=2)
async def test_wanted_slots_count_the_work_that_is_held_or_refused(c, agents):
    async def user(number):
        async with c.client(f"user-{number}", timeout_s=3600) as client:
            while True:
                await (await client.open("once", {"seconds": 5 + number / 10})).result()

    users = [asyncio.create_task(user(number)) for number in range(agents)]
    await asyncio.sleep(60)
    readings = [await asyncio.sleep(1, (await pool(c)).slots_wanted) for _ in range(30)]
    assert sum(readings) / 30 == pytest.approx(agents, rel=0.25)
    assert (await pool(c, "model")).slots_wanted == 0
    await c.user.drain("box-0")
    await asyncio.sleep(1)
    assert (await pool(c)).slots == 2
    for each in users:
        each.cancel()
