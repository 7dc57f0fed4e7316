import asyncio
from dataclasses import dataclass

import pytest

import stoker
from stoker import limits
from stoker.protocol.outcomes import Entry, OutcomeStatus, Timing
from stoker.workflow.calls import CallKind
from tests.workflow.doors import tool_of
from tests.workflow.driver import Box, Driver, echo, model, other


@dataclass
class Pair:
    left: object
    right: object


def test_a_call_waits_for_futures_at_any_depth():
    async def main():
        a, b = echo(1), echo(2)
        return await tool_of(dict[str, list[str] | Pair])({"list": [a], "pair": Pair(a, b)})

    d = Driver(main)
    d.answer(1, "b\0")
    assert list(d.out) == [0]
    d.answer(0, "a")
    assert d.args(2) == {"value": {"list": ["a"], "pair": {"left": "a", "right": "b\0"}}}
    assert d.out[2].after == (0, 1)


def test_arguments_are_taken_when_the_call_is_made():
    async def main():
        first = echo()
        items = [first]
        other(items)
        items.append("late")
        (await first).append("changed")
        other(first)

    d = Driver(main)
    d.answer(0, ["x"])
    assert (d.args(1), d.args(2)) == ({"value": [["x"]]}, {"value": ["x"]})


def test_a_future_knows_its_place():
    async def main():
        a = echo()
        b = other(a)
        await b
        return [a.id, a.session, a.consumers, b.dependencies, a.timing.instance]

    d = Driver(main, path="0.4")
    d.answer(0, timing=Timing("box-1"))
    d.answer(1)
    assert d.result == ["0.4.0", "s", ["0.4.1"], ["0.4.0"], "box-1"]


def test_a_failure_passes_down_a_long_chain_without_the_host():
    async def main():
        last = echo()
        for _ in range(3000):
            last = other(last)
        try:
            await last
        except stoker.CallFailed as error:
            return [error.call, error.kind]

    d = Driver(main)
    d.fail(0)
    assert d.result == ["echo", "Boom"]
    assert len(d.handed) == 1


def test_a_cancelled_dependency_fails_its_consumer_even_if_its_result_arrives():
    async def main():
        a = echo()
        b = other(a)
        await echo()
        a.cancel()
        await b

    d = Driver(main)
    d.answer(2)
    assert d.cancels == [0] and d.run.ended is None
    d.answer(0, "too late")
    assert d.failure.kind == "Cancelled" and 1 not in d.out


def test_a_call_cancelled_at_once_is_never_handed_over():
    async def main():
        echo().cancel()

    d = Driver(main)
    assert (d.handed, d.cancels, d.result) == ([], [], None)


def test_an_agent_that_returns_waits_for_its_calls():
    async def main():
        other(echo())
        return 7

    d = Driver(main)
    d.answer(0)
    assert d.run.ended is None and not d.cancels
    d.answer(1)
    assert d.result == 7


def test_an_agent_that_fails_cancels_its_calls_but_keeps_its_events():
    async def main():
        slow = echo()
        await other()
        stoker.emit(slow)
        stoker.emit("last words")
        raise ValueError("no")

    d = Driver(main)
    d.answer(1)
    assert d.cancels == [0] and d.args(3) == "last words"
    d.confirm_cancels()
    d.answer(3)
    assert d.failure.kind == "ValueError" and "raise ValueError" in d.failure.traceback


def test_a_cancelled_agent_can_clean_up():
    async def main():
        try:
            await echo()
        finally:
            await other("clean")

    d = Driver(main)
    d.stop()
    d.confirm_cancels()
    d.answer(1)
    assert d.run.ended.status is OutcomeStatus.CANCELLED


def test_cancelling_an_agent_that_has_returned_cancels_what_it_left():
    async def main():
        echo()

    d = Driver(main)
    d.stop()
    d.confirm_cancels()
    assert d.cancels == [0] and d.run.ended.status is OutcomeStatus.CANCELLED


def test_calls_on_an_object_go_one_at_a_time_and_only_accepted_state_counts():
    async def main():
        box = Box()
        box.put(1)
        second, third = box.put(2), box.put(3)
        Box().put(4)
        await echo()
        second.cancel()
        await third

    d = Driver(main)
    assert list(d.out) == [0, 3, 4]
    d.answer(0, state=b"one", state_version="v1")
    d.answer(4)
    assert 2 not in d.out
    d.answer(1, state=b"two", state_version="v2")
    assert (d.out[2].object.state, d.out[2].object.state_version) == (b"one", "v1")


def test_a_constructor_can_take_a_future():
    async def main():
        good, bad = Box(echo()), Box(echo())
        return await asyncio.gather(good.put(1), bad.put(2), return_exceptions=True) and "ok"

    d = Driver(main)
    d.answer(0, "label")
    assert d.out[2].object.init_args == b'{"label":"label"}' and d.args(2) == {"value": 1}
    d.fail(1)
    d.answer(2)
    assert d.result == "ok"


