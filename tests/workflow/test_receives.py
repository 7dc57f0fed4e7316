"""One receive is open at a time. Where asyncio would drop a message, the session parks."""

import contextlib
import gc
import re
import textwrap

import pytest

import stoker
from stoker.protocol.outcomes import OutcomeStatus
from stoker.workflow.calls import CallKind, Parked
from stoker.workflow.replay.run import WorkflowRun
from tests.workflow.driver import Driver, echo, other
from tests.workflow.hosting import finish, handed_on, out, replay, ring, send, waiting

HELPERS = """
from asyncio import *
from asyncio import TaskGroup
from stoker import receive, restart
async def ask(): return await receive(int)
async def use(): got.append(await receive(int))
"""


def agent(body):
    """`got` is for the messages that it reads. `calm` hides a timeout or a failed call."""
    calm = contextlib.suppress(TimeoutError, stoker.CallFailed, ExceptionGroup)
    scope = {"echo": echo, "fails": other, "calm": calm, "got": []}
    exec(compile(HELPERS, "helpers.py", "exec"), scope)
    exec(compile(f"async def main():\n{textwrap.indent(body, '    ')}", "agent.py", "exec"), scope)
    return scope["main"], scope["got"]


def play(d, prompt):
    """Messages are 1, 2 and so on. They come before anything else can if `prompt`, or else last."""
    while d.confirm_cancels() or not d.run.ended:
        order = [CallKind.RECEIVE] * prompt + [CallKind.TOOL, CallKind.SLEEP, CallKind.RECEIVE]
        call = min(d.out.values(), key=lambda each: (order.index(each.kind), each.at))
        alike = [
            e
            for e in d.journal
            if (e.fingerprint, e.status) == (call.fingerprint, OutcomeStatus.OK)
        ]
        d.fail(call.index) if call.name == "other" else d.answer(call.index, len(alike) + 1)
    return d


def outcome(body, prompt):
    """What it read, and then what a later receive gets."""
    main, got = agent(f"{body}\nawait use()")
    try:
        assert play(Driver(main), prompt).result is None
    except Parked as reason:
        assert "was still open" in str(reason)
        return PARKS
    return got


PARKS = "parks"
FORMS = [
    # The code, its outcome if messages come at once, and its outcome if they come late.
    ("await use()", [1, 2], [1, 2]),
    ("await create_task(use())", [1, 2], [1, 2]),
    ("got.append(await create_task(ask()))", [1, 2], [1, 2]),
    ("got.append((await shield(gather(ask(), echo())))[0])", [1, 2], [1, 2]),
    ("with calm: got.append(await wait_for(receive(int), 1))", [1, 2], [1]),
    ("with calm: got.append(await wait_for(ask(), 1))", [1, 2], [1]),
    ("with calm:\n    async with timeout(1): await use()", [1, 2], [1]),
    ("r = receive(int); await echo(); got.append(await r)", [1, 2], [1, 2]),
    ("r = receive(int); await wait([r], timeout=1); r.cancel() or got.append(r.result())",
     [1, 2], [1]),
    ("r = receive(int); r.add_done_callback(lambda r: got.append(r.result())); await wait([r])",
     [1, 2], [1, 2]),
    ("await echo(receive(int))", [2], [2]),
    # A message that the agent has not been told of goes back.
    ("r = receive(int); await echo(); assert r.cancel()", [1], [1]),
    ("r = create_task(receive(int)); await wait([r], timeout=0); await echo(); r.cancel()",
     [1], [1]),
    ("with calm: await wait_for(gather(receive(int), sleep(9)), 1)", [1], [1]),
    ("with calm: await gather(r := receive(int), fails())\nr.cancel()", [1], [1]),
    # Plain asyncio would lose a message here, at least with some timing.
    ("receive(int)", PARKS, PARKS),
    ("with calm: await gather(receive(int), fails())", PARKS, PARKS),
    ("await wait([receive(int), echo()], return_when=FIRST_COMPLETED)", PARKS, PARKS),
    ("with calm: got.append(await wait_for(shield(receive(int)), 1))", [1, 2], PARKS),
    ("with calm: await wait_for(echo(receive(int)), 1)", [2], PARKS),
    ("t = create_task(ask()); await echo(); t.cancel()", PARKS, [1]),
    ("r = receive(int); await echo(); r.done(); r.cancel()", PARKS, [1]),
    ("with calm:\n    async with TaskGroup() as g: g.create_task(receive(int)); await fails()",
     PARKS, [1]),
    # These are sound, but look like the ones above.
    ("await gather(receive(int), receive(int))", PARKS, PARKS),
    ("await gather(use(), use())", PARKS, PARKS),
]  # fmt: skip


@pytest.mark.parametrize(("body", "if_prompt", "if_late"), FORMS)
def test_each_way_to_receive_keeps_every_message_or_parks(body, if_prompt, if_late):
    assert [outcome(body, True), outcome(body, False)] == [if_prompt, if_late]


@pytest.mark.parametrize("prompt", [False, True])
def test_a_parked_agent_gets_its_message_once_it_is_mended(prompt):
    body = "with calm: await gather(r := receive(int), fails())\n{}\nreturn await receive(int)"
    with pytest.raises(Parked, match=r"agent\.py:2 .* agent\.py:4.* Await it or cancel it"):
        play(d := Driver(agent(body.format(""))[0]), prompt)
    mended = replay(Driver(agent(body.format("r.cancel()"))[0], replaying=True), d.journal)
    assert play(mended, prompt).result == 1


