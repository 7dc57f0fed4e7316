"""The rules of docs/values.md, each as a table of what it refuses and one of what it allows."""

import dataclasses
import itertools
import os
import uuid
from collections import deque
from collections.abc import Generator, Iterable, Iterator
from datetime import date, datetime
from decimal import Decimal
from enum import Enum
from functools import partial
from pathlib import Path
from typing import Annotated, Any, Literal
from zoneinfo import ZoneInfo

import attrs
import msgspec
import pydantic
import pytest
from pydantic import AfterValidator, AliasChoices, AliasPath, BaseModel, Field, RootModel
from pydantic.alias_generators import to_camel
from typing_extensions import TypedDict

import stoker
from stoker.client import AsyncClient
from stoker.workflow.calls import Parked
from stoker.workflow.encoding.checked import write_event
from stoker.workflow.encoding.clients import read_output, write_message
from stoker.workflow.encoding.signatures import Signature
from stoker.workflow.rules import following
from tests.workflow.doors import (
    BETWEEN,
    CLIENTS,
    INSIDE,
    answer,
    as_a_sessions_result,
    as_an_event,
    as_argument,
    as_result,
    by_http,
    by_send,
    opened,
    read_by_a_client,
    received,
    replied,
    structure,
    tool_of,
)
from tests.workflow.driver import Driver
from tests.workflow.driver import model as pool

CAMEL = pydantic.ConfigDict(alias_generator=to_camel)
EVERY_DOOR = [*INSIDE, *CLIENTS, as_an_event]
JSON_DOORS = [by_http, received, replied]
PARIS = datetime(2031, 3, 29, 9, tzinfo=ZoneInfo("Europe/Paris"))


def model(name, config=None, /, **fields):
    fields = {k: v if type(v) is tuple else (v, ...) for k, v in fields.items()}
    return pydantic.create_model(name, __config__=config, **fields)


def refused(words):
    return pytest.raises(stoker.BadRequest, match=words)


def table(rows):
    return pytest.mark.parametrize("row", rows.values(), ids=rows)


# Annotations come from a closed list.


def plan(config=None, **aliases):
    return model("Plan", config, dry_run=(bool, Field(False, **aliases)))


def address(kind=str, default=""):
    return dataclasses.make_dataclass("Address", [("zip_code", kind, default)])


@pydantic.dataclasses.dataclass(config=CAMEL)
class Report:
    row_count: int = 0


@dataclasses.dataclass
class LongReport(Report):
    pages: int = 0


@pydantic.with_config(CAMEL)
class Body(TypedDict):
    zip_code: str


ONE_ALIAS, A_MODEL, A_LIST = "`dry_run` of Plan.*one `alias`", "a Pydantic model", "annotate a list"
UNUSABLE = {
    "an Iterable": (Iterable[int], A_LIST),
    "an Iterator": (dict[str, Iterator[int]], A_LIST),
    "a Generator": (model("Job", rows=Generator[int, None, None]), A_LIST),
    "text or an Iterable": (model("Say", content=str | Iterable[str]) | None, A_LIST),
    "an alias for writing": (plan(serialization_alias="dryRun"), ONE_ALIAS),
    "an alias for reading": (list[plan(validation_alias="dryRun")], ONE_ALIAS),
    "a path": (plan(validation_alias=AliasPath("dry_run", "on")), ONE_ALIAS),
    "a path to choose": (plan(validation_alias=AliasChoices("dry_run", AliasPath("a"))), ONE_ALIAS),
    "a Pydantic dataclass's aliases": (Report, f"Report.*{A_MODEL}"),
    "inherited aliases": (model("Job", report=LongReport), f"LongReport.*{A_MODEL}"),
    "a dataclass's alias": (address(Annotated[str, Field(alias="zip")]), f"Address.*{A_MODEL}"),
    "an alias as a default": (model("User", home=address(str, Field("", alias="zip"))), A_MODEL),
    "aliases handed down": (model("User", CAMEL, homes=list[address()]), "User reach Address"),
    "a TypedDict's aliases": (model("Order", body=Body), f"Body.*{A_MODEL}"),
}


@table(UNUSABLE)
@pytest.mark.parametrize("place", ["value", "return"])
@pytest.mark.parametrize("role", ["agent", "tool"])
def test_an_app_with_an_unusable_annotation_does_not_load(row, place, role):
    async def look(value): ...

    look.__annotations__ = {place: row[0]}
    getattr(old := stoker.App("shop"), role)(look)
    with pytest.raises(stoker.ConfigError, match=f"look.*`{place}`.*{row[1]}"):
        stoker.App("shop", "2", previous=[old]).check()


