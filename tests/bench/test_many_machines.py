"""The figures that only a run on many machines has."""

import asyncio

import msgspec
import pytest

from stoker.bench.analysis.phases import _machines
from stoker.bench.remote.run_spec import write_run_spec
from stoker.bench.remote.watching import recovered_at
from stoker.bench.runs import Course, Sample, Struck, make_job
from stoker.bench.staging.conductor import Conductor
from stoker.bench.staging.usage import CPU_STATES
from stoker.bench.users import generator
from stoker.bench.users.load import Progress


@pytest.mark.parametrize(
    ("absences", "back_at"),
    [
        ([], 140),
        ([(10, 20), (101, 155), (300, 310)], 155),
        ([(101, 120)], 140),
        ([(101, 141), (142, 170)], 170),
        ([(101, None)], None),
    ],
)
def test_a_member_has_recovered_once_it_is_sound_after_the_fault(absences, back_at):
    course = Course(job=make_job("smoke"), absences={"a": absences, "b": [(90, None)]})
    assert recovered_at(course, Struck("power", 100, 140, victims=["a", "host-0"])) == back_at
    assert recovered_at(course, Struck("power", 100, 140, victims=["host-0"])) is None


def test_each_machine_has_its_own_shares():
    def sample(at, steal):
        rates = dict.fromkeys(CPU_STATES, 0) | {"user": 1, "steal": steal, "idle": 3 - steal}
        counters = {f"machine {state}_s": rate * at for state, rate in rates.items()}
        counters |= {"machine sent_bytes": 2e6 * at, "machine disk_bytes": 0}
        return Sample(at, {"host": 0.5 * at}, {}, counters=counters)

    course = Course(job=make_job("smoke", ["run.warmup_s=10", "run.measure_s=20"]))
    for name, steal in ("well", 0), ("starved", 2):
        course.machine_samples[name] = [sample(at, steal) for at in range(0, 50, 5)]
    found = _machines(course)
    assert (found["well"]["steal"], found["starved"]["steal"]) == (0, 0.5)
    assert (found["well"]["cores"], found["well"]["sent_mb_per_s"]) == (4, 2)
    assert found["starved"]["cores_by_role"] == {"host": 0.5}


def test_a_run_is_cut_short_in_its_window_and_then_in_its_drain():
    times = "run.warmup_s=10", "run.measure_s=100", "run.drain_s=50"
    course, played = Course(job=make_job("smoke", times)), []
    for now in 5, 40, 60:
        Conductor(course, lambda now=now: now, list, print).cut_short()
        run = course.job.scenario.run
        played.append((run.warmup_s, run.measure_s, run.drain_s))
    assert played == [(10, 100, 50), (10, 30, 50), (10, 30, 20)]


def test_a_plan_has_the_scenarios_quotas(tmp_path):
    job = make_job(
        "smoke", ["cluster.quota_bytes=2000000000", "cluster.blob_quota_bytes=9000000000"]
    )
    (ledger,) = write_run_spec(job, ["a"], ["b"], 7400, tmp_path / "plan").config.ledgers
    assert (ledger.quota_bytes, ledger.blob_quota_bytes) == (2e9, 9e9)


async def test_a_long_preparation_says_how_far_it_has_got(monkeypatch):
    class Scripted(generator.Generator):
        begin = _ask_to_stop = _last_words = None

    async def reports():
        progress = Progress(stored=1200, made_old=3)
        yield msgspec.json.encode(generator.ProgressReport(progress, preparing=True))
        said.append(await lines.get())
        yield msgspec.json.encode(generator.ProgressReport(progress))
        await asyncio.Event().wait()

    monkeypatch.setattr(generator, "_SAY_EVERY_S", 0.01)
    lines, said = asyncio.Queue(), []
    await generator.LoadGenerators([Scripted(reports())]).ready(lines.put_nowait)
    assert said == ["preparing: 1,200 sessions are stored, and 3 have their histories"]
