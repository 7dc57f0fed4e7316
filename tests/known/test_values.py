"""Values that still change on their way."""

import asyncio
import csv
import dataclasses
import itertools
import time
from collections.abc import Iterable
from datetime import date, datetime
from decimal import Decimal
from typing import Annotated, Any

import attrs
import pydantic
import pytest
from pydantic.alias_generators import to_camel

import stoker
from stoker.workflow.calls import Blocking
from stoker.workflow.encoding.clients import write_message
from stoker.workflow.replay import watchdog
from tests.sandbox.rig import failure, pids_in, sandboxes
from tests.sandbox.test_checking_results import app_in
from tests.workflow.doors import (
    answer,
    as_an_event,
    as_argument,
    by_http,
    by_send,
    read_by_a_client,
    received,
    tool_of,
)
from tests.workflow.driver import Driver
from tests.workflow.test_aliases import Issue
from tests.workflow.test_clients_records import PARIS, Approve, Reject
from tests.workflow.test_iterable_fields import Order, OwnReader
from tests.workflow.test_ordinary_values import counted
from tests.workflow.test_records_for_clients import REJECT, event, model, rooted


class Patch(pydantic.BaseModel):
    name: str = ""


@pytest.mark.xfail(strict=True, reason="text is also how a model or a client spells bytes in JSON")
@pytest.mark.parametrize("door", [as_argument, by_send])
def test_text_for_a_bytes_parameter_is_not_taken_for_base64(door):
    try:
        arrived = door(bytes, "password")
    except stoker.BadRequest:
        return
    assert arrived == b"password"


@pytest.mark.xfail(strict=True, reason="a client's JSON does not say whether it was a dict")
def test_a_clients_dict_stays_plain_in_a_union_with_a_model():
    assert by_send(Patch | dict[str, Any], {"name": "a"}) == {"name": "a"}


@pytest.mark.xfail(strict=True, reason="such a record is checked whole for each call, in one step")
def test_the_calls_that_take_a_future_into_a_validated_record_share_the_work_of_checking_it():
    doc, made = counted()
    tool = tool_of(pydantic.create_model("Query", doc=(doc, ...), number=(int, ...)), doc)

    async def main():
        source = tool()
        await asyncio.gather(*[tool({"doc": source, "number": n}) for n in range(50)])

    answer(Driver(main), 0, b"{}")
    assert len(made) < 10


@pytest.mark.xfail(strict=True, reason="the journal holds the message, and not its defaults")
def test_a_default_that_reads_a_changing_variable_is_the_same_in_a_replay():
    today = [date(2031, 1, 1)]

    class Note(pydantic.BaseModel):
        day: date = pydantic.Field(default_factory=lambda: today[0])

    live = received(Note, b"{}")
    today[0] = date(2031, 1, 2)
    assert received(Note, b"{}") == live


@pytest.mark.xfail(strict=True, raises=Blocking, reason="it is checked for each call, in one step")
def test_a_value_that_one_call_may_take_can_go_to_many(monkeypatch):
    tool, times = tool_of(list[datetime]), [PARIS] * 3_000

    async def main():
        await asyncio.gather(*[tool(times) for _ in range(200)])

    began_s = time.thread_time()
    as_argument(list[datetime], times)
    monkeypatch.setattr(watchdog, "BLOCKING_S_MAX", min(time.thread_time() - began_s, 0.1))
    assert len(Driver(main).out) == 200


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="its worker does not say when it ended"
)
async def test_a_shared_tools_timeout_ends_when_it_returns(tmp_path):
    async with sandboxes(app=app_in(tmp_path)) as rig:
        answer = rig.call("load_shared", {"gate": f"{tmp_path}/gate"}, timeout_s=50)
        await pids_in(tmp_path / "gate.checking")
        await asyncio.sleep(0.5)
        rig.time_out()
        (tmp_path / "gate").touch()
        said = failure(await answer).message
    assert "checking the result" in said


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="they share Pydantic's one iterator")
def test_sending_a_copy_of_a_model_leaves_the_originals_iterable_field():
    order = Order(amounts=[1])
    as_argument(Order, order.model_copy())
    assert list(order.amounts) == [1]


