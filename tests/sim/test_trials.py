"""Seeded fault runs. `python -m tests.sim.campaign --first SEED --count 1` explains a failure."""

import asyncio
import os
import subprocess
import sys
from collections import Counter
from itertools import chain, takewhile
from pathlib import Path

import pytest

from stoker.policy.registry import load_policy
from tests.sim.fickle import FICKLE
from tests.sim.trial import run_trial

BATCHES, SEEDS_PER_BATCH = 4, 60

RARE_PATHS = (
    "takeovers", "shards_given", "commits_fenced", "commits_landed_late", "late_commits_refused",
    "stale_epochs", "entries_replayed", "steps_adopted", "results_repeated", "resent",
    "attempts_absorbed", "steps_returned", "retries", "retries_free", "sent_whole", "folds",
    "sessions_evicted", "sessions_loaded", "refused", "elections", "warmings",
    "moves", "moves_declined", "moves_unanswered", "offers_stale", "answers_stale",
    "dropped_offered", "dropped_running",
    "releases", "revocations", "leases_waited_out", "sandbox_lease_lapses",
    "sandbox_revocations_read", "sandbox_needs_state", "sandbox_unbound",
)  # fmt: skip


@pytest.mark.timeout(900)
@pytest.mark.parametrize("batch", range(BATCHES))
def test_the_promises_hold_through_random_faults(batch):
    """Any change of timing deals the faults anew, so a batch that has missed a rare path goes on
    with spare seeds until it reaches it."""
    reached, first = Counter(), batch * SEEDS_PER_BATCH
    spare = range(first + BATCHES * SEEDS_PER_BATCH, first + (BATCHES + 1) * SEEDS_PER_BATCH)
    needed = takewhile(lambda _: not all(reached[path] for path in RARE_PATHS), spare)
    for seed in chain(range(first, first + SEEDS_PER_BATCH), needed):
        verdict = run_trial(seed)
        assert not verdict.violations, f"seed {seed}"
        reached += verdict.counters
    assert [path for path in RARE_PATHS if not reached[path]] == []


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
