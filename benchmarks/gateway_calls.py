"""What the gateway costs beside `smg`: CPU for a request and a streamed token, and added latency.

Both stand before the same stand-ins, on the same cores, in turn. Stoker's CPU is that of a whole
replicated cluster, idle work included. Chats are source code, go to the two hosts in turn with no
ids, and end after eight calls, so one request in eight is cold. In the `known` cases they end after
200, so nearly every request begins with one that its host has read. `smg` always gets chat
completions. Every answer is checked.
"""

import argparse
import asyncio
import os
import statistics
import sys
import tempfile
import time
from collections import Counter
from contextlib import AsyncExitStack, suppress
from pathlib import Path
from random import Random
from typing import NamedTuple

import aiohttp
import msgspec
import psutil
import uvloop

from stoker.cluster.configuration.layout import free_port, plan
from stoker.cluster.machine.local import LocalCluster
from stoker.cluster.machine.processes import ChildProcess
from stoker.config import ClusterConfig, InstanceConfig
from stoker.standins.server import FleetSpec, Served
from stoker.standins.spec import ModelSpec
from stoker.standins.text import Conversation, instruction

MODEL, SERVERS, SLOTS = "standin", 8, 256
APIS = {
    "chat/completions": (b"messages", lambda reply: reply["choices"][0]["message"]["content"]),
    "messages": (b"messages", lambda reply: reply["content"][0]["text"]),
    "responses": (b"input", lambda reply: reply["output"][0]["content"][0]["text"]),
}
SOURCE = "".join(
    path.read_text(errors="ignore") for path in sorted(Path(os.__file__).parent.glob("*.py"))
).replace("<<", "")


class Case(NamedTuple):
    kilobytes: int
    clients: int
    stream: bool = False
    calls: int = 8
    api: str = "chat/completions"


CASES = {
    "2KB-1": Case(2, 1),
    "2KB-64": Case(2, 64),
    "80KB-1": Case(80, 1),
    "80KB-32": Case(80, 32),
    "2MB-1": Case(2000, 1),
    "2MB-8": Case(2000, 8),
    "known-1": Case(2000, 1, calls=200),
    "known-8": Case(2000, 8, calls=200),
    "known-messages": Case(2000, 8, calls=200, api="messages"),
    "known-responses": Case(2000, 8, calls=200, api="responses"),
    "streams-1": Case(2, 1, stream=True),
    "streams-200": Case(2, 200, stream=True),
    "streams-1000": Case(2, 1000, stream=True),
}


class Target(NamedTuple):
    urls: list[str]
    children: dict[str, ChildProcess]

    def processes(self):
        pids = [(name, pid) for name, child in self.children.items() for pid in child.pids()]
        return [(name.partition("-")[0], psutil.Process(pid)) for name, pid in pids]

    def cpu_s(self):
        used = Counter()
        for role, process in self.processes():
            used[role] += sum(process.cpu_times()[:4])
        return used

    def pin(self, cores):
        for _, process in self.processes():
            for thread in process.threads():
                os.sched_setaffinity(thread.id, cores)


async def ask(http, url, messages, case):
    """The answer, and the seconds until its first text."""
    (name, text_of), stream = APIS[case.api], case.stream
    fields = msgspec.json.encode({"model": MODEL, "stream": stream})
    body = b'%b,"%b":[%b]}' % (fields[:-1], name, b",".join(messages))
    began = time.perf_counter()
    async with http.post(f"{url}/v1/{case.api}", data=body, raise_for_status=True) as got:
        data = await (got.content.readuntil(b'"content":"') if stream else got.read())
        took_s = time.perf_counter() - began
        if not stream:
            return text_of(msgspec.json.decode(data)), took_s
        lines = (data + await got.content.read()).splitlines()
    chunks = [msgspec.json.decode(line[6:]) for line in lines if line.startswith(b"data: {")]
    deltas = [choice["delta"] for chunk in chunks for choice in chunk["choices"]]
    return "".join(delta.get("content") or "" for delta in deltas), took_s


async def talk(http, urls, case, rng, until_s, times):
    """One chat. Returns the tokens of its answers."""
    reference, messages, tokens = Conversation(), [], 0

    def say(role, size, ending=""):
        at = rng.randrange(len(SOURCE) - size)
        reference.add(content := SOURCE[at : at + size] + ending)
        messages.append(msgspec.json.encode({"role": role, "content": content}))

    say("system", 1000)
    while reference.size < 1000 * (case.kilobytes - 3):
        say("user", rng.randrange(8000))
        say("assistant", rng.randrange(1, 600))
    for call in range(case.calls):
        if time.monotonic() < until_s:
            wanted = rng.randrange(100, 500) if case.stream else 24
            say("user", 100, instruction(wanted))
            answer, took_s = await ask(http, urls[call % len(urls)], messages, case)
            assert answer == reference.reply(wanted)
            messages.append(msgspec.json.encode({"role": "assistant", "content": answer}))
            times.append(1000 * took_s)
            tokens += wanted
    return tokens


