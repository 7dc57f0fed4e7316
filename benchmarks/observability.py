"""What the page, metrics and traces cost the hosts.

    python benchmarks/observability.py [--idle 40000] [--steps-per-s 3000] [--rounds 3]

A steady load of turns runs beside many idle sessions. Each round runs two clusters side by side,
one with traces on, and measures the hosts' CPU time a step, unwatched and watched by turns.
Watched is one open page, and a scrape of every node every 5 s.
"""

import argparse
import asyncio
import itertools
import statistics
import tempfile
import time
from collections import defaultdict

import aiohttp
import psutil
import uvloop
from aiohttp import web
from aiohttp.test_utils import TestServer

import stoker
from stoker.cluster.configuration.layout import plan
from stoker.cluster.machine.local import LocalCluster
from stoker.config import ClusterConfig, InstanceConfig

app = stoker.App("observability")
HOSTS = 3
AGENTS, STEPS = 8, 30
WINDOW_S = 9.9


@app.tool(shared=True)
async def work(text: str) -> str:
    await asyncio.sleep(0.1)
    return text


@app.agent
async def worker() -> None:
    for _ in range(STEPS):
        await work("x" * 1000)


@app.agent
async def turn() -> None:
    await asyncio.gather(*(worker() for _ in range(AGENTS)))


@app.agent
async def idle() -> None:
    await stoker.receive(str)


async def every(period_s, action):
    began = time.monotonic()
    for beat in itertools.count(1):
        await action()
        await asyncio.sleep(began + beat * period_s - time.monotonic())


async def watch(cluster):
    async with aiohttp.ClientSession(raise_for_status=True) as http:

        async def get(*urls):
            for url in urls:
                await (await http.get(url)).read()

        first = cluster.urls[0]
        page = f"{first}/v1/overview", f"{first}/v1/sessions?state=working&order=slowest&limit=12"
        scrapes = [f"{cluster.url(name)}/metrics" for name in cluster.nodes]
        scrapes.append(f"{first}/metrics/cluster")
        await asyncio.gather(every(2, lambda: get(*page)), every(5, lambda: get(*scrapes)))


async def cpu_us_a_step(cluster, client, seconds):
    hosts = [psutil.Process(pid) for pid in cluster.pids(*(f"host-{n}" for n in range(HOSTS)))]

    async def read():
        steps = sum(host.counters.get("steps", 0) for host in (await client.stats()).hosts)
        return steps, sum(sum(host.cpu_times()[:2]) for host in hosts)

    steps, cpu_s = await read()
    await asyncio.sleep(seconds)
    steps_after, cpu_after_s = await read()
    return 1e6 * (cpu_after_s - cpu_s) / (steps_after - steps)


async def measure(options, env):
    with tempfile.TemporaryDirectory() as data:
        base = ClusterConfig(app=__file__, data=data, policy="sticky")
        config = plan(base, [[InstanceConfig(name="box", slots=2000)]], hosts=HOSTS, globals=1)
        async with (
            LocalCluster(config, env=env) as cluster,
            stoker.AsyncClient(cluster.urls) as client,
        ):
            for _ in range(options.idle // 1000):
                await asyncio.gather(*(client.open("idle") for _ in range(1000)))
            period_s = AGENTS * STEPS / options.steps_per_s
            load = asyncio.create_task(every(period_s, lambda: client.open("turn")))
            await asyncio.sleep(options.settle_s)
            windows = {False: [], True: []}
            for watched in [False, True] * options.windows:
                watching = asyncio.create_task(
                    watch(cluster) if watched else asyncio.Event().wait()
                )
                windows[watched].append(await cpu_us_a_step(cluster, client, WINDOW_S))
                assert not load.done() and not watching.done()
                watching.cancel()
            load.cancel()
            return statistics.fmean(windows[False]), statistics.fmean(windows[True])


async def main(options):
    async def collect(request):
        received.append(len(await request.read()))
        return web.Response()

    received = []
    collector, found = web.Application(client_max_size=0), defaultdict(list)
    collector.router.add_post("/v1/traces", collect)
    async with TestServer(collector) as server:
        tracing = {"OTEL_EXPORTER_OTLP_ENDPOINT": str(server.make_url("")), "NO_PROXY": "127.0.0.1"}
        for _ in range(options.rounds):
            pair = await asyncio.gather(measure(options, {}), measure(options, tracing))
            for name, (unwatched, watched) in zip(("no traces", "traces"), pair, strict=True):
                print(f"{name}: {unwatched:.0f} us, and watched {watched:.0f} us", flush=True)
                found[f"{name}, unwatched"].append(unwatched)
                found[f"{name}, watched"].append(watched)
    assert received, "no trace arrived: install the `otel` extra"
    base = statistics.median(found["no traces, unwatched"])
    for name, costs in found.items():
        median = statistics.median(costs)
        spread = f"{min(costs):.0f} to {max(costs):.0f}"
        print(f"{name:22} {median:5.0f} us a step ({spread})  {median / base - 1:+.1%}")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--idle", type=int, default=40_000)
    parser.add_argument("--steps-per-s", type=float, default=3000)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument(
        "--settle-s", type=float, default=110, help="until idle sessions leave memory"
    )
    parser.add_argument("--windows", type=int, default=5, help="of each kind, in a round")
    uvloop.run(main(parser.parse_args()))
