"""A message is the agent's only once it has read it, or a call has started with it."""

import asyncio
import contextlib

import msgspec
import pytest

import stoker
from stoker.protocol.outcomes import Status
from stoker.workflow.calls import KNOWN_LOOP_RULES, Kind
from stoker.workflow.replay.inbox import UNREAD
from tests.workflow.driver import Driver, echo


def waiting(d, kind):
    return [index for index, call in d.out.items() if call.kind is kind and index not in d.cancels]


def send(d, *messages):
    for message in messages:
        d.confirm_cancels()
        d.answer(waiting(d, Kind.RECEIVE)[0], message)


def ring(d):
    d.now += 100
    d.answer(waiting(d, Kind.SLEEP)[0])


def unread(d):
    d.confirm_cancels()
    assert d.run.ended.status is Status.RESTARTED
    return msgspec.json.decode(d.run.ended.value).get(UNREAD, [])


@pytest.mark.parametrize(
    "wrap", [echo, asyncio.shield, lambda message: asyncio.shield(asyncio.gather(message))]
)
def test_a_receive_whose_reader_timed_out_takes_nothing_until_it_is_awaited(wrap):
    async def main():
        old = stoker.receive(str)
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(wrap(old), 1)
        return [await stoker.receive(str), await old]

    d = Driver(main)
    ring(d)
    send(d, "first", "second")
    assert d.result == ["first", "second"]


async def ask_the_user():
    return await stoker.receive(str)


@pytest.mark.parametrize(
    "give_up",
    [
        lambda task: asyncio.gather(task, asyncio.wait_for(asyncio.Event().wait(), 1)),
        lambda task: asyncio.wait_for(asyncio.shield(task), 1),
        lambda task: asyncio.wait([task], timeout=1),
    ],
    ids=["gather", "shield", "wait"],
)
@pytest.mark.parametrize("replaced", [False, True])
def test_a_task_that_was_given_up_on_yields_to_a_later_receive(give_up, replaced):
    async def main():
        task, got = asyncio.create_task(ask_the_user()), []
        with contextlib.suppress(TimeoutError):
            await give_up(task)
        if replaced:
            got.append(await stoker.receive(str))
        await echo("busy")
        return [*got, task.done() and task.result(), await stoker.receive(str)]

    d = Driver(main)
    ring(d)
    send(d, "first", *["second"] * replaced)
    d.answer(waiting(d, Kind.TOOL)[0])
    send(d, *["second"] * (not replaced))
    d.confirm_cancels()
    assert d.result == (["first", False, "second"] if replaced else ["first", "second"])


def test_a_task_that_was_given_up_on_is_served_when_nothing_else_can_happen():
    async def main():
        heard = asyncio.Queue()

        async def listen():
            heard.put_nowait(await stoker.receive(str))

        await asyncio.wait([asyncio.create_task(listen())], timeout=1)
        return [await stoker.receive(str), await heard.get()]

    d = Driver(main)
    ring(d)
    send(d, "first", "second")
    assert d.result == ["first", "second"]


def test_receives_that_are_made_together_keep_their_order():
    async def main():
        name, age = stoker.receive(str), stoker.receive(int)
        return [await age, await name]

    d = Driver(main)
    with pytest.raises(stoker.BadRequest):
        d.run.check_message(0, b"36")
    send(d, "Ada", 36)
    assert d.result == [36, "Ada"]


def test_a_message_is_checked_against_the_receive_that_will_get_it():
    async def main():
        await asyncio.wait([stoker.receive(int)], timeout=1)
        return await stoker.receive(str)

    d = Driver(main)
    ring(d)
    (index,) = waiting(d, Kind.RECEIVE)
    d.run.check_message(index, b'"text"')
    with pytest.raises(stoker.BadRequest):
        d.run.check_message(index, b"1")


@pytest.mark.parametrize("rules", KNOWN_LOOP_RULES)
@pytest.mark.parametrize("cancelled", [False, True])
def test_a_message_that_was_never_read_goes_to_the_next_run(rules, cancelled):
    async def main():
        await stoker.receive(str)
        held = stoker.receive(str)
        await asyncio.sleep(1)
        if cancelled:
            held.cancel()
        stoker.restart()

    d = Driver(main, rules=rules)
    send(d, "read", "unread")
    ring(d)
    assert unread(d) == ["unread"]


