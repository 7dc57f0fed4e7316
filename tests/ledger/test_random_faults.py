"""Overlapping faults on real members, under a writer. `LEDGER_FAULT_ROUNDS` makes it longer."""

import asyncio
import os
import signal
from random import Random, randrange

import pytest

ROUNDS = int(os.environ.get("LEDGER_FAULT_ROUNDS", "3"))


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


@pytest.mark.timeout(60 + 120 * ROUNDS)
@pytest.mark.parametrize("count", [3, 5])
async def test_nothing_confirmed_is_lost_and_it_always_recovers(make_members, count):
    print("seed", seed := randrange(1 << 32))
    cluster, rng = make_members(count), Random(seed)
    await cluster.bring_up()

    async def keep_writing():
        while True:
            await cluster.write(1)
            await asyncio.sleep(0.02)

    async with asyncio.TaskGroup() as tasks:
        writing = tasks.create_task(keep_writing())
        for _ in range(ROUNDS):
            await one_round(cluster, rng)
            await cluster.write(1)
            confirmed = dict(cluster.confirmed)
            assert (await cluster.read()).items() >= confirmed.items()
        writing.cancel()
