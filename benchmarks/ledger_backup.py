"""What a backup of many small keys does to the latency of commits, on one member.

    python benchmarks/ledger_backup.py --keys 1000000

The ledger is read twice: as one range, and a shard at a time as backups read it.
"""

import argparse
import asyncio
import os
import statistics
import tempfile
import time
from collections.abc import Sequence
from functools import partial

import uvloop

from stoker.cluster.configuration.layout import plan
from stoker.cluster.machine.local import LocalCluster
from stoker.config import ClusterConfig
from stoker.host.storage.records import row_key, row_prefix
from stoker.ledger.etcd import EtcdLedger
from stoker.ledger.interface import TXN_OPS_MAX, Put
from stoker.ledger.retry import with_retries
from stoker.ledger.snapshot import snapshot


async def fill(ledger: EtcdLedger, keys: int, shards: int) -> None:
    for _ in range(keys // TXN_OPS_MAX):
        names = (row_key(n % shards, os.urandom(8).hex()) for n in range(TXN_OPS_MAX))
        await with_retries(partial(ledger.txn, [], [Put(name, os.urandom(1000)) for name in names]))


async def commit(ledger: EtcdLedger, took_ms: list[float]) -> None:
    while True:
        began = time.monotonic()
        await with_retries(partial(ledger.txn, [], [Put(b"beat", b"")]))
        took_ms.append(1000 * (time.monotonic() - began))
        await asyncio.sleep(0.01)


async def measure(reader: EtcdLedger, writer: EtcdLedger, cuts: Sequence[bytes]) -> None:
    took_ms, began = list[float](), time.monotonic()
    committing = asyncio.create_task(commit(writer, took_ms))
    keys = sum([len(items) async for items in snapshot(reader, cuts)])
    committing.cancel()
    centiles = statistics.quantiles(took_ms, n=100)
    print(
        f"{len(cuts)} cuts: {keys} keys in {time.monotonic() - began:.1f} s; commits "
        f"p50 {centiles[49]:.1f}, p99 {centiles[98]:.0f}, longest {max(took_ms):.0f} ms"
    )


async def main(keys: int, shards: int) -> None:
    with tempfile.TemporaryDirectory() as folder:
        config = plan(ClusterConfig(app="unused", data=folder, shards=shards), members=1)
        cluster = LocalCluster(config)
        reader, writer = (EtcdLedger(config.ledgers[0]) for _ in range(2))
        try:
            cluster.start(*cluster.members)
            await cluster.wait_ready()
            await asyncio.gather(*(fill(writer, keys // 8, shards) for _ in range(8)))
            for cuts in ([], [*map(row_prefix, range(shards))]):
                await measure(reader, writer, cuts)
        finally:
            await reader.close()
            await writer.close()
            await cluster.stop()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--keys", type=int, default=1_000_000)
    parser.add_argument("--shards", type=int, default=12)
    uvloop.run(main(**vars(parser.parse_args())))
