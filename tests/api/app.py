"""The app that the tests of the API, the client, the CLI and the page talk to."""

import asyncio
from dataclasses import dataclass
from datetime import datetime
from typing import Any

import pydantic

import stoker

app = stoker.App("counter")
writer = app.model("writer")


@dataclass
class Point:
    x: int
    y: int


class Booking(pydantic.BaseModel):
    at: datetime
    room: str = "any"


@app.tool
async def nap(seconds: float) -> float:
    await asyncio.sleep(seconds)
    return seconds


@app.agent
async def same(value: Any = None) -> Any:
    return value


@app.agent
async def mirror(point: Point) -> Point:
    stoker.emit(point)
    return Point(point.y, point.x)


@app.agent
async def confirm(bookings: list[Booking]) -> list[Booking]:
    stoker.emit(bookings)
    return bookings


@app.agent
async def echo() -> int:
    """Emits each message until one is "bye", and returns how many there were."""
    count = 0
    while (message := await stoker.receive(Any)) != "bye":
        stoker.emit(message)
        count += 1
    return count


@app.agent
async def survey() -> None:
    stoker.emit(await stoker.ask_user("Where?", returns=Point))
    await stoker.ask_user("Why?")


@app.agent
async def count(to: int) -> None:
    for number in range(1, to + 1):
        stoker.emit(number)


@app.agent
async def fail(message: str) -> None:
    stoker.emit("about to fail")
    raise ValueError(message)


@app.agent
async def talk(prompt: str) -> str:
    return await writer.chat().ask(prompt)


@app.agent
async def worker(naps: list[float]) -> float:
    return sum([await nap(seconds) for seconds in naps])


@app.agent
async def team(naps: list[list[float]]) -> float:
    return sum(await asyncio.gather(*map(worker, naps)))


@app.agent
async def chatter(system: str) -> None:
    chat = writer.chat(system, max_tokens=4)
    while True:
        await stoker.emit(await chat.ask(await stoker.receive(str)))


@app.tool
async def print_lines(lines: int, width: int) -> None:
    for number in range(lines):
        stoker.show(f"{number:{width}}\n")
        await asyncio.sleep(0.02)


@app.agent
async def printer(lines: int, width: int, pause: bool = False) -> None:
    await stoker.receive(Any)
    await print_lines(lines, width)
    if pause:
        await stoker.receive(Any)
    stoker.emit("printed")


@app.agent
async def assistant(request: str) -> None:
    """Works until it is stopped, as the example's does."""
    with stoker.label("dev"):
        work = print_lines(100_000, 1)
    await stoker.receive(str)
    work.cancel()
    await asyncio.wait([work])
    if await stoker.ask_user("Keep it?", returns=bool):
        stoker.emit({"answer": request})
    await stoker.receive(str)
