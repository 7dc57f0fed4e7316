"""Random annotations and values: what arrives is what was sent, or the sender is told."""

import dataclasses
import enum
import math
from collections import OrderedDict
from datetime import UTC, date, datetime, time, timedelta, timezone
from decimal import Decimal
from pathlib import Path
from random import Random
from typing import Annotated, Any, Literal, NamedTuple, TypedDict
from uuid import UUID
from zoneinfo import ZoneInfo

import attrs
import msgspec
import pydantic
import pytest

import stoker
from stoker.workflow.encoding.clients import read_output
from tests.workflow.doors import CLIENTS, INSIDE, as_an_event, emitted, structure, tool_of

PARIS = ZoneInfo("Europe/Paris")
Colour = enum.Enum("Colour", {"RED": "red", "BLUE": "blue"})
Level = enum.IntEnum("Level", {"LOW": 1})
Mode = enum.StrEnum("Mode", {"FAST": "fast"})
ODD_OFFSET = timezone(timedelta(minutes=44, seconds=30))

ORDINARY = {
    str: ["", "007", "é\0", "aGk=", "2031-05-06", "0123456789abcdef" * 2],
    int: [0, -5, 2**53 + 1, 10**30],
    float: [0.1, -0.0, 2.0, 1e300],
    bool: [True, False],
    bytes: [b"", b"hello", b"\xff\xfe?"],
    Decimal: [Decimal("1.10"), Decimal("1.000000000000000001"), Decimal("7")],
    date: [date(2031, 5, 6)],
    datetime: [
        datetime(2031, 5, 6, 7, 8, 9, 10),
        datetime(2031, 5, 6, tzinfo=UTC),
        datetime(2031, 10, 26, 2, 30, fold=1, tzinfo=PARIS),
    ],
    time: [time(9), time(9, tzinfo=UTC)],
    timedelta: [timedelta(days=-1, microseconds=5)],
    UUID: [UUID(int=7)],
    Path: [Path("a/b")],
    Colour: list(Colour),
    Annotated[int, pydantic.Field(ge=0)]: [0, 9],
    Any: [None, "a", 1.5, [1, {"b": None}], {"$stoker": [], "value": 1}],
}
ODD = {
    float: [math.nan, -math.inf],
    str: ["\ud800", Mode.FAST],
    int: [Level.LOW],
    datetime: [datetime(1970, 1, 1, tzinfo=ODD_OFFSET)],
    time: [time(9, tzinfo=PARIS)],
    Any: [Mode.FAST, b"hi", date.min, {1: 2}, {"a"}, math.nan, {"$base64": "aGk="}],
}
KEYS = [str, int, date, UUID, Colour]


class Draw:
    """Each method gives an annotation, and a function that makes values of it."""

    def __init__(self, seed, odd):
        self.chance, self.odd, self.count = Random(seed), odd, 0

    def any(self, depth=0):
        if depth == 3 or self.chance.random() < 0.15 * (depth + 1):
            return self.leaf(self.chance.choice(list(ORDINARY)))
        shapes = [self.list, self.tuple, self.dict, self.set, self.optional, *[self.record] * 4]
        return self.chance.choice(shapes + [self.union, self.union, self.choice] * self.odd)(
            depth + 1
        )

    def leaf(self, kind):
        values = ORDINARY[kind] + ODD.get(kind, []) * (self.odd and self.chance.random() < 0.5)
        return kind, lambda: self.chance.choice(values)

    def some(self, make):
        return [make() for _ in range(self.chance.randrange(3))]

    def list(self, depth):
        kind, make = self.any(depth)
        return list[kind], lambda: self.some(make)

    def tuple(self, depth):
        (one, make_one), (other, make_other) = self.any(depth), self.any(depth)
        return tuple[one, other], lambda: (make_one(), make_other())

    def set(self, depth):
        kind, make = self.leaf(self.chance.choice([*KEYS, bytes, float, datetime]))
        return set[kind], lambda: set(self.some(make))

    def dict(self, depth):
        (key, make_key), (kind, make) = self.leaf(self.chance.choice(KEYS)), self.any(depth)

        def ordered():
            made = OrderedDict(self.some(lambda: (make_key(), make())))
            if made:
                made.move_to_end(next(iter(made)))
            return made if self.chance.random() < 0.5 else dict(made)

        return dict[key, kind], ordered

    def optional(self, depth):
        kind, make = self.any(depth)
        return kind if kind is Any else kind | None, lambda: self.chance.choice([make(), None])

    def union(self, depth):
        members = [self.any(depth), self.any(depth), self.record(depth, "model")]
        self.chance.shuffle(members)
        kind = members[0][0] | members[1][0] | members[2][0]
        return kind, lambda: self.chance.choice(members)[1]()

    def choice(self, depth):
        """A union of models that may or may not differ in their tags and their fields."""
        kinds, makers = [], []
        for _ in range(2):
            self.count += 1
            key, tag, (kind, make) = (
                self.chance.choice("ab"),
                self.chance.choice("xy"),
                self.any(depth),
            )
            fields = {key: (kind, ...), "tag": (Literal[tag], tag)}
            kinds.append(member := pydantic.create_model(f"R{self.count}", **fields))
            makers.append(lambda member=member, key=key, make=make: member(**{key: make()}))
        return kinds[0] | kinds[1], lambda: self.chance.choice(makers)()

    def record(self, depth, style=None):
        self.count += 1
        name, parts = f"R{self.count}", {key: self.any(depth) for key in ("a", "b")}
        kinds = {key: part[0] for key, part in parts.items()}
        style = style or self.chance.choice(list(RECORDS))
        kind = RECORDS[style](name, kinds)

        def make():
            given = {key: part[1]() for key, part in parts.items()}
            return kind(
                **given, **({"c": 0} if style == "model" and self.chance.random() < 0.5 else {})
            )

        return kind, make


