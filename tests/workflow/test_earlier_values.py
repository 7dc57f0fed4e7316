"""Sessions of loop rules 1 and 2 replay only while these bytes and refusals stay as in 0.4.0."""

import dataclasses
import math
from pathlib import Path
from typing import Any

import pydantic
import pytest

import stoker
from stoker.workflow.encoding.codecs import codec_for, to_json
from stoker.workflow.rules import following


@dataclasses.dataclass
class Point:
    x: int
    y: float


class Corner(Point):
    pass


class Upload(pydantic.BaseModel):
    data: bytes
    note: str = pydantic.Field("", exclude=True)


class Login(pydantic.BaseModel):
    token: pydantic.SecretStr


def under_each(work):
    """What it gives under rules 1 and under rules 2, or None where it is refused."""
    for rules in 1, 2:
        with following(rules):
            try:
                outcome = work()
            except stoker.BadRequest:
                outcome = None
        yield outcome


@pytest.mark.parametrize(
    ("kind", "value", "written"),
    [
        (Point, Point(1, 2.0), b'{"x":1,"y":2.0}'),
        (Point, Point(1, math.nan), None),
        (Point, Corner(1, 2.0), None),
        (Path, Path("a/b"), b'"a/b"'),
        (dict[str, list[set[int]]], {"a": [{9, 10}]}, b'{"a":[[10,9]]}'),
        (Upload, Upload(data=b"\xff"), b'{"data":{"$base64":"/w=="}}'),
        (Upload | Login, Upload(data=b"a"), b'{"data":"a"}'),
        (Upload, Upload(data=b"a", note="lost"), None),
        (Login, Login(token="secret"), None),
        (object, (1, 2), b"[1,2]"),
        (Any, {1: 2}, None),
        (Any, Point(1, 2.0), None),
        (Any, object(), None),
    ],
)
def test_both_write_and_refuse_the_same(kind, value, written):
    assert [*under_each(lambda: codec_for(kind).encode(value, "it"))] == [written, written]


@pytest.mark.parametrize(
    ("work", "written"),
    [
        (lambda: to_json([math.nan], "it"), b"[null]"),
        (lambda: to_json({1: 0, "1": 0}, "it"), b'{"1":0,"1":0}'),
        (lambda: codec_for(float).encode(2**53 + 1, "it"), b"9007199254740993"),
        (lambda: codec_for(float).receive(b"9007199254740993", "it")[1], b"9007199254740993"),
    ],
)
def test_only_rules_1_let_a_number_or_a_key_be_lost(work, written):
    assert [*under_each(work)] == [written, None]
