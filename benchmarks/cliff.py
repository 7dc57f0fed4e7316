"""Hosts that are offered more than they have memory or CPU for, with uneven traffic.

    python benchmarks/cliff.py memory|load [--no-budget] [--seed 1]

Sessions arrive at a rate that rises, whatever the cluster says, and a refused one is given up.
Their sizes follow a power law. A third of the ids hash to a few of the shards.

memory  Three hosts may have 400 MB each. A session reads 0.5 to 8 MB, works for 25 s, and rests.
        One host is killed half-way, and returns 20 s later. The script stands in for the kernel:
        it kills a host that passes its limit with its workers, and starts it again.
load    Two hosts and their workers share one core. A session has 2 to 40 agents of 8 calls of 2 s.

With `--no-budget` the hosts are not told their limit, and have only the rule for a host that has
already fallen behind. It runs on real processes, and every answer is checked.
"""

import argparse
import asyncio
import os
import tempfile
import time
from collections import Counter, defaultdict
from contextlib import suppress
from itertools import count
from pathlib import Path
from random import Random
from statistics import quantiles

import psutil
import uvloop

import stoker
from stoker.cluster.configuration.layout import plan
from stoker.cluster.machine.local import Launch, LocalCluster
from stoker.config import ClusterConfig, InstanceConfig
from stoker.protocol.sharding import shard_of

MEMORY_BYTES, PIECE_BYTES, SHARDS = 400_000_000, 250_000, 48
RUN_S, WINDOW_S, CALL_S = 120, 15, 2.0
LAST_RATE = {"memory": 12.0, "load": 50.0}
"""Sessions a second at the end."""
NO_BUDGET = "from stoker.host.budget import budget\nbudget.LOAD_MAX = float('inf')\n"

app = stoker.App("cliff")


