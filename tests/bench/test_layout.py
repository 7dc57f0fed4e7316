import subprocess
import sys

import pytest
from click.testing import CliRunner

from stoker.bench.analysis.evidence import read_evidence
from stoker.bench.planning.layout import lay_out
from stoker.bench.planning.plan import WorkPlan
from stoker.bench.records import Recorder, step_id
from stoker.bench.remote.checking import Wanted, new_rows
from stoker.bench.remote.run_spec import read_run_spec
from stoker.bench.runs import ClockOffset, Course, make_job
from stoker.cli.main import main


def layout_of(name, *sets, **options):
    job = make_job(name, sets, **options)
    return lay_out(job, WorkPlan(job.scenario), 32)


def test_every_instance_and_seat_has_one_process():
    layout = layout_of("chaos", scale=0.1)
    seats = [crowd.seats for crowd in layout.crowds]
    for groups, size in ((layout.model_groups, 40), (layout.sandbox_groups, 25), (seats, 3200)):
        assert sorted(member for group in groups for member in group) == list(range(size))


def test_a_fault_hits_its_victims_and_nobody_else():
    layout = layout_of("chaos", scale=0.1)
    planned_faults = {
        (planned_fault.fault.do, planned_fault.fault.target): planned_fault
        for planned_fault in layout.planned_faults
    }

    def members(planned_fault, stem, groups):
        hit = [
            int(name.rpartition("-")[2]) for name in planned_fault.names if name.startswith(stem)
        ]
        return sorted(member for n in hit if n < len(groups) for member in groups[n])

    kill, split = planned_faults["kill", "model"], planned_faults["split", None]
    assert len(kill.models) == 2
    assert members(kill, "instances", layout.model_groups) == kill.models
    assert members(kill, "standins", layout.standin_groups) == kill.models
    assert len(members(split, "load", [crowd.seats for crowd in layout.crowds])) == 640
    assert layout.planned_faults == layout_of("chaos", scale=0.1).planned_faults
    assert layout.planned_faults != layout_of("chaos", scale=0.1, seed=2).planned_faults


def test_processes_follow_the_load():
    assert layout_of("smoke").hosts == layout_of("no-op").hosts == 2
    assert 2 < layout_of("peak").hosts < layout_of("all-busy").hosts
    assert layout_of("smoke", "cluster.hosts=5").hosts == 5


def test_records_survive_sigkill(tmp_path):
    program = (
        "import os, sys; from stoker.bench.records import Recorder; r = Recorder(sys.argv[1])\n"
        "for n in range(70_000): r.starts.add(n, 1, 0, 1e9)\n"
        "os.kill(os.getpid(), 9)"
    )
    assert subprocess.run([sys.executable, "-c", program, tmp_path]).returncode == -9
    starts = read_evidence(Course(job=make_job("smoke")), tmp_path).starts
    assert starts["step"].tolist() == list(range(70_000))


def test_a_machine_hands_out_each_row_once(tmp_path):
    recorder = Recorder(tmp_path)
    recorder.starts.add(1, 0, 0, 1e9)
    ((name, (offset, first)),) = new_rows(tmp_path, Wanted({})).items()
    recorder.starts.add(2, 0, 0, 1e9)
    _, second = new_rows(tmp_path, Wanted({name: offset}))[name]
    assert (len(first), len(second), first[0], second[0]) == (24, 24, 1, 2)
    for session in range(1, 9001):
        recorder.starts.add(step_id(session, 0), 0, 0, 1e9)
    parts = [new_rows(tmp_path, Wanted({}, part, 3)).values() for part in range(3)]
    counts = [sum(len(rows) // 24 for _, rows in part) for part in parts]
    assert sum(counts) == 9002 and min(counts) > 2800


def test_other_machines_records_are_put_on_our_clock_and_end_with_the_run(tmp_path):
    recorder = Recorder(tmp_path / "far")
    for step, at in enumerate([1005.0, 1056.0, 1107.0]):
        recorder.starts.add(step, 0, 0, at)
    clocks = {"far": [ClockOffset(1005, 5, 0.001), ClockOffset(1107, 7, 0.001)]}
    course = Course(job=make_job("smoke"), ended_at=1090, clocks=clocks, skew_s=0.002)
    assert read_evidence(course, tmp_path).starts["at"].tolist() == [1000, 1050]


@pytest.mark.parametrize(("options", "reread"), [([], True), (["--no-reread"], False)])
def test_a_remote_run_expects_faults_and_has_a_new_clusters_shards(tmp_path, options, reread):
    places = ["--ledger=192.0.2.1", "--machines=192.0.2.2", f"--out={tmp_path}"]
    CliRunner().invoke(main, ["remote-bench", "plan", "smoke", *places, *options])
    run_spec = read_run_spec(tmp_path)
    assert {crowd.audits for crowd in run_spec.layout.crowds} == {reread}
    assert run_spec.config.shards == 4096
