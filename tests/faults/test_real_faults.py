"""Every fault, on real processes and real etcd, judged by the benchmark's own checkers.

These tests are about safety and progress. How long the pauses are is for `benchmarks/`.
"""

import subprocess
import sys
from functools import partial

import pytest

from stoker.bench.faults.privacy import namespace_prefix
from stoker.errors import ConfigError
from stoker.net import ports
from tests.faults import playing, storm
from tests.faults.playing import EVERY, fault
from tests.needs import cannot_run


@pytest.fixture(scope="session")
def namespaces():
    try:
        namespace_prefix()
    except ConfigError as error:
        cannot_run(str(error))


@pytest.fixture
def play(etcd, tmp_path):
    return partial(playing.play, tmp_path)


def test_no_connection_in_a_nodes_namespace_takes_a_port_that_was_chosen_for_it(namespaces):
    script = (
        "import subprocess\n"
        "from stoker.bench.faults.network import NamespaceNetwork\n"
        "(network := NamespaceNetwork(['a'])).open()\n"
        "subprocess.run([*network.prefix('a'), 'cat', '/proc/sys/net/ipv4/ip_local_port_range'])\n"
    )
    lowest, _ = subprocess.check_output([*namespace_prefix(), sys.executable, "-c", script]).split()
    assert int(lowest) >= ports._BLOCKS.stop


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


@pytest.mark.parametrize("grace_s", [0, 30])
def test_with_no_majority_all_pause_and_all_resume(play, grace_s):
    report = play(
        fault(3, "kill", "ledger", count=2, for_s=6),
        fault(18, "pause", "ledger", count=2, for_s=5),
        sets=[f"cluster.lease_grace_s={grace_s}"],
    )
    assert report["events"]["sandbox_leases_promised" if grace_s else "sandbox_lease_lapses"] > 0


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


def test_a_rolling_deploy_runs_no_step_twice(play):
    report = play(fault(2, "deploy", for_s=5))
    assert {name.partition("-")[0] for name in report["faults"][0]["victims"]} == {
        "host",
        "instances",
    }
    assert report["repeated_runs"] == 0


def test_a_member_is_starved_and_another_has_a_slow_disk(play):
    report = play(
        fault(2, "starve", "ledger-follower"),
        fault(7, "slow-disk", "ledger", count=2),
    )
    starved, slow = report["faults"]
    assert starved["recovered_s"] > 0 and slow["recovered_s"] > 0
    assert slow["longest_wait_s"] > 0.1


def test_faults_overlap_at_random(play, namespaces):
    play(*storm.draw(seed=1))
