"""Times one tenant's turns while another misuses the HTTP API, one way at a time.

    python benchmarks/noisy_clients.py [--seconds 10] [CASE...]

Runs a replicated cluster with two hosts on this machine. The noise comes from another process.
"""

import argparse
import asyncio
import gzip
import multiprocessing
import socket
import tempfile
import time
from contextlib import suppress
from functools import partial
from hashlib import sha256
from itertools import cycle
from random import randrange
from statistics import median, quantiles
from typing import Any

import psutil
import uvloop

import stoker
from stoker.cluster.configuration.layout import plan
from stoker.cluster.machine.local import LocalCluster
from stoker.cluster.nodes.runtime import raise_file_limit
from stoker.config import ClusterConfig, InstanceConfig, TenantConfig, split_address

app = stoker.App("noisy-clients")
SIZE = 16_000_000
NESTED, ROW = b"[" * 50 + b"]" * 50, b'{"id":1,"tags":["a"],"xy":[1,2]}'
SEND = "PUT /v1/sessions/none/messages/m"


@app.tool
async def nap(seconds: float) -> None:
    await asyncio.sleep(seconds)


@app.tool
async def text(size: int) -> str:
    return "x" * size


@app.agent
async def turns() -> None:
    while True:
        await stoker.receive(int)
        for _ in range(3):
            await nap(0.02)
        stoker.emit(0)


@app.agent
async def echo() -> None:
    while True:
        stoker.emit(await stoker.receive(Any))


@app.agent
async def sink(value: Any = None) -> None:
    while True:
        await stoker.receive(Any)


@app.agent
async def large() -> None:
    await stoker.emit(text(SIZE))


@app.agent
async def wide() -> None:
    for _ in range(100):
        await asyncio.gather(*(nap(0) for _ in range(100)))


def message(line, body=b"", headers="", token="noisy"):
    length = "" if "chunked" in headers else f"Content-Length: {len(body)}\r\n"
    fixed = f"Host: localhost\r\nAuthorization: Bearer {token}\r\nContent-Type: application/json"
    return f"{line} HTTP/1.1\r\n{fixed}\r\n{length}{headers}\r\n".encode() + body


