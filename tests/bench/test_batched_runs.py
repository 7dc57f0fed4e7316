"""Scenarios on batched engines, and the pooled yardstick."""

import numpy as np
import pytest

from stoker.bench.analysis.evidence import row_type
from stoker.bench.analysis.summary import passed
from stoker.bench.harness import run_job
from stoker.bench.planning.plan import WorkPlan
from stoker.bench.planning.scenario import read_scenario
from stoker.bench.records import WORK
from stoker.bench.remote.run_spec import write_run_spec
from stoker.bench.runs import make_job
from stoker.errors import ConfigError
from tests.bench.tiny import TINY, write_tiny

LANE = "prefill_tokens_per_s = 1000\ndecode_ms_per_token = 10\n"
BATCHED = """engine = "batched"
step_ms = 10
decode_ms_per_running = 1
decode_ms_per_k_context = 2
prefill_ms_per_k = 100
prefill_ms_per_k_per_k = 40
step_tokens = 600
"""
TIGHT = ["models.cache_tokens=3200", "models.host_cache_tokens=100_000"]
SHARED = "models.host_cache_shared=true"


def write_batched(folder):
    assert LANE in TINY
    (folder / "batched.toml").write_text(TINY.replace(LANE, BATCHED))
    return str(folder / "batched.toml")


def play(path, out, *sets, sim=True, measure_s=40, **options):
    """The report, and what each request cost its server."""
    job = make_job(path, [f"run.measure_s={measure_s}", *sets], sim=sim, **options)
    report = run_job(job, out, lambda line: None, keep=True)
    assert passed(report) and report["turns"]["finished"] > 0
    work = np.concatenate([np.fromfile(f, row_type(WORK)) for f in out.rglob(f"*{WORK.suffix}")])
    return report, work[work["at"] > 0]


@pytest.mark.parametrize(
    ("write", "assignment", "message"),
    [
        (write_tiny, "models.step_ms=5", "`step_ms` is for the engine `batched`, not `lane`"),
        (write_tiny, "models.host_cache_tokens=0", "`host_cache_tokens` is for the engine"),
        (write_batched, "models.retention_hints=false", "is for the engine `lane`, not `batched`"),
        (write_batched, "models.step_tokens=0", "step_tokens"),
        (write_batched, "models.engine=tpu", "engine"),
    ],
)
def test_a_key_of_the_other_engine_is_an_error(tmp_path, write, assignment, message):
    with pytest.raises(ConfigError, match=message):
        read_scenario(write(tmp_path), [assignment])


def test_a_missing_coefficient_is_named(tmp_path):
    (tmp_path / "s.toml").write_text(TINY.replace(LANE, 'engine = "batched"\n'))
    with pytest.raises(ConfigError, match="the engine `batched` needs `step_ms`"):
        read_scenario(tmp_path / "s.toml")


def test_the_floor_is_a_request_alone_with_its_prefix_warm(tmp_path):
    _, turns = WorkPlan(read_scenario(write_batched(tmp_path))).session(0)
    opening = next(turns).agents[0].steps[0]
    # The brief is positions 500 to 1,500, in two steps. Then 49 steps feed 1,501 to 1,549 tokens.
    expected_ms = 2 * 10 + 1 * (100 + 40 * 1) + 49 * (10 + 1 + 2 * 1.525)
    assert opening.warm_s == pytest.approx(expected_ms / 1000)


def test_a_kind_can_have_a_tenant_of_its_own():
    plan = WorkPlan(read_scenario("noisy-tenant", scale=0.01))
    tenants = {"coding": set(), "batch": set()}
    for session, _ in map(plan.session, range(500)):
        tenants[session.kind].add(session.tenant)
    assert len(tenants["batch"]) == 1 < len(tenants["coding"])
    assert not tenants["batch"] & tenants["coding"]


@pytest.mark.parametrize("policy", ["aware", "sticky", "blind"])
def test_answers_hold_through_the_host_tier_and_faults(tmp_path, policy):
    kill = "{at_s=12,do='kill',target='model',for_s=5}"
    faults = f"faults=[{kill},{{at_s=30,do='drop-cache',target='model'}}]"
    slow = "models.slow={share=0.5,factor=2}"
    _, work = play(write_batched(tmp_path), tmp_path / "out", *TIGHT, faults, slow, policy=policy)
    assert work["loaded_tokens"].sum() > 0


@pytest.mark.parametrize("write", [write_tiny, write_batched])
def test_pooled_prefills_only_what_is_new_even_after_a_kill(tmp_path, write):
    kill = "faults=[{at_s=15,do='kill',target='model',count=2,for_s=1}]"
    sets = "models.cache_tokens=3200", "load.turns=1", kill
    path = write(tmp_path)
    report, pooled = play(path, tmp_path / "pooled", *sets, policy="pooled")
    _, blind = play(path, tmp_path / "blind", *sets, policy="blind")
    assert report["policy"] == "pooled" and not pooled["loaded_tokens"].any()
    # The longest new text is a brief of 1,000 tokens, but for the first use of the shared prefixes.
    assert (pooled["prefilled_tokens"] > 1100).sum() == 1
    assert (blind["prefilled_tokens"] > 1100).sum() > 4


def test_pooled_needs_the_simulator(tmp_path):
    with pytest.raises(ConfigError, match="add --sim"):
        play(write_tiny(tmp_path), tmp_path, sim=False, policy="pooled")


def test_machines_cannot_share_a_tier(tmp_path):
    job = make_job(write_batched(tmp_path), [*TIGHT, SHARED])
    with pytest.raises(ConfigError, match="cannot share blocks"):
        write_run_spec(job, ["a"], ["b"], 7400, tmp_path / "plan")


@pytest.mark.parametrize("sim", [True, False], ids=["sim", "real"])
def test_a_shared_tier_gives_one_server_what_another_computed(tmp_path, etcd, sim):
    sets = *TIGHT, SHARED, "cluster.standins=2", "load.think_s=0", "load.sessions=1"
    path = write_batched(tmp_path)
    _, work = play(path, tmp_path / "out", *sets, sim=sim, measure_s=1, policy="blind")
    assert set(work["instance"]) == {0, 1}
    assert (work["prefilled_tokens"] > 1100).sum() == 1, "only the opening call is cold"
    assert work["loaded_tokens"].max() >= 1488


def test_a_simulation_is_the_same_on_any_number_of_cores(tmp_path, monkeypatch):
    monkeypatch.setattr("stoker.bench.planning.layout.step_rates", lambda *_: (5000.0, 5000.0))
    reports = []
    for cores in (1, 64):
        monkeypatch.setattr("stoker.bench.harness.usable_cores", lambda cores=cores: cores)
        report, _ = play(write_batched(tmp_path), tmp_path / str(cores), measure_s=20)
        reports.append([report[key] for key in ("processes", "slowdown", "events")])
    assert reports[0] == reports[1]
