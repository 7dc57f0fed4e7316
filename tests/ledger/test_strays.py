"""One member's damage or silence costs the others nothing, and its word alone proves nothing."""

import asyncio
import os
import re
import signal
from contextlib import aclosing
from functools import partial

import pytest

from stoker.cluster import members
from stoker.cluster.configuration.layout import free_port
from stoker.ledger.channel import EtcdError
from stoker.ledger.etcd import EtcdLedger
from stoker.ledger.interface import Guard, LedgerUnavailable, Put, Range
from stoker.ledger.retry import with_retries
from stoker.ledger.snapshot import snapshot
from stoker.ledger.supervisor.comparison import DataVerdict, examine
from stoker.ledger.supervisor.raft_membership import RaftMembership
from stoker.ledger.wire import etcd_pb2 as pb

A, B, C = "ledger-0-0", "ledger-0-1", "ledger-0-2"
GUARD = Guard(b"data/guard", b"a value that guards")


async def test_an_empty_member_joins_a_rescued_one_while_the_third_is_silent(trio):
    await trio.write(5)
    await trio.copy_of(A)
    trio.crash(A, B, C)
    trio.wipe(B)
    members.force_start(trio.config, A, alone=True)
    trio.start(A, B)
    assert await trio.copy_of(B) == trio.confirmed


async def test_a_member_resumes_while_its_file_names_one_that_was_removed(trio):
    trio.crash(C)
    trio.wipe(C)
    await trio.write(5)
    ledger, moved = members.find_member(trio.config, C)
    old = moved.peer, moved.client, moved.supervisor
    moved.peer, moved.client, moved.supervisor = (f"127.0.0.1:{free_port()}" for _ in old)
    async with aclosing(RaftMembership(ledger, moved, None)) as membership:
        await with_retries(membership.evict_strangers, 60)
    await trio.bring_up(C)
    trio.crash(A)
    moved.peer, moved.client, moved.supervisor = old
    trio.start(A)
    assert await trio.copy_of(A) == trio.confirmed


class Hasher:
    def __init__(self, number, compacted=5):
        self.header, self.compacted = pb.Header(member_id=number, revision=9), compacted

    async def commit_nothing(self):
        return self.header

    async def call(self, method, request, reply, timeout_s):
        if method == "Cluster/MemberList":
            return reply(members=[pb.Member()] * 3)
        if self.compacted is None:
            raise EtcdError("member", "required revision has been compacted")
        return reply(header=self.header, hash=self.compacted, compact_revision=self.compacted)


class Hashers:
    def __init__(self, *channels):
        self.channels = channels

    async def statuses(self):
        return [pb.StatusResponse(header=each.header, leader=3) for each in self.channels]


@pytest.mark.parametrize("compacted", [7, None])
async def test_a_peer_that_cannot_be_hashed_is_left_out_and_not_vouched_for(compacted):
    ledger = Hashers(odd := Hasher(1, compacted), whole := Hasher(2), Hasher(3))
    assert await examine(ledger, whole) == (DataVerdict.SOUND, False)
    with pytest.raises(LedgerUnavailable):
        await examine(ledger, odd)


async def test_a_restart_on_a_proof_leaves_a_proof_before_its_first_check(trio, until):
    trio.crash(C)
    await trio.write(5)
    await trio.stop(B)
    witness = trio.pids(A)[1]
    os.kill(witness, signal.SIGSTOP)  # So that no check can end.
    trio.start(B)

    async def started():
        return (report := (await trio.reports())[B]) and report.running

    await until(started)
    await trio.stop(B)
    os.kill(witness, signal.SIGCONT)
    trio.start(B)
    assert await trio.copy_of(B) == trio.confirmed


async def test_a_member_whose_file_claims_entries_yet_to_come_copies_the_ledger(trio):
    await trio.write(5)
    await trio.stop(B)
    file = trio.data / B / "etcd/member/snap/db"
    applied = re.compile(rb"(consistent_index.{3}).", re.DOTALL)
    file.write_bytes(applied.sub(lambda found: found[1] + b"\1", file.read_bytes()))
    trio.start(B)
    assert await trio.copy_of(B) == trio.confirmed


