"""A standby has copies of the sessions that are dear to replay. A takeover goes on from them."""

import asyncio
from collections import Counter
from unittest.mock import AsyncMock, patch

import pytest

from stoker.host.standby import feeder
from stoker.host.standby.updates import Incoming
from stoker.protocol.gauge import Gauge
from stoker.protocol.sharding import shard_of
from tests.host.rig import reach, simulated
from tests.host.test_stopping import took_s

LANES = [[(14, 1)], [(3, 2), (7, 1)], [(4, 3)]]
"""Children that end, restart and follow one another, for 70 s."""


def ids_on(c, host, count):
    shards = c.hosts[host].shards
    return [id for n in range(999) if shard_of(id := f"s{n}", c.config.shards) in shards][:count]


async def open_crews(c, ids, size=60_000):
    args = {"lanes": LANES, "size": size}
    return [await c.user.open("crew", args | {"label": "crew"}, id=id) for id in ids]


async def finish(c, sessions, size=60_000):
    """Each has the answer of a session that meets no fault, and none of its steps ran twice."""
    answers = [await session.result() for session in sessions]
    assert set(c.runs.values()) == {len(sessions)}
    (calm,) = await open_crews(c, ["calm"], size)
    assert answers == [await calm.result()] * len(sessions)


@pytest.mark.parametrize("fault", ["kill", "pause", "isolate"])
@pytest.mark.parametrize("seed", range(3))
@simulated(slots=200, hosts=4, shards=24)
async def test_a_lost_hosts_sessions_go_on_with_no_replay(c, fault, seed):
    sessions = await open_crews(c, ids_on(c, "host-0", 12))
    await asyncio.sleep(21 + 21.37 * seed)
    with c.faulty(fault, "host", ["host-0"]):
        waited_s = await took_s(reach(lambda: c.counters()["copies_used"] == len(sessions)))
        assert waited_s < (0.2 if fault == "kill" else 0.9)
        await finish(c, sessions)
        assert not c.counters()["entries_replayed"]


@simulated(slots=200, hosts=4, shards=48)
async def test_the_work_is_spread_evenly_even_if_one_host_lacks_many_shards(c):
    sessions = await open_crews(c, ids := ids_on(c, "host-0", 30))
    await asyncio.sleep(30)
    c.kill("host-3")
    await asyncio.sleep(5)
    c.start("host-3")
    await reach(lambda: "host-3" in c.hosts and c.hosts["host-3"].shards)
    await asyncio.sleep(15)
    ids = [id for id in ids if shard_of(id, 48) in c.hosts["host-0"].shards]
    c.kill("host-0")
    await asyncio.sleep(0.5)
    heirs = Counter(n for id in ids for n, it in c.hosts.items() if shard_of(id, 48) in it.shards)
    assert heirs.total() == len(ids) and max(heirs.values()) <= len(ids) / 2
    await finish(c, sessions)


@simulated(slots=200)
async def test_an_owner_that_stutters_keeps_its_shards(c):
    sessions = await open_crews(c, ids_on(c, "host-0", 3))
    await asyncio.sleep(20)
    for _ in range(15):
        c.pause("host-0")
        await asyncio.sleep(0.6)
        c.resume("host-0")
        await asyncio.sleep(2.93)
    assert c.counters()["copies_made"] == 3 and not c.counters()["takeovers"]
    await finish(c, sessions)


@pytest.mark.parametrize("seed", range(4))
@simulated(slots=200)
async def test_a_client_leaves_a_silent_host_about_when_its_shards_do(c, monkeypatch, seed):
    (session,) = await open_crews(c, ids_on(c, "host-0", 1))
    monkeypatch.setattr(c.user._failover._hosts[0].link, "owns", lambda _: True)
    await asyncio.sleep(10)
    waiting = asyncio.create_task(session.result())
    await asyncio.sleep(3 + seed / 8)
    c.pause("host-0")
    assert await took_s(reach(lambda: c.user._failover._hosts[1].attempts)) < 1.1
    waiting.cancel()


@simulated(slots=200)
async def test_an_heir_does_not_wait_for_the_claims_of_a_node_that_has_ended(c):
    await open_crews(c, ids_on(c, "host-0", 3))
    await asyncio.sleep(12)
    c.kill("instances-1")
    c.kill("host-0")
    assert await took_s(reach(lambda: c.counters()["copies_used"] == 3)) < 0.2


@simulated(slots=200)
async def test_a_cheap_or_brief_turn_gets_no_copy_and_a_copy_ends_after_its_turn(c):
    await (await c.user.open("once", {"seconds": 30})).result()
    await (await c.user.open("once", {"seconds": 0.3, "size": 500_000})).result()
    assert not c.counters()["copies_sent"]
    c.runs.clear()
    await finish(c, await open_crews(c, ["dear"]))
    assert c.counters()["copies_made"] == 2
    await asyncio.sleep(feeder.RESTING_S + 12)
    for host in c.hosts.values():
        assert not (host._rt.executor._runs or any(host._follower.shards()) or host._feeder._links)


@simulated(slots=200)
async def test_a_standby_gives_its_copies_up_when_it_is_short_of_memory(c, monkeypatch):
    sessions = await open_crews(c, ids_on(c, "host-0", 3))
    standby = c.hosts["host-1"]
    await reach(lambda: standby._follower.count == 3)
    with monkeypatch.context() as short:
        short.setattr(standby._rt.budget, "_own_share", lambda more=0: 0.8)
        await reach(lambda: not standby._follower.count, within_s=1)
        await asyncio.sleep(20)
        assert c.counters()["copies_sent"] == 3
    await reach(lambda: standby._follower.count == 3, within_s=2)
    await finish(c, sessions)


