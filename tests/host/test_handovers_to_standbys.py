"""A working shard stays with its owner until the next one has copies of its sessions."""

import asyncio

import pytest

from stoker.host.shards import offers
from stoker.host.standby.follower import Follower
from stoker.protocol.sharding import shard_of
from stoker.system.stopping import STOP_S
from tests.host.rig import reach, simulated
from tests.host.test_deploys import drain
from tests.host.test_stopping import took_s


@pytest.fixture
def gate(monkeypatch):
    """No copy is built until `gate.is_open`."""
    build = Follower._build

    async def gated(*args):
        await reach(lambda: gated.is_open, within_s=600)
        return await build(*args)

    gated.is_open = False
    monkeypatch.setattr(Follower, "_build", gated)
    return gated


async def open_one_a_shard(c):
    ids = {shard_of(f"s{n}", c.config.shards): f"s{n}" for n in range(100)}
    args, shards = {"label": "x", "ends": [200, 200]}, set(c.hosts["host-0"].shards)
    sessions = [await c.user.open("staggered", args, id=ids[shard]) for shard in shards]
    await asyncio.sleep(2)
    return sessions


async def begin_drain(c):
    """One session works in each shard of the host that drains."""
    shards, sessions = set(c.hosts["host-0"].shards), await open_one_a_shard(c)
    await c.user.drain("host-0")
    await asyncio.sleep(10)
    assert set(c.hosts["host-0"].shards) == shards
    return sessions


async def finish(c, sessions):
    assert [len(await session.result()) for session in sessions] == [2] * len(sessions)
    assert set(c.runs.values()) == {len(sessions)}


@simulated()
async def test_the_heir_replays_every_agent_first_and_runs_no_step(c, gate):
    sessions = await begin_drain(c)
    gate.is_open = True
    await drain(c, "host-0")
    await finish(c, sessions)
    assert c.counters()["agents_from_copies"] == 3 * len(sessions)  # Each has two children.
    assert not c.counters()["entries_replayed"]
    await asyncio.sleep(1)
    assert not c.hosts["host-1"]._rt.executor._runs


@simulated()
async def test_a_drain_does_not_wait_for_ever_for_a_slow_heir(c, gate):
    sessions = await begin_drain(c)
    await reach(lambda: not c.hosts["host-0"].shards, within_s=2 * offers.WAIT_S_MAX + 5)
    await finish(c, sessions)


@simulated()
async def test_a_host_that_is_asked_to_stop_hands_over_before_its_time_is_up(c, gate):
    sessions = await open_one_a_shard(c)
    assert STOP_S / 2 < await took_s(c.hosts["host-0"].drain()) < STOP_S - 1
    await reach(lambda: len(c.hosts["host-1"].shards) == 4, within_s=0.5)
    await finish(c, sessions)


@simulated(hosts=3, shards=6)
async def test_a_shard_is_offered_to_another_if_its_heir_is_lost(c, gate):
    sessions = await begin_drain(c)
    c.kill("host-2")
    gate.is_open = True
    await reach(lambda: len(c.hosts["host-1"].shards) == 6, within_s=15)
    await finish(c, sessions)


@simulated()
async def test_the_heir_takes_over_as_usual_if_the_owner_is_lost(c, gate):
    sessions = await begin_drain(c)
    c.kill("host-0")
    await reach(lambda: len(c.hosts["host-1"].shards) == 4, within_s=3)
    await finish(c, sessions)


@simulated()
async def test_the_owner_keeps_its_shards_if_the_drain_is_undone(c, gate):
    sessions = await begin_drain(c)
    shards = set(c.hosts["host-0"].shards)
    await c.user.drain("host-0", undo=True)
    await asyncio.sleep(10)
    gate.is_open = True
    await finish(c, sessions)
    assert shards <= set(c.hosts["host-0"].shards) and not c.counters()["copies_used"]