RECORDS = {
    "dataclass": lambda name, kinds: dataclasses.make_dataclass(name, kinds.items()),
    "attrs": lambda name, kinds: attrs.define(type(name, (), {"__annotations__": kinds})),
    "struct": lambda name, kinds: msgspec.defstruct(name, kinds.items(), rename="upper"),
    "named tuple": lambda name, kinds: NamedTuple(name, kinds.items()),
    "typed dict": lambda name, kinds: TypedDict(name, kinds),
    "model": lambda name, kinds: pydantic.create_model(
        name, **{key: (kind, ...) for key, kind in kinds.items()}, c=(int, 0)
    ),
    "pydantic dataclass": lambda name, kinds: pydantic.dataclasses.dataclass(
        type(name, (), {"__annotations__": kinds})
    ),
}


def samples(seeds, odd):
    for seed in seeds:
        try:
            kind, make = Draw(seed, odd).any()
            values = [make(), make()]
        except (pydantic.PydanticUserError, pydantic.ValidationError):
            continue  # Pydantic itself has no use for this type or value.
        try:
            tool_of(kind).signature.prepare()
        except stoker.ConfigError:
            assert odd, seed
            continue
        for value in values:
            yield seed, kind, value


@pytest.mark.parametrize("door", [*INSIDE, *CLIENTS, as_an_event])
def test_an_ordinary_value_arrives_whole(door):
    count = 0
    for seed, kind, value in samples(range(300), odd=False):
        assert structure(door(kind, value)) == structure(value), seed
        count += 1
    assert count > 450


@pytest.mark.parametrize("door", INSIDE)
def test_any_value_arrives_whole_or_is_refused(door):
    outcomes = []
    for seed, kind, value in samples(range(1000, 1400), odd=True):
        try:
            arrived = door(kind, value)
        except stoker.BadRequest:
            outcomes.append(False)
        else:
            outcomes.append(True)
            assert structure(arrived) == structure(value), seed
    assert outcomes.count(True) > 300 and outcomes.count(False) > 30


@pytest.mark.parametrize("door", CLIENTS)
def test_any_record_of_a_clients_arrives_whole_or_is_refused(door):
    """Outside a record, a client cannot know which type its JSON will be read as."""
    outcomes = []
    for seed, kind, value in samples(range(2000, 2400), odd=True):
        holder = dataclasses.make_dataclass("Holder", [("part", kind)])
        try:
            arrived = door(holder, holder(value))
        except stoker.BadRequest:
            outcomes.append(False)
        else:
            outcomes.append(True)
            assert structure(arrived.part) == structure(value), seed
    assert outcomes.count(True) > 300 and outcomes.count(False) > 30


def test_an_event_arrives_whole_or_its_type_is_refused(monkeypatch):
    """Of those values that a tool could be given. An event has no annotation to check others by."""
    monkeypatch.delitem(ODD, Any)  # A client reads those as plain JSON.
    outcomes = []
    for seed, kind, value in samples(range(3000, 3600), odd=True):
        try:
            tool_of(kind).signature.encode((value,), {})
            arrived = as_an_event(kind, value)
        except stoker.BadRequest:
            outcomes.append(False)
        else:
            outcomes.append(True)
            assert structure(arrived) == structure(value), seed
    assert outcomes.count(True) > 400 and outcomes.count(False) > 30


def test_an_event_is_the_plain_json_of_its_value():
    for seed, kind, value in samples(range(300), odd=False):
        data = emitted(value)
        assert b"$stoker" not in data or b'{"$stoker":[],"value":1}' in data
        assert emitted(read_output(kind, data, "it")) == data, seed
