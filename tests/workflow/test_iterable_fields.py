"""Pydantic keeps an `Iterable` field as an iterator, which gives its items only once."""

import copy
from collections.abc import Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from datetime import date, datetime
from itertools import cycle, groupby, islice
from pathlib import Path
from typing import Annotated, Any, Literal, NamedTuple

import pydantic
import pytest
from typing_extensions import TypeAliasType, TypedDict

import stoker
from stoker.workflow.encoding.codecs import checked_codec
from tests.workflow.doors import (
    CLIENTS,
    INSIDE,
    as_a_childs_argument,
    as_an_event,
    as_argument,
    as_result,
    by_http,
    by_send,
    structure,
)
from tests.workflow.test_clients_records import PARIS, Box, Letter

DOORS = [*INSIDE, *CLIENTS, as_an_event]


class Order(pydantic.BaseModel, frozen=True):
    amounts: Iterable[int]


class Part(TypedDict):
    marks: Iterable[int]


class Said(TypedDict):
    content: str | Iterable[Part]


class Job(pydantic.BaseModel):
    messages: list[Said]
    pair: tuple[Iterable[datetime], int] = ([], 0)


@pydantic.dataclasses.dataclass
class Bill:
    amounts: Iterable[int]


@pytest.mark.parametrize("door", DOORS)
@pytest.mark.parametrize("kind", [Order, Bill])
def test_its_items_arrive_however_often_it_is_sent(door, kind):
    sent = kind(amounts=[1, 2, 3])
    arrived = door(kind, sent)
    for each in door(kind, sent), door(kind, arrived), arrived, sent:
        assert list(each.amounts) == [1, 2, 3]


@pytest.mark.parametrize("door", DOORS)
@pytest.mark.parametrize("make", [Job, dict])
def test_so_do_those_at_any_depth(door, make):
    messages = [{"content": "hi"}, {"content": [{"marks": [1, 2]}]}]
    arrived = door(Job, make(messages=messages, pair=([PARIS], 1)))
    assert arrived.messages == messages
    assert structure(([*arrived.pair[0]], arrived.pair[1])) == structure(([PARIS], 1))
    assert arrived.pair == ([PARIS], 1)


@pytest.mark.parametrize("door", DOORS)
def test_so_do_those_in_a_generic_record(door):
    assert door(Box[Order], Box(Order(amounts=[1]))).item.amounts == [1]
    assert door(Letter[Order], Letter(body=Order(amounts=[1]))).body.amounts == [1]


@pytest.mark.parametrize("kind", [Order, Annotated[dict[str, Iterable[int]], pydantic.Field()]])
def test_a_bad_item_is_refused_where_it_is_sent(kind):
    with pytest.raises(stoker.BadRequest, match="valid integer"):
        by_http(kind, b'{"amounts":[1,"x"]}')


def test_a_copy_that_shared_the_iterator_is_not_sent_empty():
    order = Order(amounts=[1])
    assert as_argument(Order, order.model_copy()).amounts == [1]
    with pytest.raises(stoker.BadRequest, match="annotate `list`"):
        as_argument(Order, order)
    assert as_argument(Order, Order(amounts=[])).amounts == []


@pytest.mark.parametrize("door", DOORS)
@pytest.mark.parametrize("stop", ["end", "", ["a", "b"]])
def test_text_is_not_taken_for_its_characters(door, stop):
    options = pydantic.create_model("Options", stop=(str | Iterable[str], ...))
    assert door(options, {"stop": stop}).stop == stop


def beside_messages(kind):
    return pydantic.create_model("Job", messages=(list[Said], []), x=(kind, ...))


@pytest.mark.parametrize(
    ("kind", "json"), [(pydantic.StrictBool, b'"yes"'), (pydantic.StrictInt, b'"12"')]
)
def test_a_strict_field_beside_one_stays_strict(kind, json):
    with pytest.raises(stoker.BadRequest, match="should be a valid"):
        by_http(beside_messages(kind), b'{"x":%b}' % json)


