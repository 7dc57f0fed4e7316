"""Shares of shards follow what each host is able to do."""

import asyncio
from contextlib import contextmanager
from itertools import groupby
from random import Random

import pytest
from msgspec.structs import replace

from stoker.host.budget.sharing import Share
from stoker.host.cluster.weight import Weight
from stoker.host.shards.owned import OwnedShards
from stoker.protocol.gauge import Gauge
from stoker.protocol.sharding import shard_of
from tests.host.rig import reach, simulated
from tests.host.test_balance import shard_counts


def weights(seconds, lag_s, others_s=(0.001, 0.001), replay_s=0.0):
    """Those that a host goes through, whose lag follows from the time and its weight."""
    weight, values = Weight(0), []
    for now in range(1, seconds + 1):
        assert weight.on_tick(lag_s(now, weight.value), replay_s, now)
        weight.review(others_s)
        values.append(weight.value)
    return [value for value, _ in groupby(values)]


def test_a_weight_halves_until_the_host_keeps_up_and_stays_while_it_barely_does():
    assert weights(3600, lambda now, weight: 0.002 * weight) == [64, 32, 16, 8, 4]


def test_returns_that_fail_grow_rare():
    hour = weights(3600, lambda now, weight: 0.1 * (weight > 4))
    assert set(hour[3:]) == {4, 8} and hour.count(8) <= 11


def test_a_host_that_has_long_been_well_has_its_failed_returns_forgotten():
    def lag_s(now, weight):
        return 0.1 * (weight > 32 and (now < 1000 or 3000 <= now < 3005))

    assert weights(3020, lag_s)[-1] == 32
    assert weights(3040, lag_s)[-1] == 64


@pytest.mark.parametrize("others_s", [(), (0.02,), (0.001, 0.02), (0.001, 0.02, 0.02)])
def test_a_host_keeps_its_weight_unless_most_others_have_room(others_s):
    assert weights(100, lambda now, weight: 0.5, others_s) == [64]


def test_brief_stalls_cost_no_weight():
    assert weights(100, lambda now, weight: 0.9 * (now % 6 < 3)) == [64]


def test_a_replay_excuses_only_the_time_that_it_computes():
    assert weights(100, lambda now, weight: 0.05, replay_s=0.15) == [64]
    assert weights(100, lambda now, weight: 0.5, replay_s=0.06)[-1] == 1


@contextmanager
def starved(c, names, when=lambda name: True):
    """They get a tenth of the time, in slices too short to miss a heartbeat."""

    async def starve(name):
        rng = Random(name)
        while True:
            if when(name):
                await c.fault("pause", "host", [name], rng.uniform(0.03, 0.15))
            await asyncio.sleep(0.01)

    tasks = [asyncio.create_task(starve(name)) for name in names]
    yield
    for task in tasks:
        task.cancel()


async def moves_in(c, seconds):
    before = c.counters()
    await asyncio.sleep(seconds)
    since = c.counters() - before
    return since["shards_given"] + since["takeovers"]


@simulated(hosts=3, shards=66)
async def test_a_starved_host_gives_its_shards_away_once_and_gets_them_back_when_well(c):
    sessions = [await c.user.open("sleeper", {"seconds": 200}) for _ in range(40)]
    with starved(c, ["host-0"]):
        assert await moves_in(c, 40) == 21
        assert sorted(shard_counts(c)) == [1, 32, 33]
        assert any("1/64 of a share" in text for text in c.hosts["host-0"].stats().warnings)
        assert await moves_in(c, 120) == 0
    assert await moves_in(c, 200) == 21
    assert shard_counts(c) == [22, 22, 22]
    assert not c.hosts["host-0"].stats().warnings
    assert all([await each.result() >= 200 for each in sessions])


@pytest.mark.parametrize("count", [0, 2, 3])
@simulated(hosts=3, shards=66)
async def test_nothing_moves_if_no_host_is_starved_or_most_are(c, count):
    with starved(c, list(c.hosts)[:count]):
        assert await moves_in(c, 120) == 0
    assert await moves_in(c, 40) == 0


