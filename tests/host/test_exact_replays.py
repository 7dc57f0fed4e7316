"""What a host stores so that each replay shows an agent what it saw."""

import asyncio
import time
from contextlib import suppress
from typing import Annotated

import pydantic
import pytest

import stoker
from stoker.host.core.agents import Agents
from stoker.host.core.machine import HostCore
from stoker.host.core.sessions import SessionHandler
from stoker.host.execution.interface import AgentParked
from stoker.workflow.calls import Blocking, Parked
from tests.host.rig import crash_hosts, noise, reach, reach_state, simulated, turn


@pytest.mark.parametrize("idle_s", [1, 600])
@simulated(hosts=1)
async def test_verdicts_on_messages_outlast_their_host(c, idle_s):
    def check(day):
        if day <= c.runs["today"]:
            raise ValueError(f"day {c.runs['today']} {padding}")
        return day

    @c.app.agent
    async def diary() -> None:
        seen = []
        while True:
            try:
                seen.append(await stoker.receive(Annotated[int, pydantic.AfterValidator(check)]))
            except stoker.CallFailed as error:
                seen.append("day 0" in error.message)
            stoker.emit(seen)
            await asyncio.sleep(5)

    padding = noise(0, 50_000)  # The refusal is too large for the log.
    await crash_hosts(c)
    session = await c.user.open("diary", {})
    assert await turn(session, 3) == [3] and await turn(session, 0) == [3, True]
    await asyncio.sleep(idle_s)
    c.runs["today"] = 5
    await crash_hosts(c)
    assert await turn(session, 7) == [3, True, 7]


@simulated(hosts=1)
async def test_a_generator_is_closed_where_its_first_run_closed_it(c):
    async def pages():
        try:
            yield
        finally:
            stoker.emit("closed")

    @c.app.agent
    async def reader() -> str:
        await anext(generator := pages())
        if not c.runs["collector is late"]:
            del generator
        return await stoker.receive(str)

    await crash_hosts(c)
    session = await c.user.open("reader", {})
    assert (await session.next_event()).value == "closed"
    c.runs["collector is late"] = 1
    await crash_hosts(c)
    await session.send("bye")
    assert await session.result() == "bye" and (await session.status()).events == 1


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("crashes", [False, True])
@simulated(hosts=1)
async def test_an_agent_that_has_carried_on_can_restart_and_be_cancelled(c, restarts, crashes):
    @c.app.agent
    async def desk() -> None:
        with suppress(LookupError):
            try:
                await asyncio.sleep(0 if c.runs["restarted"] else 600)
            finally:
                raise LookupError
        while (text := await stoker.receive(str)) != "restart":
            stoker.emit(text)
        c.runs["restarted"] = 1
        stoker.restart()

    await crash_hosts(c)
    session = await c.user.open("desk", {})
    await session.cancel()
    if restarts:
        await session.send("restart")
    assert await turn(session, "one") == "one"
    if crashes:
        await crash_hosts(c)
    assert await turn(session, "two") == "two"
    await session.cancel()
    await reach_state(session, "cancelled")


@simulated(hosts=1)
async def test_withdrawn_questions_leave_the_limit_at_once(c):
    @c.app.agent
    async def survey() -> str:
        for _ in range(2):
            with suppress(TimeoutError):
                async with asyncio.timeout(5):
                    await asyncio.gather(*map(stoker.ask_user, range(99)))
        return "nobody came"

    await crash_hosts(c)
    assert await (await c.user.open("survey", {})).result() == "nobody came"


@simulated(hosts=1)
async def test_the_replay_of_an_empty_journal_is_flagged(c):
    @c.app.agent
    async def idle() -> str:
        c.runs["replays" if stoker.info().replaying else "first"] += 1
        return await stoker.receive(str)

    await crash_hosts(c)
    session = await c.user.open("idle", {})
    await asyncio.sleep(600)
    await session.send("hello")
    assert await session.result() == "hello" and c.runs["first"] == 1 and c.runs["replays"]


