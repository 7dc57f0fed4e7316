"""The blob store on three local members, beside what the disk and the loopback alone can do.

python benchmarks/blob_store.py [--tls] [sizes] [written] [faults] [crowd] [files] [copy] [links]
"""

import asyncio
import os
import shutil
import signal
import socket
import sys
import tempfile
import threading
import time
from collections import Counter
from contextlib import contextmanager
from functools import partial
from itertools import chain, count
from multiprocessing import get_context
from random import Random

import psutil
import uvloop

from stoker.blobs.interface import BlobsUnavailable
from stoker.blobs.messages import Delete, DescribeBlobs, PutBlob
from stoker.blobs.names import body_of, name_blob, name_link
from stoker.blobs.wire import RemoteMember
from stoker.cluster.configuration import credentials
from stoker.cluster.configuration.layout import plan
from stoker.cluster.machine.local import LocalCluster
from stoker.config import ClusterConfig
from stoker.ledger.etcd import EtcdLedger
from stoker.ledger.member_blobs import remote_members

SERIALS, RNG, NOISE = count(), Random(1), os.urandom(32 << 20)
VICTIM = "ledger-0-2"


def blob(size):
    data = NOISE[(start := RNG.randrange(16 << 20)) : start + size]
    return {name_blob(RNG.randrange(12), str(next(SERIALS)), data): data}


def uneven_size():
    """A median of 20 KB, a mean of 60 KB, and a few of megabytes."""
    return min(int(RNG.lognormvariate(9.9, 1.5)), 16 << 20)


def spread(times):
    ms = sorted(1000 * each for each in times)
    return f"p50 {ms[len(ms) // 2]:.1f}, p99 {ms[len(ms) * 99 // 100]:.1f}, max {ms[-1]:.1f} ms"


async def timed(times, call):
    began = time.perf_counter()
    result = await call
    times.append(time.perf_counter() - began)
    return result


def write_synced(path, data):
    with path.open("wb", buffering=0) as file:
        file.write(data)
        os.fsync(file.fileno())
    os.fsync(folder := os.open(path.parent, os.O_RDONLY))
    os.close(folder)


def loopback_s(data):
    with (
        socket.create_server(("127.0.0.1", 0)) as server,
        socket.create_connection(server.getsockname()) as sender,
        server.accept()[0] as receiver,
    ):
        began = time.perf_counter()
        threading.Thread(target=sender.sendall, args=(data,)).start()
        receiver.recv(len(data), socket.MSG_WAITALL)
        return time.perf_counter() - began


def blob_server(cluster):
    processes = map(psutil.Process, cluster.pids("ledger-0-0"))
    return next(each for each in processes if "blob_process" in " ".join(each.cmdline()))


async def sizes(cluster, store):
    async def watch_loop():
        while True:
            began = time.thread_time()
            await asyncio.sleep(0.001)
            stalls.append(time.thread_time() - began)

    for size, repeats in ((16_000, 200), (600_000, 100), (16 << 20, 15)):
        puts, gets, disk, wire, stalls, cpu_s = [], [], [], [], [], [0.0, 0.0]
        server_s = sum(blob_server(cluster).cpu_times()[:2])
        for _ in range(repeats):
            ((name, data),) = blob(size).items()
            paths = [cluster.data / f"plain-{next(SERIALS)}" for _ in range(3)]
            copies = (asyncio.to_thread(write_synced, path, data) for path in paths)
            await timed(disk, asyncio.gather(*copies))
            wire.append(loopback_s(data))
            watching, began = asyncio.create_task(watch_loop()), time.process_time()
            await timed(puts, store.put({name: data}))
            await asyncio.sleep(puts[-1])  # For the third copy.
            cpu_s[0] += (between := time.process_time()) - began
            found = await timed(gets, store.get([name]))
            cpu_s[1] += time.process_time() - between
            await asyncio.sleep(0.002)
            watching.cancel()
            assert found == [data]
        server_s = sum(blob_server(cluster).cpu_times()[:2]) - server_s
        put_ms, get_ms, server_ms = (1000 * each / repeats for each in (*cpu_s, server_s))
        print(
            f"{size:,} bytes\n  put {spread(puts)}; three plain synced files {spread(disk)}\n"
            f"  get {spread(gets)}; a plain socket {spread(wire)}\n"
            f"  CPU: put {put_ms:.2f}, get {get_ms:.2f}, one member {server_ms:.2f} ms; "
            f"the client's longest turn {1000 * max(stalls):.1f} ms"
        )


