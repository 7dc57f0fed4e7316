"""A power cut also takes what was written to the log and not yet synced. This needs `strace`."""

import asyncio
import os
import re
import signal
from random import Random

import pytest

from stoker.cluster.machine.local import Launch
from stoker.ledger.supervisor import wal

SECTOR = 512
CALL = re.compile(r"^([\d.]+) (write|fdatasync)\(\d+<[^>]*\.wal>.*\) += (\d+)", re.MULTILINE)


def traced(etcd, folder):
    """An etcd whose writes and syncs are recorded. Slow syncs keep some writes unsynced."""
    folder.mkdir()
    options = "-D -ff -ttt -y -s0 --seccomp-bpf -e trace=write,fdatasync"
    slow = "-e inject=fdatasync:delay_enter=20000"
    program = folder.with_suffix(".sh")
    program.write_text(
        f'#!/bin/sh\ncase "$*" in *--version) exec {etcd} "$@";; esac\n'
        f'exec strace {options} {slow} -o {folder}/thread {etcd} "$@"\n'
    )
    program.chmod(0o700)
    return Launch(env={"STOKER_ETCD": os.fspath(program)})


def drop_unsynced(data, traces, rng):
    """Each such sector may or may not have reached the disk. Returns how many did not."""
    unsynced = 0
    calls = [call for each in traces.iterdir() for call in CALL.findall(each.read_text())]
    for _, kind, result in sorted(calls):
        unsynced = unsynced + int(result) if kind == "write" else 0
    for each in traces.iterdir():
        each.unlink()
    segment = wal.segments(data)[-1]
    *_, (_, end) = wal._records(segment.read_bytes())
    starts = {max(end - unsynced, at // SECTOR * SECTOR) for at in range(end - unsynced, end)}
    lost = [start for start in sorted(starts) if rng.random() < 0.6]
    with segment.open("r+b") as file:
        for start in lost:
            os.pwrite(file.fileno(), bytes(SECTOR - start % SECTOR), start)
    return len(lost)


@pytest.mark.parametrize("count", [3, 5])
async def test_nothing_confirmed_is_among_the_sectors_that_a_power_cut_drops(
    make_members, etcd, tmp_path, until, count
):
    cluster, rng, cuts, lost = make_members(count), Random(count), 0, 0
    cluster.launches = {name: traced(etcd, tmp_path / name) for name in cluster.members}
    await cluster.bring_up()
    while cuts < 2 or not lost:
        # This blocks the loop, so among the writes it would give the members time to sync.
        processes = [cluster.pids(name)[:2] for name in cluster.members]
        goal = len(cluster.confirmed) + 30
        writers = [asyncio.create_task(cluster.write(10**6, size=1500)) for _ in range(4)]
        await until(lambda goal=goal: len(cluster.confirmed) > goal)
        for supervisor, server in processes:
            os.kill(supervisor, signal.SIGSTOP)
            os.kill(server, signal.SIGKILL)
        for name, (_, server) in zip(cluster.members, processes, strict=True):
            trace = tmp_path / name / f"thread.{server}"  # The main thread is reported last.
            await until(lambda trace=trace: "+++ killed" in trace.read_text())
        cluster.crash(*cluster.members)
        for writer in writers:
            writer.cancel()
        for name in cluster.members:
            lost += drop_unsynced(cluster.data / name / "etcd", tmp_path / name, rng)
        cuts += 1
        await cluster.bring_up()
        assert (await cluster.read()).items() >= cluster.confirmed.items()
