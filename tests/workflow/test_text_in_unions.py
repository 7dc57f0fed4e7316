"""Text in a union with a type that is written as text."""

import dataclasses
from datetime import date, timedelta
from decimal import Decimal
from pathlib import Path
from typing import Any
from uuid import UUID

import pydantic
import pytest

import stoker
from tests.workflow.doors import CLIENTS, INSIDE, as_an_event, structure
from tests.workflow.test_records_for_clients import event, model

TEXTS = [
    (Decimal, "007"),
    (UUID, "0" * 32),
    (date, "2031-05-06"),
    (timedelta, "PT1H"),
    (Path, "a//b"),
    (bytes, "YWJj"),
]
Cell = model("Cell", value=Decimal | str)


def pydantic_dataclass(name, part):
    return pydantic.dataclasses.dataclass(dataclasses.make_dataclass(name, [("part", part)]))


@pytest.mark.parametrize("door", [*INSIDE, *CLIENTS, as_an_event])
@pytest.mark.parametrize(("other", "text"), TEXTS)
def test_a_models_text_stays_text(door, other, text):
    kind = model("Cell", value=other | str, day=date)
    sent = kind(value=text, day=date.min)
    assert structure(door(kind, sent)) == structure(sent)


@pytest.mark.parametrize(
    ("kind", "value"),
    [
        (list[Decimal | str], ["1", "x"]),
        (dict[str, Decimal | str | None], {"a": "1", "b": None}),
        (dict[str, Decimal | str], {str(n): "01" for n in range(1500)}),
        (list[Cell], [Cell(value="1")]),
        (pydantic.RootModel[Decimal | str], pydantic.RootModel[Decimal | str]("1")),
    ],
)
@pytest.mark.parametrize("make", [model, pydantic_dataclass])
def test_so_does_an_events_text_at_any_depth(make, kind, value):
    sent = make("Sheet", part=kind)(part=value)
    assert structure(as_an_event(type(sent), sent)) == structure(sent)


def test_the_other_member_arrives_beside_text_that_it_could_not_be():
    sent = [Cell(value=Decimal("1.50")), Cell(value="unknown")]
    assert structure(as_an_event(list[Cell], sent)) == structure(sent)


def test_a_reader_may_still_ask_for_one_member_or_for_no_type():
    sent = Cell(value="007")
    assert as_an_event(model("Cell", value=Decimal), sent).value == Decimal(7)
    assert as_an_event(Any, sent) == {"value": "007"}


def test_a_reader_that_cannot_show_that_nothing_else_changes_is_refused():
    sent = model("Cell", value=Decimal | str, row=int)(value="007", row=1)
    with pytest.raises(stoker.BadRequest, match="text would arrive as a Decimal"):
        as_an_event(Cell, sent)


def test_other_text_has_no_note():
    assert b"builtins:str" not in event(Any, model("Said", a=str, b=str | list[str])(a="1", b="2"))
