"""A session that is kept in memory still gets its messages while others wait for room."""

import asyncio
from contextlib import suppress

import pytest

import stoker
from stoker.errors import Refused
from tests.host import test_host_budget as budget
from tests.host.rig import simulated


@pytest.mark.parametrize("kept_by", ["timeline", "messages", "questions", "its timeouts"])
@simulated(hosts=1, policy="blind")
async def test_messages_that_would_free_memory_are_taken(c, kept_by):
    @c.app.tool
    async def load() -> str:
        return "x" * budget.SIZE

    @c.app.agent
    async def waiter(every_s: float | None) -> str:
        await load()
        while True:
            with suppress(TimeoutError):
                async with asyncio.timeout(every_s):
                    return await stoker.receive(str)

    async def poll(session):
        while True:
            await getattr(session, kept_by)()
            await asyncio.sleep(1)

    await budget.begin(c)
    old = await c.user.open("heavy", {"seconds": 0.1})
    await asyncio.sleep(200)  # It has left memory.
    await c.user.open("heavy", {"seconds": 850})
    sessions, tasks, every_s = [], [], 1.0 if kept_by == "its timeouts" else None
    with suppress(Refused):
        for _ in range(40):
            sessions.append(await c.user.open("waiter", {"every_s": every_s}, wait=False))
            tasks += [] if every_s else [asyncio.create_task(poll(sessions[-1]))]
            await asyncio.sleep(2)
    patient = c.client(timeout_s=None)
    woke = asyncio.create_task(patient.session(old.id).send(0.1))
    await asyncio.sleep(3)
    assert c.hosts["host-0"]._rt.budget.is_awaited
    async with asyncio.timeout(60):
        await asyncio.gather(woke, *(patient.session(each.id).send("bye") for each in sessions))
    for task in tasks:
        task.cancel()
