"""How far a follower falls behind if it is stopped for most of every 20 ms.

    PYTHONPATH=benchmarks python experiments/starved_member/lag.py AWAKE_MS SECONDS

It runs for somewhat longer than AWAKE_MS, since sleeps overshoot. See journal/starved-member.md.
"""

import asyncio
import os
import re
import signal
import sys
import tempfile
import time
from argparse import Namespace
from multiprocessing import Process

import aiohttp
import uvloop
from ledger_churn import HOSTS, Host

from stoker.cluster.configuration.layout import plan
from stoker.cluster.machine.local import LocalCluster
from stoker.config import ClusterConfig
from stoker.ledger.etcd import EtcdLedger

LOAD = Namespace(mb_s=3, beat=0.01, shards=16, keys=3, trim=20, keep=150, fold=0, chunk=30_000)
APPLIED, COMPACTION = "etcd_server_proposals_applied_total", "etcd_debugging_mvcc_db_compaction"


def starve(pid, awake_s):
    while True:
        os.kill(pid, signal.SIGSTOP)
        time.sleep(0.02 - awake_s)
        os.kill(pid, signal.SIGCONT)
        time.sleep(awake_s)


async def metrics(member):
    async with aiohttp.request("GET", f"http://{member.client}/metrics") as response:
        return {k: float(v) for k, v in re.findall(r"(?m)^(\w+) (\S+)$", await response.text())}


def describe(found):
    def mean(name):
        name = f"{COMPACTION}_{name}_duration_milliseconds"
        return found[f"{name}_sum"] / max(1, found[f"{name}_count"])

    return (
        f"{found[f'{COMPACTION}_total_duration_milliseconds_count']:.0f} passes of "
        f"{mean('total') / 1000:.0f} s, batches of {mean('pause'):.0f} ms, "
        f"{found['etcd_mvcc_db_total_size_in_use_in_bytes'] / 1e6:.0f} MB in use, "
        f"{found['process_resident_memory_bytes'] / 1e6:.0f} MB resident"
    )


async def measure(cluster, ledger, awake_s, seconds):
    hosts = [Host(number, ledger, LOAD) for number in range(HOSTS)]
    await asyncio.gather(*(host.fill(LOAD.trim + LOAD.keep) for host in hosts))
    leads = [each.leader for each in (await ledger.health()).members].index(True)
    leader, victim = (cluster.config.ledgers[0].members[n] for n in (leads, leads - 1))
    (starver := Process(target=starve, args=(pid := cluster.pids(victim.name)[1], awake_s))).start()
    try:
        playing, lags = asyncio.gather(*(host.play(seconds) for host in hosts)), []
        while not playing.done():
            await asyncio.sleep(5)
            behind, ahead = await metrics(victim), await metrics(leader)
            lags.append(int(ahead[APPLIED] - behind[APPLIED]))
        print(f"entries behind: {lags}\nleader: {describe(ahead)}\nstarved: {describe(behind)}")
    finally:
        starver.kill()
        starver.join()
        os.kill(pid, signal.SIGCONT)


async def main(awake_ms, seconds):
    with tempfile.TemporaryDirectory() as folder:
        cluster = LocalCluster(plan(ClusterConfig(app="unused", data=folder, shards=64)))
        ledger = EtcdLedger(cluster.config.ledgers[0])
        try:
            cluster.start(*cluster.members)
            await cluster.wait_ready()
            await measure(cluster, ledger, awake_ms / 1000, seconds)
        finally:
            await ledger.close()
            await cluster.stop()


if __name__ == "__main__":
    uvloop.run(main(*map(float, sys.argv[1:])))