async def written(cluster, store):
    """As the kernel charges them to the process, which leaves out the file system's journal."""
    for label, size in (("2 KB", lambda: 2000), ("8 KB", lambda: 8200), ("uneven", uneven_size)):
        for at_once in (1, 32):
            before, total, began = blob_server(cluster).io_counters().write_bytes, 0, time.time()
            for _ in range(640 // at_once):
                blobs = {k: v for _ in range(at_once) for k, v in blob(size()).items()}
                total += sum(map(len, blobs.values()))
                await store.put(blobs)
            rate = 640 / (time.time() - began)
            await store.await_copies()
            ratio = (blob_server(cluster).io_counters().write_bytes - before) / total
            print(f"{label}, {at_once} to a call: writes {ratio:.2f} times; {rate:.0f} blobs/s")


async def copy(cluster, store):
    """The faults, with five times the blobs, beside one process that copies them and syncs once."""
    await faults(cluster, store, 300)
    began = time.time()
    shutil.copytree(cluster.data / "lost" / "blobs", cluster.data / "plain")
    os.sync()
    print(f"a plain copy of what it had lost: {time.time() - began:.1f} s")


async def faults(cluster, store, hundreds=60):
    """150 writes and 150 reads a second, which do not wait for each other."""
    names, puts, gets = [], [], []

    async def use():
        await timed(puts, store.put(new := blob(uneven_size())))
        names.extend(new)
        await timed(gets, store.get([RNG.choice(names)]))

    async def load():
        while True:
            tasks.create_task(use())
            await asyncio.sleep(RNG.expovariate(150))

    async def phase(label, until):
        began = time.time()
        await until
        print(f"{label}, {time.time() - began:.1f} s: put {spread(puts)}; get {spread(gets)}")
        del puts[:], gets[:]

    async def caught_up():
        while not ((state := (await store.members())[VICTIM]) and state.caught_up):  # noqa: ASYNC110
            await asyncio.sleep(0.1)
        print(f"it copied {state.copied:,} blobs, and holds {state.used_bytes / 1e6:.0f} MB")

    for _ in range(hundreds):
        await store.put(new := {k: v for _ in range(100) for k, v in blob(uneven_size()).items()})
        names.extend(new)
    async with asyncio.TaskGroup() as tasks:
        loading = tasks.create_task(load())
        await phase("no fault", asyncio.sleep(5))
        cluster.signal(VICTIM, signal.SIGSTOP)
        await phase("one frozen", asyncio.sleep(7))
        cluster.kill(VICTIM)
        await phase("one lost", asyncio.sleep(5))
        shutil.move(cluster.data / VICTIM, cluster.data / "lost")
        cluster.start(VICTIM)
        await phase("back empty", caught_up())
        loading.cancel()


def put_files(config, seconds, deletes):
    """One busy host's writes of 20 KB to the first member. It may delete as many as it writes."""

    async def run():
        until, times, names = time.time() + seconds, [], []
        member = min(remote_members(config.ledgers[0], config.tls), key=lambda it: it.name)
        incarnation = (await member.call(DescribeBlobs())).state.incarnation

        async def keep_putting():
            while time.time() < until:
                data = NOISE[:20_000]
                name = name_blob(RNG.randrange(4096), f"{os.getpid()}.{next(SERIALS)}", data)
                assert not (await timed(times, member.call(PutBlob(blobs={name: data})))).error
                names.append(name)
                if deletes and len(names) % 50 == 0:
                    await member.call(Delete(names[-50:], incarnation))

        await asyncio.gather(*(keep_putting() for _ in range(16)))
        return times

    return uvloop.run(run())


def write_plain_files(folder, seconds):
    until = time.time() + seconds
    for done in count():
        if time.time() > until:
            return done
        write_synced(folder / str(done % 4096) / f"{os.getpid()}.{done}", NOISE[:20_000])


async def files(cluster, store):
    """One member alone, beside eight processes that write and sync plain files."""
    for name in cluster.members[1:]:
        cluster.signal(name, signal.SIGSTOP)  # or they would copy from it
    for shard in range(4096):
        (cluster.data / "plain" / str(shard)).mkdir(parents=True)
    with get_context("spawn").Pool(8) as pool:
        pool.starmap(put_files, [(cluster.config, 6, False)] * 8)  # It makes the folders.
        for deletes in False, True:
            times = [*chain(*pool.starmap(put_files, [(cluster.config, 6, deletes)] * 8))]
            print(f"{len(times) / 6:.0f} files/s{' with deletions' * deletes}: {spread(times)}")
        plain = sum(pool.starmap(write_plain_files, [(cluster.data / "plain", 6)] * 8))
        print(f"{plain / 6:.0f} plain files/s")
    for name in cluster.members[1:]:
        cluster.signal(name, signal.SIGCONT)


async def links(cluster, store):
    """Forks of a layer of 20 MB in five blobs, and a member that loses them all."""
    parts = [NOISE[n : n + 4_000_000] for n in range(5)]
    origin = {name_blob(0, f"d0.1.1.{n}", part): part for n, part in enumerate(parts)}
    await store.put(origin)
    await store.await_copies()
    times = []
    for fork in range(1000):
        names = [name_link(fork % 64, str(fork), 1, 0, body_of(name)) for name in origin]
        await timed(times, store.link(names))
    await store.delete([*origin])
    cluster.kill(VICTIM)
    shutil.rmtree(folder := cluster.data / VICTIM / "blobs")
    began = time.time()
    cluster.start(VICTIM)
    while not ((state := (await store.members())[VICTIM]) and state.caught_up):  # noqa: ASYNC110
        await asyncio.sleep(0.1)
    sizes = {each.st_ino: each.st_size for each in map(os.stat, folder.glob("*/*"))}
    print(f"a fork: {spread(times)}; back in {time.time() - began:.1f} s")
    print(f"{state.blobs} names in {len(sizes)} files of {sum(sizes.values()) / 1e6:.0f} MB")
    assert await store.get(names) == parts


def compute(seconds):
    until = time.thread_time() + seconds
    while time.thread_time() < until:
        pass


@contextmanager
def quarter_of_a_core():
    os.sched_setaffinity(0, [max(cores := os.sched_getaffinity(0))])
    rivals = [get_context("spawn").Process(target=compute, args=(100,)) for _ in range(3)]
    for rival in rivals:
        rival.start()
    try:
        yield
    finally:
        for rival in rivals:
            rival.kill()
        os.sched_setaffinity(0, cores)


def count_calls(counts, method):
    original = getattr(RemoteMember, method)

    def counted(*arguments):
        counts[method] += 1
        return original(*arguments)

    setattr(RemoteMember, method, counted)


async def crowd(cluster, store, sessions=1700, limit_s=40):
    """Every session calls at once, and again if it fails, as when a host loads them all. Other
    work takes `busy_s` of each turn of the client's loop."""
    counts = Counter()
    count_calls(counts, "_connect")
    count_calls(counts, "_exchange")

    async def other_work(busy_s):
        while busy_s:
            compute(busy_s)
            await asyncio.sleep(0)

    async def get(one):
        assert await store.get([*one]) == [*one.values()]

    async def session(call):
        while True:
            try:
                await call()
                return counts.update(["done"])
            except BlobsUnavailable:
                counts["failed"] += 1
                await asyncio.sleep(0.1)

    async def phase(label, call, busy_s):
        counts.clear()
        working, began = asyncio.create_task(other_work(busy_s)), time.monotonic()
        calls = [asyncio.create_task(session(partial(call, one))) for one in blobs]
        await asyncio.wait(calls, timeout=limit_s)
        print(
            f"{label}, turns of {1000 * busy_s:.0f} ms: {counts['done']} done in "
            f"{time.monotonic() - began:.1f} s; {counts['failed']} failures, "
            f"{counts['_exchange']} requests, {counts['_connect']} new connections",
            flush=True,
        )
        for task in (working, *calls):
            task.cancel()
        await asyncio.sleep(1)

    blobs = [blob(uneven_size()) for _ in range(sessions)]
    await store.put({name: data for one in blobs for name, data in one.items()})
    for busy_s in (0, 0.02, 0.06):
        await phase("get", get, busy_s)
    for busy_s in (0, 0.02):
        await phase("put", store.put, busy_s)
    with quarter_of_a_core():
        await phase("get on a quarter of a core", get, 0)
        await phase("put on a quarter of a core", store.put, 0)
    cluster.signal(first := store._members[0].name, signal.SIGSTOP)
    await phase("get, the first member frozen", get, 0)
    cluster.signal(first, signal.SIGCONT)
    cluster.kill(store._members[0].name)
    await phase("get, the first member lost", get, 0)


async def main(words):
    for part in (sizes, written, faults, crowd, files, copy, links):
        if part.__name__ in words or words <= {"--tls"}:
            with tempfile.TemporaryDirectory() as folder:
                config = plan(ClusterConfig(app="unused", data=folder))
                if "--tls" in words:
                    credentials.secure(config)
                cluster, ledger = LocalCluster(config), EtcdLedger(config.ledgers[0], config.tls)
                try:
                    cluster.start(*cluster.members)
                    await cluster.wait_ready()
                    await ledger.blobs.space()
                    await part(cluster, ledger.blobs)
                finally:
                    await ledger.close()
                    await cluster.stop()


if __name__ == "__main__":
    uvloop.run(main(set(sys.argv[1:])))
