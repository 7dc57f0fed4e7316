"""With no majority running, a member starts only on evidence that is fresh, whole and its own."""

import asyncio
import json
import os
import signal
from contextlib import AsyncExitStack
from functools import partial
from types import SimpleNamespace

import psutil
import pytest

from stoker.cluster.machine.local import Launch
from stoker.cluster.members import find_member, force_start
from stoker.ledger.etcd import EtcdLedger
from stoker.ledger.interface import LedgerUnavailable, Put
from stoker.ledger.retry import with_retries
from stoker.ledger.supervisor import reports, wal
from stoker.ledger.supervisor.folder import DiskStamp, MemberFolder
from stoker.protocol import stored
from tests.cluster.test_member_states import supervisor_in

A, B, C = "ledger-0-0", "ledger-0-1", "ledger-0-2"
SILENT = "may hold the newest writes"


async def test_an_old_disk_put_back_during_a_wait_is_seen_to_be_old(trio, until):
    trio.crash(C)
    trio.save_disk(C)
    await trio.bring_up(C)
    trio.crash(B)
    await trio.write(50)
    trio.crash(A, C)
    trio.start(B, C)
    await until(partial(trio.waits, C, SILENT))
    fresh = (await trio.reports())[C].log.index
    trio.swap_disk(C)
    report = (await trio.reports())[C]
    assert report is None or report.log.index <= fresh - 50
    await trio.bring_up(A)
    assert await trio.read() == trio.confirmed


async def test_a_stray_disk_may_be_moved_away_while_its_supervisor_waits(trio, until):
    await trio.write(5)
    trio.crash(B)
    MemberFolder(trio.data / B).amend_stamp(founding="another ledger's")
    trio.start(B)
    await until(partial(trio.waits, B, "another cluster"))
    (trio.data / B).rename(trio.data / "stray")
    assert await trio.copy_of(B) == trio.confirmed


def test_no_flipped_bit_changes_what_a_stamp_says(tmp_path):
    (folder := MemberFolder(tmp_path)).data.mkdir()
    good = folder.amend_stamp(founding="0123abcd", peer_url="http://a:1")
    data = (file := folder.data / "stamp").read_bytes()
    for bit in range(8 * len(data)):
        file.write_bytes((int.from_bytes(data) ^ 1 << bit).to_bytes(len(data)))
        stamp = folder.read_stamp()
        assert (stamp.founding, stamp.peer_url) in (("", ""), (good.founding, good.peer_url))
    file.write_bytes(stored.encode({"etcd": [3, 5, 16], "founding": "of an earlier release"}))
    assert folder.read_stamp() == DiskStamp((3, 5, 16), "of an earlier release")


async def test_what_a_killed_member_left_half_done_is_cleared_away(make_members):
    single = make_members(1)
    await single.bring_up()
    single.crash(A)
    leftovers = [single.data / A / each for each in ("etcd/member/snap/tmp1234", "discarded/db")]
    for each in leftovers:
        each.parent.mkdir(exist_ok=True)
        each.write_bytes(b"half")
    await single.bring_up()
    assert not any(each.exists() for each in leftovers)


def overwrite(segment, place, data):
    with segment.open("r+b") as file:
        os.pwrite(file.fileno(), data, place)


async def test_a_flipped_bit_in_one_logs_head_does_not_keep_the_others_down(trio):
    await trio.write(5)
    trio.crash(A, B, C)
    segment = wal.segments(trio.data / C / "etcd")[-1]
    _, (head, _), *_ = wal._records(data := segment.read_bytes())
    place = data.index(head.data) + len(head.data) - 2
    overwrite(segment, place, bytes([data[place] ^ 1]))
    await trio.bring_up()
    assert await trio.copy_of(C) == trio.confirmed


