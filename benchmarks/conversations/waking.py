"""The time from a message to its answer when a session wakes, and the bytes that a turn stores.

python benchmarks/conversations/waking.py [--wakes N] STYLE:ROUNDS[:restart]...

A round adds 4,000 bytes, so 500 rounds make a chat of 2 MB. The styles are plain, copies, children,
returns (a child returns the chat) and events, and the frameworks sdk, graph and pydantic, which
always restart. It runs on real processes, with a model that answers at once. Each reply is a
checksum of the whole prompt, and is checked.
"""

import argparse
import asyncio
import os
import statistics
import tempfile
import time
import zlib
from collections import Counter
from pathlib import Path

import aiohttp
import msgspec
from aiohttp import web
from app import SYSTEM, text_of

import stoker
from stoker.cluster.configuration.layout import plan
from stoker.cluster.machine.local import Launch, LocalCluster
from stoker.config import ClusterConfig, InstanceConfig

HERE = Path(__file__).resolve().parent
FRAMEWORKS = "sdk", "graph", "pydantic"
ROUND_BYTES = 4000


def checksum(before: int, role: str, text: str) -> int:
    return zlib.crc32(f"{role}:{text};".encode(), before)


async def complete(request: web.Request) -> web.Response:
    body, total = msgspec.json.decode(await request.read()), 0
    for message in body["messages"]:
        total = checksum(total, message["role"], message["content"])
    said = {"role": "assistant", "content": f"{total:08x}"}
    if not body.get("stream"):
        return web.json_response({"choices": [{"message": said, "finish_reason": "stop"}]})
    chunk = msgspec.json.encode({"choices": [{"index": 0, "delta": said, "finish_reason": "stop"}]})
    return web.Response(
        body=b"data: %b\n\ndata: [DONE]\n\n" % chunk, content_type="text/event-stream"
    )


async def serve_model() -> tuple[web.AppRunner, str]:
    async def models(_: web.Request) -> web.Response:
        return web.json_response({"object": "list", "data": [{"id": "chat"}]})

    server = web.Application(client_max_size=1 << 28)
    server.add_routes([web.post("/v1/chat/completions", complete), web.get("/v1/models", models)])
    runner = web.AppRunner(server, access_log=None)
    await runner.setup()
    await web.TCPSite(runner, "127.0.0.1", 0).start()
    return runner, "http://{}:{}".format(*runner.addresses[0])


class Conversation:
    def __init__(self, case: str) -> None:
        self.style, rounds, *restarts = case.split(":")
        self.id, self.rounds, self.restarts = case.replace(":", "-"), int(rounds), bool(restarts)
        self._done, self._total = 0, checksum(0, "system", SYSTEM)

    async def open(self, client: stoker.AsyncClient) -> None:
        agent, args = self.style, {"size": ROUND_BYTES}
        if self.style not in FRAMEWORKS:
            agent, args = "talk", args | {"style": self.style, "restarts": self.restarts}
        self._session = await client.open(agent, args, id=self.id)
        while self._done < self.rounds:
            step = 1 if self.style == "events" else max(self.rounds // 10, 1)
            await self.turn(min(step, self.rounds - self._done))

    async def turn(self, rounds: int) -> float:
        began = time.perf_counter()
        await self._session.send(rounds)
        *others, last = (await self._session.next_event()).value
        took_s = time.perf_counter() - began
        for n in range(self._done, self._done + rounds):
            before = checksum(0, "system", SYSTEM) if self.style == "events" else self._total
            self._total = checksum(before, "user", text_of(f"r{n}", ROUND_BYTES))
        self._done += rounds
        if self.style in ("children", "copies"):
            asked = before if self.style == "children" else self._total
            assert others == [f"{checksum(asked, 'user', 'go'):08x}"], self.id
        self._total = checksum(self._total, "user", "go")
        assert last == f"{self._total:08x}", self.id
        self._total = checksum(self._total, "assistant", last)
        return took_s


async def all_evicted(http: aiohttp.ClientSession, url: str, opened: int) -> None:
    while True:
        async with http.get(f"{url}/metrics") as response:
            lines = (await response.text()).splitlines()
        count = Counter(
            {line.split('"')[1]: float(line.split()[-1]) for line in lines if 'event="' in line}
        )
        if count["sessions_evicted"] >= opened + count["sessions_loaded"]:
            return
        await asyncio.sleep(0.1)


def noted(file: Path, id: str) -> Counter[str]:
    sizes = Counter[str]()
    for session, kind, size in map(str.split, file.read_text().splitlines()):
        sizes[kind] += int(size) * (session == id)
    return sizes


async def main(cases: list[str], wakes: int) -> None:
    runner, url = await serve_model()
    with tempfile.TemporaryDirectory() as data:
        notes, uses_frameworks = Path(data, "notes"), any(c.startswith(FRAMEWORKS) for c in cases)
        server = InstanceConfig(name="model", pool="chat", url=url, cache_tokens=200_000_000)
        base = ClusterConfig(app=str(HERE / "app.py"), data=data, shards=4, policy="sticky")
        groups = [[InstanceConfig(name="box")], [server]]
        config = plan(base, groups, hosts=1, globals=1, members=1)
        probe = Launch(env={"PYTHONPATH": str(HERE / "probe"), "NOTES": str(notes)})
        env = {"FRAMEWORKS": "1" * uses_frameworks, "DO_NOT_TRACK": "1"}
        async with (
            LocalCluster(config, env=env, launches={"host-0": probe}) as cluster,
            stoker.AsyncClient(cluster.urls, timeout_s=None) as client,
            aiohttp.ClientSession() as http,
        ):
            print(
                f"{'':22} waking, s: median (range)   bytes a turn: log, blobs, to its controller"
            )
            for opened, case in enumerate(cases, 1):
                talk, times = Conversation(case), []
                await talk.open(client)
                await all_evicted(http, cluster.urls[0], opened)
                before = noted(notes, talk.id)
                for _ in range(wakes):
                    times.append(await talk.turn(1))
                    await all_evicted(http, cluster.urls[0], opened)
                grown = noted(notes, talk.id) - before
                sizes = "".join(f"{grown[kind] // wakes:12,}" for kind in ("log", "blobs", "sent"))
                spread = f"({min(times):.3f} to {max(times):.3f})"
                print(f"{case:22} {statistics.median(times):7.3f} {spread:20}{sizes}", flush=True)
    await runner.cleanup()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="+")
    parser.add_argument("--wakes", type=int, default=5)
    given = parser.parse_args()
    os.environ.pop("FRAMEWORKS", None)
    asyncio.run(main(given.cases, given.wakes))
