"""Random agents, and random outcomes for them. Recorded journals depend on every line here."""

import asyncio
import contextlib
from random import Random

from xxhash import xxh3_64_hexdigest

import stoker
from stoker.protocol.outcomes import OutcomeStatus
from stoker.workflow.calls import CallKind
from tests.workflow.driver import Box, Driver, echo, model

LEAVES = ["tool", "use", "ask", "add", "fork", "method", "emit", "receive", "sleep", "drop", "dice"]
BRANCHES = ["each", "gather", "group", "race", "timeout", "completed", "locked", "queue", "finally"]


class Actor:
    def __init__(self, log):
        self.log, self.chat, self.box, self.lock = log, model.chat("s"), Box(), asyncio.Lock()
        self.last = echo("first")

    async def play(self, plan):
        name, detail = plan
        with contextlib.suppress(stoker.CallFailed, TimeoutError):
            if name in LEAVES:
                await self.leaf(name, detail)
            else:
                await getattr(self, f"_{name}")(detail)
        self.log.append((name, stoker.now().timestamp()))

    async def leaf(self, name, awaited):
        mark = len(self.log)
        made = {
            "tool": lambda: echo(mark),
            "use": lambda: echo([self.last, mark]),
            "ask": lambda: self.chat.ask(str(mark), self.last),
            "add": lambda: self.chat.add(self.last),
            "fork": lambda: self.chat.copy().ask(str(mark)),
            "method": lambda: self.box.put(self.last),
            "emit": lambda: stoker.emit(mark),
            "receive": stoker.receive,
            "sleep": lambda: asyncio.ensure_future(asyncio.sleep(mark % 4)),
            "drop": lambda: self.last.cancel(),
            "dice": lambda: echo(str(stoker.uuid())),
        }[name]()
        if isinstance(made, stoker.Future):
            self.last = made
        if awaited and asyncio.isfuture(made):
            self.log.append(await made)

    async def _each(self, plans):
        for plan in plans:
            await self.play(plan)

    async def _gather(self, plans):
        await asyncio.gather(*map(self.play, plans), return_exceptions=True)

    async def _group(self, plans):
        async with asyncio.TaskGroup() as group:
            for plan in plans:
                group.create_task(self.play(plan))

    async def _race(self, plans):
        tasks = {asyncio.create_task(self.play(plan)): n for n, plan in enumerate(plans)}
        done, pending = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED, timeout=3)
        self.log.append([tasks[task] for task in (*done, *pending)])
        for task in pending:
            task.cancel()

    async def _timeout(self, plans):
        async with asyncio.timeout(2):
            await self._each(plans)

    async def _completed(self, plans):
        for finished in asyncio.as_completed([self.play(plan) for plan in plans]):
            await finished

    async def _locked(self, plans):
        async with self.lock:
            await echo("held")
        await self._each(plans)

    async def _queue(self, plans):
        queue = asyncio.Queue()
        for plan in plans:
            queue.put_nowait(plan)

        async def work():
            while not queue.empty():
                await self.play(queue.get_nowait())

        await asyncio.gather(work(), work())

    async def _finally(self, plans):
        try:
            await self.play(plans[0])
        finally:
            await self._each(plans[1:])


def start(plan, **options):
    log = []

    async def main():
        await Actor(log).play(plan)

    return Driver(main, **options), log


def answer_one(d, chance):
    index = chance.choice(list(d.out))
    kind, roll = d.out[index].kind, chance.random()
    d.now += chance.choice([0, 0.5, 3])
    if roll > 0.97 and len(d.journal) < 100:
        d.stop()
    elif index in d.cancels and roll < 0.6:
        d.answer(index, status=OutcomeStatus.CANCELLED)
    elif 0.5 < roll < 0.7 and kind in (CallKind.TOOL, CallKind.MODEL, CallKind.METHOD):
        d.fail(index)
    elif kind is CallKind.MODEL:
        d.say(index, f"reply {index}")
    else:
        d.answer(index, index)


def draw_plan(chance, depth=0):
    if depth == 3 or (depth and chance.random() < 0.4):
        return chance.choice(LEAVES), chance.random() < 0.7
    branches = [draw_plan(chance, depth + 1) for _ in range(chance.randint(1, 4))]
    return chance.choice(BRANCHES), branches


def frontier(d):
    """A digest of what the journal does not hold: the calls that are out, and the run's end."""
    waits = CallKind.RECEIVE, CallKind.SLEEP
    calls = sorted(
        (n, c.fingerprint, n in d.cancels) for n, c in d.out.items() if c.kind not in waits
    )
    ended = d.run.ended and d.run.ended.status.name
    return xxh3_64_hexdigest(repr((calls, ended)).encode())[:6]


def record(seed, rules):
    """Each entry of a random run, with the frontier after it."""
    chance, steps = Random(seed), []
    d, _ = start(draw_plan(chance), rules=rules)
    while d.out:
        answer_one(d, chance)
        steps.append((d.journal[-1], frontier(d)))
    return steps
