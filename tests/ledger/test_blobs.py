"""The blob store on real members."""

import asyncio
import os
import re
import shutil
import signal
import time
from asyncio import create_subprocess_exec as spawn
from asyncio.subprocess import PIPE
from collections import Counter
from copy import deepcopy
from functools import partial
from itertools import count
from random import Random

import psutil
import pytest

from stoker.blobs.interface import BlobMissing, BlobsFull, BlobsUnavailable
from stoker.blobs.names import name_blob
from stoker.cluster import members
from stoker.cluster.configuration import credentials
from stoker.cluster.configuration.layout import free_port
from stoker.ledger.member_blobs import MemberBlobs
from stoker.ledger.retry import with_retries
from tests.ledger.test_supervisor import give_small_disk

A, B, C = "ledger-0-0", "ledger-0-1", "ledger-0-2"


def some_blobs(label, sizes=(0, 100, 50_000, 5 << 20)):
    datas = map(Random(label).randbytes, sizes)
    return {name_blob(n % 3, f"{label}.{n}", data): data for n, data in enumerate(datas)}


async def store(cluster, label):
    await cluster.client.blobs.put(blobs := some_blobs(label))
    return blobs


def on_disk(cluster, name):
    folder = cluster.data / name / "blobs"
    files = [path for path in folder.glob("*/*") if path.suffix != ".partial"]
    return {str(path.relative_to(folder)): path.read_bytes() for path in files}


async def is_running(cluster, name):
    return re.search(f"{name}: .*; running", await members.describe(cluster.config))


def blob_server(cluster, name):
    processes = map(psutil.Process, cluster.pids(name))
    return next(each for each in processes if "blob_process" in " ".join(each.cmdline()))


async def test_blobs_need_a_majority_to_be_written_and_one_whole_copy_to_be_read(
    make_members, until
):
    trio = make_members(3, credentials.secure)
    await trio.bring_up()
    client, blobs = trio.client.blobs, await store(trio, "first")
    blob_server(trio, A).suspend()
    blobs |= await store(trio, "paused")
    assert await client.get([*blobs]) == [*blobs.values()]
    assert await client.list(["0/", "1/", "2/"]) == sorted(blobs)
    blob_server(trio, A).kill()  # Its supervisor starts another.
    await until(lambda: on_disk(trio, A) == blobs)
    with pytest.raises(BlobMissing):
        await client.get([*some_blobs("never")])
    await with_retries(partial(client.delete, [*some_blobs("first")]))
    await until(lambda: is_listed(client, sorted(some_blobs("paused"))))
    trio.crash(B, C)
    assert await client.get([*blobs]) == [*blobs.values()]
    with pytest.raises(BlobsUnavailable, match="no majority"):
        await store(trio, "alone")
    with pytest.raises(BlobsUnavailable, match="cannot read"):
        await client.get([*some_blobs("never")])


async def is_listed(client, names):
    return await client.list(["0/", "1/", "2/"]) == names


async def test_a_member_with_an_old_empty_or_damaged_disk_catches_up(trio, until):
    blobs = await store(trio, "early")
    await until(trio.stamped)
    trio.crash(C)
    trio.save_disk(C)
    blobs |= await store(trio, "missed")
    for harm in (trio.roll_back, trio.wipe):
        harm(C)
        await trio.bring_up(C)
        await until(partial(is_running, trio, C))
        assert on_disk(trio, C) == blobs
        trio.crash(C)
    for name, data in blobs.items():
        (trio.data / C / "blobs" / name).write_bytes(data[:-1] + b"?")
    await trio.bring_up(C)
    await until(lambda: on_disk(trio, C) == blobs)
    for name in (A, B):  # Under servers that run.
        shutil.rmtree(trio.data / name / "blobs")
    blob_server(trio, C).suspend()  # So that both are asked.
    reading = asyncio.create_task(trio.client.blobs.get([*blobs]))
    await until(partial(have_found_damage, trio, A, B))
    blob_server(trio, C).resume()
    assert await reading == [*blobs.values()]
    await until(lambda: on_disk(trio, A) == on_disk(trio, B) == blobs)


