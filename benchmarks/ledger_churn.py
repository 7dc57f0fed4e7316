"""Commit latency and cost on a large ledger whose contents turn over, as under `peak`.

    python benchmarks/ledger_churn.py --seconds 60

Four hosts commit on one beat, each adding to the logs of `--keys` of its shards. Every `--trim`
seconds a shard copies `--fold` of its log into chunks, which die after about `--life` seconds, and
deletes the log that is older than `--keep` seconds. The ledger is filled at full speed first.
"""

import argparse
import asyncio
import os
import statistics
import tempfile
import time
from collections import Counter, deque
from functools import partial
from heapq import heappop, heappush
from random import Random

import aiohttp
import psutil
import uvloop
from prometheus_client.parser import text_string_to_metric_families

from stoker.cluster.configuration.layout import plan
from stoker.cluster.machine.local import LocalCluster
from stoker.config import ClusterConfig
from stoker.ledger.etcd import EtcdLedger
from stoker.ledger.interface import Guard, Put, Range, Write
from stoker.ledger.memory import MemoryLedger
from stoker.ledger.retry import with_retries

HOSTS, TRIM_KEYS, BACKGROUND_WRITE_BYTES = 4, 200, 64_000
TEXT = os.urandom(100_000)
TIMERS = {
    "log sync": "etcd_disk_wal_fsync_duration_seconds",
    "file sync": "etcd_disk_backend_commit_duration_seconds",
}

Txn = tuple[list[Guard], list[Write]]


class Shard:
    """Time is counted in beats."""

    def __init__(self, number: int, args: argparse.Namespace) -> None:
        self._number, self._args, self._rng = number, args, Random(number)
        self._log: deque[tuple[int, int]] = deque()
        self._chunks: list[tuple[int, bytes]] = []
        self._trim_at = self._beats(args.trim * self._rng.random())
        self.background_writes: deque[tuple[int, list[Write]]] = deque()

    def _beats(self, seconds: float) -> int:
        return round(seconds / self._args.beat)

    def _value(self, mean: float) -> bytes:
        return TEXT[: int(self._rng.expovariate(1 / mean))]

    def _key(self, beat: int) -> bytes:
        return b"log/%04d/%016x" % (self._number, beat)

    def commit(self, beat: int, beats: int) -> Txn:
        """Appends what gathers in so many beats, and does some background writes."""
        args, head = self._args, b"head/%04d" % self._number
        guards, writes, size = [Guard(head + b"/absent", None)], [], 0
        if beats:
            value = self._value(beats * args.mb_s * 1e6 * args.beat / HOSTS / args.keys)
            self._log.append((beat, len(value)))
            writes.append(Put(self._key(beat), value))
        if beat >= self._trim_at:
            self._trim_at += self._beats(args.trim * self._rng.uniform(0.5, 1.5))
            self._compact_and_trim(beat)
        while self.background_writes and size < BACKGROUND_WRITE_BYTES and len(writes) < 12:
            more, background_write = self.background_writes.popleft()
            size, writes = size + more, writes + background_write
        return guards, [*writes, Put(head, b"%d" % beat)] if size else writes

    def _compact_and_trim(self, beat: int) -> None:
        args, old = self._args, []
        while self._log and self._log[0][0] < beat - self._beats(args.keep):
            old.append(self._log.popleft())
        for session in range(round(args.fold * sum(size for _, size in old) / args.chunk)):
            key, value = (
                b"chunk/%04d/%d/%x" % (self._number, session, beat),
                self._value(args.chunk),
            )
            writes = [Put(key, value), Put(b"row/%04d/%d" % (self._number, session), bytes(100))]
            if self._chunks and self._chunks[0][0] < beat:
                writes.append(Range.key(heappop(self._chunks)[1]))
            heappush(
                self._chunks, (beat + self._beats(args.life * self._rng.uniform(0.2, 1.8)), key)
            )
            self.background_writes.append((len(value) + 100, writes))
        for at in range(0, len(old), TRIM_KEYS):
            first, last = old[at][0], old[at : at + TRIM_KEYS][-1][0]
            self.background_writes.append(
                (BACKGROUND_WRITE_BYTES, [Range(self._key(first), self._key(last + 1))])
            )


