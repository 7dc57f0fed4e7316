"""Where rules 2 loses no message and finishes a clean-up, today's rules do the same."""

import asyncio
import contextlib

import pytest

import stoker
from stoker.workflow.calls import LOOP_RULES, Kind
from tests.workflow.driver import Box, Driver, echo
from tests.workflow.test_receives import ring, send
from tests.workflow.test_wind_down import finish, out

pytestmark = pytest.mark.parametrize("rules", [2, LOOP_RULES])


def test_a_failure_in_another_task_leaves_receives_in_order(rules):
    async def helper():
        with contextlib.suppress(stoker.CallFailed):
            await echo("lookup")

    async def main():
        name = stoker.receive(str)
        await asyncio.create_task(helper())
        city = await stoker.receive(str)
        return await name, city

    d = Driver(main, rules=rules)
    d.fail(out(d)["lookup"])
    send(d, "Ann", "Oslo")
    assert d.result == ["Ann", "Oslo"]


@pytest.mark.parametrize("combine", [asyncio.gather, lambda *parts: echo(parts)])
def test_held_receives_keep_their_messages_when_their_reader_fails(rules, combine):
    async def main():
        name, city = stoker.receive(str), stoker.receive(str)
        with contextlib.suppress(stoker.CallFailed):
            await combine(name, city, echo("lookup"))
        await echo("fallback")
        return await city, await name

    d = Driver(main, rules=rules)
    send(d, "Ann", "Oslo")
    d.fail(out(d)["lookup"])
    finish(d)
    assert d.result == ["Oslo", "Ann"]


@pytest.mark.parametrize("restarts", [False, True])
def test_a_last_call_starts_with_a_message_that_has_come(rules, restarts):
    async def main():
        feedback = stoker.receive(str)
        await echo("answer")
        echo(feedback)
        if restarts:
            stoker.restart()

    d = Driver(main, rules=rules)
    send(d, "thanks")
    assert finish(d) == ["answer", "thanks"]


async def beside_a_finished_job(stop, job):
    done, _ = await asyncio.wait({stop, job}, return_when=asyncio.FIRST_COMPLETED)
    return stop in done


async def with_no_time(stop, job):
    with contextlib.suppress(TimeoutError):
        return bool(await asyncio.wait_for(asyncio.shield(stop), 0))


@pytest.mark.parametrize("check", [beside_a_finished_job, with_no_time])
def test_a_check_that_does_not_block_sees_a_message(rules, check):
    async def main():
        stop = asyncio.create_task(stoker.receive(str))
        await (job := echo("draft"))
        return await check(stop, job)

    d = Driver(main, rules=rules)
    send(d, "stop")
    finish(d)
    assert d.result is True


def test_a_call_in_clean_up_keeps_those_before_it_on_its_object(rules):
    async def main():
        books = Box()
        try:
            books.put("debit")
            books.put("credit")
            await asyncio.Event().wait()
        finally:
            await books.put("commit")

    d = Driver(main, rules=rules)
    d.stop()
    seen = []
    while not d.run.ended:
        assert not d.cancels
        index = min(d.out)
        seen.append(d.out[index].args)
        d.answer(index)
    assert [word for word in (b"debit", b"credit", b"commit") if word not in b"".join(seen)] == []


async def after_a_timeout():
    credit = echo("credit")
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(1):
            await asyncio.Event().wait()
    await echo("debit")
    await credit


async def through_a_helper():
    async def begin():
        return [echo("credit")]

    (credit,) = await asyncio.create_task(begin())
    await echo("debit")
    await credit


@pytest.mark.parametrize("transfer", [None, after_a_timeout, through_a_helper])
def test_all_that_is_under_a_shield_goes_on(rules, transfer):
    async def main():
        if transfer is None:
            critical = asyncio.gather(echo("debit"), echo("credit"))
        else:
            critical = asyncio.create_task(transfer())
        try:
            await asyncio.shield(critical)
        finally:
            await echo("log")
            await critical

    d = Driver(main, rules=rules)
    if any(call.kind is Kind.SLEEP for call in d.out.values()):
        ring(d)
    d.stop()
    assert sorted(finish(d)) == ["credit", "debit", "log"]


async def with_a_timeout(machine):
    await asyncio.wait_for(machine, 60)


async def in_a_group(machine):
    async def watch():
        await machine

    async with asyncio.TaskGroup() as group:
        group.create_task(watch())


@pytest.mark.parametrize("watcher", [with_a_timeout, in_a_group])
def test_a_background_task_does_not_cancel_what_clean_up_needs(rules, watcher):
    async def main():
        machine = echo("make")
        watching = asyncio.create_task(watcher(machine))
        try:
            await asyncio.Event().wait()
        finally:
            await echo(machine)
            watching.cancel()

    d = Driver(main, rules=rules)
    make = out(d)["make"]
    d.stop()
    assert make not in d.cancels
    d.answer(make, "destroy")
    assert finish(d) == ["destroy"]


@pytest.mark.parametrize("answer", ["retry", "give up"])
def test_a_question_after_a_failure_is_not_answered_by_a_held_message(rules, answer):
    async def main():
        name = stoker.receive(str)
        with contextlib.suppress(stoker.CallFailed):
            await asyncio.gather(name, echo("lookup"))
        choice = await stoker.receive(str)
        return await name if choice == "retry" else choice

    d = Driver(main, rules=rules)
    send(d, "Ann")
    d.fail(out(d)["lookup"])
    assert not d.run.ended
    send(d, answer)
    assert d.result == ("Ann" if answer == "retry" else answer)
