"""Only members that hold what was confirmed make a majority, and nothing overrules one."""

import asyncio
import os
import shutil
import signal
from contextlib import aclosing, suppress
from copy import deepcopy
from functools import partial

import pytest

from stoker.blobs.interface import BlobsUnavailable
from stoker.cluster import members
from stoker.cluster.configuration.layout import free_port
from stoker.config import LedgerConfig
from stoker.ledger.interface import LedgerUnavailable
from stoker.ledger.retry import with_retries
from stoker.ledger.supervisor import reports
from stoker.ledger.supervisor.raft_membership import RaftMembership
from stoker.ledger.wire import etcd_pb2 as pb
from stoker.protocol import stored
from tests.ledger.test_blobs import blob_server, is_running, on_disk, store
from tests.ledger.test_strangers import client_of

A, B, C = "ledger-0-0", "ledger-0-1", "ledger-0-2"


async def all_run(cluster, until):
    for name in cluster.members:
        await until(partial(is_running, cluster, name))


def with_new_addresses(cluster, name):
    config = deepcopy(cluster.config)
    moved = members.find_member(config, name)[1]
    moved.peer, moved.client, moved.supervisor = (f"127.0.0.1:{free_port()}" for _ in range(3))
    return config


async def rejoin_without_blobs(cluster, name, until):
    """Returns its new id, and the others' blob servers, which are paused."""
    await all_run(cluster, until)
    cluster.crash(name)
    cluster.wipe(name)
    paused = [blob_server(cluster, each) for each in cluster.members if each != name]
    for server in paused:
        server.suspend()
    cluster.start(name)
    await until(cluster.stamped)
    return await cluster.member_id(name), paused


async def test_an_empty_member_votes_only_once_it_has_the_blobs(trio, until):
    await all_run(trio, until)
    blobs = await store(trio, "confirmed")
    seat, paused = await rejoin_without_blobs(trio, C, until)
    await asyncio.sleep(3)
    assert [each.id for each in await trio.seats() if each.is_learner] == [seat]
    for server in paused:
        server.resume()
    await trio.copy_of(C)
    assert on_disk(trio, C) == blobs


async def test_a_member_that_has_lost_only_its_blobs_votes_only_once_it_has_them(trio, until):
    await all_run(trio, until)
    blobs, seat = await store(trio, "confirmed"), await trio.member_id(C)
    trio.crash(C)
    shutil.rmtree(trio.data / C / "blobs", ignore_errors=True)
    trio.start(C)
    assert await trio.member_id(C) != seat
    await trio.copy_of(C)
    assert on_disk(trio, C) == blobs


async def test_a_member_that_loses_its_blobs_as_it_runs_gives_up_its_vote(trio, until):
    await all_run(trio, until)
    blobs, seat = await store(trio, "confirmed"), await trio.member_id(C)
    await until((trio.data / C / "etcd/blob-counter").exists)
    paused = [blob_server(trio, each) for each in (A, B)]
    for server in paused:
        server.suspend()
    (trio.data / C / "blobs").rename(trio.data / "lost")

    async def has_left():
        return seat not in [each.id for each in await trio.seats()]

    await until(has_left)
    for server in paused:
        server.resume()
    await trio.copy_of(C)
    assert on_disk(trio, C) == blobs


async def test_a_member_that_has_lost_its_blobs_holds_up_no_replacement(trio, until):
    await all_run(trio, until)
    blobs = await store(trio, "confirmed")
    trio.crash(B)
    shutil.rmtree(trio.data / B / "blobs", ignore_errors=True)
    trio.config = with_new_addresses(trio, C)
    trio.start(B)
    await trio.copy_of(B)
    await until(lambda: on_disk(trio, B) == blobs)


async def test_a_learner_whose_removal_is_on_its_way_never_votes(make_members, until, monkeypatch):
    class Held(Exception):
        pass

    class Evictor(RaftMembership):
        async def _change(self, channel, verb, request):
            assert (verb, request.id) == ("Remove", seat)
            raise Held

    monkeypatch.setattr("stoker.ledger.supervisor.raft_membership._ABSENCE_S", 0)
    await (five := make_members(5)).bring_up()
    await five.write(3)
    seat, paused = await rejoin_without_blobs(five, C, until)
    async with aclosing(Evictor(*members.find_member(five.config, B), None)) as evictor:
        with pytest.raises(Held):
            await with_retries(evictor.reseat, 60)
    for server in paused:
        server.resume()
    assert await five.copy_of(C) == five.confirmed
    assert seat not in {each.id for each in await five.seats()}


