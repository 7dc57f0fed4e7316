"""Arguments that an agent passes on from a model's tool call, or from other calls."""

from dataclasses import dataclass
from decimal import Decimal
from typing import Any

import pydantic
import pytest

import stoker
from stoker.workflow.messages import ToolCall
from tests.workflow.doors import going, structure, tool_of
from tests.workflow.driver import Driver, echo

DIGITS = "1.234567890123456789"


class Order(pydantic.BaseModel):
    price: Decimal
    weight: float


@dataclass
class Parcel:
    price: Decimal
    weight: float


@pytest.mark.parametrize("late", [False, True])
@pytest.mark.parametrize(
    ("kind", "expected"),
    [
        (Order, Order(price=DIGITS, weight=float(DIGITS))),
        (Parcel, Parcel(Decimal(DIGITS), float(DIGITS))),
        (Any, {"price": float(DIGITS), "weight": float(DIGITS)}),
    ],
)
def test_a_models_number_reaches_a_decimal_with_all_its_digits(late, kind, expected):
    call = ToolCall("1", "ship", f'{{"price": {DIGITS}, "weight": {DIGITS}}}')
    tool = tool_of(tuple[kind, int])

    async def main():
        other = echo()
        assert type(call.args["price"]) is float
        await tool((call.args, other if late else await other))

    d = going(Driver(main))
    d.answer(0, 1)
    arrived, _ = tool.signature.decode(going(d).out[1].args)["value"]
    assert structure(arrived) == structure(expected)


class Book(pydantic.BaseModel):
    bids: dict[Decimal, int]


@pytest.mark.parametrize(
    ("kind", "make", "expected"),
    [
        (dict[Decimal, float], lambda n: {n: n}, {Decimal(DIGITS): float(DIGITS)}),
        (dict[float, Decimal], lambda n: {n: n}, {float(DIGITS): Decimal(DIGITS)}),
        (dict[Decimal, int], lambda n: {n: 1, 2.5: 2}, {Decimal(DIGITS): 1, Decimal("2.5"): 2}),
        (Book, lambda n: {"bids": {n: 1}}, Book(bids={DIGITS: 1})),
        (set[Decimal], lambda n: {n}, {Decimal(DIGITS)}),
    ],
)
def test_a_models_number_keeps_its_digits_as_a_key(kind, make, expected):
    tool = tool_of(kind)

    async def main():
        await tool(make(ToolCall("1", "bid", f'{{"price": {DIGITS}}}').args["price"]))

    arrived = tool.signature.decode(going(Driver(main)).out[0].args)["value"]
    assert structure(arrived) == structure(expected)


@pytest.mark.parametrize("late", [False, True])
@pytest.mark.parametrize("kind", [dict[Decimal, int], Book])
def test_a_number_that_is_a_key_both_as_itself_and_as_text_is_refused(kind, late):
    tool = tool_of(kind)

    async def main():
        price = ToolCall("1", "bid", f'{{"price": {DIGITS}}}').args["price"]
        bids = {price: echo() if late else 1, DIGITS: 2}
        await tool({"bids": bids} if kind is Book else bids)

    d = Driver(main)
    if late:
        d.answer(0, 1)
    with pytest.raises(stoker.BadRequest, match=f"two keys of a dict would both be {DIGITS}"):
        going(d)


@dataclass
class Pair:
    x: int
    y: int

    def __post_init__(self):
        self.both = [self.x, self.y]


def test_a_record_may_keep_its_futures_in_another_attribute_too():
    tool = tool_of(Pair)

    async def main():
        await tool(Pair(echo(), 2))

    d = going(Driver(main))
    d.answer(0, 1)
    assert tool.signature.decode(going(d).out[1].args)["value"].both == [1, 2]
