"""Upgrades a real replicated cluster under load, as the manual says, and checks every answer.
Then it restores the earlier release's backup, and checks that too.

python -m tests.formats.upgrade_trial OLD_STOKER [--kill] [--ledgers 2] [--sessions 10]

It needs the earlier release installed, so it is no part of the suite. Everything is on loopback.
"""

import argparse
import asyncio
import json
import random
import shutil
import socket
import sys
import tempfile
import time
from collections import Counter
from contextlib import ExitStack, suppress
from pathlib import Path
from zlib import crc32

import aiohttp
from aiohttp import web

import stoker

APP = Path(__file__).with_name("trial_app.py").read_text()
MENDED = APP.replace(
    APP[APP.index("@app.stateful\nclass UsesAGlobal") : APP.index("@app.agent")],
    """def adopt(counter, outside):
    counter.total = outside["TOTAL"]

@app.stateful(adopt=adopt)
class UsesAGlobal:
    total: int = 0

    async def add(self, n: int) -> int:
        self.total += n
        return self.total

""",
)
NEW = str(Path(sys.executable).with_name("stoker"))
NODES = ["host-0", "host-1", "global-0", "box-0", "box-1"]
IN_DOUBT = "when Stoker was upgraded"


def reply_to(texts):
    return str(crc32(" ".join(texts).encode()))


def conversation(turns):
    texts = []
    for n in range(1, turns + 1):
        texts += [str(n), reply_to([*texts, str(n)])]
    return texts