def test_a_listener_takes_no_message_while_a_restarting_agent_cleans_up():
    heard = []

    async def listen():
        while True:
            heard.append(await stoker.receive(str))

    async def main():
        try:
            await asyncio.wait([asyncio.create_task(listen())], timeout=1)
            stoker.restart()
        finally:
            await echo("clean-up")

    d = Driver(main)
    (receive,) = waiting(d, Kind.RECEIVE)
    ring(d)
    assert receive in d.cancels
    d.answer(receive, "on its way")
    d.answer(waiting(d, Kind.TOOL)[0])
    assert unread(d) == ["on its way"] and not heard


async def by_waiting():
    await asyncio.wait([stoker.receive()])


async def by_asking():
    signal = stoker.receive()
    while not signal.done():
        await echo("busy")


async def by_a_callback():
    event = asyncio.Event()
    stoker.receive().add_done_callback(lambda _: event.set())
    await event.wait()


async def by_a_group():
    async with asyncio.TaskGroup() as group:
        group.create_task(stoker.receive())


async def by_asking_a_gather():
    both = asyncio.gather(stoker.receive())
    while not both.done():
        await echo("busy")


@pytest.mark.parametrize(
    "notice", [by_waiting, by_asking, by_a_callback, by_a_group, by_asking_a_gather]
)
def test_a_message_that_serves_as_a_signal_is_not_given_again(notice):
    async def main():
        await notice()
        return await stoker.receive()

    d = Driver(main)
    send(d, "signal")
    for index in waiting(d, Kind.TOOL):
        d.answer(index)
    send(d, "next")
    assert d.result == "next"


def test_a_call_that_is_cancelled_before_it_leaves_gives_its_message_back():
    async def main():
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(1):
                await echo(stoker.receive(str))
        return await stoker.receive(str)

    d = Driver(main)
    d.now += 5
    send(d, "with the timeout due")
    d.confirm_cancels()
    assert d.result == "with the timeout due"


@pytest.mark.parametrize("rules", KNOWN_LOOP_RULES)
@pytest.mark.parametrize("notice", [by_waiting, by_a_callback, by_a_group])
@pytest.mark.parametrize("queued", [False, True])
def test_a_message_that_served_as_a_signal_is_not_handed_to_the_next_run(rules, notice, queued):
    async def main():
        await notice()
        stoker.restart()

    d = Driver(main, b'{"$unread": ["signal"]}' if queued else b"{}", rules=rules)
    send(d, *["signal"] * (not queued))
    assert unread(d) == []


@pytest.mark.parametrize("wait", [echo, lambda message: asyncio.wait([message])])
@pytest.mark.parametrize("cleans_up", [False, True])
def test_a_restart_does_not_wake_a_listener(wait, cleans_up):
    woken = []

    async def listen():
        woken.append(await wait(stoker.receive(str)))

    async def main():
        try:
            await asyncio.wait([asyncio.create_task(listen())], timeout=1)
            stoker.restart()
        finally:
            if cleans_up:
                await echo("clean-up")

    d = Driver(main)
    ring(d)
    for index in waiting(d, Kind.TOOL):
        d.answer(index)
    assert unread(d) == [] and not woken


def test_a_restart_s_clean_up_may_wait_for_a_listener():
    async def main():
        listener = asyncio.create_task(ask_the_user())
        try:
            stoker.restart()
        finally:
            assert await listener == "last"

    d = Driver(main)
    send(d, "last")
    assert unread(d) == []


@pytest.mark.parametrize("comes", ["before the failure", "after it", "to a later receive"])
def test_a_receive_with_a_timeout_takes_nothing_for_a_gather_that_fails(comes):
    async def main():
        with contextlib.suppress(stoker.CallFailed):
            await asyncio.gather(asyncio.wait_for(stoker.receive(str), 600), echo())
        await echo("recover")
        return await stoker.receive(str)

    d = Driver(main)
    send(d, *["first"] * (comes == "before the failure"))
    d.fail(waiting(d, Kind.TOOL)[0])
    send(d, *["first"] * (comes == "after it"))
    d.answer(waiting(d, Kind.TOOL)[0])
    send(d, *["first"] * (comes == "to a later receive"))
    d.confirm_cancels()
    assert d.result == "first"


async def slow_task():
    await echo()


@pytest.mark.parametrize("slow", [echo, slow_task])
@pytest.mark.parametrize("timed", [False, True])
@pytest.mark.parametrize(
    "give_up",
    [
        lambda both: asyncio.wait([both], timeout=1),
        lambda both: asyncio.wait_for(asyncio.shield(both), 1),
    ],
)
def test_a_gather_that_is_given_up_and_dropped_gives_its_message_back(slow, timed, give_up):
    def message():
        return asyncio.wait_for(stoker.receive(str), 600) if timed else stoker.receive(str)

    async def main():
        with contextlib.suppress(TimeoutError):
            await give_up(asyncio.gather(message(), slow()))
        return [await stoker.receive(str), await stoker.receive(str)]

    d = Driver(main)
    send(d, "first")
    ring(d)
    d.answer(waiting(d, Kind.TOOL)[0])
    send(d, "second")
    d.confirm_cancels()
    assert d.result == ["first", "second"]


