"""One seeded run of the store alone: clients write, read and free blobs among faults.

python -m tests.blobs.trial FIRST_SEED COUNT
"""

import asyncio
import logging
import sys
from collections import Counter
from contextlib import suppress
from itertools import count
from random import Random
from unittest.mock import patch

from stoker import sim
from stoker.blobs.interface import BlobMissing, BlobsUnavailable
from stoker.blobs.names import body_of, name_blob, name_link
from stoker.sim.ledger import LedgerClient, SimLedger
from stoker.sim.loop import Process
from stoker.sim.network import SimNetwork
from tests.sim.disks import DiskStorm

STORM_S = 90.0


class Rig:
    def __init__(self, seed=0, members=3, **weather):
        self.seed, self.rng = seed, Random(seed)
        self.network = SimNetwork(sim.Weather(member_disks=True, **weather), self.rng)
        self.ledger = SimLedger(self.network, self.rng, members)
        self.members = self.ledger.disks.members
        self._serials = count()

    def client(self):
        return LedgerClient(self.ledger, "host", Process("host"))

    def blob(self, size=100, shard=0):
        data = self.rng.randbytes(size)
        return {name_blob(shard, str(next(self._serials)), data): data}


async def _fork(rig, storm, expect):
    """Hands layers on from name to name, as sessions do that fork and are then deleted."""
    store, rng, mine = rig.client().blobs, Random(rig.seed), {}
    for serial in count():
        await asyncio.sleep(rng.expovariate(1))
        with suppress(BlobsUnavailable):
            if len(mine) < 3 or rng.random() < 0.2:
                data = rng.randbytes(100)
                await store.put({(name := name_blob(0, f"d0.1.{serial:x}.0", data)): data})
            else:
                data = mine[source := rng.choice([*mine])]
                await store.link(
                    [name := name_link(rng.randrange(40), "s", 1, serial, body_of(source))]
                )
            freed = [rng.choice([*mine])] if len(mine) > 6 else []
            storm.note_commit([name], freed)
            mine = {it: mine[it] for it in mine if it not in freed} | {name: data}
            await store.delete(freed)
            expect("wrong_bytes", name, await store.get([name]), [data])


async def _use(rig, storm, expect):
    store, rng, mine = rig.client().blobs, rig.rng, {}
    while True:
        await asyncio.sleep(rng.expovariate(2))
        with suppress(BlobsUnavailable):
            new = rig.blob(shard=rng.randrange(40)) | rig.blob()
            await store.put(new)
            freed = rng.sample([*mine], 2) if len(mine) > 12 else []
            storm.note_commit(list(new), freed)
            mine = {name: data for name, data in (mine | new).items() if name not in freed}
            if rng.random() < 0.1:
                mine.popitem()  # It stays named, and nobody reads it.
            await store.delete(freed)
        if name := mine and rng.choice([*mine]):
            try:
                expect("wrong_bytes", name, await store.get([name]), [mine[name]])
            except BlobsUnavailable as error:
                expect("lost_blob", name, isinstance(error, BlobMissing), False)


def run_trial(seed, forks=False):
    """Each kind of violation with its first example, and the counters."""
    violations = {}

    def expect(kind, label, got, expected):
        if got != expected:
            violations.setdefault(kind, f"{label}: got {got!r}, expected {expected!r}")

    async def main():
        rig = Rig(seed, members=5 if seed % 4 == 3 else 3, ledger_timeouts=0.02 * (seed % 3))
        storm = DiskStorm(rig.ledger.disks, rig.rng, expect)
        jobs = [storm.watch(), _use(rig, storm, expect), _use(rig, storm, expect)]
        jobs += [_fork(rig, storm, expect) for _ in range(forks)]
        async with asyncio.TaskGroup() as group:
            tasks = [group.create_task(job) for job in jobs]
            await storm.storm(STORM_S)
            await storm.expect_whole()
            for task in tasks:
                task.cancel()
        return rig.ledger.counters

    with patch("stoker.blobs.server.KEEP_S", 3.0):
        return violations, sim.run(main())


if __name__ == "__main__":
    logging.disable(logging.WARNING)
    first, seeds = map(int, sys.argv[1:])
    reached, failures = Counter(), Counter()
    for seed in range(first, first + seeds):
        violations, counters = run_trial(seed, forks=bool(seed % 2))
        reached += counters
        failures.update(violations.keys())
        for kind, example in violations.items():
            print(f"seed {seed}: BROKEN {kind}: {example[:300]}")
    print(f"reached: {dict(reached)}\n{seeds} seeds; failures: {dict(failures)}")
    sys.exit(bool(failures))
