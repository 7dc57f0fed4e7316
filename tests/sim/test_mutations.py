"""The checkers can fail: each test breaks one safeguard, and a checker must notice."""

import asyncio
from contextlib import suppress

import pytest

from stoker.host.core.backlog import Backlog
from stoker.host.core.sessions import SessionHandler
from stoker.host.shards.compaction import Compactor
from stoker.host.standby import follower
from stoker.host.storage.blobs import ShardBlobs
from stoker.host.storage.committer import Committer
from stoker.ledger.interface import LedgerUnavailable, Put
from stoker.sandbox.state import SandboxState
from stoker.sim.ledger import LedgerClient
from stoker.workflow.replay.pending import PendingCalls
from tests.sim.trial import run_trial

SEEDS_MAX = 150


def break_the_fence(patch):
    """A deposed host's commits land."""
    txn = LedgerClient.txn

    def unguarded(self, guards, writes, reads=()):
        logs = any(isinstance(write, Put) and write.key.startswith(b"log/") for write in writes)
        return txn(self, [] if logs else guards, writes, reads)

    patch.setattr(LedgerClient, "txn", unguarded)


def acknowledge_before_the_commit(patch):
    async def commit(self, batch):
        for log, _ in batch:
            log.committed()
        while True:
            with suppress(LedgerUnavailable):
                writes = [write for _, part in batch for write in part.writes]
                guards = [guard for _, part in batch for guard in part.guards]
                return (await self._ledger.txn(guards, writes)).ok
            await asyncio.sleep(0.02)

    patch.setattr(Committer, "_commit", commit)


def start_before_a_dependency(patch):
    """A call goes at once, with a guess for each argument that is not there yet."""

    def link(self, work):
        for needed in work.holes:
            if not hasattr(needed, "_data"):
                needed._data = b'"guess"'

    patch.setattr(PendingCalls, "_link", link)


def reuse_a_wrong_cache_block(patch):
    """A block is named by its place alone."""
    patch.setattr("stoker.standins.generation.xxh3_64_intdigest", lambda _, last=0: last + 1)


def skip_the_lease_wait(patch):
    patch.setattr("stoker.host.core.bindings.LEASE_WAIT_S", 0.0)


def keep_a_cancelled_calls_state(patch):
    """An object's copy in memory passes for the committed one."""
    advance = SandboxState._advance

    def trusting(self, session, object_id, held):
        if held.next and held.present and not held.job:
            held.version = held.next.invoke.target.state_version
        advance(self, session, object_id, held)

    patch.setattr(SandboxState, "_advance", trusting)


def forget_message_ids(patch):
    post = SessionHandler.post
    serial = iter(range(1 << 30))
    patch.setattr(
        SessionHandler,
        "post",
        lambda self, session, _, *body: post(self, session, f"m{next(serial)}", *body),
    )


def trim_the_log_without_compaction(patch):
    patch.setattr(Compactor, "_replace_row", lambda *_: None)


def name_blobs_before_they_are_written(patch):
    put = ShardBlobs.put

    async def put_the_last_ones(self, blobs, *_):
        self.last, last = blobs, getattr(self, "last", {})
        await put(self, last)

    patch.setattr(ShardBlobs, "put", put_the_last_ones)


def delete_blobs_before_the_commit_that_frees_them(patch):
    async def queue(log, writes):
        for write in writes:
            log.add_background_write(write)

    patch.setattr("stoker.host.shards.compaction.commit_background_writes", queue)


def sweep_blobs_that_are_under_way(patch):
    name = ShardBlobs.name

    def name_and_forget(self, uid, data):
        self.keep([made := name(self, uid, data)])
        return made

    patch.setattr(ShardBlobs, "name", name_and_forget)


def lose_the_records_that_a_copy_lacks(patch):
    count = follower.records_to_add
    patch.setattr(follower, "records_to_add", lambda *args: count(*args) and 0)


def serve_a_session_before_its_row_is_read(patch):
    patch.setattr(Backlog, "__contains__", lambda self, id: id in self.sessions)


@pytest.mark.timeout(900)
@pytest.mark.parametrize(
    ("mutate", "kind"),
    [
        (break_the_fence, "two_values"),
        (acknowledge_before_the_commit, "two_values"),
        (trim_the_log_without_compaction, "lost_value"),
        (name_blobs_before_they_are_written, "early_name"),
        (delete_blobs_before_the_commit_that_frees_them, "lost_blob"),
        (sweep_blobs_that_are_under_way, "lost_blob"),
        (forget_message_ids, "double_delivery"),
        (start_before_a_dependency, "early_start"),
        (skip_the_lease_wait, "two_holders"),
        (keep_a_cancelled_calls_state, "wrong_state"),
        (reuse_a_wrong_cache_block, "wrong_answer"),
        (lose_the_records_that_a_copy_lacks, "wrong_copy"),
        (serve_a_session_before_its_row_is_read, "lost_value"),
    ],
)
def test_a_checker_catches(mutate, kind, monkeypatch):
    mutate(monkeypatch)
    assert any(kind in run_trial(seed).violations for seed in range(SEEDS_MAX))
