"""The fault trials again, on hosts whose agents lag far behind their commits and whose sessions
have room for hardly anything, so that each queue of the core is in use when a fault falls."""

from collections import Counter

import pytest

from tests.sim.trial import run_trial

BATCHES, SEEDS_PER_BATCH, FIRST_SEED = 2, 40, 10_000
KNOBS = {
    "stoker.host.core.agents.LAUNCHES_MAX": 1,
    "stoker.host.core.calls.CallHandler._room": lambda self, tree, pool: 2 - tree.in_flight[pool],
    "stoker.host.core.calls.STEPS_BEYOND_SLOTS": 0,
    "stoker.host.core.proposals.UNSETTLED_BYTES_MAX": 1,
    "stoker.host.core.sessions.CALLS_AT_ONCE": 1,
    "stoker.host.execution.slices._TURN_S": 0.02,
    "stoker.host.execution.fairness.WORK_COST_S": 1.0,
    "stoker.host.execution.playback.CALLS_A_PIECE": 1,
}


@pytest.mark.timeout(900)
@pytest.mark.parametrize("batch", range(BATCHES))
def test_the_promises_hold_while_agents_lag(batch, monkeypatch):
    for name, value in KNOBS.items():
        monkeypatch.setattr(name, value)
    reached, first = Counter(), FIRST_SEED + batch * SEEDS_PER_BATCH
    for seed in range(first, first + SEEDS_PER_BATCH):
        verdict = run_trial(seed)
        assert not verdict.violations, f"seed {seed}"
        reached += verdict.counters
    assert all(reached[path] for path in ("steps_held", "records_withheld", "steps_adopted"))