class Host:
    def __init__(self, number: int, ledger: EtcdLedger, args: argparse.Namespace) -> None:
        self._ledger, self._args, self._rng = ledger, args, Random(number)
        self._shards = [Shard(number * args.shards + n, args) for n in range(args.shards)]
        self._beat = 0

    def _next(self, beats: int) -> Txn:
        self._beat += beats
        chosen = self._rng.sample(self._shards, self._args.keys)
        busy = [shard for shard in self._shards if shard.background_writes][:3]
        parts = [s.commit(self._beat, beats * (s in chosen)) for s in dict.fromkeys(chosen + busy)]
        return [g for part in parts for g in part[0]], [w for part in parts for w in part[1]]

    async def fill(self, seconds: float) -> None:
        """Write, in order, what would be left after so long."""
        model, order = MemoryLedger(), list[bytes]()
        while self._beat * self._args.beat < seconds:
            writes = self._next(1)[1]
            await model.txn([], writes)
            order += (write[0] for write in writes)
        (found,) = await model.read([Range(b"\0", b"\xff")])
        left = dict(found)
        puts = [Put(key, left.pop(key)) for key in order if key in left]
        for at in range(0, len(puts), 9):
            await with_retries(partial(self._ledger.txn, [], puts[at : at + 9]))

    async def play(self, seconds: float) -> list[float]:
        """The latency of every beat. One that a slow commit overran joins the next commit."""
        beat_s, took = self._args.beat, []
        done = int(time.monotonic() / beat_s)
        while len(took) * beat_s < seconds:
            beats = int(time.monotonic() / beat_s) + 1 - done
            txn = self._next(min(beats, 10))
            await asyncio.sleep((done + beats) * beat_s - time.monotonic())
            await with_retries(partial(self._ledger.txn, *txn))
            took += (time.monotonic() - (done + n + 1) * beat_s for n in range(beats))
            done += beats
        return took


async def counters(cluster: LocalCluster) -> Counter[str]:
    """Sums over the three members, with their supervisors."""
    total = Counter[str]()
    for process in map(psutil.Process, cluster.pids()):
        cpu, memory = process.cpu_times(), process.memory_info()
        total.update(user=cpu.user, system=cpu.system, disk=process.io_counters().write_bytes)
        total.update(read=process.io_counters().read_bytes)
        total.update(anonymous=memory.rss - memory.shared, mapped=memory.shared)
    async with aiohttp.ClientSession() as http:
        for member in cluster.config.ledgers[0].members:
            async with http.get(f"http://{member.client}/metrics") as response:
                for family in text_string_to_metric_families(await response.text()):
                    for sample in family.samples:
                        total[sample.name] += sample.value
    return total


async def measure(cluster: LocalCluster, ledger: EtcdLedger, args: argparse.Namespace) -> None:
    hosts = [Host(number, ledger, args) for number in range(HOSTS)]
    age_s = args.trim + args.keep + (args.life if args.fold else 0)
    await asyncio.gather(*(host.fill(age_s) for host in hosts))
    await asyncio.gather(*(host.play(args.settle) for host in hosts))
    before = await counters(cluster)
    played = await asyncio.gather(*(host.play(args.seconds) for host in hosts))
    after = await counters(cluster)
    rate = {name: (after[name] - before[name]) / args.seconds for name in after}
    cuts = statistics.quantiles([1000 * each for took in played for each in took], n=1000)
    print(
        f"p50 {cuts[499]:.1f} p90 {cuts[899]:.1f} p99 {cuts[989]:.1f} p999 {cuts[998]:.0f} ms; "
        f"cores {rate['user']:.2f} user + {rate['system']:.2f} system; "
        f"{rate['disk'] / 1e6:.0f} MB/s to disk; "
        f"GB {after['anonymous'] / 1e9:.2f} anonymous + {after['mapped'] / 1e9:.2f} mapped, "
        f"{after['etcd_mvcc_db_total_size_in_use_in_bytes'] / 1e9:.2f} in use"
    )
    for label, name in TIMERS.items():
        each_ms = 1000 * rate[f"{name}_sum"] / rate[f"{name}_count"]
        print(f"  {label}: {rate[f'{name}_count'] / 3:.0f} a second of {each_ms:.2f} ms", end=";")
    held = rate["etcd_debugging_mvcc_db_compaction_pause_duration_milliseconds_sum"] / 3000
    keys = after["etcd_debugging_mvcc_keys_total"] / 3
    print(f"  compacting {held:.0%};  {keys:.0f} keys;  {rate['read'] / 1e6:.1f} MB/s read")


async def restart(cluster: LocalCluster, ledger: EtcdLedger) -> None:
    for name in cluster.members:
        cluster.kill(name)
    began = time.monotonic()
    cluster.start(*cluster.members)
    await with_retries(partial(ledger.txn, [], []), 300)
    serving_s = time.monotonic() - began
    await cluster.wait_ready()
    print(f"  restarted: serves in {serving_s:.1f} s, whole in {time.monotonic() - began:.1f} s")


async def main(args: argparse.Namespace) -> None:
    with tempfile.TemporaryDirectory() as folder:
        base = ClusterConfig(app="unused", data=folder, shards=HOSTS * args.shards)
        cluster = LocalCluster(plan(base))
        ledger = EtcdLedger(cluster.config.ledgers[0])
        try:
            cluster.start(*cluster.members)
            await cluster.wait_ready()
            await measure(cluster, ledger, args)
            await restart(cluster, ledger)
        finally:
            await ledger.close()
            await cluster.stop()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    defaults = {"mb_s": 6.5, "beat": 0.01, "shards": 3, "keys": 3, "trim": 20, "keep": 150}
    defaults |= {"fold": 0.3, "chunk": 30_000, "life": 120, "settle": 35, "seconds": 60}
    for name, default in defaults.items():
        parser.add_argument(f"--{name.replace('_', '-')}", type=type(default), default=default)
    uvloop.run(main(parser.parse_args()))
