"""Values that still change on their way."""

from datetime import date, datetime
from zoneinfo import ZoneInfo

import pydantic
import pytest

import stoker
from stoker.workflow.encoding.clients import read_output
from tests.workflow.doors import as_argument, by_send, received, structure
from tests.workflow.driver import Driver


class Patch(pydantic.BaseModel):
    name: str = ""


@pytest.mark.xfail(strict=True, reason="a client reads plain JSON, which has no place for these")
@pytest.mark.parametrize("value", [Patch(), datetime(2031, 1, 1, tzinfo=ZoneInfo("Europe/Paris"))])
def test_a_sessions_result_keeps_its_unset_fields_and_its_zone(value):
    async def main():
        return value

    main.__annotations__["return"] = type(value)
    back = read_output(type(value), Driver(main).run.ended.value, "the result")
    assert structure(back) == structure(value)


@pytest.mark.xfail(strict=True, reason="text is also how a model or a client spells bytes in JSON")
@pytest.mark.parametrize("door", [as_argument, by_send])
def test_text_for_a_bytes_parameter_is_not_taken_for_base64(door):
    try:
        arrived = door(bytes, "password")
    except stoker.BadRequest:
        return
    assert arrived == b"password"


@pytest.mark.xfail(strict=True, reason="the journal holds the message, and not its defaults")
def test_a_default_that_changes_slowly_is_the_same_in_a_replay():
    today = [date(2031, 1, 1)]

    class Note(pydantic.BaseModel):
        day: date = pydantic.Field(default_factory=lambda: today[0])

    live = received(Note, b"{}")
    today[0] = date(2031, 1, 2)
    assert received(Note, b"{}") == live
