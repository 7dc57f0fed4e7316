"""A leader with a slow disk, a flaky link or a backlog hands the lead to a member with none."""

import asyncio
import os
import signal
from contextlib import aclosing, closing, suppress
from functools import partial
from unittest.mock import AsyncMock

import pytest

from stoker import sim
from stoker.cluster.machine.local import Launch
from stoker.cluster.members import find_member
from stoker.ledger.interface import LedgerUnavailable
from stoker.ledger.supervisor import sockets
from stoker.ledger.supervisor.etcd_process import EtcdProcess, MemberSetting
from stoker.ledger.supervisor.folder import MemberFolder
from stoker.ledger.supervisor.leadership import SLOW_S, Leadership, faster_disks, further_ahead
from stoker.ledger.supervisor.links import Links
from stoker.ledger.supervisor.raft_membership import RaftMembership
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
    async with aclosing(RaftMembership(config, slow, None)) as membership:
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
    async with aclosing(RaftMembership(config, slow, None)) as membership:
        run = EtcdProcess(
            MemberSetting(config, slow, MemberFolder(trio.data / slow.name), None),
            membership,
            None,
            10,
        )
        run._status = pb.StatusResponse(header=pb.Header(member_id=1), leader=1)
        trio.signal(slow.name, signal.SIGSTOP)
        timing = asyncio.create_task(run._time_commits())
        leading, commit_s = await asyncio.wait_for(readings.get(), 60)
        timing.cancel()
        await asyncio.wait([timing])
        run._open_log.close()
    assert leading and commit_s > SLOW_S


async def with_a_slow_member(make_members, etcd, folder, call, delay_ms):
    """The first member's system call is really delayed, by `strace`."""
    trio, program = make_members(), folder / "slow.sh"
    delay = f"-D -f --seccomp-bpf -e trace={call} -e inject={call}:delay_enter={delay_ms}000"
    program.write_text(
        f'#!/bin/sh\ncase "$*" in *--version) exec {etcd} "$@";; esac\n'
        f'exec strace {delay} -o /dev/null {etcd} "$@"\n'
    )
    program.chmod(0o700)
    trio.launches = {trio.members[0]: Launch(env={"STOKER_ETCD": os.fspath(program)})}
    await trio.bring_up()
    return trio


async def test_a_supervisor_hands_the_lead_over_when_its_etcds_syncs_are_slow(
    make_members, etcd, tmp_path, until
):
    trio = await with_a_slow_member(make_members, etcd, tmp_path, "fdatasync", 200)
    await until(partial(await lead_giver(trio, trio.members[0]), "its disk is slow"))


def test_only_a_member_that_is_far_ahead_counts():
    assert further_ahead("a", {"a": 1000, "b": 9000, "c": 9001}) == ["c", "b"]
    assert further_ahead("a", {"a": 1000, "b": 1100, "c": 10}) == []
    assert further_ahead("a", {"b": 9000, "c": 10}) == []


@pytest.mark.parametrize(("behind", "leaves"), [(400, False), (2000, True)])
def test_a_leader_of_a_full_cell_may_be_a_fraction_of_a_second_behind(behind, leaves):
    async def main():
        leadership = Leadership(None, "a", None, None)
        leadership.hand_over = AsyncMock()

        async def read():
            count = 2500 * asyncio.get_running_loop().time()
            leadership._applied = {"a": count - behind, "b": count, "c": count}
            return {}

        leadership._sync_times = read
        for _ in range(10):
            await leadership.step(True, 2 * SLOW_S)
            await asyncio.sleep(1)
        return leadership.hand_over.called

    assert sim.run(main()) == leaves


async def test_a_leader_that_falls_behind_in_applying_hands_the_lead_over(
    make_members, etcd, tmp_path, until
):
    """etcd writes its file with `pwrite64` and its log with `write`, so its syncs stay quick."""
    trio = await with_a_slow_member(make_members, etcd, tmp_path, "pwrite64", 3)

    async def keep_writing(number):
        put = pb.PutRequest(key=b"load/%d" % number, value=b"x" * 2000)
        while True:
            with suppress(LedgerUnavailable):
                await trio.client.channels[1].call("KV/Put", put, pb.Ack, 5)
            await asyncio.sleep(0.02)

    writers = [asyncio.create_task(keep_writing(number)) for number in range(20)]
    try:
        await until(partial(await lead_giver(trio, trio.members[0]), "behind in applying"))
    finally:
        for writer in writers:
            writer.cancel()


async def lead_giver(cluster, name):
    request = pb.MemberRequest(id=await cluster.member_id(name))

    async def handed_over(why):
        """Gives it the lead whenever another has it."""
        leader = await cluster.ledger_leader()
        if leader in (None, name):
            return False
        if why in (cluster.data / f"logs/{name}.log").read_text():
            return True
        with suppress(LedgerUnavailable):
            channel = cluster.client.channels[cluster.members.index(leader)]
            await channel.call("Maintenance/MoveLeader", request, pb.Ack, 5)

    return handed_over


async def test_a_leader_whose_connections_keep_breaking_gives_up_the_lead_for_good(trio, until):
    flaky, why = await until(trio.ledger_leader), "its connections keep breaking"
    handed_over = await lead_giver(trio, flaky)

    async def keep_breaking():
        while True:
            with suppress(OSError), closing(sockets.Sockets(trio.pids(flaky)[1])) as connections:
                connections._visit(0, sockets._hang_up)
            await asyncio.sleep(0.25)

    breaking = asyncio.create_task(keep_breaking())
    try:
        await until(partial(handed_over, why))
        await asyncio.sleep(5)
    finally:
        breaking.cancel()
    logs = {name: (trio.data / f"logs/{name}.log").read_text() for name in trio.members}
    assert [name for name in logs if why in logs[name]] == [flaky]


@pytest.mark.parametrize(
    ("peers", "verdict"),
    [
        (["......", "......"], "steady"),
        (["xxxxxx", "......"], "steady"),
        (["______", "......"], "steady"),
        (["xxxxxx", "xxxxxx"], "flaky"),
        (["______", ".x.x.x"], "flaky"),
        ([".....x", ".....x"], None),
        ([".xxx...", ".xxx..."], None),
        (["xxxxxx", "xxxxxx", "......", "......"], "steady"),
        (["xxxxxx", "xxxxxx", "______", "......"], "flaky"),
    ],
)
def test_links_are_flaky_only_if_a_majority_keeps_breaking(peers, verdict):
    """At each reading a peer's link has held (.), has broken (x), or is down (_)."""
    links = Links(len(peers) + 1)
    for now in range(len(peers[0])):
        lines = [
            f'etcd_network_{name}{{Local="f",Remote="{n}"}} {value:d}'
            for n, past in enumerate(peers)
            for name, value in [
                ("active_peers", past[now] != "_"),
                ("disconnected_peers_total", past[: now + 1].count("x")),
            ]
        ]
        links.note("\n".join(lines).encode())
    assert (links.steady, links.flaky) == (verdict == "steady", verdict == "flaky")
    links.note(None)
    assert not links.steady
