"""A ledger that was started alone: old disks never outrank it, and two voters can restart."""

import os
import signal
from functools import partial

import pytest
from msgspec.structs import replace

from stoker.cluster import members
from stoker.cluster.configuration.layout import free_port
from stoker.ledger.history import DOUBT_KEY
from stoker.ledger.interface import LedgerUnavailable, Put, read_key
from stoker.ledger.supervisor.admission import (
    Barrier,
    Log,
    NotYet,
    Seat,
    StartMode,
    SupervisorReport,
    after_barrier,
    starters,
)
from stoker.ledger.supervisor.folder import MemberFolder

A, B, C = "ledger-0-0", "ledger-0-1", "ledger-0-2"


def disk(founding, term=2, index=5, **more):
    return SupervisorReport(Log(7, 1, term, index, index, founding, **more))


def test_disks_from_before_a_rescue_never_count_beside_it():
    old, rescued = disk("f", 9, 999), disk("f+1")
    assert "--alone" in starters({"a": old, "b": old, "c": rescued}).reason
    assert set(starters({"a": old, "b": rescued, "c": rescued})) == {"b", "c"}
    assert isinstance(starters({"a": replace(old, running=True), "b": old, "c": rescued}), NotYet)
    assert isinstance(starters({"a": disk("", 9), "b": disk("", 9), "c": rescued}), NotYet)
    assert isinstance(starters({"a": disk("f+1+2"), "b": rescued, "c": rescued}), NotYet)
    assert "different" in starters({"a": old, "b": disk("f+2"), "c": rescued}).reason


def test_only_the_earlier_history_is_discarded_after_a_barrier():
    def verdict(mine, theirs):
        return after_barrier(disk(mine), Barrier(7, Seat(1, False, True), 0, theirs))

    assert verdict("f", "f+1") is verdict("f+1", "f+1+2") is StartMode.REJOIN
    assert isinstance(verdict("f+1", "f"), NotYet) and isinstance(verdict("f+1", "f+2"), NotYet)


def test_an_image_of_the_only_voter_does_not_start_beside_the_member_that_joined_it():
    image, joined = disk("f+1", alone=True), disk("f+1", index=6)
    assert isinstance(starters({"a": image, "b": joined, "c": SupervisorReport(None)}), NotYet)
    assert set(starters({"a": image, "b": disk("f+1"), "c": SupervisorReport(None)})) == {"a", "b"}


async def rescue(cluster, name):
    """Of a ledger that is down. What this disk lacks is given up."""
    members.force_start(cluster.config, name, alone=True)
    await cluster.bring_up(name)
    await cluster.renew_client()
    cluster.confirmed = await cluster.read()
    await cluster.write(5)


@pytest.fixture
async def forked(trio, until):
    """C was started alone, and the others' disks have later terms and longer logs."""
    await trio.copy_of(C)
    trio.crash(C)
    for _ in range(3):
        await trio.write(50)
        os.kill(trio.pids(await until(trio.ledger_leader))[1], signal.SIGKILL)
    await trio.write(1)
    trio.crash(A, B)
    await rescue(trio, C)
    trio.crash(C)
    return trio


async def test_old_disks_that_return_wait_for_the_rescued_one_and_copy_it(forked, until):
    forked.start(A, B, C)

    async def decided():
        said = (await forked.reports()).values()
        return all(it and (it.running or "before a start alone" in it.waiting) for it in said)

    await until(decided)
    assert not any(each.running for each in (await forked.reports()).values())
    members.force_start(forked.config, C, alone=True)
    for name in forked.members:
        assert await forked.copy_of(name) == forked.confirmed
    forked.crash(A, B, C)
    await forked.bring_up()
    assert await forked.read() == forked.confirmed


