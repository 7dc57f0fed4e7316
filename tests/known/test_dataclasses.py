"""Open bugs of values, most of them in dataclasses that Pydantic reads."""

import dataclasses
from datetime import timedelta
from typing import Annotated, Any

import pydantic
import pytest
from pydantic.alias_generators import to_camel
from typing_extensions import TypedDict

import stoker
from stoker.workflow.encoding.clients import write_message
from tests.workflow.doors import as_an_event, by_http, by_send, received
from tests.workflow.test_records_for_clients import model

CAMEL = pydantic.ConfigDict(alias_generator=to_camel, populate_by_name=True)


@pydantic.dataclasses.dataclass(config=CAMEL)
class Say:
    text: str


@pydantic.dataclasses.dataclass(config=CAMEL)
class Shout(Say):
    volume: int = 1


@pytest.mark.xfail(strict=True, raises=stoker.BadRequest, reason="it gets a new session's checks")
@pytest.mark.parametrize("rules", [1, 2])
def test_an_older_session_ignores_a_field_that_its_aliased_dataclass_lacks(rules):
    assert received(Say, write_message(Shout("hi")), rules=rules) == Say("hi")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the message is written anew")
def test_an_older_session_keeps_a_models_fields_unset_beside_an_aliased_dataclass():
    patch = pydantic.create_model("Patch", title=(str, ""), body=(str, ""))
    edit = dataclasses.make_dataclass("Edit", [("by", Say), ("patch", patch)])
    sent = write_message({"by": Say("hi"), "patch": {"title": "t"}})
    assert received(edit, sent, rules=2).patch.model_fields_set == {"title"}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the outer one is looked at")
@pytest.mark.parametrize("rules", [1, 2])
def test_an_older_session_gets_an_aliased_dataclass_inside_one_with_no_aliases(rules):
    @pydantic.dataclasses.dataclass(config=CAMEL)
    class Plan:
        dry_run: bool = False

    @pydantic.dataclasses.dataclass
    class Job:
        plan: Plan

    assert received(Job, write_message(Job(Plan(True))), rules=rules).plan.dry_run


@pytest.mark.xfail(strict=True, raises=stoker.BadRequest, reason="only generated aliases count")
def test_a_models_plain_dataclass_keeps_an_alias_that_it_inherits():
    @pydantic.dataclasses.dataclass(config=CAMEL)
    class Item:
        item_id: int = pydantic.Field(0, alias="id")

    @dataclasses.dataclass
    class Book(Item):
        pages: int = 0

    assert by_send(model("Order", book=Book), {"book": {"id": 3}}).book.item_id == 3


@pytest.mark.xfail(strict=True, raises=stoker.BadRequest, reason="a client writes it by Pydantic")
@pytest.mark.parametrize(
    ("kind", "period"),
    [
        (timedelta, timedelta(days=400)),
        (Annotated[timedelta, pydantic.PlainSerializer(lambda t: t.total_seconds())], timedelta(1)),
    ],
    ids=["over a year", "serializer"],
)
def test_an_older_session_gets_a_pydantic_dataclass_that_pydantic_spells_otherwise(kind, period):
    @pydantic.dataclasses.dataclass
    class Keep:
        period: kind

    assert received(Keep, write_message(Keep(period)), rules=2) == Keep(period)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a dict does not show its class")
def test_a_dataclass_under_a_typed_dicts_aliases_does_not_take_its_default():
    @dataclasses.dataclass
    class Address:
        zip_code: str = ""

    @pydantic.with_config(pydantic.ConfigDict(alias_generator=to_camel))
    class Body(TypedDict):
        home: Address

    try:
        arrived = by_http(model("Order", body=Body), b'{"body":{"home":{"zip_code":"1"}}}')
    except stoker.BadRequest:
        return
    assert arrived.body["home"] == Address("1")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="reading its notes uses it up")
def test_an_event_keeps_a_validators_iterator_in_a_field_of_any_type():
    rows = Annotated[Any, pydantic.AfterValidator(lambda rows: map(int, rows))]
    job = pydantic.create_model("Job", name=(str, ""), rows=(rows, ...))
    try:
        arrived = as_an_event(job, job(rows=[1, 2]))
    except stoker.BadRequest:
        return
    assert list(arrived.rows) == [1, 2]


@pydantic.dataclasses.dataclass(config=pydantic.ConfigDict(alias_generator=to_camel))
class File:
    data: bytes
    file_name: str = ""


@pytest.mark.xfail(strict=True, raises=stoker.BadRequest, reason="with bytes it counts as plain")
def test_a_client_can_send_a_models_pydantic_dataclass_with_bytes_and_aliases():
    upload = model("Upload", file=File)
    assert by_send(upload, upload(file=File(b"x", "a.txt"))).file.file_name == "a.txt"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="with bytes it counts as plain")
def test_a_dict_with_the_names_of_its_fields_does_not_give_them_their_defaults():
    try:
        arrived = by_send(model("Upload", file=File), {"file": {"data": "", "file_name": "a.txt"}})
    except stoker.BadRequest:
        return
    assert arrived.file.file_name == "a.txt"
