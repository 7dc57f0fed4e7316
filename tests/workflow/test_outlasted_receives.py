"""After a `wait` that other work ended, a receive keeps its place if the agent is bound to read it.

If the agent may never read it, it must not make that agent skip a message.
"""

import asyncio
import contextlib
import textwrap
from types import SimpleNamespace

import pytest

import stoker
from stoker.workflow.calls import LOOP_RULES, Kind
from stoker.workflow.replay import inbox
from tests.host.rig import crash_hosts, simulated
from tests.workflow import test_mail_order
from tests.workflow.driver import Driver, echo, model, other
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
async def read(future): return await future
async def dismiss(future): future.cancel()
def cancel_all(futures): [each.cancel() for each in futures]
def race(*futures): return wait([echo('job'), *futures], return_when='FIRST_COMPLETED')
"""


def write(body, form):
    names = "as_completed", "create_task", "gather", "shield", "sleep", "wait", "wait_for"
    scope = {name: getattr(asyncio, name) for name in names}
    scope |= {"asyncio": asyncio, "stoker": stoker, "receive": stoker.receive, "model": model}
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


@pytest.mark.parametrize("rules", [2, LOOP_RULES])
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
def test_a_receive_that_will_be_awaited_keeps_its_place(rules, form, rest):
    assert converse(f"a = RACER; {rest}\nreturn [await a, b]", form, rules) == [1, 2]


@pytest.mark.parametrize("racer", ["a", "create_task(read(a))", "gather(a)", "shield(a)"])
@pytest.mark.parametrize("between", ["pass", "await echo('slow')"])
@pytest.mark.parametrize(
    "reading",
    [
        "await a",
        "await wait_for(a, 1e6)",
        "await asyncio.gather(a)",
        "await echo(value=a)",
        "a.result() if a.done() else await a",
    ],
)
def test_the_receive_itself_may_be_read_in_any_way(racer, between, reading):
    body = f"a = RACER; await race({racer}); {between}; b = await receive(); return [{reading}, b]"
    assert converse(body) == [1, 2]


@pytest.mark.parametrize("form", FORMS)
def test_a_task_other_than_the_agent_s_own_may_come_back_for_it(form):
    body = "async def f(): a = RACER; await race(a); b = await receive(); return [await a, b]"
    assert converse(body + "\nreturn await create_task(f())", form) == [1, 2]


@pytest.mark.parametrize("form", FORMS)
def test_a_task_that_was_given_up_on_holds_no_place(form):
    body = "async def f(): a = RACER; await race(a); await receive(); await a\n"
    body += "task = create_task(f()); await echo(); await echo(); await wait([task], timeout=1)"
    assert converse(body + "\nreturn await receive()", form) == [1]


@pytest.mark.parametrize("use", ["stoker.emit(a)", "chat.add(a)"])
def test_what_a_process_has_loaded_does_not_decide_the_order(monkeypatch, use):
    body = f"chat, a = model.chat(), RACER; await race(a); b = await receive(); {use}; return b"
    monkeypatch.delitem(vars(stoker), "emit", raising=False)
    d = Driver(write(body, "receive()"))
    d.answer(*waiting(d, Kind.TOOL))
    send(d, "Ann", "Oslo")
    for index in waiting(d, Kind.EMIT):
        d.answer(index)
    assert d.result == "Oslo"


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


def test_receives_that_are_made_together_keep_their_order_after_as_completed():
    body = "a, b = RACER, RACER; await next(as_completed([a, echo()])); return [await b, await a]"
    assert converse(body) == [2, 1]


def test_a_call_that_fails_after_the_wait_gives_its_receive_up():
    body = "a = RACER; await race(a)\nwith suppress(stoker.CallFailed): await echo([a, other()])"
    assert converse(body + "\nreturn [await receive(), await a]") == [1, 2]


def test_a_failure_may_cancel_a_gather_by_a_callback():
    body = "a, job = gather(RACER), other(); job.add_done_callback(a.cancel); await wait([a])"
    assert converse(body + "\njob.exception(); a.exception(); return await receive()") == [1]


RACES = [
    f"{{r}} = receive(); await {race % racer}; {rest}"
    for race in (
        "wait([%s, echo()], return_when='FIRST_COMPLETED')",
        "next(asyncio.as_completed([%s, echo()]))",
    )
    for racer in ("{r}", "shield({r})", "gather({r})")
    for rest in (
        "b = await receive(); read += [await {r}, b]",
        "await echo(); b = await wait_for(receive(), 1e6); read += [await {r}, b]",
    )
]


def test_random_agents_keep_their_order():
    steps = [test_mail_order.READING, RACES, test_mail_order.DROPPING, test_mail_order.GIVING_UP]
    test_mail_order.test_random_agents_read_their_messages_in_order(LOOP_RULES, steps)


def test_the_code_is_searched_once_for_all_that_a_wait_left(monkeypatch):
    body = "await race(*[RACER for _ in range(50)]); return await receive()"
    d = Driver(write(body, "create_task(ask())"))
    searches, search = [], inbox.awaited_by
    monkeypatch.setattr(inbox, "awaited_by", lambda *args: searches.append(1) or search(*args))
    d.answer(*waiting(d, Kind.TOOL))
    assert len(searches) == 1


@simulated(hosts=1)
async def test_a_task_s_receive_keeps_its_place_in_a_session(c):
    @c.app.tool
    async def same(text: str) -> str:
        return text

    async def ask() -> str:
        return await stoker.receive(str)

    @c.app.agent
    async def form() -> list[str]:
        name = asyncio.create_task(ask())
        await asyncio.wait([same("job"), name], return_when=asyncio.FIRST_COMPLETED)
        city = await same(stoker.receive(str))
        await asyncio.sleep(10)
        return [await name, city]

    await crash_hosts(c)
    session = await c.user.open("form", {})
    await asyncio.sleep(5)
    await session.send("Ann")
    await session.send("Oslo")
    assert await session.result() == ["Ann", "Oslo"]
