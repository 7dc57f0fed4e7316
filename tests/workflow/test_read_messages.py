"""A message counts as read only once the agent's code, or a call that has started, has had it."""

import asyncio
from contextlib import suppress

import pytest

import stoker
from stoker.workflow.calls import LOOP_RULES, Parked
from tests.workflow.driver import Box, Driver, echo, model
from tests.workflow.hosting import finish, handed_on, out, send


def test_a_call_that_never_starts_has_not_read_its_message():
    @stoker.App("desk").tool
    async def reply(message: str, account: str) -> None:
        pass

    async def main():
        with suppress(stoker.CallFailed):
            await reply(stoker.receive(str), echo("account"))
        await stoker.receive(str)

    send(d := Driver(main), "first")
    with pytest.raises(Parked, match="still open"):
        d.answer(1, None)


@pytest.mark.parametrize("message", [None, True, 0, "", "Yes ", {}, {"text": "hello"}])
@pytest.mark.parametrize("wrap", [lambda m: m, lambda m: ("user", m), lambda m: {"said": [m]}])
def test_a_task_that_passes_a_message_on_keeps_its_receive_open(message, wrap):
    async def main():
        async def next_message():
            return wrap(await stoker.receive())

        with suppress(stoker.CallFailed):
            await asyncio.gather(next_message(), echo("bad"))
        await stoker.receive()

    send(d := Driver(main), message)
    with pytest.raises(Parked, match="still open"):
        d.fail(out(d)["bad"])


async def says_true(notes):
    notes.append(await stoker.receive())
    return True


async def says_nothing(notes):
    notes.append(await stoker.receive())


async def counts(notes):
    notes.append(await stoker.receive())
    return {"count": len(notes)}


@pytest.mark.parametrize("listen", [says_true, says_nothing, counts])
def test_a_task_that_uses_its_message_has_read_it(listen):
    async def main():
        notes = []
        for _ in range(3):
            await asyncio.wait([asyncio.create_task(listen(notes))])
        return notes

    send(d := Driver(main), "one", True, None)
    assert d.result == ["one", True, None] and d.run.unread == 0


@pytest.mark.parametrize("rules", [4, LOOP_RULES])
@pytest.mark.parametrize("keep", [lambda receive: model.chat().add(receive), Box])
def test_a_restart_hands_on_a_message_that_only_a_chat_or_an_object_holds(keep, rules):
    async def main():
        keep(stoker.receive(str))
        await echo("work")
        stoker.restart()

    send(d := Driver(main, rules=rules), "cancel my order")
    assert d.run.unread == 1
    finish(d)
    assert handed_on(d) == ["cancel my order"]


@pytest.mark.parametrize("way", ["history", "ask", "copy", "await"])
def test_reading_the_chat_reads_its_message(way):
    async def main():
        chat = model.chat()
        chat.add(message := stoker.receive(str))
        copy = chat.copy()
        await echo("work")
        if way == "history":
            chat.history()
        else:
            await (message if way == "await" else (copy if way == "copy" else chat).ask())
        stoker.restart()

    send(d := Driver(main), "hello")
    finish(d)
    for index in list(d.out):
        d.say(index, "hi")
    assert handed_on(d) == []
