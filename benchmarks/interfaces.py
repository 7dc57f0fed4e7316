"""Times the client, the HTTP API and the CLI on small and large inputs.

    python benchmarks/interfaces.py [--sessions 40000] [--streams 5000] [PART...]

Runs a replicated cluster on this machine, under the `sticky` policy so admission is not timed.
"""

import argparse
import asyncio
import signal
import statistics
import sys
import tempfile
import time
from contextlib import suppress
from subprocess import DEVNULL
from typing import Any

import aiohttp
import psutil
import uvloop

import stoker
from stoker.cluster.configuration.layout import plan
from stoker.cluster.machine.local import LocalCluster
from stoker.cluster.nodes.runtime import raise_file_limit
from stoker.config import ClusterConfig, InstanceConfig

app = stoker.App("interfaces")
HOSTS = 3
AT_ONCE, LANES = 200, 48


@app.tool(shared=True)
async def nothing() -> None:
    pass


@app.agent
async def echo() -> None:
    while True:
        stoker.emit(await stoker.receive(Any))


@app.agent
async def steps(count: int, width: int) -> None:
    for _ in range(count // width):
        await asyncio.gather(*(nothing() for _ in range(width)))


class Bench:
    def __init__(self, cluster, client, options):
        self.cluster, self.client, self.options = cluster, client, options
        self.hosts = [psutil.Process(cluster.pids(f"host-{n}")[0]) for n in range(HOSTS)]

    def cpu_s(self):
        """The client's, and the hosts' with that of their workers, live or ended."""
        hosts_s = 0.0
        for process in (
            each for host in self.hosts for each in (host, *host.children(recursive=True))
        ):
            with suppress(psutil.NoSuchProcess):
                hosts_s += sum(process.cpu_times()[:4])
        return time.process_time(), hosts_s

    async def time(self, name, action, times, at_once=1):
        """Print the latency of `action(n)`, and what it costs the client and the hosts."""
        took_ms, numbers = [], iter(range(times))

        async def lane():
            for number in numbers:
                began = time.perf_counter()
                await action(number)
                took_ms.append(1e3 * (time.perf_counter() - began))

        before, began = self.cpu_s(), time.perf_counter()
        await asyncio.gather(*(lane() for _ in range(at_once)))
        per_s = times / (time.perf_counter() - began)
        client_ms, hosts_ms = (
            1e3 * (b - a) / times for a, b in zip(before, self.cpu_s(), strict=True)
        )
        print(
            f"{name:46} {statistics.median(took_ms):9.1f} {max(took_ms):9.1f} {per_s:8.1f}"
            f" {client_ms:10.2f} {hosts_ms:10.2f}",
            flush=True,
        )

    async def round_trip(self, session, value="hello"):
        await session.send(value)
        assert (await session.next_event()).value == value

    async def small(self):
        await self.time("open", lambda n: self.client.open("echo", id=f"small-{n}"), 200)
        session = self.client.session("small-0")
        await self.time("send, and read the event", lambda n: self.round_trip(session), 200)
        await self.time("status", lambda n: session.status(), 200)

    async def requests(self):
        """Enough of each that the hosts' CPU time is exact to about 2%."""
        sessions = [await self.client.open("echo") for _ in range(LANES)]
        idle, urls = asyncio.Queue(), self.cluster.urls
        for session in sessions:
            idle.put_nowait(session)

        async def round_trip(number):
            await self.round_trip(session := await idle.get())
            idle.put_nowait(session)

        async def status_at_any_host(number):
            id = sessions[number // HOSTS % LANES].id
            async with http.get(f"{urls[number % HOSTS]}/v1/sessions/{id}") as reply:
                await reply.read()

        actions = {
            "status": lambda n: sessions[n % LANES].status(),
            "status by plain HTTP": status_at_any_host,
            "send and read": round_trip,
            "open": lambda n: self.client.open("echo"),
        }
        async with aiohttp.ClientSession(raise_for_status=True) as http:
            for name, action in actions.items():
                await self.time(f"{name}, one at a time", action, 500)
                await self.time(f"{name}, {LANES} at once", action, 4000, LANES)

    async def values(self):
        for megabytes in (1, 8):
            text = "0123456789abcde\n" * (megabytes << 16)
            rows = [{"id": n, "tags": ["a", "b"]} for n in range(megabytes * 33_000)]
            for kind, value in (("text", text), ("small objects", rows)):
                session = await self.client.open("echo")
                name = f"send and read {megabytes} MB of {kind}"
                await self.time(name, lambda n, s=session, v=value: self.round_trip(s, v), 3)
                await session.close()

    async def timelines(self):
        for count, width in ((10, 1), (1000, 1000), (10_000, 10)):
            session = await self.client.open("steps", {"count": count, "width": width})
            await session.result()
            await self.time(f"timeline of {count:,} futures", lambda n, s=session: s.timeline(), 5)

    async def streams(self):
        count = self.options.streams
        sessions = [self.client.session(f"stream-{n}") for n in range(count)]
        streams = [session.events() for session in sessions]

        async def deliver(number):
            await sessions[number].send(number)
            assert (await anext(streams[number])).value == number

        async def begin(number):
            await self.client.open("echo", id=sessions[number].id)
            await deliver(number)

        await self.time("open, send, and start a stream", begin, count, AT_ONCE)
        await self.time(f"send and read among {count:,} streams", deliver, count, AT_ONCE)
        waiting = [asyncio.ensure_future(anext(stream)) for stream in streams]
        await self.time(f"a second of {count:,} quiet streams", lambda n: asyncio.sleep(1), 30)
        for task in waiting:
            task.cancel()
        await asyncio.wait(waiting)

    async def many(self):
        count, client = self.options.sessions, self.client
        await self.time(
            f"open {count:,}", lambda n: client.open("echo", id=f"s{n}"), count, AT_ONCE
        )

        async def list_all(number):
            assert len(await client.list()) >= count

        await self.time(f"list all {count:,}", list_all, 3)
        await self.time("list the first 100", lambda n: client.list(limit=100), 10)
        slowest = {"state": "working", "order": "slowest", "limit": 12}
        await self.time("list the slowest 12", lambda n: client.list(**slowest), 10)
        await self.time("stats", lambda n: client.stats(), 10)
        async with aiohttp.ClientSession(self.cluster.urls[0], raise_for_status=True) as http:
            await self.time("scrape /metrics", lambda n: http.get("/metrics"), 10)
        await self.command("list", "--limit", "0")
        began = time.perf_counter()
        await self.cluster.stop()
        self.cluster.start()
        await self.cluster.wait_ready()
        print(f"(the cluster restarted in {time.perf_counter() - began:.1f} s)")
        self.__init__(self.cluster, client, self.options)

        async def wake(number):
            await self.round_trip(client.session(f"s{number}"))

        await self.time("wake a session from the ledger", wake, 100)
        await self.time(f"wake {count // 4:,}", lambda n: wake(100 + n), count // 4, AT_ONCE)

    async def failover(self):
        session = await self.client.open("echo")

        async def across_a_pause(number):
            name = f"host-{number % HOSTS}"
            self.cluster.signal(name, signal.SIGSTOP)
            await asyncio.gather(*(self.client.open("echo") for _ in range(50)))
            await self.round_trip(session)
            self.cluster.signal(name, signal.SIGCONT)

        for number in range(3):
            await self.time(
                "50 opens as a host is paused", lambda _, n=number: across_a_pause(n), 1
            )
            await asyncio.sleep(5)

    async def command(self, *args):
        async def run(number):
            config = () if args == ("--help",) else ("--config", str(self.cluster.config_path))
            command = sys.executable, "-m", "stoker", *args, *config
            process = await asyncio.create_subprocess_exec(*command, stdout=DEVNULL, stderr=DEVNULL)
            assert await process.wait() == 0

        await self.time(f"stoker {' '.join(args)}", run, 5)

    async def cli(self):
        for args in (["--help"], ["list"], ["status"]):
            await self.command(*args)


PARTS = ["small", "requests", "cli", "values", "timelines", "streams", "failover", "many"]


async def main(options):
    with tempfile.TemporaryDirectory() as data:
        base = ClusterConfig(app=__file__, data=data, policy="sticky")
        config = plan(base, [[InstanceConfig(name="box", slots=1000)]], hosts=HOSTS, globals=1)
        async with LocalCluster(config) as cluster, stoker.AsyncClient(cluster.urls) as client:
            print(f"{'':46} median ms    max ms      a s  client ms   hosts ms  (of CPU, each)")
            for part in options.parts or PARTS:
                await getattr(Bench(cluster, client, options), part)()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("parts", nargs="*", metavar="PART", help=", ".join(PARTS))
    parser.add_argument("--sessions", type=int, default=40_000)
    parser.add_argument("--streams", type=int, default=5_000)
    raise_file_limit()
    uvloop.run(main(parser.parse_args()))
