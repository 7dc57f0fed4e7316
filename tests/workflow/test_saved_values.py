"""A replay keeps the first run's verdict on each value, whatever its validators say by then."""

import dataclasses
import time
from datetime import UTC, datetime, timedelta
from typing import Annotated

import msgspec
import pydantic
import pytest

import stoker
from stoker.workflow.calls import Parked
from tests.workflow.driver import Driver, echo, model
from tests.workflow.hosting import replay

TODAY = [0]
"""Stands for the real clock."""


@pytest.fixture(autouse=True)
def first_day():
    TODAY[0] = 0


def not_passed(day):
    if day <= TODAY[0]:
        raise ValueError(f"it must be after day {TODAY[0]}")
    return day


def check(self, *context):
    not_passed(self.day)


class ByField(pydantic.BaseModel):
    day: Annotated[int, pydantic.AfterValidator(not_passed)]


class ByWrap(pydantic.BaseModel):
    day: Annotated[int, pydantic.WrapValidator(lambda day, inner: not_passed(inner(day)))]


class ByHook(pydantic.BaseModel):
    day: int

    def model_post_init(self, context):
        check(self)


@dataclasses.dataclass(frozen=True)
class Plain:
    day: int

    def __post_init__(self):
        check(self)


class Struct(msgspec.Struct):
    day: int

    def __post_init__(self):
        check(self)


@pydantic.dataclasses.dataclass
class Pydantics:
    day: int

    def __post_init__(self):
        check(self)


KINDS = [ByField, ByWrap, ByHook, Plain, Struct, Pydantics]
DOORS = ["argument", "result", "message", "answer", "reply"]


def start(door, kind, given, **options):
    """An agent that gets a list of values by this door, and passes it on."""
    app = stoker.App("doors")

    @app.tool
    async def tool(values: list[kind] | None = None) -> list[kind]:
        return []

    futures = {
        "result": tool,
        "message": lambda: stoker.receive(list[kind]),
        "answer": lambda: stoker.ask_user("When?", returns=list[kind]),
        "reply": lambda: model.ask("When?", returns=list[kind]),
    }

    async def main(values: list[kind] | None = None):
        try:
            if values is None:
                values = await (future := futures[door]())
                assert await future == values
        except stoker.CallFailed as error:
            await echo(error.message)
        tool(values)
        await echo(str(values[0].day))

    args = msgspec.json.encode({"values": [given]} if door == "argument" else {})
    return Driver(main, args, **options)


def first_run(door, kind, given):
    d = start(door, kind, given)
    if door == "reply":
        d.say(0, msgspec.json.encode([given]).decode(), finish_reason="stop")
    elif door != "argument":
        d.answer(0, [given])
    return d


def replayed(d, door, kind, given):
    return replay(start(door, kind, given, replaying=True, decided=d.decided), d.journal)


@pytest.mark.parametrize("kind", KINDS)
@pytest.mark.parametrize("door", DOORS)
def test_an_accepted_value_stays_accepted(door, kind):
    d = first_run(door, kind, {"day": 5})
    TODAY[0] = 9
    assert len(d.out) == 2 and replayed(d, door, kind, {"day": 5}).handed == d.handed


def test_so_does_a_future_time_that_has_passed():
    class Due(pydantic.BaseModel):
        day: pydantic.FutureDatetime

    due = datetime.now(UTC) + timedelta(seconds=3)
    runs = {door: first_run(door, Due, {"day": due}) for door in DOORS}
    time.sleep(max(due.timestamp() - time.time(), 0) + 0.01)
    for door, d in runs.items():
        assert replayed(d, door, Due, {"day": due}).handed == d.handed


@pytest.mark.parametrize("later", [-9, 9])
@pytest.mark.parametrize("door", ["message", "answer", "reply"])
def test_a_refused_value_stays_refused_in_the_same_words(door, later):
    d = first_run(door, ByField, {"day": 0})
    assert "after day 0" in d.args(1)["value"]
    TODAY[0] = later
    assert replayed(d, door, ByField, {"day": 0}).handed == d.handed


@pytest.mark.parametrize("door", ["message", "answer", "reply"])
def test_a_value_that_no_run_has_judged_is_judged_by_the_replay(door):
    d = first_run(door, ByField, {"day": 0})
    d.decided = ()
    assert replayed(d, door, ByField, {"day": 0}).handed == d.handed


@pytest.mark.parametrize("door", ["argument", "result", "message", "answer"])
def test_a_type_that_no_longer_fits_a_saved_value_parks(door):
    old = dataclasses.make_dataclass("Receipt", [("day", int)])
    new = dataclasses.make_dataclass("Receipt", [("day", int), ("currency", str)])
    d = first_run(door, old, {"day": 5})
    with pytest.raises(Parked, match=r"cannot be read as it was.*currency"):
        replayed(d, door, new, {"day": 5})


@pytest.mark.parametrize("door", DOORS)
def test_a_validator_that_now_makes_another_value_parks(door):
    class Earliest(pydantic.BaseModel):
        day: Annotated[int, pydantic.AfterValidator(lambda day: max(day, TODAY[0]))]

    d = first_run(door, Earliest, {"day": 5})
    TODAY[0] = 9
    with pytest.raises(Parked, match="now make another value"):
        replayed(d, door, Earliest, {"day": 5})


def test_a_replay_that_raises_parks_with_the_error_and_its_line():
    async def main():
        await echo(words["greeting"])

    words = {"greeting": "hello"}
    (d := Driver(main)).answer(0)
    words.clear()
    with pytest.raises(Parked, match=r"KeyError, from .*test_saved_values\.py:\d+"):
        replay(Driver(main, replaying=True), d.journal)