@pytest.fixture
async def stray(trio, until):
    """A follower that has skipped writes, since their guard failed on it alone. Its supervisor is
    paused, so that it stays in use."""
    await with_retries(partial(trio.client.txn, [], [Put(*GUARD)]), 60)
    trio.confirmed[GUARD.key] = GUARD.value
    leader = await until(trio.ledger_leader)
    name = next(each for each in trio.members if each != leader)
    file = trio.data / name / "etcd/member/snap/db"
    for last in (b"data/000019", b"data/000039"):  # Takes the value off the file's last page.
        await trio.write(20, size=4000)
        await until(lambda last=last: re.search(last, file.read_bytes()))
    for channel in trio.client.channels:
        await with_retries(channel.commit_nothing, 60)
    trio.signal(name, signal.SIGSTOP)
    assert trio.flip(name, GUARD.value)
    os.kill(trio.pids(name)[1], signal.SIGCONT)
    for number in range(50):
        put = Put(b"data/guarded/%d" % number, b"v")
        assert (await with_retries(partial(trio.client.txn, [GUARD], [put]), 60)).ok
        trio.confirmed[put.key] = put.value
    return name


async def test_a_follower_that_skips_writes_is_found_though_nobody_reads_it(trio, stray, until):
    seat = await trio.member_id(stray)
    trio.signal(stray, signal.SIGCONT)

    async def replaced():
        return await trio.member_id(stray) != seat

    await until(replaced)
    assert await trio.copy_of(stray) == trio.confirmed


async def test_a_follower_that_skips_writes_is_not_taken_for_a_rewound_ledger(trio, stray):
    trio.client._endpoint_selector.member = trio.members.index(stray)
    with pytest.raises(LedgerUnavailable):
        await trio.client.txn([], [])
    await trio.write(1)


async def test_a_snapshot_takes_nothing_from_a_follower_that_skips_writes(trio, stray, monkeypatch):
    monkeypatch.setattr(EtcdLedger, "_objection", lambda *_: asyncio.sleep(0, ""))
    reader, position, saved = EtcdLedger(trio.config.ledgers[0]), trio.members.index(stray), {}
    reader._endpoint_selector.member = position
    async for items in snapshot(reader, [GUARD.key]):
        saved.update(items)
    await reader.close()
    assert saved == trio.confirmed


async def test_a_new_client_reads_nothing_stale_from_a_damaged_follower(trio, stray, monkeypatch):
    """The follower's supervisor is paused, so its word that the member is checked is assumed."""
    monkeypatch.setattr(EtcdLedger, "_objection", lambda *_: asyncio.sleep(0, ""))
    reader = EtcdLedger(trio.config.ledgers[0])
    reader._endpoint_selector.member = trio.members.index(stray)
    monkeypatch.setattr(reader._endpoint_selector, "deadline_s", lambda size: 60)
    monkeypatch.setattr(reader, "_follow_leader", lambda term: asyncio.sleep(0))
    (found,) = await reader.read([Range.prefix(b"data/guarded/")])
    await reader.close()
    assert len(found) == 50


async def test_a_stopped_member_resumes_on_its_witness_while_a_supervisor_is_silent(trio):
    await trio.write(5)
    for name in trio.members:
        await trio.copy_of(name)
    os.kill(trio.pids(C)[0], signal.SIGSTOP)
    await trio.stop(B)
    trio.start(B)
    assert await trio.copy_of(B) == trio.confirmed


async def test_a_member_that_has_lost_its_peers_does_not_count_toward_the_space_in_use(trio, until):
    await trio.write(5)
    assert all(member.current for member in (await trio.client.health()).members)
    trio.crash(A, B)

    async def left_out():
        last = (await trio.client.health()).members[2]
        return last.up and not last.current

    await until(left_out)
