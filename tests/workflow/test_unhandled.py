"""A failure that nobody handles is listed, and fails its agent when that returns or restarts."""

import asyncio
import contextlib
import gc
import json
from pathlib import Path

import msgspec
import pytest

import stoker
from stoker.protocol.outcomes import Entry, OutcomeStatus
from stoker.workflow.calls import CallKind
from stoker.workflow.replay.unhandled import LISTED_MAX
from tests.workflow import careless
from tests.workflow.driver import Box, Driver, echo, model

ignored = contextlib.suppress(stoker.CallFailed, TimeoutError)


def bad():
    return echo("bad")


def settle(d, pick=min):
    """Answer every call but those that wait for a message."""
    while ready := [index for index, call in d.out.items() if call.kind is not CallKind.RECEIVE]:
        d.confirm_cancels()
        if (index := pick(ready)) not in d.out:
            continue
        if b"bad" in d.out[index].args:
            d.fail(index)
        else:
            d.say(index, "ok")
    d.confirm_cancels()
    return d


async def waits(future):
    await future


async def raises():
    raise KeyError("Boom")


async def after_it_is_known():
    with ignored:
        await (failed := bad())
    echo(failed)


async def beside_a_handled_one():
    first, second = bad(), bad()
    Box().put(second)
    with ignored:
        await first
    await asyncio.wait([second])


async def in_a_cycle():
    cycle = [bad()]
    cycle.append(cycle)


async def only_waited_for():
    await asyncio.wait([bad()])


def just(make):
    async def body():
        make()

    return body


LOST = {
    "tool": just(bad),
    "dependent": just(lambda: echo(echo(bad()))),
    "method": just(lambda: Box().put(bad())),
    "constructor": just(lambda: Box(bad())),
    "model": just(lambda: model.ask(bad())),
    "chat edit": just(lambda: model.chat().add(bad())),
    "emit": just(lambda: stoker.emit(bad())),
    "task": just(lambda: asyncio.ensure_future(waits(bad()))),
    "gather": just(lambda: asyncio.gather(bad(), echo())),
    "shield": just(lambda: asyncio.shield(bad())),
    "read by a callback": just(lambda: bad().add_done_callback(lambda future: future.result())),
    "after it is known": after_it_is_known,
    "beside a handled one": beside_a_handled_one,
    "in a cycle": in_a_cycle,
    "only waited for": only_waited_for,
}


async def returns():
    await echo(echo())


async def restarts():
    await returns()
    stoker.restart()


async def serves():
    await stoker.receive()


async def works():
    for _ in range(100):
        await echo()
    raise AssertionError("it should have failed long before")


def run(body, then, pick):
    async def main():
        await body()
        await asyncio.gather(echo(), echo())
        await then()

    return settle(Driver(main), pick)


async def hangs():
    await asyncio.Event().wait()


AT_ONCE = "emit", "read by a callback"


@pytest.mark.parametrize("then", [returns, restarts, hangs])
@pytest.mark.parametrize("name", LOST)
def test_a_failure_that_nobody_handles_fails_the_agent_at_its_end(name, then):
    assert run(LOST[name], then, min).failure.kind == "Boom"


@pytest.mark.parametrize("name", LOST)
def test_until_then_it_is_listed_unless_it_is_an_event_s_or_a_callback_s(name):
    d = run(LOST[name], serves, min)
    if name in AT_ONCE:
        assert d.failure.kind == "Boom"
    else:
        (listed,) = d.run.unhandled()
        assert not d.run.ended and (listed.kind, listed.message) == (
            "Boom",
            "echo failed: it broke",
        )


def test_the_list_is_bounded_and_reported_only_when_it_changes():
    async def main():
        held = [bad() for _ in range(LISTED_MAX + 2)]
        for some in held[:-1], held[-1:], ():
            await stoker.receive()
            await asyncio.gather(*some, return_exceptions=True)

    d = settle(Driver(main))
    for count in LISTED_MAX, 1, 0:
        assert len(d.run.unhandled()) == count and d.run.unhandled() is None
        d.answer(*d.out)
    assert d.result is None


async def awaited_later():
    for future in [echo(), bad(), bad(), echo(), bad()]:
        with ignored:
            await future


async def through_a_dependent():
    with ignored:
        await echo([bad(), echo(bad())])


async def through_its_cause():
    with ignored:
        second = echo(first := bad())
        chat = model.chat()
        chat.add(first)
        stoker.emit(first)
        await first
        await second


async def passed_on_once_failed():
    await asyncio.wait([first := bad()])
    second = echo(first)
    with ignored:
        await first
        await second


async def read():
    await asyncio.wait([future := bad()])
    assert future.exception()


async def gathered():
    asyncio.gather(bad(), bad(), return_exceptions=True)
    with ignored:
        await asyncio.gather(bad(), bad())


async def cancelled():
    await asyncio.wait([failed := bad()])
    failed.cancel()
    echo(unwanted := echo())
    unwanted.cancel()
    echo(bad()).cancel()
    asyncio.gather(bad(), echo()).cancel()


async def called_back():
    bad().add_done_callback(lambda future: future.exception())


async def grouped():
    try:
        async with asyncio.TaskGroup() as group:
            group.create_task(waits(bad()))
            group.create_task(bad())
    except* stoker.CallFailed:
        pass


async def completed():
    for future in asyncio.as_completed([bad(), bad(), waits(bad())]):
        await echo()
        with ignored:
            await future


async def told_to_nobody():
    asyncio.get_running_loop().create_future().set_exception(KeyError())


HANDLED = [
    awaited_later, through_a_dependent, through_its_cause, passed_on_once_failed, read, gathered,
    cancelled, called_back, grouped, completed, told_to_nobody,
]  # fmt: skip


