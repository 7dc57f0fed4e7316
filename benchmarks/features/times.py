"""Times files, checkpoints, restarts, late viewers, status and joining, through each interface.

    python benchmarks/features/times.py [--scale 1] [PART...]

Each part has a replicated cluster of its own, with two hosts, and a model that answers at once.
Inputs are small, large or oddly shaped, to show any cost that is out of proportion. Times are a
client's in ms: one run, or the median of a few. `py` is the Python client, `http` is plain HTTP at
either host, and `cli` is the `stoker` command, which first has to start Python.
"""

import argparse
import asyncio
import base64
import filecmp
import io
import json
import os
import statistics
import sys
import sysconfig
import tempfile
import time
from contextlib import aclosing, asynccontextmanager
from functools import partial
from itertools import cycle
from pathlib import Path
from random import Random
from subprocess import PIPE

import aiohttp
import msgspec
import uvloop
from aiohttp import web
from aiohttp.test_utils import TestServer

import stoker
from stoker.cluster.configuration.layout import free_port, plan
from stoker.cluster.machine.local import LocalCluster
from stoker.cluster.machine.processes import ChildProcess
from stoker.cluster.nodes.runtime import raise_file_limit
from stoker.config import ClusterConfig, InstanceConfig

MB = 1 << 20
PART_BYTES = 8 * MB
WORD = "word "
DIGEST = "cd tree; (find . ! -type d -printf '%p %y %l\\n' | sort; find . -type f -print0 | sort -z"
DIGEST += " | xargs -0 cat) | sha1sum"
ASLEEP_S = 70
"""By then a session that waits has left memory."""


class Model:
    """Says how many messages it got. Told `say N`, it streams N words and waits for `finish`."""

    def __init__(self):
        self.finish, self.said = asyncio.Event(), 0
        self.app = web.Application(client_max_size=1 << 28)
        self.app.router.add_post("/v1/chat/completions", self._complete)
        self.app.router.add_get("/{any:.*}", self._models)

    async def _models(self, _):
        return web.json_response({"data": [{"id": "chat"}]})

    async def _complete(self, request):
        body = msgspec.json.decode(await request.read())
        last, count = body["messages"][-1]["content"], str(len(body["messages"]))
        words = int(last[4:]) if str(last[:4]) == "say " else 0
        if not body.get("stream"):
            message = {"role": "assistant", "content": WORD * words or count}
            return web.json_response({"choices": [{"message": message, "finish_reason": "stop"}]})

        def chunk(text, reason=None):
            choice = {"index": 0, "delta": {"content": text}, "finish_reason": reason}
            return b"data: %b\n\n" % msgspec.json.encode({"choices": [choice]})

        reply = web.StreamResponse(headers={"Content-Type": "text/event-stream"})
        await reply.prepare(request)
        if words:
            await reply.write(chunk(WORD) * words)
            self.said += 1
            await self.finish.wait()
        await reply.write(chunk("" if words else count, "stop") + b"data: [DONE]\n\n")
        return reply


def grow(top, shape, count):
    """Make a tree of that shape, and return the path of one of its files."""
    rng = Random(count)
    if shape == "packages":
        source = Path(sysconfig.get_path("purelib"))
        files = sorted(it for it in source.rglob("*.py") if it.is_file())[:count]
        contents = {str(it.relative_to(source)): it.read_bytes() for it in files}
    elif shape == "MB in one file":
        contents = {"large": os.urandom(count * MB)}
    else:
        pattern = {"deep": "d/" * 150 + "{}", "folders": "{}/a/f"}.get(shape, "{}")
        contents = {pattern.format(n): rng.randbytes(rng.randrange(1, 200)) for n in range(count)}
    for name, data in contents.items():
        (top / name).parent.mkdir(parents=True, exist_ok=True)
        (top / name).write_bytes(data)
        if shape == "links":
            (top / f"{name}.soft").symlink_to(name)
            (top / f"{name}.hard").hardlink_to(top / name)
    return name, data


async def order(session, *words):
    await session.send(words)
    return (await session.next_event()).value


