"""Real etcd members under their supervisors. Every test ends by reading all that was confirmed."""

import asyncio
import contextlib
import os
import shutil
import signal
from asyncio import create_subprocess_exec as spawn
from functools import partial
from pathlib import Path
from unittest.mock import patch

import aiohttp
import msgspec
import pytest
from msgspec.structs import replace

from stoker.cluster import members
from stoker.cluster.configuration import credentials
from stoker.cluster.configuration.layout import free_port
from stoker.cluster.machine.local import Launch
from stoker.errors import ConfigError
from stoker.ledger.channel import Channel, EtcdError
from stoker.ledger.etcd import EtcdLedger
from stoker.ledger.interface import LedgerUnavailable, Put, Range
from stoker.ledger.retry import with_retries
from stoker.ledger.supervisor import reports, wal
from stoker.ledger.supervisor.admission import SupervisorReport
from stoker.ledger.supervisor.wal import read_log
from stoker.ledger.wire import etcd_pb2 as pb
from tests.ledger.test_evidence import lose_etcds
from tests.needs import cannot_run

A, B, C = "ledger-0-0", "ledger-0-1", "ledger-0-2"


async def assert_whole(trio, returned):
    """The member that returned is a full one: it forms a majority with just one other."""
    await trio.wait_ready()
    trio.crash(next(name for name in trio.members if name != returned))
    await trio.write(3)
    assert await trio.read() == trio.confirmed


async def test_an_intact_member_keeps_its_seat(trio):
    await trio.write(20)
    leader = await trio.ledger_leader()
    before = await trio.member_id(leader)
    trio.crash(leader)
    log = read_log(trio.data / leader / "etcd")
    assert log.member_id == before and log.index >= log.commit > 20
    await trio.write(20)
    await trio.bring_up(leader)
    assert await trio.member_id(leader) == before
    await assert_whole(trio, leader)


async def test_a_paused_leader_is_left_behind(trio):
    await trio.write(5)
    leader = await trio.ledger_leader()
    trio.signal(leader, signal.SIGSTOP)
    await trio.write(5)
    trio.signal(leader, signal.SIGCONT)
    await assert_whole(trio, leader)


async def test_a_slow_ledger_that_has_lost_a_member_is_sent_few_copies(trio, monkeypatch, until):
    await trio.write(5)
    await until(lambda: trio.client._leader)
    leader, call, copies = await trio.ledger_leader(), Channel.call, []
    trio.signal(frozen := next(each for each in trio.members if each != leader), signal.SIGSTOP)

    async def slowly(channel, method, request, reply, timeout_s):
        if method == "KV/Txn" and timeout_s < 1:
            copies.append(timeout_s)
            await asyncio.sleep(timeout_s)
            raise EtcdError(channel.address, "no answer", timed_out=True)
        return await call(channel, method, request, reply, timeout_s)

    monkeypatch.setattr(Channel, "call", slowly)
    await trio.write(1)
    trio.signal(frozen, signal.SIGCONT)
    assert len(copies) < 12


@pytest.mark.parametrize("damage", ["wipe", "roll_back", "corrupt"])
async def test_a_bad_disk_rejoins_as_a_learner(trio, damage):
    trio.crash(B)
    trio.save_disk(B)
    await trio.write(50)
    await trio.bring_up(B)
    before = await trio.member_id(B)
    await trio.write(50)
    trio.crash(B)
    if damage == "corrupt":
        (trio.data / B / "etcd/member/snap/db").write_bytes(b"rubbish" * 10_000)
    else:
        getattr(trio, damage)(B)
    await trio.bring_up(B)
    assert await trio.member_id(B) != before
    await assert_whole(trio, B)


async def old_disk_meets_lagging_member(trio, damage):
    """A and B confirm 100 keys that C lacks. All stop, and B forgets them."""
    trio.crash(B)
    trio.save_disk(B)
    await trio.bring_up(B)
    trio.crash(C)
    await trio.write(100)
    trio.crash(A, B)
    getattr(trio, damage)(B)


