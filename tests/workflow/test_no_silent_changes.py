"""A value arrives as it was sent, or is refused where it is passed."""

import enum
import math
import typing
from contextlib import nullcontext
from dataclasses import dataclass
from datetime import date
from decimal import Decimal
from pathlib import PurePath
from typing import Any, NamedTuple, TypedDict
from uuid import UUID

import msgspec
import pydantic
import pytest

import stoker
from stoker.workflow.encoding.codecs import codec_for
from stoker.workflow.encoding.holes import fill
from tests.workflow.driver import Box, Driver, echo, model


@dataclass
class Score:
    value: Any = None


@dataclass
class Ranked(Score):
    rank: int = 1


class Reading(msgspec.Struct):
    value: float | None


class Measure(pydantic.BaseModel):
    value: list[float]


class Constant(pydantic.BaseModel, ser_json_inf_nan="constants"):
    value: float


class Pair(NamedTuple):
    text: str
    data: bytes


class Row(TypedDict):
    text: str
    data: bytes


PLACES = {
    "event": stoker.emit,
    "event with a future": lambda value: stoker.emit([echo(), value]),
    "argument with a future": lambda value: echo({"a": echo(), "b": value}),
    "constructor": lambda value: Box([echo(), value]),
    "part": model.ask,
    "system": model.chat,
    "message": lambda value: model.ask(stoker.Message(role="user", content="a", weight=value)),
    "option": lambda value: model.ask("a", temperature=value),
}
NOT_NUMBERS = [
    math.nan, [None, {"a": (-math.inf,)}], Score(math.inf), Reading(math.nan),
    Measure(value=[math.nan]), Constant(value=math.inf), enum.Enum("Limit", {"NO": math.inf}).NO,
]  # fmt: skip


def attempt(make, **options):
    """What an agent that does this is told."""
    told = []

    async def main():
        try:
            make()
        except stoker.BadRequest as error:
            told.append(str(error))

    Driver(main, **options)
    return "".join(told)


@pytest.mark.parametrize("value", NOT_NUMBERS)
@pytest.mark.parametrize("place", PLACES)
def test_nan_and_infinity_are_refused_everywhere(place, value):
    assert "is not a JSON number" in attempt(lambda: PLACES[place](value))


@pytest.mark.parametrize("place", PLACES)
def test_a_session_of_the_first_rules_replays_its_nulls(place):
    assert not attempt(lambda: PLACES[place](math.nan), rules=1)


@pytest.mark.parametrize("key", [1, -1.5, date.min])
@pytest.mark.parametrize("place", ["event", "event with a future", "part", "option"])
def test_two_keys_that_would_become_one_are_refused(place, key):
    twins = [{key: "a", str(key): "b"}]
    assert "the same text" in attempt(lambda: PLACES[place](twins))
    assert not attempt(lambda: PLACES[place](twins), rules=1)
    assert not attempt(lambda: PLACES[place]({key: "a", "2": "b"}))


@pytest.mark.parametrize(
    ("number", "rounded"), [(2**53 + 1, True), (2**53, False), (123456789012345680000, False)]
)
def test_a_client_s_integer_that_a_float_would_round_is_refused(number, rounded):
    app = stoker.App("numbers")

    @app.agent
    async def measure(reading: Reading | None = None, count: int = 0) -> None:
        await stoker.receive(list[float])

    app.check_args("measure", b'{"count":%d}' % number)
    d = Driver(measure.function)
    for check in (
        lambda: app.check_args("measure", b'{"reading":{"value":%d}}' % number),
        lambda: app.check_message(d.run, 0, b"[%d]" % number),
    ):
        with pytest.raises(stoker.BadRequest, match="would round") if rounded else nullcontext():
            check()


@pytest.mark.parametrize("rules", [1, 2])
@pytest.mark.parametrize("abandoned", [False, True])
def test_so_is_one_in_a_message_that_was_queued(rules, abandoned):
    async def main():
        if abandoned:
            first = stoker.receive(float)
            await echo()
            first.cancel()
            await echo()
        try:
            return await stoker.receive(float)
        except stoker.CallFailed as error:
            return error.message

    d = Driver(main, rules=rules)
    for index in [1, 0, 2] if abandoned else [0]:
        d.answer(index, 2**53 + 1)
    assert d.result == 2**53 if rules == 1 else "would round" in d.result


def test_a_real_null_and_the_word_nan_pass():
    assert not attempt(lambda: stoker.emit([None, "NaN", 1.5, Reading(None), Measure(value=[1])]))


def passing(kind, make, late=b'"a"'):
    def send():
        holes = []
        fill(codec_for(kind).encode(make(echo()), "it", holes), [late] * len(holes), "it")

    return send


@pytest.mark.parametrize(
    ("kind", "make", "words"),
    [
        (Any, lambda future: [future, b"x"], "a bytes would come back as a str"),
        (dict, lambda future: {1: future}, "the key 1"),
        (Any, lambda future: Ranked(future, b"x"), "a Ranked would come back as a dict"),
        (
            list[Score] | None,
            lambda future: [Ranked(future)],
            "a Ranked would come back as a Score",
        ),
        (list[Score], lambda future: [Score([future, date.min])], "a date would come back"),
        (tuple[str, float], lambda future: (future, 2**60 + 1), "would come back as 1.15"),
    ],
)
def test_the_parts_beside_a_future_are_checked(kind, make, words):
    assert words in attempt(passing(kind, make))
    assert not attempt(passing(kind, make), rules=1)


