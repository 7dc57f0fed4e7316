"""A cell's log on three real members, as keys or in frames, while one member has a bad time.

    python benchmarks/log_load.py keys --faults away starved
    python benchmarks/log_load.py frames --faults away starved empty --scale 0.5

The members are real supervisors, and the writers are the hosts' own committers, with no sessions.
At `--scale 1` they are a full cell's: 24 hosts and 4,096 shards, with 7,000 records of 3.2 KB a
second, 40,000 rows, and the heartbeats, bindings, bills and trims that go with those. There are no
blobs. A record's latency runs from the tick that should have sent it until it has committed.

`--resting` adds the rows of so many resting sessions to a full cell.

`--memory-gb` imitates a member's memory. What etcd has mapped beyond it is paged out once a second,
and an etcd whose heap does not fit is killed.
"""

import argparse
import asyncio
import ctypes
import gc
import multiprocessing
import os
import re
import shutil
import signal
import tempfile
import time
from collections import Counter, deque
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from functools import partial
from heapq import heapify, heapreplace
from multiprocessing.connection import Connection
from pathlib import Path
from random import Random

import aiohttp
import psutil
import uvloop

from stoker.cluster.configuration.layout import plan
from stoker.cluster.machine.local import LocalCluster
from stoker.config import ClusterConfig, LedgerConfig
from stoker.containment import InternalErrors
from stoker.errors import Unavailable
from stoker.host.shards.frames import trimming
from stoker.host.shards.heads import Heads, batches
from stoker.host.shards.takeover import READ_SHARDS
from stoker.host.storage.committer import Committer
from stoker.host.storage.frame_writer import FrameWriter
from stoker.host.storage.log import BACKGROUND_WRITE_BYTES, SPILL_BYTES, BackgroundWrite, ShardLog
from stoker.host.storage.merging import read_whole
from stoker.host.storage.records import Item, Posted, log_key, log_prefix, row_key
from stoker.host.storage.sources import NO_SOURCES
from stoker.ledger.binary import find_etcd
from stoker.ledger.etcd import EtcdLedger
from stoker.ledger.frame_keys import sources_key
from stoker.ledger.interface import TXN_OPS_MAX, Put, Range, Write
from stoker.ledger.retry import with_retries
from stoker.ledger.supervisor import reports
from stoker.net.commit_tick import CommitTick

HOSTS, SHARDS_A_HOST, RECORDS_A_HOST, BINDINGS_A_HOST = 24, 170, 7000 / 24, 40 / 24
RECORD_BYTES, ROW_BYTES, ROWS_A_SHARD, ROWS_A_PASS = 3200, 1500, 10, 1.65
LEAD_S = 0.003
"""Records come this long before their tick, as a sandbox's do."""
TEXT = os.urandom(SPILL_BYTES)
COMPACTING_MS = "etcd_debugging_mvcc_db_compaction_total_duration_milliseconds_sum"
PROCESS_MADVISE, MADV_PAGEOUT, PAGED_BYTES = 440, 21, 16 << 20

Latencies = list[tuple[float, float]]
"""When each record was due, and how long it took."""