@pytest.mark.xfail(strict=True, raises=stoker.BadRequest, reason="Pydantic splits the text")
def test_a_model_that_reads_its_own_json_takes_text_for_text_or_an_iterable():
    sent = OwnReader(messages=[{"content": "hi"}])
    assert as_an_event(OwnReader, sent).messages == sent.messages


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Pydantic needs `next` to write it")
def test_next_takes_an_item_out_of_an_iterable_field():
    amounts = as_argument(Order, Order(amounts=[1, 2])).amounts
    assert (next(amounts), list(amounts)) == (1, [2])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no note names just that place")
@pytest.mark.parametrize(
    ("kind", "value", "part"),
    [
        (tuple[Approve | Reject, Reject | Approve], (REJECT, Approve(order=8)), lambda got: got[0]),
        (
            rooted(dict[str, Approve | Reject]),
            {"root": REJECT},
            lambda got: got.root["root"],
        ),
    ],
)
def test_an_event_is_not_read_as_another_member_in_a_tuple_or_under_root(kind, value, part):
    try:
        arrived = read_by_a_client(kind, event(Any, value))
    except stoker.BadRequest:
        return
    assert part(arrived) == REJECT


CONVERTED = pydantic.AfterValidator(lambda each: Approve(order=each.order))


@pytest.mark.xfail(strict=True, raises=stoker.BadRequest, reason="classes are only counted")
@pytest.mark.parametrize(
    ("kind", "value"),
    [
        (Annotated[Reject | Approve, CONVERTED], REJECT),
        (
            model("Two", a=dict[str, Reject | Approve], b=dict[str, dict]),
            {"a": {str(n): REJECT for n in range(2000)}, "b": {"x": REJECT}},
        ),
    ],
)
def test_an_event_that_no_union_mistakes_is_not_refused(kind, value):
    assert read_by_a_client(kind, event(Any, value))


@pytest.mark.xfail(strict=True, raises=Blocking, reason="its notes follow every path")
def test_a_graph_that_is_written_by_names_can_be_emitted(monkeypatch):
    class Task(pydantic.BaseModel):
        after: Annotated[list["Task"], pydantic.PlainSerializer(lambda tasks: len(tasks))]

    tasks = []
    for _ in range(30):
        tasks.append(Task(after=tasks[-2:]))

    async def main():
        await stoker.emit(tasks[-1])

    monkeypatch.setattr(watchdog, "BLOCKING_S_MAX", 0.1)
    assert len(Driver(main).out) == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each `iter` begins anew")
def test_an_iterable_field_can_be_read_in_batches():
    class Job(pydantic.BaseModel):
        rows: Iterable[int]

    job = as_argument(Job, Job(rows=[1, 2, 3]))
    assert [list(itertools.islice(job.rows, 2)) for _ in range(3)] == [[1, 2], [3], []]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it is replaced by a list")
@pytest.mark.parametrize(
    ("wrap", "use", "expected"),
    [
        (lambda rows: map(str.upper, rows), lambda rows: [next(rows), *rows], ["A", "B"]),
        (
            lambda rows: map(str.upper, rows),
            lambda rows: [list(itertools.islice(rows, 1)) for _ in range(3)],
            [["A"], ["B"], []],
        ),
        (csv.DictReader, lambda rows: getattr(rows, "fieldnames", None), ["a"]),
    ],
)
def test_the_iterator_that_a_validator_returns_arrives_as_it_is(wrap, use, expected):
    class Job(pydantic.BaseModel):
        rows: Annotated[Iterable[Any], pydantic.AfterValidator(lambda rows: wrap(rows))]

    assert use(as_argument(Job, {"rows": ["a", "b"]}).rows) == expected