@simulated(hosts=1)
async def test_a_child_that_was_held_back_gets_its_whole_sleep(c, monkeypatch):
    @c.app.tool
    async def pause(seconds: float) -> None:
        await asyncio.sleep(seconds)

    @c.app.agent
    async def napper() -> None:
        times.setdefault("began", loop.time())
        await asyncio.sleep(5)
        times.setdefault("woke", loop.time())
        await pause(20)

    @c.app.agent
    async def crowd() -> None:
        await asyncio.gather(*(pause(10) for _ in range(200)), napper())

    monkeypatch.setattr("stoker.host.core.agents.PENDING_CALLS_MAX", 1)
    times, loop = {}, asyncio.get_running_loop()
    await crash_hosts(c)
    session, opened = await c.user.open("crowd", {}), loop.time()
    await reach(lambda: "woke" in times, 3000)
    assert times["began"] > opened + 5 and times["woke"] >= times["began"] + 4.9
    await crash_hosts(c)
    assert await session.result() is None


@simulated(hosts=1)
async def test_a_resume_keeps_the_time_of_a_step_whose_first_calls_were_made(c, monkeypatch):
    @c.app.agent
    async def herald() -> None:
        await asyncio.sleep(1)
        for _ in range(640):
            stoker.emit(stoker.now())

    def park_after_a_piece(core, ran):
        on_ran(core, ran)
        if ran.more and not c.runs["parked"]:
            c.runs["parked"] = 1
            core._on_parked(AgentParked(ran.task, Blocking("another agent has blocked")))

    on_ran = HostCore._on_ran
    monkeypatch.setattr(HostCore, "_on_ran", park_after_a_piece)
    await crash_hosts(c)
    session = await c.user.open("herald", {})
    await reach_state(session, "parked")
    await asyncio.sleep(30)
    await session.resume()
    assert await session.result() is None and (await session.status()).events == 640


@simulated(hosts=1)
async def test_a_child_that_ran_before_keeps_its_clock_if_its_replay_is_held_up(c, monkeypatch):
    @c.app.agent
    async def leaf() -> None:
        await asyncio.sleep(1)
        await asyncio.sleep(20)

    @c.app.agent
    async def branch(depth: int) -> None:
        await (branch(depth - 1) if depth else leaf())

    def hold_at_first(sessions, session, tree, future):
        """As a pause does, act on the call only once the session has woken."""
        if tree.waking and future.call.kind == "agent":
            tree.todo.append(future)
            tree.waking, tree.heard = False, None
        else:
            act(sessions, session, tree, future)

    await crash_hosts(c)
    session = await c.user.open("branch", {"depth": 1})
    await asyncio.sleep(5)
    act = SessionHandler._act
    monkeypatch.setattr(SessionHandler, "_act", hold_at_first)
    await crash_hosts(c)
    assert await session.result() is None


@pytest.mark.parametrize("answered", [False, True])
@simulated(hosts=1)
async def test_a_closed_question_is_still_a_question(c, answered):
    @c.app.agent
    async def desk() -> None:
        with suppress(TimeoutError):
            await asyncio.wait_for(stoker.ask_user("Refund?", returns=bool), 5)

    await crash_hosts(c)
    session = await c.user.open("desk", {})
    first = await session.next_event()
    if answered:
        await session.answer(first, True)
    await session.result()
    await crash_hosts(c)
    again = await c.user.session(session.id).next_event()
    assert again == first and again.closed and not first.closed


@simulated(hosts=1)
async def test_a_new_host_knows_how_many_retries_a_call_has_had(c):
    @c.app.tool(retries=3)
    async def doomed() -> None:
        await asyncio.sleep(10)
        c.runs["failures"] += 1
        raise OSError

    @c.app.agent
    async def tries() -> None:
        await doomed()

    await crash_hosts(c)
    session = await c.user.open("tries", {})
    await reach(lambda: c.runs["failures"] == 2)
    await asyncio.sleep(3)
    await crash_hosts(c)
    await reach_state(session, "failed", 600)
    assert c.runs["failures"] == 4


