"""What the count of shards costs a cluster of real processes: idle, under load, and in a listing.

python benchmarks/shard_cost.py [--shards 4096] [--hosts 3] [--sessions 600]
"""

import argparse
import asyncio
import tempfile
import time
from random import Random

import psutil
import uvloop

import stoker
from stoker.cluster.configuration.layout import plan
from stoker.cluster.machine.local import LocalCluster
from stoker.config import ClusterConfig, InstanceConfig
from stoker.standins.text import text

IDLE_S = 20

app = stoker.App("shard-cost")


@app.tool(shared=True)
async def work(label: str, seconds: float) -> str:
    await asyncio.sleep(seconds)
    return label + text(label, 200)


@app.agent
async def ticker(seed: int) -> None:
    rng = Random(seed)
    for step in range(50):
        label = f"{seed}/{step} "
        assert (await work(label, rng.uniform(0.5, 1.5))).startswith(label)
    stoker.restart(rng.getrandbits(48))


def cpu_s(pids):
    return sum(sum(psutil.Process(pid).cpu_times()[:2]) for pid in pids)


async def counted(client, name):
    return sum(host.counters.get(name, 0) for host in (await client.stats()).hosts)


async def measure(cluster, client, hosts, seconds):
    """The CPU seconds of the hosts' own processes and of the ledger, and the steps taken."""
    groups = [cluster.pids(name)[0] for name in hosts], cluster.pids(*cluster.members)
    steps, before = await counted(client, "steps"), [*map(cpu_s, groups)]
    await asyncio.sleep(seconds)
    used = [cpu_s(pids) - then for pids, then in zip(groups, before, strict=True)]
    return *used, await counted(client, "steps") - steps


async def main(options, data):
    base = ClusterConfig(app=__file__, data=data, policy="blind", shards=options.shards)
    boxes = [[InstanceConfig(name=f"box-{n}", slots=500) for n in range(16)]]
    config = plan(base, boxes, hosts=options.hosts, globals=1)
    hosts, seconds = [node.name for node in config.nodes if node.role == "host"], options.seconds
    async with LocalCluster(config) as cluster, stoker.AsyncClient(cluster.urls) as client:
        await asyncio.sleep(10)
        on_hosts, on_ledger, _ = await measure(cluster, client, hosts, IDLE_S)
        memory = psutil.Process(cluster.pids(hosts[0])[0]).memory_info().rss >> 20
        print(f"idle: {on_hosts / IDLE_S / len(hosts):.3f} cores and {memory} MiB a host,", end="")
        print(f" {on_ledger / IDLE_S:.3f} cores for the ledger", flush=True)
        for start in range(0, options.sessions, 50):
            seeds = range(start, start + 50)
            await asyncio.gather(*(client.open("ticker", {"seed": seed}) for seed in seeds))
        await asyncio.sleep(3)
        on_hosts, on_ledger, steps = await measure(cluster, client, hosts, seconds)
        print(f"{steps / seconds:.0f} steps a second: each {on_hosts / steps * 1e6:.0f} us", end="")
        print(f" on its host, and {on_ledger / steps * 1e6:.0f} us on the ledger", flush=True)
        began = time.perf_counter()
        assert len(await client.list(state="working")) >= options.sessions
        print(f"a listing: {time.perf_counter() - began:.3f} s")
        print("shards taken from a live host:", await counted(client, "takeovers"))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--shards", type=int, default=4096)
    parser.add_argument("--hosts", type=int, default=3)
    parser.add_argument("--sessions", type=int, default=600, help="each takes a step a second")
    parser.add_argument("--seconds", type=float, default=90, help="under load, compactions too")
    with tempfile.TemporaryDirectory() as folder:
        uvloop.run(main(parser.parse_args(), folder))
