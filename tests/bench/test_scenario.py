from pathlib import Path
from random import Random
from statistics import mean, median

import pytest
from pytest import approx

from stoker.bench.planning.distributions import DistributionSpec, counter, sampler
from stoker.bench.planning.scenario import read_scenario
from stoker.bench.runs import make_job
from stoker.errors import ConfigError
from tests.bench.tiny import TINY, write_tiny

BUNDLED = sorted((Path(__file__).parents[2] / "scenarios").glob("*.toml"))


@pytest.mark.parametrize("path", BUNDLED, ids=lambda path: path.stem)
def test_bundled_scenarios_are_found_by_name(path):
    assert read_scenario(path.stem) == read_scenario(path)
    assert read_scenario(path).name == path.stem


def test_set_comes_before_scaling_which_rounds_half_up():
    job = make_job("peak", ["load.sessions=30050", "kinds[0].tools.docs.seconds=2"], 0.01, cap=250)
    scenario = job.scenario
    assert (scenario.load.sessions, scenario.load.tenants, job.cap) == (301, 20, 3)
    assert (scenario.models.instances, scenario.sandboxes.instances) == (4, 3)
    assert scenario.kinds[0].tools["docs"].seconds == 2
    assert read_scenario("peak", scale=0.0001).models.instances == 2


def test_a_file_saved_on_windows(tmp_path):
    (tmp_path / "a.toml").write_bytes(TINY.replace("\n", "\r\n").encode("utf-8-sig"))
    assert read_scenario(tmp_path / "a.toml") == read_scenario(write_tiny(tmp_path))


@pytest.mark.parametrize(
    ("assignment", "message"),
    [
        ("load.sesions=3", "in load: unknown key `sesions`. Did you mean `sessions`"),
        ("load.sessions=0", "load.sessions"),
        ("load.sessions=many", "load.sessions"),
        ("load.sessions", "KEY=VALUE"),
        ("kinds.3.agents=1", "no such key"),
        ("run.measure_s=nan", "run.measure_s"),
        ("load.think_s=-1", "`think_s` must be finite and not negative"),
        ("load.think_s={ median = 3 }", "a distribution is one of"),
        ("load.think_s={ min = 3, max = 1 }", "`min` is above `max`"),
        ("load.think_s=[{ mean = 3 }]", "needs a `share`"),
        ("kinds.0.loop=['lint']", "`lint`, which is not in `tools`"),
        ("kinds.0.agents=5000", "`agents` can be at most"),
        ("kinds.0.steps={ min = 1, max = 100000 }", "`steps` can be at most"),
        ("faults=[{ at_s = 1, do = 'kill' }]", "need one"),
        ("faults=[{ at_s = 1, do = 'wipe', target = 'host', for_s = 1 }]", "a ledger target"),
        ("faults=[{ at_s = 1, do = 'wipe', target = 'ledger', count = 2, for_s = 1 }]", "majority"),
        (
            "faults=[{ at_s = 1, do = 'wipe', target = 'ledger', for_s = 9 },"
            " { at_s = 5, do = 'rollback', target = 'ledger-follower', for_s = 9 }]",
            "majority",
        ),
    ],
)
def test_a_mistake_is_named(tmp_path, assignment, message):
    with pytest.raises(ConfigError, match=message):
        read_scenario(write_tiny(tmp_path), [assignment])


def test_a_missing_file_lists_the_bundled_names():
    with pytest.raises(ConfigError, match=r"no such file.*peak"):
        read_scenario("nowhere.toml")


def draws(draw):
    rng = Random(1)
    return [draw(rng) for _ in range(20_000)]


def test_each_form_of_distribution():
    assert set(draws(counter(DistributionSpec(min=3, max=5), 1))) == {3, 4, 5}
    assert mean(draws(counter(DistributionSpec(min=3, max=5), 1))) == approx(4, abs=0.02)
    assert len(set(draws(sampler(DistributionSpec(min=3, max=5))))) == 20_000
    assert mean(draws(sampler(DistributionSpec(mean=10)))) == approx(10, 0.03)
    clipped = draws(sampler(DistributionSpec(median=150, sigma=1.1, min=8, max=800)))
    assert (min(clipped), median(clipped), max(clipped)) == (8, approx(150, 0.03), 800)
    pareto = draws(sampler(DistributionSpec(alpha=2, min=90, max=600)))
    assert (min(pareto), median(pareto), max(pareto)) == approx((90, 90 * 2**0.5, 600), 0.02)
    mixture = [
        DistributionSpec(share=0.9, min=1, max=1),
        DistributionSpec(share=0.1, min=101, max=101),
    ]
    assert mean(draws(sampler(mixture))) == approx(11, 0.05)
