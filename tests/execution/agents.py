"""Agents that are heavy, or seem so. Workers load this module too."""

import asyncio
import gc
import importlib
import itertools
import os
import re
import resource
import signal
import time
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from random import Random

import stoker
from stoker.workflow.encoding.checked import write_event
from stoker.workflow.replay import watchdog

if limit_s := os.environ.get("TEST_BLOCKING_S_MAX"):
    watchdog.BLOCKING_S_MAX = float(limit_s)

app = stoker.App("heavy")
model = app.model("m")


def burn(seconds):
    end_s = time.thread_time() + seconds
    while time.thread_time() < end_s:
        pass


async def spin():
    for _ in itertools.count():
        pass


async def sleep():
    time.sleep(600)  # noqa: ASYNC251


async def backtrack():
    re.match(r"(a+)+$", "a" * 64 + "b")


async def yield_for_ever():
    while True:  # noqa: ASYNC110
        await asyncio.sleep(0)


async def swallow():
    while True:
        with suppress(BaseException):
            await spin()


async def ignore_signals():
    sum(range(1 << 60))


async def die():
    os._exit(1)


BLOCKERS = {f.__name__: f for f in (spin, sleep, backtrack, yield_for_ever, swallow)}
WRECKERS = {f.__name__: f for f in (ignore_signals, die)}


@app.tool
async def echo(value: int = 0) -> object:
    return value


@app.stateful
class Box:
    def __init__(self, label: str) -> None:
        self.label = label

    async def bump(self) -> int:
        return 1


@app.agent
async def blocker(how: str) -> None:
    await echo()
    if how:
        await (BLOCKERS | WRECKERS)[how]()
    await echo()


@app.agent
async def poison(how: str) -> None:
    """Nothing can save the process that runs this, not even a host."""
    if how == "crash":
        resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
        os.kill(os.getpid(), signal.SIGSEGV)
    await ignore_signals()


@app.agent
async def gated(gate: str = "") -> int:
    """With a gate, its second step lasts until that file exists."""
    await echo()
    while gate and not Path(gate).exists():  # noqa: ASYNC240
        sum(range(1 << 20))
    await echo()
    return os.getpid()


@app.agent
async def historian(swallow: bool) -> list[str]:
    chat = model.chat("first")
    await chat.ask("second")
    try:
        return [message["content"] for message in chat.history()]
    except BaseException:
        if swallow:
            return []
        raise


NAMED = app.prompt("named", "number {n}")


@app.agent
async def taker(one: stoker.Chat, other: stoker.Chat) -> stoker.Chat | None: ...


@app.agent
async def forker(seed: int, first: stoker.Chat | None = None) -> None:
    """Copies, passes, cuts and drops chats at random, with and without calls under way."""
    rng, chats, calls = stoker.random(), [first or model.chat("system")], []
    rng.seed(seed)
    for n in range(60):
        chat = rng.choice(chats)
        match rng.randrange(9):
            case 0:
                chat.add(NAMED.format(n=n), "x" * rng.choice([1, 200_000]))
            case 1:
                chats.append(chat.copy())
            case 2:
                chat.truncate(rng.randrange(1, 8))
            case 3 | 4:
                calls.append(taker(chat, rng.choice(chats).copy()))
            case 5 | 6:
                calls.append(chat.ask(f"ask {n}"))
            case 7 if len(chats) > 1:
                chats.remove(chat)
            case _:
                given = await asyncio.gather(echo(), *calls[-2:], return_exceptions=True)
                chats += [each for each in given if isinstance(each, stoker.Chat)]
    await asyncio.gather(*calls, return_exceptions=True)
    stoker.restart(seed, chats[-1])


@app.agent
async def hoarder() -> int:
    chat = model.chat("x" * 500)
    await chat.ask("y" * 500)
    await echo()
    return sum(map(len, chat._log.state.transcript.messages))


@app.agent
async def thinker(step_s: float, steps: int, asleep: bool = False) -> None:
    for _ in range(steps):
        (time.sleep if asleep else burn)(step_s)
        await echo()


TABLE = {}


@app.agent
async def filler() -> int:
    if not TABLE:
        for number in range(100):
            burn(0.0015)
            TABLE[number] = number
    return len(TABLE)


