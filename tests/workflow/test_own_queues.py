"""A restart drops no message that the agent has put in its own queue."""

import asyncio
from enum import Enum, Flag

import pytest

import stoker
from stoker.protocol.outcomes import OutcomeStatus
from stoker.workflow.calls import Parked
from tests.workflow.driver import Driver, echo
from tests.workflow.hosting import out, send


def as_command(text):
    return Enum("Command", text)[text]


def pumping(size, wrap, drains):
    async def main():
        async def pump():
            while True:
                await queue.put(wrap(await stoker.receive(str)))

        queue = asyncio.Queue(size)
        if size:
            queue.put_nowait("full")
        task = asyncio.create_task(pump())
        await echo("work")
        while drains and not queue.empty():
            queue.get_nowait()
        stoker.restart()
        await task

    send(driver := Driver(main), "hello")
    driver.answer(out(driver)["work"])
    driver.confirm_cancels()
    return driver


@pytest.mark.parametrize(("size", "wrap"), [(0, str), (0, str.upper), (0, as_command), (1, str)])
def test_a_restart_with_a_message_in_a_queue_parks(size, wrap):
    with pytest.raises(Parked, match=r"still in an asyncio\.Queue"):
        pumping(size, wrap, drains=False)


def test_an_emptied_queue_parks_nothing():
    assert pumping(0, str, drains=True).run.ended.status is OutcomeStatus.RESTARTED


@pytest.mark.parametrize("holds_it", [False, True])
def test_the_agents_own_task_may_leave_other_things_in_a_queue(holds_it):
    async def main():
        message = await stoker.receive()
        asyncio.Queue().put_nowait(("user", message) if holds_it else "a free slot")
        stoker.restart()

    if holds_it:
        with pytest.raises(Parked):
            send(Driver(main), "hello")
    else:
        send(Driver(main), "hello")


def test_a_receiving_tasks_end_marker_or_borrowed_slot_is_no_message():
    async def main():
        async def pump():
            try:
                while True:
                    queue.put_nowait(await stoker.receive(str))
                    slots.put_nowait(await slots.get())
            finally:
                queue.put_nowait("the end")

        queue, slots = asyncio.Queue(), asyncio.Queue()
        slots.put_nowait("a slot")
        task = asyncio.create_task(pump())
        await queue.get()
        stoker.restart()
        await task

    send(driver := Driver(main), "hello")
    driver.confirm_cancels()
    assert driver.run.ended.status is OutcomeStatus.RESTARTED


def test_nor_is_a_bell_a_borrowed_slot_or_a_turns_own_work():
    async def main():
        async def turn():
            heard.append(await stoker.receive(str))
            await queue.put(True)
            slot, frontier = await slots.get(), asyncio.Queue()
            await frontier.put(await echo("search"))
            await queue.put(await queue.get())
            await slots.put(slot)

        queue, slots, heard = asyncio.Queue(), asyncio.Queue(), []
        slots.put_nowait(object())
        await asyncio.create_task(turn())
        stoker.restart()

    send(driver := Driver(main), "hello")
    driver.answer(out(driver)["search"], "a page")
    assert driver.run.ended.status is OutcomeStatus.RESTARTED


@pytest.mark.parametrize("wrap", [str, str.title, lambda it: {"text": it}, as_command])
@pytest.mark.parametrize("jobs", [[], ["the first job"]])
def test_a_restart_drops_no_queued_item_that_a_call_made_from_a_message(wrap, jobs):
    async def main():
        async def pump():
            await queue.put(wrap(await echo(await stoker.receive(str))))

        queue = asyncio.Queue()
        for job in jobs:
            queue.put_nowait(job)
            await queue.get()
        await asyncio.create_task(pump())
        stoker.restart()

    send(driver := Driver(main), "hello")
    with pytest.raises(Parked, match=r"still in an asyncio\.Queue"):
        driver.answer(out(driver)["hello"], "HELLO")


DONE = "the end"


@pytest.mark.parametrize("mark", [object, lambda: DONE])
def test_nor_is_another_tasks_slot_or_a_mark_that_follows_a_result(mark):
    async def main():
        async def turn(slot):
            await results.put(await echo(await stoker.receive(str)))
            await results.put(end)
            await results.put(state.END)
            slots.put_nowait(slot)

        state = Enum("State", "END")
        results, slots, end = asyncio.Queue(), asyncio.Queue(), mark()
        for number in range(2):
            slots.put_nowait(f"slot {number}")
        await asyncio.create_task(turn(await slots.get()))
        await results.get()
        stoker.restart()

    send(driver := Driver(main), "hello")
    driver.answer(out(driver)["hello"], "HELLO")
    assert driver.run.ended.status is OutcomeStatus.RESTARTED


Vote = Enum("Vote", {"YES": "yes", "NO": "no"})
Access = Flag("Access", "READ WRITE")


def restart_after(statement):
    """A turn's task runs it with the result of a call, which is made of a message."""
    made = globals().copy()
    exec(f"async def put(queue, result): {statement}", made)

    async def main():
        async def turn():
            await made["put"](queue, await echo(await stoker.receive(str)))

        queue = asyncio.Queue()
        made["report"] = lambda item: queue.put_nowait(item)
        await asyncio.create_task(turn())
        stoker.restart()

    send(driver := Driver(main), "hello")
    driver.answer(out(driver)["hello"], "yes")
    return driver.run.ended.status


@pytest.mark.parametrize(
    "statement",
    [
        "queue.put_nowait({'type': 'done'})",
        "await queue.put((Vote.NO, None))",
        "queue.put_nowait(Access.READ | Access.WRITE)",
        "{'out': queue}['out'].put_nowait({'type': 'done'})",
        "await [queue][0].put(Vote.NO)",
        "report('all done')",
        "report(Vote.NO)",
    ],
)
def test_a_mark_that_is_written_out_is_no_message(statement):
    assert restart_after(statement) is OutcomeStatus.RESTARTED


@pytest.mark.parametrize(
    "statement",
    [
        "vote = Vote(result); thanks = vote is Vote.YES; queue.put_nowait(vote)",
        "queue.put_nowait({'type': 'done', 'text': result})",
        "queue.put_nowait({result: 'done'})",
        "report((Vote.NO, result))",
        "queue.put_nowait(Vote.YES if result == 'yes' else Vote.NO)",
        "await queue.put({'yes': Vote.YES, 'no': Vote.NO}[result])",
        "[queue][0].put_nowait({'yes': Vote.YES, 'no': Vote.NO}[result])",
    ],
)
def test_an_item_that_only_looks_like_a_mark_parks(statement):
    with pytest.raises(Parked, match=r"still in an asyncio\.Queue"):
        restart_after(statement)
