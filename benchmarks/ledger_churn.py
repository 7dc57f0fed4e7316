"""Commit latency on a large ledger whose contents turn over, as under the hosts' logs and folds.

    python benchmarks/ledger_churn.py --rate 320 --seconds 60

Each commit adds to three shards' logs. Every fifth also folds: it writes chunks, which die after
`--life` seconds, and their rows. Logs are trimmed every 40 s. It fills at full speed first.
"""

import argparse
import asyncio
import os
import statistics
import tempfile
import time
from collections.abc import Iterator
from functools import partial
from itertools import count
from random import Random

import psutil
import uvloop

from stoker.cluster.layout import plan
from stoker.cluster.local import LocalCluster
from stoker.config import ClusterConfig
from stoker.ledger.etcd import EtcdLedger
from stoker.ledger.interface import Put, Range, Write
from stoker.ledger.retry import patiently

HOSTS, SHARDS = 8, 8
TEXT = os.urandom(1 << 20)


def commits(host: int, rate: float, life_s: float, part: int) -> Iterator[list[Write]]:
    rng, trim_every = Random(host), round(40 * rate)

    def value(mean: int) -> bytes:
        return TEXT[: int(rng.expovariate(1 / mean))]

    for n in count():
        shards = [b"%d/%d" % (host, shard) for shard in rng.sample(range(SHARDS), 3)]
        writes: list[Write] = [Put(b"log/%s/%08d" % (s, n), value(8000)) for s in shards]
        if n % 5 == 0:
            writes.append(Put(b"head/" + shards[0], b"%d" % n))
            for _ in range(3):
                dies = n + int(rate * life_s * rng.uniform(0.2, 1.8))
                key, chunk = b"chunk/%d/%08d/%f/" % (host, dies, rng.random()), value(44_000)
                for at in range(0, min(len(chunk), 28 * part), part):
                    writes.append(Put(key + b"%d" % at, chunk[at : at + part]))
                writes.append(Put(b"row/%d/%f" % (host, rng.randrange(500 * SHARDS)), bytes(100)))
            writes.append(Range(b"chunk/%d/" % host, b"chunk/%d/%08d" % (host, n)))
        if n % (trim_every // SHARDS) == 0:
            prefix = b"log/%d/%d/" % (host, n // (trim_every // SHARDS) % SHARDS)
            writes.append(Range(prefix, prefix + b"%08d" % n))
        yield list({write[0]: write for write in writes}.values())


async def fill(ledger: EtcdLedger, source: Iterator[list[Write]], total: int) -> None:
    for _ in range(total):
        await patiently(partial(ledger.txn, [], next(source)))


async def play(
    ledger: EtcdLedger, source: Iterator[list[Write]], rate: float, seconds: float
) -> list[float]:
    """Latency counts from when a commit was due, so one that waits behind a slow one is slow."""
    took, begun = [], time.monotonic() + Random().random() / rate
    for n in range(round(rate * seconds)):
        await asyncio.sleep(begun + n / rate - time.monotonic())
        await patiently(partial(ledger.txn, [], next(source)))
        took.append(time.monotonic() - begun - n / rate)
    return took


async def measure(cluster: LocalCluster, ledger: EtcdLedger, args: argparse.Namespace) -> None:
    rate, servers = args.rate / HOSTS, [psutil.Process(pid) for pid in cluster.pids()]
    sources = [commits(host, rate, args.life, args.part) for host in range(HOSTS)]

    def used() -> tuple[float, float]:
        cpu_s = sum(sum(server.cpu_times()[:2]) for server in servers)
        return cpu_s, sum(server.io_counters().write_bytes for server in servers)

    await asyncio.gather(*(fill(ledger, s, round(1.5 * rate * args.life)) for s in sources))
    await asyncio.gather(*(play(ledger, s, rate, args.settle) for s in sources))
    before = used()
    played = await asyncio.gather(*(play(ledger, s, rate, args.seconds) for s in sources))
    cores, disk = ((b - a) / args.seconds for a, b in zip(before, used(), strict=True))
    cuts = statistics.quantiles([1000 * each for took in played for each in took], n=1000)
    size = max(member.used_bytes for member in (await ledger.health()).members)
    print(
        f"p50 {cuts[499]:.1f} p90 {cuts[899]:.1f} p99 {cuts[989]:.0f} p999 {cuts[998]:.0f} ms, "
        f"{cores:.2f} cores, {disk / 1e6:.0f} MB/s to disk, {size / 1e9:.1f} GB"
    )


async def main(args: argparse.Namespace) -> None:
    with tempfile.TemporaryDirectory() as folder:
        cluster = LocalCluster(plan(ClusterConfig(app="unused", data=folder)))
        ledger = EtcdLedger(cluster.config.ledgers[0])
        try:
            cluster.start(*cluster.members)
            await cluster.wait_ready()
            await measure(cluster, ledger, args)
        finally:
            await ledger.close()
            await cluster.stop()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    defaults = {"rate": 320, "life": 200, "part": 400_000, "settle": 30, "seconds": 60}
    for name, default in defaults.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    uvloop.run(main(parser.parse_args()))