@pytest.mark.parametrize("door", DOORS)
@pytest.mark.parametrize(
    ("kind", "value"),
    [
        (datetime | date, date(2031, 5, 6)),
        (str | Iterable[Path], [Path("a.py")]),
        (Iterable[str] | Literal["all"], "all"),
        (Iterable[str] | dict[str, str], {"A": "1"}),
    ],
)
def test_a_union_is_read_as_it_would_be_with_lists(door, kind, value):
    assert door(beside_messages(kind), {"x": value}).x == value


def test_a_validator_does_not_use_up_a_clients_items():
    class Capped(Order, frozen=True):
        @pydantic.model_validator(mode="after")
        def check(self):
            assert sum(self.amounts) < 100
            return self

    assert by_http(Capped, b'{"amounts":[1,2]}').amounts == [1, 2]


def test_one_inside_a_field_of_any_type_can_be_sent_twice():
    log = pydantic.create_model("Log", messages=(list[dict[str, Any]], ...))
    messages = [{"content": [{"marks": [1]}]}]
    sent = log(messages=Job(messages=messages).messages)
    assert [as_an_event(log, sent).messages for _ in range(2)] == [messages] * 2


class OwnInit(Job):
    def __init__(self, **fields):
        super().__init__(**fields)


class OwnReader(Job):
    @classmethod
    def model_validate_json(cls, *args, **options):
        return super().model_validate_json(*args, **options)


@pytest.mark.parametrize("door", [*INSIDE, *CLIENTS])
@pytest.mark.parametrize("kind", [OwnInit, OwnReader])
def test_a_model_that_reads_itself_keeps_text_and_items(door, kind):
    messages = [{"content": "hi"}, {"content": [{"marks": [1, 2]}]}]
    assert door(kind, kind(messages=messages)).messages == messages


class User(pydantic.BaseModel):
    name: str


class Account(User):
    password: str


class Team(pydantic.BaseModel):
    users: Iterable[User]
    cards: Iterable[Annotated[str, pydantic.PlainSerializer(lambda card: card[-1:])]]


def test_items_are_written_by_their_annotation_each_time():
    sent = Team(users=[Account(name="ann", password="secret")], cards=["123"])
    public = {"users": [{"name": "ann"}], "cards": ["3"]}
    assert [as_an_event(Any, sent) for _ in range(2)] == [public] * 2
    arrived = by_http(Team, b'{"users":[{"name":"ann"}],"cards":["123"]}')
    for each in sent, arrived, copy.deepcopy(sent):
        assert each.model_dump(mode="json") == public


def test_a_frozen_model_keeps_its_hash():
    arrived = as_argument(Order, Order(amounts=[1, 2, 3]))
    assert arrived in {arrived}


def test_bytes_that_are_no_text_lose_no_items():
    kind = pydantic.create_model("Blobs", blobs=(Iterable[bytes], ...))
    blobs = [b"a", b"\xff", b"b"]
    assert as_argument(kind, kind(blobs=blobs)).blobs == blobs


def test_threads_can_write_one_model_at_once():
    order = as_argument(Order, Order(amounts=range(50_000)))
    with ThreadPoolExecutor(4) as pool:
        assert set(pool.map(Order.model_dump_json, [order] * 8)) == {order.model_dump_json()}


class Picture(TypedDict):
    url: str


class Shown(TypedDict):
    content: str | Iterable[Part | Picture]


@pytest.mark.parametrize("door", DOORS)
def test_a_union_member_that_gives_up_halfway_loses_no_items(door):
    kind = pydantic.create_model("Turn", message=(Said | Shown, ...))
    message = {"content": [{"marks": [1]}, {"url": "a"}, {"marks": [2]}]}
    arrived = door(kind, {"message": message})
    assert door(kind, arrived).model_dump(mode="json") == {"message": message}


def test_sending_a_model_does_not_disturb_a_loop_over_its_dump():
    order, seen = as_argument(Order, Order(amounts=[1, 2, 3])), []
    for _, amount in zip(range(9), order.model_dump()["amounts"], strict=False):
        seen.append(amount)
        assert as_argument(Order, order).amounts == [1, 2, 3]
    assert seen == [1, 2, 3]


def test_an_item_is_read_before_the_next_is_drawn():
    class Day(pydantic.BaseModel):
        orders: Iterable[Order]

    day = Day(orders=(Order(amounts=same) for _, same in groupby([5, 5, 7])))
    assert [order.amounts for order in as_argument(Day, day).orders] == [[5, 5], [7]]


