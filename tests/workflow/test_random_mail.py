"""Random agents are sent numbered messages. Each is read once, or is still queued at the end."""

import asyncio
import contextlib
import inspect
from collections import Counter
from random import Random

import msgspec
import pytest

import stoker
from stoker.protocol.outcomes import Status
from stoker.workflow.calls import Kind
from stoker.workflow.replay.inbox import UNREAD
from tests.workflow.driver import Driver, echo, model, other

MISHAPS = stoker.CallFailed, TimeoutError


class Reader:
    """Whenever it gets hold of a message, it notes that in `read`."""

    def __init__(self, read):
        self.read, self.chat, self.held, self.tasks = read, model.chat(), [], []

    def note(self, *values):
        for value in values:
            if isinstance(value, list):
                self.note(*value)
            elif isinstance(value, str) and value.startswith("message"):
                self.read.append(value)

    async def play(self, plan):
        name, *plans = plan
        with contextlib.suppress(*MISHAPS):
            await getattr(self, name)(*plans)

    async def plain(self):
        self.note(await stoker.receive(str))

    async def work(self):
        await other()

    async def sleep(self):
        await asyncio.sleep(2)

    async def tool_argument(self):
        await echo([stoker.receive(str), other()])

    async def prompt(self):
        await self.chat.ask(stoker.receive(str))

    async def bad_argument(self):
        with contextlib.suppress(stoker.BadRequest):
            echo(stoker.receive(str), no_such_parameter=1)

    async def gathered(self):
        self.note(await asyncio.gather(stoker.receive(str), other(), stoker.receive(str)))

    async def shielded(self):
        self.note(await asyncio.shield(stoker.receive(str)))

    async def shielded_and_gathered(self):
        self.note(await asyncio.gather(asyncio.shield(stoker.receive(str)), other()))

    async def nested_gather(self):
        self.note(await asyncio.gather(asyncio.gather(stoker.receive(str)), other()))

    async def as_task(self):
        self.note(await asyncio.gather(asyncio.create_task(stoker.receive(str)), other()))

    async def shielded_gather(self):
        self.note(await asyncio.shield(asyncio.gather(stoker.receive(str), self.sleep())))

    async def in_a_group(self):
        with contextlib.suppress(ExceptionGroup):
            async with asyncio.TaskGroup() as group:
                message = group.create_task(stoker.receive(str), name="message")
                group.create_task(other())
            self.note(message.result())

    async def wait_for(self):
        self.note(await asyncio.wait_for(stoker.receive(str), 1))

    async def raced(self):
        message, call = stoker.receive(str), other()
        done, _ = await asyncio.wait([message, call], return_when="FIRST_COMPLETED", timeout=3)
        call.cancel()
        if done == {message}:
            self.note(message.result())

    async def waited(self):
        message, call = stoker.receive(str), other()
        await asyncio.wait([message, call], return_when="FIRST_EXCEPTION")
        call.result()
        self.note(message.result())

    async def first_completed(self):
        call = other()
        try:
            for first in asyncio.as_completed([stoker.receive(str), call]):
                self.note(await first)
                break
        finally:
            call.cancel()

    async def prefetched(self):
        message = stoker.receive(str)
        await other()
        self.note(await message)

    async def backwards(self):
        first, second = stoker.receive(str), stoker.receive(str)
        self.note(await second)
        self.note(await first)

    async def hold(self):
        self.held.append(stoker.receive(str))

    async def poll(self):
        if self.held and self.held[-1].done() and not self.held[-1].cancelled():
            self.note(self.held.pop().result())

    async def drop(self):
        for each in (*self.held[-1:], *self.tasks[-1:]):
            each.cancel()

    async def restart(self):
        stoker.restart()

    async def each(self, *plans):
        for plan in plans:
            await self.play(plan)

    async def together(self, *plans):
        await asyncio.gather(*map(self.play, plans), return_exceptions=True)

    async def group(self, *plans):
        async with asyncio.TaskGroup() as group:
            for plan in plans:
                group.create_task(self.play(plan))

    async def timeout(self, *plans):
        async with asyncio.timeout(2):
            await self.each(*plans)

    async def background(self, *plans):
        self.tasks.append(asyncio.create_task(self.each(*plans)))

    async def clean_up(self, first, *plans):
        try:
            await self.play(first)
        finally:
            await self.each(*plans)


BRANCHES = ["each", "together", "group", "timeout", "timeout", "background", "clean_up"]
LEAVES = [
    name for name, method in vars(Reader).items()
    if inspect.iscoroutinefunction(method) and name not in (*BRANCHES, "play")
]  # fmt: skip


def draw_plan(chance, depth=0):
    if depth == 3 or (depth and chance.random() < 0.5):
        return (chance.choice(LEAVES),)
    plans = [draw_plan(chance, depth + 1) for _ in range(chance.randint(1, 4))]
    return chance.choice(BRANCHES), *plans


class Host:
    """Runs one plan until it restarts, answering its calls at random."""

    def __init__(self, plan, args, **options):
        self.read, self.passed, self.calls_seen = [], [], set()

        async def main():
            await Reader(self.read).play(plan)
            stoker.restart()

        self.d = Driver(main, args, **options)

    def play(self, chance, queued):
        d = self.d
        while d.out:
            self.note_calls()
            index = chance.choice(list(d.out))
            call, roll = d.out[index], chance.random()
            d.now += chance.choice([0, 0, 0.5, 3])
            if index in d.cancels and roll < 0.6:
                d.answer(index, status=Status.CANCELLED)
            elif call.kind is Kind.RECEIVE:
                d.answer(index, next(queued))
            elif call.name == "other" and roll > 0.6:
                d.fail(index)
            elif call.kind is Kind.MODEL:
                d.say(index, "a reply")
            else:
                d.answer(index)

    def note_calls(self):
        for index in self.d.out.keys() - self.calls_seen:
            self.calls_seen.add(index)
            if self.d.out[index].name == "echo":
                self.passed.append(self.d.args(index)["value"][0])
            elif self.d.out[index].kind is Kind.MODEL:
                self.passed.append(self.d.prompt(index)[-1])


def check(seed):
    chance, sent, taken, args = Random(seed), [], [], b"{}"

    def queued():
        while True:
            sent.append(f"message {len(sent)}")
            yield sent[-1]

    for _run in range(3):
        plan = draw_plan(chance)
        host = Host(plan, args)
        host.play(chance, queued())
        again = Host(plan, args, replaying=True)
        for entry in host.d.journal:
            again.d.feed(entry, replaying=True)
        first, second = host.d, again.d
        assert (second.handed, second.cancels) == (first.handed, first.cancels)
        assert again.read == host.read
        ended = first.run.ended
        assert second.run.ended.status is ended.status
        if ended.status is Status.FAILED:  # It left a call behind, which then failed.
            assert first.failure.kind in ("Boom", "Cancelled", "CancelledError"), first.failure
            return False
        assert ended.status is Status.RESTARTED and second.run.ended == ended
        args = ended.value
        taken += host.read + host.passed
        unread = msgspec.json.decode(args).get(UNREAD, [])
        assert Counter(taken + unread) == Counter(sent), (seed, plan)
        assert unread == [message for message in sent if message in unread]
    return True


@pytest.mark.parametrize("first", range(0, 1200, 400))
def test_each_message_is_read_once_or_is_still_queued(first):
    assert sum(map(check, range(first, first + 400))) > 200
