"""The whole command."""

import json
import os
import subprocess
import sys
from pathlib import Path
from random import Random

import msgspec
import psutil
import pytest
from click.testing import CliRunner

from stoker.bench.analysis import findings
from stoker.bench.analysis.evidence import read_evidence
from stoker.bench.analysis.summary import passed
from stoker.bench.harness import run_job
from stoker.bench.records import Seen
from stoker.bench.remote import peeking
from stoker.bench.remote.driver import report_again
from stoker.bench.remote.run_spec import read_run_spec
from stoker.bench.runs import Course, make_job
from stoker.cli.main import main
from stoker.errors import ConfigError
from stoker.standins import engine
from tests.bench.tiny import write_tiny

STOKER = [sys.executable, "-m", "stoker"]


def simulate(folder, *sets, keep=False, **options):
    job = make_job(write_tiny(folder), ["run.measure_s=40", *sets], sim=True, **options)
    return run_job(job, folder / "out", lambda line: None, keep)


def answers(out):
    turns = map(json.loads, (out / "turns.jsonl").read_text().splitlines())
    return {(turn["session"], turn["turn"]): turn["answer"] for turn in turns}


def assert_clean(out):
    report = json.loads((out / "report.json").read_text())
    assert passed(report)
    assert report["turns"]["finished"] == report["turns"]["asked"] > 0
    return report


@pytest.mark.timeout(900)
def test_smoke_gives_the_same_answers_under_every_policy(tmp_path, etcd):
    found = []
    for policy in ("aware", "sticky", "blind"):
        out = tmp_path / policy
        subprocess.run([*STOKER, "bench", "smoke", "--policy", policy, "--out", out], check=True)
        assert assert_clean(out)["mode"] == "real"
        found.append(answers(out))
    shared = found[0].keys() & found[1].keys() & found[2].keys()
    assert len(shared) >= 10
    assert all(found[0][turn] == found[1][turn] == found[2][turn] for turn in shared)
    left = [p for p in psutil.process_iter(["cmdline"]) if str(tmp_path) in str(p.info["cmdline"])]
    assert left == []


def assert_faults_reach_one_machine(plan, data, server, machine):
    def do(*words):
        command = [*STOKER, "remote-bench", "fault", plan, *words, "--data", data]
        return json.loads(subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout)

    def pids():
        return {child.cmdline()[-1]: child.pid for child in psutil.Process(server.pid).children()}

    nodes = {name for name in read_run_spec(plan).machines[machine] if "standins" not in name}
    assert set(do("starve", "--for=0.3")["victims"]) == nodes
    before, deployed = pids(), do("deploy")["victims"]
    assert set(deployed) == {name for name in nodes if "global" not in name} != set()
    assert {name for name, pid in pids().items() if pid != before[name]} == set(deployed)
    before = set(pids().values())
    assert do("deploy", "--in-place")["victims"] == deployed
    new = [it.cmdline() for it in psutil.Process(server.pid).children() if it.pid not in before]
    assert {words[-1] for words in new} == set(deployed)
    replaced = {words[-1] for words in new if "--replace" in words}
    assert replaced == {name for name in deployed if "instances" in name} != set()


