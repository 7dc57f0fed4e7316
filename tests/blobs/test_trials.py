"""Seeded faults of the store, whole and with each safeguard taken out."""

import os
import subprocess
import sys
from collections import Counter
from pathlib import Path

import pytest

from audit import sabotage
from tests.blobs.trial import run_trial


def test_no_named_blob_is_lost_through_random_faults():
    reached = Counter()
    for seed in range(8):
        violations, counters = run_trial(seed)
        assert not violations, f"seed {seed}"
        reached += counters
    assert {"disks_empty", "disks_old", "disks_corrupt", "blob_deletes"} <= reached.keys()


@pytest.mark.parametrize(
    ("safeguard", "kind"),
    [
        ("blob-majority", "lost_blob"),
        ("blob-sync", "lost_blob"),
        ("blob-folder-sync", "lost_blob"),
        ("blob-root-sync", "lost_blob"),
        ("blob-next-member", "lost_blob"),
        ("blob-checksum", "wrong_bytes"),
        ("blob-catch-up", "false_catch_up"),
        ("blob-scrub", "no_catch_up"),
        ("blob-own-log", "unsafe_to_force"),
    ],
)
def test_a_checker_catches(safeguard, kind, tmp_path):
    script = (
        "from tests.blobs.trial import run_trial\n"
        f"assert any({kind!r} in run_trial(seed)[0] for seed in range(30))"
    )
    env = os.environ | {"PYTHONPATH": sabotage.changed(sabotage.EDITS[safeguard], tmp_path)}
    subprocess.run(
        [sys.executable, "-c", script], cwd=Path(__file__).parents[2], env=env, check=True
    )


def test_no_named_link_is_lost_through_random_faults():
    for seed in range(8):
        violations, counters = run_trial(seed, forks=True)
        assert not violations and counters["blob_links"], f"seed {seed}"


@pytest.mark.parametrize(
    ("safeguard", "script"),
    [
        ("blob-link-majority", "any('lost_blob' in run_trial(n, True)[0] for n in range(30))"),
        ("blob-link-check", "raises(AssertionError, links_a_rotten_body)"),
    ],
)
def test_a_checker_catches_a_bad_link(safeguard, script, tmp_path):
    """The trial excuses the one disk that it spoils, so rot has a test of its own."""
    script = (
        "from pytest import raises\nfrom tests.blobs.trial import run_trial\n"
        "from tests.blobs.test_links import "
        "test_a_rotten_body_is_not_linked_and_is_mended_as_one_file as links_a_rotten_body\n"
        f"assert {script}"
    )
    env = os.environ | {"PYTHONPATH": sabotage.changed(sabotage.EDITS[safeguard], tmp_path)}
    subprocess.run(
        [sys.executable, "-c", script], cwd=Path(__file__).parents[2], env=env, check=True
    )
