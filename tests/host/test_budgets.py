"""Budgets for the work of a step and of a replayed entry, with few tenants and with many.

They count the bytecodes that Stoker and its libraries run in a simulated cluster, so they hold on a
busy machine. `pytest tests/host/test_budgets.py -s` prints the counts, by folder.
"""

import asyncio
import sys
from collections import Counter
from contextlib import contextmanager
from pathlib import Path
from random import Random

import msgspec
import pytest

import stoker
from stoker import sim
from stoker.blobs.memory import MemoryBlobs
from stoker.config import InstanceConfig
from stoker.limits import MIB
from tests.host.rig import Parrot, crash_hosts, noise

STEP_BYTECODES_MAX = 15_400
ENTRY_BYTECODES_MAX = 4_150
"""A few percent above the counts on Python 3.11."""
MANY_TENANTS_FACTOR_MAX = 1.1
STORAGE_BYTECODES_MAX = 3_200
"""Of a step's, on a host that has a thousand shards and falls behind."""

SESSIONS, WORKING, ROUNDS = 2000, 50, 10
STEPS = 2 * WORKING * ROUNDS
SOURCE = Path(stoker.__file__).parent
UNCOUNTED = (SOURCE / "sim", Path(asyncio.__file__).parent, Path(__file__).parent)


class Query(msgspec.Struct):
    command: str
    paths: list[str]


class Page(msgspec.Struct):
    text: str
    lines: list[int]


app = stoker.App("budgets")
model = app.model("model")


@app.tool
async def search(query: Query) -> Page:
    await asyncio.sleep(1 - asyncio.get_running_loop().time() % 1)  # so results come together
    return Page(noise(query.command, 2000), list(range(10)))


@app.agent
async def coder() -> None:
    chat = model.chat("system")
    while True:
        for number in range(await stoker.receive(int)):
            page = await search(Query(f"cd repo && grep -r name {number}", ["src", "tests"]))
            await chat.ask(page.text)
        stoker.emit("done")


@app.tool
async def build(name: str) -> str:
    await asyncio.sleep(Random(name).uniform(1, 5))
    return noise(name, 2000)


@app.agent
async def builder(name: str) -> None:
    for number in range(1_000_000):
        await build(f"{name}.{number}")


@pytest.fixture
def hosts_check_their_invariants():
    """In place of the usual fixture, whose checks would be counted too."""


@contextmanager
def counting_bytecodes():
    """Gives a counter by folder, which is filled when the block ends."""
    by_folder, counts, tracers = Counter(), {}, {}

    def tracer_for(path):
        if any(map(path.is_relative_to, UNCOUNTED)):
            return None
        count = counts[path] = [0]

        def trace(frame, event, argument):
            count[0] += event == "opcode"
            return trace

        return trace

    def on_call(frame, event, argument):
        if (name := frame.f_code.co_filename) not in tracers:
            tracers[name] = tracer_for(Path(name))
        frame.f_trace = tracers[name]
        frame.f_trace_lines, frame.f_trace_opcodes = False, True
        return tracers[name]

    earlier = sys.gettrace()
    sys._getframe().f_trace_opcodes = True  # Python 3.12 sends none unless it is asked beforehand.
    sys.settrace(on_call)
    try:
        yield by_folder
    finally:
        sys.settrace(earlier)
        for path, (count,) in counts.items():
            ours = path.is_relative_to(SOURCE)
            by_folder[str(path.parent.relative_to(SOURCE)) if ours else "libraries"] += count


async def take_turns(sessions, rounds):
    await asyncio.gather(*(session.send(rounds) for session in sessions))
    await asyncio.gather(*(session.next_event() for session in sessions))


def each(what, count, by_folder):
    folders = {name: total // count for name, total in by_folder.most_common(8)}
    print(f"{by_folder.total() // count} bytecodes for {what}: {folders}")
    return by_folder.total() / count


async def measure(tenants):
    """Bytecodes for a step, and for a replayed entry. The quota is small, so that the ledger's
    space is judged often."""
    instances = [
        InstanceConfig(name="m", pool="model", slots=999),
        InstanceConfig(name="s", slots=999),
    ]
    async with sim.SimCluster(
        sim.layout("budgets", [instances], hosts=1, shards=16), app, Parrot, 0
    ) as c:
        c.ledgers[0].store.quota_bytes = 32 * MIB
        user, sessions = c.client(timeout_s=600), []
        for first in range(0, SESSIONS, 100):
            names = (f"t{number % tenants}" for number in range(first, first + 100))
            sessions += await asyncio.gather(*(user.open("coder", {}, tenant=t) for t in names))
        await asyncio.sleep(130)  # until the idle ones have left memory
        await take_turns(sessions[:WORKING], 3 * ROUNDS)
        with counting_bytecodes() as steps:
            await take_turns(sessions[:WORKING], ROUNDS)
        assert c.counters()["steps"] == 4 * STEPS
        await crash_hosts(c)
        with counting_bytecodes() as replay:
            await take_turns(sessions[:WORKING], 0)
        entries = c.hosts["host-0"].stats().counters["entries_replayed"]
        assert entries >= 4 * STEPS
    return each("a step", STEPS, steps), each("a replayed entry", entries, replay)


def test_steps_and_replays_keep_to_their_budgets_with_2_tenants_and_with_2000():
    few, many = sim.run(measure(2)), sim.run(measure(2000))
    for step, entry in few, many:
        assert 1000 < step < STEP_BYTECODES_MAX
        assert 100 < entry < ENTRY_BYTECODES_MAX
    assert all(m < MANY_TENANTS_FACTOR_MAX * f for f, m in zip(few, many, strict=True))


async def measure_many_shards(monkeypatch):
    """The ledger is slow, so most shards that have work also have records waiting. Every shard
    compacts meanwhile."""
    calls, instances = Counter(), [InstanceConfig(name="s", slots=999)]
    layout = sim.layout("budgets", [instances], hosts=1, shards=1024)
    async with sim.SimCluster(layout, app, Parrot, 0) as c:
        user, put = c.client(timeout_s=600), MemoryBlobs.put
        monkeypatch.setattr("stoker.host.shards.manager.COMPACT_EVERY_S", 20.0)
        for first in range(0, 500, 100):
            names = map(str, range(first, first + 100))
            await asyncio.gather(*(user.open("builder", {"name": name}) for name in names))
        await asyncio.sleep(60)
        c.weather.commit_s, before = 0.1, c.counters()
        monkeypatch.setattr(MemoryBlobs, "put", lambda *args: calls.update("p") or put(*args))
        with counting_bytecodes() as by_folder:
            await asyncio.sleep(15)
        counts = c.counters() - before
    each("a step", counts["steps"], by_folder)
    storage = by_folder["host/storage"] + by_folder["host/shards"]
    return storage / counts["steps"], calls["p"] / counts["folds"]


def test_a_host_with_a_thousand_shards_keeps_to_its_budgets_while_it_is_behind(monkeypatch):
    bytecodes, puts_a_compaction = sim.run(measure_many_shards(monkeypatch))
    print(f"{bytecodes:.0f} bytecodes of storage, {puts_a_compaction:.2f} puts a compaction")
    assert 100 < bytecodes < STORAGE_BYTECODES_MAX
    assert 0 < puts_a_compaction < 0.25
