"""Seeded fault runs. `python -m tests.sim.campaign --first SEED --count 1` explains a failure."""

import asyncio
import os
import subprocess
import sys
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from multiprocessing import get_context
from pathlib import Path

import pytest

from stoker.policy.registry import load_policy
from tests.invariants import check_hosts_invariants
from tests.sim.campaign import outcome
from tests.sim.fickle import FICKLE
from tests.sim.trial import run_trial

SEEDS, SEEDS_A_PATH_MIN, JOBS = 240, 4, 6

RARE_PATHS = (
    "takeovers", "shards_given", "commits_fenced", "commits_landed_late", "late_commits_refused",
    "stale_epochs", "entries_replayed", "steps_adopted", "results_repeated", "resent",
    "attempts_absorbed", "steps_returned", "retries", "retries_free", "sent_whole", "folds",
    "records_spilled", "blobs_swept",
    "sessions_evicted", "sessions_loaded", "refused", "elections", "warmings",
    "moves", "moves_declined", "moves_unanswered", "offers_stale", "answers_stale",
    "dropped_offered", "dropped_running",
    "releases", "revocations", "leases_waited_out", "sandbox_lease_lapses",
    "sandbox_revocations_read", "sandbox_needs_state", "sandbox_unbound",
    "copies_used", "copies_wasted", "agents_from_copies",
)  # fmt: skip


@pytest.mark.timeout(1500)
def test_the_promises_hold_through_random_faults():
    reached = Counter()
    with ProcessPoolExecutor(JOBS, get_context("spawn"), check_hosts_invariants) as pool:
        for seed, (violations, counters) in enumerate(pool.map(outcome, range(SEEDS))):
            assert not violations, f"seed {seed}"
            reached.update(path for path in RARE_PATHS if counters[path])
    assert [path for path in RARE_PATHS if reached[path] < SEEDS_A_PATH_MIN] == []


@pytest.mark.parametrize("policy", ["aware", "sticky", "blind", "fickle"])
def test_no_body_runs_twice_without_a_fault(policy):
    for seed in range(3):
        chosen = FICKLE if policy == "fickle" else load_policy(policy)
        verdict = run_trial(seed, lambda _: asyncio.sleep(0), policy=chosen)
        assert not verdict.violations
        assert verdict.evidence.repeated_runs() == []


def test_a_seed_gives_the_same_run_in_another_process():
    script = (
        "from tests.sim.trial import run_trial\n"
        "for seed in range(4):\n"
        "    verdict = run_trial(seed)\n"
        "    print(verdict.evidence.sightings, sorted(verdict.counters.items()))"
    )
    outputs = [
        subprocess.run(
            [sys.executable, "-c", script],
            cwd=Path(__file__).parents[2],
            env=os.environ | {"PYTHONHASHSEED": hash_seed},
            capture_output=True,
            check=True,
        ).stdout
        for hash_seed in ("1", "2")
    ]
    assert b"Sighting" in outputs[0]
    assert hash(outputs[0]) == hash(outputs[1])
