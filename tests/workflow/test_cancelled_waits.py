"""A cancel that succeeds leaves nothing behind, and every wait can be cancelled."""

import asyncio
from contextlib import asynccontextmanager, suppress

import anyio
import pytest

import stoker
from stoker.protocol.outcomes import OutcomeStatus
from stoker.workflow.calls import CallKind
from stoker.workflow.replay import pending
from tests.workflow.driver import Driver, echo
from tests.workflow.hosting import finish, out, replay, ring, waiting


async def directly(future):
    return await future


async def in_a_group(future):
    async with asyncio.TaskGroup() as group:
        group.create_task(future)


WAITS = {
    "await": directly,
    "group": in_a_group,
    "gather": lambda f: directly(asyncio.gather(f)),
    "gather all": lambda f: directly(asyncio.gather(f, asyncio.sleep(999), return_exceptions=True)),
    "wait_for": lambda f: asyncio.wait_for(f, 999),
    "wait_for a gather": lambda f: asyncio.wait_for(asyncio.gather(f), 999),
}


@pytest.mark.parametrize("cancels", [True, False])
@pytest.mark.parametrize("wait", WAITS)
def test_only_a_leftover_tasks_own_cancel_reaches_anothers_call(wait, cancels):
    seen = []

    async def main():
        async def watch():
            try:
                await WAITS[wait](build)
            finally:
                seen.extend([build.cancelled(), cancels and build.cancel()])

        echo(["deploy", build := echo("build")])
        asyncio.create_task(watch())  # noqa: RUF006
        await echo("main")

    (d := Driver(main)).answer(2)
    assert seen == [False, cancels] and (0 in d.cancels) == cancels
    d.answer(0, "built")
    assert (1 in d.out) != cancels


@pytest.mark.parametrize("wait", WAITS)
def test_a_timeout_ends_the_wait_for_a_queued_event(wait):
    async def main():
        stoker.emit(echo("slow"))
        with suppress(TimeoutError):
            async with asyncio.timeout(1):
                await WAITS[wait](stoker.emit("next"))
        await echo("timed out")

    ring(d := Driver(main))
    assert "timed out" in out(d)


def stop_button(clean_up_fails):
    app, log = stoker.App("stop"), []

    @app.tool
    async def note(what: str) -> None:
        await asyncio.sleep(1 if what == "unlock" else 0)
        if what == "unlock" and clean_up_fails:
            raise OSError("still locked")
        log.append(what)

    @app.agent
    async def child() -> None:
        try:
            await asyncio.sleep(3600)
        finally:
            await note("unlock")

    @app.agent
    async def main() -> None:
        async with asyncio.TaskGroup() as group:
            job = group.create_task(child())
            await asyncio.sleep(1)
            job.cancel()
        await note("lock")

    return app, main, log


def test_a_task_group_waits_for_a_cancelled_childs_clean_up(rehearse):
    app, main, log = stop_button(clean_up_fails=False)
    assert rehearse(app, main).result is None and log == ["unlock", "lock"]


def test_a_cancelled_childs_failed_clean_up_reaches_its_parent(rehearse):
    app, main, _ = stop_button(clean_up_fails=True)
    with pytest.raises(Exception, match="still locked"):
        assert rehearse(app, main).result


@pytest.mark.parametrize("fails", [False, True])
def test_a_child_that_ends_before_it_hears_of_its_cancel_counts_as_cancelled(fails):
    app = stoker.App("race")

    @app.agent
    async def child() -> int:
        return 1

    async def main():
        echo(future := child())
        await echo("first")
        assert future.cancel()
        await asyncio.wait([future])
        return future.cancelled()

    (d := Driver(main)).answer(2)
    d.fail(0) if fails else d.answer(0, 1)
    assert d.result is True and not d.out


@pytest.mark.parametrize("restarts", [False, True])
def test_a_question_stays_open_after_a_return_if_its_answer_is_needed(restarts):
    async def main(order: str = ""):
        stoker.ask_user("Unused?")
        (stoker.restart if restarts else echo)(stoker.ask_user("Which order?"))

    d = Driver(main)
    assert waiting(d, CallKind.QUESTION) == [1]
    d.answer(1, "A1")
    assert d.run.ended.value == b'{"order":"A1"}' if restarts else finish(d) == ["A1"]


def test_it_is_withdrawn_once_the_call_that_needs_it_has_failed():
    async def main():
        echo([stoker.ask_user("Which order?"), echo("account")])

    (d := Driver(main)).fail(1)
    d.confirm_cancels()
    assert d.cancels == [0] and d.failure.kind == "Boom"


