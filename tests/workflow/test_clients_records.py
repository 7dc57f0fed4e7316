"""A client does not know the agent's annotation, and its records must still arrive as they are."""

from dataclasses import dataclass
from datetime import UTC, date, datetime, timedelta
from decimal import Decimal
from enum import Enum
from typing import Annotated, Generic, Literal, TypeVar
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


class Approve(BaseModel):
    order: int


class Reject(BaseModel):
    order: int


class Escalate(BaseModel):
    action: Literal["escalate"] = "escalate"
    order: int


@dataclass
class Box(Generic[T]):
    item: T


Colour, Fruit = Enum("Colour", {"ORANGE": "orange"}), Enum("Fruit", {"ORANGE": "orange"})


@pytest.mark.parametrize("door", CLIENTS)
@pytest.mark.parametrize(
    ("kind", "value"),
    [
        (Approve | Reject, Reject(order=7)),
        (list[Approve | Reject | None], [Approve(order=n) for n in range(200)] + [Reject(order=7)]),
        (dict[str, Approve | Reject], {"a": Reject(order=7)}),
        (Box[Approve | Reject], Box(Reject(order=7))),
        (Box[Approve | Reject], {"item": Reject(order=7)}),
        (Colour | Fruit | Approve | Reject, Fruit.ORANGE),
        (str | date | Approve | Reject, date(2031, 1, 1)),
    ],
)
def test_a_value_never_arrives_as_another_member_of_its_union(door, kind, value):
    with pytest.raises(stoker.BadRequest, match="since its JSON fits both"):
        door(kind, value)


@pytest.mark.parametrize("door", CLIENTS)
def test_a_union_takes_the_members_that_it_can_tell_apart_and_records_of_other_classes(door):
    for value in Approve(order=7), Escalate(order=7):
        assert structure(door(Approve | Escalate, value)) == structure(value)
    assert door(Approve | Escalate, Reject(order=7)) == Approve(order=7)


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
