"""A client does not know the agent's annotation, and its records must still arrive as they are."""

from dataclasses import dataclass
from datetime import UTC, datetime, timedelta
from decimal import Decimal
from typing import Annotated, Generic, TypeVar
from zoneinfo import ZoneInfo

import pydantic
import pytest
from pydantic import BaseModel, PlainSerializer
from typing_extensions import TypedDict

import stoker
from tests.workflow.doors import CLIENTS, INSIDE, as_an_event, by_http, structure

T = TypeVar("T")
PARIS, BERLIN = (
    datetime(2031, 3, 29, 9, tzinfo=ZoneInfo(f"Europe/{city}")) for city in ("Paris", "Berlin")
)


@dataclass
class Box(Generic[T]):
    item: T


@pytest.mark.parametrize("door", CLIENTS)
def test_a_generic_record_that_would_change_again_is_refused(door):
    @dataclass
    class Newest(Generic[T]):
        items: list[T]

        def __post_init__(self):
            self.items = self.items[::-1]

    with pytest.raises(stoker.BadRequest, match="`items` of a Newest"):
        door(Newest[int], Newest([1, 2]))


@pytest.mark.parametrize("door", CLIENTS)
def test_a_record_is_not_changed_by_the_way_that_its_neighbour_must_be_read(door):
    cell = pydantic.create_model("Cell", value=(Decimal | str, ...))
    with pytest.raises(stoker.BadRequest, match="a Decimal would come back as a str"):
        door(list[cell], [cell(value=Decimal("1.5")), cell(value="007")])


@pytest.mark.parametrize("door", CLIENTS)
@pytest.mark.parametrize(("kind", "item"), [(bytes, b"\xff"), (dict[int, str], {1: "a"})])
def test_a_generic_record_may_hold_what_its_parameter_allows(door, kind, item):
    assert door(Box[kind], Box(item)) == Box(item)


@dataclass
class Reminder:
    start: datetime

    def __post_init__(self):
        self.due = self.start + timedelta(days=1)


@pytest.mark.parametrize("door", CLIENTS)
def test_an_attribute_that_depends_on_a_doubtful_zone_is_refused(door):
    with pytest.raises(stoker.BadRequest, match="more than one zone"):
        door(list[Reminder], [Reminder(PARIS), Reminder(BERLIN)])


class Stay(BaseModel):
    start: datetime
    end: datetime | None = None

    def __init__(self, **given):
        super().__init__(**given)
        self.end = self.start + timedelta(days=1)


@pytest.mark.parametrize("door", INSIDE + CLIENTS)
def test_a_models_own_init_sees_the_zone(door):
    trip = pydantic.create_model("Trip", out=(Stay, ...), back=(Stay | None, None))
    expected = structure(Stay(start=PARIS))
    assert structure(door(Stay, {"start": PARIS})) == expected
    assert structure(door(trip, trip(out=Stay(start=PARIS))).out) == expected


class Invoice(BaseModel):
    total: Annotated[Decimal, PlainSerializer(float, when_used="json")]
    due: datetime

    @pydantic.field_serializer("due")
    def at_utc(self, due):
        return due.astimezone(UTC)


@pytest.mark.parametrize("door", INSIDE + CLIENTS)
def test_a_serializer_may_write_an_equal_value_but_no_other(door):
    assert door(Invoice, sent := Invoice(total="19.90", due=PARIS)) == sent
    with pytest.raises(stoker.BadRequest, match="`total` of a Invoice"):
        door(Invoice, Invoice(total="19.900000000000000001", due=PARIS))


class Tagged(BaseModel):
    count: int

    @pydantic.model_serializer(mode="wrap")
    def with_tag(self, write):
        return write(self) | {"type": "tagged"}


@pytest.mark.parametrize("door", CLIENTS)
def test_a_key_that_a_serializer_adds_is_taken_with_its_own_value_alone(door):
    assert door(Tagged, Tagged(count=1)) == Tagged(count=1)
    with pytest.raises(stoker.BadRequest, match="no field 'type'"):
        door(Tagged, {"count": 1, "type": "other"})


def test_a_typed_dict_with_a_rule_keeps_its_order():
    class Row(TypedDict):
        a: pydantic.PositiveInt
        b: int

    assert list(by_http(Row, b'{"b":1,"a":2}')) == ["b", "a"]


def test_an_event_is_read_by_a_model_that_counts_its_set_fields():
    class OneOf(BaseModel):
        name: str | None = None
        email: str | None = None

        @pydantic.model_validator(mode="after")
        def just_one(self):
            assert len(self.model_fields_set) == 1
            return self

    assert as_an_event(list[OneOf], [OneOf(name="a")])[0].model_fields_set == {"name"}
