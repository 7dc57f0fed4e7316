"""Sessions and values of real size on real processes, with the standard library's source as text.

python benchmarks/real_size.py large-call
python benchmarks/real_size.py flood --size 30000
python benchmarks/real_size.py sessions --count 2000
python benchmarks/real_size.py lost-member

Each session of 2 MB takes about 0.5 MB of disk on each member. Every answer is checked.
"""

import asyncio
import contextlib
import itertools
import shutil
import signal
import tempfile
import time
from random import Random
from zlib import crc32

import click
import psutil

import stoker
from stoker.cluster.configuration.layout import plan
from stoker.cluster.machine.local import LocalCluster
from stoker.config import ClusterConfig, InstanceConfig, TenantConfig
from stoker.ledger.etcd import EtcdLedger
from stoker.ledger.interface import Range
from stoker.standins.source import source

app = stoker.App("real-size")
MB = 1_000_000
SESSION_BYTES, LARGE_BYTES = 2 * MB, 15_900_000
"""With its escapes, the large text is just under the limit of 16 MiB."""


@app.tool(shared=True)
async def read(seed: int, size: int, seconds: float = 0.0) -> str:
    await asyncio.sleep(seconds)
    return source(seed, size) if size else ""


@app.agent
async def coder() -> None:
    """Each turn reads some files, and answers with a checksum of all that it has ever read."""
    chat, checksum = app.model("model").chat(), 0
    while True:
        for file in await stoker.receive(list[tuple[int, int, float]]):
            chat.add(text := await read(*file))
            checksum = crc32(text.encode(), checksum)
        stoker.emit(checksum)


