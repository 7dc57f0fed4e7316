"""A restored object must be the one that was saved, or a fault would change its answers."""

import base64
import itertools
from collections import Counter, OrderedDict, defaultdict
from dataclasses import dataclass, field
from datetime import date, datetime, timedelta
from enum import StrEnum
from functools import cached_property
from pathlib import Path, PurePath
from typing import Any, NamedTuple, TypedDict
from zoneinfo import ZoneInfo

import msgspec
import pydantic
import pytest
from hypothesis import HealthCheck, given, settings
from hypothesis import strategies as st

import stoker
from stoker.protocol import stored
from tests.workflow.objects import load, save


@dataclass
class Item:
    name: str
    price: float = 1.5
    extra: Any = None

    @cached_property
    def today(self):
        return date.today()


@dataclass
class Node:
    children: list["Node"] = field(default_factory=list)


class Frozen(msgspec.Struct, frozen=True):
    price: float
    tags: list[str] = []


class Pair(NamedTuple):
    price: float
    item: Item


class Row(TypedDict):
    item: Item


class Account(pydantic.BaseModel):
    name: str = ""
    balance: int = 0
    _visits: int = 0


class Status(StrEnum):
    OPEN = "open"


def restored(hints=None, **attributes):
    cls = type("Thing", (), {"__annotations__": hints or {}, "__module__": "things"})
    thing = cls()
    vars(thing).update(attributes)
    back = load(cls, save(thing))
    assert repr(vars(back)) == repr(vars(thing))
    return back


@pytest.mark.parametrize(
    ("kind", "value"),
    [
        (dict[str, int], defaultdict(int, a=1)),
        (dict[str, int], Counter("aab")),
        (dict[str, int], OrderedDict(b=1, a=2)),
        (dict[str, list[Item]], defaultdict(list, a=[Item("a")], b=[])),
        (dict[str, dict[str, int]], defaultdict(Counter, a=Counter("x"))),
        (Item, Item("a", price=0, extra={"point": (1, 2)})),
        (list[Item], (Item("a"), Item("b", 2))),
        (list[Item], [Item("a"), {"name": "b"}]),
        (Frozen, Frozen(3)),
        (Pair, Pair(3, Item("a", 4))),
        (Row, {"item": Item("a", 2)}),
        (frozenset[date], {date(2027, 1, 6)}),
        (datetime, datetime(2027, 10, 31, 2, 30, fold=1, tzinfo=ZoneInfo("Europe/Paris"))),
    ],
)
def test_an_annotated_attribute_comes_back_as_it_was_not_as_its_annotation(kind, value):
    assert repr(restored({"it": kind}, it=value).it) == repr(value)


@pytest.mark.parametrize(
    ("kind", "value"),
    [
        (Item, Item(Status.OPEN, 2)),
        (dict[str, int], defaultdict(int, {Status.OPEN: 1})),
        (set[str], {Status.OPEN}),
        (tuple[int, Item], Pair(3, Item("a"))),
        (PurePath, Path("a")),
        (Row, {"item": Item("a"), "more": 1}),
    ],
)
def test_a_value_that_only_equals_its_annotation_keeps_its_own_type(kind, value):
    before = repr(value)
    assert repr(restored({"it": kind}, it=value).it) == before


def test_two_names_for_one_value_stay_so():
    row, item = {"done": False}, Item("a", 2)
    hints = {"items": list[Item], "current": Item}
    back = restored(hints, rows=[row, {}], by_id={7: (row,)}, items=[item], current=item)
    assert back.by_id[7][0] is back.rows[0] and back.rows == [row, {}]
    assert back.current is back.items[0] and repr(back.current) == repr(item)


def test_two_names_for_one_bytearray_stay_so():
    back = restored({"a": bytearray, "b": bytearray}, a=(data := bytearray(b"a")), b=data)
    assert back.a is back.b


def test_attributes_that_are_not_fields_are_kept():
    account, root = Account(name="a"), Node([Node()])
    account._visits, root.children[0].parent, root.depth = 3, root, 1
    back = restored({"account": Account, "root": Node}, account=account, root=root)
    assert back.account._visits == 3
    assert back.account.model_dump(exclude_unset=True) == {"name": "a"}
    assert back.root.children[0].parent is back.root and back.root.depth == 1


@dataclass
class Numbering:
    prefix: str

    def __post_init__(self):
        self.numbers = itertools.count()


def test_hidden_state_that_a_restore_would_reset_is_refused():
    next((numbering := Numbering("a")).numbers)
    with pytest.raises(stoker.BadRequest, match=r"Thing\.it cannot be saved: it holds a count"):
        restored({"it": Numbering, "status": str}, it=numbering, status=Status.OPEN)


def test_a_cached_property_is_kept():
    (item := Item("a")).today = date(2001, 2, 3)
    assert restored(it=item).it.today == date(2001, 2, 3)


