"""A receive that outlasts a `wait` must not make its agent skip or lose a message."""

import asyncio
import contextlib
import textwrap
from types import SimpleNamespace

import pytest

import stoker
from stoker.workflow.calls import LOOP_RULES, Kind
from tests.workflow.driver import Driver, echo, other
from tests.workflow.test_receives import send, waiting

FORMS = [
    "receive()",
    "create_task(ask())",
    "gather(receive())",
    "shield(receive())",
    "create_task(wait_for(receive(), 1e6))",
    "shield(gather(ask()))",
]
HELPERS = """
async def ask(): return await receive()
async def dismiss(future): future.cancel()
def cancel_all(futures): [each.cancel() for each in futures]
def race(*futures): return wait([echo('job'), *futures], return_when='FIRST_COMPLETED')
"""


def write(body, form):
    names = "as_completed", "create_task", "gather", "shield", "sleep", "wait", "wait_for"
    scope = {name: getattr(asyncio, name) for name in names}
    scope |= {"asyncio": asyncio, "stoker": stoker, "receive": stoker.receive}
    scope |= {"echo": echo, "other": other, "suppress": contextlib.suppress}
    lines = textwrap.indent("it = Holder()\n" + body.replace("RACER", form), "    ")
    exec(f"{HELPERS}async def main():\n{lines}", scope := scope | {"Holder": SimpleNamespace})
    return scope["main"]


def flat(value):
    return [each for part in value for each in flat(part)] if type(value) is list else [value]


def converse(body, form="receive()", rules=LOOP_RULES):
    """Sends 1, 2 and so on, when the agent has nothing else to do or is in `echo('slow')`."""
    d, sent = Driver(write(body, form), rules=rules), 0
    while not d.run.ended:
        tools = waiting(d, Kind.TOOL)
        value = d.args(tools[0]).get("value") if tools else None
        if alarms := [n for n in waiting(d, Kind.SLEEP) if d.out[n].at < d.now + 9]:
            d.answer(alarms[0])
        elif not tools or (value == "slow" and not sent):
            assert sent < 4
            send(d, sent := sent + 1)
        elif d.out[tools[0]].name == "other":
            d.fail(tools[0])
        else:
            d.answer(tools[0], value)
        d.confirm_cancels()
    replay = Driver(write(body, form), replaying=True, rules=rules)
    for entry in d.journal:
        replay.feed(entry, replaying=True)
    assert (replay.handed, replay.result) == (d.handed, d.result)
    return flat(d.result)


@pytest.mark.parametrize("form", FORMS)
@pytest.mark.parametrize(
    "rest",
    [
        "await sleep(0); await sleep(0); b = receive(); await race(a); b = await b",
        "await race(a); b = await receive()",
        "await next(as_completed([a, echo()])); b = await receive()",
        "pass\nfor each in as_completed([a, echo()]): await each; break\nb = await ask()",
        "await next(as_completed([a, echo()])); await echo('slow'); b = await receive()",
        "await race(a); await race(a); b = await ask()",
        "await race(a); await echo('slow'); b = await receive()",
        "await race(a); b = await echo(receive())",
        "await race(a); b = await create_task(ask())",
        "await race(a); b = await wait_for(receive(), 1e6)",
        "await race(a); b = await receive()\nfor _ in range(2): await echo()",
        "await race(a); b = await receive()\nif not b: raise ValueError",
        "done, _ = await race(a); b = await receive()\nif a not in done: await echo()",
        "await race(a)\nwith suppress(stoker.CallFailed): await other()\nb = await receive()",
        "await wait([a, create_task(sleep(1))], return_when='FIRST_COMPLETED'); b = await ask()",
    ],
)
def test_under_rules_2_a_receive_that_will_be_awaited_keeps_its_place(form, rest):
    assert converse(f"a = RACER; {rest}\nreturn [await a, b]", form, rules=2) == [1, 2]


@pytest.mark.parametrize("form", FORMS)
def test_a_task_that_was_given_up_on_holds_no_place(form):
    body = "async def f(): a = RACER; await race(a); await receive(); await a\n"
    body += "task = create_task(f()); await echo(); await echo(); await wait([task], timeout=1)"
    assert converse(body + "\nreturn await receive()", form) == [1]


@pytest.mark.parametrize("form", FORMS)
@pytest.mark.parametrize(
    "rest",
    [
        "pass",
        "a.cancel()",
        "if not a.done(): a.cancel()",
        "await dismiss(a)",
        "await wait_for(dismiss(a), 1e6)",
        "kept = [a]",
        "if not b: await a",
        "a = echo(); await a",
        "renew(); await a",
        "await race(a)",
        "cancel_all(rest); await wait([a])",
        "cancel_all(rest); await gather(a, return_exceptions=True)",
        "cancel_all(rest)\nwith suppress(asyncio.CancelledError): await a",
        "for each in rest: each.cancel()\ntry: await a\nexcept: pass",
    ],
)
def test_a_receive_that_will_not_be_read_takes_no_message(form, rest):
    renew = "def renew(): nonlocal a; a = echo()\n" * ("renew" in rest)
    body = f"a = RACER\n{renew}_, rest = await race(a); b = await receive()\n{rest}\nreturn b"
    assert converse(body, form) == [1]


