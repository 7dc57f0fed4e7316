"""A type's own code sees each time in the zone that it was sent in."""

import dataclasses
from datetime import UTC, datetime, time, timedelta, timezone
from typing import Annotated, Any
from zoneinfo import ZoneInfo

import attrs
import msgspec
import pydantic
import pytest
from pydantic import AfterValidator, BaseModel

import stoker
from tests.workflow.doors import CLIENTS, INSIDE, as_an_event, by_send, structure

PARIS, ROME, YORK = map(ZoneInfo, ("Europe/Paris", "Europe/Rome", "America/New_York"))
FRIDAY = datetime(2031, 3, 28, 9, tzinfo=PARIS)
"""The clocks change two days later."""
DOORS = [*INSIDE, *CLIENTS, as_an_event]


def week_after(at):
    return at + timedelta(days=7)


class Model(BaseModel):
    start: pydantic.AwareDatetime
    end: datetime | None = None

    @pydantic.model_validator(mode="after")
    def derive(self):
        self.end = week_after(self.start)
        return self


@dataclasses.dataclass
class Plain:
    start: datetime
    end: datetime | None = None

    def __post_init__(self):
        self.end = week_after(self.start)


@pydantic.dataclasses.dataclass
class Checked(Plain):
    pass


class Struct(msgspec.Struct, tag=True):
    start: datetime
    end: datetime | None = None
    __post_init__ = Plain.__post_init__


@attrs.define
class Attrs:
    start: datetime
    end: datetime | None = None
    __attrs_post_init__ = Plain.__post_init__


RECORDS = [Model, Plain, Checked, Struct, Attrs]
SHAPES = {
    "itself": (lambda kind: kind, lambda value: value),
    "list": (lambda kind: list[kind], lambda value: [value, value]),
    "union": (lambda kind: kind | int | None, lambda value: value),
    "by time": (lambda kind: dict[datetime, kind], lambda value: {week_after(FRIDAY): value}),
}


@pytest.mark.parametrize("door", DOORS)
@pytest.mark.parametrize("shape", SHAPES)
@pytest.mark.parametrize("record", RECORDS)
def test_a_time_that_is_derived_across_a_change_of_clocks_is_right(door, shape, record):
    annotate, hold = SHAPES[shape]
    made = hold(record(start=FRIDAY))
    assert structure(door(annotate(record), made)) == structure(made)
    plain = {"start": FRIDAY} | ({"type": "Struct"} if record is Struct else {})
    assert structure(door(annotate(record), hold(plain))) == structure(made)


@pytest.mark.parametrize("door", [*INSIDE, *CLIENTS])
@pytest.mark.parametrize("record", [Plain, Struct])
def test_the_other_members_of_a_union_are_read_as_without_a_zone(door, record):
    sent = [41, 9.5, 2.0, True, "text", None, [FRIDAY], record(start=FRIDAY)]
    kind = list[float | int | bool | str | list[datetime] | record | None]
    assert structure(door(kind, sent)) == structure(sent)


def test_so_is_one_in_a_model_within_a_model_that_has_aliases():
    class Plan(BaseModel):
        first_week: Model = pydantic.Field(alias="firstWeek")
        others: pydantic.RootModel[list[Model]]
        extra: dict[str, Any] = {}

    plan = Plan(firstWeek={"start": FRIDAY}, others=[{"start": FRIDAY + timedelta(hours=1)}])
    assert structure(by_send(Plan, plan)) == structure(plan)


Lower = Annotated[str, AfterValidator(str.lower)]


class Shift(BaseModel):
    label: Lower
    at: datetime


WINTER_IN_PARIS = timezone(timedelta(hours=1))
CASES = {
    "derived": (Annotated[datetime, AfterValidator(week_after)], FRIDAY),
    "to a fixed offset": (
        Annotated[datetime, AfterValidator(lambda at: at.astimezone(WINTER_IN_PARIS))],
        FRIDAY,
    ),
    "to UTC": (
        Annotated[datetime, AfterValidator(lambda at: at.astimezone(UTC))],
        FRIDAY.astimezone(ZoneInfo("Europe/London")),
    ),
    "under changed keys": (dict[Lower, datetime], {"A": FRIDAY, "B": FRIDAY.astimezone(YORK)}),
    "changed to another item's field": (
        list[Shift],
        [
            {"label": label, "at": at}
            for label, at in [("Bug", FRIDAY), ("bug", FRIDAY), ("bug", FRIDAY.astimezone(YORK))]
        ],
    ),
    "a time of day": (
        Annotated[time, AfterValidator(lambda at: at.tzinfo.key)],
        time(9, 0, 0, 0, ROME),
    ),
    "a repeated hour": (
        Annotated[datetime, AfterValidator(lambda at: at.fold)],
        datetime(2031, 10, 26, 2, 30, fold=1, tzinfo=PARIS),
    ),
    "one clock in two zones": (
        Annotated[list[datetime], AfterValidator(list)],
        [FRIDAY, FRIDAY.astimezone(ROME), FRIDAY.astimezone(WINTER_IN_PARIS)],
    ),
}


@pytest.mark.parametrize("case", CASES)
def test_validators_make_what_they_would_make_in_the_senders_process(case):
    kind, value = CASES[case]
    expected = pydantic.TypeAdapter(kind).validate_python(value)
    assert structure(by_send(kind, value)) == structure(expected)


def test_a_zoned_time_for_text_or_no_annotation_stays_text():
    class Entry(BaseModel):
        label: Lower
        at: datetime
        extra: Any

    entry = by_send(Entry, {"label": "A", "at": FRIDAY, "extra": FRIDAY})
    assert (entry.at.tzinfo, entry.extra) == (PARIS, FRIDAY.isoformat())


def test_a_result_that_depends_on_which_of_two_zones_a_clock_is_in_is_refused():
    lagos = FRIDAY.astimezone(ZoneInfo("Africa/Lagos"))
    with pytest.raises(stoker.BadRequest, match="more than one zone"):
        by_send(list[Model], [{"start": FRIDAY}, {"start": lagos}])


@pytest.mark.parametrize("door", [*INSIDE, *CLIENTS, as_an_event])
@pytest.mark.parametrize("amount", [int, pydantic.PositiveInt])
def test_an_attrs_record_is_not_converted_again_and_may_have_aliases(door, amount):
    @attrs.define
    class Payment:
        at: datetime = attrs.field(alias="when")
        cents: amount = attrs.field(converter=lambda euros: euros * 100)

    sent = Payment(datetime(2031, 5, 1, tzinfo=ZoneInfo("Europe/Paris")), 5)
    assert structure(door(Payment, sent)) == structure(sent)