EXPECTED = {
    "objects": lambda n: [n * (n + 1) // 2] * 2,
    "withdrawn": lambda n: n * (n + 1) // 2,
    "chats": lambda n: conversation(n)[-1],
    "teams": lambda n: 4 * n * (n + 1),
    "timers": lambda n: [n, True],
    "queued": lambda n: 2 * n,
    "gateway": lambda n: conversation(n)[-1],
}


async def serve_model(port):
    """A mock whose reply is a checksum of the whole chat."""

    async def models(_):
        return web.json_response({"object": "list", "data": [{"id": "model"}]})

    async def complete(request):
        texts = [each["content"] for each in (await request.json())["messages"]]
        await asyncio.sleep(0.3)
        message = {"role": "assistant", "content": reply_to(texts)}
        choice = {"index": 0, "message": message, "finish_reason": "stop"}
        usage = {"prompt_tokens": len(texts), "completion_tokens": 1}
        return web.json_response({"model": "model", "choices": [choice], "usage": usage})

    app = web.Application()
    app.add_routes([web.get("/v1/models", models), web.post("/v1/chat/completions", complete)])
    await (runner := web.AppRunner(app)).setup()
    await web.TCPSite(runner, "127.0.0.1", port).start()
    return runner


def free_addresses(count):
    with ExitStack() as stack:
        held = [stack.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(count)]
        return [f"127.0.0.1:{each.getsockname()[1]}" for each in held]


class Cluster:
    def __init__(self, folder, ledgers):
        self.folder, self.running = folder, {}
        self.members = [f"ledger-{n}" for n in range(3 * ledgers)]
        free = free_addresses(26).pop
        self.model, self.urls = free(), [free(), free()]
        text = 'app = "app.py"\nshards = 6\n'
        for name in self.members:
            text += "[[ledgers]]\n" * (name in self.members[::3])
            text += f'[[ledgers.members]]\nname = "{name}"\n'
            text += "".join(f'{key} = "{free()}"\n' for key in ("client", "peer", "supervisor"))
        for name in NODES:
            role, number = name.replace("box", "instances").split("-")
            text += f'[[nodes]]\nname = "{name}"\nrole = "{role}"\naddress = "{free()}"\n'
            if role == "host":
                text += f'http = "{self.urls[int(number)]}"\n'
            elif role == "instances":
                text += f'[[nodes.instances]]\nname = "tools-{number}"\nslots = 32\n'
                text += f'[[nodes.instances]]\nname = "model-{number}"\nslots = 32\n'
                text += f'pool = "model"\nengine = "openai"\nurl = "http://{self.model}"\n'
        (folder / "cluster.toml").write_text(text)
        (folder / "app.py").write_text(APP)

    def part_into_cells(self):
        """The second ledger, if there is one, gets a host and an instance node."""
        path, table = self.folder / "cluster.toml", "[[ledgers]]\n"
        before, _, after = path.read_text().rpartition(table)
        for name in ("host-1", "box-1"):
            after = after.replace(f'"{name}"\n', f'"{name}"\ncell = 1\n')
        if table in before:
            path.write_text(f"{before}{table}cell = 1\n{after}")

    async def start(self, release, names):
        for name in names:
            with (self.folder / f"{name}.log").open("a") as log:
                self.running[name] = await asyncio.create_subprocess_exec(
                    release, "node", "cluster.toml", name, cwd=self.folder, stdout=log, stderr=log
                )

    async def stop(self, names, kill=False):
        processes = [self.running.pop(name) for name in names if name in self.running]
        for process in processes:
            with suppress(ProcessLookupError):
                (process.kill if kill else process.terminate)()
        await asyncio.gather(*(process.wait() for process in processes))

    async def command(self, *line, status=0):
        pipe = asyncio.subprocess.PIPE
        process = await asyncio.create_subprocess_exec(
            *line, cwd=self.folder, stdout=pipe, stderr=pipe
        )
        out, err = await process.communicate()
        assert status in (None, process.returncode), (line, out, err)
        return (out or err).decode()

    async def foresee(self):
        """How many sessions of each agent would park, apart from those that are only in doubt."""
        line = NEW, "upgrade", "check", "before.backup", "app.py", "--json"
        found = json.loads(await self.command(*line, status=None))["would_park"]
        doubts = {each["session"] for each in found if IN_DOUBT in each["reason"]}
        return doubts, Counter(each["agent"] for each in found if each["session"] not in doubts)


class Load:
    def __init__(self, cluster, client, http):
        self.cluster, self.client, self.http = cluster, client, http
        self.turns, self.parked, self.longest_s = Counter(), [], 0.0
        self.upgraded, self.over, self.ids = asyncio.Event(), False, []

    async def user(self, agent, number):
        """Every third one rests from its second turn until the upgrade is over."""
        id, n, rng = f"{agent}-{number}", 0, random.Random(f"{agent}{number}")
        session = None if agent == "gateway" else await self.client.open(agent, id=id)
        self.ids += [id] * bool(session)
        while not self.over:
            n, began_s = n + 1, time.monotonic()
            answer = await (self.turn(session, n) if session else self.ask_gateway(id, n, rng))
            assert answer == EXPECTED[agent](n), (id, n, answer)
            self.longest_s = max(self.longest_s, time.monotonic() - began_s)
            self.turns[agent] += 1
            await asyncio.sleep(rng.uniform(0, 2))
            if n == 2 and number % 3 == 0:
                await self.upgraded.wait()
        if session:
            await session.send(0)
            await session.result()
            status = await session.status()
            assert (status.events, status.unread, status.unhandled) == (n, 0, ()), status

    async def turn(self, session, n):
        await session.send(n)
        try:
            return (await session.next_event()).value
        except stoker.SessionFailed as error:
            assert IN_DOUBT in str(error) and session.id not in self.parked, error
        self.parked.append(session.id)
        await session.resume()
        return (await session.next_event()).value

    async def ask_gateway(self, id, n, rng):
        texts = enumerate(conversation(n)[:-1])
        messages = [{"role": ("user", "assistant")[at % 2], "content": text} for at, text in texts]
        headers = {"X-Session-ID": id, "Idempotency-Key": f"{id}-{n}"}
        while True:
            url = f"http://{rng.choice(self.cluster.urls)}/v1/chat/completions"
            body = {"model": "model", "messages": messages}
            with suppress(aiohttp.ClientError):
                async with self.http.post(url, json=body, headers=headers) as response:
                    if response.status not in (429, 503):
                        assert response.status == 200, await response.text()
                        return (await response.json())["choices"][0]["message"]["content"]
            await asyncio.sleep(0.5)


async def upgrade(cluster, load, options):
    old = options.old
    await asyncio.sleep(options.load_s)
    await cluster.command(old, "backup", "cluster.toml", "before.backup")
    assert (found := (await cluster.foresee())[1]) == +Counter(withdrawn=options.withdrawn), found
    await cluster.stop(NODES, options.kill)
    print("turns on the old release:", dict(load.turns))
    await cluster.command(old, "backup", "cluster.toml", "before.backup")
    (cluster.folder / "app.py").write_text(MENDED)
    cluster.part_into_cells()
    await cluster.start(NEW, NODES)
    doubts, others = await cluster.foresee()
    assert not others, others
    await asyncio.sleep(15)
    load.upgraded.set()
    for member in cluster.members:
        await cluster.stop([member])
        await cluster.start(NEW, [member])
        await asyncio.sleep(8)
    await cluster.stop(["host-0", "box-0"], kill=True)
    if options.ledgers > 1:  # Their cell has no others.
        await cluster.start(NEW, ["host-0", "box-0"])
    await asyncio.sleep(15)
    load.over = True
    return doubts


async def require_no_way_back(cluster, old):
    await cluster.command(NEW, "backup", "cluster.toml", "after.backup")
    await cluster.stop(NODES)
    (cluster.folder / "app.py").write_text(APP)
    file = cluster.folder / "cluster.toml"
    file.write_text(file.read_text().replace("cell = 1\n", ""))
    said = await cluster.command(old, "restore", "cluster.toml", "after.backup", status=1)
    assert "upgrade Stoker" in said, said
    said = await cluster.command(old, "node", "cluster.toml", "host-0", status=1)
    assert "upgrade Stoker" in said, said


async def restore_and_carry_on(cluster, client, ids):
    """The old release's last backup, on empty members, answers the next turn of every session."""
    await cluster.stop(cluster.members)
    shutil.rmtree(cluster.folder / "stoker-data")
    (cluster.folder / "app.py").write_text(MENDED)
    cluster.part_into_cells()
    await cluster.start(NEW, cluster.members)
    await cluster.command(NEW, "restore", "cluster.toml", "before.backup")
    await cluster.start(NEW, NODES)

    async def carry_on(id):
        session = client.session(id)
        while (status := await session.status()).state != "waiting" or status.unread:
            if status.state == "parked":
                await session.resume()
            await asyncio.sleep(1)
        await session.send(status.events + 1)
        for n in range(1, status.events + 2):
            assert (await session.next_event()).value == EXPECTED[id.partition("-")[0]](n), (id, n)

    await asyncio.gather(*map(carry_on, ids))
    print(f"the old backup was restored, and its {len(ids)} sessions carried on")


async def main(options):
    cluster = Cluster(Path(tempfile.mkdtemp(prefix="upgrade-")), options.ledgers)
    print("logs are in", cluster.folder)
    model = await serve_model(int(cluster.model.partition(":")[2]))
    try:
        await cluster.start(options.old, cluster.members + NODES)
        client = stoker.AsyncClient(cluster.urls, timeout_s=120)
        async with asyncio.timeout(options.load_s + 300), client, aiohttp.ClientSession() as http:
            load = Load(cluster, client, http)
            async with asyncio.TaskGroup() as tasks:
                for agent in EXPECTED:
                    for number in range(
                        options.withdrawn if agent == "withdrawn" else options.sessions
                    ):
                        tasks.create_task(load.user(agent, number))
                doubts = await upgrade(cluster, load, options)
            print("turns in all, each of them right:", dict(load.turns))
            print(f"longest turn: {load.longest_s:.1f} s; parked once:", sorted(load.parked))
            assert doubts == set(load.parked), f"the check foresaw {sorted(doubts)}"
            await require_no_way_back(cluster, options.old)
            await restore_and_carry_on(cluster, client, load.ids)
            print("held")
    finally:
        await cluster.stop(NODES)
        await cluster.stop(cluster.members)
        await model.cleanup()


if __name__ == "__main__":
    parser = argparse.ArgumentParser()
    parser.add_argument("old", help="The earlier release's `stoker` command.")
    parser.add_argument("--kill", action="store_true", help="Stop its nodes with SIGKILL.")
    parser.add_argument(
        "--ledgers", type=int, default=1, choices=(1, 2), help="Each becomes a cell."
    )
    parser.add_argument("--sessions", type=int, default=10, help="Of each kind.")
    parser.add_argument(
        "--withdrawn",
        type=int,
        default=0,
        help="Sessions that keep state in a global, which formats before 5 let them.",
    )
    parser.add_argument("--load-s", type=float, default=70, help="Before the upgrade.")
    asyncio.run(main(parser.parse_args()))
