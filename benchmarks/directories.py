"""What a durable directory adds to a call, on a replicated cluster on this machine.

python benchmarks/directories.py [--peers] [FILES:MEGABYTES...]

The files are slices of the text and binary files in this Python's environment, of uneven sizes and
all different. Times are a client's, from a message to its event. Each restore is checked against
a hash of every file. With --peers, git and tar do the same on one disk, with no copies elsewhere.
"""

import asyncio
import hashlib
import os
import shutil
import statistics
import subprocess
import sys
import sysconfig
import tempfile
import time
from pathlib import Path
from random import Random
from typing import Any

import stoker
from stoker.cluster.configuration.layout import plan
from stoker.cluster.machine.local import LocalCluster
from stoker.config import ClusterConfig, InstanceConfig

app = stoker.App("directories")
EDITS = 100


def name_of(number):
    return f"{number // 1000}/{number // 10}/{number}.py"


def generate(top, files, size):
    rng, corpus = Random(files), bytearray()
    sources = sorted(Path(sysconfig.get_path("purelib")).rglob("*"))
    for source in rng.sample(sources, len(sources)):
        if source.is_file() and len(corpus) < 200e6:
            corpus += source.read_bytes()[: 1 << 20]
    weights = [rng.lognormvariate(0, 1.6) for _ in range(files)]
    scale = size / sum(weights)
    for number, weight in enumerate(weights):
        (path := top / name_of(number)).parent.mkdir(parents=True, exist_ok=True)
        start = rng.randrange(len(corpus) - int(weight * scale))
        path.write_bytes(b"%d" % number + corpus[start : start + int(weight * scale)])


def do(top, verb, given):
    if verb == "fill":
        os.rename(given, top / "tree")
    elif verb in ("edit", "fail"):
        with (top / "tree" / given).open("a") as file:
            file.write(f"# {time.time()}\n")
        assert verb == "edit"
    elif verb == "remove":
        (top / "tree" / given).unlink()
    elif verb == "hash":
        digest = hashlib.sha256()
        for path in sorted(filter(Path.is_file, top.rglob("*"))):
            digest.update(b"%s%d" % (bytes(path), path.stat().st_mtime_ns) + path.read_bytes())
        return digest.hexdigest()
    return ""


@app.stateful
class Bare:
    def run(self, verb: str, given: str) -> list[str]:
        return [verb and do(stoker.directory(), verb, given), stoker.step().instance]

    def snapshot(self) -> None: ...

    def restore(self, saved: None) -> None: ...


@app.stateful(directory=True)
class Durable(Bare):
    pass


@app.agent
async def driver(durable: bool) -> None:
    box = Durable() if durable else Bare()
    while True:
        call: Any = box.run(*await stoker.receive(list[str]))
        try:
            stoker.emit([*await call, call.timing.recompute_s])
        except stoker.CallFailed as error:
            stoker.emit([error.kind, "", 0])


def report(title, *times):
    spread = f"   worst of {len(times)}: {max(times) * 1000:.0f}" * (len(times) > 1)
    print(f"  {title:48}{statistics.median(times) * 1000:9.1f} ms{spread}", flush=True)


async def turn(session, verb="", given=""):
    began = time.perf_counter()
    await session.send([verb, given])
    value = (await session.next_event()).value
    assert bool(value[1]) == (verb != "fail"), value
    return time.perf_counter() - began, *value


async def beside(neighbour, work):
    task, times = asyncio.create_task(work), []
    while not task.done():
        times.append((await turn(neighbour))[0])
        await asyncio.sleep(0.02)
    report("a neighbour's call, during the next", *times)
    return await task


async def through_stoker(cluster, client, tree, names):
    bare, session = [await client.open("driver", {"durable": it}) for it in (False, True)]
    await turn(bare)
    report("a call with no directory", *[(await turn(bare))[0] for _ in names])
    report("the first save", (await beside(bare, turn(session, "fill", str(tree))))[0])
    report("a call that edits one file", *[(await turn(session, "edit", it))[0] for it in names])
    report("a call that changes nothing", *[(await turn(session))[0] for _ in names])
    _, digest, sandbox, _ = await turn(session, "hash")
    undone = [(await turn(session, "fail", it))[0] + (await turn(session))[0] for it in names[:20]]
    report("an edit that fails, and the next call", *undone)
    cluster.kill(sandbox.replace("box", "instances"))
    took_s, *_, restore_s = await turn(session)
    report("a call after its sandbox is killed", took_s)
    report("  the restore in it", restore_s)
    report("  the next edit", (await turn(session, "edit", names[0] + ".new"))[0])
    await turn(session, "remove", names[0] + ".new")
    assert (await turn(session, "hash"))[1] == digest
    await asyncio.gather(session.delete(), bare.delete())
    cluster.start()
    await cluster.wait_ready()


def through_peers(folder, names):
    def timed(script):
        began = time.perf_counter()
        subprocess.run(script, shell=True, check=True, cwd=folder)
        return time.perf_counter() - began

    def edit(name):
        do(folder, "edit", name)
        return timed(commit)

    options = "user.name=a user.email=a@b core.untrackedCache=true gc.auto=0 maintenance.auto=false"
    git = f"git --git-dir=git --work-tree=tree -c {' -c '.join(options.split())}"
    commit = f"{git} add -A && {git} commit -qm a"
    report("git: the first commit, not synced", timed(f"{git} init -q && {commit}"))
    report("git: commit an edit, not synced", *map(edit, names[:20]))
    report("tar and zstd: save, as after each edit", timed("tar -c tree | zstd -1 > z; sync z"))
    shutil.rmtree(folder / "tree")
    report("git: restore", timed(f"mkdir tree && {git} checkout -qf"))
    shutil.rmtree(folder / "tree")
    report("tar and zstd: restore", timed("zstd -dc z | tar -x"))
    timed("rm -r git z; sync")


async def main(sizes, peers):
    with tempfile.TemporaryDirectory() as name:
        base = ClusterConfig(app=__file__, data=f"{name}/data", directories=name, shards=12)
        boxes = [[InstanceConfig(name=f"box-{number}")] for number in range(2)]
        config = plan(base, boxes, hosts=2, globals=1)
        async with LocalCluster(config) as cluster, stoker.AsyncClient(cluster.urls) as client:
            for files, megabytes in (map(int, size.split(":")) for size in sizes):
                print(f"{files:,} files, {megabytes:,} MB; load {os.getloadavg()[0]:.0f}")
                rng, tree = Random(0), Path(name, "tree")
                names = [name_of(int(files * rng.random() ** 3)) for _ in range(EDITS)]
                await asyncio.to_thread(generate, tree, files, megabytes * 1e6)
                if peers:
                    await asyncio.to_thread(through_peers, tree.parent, names)
                await through_stoker(cluster, client, tree, names)


if __name__ == "__main__":
    chosen = [word for word in sys.argv[1:] if word != "--peers"]
    asyncio.run(main(chosen or ["20:1", "400:4", "7000:72", "50000:1000"], "--peers" in sys.argv))