async def have_found_damage(cluster, *names):
    states = await cluster.client.blobs.members()
    return all(states[name] and states[name].damaged for name in names)


async def test_every_member_can_be_replaced_in_turn(trio, until):
    blobs = {}
    for member in trio.config.ledgers[0].members:
        others = [name for name in trio.members if name != member.name]
        await until(trio.stamped)
        await trio.client.blobs.await_copies()
        # As if its other copy had been on a disk that is lost.
        await trio.stop(member.name)
        for name, data in (rare := some_blobs(f"only-on-{member.name}")).items():
            (path := trio.data / member.name / "blobs" / name).parent.mkdir(0o700, True, True)
            path.write_bytes(data)
        await trio.bring_up(member.name)
        blobs |= rare | await store(trio, member.name)
        for kind in ("client", "peer", "supervisor"):
            setattr(member, kind, f"127.0.0.1:{free_port()}")
        assert "Removed" in await members.replace(trio.config, member.name)
        assert all(on_disk(trio, name) == blobs for name in others)
        trio.crash(member.name)
        trio.wipe(member.name)
        for name in (member.name, *others):
            await trio.stop(name)
            await trio.bring_up(name)
            await until(partial(is_running, trio, name))
        await trio.renew_client()
    assert all(on_disk(trio, name) == blobs for name in trio.members)


async def test_a_forced_start_finds_the_blobs_that_its_log_names(trio, until):
    blobs = await store(trio, "named")
    await until(lambda: on_disk(trio, C) == blobs)
    await until(trio.stamped)
    await trio.copy_of(C)
    os.kill(trio.pids(C)[1], signal.SIGSTOP)  # Its etcd misses the commits that free the blobs.
    await trio.write(200)
    await with_retries(partial(trio.client.blobs.delete, [*blobs]))
    assert (await trio.client.blobs.members())[C].blobs == len(blobs)
    trio.crash(A, B, C)
    trio.wipe(A)
    trio.wipe(B)
    members.force_start(trio.config, C, alone=True)
    await trio.bring_up(C)
    await trio.bring_up()
    await until(lambda: on_disk(trio, A) == on_disk(trio, B) == blobs)
    with pytest.raises(BlobsUnavailable):  # As from a host that slept through all this.
        await trio.client.blobs.delete([*blobs])
    assert {each.blobs for each in (await trio.client.blobs.members()).values()} == {len(blobs)}


async def test_another_clusters_server_is_no_copy(make_members):
    ours, theirs = make_members(), make_members(1)
    await asyncio.gather(ours.bring_up(), theirs.bring_up())
    ours.crash(B, C)
    ours.config.ledgers[0].members[1].supervisor = theirs.config.ledgers[0].members[0].supervisor
    await ours.renew_client()
    with pytest.raises(BlobsUnavailable, match="another cluster"):
        await store(ours, "astray")
    assert not on_disk(theirs, A)


async def test_blobs_leave_etcd_room_to_write_and_to_start(make_members):
    await give_small_disk(single := make_members(1), A, size_mb=420)
    await single.bring_up()
    names = []
    with pytest.raises(BlobsFull, match="kept for the ledger"):
        while True:
            names += await store(single, str(len(names)))
    await single.write(5, size=500_000)
    assert shutil.disk_usage(f"/proc/{single.pids(A)[0]}/root{single.data / A}").free > 160 << 20
    await single.client.blobs.delete(names)
    await store(single, "again")


def freeze_in_mid_write(cluster, name):
    """Or a power cut could fall between two writes, and have nothing to drop."""
    (server := blob_server(cluster, name)).suspend()
    time.sleep(0.05)
    if not (writing := any((cluster.data / name / "blobs").glob("*/*.partial"))):
        server.resume()
    return writing