def test_an_agent_cannot_catch_its_parking():
    body = "receive()\ntry: await receive()\nexcept BaseException: await echo('goes on')"
    with pytest.raises(Parked, match="only one may be open"):
        Driver(agent(body)[0])


def test_a_rehearsal_names_both_lines_before_any_message_is_sent(rehearse):
    app = stoker.App("careless")

    @app.agent
    async def form() -> list[str]:
        name = stoker.receive(str)
        city = stoker.receive(str)
        return [await name, await city]

    with pytest.raises(Parked, match="Await it or cancel it") as caught:
        rehearse(app, form)
    first, second = map(int, re.findall(r"test_receives\.py:(\d+)", str(caught.value)))
    assert (first, second) == (form.function.__code__.co_firstlineno + 2, first + 1)


def test_several_readers_share_one_receiver_through_a_queue():
    main, _ = agent("""
queue = Queue()
async def listen():
    for _ in range(3): queue.put_nowait(await receive(int))
return (await gather(listen(), queue.get(), queue.get(), queue.get()))[1:]
""")
    assert play(Driver(main), True).result == [1, 2, 3]


def test_a_message_that_crosses_a_timeout_goes_to_the_next_receive():
    d = Driver(agent("with calm: await wait_for(receive(), 1)\nreturn await receive()")[0])
    (crossed,) = waiting(d, CallKind.RECEIVE)
    ring(d)
    assert crossed in d.cancels
    d.answer(crossed, "on its way")
    d.confirm_cancels()
    assert d.result == "on its way"


def test_a_call_that_is_cancelled_before_it_leaves_has_not_read_its_message():
    body = "with calm:\n    async with timeout(1): await echo(r := receive())\nreturn await r"
    d = Driver(agent(body)[0])
    d.now += 5
    send(d, "with the timeout due")
    d.confirm_cancels()
    assert d.result == "with the timeout due" and CallKind.TOOL not in [k for _, k, *_ in d.handed]


def test_a_message_is_checked_against_the_open_receive():
    d = Driver(agent("with calm: await wait_for(receive(int), 1)\nawait receive(str)")[0])
    for fits, misfits in (b"1", b'"text"'), (b'"text"', b"1"):
        (index,) = waiting(d, CallKind.RECEIVE)
        d.run.check_message(index, fits)
        with pytest.raises(stoker.BadRequest):
            d.run.check_message(index, misfits)
        if waiting(d, CallKind.SLEEP):
            ring(d)
            d.confirm_cancels()


def test_a_queued_message_of_the_wrong_type_fails_only_its_own_receive():
    main, _ = agent("with calm: return await receive(int)\nreturn await receive(int)")
    assert Driver(main, b'{"$unread": ["text", 2]}').result == 2


def test_a_receive_that_is_made_a_task_is_still_that_receive():
    body = "t = create_task(r := receive())\nreturn [t is r, t.cancel(), t.cancelling()]"
    assert Driver(agent(body)[0]).result == [True, True, 1]


@pytest.mark.parametrize(
    ("body", "left"),
    [
        ("await use()", [2, 3]),
        ("r = receive(); await echo()", [1, 2, 3]),
        ("gather(receive(), sleep(9)); await echo()", [1, 2, 3]),
        ("echo(receive()); await sleep(1)", [2, 3]),
        ("await wait([receive()])", PARKS),
        ("t = create_task(ask()); await echo()", PARKS),
        ("g = gather(receive()); await echo()", PARKS),
    ],
)
def test_a_restart_hands_on_the_unread_messages_or_parks(body, left):
    def run():
        return play(Driver(agent(f"{body}\nrestart()")[0], b'{"$unread": [1, 2, 3]}'), False)

    if left is PARKS:
        with pytest.raises(Parked, match=r"restarted\. Read its value"):
            run()
    else:
        assert handed_on(run()) == left


def test_no_receive_is_served_after_a_restart():
    main, got = agent(
        "create_task(use()); await sleep(1)\ntry: restart()\nfinally: await echo('a')"
    )
    (crossed,) = waiting(d := Driver(main), CallKind.RECEIVE)
    ring(d)
    d.answer(crossed, 1)
    assert finish(d) == ["a"] and handed_on(d) == [1] and not got


@pytest.mark.parametrize(
    ("body", "words"),
    [
        (
            "try: restart()\nfinally: await wait_for(receive(), 9)",
            "agent.py:3 after stoker.restart",
        ),
        ("try: restart()\nfinally: await gather(ask())", "no receive is served"),
        ("async def inner(): restart()\nawait gather(inner())", "agent.py:2, outside the agent's"),
    ],
)
def test_a_restart_that_cannot_be_carried_out_parks(body, words):
    with pytest.raises(Parked, match=words):
        Driver(agent(body)[0])


def test_a_run_counts_the_messages_that_it_has_not_read():
    body = "r = receive(); await echo('a'); await r; await echo('b'); receive(); await echo('c')"
    d, counts = Driver(agent(body)[0]), []
    for step in "send", "a", "b", "send", "c":
        send(d, 1) if step == "send" else d.answer(out(d)[step])
        counts.append(d.run.unread)
    assert counts == [1, 0, 0, 1, 1] and d.result is None


@pytest.mark.parametrize("prompt", [False, True])
def test_receives_leave_no_run_for_the_garbage_collector(prompt):
    def alive():
        return sum(type(thing) is WorkflowRun for thing in gc.get_objects())

    gc.collect()
    gc.disable()
    try:
        before = alive()
        for body in (
            "await use()",
            "await create_task(ask())",
            "await gather(receive())",
            "receive()",
        ):
            outcome(body, prompt)
            assert alive() <= before, body
    finally:
        gc.enable()
