"""A leader whose disk is slow hands the lead to a member whose disk is not."""

import asyncio
import os
import signal
from contextlib import aclosing, suppress

import pytest

from stoker.cluster.machine.local import Launch
from stoker.cluster.members import find_member
from stoker.ledger.interface import LedgerUnavailable
from stoker.ledger.supervisor.folder import Folder
from stoker.ledger.supervisor.leadership import SLOW_S, Leadership, faster_disks
from stoker.ledger.supervisor.membership import Membership
from stoker.ledger.supervisor.tending import Run, Setting
from stoker.ledger.wire import etcd_pb2 as pb


@pytest.mark.parametrize(
    ("sync_s", "faster"),
    [
        ({"a": 0.4, "b": 0.003, "c": 0.002}, ["c", "b"]),
        ({"a": 0.4, "b": 0.3, "c": 0.002}, []),
        ({"a": 0.4, "b": 0.002}, []),
        ({"a": 0.02, "b": 0.001, "c": 0.001}, []),
        ({"b": 0.001, "c": 0.001}, []),
    ],
)
def test_only_a_disk_that_holds_a_faster_majority_up_counts_as_slow(sync_s, faster):
    assert faster_disks("a", sync_s) == faster


async def test_the_lead_moves_once_the_leaders_syncs_stay_slow(trio, monkeypatch, until):
    """The counts of syncs are etcd's own, and the leader's are made to look 100 s long."""
    config, slow = find_member(trio.config, await until(trio.ledger_leader))
    read_totals = Leadership._read_totals

    async def slowed(self, member):
        await read_totals(self, member)
        if member == slow and member.name in self._totals:
            _, count = self._totals[member.name]
            self._totals[member.name] = 100 * count, count

    monkeypatch.setattr(Leadership, "_read_totals", slowed)
    async with aclosing(Membership(config, slow, None)) as membership:
        leadership = Leadership(config, slow.name, None, membership)

        async def moved():
            await trio.write(2)
            await leadership.step(True, 0.4)
            return await trio.ledger_leader() not in (None, slow.name)

        await until(moved)


async def test_a_commit_that_times_out_counts_as_a_slow_one(trio, monkeypatch, until):
    config, slow = find_member(trio.config, await until(trio.ledger_leader))
    readings = asyncio.Queue()
    monkeypatch.setattr(Leadership, "step", lambda self, *reading: readings.put(reading))
    async with aclosing(Membership(config, slow, None)) as membership:
        run = Run(Setting(config, slow, Folder(trio.data / slow.name), None), membership, None, 10)
        run._status = pb.StatusResponse(header=pb.Header(member_id=1), leader=1)
        trio.signal(slow.name, signal.SIGSTOP)
        timing = asyncio.create_task(run._time_commits())
        leading, commit_s = await asyncio.wait_for(readings.get(), 60)
        timing.cancel()
        await asyncio.wait([timing])
        run._open_log.close()
    assert leading and commit_s > SLOW_S


async def test_a_supervisor_hands_the_lead_over_when_its_etcds_syncs_are_slow(
    make_members, etcd, tmp_path, until
):
    """The syncs are really delayed, by `strace`, and the supervisor is left to notice."""
    trio, program = make_members(), tmp_path / "slow.sh"
    delay = "-D -f --seccomp-bpf -e trace=fdatasync -e inject=fdatasync:delay_enter=200000"
    program.write_text(
        f'#!/bin/sh\ncase "$*" in *--version) exec {etcd} "$@";; esac\n'
        f'exec strace {delay} -o /dev/null {etcd} "$@"\n'
    )
    program.chmod(0o700)
    slow = trio.members[0]
    trio.launches = {slow: Launch(env={"STOKER_ETCD": os.fspath(program)})}
    await trio.bring_up()
    request, log = pb.MemberRequest(id=await trio.member_id(slow)), trio.data / f"logs/{slow}.log"

    async def handed_over():
        """Gives it the lead whenever another has it."""
        leader = await trio.ledger_leader()
        if leader in (None, slow):
            return False
        if "its disk is slow" in log.read_text():
            return True
        with suppress(LedgerUnavailable):
            channel = trio.client.channels[trio.members.index(leader)]
            await channel.call("Maintenance/MoveLeader", request, pb.Ack, 5)

    await until(handed_over)
