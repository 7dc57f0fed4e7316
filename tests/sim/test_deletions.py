"""Trials in which clients delete their sessions while the faults go on."""

import pytest

from stoker.errors import NotFound
from stoker.host.storage.blobs import ShardBlobs
from tests.sim.test_mutations import SEEDS_MAX
from tests.sim.trial import Trial, run_trial

DELETED = ("s0", "s2", "s4")


class DeletingTrial(Trial):
    async def converse(self, name, rng):
        await super().converse(name, rng)
        if name in DELETED:
            await self.cluster.client(name, timeout_s=None).session(name).delete()

    async def _read_to_end(self, session, events):
        """At the second reading, a deleted session must still be gone."""
        first = self.evidence.transcripts[session.id]
        if session.id not in DELETED or not first.ending:
            return await super()._read_to_end(session, events)
        with pytest.raises(NotFound):
            await session.status()
        events += first.events
        return first.ending


@pytest.mark.parametrize("seed", range(12))
def test_deleted_sessions_stay_deleted_and_take_nothing_else_along(seed):
    assert not run_trial(seed, kind=DeletingTrial).violations


def test_a_checker_catches_the_deletion_of_blobs_that_the_log_names(monkeypatch):
    collect = ShardBlobs.collect
    monkeypatch.setattr(
        ShardBlobs, "collect", lambda self, _, can_wait: collect(self, float("inf"), can_wait)
    )
    verdicts = (run_trial(seed, kind=DeletingTrial) for seed in range(SEEDS_MAX))
    assert any("lost_blob" in each.violations for each in verdicts)
