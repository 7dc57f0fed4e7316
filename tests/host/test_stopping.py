"""A node that is asked to stop drains first, for a limited time."""

import asyncio

import pytest
from msgspec.structs import replace

from stoker import sim
from stoker.blobs.names import name_blob
from stoker.cluster.data.backup import back_up, restore
from stoker.cluster.data.shape import SHAPE_KEY, Shape
from stoker.ledger.interface import Put
from stoker.protocol import stored
from stoker.protocol.bindings import PARTINGS, Binding, Parting
from stoker.protocol.outcomes import Holds, Saved
from stoker.system.stopping import STOP_S
from tests.host.rig import Parrot, reach, simulated, turn
from tests.host.test_background_work import leave_memory, work_in_the_background
from tests.host.test_directories import begin, ledger_items
from tests.host.test_history_in_blobs import SWEPT_S

INSTANCES = "instances-0", "instances-1"


def busy_node(c):
    (name,) = (name for name in INSTANCES if c.running[name].node.board.held())
    return name


async def took_s(work):
    now = asyncio.get_running_loop().time
    began_s = now()
    await work
    return now() - began_s


@simulated()
async def test_a_running_call_ends_first_and_the_drain_ends_with_the_process(c):
    session = await c.user.open("once", {"seconds": 8})
    await asyncio.sleep(3)
    first = busy_node(c)
    assert await took_s(c.stop(first)) < 6.5
    assert await session.result() == "once@1" and c.runs["began once"] == 1
    c.start(first)
    await c.stop(next(name for name in INSTANCES if name != first))
    assert await (await c.user.open("once")).result() == "once@1"


@simulated()
async def test_a_call_that_outlasts_the_drain_runs_again(c):
    session = await c.user.open("once", {"seconds": 100})
    await asyncio.sleep(3)
    assert await took_s(c.stop(busy_node(c))) <= STOP_S
    assert await session.result() == "once@1" and c.runs["began once"] == 2


@simulated()
async def test_no_method_begins_on_a_sandbox_that_is_about_to_stop(c):
    """The session's other agents must wait for its longest call, since they share its sandbox."""

    @c.app.stateful
    class Bench:
        async def test(self, label: str, seconds: float) -> None:
            c.runs[label] += 1
            await asyncio.sleep(seconds)

    @c.app.agent
    async def team() -> None:
        async def developer(n: int, seconds: float) -> None:
            bench = Bench()
            for round in range(4):
                await bench.test(f"{n}.{round}", seconds)

        await asyncio.gather(*map(developer, range(3), (6, 11, 17)))

    await c.fault("kill", "node", list(c.running), 0.5)
    session = await c.user.open("team")
    await reach(lambda: c.runs)
    await asyncio.sleep(1)
    await c.stop(busy_node(c))
    await session.result()
    assert set(c.runs.values()) == {1} and not c.counters()["revocations"]


@pytest.mark.parametrize("lacking", ["peer", "ledger"])
@simulated()
async def test_nothing_is_waited_for_that_nobody_could_take_over(c, lacking):
    await c.user.open("once", {"seconds": 100})
    await asyncio.sleep(3)
    with c.ledgers[0].without(range(3 * (lacking == "ledger"))):
        stops = asyncio.gather(*map(c.stop, list(c.running)))
        assert await took_s(stops) < (1 if lacking == "peer" else 10)


@simulated()
async def test_a_rolling_deploy_runs_no_call_twice_and_waits_out_no_lease(c):
    sessions = [await c.user.open("counter", {"seconds": 2}) for _ in range(8)]
    longest_s, is_deployed = 0.0, False

    async def use(session):
        nonlocal longest_s
        while not is_deployed:
            longest_s = max(longest_s, await took_s(turn(session, 1)))

    users = asyncio.gather(*map(use, sessions))
    for name in list(c.running):
        await asyncio.sleep(5)
        await c.stop(name)
        c.start(name)
    is_deployed = True
    await users
    counters = c.counters()
    assert longest_s < 3 and counters["shards_given"] and counters["releases"]
    assert not counters["revocations"] and not counters["resent"]


@pytest.mark.parametrize("is_in_memory", [True, False])
@pytest.mark.parametrize("who", ["sandboxes", "all at once", "hosts first"])
@simulated(shards=1)
async def test_background_work_is_saved_though_nobody_takes_over(c, who, is_in_memory):
    session, breaches = await begin(c)
    await turn(session, "a")
    work_in_the_background(c)
    if not is_in_memory:
        await leave_memory(c)
    names = INSTANCES if who == "sandboxes" else list(c.running)
    for host in list(c.hosts) if who == "hosts first" else ():
        await c.stop(host)
        await asyncio.sleep(20)
    stops = (c.stop(name) for name in names if name in c.running)
    assert await took_s(asyncio.gather(*stops)) < 2
    for name in names:  # The hosts come first.
        c.start(name)
        await asyncio.sleep(SWEPT_S * (name == "global-0" and is_in_memory))
    await reach(lambda: all(host.ready for host in c.hosts.values()))
    assert await turn(session, "b") == ["a+b", 1] and not breaches
    await asyncio.sleep(60)
    assert not await ledger_items(c, PARTINGS)


@pytest.mark.parametrize("shards", [1, 4])
@simulated(shards=1)
async def test_a_backup_of_a_stopped_cluster_has_its_last_saves(c, shards, tmp_path):
    session, _ = await begin(c)
    await turn(session, "a")
    work_in_the_background(c)
    for name in list(c.running):
        await c.stop(name)
    over = Saved("a", "b", Holds(0, added=(name_blob(0, "freed", b"").partition("/")[2],)))
    stale = Parting(Binding("other~1", "box-0", "gone", 1), 0, (over,))
    puts = {SHAPE_KEY: Shape(1, 1, 0), stale.key: stale}.items()
    c.ledgers[0].store.apply([], [Put(key, stored.encode(value)) for key, value in puts])
    await back_up([c.ledgers[0].store], 1, tmp_path / "backup")
    copy = sim.SimCluster(replace(c.config, shards=shards), c.app, Parrot, seed=1)
    await restore([copy.ledgers[0].store], copy.config, tmp_path / "backup")
    async with copy:
        session = copy.client(timeout_s=60).session(session.id)
        session.cursor = 1
        assert await turn(session, "b") == ["a+b", 1]
