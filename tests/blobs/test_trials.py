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
