"""What it costs to check the cluster's identity in every transaction, and once a connection.

The two kinds of transaction alternate on one ledger, so that a busy machine slows both alike.

    python experiments/identity-guard/compare.py
"""

import asyncio
import tempfile
import time
from statistics import median

import psutil

from stoker.cluster.configuration.layout import plan
from stoker.cluster.machine.local import LocalCluster
from stoker.config import ClusterConfig
from stoker.ledger.etcd import EtcdLedger
from stoker.ledger.interface import Guard, Put
from stoker.ledger.retry import with_retries
from stoker.ledger.vetting import IDENTITY_KEY

ROUNDS, COMMITS = 8, 500
IDENTITY = bytes(32)


async def measure(ledger: EtcdLedger, servers: list[psutil.Process]) -> None:
    def used() -> tuple[float, float]:
        return time.process_time(), sum(sum(each.cpu_times()[:2]) for each in servers)

    await with_retries(lambda: ledger.txn([], [Put(IDENTITY_KEY, IDENTITY), Put(b"head", b"1")]))
    kinds = {"no guard": [], "guard in each": [Guard(IDENTITY_KEY, IDENTITY)]}
    costs: dict[str, list[tuple[float, ...]]] = {name: [] for name in kinds}
    for _ in range(ROUNDS):
        for name, extra in kinds.items():
            before = used()
            for _ in range(COMMITS):
                await ledger.txn([Guard(b"head", b"1"), *extra], [Put(b"log", bytes(500))])
            costs[name].append(
                tuple((b - a) / COMMITS for a, b in zip(before, used(), strict=True))
            )
    for name, rounds in costs.items():
        client, server = (sorted(1e6 * s for s in each) for each in zip(*rounds, strict=True))
        print(
            f"{name}: client {median(client):.0f} us ({client[0]:.0f} to {client[-1]:.0f}), "
            f"servers {median(server):.0f} us ({server[0]:.0f} to {server[-1]:.0f})"
        )
    took = []
    for vetting in (False, True) * 200:
        if vetting:
            ledger.channel.vet_again()
        started = time.perf_counter()
        await ledger.channel.look_up(b"absent", 0)
        took.append(time.perf_counter() - started)
    print(f"vetting a connection: {1e3 * (median(took[1::2]) - median(took[::2])):.2f} ms")


async def main() -> None:
    with tempfile.TemporaryDirectory() as folder:
        cluster = LocalCluster(plan(ClusterConfig(app="unused", data=folder)))
        ledger = EtcdLedger(cluster.config.ledgers[0])
        try:
            cluster.start(*cluster.members)
            await cluster.wait_ready()
            await measure(ledger, [psutil.Process(pid) for pid in cluster.pids()])
        finally:
            await ledger.close()
            await cluster.stop()


if __name__ == "__main__":
    asyncio.run(main())