@pytest.mark.parametrize("pick", [min, max])
@pytest.mark.parametrize("body", HANDLED)
def test_a_handled_failure_leaves_the_agent_alone(body, pick):
    assert run(body, returns, pick).result is None
    d = run(body, serves, pick)
    assert d.run.ended is None and d.run.unhandled() is None


def in_a_closure(future):
    return lambda: future


@pytest.mark.parametrize(
    "hold",
    [
        in_a_closure,
        lambda future: in_a_closure(echo(future)),
        lambda future: in_a_closure(asyncio.ensure_future(waits(future))),
        lambda future: (lambda chat: (chat.add(future), chat.ask)[1])(model.chat()),
    ],
)
def test_an_agent_may_hold_a_failure_while_it_waits_for_a_message(hold):
    async def main():
        take = hold(bad())
        gc.collect()
        await stoker.receive()
        try:
            await take()
        except stoker.CallFailed as error:
            return error.kind

    d = settle(Driver(main))
    d.answer(*d.out, "hello")
    assert settle(d).result == "Boom"


def test_an_early_failure_cancels_the_agent_and_lets_it_clean_up():
    async def main():
        bad().add_done_callback(lambda future: future.result())
        try:
            await echo("slow")
        finally:
            await echo("tidy")

    d = Driver(main)
    d.fail(0)
    assert d.cancels == [1] and d.args(2) == {"value": "tidy"}
    assert settle(d).failure.kind == "Boom"


def test_a_task_s_own_exception_fails_the_agent():
    assert (
        run(just(lambda: asyncio.ensure_future(raises())), returns, min).failure.kind == "KeyError"
    )


def crash(*_):
    raise KeyError("Boom")


@pytest.mark.parametrize("then", [returns, restarts, serves, works])
@pytest.mark.parametrize(
    "arrange",
    [
        lambda: echo().add_done_callback(crash),
        lambda: asyncio.get_running_loop().call_soon(crash),
        lambda: asyncio.get_running_loop().call_later(0, crash),
    ],
)
def test_a_callback_s_exception_fails_the_agent(arrange, then):
    assert run(just(arrange), then, min).failure.kind == "KeyError"


def test_a_callback_may_read_a_future_that_was_cancelled():
    async def main():
        (future := echo()).add_done_callback(lambda future: future.result())
        future.cancel()

    assert settle(Driver(main)).result is None


WATCHERS = [
    waits,
    lambda future: future,
    lambda future: asyncio.wait_for(future, 60),
    lambda future: waits(asyncio.gather(future, return_exceptions=True)),
]


def watched(watcher, text, restart=False):
    async def main(last: str = ""):
        asyncio.create_task(watcher(future := echo(text)))  # noqa: RUF006
        after = echo(future)
        await asyncio.sleep(0)
        return stoker.restart([future, after][restart == "dependent"]) if restart else None

    return main


@pytest.mark.parametrize("watcher", WATCHERS)
def test_a_leftover_task_does_not_take_another_s_call_with_it(watcher):
    d = Driver(watched(watcher, "note"))
    assert 0 not in d.cancels and d.run.ended is None
    d.answer(0, "written")
    assert d.args(1) == {"value": "written"} and settle(d).result is None
    assert settle(Driver(watched(watcher, "bad"))).failure.kind == "Boom"


@pytest.mark.parametrize("passed", ["itself", "dependent"])
def test_such_a_call_can_be_an_argument_of_a_restart(passed):
    d = Driver(watched(waits, "note", passed))
    d.answer(0, "itself")
    d.answer(1, "dependent")
    assert d.run.ended.status is OutcomeStatus.RESTARTED
    assert json.loads(d.run.ended.value) == {"last": passed}


def test_a_leftover_task_takes_its_own_call_with_it():
    async def polls():
        await echo()

    async def main():
        asyncio.create_task(polls())  # noqa: RUF006
        await echo()

    (d := Driver(main)).answer(0, "")
    assert d.cancels == [1]


def test_under_the_first_rules_neither_callbacks_nor_watched_calls_count():
    async def main():
        asyncio.get_running_loop().call_soon(crash)
        await watched(waits, "bad")()

    assert Driver(main, rules=1).result is None


def test_a_cancelled_agent_is_cancelled_whatever_it_held():
    async def main():
        held = bad()
        await stoker.receive()
        await held

    (d := settle(Driver(main))).stop()
    assert settle(d).run.ended.status is OutcomeStatus.CANCELLED


@pytest.mark.parametrize("agent", careless.AGENTS)
def test_a_journal_of_the_first_rules_replays_as_it_ran(agent):
    stored = json.loads(Path(__file__).with_name("careless-0.3.0.json").read_text())[agent.__name__]
    d = Driver(agent, replaying=True, rules=1)
    for entry in msgspec.convert(stored["journal"], list[Entry]):
        d.feed(entry, replaying=True)
    assert careless.summary(d) == stored["summary"]
    assert careless.record(agent)["summary"] != stored["summary"]


@pytest.mark.parametrize("how", ["dropped", "kept", "closed"])
def test_a_generator_that_earlier_rules_leave_open_is_listed_until_the_agent_ends(how):
    async def pages():
        yield

    async def main():
        await anext(generator := pages())
        if how == "closed":
            await generator.aclose()
        if how != "kept":
            del generator
        await stoker.receive()

    assert not Driver(main).run.unhandled()
    d = Driver(main, rules=4)
    listed = d.run.unhandled() or []
    assert [each.kind for each in listed] == ["GeneratorLeftOpen"] * (how == "dropped")
    d.answer(*d.out)
    assert d.result is None and d.run.unhandled() == ([] if listed else None)
