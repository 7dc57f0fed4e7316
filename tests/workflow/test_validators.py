"""A type's validators have their say, and what they leave alone arrives whole."""

from dataclasses import dataclass, make_dataclass
from datetime import UTC, datetime
from itertools import product
from typing import Annotated, Any, Generic, TypeVar
from zoneinfo import ZoneInfo

import pydantic
import pytest
from pydantic import AfterValidator, BaseModel
from typing_extensions import TypedDict

import stoker
from tests.workflow.doors import (
    BETWEEN,
    CLIENTS,
    INSIDE,
    as_an_event,
    as_argument,
    by_http,
    by_send,
    structure,
)
from tests.workflow.driver import Driver

LONDON, PARIS, ROME = (ZoneInfo(f"Europe/{city}") for city in ("London", "Paris", "Rome"))
TOKYO = ZoneInfo("Asia/Tokyo")
WINTER = datetime(2031, 1, 10, 9, tzinfo=LONDON)


def a_model(change):
    return pydantic.create_model("Job", at=(Annotated[datetime, AfterValidator(change)], ...))


def a_dataclass(change):
    @dataclass
    class Job:
        at: datetime

        def __post_init__(self):
            self.at = change(self.at)

    return Job


@pytest.mark.parametrize("door", [as_argument, *CLIENTS])
@pytest.mark.parametrize("make", [a_model, a_dataclass])
@pytest.mark.parametrize("zone", [UTC, ZoneInfo("Africa/Abidjan"), None])
def test_a_time_is_in_the_zone_that_its_validator_chose(door, make, zone):
    kind = make(lambda at: at.astimezone(zone) if zone else at)
    assert door(kind, {"at": WINTER}).at.tzinfo is (zone or LONDON)


@dataclass
class Shift:
    who: str
    start: datetime
    hours: int = 8


ROTA = [
    {"who": who, "start": datetime(2031, 3, day, 9, tzinfo=zone)}
    for who, zone in zip("abcd", [TOKYO, TOKYO, ROME, PARIS], strict=True)
    for day in (3, 4)
]


def by_start(shifts):
    return sorted(shifts, key=lambda shift: shift.start)


@pytest.mark.parametrize("door", INSIDE + CLIENTS)
def test_items_with_no_part_of_their_own_are_followed_by_all_that_they_hold(door):
    kind = Annotated[list[Shift], AfterValidator(by_start)]
    assert structure(door(kind, ROTA)) == structure(by_start(Shift(**each) for each in ROTA))


def test_they_are_refused_if_they_are_changed_too_and_their_notes_differ():
    def shout(shifts):
        return [Shift(each.who.upper(), each.start) for each in by_start(shifts)]

    kind = Annotated[list[Shift], AfterValidator(shout)]
    with pytest.raises(stoker.BadRequest, match="told apart"):
        by_send(kind, [each for each in ROTA if each["who"] in "cd"])
    alike = by_send(kind, ROTA[:4])
    assert structure(alike) == structure(shout(Shift(**each) for each in ROTA[:4]))


@dataclass
class Line:
    sku: str
    count: int = 1


@dataclass
class Gift(Line):
    to: str = ""


def test_the_items_that_a_filter_keeps_are_still_checked():
    order = Annotated[list[Line], AfterValidator(lambda lines: [x for x in lines if x.count])]
    with pytest.raises(stoker.BadRequest, match="cuont"):
        by_http(order, b'[{"sku":"b","count":0},{"sku":"a","cuont":5}]')
    with pytest.raises(stoker.BadRequest, match="Gift"):
        as_argument(order, [Gift("a", 1, "mum"), Line("b", 0)])
    assert as_argument(order, [Line("b", 0), {"sku": "a"}]) == [Line("a")]


Compact = Annotated[dict[str, Any], AfterValidator(lambda d: {k: v for k, v in d.items() if v})]


class Keys(TypedDict):
    a: int


def test_a_rule_may_drop_a_dicts_keys_but_a_typed_dict_may_not():
    request = pydantic.create_model("Request", headers=(Compact, ...))
    assert as_argument(request, {"headers": {"a": 1, "b": None}}).headers == {"a": 1}
    assert as_argument(Compact, {"a": 1, "b": None}) == {"a": 1}
    with pytest.raises(stoker.BadRequest, match="'b'"):
        as_argument(Annotated[Keys, AfterValidator(dict)], {"a": 1, "b": 2})


def test_a_pydantic_dataclass_with_bytes_keeps_its_own_rules():
    @pydantic.dataclasses.dataclass(config=pydantic.ConfigDict(extra="ignore"))
    class Upload:
        data: bytes = b""

    @pydantic.dataclasses.dataclass
    class Image:
        data: pydantic.Base64Bytes
        thumb: pydantic.Base64Bytes | None = None

    assert as_argument(Upload, {"etag": "1"}) == Upload()
    assert as_argument(Image, Image(b"YWJj", b"YQ==")) == Image(b"YWJj", b"YQ==")