async def test_a_rescued_disk_does_not_evict_old_ones_that_were_forced_to_go_on(forked, until):
    for name in (A, B):
        members.force_start(forked.config, name, alone=False)
    await forked.bring_up(A, B)
    await forked.renew_client()
    forked.confirmed = await forked.read()
    await forked.write(5)
    assert await read_key(forked.client, DOUBT_KEY)
    forked.start(C)
    await until(partial(forked.waits, C, "another cluster"))
    assert await forked.read() == forked.confirmed


async def test_a_rescued_disk_that_had_lost_its_stamp_is_marked_too(trio):
    await trio.copy_of(A)
    trio.crash(A, B, C)
    (trio.data / A / "etcd/stamp").unlink()
    await rescue(trio, A)
    rescued, old = (MemberFolder(trio.data / name).read_stamp().founding for name in (A, B))
    assert rescued.startswith(old + "+")


@pytest.mark.parametrize("joiner", ["empty", "old"])
async def test_the_member_that_joins_a_full_rescued_ledger_has_its_mark(
    make_members, until, joiner
):
    trio = make_members(quota_bytes=16 << 20)
    await trio.bring_up()
    await trio.write(5)

    async def full():
        try:
            await trio.client.txn([], [Put(b"live/" + os.urandom(8), os.urandom(900_000))])
        except LedgerUnavailable as error:
            return error.full

    for name in trio.members:  # They would make room.
        os.kill(trio.pids(name)[0], signal.SIGSTOP)
    await until(full)
    trio.crash(A, B, C)
    if joiner == "empty":
        trio.wipe(B)
    trio.start(B)
    members.force_start(trio.config, A, alone=True)
    await trio.bring_up(A, B)
    await trio.renew_client()
    await trio.copy_of(B)
    marks = {MemberFolder(trio.data / name).read_stamp().founding for name in (A, B)}
    assert len(marks) == 1 and "+" in marks.pop()
    await trio.write(5)
    trio.crash(B)
    trio.start(B)
    assert await trio.copy_of(B) == trio.confirmed


async def test_the_only_voter_resumes_when_its_etcd_dies(trio):
    await trio.copy_of(A)
    trio.crash(A, B, C)
    await rescue(trio, A)
    os.kill(trio.pids(A)[1], signal.SIGKILL)
    await trio.write(5)
    assert await trio.read() == trio.confirmed


async def pair_up(cluster):
    """Leaves A and B as the only voters. B is at addresses that A's file does not have, and A's
    saved disk is from when it ran alone."""
    await cluster.write(5)
    await cluster.copy_of(A)
    cluster.crash(*cluster.members)
    await rescue(cluster, A)
    cluster.signal(A, signal.SIGSTOP)
    cluster.save_disk(A)
    cluster.signal(A, signal.SIGCONT)
    cluster.wipe(B)
    moved = members.find_member(cluster.config, B)[1]
    moved.peer, moved.client, moved.supervisor = (f"127.0.0.1:{free_port()}" for _ in range(3))
    await cluster.renew_client()
    await cluster.bring_up(B)
    await cluster.write(5)
    await cluster.copy_of(B)


@pytest.mark.parametrize("count", [3, 5])
async def test_either_of_two_voters_resumes_beside_the_other_however_it_stopped(
    make_members, count
):
    cluster = make_members(count)
    await cluster.bring_up()
    await pair_up(cluster)
    await cluster.stop(A)
    for name in (A, B, A):
        cluster.crash(name)
        cluster.start(name)
        assert await cluster.copy_of(name) == cluster.confirmed
        await cluster.write(5)


@pytest.mark.parametrize("taken", ["alone", "as one of two"])
async def test_one_of_two_voters_stays_out_on_an_old_disk(trio, until, taken):
    await pair_up(trio)
    if taken != "alone":
        trio.crash(A)
        trio.wipe(f"{A}.saved")
        trio.save_disk(A)
        await trio.bring_up(A)
    await trio.write(5)
    trio.crash(A)
    trio.roll_back(A)
    trio.start(A)
    assert await trio.stays_out(A, until)