@table(UNUSABLE)
@pytest.mark.parametrize("door", [received, replied, read_by_a_client])
def test_nor_can_anything_be_read_as_one(row, door):
    with refused(row[1]):
        door(row[0], b"{}")


@pytest.mark.parametrize("value", [Report(), [{"a": plan(serialization_alias="dry")()}]])
def test_nor_does_a_client_send_a_value_of_such_a_class(value):
    with refused("cannot be sent"):
        write_message(value)


async def test_a_client_checks_its_type_before_it_waits():
    async with AsyncClient("http://127.0.0.1:1") as client:
        session = client.session("s")
        for read in session.result, session.next_event, lambda kind: anext(session.events(kind)):
            with refused(A_LIST):
                await read(Iterable[int])


class Renamed(msgspec.Struct, rename="camel"):
    dry_run: bool = False


@pytest.mark.parametrize("door", EVERY_DOOR)
@pytest.mark.parametrize(
    "kind",
    [
        plan(alias="dryRun"),
        plan(CAMEL),
        plan(validation_alias=AliasChoices("dryRun", "dry_run")),
        plan({"populate_by_name": True}, validation_alias="dryRun"),
        Renamed,
    ],
)
def test_an_alias_that_is_both_written_and_read_travels(door, kind):
    (dry := kind()).dry_run = True
    assert structure(door(list[kind], [dry, kind()])) == structure([dry, kind()])


@pytest.mark.parametrize("door", EVERY_DOOR)
@pytest.mark.parametrize("kind", [plan(CAMEL), Renamed])
def test_a_fields_name_in_place_of_its_alias_does_not_give_the_default(door, kind):
    with refused("`dry_run` of a .* only by its alias"):
        door(kind, {"dry_run": True})


@attrs.define
class Hidden:
    _tries: int = 0


@pytest.mark.parametrize("door", [as_an_event, as_a_sessions_result])
@pytest.mark.parametrize(
    "kind",
    [
        Hidden,
        model("Job", tries=(int, Field(0, exclude=True))),
        model("Job", tries=(int, Field(0, exclude_if=lambda tries: tries < 5))),
    ],
)
def test_a_client_cannot_read_a_type_with_a_field_that_is_not_written(door, kind):
    assert as_argument(kind, kind()) == kind()
    with refused("tries` of .* is left out of the JSON"):
        door(kind, kind())


# A value arrives exactly, or is refused where it is sent.

Bag = model("Bag", rows=Any)
Lazy = model("Lazy", rows=Annotated[list[int], AfterValidator(lambda rows: filter(None, rows))])
Endless = model("Endless", rows=Annotated[Any, AfterValidator(itertools.cycle)], name=(str, ""))


@pytest.mark.parametrize("door", EVERY_DOOR)
@table(
    {
        "in a field": lambda: (Bag, Bag(rows={"a": [iter([1])]})),
        "endless": lambda: (Bag, Bag(rows=itertools.count())),
        "made by a validator": lambda: (Lazy, Lazy(rows=[1])),
        "made on arrival": lambda: (Lazy, {"rows": [1]}),
        "made endless on arrival": lambda: (Endless, {"rows": [1]}),
    }
)
def test_an_iterator_is_no_value(door, row):
    with refused("can be read only once: make it a list"):
        door(*row())


def test_a_refused_iterator_keeps_its_items():
    sent = model("Order", amounts=Iterable[int])(amounts=[1, 2])
    with refused("only once"):
        write_event(sent.model_copy(), "it")
    assert list(sent.amounts) == [1, 2]


Upload = dataclasses.make_dataclass("Upload", [("head", bytes), ("body", bytes)])
Image = model("Image", data=bytes)


@pytest.mark.parametrize("door", INSIDE + CLIENTS)
@table(
    {
        "alone": (bytes, "password"),
        "optional": (bytes | None, ""),
        "beside bytes": (list[bytes], [b"", "password"]),
        "as a key": (dict[bytes, int], {"password": 1}),
        "in a dict": (Upload, {"head": b"a", "body": "password"}),
        "in a record": (Upload, Upload(b"a", "password")),
    }
)
def test_pythons_text_is_not_read_as_base64(door, row):
    with refused("encode it to bytes"):
        door(*row)


@pytest.mark.parametrize("door", INSIDE + CLIENTS)
def test_a_models_bytes_are_never_spelt_twice(door):
    assert door(Image, {"data": "password"}).data == b"password"
    assert door(dict[bytes, int], {b"key": 1}) == {b"key": 1}
    if door in CLIENTS:
        with refused("send the model itself"):
            door(Image, {"data": b"password"})
    else:
        assert door(Image, {"data": b"password"}).data == b"password"


@pytest.mark.parametrize("door", [*JSON_DOORS, lambda kind, json: by_send(kind, msgspec.Raw(json))])
def test_plain_json_spells_bytes_as_base64(door):
    assert door(list[bytes], b'["aGk="]') == [b"hi"]


