"""How shards move between hosts that work."""

import asyncio
from unittest.mock import AsyncMock

import pytest

from stoker.host.shards.owned import OwnedShards
from stoker.protocol.sharding import shard_of
from tests.host.rig import reach, simulated, turn


def shard_counts(c):
    return [len(host._rt.shards) for host in c.hosts.values()]


@pytest.mark.parametrize("cause", ["balance", "drain"])
@simulated(shards=120, hosts=4, policy="blind")
async def test_working_shards_move_in_rounds_of_a_few_sessions_an_heir(c, monkeypatch, cause):
    monkeypatch.setattr("stoker.host.shards.ownership.SESSIONS_AN_HEIR", 3)
    if cause == "balance":
        c.kill("host-0")
        await reach(lambda: shard_counts(c) == [40] * 3)
    ids = {shard_of(id, 120): id for id in map(str, range(2000))}.values()
    sessions = [await c.user.open("sleeper", {"seconds": 60}, id=id) for id in ids]
    monkeypatch.setattr("stoker.host.shards.recovery.SLICE_GAP_S", 0.5)
    monkeypatch.setattr(OwnedShards, "working_sessions", lambda self, n: n in self.managers)
    moving = []

    def has_settled():
        shards = (shard for host in c.hosts.values() for shard in host._rt.shards.values())
        moving.append(120 - sum(not shard.recovering for shard in shards))
        return shard_counts(c) == ([30] * 4 if cause == "balance" else [0, 40, 40, 40])

    c.start("host-0") if cause == "balance" else await c.user.drain("host-0")
    await reach(has_settled, within_s=40 if cause == "balance" else 8)
    assert max(moving) == (3 if cause == "balance" else 9)
    assert all([await each.result() >= 60 for each in sessions])


@simulated(shards=8, hosts=4)
async def test_a_dead_hosts_shards_move_at_once(c, monkeypatch):
    await reach(lambda: [host.stats().shards for host in c.hosts.values()] == [2, 2, 2, 2])
    await asyncio.sleep(3)
    calls, call = [], c.ledgers[0].call
    monkeypatch.setattr(c.ledgers[0], "call", lambda *a, **k: calls.append(a[0]) or call(*a, **k))
    await asyncio.sleep(10)
    for name in c.hosts:  # Five beats and the uptime each second, and now and then the space.
        assert 55 <= calls.count(name) <= 70
    c.kill("host-1")
    await reach(lambda: sum(host.stats().shards for host in c.hosts.values()) == 8, within_s=1.6)
    await reach(lambda: all(host.ready for host in c.hosts.values()), within_s=0.3)


async def lose_a_holder(c):
    """Returns a session whose owner has just begun to wait for its lost sandbox's lease."""
    session = await c.user.open("counter", {"seconds": 0})
    await turn(session, 1)
    (state,) = (it for host in c.hosts.values() for it in host._rt.state.bound.values())
    c.kill(state.history.binding.instance.replace("box", "instances"))
    await session.send(1)
    await reach(lambda: state.lease.timer)
    return state


@simulated(hosts=2)
async def test_balancing_leaves_a_shard_that_waits_out_a_lease(c):
    state = await lose_a_holder(c)
    (owner,) = (host for host in c.hosts.values() if state.shard.number in host.shards)
    owner._ownership._in_order_of_keeping = lambda mine, _: sorted(
        mine, key=state.shard.number.__eq__
    )
    owner._owned_shards.most_steps = state.shard.number.__ne__
    owner._peers._weight._become(1)
    await reach(lambda: len(owner.shards) == 1, 3)
    assert state.shard.owned and state.lease.timer


@pytest.mark.parametrize(("count", "stays_ready"), [(2, True), (20, False)])
@simulated(hosts=2, shards=100)
async def test_a_few_shards_that_are_moving_make_no_host_unready(c, count, stays_ready):
    await asyncio.sleep(5)
    for host in c.hosts.values():
        host._ownership._take = AsyncMock()
    for shard in [*c.hosts["host-0"].shards][:count]:
        c.hosts["host-0"]._owned_shards.give_up(shard)
    await asyncio.sleep(1)
    assert [host.ready for host in c.hosts.values()] == [stays_ready] * 2
