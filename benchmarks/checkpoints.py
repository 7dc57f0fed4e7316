"""What checkpoints, forks and rewinds of a workspace cost, on a replicated cluster on this machine.

python benchmarks/checkpoints.py [FILES:MEGABYTES [FOLDER [FORKS [ROUNDS]]]]

The files are those of directories.py, and FOLDER is where the cluster and its workspaces go. Times
are a client's, from a message to its event. A fork counts as ready once it has run a command, which
writes one file. Every fork and rewind is then checked against a hash of every file.

Each round saves a new checkout. Its first forks find nothing on their sandbox. Those of a second
session find its base there, and that session's next forks find the directories of those.
"""

import asyncio
import os
import shutil
import sys
import tempfile
import time
from collections import defaultdict
from pathlib import Path

import stoker
from stoker.cluster.configuration.layout import plan
from stoker.cluster.machine.local import LocalCluster
from stoker.config import ClusterConfig, InstanceConfig

app = stoker.App("checkpoints")
FORKS, ROUNDS, REWINDS = 12, 5, 3
DIGEST = "find tree -type f -print0 | sort -z | xargs -0 sha256sum | sha256sum"
SPOIL = "find tree -type f | shuf -n 20 | xargs truncate -s +1; touch tree/new"


@app.stateful
class Repo(stoker.Workspace):
    async def take(self, source: str) -> None:
        shutil.copytree(source, stoker.directory() / "tree")

    async def do(self, command: str) -> str:
        output = await self.run(command)
        assert not (output.exit_code or output.stopped), output
        return output.text


async def ready(base: stoker.Checkpoint) -> Repo:
    await (copy := await Repo.fork(base)).do("echo work > notes")
    return copy


@app.agent
async def team(base: stoker.Checkpoint, count: int) -> None:
    copies = await asyncio.gather(*(ready(base) for _ in range(count)))
    stoker.emit(None)
    await asyncio.sleep(0.2)  # So that no check runs before the client has its event.
    stoker.emit([await copy.do(DIGEST) for copy in copies])


@app.agent
async def lead(source: str = "", base: stoker.Checkpoint | None = None) -> None:
    await (repo := Repo()).do("true")
    if base is None:
        await repo.take(source)
        base = await repo.checkpoint("base")
    while True:
        match await stoker.receive(list[str]):
            case ["run", command]:
                stoker.emit(repo.do(command))
            case ["checkpoint"]:
                stoker.emit(repo.checkpoint())
            case ["rewind"]:
                stoker.emit(repo.rewind(base))
            case ["forks", count]:
                await team(base, int(count))


async def main(shape="3000:60", folder=None, count=FORKS, rounds=ROUNDS):
    from directories import generate, report

    files, megabytes = map(int, shape.split(":"))
    with tempfile.TemporaryDirectory() as source, tempfile.TemporaryDirectory(dir=folder) as top:
        generate(Path(source), files, megabytes * 1e6)
        base = ClusterConfig(app=__file__, data=f"{top}/data", directories=top)
        boxes = [[InstanceConfig(name="box", slots=2 * FORKS)]]
        config = plan(base, boxes, hosts=1, globals=1)
        async with LocalCluster(config) as cluster, stoker.AsyncClient(cluster.urls) as client:
            times, sizes = defaultdict(list), []

            async def turn(session, *words, figure=""):
                began = time.perf_counter()
                await session.send(words)
                value = (await session.next_event()).value
                times[figure].append(time.perf_counter() - began)
                return value

            def stored():
                return {it.name: it.stat().st_size for it in Path(top, "data").rglob("d*.*-*-*")}

            async def fork(session, digest, figure):
                before = stored()
                await turn(session, "forks", str(count), figure=f"{count} forks, {figure}")
                sizes.append(sum(it for name, it in stored().items() if name not in before))
                assert (await session.next_event()).value == [digest] * int(count)
                await asyncio.sleep(0.5)

            async def delete(session):
                await session.delete()
                await asyncio.sleep(int(count) * files / 9000)  # Its forks are being deleted.

            for _ in range(int(rounds)):
                first = await client.open("lead", {"source": source})
                digest = await turn(first, "run", DIGEST)
                for _ in range(REWINDS):
                    await turn(first, "checkpoint", figure="a checkpoint")
                    await turn(first, "run", SPOIL)
                    await turn(first, "rewind", figure="a rewind of 21 changes")
                    await turn(first, "run", "true", figure="  the next command")
                    assert await turn(first, "run", DIGEST) == digest
                await fork(first, digest, "of a new checkpoint")
                second = await client.open("lead", {"base": stoker.Checkpoint(first.id, "base")})
                await turn(second, "run", "true")
                await fork(second, digest, "in another session")
                await fork(second, digest, "once more there")
                await asyncio.gather(delete(first), delete(second))
            print(f"{files:,} files of {megabytes} MB, on {len(os.sched_getaffinity(0))} cores")
            for figure in filter(None, times):
                report(figure, *times[figure])
            print(f"    each fork stored at most {max(sizes) // int(count):,} bytes")


if __name__ == "__main__":
    asyncio.run(main(*sys.argv[1:]))
