"""The app of `upgrade_trial.py`. Both releases run it, and every answer can be worked out."""

import asyncio
from dataclasses import dataclass
from datetime import date

import stoker

app = stoker.App("trial")
model = app.model("model")
TOTAL = 0


@dataclass
class Sale:
    amount: int
    day: date


@app.tool(shared=True)
async def double(n: int, seconds: float = 0.1) -> int:
    await asyncio.sleep(seconds)
    return 2 * n


@app.stateful
class Till:
    sales: list[Sale]

    def __init__(self) -> None:
        self.sales = []

    async def add(self, n: int) -> int:
        self.sales.append(Sale(n, date(2001, 2, 3)))
        return sum(sale.amount for sale in self.sales if sale.day.year == 2001)


@app.stateful
class SavesItself:
    def __init__(self) -> None:
        self.total = 0

    def snapshot(self) -> bytes:
        return str(self.total).encode()

    def restore(self, saved: bytes) -> None:
        self.total = int(saved)

    async def add(self, n: int) -> int:
        self.total += n
        return self.total


@app.stateful
class UsesAGlobal:
    async def add(self, n: int) -> int:
        global TOTAL
        TOTAL += n
        return TOTAL


@app.agent
async def objects() -> None:
    till, own = Till(), SavesItself()
    while n := await stoker.receive(int):
        await stoker.emit([till.add(n), own.add(n)])


@app.agent
async def withdrawn() -> None:
    counter = UsesAGlobal()
    while n := await stoker.receive(int):
        await stoker.emit(counter.add(n))


@app.agent
async def chats() -> None:
    chat = model.chat()
    while n := await stoker.receive(int):
        await stoker.emit(chat.ask(str(n)))


@app.agent
async def child(n: int) -> int:
    return await double(await double(n))


@app.agent
async def teams(total: int = 0) -> None:
    if n := await stoker.receive(int):
        total += sum(await asyncio.gather(child(n), child(n)))
        await stoker.emit(total)
        stoker.restart(total)


@app.agent
async def timers() -> None:
    while True:
        try:
            async with asyncio.timeout(0.7):
                n = await stoker.receive(int)
        except TimeoutError:
            continue
        if not n:
            return
        began = stoker.now()
        await asyncio.sleep(0.5)
        await stoker.emit([n, (stoker.now() - began).total_seconds() > 0.499])


@app.agent
async def queued() -> None:
    """It reads in another task, so it is not plain."""
    queue = asyncio.Queue()

    async def read() -> None:
        while True:
            queue.put_nowait(await stoker.receive(int))

    reader = asyncio.create_task(read())
    while n := await queue.get():
        await stoker.emit(double(n))
    reader.cancel()
