"""The proof of a stop around the end of a segment, with a shell in etcd's place."""

import asyncio
import shutil
from contextlib import aclosing, closing

import pytest

from stoker.cluster.members import find_member
from stoker.ledger.supervisor import wal
from stoker.ledger.supervisor.etcd_process import EtcdProcess, MemberSetting
from stoker.ledger.supervisor.folder import MemberFolder
from stoker.ledger.supervisor.raft_membership import RaftMembership
from stoker.ledger.supervisor.tail import Tail
from stoker.ledger.wire import etcd_pb2 as pb

A = "ledger-0-0"


@pytest.fixture
async def stopped(make_members):
    """A member's settings, and a file of real records beside its empty log."""
    single = make_members(1)
    await single.bring_up()
    await single.write(3)
    single.crash(A)
    folder = MemberFolder(single.data / A)
    (segment,) = wal.segments(folder.data)
    data = segment.read_bytes()
    (folder.path / "records").write_bytes(data[: wal._whole_records(data)[-1][1]])
    segment.unlink()
    return MemberSetting(*find_member(single.config, A), folder, None)


async def writer(folder, then):
    script = f"exec 3>0-0.wal; cat ../../../records >&3; {then}"
    pipes = dict.fromkeys(("stdin", "stdout"), asyncio.subprocess.PIPE)
    child = await asyncio.create_subprocess_exec(
        "bash", "-c", script, cwd=folder.data / "member/wal", **pipes
    )
    await child.stdout.readline()
    return child


@pytest.mark.parametrize(
    ("next_segment", "tick_s", "proved"),
    [
        ("never begun", 0, True),
        ("never begun", 3600, False),
        ("begun", 0, False),
        ("begun and deleted", 0, False),
    ],
)
async def test_a_full_segment_is_the_last_only_if_no_other_was_begun(
    stopped, monkeypatch, next_segment, tick_s, proved
):
    monkeypatch.setattr(wal, "SEGMENT_BYTES", 100)
    monkeypatch.setattr("stoker.ledger.supervisor.tail._TICK_S", tick_s)
    folder = stopped.folder
    child = await writer(folder, "echo; read")
    with closing(Tail(folder.data)) as tail:
        tail.follow(child.pid)
        await child.communicate(b"\n")
        await asyncio.sleep(0.05)  # A tick of the file system's clock.
        later = folder.data / "member/wal/1-9.wal"
        if next_segment != "never begun":
            shutil.copy(folder.path / "records", later)
        if next_segment == "begun and deleted":
            later.unlink()
        assert tail.digest() == (folder.digest_log() if proved else "")


async def test_a_segment_that_is_begun_during_the_stop_is_followed(stopped, monkeypatch, until):
    monkeypatch.setattr("stoker.ledger.supervisor.etcd_process._STOP_GRACE_S", 120)
    folder, cut = stopped.folder, "exec 3>1-9.wal; cat ../../../records >&3"
    child = await writer(
        folder, f"trap '{cut}' TERM; echo; while read -t 0.05; (($? > 1)); do :; done"
    )
    async with aclosing(RaftMembership(stopped.ledger, stopped.member, None)) as membership:
        run = EtcdProcess(stopped, membership, None, 10)
        run._status = pb.StatusResponse()
        with closing(run._open_log), closing(run._tail) as tail:
            stopping = asyncio.create_task(run._stop_watched(child))
            try:
                await until(lambda: tail._shares(folder.data / "member/wal/1-9.wal"))
            finally:
                child.stdin.close()
                await stopping
            assert tail.digest() == folder.digest_log() != ""
