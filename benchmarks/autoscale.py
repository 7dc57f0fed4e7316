"""A script that reads only the metrics grows a loaded fleet of sandboxes, and shrinks it again.

    python benchmarks/autoscale.py [--most 20] [--slots 4] [--seed 1]

The cluster's file lists two sandboxes, and it has TLS and tokens. The others join at addresses that
no certificate names, and are stopped with SIGTERM while they work. Users come in a wave that needs
about `most` sandboxes. Each call notes its start in a file, and each answer is checked.
"""

import asyncio
import sys
import tempfile
import time
from collections import Counter, deque
from itertools import count
from math import ceil
from pathlib import Path
from random import Random

import aiohttp
import click
from prometheus_client.parser import text_string_to_metric_families

import stoker
from stoker.cluster.configuration.credentials import secure
from stoker.cluster.configuration.layout import free_port, plan
from stoker.cluster.machine.local import LocalCluster
from stoker.cluster.machine.processes import ChildProcess
from stoker.config import ClusterConfig, InstanceConfig
from stoker.net.tls import client_context

app = stoker.App("autoscale")
LISTED, CALLS, FULL = 2, 3, 0.85
"""The sandboxes of the file, each turn's calls of each kind, and the share of slots to fill."""
LOOK_S, RISE_LOOKS, FALL_LOOKS = 1.0, 5, 15
"""The script follows the mean of a few readings, and shrinks only to their recent peak."""
WAVE = ((20, 0.05), (90, 1.0), (70, 0.05))
"""Each phase's seconds, and the share of the users that work in it."""


def note_start(folder: str) -> None:
    with Path(folder, "starts").open("a") as file:
        file.write(f"{stoker.step().key} {time.monotonic()}\n")


@app.tool(shared=True)
async def square(folder: str, number: int, seconds: float) -> int:
    await asyncio.to_thread(note_start, folder)
    await asyncio.sleep(seconds)
    return number**2


@app.stateful(shared=True)
class Total:
    def __init__(self) -> None:
        self.value = 0

    async def add(self, folder: str, number: int, seconds: float) -> int:
        await asyncio.to_thread(note_start, folder)
        await asyncio.sleep(seconds)
        self.value += number
        return self.value


@app.agent
async def sum_squares(folder: str, numbers: list[int], seconds: float) -> int:
    total, value = Total(), 0
    for number in numbers:
        value = await total.add(folder, await square(folder, number, seconds), seconds)
    return value


class Fleet:
    """What an autoscaler does. It knows the metrics' address, and how to start and stop a node."""

    def __init__(self, cluster: LocalCluster, most: int, slots: int) -> None:
        self.pods: list[ChildProcess] = []
        self._cluster, self._most, self._slots = cluster, most, slots
        self._numbers, self._random = count(2), Random(0)
        self._readings, self._means = deque(maxlen=RISE_LOOKS), deque(maxlen=FALL_LOOKS)

    def follow(self, wanted: float, tasks: asyncio.TaskGroup) -> None:
        self._readings.append(wanted)
        self._means.append(sum(self._readings) / len(self._readings))
        size = min(max(ceil(max(self._means) / FULL / self._slots), LISTED), self._most)
        while LISTED + len(self.pods) < size:
            self.pods.append(self._start(next(self._numbers)))
        while LISTED + len(self.pods) > size:
            tasks.create_task(self.pods.pop(self._random.randrange(len(self.pods))).stop(25))

    def _start(self, number: int) -> ChildProcess:
        name, cluster = f"pod-{number}", self._cluster
        command = [sys.executable, "-m", "stoker", "node", str(cluster.config_path), name]
        command += ["--join", "sandbox", "--address", f"127.0.1.{number}:{free_port()}"]
        return ChildProcess([*command, f"--slots={self._slots}"], cluster.data / f"{name}.log")


async def read_metrics(http: aiohttp.ClientSession, url: str) -> dict[str, float]:
    async with http.get(f"{url}/metrics/cluster", raise_for_status=True) as reply:
        families = text_string_to_metric_families(await reply.text())
    samples = (sample for family in families for sample in family.samples)
    return {it.name: it.value for it in samples if it.labels in ({}, {"pool": "sandbox"})}


async def run(folder: str, most: int, slots: int, seed: int) -> bool:
    base = ClusterConfig(app=__file__, data=f"{folder}/data", shards=12, directories=folder)
    boxes = [[InstanceConfig(name=f"box-{n}", slots=slots)] for n in range(LISTED)]
    token = secure(config := plan(base, boxes, globals=1, members=1))
    assert config.tls
    ssl, random, users = client_context(config.tls), Random(seed), round(most * slots * FULL)
    outcomes, working, began_s = Counter[str](), 0, time.monotonic()

    async def user(client: stoker.AsyncClient, rank: int) -> None:
        while working >= 0:
            if rank >= working:
                await asyncio.sleep(random.random())
                continue
            numbers = [random.randrange(1000) for _ in range(CALLS)]
            args = {"folder": folder, "numbers": numbers, "seconds": random.uniform(0.5, 3)}
            answer = await (await client.open("sum_squares", args)).result(int)
            outcomes["right" if answer == sum(n**2 for n in numbers) else "wrong"] += 1

    async with (
        LocalCluster(config) as cluster,
        stoker.AsyncClient(cluster.urls, token=token, ssl=ssl, timeout_s=300) as client,
        aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(ssl=ssl), headers={"Authorization": f"Bearer {token}"}
        ) as http,
    ):
        fleet, largest, began_s = Fleet(cluster, most, slots), 0.0, time.monotonic()
        print("second  users  running  queued  wanted  slots  sandboxes  warnings")
        async with asyncio.TaskGroup() as tasks:
            for rank in range(users):
                tasks.create_task(user(client, rank))
            for seconds, share in WAVE:
                working = ceil(share * users)
                for look in range(round(seconds / LOOK_S)):
                    await asyncio.sleep(LOOK_S)
                    metrics = await read_metrics(http, cluster.urls[0])
                    names = "running", "queued", "slots_wanted", "slots"
                    pool = [metrics[f"stoker_pool_{name}"] for name in names]
                    fleet.follow(pool[2], tasks)
                    largest = max(largest, pool[3] / slots)
                    if look % 5 == 0:
                        row = time.monotonic() - began_s, working, *pool, LISTED + len(fleet.pods)
                        print(*(f"{it:7.0f}" for it in (*row, metrics["stoker_warnings"])))
            working = -1
        warnings = (await client.overview()).warnings
    starts = Counter[str]()
    for line in (await asyncio.to_thread(Path(folder, "starts").read_text)).splitlines():
        key, at_s = line.split()
        starts[key] += 1
        if starts[key] > 1:
            print(f"{key} started again at second {float(at_s) - began_s:.1f}")
    lost, twice = 2 * CALLS * outcomes.total() - len(starts), starts.total() - len(starts)
    print(f"{dict(outcomes)}; {len(starts)} calls, {lost} lost, {twice} run twice")
    print(f"{largest:.0f} sandboxes at most, {LISTED + len(fleet.pods)} at the end; {warnings=}")
    return not (lost or twice or outcomes["wrong"] or warnings or fleet.pods) and largest == most


@click.command(help=__doc__)
@click.option("--most", default=20)
@click.option("--slots", default=4)
@click.option("--seed", default=1)
def main(most: int, slots: int, seed: int) -> None:
    with tempfile.TemporaryDirectory() as folder:
        sys.exit(not asyncio.run(run(folder, most, slots, seed)))


if __name__ == "__main__":
    main()
