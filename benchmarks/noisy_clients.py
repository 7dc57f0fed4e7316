"""Times one tenant's turns while another misuses the API or runs harmful sessions.

    python benchmarks/noisy_clients.py [--seconds 10] [CASE...]

Each case gets a new replicated cluster with two hosts on this machine. The noise comes from another
process, so that its work is not counted as the victim's wait. The p99 covers the noise's start, its
run and its end. Exits 1 if that is over three times the p99 without noise, or a host is deposed.
"""

import argparse
import asyncio
import base64
import gc
import gzip
import json
import multiprocessing
import os
import signal
import socket
import sys
import tempfile
import time
from contextlib import AsyncExitStack, suppress
from functools import partial
from hashlib import sha256
from itertools import count, cycle
from random import randbytes, randrange
from statistics import median, quantiles
from typing import Any

import psutil
import uvloop
from aiohttp import web
from msgspec.structs import replace

import stoker
from stoker.cluster.configuration.layout import free_port, plan
from stoker.cluster.machine.local import LocalCluster
from stoker.cluster.nodes.runtime import raise_file_limit
from stoker.config import ClusterConfig, InstanceConfig, TenantConfig, split_address

app = stoker.App("noisy-clients")
SIZE = 16_000_000
NESTED, ROW = b"[" * 50 + b"]" * 50, b'{"id":1,"tags":["a"],"xy":[1,2]}'
SEND = "PUT /v1/sessions/none/messages/m"
VICTIMS, SLOWDOWN_MAX = 12, 3
USUAL_S, ENDING_S = 4, 2
SMALL_LEDGER_BYTES = 128 << 20


@app.tool
async def nap(seconds: float) -> None:
    await asyncio.sleep(seconds)