@pytest.mark.parametrize("write", [len, lambda tasks: [{"name": each.name} for each in tasks]])
def test_an_events_notes_do_not_follow_every_path_of_a_graph(write):
    class Task(BaseModel):
        name: str = ""
        after: Annotated[list["Task"], pydantic.PlainSerializer(lambda tasks: write(tasks))]

    tasks = []
    for _ in range(22):
        tasks.append(Task(after=tasks[-2:]))
    assert write_event(tasks[-1], "it").count(b"unset") < 2 * len(tasks)


def test_a_part_that_an_event_holds_twice_has_its_notes_twice():
    slot = model("Slot", at=datetime, note=(str, ""))
    week = model("Week", CAMEL, all_slots=dict[int, list[slot]])
    sent = week(allSlots=dict.fromkeys([1, 0], [slot(at=PARIS)] * 2))
    assert structure(as_an_event(list[week], [sent, sent])) == structure([sent, sent])


# Plain JSON needs clear unions.

Approve, Reject = model("Approve", order=int), model("Reject", order=int, why=(str, ""))
Yes = model("Yes", kind=(Literal["yes"], "yes"), order=int)
No = model("No", kind=(Literal["no"], "no"), order=int)
Cat, Dog = model("Cat", {"extra": "allow"}, lives=int), model("Dog", tricks=int)
Colour, Fruit = Enum("Colour", {"ORANGE": "orange"}), Enum("Fruit", {"ORANGE": "orange", "A": "a"})
Size = Enum("Size", {"SMALL": "small"})
Start, Stop = (msgspec.defstruct(name, [], tag=True) for name in ("Start", "Stop"))


def cell(kind):
    return model("Cell", value=kind)


UNCLEAR = {
    "a Decimal or text": (Decimal | str, "007"),
    "a path or text": (Path | str, "a//b"),
    "bytes or text": (str | bytes, b"hello"),
    "a model or a dict": (Reject | dict[str, Any], {"note": 7}),
    "records with no tags": (Approve | Reject, Reject(order=7, why="late")),
    "one record with a tag": (Approve | Yes, Yes(order=7)),
    "their lists": (list[Approve] | list[Reject], [Reject(order=7, why="late")]),
    "under a root": (RootModel[Approve] | Reject, Reject(order=7, why="late")),
    "enums that share a value": (Colour | Fruit, Fruit.A),
    "keys of two kinds": (dict[str, int] | dict[int, int], {"a": 1}),
    "a list or a set": (list[int] | set[int], [1]),
}


@table(UNCLEAR)
@pytest.mark.parametrize("door", BETWEEN)
def test_an_unclear_union_carries_exact_values_between_agents_and_tools(row, door):
    kind = cell(row[0])
    assert structure(door(kind, kind(value=row[1])).value) == structure(row[1])


@table(UNCLEAR)
@pytest.mark.parametrize("door", [*CLIENTS, *JSON_DOORS, as_an_event, as_a_sessions_result])
def test_it_is_refused_for_a_clients_input_a_reply_an_event_and_a_result(row, door):
    kind = cell(row[0])
    with refused("cannot tell `.*` from `.*`.*`Literal` tag"):
        door(kind, b"{}" if door in JSON_DOORS else kind(value=row[1]))


@pytest.mark.parametrize("door", BETWEEN)
def test_plain_data_may_stay_as_it_is_in_one_but_takes_no_other_type(door):
    assert door(Reject | dict[str, Any], {"order": 7}) == {"order": 7}
    with refused("`Approve`.*`Reject`|`Reject`.*`Approve`"):
        door(list[Approve | Reject], [{"order": 7}])
    with refused("cannot tell `Path` from `Decimal`"):
        door(cell(Path | Decimal), {"value": "007"})
    beside = model("Bill", total=Decimal | str, due=date)
    assert door(beside, {"total": "none", "due": date.min.isoformat()}).due == date.min


@pytest.mark.parametrize("door", EVERY_DOOR)
@table(
    {
        "kinds of JSON": (
            Path | int | list[date] | Approve | None,
            [Path("7"), 7, [date.min], None],
        ),
        "plain data": (float | int | list[int] | list[str] | Literal["a"] | str, [1, 1.0, ["1"]]),
        "tags": (Yes | No, [Yes(order=7), No(order=7)]),
        "lists with tags": (list[Yes] | list[No], [[No(order=7)], []]),
        "required fields": (Cat | Dog, [Cat(lives=9), Dog(tricks=1)]),
        "other values": (Colour | Size | Literal["auto"], [Size.SMALL, "auto"]),
    }
)
def test_a_clear_union_goes_everywhere(door, row):
    kind = cell(row[0])
    sent = [kind(value=each) for each in row[1]]
    assert structure(door(list[kind], sent)) == structure(sent)
    assert door(Start | Stop, Stop()) == Stop()


