"""An app that leaves work half done in ways that rules 5 treat otherwise. Its calls must never
change."""

import asyncio
from contextlib import suppress

import anyio

import stoker

app = stoker.App("loose")
model = app.model("model", temperature=0)


@app.tool(timeout=3600)
async def slow(label: str, seconds: float = 0.0) -> str:
    await asyncio.sleep(seconds)
    return label


async def labels(closed):
    try:
        for label in "abc":
            yield await slow(label)
    finally:
        closed.append(True)


@app.agent
async def generator() -> list[object]:
    closed: list[bool] = []
    async for _ in labels(closed):
        break
    await slow("between")
    seen = await slow(f"closed {closed}")
    return [seen, await stoker.receive(str), await slow("after")]


@app.agent
async def group() -> list[str]:
    order = []

    async def member(label):
        try:
            await slow(label, 1000)
        finally:
            order.append(label)

    async with anyio.create_task_group() as members:
        for label in "abcde":
            members.start_soon(member, label)
        await slow("first", 1)
        members.cancel_scope.cancel()
    return [await slow("".join(order)), await stoker.receive(str)]


@app.agent
async def tidy() -> str:
    try:
        return await slow("work", 1000)
    finally:
        stoker.emit(await slow("tidied", 120))


@app.agent
async def parent() -> list[str]:
    child = tidy()
    await asyncio.sleep(1)
    child.cancel()
    with suppress(asyncio.CancelledError):
        await child
    stoker.emit(await slow("went on"))
    calls = [slow("late", 3), slow("early", 1)]
    return [*[await each for each in asyncio.as_completed(calls)], await stoker.receive(str)]


@app.stateful(on_failure="keep")
class Notes:
    def __init__(self) -> None:
        self.lines: list[str] = []

    async def add(self, line: str, seconds: float = 0.0) -> list[str]:
        self.lines.append(line)
        await asyncio.sleep(seconds)
        if line == "bad":
            raise ValueError(line)
        return self.lines

    def snapshot(self) -> list[str]:
        return self.lines

    def restore(self, lines: list[str]) -> None:
        self.lines = lines


@app.agent
async def keeper() -> list[str]:
    notes = Notes()
    await notes.add("first")
    with suppress(TimeoutError):
        await asyncio.wait_for(notes.add("stopped", 20), 2)
    await asyncio.sleep(5)
    with suppress(stoker.CallFailed):
        await notes.add("bad")
    return await notes.add(await stoker.receive(str))


@app.agent
async def talker() -> list[object]:
    chat = model.chat(system="Be brief.")
    [reply] = await asyncio.gather(chat.reply("one"))
    seen = await slow(repr(reply.usage))
    return [seen, await chat.ask(await stoker.receive(str))]
