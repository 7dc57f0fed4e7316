from random import Random

import pytest

from stoker.policy.aware.estimates import Histogram, Least, Rate
from stoker.policy.aware.waits import Habit, Waits


def watched(draw, runs=2000):
    waits, rng = Waits(), Random(1)
    for _ in range(runs):
        waits.began()
        waits.ended(draw(rng))
    return waits


def rank_at(waits, age_s):
    return [rank for from_s, rank in waits.ranks if from_s <= age_s][-1]


def test_a_steady_tool_is_worth_more_as_its_end_nears():
    waits = watched(lambda rng: rng.uniform(19, 21))
    assert rank_at(waits, 0) == pytest.approx(1 / 20, rel=0.3)
    assert rank_at(waits, 17) > 3 * rank_at(waits, 0)


def test_a_heavy_tailed_wait_is_worth_less_the_longer_it_lasts():
    waits = watched(lambda rng: rng.paretovariate(0.7))
    assert rank_at(waits, 2) > 5 * rank_at(waits, 30) > 25 * rank_at(waits, 600)


def test_waits_that_never_end_lower_the_rank():
    waits = Waits()
    for _ in range(400):
        for _ in range(5):
            waits.began()
        waits.ended(20)
    assert rank_at(waits, 0) < rank_at(watched(lambda rng: 20), 0) / 3


@pytest.mark.parametrize(("between", "believed"), [(0.6, True), (0.0, False)])
def test_a_session_is_judged_by_its_history_only_where_sessions_differ(between, believed):
    waits, rng = Waits(), Random(1)
    for _ in range(400):
        habit, factor = Habit(), rng.lognormvariate(0, between)
        for _ in range(10):
            waits.ended(10 * factor * rng.lognormvariate(0, 0.5), habit)
    slow = Habit()
    for _ in range(3):
        waits.ended(30, slow)
    assert waits.factor(slow) == pytest.approx(2.5 if believed else 1.0, rel=0.15)


def test_a_histogram_follows_a_change():
    histogram = Histogram()
    for value in [1.0] * 10_000 + [100.0] * 20_000:
        histogram.add(value)
    assert 70 < histogram.quantile(0.05) < 140


def test_the_least_shrugs_off_one_outlier_and_follows_a_rise():
    least = Least()
    for value in [2.0, 1.0] * 50 + [0.0]:
        least.add(value)
    assert least.value > 0.75
    for _ in range(2000):
        least.add(3.0)
    assert least.value == 3.0


def test_a_rate_settles_on_the_true_one():
    rate = Rate(10.0)
    for tick in range(400):
        rate.add(5)
        value = rate.update(tick / 4)
    assert value == pytest.approx(20, rel=0.05)
