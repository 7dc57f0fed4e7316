"""One cell grows to two under load, and shrinks again, on real processes. Every answer is checked.

    python benchmarks/growing.py [--working 200] [--idle 1000] [--size 20000] [--shards 4096]

Nine sessions in ten are one tenant's, and the client knows only the first cell's hosts. A pause is
the time from the end of a step to the start of the attempt that completes the next. So it includes
an attempt that a move has cut short, which is up to a second.
"""

import asyncio
import sys
import tempfile
import time
from collections import Counter, defaultdict
from random import Random
from zlib import crc32

import click

import stoker
from stoker.cluster.configuration.layout import plan
from stoker.cluster.machine.local import LocalCluster
from stoker.config import ClusterConfig, InstanceConfig, TenantConfig
from stoker.standins.source import source

app = stoker.App("growing")
FILE_BYTES, CALM_S = 20_000, 10.0
Step = tuple[int, int, float]
"""A file's seed and size, and how long reading it takes."""


@app.tool(shared=True)
async def read(seed: int, size: int, seconds: float) -> tuple[str, float]:
    await asyncio.sleep(seconds)
    return source(seed, size), time.time()


@app.stateful(shared=True)
class Tally:
    def __init__(self) -> None:
        self.turns = 0

    async def count(self) -> int:
        self.turns += 1
        return self.turns


@app.agent
async def coder() -> None:
    """It answers each turn with a checksum of all that it has ever read."""
    chat, tally, checksum = app.model("model").chat(), Tally(), 0
    while True:
        steps, ends = await stoker.receive(list[Step]), []
        turns = await tally.count()
        for step in steps:
            text, ended_at = await read(*step)
            chat.add(text)
            checksum = crc32(text.encode(), checksum)
            ends.append(ended_at)
        stoker.emit([turns, checksum, ends])


class User:
    def __init__(self, session, seed):
        self.session, self.rng = session, Random(seed)
        self.turns = self.checksum = 0
        self.steps = []
        """When each was ready, when it ended, and its service time."""

    async def turn(self, count, size, longest_s):
        rng, began_at = self.rng, time.time()
        steps = [(rng.getrandbits(32), size, rng.uniform(0.5, 1) * longest_s) for _ in range(count)]
        await self.session.send(steps)
        *answer, ends = (await self.session.next_event()).value
        self.turns += 1
        for seed, _, _ in steps:
            self.checksum = crc32(source(seed, size).encode(), self.checksum)
        assert answer == [self.turns, self.checksum], f"{self.session.id} answered wrongly"
        self.steps += zip([began_at, *ends], ends, [step[2] for step in steps], strict=False)

    async def work(self, think_s):
        while True:
            await asyncio.sleep(self.rng.expovariate(1 / think_s))
            await self.turn(self.rng.randint(3, 30), 200, 1.0)


async def populate(client, count, size):
    async def fill(numbers):
        for number in numbers:
            tenant = "hot" if number % 10 else "mild"
            session = await client.open("coder", id=f"{tenant}-{number}", tenant=tenant)
            users.append(user := User(session, number))
            await user.turn(size // FILE_BYTES, FILE_BYTES, 0.0)

    users, numbers = [], iter(range(count))
    await asyncio.gather(*(fill(numbers) for _ in range(12)))
    return users


async def counters(client, config):
    cells, found = {node.name: node.cell for node in config.nodes}, defaultdict(Counter)
    for host in (await client.stats()).hosts:
        found[cells[host.name]].update(host.counters)
    return found


async def command(cluster, *arguments):
    line = sys.executable, "-m", "stoker", "cell", arguments[0], cluster.config_path, *arguments[1:]
    process = await asyncio.create_subprocess_exec(*line, stdout=asyncio.subprocess.PIPE)
    said = (await process.communicate())[0].decode()
    assert process.returncode == 0, said


def report(name, users, since, until, steps_by_cell):
    steps = [step for user in users for step in user.steps if step[2] and since < step[1] < until]
    pauses = sorted(ended - ready - service for ready, ended, service in steps)
    ratios = sorted((ended - ready) / service for ready, ended, service in steps)
    print(
        f"{name:9} {until - since:4.0f} s, {len(steps):6,} steps: p99 "
        f"{ratios[len(steps) * 99 // 100]:.2f}x, {sum(it > 3 for it in ratios)} over 3x; longest "
        f"pause {pauses[-1]:.2f} s; steps by cell {steps_by_cell}"
    )


async def run(data, working, idle, size, shards, hosts):
    tenants = {name: TenantConfig() for name in ("hot", "mild")}
    base = ClusterConfig(app=__file__, data=data, tenants=tenants, shards=shards)
    boxes = [[InstanceConfig(name=f"box-{n}", slots=1000)] for n in range(2)]
    config, phases = plan(base, boxes, hosts=2 * hosts, globals=2, ledgers=2), []

    async def phase(name, *arguments):
        since, before = time.time(), await counters(client, config)
        await (command(cluster, *arguments) if arguments else asyncio.sleep(CALM_S))
        await asyncio.sleep(3)  # The last steps that a move has held up end in this phase.
        after = await counters(client, config)
        steps = [after[cell]["steps"] - before[cell]["steps"] for cell in sorted(after)]
        phases.append((name, users, since, time.time(), steps))

    async with (
        LocalCluster(config.of_cell(0)) as cluster,
        stoker.AsyncClient(cluster.urls) as client,
        asyncio.TaskGroup() as group,
    ):
        users = await populate(client, working + idle, size)
        load = [
            group.create_task(it.work(0.2 if n < working else 600)) for n, it in enumerate(users)
        ]
        cluster.config, cluster.nodes = config, [node.name for node in config.nodes]
        cluster.members = [member.name for ledger in config.ledgers for member in ledger.members]
        cluster.start()
        await asyncio.sleep(2 * CALM_S)
        await phase("one cell")
        await phase("growing", "add", "1")
        await phase("two cells")
        await phase("shrinking", "retire", "1")
        await cluster.stop(*(node.name for node in config.of_cell(1).nodes))
        await phase("one again")
        await asyncio.sleep(30)  # A step is noted when its turn ends.
        for task in load:
            task.cancel()
        for each in phases:
            report(*each)
        cluster.check()


@click.command()
@click.option("--working", default=200)
@click.option("--idle", default=1000)
@click.option("--size", default=FILE_BYTES, help="Of each session's chat at the start, in bytes.")
@click.option("--shards", default=4096)
@click.option("--hosts", default=2, help="In each cell.")
def main(**options):
    with tempfile.TemporaryDirectory() as data:
        asyncio.run(run(data, **options))


if __name__ == "__main__":
    main()