def test_an_event_may_write_a_link_to_its_parent_as_a_name():
    class Node(BaseModel):
        name: str
        parent: Annotated[Any, pydantic.PlainSerializer(lambda node: node and node.name)] = None
        kids: list["Node"] = []

    root = Node(name="root")
    root.kids.append(Node(name="kid", parent=root))
    assert as_an_event(Any, root)["kids"] == [{"name": "kid", "parent": "root", "kids": []}]


def test_a_validator_may_add_items():
    kind = Annotated[list[Shift], AfterValidator(lambda shifts: [Shift("z", WINTER), *shifts])]
    assert [each.start.tzinfo for each in by_send(kind, ROTA[5:7])] == [LONDON, ROME, PARIS]


@dataclass(frozen=True)
class Budget:
    spent: Any = ()


def test_a_default_that_cannot_change_keeps_its_identity():
    none, everything, open_ended = Budget(), object(), Budget([])

    async def main(budget=none, scope={"files": everything, "of": none}, other=open_ended):  # noqa: B006
        other.spent.append(1)
        return [budget is none is scope["of"], scope["files"] is everything, other.spent]

    assert Driver(main).result == Driver(main).result == [True, True, [1]]


class Loose(BaseModel):
    label: str
    size: int = 0


class Lowered(BaseModel):
    label: Annotated[str, AfterValidator(str.lower)]
    size: int = 0
    tags: list[str] = []


def in_a_model(items):
    return pydantic.create_model("Board", items=(items, ...))


def in_a_dataclass(items):
    return make_dataclass("Board", [("items", items)])


@pytest.mark.parametrize("holder", [in_a_model, in_a_dataclass])
def test_items_that_are_normalised_one_by_one_keep_their_places(holder):
    choices = [Loose(label=label, **size) for label in ("Bug", "bug") for size in ({}, {"size": 1})]
    kind = holder(list[Lowered])
    for sent in product(choices, repeat=3):
        arrived = by_send(kind, {"items": list(sent)}).items
        assert [(each.label, each.size, each.model_fields_set) for each in arrived] == [
            ("bug", each.size, each.model_fields_set) for each in sent
        ]


@pytest.mark.parametrize("door", INSIDE + CLIENTS)
def test_plain_items_that_are_normalised_one_by_one_are_not_refused(door):
    choices = [{"label": label, **size} for label in ("Bug", "bug") for size in ({}, {"size": 1})]
    for sent in product(choices, repeat=3):
        assert door(list[Lowered], list(sent)) == [Lowered(**each) for each in sent]


def by_label(items):
    return sorted(items, key=lambda each: each.label)


class SortsField(BaseModel):
    items: list[Lowered]
    _sort = pydantic.field_validator("items")(by_label)


class SortsAfterwards(BaseModel):
    items: list[Lowered]

    def model_post_init(self, context):
        self.items = by_label(self.items)


Item = TypeVar("Item")


class SortsAny(BaseModel, Generic[Item]):
    items: Annotated[list[Item], AfterValidator(by_label)]


SORTED = Annotated[list[Lowered], AfterValidator(by_label)]


@pytest.mark.parametrize(
    "kind",
    [
        SortsField,
        SortsAfterwards,
        SortsAny[Lowered],
        in_a_model(SORTED),
        in_a_model(SORTED | None),
        in_a_dataclass(SORTED),
    ],
)
def test_unset_fields_follow_their_items_wherever_the_list_is_sorted(kind):
    arrived = by_send(kind, {"items": [Loose(label="b"), Loose(label="a", size=0)]})
    assert [each.model_dump(exclude_unset=True) for each in arrived.items] == [
        {"label": "a", "size": 0},
        {"label": "b"},
    ]


class DropsNone(BaseModel):
    name: str | None = None
    email: str | None = None

    @pydantic.model_serializer(mode="wrap")
    def without_none(self, write):
        return {key: each for key, each in write(self).items() if each is not None}


class ExcludesNone(BaseModel):
    name: str | None = None
    email: str | None = pydantic.Field(None, exclude_if=lambda email: email is None)


@pytest.mark.parametrize("door", BETWEEN + CLIENTS)
@pytest.mark.parametrize("kind", [DropsNone, ExcludesNone])
@pytest.mark.parametrize("given", [{}, {"email": None}, {"name": "Ann", "email": None}])
def test_a_field_that_was_set_stays_set_though_its_model_does_not_write_it(door, kind, given):
    assert door(kind, kind(**given)).model_fields_set == given.keys()


@pytest.mark.parametrize("door", INSIDE + CLIENTS)
def test_a_field_that_an_outer_serializer_leaves_out_stays_set_too(door):
    inner = pydantic.create_model("Patch", email=(str | None, None))
    brief = pydantic.PlainSerializer(lambda patch: patch.model_dump(exclude_none=True))
    outer = pydantic.create_model("Request", patch=(Annotated[inner, brief], ...))
    assert door(outer, outer(patch=inner())).patch.model_fields_set == set()
    assert door(outer, outer(patch=inner(email=None))).patch.model_fields_set == {"email"}