@pytest.mark.parametrize("seed", range(2))
@simulated(slots=200, hosts=3, shards=12)
async def test_a_rolling_restart_replays_nothing_while_an_agent_waits(c, seed):
    sessions = await open_crews(c, [f"s{n}" for n in range(12)], size=100)
    await asyncio.sleep(8 + seed)
    for name in [*c.hosts]:
        await c.hosts[name].drain()
        c.kill(name)
        c.start(name)
        await reach(lambda: name in c.hosts and len(c.hosts[name].shards) == 4)  # noqa: B023
    assert c.counters()["copies_used"] and not c.counters()["entries_replayed"]
    await finish(c, sessions, size=100)


@pytest.mark.parametrize("host", ["host-0", "host-1"])
@pytest.mark.parametrize("load", [0.55, 0.65])
@simulated(slots=200)
async def test_a_busy_host_sends_and_takes_copies_only_for_a_handover(c, host, load):
    c.hosts[host]._rt.budget._measure = AsyncMock()
    c.hosts[host]._rt.budget.gauge = Gauge(load=load)
    await open_crews(c, ids_on(c, "host-0", 3))
    await asyncio.sleep(20)
    assert c.counters()["copies_sent"] == (3 if load < 0.6 else 0)
    await c.hosts["host-0"].drain()
    await reach(lambda: c.counters()["copies_used"] == 3)


@simulated(slots=200)
async def test_a_standby_answers_few_of_the_updates_and_none_is_sent_twice(c):
    await open_crews(c, ids_on(c, "host-0", 3))
    await asyncio.sleep(20)
    (link,) = c.hosts["host-0"]._feeder._links.values()
    follower, sent = c.hosts["host-1"]._follower, link.stream.sent
    with (
        patch.object(follower, "_answer", wraps=follower._answer) as answers,
        patch.object(Incoming, "take", autospec=True, side_effect=Incoming.take) as updates,
    ):
        await asyncio.sleep(10)
    assert 2.5 * answers.call_count < updates.call_count <= link.stream.sent - sent + 1


@simulated(slots=400, shards=128)
async def test_a_drain_gives_an_heir_only_a_few_sessions_in_a_round(c):
    shards = {shard_of(id, 128): id for id in ids_on(c, "host-0", 200)}
    await open_crews(c, [*shards.values()][:30])
    await asyncio.sleep(20)
    rounds, heir = [], c.hosts["host-1"]._owned_shards
    acquire = heir.acquire
    heir.acquire = lambda heads: (rounds.append(set(heads)), acquire(heads))
    await c.hosts["host-0"].drain()
    await reach(lambda: c.counters()["copies_used"] == 30)
    assert max(len(each & set([*shards][:30])) for each in rounds) <= 8


@simulated(slots=200, hosts=3, shards=24)
async def test_a_host_that_asks_for_fewer_shards_hands_them_over_with_copies(c):
    ids = ids_on(c, "host-0", 12)
    sessions = await open_crews(c, ids)
    await asyncio.sleep(20)
    c.hosts["host-0"]._peers._weight._become(1)
    await reach(lambda: len(c.hosts["host-0"].shards) == 1)
    await finish(c, sessions)
    assert c.counters()["copies_used"] >= 9 and not c.counters()["copies_lacking"]


@simulated(slots=200, hosts=4, shards=48)
async def test_a_drain_gives_each_shard_to_its_standby_whoever_lacks_most(c):
    sessions = await open_crews(c, ids_on(c, "host-0", 30))
    await asyncio.sleep(20)
    c.kill("host-3")
    await asyncio.sleep(8)
    c.hosts["host-1"]._owned_shards.recovering = lambda: True  # So no balance begins.
    c.start("host-3")
    await reach(lambda: "host-3" in c.hosts and c.hosts["host-3"].ready)
    owner, hosts = c.hosts["host-0"], {it._ctx.incarnation: it for it in c.hosts.values()}
    heirs = {n: hosts[name] for n in owner.shards if (name := owner._feeder.heir_of(n))}
    await owner.drain()
    await asyncio.sleep(0.3)
    assert len(heirs) > 8 and all(shard in heir.shards for shard, heir in heirs.items())
    await finish(c, sessions)


@simulated(slots=200, shards=512)
async def test_hundreds_of_idle_shards_are_taken_before_any_working_one_is_let_go(c):
    await open_crews(c, ids_on(c, "host-0", 3))
    await asyncio.sleep(20)
    owner, heir = c.hosts["host-0"], c.hosts["host-1"]
    drain = asyncio.create_task(owner.drain())
    await reach(lambda: len(heir.shards) > 256)
    assert len(owner.shards) == 3
    await drain
    await reach(lambda: c.counters()["copies_used"] == 3)


@simulated(slots=200)
async def test_the_time_that_copies_take_costs_a_host_no_weight(c):
    peers, excused = c.hosts["host-1"]._peers, []
    peers._weight.on_tick = lambda late_s, replay_s, now: excused.append(replay_s)
    for building in 0, 1:
        with patch.object(c.hosts["host-1"]._follower, "_building", building):
            peers._cpu_s = -0.05
            peers.on_tick(0.05)
    assert excused == [0, 0.05]
