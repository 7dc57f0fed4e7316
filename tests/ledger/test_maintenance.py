"""Upkeep, against members that count their free pages as late as etcd's may."""

import asyncio
import shutil
from contextlib import suppress

import pytest

from stoker import sim
from stoker.config import LedgerConfig
from stoker.ledger.binary import Version
from stoker.ledger.channel import EtcdError
from stoker.ledger.interface import LedgerUnavailable
from stoker.ledger.snapshot import HOLDS
from stoker.ledger.supervisor.maintenance import Maintenance, compaction_due
from stoker.ledger.supervisor.member import _renamed_tuning
from stoker.ledger.wire import etcd_pb2 as pb

QUOTA = 1000


class Member:
    """Stands for a member's channel and for its ledger. `in_use` is what it last counted."""

    version = "3.5.23"

    def __init__(self, leads, live, in_use, alarms):
        self.leads, self.live, self.in_use, self.size = leads, live, in_use, in_use
        self.alarms, self.cluster, self.id = alarms, [self], 7 if leads else 8

    async def status(self):
        return pb.StatusResponse(
            header=pb.Header(member_id=self.id),
            leader=7,
            version=self.version,
            db_size=self.size,
            db_size_in_use=self.in_use,
            errors=["NOSPACE" for _ in self.alarms],
        )

    async def statuses(self):
        return [await member.status() for member in self.cluster]

    async def look_up(self, key, default):
        return QUOTA

    async def call(self, method, request, reply, timeout_s):
        if method == "Maintenance/Defragment":
            self.size = self.in_use = self.live
        elif method == "Maintenance/Alarm" and request.action == pb.AlarmRequest.GET:
            return reply(alarms=[pb.Alarm(member_id=n, type=pb.Alarm.NOSPACE) for n in self.alarms])
        elif method == "Maintenance/Alarm":
            raised = request.action == pb.AlarmRequest.ACTIVATE
            (self.alarms.add if raised else self.alarms.discard)(request.member_id)
            for member in self.cluster:
                member.in_use = member.live
        return reply()


def maintenance_of(member, folder):
    return Maintenance(LedgerConfig(members=[], quota_bytes=QUOTA), member, member, folder)


async def test_a_full_ledger_recovers_though_a_follower_has_not_counted_what_was_freed(tmp_path):
    alarms = {8}
    leader, follower = Member(True, 10, 10, alarms), Member(False, 10, 2 * QUOTA, alarms)
    leader.cluster = follower.cluster = [leader, follower]
    for member in (leader, follower, leader):
        await maintenance_of(member, tmp_path).step(await member.status())
    assert follower.size == 10 and not alarms


async def test_a_follower_with_a_higher_limit_does_not_keep_the_ledger_full(tmp_path):
    """It was restarted on a large file, so it sees no need to shrink that."""
    alarms, file = {7}, tmp_path / "follower/member/snap/db"
    file.parent.mkdir(parents=True)
    file.write_bytes(bytes(2 * QUOTA))
    (tmp_path / "leader").mkdir()
    leader, follower = Member(True, 10, 10, alarms), Member(False, 10, 10, alarms)
    leader.size = follower.size = 2 * QUOTA
    leader.cluster = follower.cluster = [leader, follower]
    await maintenance_of(follower, tmp_path / "follower").step(await follower.status())
    await maintenance_of(leader, tmp_path / "leader").step(await leader.status())
    assert (leader.size, follower.size, alarms) == (10, 2 * QUOTA, set())


@pytest.mark.parametrize("version", ["3.4.23", "3.5.16", "3.5.22", "3.6.4"])
async def test_an_etcd_that_can_lose_a_copy_as_it_defragments_restarts_instead(tmp_path, version):
    member = Member(False, 10, 10, {8})
    member.size, member.version = 2 * QUOTA, version
    maintenance = maintenance_of(member, tmp_path)
    for _ in range(5):
        await maintenance.step(await member.status())
    assert member.size == 2 * QUOTA
    assert await maintenance.needs_restart(0, has_proof=False)


async def test_pages_that_a_copy_pinned_do_not_put_off_the_next_compaction(tmp_path):
    leader = Member(True, 100, 300, set())
    maintenance = maintenance_of(leader, tmp_path)
    await maintenance._compact(0)
    for in_use in (100, 120):
        leader.in_use = in_use
        await maintenance.step(await leader.status())
    assert compaction_due(30, maintenance._used_bytes, maintenance._compacted_bytes)


async def test_a_full_ledger_is_compacted_though_a_lapsed_hold_cannot_be_deleted(tmp_path):
    compacted = []

    class Full:
        async def txn(self, guards, writes):
            raise LedgerUnavailable("database space exceeded")

        async def call(self, method, request, reply, timeout_s):
            if method == "KV/Compact":
                return compacted.append(request.revision)
            return reply(header=pb.Header(revision=9), kvs=[pb.KeyValue(key=HOLDS, value=b"\1")])

        async def status(self):
            return None

    maintenance = Maintenance(LedgerConfig(members=[]), Full(), Full(), tmp_path)
    for now in (0, 31):
        await maintenance._compact(now)
    assert compacted == [9]


@pytest.mark.parametrize(
    ("version", "batch", "rests"),
    [
        ("3.4.23", 250, False),
        ("3.5.15", 250, False),
        ("3.5.16", 1000, True),
        ("3.5.19", 250, False),
    ],
)
def test_an_etcd_that_would_compact_without_a_pause_gets_larger_and_rarer_batches(
    version, batch, rests
):
    flags = _renamed_tuning(Version.parse(version), 250)
    assert f"--experimental-compaction-batch-limit={batch}" in flags
    assert ("--experimental-compaction-sleep-interval=40ms" in flags) == rests


async def test_a_member_does_not_defragment_without_room_for_the_second_file(tmp_path, monkeypatch):
    member = Member(True, 1000, 1000, {7})
    member.size, member.cluster = 2 * QUOTA, [member]
    nearly_full = shutil.disk_usage(tmp_path)._replace(free=900)
    with monkeypatch.context() as patch:
        patch.setattr(shutil, "disk_usage", lambda _: nearly_full)
        await maintenance_of(member, tmp_path).step(await member.status())
    assert member.size == 2 * QUOTA
    await maintenance_of(member, tmp_path).step(await member.status())
    assert member.size == 1000


@pytest.mark.parametrize("follower", ["lags", "is ready", "is frozen"])
@pytest.mark.parametrize("has_frames", [False, True])
def test_a_pass_waits_for_a_member_that_is_still_busy_with_the_last(tmp_path, follower, has_frames):
    class Leader(Member):
        passes = 0

        async def call(self, method, request, reply, timeout_s):
            self.passes += method == "KV/Compact"
            return reply(header=pb.Header(revision=9)) if method == "KV/Range" else reply()

    class Follower:
        async def call(self, *_):
            raise EtcdError("b", "revision has been compacted", timed_out=follower != "is ready")

        async def status(self, timeout_s):
            return None if follower == "is frozen" else pb.StatusResponse()

    async def run():
        leader.channels = [leader, Follower()]
        maintenance = maintenance_of(leader, tmp_path)
        maintenance._leading, maintenance._used_bytes = True, 100
        with suppress(TimeoutError):
            await asyncio.wait_for(maintenance.keep_compacting(lambda: has_frames), 350)

    leader = Leader(True, 10, 10, set())
    sim.run(run())
    assert leader.passes == (2 if follower == "lags" and not has_frames else 11)
