"""The app whose sessions are in the recorded ledgers. Its calls must never change."""

import asyncio
from dataclasses import dataclass
from datetime import date

import stoker

app = stoker.App("formats")
model = app.model("model", temperature=0)


@dataclass
class Note:
    text: str
    day: date
    tags: set[str]


@app.tool(timeout=3600, retries=1)
async def work(note: Note, seconds: float = 0.0) -> str:
    await asyncio.sleep(seconds)
    if note.text == "bad":
        raise ValueError("a bad note")
    return f"{note.text} {note.day} {sorted(note.tags)}"


@app.stateful
class Shelf:
    def __init__(self, first: str) -> None:
        self.items = {"texts": [first], "pair": (1, b"\xff")}

    async def put(self, text: str) -> int:
        assert self.items["pair"] == (1, b"\xff")
        self.items["texts"].append(text)
        return len(self.items["texts"])


@app.agent
async def child(chat: stoker.Chat, text: str, seconds: float = 0.0) -> str:
    return await chat.ask(work(Note(text, date(2001, 2, 3), {"b", "a"}), seconds))


@app.agent
async def talker(restarts: int = 0) -> str:
    """Each turn has chance, a race, a failure, a timeout, a chat and state behind it."""
    shelf, chat = Shelf("first"), model.chat("system")
    while (text := await stoker.receive(str)) != "bye":
        if text == "restart":
            stoker.restart(restarts + 1)
        chance = f"{stoker.random().random()} {stoker.uuid()} {stoker.now()}"
        rivals = [child(chat, chance, seconds) for seconds in (0, 20)]
        _, (loser,) = await asyncio.wait(rivals, return_when=asyncio.FIRST_COMPLETED)
        loser.cancel()
        await asyncio.gather(child(chat, "bad"), return_exceptions=True)
        try:
            async with asyncio.timeout(1):
                await child(chat, "slow", 20)
        except TimeoutError:
            stoker.emit([restarts, shelf.put(text), chat.ask(text)])
    return "done"


@app.agent
async def patient(seconds: float) -> str:
    await asyncio.sleep(seconds)
    return await child(model.chat(), "late", seconds)