def test_a_cancelled_agent_ends_as_cancelled_though_an_event_has_failed():
    async def main():
        stoker.emit(echo("bad"))
        try:
            await echo("long")
        finally:
            await asyncio.sleep(1)

    (d := Driver(main)).fail(0)
    d.stop()
    d.confirm_cancels()
    ring(d)
    assert d.run.ended.status is OutcomeStatus.CANCELLED


def test_cancelled_calls_leave_the_limit_at_once(monkeypatch):
    async def main():
        calls = [echo(n) for n in range(6)]
        await asyncio.sleep(1)
        for call in calls:
            call.cancel()
        await asyncio.gather(*map(echo, "abcdef"))

    monkeypatch.setattr(pending, "PENDING_CALLS_MAX", 10)
    ring(d := Driver(main))
    assert finish(d) == [*"abcdef"]


@pytest.mark.parametrize("wrap", [lambda f: f, asyncio.create_task, asyncio.gather, asyncio.shield])
def test_waiting_for_the_first_exception_does_not_handle_it(wrap):
    async def main():
        await asyncio.wait([wrap(echo("bad")), echo("good")], return_when=asyncio.FIRST_EXCEPTION)

    (d := Driver(main)).fail(0)
    finish(d)
    assert d.failure.kind == "Boom"


class Later:
    def __init__(self, number):
        self.number = number

    def __await__(self):
        return echo(self.number).__await__()


async def stream(number):
    yield await echo(number)


@pytest.mark.parametrize("make", [Later, lambda number: anext(stream(number))])
def test_as_completed_starts_any_awaitables_in_the_order_given(make):
    async def main():
        for each in asyncio.as_completed([make(number) for number in range(40)]):
            await each

    assert finish(Driver(main)) == [*range(40)]


def test_what_a_cancelled_anyio_group_shows_its_tasks_is_the_same_in_each_replay():
    async def main():
        async def wait(number, future):
            try:
                await future
            except BaseException as error:
                seen.append([number, type(error).__name__])

        seen, future = [], None
        async with anyio.create_task_group() as group:
            for number in range(12):
                group.start_soon(wait, number, future := echo(future))
            await asyncio.sleep(1)
            group.cancel_scope.cancel()
        return seen

    ring(d := Driver(main))
    finish(d)
    others = [Driver(main) for _ in range(20)]
    assert all(replay(other, d.journal).result == d.result for other in others)


def test_a_cancelled_anyio_group_wakes_every_task_inside_its_gathers():
    async def main():
        async def inner(name):
            try:
                await echo(name)
            finally:
                ended.append(name)

        ended = []
        with anyio.move_on_after(1):
            async with anyio.create_task_group() as group:
                for names in ("ab", "cd", "ef"):
                    group.start_soon(lambda n: directly(asyncio.gather(*map(inner, n))), names)
        return sorted(ended)

    ring(d := Driver(main))
    finish(d)
    assert d.result == [*"abcdef"]


def test_an_anyio_scope_can_be_cancelled_at_an_emit():
    async def main():
        with anyio.move_on_after(1):
            await stoker.emit("slow")
        await echo("after")

    ring(d := Driver(main))
    assert "after" in out(d)


@asynccontextmanager
async def tidying():
    try:
        yield
    finally:
        await echo("tidy")


async def tidy_work():
    async with tidying():
        await echo("long")


@pytest.mark.parametrize("wait", WAITS)
def test_a_repeated_cancel_leaves_a_clean_up_alone(wait):
    async def main():
        await WAITS[wait](tidy_work())

    d = Driver(main)
    for _ in range(3):
        d.stop()
    assert finish(d) == ["tidy"] and d.run.ended.status is OutcomeStatus.CANCELLED


def test_a_repeated_cancel_stops_an_agent_that_has_gone_back_to_work():
    async def main():
        while True:
            with suppress(stoker.CallFailed):
                await tidy_work()

    (d := Driver(main)).stop()
    d.fail(out(d)["tidy"])
    d.stop()
    assert finish(d) == ["tidy"] and d.run.ended.status is OutcomeStatus.CANCELLED


@pytest.mark.parametrize("wait", [asyncio.create_task, asyncio.gather])
def test_a_repeated_cancel_reaches_an_awaited_task_that_has_gone_back_to_work(wait):
    async def work():
        with suppress(asyncio.CancelledError):
            await echo("long")
        await echo("more")

    async def main():
        await wait(work())

    (d := Driver(main)).stop()
    assert [*out(d)] == ["more"]
    d.stop()
    assert finish(d) == [] and d.run.ended.status is OutcomeStatus.CANCELLED
