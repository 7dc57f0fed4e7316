"""A chat's history, copies and usage are the same by whichever way they are read."""

import asyncio
from contextlib import suppress
from dataclasses import dataclass

import pytest

import stoker
from stoker.protocol.outcomes import Timing
from tests.workflow.driver import Driver, echo, model
from tests.workflow.hosting import finish, ring


def texts(chat):
    return [each["content"] for each in chat.history()]


@pytest.mark.parametrize("reply_was_on_its_way", [False, True])
def test_edits_after_a_cancelled_call_take_effect_at_once(reply_was_on_its_way):
    async def main():
        chat = model.chat(system="first")
        with suppress(TimeoutError):
            async with asyncio.timeout(1):
                await chat.ask("slow")
        chat.add("second")
        seen = texts(chat), texts(chat.copy())
        await chat.ask("last")
        return seen

    ring(d := Driver(main))
    d.say(0, "late") if reply_was_on_its_way else d.confirm_cancels()
    assert d.prompt(2) == ["first", "second", "last"]
    d.say(2, "ok")
    assert d.result == [["first", "second"]] * 2


def test_a_copy_has_its_originals_history_while_that_has_a_call_running():
    async def main():
        chat = model.chat(system="first")
        chat.ask("slow")
        return texts(chat.copy().copy())

    (d := Driver(main)).say(0, "ok")
    assert d.result == ["first"]


async def kind_of_failure(call):
    try:
        await call
    except stoker.CallFailed as error:
        return error.kind


def test_an_add_whose_future_is_cancelled_fails_the_next_call():
    async def main():
        chat = model.chat(system="first")
        chat.add("the user's words", pages := echo("pages"))
        pages.cancel()
        return await kind_of_failure(chat.ask("question"))

    d = Driver(main)
    assert not d.out and d.result == "Cancelled"


def test_each_copy_fails_once_for_a_failed_add():
    async def main():
        chat = model.chat(system="first")
        chat.add("the user's words", echo("pages"))
        chats = [chat.copy(), chat, chat.copy()]
        kinds = [await kind_of_failure(each.ask("question")) for each in chats]
        return [*kinds, await chats[0].ask("again")]

    (d := Driver(main)).fail(0)
    (index,) = d.out
    assert d.prompt(index) == ["first", "again"]
    d.say(index, "ok")
    finish(d)
    assert d.result == ["Boom", "Boom", "Boom", "ok"]


def test_every_copy_of_a_reply_has_its_usage():
    async def main():
        future = model.chat().reply("hello")
        copies = [await future, await future, future.result(), *await asyncio.gather(future)]
        return [each.usage == copies[0].usage != type(each.usage)() for each in copies]

    (d := Driver(main)).say(0, "hi", timing=Timing(prompt_tokens=7, output_tokens=3))
    assert d.result == [True] * 4


@dataclass
class Briefing:
    chat: stoker.Chat
    steps: list[str]


def test_each_await_of_a_result_that_holds_a_chat_gives_a_copy(rehearse):
    app = stoker.App("briefings")
    llm = app.model("llm")

    @app.agent
    async def brief() -> Briefing:
        return Briefing(llm.chat(system="brief"), ["one", "two"])

    @app.agent
    async def main() -> list[list[str]]:
        future = brief()
        copies = [await future, await future, future.result()]
        for each in copies:
            each.chat.add(each.steps.pop(0))
        return [texts(each.chat) for each in copies]

    assert rehearse(app, main).result == [["brief", "one"]] * 3
