"""A replay keeps the first run's verdict on each value, whatever its validators say by then."""

import dataclasses
import time
from datetime import UTC, datetime, timedelta
from random import Random
from typing import Annotated

import msgspec
import pydantic
import pytest

import stoker
from stoker.workflow.calls import Parked, Trial
from stoker.workflow.trials import why_changed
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


class Priced(pydantic.BaseModel):
    day: int
    _fee: int = 0

    @pydantic.model_validator(mode="after")
    def price(self):
        check(self)
        self._fee = 25
        return self


@dataclasses.dataclass
class PlainPriced:
    day: int
    _fee = 0

    def __post_init__(self):
        check(self)
        self._fee = 25


@dataclasses.dataclass
class Stamped:
    day: int
    seen: int | None = None

    def __post_init__(self):
        check(self)
        self.seen = self.seen or 100 + TODAY[0]


def reader(door, kind, name):
    """An agent that shows what it has read only later, so that its journal cannot catch it out."""

    @stoker.App("reader").tool
    async def tool() -> kind:
        raise NotImplementedError

    async def main():
        try:
            seen = getattr(await (tool() if door == "result" else stoker.receive(kind)), name)
        except stoker.CallFailed:
            seen = "failure"
        await echo()
        return seen

    return main


def again(main, d, **options):
    return replay(Driver(main, replaying=True, decided=d.decided, **options), d.journal)


@pytest.mark.parametrize("kind", [Priced, PlainPriced])
@pytest.mark.parametrize("door", ["result", "message"])
@pytest.mark.parametrize("rules", [4, 5])
def test_a_validator_that_stops_before_it_sets_a_private_attribute_parks(door, kind, rules):
    (d := Driver(main := reader(door, kind, "_fee"), rules=rules)).answer(0, {"day": 5})
    TODAY[0] = 9
    with pytest.raises(Parked, match="halfway"):
        again(main, d, rules=rules)


def test_a_validator_that_now_sets_another_private_attribute_parks():
    class Late(pydantic.BaseModel):
        day: int
        _fee: int = 0

        def model_post_init(self, context):
            self._fee = 25 * (self.day < TODAY[0])

    (d := Driver(main := reader("message", Late, "_fee"))).answer(0, {"day": 5})
    assert again(main, d).handed == d.handed
    TODAY[0] = 9
    with pytest.raises(Parked, match="another value"):
        again(main, d)


def test_a_first_read_gives_no_half_made_result():
    TODAY[0] = 9
    (d := Driver(reader("result", Priced, "_fee"))).answer(0, {"day": 5})
    d.answer(1)
    assert d.result == "failure"


def test_a_future_passes_on_no_half_made_copy():
    async def main():
        await (future := stoker.receive(Stamped))
        await echo()
        await echo(future)

    (d := Driver(main)).answer(0, {"day": 5, "seen": None})
    TODAY[0] = 9
    with pytest.raises(Parked, match="halfway"):
        d.answer(1)


class Expiring(pydantic.BaseModel):
    day: pydantic.FutureDate


@pytest.mark.parametrize(("kind", "day"), [(Plain, 0), (ByField, 0), (Expiring, "2001-01-01")])
def test_a_result_that_an_earlier_release_may_have_refused_parks(kind, day):
    (d := Driver(main := reader("result", kind, "day"), rules=4)).answer(0, {"day": day})
    d.decided = ()
    with pytest.raises(Parked, match="cannot be read as it was"):
        again(main, d, rules=4)


@pytest.mark.parametrize("today", [1, 9])
@pytest.mark.parametrize("rules", [4, 5])
def test_a_field_that_a_validator_filled_in_is_the_same_in_a_replay(rules, today):
    d = Driver(main := reader("message", Stamped, "seen"), rules=rules)
    d.answer(0, {"day": 5, "seen": None})
    TODAY[0] = today
    (d := again(main, d, rules=rules)).answer(1)
    assert d.result == 100


def test_earlier_rules_let_a_validator_make_another_value_in_each_replay():
    kind = Annotated[int, pydantic.AfterValidator(lambda day: max(day, TODAY[0]))]
    (d := Driver(main := reader("message", kind, "real"), rules=4)).answer(0, 5)
    d.decided = ()
    for TODAY[0] in (7, 9):
        d = again(main, d, rules=4)
        assert list(d.out) == [1]


def test_a_replay_that_raises_parks_with_the_error_and_its_line():
    async def main():
        await echo(words["greeting"])

    words = {"greeting": "hello"}
    (d := Driver(main)).answer(0)
    words.clear()
    with pytest.raises(Parked, match=r"KeyError, from .*test_saved_values\.py:\d+"):
        replay(Driver(main, replaying=True), d.journal)


@dataclasses.dataclass
class Restamped:
    text: str
    seen: int = 0

    def __post_init__(self):
        self.seen = 100 + TODAY[0]


class RestampedModel(pydantic.BaseModel):
    text: str
    seen: Annotated[int, pydantic.AfterValidator(lambda _: 100 + TODAY[0])]


@pytest.mark.parametrize("words", [1, 100_000])
@pytest.mark.parametrize("kind", [Restamped, RestampedModel])
def test_a_value_that_is_stamped_anew_at_each_read_is_the_same_in_a_replay(kind, words):
    text = Random(0).randbytes(4 * words).hex()
    (d := Driver(main := reader("message", kind, "seen"))).answer(0, {"text": text, "seen": 0})
    assert sum(len(data) for _, data in d.decided) < 1000
    TODAY[0] = 9
    (d := again(main, d)).answer(1)
    assert d.result == 100


@pytest.mark.parametrize(
    ("day", "tells", "parks"),
    [(5, False, True), (5, True, None), (0, True, False), ("x", False, False)],
)
def test_a_message_that_an_earlier_release_may_have_accepted_is_not_dropped(day, tells, parks):
    async def main():
        try:
            await stoker.receive(ByField)
        except stoker.CallFailed:
            if tells:
                await echo("refused")
        await echo("next")
        await stoker.receive()

    (d := Driver(main, rules=4)).answer(0, {"day": day})
    d.answer(1)
    d.decided, TODAY[0] = (), 9
    if parks is None:
        with pytest.raises(Parked, match="strayed"):
            again(main, d, rules=4)
    else:
        trial = Trial(is_new_code=True, at_rest=False)
        why = why_changed(again(main, d, rules=4, trial=trial).run, trial)
        assert bool(why) is parks
