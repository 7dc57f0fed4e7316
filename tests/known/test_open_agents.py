"""Open bugs of agents and their replay."""

import asyncio
from contextlib import suppress

import pytest

import stoker
from stoker.workflow.calls import Parked
from tests.host.rig import crash_hosts, reach_state, simulated
from tests.workflow.driver import Driver, echo
from tests.workflow.hosting import finish, out, send


def open_bug(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@open_bug("leftover tasks are not cancelled while a clean-up runs")
def test_a_clean_up_that_waits_for_an_endless_task_ends():
    async def main():
        async def tidy():
            try:
                await asyncio.Event().wait()
            finally:
                await endless

        endless, task = asyncio.create_task(echo("endless")), asyncio.create_task(tidy())
        await asyncio.sleep(0)
        task.cancel()
        raise ValueError

    (d := Driver(main)).confirm_cancels()
    assert d.run.ended is not None


@open_bug("leftover tasks are cancelled together")
def test_a_leftover_tasks_clean_up_can_wait_for_another():
    async def main():
        async def flush():
            await echo("flush")

        async def tidy():
            try:
                await asyncio.Event().wait()
            finally:
                await tasks[0]
                await echo("tidied")

        tasks = [asyncio.create_task(flush()), asyncio.create_task(tidy())]
        await asyncio.sleep(0)

    assert "tidied" in finish(Driver(main))


@open_bug("an agent may handle a failure as late as it likes")
def test_a_failure_that_an_endless_agent_has_dropped_fails_it():
    async def main():
        echo("bad")
        await stoker.receive()

    (d := Driver(main)).fail(0)
    d.confirm_cancels()
    assert d.run.ended is not None


@open_bug("0.4.0 did not record that it had cancelled a call whose result was on its way")
def test_a_call_that_an_earlier_release_was_cancelling_stays_cancelled():
    async def main():
        background = echo("background")
        try:
            await asyncio.Event().wait()
        finally:
            await asyncio.wait([background])
            await echo(background.cancelled())

    (d := Driver(main, rules=3, confirmed=True)).stop()
    d.answer(0)
    assert [*out(d)] == [True]


@open_bug("no record says that the message was read until an event or the end of the turn")
@simulated(hosts=1)
async def test_a_parked_session_counts_no_message_that_it_has_read(c):
    @c.app.agent
    async def echoes() -> None:
        await asyncio.sleep(1 + c.runs["bad deploy"])
        while True:
            await stoker.receive()
            await asyncio.sleep(20)

    await crash_hosts(c)
    session = await c.user.open("echoes", {})
    await asyncio.sleep(3)
    await session.send("hello")
    await asyncio.sleep(0.2)
    c.runs["bad deploy"] = 1
    await crash_hosts(c)
    await reach_state(session, "parked")
    assert (await session.status()).unread == 0


@open_bug("the search for a cycle is bounded")
def test_a_dropped_generator_in_a_large_cycle_is_closed():
    async def pages(owner):
        try:
            yield
        finally:
            echo("closed")

    async def main():
        (owner := [None] * 1000).append(pages(owner))
        await anext(owner[-1])
        del owner
        await stoker.receive()

    assert "closed" in out(Driver(main))


@open_bug("an item like those that its queue was stocked with is taken for a pool's slot")
def test_a_restart_drops_no_item_that_a_call_made_from_a_message_in_a_stocked_queue():
    async def main():
        async def pump():
            await queue.put({"job": await echo(await stoker.receive(str))})

        (queue := asyncio.Queue()).put_nowait({"job": "the first"})
        await queue.get()
        await asyncio.create_task(pump())
        stoker.restart()

    send(d := Driver(main), "hello")
    with suppress(Parked):
        d.answer(out(d)["hello"], "HELLO")
    assert d.run.ended is None


@open_bug("a constant is taken for a mark, even if a message has chosen it")
def test_a_restart_drops_no_constant_that_a_message_chose():
    async def main():
        async def pump():
            if await stoker.receive(str) == "yes":
                await queue.put("a vote in favour")

        queue = asyncio.Queue()
        await asyncio.create_task(pump())
        stoker.restart()

    with suppress(Parked):
        send(d := Driver(main), "yes")
    assert d.run.ended is None
