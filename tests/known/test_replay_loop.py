"""Open bugs of an agent's loop."""

import asyncio
from contextlib import suppress

import msgspec
import pytest

import stoker
from stoker.workflow.replay.mailbox import UNREAD
from tests.host.rig import crash_hosts, simulated
from tests.workflow.driver import Driver, other
from tests.workflow.test_clean_up import cancelled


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
    strict=True, raises=AssertionError, reason="which branch the code will take cannot be known"
)
def test_a_receive_that_only_a_branch_not_taken_would_read_gives_its_message_back():
    async def main(again: bool = False):
        approval = stoker.receive(int)
        with suppress(stoker.CallFailed):
            await asyncio.gather(approval, other())
        return [await stoker.receive(int), again and await approval]

    d = Driver(main, msgspec.json.encode({UNREAD: [1, 2]}))
    d.fail(*d.out)
    assert d.result == [1, False]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a lock does not show who frees it")
def test_a_clean_up_that_waits_for_its_own_lock_lets_no_earlier_work_go_on():
    done, _ = cancelled("""
        async def main():
            async def limited():
                async with limit: await echo('tidy')
            task, limit = asyncio.create_task(pipeline()), asyncio.Semaphore()
            try:
                await stoker.receive()
            finally:
                await asyncio.gather(limited(), limited(), limited())
                task.cancel()
    """)
    assert "deploy" not in done
