"""What a command costs in a `Workspace` on a real cluster, beside `subprocess` and bare bubblewrap.

    python benchmarks/commands.py [--count 200] [--rounds 3]

It starts a host, a sandbox and a ledger of three members. Every answer is checked. Calls follow one
another, so on the cluster each also waits for its commit. Rows are the mean milliseconds for one
command: the least, the median and the most of the rounds.
"""

import argparse
import asyncio
import subprocess
import tempfile
import time
from collections import defaultdict
from pathlib import Path
from statistics import median

import stoker
from stoker.cluster.configuration import layout
from stoker.cluster.machine.local import LocalCluster
from stoker.config import ClusterConfig, InstanceConfig

SIZES = {"small": 0, "1 MB": 10**6, "100 MB": 10**8}
WAYS = "no command", "run", "shell", "shell, followed", "shell, two agents"

app = stoker.App("commands")


def command_for(size: int, number: int) -> str:
    return f"yes {'x' * 79} | head -c {size}; " * bool(size) + f"echo {number}"


def check(size: int, number: int, text: str) -> None:
    last, kept = f"{number}\n", Box.confinement.output_bytes
    assert text.endswith(last) and (not size or f"[{size + len(last) - kept} bytes" in text)


@app.stateful
class Box(stoker.Workspace):
    async def nothing(self, command: str) -> stoker.Output:
        return stoker.Output(0, command.removeprefix("echo ") + "\n")


@app.agent
async def repeat(box: Box, method: str, size: int, count: int) -> None:
    for number in range(count):
        check(size, number, (await getattr(box, method)(command_for(size, number))).text)


@app.agent
async def timed(way: str, size: int, count: int) -> tuple[float, float]:
    box, opened = Box(), stoker.now()
    await box.shell("true")
    began, agents = stoker.now(), 2 if "two" in way else 1
    method = "nothing" if way == "no command" else way.partition(",")[0]
    await asyncio.gather(*(repeat(box, method, size, count // agents) for _ in range(agents)))
    return (began - opened).total_seconds(), (stoker.now() - began).total_seconds()


def locally(prefix: list[str], size: int, count: int) -> float:
    began = time.perf_counter()
    for number in range(count):
        output = subprocess.check_output([*prefix, "bash", "-c", command_for(size, number)])
        assert output[size:] == b"%d\n" % number
    return time.perf_counter() - began


async def main(count: int, rounds: int, folder: str) -> None:
    bwrap = Box.confinement.command_line(Path(folder))[:-3]
    base = ClusterConfig(app=__file__, data=f"{folder}/data", shards=4)
    config = layout.plan(base, [[InstanceConfig(name="box")]], hosts=1, globals=1, members=3)
    times: dict[tuple[str, str], list[float]] = defaultdict(list)
    async with LocalCluster(config) as cluster, stoker.AsyncClient(cluster.urls) as client:
        for name, size in [*SIZES.items()] * rounds:
            calls = count if size < 10**7 else 10
            for way, prefix in ("subprocess", []), ("bwrap", bwrap):
                times[name, way].append(locally(prefix, size, calls) / calls)
            for way in WAYS[bool(size) :]:
                args, followed = {"way": way, "size": size, "count": calls}, "followed" in way
                session = await client.open("timed", args, stream=followed)
                assert not followed or [piece async for piece in session.stream()]
                first_s, all_s = await session.result()
                times["first", "a new workspace"].append(first_s)
                times[name, way].append(all_s / calls)
    for (name, way), taken in times.items():
        print(f"{name:8}{way:20}", *(f"{1e3 * pick(taken):8.1f}" for pick in (min, median, max)))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--count", type=int, default=200)
    parser.add_argument("--rounds", type=int, default=3)
    with tempfile.TemporaryDirectory() as scratch:
        asyncio.run(main(**vars(parser.parse_args()), folder=scratch))