@app.agent
async def hoarder(size: int) -> None:
    for seed in range(200 * MB // size):
        await read(seed, size)


def checksum_of(files):
    return crc32("".join(source(seed, size) for seed, size, _ in files).encode())


def files_of(number):
    """Most are small, and two thirds of the bytes are in those of over 32 KB."""
    rng, files, left = Random(number), [], SESSION_BYTES
    while left:
        size = min(left, 100 + int(rng.lognormvariate(9.8, 1.0)))
        files.append((rng.getrandbits(32), size, 0.0))
        left -= size
    return files


async def turn(session, files, expected):
    began = time.perf_counter()
    await session.send(files)
    assert (await session.next_event()).value == expected
    return time.perf_counter() - began


def spread(seconds):
    ms = sorted(1000 * each for each in seconds)
    p50, p99 = ms[len(ms) // 2], ms[len(ms) * 99 // 100]
    return f"p50 {p50:.0f}, p99 {p99:.0f}, max {ms[-1]:.0f} ms of {len(ms)}"


@contextlib.asynccontextmanager
async def running(hosts=2, members=3, blob_quota_bytes=0):
    with tempfile.TemporaryDirectory() as data:
        tenants = {name: TenantConfig() for name in ("heavy", "light")}
        base = ClusterConfig(app=__file__, data=data, tenants=tenants)
        boxes = [[InstanceConfig(name=f"box-{n}", slots=1000)] for n in range(2)]
        config = plan(base, boxes, hosts=hosts, globals=1, members=members)
        config.ledgers[0].blob_quota_bytes = blob_quota_bytes
        async with (
            LocalCluster(config) as cluster,
            stoker.AsyncClient(cluster.urls, tenant="heavy") as client,
        ):
            yield cluster, client
            cluster.check()


@contextlib.asynccontextmanager
async def neighbours(client, name, steps):
    """Another tenant takes short turns, of steps of 20 ms, during the block."""
    files, took, going = [(0, 0, 0.02)] * steps, [], True

    async def talk(session):
        while going:
            took.append(await turn(session, files, 0))

    sessions = [await client.open("coder", tenant="light") for _ in range(4)]
    for session in sessions * 3:
        await turn(session, files, 0)
    async with asyncio.TaskGroup() as group:
        for session in sessions:
            group.create_task(talk(session))
        yield
        going = False
    print(f"neighbours' turns {name}: {spread(took)}", flush=True)


async def large_call(size):
    async def call(seed):
        session = await client.open("coder")
        took_s = await turn(session, [(seed, size, 0.0)], expected[seed])
        await asyncio.sleep(0.3)
        await session.delete()
        return took_s

    expected = [checksum_of([(seed, size, 0.0)]) for seed in range(26)]
    async with running() as (_, client):
        for seed in range(6):  # Each worker reads the library once.
            await call(seed)
        async with neighbours(client, "alone", 1):
            await asyncio.sleep(10)
        async with neighbours(client, "beside it", 1):
            took = [await call(seed) for seed in range(6, 26)]
        print(f"a turn with a result of {size:,} bytes: {spread(took)}")


async def flood(size, quota):
    async with running(blob_quota_bytes=quota) as (_, client):
        async with neighbours(client, "alone", 3):
            await asyncio.sleep(10)
        async with neighbours(client, "beside it", 3):
            began = time.perf_counter()
            hoarders = [await client.open("hoarder", {"size": size}) for _ in range(12)]
            while not any([(await each.status()).error for each in hoarders]):  # noqa: ASYNC110
                await asyncio.sleep(1)
            print(f"the tenant was paused after {time.perf_counter() - began:.0f} s")
            await asyncio.sleep(10)
        await client.open("coder", tenant="light", wait=False)
        print(*{text.partition(". ")[0] for text in (await client.overview()).warnings}, sep="\n")


async def report(cluster, count):
    ledger = EtcdLedger(cluster.config.ledgers[0], None)
    try:
        etcd = max(member.used_bytes for member in (await ledger.health()).members)
        (rows,), blobs = await ledger.read([Range.prefix(b"row/")]), await ledger.blobs.space()
    finally:
        await ledger.close()
    hosts = [node.name for node in cluster.config.nodes if node.role == "host"]
    memory = sum(psutil.Process(pid).memory_info().rss for pid in cluster.pids(*hosts))
    member = map(psutil.Process, cluster.pids(cluster.members[0]))
    print(
        f"{count:6,} sessions: etcd {etcd / MB:4.0f} MB, of which rows "
        f"{sum(len(key + value) for key, value in rows) / MB:5.1f}; blobs "
        f"{blobs.used_bytes / MB:6.0f} MB; a member has written "
        f"{sum(each.io_counters().write_bytes for each in member) / MB:6.0f} MB; "
        f"hosts' memory {memory / MB:5.0f} MB; at {time.strftime('%X')}",
        flush=True,
    )


async def sessions(count, hosts, members):
    async def fill(numbers):
        for number in numbers:
            session, files = await client.open("coder"), files_of(number)
            made.append((session, checksum_of(files)))
            await turn(session, files, made[-1][1])

    async def wake(number):
        await asyncio.sleep(number / 5)
        return await turn(chosen[number][0], [], chosen[number][1])

    async def count_evicted():
        stats = await client.stats()
        return sum(host.counters.get("sessions_evicted", 0) for host in stats.hosts)

    made = []
    async with running(hosts, members) as (cluster, client):
        for tenth in range(10):
            numbers = iter(range(len(made), count * (tenth + 1) // 10))
            await asyncio.gather(*(fill(numbers) for _ in range(40 * hosts)))
            await report(cluster, len(made))
        while await count_evicted() < count:  # noqa: ASYNC110
            await asyncio.sleep(2)
        await report(cluster, count)
        chosen = Random(0).sample(made, min(count, 200))
        took = await asyncio.gather(*map(wake, range(len(chosen))))
        print(f"waking one, to its answer: {spread(took)}")


async def lose(cluster, how, member):
    if how == "frozen":
        cluster.signal(member, signal.SIGSTOP)
    elif how != "sound":
        cluster.kill(member)
    if how == "wiped":
        await asyncio.to_thread(shutil.rmtree, f"{cluster.config.data}/{member}")
    await asyncio.sleep(10)
    cluster.start(member)
    cluster.signal(member, signal.SIGCONT)
    await cluster.wait_ready()
    await asyncio.sleep(10)


async def lost_member(rate):
    """`rate` sessions of 2 MB are stored each second, a file in each turn."""

    async def fill(number):
        session, checksum = await client.open("coder"), 0
        for file in files_of(number):
            checksum = crc32(source(*file[:2]).encode(), checksum)
            took.append(await turn(session, [file], checksum))
        made.append((session, checksum))

    async def arrive():
        for number in itertools.count():
            group.create_task(fill(number))
            await asyncio.sleep(1 / rate)

    made, took = [], []
    async with running() as (cluster, client):
        async with asyncio.TaskGroup() as group:
            arriving = group.create_task(arrive())
            await asyncio.sleep(10)
            faults = itertools.product(("killed", "frozen", "wiped"), ("follower", "leader"))
            for how, role in [("sound", "leader"), *faults]:
                leader, took[:] = await cluster.ledger_leader(), []
                member = next(m for m in cluster.members if (m == leader) == (role == "leader"))
                async with neighbours(client, f"with a {role} {how}", 1):
                    await lose(cluster, how, member)
                print(f"    turns that store a file: {spread(took)}", flush=True)
            arriving.cancel()
        for name in cluster.nodes:
            cluster.kill(name)
        cluster.start()
        await cluster.wait_ready()
        for session, checksum in made:
            await turn(session, [], checksum)
        print(f"after every node was killed, all {len(made)} chats were read again")


@click.command(help=__doc__)
@click.argument("case", type=click.Choice(["large-call", "flood", "sessions", "lost-member"]))
@click.option("--size", default=LARGE_BYTES, help="Of each result, in `large-call` and `flood`.")
@click.option("--quota", default=400 * MB, help="Of the blobs, in `flood`.")
@click.option("--count", default=500)
@click.option("--rate", default=2.0, help="Of new sessions a second, in `lost-member`.")
@click.option("--hosts", default=2)
@click.option("--members", default=3)
def main(case, size, quota, count, rate, hosts, members):
    if case == "sessions":
        asyncio.run(sessions(count, hosts, members))
    elif case == "lost-member":
        asyncio.run(lost_member(rate))
    else:
        asyncio.run(flood(size, quota) if case == "flood" else large_call(size))


if __name__ == "__main__":
    main()
