"""The seeded fault runs, with shards that fill several blocks, transactions and reads."""

from functools import partial

import pytest

from stoker.host.storage.records import Head
from stoker.ledger.memory import MemoryLedger
from stoker.protocol import stored
from stoker.sim.ledger import LedgerClient
from tests.sim.trial import run_trial

SHARDS, BLOCK_SHARDS = 64, 16
KNOBS = {
    "stoker.host.storage.owner_versions.BLOCK_SHARDS": BLOCK_SHARDS,
    "stoker.host.shards.heads.TAKE_SHARDS_MAX": 5,
    "stoker.host.shards.takeover.READ_SHARDS": 7,
    "stoker.host.shards.ownership.SESSIONS_AN_HEIR": 1,
}


def apply_and_check(apply, faults, ledger, guards, writes, reads=()):
    """Every head that is written was compared, epochs only rise, and moves change a version."""
    before = {write[0]: ledger.items.get(write[0]) for write in writes}
    outcome = apply(ledger, guards, writes, reads)
    for key in (key for key in before if outcome.ok and key.startswith(b"head/")):
        old = stored.decode(before[key], Head) if before[key] else Head(0, "", 0)
        new = stored.decode(ledger.items[key], Head)
        taken = new.epoch == old.epoch + 1
        kept = new.epoch == old.epoch and new.owner in (old.owner, "")
        if (key, before[key]) not in guards or not (taken or kept):
            faults["unfenced_head"] = f"{old} became {new}"
        version = b"owners/%02d" % (int(key[5:]) // BLOCK_SHARDS)
        told = version in before and before[version] != ledger.items[version]
        if (taken or new.owner != old.owner) and not told:
            faults["silent_move"] = f"{old} became {new}"
    return outcome


def violations(seed):
    faults = {}
    check = partial(apply_and_check, MemoryLedger.apply, faults)
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(MemoryLedger, "apply", lambda *arguments: check(*arguments))
        for name, value in KNOBS.items():
            patch.setattr(name, value)
        return run_trial(seed, shards=SHARDS).violations | faults


@pytest.mark.parametrize("seed", range(1000, 1008))
def test_the_promises_hold_through_random_faults(seed):
    assert not violations(seed)


def guard_only_a_batchs_first_head(patch):
    txn = LedgerClient.txn

    def careless(self, guards, writes, reads=()):
        moves = any(write[0].startswith(b"owners/") for write in writes)
        return txn(self, guards[:1] if moves else guards, writes, reads)

    patch.setattr(LedgerClient, "txn", careless)


def take_without_a_version(patch):
    patch.setattr("stoker.host.shards.heads.new_versions", lambda moves: [])


def let_go_without_a_version(patch):
    patch.setattr("stoker.host.storage.committer.new_versions", lambda moves: [])


@pytest.mark.parametrize(
    ("mutate", "kind"),
    [
        (guard_only_a_batchs_first_head, "unfenced_head"),
        (take_without_a_version, "silent_move"),
        (let_go_without_a_version, "silent_move"),
    ],
)
def test_a_checker_catches(mutate, kind, monkeypatch):
    mutate(monkeypatch)
    assert any(kind in violations(seed) for seed in range(10))
