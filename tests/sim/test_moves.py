"""The seeded fault runs, while shards move to and fro between three cells.

`python -m tests.sim.campaign --moves --first SEED --count 1` explains a failure.
"""

from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from multiprocessing import get_context

import pytest
from msgspec.structs import replace

from stoker.host.moving import exporter, transfer
from stoker.host.storage import records
from tests.invariants import check_hosts_invariants
from tests.sim.campaign import outcome
from tests.sim.moving import run_moving_trial

RARE_PATHS = ("shards_arrived", "shards_returned", "moves_finished_late", "imports_abandoned")


def test_the_promises_hold_through_random_faults():
    seeds, reached = range(12), Counter()
    with ProcessPoolExecutor(3, get_context("spawn"), check_hosts_invariants) as pool:
        outcomes = pool.map(outcome, seeds, [run_moving_trial] * len(seeds))
        for seed, (violations, counters) in zip(seeds, outcomes, strict=True):
            assert not violations, f"seed {seed}"
            reached.update(path for path in RARE_PATHS if counters[path])
    assert [path for path in RARE_PATHS if reached[path] < 4] == []


def seal_with_a_binding(patch):
    patch.setattr(exporter, "_is_unbound", lambda shard: True)


def leave_the_log_behind(patch):
    patch.setattr(records, "SHARD_KINDS", (b"aside", b"chunk", b"deleted", b"row"))


def open_in_the_same_epoch(patch):
    opened = transfer._opened
    patch.setattr(transfer, "_opened", lambda it, s: opened(replace(it, epoch=it.epoch - 1), s))


def write_unguarded(patch):
    write = transfer._write
    patch.setattr(transfer, "_write", lambda ledger, _, *rest: write(ledger, {}, *rest))


def copy_no_blob_after_the_seal(patch):
    copy = transfer.ShardTransfer._copy_blobs

    async def early_only(self, items, bytes_per_s):
        await copy(self, items if bytes_per_s < float("inf") else [], bytes_per_s)

    patch.setattr(transfer.ShardTransfer, "_copy_blobs", early_only)


MUTATIONS = {
    seal_with_a_binding: "bound_at_seal",
    leave_the_log_behind: "lost_keys",
    open_in_the_same_epoch: "wrong_step",
    write_unguarded: "unfenced_write",
    copy_no_blob_after_the_seal: "early_name",
}


@pytest.mark.parametrize("mutate", MUTATIONS)
def test_a_checker_catches(mutate, monkeypatch):
    mutate(monkeypatch)
    assert any(MUTATIONS[mutate] in run_moving_trial(seed).violations for seed in range(20))
