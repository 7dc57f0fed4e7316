"""Times one session's calls of tools and objects that have default settings, small and large.

    python benchmarks/defaults.py [CASE...]

It runs a replicated cluster on this machine, and checks every answer. CPU is the whole cluster's,
with its idle work, which the first line gives.
"""

import asyncio
import sys
import tempfile
from collections import Counter
from contextlib import suppress
from typing import Any

import psutil
import pydantic
import uvloop

import stoker
from stoker.cluster.configuration.layout import plan
from stoker.cluster.machine.local import LocalCluster
from stoker.config import ClusterConfig, InstanceConfig

app = stoker.App("defaults")
IDLE_S = 10


class Item(pydantic.BaseModel):
    name: str
    price: float
    tags: list[str] = []


@app.tool
def text(value: str) -> str:
    return value


@app.tool
def models(value: list[Item]) -> list[Item]:
    return value


@app.tool
def dicts(value: list[dict[str, Any]]) -> list[dict[str, Any]]:
    return value


def rows(count: int) -> list[dict[str, Any]]:
    return [{"name": f"item {n * n:x}", "price": n / 8, "tags": ["new"]} for n in range(count)]


@app.stateful
class Table:
    def __init__(self, count: int) -> None:
        self.rows = rows(count)

    def append(self) -> int:
        self.rows.append({"name": "more"})
        return len(self.rows)


@app.agent
async def calls(shape: str, size: int, times: int) -> float:
    """Seconds for each, after the first."""
    table, value = Table(size), rows(size) if shape in ("dicts", "models") else "x" * size
    if shape == "models":
        value = [Item(**row) for row in value]
    tool = {"text": text, "models": models, "dicts": dicts}.get(shape)
    for number in range(times + 1):
        if number == 1:
            began = asyncio.get_running_loop().time()
        assert await tool(value) == value if tool else await table.append() == size + number + 1
    return (asyncio.get_running_loop().time() - began) / times


CASES = {
    "text-1KB": ("text", 1000, 1000),
    "text-15MB": ("text", 15_000_000, 3),
    "models-100": ("models", 100, 100),
    "models-10000": ("models", 10_000, 5),
    "dicts-0.6MB": ("dicts", 10_000, 5),
    "dicts-15MB": ("dicts", 260_000, 2),
    "object-10-rows": ("object", 10, 100),
    "object-10000-rows": ("object", 10_000, 10),
}


def cpu_s() -> Counter[str]:
    found = Counter[str]()
    for process in psutil.Process().children(recursive=True):
        with suppress(psutil.Error):
            found["etcd" if process.name() == "etcd" else "stoker"] += sum(process.cpu_times()[:4])
    return found


async def main() -> None:
    with tempfile.TemporaryDirectory() as data:
        base = ClusterConfig(app=__file__, data=data)
        config = plan(base, [[InstanceConfig(name="box", slots=64)]], hosts=2, globals=1)
        async with LocalCluster(config) as cluster, stoker.AsyncClient(cluster.urls) as client:
            await asyncio.sleep(3)
            before = cpu_s()
            await asyncio.sleep(IDLE_S)
            print("idle cores:", {k: round(v / IDLE_S, 3) for k, v in (cpu_s() - before).items()})
            for name in sys.argv[1:] or CASES:
                (shape, size, times), before = CASES[name], cpu_s()
                session = await client.open("calls", {"shape": shape, "size": size, "times": times})
                took_s = await session.result()
                used_s = (cpu_s() - before).total() / (times + 1)
                print(f"{name}: {took_s * 1e3:,.1f} ms, {used_s * 1e3:,.1f} of CPU", flush=True)


if __name__ == "__main__":
    uvloop.run(main())