class Host:
    def __init__(self, number: int, config: LedgerConfig, args: argparse.Namespace) -> None:
        self.took: Latencies = []
        self.errors, self._name = InternalErrors(), f"host-{number}"
        self._number, self._args, self._rng = number, args, Random(number)
        self._ledger = ledger = EtcdLedger(config)
        writer = FrameWriter(ledger, self._name, self.errors.counters, {})
        tick = CommitTick(args.tick)
        self._committer = Committer(
            ledger, self.errors, tick, lambda: tick.left_s(time.time()), lambda: None,
            writer if args.log == "frames" else None,
        )  # fmt: skip
        self._logs: list[ShardLog] = []
        self._bills: deque[bytes] = deque()

    async def take_shards(self) -> None:
        mine = range(self._number * SHARDS_A_HOST, (self._number + 1) * SHARDS_A_HOST)
        heads = Heads(self._ledger, mine.stop, mine, lambda moved: None)
        for batch in batches(mine):
            taken = await with_retries(partial(heads.take, dict.fromkeys(batch, ""), self._name))
            self._logs += (ShardLog(*each, self._committer.wake) for each in taken.items())
        for log in self._logs:
            log.sources, log.on_items = NO_SOURCES, self._on_committed
            rows = [self._row(log, n) for n in range(ROWS_A_SHARD)]
            resting = range(round(self._args.resting / (HOSTS * SHARDS_A_HOST)))
            rows += (Put(row_key(log.shard, f"resting-{n:020d}"), TEXT[:300]) for n in resting)
            for start in range(0, len(rows), TXN_OPS_MAX):
                await with_retries(partial(self._ledger.txn, [], rows[start : start + TXN_OPS_MAX]))

    def _row(self, log: ShardLog, number: int) -> Put:
        return Put(row_key(log.shard, f"session-{number:020d}"), TEXT[:ROW_BYTES])

    def _on_committed(self, items: list[Item], _: list[int]) -> None:
        now = time.time()
        self.took += ((float(due), now - float(due)) for due, _ in items)

    async def play(self) -> None:
        await asyncio.gather(self._committer.run(), self._beat(), self._write())

    async def _beat(self) -> None:
        beat, reads = Put(b"beat/" + self._name.encode(), TEXT[:150]), [b"beat/", b"owners/"]
        while True:
            await asyncio.sleep(0.2 * self._rng.uniform(0.98, 1.02))
            with suppress(Unavailable):
                await self._ledger.txn([], [beat], [*map(Range.prefix, reads)])

    async def _write(self) -> None:
        rng, tick_s = self._rng, self._args.tick
        due = arrival = bound = time.time() // tick_s * tick_s
        passes = [(due + rng.uniform(30, 60) * rng.random(), n) for n in range(len(self._logs))]
        heapify(passes)
        while True:
            due += tick_s
            await asyncio.sleep(due - LEAD_S - time.time())
            while arrival < due:
                arrival += rng.expovariate(RECORDS_A_HOST)
                size = min(SPILL_BYTES, int(rng.expovariate(1 / RECORD_BYTES)))
                value = rng.randbytes(size)
                rng.choice(self._logs).append((repr(due), Posted("", value)), max(size, 200))
            if bound < due:
                bound += rng.expovariate(BINDINGS_A_HOST)
                put = Put(b"binding/%d/%d" % (self._number, rng.randrange(300)), TEXT[:150])
                rng.choice(self._logs).add_background_write(BackgroundWrite([put], 150))
            while passes[0][0] < due:
                self._compact(self._logs[heapreplace(passes, self._next_pass(passes, due))[1]])

    def _next_pass(self, passes: list[tuple[float, int]], now: float) -> tuple[float, int]:
        return now + self._rng.uniform(30, 60), passes[0][1]

    def _compact(self, log: ShardLog) -> None:
        """A pass's rows, its bill and its trim."""
        rows = self._rng.sample(range(ROWS_A_SHARD), int(ROWS_A_PASS + self._rng.random()))
        self._bills.append(b"bill/%04d/%016x" % (log.shard, log.applied))
        writes: list[Write] = [*(self._row(log, n) for n in rows), Put(self._bills[-1], TEXT[:200])]
        writes += [Range.key(self._bills.popleft())] if len(self._bills) > 20 else []
        log.add_background_write(BackgroundWrite(writes, ROW_BYTES * len(rows) + 200))
        keys = Range(log_prefix(log.shard), log_key(log.shard, log.applied + 1))
        trims = [BackgroundWrite([keys], BACKGROUND_WRITE_BYTES)]
        assert log.sources is not None
        for trim in trimming(trims, log.sources, log.applied) if log.sources.spans else trims:
            log.add_background_write(trim)


def write(numbers: range, config: LedgerConfig, args: argparse.Namespace, pipe: Connection) -> None:
    """A process of writers. Each time that it is asked, it reports what is new."""

    async def run() -> None:
        hosts = [Host(number, config, args) for number in numbers]
        for host in hosts:
            await host.take_shards()
        gc.disable()
        playing = asyncio.gather(*(host.play() for host in hosts))
        while not playing.done():
            await asyncio.to_thread(pipe.recv)
            counters = sum((host.errors.counters for host in hosts), Counter[str]())
            pipe.send(([each for host in hosts for each in host.took], counters))
            for host in hosts:
                host.took = []
                host.errors.counters.clear()
        await playing

    uvloop.run(run())


