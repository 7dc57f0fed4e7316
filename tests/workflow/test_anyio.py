"""anyio's task groups and cancel scopes replay."""

import asyncio
from contextlib import suppress

import anyio
import anyio.lowlevel

import stoker
from tests.workflow.driver import Driver, echo
from tests.workflow.hosting import finish, ring
from tests.workflow.test_cancellation import careful


def test_a_cancelled_group_wakes_its_tasks_oldest_first():
    async def main():
        async def wait(number):
            try:
                await (echo(number) if number % 2 else anyio.sleep_forever())
            finally:
                order.append(number)

        order = []
        async with anyio.create_task_group() as group:
            for number in range(30):
                group.start_soon(wait, number)
            await anyio.lowlevel.checkpoint()
            group.cancel_scope.cancel()
        return order

    for _ in range(20):
        finish(d := Driver(main))
        assert d.result == [*range(30)]


def test_a_failed_group_s_clean_ups_make_the_same_calls_at_each_replay(rehearse):
    app = stoker.App("groups")

    @app.tool
    async def note(what: str) -> str:
        return what

    @app.agent
    async def main() -> list[str]:
        async def work(number, task_status):
            task_status.started()
            try:
                await anyio.sleep(60)
            finally:
                with anyio.CancelScope(shield=True):
                    notes.append(await note(f"tidy {number}"))

        notes = []
        with suppress(ExceptionGroup):
            async with anyio.create_task_group() as group:
                for number in range(8):
                    await group.start(work, number)
                raise ValueError(await note("fail"))
        return notes

    assert rehearse(app, main).result == [f"tidy {number}" for number in range(8)]


def test_a_scope_may_be_cancelled_around_an_asyncio_group_that_cleans_up():
    async def main():
        with anyio.move_on_after(1):
            async with asyncio.TaskGroup() as group:
                group.create_task(careful())
        return await echo("after")

    d = Driver(main)
    ring(d)
    assert finish(d) == ["tidy 1", "tidy 2", "after"]
