"""Which newer versions of an app may take a session at its restart."""

from collections import namedtuple
from dataclasses import dataclass, make_dataclass
from enum import Enum, Flag, StrEnum

import pydantic
import pytest

import stoker
from tests.host.rig import simulated, turn
from tests.host.test_shipping import deploy


class Plan(StrEnum):
    PRO = "pro"


@dataclass
class Note:
    body: bytes


LongerNote = make_dataclass("Note", [("body", bytes), ("author", str, "")])
TextNote = make_dataclass("Note", [("body", str)])
State, LongerState = Enum("State", "NEW PAID"), Enum("State", "NEW PAID REFUNDED")
ShiftedState = Enum("State", "NEW REFUNDED PAID")
Right, ShiftedRight = Flag("Right", "READ WRITE"), Flag("Right", "ADMIN READ WRITE")
Debt, SwappedDebt = namedtuple("Debt", "payer payee"), namedtuple("Debt", "payee payer")
Pad = pydantic.create_model("Pad", notes=(str, ""))
RenamedPad = pydantic.create_model("Pad", __config__={"extra": "ignore"}, memos=(str, ""))


async def version_after_a_restart(c, old, new):
    await deploy(c, old())
    session = await c.user.open("main")
    await turn(session, "a")
    await deploy(c, new([old()]))
    await turn(session, "b")
    await turn(session, "c")
    return (await session.status()).version


@pytest.mark.parametrize(
    ("old", "new", "value", "version"),
    [
        (bytes, str, b"abc", "1"),
        (str, bytes, "abcd", "1"),
        (list[int], set[int], [1, 1, 2], "1"),
        (dict[int, str], dict[str, str], {1: "a"}, "1"),
        (list[Note], list[TextNote], [Note(b"abc")], "1"),
        (State, ShiftedState, State.PAID, "1"),
        (State, LongerState, State.PAID, "2"),
        (Right, ShiftedRight, Right.READ | Right.WRITE, "1"),
        (Debt, SwappedDebt, Debt("a", "b"), "1"),
        (Debt, Debt, Debt("a", "b"), "2"),
        (Pad, RenamedPad, Pad(notes="kept"), "1"),
        (list[Note], tuple[LongerNote, ...], [Note(b"abc")], "2"),
        (set[str], frozenset[Plan], {"pro"}, "2"),
        (dict[str, int], dict[str, float], {"a": 1}, "2"),
    ],
)
@simulated()
async def test_a_session_moves_only_if_its_arguments_keep_their_values(c, old, new, value, version):
    def release(version, kind, previous=()):
        async def main(state=None):
            stoker.emit(await stoker.receive(str))
            stoker.restart(value if state is None else state)

        main.__annotations__ = {"state": kind | None, "return": None}
        (app := stoker.App("rig", version, previous)).agent(main)
        return app

    releases = lambda: release("1", old), lambda previous: release("2", new, previous)
    assert await version_after_a_restart(c, *releases) == version


@pytest.mark.parametrize(
    ("name", "words", "version"),
    [("other", "Hi {who}.", "1"), ("system", "Hi {whom}.", "1"), ("system", "Hello {who}.", "2")],
)
@simulated()
async def test_a_session_moves_only_to_a_version_with_its_chats_prompts(c, name, words, version):
    def release(version, name, words, previous=()):
        app = stoker.App("rig", version, previous)
        model, system = app.model("model"), app.prompt(name, words)

        @app.agent
        async def main(chat: stoker.Chat | None = None) -> None:
            chat = chat or model.chat(system=system.format(who="you"))
            stoker.emit(await chat.ask(await stoker.receive(str)))
            stoker.restart(chat)

        return app

    releases = lambda: release("1", "system", "Hi {who}."), lambda it: release("2", name, words, it)
    assert await version_after_a_restart(c, *releases) == version


@simulated()
async def test_a_session_stays_if_the_new_version_lacks_its_chats_pool(c):
    def release(version, pool, previous=()):
        model = (app := stoker.App("rig", version, previous)).model(pool)

        @app.agent
        async def main(chat: stoker.Chat | None = None) -> None:
            stoker.emit(await stoker.receive(str))
            stoker.restart(chat or model.chat())

        return app

    releases = lambda: release("1", "model"), lambda it: release("2", "next", it)
    assert await version_after_a_restart(c, *releases) == "1"