async def measure(http, target, case, seconds):
    async def client(rng):
        tokens = 0
        await asyncio.sleep(rng.random() * case.stream)
        while time.monotonic() < began_s + seconds:
            try:
                tokens += await talk(http, target.urls, case, rng, began_s + seconds, times)
            except aiohttp.ClientResponseError as error:
                if error.status != 429:
                    raise
                refusals.append(error)
                await asyncio.sleep(1)
        return tokens

    times, refusals, before, began_s = [], [], target.cpu_s(), time.monotonic()
    tokens = sum(await asyncio.gather(*(client(Random()) for _ in range(case.clients))))
    used, took_s = target.cpu_s() - before, time.monotonic() - began_s
    count, unit = (tokens, "token") if case.stream else (len(times), "request")
    roles = ", ".join(f"{role} {1e6 * s / count:.0f}" for role, s in used.most_common())
    return (
        f"{count / took_s:7.0f} {unit}s/s  p50 {statistics.median(times):6.2f} ms"
        f"  p99 {sorted(times)[len(times) * 99 // 100]:6.1f} ms"
        f"  CPU {1e6 * used.total() / count:7.1f} us  ({roles})  {len(refusals)} refused"
    )


async def start(stack, folder, spec):
    def child(name, *arguments):
        started = ChildProcess([sys.executable, *arguments], folder / f"{name}.log")
        stack.callback(started.kill)
        return {name: started}

    servers = [Served(f"m{n}", free_port(), spec) for n in range(SERVERS)]
    urls = [f"http://127.0.0.1:{server.port}" for server in servers]
    (folder / "fleet.json").write_bytes(msgspec.json.encode(FleetSpec(servers)))
    (folder / "app.py").write_text('import stoker\n\napp = stoker.App("empty")\n')
    child("models", "-m", "stoker.standins", str(folder / "fleet.json"))
    port = free_port()
    flags = (
        f"--host 127.0.0.1 --port {port} --prometheus-host 127.0.0.1 --prometheus-port"
        f" {free_port()} --policy cache_aware --log-level warn --disable-tokenizer-autoload"
        " --worker-startup-check-interval 1 --max-concurrent-requests 0"
        " --worker-overload-waiting-requests 1000 --worker-overload-token-usage 1.0"
    )
    smg = child("smg", "-m", "smg.launch_router", *flags.split(), "--worker-urls", *urls)
    models = [
        InstanceConfig(name=server.name, pool=MODEL, url=url, engine="vllm", slots=SLOTS)
        for server, url in zip(servers, urls, strict=True)
    ]
    config = plan(ClusterConfig(app=str(folder / "app.py"), data=str(folder)), [models])
    cluster = await stack.enter_async_context(LocalCluster(config))
    return {
        "direct": Target(urls[:1], {}),
        "smg": Target([f"http://127.0.0.1:{port}"], smg),
        "stoker": Target(cluster.urls, cluster.children),
    }


async def run(options, names, spec):
    async with AsyncExitStack() as stack:
        targets = await start(stack, Path(stack.enter_context(tempfile.TemporaryDirectory())), spec)
        http = aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(limit=0), headers={"Content-Type": "application/json"}
        )
        await stack.enter_async_context(http)
        for target in targets.values():
            async with asyncio.timeout(120):
                while True:
                    with suppress(aiohttp.ClientError):
                        await measure(http, target, Case(2, 1), 1)
                        break
                    await asyncio.sleep(0.5)
            if not spec.time_factor:  # Stoker starts its parsers with the first large requests.
                await measure(http, target, CASES["2MB-8"], 2)
            target.pin(options.cores)
        before = targets["stoker"].cpu_s()
        await asyncio.sleep(options.seconds)
        idle = (targets["stoker"].cpu_s() - before).total() / options.seconds
        print(f"the idle cluster takes {idle:.2f} cores", flush=True)
        for name in names * options.repeats:
            for label, target in ((it, targets[it]) for it in options.targets):
                case = CASES[name]
                if label != "stoker":
                    case = case._replace(api="chat/completions")
                figures = await measure(http, target, case, options.seconds)
                print(f"{name:16}{label:7}{figures}", flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES))
    parser.add_argument("--seconds", type=float, default=6)
    parser.add_argument("--repeats", type=int, default=1)
    targets = ["direct", "smg", "stoker"]
    parser.add_argument("--targets", nargs="+", choices=targets, default=targets)
    usable = sorted(os.sched_getaffinity(0))
    parser.add_argument("--cores", type=int, nargs="+", default=usable[-4:])
    options = parser.parse_args()
    for stream in (False, True):  # A model that does not stream takes no time.
        if names := [name for name in options.cases if CASES[name].stream == stream]:
            spec = ModelSpec(
                slots=SLOTS,
                cache_tokens=10**8,
                decode_ms_per_token=20,
                prefill_tokens_per_s=1e7,
                time_factor=+stream,
                adapter="vllm",
                by_token=True,
            )
            uvloop.run(run(options, names, spec))


if __name__ == "__main__":
    main()
