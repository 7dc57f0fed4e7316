"""How long a full-size host's sessions pause when its shards move, on real processes.

    python benchmarks/takeover.py [--fault kill|pause|drain] [--hosts 4] [--scale 0.1] [--seed N]

The victim holds what a host has in `peak`. The other hosts take as many steps a second as they do
in `peak`, in sessions with short journals. `--scale` multiplies both, and 0.1 fits in four cores.

A wait is the time from the end of a step to the start of its agent's next. A session's pause is
its longest wait after the fault.
"""

import argparse
import asyncio
import itertools
import os
import signal
import struct
import tempfile
import time
from collections import defaultdict
from functools import cache
from pathlib import Path
from random import Random
from statistics import fmean

import msgspec
import psutil
import uvloop
from xxhash import xxh3_64_intdigest

import stoker
from stoker.cluster.configuration.layout import plan
from stoker.cluster.machine.local import LocalCluster
from stoker.config import ClusterConfig, InstanceConfig
from stoker.ledger.etcd import EtcdLedger
from stoker.ledger.interface import Range
from stoker.standins.text import text

VICTIM = "host-0"
WORKING, IDLE = 2100, 7800
STEPS_A_SECOND = 1450
RESULT_TOKENS = 500
STEP_S = (3.0, 0.6, 3.0, 17.0)
"""The means of a model call, a lookup, a model call and a test run."""
STEP_CPU_S, ENTRY_CPU_S = 380e-6, 30e-6
"""These agents are cheaper than those of `peak`, so they spin. In the whole of `peak` a host is
about 70% busy, and takes 54 microseconds to replay an entry."""
WAIT = struct.Struct("<idd")
"""The session (-1 for a survivor's), when a step ended, and when the next began."""

app = stoker.App("takeover")
model = app.model("unused")


class Outcome(msgspec.Struct, array_like=True):
    text: str
    ended_at: float


@cache
def waits_file() -> int:
    return os.open(Path(os.environ["WAITS"], str(os.getpid())), os.O_WRONLY | os.O_CREAT)


def spin(seconds: float) -> None:
    until = time.perf_counter() + seconds
    while time.perf_counter() < until:
        pass


@app.tool(shared=True)
async def work(session: int, seconds: float, last_ended_at: float) -> Outcome:
    if seconds:
        os.write(waits_file(), WAIT.pack(session, last_ended_at, time.time()))
        await asyncio.sleep(seconds)
    return Outcome(text(stoker.step().key, RESULT_TOKENS), time.time())


@app.agent
async def developer(session: int, seed: int, rushed: bool) -> None:
    """A rushed one takes no time over some of its steps, so as to start in mid-life."""
    rng, chat, ended_at = Random(seed), model.chat("You write patches."), 0.0
    steps = rng.randint(15, 60)
    done = rng.randrange(steps) if rushed else 0
    for step in range(steps):
        seconds = rng.expovariate(1 / STEP_S[step % 4]) if step >= done else 0.0
        outcome = await work(session, seconds, ended_at)
        chat.add(outcome.text)
        spin(ENTRY_CPU_S)
        ended_at = outcome.ended_at


@app.agent
async def planner(session: int, seed: int) -> None:
    async def lane(first_seed: int) -> None:
        for number in itertools.count():
            await developer(session, first_seed + number, not number)

    rng = Random(seed)
    await asyncio.gather(*(lane(rng.getrandbits(48)) for _ in range(rng.randint(1, 9))))


@app.agent
async def ticker(seed: int, ended_at: float = 0.0) -> None:
    rng = Random(seed)
    for _ in range(20):
        ended_at = (await work(-1, rng.uniform(0.5, 1.5), ended_at)).ended_at
        spin(STEP_CPU_S)
    stoker.restart(seed + 1, ended_at)


@app.agent
async def mirror() -> None:
    while True:
        stoker.emit(await stoker.receive(int))


async def owners(config):
    ledger = EtcdLedger(config.ledgers[0])
    try:
        (heads,) = await ledger.read([Range.prefix(b"head/")])
    finally:
        await ledger.close()
    return [msgspec.msgpack.decode(value[1:])[1].partition(".")[0] for _, value in heads]


