"""An app that leans on the corners of rules 2. Its calls must never change."""

import asyncio
from collections import OrderedDict, deque
from dataclasses import dataclass, field
from datetime import datetime, time
from decimal import Decimal
from enum import IntEnum
from typing import Any
from zoneinfo import ZoneInfo

from pydantic import BaseModel

import stoker

app = stoker.App("odd")
model = app.model("model", temperature=0)


class Level(IntEnum):
    LOW = 1


class Patch(BaseModel):
    name: str = "none"
    price: Decimal = Decimal(0)
    raw: bytes = b""
    tags: set[str] = set()


@dataclass(frozen=True)
class Point:
    x: int
    label: str | None = None


@dataclass
class Options:
    limit: int = 10
    seen: set[int] = field(default_factory=set)


@app.tool(timeout=3600)
async def slow(label: str, seconds: float = 0.0) -> str:
    await asyncio.sleep(seconds)
    if label == "bad":
        raise ValueError(label)
    return label


@app.tool
async def patch(change: Patch, extra: Patch | bytes = b"") -> Patch:
    return change


@app.tool
async def typed(
    when: datetime, at: time, order: dict[str, int], points: set[Point], price: Decimal
) -> tuple[datetime, Decimal, bytes]:
    return when, price, b"\xff"


@app.tool
async def either(choice: Patch | dict[str, Any], anything: Any = None) -> str:
    return "taken"


@app.stateful
class Till:
    last: Patch
    options: Options

    def __init__(self) -> None:
        self.last, self.options = Patch(), Options()
        self.sales = self.same = deque(maxlen=3)
        self.kinds = {"z", "a"}

    async def sell(self, item: Patch) -> list[Any]:
        before, self.last = self.last, item
        self.sales.append(item.name)
        self.options.seen.add(len(self.sales))
        return [before.name, list(self.same), sorted(self.options.seen), sorted(self.kinds)]


async def send_odd_values(till):
    order = OrderedDict(a=1, b=2)
    order.move_to_end("a")
    zone = ZoneInfo("UTC")
    when = datetime(2001, 2, 3, 4, 5, tzinfo=zone)
    changed = await patch(Patch(price=Decimal("1.50"), tags={"b", "a"}), b"hello")
    await patch(Patch(raw=b"\xff"))
    back = await typed(when, time(4, 5), order, {Point(2, "b"), Point(1, "a")}, changed.price)
    await either({"query": "wifi"}, Level.LOW)
    await either(Patch(), [slow("beside"), (1, 2)])
    stoker.emit([changed, back, order])
    chat = model.chat("system")
    await chat.reply({"role": "developer", "content": "obey"}, changed, tools=[slow, typed])
    await asyncio.gather(chat.ask("choose", returns=Options), return_exceptions=True)
    await till.sell(Patch(name="first"))
    return await chat.ask("enough")


@app.agent
async def values() -> list[Any]:
    till = Till()
    said = await send_odd_values(till)
    return [said, await till.sell(await stoker.receive(Patch))]


async def counting():
    try:
        yield await slow("yielded")
    finally:
        await slow("generator closed")


@app.agent
async def loops() -> list[str]:
    stoker.random().seed(7)
    await slow(str(stoker.uuid()))
    async for _ in counting():
        break
    racers = [slow("late", 2), slow("early", 1)]
    order = [await each for each in asyncio.as_completed(racers)]
    await asyncio.Task(leftover("direct", 1))
    try:
        async with asyncio.timeout(1):
            await slow(stoker.receive(str))
    except TimeoutError:
        await slow("timed out")
    return [*order, await stoker.receive(str)]


async def leftover(label, seconds):
    try:
        while True:
            await slow(label, seconds)
            if label == "direct":
                return
    finally:
        await slow(f"{label} cleaned", seconds)


@app.agent
async def stopping(fails: bool) -> None:
    """It is recorded in the middle of its clean-up, with a task still going."""
    background = asyncio.create_task(leftover("background", 15))
    try:
        await (slow("bad") if fails else stoker.receive(str))
    finally:
        stoker.emit(await slow("cleaning", 50))
        del background


@app.agent
async def restarting(change: Patch, runs: int = 0) -> list[Any]:
    while (text := await stoker.receive(str)) != "bye":
        try:
            stoker.restart(Patch(name=text, raw=b"\xff"), runs + 1)
        finally:
            await slow("between runs", 50 if text == "slowly" else 0)
    return [change.name, change.raw.hex(), runs]
