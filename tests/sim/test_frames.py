"""The log in frames through seeded faults, and a sabotage of each of its rules.

`python -m tests.sim.campaign --frames --first SEED --count 1` explains a failure.
"""

import asyncio
from contextlib import ExitStack
from unittest import mock

import pytest

from stoker.frames.client import Frames, PiecesRead
from stoker.frames.needs import Needs
from stoker.frames.repair import Repair
from stoker.host.shards.owned import OwnedShards
from stoker.host.storage.frame_writer import FrameWriter
from stoker.host.storage.sources import ShardSources
from stoker.sim.disk import SimSegments
from tests.sim.framed import FramedTrial, run_framed_moving_trial, run_framed_trial

SEEDS_MAX = 30


async def ordeal(trial):
    """Slow disks, a deposed host, two takeovers in a row, a lost disk, and no frame server."""
    (storm,), hosts = trial.disk_storms, list(trial.cluster.hosts)
    first, second, third = members = storm.disks.members
    second.slow_s = third.slow_s = 0.3
    await asyncio.sleep(6)
    second.slow_s = third.slow_s = 0
    with mock.patch.object(OwnedShards, "lose"):  # So it learns of its loss only by its guards.
        await trial.harm("pause", "host", hosts[:1], 2)
        await asyncio.sleep(2)
    await trial.harm("kill", "host", hosts[1:], 1.5)
    await asyncio.sleep(3)
    with ExitStack() as hosts_down:
        with third.stopped():
            await asyncio.sleep(3)
            hosts_down.enter_context(trial.cluster.faulty("kill", "host", hosts))
        await storm.fault_spoiled_disk(first, 0.1)
        await asyncio.sleep(4)
        with ExitStack() as members_down:
            for member in members:
                members_down.enter_context(member.stopped())
            hosts_down.close()
            await asyncio.sleep(5)


@pytest.mark.timeout(900)
@pytest.mark.parametrize("script", [ordeal, FramedTrial.storm])
def test_the_promises_hold_through_faults(script):
    for seed in range(4):
        verdict = run_framed_trial(seed, script)
        assert not verdict.violations, f"seed {seed}"
        assert verdict.counters["frames"] and verdict.counters["takeovers"]


@pytest.mark.timeout(900)
def test_they_hold_while_shards_move_between_cells():
    verdict = run_framed_moving_trial(0)
    assert not verdict.violations
    assert verdict.counters["frames"] and verdict.counters["shards_arrived"]


def move_the_tip_after_one_copy(patch):
    init = Frames.__init__

    def trusting(self, *members):
        init(self, *members)
        self._majority = 1

    patch.setattr(Frames, "__init__", trusting)


def confirm_before_the_sync(patch):
    patch.setattr(SimSegments, "sync", lambda self, number: None)


def take_without_closing(patch):
    patch.setattr("stoker.host.shards.heads.closings", lambda owners: [])


def trim_the_pieces_that_came_during_a_pass(patch):
    patch.setattr(ShardSources, "without", lambda self, earlier: ShardSources())


def drop_the_frames_of_a_closed_log(patch):
    of = Needs.of

    def hasty(self, log, birth):
        return [] if log in self.tips and log not in self.open_logs else of(self, log, birth)

    patch.setattr(Needs, "of", hasty)


def skip_a_gap(patch):
    read = Frames.read

    async def careless(self, *args):
        return PiecesRead((await read(self, *args)).pieces, [])

    patch.setattr(Frames, "read", careless)


def vote_without_copying(patch):
    patch.setattr(Repair, "_copy_all", lambda *_: asyncio.sleep(0))


def use_a_frames_number_twice(patch):
    commit = FrameWriter.commit

    async def stubborn(self, *args):
        log = self.log
        if not (landed := await commit(self, *args)):
            self.log, log.last = log, log.tip
            log.rounds.clear()
        return landed

    patch.setattr(FrameWriter, "commit", stubborn)


@pytest.mark.timeout(900)
@pytest.mark.parametrize(
    ("mutate", "kind"),
    [
        (move_the_tip_after_one_copy, "early_tip"),
        (confirm_before_the_sync, "early_tip"),
        (take_without_closing, "unfenced_piece"),
        (trim_the_pieces_that_came_during_a_pass, "unnamed_piece"),
        (drop_the_frames_of_a_closed_log, "lost_frame"),
        (skip_a_gap, "misread_log"),
        (skip_a_gap, "two_values"),
        (vote_without_copying, "lost_frame"),
        (use_a_frames_number_twice, "two_contents"),
    ],
)
def test_a_checker_catches(mutate, kind, monkeypatch):
    mutate(monkeypatch)
    assert any(kind in run_framed_trial(seed, ordeal).violations for seed in range(SEEDS_MAX))
