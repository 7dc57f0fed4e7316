"""Open bugs of an agent's loop."""

import asyncio

import pytest

import stoker
from tests.host.rig import crash_hosts, simulated
from tests.workflow.driver import Driver, echo
from tests.workflow.test_wind_down import finish, in_a_task


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="an agent may still handle a failure that it holds, and no status names one",
)
@simulated(hosts=1)
async def test_a_failure_that_is_held_for_ever_comes_to_light(c):
    @c.app.tool
    async def archive(text: str) -> None:
        raise OSError("the archive is down")

    @c.app.agent
    async def clerk() -> None:
        saves = []
        while True:
            saves.append(archive(await stoker.receive(str)))

    await crash_hosts(c)
    session = await c.user.open("clerk", {})
    await session.send("a note")
    await asyncio.sleep(5)
    assert "archive is down" in repr(await session.status())


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="work is cancelled before the clean-up has shown that it needs it",
)
@pytest.mark.parametrize("through_a_queue", [False, True])
def test_clean_up_may_wait_for_earlier_tasks_in_any_way(through_a_queue):
    async def main():
        queue, tasks = asyncio.Queue(), [asyncio.create_task(in_a_task(name)) for name in "ab"]
        for task in tasks:
            queue.put_nowait(task.get_name())
            task.add_done_callback(lambda task: task.cancelled() or queue.task_done())
        try:
            await asyncio.sleep(1000)
        finally:
            for task in tasks:
                await (queue.join() if through_a_queue else task)
            await echo("release")

    d = Driver(main)
    d.stop()
    assert finish(d) == ["a", "b", "release"]
