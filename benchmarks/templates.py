"""What sessions that begin from one template store, and how long a client takes to read a file.

python benchmarks/templates.py [SESSIONS [FILES:MEGABYTES [FOLDER]]]

The files are those of directories.py, on a replicated cluster on this machine. Each session forks
the template, changes one file, and ends. Sizes are those of one member's folder of blobs. Each read
is of a random sleeping session, and is checked against the file's source. The host is killed before
each of the first reads, so that it has nothing cached.
"""

import asyncio
import os
import shutil
import sys
import tempfile
import time
from pathlib import Path
from random import Random

import stoker
from stoker.cluster.configuration.layout import plan
from stoker.cluster.machine.local import LocalCluster
from stoker.config import ClusterConfig, InstanceConfig

app = stoker.App("templates")
AT_ONCE, COLD_READS, WARM_READS = 16, 5, 200


@app.stateful(directory=True)
class Repo:
    def take(self, source: str) -> None:
        shutil.copytree(source, stoker.directory() / "tree")

    def note(self, text: str) -> None:
        (stoker.directory() / "notes").write_text(text)

    def snapshot(self) -> None: ...

    def restore(self, saved: None) -> None: ...


@app.agent
async def build(source: str) -> stoker.Checkpoint:
    await (repo := Repo()).take(source)
    return await repo.checkpoint("latest")


@app.agent
async def user(template: stoker.Checkpoint) -> None:
    await (await Repo.kept("main", first=template)).note(stoker.info().session)


def disk_bytes(data):
    folder = min(Path(data).rglob("blobs"))
    files = (it.stat() for it in folder.rglob("*-*-*"))
    return sum({it.st_ino: it.st_blocks * 512 for it in files}.values())


async def main(count="1000", shape="3000:200", folder=None):
    from directories import generate, name_of, report

    (files, megabytes), rng = map(int, shape.split(":")), Random(0)
    with tempfile.TemporaryDirectory() as source, tempfile.TemporaryDirectory(dir=folder) as top:
        generate(Path(source), files, megabytes * 1e6)
        base = ClusterConfig(app=__file__, data=f"{top}/data", directories=top)
        config = plan(base, [[InstanceConfig(name="box", slots=2 * AT_ONCE)]], hosts=1, globals=1)
        async with LocalCluster(config) as cluster, stoker.AsyncClient(cluster.urls) as client:
            origin = await client.open("build", {"source": source}, keep=True)
            template = await origin.result(stoker.Checkpoint)
            one_copy, began = disk_bytes(config.data), time.perf_counter()
            places = asyncio.Semaphore(min(AT_ONCE, len(os.sched_getaffinity(0))))

            async def begin():
                async with places:
                    await (session := await client.open("user", {"template": template})).result()
                    return session

            sessions = await asyncio.gather(*(begin() for _ in range(int(count))))
            took_s = time.perf_counter() - began
            await origin.delete()
            await asyncio.sleep(65)  # They are compacted, and leave memory.
            stored = disk_bytes(config.data)
            print(
                f"{count} sessions from {files:,} files of {megabytes} MB began in {took_s:.0f} s"
            )
            print(f"  one copy {one_copy:,} bytes, all {stored:,}: {stored / one_copy:.3f} times")

            async def read():
                session, path = rng.choice(sessions), name_of(rng.randrange(files))
                began = time.perf_counter()
                data = await client.session(session.id).files("main").read(f"tree/{path}")
                took_s = time.perf_counter() - began
                assert data == Path(source, path).read_bytes()  # noqa: ASYNC240
                assert await session.files("main").read("notes") == session.id.encode()
                return took_s

            cold = []
            for _ in range(COLD_READS):
                cluster.kill(next(node.name for node in config.nodes if node.role == "host"))
                cluster.start()
                await cluster.wait_ready()
                await asyncio.sleep(2)
                await client.list(limit=1)
                cold.append(await read())
            report("one file, with nothing cached", *cold)
            report("one file, later", *[await read() for _ in range(WARM_READS)])


if __name__ == "__main__":
    asyncio.run(main(*sys.argv[1:]))