@pytest.mark.parametrize("door", DOORS)
@pytest.mark.parametrize("kind", [Iterable[int], Iterable[int] | None])
@pytest.mark.parametrize(
    "keep", [lambda rows: (n for n in rows if n > 0), lambda rows: filter(None, rows)]
)
def test_the_items_of_a_validators_iterator_arrive(door, kind, keep):
    class Rows(pydantic.BaseModel):
        rows: kind
        _positive = pydantic.field_validator("rows")(keep)

    sent = Rows(rows=[0, 1, 2])
    for each in door(Rows, sent), door(Rows, sent), sent:
        assert list(each.rows) == [1, 2]


ONCE = pydantic.AfterValidator(lambda rows: (n for n in rows))
Column = TypeAliasType("Column", Annotated[Iterable[int], ONCE])


class Table(TypedDict):
    rows: Annotated[Iterable[int], ONCE]


class Sheet(NamedTuple):
    rows: Annotated[Iterable[int], ONCE]


@dataclass
class Page:
    rows: Annotated[Iterable[int], ONCE]


@pytest.mark.parametrize("door", DOORS)
@pytest.mark.parametrize(
    ("kind", "given", "rows"),
    [
        (Table, {"rows": [1, 2]}, lambda table: table["rows"]),
        (list[Table] | None, [{"rows": [1, 2]}], lambda tables: tables[0]["rows"]),
        (Sheet, [[1, 2]], lambda sheet: sheet.rows),
        (Page, {"rows": [1, 2]}, lambda page: page.rows),
        (Column, [1, 2], lambda column: column),
    ],
)
def test_so_do_those_of_one_inside_another_type(door, kind, given, rows):
    report = pydantic.create_model("Report", part=(kind, ...))
    sent = report(part=given)
    for each in door(report, sent), door(report, sent), sent:
        assert list(rows(each.part)) == [1, 2]


@pytest.mark.parametrize("door", CLIENTS)
@pytest.mark.parametrize("kind", [list[datetime], Sequence[datetime]])
@pytest.mark.parametrize("wrap", [ONCE, pydantic.AfterValidator(lambda rows: filter(None, rows))])
def test_a_client_sends_a_validators_iterator_in_a_field_that_is_no_iterable(door, kind, wrap):
    report = pydantic.create_model("Report", rows=(Annotated[kind, wrap], ...))
    sent = report(rows=[PARIS])
    for each in door(report, sent), door(report, sent), sent:
        assert structure([*each.rows]) == structure([PARIS])


@pytest.mark.parametrize("door", CLIENTS)
def test_a_client_refuses_one_that_would_change_again_or_that_it_could_not_list(door):
    doubled = pydantic.AfterValidator(lambda rows: (2 * n for n in rows))
    report = pydantic.create_model("Report", rows=(Annotated[list[int], doubled], ...))
    with pytest.raises(stoker.BadRequest, match="`rows` of a Report would come back with another"):
        door(report, sent := report(rows=[1, 2]))
    assert sent.rows == [2, 4]
    report = pydantic.create_model("Report", __base__=Team, rows=(Annotated[list[int], ONCE], ...))
    with pytest.raises(stoker.BadRequest, match="a generator, which can be read only once"):
        door(report, report(users=[], cards=[], rows=[1, 2]))


@pytest.mark.parametrize("door", [as_argument, as_an_event, *CLIENTS])
def test_a_validators_generator_that_has_been_read_is_refused(door):
    report = pydantic.create_model("Report", rows=(Column, ...))
    sent = report(rows=[1, 2])
    assert list(sent.rows) == [1, 2]
    with pytest.raises(stoker.BadRequest, match="has been read"):
        door(report, sent)


NO_BLANKS = pydantic.AfterValidator(lambda rows: filter(None, rows))