def test_a_gather_that_is_given_up_but_held_keeps_its_message():
    async def main():
        both = asyncio.gather(stoker.receive(str), slow_task())
        await asyncio.wait([both], timeout=1)
        return [await stoker.receive(str), (await both)[0]]

    d = Driver(main)
    send(d, "first")
    ring(d)
    send(d, "second")
    d.answer(waiting(d, Kind.TOOL)[0])
    assert d.result == ["second", "first"]


def test_a_receive_that_is_made_a_task_counts_its_cancellations():
    async def main():
        task = asyncio.create_task(stoker.receive())
        return [task.cancelling(), task.cancel(), task.cancelling(), task.uncancel()]

    assert Driver(main).result == [0, True, 1, 0]


@pytest.mark.parametrize("first", [stoker.receive, lambda: asyncio.create_task(stoker.receive())])
def test_a_receive_that_is_made_ahead_keeps_its_place(first):
    async def main():
        name = first()
        await echo()
        city = await stoker.receive()
        return [await name, city]

    d = Driver(main)
    send(d, "Ann")
    d.answer(waiting(d, Kind.TOOL)[0])
    send(d, "Oslo")
    assert d.result == ["Ann", "Oslo"]


@pytest.mark.parametrize("ending", ["complete", "time out", "fail"])
@pytest.mark.parametrize("kept", [False, True])
def test_a_receive_that_a_wait_reports_as_done_stays_done(ending, kept):
    async def attempt():
        name, call = stoker.receive(), echo()
        await asyncio.wait([name, call], timeout=1)
        call.cancel()
        return name if kept else None

    async def main():
        name = await attempt()
        await echo("ask")
        return [await stoker.receive(), name and name.result()]

    d = Driver(main)
    send(d, "Ann")
    (call,) = waiting(d, Kind.TOOL)
    ring(d) if ending == "time out" else (d.fail if ending == "fail" else d.answer)(call)
    d.answer(waiting(d, Kind.TOOL)[0])
    is_spent = kept or ending == "complete"
    send(d, *["Oslo"] * is_spent)
    d.confirm_cancels()
    assert d.result == ["Oslo" if is_spent else "Ann", "Ann" if kept else None]


@pytest.mark.parametrize("rival_is_served", [False, True])
def test_the_only_listener_is_served_although_a_wait_for_it_once_timed_out(rival_is_served):
    heard = []

    async def listen():
        while True:
            heard.append(await stoker.receive(str))

    async def main():
        await asyncio.wait([asyncio.create_task(listen())], timeout=1)
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(stoker.receive(str), 1)
        await asyncio.sleep(10_000)

    d = Driver(main)
    ring(d)
    send(d, "for the rival") if rival_is_served else ring(d)
    send(d, "hello")
    assert heard == ["hello"]


def test_a_receive_with_a_timeout_takes_nothing_for_a_group_that_fails():
    async def main():
        with contextlib.suppress(ExceptionGroup):
            async with asyncio.TaskGroup() as group:
                group.create_task(asyncio.wait_for(stoker.receive(str), 600))
                await echo()
        return await stoker.receive(str)

    d = Driver(main)
    send(d, "first")
    d.fail(waiting(d, Kind.TOOL)[0])
    d.confirm_cancels()
    assert d.result == "first"


@pytest.mark.parametrize("read", [False, True])
def test_a_finished_gather_s_message_goes_to_the_next_run_unless_it_was_awaited(read):
    async def main():
        ahead = asyncio.gather(stoker.receive(str))
        await echo()
        if read:
            await ahead
        stoker.restart()

    d = Driver(main)
    send(d, "first")
    d.answer(waiting(d, Kind.TOOL)[0])
    assert unread(d) == ["first"] * (not read)


def test_a_generator_that_gets_a_message_from_a_gather_has_read_it():
    heard = []

    async def messages():
        heard.extend(await asyncio.gather(stoker.receive(str)))
        yield

    async def main():
        listener = asyncio.create_task(anext(messages()))
        await echo()
        assert listener.done()
        stoker.restart()

    d = Driver(main)
    send(d, "first")
    d.answer(waiting(d, Kind.TOOL)[0])
    assert unread(d) == [] and heard == ["first"]


