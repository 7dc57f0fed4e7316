"""A value that each replay reads again must not be given a default that could change."""

import dataclasses
import logging
import os
import random
import time
from collections import defaultdict
from datetime import UTC, date, datetime
from decimal import Decimal
from functools import cache, partial
from typing import Any

import attrs
import msgspec
import pydantic
import pytest

import stoker
from tests.workflow.doors import as_a_childs_argument, as_result, by_http, by_send, received
from tests.workflow.driver import Driver, model


def a_model(factory):
    return pydantic.create_model("Note", day=(Any, pydantic.Field(default_factory=factory)))


def a_dataclass(factory):
    field = dataclasses.field(default_factory=factory)
    return dataclasses.make_dataclass("Note", [("day", Any, field)])


def a_struct(factory):
    return msgspec.defstruct("Note", [("day", Any, msgspec.field(default_factory=factory))])


def an_attrs_class(factory):
    return attrs.make_class("Note", {"day": attrs.field(factory=factory)})


@cache
def settings():
    logging.getLogger(__name__).warning("loaded")
    return {"retries": 3}


RECORDS = [a_model, a_dataclass, a_struct, an_attrs_class]
CHANGING = [
    date.today,
    lambda: datetime.now(UTC).year,
    lambda: date.today().isoformat(),
    lambda: int(time.time()),
    partial(time.strftime, "%Y"),
    lambda: random.random() < 1e-9,
    os.getpid,
    *(make(date.today) for make in RECORDS),
]
STEADY = [
    list,
    Decimal,
    lambda: defaultdict(list),
    lambda: date(2031, 1, 1).strftime("%Y"),
    lambda: os.environ.get("REGION", "eu"),
    lambda: dict(settings()),
    partial(a_model(date.today), day=1),
    a_model(list),
]


@pytest.mark.parametrize("make", RECORDS)
@pytest.mark.parametrize("factory", CHANGING)
def test_a_message_may_not_leave_out_a_default_that_changes_slowly(make, factory):
    kind = list[make(factory)]
    with pytest.raises(stoker.BadRequest, match="`day` of a Note"):
        received(kind, b'[{"day":1},{}]')
    assert received(kind, b'[{"day":1}]')[0].day == 1


@pytest.mark.parametrize("make", RECORDS)
@pytest.mark.parametrize("factory", STEADY)
def test_it_may_leave_out_any_other(make, factory):
    assert received(make(factory), b"{}").day == factory()


class Note(pydantic.BaseModel):
    day: date = pydantic.Field(default_factory=date.today)


def test_nor_may_an_agents_argument_or_a_models_reply():
    for send in partial(by_http, Note, b"{}"), partial(as_a_childs_argument, Note, {}):
        with pytest.raises(stoker.BadRequest, match="`day` of a Note"):
            send()

    async def main():
        await model.ask("when?", returns=Note)

    d = Driver(main)
    d.say(0, "{}")
    assert d.failure.kind == "BadReply" and "`day` of a Note" in d.failure.message


def test_a_default_that_was_filled_in_by_the_sender_travels():
    assert by_send(Note, note := Note()) == note
    assert as_result(Note, {}).day >= note.day


def test_a_session_of_earlier_rules_takes_it_as_it_did():
    assert isinstance(received(Note, b"{}", rules=2), Note)
