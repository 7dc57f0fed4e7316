"""An agent does not know the type that a client will read its events and its result as."""

from enum import Enum, IntEnum, StrEnum
from typing import Annotated, Any, Literal

import msgspec
import pydantic
import pytest
from pydantic import RootModel

import stoker
from stoker.errors import TooLarge
from stoker.workflow.encoding.checked import write_event
from tests.workflow.doors import (
    answer,
    as_an_event,
    by_open,
    by_send,
    going,
    read_by_a_client,
    tool_of,
)
from tests.workflow.driver import Driver
from tests.workflow.test_clients_records import Approve, Box, Colour, Escalate, Fraud, Fruit, Reject

REJECT = Reject(order=7)


def event(kind, value):
    async def main():
        await stoker.emit(value)

    return going(Driver(main)).out[0].args


def event_of_a_future(kind, value):
    tool = tool_of(gives=kind)

    async def main():
        await stoker.emit(tool())

    answer(d := Driver(main), 0, tool.signature.result.encode(value, "the result"))
    return going(d).out[1].args


def result(kind, value):
    async def main():
        return value

    main.__annotations__ = {"return": kind}
    return going(Driver(main)).run.ended.value


OUTPUTS = [event, event_of_a_future, result]


@pytest.mark.parametrize("output", OUTPUTS)
@pytest.mark.parametrize(
    ("written", "value", "read"),
    [
        (Reject, REJECT, Approve | Reject),
        (Reject | Approve, REJECT, Approve | Reject),
        (Fraud, Fraud(order=7), Approve | Reject),
        (list[Reject], [REJECT] * 3, list[Approve | Reject]),
        (dict[str, Reject], {"a": REJECT}, dict[str, Approve | Reject]),
        (Box[Reject], Box(REJECT), Box[Approve | Reject]),
    ],
)
def test_a_record_is_never_read_as_another_member_of_a_union(output, written, value, read):
    stored = output(written, value)
    with pytest.raises(stoker.BadRequest, match="since its JSON fits both"):
        read_by_a_client(read, stored)
    assert read_by_a_client(written, stored) == value


def test_a_dict_that_an_agent_returns_counts_as_its_annotated_class():
    with pytest.raises(stoker.BadRequest, match="since its JSON fits both"):
        read_by_a_client(Approve | Reject, result(Reject, {"order": 7}))


@pytest.mark.parametrize("output", OUTPUTS)
def test_a_client_may_read_a_record_as_any_type_that_does_not_mistake_it(output):
    stored = output(Reject, REJECT)
    assert read_by_a_client(Any, stored) == {"order": 7}
    assert read_by_a_client(Reject | str, stored) == REJECT
    assert read_by_a_client(Approve | Escalate, stored) == Approve(order=7)
    tagged = Escalate(order=7)
    assert read_by_a_client(Approve | Escalate, output(Escalate, tagged)) == tagged


def test_an_events_enum_may_be_read_as_text():
    stage = StrEnum("Stage", ["done"])
    progress = pydantic.create_model("Progress", stage=(str | stage, ...))
    assert as_an_event(progress, progress(stage=stage.done)).stage == "done"


def test_an_event_replays_after_its_class_is_renamed():
    kinds = [Approve]

    async def main():
        await stoker.emit(kinds[-1](order=7))

    live = Driver(main)
    live.answer(0, None)
    kinds.append(pydantic.create_model("Accept", __module__="renamed", order=(int, ...)))
    again = Driver(main, replaying=True)
    again.feed(live.journal[0], replaying=True)
    assert again.run.ended.value == b"null"


def model(name, base=None, **fields):
    return pydantic.create_model(name, __base__=base, **{k: (v, ...) for k, v in fields.items()})


Event = model("Event", kind=str)
Progress = model("Progress", Event, kind=Literal["progress"], stage=str)
Renamed = model("Renamed", kind=Literal["progress"], stage=str)
Newer = model("Progress", kind=Literal["progress2"], stage=str)
Older = model("Progress", kind=Literal["progress"], stage=Literal["plan"])
REVIEW = Progress(kind="progress", stage="review")