async def test_a_log_is_reported_as_ending_at_a_hole_where_etcd_would_cut_it(trio):
    await trio.write(20, size=4000)
    await trio.copy_of(C)
    trio.crash(A, B, C)
    whole, segment = wal.read_log(data := trio.data / C / "etcd"), wal.segments(data)[-1]
    overwrite(segment, (segment.read_bytes().index(b"data/000005") + 1024) // 512 * 512, bytes(512))
    assert wal.read_log(data).index <= whole.index - 15
    await trio.bring_up()
    assert await trio.copy_of(C) == trio.confirmed


async def test_a_start_that_hangs_gives_way_and_keeps_its_disk(trio, etcd, tmp_path, until):
    await trio.write(5)
    trio.crash(A)
    await trio.write(5)
    seats = {name: await trio.member_id(name) for name in (B, C)}
    trio.crash(B, C)
    logs = {name: wal.read_log(trio.data / name / "etcd") for name in (B, C)}
    hung = min(logs, key=lambda name: (logs[name].term, logs[name].index))
    stuck, program = tmp_path / "stuck", tmp_path / "etcd"
    stuck.touch()
    hang = f'case "$*" in *--version) ;; *) [ -e {stuck} ] && exec sleep 600;; esac'
    program.write_text(f'#!/bin/sh\n{hang}\nexec {etcd} "$@"\n')
    program.chmod(0o700)
    trio.launches = {hung: Launch(env={"STOKER_ETCD": os.fspath(program)})}
    trio.start(A, B, C)
    assert await trio.read() == trio.confirmed
    await until(lambda: (trio.data / f"logs/{hung}.log").read_text().count("starting etcd") >= 3)
    stuck.unlink()
    trio.crash(hung)
    await trio.bring_up(hung)
    assert await trio.member_id(hung) == seats[hung]


@pytest.mark.parametrize("count", [3, 5])
async def test_a_bare_majority_carries_on_through_restarts_that_were_seen(make_members, count):
    cluster = make_members(count)
    await cluster.bring_up()
    cluster.crash(*cluster.members[count // 2 + 1 :])
    await cluster.write(5)
    await cluster.stop(B)
    await cluster.bring_up(B)
    await cluster.write(5)
    os.kill(cluster.pids(A)[1], signal.SIGKILL)  # Only its etcd.
    await cluster.write(5)
    assert await cluster.read() == cluster.confirmed


async def test_a_supervisor_does_not_vouch_for_a_log_put_back_after_its_etcd_died(trio, until):
    trio.crash(B)
    trio.save_disk(B)
    await trio.bring_up(B)
    trio.crash(C)
    await trio.write(5)
    await lose_etcds(trio, until, B, meanwhile=partial(trio.swap_disk, B))
    assert await trio.stays_out(B, until)


@pytest.mark.parametrize("count", [3, 5])
async def test_a_bare_majority_carries_on_when_all_its_etcds_die(make_members, until, count):
    cluster = make_members(count)
    await cluster.bring_up()
    left = cluster.members[: count // 2 + 1]
    cluster.crash(*cluster.members[len(left) :])
    for _ in range(2):
        await cluster.write(5)
        for name in left:
            assert await cluster.copy_of(name) == cluster.confirmed
        await lose_etcds(cluster, until, *left)
    await cluster.write(5)
    assert await cluster.read() == cluster.confirmed


async def test_a_member_that_has_reported_its_stop_no_longer_starts_on_its_own_word(trio, until):
    """Whoever heard the report, of whatever release, may have formed a majority without it."""
    await trio.copy_of(B)
    for name in (A, C):  # They are still reported as running, and commit nothing.
        os.kill(trio.pids(name)[1], signal.SIGSTOP)
    os.kill(trio.pids(B)[1], signal.SIGKILL)
    witness = trio.config.ledgers[0].members[0]
    await until(partial(reports.take_token, witness, None, B))  # That leaves only its own word.
    await until(partial(trio.waits, B, "a majority is running"))
    trio.crash(A, C)
    await until(partial(has_decided, trio, B))
    assert await trio.stays_out(B, until)


@pytest.fixture
async def useless(trio):
    """Ends a member, and goes on giving its last report, as if only its links had been cut."""
    async with AsyncExitStack() as stack:

        async def replace(name):
            await trio.copy_of(name)
            report, (_, member) = (await trio.reports())[name], find_member(trio.config, name)
            trio.crash(name)
            answers = lambda: report, lambda: None, lambda: None
            await stack.enter_async_context(reports.serving(member, None, *answers))

        yield replace


@pytest.mark.parametrize("how", ["stops", "loses its etcd", "comes back on an old disk"])
async def test_a_proof_counts_beside_a_member_that_runs_but_cannot_commit(
    trio, useless, until, how
):
    await trio.stop(B)
    trio.save_disk(B)
    await trio.bring_up(B)
    await trio.copy_of(B)
    await useless(C)
    await trio.write(5)
    if how == "loses its etcd":
        await lose_etcds(trio, until, B)
    else:
        await trio.stop(B)
        if how != "stops":
            trio.roll_back(B)
        trio.start(B)
    if how == "comes back on an old disk":
        await until(partial(trio.waits, B, "a majority is running"))
        assert (trio.data / f"logs/{B}.log").read_text().count("starting etcd") == 2
        return
    assert await trio.copy_of(B) == trio.confirmed


@pytest.mark.parametrize("after", ["its etcd died", "a clean stop"])
async def test_a_stop_in_the_midst_of_resuming_keeps_the_proof(
    make_members, etcd, tmp_path, until, after
):
    trio, armed, program = make_members(), tmp_path / "armed", tmp_path / "etcd"
    spent = f"[ ! -e {trio.data / B}/etcd/stop ]"
    program.write_text(f'#!/bin/sh\n{spent} && rm {armed} 2>&- && kill $PPID\nexec {etcd} "$@"\n')
    program.chmod(0o700)
    trio.launches = {B: Launch(env={"STOKER_ETCD": os.fspath(program)})}
    await trio.bring_up()
    trio.crash(C)
    await trio.write(5)
    await trio.copy_of(B)
    if after == "a clean stop":
        await trio.stop(B)
        armed.touch()
        trio.start(B)
    else:
        armed.touch()
        await lose_etcds(trio, until, B)
    await until(lambda: not armed.exists())
    await until(lambda: trio.children[B].exit_code is not None)
    trio.crash(B)
    trio.start(B)
    assert await trio.copy_of(B) == trio.confirmed


async def lose_etcds(cluster, until, *names, meanwhile=lambda: None):
    """All at once, under supervisors that live."""
    processes = [cluster.pids(name)[:2] for name in names]
    for supervisor, _ in processes:
        os.kill(supervisor, signal.SIGSTOP)
    for _, server in processes:
        os.kill(server, signal.SIGKILL)
        await until(lambda server=server: psutil.Process(server).status() == psutil.STATUS_ZOMBIE)
    meanwhile()
    for supervisor, _ in processes:
        os.kill(supervisor, signal.SIGCONT)


@pytest.mark.parametrize("between", ["witnessed", "barrier", "no majority"])
async def test_a_disk_saved_at_a_clean_stop_proves_nothing_after_a_later_start(
    trio, until, between
):
    if between != "barrier":
        trio.crash(C)
        await trio.write(5)
    await trio.stop(B)
    trio.save_disk(B)
    if between == "no majority":
        trio.start(C)
        await until(partial(trio.waits, C, SILENT))
    await trio.bring_up(B)
    await trio.write(5)
    trio.crash(B, C)
    trio.roll_back(B)
    trio.start(B)
    assert await trio.stays_out(B, until)


@pytest.mark.parametrize("swapped", ["before the stop", "after the stop"])
async def test_a_clean_stop_does_not_vouch_for_another_log(trio, until, swapped):
    trio.crash(B)
    trio.save_disk(B)
    await trio.bring_up(B)
    trio.crash(C)
    await trio.write(5)
    if swapped == "before the stop":
        trio.swap_disk(B)
        await trio.stop(B)
    else:
        await trio.stop(B)
        (old,) = wal.segments(trio.data / f"{B}.saved/etcd")
        old.replace(trio.data / B / "etcd/member/wal" / old.name)
    trio.start(B)
    assert await trio.stays_out(B, until)


@pytest.mark.parametrize("elections", [0, 3])
async def test_a_client_that_slept_through_a_rollback_of_all_disks_notices(trio, until, elections):
    for name in trio.members:
        trio.signal(name, signal.SIGSTOP)
    for name in trio.members:
        trio.save_disk(name)
    for name in trio.members:
        trio.signal(name, signal.SIGCONT)
    for _ in range(elections):
        leader = await until(trio.ledger_leader)
        await trio.stop(leader)
        await trio.bring_up(leader)

    async def marked():
        await trio.write(1)
        return trio.client._history.marked

    await trio.write(20)
    await until(marked)
    trio.crash(A, B, C)
    for name in trio.members:
        trio.roll_back(name)
    await trio.bring_up()
    other = EtcdLedger(trio.config.ledgers[0])
    while other.revision <= trio.client.revision:
        await with_retries(partial(other.txn, [], [Put(b"other", b"")]), 60)
    await other.close()
    with pytest.raises(LedgerUnavailable, match="gone back in time"):
        await with_retries(partial(trio.client.txn, [], []), 3)


@pytest.mark.parametrize(
    "copied", ["as etcd dies", "long after its death", "while it is frozen", "while it runs"]
)
async def test_an_image_that_was_copied_in_place_proves_nothing(trio, until, copied):
    trio.crash(C)
    await trio.write(1)
    supervisor, server = trio.pids(B)[:2]
    await asyncio.sleep(1.5)
    os.kill(supervisor, signal.SIGSTOP)
    (segment,) = wal.segments(trio.data / B / "etcd")
    with segment.open("rb") as file:
        image = file.read(1 << 20)
    await trio.write(5)
    if copied != "while it runs":
        os.kill(server, signal.SIGSTOP if copied == "while it is frozen" else signal.SIGKILL)
    if copied == "long after its death":
        await asyncio.sleep(2.5)
    overwrite(segment, 0, image)
    if copied == "while it runs":
        await trio.write(5)
        os.kill(server, signal.SIGKILL)
    os.kill(supervisor, signal.SIGCONT)
    if copied == "while it is frozen":
        await trio.stop(B)
        trio.start(B)
    else:
        await until(lambda: "etcd exited" in (trio.data / f"logs/{B}.log").read_text())
    await until(partial(has_decided, trio, B))
    assert not (await trio.reports())[B].running
    assert await trio.stays_out(B, until)
    await trio.bring_up(C)
    assert await trio.copy_of(B) == trio.confirmed


async def has_decided(cluster, name):
    report = (await cluster.reports())[name]
    return report and (report.running or SILENT in report.waiting)


async def test_a_supervisor_that_was_paused_as_its_etcd_died_still_proves_a_whole_log(trio):
    trio.crash(C)
    await trio.write(1)
    supervisor, server = trio.pids(B)[:2]
    os.kill(supervisor, signal.SIGSTOP)
    await trio.write(5)
    os.kill(server, signal.SIGKILL)
    await asyncio.sleep(2.5)
    os.kill(supervisor, signal.SIGCONT)
    assert await trio.copy_of(B) == trio.confirmed


async def test_a_stop_is_proved_after_the_log_has_gone_on_in_another_segment(trio):
    trio.crash(C)
    while len(wal.segments(trio.data / B / "etcd")) < 2:
        await with_retries(partial(trio.client.txn, [], [Put(b"churn", os.urandom(900_000))]), 60)
    await trio.write(5)
    await trio.stop(B)
    trio.start(B)
    assert await trio.copy_of(B) == trio.confirmed


async def test_a_log_is_whole_only_with_every_record_before_the_writers_position(make_members):
    single = make_members(1)
    await single.bring_up()
    await single.write(3, size=4000)
    single.crash(A)
    data = wal.segments(single.data / A / "etcd")[-1].read_bytes()[: 1 << 16]
    ends = [end for _, end in wal._records(data)]

    def image(size):
        return data[:size].ljust(len(data), b"\0")

    assert [end for end in ends if wal.ends_at(image(end), ends[-2])] == [ends[-2]]
    within, later = data.index(b"data/000001") + 1024, data.index(b"data/000002") + 1024
    assert wal.ends_at(image(within), within)
    assert not wal.ends_at(image(within), later)
    for bit in range(24):  # A damaged length does not pass for a write that was broken off.
        damaged = bytearray(data)
        damaged[ends[5] + bit // 8] ^= 1 << bit % 8
        assert not wal.ends_at(bytes(damaged), ends[-1])


async def test_a_proof_does_not_count_while_its_witness_is_silent(trio, until):
    for name in (A, B, C):
        await trio.copy_of(name)
    await trio.stop(B)
    assert json.loads((trio.data / B / "etcd/stop").read_bytes())["witnesses"]
    trio.crash(A, C)
    trio.start(B)
    await until(partial(has_decided, trio, B))
    assert await trio.stays_out(B, until)


async def test_an_operators_word_counts_beside_a_member_that_cannot_commit(trio, useless, until):
    await useless(C)
    await trio.write(5)
    trio.crash(B)
    force_start(trio.config, B, alone=False)
    trio.start(B)
    await until(partial(has_decided, trio, B))
    assert await with_retries(partial(trio.client.txn, [], []), 25)
    assert await trio.read() == trio.confirmed


async def test_a_member_that_has_just_resumed_on_a_proof_is_a_witness(tmp_path):
    supervisor = supervisor_in(tmp_path)
    supervisor._run = run = SimpleNamespace(checked=False, proven=True)
    supervisor._tokens()["a"] = b"token"
    run.proven = False
    assert supervisor._tokens() is None  # So whoever takes the token back is told that it is gone.
    run.checked = True
    assert supervisor._tokens() == {"a": b""}


async def test_a_witness_keeps_its_tokens_while_it_carries_on_without_a_report(trio, until):
    await trio.copy_of(A)
    await trio.copy_of(B)
    await trio.stop(B)
    trio.crash(C)
    server = trio.pids(A)[1]
    await lose_etcds(trio, until, A)
    await until(lambda: not psutil.pid_exists(server))
    trio.start(B)
    await trio.write(5)