@simulated(hosts=3, shards=67)
async def test_a_starved_host_inherits_little_unless_it_is_the_last(c):
    with starved(c, ["host-0"]):
        await asyncio.sleep(40)
        assert shard_counts(c) == [1, 33, 33]
        c.kill("host-2")
        await reach(lambda: shard_counts(c) == [2, 65], within_s=2)
        c.kill("host-1")
        await reach(lambda: shard_counts(c) == [67], within_s=2)


@simulated(hosts=3, shards=66)
async def test_shares_are_equal_while_a_host_knows_no_weights(c):
    peers = c.hosts["host-2"]._peers
    describe, candidates = peers._describe, peers.candidates
    peers._describe = lambda: replace(describe(), weight=0)
    peers.candidates = lambda: {name: bool(weight) for name, weight in candidates().items()}
    with starved(c, ["host-0"]):
        assert await moves_in(c, 30) == 0


@simulated(hosts=3, shards=66)
async def test_a_host_that_has_given_shards_away_does_not_count_as_room_for_more(c):
    with starved(c, ["host-0"]):
        await asyncio.sleep(40)
    with starved(c, ["host-1", "host-2"]):
        assert await moves_in(c, 25) == 0
    c.kill("host-2")
    await reach(lambda: sum(shard_counts(c)) == 66)
    with starved(c, ["host-1"]):
        await asyncio.sleep(20)
        assert shard_counts(c)[0] <= 3


@simulated(hosts=3, shards=66)
async def test_a_session_that_slows_any_host_is_not_passed_around(c):
    shard = max(c.hosts["host-0"].shards)
    id = next(id for id in map(str, range(9999)) if shard_of(id, 66) == shard)
    await c.user.open("fan", {"width": 5, "seconds": 600}, id=id)
    with starved(c, list(c.hosts), lambda name: shard in c.hosts[name].shards):
        assert await moves_in(c, 120) == 21
        assert list(c.hosts["host-0"].shards) == [shard]


@simulated(hosts=2, shards=40)
async def test_a_host_that_lags_from_having_all_the_shards_gives_a_newcomer_half(c, monkeypatch):
    c.kill("host-1")
    await reach(lambda: shard_counts(c) == [40])
    monkeypatch.setattr(OwnedShards, "working_sessions", lambda self, n: 99 * (n in self.managers))
    with starved(c, ["host-0"], lambda name: len(c.hosts[name].shards) > 34):
        monkeypatch.setattr("stoker.host.shards.ownership.DRAIN_GAP_MAX_S", 0)
        c.start("host-1")
        assert await moves_in(c, 90) == 20


@simulated(hosts=3, shards=66)
async def test_a_starved_host_does_not_wait_for_a_calm_that_it_prevents(c, monkeypatch):
    monkeypatch.setattr(OwnedShards, "working_sessions", lambda self, n: 4 * (n in self.managers))
    c.hosts["host-0"]._owned_shards.recovering = lambda: True
    with starved(c, ["host-0"]):
        assert await moves_in(c, 60) == 21


def test_many_others_have_room_for_one_hosts_work_although_they_lag():
    assert weights(100, lambda now, weight: 0.1, [0.02] * 8)[-1] == 1
    assert weights(100, lambda now, weight: 0.07, [0.02] * 8) == [64]


@pytest.mark.parametrize(("lags", "within_s"), [(True, 20), (False, 50)])
@simulated(hosts=3, shards=66)
async def test_a_host_sheds_what_it_inherited_in_a_cell_that_is_never_calm(
    c, monkeypatch, lags, within_s
):
    c.kill("host-2")
    await reach(lambda: shard_counts(c) == [33, 33])
    monkeypatch.setattr(OwnedShards, "working_sessions", lambda self, n: 4 * (n in self.managers))
    c.start("host-2")
    await reach(lambda: "host-2" in c.hosts)
    c.hosts["host-2"]._owned_shards.recovering = lambda: True
    with starved(c, ["host-0"] * lags):
        await reach(lambda: len(c.hosts["host-0"].shards) <= 22, within_s)


@pytest.mark.parametrize(("newcomer", "is_fuller"), [(0.0, False), (0.1, True)])
def test_a_host_is_not_overfull_beside_one_that_has_yet_to_measure_its_load(newcomer, is_fuller):
    share = Share()
    for _ in range(10):
        share.review(Gauge(load=0.84), [Gauge(load=0.76), Gauge(load=newcomer)], False)
    assert (share.value < 1) == is_fuller
