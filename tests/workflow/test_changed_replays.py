"""Changes of code that a journal's fingerprints alone would judge wrongly."""

from typing import Annotated, Literal

import pydantic
import pytest

import stoker
from stoker.workflow.calls import Parked
from tests.workflow.driver import Box, Driver, echo, model


def test_a_replay_cannot_bring_back_a_call_that_was_undone():
    async def main():
        call = Box().put()
        await echo()
        if cancels:
            call.cancel()
        await echo()

    cancels = True
    (first := Driver(main)).answer(1)
    first.answer(0, state=b"cleared", state_version="1")
    cancels = False
    again = Driver(main, replaying=True, decided=first.decided)
    with pytest.raises(Parked, match="was undone"):
        for entry in first.journal:
            again.feed(entry, replaying=True)


def test_a_list_of_choices_can_be_given_a_description():
    def fingerprint(kind):
        async def paint(colour): ...

        paint.__annotations__ = {"colour": kind, "return": None}
        tool = stoker.App("tools").tool(paint)

        async def main():
            await model.chat(tools=[tool.schema()]).ask("Which?")

        (driver := Driver(main)).say(0, "red")
        return driver.journal[0].fingerprint

    choices = Literal["red", "blue"]
    assert fingerprint(choices) == fingerprint(Annotated[choices, pydantic.Field(description="It")])
