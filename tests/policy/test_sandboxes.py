from random import Random

import pytest

from stoker.protocol.signals import Instance, Load
from tests.policy.rig import AWARE, ok, setting, tool_job


def sandbox(slots):
    return AWARE.scheduler(Instance("s", "sandbox", slots), setting())


def started(scheduler, now=0.0):
    return list(iter(lambda: scheduler.next_job(now), None))


def test_with_no_short_steps_long_ones_take_every_slot():
    scheduler = sandbox(8)
    scheduler.load(0.0)
    for _ in range(10):
        scheduler.enqueue(tool_job(20.0), 0.0)
    assert len(started(scheduler)) == 8


def test_once_short_steps_are_seen_some_slots_are_kept_for_them():
    scheduler = sandbox(16)
    for second in range(100):
        scheduler.enqueue(tool_job(0.5, second), second)
        scheduler.finished(scheduler.next_job(second), ok(0.5), second)
        scheduler.load(second)
    for _ in range(20):
        scheduler.enqueue(tool_job(20.0, 100), 100)
    assert 12 <= len(started(scheduler, 100)) < 16
    scheduler.enqueue(short := tool_job(0.5, 100), 100)
    assert started(scheduler, 100) == [short]


def test_short_steps_go_first_and_long_ones_by_slack():
    scheduler = sandbox(1)
    jobs = [tool_job(20.0, slack_s=90), tool_job(20.0, slack_s=5), tool_job(0.5), tool_job(30.0)]
    for job in jobs:
        scheduler.enqueue(job, 0.0)
    scheduler.remove(jobs[3], 0.0)
    order = []
    while job := scheduler.next_job(10.0):
        order.append(jobs.index(job))
        scheduler.finished(job, ok(1.0), 10.0)
    assert order == [2, 1, 0]


def test_a_short_step_that_finds_no_slot_is_offered_to_each_likely_peer_once_a_tick():
    loads = Load("full", 1), Load("idle", 0), Load("backed up", 1, queued=3)
    scheduler, peers = sandbox(1), {load.instance: load for load in loads}
    scheduler.enqueue(tool_job(20.0), 0.0)
    started(scheduler)
    scheduler.enqueue(job := tool_job(0.5, movable=True), 0.0)
    for _ in range(2):
        for peer in ("idle", "full"):
            assert scheduler.offers(peers, 0.0) == [(job, peer)]
            scheduler.enqueue(job, 0.0)
        assert not scheduler.offers(peers, 0.0)
        assert scheduler.load(0.0).queued == 1


@pytest.mark.parametrize("factor", [1, 2])
def test_pace_shows_a_slow_sandbox_and_is_not_fooled_by_the_longest_runs_ending_last(factor):
    scheduler, rng = sandbox(2000), Random(1)
    runs = sorted(factor * rng.lognormvariate(0, 0.9) for _ in range(1000))
    for _ in runs:
        scheduler.enqueue(tool_job(1.0), 0.0)
    jobs = started(scheduler)
    rng.shuffle(jobs)
    for job, seconds in zip(jobs, runs, strict=True):
        scheduler.finished(job, ok(seconds), seconds)
        load = scheduler.load(seconds)
    assert load.pace == pytest.approx(factor, rel=0.15)