@pytest.mark.parametrize("restarts", [False, True])
@simulated(hosts=1)
async def test_a_replay_sends_a_child_just_the_cancels_that_it_has_not_had(c, restarts):
    @c.app.agent
    async def worker(again: bool = False) -> None:
        if not again:
            with suppress(asyncio.CancelledError):
                await asyncio.sleep(3600)
            asyncio.current_task().uncancel()
            if restarts:
                stoker.restart(True)
        try:
            await asyncio.sleep(3600)
        finally:
            c.runs["stopped"] += not stoker.info().replaying

    @c.app.agent
    async def boss() -> None:
        child = worker()
        for _ in range(2):
            c.runs[await stoker.receive(str)] += 1
            child.cancel()
        await asyncio.wait([child])

    await crash_hosts(c)
    await (session := await c.user.open("boss", {})).send("first")
    await asyncio.sleep(2)
    await crash_hosts(c)
    await asyncio.sleep(20)
    assert not c.runs["stopped"]
    with pytest.MonkeyPatch.context() as patch:  # Its host dies before it can pass this one on.
        patch.setattr(Agents, "cancel", lambda *_: None)
        await session.send("second")
        await reach(lambda: c.runs["second"])
        await crash_hosts(c)
    await reach_state(session, "done")


@simulated(hosts=1)
async def test_a_second_cancel_reaches_an_awaited_child_that_has_gone_back_to_work(c):
    @c.app.agent
    async def worker() -> None:
        with suppress(asyncio.CancelledError):
            await asyncio.sleep(3600)
        await asyncio.sleep(3600)

    @c.app.agent
    async def boss() -> None:
        await worker()

    await crash_hosts(c)
    session = await c.user.open("boss", {})
    for _ in range(2):
        await asyncio.sleep(2)
        await session.cancel()
    await reach_state(session, "cancelled")


@pytest.mark.parametrize("halts", [False, True])
@simulated(hosts=1)
async def test_a_timeout_does_not_count_the_time_spent_parked(c, halts):
    @c.app.tool
    async def check() -> None:
        if c.runs["bad deploy"]:
            raise Parked("mend the code")

    @c.app.agent
    async def asks() -> None:
        await asyncio.sleep(1 if halts else 1 + c.runs["bad deploy"])
        with suppress(TimeoutError):
            async with asyncio.timeout(100):
                await stoker.emit("asked")
                await stoker.receive()
                await check()
                await stoker.ask_user("Refund?")

    await crash_hosts(c)
    await (session := await c.user.open("asks", {})).next_event()
    c.runs["bad deploy"] = 1
    await crash_hosts(c)
    await session.send("wake up")
    await reach_state(session, "parked")
    for _ in range(2):
        await asyncio.sleep(100)
        await crash_hosts(c)
    c.runs["bad deploy"] = 0
    await session.resume()
    await asyncio.sleep(30)
    await crash_hosts(c)
    await asyncio.sleep(30)
    assert (await session.status()).state == "waiting"
    await asyncio.sleep(50)
    assert (await session.status()).state == "done"


@pytest.mark.parametrize("replayed", [False, True])
@simulated(hosts=1)
async def test_an_agent_that_has_carried_on_from_a_cancel_is_not_taken_to_be_ending(c, replayed):
    @c.app.agent
    async def desk() -> None:
        with suppress(asyncio.CancelledError):
            await stoker.receive()
        stoker.emit(await stoker.receive())
        await asyncio.sleep(20)
        time.sleep(600)  # noqa: ASYNC251

    await crash_hosts(c)
    session = await c.user.open("desk", {})
    await asyncio.sleep(1)
    await session.cancel()
    await asyncio.sleep(1)
    await turn(session, "more")
    if replayed:
        await crash_hosts(c)
    await reach_state(session, "parked")
