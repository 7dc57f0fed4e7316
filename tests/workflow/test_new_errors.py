"""A replay on new code is judged to have changed if a failure may be waiting behind a clean-up."""

import asyncio
from functools import partial

import pytest

from stoker.workflow.calls import Trial
from stoker.workflow.trials import why_changed
from tests.workflow.driver import Driver, echo
from tests.workflow.hosting import replay

NEW_CODE = Trial(is_new_code=True, at_rest=False)


async def slow():
    try:
        await asyncio.sleep(100)
    finally:
        await asyncio.sleep(1)


async def behind(wait, settings):
    task, call = asyncio.create_task(slow()), echo()
    try:
        await asyncio.sleep(settings["seconds"])
    finally:
        await wait(task, call)


async def in_a_group(settings):
    async with asyncio.TaskGroup() as group:
        group.create_task(slow())
        await asyncio.sleep(0)
        await asyncio.sleep(settings["seconds"])


async def in_a_groups_task(settings):
    async def nap():
        await asyncio.sleep(settings["seconds"])

    async with asyncio.TaskGroup() as group:
        group.create_task(slow())
        group.create_task(nap())


async def raised_again(settings):
    try:
        await asyncio.sleep(settings["seconds"])
    except Exception:
        await echo()
        raise


WAITS = [
    lambda task, call: asyncio.sleep(1),
    lambda task, call: task,
    lambda task, call: call,
    lambda task, call: asyncio.gather(task, call),
    lambda task, call: asyncio.wait([task]),
    lambda task, call: echo("new"),
]
PROGRAMS = [in_a_group, raised_again, *(partial(behind, wait) for wait in WAITS)]


def judged(program, settings, trial=NEW_CODE, **more):
    async def main():
        await program(settings)

    driver = Driver(main, replaying=True, trial=trial, **more)
    return why_changed(driver.run, trial)


def recorded(program, settings, rules):
    async def main():
        await program(settings)

    return Driver(main, rules=rules).decided


@pytest.mark.parametrize(
    ("program", "rules"), [(in_a_groups_task, 5), *((it, n) for it in PROGRAMS for n in (4, 5))]
)
def test_only_an_error_that_the_old_code_lacked_counts(program, rules):
    assert "KeyError" in judged(program, {}, rules=rules)
    assert not judged(program, {"seconds": 5}, rules=rules)
    decided = recorded(program, {}, rules)
    assert not judged(program, {}, NEW_CODE._replace(recorded=0), rules=rules, decided=decided)
    # A replay that moves to another worker is given its own decisions.
    assert "KeyError" in judged(program, {}, rules=rules, decided=decided)


@pytest.mark.parametrize("rules", [4, 5])
def test_a_step_whose_record_was_never_stored_may_be_in_an_except_block(rules):
    async def program(settings):
        try:
            settings["seconds"]
        except KeyError:
            await echo()

    assert not judged(program, {}, rules=rules)


def test_a_calls_failure_is_not_new_in_a_step_whose_record_was_never_stored():
    async def main():
        try:
            await echo()
        finally:
            await echo()

    (first := Driver(main)).fail(0)
    driver = replay(Driver(main, replaying=True, trial=NEW_CODE), first.journal)
    assert not why_changed(driver.run, NEW_CODE)


@pytest.mark.parametrize("decided", [(), ((0, b""),)])
def test_an_earlier_releases_session_may_hold_a_failed_task(decided):
    async def fail(settings):
        async with asyncio.Lock():
            settings["seconds"]

    async def program(settings):
        await asyncio.wait([asyncio.create_task(fail(settings))])
        await echo()

    assert not judged(program, {}, rules=4, decided=decided)


async def retrying(settings):
    for attempt in range(3):
        try:
            settings["seconds"]
        except KeyError:
            if attempt < 2:
                await asyncio.sleep(1)
                continue
            raise


async def caught_by_a_caller(settings):
    try:
        await raised_again(settings)
    except (OSError, LookupError):
        await echo()


@pytest.mark.parametrize("rules", [4, 5])
@pytest.mark.parametrize("program", [retrying, caught_by_a_caller])
def test_an_unrecorded_error_that_the_agent_will_get_over_parks_nothing(program, rules):
    assert not judged(program, {}, rules=rules)
