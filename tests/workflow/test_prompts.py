"""Named prompts: their words may change under a journal, and nothing else about a call may."""

import asyncio

import msgspec
import pytest

import stoker
from stoker.protocol.outcomes import OutcomeStatus
from stoker.workflow.calls import CallKind, Offer, Parked
from tests.workflow.driver import Driver, echo, given, model


def worded(suffix, **was):
    app = stoker.App("prompts")
    for name in ("a", "b"):
        app.prompt(name, name + suffix, was=was.get(name))
    app.prompt("form", "{x}" + suffix, was=was.get("form"))
    return app.prompts


def begin(body, prompts, **more):
    async def main(chat: stoker.Chat | None = None):
        return await (body(prompts, chat) if chat else body(prompts))

    return Driver(main, prompts=prompts, **more)


def replayed(first, body, prompts, **more):
    again = begin(body, prompts, replaying=True, **more)
    for entry in first.journal:
        again.feed(entry, replaying=True)
    return again


def answered(body, prompts, count, **more):
    first = begin(body, prompts, **more)
    for index in range(count):
        first.say(index, f"answer {index}")
    return first


def rebuilt(chat):
    other = model.chat()
    other.add(chat.history())
    return other


def cut(chat):
    chat.add(chat.history()[0])
    chat.truncate(4)
    return chat


@pytest.mark.parametrize("rules", [1, 2, 3, 4])
@pytest.mark.parametrize("then", [lambda chat: chat, stoker.Chat.copy, rebuilt, cut])
def test_a_replay_keeps_old_answers_and_the_next_call_has_the_new_words(then, rules):
    async def body(p):
        chat = model.chat(system=p["a"])
        await chat.ask(stoker.Message(role="developer", content=p["b"]), p["form"].format(x=1))
        await then(chat).ask("next")

    first = answered(body, worded("."), 1, rules=rules)
    assert first.prompt(1) == ["a.", "b.", "1.", "answer 0", "next"]
    again = replayed(first, body, worded("!"), rules=rules)
    assert again.prompt(1) == ["a!", "b!", "1!", "answer 0", "next"]
    assert again.out[1].fingerprint == first.out[1].fingerprint


def test_a_copy_that_waits_for_a_call_keeps_the_names():
    async def body(p):
        chat = model.chat(system=p["a"])
        await asyncio.gather(chat.ask("one"), chat.copy().ask("two"), chat.copy().ask("three"))

    again = replayed(answered(body, worded("."), 2), body, worded("!"))
    assert again.prompt(2) == ["a!", "one", "answer 0", "three"]


@pytest.mark.parametrize(
    ("before", "after"),
    [
        (lambda p: [p["a"], p["b"]], lambda p: [p["b"], p["a"]]),
        (lambda p: [p["form"].format(x=1)], lambda p: [p["form"].format(x=2)]),
        (lambda p: [p["form"].format(x=1)], lambda p: [p["form"]]),
        (lambda p: [p["a"]], lambda p: [stoker.Message(role="system", content=p["a"])]),
        (lambda p: [p["a"]], lambda p: [stoker.Message(role="user", content=["a", None])]),
        (lambda p: [p["a"]], lambda p: ["a"]),
        (lambda p: [[p["a"], "one"]], lambda p: [[p["a"], "two"]]),
        (lambda p: [["one", p["a"]]], lambda p: [["two", p["a"]]]),
        (lambda p: [f"{p['a']} joined"],) * 2,
    ],
)
def test_no_answer_goes_to_another_call(before, after):
    def asking(parts):
        async def body(p):
            await asyncio.gather(*map(model.ask, parts(p)))

        return body

    with pytest.raises(Parked, match="with other arguments"):
        replayed(answered(asking(before), worded("."), 1), asking(after), worded("!"))