def test_options_reach_the_call():
    async def main():
        echo.options(retries=3).options(timeout=2)()
        Box().put.options(timeout=5)()

    d = Driver(main)
    assert [(c.retries, c.timeout_s) for c in d.out.values()] == [(3, 2.0), (0, 5.0)]


def test_events_keep_their_order_and_do_not_wait_for_each_other():
    async def main():
        stoker.emit(echo())
        stoker.emit("second")
        await stoker.receive()

    d = Driver(main)
    assert [c.kind for c in d.out.values()] == [CallKind.TOOL, CallKind.RECEIVE]
    d.answer(0, "first")
    assert [d.args(i) for i, c in d.out.items() if c.kind is CallKind.EMIT] == ["first", "second"]


def test_an_event_that_cannot_be_made_fails_the_agent():
    async def main():
        stoker.emit(echo())
        await stoker.receive()

    d = Driver(main)
    d.fail(0)
    d.confirm_cancels()
    assert d.failure.kind == "Boom"


@pytest.mark.parametrize("replaying", [False, True])
@pytest.mark.parametrize("awaited", [False, True])
def test_an_event_that_fails_at_once_fails_the_agent_unless_it_is_awaited(awaited, replaying):
    async def main():
        await asyncio.wait([broken := echo()])
        sent = stoker.emit(broken)
        try:
            return await sent if awaited else "unaware"
        except stoker.CallFailed:
            return "handled"

    d = Driver(main, replaying=replaying)
    failure = b'{"kind":"Boom","message":"it broke"}'
    d.feed(Entry("0", 0, d.out[0].fingerprint, OutcomeStatus.FAILED, failure, d.now), replaying)
    assert d.result == "handled" if awaited else d.failure.kind == "Boom"


async def impatient(again: bool):
    try:
        await asyncio.wait_for(stoker.receive(str), 5)
    except TimeoutError:
        if again:
            stoker.restart(False)
        return await stoker.receive(str)
    return "in time"


def test_a_message_that_meets_a_timeout_goes_to_the_next_receive():
    d = Driver(impatient, b'{"again":false}')
    d.answer(1)
    d.answer(0, "hello")
    assert d.result == "hello"


def test_such_a_message_survives_a_restart():
    d = Driver(impatient, b'{"again":true}')
    d.answer(1)
    d.answer(0, "hello")
    status, args, next_index = d.run.ended[:3]
    assert (status, next_index) == (OutcomeStatus.RESTARTED, 2)
    assert Driver(impatient, args, first_index=next_index).result == "in time"


def test_restart_waits_for_futures():
    async def main(n: int = 0):
        stoker.restart(echo())

    d = Driver(main, first_index=5)
    d.answer(5, 3)
    assert d.run.ended[:3] == (OutcomeStatus.RESTARTED, b'{"n":3}', 6)


def test_a_cancelled_agent_cannot_restart():
    async def main():
        try:
            await echo()
        finally:
            stoker.restart()

    d = Driver(main)
    d.stop()
    d.confirm_cancels()
    assert d.run.ended.status is OutcomeStatus.CANCELLED


def test_a_message_is_checked_against_the_receive():
    async def main():
        await stoker.receive(int)

    d = Driver(main)
    d.app.check_message(d.run, 0, b"1")
    with pytest.raises(stoker.BadRequest, match="Expected `int`"):
        d.app.check_message(d.run, 0, b'"one"')


async def returns_future():
    return [echo()]


async def returns_object():
    return Box()


async def passes_object():
    await echo([Box()])


async def passes_chat_untyped():
    await echo(model.chat())


async def formats_future():
    await echo(f"{echo()}")


async def reads_attribute():
    return Box().label


async def misnames_argument():
    await echo(valu=1)


async def too_many():
    [echo() for _ in range(limits.PENDING_CALLS_MAX + 1)]


async def too_large():
    await echo("x" * limits.VALUE_BYTES_MAX)


async def uses_thread():
    await asyncio.to_thread(print)


async def waits_for_nothing():
    await asyncio.Event().wait()


async def exits():
    raise SystemExit("bye")


@pytest.mark.parametrize(
    ("main", "words"),
    [
        (returns_future, "returned a future"),
        (returns_object, "cannot be returned, or passed"),
        (passes_object, "cannot be returned, or passed"),
        (passes_chat_untyped, "annotate it with stoker.Chat"),
        (formats_future, "await it"),
        (reads_attribute, "public methods of Box"),
        (misnames_argument, "no parameter 'valu'"),
        (too_many, "PENDING_CALLS_MAX"),
        (too_large, "VALUE_BYTES_MAX"),
        (uses_thread, "into an @app.tool"),
        (waits_for_nothing, "can never happen"),
        (exits, "bye"),
    ],
)
def test_a_mistake_fails_the_agent_and_names_its_cause(main, words):
    d = Driver(main)
    assert words in d.failure.message
    assert not d.handed


def test_calls_outside_an_agent_say_so():
    with pytest.raises(stoker.StokerError, match=r"echo\.function"):
        echo()
    assert Box("plain").label == "plain"
