"""The CPU that hosts spend on opening a small session, on its turns, and on resting and waking it.

python benchmarks/conversations/life.py [--sessions 2000] [--at-once 50] [--hosts 1]

A turn is a message, three tool calls, an event and a restart. Each phase is done for all the
sessions before the next begins, on real processes, and every answer is checked. A host commits for
many sessions together, so with fewer at once each costs more.
"""

import argparse
import asyncio
import tempfile
import time
from collections import Counter
from collections.abc import Awaitable, Callable
from pathlib import Path

import psutil
import uvloop

import stoker
from stoker.cluster.configuration.layout import plan
from stoker.cluster.machine.local import Launch, LocalCluster
from stoker.config import ClusterConfig, InstanceConfig

app = stoker.App("life")
model = app.model("chat")
RESTING = """
import os
from stoker.host.shards import manager

manager.COMPACT_EVERY_S, manager.EVICT_AFTER_S, tend = 1.0, 0.0, manager.ShardManager._tend

async def tend_when_told(self, compact):
    if os.path.exists(os.environ["REST"]):
        await tend(self, compact)

manager.ShardManager._tend = tend_when_told
"""


@app.tool(shared="all")
async def read(key: int) -> str:
    return f"{key:08}" * 150


@app.agent
async def talk(chat: stoker.Chat | None = None, calls: int = 0) -> None:
    chat = chat or model.chat(system="Help.")
    key, count = await stoker.receive(tuple[int, int])
    for _ in range(count):
        chat.add(await read(key))
    stoker.emit([key, calls + count])
    stoker.restart(chat, calls + count)


class Run:
    def __init__(self, cluster: LocalCluster, client: stoker.AsyncClient, given) -> None:
        self.cluster, self.client, self.given = cluster, client, given
        self.sessions: dict[int, stoker.AsyncSession] = {}
        self.calls = Counter[int]()

    async def spent(self) -> Counter[str]:
        spent = Counter[str]()
        for host in (await self.client.stats()).hosts:
            spent.update(host.counters)
            for place, pid in enumerate(self.cluster.pids(host.name)):
                spent["workers" if place else "host"] += sum(psutil.Process(pid).cpu_times()[:2])
        return spent

    async def measure(self, name: str, work: Awaitable[object]) -> None:
        before, began, count = await self.spent(), time.monotonic(), self.given.sessions
        await work
        await asyncio.sleep(1.5)  # A turn's timeline is stored a second after it.
        spent = await self.spent() - before
        each = 1e3 * spent["host"] / count, 1e3 * spent["workers"] / count, spent["commits"] / count
        cells = name, *(f"{it:.2f}" for it in each), f"{time.monotonic() - began:.1f}"
        print("|", " | ".join(cells), "|", flush=True)

    async def for_all(self, work: Callable[..., Awaitable[None]], *args: int) -> None:
        keys = iter(range(self.given.sessions))

        async def go_on() -> None:
            for key in keys:
                await work(key, *args)

        await asyncio.gather(*(go_on() for _ in range(self.given.at_once)))

    async def open(self, key: int) -> None:
        self.sessions[key] = await self.client.open("talk", id=f"s{key}")

    async def turn(self, key: int, calls: int) -> None:
        await self.sessions[key].send((key, calls))
        self.calls[key] += calls
        assert (await self.sessions[key].next_event()).value == [key, self.calls[key]]

    async def rest(self, sign: Path) -> None:
        sign.touch()  # noqa: ASYNC240
        while (spent := await self.spent())["sessions_evicted"] < (  # noqa: ASYNC110
            self.given.sessions + spent["sessions_loaded"]
        ):
            await asyncio.sleep(0.5)
        sign.unlink()  # noqa: ASYNC240


async def main(given: argparse.Namespace) -> None:
    with tempfile.TemporaryDirectory() as data:
        base = ClusterConfig(app=__file__, data=data, shards=16 * given.hosts)
        boxes = [[InstanceConfig(name="box", slots=1000)]]
        config, sign = (
            plan(base, boxes, hosts=given.hosts, globals=1, members=1),
            Path(data, "sign"),
        )
        Path(data, "sitecustomize.py").write_text(RESTING)  # noqa: ASYNC240
        launch = Launch(env={"PYTHONPATH": data, "REST": str(sign)})
        launches = {node.name: launch for node in config.nodes if node.role == "host"}
        async with (
            LocalCluster(config, launches=launches) as cluster,
            stoker.AsyncClient(cluster.urls) as client,
        ):
            run = Run(cluster, client, given)
            await asyncio.sleep(3)
            print("| phase | hosts, ms a session | their workers | commits | seconds |")
            await run.measure("nothing", asyncio.sleep(2))
            await run.measure("opening", run.for_all(run.open))
            await run.measure("a turn with no step", run.for_all(run.turn, 0))
            await run.measure("a turn of three", run.for_all(run.turn, 3))
            await run.measure("resting", run.rest(sign))
            await run.measure("waking, and a turn of three", run.for_all(run.turn, 3))
            await run.measure("resting again", run.rest(sign))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--sessions", type=int, default=2000)
    parser.add_argument("--at-once", type=int, default=50)
    parser.add_argument("--hosts", type=int, default=1)
    uvloop.run(main(parser.parse_args()))