@pytest.mark.parametrize("rules", [1, 2, 3, 4])
def test_plain_text_can_be_given_a_name_later(rules):
    async def body(p):
        chat = model.chat(system=p["a"])
        await chat.ask(p["form"].format(x="é"))
        await chat.ask("next")

    first = answered(body, {"a": "a.", "form": "{x}."}, 1, rules=rules)
    again = replayed(first, body, worded("!", a="a.", form="{x}."), rules=rules)
    assert again.prompt(1) == ["a!", "é!", "answer 0", "next"]
    with pytest.raises(Parked):
        replayed(first, body, worded("!", a="wrong", form="{x}."), rules=rules)


def test_a_chat_that_is_passed_on_holds_names_and_not_words():
    @stoker.App("children").agent
    async def child(chat: stoker.Chat) -> None: ...

    async def parent(p):
        await child(model.chat(system=p["form"].format(x=1.5)))

    async def body(p, chat):
        await chat.ask("next")

    old, new = (begin(parent, worded(suffix)).out[0] for suffix in ".!")
    assert (old.kind, old.fingerprint) == (CallKind.AGENT, new.fingerprint)
    passed = {"args": old.args, "chats": given(old.chats)}
    assert begin(body, worded("?"), **passed).prompt(0) == ["1.5?", "next"]
    with pytest.raises(Parked, match="the prompt 'form', but 'form' is not defined"):
        begin(body, {}, **passed)


def test_elsewhere_a_prompt_is_ordinary_text():
    async def body(p):
        await echo([p["a"], {"b": p["b"]}])

    assert begin(body, worded(".")).args(0) == {"value": ["a.", {"b": "b."}]}


def test_the_description_of_a_tool_may_change():
    def offering(description):
        def search(query: str) -> None: ...

        search.__doc__ = description
        tool = stoker.App("tools").tool(search)

        async def body(_):
            for _round in range(2):
                await model.chat().reply("hi", tools=[tool])

        return body

    again = replayed(answered(offering("Old."), {}, 1), offering("New."), {})
    assert msgspec.json.decode(again.out[1].args)["tools"][0]["function"]["description"] == "New."


def test_mistakes_are_refused():
    app = stoker.App("a")
    form = app.prompt("form", "{x}")
    with pytest.raises(stoker.ConfigError, match="already has a prompt"):
        app.prompt("form", "again")
    with pytest.raises(stoker.BadRequest, match="must be text or a number, not a list"):
        form.format(x=[])
    with pytest.raises(stoker.BadRequest, match="formatted already"):
        form.format(x="{y}").format(y=1)

    async def body(_):
        app.prompt("late", "text")

    assert "as the app is imported" in begin(body, {}).failure.message


class Old(msgspec.Struct):
    kept: int
    dropped: int


class Same(msgspec.Struct):
    kept: int
    dropped: int
    added: int = 0


class Narrower(msgspec.Struct):
    kept: int


@pytest.mark.parametrize(
    ("old", "value", "new", "fits"),
    [
        (int, lambda: 1, int, True),
        (int, lambda: 1, str, False),
        (Old, lambda: Old(1, 2), Same, True),
        (Old, lambda: Old(1, 2), Narrower, False),
        (set[bytes], lambda: {b"\xff"}, set[bytes], True),
        (stoker.Chat, lambda: model.chat("system"), stoker.Chat, True),
    ],
)
def test_a_restart_fits_a_version_that_would_lose_none_of_its_arguments(old, value, new, fits):
    async def main(state: old = None):
        await echo()
        stoker.restart(value())

    async def newer(state: new): ...

    def takes(version):
        offer, chats = Offer(version, {}), given(ended.chats)
        run = driver.app.begin(
            driver.run.origin._replace(args=ended.value, chats=chats, offer=offer)
        )
        run.start(False)
        run.close()
        return bool(run.ended and run.ended.upgrades)

    driver = Driver(main)
    stoker.App("test", "2", [driver.app]).agent(name="main")(newer)
    stoker.App("test", "3", [driver.app], upgrade_at_restart=False).agent(name="main")(main)
    stoker.App("test", "4", [driver.app])
    driver.answer(0)
    ended = driver.run.ended
    assert ended.status is OutcomeStatus.RESTARTED
    assert [*map(takes, "234")] == [fits, False, False]