def starve(pid: int, cores: float) -> None:
    """Stop a process whenever it has had more than its share."""
    clock, credit_s = (~pid << 3) | 2, 0.0  # The clock of that process's CPU time.
    with suppress(OSError):
        used_s, then = time.clock_gettime(clock), time.monotonic()
        while True:
            os.kill(pid, signal.SIGCONT if credit_s > 0 else signal.SIGSTOP)
            time.sleep(0.004)
            before_s, used_s, now = used_s, time.clock_gettime(clock), time.monotonic()
            credit_s, then = min(0.005, credit_s + (now - then) * cores - used_s + before_s), now


def page_out(pid: int, size: int, rng: Random) -> None:
    """Take about so many bytes of etcd's file out of memory, from random places."""
    maps = re.search(r"(?m)^(\w+)-(\w+) .* (/\S+/snap/db)$", Path(f"/proc/{pid}/maps").read_text())
    if not maps or not (parts := Path(maps[3]).stat().st_size // PAGED_BYTES):
        return
    pidfd, chosen = (
        os.pidfd_open(pid),
        rng.sample(range(parts), min(parts, size // PAGED_BYTES + 1)),
    )
    for part in chosen:
        span = (ctypes.c_size_t * 2)(int(maps[1], 16) + part * PAGED_BYTES, PAGED_BYTES)
        ctypes.CDLL(None).syscall(PROCESS_MADVISE, pidfd, span, ctypes.c_size_t(1), MADV_PAGEOUT, 0)
    os.close(pidfd)


class Cell:
    def __init__(self, cluster: LocalCluster, args: argparse.Namespace) -> None:
        self._cluster, self._args, self._config = cluster, args, cluster.config.ledgers[0]
        self._ledger = EtcdLedger(self._config, unchecked=True)
        self._pipes: list[Connection] = []
        self._spawn = multiprocessing.get_context("spawn")

    def parts(self, name: str) -> dict[str, psutil.Process]:
        """A member's etcd and its frame server, if they run."""
        found = {}
        for pid in self._cluster.pids(name):
            with suppress(psutil.Error):
                words = (process := psutil.Process(pid)).cmdline()
                if process.name() == "etcd" or any("frame_process" in each for each in words):
                    found["etcd" if process.name() == "etcd" else "frames"] = process
        return found

    async def limit_memory(self) -> None:
        limit, rng = self._args.memory_gb * 1e9, Random(0)
        while True:
            await asyncio.sleep(1)
            for name in self._cluster.members:
                with suppress(psutil.Error, OSError, KeyError):
                    parts = self.parts(name)
                    sizes, etcd = [each.memory_info() for each in parts.values()], parts["etcd"]
                    if sum(each.rss - each.shared for each in sizes) > limit:
                        print(f"  {name} ran out of memory", flush=True)
                        etcd.kill()
                    elif (excess := int(sum(each.rss for each in sizes) - limit)) > 0:
                        await asyncio.to_thread(page_out, etcd.pid, excess, rng)

    async def start_writers(self) -> None:
        count, processes = round(HOSTS * self._args.scale), self._args.processes
        for first in range(processes):
            ours, theirs = self._spawn.Pipe()
            work = range(first, count, processes), self._config, self._args, theirs
            self._spawn.Process(target=write, args=work, daemon=True).start()
            self._pipes.append(ours)
        await self.collect()

    async def collect(self) -> tuple[Latencies, Counter[str]]:
        took, counters = Latencies(), Counter[str]()
        for pipe in self._pipes:
            pipe.send(None)
        for pipe in self._pipes:
            more, counted = await asyncio.to_thread(pipe.recv)
            took, counters = took + more, counters + counted
        return took, counters

    async def sample(self, name: str) -> Counter[str]:
        member = next(each for each in self._config.members if each.name == name)
        found = Counter[str]()
        with suppress(aiohttp.ClientError, TimeoutError):
            url, timeout = f"http://{member.client}/metrics", aiohttp.ClientTimeout(10)
            async with aiohttp.request("GET", url, timeout=timeout) as response:
                found.update({k: float(v) for k, v in _metrics(await response.text())})
        for part, process in self.parts(name).items():
            with suppress(psutil.Error):
                found[f"{part} cpu"] = sum(process.cpu_times()[:2])
                found[f"{part} resident"] = process.memory_info().rss
                found["written"] += process.io_counters().write_bytes
        found["journal"] = sum(map(_size, (self._cluster.data / name).glob("frames/*")))
        return found

    async def phase(self, label: str, work: object) -> None:
        """Describe the time until the work is done."""
        names = self._cluster.members
        before, began = await asyncio.gather(*map(self.sample, names)), time.time()
        await self.collect()
        outcome = await work  # type: ignore[misc]
        took, counters = await self.collect()
        span_s = time.time() - began
        ms = sorted(1000 * each for _, each in took) or [0.0]
        print(
            f"{label}{f': {outcome}' if outcome else ''}\n  {len(took) / span_s:.0f} records/s,",
            f"p50 {ms[len(ms) // 2]:.1f} p99 {ms[len(ms) * 99 // 100]:.1f} max {ms[-1]:.0f} ms;",
            f"{dict(counters)}; load average {os.getloadavg()[0]:.0f}",
        )
        for name, old in zip(names, before, strict=True):
            if (new := await self.sample(name))["etcd_server_proposals_applied_total"]:
                same = new["process_start_time_seconds"] == old["process_start_time_seconds"]
                print(f"  {name}: {_describe(old if same else Counter(), new, span_s)}", flush=True)

    async def lag(self, name: str) -> int | None:
        statuses = dict(zip(self._cluster.members, await self._ledger.statuses(3), strict=True))
        newest = max((each.raft_applied_index for each in statuses.values() if each), default=0)
        return newest - status.raft_applied_index if (status := statuses[name]) else None

    async def reached(self, name: str) -> list[str]:
        """The stages of a return that it has passed."""
        position, stages = self._cluster.members.index(name), list[str]()
        with suppress(Unavailable):
            await self._ledger.channels[position].commit_nothing(0.3)
            stages.append("level")
            if await reports.is_checked(self._config.members[position], None, 1):
                stages.append("checked")
        if self._args.log == "keys":
            return [*stages, "frames"]
        with suppress(Unavailable):
            state = await self._ledger.frames.state_of(name)
            stages += ["frames"] * (not state.awaited and state.lacking < RECORDS_A_HOST)
        return stages

    async def await_return(self, name: str) -> str:
        """It is back once it has applied all that has committed, serves, and has its frames."""
        began, firsts = time.time(), dict[str, float]()
        while True:
            for stage in (stages := await self.reached(name)):
                firsts.setdefault(stage, round(time.time() - began, 1))
            if len(stages) == 3:
                return f"back in {time.time() - began:.1f} s {firsts}"
            if time.time() > began + self._args.patience:
                return f"NOT back in {self._args.patience:.0f} s, {await self.lag(name)} behind"
            await asyncio.sleep(0.1)

    async def away(self, name: str, empty: bool = False) -> None:
        self._cluster.kill(name)
        await self.phase(f"{name} is away", asyncio.sleep(5 if empty else self._args.away))
        if empty:
            shutil.rmtree(self._cluster.data / name)
        self._cluster.start(name)
        await self.phase("it returns empty" if empty else "it returns", self.await_return(name))

    async def starved(self, name: str) -> None:
        async def watch() -> str:
            lags = []
            for _ in range(round(self._args.starved / 10)):
                lags.append((await asyncio.gather(asyncio.sleep(10), self.lag(name)))[1])
            return f"entries behind, every 10 s: {[*lags[1:], await self.lag(name)]}"

        with self._starving(name):
            await self.phase(f"{name} is starved", watch())
        await self.phase("it is released", self.await_return(name))

    @contextmanager
    def _starving(self, name: str) -> Iterator[None]:
        pids, cores = [it.pid for it in self.parts(name).values()], self._args.starved_cores
        starvers = [self._spawn.Process(target=starve, args=(pid, cores)) for pid in pids]
        for each in starvers:
            each.start()
        try:
            yield
        finally:
            for each, pid in zip(starvers, pids, strict=True):
                each.kill()
                each.join()
                with suppress(ProcessLookupError):
                    os.kill(pid, signal.SIGCONT)

    async def read_as_heirs(self, count: int) -> str:
        """One host's logs. The heirs share this process, and read in batches as a takeover does."""

        async def read(shards: range) -> int:
            ranges = [Range(log_prefix(shards[0]), log_prefix(shards.stop))]
            ranges.append(Range(sources_key(shards[0]), sources_key(shards.stop)))
            ledger = EtcdLedger(self._config)
            found = await with_retries(partial(read_whole, ledger, ranges))
            await ledger.close()
            return sum(len(value) for _, value in found)

        began, step = time.time(), min(READ_SHARDS, -(-SHARDS_A_HOST // count))
        parts = (range(SHARDS_A_HOST)[at : at + step] for at in range(0, SHARDS_A_HOST, step))
        size = sum(await asyncio.gather(*map(read, parts)))
        return f"{size / 1e6:.0f} MB in {time.time() - began:.2f} s"

    async def play(self) -> None:
        await self.start_writers()
        await asyncio.sleep(self._args.warm)
        await self.phase("steady", asyncio.sleep(self._args.steady))
        for count in self._args.heirs:
            await self.phase(f"{count} heirs read a host's logs", self.read_as_heirs(count))
        for fault in self._args.faults:
            leader = await self._cluster.ledger_leader()
            follower = next(name for name in self._cluster.members if name != leader)
            victim = leader if leader and fault == "leader-away" else follower
            await (
                self.starved(victim) if fault == "starved" else self.away(victim, fault == "empty")
            )


def _metrics(text: str) -> list[tuple[str, str]]:
    return re.findall(r"(?m)^(\w+) (\S+)$", text)


def _size(path: Path) -> int:
    with suppress(FileNotFoundError):
        return path.stat().st_size
    return 0


def _describe(old: Counter[str], new: Counter[str], span_s: float) -> str:
    def rate(name: str) -> float:
        return (new[name] - old[name]) / span_s

    return (
        f"{'leads, ' * int(new['etcd_server_is_leader'])}"
        f"cores {rate('etcd cpu'):.2f} + {rate('frames cpu'):.2f}; "
        f"{rate('etcd_server_proposals_applied_total'):.0f} entries/s, "
        f"{rate('etcd_mvcc_put_total'):.0f} keys/s; compacting {rate(COMPACTING_MS) / 1000:.0%}; "
        f"MB: file {new['etcd_mvcc_db_total_size_in_bytes'] / 1e6:.0f}, "
        f"journal {new['journal'] / 1e6:.0f}, "
        f"resident {new['etcd resident'] / 1e6:.0f} + {new['frames resident'] / 1e6:.0f}, "
        f"written {rate('written') / 1e6:.0f}/s"
    )


def _with_window(folder: Path, entries: int | None) -> dict[str, str]:
    """The environment of members whose etcd has that flag."""
    if not entries:
        return {}
    flag, program = f"--experimental-snapshot-catchup-entries={entries}", folder / "etcd"
    program.write_text(f'#!/bin/sh\nexec {find_etcd()} {flag} "$@"\n')
    program.chmod(0o700)
    return {"STOKER_ETCD": str(program)}


async def main(args: argparse.Namespace) -> None:
    with tempfile.TemporaryDirectory(dir=args.folder) as folder:
        config = plan(ClusterConfig(app="unused", data=folder, shards=4096))
        cluster = LocalCluster(config, env=_with_window(Path(folder), args.window))
        try:
            cluster.start(*cluster.members)
            await cluster.wait_ready()
            cell = Cell(cluster, args)
            limiting = asyncio.create_task(cell.limit_memory())
            await cell.play()
            limiting.cancel()
        finally:
            for each in multiprocessing.active_children():
                each.kill()
            for name in cluster.members:
                cluster.kill(name)
                lines = (cluster.data / f"logs/{name}.log").read_text().splitlines()
                print(
                    *(line[:200] for line in lines[-args.log_lines :] if args.log_lines), sep="\n"
                )


def run() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("log", choices=("keys", "frames"))
    faults = ("away", "leader-away", "starved", "empty")
    parser.add_argument("--faults", nargs="*", choices=faults, default=[])
    parser.add_argument("--heirs", nargs="*", type=int, default=[])
    parser.add_argument("--window", type=int, help="How many entries etcd keeps for a laggard.")
    parser.add_argument("--folder", help="Where the members keep their data.")
    defaults = {"scale": 1.0, "processes": 3, "tick": 0.01, "memory_gb": 2.0, "starved_cores": 0.1}
    defaults |= {"warm": 60.0, "steady": 60.0, "away": 40.0, "starved": 60.0, "patience": 60.0}
    for name, default in (defaults | {"log_lines": 0, "resting": 0}).items():
        parser.add_argument(f"--{name.replace('_', '-')}", type=type(default), default=default)
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    uvloop.run(main(parser.parse_args()))


if __name__ == "__main__":
    run()
