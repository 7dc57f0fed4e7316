"""How long the ledger's faults and background writes take, on three members holding `--mib` of
data.

python benchmarks/ledger_faults.py --mib 500
"""

import argparse
import asyncio
import contextlib
import itertools
import os
import shutil
import signal
import tempfile
import time
from collections.abc import Iterator
from functools import partial

import uvloop

from stoker.cluster.configuration.layout import plan
from stoker.cluster.data.backup import back_up
from stoker.cluster.data.shape import check_shape
from stoker.cluster.machine.local import LocalCluster
from stoker.config import ClusterConfig
from stoker.ledger.etcd import EtcdLedger
from stoker.ledger.interface import Put, Range
from stoker.ledger.retry import with_retries


@contextlib.contextmanager
def timed(what: str) -> Iterator[None]:
    started = time.monotonic()
    yield
    print(f"{what}: {time.monotonic() - started:.2f} s", flush=True)


async def stalls(cluster: LocalCluster, ledger: EtcdLedger, how: signal.Signals) -> None:
    """From a signal to the leader until the next commit."""
    took = []
    for _ in range(8):
        for _ in range(100):
            await with_retries(partial(ledger.txn, [], [Put(b"beat", b"")]))
            await asyncio.sleep(0.01)
        leader = await cluster.ledger_leader()
        assert leader is not None
        cluster.signal(leader, how)
        started = time.monotonic()
        await with_retries(partial(ledger.txn, [], [Put(b"beat", b"")]))
        took.append(time.monotonic() - started)
        cluster.kill(leader)
        cluster.start(leader)
        await cluster.wait_ready()
    print(f"stall after {how.name} of the leader:", *(f"{each:.2f}" for each in sorted(took)), "s")


async def measure(cluster: LocalCluster, ledger: EtcdLedger, mib: int) -> None:
    members, keys = cluster.members, itertools.count()
    with timed("first start"):
        cluster.start(*members)
        await cluster.wait_ready()
    await check_shape([ledger], 1)
    with timed(f"write {mib} MiB in values of 16 KiB"):
        for _ in range(2 * mib):
            puts = [Put(b"data/%09d" % next(keys), os.urandom(16 << 10)) for _ in range(32)]
            await with_retries(partial(ledger.txn, [], puts))
    with timed("read it"):
        await ledger.read([Range.prefix(b"data/")])
    with timed("back it up"):
        await back_up([ledger], 1, cluster.data / "backup")
    for how in (signal.SIGKILL, signal.SIGSTOP):
        await stalls(cluster, ledger, how)
    for what, victims in (
        ("restart one", members[:1]),
        ("wipe one", members[:1]),
        ("restart all", members),
    ):
        for name in victims:
            cluster.kill(name)
        if what == "wipe one":
            shutil.rmtree(cluster.data / victims[0])
        with timed(f"{what}, until every member votes"):
            cluster.start(*victims)
            await cluster.wait_ready()


async def main(mib: int) -> None:
    with tempfile.TemporaryDirectory() as folder:
        cluster = LocalCluster(plan(ClusterConfig(app="unused", data=folder)))
        ledger = EtcdLedger(cluster.config.ledgers[0])
        try:
            await measure(cluster, ledger, mib)
        finally:
            await ledger.close()
            await cluster.stop()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--mib", type=int, default=200)
    uvloop.run(main(parser.parse_args().mib))
