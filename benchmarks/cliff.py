"""Hosts that are offered more than they have memory or CPU for, with uneven traffic.

    python benchmarks/cliff.py memory|growth|load|turns [--seed 1] [--rate N] [--cores N]

Work arrives at a rate that rises, whatever the cluster says, and a refused session is given up.
Sessions' sizes follow a power law. A third of the ids hash to a few of the shards.

memory  Four hosts may have 400 MB each. A session reads 0.5 to 8 MB, works for 25 s, and rests.
        Three are killed after 90 s, and return 20 s later. The script stands in for the kernel:
        it kills a host that passes its limit with its workers, and starts it again.
growth  The same with no fault. The sessions were admitted while idle, and a turn reads its bytes
        only after 15 s.
load    Two hosts and their workers share one core, or have `--cores` between them. A session has
        2 to 40 agents of 8 calls of 2 s.
turns   The same, but the sessions were admitted while idle, so a host cannot refuse their turns.

It runs on real processes, and every answer is checked. A turn's start is the time from its message
to the end of its first call, less that call's need. A delay is the same for each later call.
"""

import argparse
import asyncio
import os
import tempfile
import time
from collections import Counter, defaultdict
from contextlib import suppress
from itertools import chain, count
from operator import attrgetter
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
RUN_S, DRAIN_S, WINDOW_S, CALL_S = 120, 400, 15, 2.0
OF_MEMORY = "memory", "growth"
LAST_RATE = {"memory": 16.0, "growth": 20.0, "load": 60.0, "turns": 60.0}
"""Turns a second at the end."""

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
async def assistant(key: int, pieces: int, agents: int, calls: int, grows_after_s: float) -> None:
    await stoker.receive()
    began = stoker.now()
    await work(key, 0, grows_after_s)
    start_s = (stoker.now() - began).total_seconds() - grows_after_s
    for _ in range(pieces):
        assert (await work(key, PIECE_BYTES, 0)).endswith(f"{key:08}")
    each = await asyncio.gather(*(developer(key, calls) for _ in range(agents)))
    stoker.emit([key, start_s, [delay for delays in each for delay in delays]])
    await stoker.receive()