async def test_a_file_that_leaves_members_out_confirms_nothing(make_members, until):
    await (five := make_members(5)).bring_up()
    await all_run(five, until)
    shorter = LedgerConfig(members=five.config.ledgers[0].members[:3])
    async with client_of(shorter) as ledger:
        with pytest.raises(LedgerUnavailable, match="has 5 members, and this file has 3"):
            await ledger.channels[0].commit_nothing(60)
        with pytest.raises(BlobsUnavailable):
            await ledger.blobs.pin()


async def test_replace_keeps_a_running_member_that_the_others_cannot_copy_from(trio, until):
    await all_run(trio, until)
    blob_server(trio, C).suspend()
    before = (await trio.client.blobs.hurry(A)).incarnation
    blob_server(trio, A).kill()

    async def restarted():
        with suppress(BlobsUnavailable):
            return (await trio.client.blobs.hurry(A)).incarnation != before

    await until(restarted)
    with pytest.raises(BlobsUnavailable, match="may have the only copy"):
        await members.replace(with_new_addresses(trio, C), C)
    trio.crash(C)
    assert "Removed" in await members.replace(with_new_addresses(trio, C), C)


async def test_a_replaced_member_stays_out_until_its_address_is_taken_into_use_again(trio, until):
    await all_run(trio, until)
    await trio.write(3)
    assert "Removed" in await members.replace(with_new_addresses(trio, C), C)
    await until(partial(trio.waits, C, "has replaced it"))
    assert len(await trio.seats()) == 2
    await members.replace(trio.config, C)
    assert await trio.copy_of(C) == trio.confirmed


async def test_a_majority_that_still_commits_outlasts_a_start_alone(trio, until):
    await all_run(trio, until)
    seats = {each.id for each in await trio.seats()}
    trio.crash(C)
    await trio.write(5)
    for name in (A, B):  # To C, this is a partition.
        trio.signal(name, signal.SIGSTOP)
    members.force_start(trio.config, C, alone=True)
    trio.start(C)
    await trio.renew_client()  # The old one may have seen a term that C lacks, and would refuse C.
    await trio.copy_of(C)
    for name in (A, B):
        trio.signal(name, signal.SIGCONT)
    await until(partial(trio.waits, C, "another cluster"))
    await trio.renew_client()
    assert await trio.copy_of(A) == await trio.copy_of(B) == trio.confirmed
    assert {each.id for each in await trio.seats()} == seats


async def test_two_that_come_to_differ_serve_no_new_client_until_a_third_decides(trio, until):
    await all_run(trio, until)
    await trio.put_bare(b"data/!", old := stored.encode("it has no checksum"))
    trio.confirmed[b"data/!"] = old
    file = trio.data / B / "etcd/member/snap/db"
    for _ in range(2):  # Until etcd no longer rewrites the value's page.
        await trio.write(20, size=4000)
        await until(lambda: max(trio.confirmed) in file.read_bytes())
    trio.crash(C)
    os.kill(etcd := trio.pids(B)[1], signal.SIGSTOP)
    assert trio.flip(B, b"it has no checksum")
    os.kill(etcd, signal.SIGCONT)

    async def both_abstain():
        await reports.ask_to_check(trio.config.ledgers[0], None)
        said = await trio.reports()
        return all(said[name] and said[name].unchecked for name in (A, B))

    await until(both_abstain)
    trio.start(C)
    await trio.renew_client()
    assert await trio.copy_of(A) == await trio.copy_of(B) == trio.confirmed


@pytest.mark.parametrize(("revisions", "floor"), [((7, 9, None), 9), ((7, 7, 9), 7)])
async def test_a_new_client_expects_the_higher_of_only_two_revisions(
    make_members, revisions, floor
):
    async def statuses(timeout_s):
        return [it and pb.StatusResponse(header=pb.Header(revision=it)) for it in revisions]

    client = make_members().client
    client.statuses = statuses
    await client._learn_floor()
    assert client.revision == floor