@pytest.mark.parametrize("door", [*JSON_DOORS, read_by_a_client])
def test_plain_json_must_say_which_record_of_a_clear_union_it_is(door):
    assert door(Yes | No, b'{"kind":"no","order":7}') == No(kind="no", order=7)
    assert door(tuple[Yes, Yes | Dog], b'[{"order":7},{"order":7}]')[1].kind == "yes"
    for kind, json in (Yes | No, b'{"order":7}'), (Cat | Dog, b'{"lives":9,"tricks":1}'):
        with refused("fits both .* give it a tag"):
            door(kind, json)


# Only a constant default may be left out.


def a_model(factory):
    return model("Note", day=(Any, Field(default_factory=factory)))


def a_dataclass(factory):
    field = dataclasses.field(default_factory=factory)
    return dataclasses.make_dataclass("Note", [("day", Any, field)])


def a_struct(factory):
    return msgspec.defstruct("Note", [("day", Any, msgspec.field(default_factory=factory))])


def an_attrs_class(factory):
    return attrs.make_class("Note", {"day": attrs.field(factory=factory)})


RECORDS, REGIONS = [a_model, a_dataclass, a_struct, an_attrs_class], ["west"]


@pytest.mark.parametrize("make", RECORDS)
@pytest.mark.parametrize(
    "factory",
    [
        date.today,
        uuid.uuid4,
        os.getpid,
        lambda: REGIONS[-1],
        lambda regions=REGIONS: regions[-1],
        (lambda regions: lambda: regions[-1])(REGIONS),
        lambda: [REGIONS[n] for n in (0,)],
        partial(len, REGIONS),
        a_model(date.today),
    ],
)
def test_a_default_that_code_makes_may_not_be_left_out(make, factory):
    kind = list[make(factory)]
    for door in JSON_DOORS:
        with refused("`day` of a Note"):
            door(kind, b'[{"day":1},{}]')
        assert door(kind, b'[{"day":1}]')[0].day == 1
    with refused("`day` of a Note"):
        Signature("child", tool_of(kind).function, agent=True).encode(([{}],), {})


@pytest.mark.parametrize("make", RECORDS)
@pytest.mark.parametrize(
    "factory", [list, deque, dict[str, int], lambda: {"a": [1]}, a_model(list)]
)
def test_a_constant_one_may(make, factory):
    assert received(make(factory), b"{}").day == factory()


def test_a_default_that_its_sender_or_a_tool_fills_in_travels():
    note = model("Note", id=(uuid.UUID, Field(default_factory=uuid.uuid4)))
    assert by_send(note, sent := note()) == sent
    assert as_result(note, {}).id != as_argument(note, {}).id


# Sessions that began before these rules.


@table(
    {
        "an annotation": lambda: stoker.receive(Report),
        "an unclear message": lambda: stoker.receive(Approve | Reject),
        "an unclear reply": lambda: pool.ask("?", returns=cell(Decimal | str)),
        "text for bytes": lambda: tool_of(bytes)("password"),
        "a dict for a union": lambda: tool_of(Approve | Reject)({"order": 7}),
        "an iterator": lambda: stoker.emit(Bag(rows=iter([1]))),
        "a default": lambda: stoker.receive(a_model(lambda: REGIONS[-1])),
    }
)
def test_an_older_session_parks_and_its_code_cannot_catch_the_refusal(row):
    async def main():
        try:
            await row()
        except Exception:
            return "caught"

    with pytest.raises(Parked, match="this release refuses"):
        answer(Driver(main, rules=3), 0, b"{}")


def test_so_does_its_tool_ask_to():
    with following(3), pytest.raises(Parked, match="only once"):
        tool_of(gives=Bag).signature.result.encode(Bag(rows=iter([1])), "it")


def test_the_notes_in_which_format_3_counted_classes_are_passed_over():
    notes, json = (
        b'[{"unset":["kind"]},{"kinds":["shop:No"],"count":1}]',
        b'{"kind":"no","order":7}',
    )
    message = b'{"$stoker":%b,"value":%b}' % (notes, json)
    for arrived in (
        received(Yes | No, message, rules=3),
        opened(Yes | No, b'{"value":%b}' % message),
        read_output(Yes | No, json, "it", notes),
    ):
        assert structure(arrived) == structure(No(order=7))


def test_nothing_that_is_written_names_a_class():
    renamed = pydantic.create_model("Accept", __module__="elsewhere", order=(int, ...))
    for write in write_message, write_event:
        assert write([Approve(order=7)], "it") == write([renamed(order=7)], "it")
