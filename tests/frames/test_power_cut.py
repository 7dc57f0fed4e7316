"""A power cut takes what etcd and the frame servers had not synced. This needs `strace`."""

import asyncio
import os
import re
import signal
import subprocess
from collections import Counter
from pathlib import Path
from random import Random

import psutil

from tests.frames.cells import HOSTS, frame_server
from tests.ledger import test_power_cut as of_etcd

CALL = re.compile(r"^(write|fsync|fdatasync)\(\d+<([^>]*\.frames)>.*\) += (\d+)", re.MULTILINE)


def trace(server, output):
    """Its syncs are slower than etcd's, so a tip that did not wait for them would land first."""
    options = "-y -s0 -e trace=write,fsync,fdatasync -e inject=fdatasync:delay_enter=100000"
    command = ["strace", *options.split(), "-o", output, "-p", str(server.pid)]
    return subprocess.Popen(command, stderr=subprocess.DEVNULL)


def drop_unsynced(output, rng):
    """Each such end of a file is lost, cut short or left as zeros. Returns how many there were."""
    unsynced = Counter()
    for kind, path, result in CALL.findall(output.read_text()):
        unsynced[path] = unsynced[path] + int(result) if kind == "write" else 0
    for path, size in (+unsynced).items():
        whole = Path(path).stat().st_size
        os.truncate(path, whole - rng.choice((size, rng.randint(1, size))))
        if rng.random() < 0.5:
            os.truncate(path, whole)
    return len(+unsynced)


async def test_no_confirmed_message_is_in_what_a_power_cut_drops(start, etcd, tmp_path, until):
    tallies = await start(frame_log=True, launch=lambda name: of_etcd.traced(etcd, tmp_path / name))
    cluster, rng, cuts, lost = tallies.cluster, Random(1), 0, 0
    while cuts < 2 or not lost:
        await tallies.add_until_framed()
        outputs = {name: tmp_path / f"{name}.{cuts}" for name in cluster.members}
        servers = {name: frame_server(cluster, name) for name in cluster.members}
        tracers = [trace(servers[name], output) for name, output in outputs.items()]
        processes = [(name, *map(psutil.Process, cluster.pids(name))) for name in cluster.members]
        await tallies.add_until_framed()
        async with tallies.busy(gap_s=0):
            goal = tallies.count + 2
            await until(lambda goal=goal: tallies.count > goal)
            await asyncio.sleep(rng.uniform(0, 0.2))
            etcds = {}
            for name, supervisor, *children in processes:
                etcds[name] = next(each for each in children if each.name() == "etcd")
                supervisor.send_signal(signal.SIGSTOP)
                servers[name].kill()
                etcds[name].kill()
            for name, server in etcds.items():
                ended = tmp_path / name / f"thread.{server.pid}"
                await until(lambda ended=ended: "+++ killed" in ended.read_text())
            cluster.crash(*HOSTS, *cluster.members)
            for name, tracer in zip(cluster.members, tracers, strict=True):
                tracer.wait()
                of_etcd.drop_unsynced(cluster.data / name / "etcd", tmp_path / name, rng)
                lost += drop_unsynced(outputs[name], rng)
            cuts += 1
            await cluster.bring_up(*cluster.members, *HOSTS)
    await tallies.add()