@dataclass
class Creeping:
    due: date

    def __post_init__(self):
        self.due += timedelta(1)


def test_a_record_is_not_constructed_again():
    assert restored(it=Creeping(date(2027, 1, 6))).it.due == date(2027, 1, 7)


def test_a_function_with_no_name_is_refused():
    with pytest.raises(stoker.BadRequest, match=r"Thing\.it cannot be saved: it holds a function"):
        restored(it=defaultdict(lambda: 5))


def shape(value, seen):
    """All that a method could tell about it, identities included."""
    if isinstance(value, list | dict | Item):
        if id(value) in seen:
            return seen[id(value)]
        seen[id(value)] = len(seen)
    if isinstance(value, Item | dict):
        items = (vars(value) if isinstance(value, Item) else value).items()
        return type(value), [(key, shape(part, seen)) for key, part in items]
    if isinstance(value, list | tuple):
        return type(value), [shape(part, seen) for part in value]
    return repr(value)


@settings(deadline=None, suppress_health_check=[HealthCheck.too_slow])
@given(st.data())
def test_any_web_of_shared_values_comes_back_alike(data):
    values = [0, 0.5, "a", None]
    for kind in data.draw(st.lists(st.sampled_from([list, tuple, dict]), max_size=6)):
        parts = [
            values[n] for n in data.draw(st.lists(st.integers(0, len(values) - 1), max_size=3))
        ]
        values.append(dict(zip("xyz", parts, strict=False)) if kind is dict else kind(parts))
    items = [Item("a", 1, value) for value in values]
    live = {"items": items + items[:2], "values": values}
    assert shape(vars(restored({"items": list[Item]}, **live)), {}) == shape(live, {})


def test_a_snapshot_of_the_first_format_goes_on_in_the_present_one():
    class Thing:
        item: Item

    first = {"rows": ["list", 1], "item": ["typed", b'{"name":"a","price":1.5,"extra":null}']}
    thing = load(Thing, stored.encode(first))
    assert vars(thing) == {"rows": [1], "item": Item("a")}
    assert vars(load(Thing, save(thing))) == vars(thing)


def test_a_snapshot_that_release_0_3_0_wrote_is_restored():
    class Thing:
        counts: dict[str, list[Item]]
        days: frozenset[date]
        current: Item

    written = (
        "AYamY291bnRzkqV0eXBlZMQreyJhIjpbeyJuYW1lIjoiYSIsInByaWNlIjowLCJleHRyYSI6bnVsbH1dfadjdXJy"
        "ZW50kqV0eXBlZMQjeyJuYW1lIjoiYSIsInByaWNlIjowLCJleHRyYSI6bnVsbH2kZGF5c5KldHlwZWTEDlsiMjAy"
        "Ny0wMS0wNiJdpHNlZW6Uo3NldCEDCaVhZ2FpbpSjc2V0IQMJqH5tZW5kcy0xk6V0eXBlZMQEbnVsbIWmY291bnRz"
        "gqljb250YWluZXKxZGVmYXVsdGRpY3QobGlzdCmlcGFydHORkgCBpXBhcnRzkZIAgqZzaGFyZWQCpXBhcnRzkZKl"
        "cHJpY2WBpXBsYWluAKdjdXJyZW50gaZzaGFyZWQCpGRheXOBqWNvbnRhaW5lcqNzZXSkc2VlboGmc2hhcmVkAaVh"
        "Z2FpboGmc2hhcmVkAQ=="
    )
    thing = load(Thing, base64.b64decode(written))
    assert repr(vars(thing)) == (
        "{'counts': defaultdict(<class 'list'>, {'a': [Item(name='a', price=0, extra=None)]}), "
        "'current': Item(name='a', price=0, extra=None), 'days': {datetime.date(2027, 1, 6)}, "
        "'seen': {33, 3, 9}, 'again': {33, 3, 9}}"
    )
    assert thing.again is thing.seen and thing.current is thing.counts["a"][0]


class Stamp(pydantic.BaseModel):
    id: int
    at: datetime
    tags: list[str] = []


class Table:
    rows: list[Any]


@pytest.mark.parametrize(
    "row", [lambda n: Stamp(id=n, at=datetime(2026, 1, 1) + timedelta(seconds=n)), lambda n: [n]]
)
def test_many_small_records_that_fit_as_json_are_saved(row, monkeypatch):
    (table := Table()).rows = list(map(row, range(5000)))
    limit = len(pydantic.TypeAdapter(list[Any]).dump_json(table.rows))
    for module in ("objects.graph.stored", "objects.snapshots", "encoding.values"):
        monkeypatch.setattr(f"stoker.workflow.{module}.VALUE_BYTES_MAX", limit)
    assert len(state := save(table)) <= limit
    assert load(Table, state).rows == table.rows
    table.rows = ["a" * limit]
    with pytest.raises(stoker.TooLarge, match=r"largest part is .*rows"):
        save(table)
