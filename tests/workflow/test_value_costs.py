"""What checking a value may cost, in bytecodes."""

import dataclasses
import math
import sys
from functools import partial
from typing import Literal

import msgspec
import pydantic
import pytest

import stoker
from stoker.workflow.encoding.checked import CheckedCodec


class Step(msgspec.Struct, array_like=True):
    name: str
    tokens: int
    seconds: float = 0.0


@dataclasses.dataclass
class Plan:
    steps: list[Step]
    mode: Literal["fast", "slow"] = "fast"
    after: int | None = None
    costs: dict[str, tuple[float, ...]] = dataclasses.field(default_factory=dict)


def bytecodes(work):
    count, before = 0, sys.gettrace()

    def trace(frame, event, argument):
        nonlocal count
        frame.f_trace_opcodes, count = True, count + (event == "opcode")
        return trace

    work()
    sys._getframe().f_trace_opcodes = True  # Python 3.12 looks for this when tracing begins.
    sys.settrace(trace)
    try:
        work()
    finally:
        sys.settrace(before)
    return count


@pytest.mark.parametrize("size", [1, 1000])
def test_a_simple_value_costs_few_bytecodes(size):
    codec, plan = CheckedCodec(Plan), Plan([Step("a", n) for n in range(size)])
    data = codec.encode(plan, "it")
    assert 0 < bytecodes(lambda: codec.encode(plan, "it")) < 250 + 50 * size
    assert 0 < bytecodes(lambda: codec.read_argument(data, "it", checked=True)) < 800


def test_an_agents_argument_that_has_passed_is_not_walked_again():
    row = pydantic.create_model("Row", __config__={"extra": "allow"}, number=(int, ...))
    codec = CheckedCodec(list[row])
    data = codec.encode_for_agent([row(number=n) for n in range(100)], "it")
    again, anew = (bytecodes(partial(codec.read_argument, data, "it", c)) for c in (True, False))
    assert again < anew / 3


def having(value, **attributes):
    vars(value).update(attributes)
    return value


@pytest.mark.parametrize(
    "plan",
    [
        Plan([Step("é", 10**30, -0.0)], "slow", 0, {"a": (1e300,)}),
        Plan([Step("a", True)]),
        Plan([Step("a", 1, 2)]),
        Plan([Step("a", 1, math.nan)]),
        Plan([Step("\ud800", 1)]),
        Plan([Step("a", 10**5000)]),
        Plan([["a", 1]]),
        Plan((), costs={"a": [1.0]}),
        Plan([], "other"),
        Plan([], after="1"),
        Plan([], costs={1: ()}),
        Plan([], costs={"a": (math.inf,)}),
        having(Plan([]), more=1),
    ],
    ids=lambda _: "",
)
def test_the_short_way_gives_just_what_the_whole_check_gives(plan):
    def outcome(codec):
        try:
            return codec.encode(plan, "it")
        except stoker.BadRequest as error:
            return str(error)

    thorough = CheckedCodec(Plan)
    thorough._simple = None
    assert outcome(CheckedCodec(Plan)) == outcome(thorough)