NO_BLANKS = pydantic.AfterValidator(lambda rows: filter(None, rows))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing shows that it was used up")
def test_a_validators_iterator_is_not_sent_empty_after_the_app_has_read_it():
    job = model("Job", rows=Annotated[Iterable[int], NO_BLANKS])
    list((sent := job(rows=[1, 2])).rows)
    try:
        arrived = as_argument(job, sent)
    except stoker.BadRequest:
        return
    assert list(arrived.rows) == [1, 2]


@attrs.define
class Hidden:
    _tries: int = 0


class Excluded(pydantic.BaseModel):
    tries: int = pydantic.Field(0, exclude=True)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the event does not hold it")
@pytest.mark.parametrize("kind", [Hidden, Excluded])
def test_a_field_that_an_event_leaves_out_is_not_read_as_the_default(kind):
    try:
        arrived = as_an_event(kind, kind(tries=3))
    except stoker.BadRequest:
        return
    assert arrived == kind(tries=3)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="that is also how a Decimal is spelt")
@pytest.mark.parametrize(
    "arrive",
    [
        lambda kind: by_http(kind, b'{"value":"007"}'),
        lambda kind: as_an_event(kind, {"value": "007"}),
        lambda kind: as_an_event(kind, kind(value="007")),
    ],
)
def test_plain_json_keeps_its_text_for_a_decimal_or_text(arrive):
    assert arrive(model("Cell", value=Decimal | str)).value == "007"


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="it looks like a path that ends early"
)
def test_an_events_field_that_is_named_as_its_path_begins_is_not_read_as_the_default():
    try:
        arrived = as_an_event(Issue, Issue(assignee={"login": "ann"}))
    except stoker.BadRequest:
        return
    assert arrived.assignee == "ann"


@pydantic.dataclasses.dataclass(config=pydantic.ConfigDict(alias_generator=to_camel))
class Report:
    row_count: int = 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only its class knows its aliases")
def test_an_older_session_gets_a_pydantic_dataclass_by_its_names_whatever_reads_it():
    kind = dataclasses.make_dataclass("Summary", [("row_count", int, 0)])
    assert received(kind, write_message(Report(rowCount=5)), rules=2).row_count == 5


@pytest.mark.xfail(strict=True, raises=stoker.BadRequest, reason="it is read by its aliases")
@pytest.mark.parametrize("door", [read_by_a_client, received])
def test_a_pydantic_dataclass_is_read_as_older_sessions_and_clients_write_it(door):
    written = b'{"row_count":5}'
    sent = written if door is received else event(Any, {"row_count": 5})
    assert door(Report, sent).row_count == 5


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="it cannot be told from an endless one"
)
def test_a_validators_long_iterator_can_be_read_twice():
    many = pydantic.AfterValidator(lambda rows: iter(range(max(rows))))
    job = by_http(model("Job", rows=Annotated[Iterable[int], many]), b'{"rows":[20000]}')
    assert [sum(1 for _ in job.rows) for _ in range(2)] == [20_000, 20_000]


@pytest.mark.xfail(strict=True, raises=stoker.BadRequest, reason="only Pydantic knows its alias")
def test_a_client_can_send_a_models_plain_dataclass_that_declares_an_alias():
    @dataclasses.dataclass
    class Address:
        zip_code: Annotated[str, pydantic.Field(alias="zip")] = ""

    user = model("User", home=Address)
    assert by_send(user, user(home=Address("1"))).home == Address("1")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only Pydantic knows its alias")
def test_a_dict_with_the_name_of_such_a_field_does_not_give_it_its_default():
    field = "zip_code", Annotated[str, pydantic.Field(alias="zip")], ""
    user = model("User", home=dataclasses.make_dataclass("Address", [field]))
    try:
        arrived = by_send(user, {"home": {"zip_code": "1"}})
    except stoker.BadRequest:
        return
    assert arrived.home.zip_code == "1"
