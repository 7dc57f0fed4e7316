"""An instance that becomes slow is noticed within a few steps, and so is its recovery."""

from itertools import count
from random import Random

import pytest
from msgspec.structs import replace

from stoker.bench.harness import run_job
from stoker.bench.runs import make_job
from stoker.policy.default.fit import Engine
from stoker.policy.default.paces import Probes, ReplyPace
from stoker.protocol.costs import PRIOR
from tests.bench.tiny import write_tiny
from tests.policy.test_sandboxes import Sandbox

SESSIONS = count()


def run_until(box, factor, sigma, rng, done, most):
    """Starts a call every quarter of a second, and returns how many it took."""
    for calls in range(1, most + 1):
        box.call(
            factor * 0.5 * rng.lognormvariate(0, sigma), session=next(SESSIONS), expected_s=0.5
        )
        box.wait(0.25)
        if done(box.load.pace):
            return calls
    return None


@pytest.mark.parametrize(("sigma", "most"), [(0.1, 12), (0.9, 40)])
def test_a_sandbox_shows_a_change_within_a_few_runs_both_ways_and_no_false_one(sigma, most):
    box, rng = Sandbox(100), Random(1)
    assert not run_until(box, 1, sigma, rng, lambda pace: pace > 2, 2000)
    assert run_until(box, 5, sigma, rng, lambda pace: pace > 2, most)
    assert not run_until(box, 5, sigma, rng, lambda pace: pace < 2, 500)
    assert run_until(box, 1, sigma, rng, lambda pace: pace < 1.5, most)


def test_one_sessions_long_runs_are_no_sign_of_a_slow_sandbox():
    box, rng = Sandbox(100), Random(1)
    run_until(box, 1, 0.1, rng, lambda pace: False, 400)
    for _ in range(12):
        box.call(10, session="heavy", expected_s=0.5)
    assert not run_until(box, 1, 0.1, rng, lambda pace: pace > 1.2, 100)


def test_six_slow_replies_in_a_row_show_a_slow_server_and_two_quick_ones_its_recovery():
    pace = ReplyPace()
    for _ in range(24):
        pace.keep(1.0)
    for ratio in [5, 5, 5, 5, 5, 1.1] * 10 + [5] * 5:
        pace.saw(ratio)
    assert pace.value == 1
    pace.saw(5)
    pace.saw(1)
    assert pace.value == 5
    pace.saw(1)
    assert pace.value == 1


def test_probes_grow_rarer_and_double_after_each_quick_one():
    probes, asked = Probes(), []
    for now in range(3000):
        probes.judged(5, now)
        if probes.wanted(7) == 8:
            asked.append(now)
            probes.took(now)
    assert asked[0] <= 3 and asked[-1] - asked[-2] == 60
    probes.saw(True)
    probes.saw(True)
    assert probes.wanted(0) == 4
    probes.judged(1, 3000)
    assert not probes.wanted(0)


@pytest.mark.parametrize("mode", ["rig", "sim"])
@pytest.mark.parametrize("target", ["model", "sandbox"])
def test_the_benchmark_can_slow_an_instance(tmp_path, mode, target):
    def slowdown(count):
        fault = f"{{at_s=0, do='slow', target='{target}', count=99, for_s=500}}"
        sets = [f"faults=[{fault * count}]", "run.drain_s=400"]
        job = make_job(write_tiny(tmp_path), sets, **{mode: True})
        return run_job(job, tmp_path, lambda line: None)["slowdown"]["p50"]

    assert slowdown(1) > 1.3 * slowdown(0)


def test_a_server_whose_replies_are_all_brief_shows_its_change_too():
    engine = Engine()
    engine.fit.follow(replace(PRIOR, step_s=0.1))
    for now in range(0, 60, 10):
        sent = engine.send(1.0, 1.0, True, now)
        engine.ended(sent, now + 2.5)
        engine.note(sent, 1.0, 1.0, 5)
    assert engine.fit.pace.value > 3