def calls_in(trace):
    """Each call of any thread or process that succeeded, with its first and last lines."""
    begun = {}
    for end, line in enumerate(trace.read_text().splitlines()):
        thread, text = line.split(None, 1)
        if not text.startswith("<..."):
            begun[thread] = end, text
        if re.search(r"\) += 0", text) and thread in begun:
            yield *begun.pop(thread), end


def drop_unsynced(folder, traces):
    """Only a file that was synced, renamed, and then had its folder synced, stays. Each of those
    must have ended before the next began."""
    safe, synced_at, renamed_at = set(), {}, {}
    for began, call, ended in calls_in(traces / "all"):
        if call.startswith("fsync"):
            synced_at[path := re.search("<(.*?)>", call)[1]] = ended
            earlier = (each for each, at in renamed_at.items() if at < began)
            safe.update(each for each in earlier if os.path.dirname(each) == path)
        elif synced_at.get((paths := re.findall('"(.*?)"', call))[0], began) < began:
            renamed_at[paths[1]] = ended
    dropped = [path for path in folder.glob("*/*") if str(path) not in safe]
    for path in dropped:
        path.unlink()
    return len(dropped)


async def test_a_power_cut_everywhere_leaves_each_confirmed_blob_on_a_majority(
    trio, tmp_path, until
):
    await trio.client.blobs.await_copies()
    tracers, confirmed = [], {}
    for name in trio.members:
        (tmp_path / name).mkdir()
        calls = "-e", "trace=fsync,/^rename", "-e", "inject=fsync:delay_enter=20000"
        where = "-o", tmp_path / name / "all", "-p", str(blob_server(trio, name).pid)
        tracers.append(await spawn("strace", "-f", "-y", *calls, *where, stderr=PIPE))
        assert b"attached" in await tracers[-1].stderr.readline()

    async def write(writer):
        for n in count():
            await trio.client.blobs.put(blobs := some_blobs(f"{writer}.{n}", (100, 5000)))
            confirmed.update(blobs)

    writers = asyncio.gather(*map(write, range(8)), return_exceptions=True)
    await until(lambda: len(confirmed) > 100)
    await until(lambda: any(freeze_in_mid_write(trio, name) for name in trio.members))
    trio.crash(*trio.members)
    await asyncio.gather(writers, *(tracer.communicate() for tracer in tracers))
    assert sum(drop_unsynced(trio.data / name / "blobs", tmp_path / name) for name in trio.members)
    copies = Counter(blob for name in trio.members for blob in on_disk(trio, name))
    assert min(copies[blob] for blob in confirmed) >= 2
    await trio.bring_up()
    assert await trio.client.blobs.get([*confirmed]) == [*confirmed.values()]


async def test_the_members_report_the_quota_so_that_hosts_need_no_restart(make_members):
    def limit(config):
        config.ledgers[0].blob_quota_bytes = 80 << 20

    cluster = make_members(1, limit)
    await cluster.bring_up()
    assert await with_retries(cluster.client.blobs.space) == (0, 100 << 20)


async def test_a_client_that_reaches_one_member_uses_the_others_through_it(trio, until):
    await until(partial(is_running, trio, A))
    config = deepcopy(trio.config.ledgers[0])
    for member in config.members[1:]:
        member.supervisor = f"127.0.0.1:{free_port()}"
    client, blobs = MemberBlobs(config, None, trio.client._settle), some_blobs("relayed")
    try:
        await with_retries(partial(client.put, blobs), 20)
        assert any(on_disk(trio, name) == blobs for name in (B, C))
        assert await client.get([*blobs]) == [*blobs.values()]
        assert await client.list(["0/", "1/", "2/"]) == sorted(blobs)
        trio.crash(B, C)
        with pytest.raises(BlobsUnavailable, match="no majority"):
            await client.put(some_blobs("alone"))
    finally:
        await client.close()
