"""Text in a union with a type that is written as text."""

from datetime import date, timedelta
from decimal import Decimal
from pathlib import Path
from typing import Any
from uuid import UUID

import pytest

from tests.workflow.doors import CLIENTS, INSIDE, as_an_event, structure
from tests.workflow.test_records_for_clients import model

TEXTS = [
    (Decimal, "007"),
    (UUID, "0" * 32),
    (date, "2031-05-06"),
    (timedelta, "PT1H"),
    (Path, "a//b"),
    (bytes, "YWJj"),
]
Cell = model("Cell", value=Decimal | str)


@pytest.mark.parametrize("door", INSIDE + CLIENTS)
@pytest.mark.parametrize(("other", "text"), TEXTS)
def test_a_models_text_stays_text(door, other, text):
    kind = model("Cell", value=other | str, day=date)
    sent = kind(value=text, day=date.min)
    assert structure(door(kind, sent)) == structure(sent)


def test_the_other_member_arrives_beside_text_that_it_could_not_be():
    sent = [Cell(value=Decimal("1.50")), Cell(value="unknown")]
    assert structure(as_an_event(list[Cell], sent)) == structure(sent)


def test_a_reader_may_still_ask_for_one_member_or_for_no_type():
    sent = Cell(value="007")
    assert as_an_event(model("Cell", value=Decimal), sent).value == Decimal(7)
    assert as_an_event(Any, sent) == {"value": "007"}


def test_text_for_a_path_does_not_keep_an_event_from_being_read():
    sent = model("Edited", file=Path | str, lines=set[int])(file="a.py", lines={9, 10})
    assert as_an_event(type(sent), sent).lines == {9, 10}
    assert str(as_an_event(model("Touched", file=Path | str), sent).file) == "a.py"


def test_an_events_decimal_stays_one_beside_another_fields_text():
    sent = model("Billed", file=Path | str, total=Decimal | str)(file="a.py", total=Decimal("9.50"))
    assert as_an_event(type(sent), sent).total == Decimal("9.50")