@pytest.mark.parametrize(
    ("kind", "make"),
    [
        (Any, lambda future: {"a": (future, 1, None)}),
        (dict[int, list[bytes]], lambda future: {1: [future, b"x"]}),
        (Score, lambda future: {"value": future}),
        (Pair, lambda future: Pair(future, b"x")),
        (Row | None, lambda future: {"text": future, "data": b"x"}),
        (tuple[date, ...], lambda future: (future, date.min)),
        (list[bytes] | dict[str, str], lambda future: [future, b"x"]),
    ],
)
def test_parts_that_fit_their_annotation_pass_beside_a_future(kind, make):
    late = b'"2031-05-06"' if kind == tuple[date, ...] else b'"YQ=="'
    assert not attempt(passing(kind, make, late), rules=2)
    is_text_for_bytes = list[bytes] in typing.get_args(kind)
    said = attempt(passing(kind, make, late))
    assert "read as base64" in said if is_text_for_bytes else not said


class Image(pydantic.BaseModel, strict=True):
    data: bytes = pydantic.Field(alias="Data", max_length=2)
    taken: date = date.min
    parts: dict[str, tuple[bytes, ...]] = {}
    marks: set[bytes] = set()


class Album(pydantic.BaseModel):
    images: list[Image]


class Locked(pydantic.BaseModel):
    data: bytes
    key: pydantic.SecretStr


IMAGE = Image(Data=b"\x89\xff", parts={"a": (b"text", b"\xfe")}, marks={b"\xff", b"a"})


@pytest.mark.parametrize(
    ("kind", "value"),
    [(Image, IMAGE), (Album, Album(images=[IMAGE])), (list[Album | Image], [IMAGE])],
)
def test_binary_bytes_travel_in_a_pydantic_model(kind, value):
    codec = codec_for(kind)
    assert codec.decode(codec.encode(value, "it"), "it") == value


def test_a_model_s_text_bytes_are_written_as_before_and_its_secrets_still_refused():
    assert b'{"Data":"ab"' in codec_for(Image).encode(Image(Data=b"ab"), "it")
    with pytest.raises(stoker.BadRequest, match="holds a secret"):
        codec_for(Locked).encode(Locked(data=b"\xff", key="k"), "it")


Level = enum.Enum("Level", {"LOW": "low", "ALSO": "also"})
Rank = enum.Enum("Rank", {"LOW": "low"})
ID = UUID("a" * 32)
TWINS = [
    (Level.LOW, "low"), (Level.LOW, Rank.LOW), (ID, str(ID)), (1, "1"), (b"a", "YQ=="),
    (Decimal("1.5"), "1.5"), (PurePath("a"), "a"),
]  # fmt: skip


@pytest.mark.parametrize("keys", TWINS)
@pytest.mark.parametrize("wrap", [dict, Score, lambda twins: [echo(), twins, 2**70]])
def test_keys_of_any_types_that_would_become_one_are_refused(keys, wrap):
    twins = dict(zip(keys, "ab", strict=True))
    assert "the same text" in attempt(lambda: stoker.emit(wrap(twins)))
    assert not attempt(lambda: stoker.emit(wrap({keys[0]: "a", "other": "b"})))


@pytest.mark.parametrize(
    ("kind", "keys"),
    [
        (Level, (Level.LOW, "low")),
        (UUID, (ID, str(ID))),
        (UUID, (str(ID).upper(), str(ID))),
        (int, (1, "1")),
    ],
)
def test_keys_that_their_annotation_would_merge_are_refused(kind, keys):
    def send():
        codec_for(list[dict[kind, str]]).encode([dict(zip(keys, "ab", strict=True))], "it")

    assert "the same text" in attempt(send)
    assert not attempt(send, rules=1)


class Scores(pydantic.BaseModel):
    by: dict[int | str, str]


def test_so_are_keys_inside_a_model():
    scores = Scores(by={1: "a", "1": "b"})
    assert "the same text" in attempt(lambda: stoker.emit(scores))
    assert attempt(lambda: codec_for(Scores).encode(scores, "it"))


@dataclass
class Point:
    name: str
    x: float
    count: int = 0


class Cell(msgspec.Struct):
    name: str
    x: float
    count: int = 0


@pytest.mark.parametrize("record", [Point, Cell])
@pytest.mark.parametrize(
    "fields", [("a", math.nan), ("a", 2**60 + 1), (1, 1.0), ("a", 1.0, True), ("\ud800", 1.0)]
)
def test_a_record_of_scalars_is_checked_like_any_other(record, fields):
    codec = codec_for(record)
    assert codec.decode(codec.encode(record("é", 0.1, 2**70), "it"), "it") == record(
        "é", 0.1, 2**70
    )
    with pytest.raises(stoker.BadRequest):
        codec.encode(record(*fields), "it")