@app.agent
async def importer(module: str) -> None:
    importlib.import_module(module)
    await thinker.function(0, 3)


@app.agent
async def edition(module: str) -> int:
    return importlib.import_module(module).EDITION


@app.agent
async def fan(count: int) -> int:
    return sum(await asyncio.gather(*map(echo, range(count))))


@app.agent
async def reader(rows: list[list[int]] | str = "") -> tuple[int, int]:
    return len(rows), len(await echo())


@dataclass
class Picky:
    text: str

    def __post_init__(self):
        if self.text == "slow":
            burn(0.1)
            raise ValueError("refused in a worker")
        if self.text == "fatal":
            os._exit(1)
        while self.text == "endless":
            pass


@app.agent
async def listener(first: Picky | None = None) -> int:
    message = await stoker.receive(Picky | list[list[int]])
    return len(message) if isinstance(message, list) else 0


@app.agent
async def late_listener(steps: int) -> int:
    await thinker.function(0, steps)
    return await stoker.receive(int)


@app.agent
async def fickle(mark: str) -> None:
    """Makes one more call once the file `mark` exists."""
    calls = [echo() for _ in range(2 + Path(mark).exists())]  # noqa: ASYNC240
    await calls[0]


@app.agent
async def held(gate: str) -> list[bool]:
    """Stays inside its second step until the file `gate` exists."""
    await echo()
    replaying = stoker.info().replaying
    Path(f"{gate}.reached").touch()  # noqa: ASYNC240
    while not Path(gate).exists():  # noqa: ASYNC240
        time.sleep(0.01)  # noqa: ASYNC251
    await echo()
    return [replaying, stoker.info().replaying]


@app.agent
async def talker(seed: int) -> int:
    return await talk(seed, copies=True)


@app.agent
async def plain_talker(seed: int) -> int:
    return await talk(seed, copies=False)


async def talk(seed, copies):
    """Does random things with chats and objects, many at once."""
    rng = Random(seed)
    chats, boxes, pending = [model.chat("first")], [Box("first")], []
    try:
        for turn in range(120):
            chat = rng.choice(chats)
            match rng.randrange(9):
                case 0:
                    chats.append(chat.copy() if copies else model.chat())
                case 1:
                    chat.truncate(rng.randrange(1, 5))
                case 2:
                    chat.add("x" * rng.choice([10, 70_000]), "y" * 70_000, "z")
                case 3:
                    boxes.append(Box(f"box {turn}"))
                case 4:
                    pending.append(rng.choice(boxes).bump())
                case 5:
                    pending.append(model.ask(f"once {turn}"))
                case 6 if len(chats) > 1:
                    chats.remove(chat)
                case _:
                    pending.append(chat.ask(f"question {turn}"))
            if pending and rng.random() < 0.4:
                call = pending.pop(rng.randrange(len(pending)))
                if rng.random() < 0.2:
                    call.cancel()
                await asyncio.gather(call, return_exceptions=True)
        await asyncio.gather(*pending, return_exceptions=True)
        return seed
    finally:
        for chat in chats:
            chat.add("never sent")
        del chats, chat, pending
        gc.collect(0)


@dataclass
class Row:
    number: int


@app.agent
async def writer(seconds: float) -> bool:
    """Spends one long step in Stoker's own code for values."""
    rows, end_s = [Row(n) for n in range(5_000)], time.thread_time() + seconds
    while time.thread_time() < end_s:
        write_event(rows, "the rows")
    return True


@app.agent
async def distracted() -> None:
    echo()
    await stoker.receive()


@app.agent
async def forgetful() -> None:
    """Holds a failure and a message. Its background work goes on while it cleans up."""
    stoker.receive()
    echo()
    echo(echo())
    try:
        await asyncio.Event().wait()
    finally:
        await echo()


HEARD = []


@app.agent
async def gossip(waits: bool = False) -> list[str]:
    HEARD.append(stoker.info().tenant)
    if waits:
        await echo()
    return sorted(set(HEARD))


@app.agent
async def extended(chat: stoker.Chat) -> stoker.Chat:
    return chat


@app.agent
async def relay(rounds: int) -> None:
    chat = app.model("m").chat("system")
    for _ in range(rounds):
        chat = await extended(chat)