@pytest.mark.parametrize("placed", [False, True], ids=["users_at_the_driver", "users_on_machines"])
def test_a_cluster_on_other_addresses_is_driven_and_reported_again(
    tmp_path, etcd, monkeypatch, placed
):
    rng = Random(os.getpid())
    first, second, third = (
        f"127.{rng.randint(2, 250)}.{rng.randint(0, 250)}.{n}" for n in (1, 2, 3)
    )
    remote, plan, out = [*STOKER, "remote-bench"], tmp_path / "plan", tmp_path / "out"
    sets = ["--set=run.measure_s=2", "--set=load.think_s=0"]
    production = "load.secure=true", "load.watched=1", "models.adapter=vllm", "run.measure_s=4"
    sets += [f"--set={each}" for each in production] * placed
    places = [f"--ledger={first}", f"--machines={first},{second}", f"--out={plan}"]
    places += [f"--load={second},{third}", "--set=cluster.cells=2"] * placed
    subprocess.run([*remote, "plan", write_tiny(tmp_path), *sets, *places], check=True)
    servers = [
        subprocess.Popen(
            [
                *remote,
                "serve",
                plan,
                name,
                "--data",
                tmp_path / name,
                "--records",
                tmp_path / f"r{name}",
            ]
        )
        for name in (first, second, third)[: 2 + placed]
    ]
    try:
        subprocess.run([*remote, "drive", plan, "--out", out], check=True)
        assert assert_clean(out)["cost"]["by_role"]["ledger"]["cores"] > 0
        if not placed:
            assert_faults_reach_one_machine(plan, tmp_path / second, servers[1], second)
        course = msgspec.json.decode((out / "course.json").read_bytes(), type=Course)
        faults = [{"do": "power", "began_at": course.epoch_at + 1, "ended_at": course.epoch_at + 2}]
        (tmp_path / "faults.json").write_text(json.dumps(faults))
        again = report_again(out, tmp_path / "faults.json", read_run_spec(plan))
    finally:
        for server in servers:
            server.terminate()
        for server in servers:
            server.wait(60)
    assert again["faults"][0]["short_steps"]["count"] > 0
    assert bool(again["faults"][0]["token_lag_ms"]["p99"]) == placed
    assert course.absences.keys() >= {"ledger-0-0", "ledger-0-1", "ledger-0-2"}
    assert course.machine_samples.keys() >= {first, second}
    copies = list(tmp_path.glob("r*/copies")) if placed else [out / "records"]
    assert {path.parent.name for folder in copies for path in folder.glob("*/*.visits*")} == (
        {second, third} if placed else {"driver"}
    )
    assert all(len(read_evidence(course, folder).seen(Seen.REREAD)) for folder in copies)
    if placed:
        monkeypatch.setattr(peeking, "_COPIED_S", 0)
        looks = (peeking.peek(course.job, each, course.epoch_at, 1e6, 1) for each in copies)
        sampled = sum(stretch["short_steps"]["count"] for look in looks for stretch in look)
        assert sampled >= again["short_steps"]["count"] > 0


def test_a_simulation_repeats_itself(tmp_path):
    first, second = (simulate(tmp_path, "load.think_s={ mean = 5 }") for _ in range(2))
    assert first | {"wall_s": 0} == second | {"wall_s": 0}
    assert assert_clean(tmp_path / "out")["repeated_runs"] == 0
    assert sorted(path.name for path in (tmp_path / "out").iterdir()) == [
        "report.json",
        "turns.jsonl",
    ]


def test_a_lone_session_runs_at_its_floor_unless_instances_are_slow(tmp_path):
    alone = (
        "load.sessions=1",
        "kinds.0.agents=1",
        "kinds.0.system_tokens=0",
        "kinds.0.brief_tokens=16",
    )
    alone += ("kinds.0.tenant_tokens=0",)
    assert simulate(tmp_path, *alone)["slowdown"]["max"] == pytest.approx(1, abs=0.04)
    slow = [f"{pool}.slow={{ share = 1, factor = 2 }}" for pool in ("models", "sandboxes")]
    report = simulate(tmp_path, *alone, *slow)
    assert report["slowdown"]["max"] == pytest.approx(2, abs=0.08)
    assert report["short_steps"]["p50"] == pytest.approx(1, abs=0.05)


def test_a_wrong_reply_fails_the_run_and_keeps_its_records(tmp_path, monkeypatch):
    complete = engine.StandinEngine.complete

    async def spoil(self, completion):
        result = await complete(self, completion)
        result.value = result.value.replace(b" ", b"_", 1)
        return result

    monkeypatch.setattr(engine.StandinEngine, "complete", spoil)
    report = simulate(tmp_path)
    assert not passed(report)
    assert report["turns"]["wrong"] == report["turns"]["finished"] > 0
    assert list((tmp_path / "out").glob("run-*/records/*"))