@pytest.mark.parametrize("form", FORMS)
@pytest.mark.parametrize(
    "giving_up",
    [
        "await wait([a], timeout=1)",
        "with suppress(TimeoutError): await next(as_completed([a], timeout=1))",
        "with suppress(TimeoutError): await wait_for(next(as_completed([a])), 1)",
        "with suppress(stoker.CallFailed): await next(as_completed([a, other()]))",
        "with suppress(TimeoutError): await wait_for(shield(a), 1)",
        "with suppress(TimeoutError): await wait_for(wait([a]), 1)",
        "with suppress(stoker.CallFailed): await gather(a, other())",
        "await wait([a, job := other()], return_when='FIRST_COMPLETED'); job.exception()",
    ],
)
@pytest.mark.parametrize("race", ["race(a)", "next(as_completed([a, echo()]))"])
def test_a_timeout_or_a_failure_after_the_wait_still_gives_it_up(form, giving_up, race):
    body = f"a = RACER; await {race}\n{giving_up}\nreturn [await receive(), await a]"
    assert converse(body, form) == [1, 2]


@pytest.mark.parametrize("form", FORMS)
@pytest.mark.parametrize("rest", ["pass", "a.cancel()", "if not b: await a"])
def test_a_receive_that_as_completed_left_takes_no_message_unless_it_will_be_read(form, rest):
    body = f"a = RACER; await next(as_completed([a, echo()])); b = await receive()\n{rest}"
    assert converse(body + "\nreturn b", form) == [1]


def test_a_call_that_fails_after_the_wait_gives_its_receive_up():
    body = "a = RACER; await race(a)\nwith suppress(stoker.CallFailed): await echo([a, other()])"
    assert converse(body + "\nreturn [await receive(), await a]") == [1, 2]


def test_a_failure_may_cancel_a_gather_by_a_callback():
    body = "a, job = gather(RACER), other(); job.add_done_callback(a.cancel); await wait([a])"
    assert converse(body + "\njob.exception(); a.exception(); return await receive()") == [1]


def test_a_receive_may_cancel_a_gather_by_a_callback():
    body = "a, jobs = RACER, gather(echo('slow')); a.add_done_callback(jobs.cancel)"
    assert converse(
        body + "\nwith suppress(asyncio.CancelledError): await jobs\nreturn await a"
    ) == [1]


TURNS = """
async def turn(): await echo(await receive())
async def last_turn(): await turn(); stoker.restart()
async def chat():
    while True: await turn()
"""


def handled(body, form, messages):
    """The values that reach `echo` once the job has ended the race. `other` fails."""
    d, values = Driver(write(TURNS + body, form)), []
    d.answer(*waiting(d, Kind.TOOL))
    for message in messages:
        send(d, message)
        while not d.run.ended and (tools := waiting(d, Kind.TOOL)):
            if d.out[tools[0]].name == "other":
                d.fail(tools[0])
            else:
                values.append(d.args(tools[0])["value"])
                d.answer(tools[0])
    return values


@pytest.mark.parametrize("form", [*FORMS, "receive(bool)"])
@pytest.mark.parametrize(
    "rest",
    [
        "if a not in done: await turn(); stoker.restart()\nawait a",
        "if not a.done(): await turn(); stoker.restart()\na.result()",
        "await last_turn(); await a",
    ],
)
def test_a_receive_whose_await_a_restart_skips_takes_no_message(form, rest):
    assert handled(f"a = RACER; done, _ = await race(a)\n{rest}", form, ["Ann"]) == ["Ann"]


@pytest.mark.parametrize("form", FORMS)
@pytest.mark.parametrize(
    "body",
    [
        "a = RACER; done, _ = await race(a)\nif a not in done: await chat()\nawait a",
        "a = RACER; await race(a); await chat(); await a",
        "a = RACER; await next(as_completed([a, echo()])); await chat(); await a",
        "a = RACER\ntry: await race(a); await turn(); await other(); await a\n"
        "except stoker.CallFailed: await chat()",
        "async def f(): a = RACER; await race(a); await turn(); await other(); await a\n"
        "await gather(f(), return_exceptions=True); await chat()",
    ],
    ids=["branch", "endless helper", "as_completed", "failure", "failure of a task"],
)
def test_a_receive_whose_await_is_never_reached_takes_no_message(form, body):
    assert handled(body, form, [1, 2, 3]) == [1, 2, 3]


@pytest.mark.parametrize("form", FORMS)
def test_a_receive_whose_await_a_timeout_may_skip_takes_no_message(form):
    body = "a = RACER; await race(a)\ntry: await echo(await wait_for(receive(), 4))\n"
    assert handled(body + "except TimeoutError: return\nawait a", form, [1]) == [1]


def test_a_global_that_is_set_on_first_use_does_not_change_the_replay():
    body = "global check\na = RACER; await race(a); b = await receive()\n"
    body += "if check is None: check = echo\nreturn [await check(a), b]"
    results = []
    for check in None, echo:
        main = write(body, "receive()")
        main.__globals__["check"] = check
        d = Driver(main)
        d.answer(*waiting(d, Kind.TOOL))
        send(d, 1, 2)
        results.append(d.args(*waiting(d, Kind.TOOL)))
    assert results[0] == results[1]
