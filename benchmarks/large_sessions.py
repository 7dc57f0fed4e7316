"""Long, wide and blocking agents on real processes, and what each costs a small session beside it.

python benchmarks/large_sessions.py [CASE...]
"""

import asyncio
import contextlib
import sys
import tempfile
import time

import stoker
from stoker.cluster.configuration.layout import plan
from stoker.cluster.machine.local import LocalCluster
from stoker.config import ClusterConfig, InstanceConfig

app = stoker.App("large-sessions")
NEIGHBOURS = 8


@app.tool(shared=True)
async def add(n: int, seconds: float = 0.0) -> int:
    await asyncio.sleep(seconds)
    return n + 1


@app.agent
async def chain(steps: int, linger: bool = False, seconds: float = 0.0) -> int:
    total = 0
    for _ in range(steps):
        total = await add(total, seconds)
    if linger:
        stoker.emit(total)
        total += await stoker.receive(int)
    return total


@app.agent
async def fan(width: int, seconds: float = 0.0) -> int:
    return sum(await asyncio.gather(*(chain(1, False, seconds) for _ in range(width))))


@app.agent
async def mirror() -> None:
    while True:
        stoker.emit(await stoker.receive(int))


@app.agent
async def blocker() -> None:
    time.sleep(600)  # noqa: ASYNC251


@contextlib.asynccontextmanager
async def timed(name, neighbours):
    worst_s, going = 0.0, True

    async def probe(session):
        nonlocal worst_s
        while going:
            began = time.perf_counter()
            await session.send(1)
            await session.next_event()
            worst_s = max(worst_s, time.perf_counter() - began)
            await asyncio.sleep(0.05)

    async with asyncio.TaskGroup() as group:
        for session in neighbours:
            group.create_task(probe(session))
        began = time.perf_counter()
        yield
        took_s, going = time.perf_counter() - began, False
    print(
        f"{name:40} {took_s:8.2f} s   neighbours' worst turn {worst_s * 1000:7.0f} ms", flush=True
    )


async def reach(session, check):
    while not check(await session.status()):  # noqa: ASYNC110
        await asyncio.sleep(0.02)


async def restart_hosts(cluster):
    for name in ("host-0", "host-1"):
        cluster.kill(name)
    cluster.start()


async def long(cluster, client, neighbours):
    for steps in (100, 10_000):
        async with timed(f"{steps:,} steps in a row", neighbours):
            session = await client.open("chain", {"steps": steps, "linger": True})
            assert (await session.next_event()).value == steps
        async with timed("  its answer after all hosts are killed", neighbours):
            await restart_hosts(cluster)
            await session.send(1)
            assert await session.result() == steps + 1


async def wide(cluster, client, neighbours):
    for width in (10, 1000, 10_000):
        async with timed(f"a fan-out of {width:,}", neighbours):
            assert await (await client.open("fan", {"width": width})).result() == width
        session = await client.open("fan", {"width": width, "seconds": 600})
        await reach(session, lambda status, width=width: status.pending == width)
        async with timed("  cancelled", neighbours):
            await session.cancel()
            await reach(session, lambda status: status.state == "cancelled")


async def blocking(cluster, client, neighbours):
    async def all_parked():
        for session in sessions:
            await reach(session, lambda status: status.state == "parked")

    async with timed("parking 10 blocking agents", neighbours):
        sessions = await asyncio.gather(*(client.open("blocker", {}) for _ in range(10)))
        await all_parked()
    async with timed("  the same after all hosts are killed", neighbours):
        await restart_hosts(cluster)
        await all_parked()


async def main(cases):
    with tempfile.TemporaryDirectory() as data:
        base = ClusterConfig(app=__file__, data=data)
        config = plan(base, [[InstanceConfig(name="box", slots=10_000)]], hosts=2, globals=1)
        async with LocalCluster(config) as cluster, stoker.AsyncClient(cluster.urls) as client:
            neighbours = [await client.open("mirror", {}) for _ in range(NEIGHBOURS)]
            for case in (long, wide, blocking):
                if not cases or case.__name__ in cases:
                    async with asyncio.timeout(300):
                        await case(cluster, client, neighbours)


if __name__ == "__main__":
    asyncio.run(main(sys.argv[1:]))
