"""What the global controller makes of the hosts' and the instances' reports."""

from random import Random

import pytest
from msgspec.structs import replace

from stoker.policy.default.tables import ranks_by_age
from stoker.protocol.costs import PRIOR
from stoker.protocol.histogram import Histogram
from stoker.protocol.signals import Demand, Instance, Load, Summary
from tests.policy.hosts import Host
from tests.policy.rig import AWARE, setting

SERVER = Instance("m", "model", 1000, 1 << 20, 512)


@pytest.mark.parametrize("gauge", ["prefill_busy"])
@pytest.mark.parametrize("share", [1.0, 0.25])
def test_the_limit_settles_near_what_the_pool_carries_though_hosts_are_unheard(gauge, share):
    planner, running = AWARE.planner(setting()), 10.0
    for tick in range(2000):
        summary = Summary("h", share=share, pools={"model": Demand(running * share, 1e6)})
        instances = [(SERVER, Load("m", costs=PRIOR, **{gauge: running / 3000}))]
        running = planner.plan([summary], instances, None, tick / 4).pools["model"].limit
    assert 2200 < running < 4200


def test_lanes_with_full_caches_have_room_while_a_third_of_their_prefill_is_idle():
    planner = AWARE.planner(setting())
    load = Load("m", 400, cache_fill=1.0, prefill_busy=0.67, recompute=0.25, backlog_s=0.7)
    load.costs = replace(PRIOR, stall=0.1)
    for tick in range(1000):
        summary = Summary("h", share=1.0, pools={"model": Demand(1500, 1500)})
        plan = planner.plan([summary], [(SERVER, load)], None, tick / 4).pools["model"]
    assert plan.limit > 1.1 * 1500


@pytest.mark.parametrize(
    ("wanting", "weights", "floods", "over"),
    [
        ({"a": 10, "b": 30}, {}, {}, []),
        ({"a": 10, "b": 300}, {}, {"b": 90}, ["b"]),
        ({"a": 10, "b": 300, "c": 900}, {"b": 2}, {"b": 60, "c": 30}, ["b", "c"]),
        ({"a": 110, "b": 60, "c": 70}, {}, {}, ["a", "b", "c"]),
        ({"a": 10, "b": 60, "c": 70}, {}, {}, ["b", "c"]),
    ],
)
def test_shares_are_weighted_max_min_over_all_hosts(wanting, weights, floods, over):
    chosen = setting()
    chosen.weights.update(weights)
    halves = {tenant: agents / 2 for tenant, agents in wanting.items()}
    demand = Demand(50, sum(halves.values()), len(halves), halves)
    summaries = [Summary(host, share=0.5, pools={"sandbox": demand}) for host in "xy"]
    instances = [(Instance("s", "sandbox", 100), Load("s", 100))]
    plan = AWARE.planner(chosen).plan(summaries, instances, None, 0.0).pools["sandbox"]
    shares = {tenant: 100 * each.limit / plan.limit for tenant, each in plan.floods.items()}
    assert shares == pytest.approx(floods)
    assert list(plan.shares) == over


def test_a_new_host_is_told_what_the_others_have_learnt():
    old, new, planner = Host(), Host(), AWARE.planner(setting())
    old.teach("tool", 10.0)
    for _ in range(20):
        old.now += 0.25
        new.dispatcher.on_directive(planner.plan([old.tick()], [], None, old.now), 0.0)
    assert new.send(new.call(new.agent(), "tool")).rest_s == pytest.approx(200, rel=0.3)


def rank_at(age_s, draw, unfinished=0):
    waits, rng = Histogram(unfinished=unfinished), Random(1)
    for _ in range(2000):
        waits.add(draw(rng))
    return [rank for from_s, rank in ranks_by_age(waits) if from_s <= age_s][-1]


def test_a_context_is_ranked_by_how_soon_its_wait_should_end():
    def steady(rng):
        return rng.uniform(19, 21)

    def heavy(rng):
        return rng.paretovariate(0.7)

    assert rank_at(0, steady) == pytest.approx(1 / 20, rel=0.3)
    assert rank_at(17, steady) > 3 * rank_at(0, steady) > 9 * rank_at(0, steady, 8000)
    assert rank_at(2, heavy) > 5 * rank_at(30, heavy) > 25 * rank_at(600, heavy)