@app.tool
async def text(size: int) -> str:
    return base64.b64encode(randbytes(size * 3 // 4)).decode()


@app.tool
async def crash() -> None:
    os._exit(3)


@app.tool
async def block() -> None:
    time.sleep(15)  # noqa: ASYNC251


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


@app.agent
async def fan_out(widths: list[int]) -> None:
    width, *below = widths
    await asyncio.gather(*(fan_out(below) if below else nap(0) for _ in range(width)))


@app.agent
async def fail(by_blocking: bool) -> None:
    while True:
        with suppress(stoker.CallFailed):
            await (block() if by_blocking else crash())


@app.agent
async def compute(step_s: float, steps: int) -> None:
    for _ in range(steps):
        end_s = time.thread_time() + step_s
        while time.thread_time() < end_s:
            pass
        await nap(0)
    stoker.emit("computed")
    while True:
        await nap(1)


@app.agent
async def wreck(by_crashing: bool) -> None:
    await nap(0.5)
    if by_crashing:
        os.kill(os.getpid(), signal.SIGSEGV)
    sum(range(1 << 60))


@app.agent
async def hoard(size: int) -> None:
    while True:
        await stoker.emit(text(size))


@app.agent
async def chatter() -> None:
    while True:
        await asyncio.gather(*(stoker.emit("x") for _ in range(1000)))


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


def chat(count, size, extra=b"0"):
    messages = b",".join([b'{"role":"user","content":"%b"}' % (b"x" * size)] * count)
    body = b'{"model":"m","user":"UNIQUE","messages":[%b],"metadata":%b}' % (messages, extra)
    return message("POST /v1/chat/completions", body)


async def serve_model(port):
    """It answers at once."""

    async def complete(request):
        await request.read()
        choice = {"index": 0, "delta": {"content": "ok"}, "finish_reason": "stop"}
        chunk = json.dumps({"choices": [choice], "usage": {"completion_tokens": 1}})
        text = f"data: {chunk}\n\ndata: [DONE]\n\n"
        return web.Response(text=text, content_type="text/event-stream")

    async def models(request):
        return web.json_response({"data": [{"id": "m"}]})

    server = web.Application(client_max_size=4 * SIZE)
    server.add_routes([web.post("/v1/chat/completions", complete), web.get("/{any:.*}", models)])
    await (runner := web.AppRunner(server, access_log=None)).setup()
    await web.TCPSite(runner, "127.0.0.1", port).start()


def sending(value):
    return message("PUT /v1/sessions/sink/messages/UNIQUE", value)


def connections(act, number, request):
    """`request` makes the bytes that each connection sends."""

    async def noise(urls, noisy, ops):
        addresses, data = (
            cycle(split_address(url.removeprefix("http://")) for url in urls),
            request(),
        )
        return asyncio.gather(*(act(next(addresses), data) for _ in range(number)))

    return noise


def sessions(number, agent, **args):
    async def noise(urls, noisy, ops):
        return asyncio.gather(*(noisy.open(agent, args) for _ in range(number)))

    return noise


def while_echoing(other):
    async def echoes(session):
        for number in count():
            await session.send(number)
            await asyncio.sleep(0.1)

    async def noise(urls, noisy, ops):
        return asyncio.gather(await other(urls, noisy, ops), echoes(noisy.session("echo")))

    return noise


async def listings(urls, noisy, ops):
    for _ in range(50):
        await asyncio.gather(*(noisy.open("echo") for _ in range(200)))
    request = partial(message, "GET /v1/sessions?limit=5000&order=slowest")
    return await connections(repeat, 200, request)(urls, noisy, ops)


async def replay(urls, noisy, ops):
    """A session that takes 12 s to replay is moved between the hosts."""

    async def drain_each():
        for name in ("host-0", "host-1"):
            await ops.drain(name)
            await asyncio.sleep(3)
            await ops.drain(name, undo=True)

    await (await noisy.open("compute", {"step_s": 0.2, "steps": 60})).next_event()
    return drain_each()


leave = partial(stall, leave_after_s=0.02)
REQUESTS = {
    "status": (repeat, 1000, lambda: message("GET /v1/sessions/echo")),
    "pipelined": (repeat, 100, lambda: message("GET /nowhere") * 100),
    "stranger": (repeat, 1000, lambda: message("GET /openapi.json", token="unknown")),
    "nested": (repeat, 8, lambda: message(SEND, filled(NESTED))),
    "nested-chat": (repeat, 2, lambda: chat(1, 1, filled(NESTED))),
    "chats": (repeat, 200, lambda: chat(1, 100)),
    "long-chats": (repeat, 4, lambda: chat(1000, 8000)),
    "rows": (repeat, 8, lambda: opening(filled(ROW))),
    "numbers": (repeat, 8, lambda: message(SEND, filled(b"9" * 4000))),
    "small-rows": (repeat, 200, lambda: message(SEND, b"[%b0]" % (b'{"a":1},' * 4000))),
    "text": (repeat, 32, lambda: message(SEND, b'"%b"' % (b"x" * SIZE))),
    "gzip": (
        repeat,
        200,
        lambda: message(SEND, gzip.compress(b" " * 4 * SIZE), "Content-Encoding: gzip\r\n"),
    ),
    "tiny-chunks": (
        repeat,
        50,
        lambda: message(
            SEND, b"1\r\n \r\n" * 500_000 + b"0\r\n\r\n", "Transfer-Encoding: chunked\r\n"
        ),
    ),
    "slow-uploads": (stall, 200, lambda: message(SEND, b" " * SIZE)[:-1]),
    "slow-headers": (stall, 2000, lambda: message(SEND, b"", f"X: {'x' * 8000}\r\n" * 120)[:-2]),
    "slow-readers": (stall, 200, lambda: message("GET /v1/sessions/large/events")),
    "quick-readers": (repeat, 32, lambda: message("GET /v1/sessions/large/events")),
    "followers": (stall, 8000, lambda: message("GET /v1/sessions/echo/stream")),
    "pollers": (stall, 8000, lambda: message("GET /v1/sessions/echo?wait_s=60")),
    "leavers": (leave, 200, lambda: message("GET /v1/sessions/echo/events?after=9999&wait_s=60")),
    "timelines": (repeat, 32, lambda: message("GET /v1/sessions/wide/timeline")),
    "sends": (repeat, 500, lambda: sending(b"0")),
    "nested-sent": (repeat, 2, lambda: sending(filled(NESTED))),
    "rows-opened": (repeat, 2, lambda: opening(filled(ROW), b"sink")),
}
CASES = {name: connections(*case) for name, case in REQUESTS.items()}
"""Each prepares its noise, and returns something to await that makes it."""
CASES |= {
    "followers": while_echoing(CASES["followers"]),
    "pollers": while_echoing(CASES["pollers"]),
    "listings": listings,
    "fan-out": sessions(1, "fan_out", widths=[20, 9999]),
    "child-agents": sessions(1, "fan_out", widths=[9999, 1]),
    "crashing-tools": sessions(4, "fail", by_blocking=False),
    "blocking-tools": sessions(4, "fail", by_blocking=True),
    "replay": replay,
    "heavy-sessions": sessions(200, "compute", step_s=0.01, steps=10_000),
    "slow-sessions": sessions(50, "compute", step_s=0.2, steps=10_000),
    "long-c-calls": sessions(20, "wreck", by_crashing=False),
    "segfaults": sessions(20, "wreck", by_crashing=True),
    "tiny-events": sessions(4, "chatter"),
    "ledger-full": sessions(2, "hoard", size=500_000),
    "middling-results": sessions(8, "hoard", size=100_000),
    "large-results": sessions(12, "hoard", size=15_000_000),
}
SMALL_LEDGER = ("ledger-full",)


def make_noise(case, urls, model_port, pipe):
    async def noise():
        await serve_model(model_port)
        noisy, ops = (stoker.AsyncClient(urls, token=name) for name in ("noisy", "ops"))
        making = await CASES[case](urls, noisy, ops)
        pipe.send("begun")
        await making
        await asyncio.Event().wait()

    raise_file_limit()
    uvloop.run(noise())


class Victim:
    """Each of its sessions takes a turn of three 20 ms steps, and rests for a quarter second."""

    def __init__(self, sessions):
        self._sessions = sessions

    async def turns_ms(self, during):
        took_ms, over = [], False

        async def take_turns(number, session):
            await asyncio.sleep(number / len(self._sessions) / 4)
            while not over:
                began = time.monotonic()
                await session.send(0)
                await session.next_event()
                took_ms.append(1e3 * (time.monotonic() - began))
                await asyncio.sleep(0.25)

        turns = asyncio.gather(*(take_turns(*each) for each in enumerate(self._sessions)))
        await during
        over = True
        await turns
        return took_ms


def p99(values):
    return quantiles(values, n=100, method="inclusive")[98]


async def measure(cluster, clients, case, model_port, seconds):
    noisy, ops, peak_mb = clients["noisy"], clients["ops"], 0
    hosts = [psutil.Process(cluster.pids(name)[0]) for name in ("host-0", "host-1")]
    for agent in ("echo", "sink"):
        await noisy.open(agent, id=agent)
    for agent, needed_by in (("large", "readers"), ("wide", "timelines")):
        if case.endswith(needed_by):
            await (await noisy.open(agent, id=agent)).result()
    victim = Victim([await clients["victim"].open("turns") for _ in range(VICTIMS)])
    await victim.turns_ms(asyncio.sleep(1))
    usual_ms = p99(await victim.turns_ms(asyncio.sleep(USUAL_S)))

    async def run_noise():
        nonlocal peak_mb
        for _ in range(int(10 * seconds)):
            peak_mb = max(peak_mb, *(host.memory_info().rss / 1e6 for host in hosts))
            await asyncio.sleep(0.1)
        noise.kill()
        left = await noisy.list(state="working", limit=250)
        await asyncio.gather(*(noisy.session(status.id).close() for status in left))
        await asyncio.sleep(ENDING_S)

    spawning = multiprocessing.get_context("spawn")
    ours, theirs = spawning.Pipe()
    noise = spawning.Process(
        target=make_noise, args=(case, cluster.urls, model_port, theirs), daemon=True
    )
    noise.start()
    theirs.close()
    await asyncio.to_thread(ours.recv)
    took_ms = await victim.turns_ms(run_noise())
    deposed = sum(host.counters.get("takeovers", 0) for host in (await ops.stats()).hosts)
    slowdown = p99(took_ms) / usual_ms
    print(
        f"{case:15} {usual_ms:6.0f} {len(took_ms):6} {median(took_ms):6.0f} {p99(took_ms):6.0f}"
        f" {max(took_ms):6.0f} {slowdown:9.1f} {peak_mb:8.0f} {deposed:10}",
        flush=True,
    )
    return slowdown <= SLOWDOWN_MAX and not deposed


async def run_case(case, seconds):
    tenants = {
        name: TenantConfig(token_sha256=sha256(name.encode()).hexdigest(), operator=name == "ops")
        for name in ("ops", "victim", "noisy")
    }
    with tempfile.TemporaryDirectory() as data:
        base = ClusterConfig(app=__file__, data=data, tenants=tenants, shards=12)
        sandboxes = [[InstanceConfig(name=f"box-{n}", slots=16)] for n in range(2)]
        model_port = free_port()
        model = InstanceConfig(name="m", pool="m", url=f"http://127.0.0.1:{model_port}", slots=64)
        config = plan(base, [*sandboxes, [model]], hosts=2, globals=1)
        if case in SMALL_LEDGER:
            ledger = replace(
                config.ledgers[0],
                quota_bytes=SMALL_LEDGER_BYTES,
                blob_quota_bytes=SMALL_LEDGER_BYTES,
            )
            config = replace(config, ledgers=[ledger])
        async with LocalCluster(config) as cluster, AsyncExitStack() as stack:
            clients = {
                name: await stack.enter_async_context(stoker.AsyncClient(cluster.urls, token=name))
                for name in tenants
            }
            return await measure(cluster, clients, case, model_port, seconds)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", metavar="CASE", help=", ".join(CASES))
    parser.add_argument("--seconds", type=float, default=10)
    options = parser.parse_args()
    gc.freeze()
    print("case, in ms      usual  turns    p50    p99    max  slowdown  host MB  takeovers")
    held = [uvloop.run(run_case(case, options.seconds)) for case in options.cases or CASES]
    sys.exit(not all(held))