@app.tool(shared="all")
async def work(key: int, size: int, seconds: float) -> str:
    await asyncio.sleep(seconds)
    return f"{key:08}" * (size // 8 + 1)


@app.agent
async def developer(key: int, calls: int) -> list[float]:
    """Gives how much longer than it needed each call took."""
    delays = []
    for _ in range(calls):
        began = stoker.now()
        assert await work(key, 0, CALL_S) == f"{key:08}"
        delays.append((stoker.now() - began).total_seconds() - CALL_S)
    return delays


@app.agent
async def assistant(key: int, pieces: int, agents: int, calls: int) -> None:
    for _ in range(pieces):
        assert (await work(key, PIECE_BYTES, 0)).endswith(f"{key:08}")
    each = await asyncio.gather(*(developer(key, calls) for _ in range(agents)))
    stoker.emit([key, [delay for delays in each for delay in delays]])
    await stoker.receive()


class Run:
    def __init__(self, cluster: LocalCluster, client: stoker.AsyncClient, scarce: str) -> None:
        self.cluster, self.client, self.scarce = cluster, client, scarce
        self.hosts = [name for name in cluster.nodes if name.startswith("host")]
        self.counts = defaultdict[int, Counter[str]](Counter)
        self.delays = defaultdict[int, list[float]](list)
        self.began = time.monotonic()

    @property
    def window(self) -> int:
        return int((time.monotonic() - self.began) / WINDOW_S)

    async def play(self, key: int, id: str, size: int) -> None:
        shape = (size, 1, 12) if self.scarce == "memory" else (0, size, 8)
        args, window = dict(zip(("pieces", "agents", "calls"), shape, strict=True)), self.window
        try:
            session = await self.client.open("assistant", {"key": key, **args}, id=id, wait=False)
        except stoker.StokerError:
            self.counts[window]["refused"] += 1
            return
        self.counts[window]["admitted"] += 1
        answered, delays = (await session.next_event()).value
        assert answered == key
        self.counts[window]["answered"] += 1
        self.delays[window] += delays

    async def arrive(self, rng: Random) -> None:
        tasks, busy = [], range(SHARDS // 8)
        for key in count():
            if (at := time.monotonic() - self.began) > RUN_S:
                break
            ids = (f"s{key}-{n}" for n in count())
            id = next(it for it in ids if key % 3 or shard_of(it, SHARDS) in busy)
            size = min(int(2 * rng.paretovariate(0.8)), 32 if self.scarce == "memory" else 40)
            tasks.append(asyncio.create_task(self.play(key, id, size)))
            await asyncio.sleep(rng.expovariate(LAST_RATE[self.scarce] * max(at / RUN_S, 0.1)))
        done, late = await asyncio.wait(tasks, timeout=60)
        for task in late:
            task.cancel()
        self.counts[0]["errors"] = sum(task.exception() is not None for task in done)

    def weigh(self, host: str) -> int:
        with suppress(psutil.Error):
            family = map(psutil.Process, self.cluster.pids(host))
            return sum(each.memory_full_info().pss for each in family)
        return 0

    async def enforce(self) -> None:
        while True:
            for host in self.hosts:
                size, counts = await asyncio.to_thread(self.weigh, host), self.counts[self.window]
                counts["MB"] = max(counts["MB"], size // 1_000_000)
                if size > MEMORY_BYTES:
                    counts["killed"] += 1
                    self.cluster.kill(host)
                    self.cluster.start(host)
            await asyncio.sleep(0.5)

    async def lose_one(self) -> None:
        await asyncio.sleep(RUN_S / 2)
        self.cluster.kill(self.hosts[-1])
        await asyncio.sleep(20)
        self.cluster.start(self.hosts[-1])

    def report(self) -> None:
        columns = "admitted", "refused", "answered", "killed", "MB"
        print("| second |", " | ".join(columns), "| calls a second | delay, p50 and p99, ms |")
        for window, counts in sorted(self.counts.items()):
            cuts = quantiles(self.delays[window] or [0, 0], n=100)
            cells = [window * WINDOW_S, *(counts[name] for name in columns)]
            cells.append(len(self.delays[window]) // WINDOW_S)
            print(
                "|", " | ".join(map(str, cells)), f"| {1e3 * cuts[49]:.0f}, {1e3 * cuts[98]:.0f} |"
            )
        print(self.counts[0]["errors"], "sessions raised")


async def main(given: argparse.Namespace) -> None:
    is_memory = given.scarce == "memory"
    with tempfile.TemporaryDirectory() as data:
        base = ClusterConfig(app=__file__, data=data, shards=SHARDS, policy="blind")
        groups = [[InstanceConfig(name=f"box-{n}", slots=8000)] for n in range(2)]
        config = plan(base, groups, hosts=3 if is_memory else 2, globals=0, members=1)
        *others, core = sorted(os.sched_getaffinity(0))
        launch = Launch(prefix=() if is_memory else ("taskset", "-c", str(core)))
        if given.no_budget:
            Path(data, "sitecustomize.py").write_text(NO_BUDGET)  # noqa: ASYNC240
            launch = launch._replace(env={"PYTHONPATH": data})
        if not is_memory:
            os.sched_setaffinity(0, others)
        hosts = [node for node in config.nodes if node.role == "host"]
        for node in hosts if is_memory and not given.no_budget else ():
            node.memory_bytes = MEMORY_BYTES
        async with (
            LocalCluster(config, launches={node.name: launch for node in hosts}) as cluster,
            stoker.AsyncClient(cluster.urls, timeout_s=90) as client,
        ):
            await asyncio.sleep(5)
            run = Run(cluster, client, given.scarce)
            faults = [run.enforce, run.lose_one] if is_memory else []
            tasks = [asyncio.create_task(each()) for each in faults]
            await run.arrive(Random(given.seed))
            for task in tasks:
                task.cancel()
            run.report()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scarce", choices=["memory", "load"])
    parser.add_argument("--no-budget", action="store_true")
    parser.add_argument("--seed", type=int, default=1)
    uvloop.run(main(parser.parse_args()))