@pytest.mark.parametrize("door", [*INSIDE, as_an_event])
@pytest.mark.parametrize("kind", [list[datetime], Sequence[datetime]])
@pytest.mark.parametrize("wrap", [ONCE, NO_BLANKS])
@pytest.mark.parametrize("rows", [[PARIS], []])
def test_an_agent_sends_a_validators_iterator_twice_in_a_field_that_is_no_iterable(
    door, kind, wrap, rows
):
    report = pydantic.create_model("Report", rows=(Annotated[kind, wrap], ...))
    sent = report(rows=rows)
    for each in door(report, sent), door(report, sent), sent:
        assert structure([*each.rows]) == structure(rows)


def test_a_result_that_is_written_again_with_its_defaults_keeps_those_items():
    report = pydantic.create_model("Report", rows=(Annotated[list[int], NO_BLANKS], ...))
    codec = checked_codec(tuple[report, datetime])
    data = codec.encode_result((report(rows=[1, 2]), "2031-01-01T00:00:00"), "it", None, False)
    assert [*codec.decode(data, "it")[0].rows] == [1, 2]


@pytest.mark.parametrize("door", [as_argument, as_result, as_an_event])
def test_an_agent_may_send_one_that_it_could_not_list_only_once(door):
    report = pydantic.create_model("Report", __base__=Team, rows=(Annotated[list[int], ONCE], ...))
    sent = report(users=[], cards=[], rows=[1, 2])
    assert [*door(report, sent).rows] == [1, 2]
    with pytest.raises(stoker.BadRequest, match="an earlier use may have emptied it"):
        door(report, sent)


def in_turn(rows):
    for drawn, row in enumerate(cycle(rows)):
        assert drawn < 100_000, "it is being read to its end"
        yield row


@pytest.mark.parametrize("door", [as_argument, as_a_childs_argument, as_an_event, *CLIENTS])
def test_a_validators_endless_iterator_arrives(door):
    rows = Annotated[Iterable[int], pydantic.AfterValidator(in_turn)]
    arrived = door(pydantic.create_model("Rota", rows=(rows, ...)), {"rows": [1, 2, 3]})
    assert [*islice(arrived.rows, 30_000)] == [1, 2, 3] * 10_000


def test_a_long_one_keeps_every_item_and_is_not_sent_empty_once_it_has_been_read():
    many = pydantic.AfterValidator(lambda rows: iter(range(max(rows) + 1)))
    job = pydantic.create_model("Job", rows=(Annotated[Iterable[int], many], ...))
    assert [*as_argument(job, by_http(job, b'{"rows":[20000]}')).rows] == [*range(20_001)]
    arrived = by_http(job, b'{"rows":[20000]}')
    assert [*arrived.rows] == [*range(20_001)]
    with pytest.raises(stoker.BadRequest, match="has been read"):
        as_argument(job, arrived)


def test_one_that_is_no_longer_than_its_json_can_be_read_twice():
    job = pydantic.create_model("Job", rows=(Annotated[Iterable[int], NO_BLANKS], ...))
    arrived = by_send(job, {"rows": [1] * 20_000})
    assert [*arrived.rows] == [*arrived.rows] == [1] * 20_000


class Task(pydantic.BaseModel):
    rows: Annotated[list[int], NO_BLANKS] = []


class Running(Task):
    steps: Any


@dataclass
class Step:
    name: str = ""


@dataclass
class RunningStep(Step):
    steps: Any = None


@pytest.mark.parametrize(("base", "subclass"), [(Task, Running), (Step, RunningStep)])
@pytest.mark.parametrize("in_list", [False, True])
def test_an_event_leaves_alone_a_subclasss_iterator_that_it_does_not_write(base, subclass, in_list):
    kind = list[base | None] if in_list else base
    status = pydantic.create_model("Status", task=(kind, ...), note=(Any, None))
    task = subclass(steps=(steps := iter([1, 2])))
    as_an_event(Any, status(task=[task] if in_list else task))
    assert task.steps is steps
    assert list(steps) == [1, 2]


@pytest.mark.parametrize("rows", [[1, 2], []])
def test_the_iterator_of_a_subclass_that_it_does_write_is_sent_twice(rows):
    status = pydantic.create_model("Status", base=(Task, ...), own=(Running, ...))
    sent = status(base=Running(rows=rows, steps=None), own=Running(steps=iter([3])))
    for _ in range(2):
        assert as_an_event(Any, sent) == {"base": {"rows": rows}, "own": {"rows": [], "steps": [3]}}