async def spread_evenly(config, hosts):
    while True:
        found = await owners(config)
        if all(found.count(f"host-{n}") >= config.shards // hosts for n in range(hosts)):
            return found
        await asyncio.sleep(0.2)


async def counted(client, name):
    return sum(host.counters.get(name, 0) for host in (await client.stats()).hosts)


async def populate(client, owned_by, scale, rng):
    """Returns the victim's working sessions and its idle ones."""
    serial, shards = itertools.count(), len(owned_by)

    async def open_all(on_victim, agent, count, arguments):
        ids = (f"s{n}" for n in serial)
        mine = (
            id
            for id in ids
            if (owned_by[xxh3_64_intdigest(id.encode()) % shards] == VICTIM) == on_victim
        )
        sessions = []
        while len(sessions) < count:
            numbers = range(len(sessions), min(len(sessions) + 50, count))
            sessions += await asyncio.gather(
                *(client.open(agent, arguments(n), id=next(mine)) for n in numbers)
            )
        return sessions

    def seeded(**arguments):
        return {"seed": rng.getrandbits(48), **arguments}

    survivors = len(set(owned_by)) - 1
    idle = await open_all(True, "mirror", round(IDLE * scale), lambda _: {})
    working = await open_all(True, "planner", round(WORKING * scale), lambda n: seeded(session=n))
    while True:  # until the rush is over
        before = await counted(client, "steps")
        await asyncio.sleep(2)
        if 0 < await counted(client, "steps") - before < 2 * 2400 * scale:
            break
    await open_all(False, "ticker", round(STEPS_A_SECOND * survivors * scale), lambda _: seeded())
    return working, idle


async def time_message(session):
    began = time.time()
    await session.send(1)
    await session.next_event()
    return time.time() - began


async def strike(cluster, client, fault):
    if fault == "kill":
        cluster.kill(VICTIM)
    elif fault == "drain":
        await client.drain(VICTIM)
    else:
        cluster.signal(VICTIM, signal.SIGSTOP)
        asyncio.get_running_loop().call_later(25, cluster.signal, VICTIM, signal.SIGCONT)


def summary(name, values):
    values = sorted(values)
    p50, p99 = (values[int(share * len(values))] for share in (0.5, 0.99))
    print(f"{name:34} mean {fmean(values):6.3f}  p50 {p50:6.3f}  p99 {p99:6.3f}  ", end="")
    print(f"max {values[-1]:6.3f}  of {len(values)}")


def report(folder, struck_at, messages_s):
    pauses, before, after = defaultdict(float), [], []
    waits = [wait for path in folder.iterdir() for wait in WAIT.iter_unpack(path.read_bytes())]
    for session, ended_at, began_at in waits:
        if session >= 0 and ended_at and began_at > struck_at:
            pauses[session] = max(pauses[session], began_at - max(ended_at, struck_at))
    until = struck_at + max(pauses.values())
    for session, ended_at, began_at in waits:
        if session < 0 and struck_at - 5 < ended_at < until:
            (before if ended_at < struck_at else after).append(began_at - ended_at)
    summary("survivors' waits before, s", before)
    summary("survivors' waits meanwhile, s", after)
    summary("messages to idle sessions, s", messages_s)
    summary("working sessions' pauses, s", pauses.values())


async def main(options, folder):
    hosts, waits = options.hosts, folder / "waits"
    waits.mkdir()
    base = ClusterConfig(app=__file__, data=str(folder), policy="blind", shards=options.shards)
    boxes = [
        [InstanceConfig(name=f"box-{node}-{n}", slots=1000) for n in range(16)]
        for node in range(max(hosts - 2, 1))
    ]
    config = plan(base, boxes, hosts=hosts, globals=1)
    for node in config.nodes:
        node.workers = 1 if node.instances else 0
    async with (
        LocalCluster(config, env={"WAITS": str(waits)}) as cluster,
        stoker.AsyncClient(cluster.urls[1:]) as client,
    ):
        rng = Random(options.seed)
        working, idle = await populate(
            client, await spread_evenly(config, hosts), options.scale, rng
        )
        polls = [asyncio.create_task(session.next_event()) for session in working]
        survivor = [psutil.Process(pid) for pid in cluster.pids("host-1")]
        await asyncio.sleep(options.settle_s)
        for process in survivor:
            process.cpu_percent()
        await asyncio.sleep(5)
        busy = sum(process.cpu_percent() for process in survivor)
        print(f"seed {options.seed}: a survivor and its workers are {busy:.0f}% busy", flush=True)
        struck_at, messages = time.time(), []
        await strike(cluster, client, options.fault)
        for session in rng.sample(idle, 100):
            messages.append(asyncio.create_task(time_message(session)))
            await asyncio.sleep(0.05)
        messages_s = await asyncio.gather(*messages)
        await asyncio.sleep(struck_at + options.watch_s - time.time())
        for name in ("entries_replayed", "takeovers", "resent"):
            print(name, await counted(client, name))
        for poll in polls:
            poll.cancel()
        report(waits, struck_at, messages_s)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--fault", choices=("kill", "pause", "drain"), default="kill")
    parser.add_argument("--hosts", type=int, default=4)
    parser.add_argument("--shards", type=int, default=4096)
    parser.add_argument("--scale", type=float, default=1)
    parser.add_argument("--seed", type=int, default=Random().getrandbits(16))
    parser.add_argument("--settle-s", type=float, default=15, help="of steady load, beforehand")
    parser.add_argument("--watch-s", type=float, default=30, help="from the fault to the end")
    with tempfile.TemporaryDirectory() as data:
        uvloop.run(main(parser.parse_args(), Path(data)))