@pytest.mark.parametrize("output", OUTPUTS)
@pytest.mark.parametrize(
    ("read", "expected"),
    [
        (Renamed | Newer, Renamed),
        (Older | Event, Event),
        (Older | dict[str, Any], dict),
        (Renamed | Event, Renamed),
    ],
)
def test_a_clients_tags_choose_among_its_own_classes(output, read, expected):
    assert type(read_by_a_client(read, output(Progress, REVIEW))) is expected


@pytest.mark.parametrize(
    ("value", "read"),
    [
        (REVIEW, Renamed | Progress),
        (REVIEW, model("Loose", kind=str, stage=str) | Progress),
        (REJECT, Approve | model("Reject", order=int, reason=str)),
    ],
)
def test_a_member_that_no_tag_has_chosen_is_refused(value, read):
    with pytest.raises(stoker.BadRequest, match="would arrive as"):
        read_by_a_client(read, event(type(value), value))


@pytest.mark.parametrize("output", OUTPUTS)
def test_notes_do_not_repeat_a_long_key_for_each_record(output):
    kind = dict[str, dict[str, Reject]]
    stored = output(kind, {"x" * 2000: {str(n): REJECT for n in range(900)}})
    assert len(stored) < 20_000
    with pytest.raises(stoker.BadRequest, match="since its JSON fits both"):
        read_by_a_client(dict[str, dict[str, Approve | Reject]], stored)


def test_the_notes_of_classes_count_towards_an_events_size():
    text = "x" * ((16 << 20) - 30)
    assert write_event([text, {"order": 7}], "it")
    with pytest.raises(TooLarge):
        write_event([text, REJECT], "it")


def test_notes_of_classes_do_not_show_keys_that_a_serializer_hides():
    hide = pydantic.PlainSerializer(lambda by_key: [*by_key.values()])
    usage = model("Usage", by_key=Annotated[dict[str, Reject], hide])
    assert b"secret" not in write_event(usage(by_key={"secret": REJECT}), "it")


Size = StrEnum("Size", ["small"])
Level, Floor = IntEnum("Level", ["low"]), IntEnum("Floor", ["ground"])
Decision = RootModel[Reject]


def rooted(kind):
    """`RootModel[kind]` would be the class made for an equal union, whatever its order."""
    return model("Root", RootModel, root=kind)


def by_pydantic(kind):
    """msgspec refuses a union of enums."""
    return Annotated[kind, pydantic.Field()]


@pytest.mark.parametrize("output", OUTPUTS)
@pytest.mark.parametrize(
    ("written", "value", "read"),
    [
        (Fruit, Fruit.ORANGE, Colour | Fruit),
        (Floor, Floor.ground, Level | Floor),
        (list[Fruit | None], [None, Fruit.ORANGE], list[Colour | Fruit | None]),
        (tuple[int, Fruit], (1, Fruit.ORANGE), list[int | Colour | Fruit]),
        (Box[Fruit], Box(Fruit.ORANGE), Box[Colour | Fruit]),
        (dict[Fruit, int], {Fruit.ORANGE: 1}, dict[Colour | Fruit, int]),
        (dict[Floor, int], {Floor.ground: 1}, dict[Level | Floor, int]),
        (Fruit, Fruit.ORANGE, rooted(Colour | Fruit)),
        (Reject, REJECT, rooted(Approve | Reject)),
        (Reject, REJECT, rooted(rooted(Approve | Reject))),
        (Reject, REJECT, RootModel[Approve] | Decision),
        (Reject, REJECT, Approve | Decision),
        (list[Reject], [REJECT], rooted(list[Approve] | list[Reject])),
        (list[Reject], [REJECT], list[rooted(Approve | Reject)]),
        (Decision, Decision(REJECT), Approve | Reject),
        (list[Decision], [Decision(REJECT)], list[Approve | Reject]),
        (list[Decision], [Decision(REJECT)], rooted(list[Approve | Reject])),
        (RootModel[list[Reject]], RootModel[list[Reject]]([REJECT]), list[Approve | Reject]),
    ],
)
def test_nor_is_an_enum_or_what_one_side_has_in_a_root_model(output, written, value, read):
    stored = output(written, value)
    with pytest.raises(stoker.BadRequest, match="since its JSON fits both"):
        read_by_a_client(by_pydantic(read), stored)
    assert read_by_a_client(written, stored) == value


