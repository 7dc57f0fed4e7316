"""The short way for simple types gives just what the whole check gives, byte for byte."""

import json
import math
from datetime import date, datetime
from functools import partial
from random import Random
from typing import Any, Literal
from uuid import UUID

import pydantic
import pytest
from typing_extensions import TypedDict

import stoker
from stoker.workflow.encoding import checked, clients, records
from stoker.workflow.encoding.checked import CheckedCodec
from tests.workflow.doors import structure
from tests.workflow.test_random_values import Colour, Draw, Level, Mode

LEAVES = [str, int, float, bool, date, datetime, UUID, Colour, Any]
STRAYS = [None, True, 1, 2.0, math.inf, 1e-7, "1", "\x7f\u2028", b"a", (1,), Level.LOW, Mode.FAST]


class SimpleDraw(Draw):
    def any(self, depth=0):
        if depth == 3 or self.chance.random() < 0.15 * (depth + 1):
            return self.leaf(self.chance.choice(LEAVES))
        shapes = [self.list, self.tuple, self.dict, self.optional, self.union, *[self.record] * 3]
        return self.chance.choice([*shapes, *[partial(self.record, style="model")] * 3])(depth + 1)

    def dict(self, depth):
        kind, make = self.any(depth)
        keys = partial(self.chance.choice, ["a", "0", "1", "$stoker"])
        return dict[str, kind], lambda: dict(self.some(lambda: (keys(), make())))

    def union(self, depth):
        kinds, makers = zip(*map(self.leaf, self.chance.sample(LEAVES[:4], 2)), strict=True)
        return kinds[0] | kinds[1], lambda: self.chance.choice(makers)()


def outcome(work, *args):
    try:
        return work(*args)
    except stoker.StokerError as error:
        return str(error)


def outcomes(codec, value):
    found = [
        data := outcome(codec.encode, value, "it"),
        outcome(codec.encode_for_agent, value, "it"),
        *(outcome(codec.encode_result, value, "it", None, final) for final in (False, True)),
        outcome(checked.write_event, value, "it"),
        outcome(clients.write_message, value),
    ]
    if isinstance(data, bytes):
        spaced = json.dumps(json.loads(data)).encode()
        found.append(structure(codec.decode(data, "it")))
        found += (structure(outcome(codec.read_argument, d, "it", False)) for d in (data, spaced))
    return found


def require_the_same(kind, value, monkeypatch):
    """Returns whether the value took the short way."""
    quick, thorough = CheckedCodec(kind), CheckedCodec(kind)
    thorough._simple, ours = None, outcomes(quick, value)
    with monkeypatch.context() as patch:
        for module in checked, clients:
            patch.setattr(module, "write_unannotated", lambda *_: b"")
        patch.setattr("stoker.workflow.encoding.writing.is_plain", lambda _: False)
        assert ours == outcomes(thorough, value), (kind, value)
    return bool(quick._simple and quick._simple.write(value, []))


def test_random_values_with_and_without_a_stray_part(monkeypatch):
    ways, chance = [], Random(0)

    def stray(part):
        return chance.choice(STRAYS) if chance.random() < 0.3 else part

    for seed in range(500):
        try:
            kind, make = SimpleDraw(seed, odd=seed % 4 == 0).any()
            value = make()
            CheckedCodec(kind)
        except (pydantic.PydanticUserError, pydantic.ValidationError, TypeError):
            continue
        for each in value, records.copied(value, stray):
            ways.append(require_the_same(kind, each, monkeypatch))
    assert ways.count(True) > 250 and ways.count(False) > 250


class Row(pydantic.BaseModel):
    kind: Literal["row"] = "row"
    note: str = ""


class Table(pydantic.BaseModel):
    rows: list[Row] = []
    by_name: dict[str, Row] = {}
    first: Row | None = None


def test_runs_of_notes(monkeypatch):
    rows = [Row() if n % 70 else Row(note="set") for n in range(150)]
    tables = [Table(rows=rows), *(Table(first=row) for row in rows)]
    assert require_the_same(list[Table], tables, monkeypatch)
    numbered = Table(by_name={str(n): row for n, row in enumerate(rows)})
    assert require_the_same(Table, numbered, monkeypatch)


class Pair(TypedDict):
    old: Row
    new: Row


def test_a_typed_dict_s_notes_are_in_the_order_of_its_keys(monkeypatch):
    assert require_the_same(Pair, {"old": Row(), "new": Row(note="set")}, monkeypatch)
    require_the_same(Pair, {"new": Row(note="set"), "old": Row()}, monkeypatch)


@pytest.mark.parametrize(
    "body",
    [
        "b: str = Field(coerce_numbers_to_str=True)",
        "a: int = Field(alias='A')",
        "a: int = Field(exclude=True)",
        "_b: int = 0",
        "model_config = {'extra': 'allow'}",
        "model_config = {'str_to_lower': True}",
        "f = field_validator('a')(lambda cls, a: a + 1)",
        "f = model_validator(mode='after')(lambda self: self)",
        "f = field_serializer('a')(lambda self, a: a + 1)",
        "f = computed_field(property(lambda self: 1), return_type=int)",
        "def model_post_init(self, _): pass",
        "def __init__(self, **given): super().__init__(a=1)",
        "model_validate_json = classmethod(lambda cls, data: cls(a=1))",
        "b: 'list[It]' = []",
    ],
)
def test_a_model_with_a_rule_or_code_of_its_own_is_not_simple(body):
    exec(f"from pydantic import *\nclass It(BaseModel):\n a: int\n {body}", space := {})
    assert CheckedCodec(space["It"])._simple is None


@pytest.mark.parametrize("number", [5, 6])
def test_a_bound_is_checked(number, monkeypatch):
    bounded = pydantic.create_model("Bounded", a=(int, pydantic.Field(le=5)))
    value = bounded.model_construct(a=number)
    assert require_the_same(bounded, value, monkeypatch) == (number == 5)


def test_a_dict_whose_first_key_is_the_reserved_one_arrives():
    codec = CheckedCodec(dict[str, int])
    assert codec.decode(codec.encode({"$stoker": 1}, "it"), "it") == {"$stoker": 1}
