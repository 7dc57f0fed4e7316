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


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="by its first wait, the clean-up no longer refers to the queue",
)
def test_a_task_that_a_clean_up_wakes_before_its_first_wait_goes_on():
    done, _ = cancelled("""
        async def main():
            queue = asyncio.Queue()
            task = asyncio.create_task(serve('write', queue))
            try:
                await stoker.receive()
            finally:
                await queue.put('audit'); await steps('tidy')
    """)
    assert "write audit 1" in done


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="only a task that itself waits on the queue is woken"
)
@pytest.mark.parametrize(
    "wait", ["await asyncio.wait_for(queue.get(), 1e6)", "await echo('busy'); await queue.get()"]
)
def test_a_writer_gets_what_the_clean_up_puts_in_its_queue(wait):
    done, _ = cancelled(f"""
        async def main():
            async def writer():
                {wait}
                await echo('audit')
            queue, task = asyncio.Queue(), asyncio.create_task(writer())
            try:
                await stoker.receive()
            finally:
                await queue.put(1); await steps('tidy'); await steps('tidy'); task.cancel()
    """)
    assert "audit" in done


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="only a sleep of the clean-up's own task counts"
)
def test_a_sleep_in_a_shielded_clean_up_gives_work_time():
    done, _ = cancelled("""
        async def main():
            async def grace():
                if not task.done(): await asyncio.sleep(5)
                task.cancel()
            task = asyncio.create_task(pipeline())
            try:
                await stoker.receive()
            finally:
                await asyncio.shield(grace())
    """)
    assert "deploy" in done


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="tasks that clean up together release their work together",
)
def test_another_task_s_sleep_lets_nothing_go_on_that_is_cancelled_first():
    done, _ = cancelled("""
        async def main():
            async def developer():
                try: await stoker.receive()
                finally: await asyncio.sleep(0.1); await steps('tidy')
            task = asyncio.create_task(pipeline())
            try:
                await asyncio.gather(developer())
            finally:
                task.cancel()
    """)
    assert "deploy" not in done


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="it is cancelled only once no task is cleaning up"
)
def test_work_that_went_on_stops_when_its_clean_up_is_over():
    done, _ = cancelled("""
        async def main():
            async def later():
                await asyncio.sleep(3); await echo('deploy')
            async def watcher():
                try: await asyncio.Event().wait()
                finally: await asyncio.sleep(5)
            task, other = asyncio.create_task(later()), asyncio.create_task(watcher())
            try:
                await stoker.receive()
            finally:
                await asyncio.sleep(0.1); await echo(task.done())
    """)
    assert "deploy" not in done
