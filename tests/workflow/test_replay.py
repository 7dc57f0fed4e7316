"""Random agents meet random outcomes in random orders, and must replay exactly."""

import asyncio
import contextlib
from random import Random

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from xxhash import xxh3_64_hexdigest

import stoker
from stoker.protocol.outcomes import Status
from stoker.workflow.calls import KNOWN_LOOP_RULES, Kind
from tests.workflow.driver import Box, Driver, echo, model

LEAVES = ["tool", "use", "ask", "add", "fork", "method", "emit", "receive", "sleep", "drop", "dice"]
BRANCHES = ["each", "gather", "group", "race", "timeout", "completed", "locked", "queue", "finally"]
PLANS = st.recursive(
    st.tuples(st.sampled_from(LEAVES), st.booleans()),
    lambda inner: st.tuples(st.sampled_from(BRANCHES), st.lists(inner, min_size=1, max_size=4)),
    max_leaves=20,
)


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


def check_order(d):
    """One call at a time on each chat, object and inbox, and none before its dependencies."""
    lanes = [
        id(call.chat or call.object or call.kind)
        for call in d.out.values()
        if call.kind in (Kind.MODEL, Kind.METHOD, Kind.RECEIVE)
    ]
    assert len(lanes) == len(set(lanes))
    assert not {index for call in d.out.values() for index in call.after} & d.out.keys()
    assert len({index for index, *_ in d.handed}) == len(d.handed)
    assert all(call.at <= d.now + 100 for call in d.out.values())
    assert len(set(d.cancels)) == len(d.cancels)


def answer_one(d, chance):
    index = chance.choice(list(d.out))
    kind, roll = d.out[index].kind, chance.random()
    d.now += chance.choice([0, 0.5, 3])
    if roll > 0.97 and len(d.journal) < 100:
        d.stop()
    elif index in d.cancels and roll < 0.6:
        d.answer(index, status=Status.CANCELLED)
    elif 0.5 < roll < 0.7 and kind in (Kind.TOOL, Kind.MODEL, Kind.METHOD):
        d.fail(index)
    elif kind is Kind.MODEL:
        d.say(index, f"reply {index}")
    else:
        d.answer(index, index)


@settings(max_examples=400, deadline=None)
@given(PLANS, st.randoms(use_true_random=False))
def test_every_run_ends_and_replays_exactly(plan, chance):
    first, log = start(plan)
    while first.out:
        check_order(first)
        answer_one(first, chance)
    assert first.run.ended is not None
    if first.run.ended.status is Status.FAILED:
        assert first.failure.kind in ("CancelledError", "Boom", "Cancelled")

    abandoned, _ = start(plan, replaying=True)
    for entry in first.journal[: chance.randint(0, len(first.journal))]:
        abandoned.feed(entry, replaying=True)
    abandoned.run.close()
    assert not abandoned.run.calls and not abandoned.run.cancels

    second, replayed = start(plan, replaying=True)
    for entry in first.journal:
        second.feed(entry, replaying=True)
    assert (second.handed, second.cancels, replayed) == (first.handed, first.cancels, log)
    assert second.run.ended == first.run.ended


def draw_plan(chance, depth=0):
    if depth == 3 or (depth and chance.random() < 0.4):
        return chance.choice(LEAVES), chance.random() < 0.7
    branches = [draw_plan(chance, depth + 1) for _ in range(chance.randint(1, 4))]
    return chance.choice(BRANCHES), branches


def trace_of(seed, rules):
    chance = Random(seed)
    d, _ = start(draw_plan(chance), rules=rules)
    while d.out:
        answer_one(d, chance)
    return repr([(index, mark, at) for index, _, mark, at, _ in d.handed])


@pytest.mark.parametrize("rules", KNOWN_LOOP_RULES)
def test_the_loop_s_rules_have_not_changed(rules):
    """Journals outlive releases. If a digest must change, so must `LOOP_RULES`."""
    traces = "".join(trace_of(seed, rules) for seed in range(200))
    digests = {1: "67c36a586df2035b", 2: "ff841141f99ad173", 3: "91e9b5390aecb108"}
    assert xxh3_64_hexdigest(traces.encode()) == digests[rules]
