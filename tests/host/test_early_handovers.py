"""With `replay_early`, a working shard stays with its owner until the next one has replayed it."""

import asyncio

import pytest

from stoker.host.shards import offers
from stoker.host.shards.early import KeptReplay
from stoker.protocol.sharding import shard_of
from tests.host.rig import reach, simulated
from tests.host.test_deploys import drain


@pytest.fixture
def gate(monkeypatch):
    """No early replay ends until `gate.is_open`. `gate.passed` counts the agents replayed."""
    run = KeptReplay._execute

    async def gated(*args):
        await reach(lambda: gated.is_open, within_s=600)
        gated.passed += 1
        return await run(*args)

    gated.is_open, gated.passed = False, 0
    monkeypatch.setattr(KeptReplay, "_execute", gated)
    return gated


async def begin_drain(c):
    """One session works in each shard of the host that drains."""
    ids = {shard_of(f"s{n}", c.config.shards): f"s{n}" for n in range(100)}
    args, shards = {"width": 2, "seconds": 200}, set(c.hosts["host-0"].shards)
    sessions = [await c.user.open("fan", args, id=ids[shard]) for shard in shards]
    await asyncio.sleep(2)
    await c.user.drain("host-0")
    await asyncio.sleep(10)
    assert set(c.hosts["host-0"].shards) == shards
    return sessions


async def finish(c, sessions):
    assert [len(await session.result()) for session in sessions] == [2] * len(sessions)


@simulated(replay_early=True)
async def test_the_heir_replays_every_agent_first_and_runs_no_step(c, gate):
    sessions = await begin_drain(c)
    gate.is_open = True
    await drain(c, "host-0")
    assert gate.passed == 3 * len(sessions)  # Each has two children.
    await finish(c, sessions)
    assert set(c.runs.values()) == {len(sessions)}
    assert not c.hosts["host-1"]._rt.executor._runs


@simulated(replay_early=True)
async def test_a_drain_does_not_wait_for_ever_for_a_slow_heir(c, gate):
    sessions = await begin_drain(c)
    await reach(lambda: not c.hosts["host-0"].shards, within_s=2 * offers.WAIT_S_MAX + 5)
    await finish(c, sessions)


@simulated(replay_early=True, hosts=3, shards=6)
async def test_a_shard_is_offered_to_another_if_its_heir_is_lost(c, gate):
    sessions = await begin_drain(c)
    c.kill("host-2")
    gate.is_open = True
    await reach(lambda: len(c.hosts["host-1"].shards) == 6, within_s=15)
    await finish(c, sessions)


@simulated(replay_early=True)
async def test_the_heir_takes_over_as_usual_if_the_owner_is_lost(c, gate):
    sessions = await begin_drain(c)
    c.kill("host-0")
    await reach(lambda: len(c.hosts["host-1"].shards) == 4, within_s=3)
    await finish(c, sessions)


@simulated(replay_early=True)
async def test_the_early_runs_are_dropped_if_the_drain_is_undone(c, gate):
    sessions = await begin_drain(c)
    shards = set(c.hosts["host-0"].shards)
    await c.user.drain("host-0", undo=True)
    await asyncio.sleep(10)
    gate.is_open = True
    await finish(c, sessions)
    assert shards <= set(c.hosts["host-0"].shards) and not gate.passed
