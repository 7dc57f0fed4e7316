"""Fields whose key for writing is not their key for reading."""

from datetime import date, timedelta
from decimal import Decimal
from typing import Any

import msgspec
import pydantic
import pytest
from pydantic import AliasChoices, AliasGenerator, AliasPath, BaseModel, ConfigDict, Field
from pydantic.alias_generators import to_camel, to_pascal

import stoker
from stoker.workflow.encoding.clients import write_message
from stoker.workflow.encoding.codecs import checked_codec
from tests.workflow.doors import (
    CLIENTS,
    INSIDE,
    as_an_event,
    by_http,
    received,
    structure,
    tool_of,
)


def plan(config=None, **aliases):
    field = bool, Field(False, **aliases)
    return pydantic.create_model("Plan", __config__=config, dry_run=field, note=(str, ""))


def generated(**generators):
    return plan(ConfigDict(alias_generator=AliasGenerator(**generators)))


def as_a_reply(kind, value):
    return checked_codec(kind).read_reply(value.model_dump_json(by_alias=True).encode(), "it")[0]


def dry(kind):
    made = kind()
    made.dry_run = True
    return made


ONE_WAY = [
    plan(serialization_alias="dryRun"),
    plan(validation_alias="dryRun"),
    plan(validation_alias=AliasChoices("dryRun", "dry")),
    plan(validation_alias=AliasChoices(AliasPath("flags", 0), "dry")),
    plan(validation_alias="dry", serialization_alias="dryRun"),
    plan(ConfigDict(extra="ignore"), validation_alias="dryRun"),
    plan(ConfigDict(extra="ignore"), serialization_alias="dryRun"),
    plan(ConfigDict(validate_by_alias=False, validate_by_name=True), alias="dryRun"),
    generated(serialization_alias=to_camel),
    generated(validation_alias=to_camel),
    generated(validation_alias=to_camel, serialization_alias=to_pascal),
]
BY_PATH = plan(validation_alias=AliasPath("flags", "dry"))
BOTH_WAYS = [
    plan(alias="dryRun"),
    plan(validation_alias=AliasChoices("dryRun", "dry_run")),
    plan(ConfigDict(populate_by_name=True), validation_alias="dryRun"),
    plan(ConfigDict(alias_generator=to_camel)),
]
READERS = [as_an_event, as_a_reply]


@pytest.mark.parametrize("door", INSIDE + CLIENTS + READERS)
@pytest.mark.parametrize("kind", [*ONE_WAY, BY_PATH, *BOTH_WAYS])
def test_a_field_that_has_its_default_arrives(door, kind):
    assert door(kind, kind()).model_dump() == {"dry_run": False, "note": ""}


@pytest.mark.parametrize("door", INSIDE + CLIENTS)
@pytest.mark.parametrize("kind", ONE_WAY + BOTH_WAYS)
def test_a_field_that_was_given_arrives_where_its_class_is_known(door, kind):
    sent = [dry(kind), kind()]
    assert structure(door(list[kind], sent)) == structure(sent)


@pytest.mark.parametrize("door", INSIDE + CLIENTS)
def test_one_that_is_read_only_from_a_path_is_refused(door):
    with pytest.raises(stoker.BadRequest, match="dry_run"):
        door(BY_PATH, dry(BY_PATH))


@pytest.mark.parametrize("door", READERS)
@pytest.mark.parametrize(
    "kind", [*ONE_WAY, BY_PATH, plan(ConfigDict(extra="allow"), validation_alias="dryRun")]
)
def test_a_reader_of_plain_json_does_not_get_the_default_in_its_place(door, kind):
    with pytest.raises(stoker.BadRequest, match="`dry_run` of a Plan, which does not read it"):
        door(kind, dry(kind))


@pytest.mark.parametrize("door", READERS)
@pytest.mark.parametrize("kind", BOTH_WAYS)
def test_it_gets_a_field_that_is_read_as_it_is_written(door, kind):
    assert door(kind, dry(kind)).dry_run


@pytest.mark.parametrize("kind", ONE_WAY)
def test_plain_json_for_an_agent_may_say_only_the_default_under_such_a_key(kind):
    for door in by_http, received:
        assert not door(kind, kind().model_dump_json(by_alias=True).encode()).dry_run
        with pytest.raises(stoker.BadRequest, match="does not read it"):
            door(kind, dry(kind).model_dump_json(by_alias=True).encode())


def test_validators_do_not_hide_the_loss():
    class Checked(ONE_WAY[1]):
        @pydantic.model_validator(mode="before")
        @classmethod
        def look(cls, given):
            return given

    class Outer(BaseModel):
        inner: ONE_WAY[0]

        @pydantic.model_validator(mode="after")
        def look(self):
            return self

    for sent in dry(Checked), Outer(inner=dry(ONE_WAY[0])):
        with pytest.raises(stoker.BadRequest, match="does not read it"):
            as_an_event(type(sent), sent)


