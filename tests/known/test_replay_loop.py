"""Open bugs of an agent's loop."""

import asyncio
from contextlib import suppress
from random import Random

import msgspec
import pytest

import stoker
from stoker.workflow.calls import LOOP_RULES, Kind
from stoker.workflow.replay.inbox import UNREAD
from tests.host.rig import crash_hosts, simulated
from tests.workflow.driver import Driver, echo, other
from tests.workflow.test_clean_up import Program, cancelled
from tests.workflow.test_like_asyncio import check_programs
from tests.workflow.test_outlasted_receives import FORMS, converse
from tests.workflow.test_receives import ring, send
from tests.workflow.test_ties import GATHERED, POLLING, check_child_is_cancelled, stop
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


CANCELLED_LATE = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the clean-up may be giving that task time"
)


@CANCELLED_LATE
@pytest.mark.parametrize(
    "first",
    [
        "await steps('tidy')",
        "for _ in range(150): await echo('tidy')",
        "while left: await echo(left.pop()); await asyncio.sleep(1)",
        "await asyncio.gather(limited(), limited(), limited())",
    ],
)
def test_a_task_that_a_clean_up_cancels_late_starts_nothing_meanwhile(first):
    done, _ = cancelled(f"""
        async def main():
            async def limited():
                async with limit: await echo('tidy')
            task, left, limit = asyncio.create_task(pipeline()), ['tidy'] * 5, asyncio.Semaphore()
            try:
                await stoker.receive()
            finally:
                {first}
                task.cancel()
    """)
    assert "deploy" not in done


@CANCELLED_LATE
@pytest.mark.parametrize("first", [0, 200])
def test_no_job_that_a_random_clean_up_only_cancels_begins_a_call(first):
    for seed in range(first, first + 200):
        program = Program(seed)
        begun, _ = program.run(LOOP_RULES, Random(seed))
        allowed = ("tidy", "wanted", *["dropped"] * (not program.is_traced))
        assert [name for name in begun if not name.startswith(allowed)] == []


@CANCELLED_LATE
def test_another_task_s_clean_up_lets_nothing_go_on_that_the_agent_s_cancels_first():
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="naming a call ties it")
def test_a_call_whose_id_alone_a_clean_up_reads_does_not_start():
    async def main():
        deploy = echo(echo("build"))
        try:
            await stoker.receive()
        except asyncio.CancelledError:
            await echo("log")
            return deploy.id

    d = Driver(main)
    d.stop()
    d.answer(0, "deploy")
    assert "deploy" not in out(d)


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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only names in the code are followed")
def test_a_clean_up_keeps_a_task_that_it_finds_by_a_computed_name():
    done, _ = cancelled("""
        async def main():
            it, kind = Holder(), 'release'
            it.release_task = asyncio.create_task(pipeline())
            try:
                await stoker.receive()
            finally:
                await echo('log'); await asyncio.wait([getattr(it, kind + '_task')])
    """)
    assert "deploy" in done


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a list ties the lock's holder")
def test_a_gathered_clean_up_that_sleeps_gets_the_lock_of_a_task_that_shares_its_data():
    assert "last" in stop("""
        async def supervise():
            spawn(hold(lock := asyncio.Lock(), log := []))
            try: await asyncio.Event().wait()
            finally:
                await asyncio.sleep(1)
                async with lock: log.append(await echo('last'))
        async def main(): await asyncio.gather(supervise(), stoker.receive())
    """)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the agent may never read the first")
@pytest.mark.parametrize("form", FORMS)
@pytest.mark.parametrize(
    "rest",
    [
        "await race(a); b = await receive(); return [await a, b]",
        "await race(a); b = await receive(); return [await echo(await a), b]",
        "await race(a); b = await receive()\nif b: return [await a, b]",
        "await race(it.a); b = await receive(); return [await it.a, b]",
        "_, rest = await race(a); b = await receive(); return [await rest.pop(), b]",
        "await next(as_completed([a, echo()])); b = await receive(); return [await a, b]",
    ],
    ids=["await", "call", "branch", "attribute", "container", "as_completed"],
)
def test_any_receive_keeps_its_place_after_a_wait_that_other_work_ended(form, rest):
    assert converse("it.a = a = RACER; " + rest, form) == [1, 2]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it counts as given up")
@pytest.mark.parametrize(
    "race",
    [
        "race(shield(a))",
        "race(gather(a))",
        "race(create_task(wait_for(a, 1e6)))",
        "next(as_completed([a, echo()]))",
    ],
)
def test_receives_that_are_made_together_keep_their_order_after_any_race(race):
    body = f"a, b = RACER, RACER; await {race}; b = await b; return [await a, b]"
    assert converse(body) == [1, 2]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a set counts as readable")
def test_a_receive_that_a_wait_left_to_be_cancelled_lets_one_that_was_made_with_it_pass():
    async def main():
        stop, answer = stoker.receive(int), stoker.receive(int)
        _, rest = await asyncio.wait([echo(), stop], return_when=asyncio.FIRST_COMPLETED)
        got = await answer
        for each in rest:
            each.cancel()
        return got

    d = Driver(main)
    d.answer(2)
    send(d, 1)
    d.confirm_cancels()
    assert d.run.ended and d.result == 1


@pytest.mark.xfail(strict=True, raises=stoker.BadRequest, reason="one given up on is counted")
def test_a_message_is_not_checked_against_a_receive_whose_own_is_queued():
    async def main():
        stop = stoker.receive(str)
        await asyncio.wait([stop], timeout=1)
        name = stoker.receive(str)
        await echo("draft")
        return [await name, await stoker.receive(int)]

    ring(d := Driver(main))
    send(d, "Ann")
    for index, call in d.out.items():
        if call.kind is Kind.RECEIVE:
            d.run.check_message(index, b"41")