async def test_bare_etcd_loses_confirmed_writes_to_an_old_disk(trio):
    """The control: it shows that the next test's fault is a real one."""
    await old_disk_meets_lagging_member(trio, "roll_back")
    trio.start_bare(B, C)
    assert await trio.read() == {}
    with pytest.raises(LedgerUnavailable, match="gone back in time"):
        await with_retries(lambda: trio.client.read([Range.key(b"any")]), 2)


@pytest.mark.parametrize("damage", ["roll_back", "wipe"])
async def test_an_old_disk_and_a_lagging_member_wait_for_the_third(trio, damage, until):
    await old_disk_meets_lagging_member(trio, damage)
    trio.start(B, C)
    for name in (B, C):
        await until(lambda name=name: trio.waits(name, f"{A} may hold the newest writes"))
    await trio.bring_up(A)
    assert len(await trio.read()) == 100
    await assert_whole(trio, B)


@pytest.mark.parametrize("damage", ["roll_back", "wipe"])
async def test_all_restart_at_once_with_an_old_disk_and_a_lagging_member(trio, damage):
    await old_disk_meets_lagging_member(trio, damage)
    await trio.bring_up()
    await assert_whole(trio, B)


async def test_a_lagging_survivor_is_joined_by_the_freshest(trio):
    await old_disk_meets_lagging_member(trio, "roll_back")
    members.force_start(trio.config, C, alone=False)  # As if it had been running, but cut off.
    await trio.bring_up(C, B, A)
    await assert_whole(trio, B)


@pytest.mark.parametrize("count", [3, 5])
async def test_the_whole_cluster_crashes_under_load_and_restarts_by_itself(
    make_members, count, until
):
    cluster = make_members(count)
    await cluster.bring_up()
    writing = asyncio.create_task(cluster.write(1_000_000))
    for _ in range(2):
        goal = len(cluster.confirmed) + 50
        await until(lambda goal=goal: len(cluster.confirmed) > goal)
        cluster.crash(*cluster.members)
        await cluster.bring_up()
    writing.cancel()
    assert (await cluster.read()).items() >= cluster.confirmed.items()


async def test_two_late_founders_start_together(make_members):
    five = make_members(5)
    five.start_bare(*five.members[:3])
    await five.write(5)
    await five.bring_up(*five.members[3:])
    five.crash(*five.members[:2])
    await five.write(5)
    assert await five.read() == five.confirmed


async def test_a_crash_of_all_while_one_is_rejoining(trio):
    await trio.write(20)
    trio.crash(B)
    membership = members.RaftMembership(*members.find_member(trio.config, B), None)
    members.MemberFolder(trio.data / B).mark_learner(None)
    await with_retries(membership.reseat)
    await membership.aclose()
    trio.crash(A, C)
    await trio.bring_up()
    await assert_whole(trio, B)


def tear_a_write(data):
    """As a power cut does: an entry's first sector reached the disk, and the rest did not."""
    log, segment = read_log(data), wal.segments(data)[-1]
    *_, (last, end) = wal._records(segment.read_bytes())
    entry = pb.WalEntry(term=log.term, index=log.index + 1).SerializeToString()
    entry += b"\x22\x80\x10" + b"v" * 2048  # Its payload: field 4, of 2,048 bytes.
    record = pb.WalRecord(type=pb.WalRecord.ENTRY, crc=wal._crc32c(last.crc, entry), data=entry)
    body = record.SerializeToString()
    frame = len(body) | (0x80 | -len(body) % 8) << 56
    with segment.open("r+b") as file:
        file.seek(end)
        file.write(frame.to_bytes(8, "little") + body[:512] + bytes(len(body)))
    assert read_log(data) == log


