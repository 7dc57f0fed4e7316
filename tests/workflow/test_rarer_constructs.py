"""Random programs with generators that are left early, anyio's scopes and rarer ways to wait. They
do as under plain asyncio, and a replay after any entry goes on as the first run did."""

import asyncio
from random import Random

import anyio
import pytest

from tests.workflow import test_like_asyncio as like
from tests.workflow.hosting import replay

BRANCHES = ["each", "group", "timeout", "scope", "nursery"]
LEAVES = ["work", "left_early", "first_items", "first_failure", "gathers"]


class Program(like.Program):
    async def pages(self, name, lock):
        async with lock, self.tidying(name, lambda: self.world.call(f"{name} tidy")):
            yield name

    async def left_early(self, name):
        lock = asyncio.Lock()
        for n in range(2):
            async for page in self.pages(f"{name}.{n}", lock):
                self.step(page)
                break

    async def first_items(self, name):
        async def items(n):
            await self.world.call(f"{name} item {n}")
            yield n

        for place, item in enumerate(asyncio.as_completed([anext(items(n)) for n in range(3)])):
            self.step(f"{name} place {place}", await item)

    async def first_failure(self, name):
        calls = [self.world.call(f"{name} {n} risky") for n in range(3)]
        done, _ = await asyncio.wait(calls, return_when=asyncio.FIRST_EXCEPTION)
        self.step(f"{name} done", len(done))

    async def gathers(self, name):
        async def one(n):
            try:
                await self.world.call(f"{name} part {n}")
            finally:
                self.step(f"{name} part {n}")

        await asyncio.gather(one(0), one(1))

    async def scope(self, name, *plans):
        with anyio.move_on_after(self.script.length(name)):
            await self.each(name, *plans)

    async def nursery(self, name, *plans):
        with anyio.move_on_after(self.script.length(name)):
            async with anyio.create_task_group() as group:
                for n, plan in enumerate(plans):
                    group.start_soon(self.play, f"{name}.{n}", plan)


@pytest.mark.parametrize("first", [0, 40])
def test_they_do_as_under_asyncio_and_replay_after_every_entry(first, monkeypatch):
    for name in "Program", "BRANCHES", "LEAVES":
        monkeypatch.setattr(like, name, globals()[name])
    compared = 0
    for seed in range(first, first + 40):
        compared += like.check(seed)
        d = like.Hosted(like.Script(seed)).run().d
        for count in range(len(d.journal) + 1):
            last = Random(count).randint(0, count)  # Its host may have stored no later decision.
            decided = tuple(each for each in d.decided if each[0] <= last)
            again = like.Hosted(like.Script(seed), replaying=True, decided=decided).d
            handed = replay(again, d.journal[:count]).handed
            assert handed == d.handed[: len(handed)], seed
            again.run.close()
    assert compared > 200