class Run:
    def __init__(self, cluster: LocalCluster, client: stoker.AsyncClient, case: str) -> None:
        self.cluster, self.client, self.case = cluster, client, case
        self.hosts = [name for name in cluster.nodes if name.startswith("host")]
        self.counts = defaultdict[int, Counter[str]](Counter)
        self.starts = defaultdict[int, list[float]](list)
        self.delays = defaultdict[int, list[float]](list)
        self.shards: dict[int, str] = {}
        self.opened: dict[int, stoker.AsyncSession] = {}
        self.began = time.monotonic()

    @property
    def window(self) -> int:
        return int((time.monotonic() - self.began) / WINDOW_S)

    async def open(self, key: int, id: str, size: int) -> stoker.AsyncSession:
        shapes = {"memory": (size, 1, 12, 0), "growth": (size, 1, 12, 15)}
        shape = shapes.get(self.case, (0, size, 8, 0))
        args = dict(zip(("pieces", "agents", "calls", "grows_after_s"), shape, strict=True))
        return await self.client.open("assistant", {"key": key, **args}, id=id, wait=False)

    async def play(self, key: int, id: str, size: int) -> None:
        window = self.window
        try:
            session = self.opened.get(key) or await self.open(key, id, size)
        except stoker.StokerError:
            self.counts[window]["refused"] += 1
            return
        self.counts[window]["admitted"] += 1
        await session.send(None)
        answered, start_s, delays = (await session.next_event()).value
        assert answered == key
        self.counts[window]["answered"] += 1
        self.starts[window].append(start_s)
        self.delays[self.window] += delays

    def draw(self, rng: Random, last_rate: float) -> list[tuple[float, str, int]]:
        """Each turn's time, its session's id, and its size."""
        turns, at, busy = [], 0.0, range(SHARDS // 8)
        while at < RUN_S:
            ids = (f"s{len(turns)}-{n}" for n in count())
            id = next(it for it in ids if len(turns) % 3 or shard_of(it, SHARDS) in busy)
            size = min(int(2 * rng.paretovariate(0.8)), 32 if self.case in OF_MEMORY else 40)
            turns.append((at, id, size))
            at += rng.expovariate(last_rate * max(at / RUN_S, 0.1))
        return turns

    async def open_idle(self, turns: list[tuple[float, str, int]]) -> None:
        async def open_some(first: int) -> None:
            for key in range(first, len(turns), 8):
                self.opened[key] = await self.open(key, *turns[key][1:])

        await asyncio.gather(*map(open_some, range(8)))

    async def arrive(self, turns: list[tuple[float, str, int]]) -> None:
        tasks = []
        for key, (at, id, size) in enumerate(turns):
            await asyncio.sleep(self.began + at - time.monotonic())
            tasks.append(asyncio.create_task(self.play(key, id, size)))
        done, late = await asyncio.wait(tasks, timeout=DRAIN_S)
        for task in late:
            task.cancel()
        self.counts[0]["errors"] = sum(task.exception() is not None for task in done)

    async def watch_shards(self) -> None:
        while True:
            with suppress(stoker.StokerError):
                hosts = sorted((await self.client.stats()).hosts, key=attrgetter("name"))
                self.shards[self.window] = ", ".join(str(each.shards) for each in hosts)
            await asyncio.sleep(WINDOW_S / 3)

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

    async def lose_most(self) -> None:
        await asyncio.sleep(90)
        for host in self.hosts[1:]:
            self.cluster.kill(host)
        await asyncio.sleep(20)
        for host in self.hosts[1:]:
            self.cluster.start(host)

    def report(self) -> None:
        """Counts and starts are by when a turn was asked, and delays by when it ended."""
        columns = "admitted", "refused", "answered", "killed", "MB"
        last = "shards | calls a second | start, p50 and p99, ms | delay, the same |"
        print("| second |", " | ".join(columns), "|", last)
        for window in range(max([*self.counts, *self.delays]) + 1):
            cells = [window * WINDOW_S, *(self.counts[window][name] for name in columns)]
            cells += self.shards.get(window, ""), len(self.delays[window]) // WINDOW_S
            cells += spread(self.starts[window]), spread(self.delays[window])
            print("|", " | ".join(map(str, cells)), "|")
        total = sum(self.counts.values(), Counter[str]())
        print(*(f"{total[name]} {name}," for name in columns[:4]), total["errors"], "raised")
        print(f"the last ended after {time.monotonic() - self.began:.0f} s")
        print("all delays, p50 and p99, ms:", spread([*chain(*self.delays.values())]))


def spread(seconds: list[float]) -> str:
    cuts = quantiles(seconds * 2 or [0, 0], n=100, method="inclusive")
    return f"{1e3 * cuts[49]:.0f}, {1e3 * cuts[98]:.0f}"


async def main(given: argparse.Namespace) -> None:
    is_memory, cores = given.case in OF_MEMORY, sorted(os.sched_getaffinity(0))
    with tempfile.TemporaryDirectory() as data:
        base = ClusterConfig(app=__file__, data=data, shards=SHARDS, policy="blind")
        boxes = range(2 * given.cores)
        groups = [[InstanceConfig(name=f"box-{n}", slots=8000)] for n in boxes]
        config = plan(base, groups, hosts=4 if is_memory else 2, globals=0, members=1)
        hosts, launches = [node for node in config.nodes if node.role == "host"], {}
        for number, node in enumerate(hosts):
            if is_memory:
                node.memory_bytes = MEMORY_BYTES
            else:
                own = cores[-given.cores :][number % given.cores :: 2]
                launches[node.name] = Launch(prefix=("taskset", "-c", ",".join(map(str, own))))
        if not is_memory:
            os.sched_setaffinity(0, cores[: -given.cores])
        async with (
            LocalCluster(config, launches=launches) as cluster,
            stoker.AsyncClient(cluster.urls, timeout_s=RUN_S + DRAIN_S) as client,
        ):
            await asyncio.sleep(5)
            run = Run(cluster, client, given.case)
            turns = run.draw(Random(given.seed), given.rate or LAST_RATE[given.case])
            if given.case in ("growth", "turns"):
                await run.open_idle(turns)
            run.began = time.monotonic()
            beside = {"memory": [run.enforce, run.lose_most], "growth": [run.enforce]}
            tasks = [asyncio.create_task(it()) for it in beside.get(given.case, [])]
            tasks.append(asyncio.create_task(run.watch_shards()))
            await run.arrive(turns)
            for task in tasks:
                task.cancel()
            run.report()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("case", choices=LAST_RATE)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--rate", type=float, help="turns a second at the end")
    parser.add_argument("--cores", type=int, default=1)
    uvloop.run(main(parser.parse_args()))