@pytest.mark.parametrize("torn", [False, True])
async def test_two_lost_disks_need_an_operator(trio, torn, until):
    await trio.write(20)
    survivor = await trio.ledger_leader()
    trio.crash(*trio.members)
    if torn:
        tear_a_write(trio.data / survivor / "etcd")
    for name in set(trio.members) - {survivor}:
        trio.wipe(name)
    trio.start(*trio.members)
    await until(lambda: trio.waits(survivor, "only 1 of 3 members have a usable disk"))
    assert "force-start" in await members.describe(trio.config)
    members.force_start(trio.config, survivor, alone=True)
    await trio.wait_ready()
    await assert_whole(trio, next(name for name in trio.members if name != survivor))


@pytest.mark.parametrize("stopped", [[B], [A, B, C]])
async def test_a_disk_from_before_a_restore_is_kept_out(trio, stopped, until):
    """It has the same ids as the new ledger's disks, and the longer log."""
    await trio.write(100)
    await until(trio.stamped)
    trio.crash(A, B, C)
    trio.save_disk(B)
    for name in trio.members:
        trio.wipe(name)
    await trio.client.close()
    trio.client, trio.confirmed = EtcdLedger(trio.config.ledgers[0]), {}
    await trio.bring_up()
    await trio.write(5)
    await until(trio.stamped)
    trio.crash(*stopped)
    trio.roll_back(B)
    trio.start(*stopped)
    await until(lambda: trio.waits(B, "another cluster" if stopped == [B] else "different clust"))
    trio.crash(B)
    trio.wipe(B)
    trio.start(B)
    await assert_whole(trio, B)


async def test_a_member_moves_to_another_address(trio, until):
    await trio.write(20)
    trio.crash(C)
    trio.wipe(C)
    moved = trio.config.ledgers[0].members[2]
    moved.peer = f"127.0.0.1:{free_port()}"
    trio.start(C)
    await until(lambda: trio.waits(C, "stoker ledger replace"))
    with pytest.raises(ConfigError, match="name the new one"):
        await members.replace(trio.config, A)
    assert "Removed" in await members.replace(trio.config, C)
    await assert_whole(trio, C)


@pytest.mark.parametrize("away", [(), (C,)])
async def test_a_full_ledger_recovers_by_itself(make_members, until, away):
    trio = make_members(quota_bytes=16 << 20)
    await trio.bring_up()
    await trio.write(5)
    trio.crash(*away)

    async def refused():
        try:
            await trio.client.txn([], [Put(b"churn", bytes(900_000))])
        except LedgerUnavailable as error:
            return "space exceeded" in str(error)

    async def filled():
        return any(await asyncio.gather(*(refused() for _ in range(30))))

    await until(filled)
    await trio.write(5)
    assert await trio.read() == trio.confirmed


async def test_a_ledger_full_of_live_data_gets_a_larger_quota_one_member_at_a_time(
    make_members, until
):
    trio = make_members(quota_bytes=16 << 20)
    await trio.bring_up()
    await trio.write(5)

    async def add():
        with contextlib.suppress(LedgerUnavailable):
            await trio.client.txn([], [Put(b"live/" + os.urandom(8), bytes(900_000))])

    async def full_for_good():
        await asyncio.gather(*(add() for _ in range(30)))
        statuses = await trio.client.statuses()
        return any(each and each.errors and each.db_size_in_use > 18 << 20 for each in statuses)

    await until(full_for_good, 120)
    trio.config.ledgers[0] = replace(trio.config.ledgers[0], quota_bytes=1 << 30)
    for name in trio.members:
        trio.crash(name)
        await trio.bring_up(name)
    await trio.write(5)
    assert await trio.read() == trio.confirmed

    async def a_client_with_the_old_file_knows():
        return (await trio.client.health()).quota_bytes == 1 << 30

    await until(a_client_with_the_old_file_knows)


