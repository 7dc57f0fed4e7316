"""Random clean-ups run as agents and under plain asyncio, which is stopped at the same moment.

Until the function ends, every task must begin and finish the same calls at the same times. After
that only clean-ups may begin one, and each that asyncio finishes must finish here too.
"""

import asyncio
import contextlib
import math
import textwrap
from random import Random

import pytest

from stoker.protocol.outcomes import OutcomeStatus
from stoker.workflow.calls import CallKind
from tests.workflow.driver import Driver, echo
from tests.workflow.test_like_asyncio import START, VirtualTime

HELPERS = """
class State:
    stop = over = False

async def steps(name, count=3):
    for n in range(count):
        await call(f'{name} {n}')

async def drain(name, queue, patience=None):
    while True:
        with contextlib.suppress(TimeoutError):
            await steps(f'{name} {await asyncio.wait_for(queue.get(), patience)}', 2)
            queue.task_done()

async def crew(name, queue):
    async with asyncio.TaskGroup() as group:
        for n in range(2):
            group.create_task(drain(f'{name} {n}', queue))

async def relay(name, source, sink):
    while True:
        await call(f'{name} relays {(item := await source.get())}')
        await sink.put(item)
        source.task_done()

async def after(name, wait):
    await wait()
    await steps(name)

async def before(name, act):
    await steps(name)
    act()

async def locked(name, lock):
    async with lock:
        await steps(name)

async def until(name, state):
    while not state.stop:
        await nap(name)
    await steps(name)
    state.over = True

async def flush(name, items):
    while True:
        await (call(f'{name} {items.pop()}') if items else nap(name))

async def parting(name):
    try:
        await steps(name, 1000)
    finally:
        await steps(f'tidy {name}', 2)

async def supervise(name, tasks):
    tasks.append(task := spawn(steps(name)))
    try:
        await asyncio.wait([task])
    finally:
        task.cancel()

@contextlib.asynccontextmanager
async def leaving(tidy):
    try:
        yield
    finally:
        await tidy()
"""
QUEUES = [
    "X = asyncio.Queue(); spawn(drain('N', X))",
    "X = asyncio.Queue(); X.put_nowait('early'); spawn(drain('N', X))",
    "X = asyncio.Queue(); spawn(drain('N', X, length('N')))",
    "X = asyncio.Queue(); spawn(crew('N', X))",
    "X, Xq = asyncio.Queue(), asyncio.Queue(); spawn(drain('N', Xq)); spawn(relay('N', X, Xq))",
]
TASKS = [
    "X = spawn(steps('N'))",
    "X = spawn(asyncio.wait_for(steps('N'), 1000))",
    "X = asyncio.gather(steps('N left'), steps('N right'))",
    "X = call('N')",
]
SHARED = [
    (QUEUES, ["X.put_nowait(1)", "await X.put(1); await X.join()", "await X.put(1); PAUSE"]),
    (
        [*TASKS, *(f"{task}; spawn(after('loose', [X].pop))" for task in TASKS)],
        [
            "await X",
            "PAUSE; X.cancel()",
            "await asyncio.wait([X], timeout=length('wait N'))",
            "while not X.done(): PAUSE",
        ],
    ),
    (["X = spawn(parting('N'))"], ["PAUSE; X.done()", "X.cancel(); await asyncio.wait([X])"]),
    (["X = []; spawn(supervise('N', X))"], ["await asyncio.gather(*X)"]),
    (["X = asyncio.Event(); spawn(after('N', X.wait))"], ["X.set()", "X.set(); PAUSE"]),
    (["X = asyncio.Event(); spawn(before('N', X.set))"], ["await X.wait()"]),
    (["X = asyncio.Lock(); spawn(locked('N', X))"], ["async with X: await call('tidy N')"]),
    (["X = asyncio.Semaphore(0); spawn(after('N', X.acquire))"], ["X.release()"]),
    (["X = loop.create_future(); spawn(after('N', lambda: X))"], ["X.set_result(0)"]),
    (
        ["X = State(); spawn(until('N', X))"],
        ["X.stop = True; await nap('tidy N')", "X.stop = True\nwhile not X.over: await nap('t')"],
    ),
    (["X = []; spawn(flush('N', X))"], ["X.append(1)\nwhile X: await nap('tidy N')"]),
]
LOOSE = ["spawn(steps('loose N', 1000))", "spawn(parting('loose N'))"]
PAUSES = ["await nap('tidy N')", "await steps('tidy N')", "await asyncio.gather(nap('tidy N'))"]
BODIES = ["await asyncio.sleep(1e6)", "await steps('body', 1000)", "await spawn(parting('body'))"]
FRAMES = [
    "try:\n    BODY\nfinally:\nTIDY",
    "try:\n    BODY\nexcept asyncio.CancelledError:\nTIDY\n    raise",
    "async def tidy():\nTIDY\ntry:\n    BODY\nfinally:\n    await asyncio.shield(tidy())",
    "async def tidy():\nTIDY\nasync with leaving(tidy):\n    BODY",
    "async def tidy():\nTIDY\nasync def child():\n    async with leaving(tidy): BODY\n"
    "await asyncio.gather(child())",
    "async def tidy():\nTIDY\nasync def child():\n    async with leaving(tidy): BODY\n"
    "async with asyncio.TaskGroup() as group: group.create_task(child())",
]