@pytest.mark.parametrize("door", [by_open, by_send])
def test_a_clients_value_is_not_read_as_another_member_in_a_root_model(door):
    for kind, value in (rooted(Approve | Reject), REJECT), (Approve | Reject, Decision(REJECT)):
        with pytest.raises(stoker.BadRequest, match="since its JSON fits both"):
            door(kind, value)
    assert door(rooted(Reject | Approve), REJECT).root == REJECT


@pytest.mark.parametrize("door", [by_open, by_send])
def test_a_clients_key_does_not_arrive_as_another_enum(door):
    with pytest.raises(stoker.BadRequest, match="since its JSON fits both"):
        door(by_pydantic(dict[Colour | Fruit, int]), {Fruit.ORANGE: 1})
    sent = {Fruit.ORANGE: Size.small}
    assert door(by_pydantic(dict[Fruit | Colour, Size]), sent) == sent


OlderFruit = Enum("Fruit", {"APPLE": "apple"})
Tree = model("Tree", root=Any)


@pytest.mark.parametrize(
    ("value", "read", "expected"),
    [
        (Fruit.ORANGE, Fruit | Colour, Fruit.ORANGE),
        (Fruit.ORANGE, Colour, Colour.ORANGE),
        (Fruit.ORANGE, Colour | Size, Colour.ORANGE),
        (Fruit.ORANGE, OlderFruit | Colour, Colour.ORANGE),
        ([Fruit.ORANGE, Size.small, 1], list[Size | Fruit | int], [Fruit.ORANGE, Size.small, 1]),
        ([Fruit.ORANGE, REJECT], list[str | Fruit | Reject], ["orange", REJECT]),
        ({Fruit.ORANGE: Size.small}, dict[str | Fruit, Size | Fruit], {"orange": Size.small}),
        (REJECT, (root := rooted(Reject | Approve)), root(REJECT)),
        (Decision(REJECT), Reject | Approve, REJECT),
        (Decision(REJECT), Decision | Escalate, Decision(REJECT)),
        (Tree(root=REJECT), Tree | Reject, Tree(root={"order": 7})),
    ],
)
def test_enums_and_root_models_that_no_union_mistakes_are_read(value, read, expected):
    assert read_by_a_client(by_pydantic(read), event(Any, value)) == expected


@pytest.mark.parametrize("alias", ["votes", "Votes"])
def test_members_in_a_dict_beside_a_serializer_are_not_swapped(alias):
    class Report(pydantic.BaseModel):
        title: Annotated[str, pydantic.PlainSerializer(str.upper)]
        votes: dict[str, Approve | Reject] = pydantic.Field(alias=alias)

    def read_as(**votes):
        field = model("Votes", **votes), pydantic.Field(alias=alias)
        return read_by_a_client(list[pydantic.create_model("Report", votes=field)], stored)

    votes = {"ann": REJECT, "bob": Approve(order=8)}
    stored = event(Any, [Report(title="a", **{alias: votes})])
    with pytest.raises(stoker.BadRequest, match="since its JSON fits both"):
        read_as(ann=Approve | Reject, bob=Reject | Approve)
    assert dict(read_as(ann=Reject | Approve, bob=Approve | Reject)[0].votes) == votes


def test_notes_name_only_those_keys_that_a_serializer_keeps():
    keep = pydantic.PlainSerializer(lambda by_key: {"public": by_key["public"]})
    usage = model("Usage", by_key=Annotated[dict[str, Any], keep])
    by_key = {"secret": {"secret": REJECT, "size": Size.small}, "public": REJECT}
    assert b"secret" not in write_event(usage(by_key=by_key), "it")


class Vote(pydantic.BaseModel):
    choice: Reject = pydantic.Field(alias="vote")


class Ballot(msgspec.Struct, rename={"choice": "vote"}):
    choice: Reject


@pytest.mark.parametrize("door", [as_an_event, by_open, by_send])
@pytest.mark.parametrize("value", [Vote(vote=REJECT), Ballot(REJECT)])
@pytest.mark.parametrize("name", ["vote", "choice", "answer"])
def test_a_member_is_known_by_its_key_whatever_each_side_calls_the_field(door, value, name):
    def reader(union):
        return pydantic.create_model("Reader", **{name: (union, pydantic.Field(alias="vote"))})

    with pytest.raises(stoker.BadRequest, match="since its JSON fits both"):
        door(reader(Approve | Reject), value)
    assert getattr(door(reader(Reject | Approve), value), name) == REJECT
