"""Sessions that began under earlier rules replay on today's loop, or park. None goes on changed."""

import asyncio
import gzip
from collections import Counter
from pathlib import Path
from random import Random

import msgspec
import pytest

import stoker
from stoker.protocol.outcomes import Entry, OutcomeStatus
from stoker.workflow import rules
from stoker.workflow.calls import CallKind, Parked, Unconfirmed
from tests.workflow.driver import Driver, echo
from tests.workflow.hosting import finish, out, waiting
from tests.workflow.random_agents import draw_plan, frontier, start
from tests.workflow.test_receives import agent


@pytest.mark.parametrize("number", [1, 2, 3])
def test_a_plain_replay_has_the_same_calls_out_as_its_own_release_had(number):
    """`random_agents.record` made the file on 0.4.0. The upgrade may come after any entry."""
    data = gzip.decompress(Path(__file__).with_name("random-0.4.0.json.gz").read_bytes())
    runs = msgspec.json.decode(data, type=dict[int, list[list[tuple[Entry, str]]]])[number]
    seen = Counter()
    for seed, steps in enumerate(runs):
        try:
            d, _ = start(draw_plan(Random(seed)), rules=number, replaying=True)
            for entry, before in steps:
                d.feed(entry, replaying=True)
                assert not d.run.is_plain() or frontier(d) == before, (seed, len(d.journal))
                seen[d.run.is_plain()] += 1
        except Parked:
            seen["parked"] += 1
    assert seen[True] > 300 and seen[False] and seen["parked"]


@pytest.mark.parametrize(
    ("body", "plain"),
    [
        ("await use(); await receive()", True),
        ("await gather(echo(), sleep(1))", True),
        ("return 1", True),
        ("echo(); return 1", True),
        ("await use(); restart()", True),
        ("await create_task(use()); await echo()", False),
        ("r = receive(); await sleep(1e-30); r.cancel(); await echo()", False),
        ("async def lines(): yield\nawait anext(lines()); await echo()", False),
        ("async def bad(): 1 / 0\nt = create_task(bad()); await echo()", False),
        ("create_task(sleep(1))", False),
        ("create_task(sleep(1)); restart()", False),
        ("receive(); restart()", False),
        ("raise ValueError", False),
    ],
)
def test_which_runs_are_plain(body, plain):
    assert Driver(agent(body)[0], b'{"$unread": [1]}', rules=3).is_plain is plain


def test_a_cancelled_entry_for_a_call_that_is_still_wanted_parks():
    d = Driver(agent("with calm: await echo()\nawait echo('falls back')")[0], rules=3)
    with pytest.raises(Parked, match="tool echo, was cancelled"):
        d.answer(0, status=OutcomeStatus.CANCELLED)


CLEAN_UP = """
async def pipeline(): await echo('build'); await echo('deploy')
async def later(): await echo('build'); await create_task(step('deploy'))
async def step(name): await echo(name)
async def careful():
    try: await sleep(1000)
    finally: await gather(step('child tidies'))
{}
try: await gather(careful())
finally: await gather(step('tidy')); await echo('last')
"""


def cancelled(background, **options):
    d = Driver(agent(CLEAN_UP.format(background))[0], **options)
    d.stop()
    if "build" in out(d):
        d.answer(out(d)["build"], "deploy")
    return finish(d)


@pytest.mark.parametrize(
    "background", ["create_task(pipeline())", "create_task(later())", "echo(echo('build'))"]
)
def test_a_call_that_rules_3_held_back_in_a_clean_up_waits_to_be_confirmed(background):
    with pytest.raises(Unconfirmed, match=r"start tool echo.*Resume"):
        cancelled(background, rules=3)
    for options in {"rules": 3, "confirmed": True}, {"rules": 2}, {}:
        assert {"deploy", "last"} < set(cancelled(background, **options))


@pytest.mark.parametrize("confirmed", [False, True])
@pytest.mark.parametrize(
    "background", ["echo('build')", "create_task(pipeline())", "echo(echo(echo('build')))"]
)
def test_a_call_that_rules_3_cancelled_during_a_clean_up_stays_cancelled(background, confirmed):
    d = Driver(agent(CLEAN_UP.format(background))[0], rules=3, confirmed=confirmed)
    d.stop()
    d.answer(out(d)["build"], status=OutcomeStatus.CANCELLED)
    assert finish(d) == ["child tidies", "tidy", "last"]
    assert d.run.ended.status is OutcomeStatus.CANCELLED