def filled(item):
    return b"[%b0]" % ((item + b",") * (SIZE // (len(item) + 1)))


async def repeat(address, request):
    """Send it again as soon as it is answered, and take the answer at full speed."""
    while True:
        with suppress(OSError, EOFError):
            reader, writer = await asyncio.open_connection(*address, limit=1 << 20)
            while True:
                writer.write(request.replace(b"UNIQUE", b"%06d" % randrange(10**6), 1))
                head = await reader.readuntil(b"\r\n\r\n")
                await reader.readexactly(int(head.partition(b"Content-Length: ")[2].split()[0]))


async def stall(address, request, leave_after_s=None):
    """Send it, and read nothing."""
    loop = asyncio.get_running_loop()
    while True:
        with socket.socket() as connection, suppress(OSError):
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
            connection.setblocking(False)
            await loop.sock_connect(connection, address)
            await loop.sock_sendall(connection, request)
            await asyncio.sleep(leave_after_s or 3600)


def opening(value, agent=b"none"):
    return message(
        "PUT /v1/sessions/UNIQUE", b'{"agent":"%b","args":{"value":%b}}' % (agent, value)
    )


def sending(value):
    return message("PUT /v1/sessions/sink/messages/UNIQUE", value)


leave = partial(stall, leave_after_s=0.02)
CASES = {
    "quiet": lambda: (repeat, 0, b""),
    "status": lambda: (repeat, 1000, message("GET /v1/sessions/echo")),
    "pipelined": lambda: (repeat, 100, message("GET /nowhere") * 100),
    "stranger": lambda: (repeat, 1000, message("GET /openapi.json", token="unknown")),
    "nested": lambda: (repeat, 8, message(SEND, filled(NESTED))),
    "rows": lambda: (repeat, 8, opening(filled(ROW))),
    "numbers": lambda: (repeat, 8, message(SEND, filled(b"9" * 4000))),
    "small-rows": lambda: (repeat, 200, message(SEND, b"[%b0]" % (b'{"a":1},' * 4000))),
    "text": lambda: (repeat, 32, message(SEND, b'"%b"' % (b"x" * SIZE))),
    "gzip": lambda: (
        repeat,
        200,
        message(SEND, gzip.compress(b" " * 4 * SIZE), "Content-Encoding: gzip\r\n"),
    ),
    "tiny-chunks": lambda: (
        repeat,
        50,
        message(SEND, b"1\r\n \r\n" * 500_000 + b"0\r\n\r\n", "Transfer-Encoding: chunked\r\n"),
    ),
    "slow-uploads": lambda: (stall, 200, message(SEND, b" " * SIZE)[:-1]),
    "slow-headers": lambda: (stall, 2000, message(SEND, b"", f"X: {'x' * 8000}\r\n" * 120)[:-2]),
    "slow-readers": lambda: (stall, 200, message("GET /v1/sessions/large/events")),
    "quick-readers": lambda: (repeat, 32, message("GET /v1/sessions/large/events")),
    "followers": lambda: (stall, 8000, message("GET /v1/sessions/echo/stream")),
    "pollers": lambda: (stall, 8000, message("GET /v1/sessions/echo?wait_s=60")),
    "leavers": lambda: (leave, 200, message("GET /v1/sessions/echo/events?after=9999&wait_s=60")),
    "timelines": lambda: (repeat, 32, message("GET /v1/sessions/wide/timeline")),
    "sends": lambda: (repeat, 500, sending(b"0")),
    "nested-sent": lambda: (repeat, 2, sending(filled(NESTED))),
    "rows-opened": lambda: (repeat, 2, opening(filled(ROW), b"sink")),
    "listings": lambda: (repeat, 200, message("GET /v1/sessions?limit=5000&order=slowest")),
}


def make_noise(case, urls):
    async def noise():
        act, count, request = CASES[case]()
        addresses = cycle(split_address(url.removeprefix("http://")) for url in urls)
        await asyncio.gather(*(act(next(addresses), request) for _ in range(count)))

    uvloop.run(noise())


async def measure(cluster, clients, sessions, case, seconds):
    took_ms, peak_mb = [], 0
    hosts = [psutil.Process(cluster.pids(name)[0]) for name in ("host-0", "host-1")]

    async def takeovers():
        return sum(h.counters.get("takeovers", 0) for h in (await clients["ops"].stats()).hosts)

    async def take_turns(session, number):
        await asyncio.sleep(number / len(sessions) / 4)
        while time.monotonic() < end_s:
            began = time.monotonic()
            await session.send(0)
            await session.next_event()
            took_ms.append(1e3 * (time.monotonic() - began))
            await asyncio.sleep(0.25)

    async def chatter():
        nonlocal peak_mb
        while time.monotonic() < end_s:
            peak_mb = max(peak_mb, *(host.memory_info().rss / 1e6 for host in hosts))
            if case in ("followers", "pollers"):
                await clients["noisy"].session("echo").send("hello")
            await asyncio.sleep(0.1)

    before, end_s = await takeovers(), time.monotonic() + seconds
    noise = multiprocessing.get_context("spawn").Process(
        target=make_noise, args=(case, cluster.urls)
    )
    noise.start()
    asyncio.get_running_loop().call_later(seconds - 1, noise.kill)  # Its leaving is measured too.
    await asyncio.gather(chatter(), *(take_turns(each, n) for n, each in enumerate(sessions)))
    await asyncio.sleep(2)
    p99_ms = quantiles(took_ms, n=100, method="inclusive")[98]
    print(
        f"{case:14} {len(took_ms):6} {median(took_ms):7.0f} {p99_ms:7.0f} {max(took_ms):7.0f}"
        f" {peak_mb:8.0f} {await takeovers() - before:10}",
        flush=True,
    )


async def main(options):
    tenants = {
        name: TenantConfig(token_sha256=sha256(name.encode()).hexdigest(), operator=name == "ops")
        for name in ("ops", "victim", "noisy")
    }
    with tempfile.TemporaryDirectory() as data:
        base = ClusterConfig(app=__file__, data=data, policy="sticky", tenants=tenants, shards=12)
        config = plan(base, [[InstanceConfig(name="box", slots=200)]], hosts=2, globals=1)
        async with LocalCluster(config) as cluster:
            clients = {name: stoker.AsyncClient(cluster.urls, token=name) for name in tenants}
            noisy, cases = clients["noisy"], options.cases or list(CASES)
            await noisy.open("echo", id="echo")
            await noisy.open("sink", id="sink")
            for agent in ("large", "wide"):
                await (await noisy.open(agent, id=agent)).result()
            sessions = [await clients["victim"].open("turns") for _ in range(12)]
            print("case            turns  p50 ms  p99 ms  max ms  host MB  takeovers")
            for case in cases:
                for _ in range(50 if case == "listings" else 0):
                    await asyncio.gather(*(noisy.open("echo") for _ in range(200)))
                await measure(cluster, clients, sessions, case, options.seconds)
            for client in clients.values():
                await client.close()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", metavar="CASE", help=", ".join(CASES))
    parser.add_argument("--seconds", type=float, default=10)
    raise_file_limit()
    uvloop.run(main(parser.parse_args()))