class Bench:
    def __init__(self, cluster, client, http, model, top, scale):
        self.cluster, self.client, self.http, self.model = cluster, client, http, model
        self.top, self._scale, self._urls = top, scale, cycle(cluster.urls)

    def large(self, number):
        return max(round(number * self._scale), 2)

    def row(self, title):
        print(f"\n{title}:", end="", flush=True)

    async def time(self, name, action, *given, times=1):
        took_ms = []
        for _ in range(times):
            began = time.perf_counter()
            result = await action(*given)
            took_ms.append(1e3 * (time.perf_counter() - began))
        print(f" {name} {statistics.median(took_ms):.0f},", end="", flush=True)
        return result

    async def request(self, route, method="GET", body=None, kind="application/json", **headers):
        if body is not None:
            body, headers = io.BytesIO(body), {"Content-Type": kind, **headers}
        url = next(self._urls) + route
        async with self.http.request(method, url, data=body, headers=headers) as reply:
            assert reply.ok, await reply.text()
            return await reply.read()

    def start(self, *args):
        command = sys.executable, "-m", "stoker", *map(str, args)
        config = "--config", self.cluster.config_path
        return asyncio.create_subprocess_exec(*command, *config, stdout=PIPE, stderr=PIPE)

    async def cli(self, *args):
        output, errors = await (process := await self.start(*args)).communicate()
        assert process.returncode == 0, errors
        return output

    async def each_way(self, name, by_client, route, *args, times=3):
        result = await self.time(f"{name} py", by_client, times=times)
        await self.time("http", self.request, route, times=2)
        await self.time("cli", self.cli, *args)
        return result

    async def _tree(self, shape, count):
        path, data = grow(self.top / "source", shape, count)
        path, session = f"tree/{path}", await self.client.open("worker")
        await order(session, "do", "true")
        self.row(f"{count} {shape}")
        await self.time("save", order, session, "take", str(self.top / "source"))
        digest = await order(session, "do", DIGEST)
        base = await self.time("checkpoint", order, session, "checkpoint", "base")
        files, route = session.files("base"), f"/v1/sessions/{session.id}/files/base"
        if len(data) < MB:
            assert await self.time("first read", files.read, path) == data
            await self.time("read", files.read, path, times=5)
        listing = "files", "list", session.id, "base", "tree"
        await self.each_way("list", lambda: files.list("tree"), f"{route}?path=tree", *listing)
        await self.time("deep", lambda: files.list(deep=True))
        await self.time("edit", order, session, "do", f"echo >> {path}")
        await self.time("rewind", order, session, "rewind", "base")
        await self.time("fork", order, session, "fork", "base", "true")
        await self.time("again", order, session, "fork", "base", "true")
        other = await self.client.open("worker", {"first": base})
        await self.time("template", order, other, "do", "true")
        await self.time("keep", other.keep, "copy", stoker.Checkpoint(session.id, "base"))
        for verb in "carry", "find again":
            await order(other, verb)
            await self.time(verb, order, other, "do", "true")
        await self.time("remove all", order, session, "do", "rm -r tree")
        await self.time("rewind all", order, session, "rewind", "base")
        assert await order(session, "do", DIGEST) == await order(other, "do", DIGEST) == digest
        await self.time("delete", session.delete)
        await other.delete()

    async def trees(self):
        await self._tree("flat", 3)
        await self._tree("packages", self.large(12_000))
        for count in 5000, 50_000:
            await self._tree("flat", self.large(count))

    async def shapes(self):
        for shape, count in ("deep", 2000), ("folders", 10_000), ("links", 5000):
            await self._tree(shape, self.large(count))
        await self._tree("MB in one file", self.large(500))

    async def transfers(self):
        session, source, copy = await self.client.open("idle"), self.top / "a", self.top / "b"
        route, files = f"/v1/sessions/{session.id}/files/it/content?path=a", session.files("it")

        async def put_parts(data):
            for at in range(0, len(data), PART_BYTES):
                part = data[at : at + PART_BYTES]
                await self.request(f"{route}&offset={at}", "PUT", part, "application/octet-stream")

        for size in 100, 3 * MB, self.large(100) * MB, self.large(1000) * MB:
            source.write_bytes(data := os.urandom(size))
            self.row(f"{size:,} bytes")
            await self.time("upload py", lambda: session.upload(source, name="it"))
            await self.time("http", put_parts, data)
            await self.time("cli", self.cli, "files", "put", session.id, source, "--name=it")
            await self.time("download py", files.download, "a", copy)
            assert filecmp.cmp(source, copy, shallow=False)
            assert await self.time("http", self.request, route) == data
            await self.time("cli", self.cli, "files", "get", session.id, "it", "a", "-o", copy)
            assert filecmp.cmp(source, copy, shallow=False)
            middle = f"{route}&offset={size // 2}&length=10"
            assert await self.time("10 bytes", self.request, middle) == data[size // 2 :][:10]
            await self.time("drop", files.drop)

    async def names(self):
        """A checkpoint after each edit, as for a button that undoes any turn."""
        grow(self.top / "source", "packages", self.large(2000))
        session, most = await self.client.open("worker"), self.large(990)
        await order(session, "take", str(self.top / "source"))
        route = f"/v1/sessions/{session.id}"
        for number in range(1, most + 1):
            edit = "do", f"head -c 9000 /dev/urandom > {number}; echo {number} > last"
            if number not in (3, 100, 300, most):
                await order(session, *edit)
                await order(session, "checkpoint", f"c{number}")
                continue
            self.row(f"{number} names")
            await self.time("edit", order, session, *edit)
            name = (await self.time("checkpoint", order, session, "checkpoint", f"c{number}"))[
                "name"
            ]
            listing = "files", "list", session.id
            await self.each_way("list", session.checkpoints, f"{route}/files", *listing)
            assert int(await self.time("read", session.files(name).read, "last")) == number
            assert int(await self.time("fork", order, session, "fork", name, "cat last")) == number
            await self.time("rewind to first", order, session, "rewind", "c1")
            await self.time("back", order, session, "rewind", name)
            await order(session, "carry")
            await self.time("carry", order, session, "do", "true")
            await self.time("status", session.status)
            await self.time("upload", session.upload, b"x")
        await asyncio.sleep(ASLEEP_S * self._scale)
        self.row("asleep")
        await self.time("read", session.files("c1").read, "last")
        await self.time("wake", order, session, "do", "true")
        await self.time("drop", session.files("c1").drop)
        await self.time("delete", session.delete)

    async def references(self):
        """Values of `stoker.File`."""
        for count, size in (1, 100), (100, 1000), (100, 250_000), (1, 25 * MB):
            session = await self.client.open("collector")
            await order(session, "drop")
            self.row(f"{count} of {size:,} bytes")
            await self.time("save", order, session, "save", count, size, "image/png")
            assert await self.time("a tool reads", order, session, "read")
            await self.time("a model reads", order, session, "show")
            await self.time("next turn", order, session, "ask", times=3)
            await order(session, "save", count, size, "image/png")
            await self.time("drop", order, session, "drop")
        session = await self.client.open("collector")
        self.row("a turn of a chat with small files")
        for count in range(90, self.large(10) * 90 + 1, 90):
            await order(session, "save", 90, 2000, "text/plain")
            await order(session, "show")
            if count in (90, 270, 900):
                await self.time(f"of {count}", order, session, "ask", times=3)
        session = await self.client.open("worker")
        for size in 100, MB, 25 * MB:
            self.row(f"a workspace's file of {size:,} bytes")
            await order(session, "do", f"head -c {size} /dev/urandom > a")
            file = await self.time("get_file", order, session, "get_file", "a")
            await self.time("put_file", order, session, "put", "b", file)
            await order(session, "do", "cmp a b")

    async def restarts(self):
        talks, rng = {}, Random(0)
        shapes = (2, 50), (2000, 50), (self.large(40_000), 50), (2, self.large(10) * MB)

        async def by_http(id):
            seq = json.loads(await self.request(f"/v1/sessions/{id}"))["events"]
            await self.request(f"/v1/sessions/{id}/messages/m{seq}", "PUT", b'["hi"]')
            await self.request(f"/v1/sessions/{id}/events?after={seq}&wait_s=60")

        for count, size in shapes:
            talks[count, size] = session = await self.client.open("talker")
            for done in range(0, count, batch := min(2000, -(-MB // size))):
                texts = [rng.randbytes(size // 2).hex() for _ in range(min(batch, count - done))]
                said = await order(session, *texts)
            self.row(f"{count} messages of {size:,} bytes")
            assert int(await self.time("turn py", order, session, "hi", times=5)) == int(said) + 15
            await self.time("http", by_http, session.id, times=2)
            await self.time("cli send", self.cli, "send", session.id, "--value", '["hi"]')
            for _ in range(3):
                await session.next_event()
            route = f"/v1/sessions/{session.id}/timeline"
            await self.each_way("timeline", session.timeline, route, "show", session.id)
            await self.time("chats", session.chats)
        await asyncio.sleep(ASLEEP_S * self._scale)
        for (count, size), session in talks.items():
            self.row(f"asleep, {count} of {size:,}")
            await self.time("status", session.status)
            await self.time("wake", order, session, "hi")

    async def viewers(self):
        """Each time lasts until a viewer who joins late has all the text so far."""

        async def by_client(id, words):
            left = words * len(WORD)
            async with aclosing(self.client.session(id).stream()) as pieces:
                while left:
                    left -= len((await anext(pieces)).text)

        async def count_words(reader, words):
            rest = b""
            while words > 0:
                data = await reader.read(MB)
                assert data, "the stream ended"
                words -= (rest + data).count(b"word")
                rest = (rest + data)[-3:]

        async def by_http(id, words):
            async with self.http.get(f"{next(self._urls)}/v1/sessions/{id}/stream?tokens=1") as it:
                await count_words(it.content, words)

        async def by_cli(id, words):
            process = await self.start("follow", id, "--tokens", "--json")
            await count_words(process.stdout, words)
            process.kill()
            await process.communicate()

        async def crowd(id, words):
            await asyncio.gather(*(by_http(id, words) for _ in range(100)))

        for agents, words in (1, 20), (1, self.large(90_000)), (20, 2000), (self.large(120), 200):
            self.model.finish.clear()
            self.model.said = 0
            session = await self.client.open("choir", {"order": f"say {words}", "count": agents})
            while self.model.said < agents:  # noqa: ASYNC110
                await asyncio.sleep(0.1)
            await asyncio.sleep(2)
            self.row(f"{agents} replies of {words} words")
            ways = {"py": by_client, "py again": by_client, "http": by_http, "other host": by_http}
            for name, way in (ways | {"cli": by_cli, "100 viewers": crowd}).items():
                await self.time(name, way, session.id, agents * words)
            self.model.finish.set()
            assert await self.time("end", session.result) == agents * words * len(WORD)

    async def gateway(self):
        self.model.finish.set()
        picture = f"data:image/png;base64,{base64.b64encode(os.urandom(300_000)).decode()}"
        inputs = {
            "one message": ["hi"],
            "many short messages": [f"m{n}" for n in range(self.large(20_000) | 1)],
            "one of 20 MB": [os.urandom(self.large(10) * MB).hex()],
            "a long reply": [f"say {self.large(50_000)}"],
            "100 pictures": [[{"type": "image_url", "image_url": {"url": picture}}] * 100],
        }
        for title, contents in inputs.items():
            roles = cycle(("user", "assistant"))
            messages = [{"role": next(roles), "content": each} for each in contents]
            bodies = {"chat/completions": {"messages": messages}}
            if isinstance(contents[0], str):
                bodies["responses"] = {"input": messages}
                bodies["messages"] = {"messages": messages, "max_tokens": 100_000}
            self.row(title)
            words = self.large(50_000) if title == "a long reply" else 0
            for api, fields in bodies.items():
                for way in "", "again", "streamed", "keyed":
                    body = json.dumps({"model": "chat", "stream": way == "streamed", **fields})
                    key = {"Idempotency-Key": os.urandom(8).hex()} if way == "keyed" else {}
                    given = f"/v1/{api}", "POST", body.encode()
                    said = await self.time(way or api, partial(self.request, *given, **key))
                    assert said.count(b"word") >= words and b'"error":{' not in said, said[-200:]
                    assert words or b'"%d"' % len(messages) in said, said[-200:]

    async def status(self):
        client, opened = self.client, 0

        async def open_some(numbers):
            for n in numbers:
                await client.open("idle", id=f"s{n}", group=f"g{n // 50}", labels={"n": str(n)})

        for count in 10, self.large(30_000):
            numbers, opened = iter(range(opened, count)), count
            await asyncio.gather(*(open_some(numbers) for _ in range(64)))
            self.row(f"{count} sessions")
            await self.each_way("overview", client.overview, "/v1/overview", "status")
            for name, options, query, flag in (
                ("group", {"group": "g0"}, "group=g0", "--group=g0"),
                ("label", {"labels": {"n": "7"}}, 'labels={"n":"7"}', "--label=n=7"),
                ("latest", {"order": "updated", "limit": 100}, "order=updated", "--latest"),
            ):
                route = f"/v1/sessions?{query}"
                await self.each_way(name, lambda o=options: client.list(**o), route, "list", flag)
            assert len(await self.time("all", client.list)) == count
            await self.time("one", client.session("g0,s7").status, times=5)
            await self.time("metrics", self.request, "/metrics/cluster", times=3)
        await self.joining()

    async def joining(self):
        """From the start of a node's process until it has work, and from SIGTERM to its exit."""

        async def has_work(role, name, http):
            while True:
                if role == "sandbox":
                    if name in await (await self.client.open("locate", {"count": 8})).result():
                        return
                    continue
                try:
                    async with self.http.get(f"http://{http}/metrics") as reply:
                        lines = (await reply.text()).splitlines()
                    if any(it.startswith("stoker_shards ") and float(it[14:]) for it in lines):
                        return
                except aiohttp.ClientError:
                    pass
                await asyncio.sleep(0.05)

        self.row("joining")
        for role in "sandbox", "host":
            name, address, http = f"new-{role}", *(f"127.0.0.1:{free_port()}" for _ in range(2))
            command = [sys.executable, "-m", "stoker", "node", str(self.cluster.config_path), name]
            command += [f"--join={role}", f"--address={address}", f"--http={http}"]
            node = ChildProcess(command, self.top / f"{name}.log")
            await self.time(role, has_work, role, name, http)
            await asyncio.sleep(5)
            await self.time("leaves", node.stop, 30)
        await self.time("replace in place", self.cluster.replace, "instances-0")


PARTS = "trees shapes transfers names references restarts viewers gateway status joining".split()  # noqa: SIM905


@asynccontextmanager
async def bench(scale):
    model, app = Model(), str(Path(__file__).with_name("app.py"))
    with tempfile.TemporaryDirectory() as top:
        async with TestServer(model.app) as server:
            options = {"engine": "openai", "stream": "trusted", "cache_tokens": 200_000_000}
            url = str(server.make_url("")).rstrip("/")
            served = InstanceConfig(name="model", pool="chat", url=url, slots=512, **options)
            base = ClusterConfig(app=app, data=f"{top}/data", directories=top)
            config = plan(base, [[InstanceConfig(name="box", slots=32)], [served]], globals=1)
            async with (
                LocalCluster(config) as cluster,
                stoker.AsyncClient(cluster.urls) as client,
                aiohttp.ClientSession() as http,
            ):
                try:
                    yield Bench(cluster, client, http, model, Path(top), scale)
                finally:
                    model.finish.set()


async def main(options):
    failed = False
    for part in options.parts or PARTS:
        print(f"\n== {part}", end="", flush=True)
        async with bench(options.scale) as it:
            try:
                await asyncio.wait_for(getattr(it, part)(), options.limit_s)
            except Exception as error:
                failed = True
                print(f" FAILED: {error!r:.300}")
    print()
    return failed


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("parts", nargs="*", metavar="PART", help=", ".join(PARTS))
    parser.add_argument("--scale", type=float, default=1, help="of the large inputs")
    parser.add_argument("--limit-s", type=float, default=240, help="for each part")
    raise_file_limit()
    sys.exit(uvloop.run(main(parser.parse_args())))
