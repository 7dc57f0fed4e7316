"""One conversation with a workspace, through deploys, a bad deploy with its rollback, and kills.

python benchmarks/conversations/months.py [--turns 2000] [--deploys 20] [--seed 0]

Each version changes what a turn calls, and keeps only the version before it. Every reply is a
checksum of the whole prompt, and every turn reports a checksum of the workspace's file. Both are
checked, and so is every event when it is read again at the end. It needs bubblewrap.

Blobs pile up while it runs, since hosts are replaced more often than they sweep.
"""

import argparse
import asyncio
import hashlib
import tempfile
import time
from pathlib import Path
from random import Random

from msgspec.structs import replace
from waking import checksum, serve_model

import stoker
from stoker.cluster.configuration.layout import plan
from stoker.cluster.machine.local import LocalCluster
from stoker.config import ClusterConfig, InstanceConfig
from stoker.host.shards.manager import COMPACT_EVERY_S

CHAT_MESSAGES_MAX = 400
SOURCE = """
import stoker

def release(number, previous=()):
    app = stoker.App("months", str(number), previous)
    model = app.model("chat")

    @app.stateful
    class Repo(stoker.Workspace):
        async def note(self, line: str) -> str:
            await self.run("cat >> notes", self._stamp() + line + "\\n")
            return (await self.run("md5sum < notes")).text[:32]

        def _stamp(self) -> str:
            return f"v{{number}} "

    @app.agent
    async def helper(chat: stoker.Chat, repo: Repo, text: str) -> str:
        await chat.ask("aside")
        return await repo.note(text)

    @app.agent
    async def main(count: int = 0, chat: stoker.Chat | None = None, repo: Repo | None = None):
        chat, repo = chat or model.chat(), repo or Repo()
        text = await stoker.receive(str)
        if number == {bad}:
            raise KeyError(text)
        if count == {most}:
            chat.truncate(count := 0)
        digest = await (helper(chat, repo, text) if number % 2 else repo.note(text))
        stoker.emit([number, digest, await chat.ask(f"v{{number}} {{text}}")])
        stoker.restart(count + 2, chat, repo)

    return app

app = release({number}, [release(each) for each in {previous}])
"""
BAD = 1000


class Months:
    def __init__(self, cluster: LocalCluster, folder: Path, rng: Random) -> None:
        self.version, self.kills = 1, 0
        self._cluster, self._folder, self._rng = cluster, folder, rng

    async def deploy(self, number: int, previous: list[int]) -> None:
        """Sandboxes first, and one node at a time."""
        cluster = self._cluster
        cluster.config = replace(cluster.config, app=write_app(self._folder, number, previous))
        for name in sorted(cluster.nodes, key=lambda name: name.startswith("host")):
            await cluster.stop(name)
            cluster.start(name)
            await cluster.wait_ready()

    async def kill(self) -> None:
        await asyncio.sleep(self._rng.uniform(0, 0.05))
        self._cluster.kill(name := self._rng.choice(self._cluster.nodes))
        self._cluster.start(name)
        self.kills += 1
        await self._cluster.wait_ready()


def write_app(folder: Path, number: int, previous: list[int]) -> str:
    file = Path(tempfile.mkdtemp(dir=folder), "app.py")
    file.write_text(
        SOURCE.format(number=number, previous=previous, bad=BAD, most=CHAT_MESSAGES_MAX)
    )
    return str(file)


def stored_bytes(data: Path) -> int:
    return sum(file.stat().st_size for file in data.glob("ledger-*/blobs/**/*") if file.is_file())


async def converse(
    session: stoker.AsyncSession, months: Months, given: argparse.Namespace, data: Path
) -> None:
    rng, notes, total, events = Random(given.seed), hashlib.md5(), 0, []
    gap, began = given.turns // (given.deploys + 1), time.monotonic()
    for turn in range(given.turns):
        text, fault = f"{turn} {rng.randbytes(500).hex()}", None
        if turn and turn % gap == 0 and months.version <= given.deploys:
            months.version += 1
            fault = months.deploy(months.version, [months.version - 1])
        elif turn % gap > gap // 2 and rng.random() < 2 / gap:
            fault = months.kill()
        if turn == given.turns // 2 + gap // 3:
            await months.deploy(BAD, [months.version])
            await asyncio.sleep(3)
            await session.send(text)
            while (status := await session.status()).state != "parked":  # noqa: ASYNC110
                await asyncio.sleep(0.1)
            print(f"turn {turn} is parked on version {status.version}: {status.error.message[:40]}")
            await months.deploy(months.version, [])
        else:
            await asyncio.gather(session.send(text), *filter(None, [fault]))
        events.append((await session.next_event()).value)
        version, digest, reply = events[-1]
        notes.update(f"v{version} {text}\n".encode())
        total = checksum(total * bool(2 * turn % CHAT_MESSAGES_MAX), "user", f"v{version} {text}")
        assert (digest, reply) == (notes.hexdigest(), f"{total:08x}"), f"turn {turn} is wrong"
        assert version >= months.version - (turn % gap < gap // 2), f"turn {turn} ran old code"
        total = checksum(total, "assistant", reply)
        if (turn + 1) % (given.turns // 10) == 0:
            print(
                f"{turn + 1:6} turns in {time.monotonic() - began:4.0f} s, version {version}, "
                f"{months.kills} kills, {stored_bytes(data) / 1e6:.1f} MB of blobs",
                flush=True,
            )
    session.cursor = 0
    assert [(await session.next_event()).value for _ in events] == events
    print("Every reply, file and event was right.", flush=True)
    await asyncio.sleep(3 * COMPACT_EVERY_S)
    print(f"At rest it has {stored_bytes(data) / 1e6:.1f} MB of blobs.")


async def main(given: argparse.Namespace) -> None:
    runner, url = await serve_model()
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        base = ClusterConfig(app=write_app(folder, 1, []), data=str(folder / "data"), shards=2)
        server = InstanceConfig(name="model", pool="chat", url=url)
        groups = [[InstanceConfig(name="box-0"), server], [InstanceConfig(name="box-1")]]
        config = plan(base, groups, hosts=2, globals=0, members=1)
        async with (
            LocalCluster(config) as cluster,
            stoker.AsyncClient(cluster.urls, timeout_s=120) as client,
        ):
            months = Months(cluster, folder, Random(given.seed))
            await converse(await client.open("main"), months, given, folder / "data")
    await runner.cleanup()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    for option, default in ("--turns", 2000), ("--deploys", 20), ("--seed", 0):
        parser.add_argument(option, type=int, default=default)
    asyncio.run(main(parser.parse_args()))
