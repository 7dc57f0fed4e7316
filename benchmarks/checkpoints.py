"""What checkpoints, forks and rewinds of a workspace cost, on a replicated cluster on this machine.

python benchmarks/checkpoints.py [FILES:MEGABYTES [FOLDER [FORKS]]]

The files are those of directories.py, and FOLDER is where the cluster and its workspaces go. Times
are a client's, from a message to its event. A fork counts as ready once it has run a command, which
writes one file. Every fork and rewind is then checked against a hash of every file. First forks are
those of a new session, and later ones find the directories that its earlier forks have left.
"""

import asyncio
import shutil
import sys
import tempfile
import time
from pathlib import Path

import stoker
from stoker.cluster.configuration.layout import plan
from stoker.cluster.machine.local import LocalCluster
from stoker.config import ClusterConfig, InstanceConfig

app = stoker.App("checkpoints")
FORKS, ROUNDS = 12, 5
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


async def main(shape="3000:60", folder=None, most=FORKS):
    from directories import generate, report

    files, megabytes = map(int, shape.split(":"))
    with tempfile.TemporaryDirectory() as source, tempfile.TemporaryDirectory(dir=folder) as top:
        generate(Path(source), files, megabytes * 1e6)
        base = ClusterConfig(app=__file__, data=f"{top}/data", directories=top)
        boxes = [[InstanceConfig(name="box", slots=2 * FORKS)]]
        config = plan(base, boxes, hosts=1, globals=1)
        async with LocalCluster(config) as cluster, stoker.AsyncClient(cluster.urls) as client:
            session = first = await client.open("lead", {"source": source})

            async def turn(*words):
                began = time.perf_counter()
                await session.send(words)
                value = (await session.next_event()).value
                return time.perf_counter() - began, value

            def stored():
                return {it.name: it.stat().st_size for it in Path(top, "data").rglob("d*.*-*-*")}

            _, digest = await turn("run", DIGEST)
            print(f"{files:,} files of {megabytes} MB, stored in {sum(stored().values()):,} bytes")
            report("a checkpoint", *[(await turn("checkpoint"))[0] for _ in range(ROUNDS)])
            rewinds, commands = [], []
            for _ in range(ROUNDS):
                await turn("run", SPOIL)
                rewinds.append((await turn("rewind"))[0])
                commands.append((await turn("run", "true"))[0])
                assert (await turn("run", DIGEST))[1] == digest
            report("a rewind of 21 changes", *rewinds)
            report("  the next command", *commands)
            for count in sorted({1, int(most)}):
                times, sizes = ([], []), []
                for _ in range(ROUNDS):
                    base = stoker.Checkpoint(first.id, "base")
                    session = await client.open("lead", {"base": base})
                    await turn("run", "true")
                    for each in times:
                        before = stored()
                        each.append((await turn("forks", str(count)))[0])
                        sizes.append(sum(it for name, it in stored().items() if name not in before))
                        found = (await session.next_event()).value
                        assert found == [digest] * count, (found, digest)
                        await asyncio.sleep(0.5)
                    await session.delete()
                    await asyncio.sleep(count * files / 9000)  # They are being deleted.
                report(f"{count} first forks at once, ready to work", *times[0])
                report(f"{count} later forks at once, ready to work", *times[1])
                print(f"    each stored at most {max(sizes) // count:,} bytes")


if __name__ == "__main__":
    asyncio.run(main(*sys.argv[1:]))