def test_a_field_that_is_given_in_another_way_leaves_its_own_key_unused():
    class Moved(ONE_WAY[1]):
        @pydantic.model_validator(mode="before")
        @classmethod
        def move(cls, given):
            return {"dryRun": given["dry_run"]}

    assert as_an_event(Moved, {"dry_run": True}).dry_run
    assert as_an_event(ONE_WAY[1], {"dry_run": "no", "dryRun": True}).dry_run
    assert as_an_event(BY_PATH, {"dry_run": "no", "flags": {"dry": True}}).dry_run
    assert not as_an_event(plan(ConfigDict(extra="ignore"), alias="dry"), {"dry_run": 1}).dry_run


class Issue(BaseModel):
    assignee: str = Field("nobody", validation_alias=AliasPath("assignee", "login"))
    label: str | None = Field(None, validation_alias=AliasPath("label", 0))


@pytest.mark.parametrize("door", [*INSIDE, *CLIENTS, as_an_event])
@pytest.mark.parametrize("sent", [{"assignee": None}, {"assignee": {"id": 1}}, {"label": []}])
def test_a_field_takes_its_default_if_its_path_ends_early(door, sent):
    assert door(Issue, sent).model_dump() == {"assignee": "nobody", "label": None}


@pytest.mark.parametrize("door", INSIDE + CLIENTS)
def test_a_model_with_a_field_that_is_named_as_its_path_begins_is_refused(door):
    with pytest.raises(stoker.BadRequest, match="assignee"):
        door(Issue, Issue(assignee={"login": "ann"}))


class Renamed(msgspec.Struct, rename="camel"):
    dry_run: bool = False


@pytest.mark.parametrize("door", [*INSIDE, *CLIENTS, as_an_event])
def test_a_renamed_struct_arrives(door):
    assert door(list[Renamed], [Renamed(True), Renamed()]) == [Renamed(True), Renamed()]


@pytest.mark.parametrize("kind", [Renamed, BOTH_WAYS[0]])
def test_an_event_that_has_a_field_by_its_name_is_not_read_as_the_default(kind):
    with pytest.raises(stoker.BadRequest, match="does not read it"):
        as_an_event(kind, {"dry_run": True})


@pydantic.dataclasses.dataclass
class Limits:
    size: int = Field(20, validation_alias="pageSize")


class Spelt(BaseModel):
    price: Decimal
    mark: bytes = Field(b"abc", serialization_alias="Mark")
    wait: timedelta = Field(timedelta(hours=1), validation_alias="Wait")
    rate: float = Field(0.1, validation_alias="Rate")
    limits: Limits = Field(Limits(), serialization_alias="Limits")


@pytest.mark.parametrize("door", [*INSIDE, *CLIENTS, as_an_event])
def test_defaults_of_other_types_arrive(door):
    assert door(Spelt, Spelt(price=1)) == Spelt(price=1)


def test_they_do_beside_a_number_for_a_decimal():
    assert by_http(Spelt, b'{"price":1.10,"rate":0.1}') == Spelt(price="1.10")


def test_a_pydantic_dataclass_is_not_read_as_its_default():
    with pytest.raises(stoker.BadRequest, match="does not read it"):
        as_an_event(Limits, Limits(pageSize=5))


@pytest.mark.parametrize("alias", ["serialization_alias", "validation_alias"])
def test_a_default_that_could_change_is_sent_under_the_key_that_is_read(alias):
    def this_era():
        return date(min(date.today().year, 2000), 1, 1)

    day = date, Field(default_factory=this_era, **{alias: "Day"})
    kind, read = pydantic.create_model("Note", day=day), "Day" if "valid" in alias else "day"
    for data in write_message(kind()), tool_of(kind).signature.encode((kind(),), {}):
        assert b'"%b":"2000-01-01"' % read.encode() in data
    for door in INSIDE + CLIENTS:
        assert door(kind, kind()) == kind()
    with pytest.raises(stoker.BadRequest, match="could not be replayed"):
        received(kind, kind().model_dump_json(by_alias=True).encode())


def test_an_event_is_not_read_as_a_default_that_exclude_if_would_have_written():
    class Retry(BaseModel):
        times: int | None = Field(5, exclude_if=lambda times: times is None)
        why: str | None = Field(None, exclude_if=lambda why: why is None)

    for sent in Retry(), Retry(times=5, why=None), Retry(times=1, why="busy"):
        assert structure(as_an_event(Retry, sent)) == structure(sent)
    assert as_an_event(Any, Retry(times=None)) == {}
    with pytest.raises(stoker.BadRequest, match="`times` of a Retry was left out"):
        as_an_event(Retry, Retry(times=None))