class Program:
    def __init__(self, seed):
        self.seed, chance = seed, Random(seed)
        self.stop_at, self.fails = START + chance.uniform(0, 5), chance.random() < 0.3
        begin, tidy = ["loop = asyncio.get_running_loop()"], []
        for n in range(chance.randint(1, 4)):
            starts, uses = chance.choice(SHARED)
            start = chance.choice(starts) + f"; {chance.choice(LOOSE)}" * (chance.random() < 0.5)
            use = "PAUSE\n" * (chance.random() < 0.3) + chance.choice(uses)
            for lines, line in (begin, start), (tidy, use.replace("PAUSE", chance.choice(PAUSES))):
                lines.append(line.replace("X", f"x{n}").replace("N", f"job{n}"))
        block = textwrap.indent("\n".join([*tidy, "await call('tidy last')"]), "    ")
        begin.append(
            chance.choice(FRAMES).replace("BODY", chance.choice(BODIES)).replace("TIDY", block)
        )
        self.source = "async def main():\n" + textwrap.indent("\n".join(begin), "    ")

    def length(self, name):
        return Random(f"{self.seed}/{name}").uniform(0.1, 3)

    def main(self, call):
        scope = {"__name__": "app", "asyncio": asyncio, "contextlib": contextlib}
        scope |= {"call": call, "length": self.length, "spawn": asyncio.create_task}
        nap = "async def nap(name): await asyncio.sleep(length(f'nap {name}'))"
        exec("\n".join([HELPERS, nap, self.source]), scope)
        return scope["main"]

    def under_asyncio(self):
        record, clock = set(), VirtualTime()
        loop = asyncio.SelectorEventLoop(clock)
        loop.time = lambda: clock.now

        def finish(name, future):
            if not future.done():
                record.add((round(clock.now, 5), "ends", name))
                future.set_result(None)

        def call(name):
            record.add((round(clock.now, 5), "begins", name))
            loop.call_later(self.length(name), finish, name, future := loop.create_future())
            return future

        async def stopped():
            loop.call_at(self.stop_at, asyncio.current_task().cancel)
            loop.call_at(START + 500, loop.stop)
            await self.main(call)()

        runner = asyncio.Runner(loop_factory=lambda: loop)
        with runner, contextlib.suppress(asyncio.CancelledError):
            runner.run(stopped())
        return record

    def as_an_agent(self):
        program = self.main(echo)

        async def main():
            if self.fails:
                asyncio.get_running_loop().call_at(self.stop_at, lambda: 1 / 0)
            await program()

        d, record, begun = Driver(main), set(), {}
        stop_at = math.inf if self.fails else self.stop_at
        while d.confirm_cancels() or d.out:
            due = {}
            for index, call in d.out.items():
                due[index] = call.at
                if call.kind is CallKind.TOOL:
                    begun[index] = name = d.args(index)["value"]
                    record.add((round(call.at, 5), "begins", name))
                    due[index] += self.length(name)
            index = min(due, key=due.get)
            d.now = min(due[index], stop_at)
            assert d.now < START + 500, "it hangs"
            if d.now == stop_at:
                d.stop()
                stop_at = math.inf
                continue
            if index in begun:
                record.add((round(d.now, 5), "ends", begun[index]))
            d.answer(index)
        assert d.run.ended.status is (
            OutcomeStatus.FAILED if self.fails else OutcomeStatus.CANCELLED
        )
        again = Driver(main, replaying=True)
        for entry in d.journal:
            again.feed(entry, replaying=True)
        assert (again.handed, again.cancels) == (d.handed, d.cancels)
        return record

    def check(self):
        plain, agent = self.under_asyncio(), self.as_an_agent()
        (end,) = (at for at, *what in plain if what == ["ends", "tidy last"])

        def until_the_end(record):
            return sorted(each for each in record if each[0] <= end)

        def tidied(record):
            return {name for _, what, name in record if what == "ends" and "tidy" in name}

        assert until_the_end(agent) == until_the_end(plain)
        assert tidied(agent) == tidied(plain)
        assert all("tidy" in name for at, what, name in agent if what == "begins" and at > end)


@pytest.mark.parametrize("first", [0, 300, 600])
def test_a_cancelled_agent_does_as_under_asyncio(first):
    for seed in range(first, first + 300):
        program = Program(seed)
        try:
            program.check()
        except Exception as error:
            error.add_note(f"seed {seed}, stopped at {program.stop_at}:\n{program.source}")
            raise