FAULTS = [
    "do = 'kill', target = 'host'",
    "do = 'kill', target = 'sandbox', count = 0.5",
    "do = 'drop-cache', target = 'model'",
    "do = 'pause', target = 'model'",
    "do = 'split', count = 0.2",
    "do = 'kill', target = 'ledger', count = 2",
]


def test_faults_cost_time_and_nothing_else(tmp_path):
    faults = ", ".join(f"{{ at_s = {13 + 12 * n}, for_s = 8, {f} }}" for n, f in enumerate(FAULTS))
    report = simulate(
        tmp_path, "run.measure_s=90", "kinds.0.steps=8", "load.sessions=8", f"faults=[{faults}]"
    )
    assert_clean(tmp_path / "out")
    assert len(report["faults"]) == len(FAULTS)
    assert len(report["faults"][-1]["victims"]) == 2
    assert report["repeated_runs"] > 0


def test_a_drain_moves_a_hosts_shards_away_and_back_and_repeats_nothing(tmp_path):
    fault = "{ at_s = 13, for_s = 8, do = 'drain', target = 'host' }"
    report = simulate(tmp_path, "run.measure_s=30", "load.sessions=8", f"faults=[{fault}]")
    assert_clean(tmp_path / "out")
    assert report["events"]["shards_given"] >= 8 and not report["repeated_runs"]
    assert report["faults"][0]["agent_wait_s"]["max"] < 0.5


def test_a_simulated_deploy_restarts_every_host_and_instance_and_repeats_nothing(tmp_path):
    fault = "{ at_s = 13, for_s = 20, do = 'deploy' }"
    report = simulate(tmp_path, "run.measure_s=40", "load.sessions=8", f"faults=[{fault}]")
    assert_clean(tmp_path / "out")
    assert {"host-0", "host-2", "instances-0"} <= set(report["faults"][0]["victims"])
    assert not report["repeated_runs"]


def test_analysing_in_parts_changes_no_figure(tmp_path, monkeypatch):
    whole = simulate(tmp_path, keep=True)
    (folder,) = (tmp_path / "out").glob("run-*")
    monkeypatch.setattr(findings, "_PART_BYTES", 6000)
    assert report_again(folder, None) == whole


def test_faults_that_are_not_in_unix_seconds_are_refused(tmp_path):
    course = Course(job=make_job("smoke"), epoch_at=1.8e9, ended_at=1.8e9 + 60)
    (tmp_path / "course.json").write_bytes(msgspec.json.encode(course))
    for began_at in (30, 1.8e12):
        faults = [{"do": "power", "began_at": began_at, "ended_at": began_at + 1}]
        (tmp_path / "faults.json").write_text(json.dumps(faults), "utf-8-sig")
        with pytest.raises(ConfigError, match="Unix time in seconds"):
            report_again(tmp_path, tmp_path / "faults.json")


@pytest.mark.parametrize(
    ("options", "message"),
    [
        (["--policy=nope"], "nope"),
        (["--peer=nope"], "there is no peer"),
        (["--peer=sglang", "--sim"], "without --sim"),
        (["--peer=sglang", "--policy=aware"], "not both"),
        (["--speed=0"], "--speed"),
        (["--speed=nan"], "--speed"),
        (["--set=models.cache_tokens=1024"], "models.cache_tokens"),
    ],
)
def test_a_bad_command_starts_nothing(tmp_path, options, message):
    done = CliRunner().invoke(main, ["bench", "smoke", *options, f"--out={tmp_path}"])
    assert done.exit_code != 0
    assert message in done.output
    assert not any(tmp_path.iterdir())


def test_every_key_at_an_edge(tmp_path):
    job = make_job(str(Path(__file__).with_name("awkward.toml")), sim=True)
    by_kind = run_job(job, tmp_path, lambda line: None)["slowdown"]["by_kind"]
    assert assert_clean(tmp_path)["repeated_runs"] == 0
    assert [kind for kind, slowdown in by_kind.items() if not slowdown["max"]] == ["never drawn"]