async def through_a_queue(ask):
    answers = asyncio.Queue()
    ask.add_done_callback(lambda _: answers.put_nowait(ask.result()))
    return await asyncio.wait_for(answers.get(), 6)


@pytest.mark.parametrize(
    "confirm",
    [
        lambda _: asyncio.wait_for(ask_the_user(), 6),
        lambda _: asyncio.gather(ask_the_user()),
        lambda older: asyncio.wait_for(older, 6),
        through_a_queue,
    ],
)
def test_a_restart_s_clean_up_gets_its_message_while_timers_are_set(confirm):
    heard = []

    async def main():
        tasks = asyncio.create_task(asyncio.sleep(3600)), asyncio.create_task(ask_the_user())
        await asyncio.sleep(0)
        try:
            stoker.restart()
        finally:
            heard.append(await confirm(tasks[1]))

    d = Driver(main)
    send(d, "yes")
    assert heard in (["yes"], [["yes"]]) and unread(d) == []


@pytest.mark.parametrize("mishap", ["failure", "wait_for", "timeout"])
@pytest.mark.parametrize("comes_back", [False, True])
def test_a_receive_whose_await_an_exception_skipped_yields_to_later_ones(mishap, comes_back):
    async def main():
        first, second = stoker.receive(), stoker.receive()
        with contextlib.suppress(stoker.CallFailed, TimeoutError):
            async with asyncio.timeout(1 if mishap == "timeout" else None):
                await asyncio.wait_for(echo(), 1 if mishap == "wait_for" else None)
            await first
        if comes_back:
            return [await second, await first][::-1]
        return [await stoker.receive(), await stoker.receive()]

    d = Driver(main)
    d.fail(waiting(d, Kind.TOOL)[0]) if mishap == "failure" else ring(d)
    send(d, "first", "second")
    d.confirm_cancels()
    assert d.result == ["first", "second"]


def test_a_gather_that_is_held_keeps_all_of_its_messages():
    async def main():
        both = asyncio.gather(stoker.receive(), stoker.receive())
        return [await stoker.receive(), await both]

    d = Driver(main)
    send(d, "a", "b")
    assert not d.run.ended
    send(d, "c")
    assert d.result == ["c", ["a", "b"]]


def test_the_clean_up_of_a_failing_group_s_task_keeps_its_turn():
    heard = []

    async def confirm():
        try:
            await asyncio.Event().wait()
        finally:
            heard.append(await stoker.receive(str))

    async def fail():
        async with asyncio.TaskGroup() as group:
            group.create_task(confirm())
            await echo("fails")

    async def main():
        failing = asyncio.create_task(fail())
        await echo("busy")
        return await asyncio.gather(failing, stoker.receive(str))

    d = Driver(main)
    busy, fails = waiting(d, Kind.TOOL)
    d.fail(fails)
    d.answer(busy)
    send(d, "yes")
    assert heard == ["yes"]


def test_a_queued_message_does_not_make_wait_for_swallow_a_cancellation():
    async def main():
        first = stoker.receive(str)
        task = asyncio.create_task(asyncio.wait_for(stoker.receive(str), 600))
        await first
        task.cancel()
        await asyncio.wait([task])
        return [task.cancelled(), await asyncio.wait_for(stoker.receive(str), 0)]

    d = Driver(main, b'{"$unread": ["first", "second"]}')
    d.confirm_cancels()
    assert d.result == [True, "second"]


def test_a_variable_does_not_keep_a_message_that_came_after_its_receive_was_given_up_on():
    async def main():
        answer = stoker.receive(str)
        with contextlib.suppress(stoker.CallFailed):
            await asyncio.gather(asyncio.wait_for(answer, 600), echo())
        await echo("recover")
        return await stoker.receive(str)

    d = Driver(main)
    d.fail(waiting(d, Kind.TOOL)[0])
    send(d, "first")
    d.answer(waiting(d, Kind.TOOL)[0])
    d.confirm_cancels()
    assert d.result == "first"


def test_an_agent_goes_on_receiving_after_a_message_has_crossed_a_timeout():
    async def main():
        held = stoker.receive(str)
        await echo()
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(stoker.receive(str), 1)
        return [await stoker.receive(str), await held, await stoker.receive(str)]

    d = Driver(main)
    send(d, "a")
    d.answer(*waiting(d, Kind.TOOL))
    (crossed,), (alarm,) = waiting(d, Kind.RECEIVE), waiting(d, Kind.SLEEP)
    d.answer(alarm)
    assert crossed in d.cancels
    d.answer(crossed, "b")
    assert not d.run.ended
    send(d, "c")
    assert d.result == ["b", "a", "c"]
