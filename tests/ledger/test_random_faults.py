"""Overlapping faults on real members, under a writer. `LEDGER_FAULT_ROUNDS` makes it longer."""

import asyncio
import os
import signal
from contextlib import suppress
from random import Random, randrange

import pytest

from stoker.cluster.machine.local import Launch
from stoker.cluster.members import force_start
from stoker.ledger.supervisor import wal

ROUNDS = int(os.environ.get("LEDGER_FAULT_ROUNDS", "3"))
SHORT_OF_SPACE = """
import os, shutil
real = shutil.disk_usage
def usage(path):
    return real(path)._replace(free=0) if os.path.exists(f"{path}.full") else real(path)
shutil.disk_usage = usage
"""
"""Shows a supervisor a full disk while there is a file of that name beside its folder."""


async def one_round(cluster, rng):
    """A minority of the disks goes bad, perhaps again and again, while any member may stop."""
    everyone = cluster.members
    unlucky = rng.sample(everyone, len(everyone) // 2)
    for _ in range(rng.randint(1, 4)):
        paused = rng.choice(everyone)
        if rng.random() < 0.5:  # So that one lags.
            cluster.signal(paused, signal.SIGSTOP)
        await asyncio.sleep(rng.uniform(0, 1.5))
        stopped = rng.sample(everyone, rng.randint(1, len(everyone)))
        cluster.crash(*stopped)
        if paused not in stopped:
            cluster.signal(paused, signal.SIGCONT)
        for name in stopped:
            saved, draw = cluster.data / f"{name}.saved", rng.random()
            if not saved.exists() and (cluster.data / name).exists():
                cluster.save_disk(name)
            elif name in unlucky and saved.exists() and draw < 0.6:
                cluster.roll_back(name)
            elif name in unlucky:
                cluster.wipe(name)
        for name in stopped:
            cluster.start(name)
            await asyncio.sleep(rng.choice([0, 0, 1]))
        await asyncio.sleep(rng.uniform(0, 1.5))
    await cluster.wait_ready()


def harm_log(cluster, name, rng):
    segment = wal.segments(cluster.data / name / "etcd")[-1]
    place = rng.randrange(len(segment.read_bytes().rstrip(b"\0")))
    with segment.open("r+b") as file:
        file.seek(rng.choice([place, place // 512 * 512]))
        file.write(rng.choice([bytes(512), rng.randbytes(1)]))


def harm_stamp(cluster, name, rng):
    stamp = cluster.data / name / "etcd/stamp"
    data = bytearray(stamp.read_bytes())
    data[rng.randrange(len(data))] ^= 1 << rng.randrange(8)
    stamp.write_bytes(rng.choice([b"", data]))


def harm_file(cluster, name, rng):
    key = rng.choice(list(cluster.confirmed))
    cluster.flip(name, *rng.choice([(key, len(key) - 1), (b"v" * 10, 3)]))


async def die_rejoining(cluster, name, rng):
    """Its supervisor is killed at some point between giving up its seat and its promotion."""
    cluster.wipe(name)
    cluster.start(name)
    with suppress(TimeoutError):  # There may be no majority to join.
        async with asyncio.timeout(3):
            while not (cluster.data / name / "learner").exists():  # noqa: ASYNC110
                await asyncio.sleep(0.002)
    await asyncio.sleep(rng.choice([0.02, 0.1, 1]) * rng.random())
    cluster.crash(name)


async def damaging_round(cluster, rng):
    """A minority of the disks is damaged, and some supervisors stop cleanly."""
    unlucky = rng.sample(cluster.members, len(cluster.members) // 2)
    stopped = {*unlucky, *rng.sample(cluster.members, rng.choice([0, 1, len(cluster.members)]))}
    await asyncio.sleep(rng.random())
    if rng.random() < 0.5:
        await cluster.stop(*stopped)
    cluster.crash(*stopped)
    for name in unlucky:
        if harm := rng.choice([harm_log, harm_stamp, harm_file, None]):
            harm(cluster, name, rng)
        else:
            await die_rejoining(cluster, name, rng)
    await cluster.bring_up()
    confirmed = dict(cluster.confirmed)
    for name in cluster.members:
        assert (await cluster.copy_of(name)).items() >= confirmed.items()


async def misleading_round(cluster, rng):
    """A minority lags and a minority goes back in time, so few disks have the last writes. Those
    may be short of space, and a member is given a `force-start` that nothing calls for."""
    everyone, data = cluster.members, cluster.data
    old, lagging = (rng.sample(everyone, len(everyone) // 2) for _ in range(2))
    force_start(cluster.config, forced := rng.choice(everyone), alone=rng.random() < 0.5)
    while (data / forced / "force-start").exists():  # noqa: ASYNC110
        await asyncio.sleep(0.05)
    cluster.crash(*old)
    for name in old:
        cluster.save_disk(name)
    await cluster.bring_up(*old)
    cluster.crash(*lagging)
    await cluster.write(10)
    cluster.crash(*everyone)
    full = [data / f"{name}.full" for name in everyone if rng.random() < 0.4]
    for mark in full:
        mark.touch()
    last = rng.choice(everyone)
    cluster.start(*(name for name in everyone if name != last))
    await asyncio.sleep(rng.uniform(0, 2))
    for name in old:
        if rng.random() < 0.3:
            (data / f"{name}.saved/etcd/stamp").write_bytes(b"")
        cluster.swap_disk(name)
        cluster.wipe(f"{name}.saved")
        cluster.wipe(f"{name}.swapped")
    cluster.start(last)
    await asyncio.sleep(3 if full else 0)
    for mark in full:
        mark.unlink()
    await cluster.wait_ready()


@pytest.mark.timeout(60 + 120 * ROUNDS)
@pytest.mark.parametrize("faults", [one_round, damaging_round, misleading_round])
@pytest.mark.parametrize("count", [3, 5])
async def test_nothing_confirmed_is_lost_and_it_always_recovers(
    make_members, tmp_path, count, faults
):
    print("seed", seed := randrange(1 << 32))
    cluster, rng = make_members(count), Random(seed)
    (tmp_path / "sitecustomize.py").write_text(SHORT_OF_SPACE)
    path = os.pathsep.join(filter(None, [str(tmp_path), os.environ.get("PYTHONPATH")]))
    cluster.launches = dict.fromkeys(cluster.members, Launch(env={"PYTHONPATH": path}))
    await cluster.bring_up()
    await cluster.write(1)

    async def keep_writing():
        while True:
            await cluster.write(1)
            await asyncio.sleep(0.02)

    async with asyncio.TaskGroup() as tasks:
        writing = tasks.create_task(keep_writing())
        for _ in range(ROUNDS):
            await faults(cluster, rng)
            await cluster.write(1)
            confirmed = dict(cluster.confirmed)
            assert (await cluster.read()).items() >= confirmed.items()
        writing.cancel()
