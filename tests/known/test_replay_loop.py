"""Open bugs of an agent's loop."""

import asyncio
from contextlib import suppress

import msgspec
import pytest

import stoker
from stoker.host.storage.committer import Committer
from stoker.workflow.replay.mailbox import UNREAD
from tests.host.rig import crash_hosts, reach, simulated
from tests.host.test_bad_moments import pause_everyone, unanswered
from tests.workflow.driver import Driver, echo, other
from tests.workflow.test_clean_up import cancelled
from tests.workflow.test_like_asyncio import check_programs
from tests.workflow.test_ties import GATHERED, POLLING, check_child_is_cancelled
from tests.workflow.test_wind_down import check_trees, out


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


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the clean-up may be giving that task time"
)
def test_a_task_that_a_clean_up_cancels_late_starts_nothing_meanwhile():
    done, _ = cancelled("""
        async def main():
            task = asyncio.create_task(pipeline())
            try:
                await stoker.receive()
            finally:
                await steps('tidy'); task.cancel()
    """)
    assert "deploy" not in done


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="plain data ties only a clean-up that sleeps"
)
def test_a_task_sees_a_flag_that_a_clean_up_sets_before_its_calls():
    done, _ = cancelled("""
        async def main():
            async def work():
                while not stop: await echo('work')
                await echo('flush')
            stop, task = False, asyncio.create_task(work())
            try:
                await stoker.receive()
            finally:
                stop = True; await steps('tidy')
    """)
    assert "flush" in done


TIED_BY_SELF = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a clean-up that sleeps keeps all that shares `self`"
)


@TIED_BY_SELF
@pytest.mark.parametrize("how", ["cancel", "fail"])
def test_random_trees_of_tasks_stop_working_and_all_clean_up(how):
    check_trees(how)


@TIED_BY_SELF
@pytest.mark.parametrize("first", range(0, 1500, 500))
def test_random_programs_do_as_under_asyncio_and_then_keep_their_promises(first):
    check_programs(first)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a task that a clean-up waits for is not cancelled"
)
def test_a_leftover_task_may_wait_for_its_endless_child_to_be_cancelled():
    done, _ = cancelled("""
        async def main():
            async def tick():
                while True: await echo('tick')
            async def supervise():
                child = asyncio.create_task(tick())
                try: await stoker.receive()
                finally: await asyncio.wait([child]); await echo('last')
            await asyncio.wait([asyncio.create_task(supervise())])
    """)
    assert "last" in done


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it may be polling for a task's work")
def test_a_gathered_task_may_poll_until_its_endless_child_is_cancelled():
    check_child_is_cancelled(POLLING, GATHERED, "pass")


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a task that a clean-up waits for is not cancelled"
)
@pytest.mark.parametrize("waits_for", ["task", "event"])
def test_an_agent_that_returns_ends_though_a_leftover_task_waits_for_its_endless_child(waits_for):
    async def tick(stopped):
        try:
            while True:
                await echo("tick")
        finally:
            stopped.set()

    async def supervise():
        child = asyncio.create_task(tick(stopped := asyncio.Event()))
        try:
            await asyncio.Event().wait()
        finally:
            await (stopped.wait() if waits_for == "event" else asyncio.wait([child]))

    async def main():
        task = asyncio.create_task(supervise())
        await echo("answer")
        return task.done()

    d = Driver(main)
    d.answer(out(d)["answer"])
    d.confirm_cancels()
    assert d.run.ended and d.result is False


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="plain data ties only a clean-up that sleeps"
)
def test_a_clean_up_may_poll_for_a_task_s_work_by_making_calls():
    done, _ = cancelled("""
        async def main():
            async def flush():
                await pipeline(); pending.clear()
            pending, task = [1], asyncio.create_task(flush())
            try:
                await stoker.receive()
            finally:
                while pending: await echo('poll')
    """)
    assert "deploy" in done


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="its result waits behind that of the tied call"
)
@simulated(hosts=1)
async def test_a_paused_session_can_be_cancelled_though_tied_work_has_a_large_result(
    c, monkeypatch
):
    @c.app.tool
    async def make(size: int, seconds: float) -> str:
        await asyncio.sleep(seconds)
        return "x" * size

    @c.app.agent
    async def greedy() -> None:
        large = asyncio.gather(make(1_100_000, 10), make(300_000, 11))
        try:
            await asyncio.sleep(1e5)
        finally:
            await make(1, 0)
            large.cancel()

    await crash_hosts(c)
    session = await c.user.open("greedy", {})
    await asyncio.sleep(5)
    with monkeypatch.context() as patch:
        patch.setattr(Committer, "_commit", unanswered)
        await reach(lambda: c.counters()["records_withheld"] == 1)
        pause_everyone(c, monkeypatch)
    await session.cancel()
    await asyncio.sleep(60)
    assert (await session.status()).state == "cancelled"