def test_a_task_whose_call_rules_3_cancelled_finishes_its_own_clean_up():
    background = """
async def job():
    try: await echo('build')
    finally:
        for each in 'abcde': await echo(each)
create_task(job())"""
    d = Driver(agent(CLEAN_UP.format(background))[0], rules=3)
    d.stop()
    d.answer(out(d)["build"], status=OutcomeStatus.CANCELLED)
    assert set(finish(d)) == {"child tidies", "tidy", "last", *"abcde"}


@pytest.mark.parametrize(("began_under", "is_cancelled"), [(3, False), (4, True)])
def test_any_other_cancel_that_the_code_did_not_make_parks(began_under, is_cancelled):
    d = Driver(agent(CLEAN_UP.format("echo('build')"))[0], rules=began_under)
    if is_cancelled:
        d.stop()
    with pytest.raises(Parked, match="the code now wants it"):
        d.answer(out(d)["build"], status=OutcomeStatus.CANCELLED)


def test_a_clean_up_s_own_tasks_need_no_confirming():
    assert cancelled("create_task(sleep(1000))", rules=3) == ["child tidies", "tidy", "last"]


def test_a_new_refusal_parks_an_older_session_whatever_it_catches():
    caught = []

    async def main():
        await echo("first")
        try:
            rules.refuse(ValueError("no longer allowed"))
        except Exception as error:
            caught.append(error)
        finally:
            await echo("goes on")

    with pytest.raises(Parked, match="no longer allowed"):
        finish(d := Driver(main, rules=3))
    assert not caught and not out(d)
    assert finish(Driver(main)) == ["first", "goes on"] and caught


def test_a_message_that_is_newly_refused_goes_back_to_its_sender():
    class Odd(msgspec.Struct):
        def __post_init__(self):
            rules.refuse(stoker.BadRequest("no longer allowed"))

    async def main():
        await stoker.receive(Odd)

    d = Driver(main, rules=3)
    with pytest.raises(stoker.BadRequest, match="no longer allowed"):
        d.run.check_message(*waiting(d, CallKind.RECEIVE), b"{}")


async def leaves_a_generator_with_a_lock():
    async def pages():
        async with lock:
            yield

    lock = asyncio.Lock()
    await anext(pages())
    await lock.acquire()


async def leaves_a_task_that_needs_another():
    async def user():
        try:
            await asyncio.Event().wait()
        finally:
            await flushed.wait()

    flushed = asyncio.Event()
    await asyncio.wait([asyncio.create_task(user())], timeout=0)


@pytest.mark.parametrize(
    ("main", "fix"),
    [(leaves_a_generator_with_a_lock, "aclosing"), (leaves_a_task_that_needs_another, "finish")],
)
def test_a_deadlock_that_earlier_rules_could_avoid_parks_only_their_sessions(main, fix):
    assert fix in Driver(main, rules=4).failure.message
    with pytest.raises(Parked, match=fix):
        Driver(main, rules=3)


def test_a_task_that_cannot_finish_fails_its_agent_under_the_current_rules_too():
    assert "finish" in Driver(leaves_a_task_that_needs_another).failure.message


def test_a_timer_of_rules_3_starts_no_call_after_a_cancel():
    async def main():
        asyncio.get_running_loop().call_later(5, echo)
        try:
            await echo()
        finally:
            await echo()

    (d := Driver(main, rules=3)).stop()
    with pytest.raises(Unconfirmed):
        d.answer(next(index for index, call in d.out.items() if call.kind is CallKind.SLEEP))


def test_a_child_of_rules_3_does_not_go_on_through_a_clean_up():
    @stoker.App("a").agent
    async def child() -> None: ...

    async def main():
        child()
        try:
            await echo()
        finally:
            await echo()

    (d := Driver(main, rules=3)).run.check_old_rules()
    d.stop()
    with pytest.raises(Unconfirmed, match="agent child"):
        d.run.check_old_rules()
