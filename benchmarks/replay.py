"""The cost of an agent's own loop, with no host: steps, replay, fan-out, long chats and memory.

python benchmarks/replay.py
"""

import asyncio
import gc
import statistics
import time
import tracemalloc
from dataclasses import dataclass

import msgspec

import stoker
from stoker.protocol.outcomes import Entry, OutcomeStatus
from stoker.workflow.calls import CallKind, RunStart

AGENTS = "tools", "guarded", "chatting", "offering", "dicts", "developer", "fan_out", "queued"
REPEATS = 7
TEXT = "x" * 1000

app = stoker.App("replay")
model = app.model("model")


@dataclass
class Report:
    passed: bool
    log: str


@app.tool
async def echo(text: str) -> str:
    return text


@app.stateful
class Workspace:
    async def test(self, patch: str) -> Report:
        return Report(False, patch)


@app.agent
async def tools(count: int) -> None:
    text = TEXT
    for _ in range(count):
        text = await echo(text)


@app.agent
async def guarded(count: int) -> None:
    for _ in range(count):
        async with asyncio.timeout(60):
            await echo(TEXT)


@app.agent
async def chatting(count: int) -> None:
    chat = model.chat("system")
    for _ in range(count):
        await chat.ask(TEXT)


@app.agent
async def developer(count: int) -> None:
    box, chat, log = Workspace(), model.chat("system"), TEXT
    for _ in range(count // 2):
        log = (await box.test(chat.ask(log))).log


def offered(name):
    async def tool(path: str, text: str = "", limit: int = 100, globs: list[str] | None = None):
        pass

    tool.__doc__ = "Some words about it. " * 25
    return app.tool(name=name)(tool)


TWELVE = [offered(f"tool{number}") for number in range(12)]
SCHEMAS = [tool.schema() for tool in TWELVE]


@app.agent
async def offering(count: int) -> None:
    chat = model.chat("system")
    for _ in range(count):
        await chat.reply(TEXT, tools=TWELVE)


@app.agent
async def dicts(count: int) -> None:
    chat = model.chat("system")
    for _ in range(count):
        await chat.reply(TEXT, tools=SCHEMAS)


@app.agent
async def fan_out(count: int) -> None:
    await asyncio.gather(*(tools(n) for n in range(count)))


@app.agent
async def queued(count: int) -> None:
    chat = model.chat("system")
    await asyncio.gather(*(chat.ask(TEXT) for _ in range(count)))


VALUES = {
    CallKind.TOOL: msgspec.json.encode(TEXT),
    CallKind.METHOD: msgspec.json.encode(Report(False, TEXT)),
    CallKind.MODEL: msgspec.json.encode({"role": "assistant", "content": TEXT}),
    CallKind.AGENT: b"null",
    CallKind.SLEEP: b"null",
}


def begin(agent, count, path="0"):
    run = app.begin(RunStart("s", "s~1", "tenant", path, agent, b'{"count":%d}' % count, 0.0))
    run.start(replaying=True)
    return run


def record(agent, count):
    run, journal, sleeps = begin(agent, count), [], []
    while run.ended is None:
        sleeps += [call for call in run.calls if call.kind is CallKind.SLEEP]
        calls = [call for call in run.calls if call.kind is not CallKind.SLEEP] or sleeps
        run.calls.clear()
        for call in calls:
            journal.append(
                Entry("0", call.index, call.fingerprint, OutcomeStatus.OK, VALUES[call.kind], 0)
            )
            run.feed(journal[-1], replaying=True)
    assert run.ended.status is OutcomeStatus.OK, run.ended
    return journal


def replay_us(agent, count, journal, agents):
    """CPU time for one whole run."""
    began = time.thread_time()
    for _ in range(agents):
        run = begin(agent, count)
        for entry in journal:
            run.feed(entry, replaying=True)
            run.calls.clear()
        assert run.ended is not None
    return (time.thread_time() - began) / agents * 1e6


def main():
    gc.disable()
    print(f"{'agent':10} {'steps':>6} {'us a step':>10} {'ms a run':>10}")
    for agent in AGENTS:
        for count in (2, 30, 1000, 10_000):
            journal, agents = record(agent, count), max(1, 5000 // count)
            us = statistics.median(replay_us(agent, count, journal, agents) for _ in range(REPEATS))
            print(f"{agent:10} {count:6} {us / count:10.1f} {us / 1000:10.2f}")

    tracemalloc.start()
    runs = [begin("developer", 30, f"0.{n}") for n in range(20_000)]
    size = tracemalloc.get_traced_memory()[0] / len(runs)
    tracemalloc.stop()
    gc.collect()
    began = time.thread_time()
    while runs:
        runs.pop().close()
    close_us = (time.thread_time() - began) / 20_000 * 1e6
    print(f"a waiting developer: {size:,.0f} bytes, {close_us:.0f} us to close")
    print(f"objects left for the garbage collector: {gc.collect()}")


if __name__ == "__main__":
    main()
