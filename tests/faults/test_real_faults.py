"""Every fault, on real processes and real etcd, judged by the benchmark's own checkers.

These tests are about safety and progress. How long the pauses are is for `benchmarks/`.
"""

import json
import os
import subprocess
import sys
from pathlib import Path

import pytest

from stoker.bench.faults.privacy import namespace_prefix
from stoker.errors import ConfigError

SCENARIO = Path(__file__).with_name("short.toml")
EVERY = 99
AFTER_LAST_S = 4


@pytest.fixture(scope="session")
def namespaces():
    try:
        namespace_prefix()
    except ConfigError as error:
        pytest.skip(str(error))


def fault(at_s, do, target=None, for_s=3, count=1):
    keys = {"at_s": at_s, "do": do, "target": target, "for_s": for_s, "count": count}
    return {key: value for key, value in keys.items() if value is not None}


def inline_table(table):
    return "{" + ", ".join(f"{key} = {json.dumps(value)}" for key, value in table.items()) + "}"


@pytest.fixture
def play(etcd, tmp_path):
    """Turns go on being asked after the last fault is undone, and every one must be answered."""

    def run(*faults, sets=()):
        measure_s = max(each["at_s"] + each["for_s"] for each in faults) + AFTER_LAST_S
        sets = [
            f"faults=[{', '.join(map(inline_table, faults))}]",
            f"run.measure_s={measure_s}",
            *sets,
        ]
        command = [sys.executable, "-m", "stoker", "bench", SCENARIO, "--out", tmp_path]
        command += [f"--seed={os.environ.get('STOKER_FAULT_SEED', 1)}"]
        done = subprocess.run([*command, *(f"--set={each}" for each in sets)], capture_output=True)
        assert (tmp_path / "report.json").exists(), done.stderr.decode()
        report = json.loads((tmp_path / "report.json").read_text())
        assert not any(report["violations"].values()), report["violation_examples"]
        assert report["errors"] == []
        assert [why for why in report["invalid"] if "behind the clock" not in why] == []
        assert report["turns"]["finished"] == report["turns"]["asked"] > 0
        assert report["turns"]["wrong"] == 0
        struck = [each["do"] for each in report["faults"] if each["victims"]]
        assert struck == [each["do"] for each in faults if each["do"] != "drop-cache"]
        report["log"] = "".join(path.read_text() for path in tmp_path.glob("run-*/logs/*.log"))
        assert "Traceback" not in report["log"]
        return report

    return run


def test_nodes_are_killed_and_paused(play):
    report = play(
        fault(2, "kill", "host"),
        fault(3, "kill", "global", count=EVERY, for_s=6),
        fault(6, "kill", "model"),
        fault(8, "kill", "sandbox", for_s=6),
        fault(11, "drop-cache", "model", for_s=0),
        fault(15, "pause", "host"),
        fault(19, "pause", "model"),
        fault(21, "pause", "sandbox", for_s=7),
        fault(23, "pause", "global"),
    )
    assert "over from host-" in report["log"]
    assert report["events"]["leases_waited_out"] > 0
    assert report["repeated_runs"] > 0


def test_nodes_are_cut_off_and_muted(play, namespaces):
    report = play(
        fault(2, "isolate", "host"),
        fault(6, "mute", "host"),
        fault(10, "isolate", "sandbox", for_s=6),
        fault(11, "isolate", "model"),
        fault(17, "mute", "model"),
        fault(18, "mute", "sandbox", for_s=6),
        fault(20, "isolate", "global"),
        fault(26, "split", count=0.3, for_s=6),
    )
    assert report["events"]["takeovers"] > 0
    assert report["events"]["leases_waited_out"] > 0
    assert "the lease has lapsed" in report["log"]


def test_ledger_members_fail_one_at_a_time(play, namespaces):
    play(
        fault(2, "kill", "ledger-leader", for_s=2),
        fault(9, "pause", "ledger-leader"),
        fault(14, "isolate", "ledger-leader"),
        fault(19, "mute", "ledger-leader"),
    )


def test_ledger_members_lose_their_disks_and_then_are_needed(play):
    """The last fault leaves no majority unless the member that came back can vote."""
    play(
        fault(2, "wipe", "ledger-follower", for_s=1),
        fault(18, "rollback", "ledger-leader", for_s=1),
        fault(34, "kill", "ledger-leader", for_s=2),
    )


def test_with_no_majority_all_pause_and_all_resume(play):
    report = play(
        fault(3, "kill", "ledger", count=2, for_s=6),
        fault(18, "pause", "ledger", count=2, for_s=5),
    )
    assert report["events"]["sandbox_lease_lapses"] > 0


def test_the_whole_cluster_is_killed_at_once(play):
    everything = ("ledger", "host", "global", "sandbox", "model")
    report = play(*(fault(5, "kill", target, count=EVERY, for_s=2) for target in everything))
    assert report["events"]["entries_replayed"] > 0


@pytest.mark.parametrize("members", [1, 3])
def test_disks_fill_up_and_are_freed(play, namespaces, members):
    """Large results make etcd grow its files while they cannot grow."""
    sets = ["kinds.0.tools.docs.result_tokens=20000"]
    report = play(fault(2, "fill-disk", "ledger", count=members, for_s=12), sets=sets)
    assert "no space left on device" in report["log"].lower()