@pytest.mark.parametrize("count", [1, 3])
async def test_a_ledger_full_of_live_data_says_so_and_makes_room_for_deleting(
    make_members, until, count
):
    group = make_members(count, quota_bytes=16 << 20)
    await group.bring_up()
    await group.write(5)

    async def full_for_good():
        try:
            await group.client.txn([], [Put(b"live/" + os.urandom(8), bytes(900_000))])
        except LedgerUnavailable as error:
            sizes = [each.db_size_in_use for each in await group.client.statuses() if each]
            return error.full and max(sizes, default=0) > 19 << 20

    await until(full_for_good, 120)
    deletion = [Range.prefix(b"live/"), Put(b"head", b"as every write of a host has")]
    await with_retries(lambda: group.client.txn([], deletion), 120)
    await group.write(5)
    assert await group.read() == group.confirmed


async def test_members_take_peers_whose_connections_leave_from_another_address(make_members):
    def move(config):  # The kernel sends from 127.0.0.1, which this certificate will lack.
        for member in config.ledgers[0].members:
            for key in ("client", "peer", "supervisor"):
                setattr(member, key, getattr(member, key).replace("127.0.0.1", "127.0.0.2"))
        name = credentials._alternative_name
        with patch.object(credentials, "_alternative_name", lambda _: name("127.0.0.2")):
            credentials.secure(config)

    await (trio := make_members(3, move)).bring_up()
    await trio.write(5)


async def test_members_speak_only_to_holders_of_a_certificate(make_members):
    trio = make_members(3, credentials.secure)
    await trio.bring_up()
    await trio.write(5)
    stranger = EtcdLedger(trio.config.ledgers[0])
    assert not any(member.up for member in (await stranger.health()).members)
    await stranger.close()
    member = trio.config.ledgers[0].members[0]
    async with aiohttp.ClientSession() as http:
        for address in (member.client, member.peer, member.supervisor):
            with pytest.raises(aiohttp.ClientError):
                await http.get(f"https://{address}/version", ssl=False)
    trio.crash(B)
    trio.wipe(B)
    trio.start(B)
    await assert_whole(trio, B)


async def test_a_burst_of_calls_fits_in_a_tls_connection(make_members, monkeypatch):
    monkeypatch.setattr(
        "stoker.ledger.endpoint_selector.EndpointSelector.deadline_s", lambda self, size: 60
    )
    single = make_members(1, credentials.secure)
    await single.bring_up()
    await single.write(1)
    reads = (single.client.read([Range.prefix(b"data/")]) for _ in range(1000))
    writes = (single.client.txn([], [Put(b"burst", b"")]) for _ in range(1000))
    single.signal(A, signal.SIGSTOP)  # So that they arrive together.
    burst = asyncio.gather(*writes, *reads)
    await asyncio.sleep(0)
    single.signal(A, signal.SIGCONT)
    assert all(await burst)


async def test_members_do_not_talk_through_the_machines_web_proxy(make_members, monkeypatch):
    monkeypatch.setenv("HTTP_PROXY", f"http://127.0.0.1:{free_port()}")
    trio = make_members()
    for member in trio.config.ledgers[0].members:  # Go spares loopback, but not in this spelling.
        member.peer = member.peer.replace("127.0.0.1", "LocalHost")
    trio.start_bare(*trio.members)
    await trio.write(3)
    assert await trio.read() == trio.confirmed


async def test_a_web_page_has_no_way_in(make_members):
    single = make_members(1)
    await single.bring_up()
    url = f"http://{single.config.ledgers[0].members[0].client}/v3/kv/put"
    async with aiohttp.ClientSession() as http:
        assert (await http.post(url, data='{"key": "aw==", "value": "dg=="}')).status == 404


async def start_and_fill_a_disk(trio, until):
    """Returns the file that fills B's."""
    await give_small_disk(trio, B)
    await trio.bring_up()
    return await fill_disk(trio, until, B)


async def give_small_disk(trio, name, size_mb=400):
    disk = trio.data / name
    disk.mkdir(parents=True)
    script = f'mount -t tmpfs -o size={size_mb}m none "$0" && exec "$@"'
    on_small_disk = ["unshare", "--map-root-user", "--mount", "sh", "-c", script, str(disk)]
    if not shutil.which("unshare") or await (await spawn(*on_small_disk, "true")).wait():
        cannot_run("this user cannot have a mount of its own")
    trio.launches[name] = Launch(on_small_disk)


async def fill_disk(trio, until, name):
    filler = Path(f"/proc/{trio.children[name].pid}/root{trio.data / name}/filler")

    def fill():
        """It fails if etcd, which sets its next segment aside in the background, gets in first."""
        with filler.open("wb") as file, contextlib.suppress(OSError):
            os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(filler).free - (1 << 20))
            return True

    await until(fill)
    return filler


async def test_a_member_with_a_full_disk_waits_for_room_and_keeps_its_seat(make_members, until):
    trio = make_members()
    filler = await start_and_fill_a_disk(trio, until)
    before = await trio.member_id(B)
    await trio.write(20, size=500_000)
    await until(lambda: trio.waits(B, "MiB free"))
    await trio.write(5)
    filler.unlink()
    assert await trio.member_id(B) == before
    await assert_whole(trio, B)


async def test_a_member_that_the_majority_needs_resumes_once_its_disk_has_room(make_members, until):
    trio = make_members()
    filler = await start_and_fill_a_disk(trio, until)
    await trio.copy_of(B)  # An etcd that dies before its first check leaves no proof.
    trio.crash(C)
    await trio.write(5)

    async def waits_on_a_brimming_disk():
        with filler.open("ab", 0) as file, contextlib.suppress(OSError):
            file.write(bytes(2 << 20))
        for server in trio.pids(B)[1:]:
            with contextlib.suppress(ProcessLookupError):
                os.kill(server, signal.SIGKILL)
        return await trio.waits(B, "MiB free")

    await until(waits_on_a_brimming_disk)
    assert (filler.parent / "etcd/stop").exists(), "a later supervisor would have no proof"
    filler.unlink()
    assert await trio.copy_of(B) == trio.confirmed


async def test_a_renewed_certificate_may_arrive_before_its_key(make_members, until):
    trio = make_members(3, credentials.secure)
    await trio.bring_up()
    await trio.write(5)
    seat, key = await trio.member_id(B), Path(trio.config.tls.key)
    old = shutil.copy(key, key.with_suffix(".old"))
    credentials.issue_certificates(trio.config.tls, [])
    new = shutil.copy(key, key.with_suffix(".new"))
    os.replace(old, key)
    os.kill(trio.pids(B)[1], signal.SIGKILL)
    await until(lambda: trio.waits(B, "cannot load the TLS files"))
    await asyncio.sleep(2)
    assert all((await trio.reports()).values())
    os.replace(new, key)
    assert await trio.copy_of(B) == trio.confirmed
    assert await trio.member_id(B) == seat


async def test_two_of_three_resume_once_both_their_disks_have_room(make_members, until):
    trio = make_members()
    for name in A, B:
        await give_small_disk(trio, name)
    await trio.bring_up()
    for name in A, B:
        await trio.copy_of(name)
    trio.crash(C)
    await trio.write(5)
    fillers = [await fill_disk(trio, until, name) for name in (A, B)]
    await lose_etcds(trio, until, A, B)
    for name in A, B:
        await until(partial(trio.waits, name, "MiB free"))
    address = trio.config.ledgers[0].members[0].supervisor
    with pytest.raises(msgspec.DecodeError):  # An earlier release must not take it for a stop.
        msgspec.json.decode(await reports.fetch(address, "/v1/report", None), type=SupervisorReport)
    for filler in fillers:
        filler.unlink()
    assert await with_retries(partial(trio.client.txn, [], []), 10)
    assert await trio.read() == trio.confirmed
