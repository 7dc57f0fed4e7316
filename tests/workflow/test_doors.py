"""Values that once changed on their way, through each door."""

import asyncio
import enum
import math
import subprocess
import sys
import threading
import uuid
from collections import Counter, OrderedDict, defaultdict, deque
from dataclasses import dataclass, field
from datetime import date, datetime, time, timedelta, timezone, tzinfo
from decimal import Decimal
from functools import cached_property
from pathlib import Path
from typing import Annotated, Any, Generic, Literal, NotRequired, TypedDict, TypeVar
from zoneinfo import ZoneInfo

import attrs
import jsonschema
import msgspec
import pydantic
import pytest
from pydantic import BaseModel, Field, PositiveInt

import stoker
from stoker.protocol.outcomes import Timing
from stoker.workflow.encoding.clients import read_output, write_message
from stoker.workflow.encoding.codecs import codec_for, to_json
from tests.workflow.doors import (
    CLIENTS,
    INSIDE,
    answer,
    as_an_event,
    as_argument,
    as_result,
    by_http,
    by_send,
    emitted,
    going,
    received,
    structure,
    tool_of,
)
from tests.workflow.driver import Driver, echo, model

T = TypeVar("T")
PARIS = ZoneInfo("Europe/Paris")
Mode = enum.StrEnum("Mode", {"FAST": "fast"})


class Patch(BaseModel):
    name: str | None = None
    active: bool = True
    id: uuid.UUID = Field(default_factory=uuid.uuid4)


class Tag(BaseModel, frozen=True):
    name: str
    colour: str = "grey"


class Doc(BaseModel):
    tags: set[Tag] = set()
    patches: dict[int, Patch] = {}
    body: bytes = b""
    ranks: dict[str, int] = {}
    due: datetime | None = None


class Options(BaseModel):
    limit: int = 10


class Order(BaseModel):
    discount: Decimal = Field(Decimal(0), exclude=True)
    tip: float = Field(0, exclude=True)
    _cursor: int = 0


class Bill(BaseModel):
    due: date = Field(date.min, alias="dueDate")


class Cached(BaseModel):
    text: str
    _lock: Any = pydantic.PrivateAttr(default_factory=threading.Lock)

    @cached_property
    def words(self):
        return self.text.split()


class Lax(BaseModel, use_enum_values=True):
    kind: Literal["lax"] = "lax"
    count: int = None
    name: str = Field("", min_length=1)
    mode: Mode = Mode.FAST


class Page(BaseModel, Generic[T]):
    item: T

    @pydantic.computed_field
    def size(self) -> int:
        return 1


class Node(BaseModel):
    children: list["Node"] = []
    parent: "Node | None" = Field(None, exclude=True)

    @pydantic.model_validator(mode="after")
    def link(self):
        for child in self.children:
            child.parent = self
        return self


class Loose(BaseModel, extra="allow"):
    pass


class Hook(BaseModel, extra="ignore"):
    action: str


class Money(BaseModel):
    amount: Decimal
    ratio: float = 0.0
    others: list[Decimal] = []


@dataclass
class Step:
    name: str = ""


@dataclass
class Shell(Step):
    command: str = ""


@dataclass
class Job:
    item: Any = field(compare=False)


@dataclass
class Box(Generic[T]):
    item: T


@dataclass
class Price:
    cents: int

    def __post_init__(self):
        self.cents *= 100


@dataclass
class Tree:
    size: PositiveInt
    children: list["Tree"] = field(default_factory=list)


@attrs.define
class Reading:
    value: float | None


@pydantic.dataclasses.dataclass
class Refund:
    amount: int = Field(gt=0)
    notes: list[str] = Field(default_factory=list)


class Row(TypedDict):
    id: PositiveInt
    note: NotRequired[str]


class Cell(msgspec.Struct, rename="upper", tag=True):
    size: PositiveInt


class Summer(tzinfo):
    def utcoffset(self, when):
        return when and timedelta(hours=1 + (4 <= when.month <= 10))


def having(value, **attributes):
    for name, each in attributes.items():
        setattr(value, name, each)
    return value


def ranked():
    best = OrderedDict(a=1, b=2, c=3)
    best.move_to_end("c", last=False)
    return best


CARRIED = {
    "an alias": (Bill, Bill(dueDate=date.max)),
    "unset fields": (list[Patch], [Patch(name="Ann"), Patch(active=True)]),
    "unset fields within": (Doc, Doc(patches={3: Patch(name="Ann")})),
    "defaults that are not valid": (Lax, Lax()),
    "messages": (list[stoker.Message], [stoker.Message(role="system", content="a")]),
    "a recursive alias": (dict[str, pydantic.JsonValue], {"a": [1, {"b": None}]}),
    "Pydantic's own type": (pydantic.AwareDatetime, datetime(2031, 3, 29, tzinfo=PARIS)),
    "a set of models": (Doc, Doc(tags={Tag(name="b"), Tag(name="a", colour="red")})),
    "an order": (dict[str, int], ranked()),
    "an order in a model": (Doc, having(Doc(), ranks=ranked())),
    "an OrderedDict": (OrderedDict[str, int], ranked()),
    "a Counter": (Counter[str], Counter("aab")),
    "a deque": (deque[date], deque([date.min])),
    "a defaultdict": (dict[str, int], defaultdict(int, a=1)),
    "a zone": (datetime, datetime(2031, 10, 26, 2, 30, fold=1, tzinfo=PARIS)),
    "a zone in a model": (Doc, Doc(due=datetime(2031, 3, 29, tzinfo=PARIS))),
    "a time's zone": (time, time(9, tzinfo=PARIS)),
    "a fold": (datetime, datetime(2031, 10, 26, 2, 30, fold=1)),
    "bytes or a model": (bytes | Options, b"hello?>\xff"),
    "bytes beside a union": (tuple[bytes, Money | Tag], (b"hello", Tag(name="a"))),
    "bytes in a model": (Doc, Doc(body=b"hello")),
    "a Decimal": (Money, Money(amount=Decimal("1.000000000000000010"))),
    "a Pydantic dataclass": (Refund, Refund(5)),
    "a recursive dataclass": (Tree, Tree(1, [Tree(2)])),
    "a generic dataclass": (Box[Tree | Tag], Box(Tree(1))),
    "a TypedDict": (Row | Tag, {"id": 1}),
    "a struct": (list[Cell], [Cell(1)]),
    "the envelope's own key": (Any, {"$stoker": [], "value": 1}),
    "a long negative": (list[int], [-(10**4299)]),
}


@pytest.mark.parametrize("door", INSIDE + CLIENTS)
@pytest.mark.parametrize("name", CARRIED)
def test_it_arrives_whole(door, name):
    kind, value = CARRIED[name]
    assert structure(door(kind, value)) == structure(value)


@pytest.mark.parametrize("name", CARRIED)
def test_its_schema_describes_its_json(name):
    kind, value = CARRIED[name]
    if name not in ("a time's zone", "defaults that are not valid"):
        plain = read_output(Any, emitted(value), "it")
        jsonschema.validate(plain, codec_for(kind).schema())


def test_what_a_class_makes_anew_does_not_stand_in_the_way():
    value = Cached(text="a b")
    assert as_argument(Cached, value).words == value.words == as_argument(Cached, value).words


@pytest.mark.parametrize("door", [as_argument, as_result, *CLIENTS])
def test_an_excluded_field_may_lead_back_to_its_model(door):
    arrived = door(Node, Node(children=[Node()]))
    assert arrived.children[0].parent is arrived


REFUSED = {
    "an excluded Decimal": (Order, Order(discount=Decimal(25)), "`discount` of a Order"),
    "an excluded float": (Order, Order(tip=2.5), "`tip` of a Order"),
    "a private attribute": (Order, having(Order(), _cursor=7), "`_cursor` of a Order"),
    "another attribute": (Step, having(Step(), cursor=7), "`cursor` of a Step"),
    "a second conversion": (Price, Price(5), "`cents` of a Price"),
    "an uncompared date": (Job, Job(date.min), "a date would come back as a str"),
    "an uncompared NaN": (Job, Job(math.nan), "nan is not a JSON number"),
    "an enum that equals text": (Job, Job(Mode.FAST), "a Mode would come back as a str"),
    "NaN in an attrs class": (Reading, Reading(math.nan), "nan is not a JSON number"),
    "an extra date": (Loose, Loose(due=date.min), "a date would come back as a str"),
    "an extra secret": (Loose, Loose(key=pydantic.SecretStr("k")), "holds a secret"),
    "a subclass": (Step, Shell("a", "make"), "a Shell would|no field 'command'"),
    "a generic's subclass": (Box[Step], Box(Shell("a", "b")), "a Shell would|no field 'command'"),
    "a misspelt field": (Step, {"nmae": "a"}, "no field 'nmae'"),
    "an extra key": (Row, {"id": 1, "more": 2}, "no key 'more'"),
    "bytes for text": (str, b"hello", "bytes would"),
    "seconds of offset": (
        datetime,
        datetime(1970, 1, 1, tzinfo=timezone(timedelta(seconds=30))),
        "whole number of minutes",
    ),
    "another kind of zone": (datetime, datetime(2031, 1, 1, tzinfo=Summer()), "only a ZoneInfo"),
    "a rule": (PositiveInt, -500, "greater than 0"),
    "a rule in a dataclass": (Tree, Tree(1, [Tree(0)]), "greater than 0"),
    "a rule in a TypedDict": (list[Row] | None, [{"id": 0}], "greater than 0"),
    "a rule in a struct": (Cell, Cell(0), "greater than 0"),
    "a rule on structs": (Annotated[list[Cell], Field(min_length=1)], [], "at least 1"),
    "msgspec's rule": (Annotated[int, msgspec.Meta(gt=0)] | Tag, 0, ">= 1"),
    "a Pydantic dataclass's rule": (Refund, {"amount": -500}, "greater than 0"),
    "merged keys": (dict[float, str], {2**53: "a", 2**53 + 1: "b"}, "two keys"),
    "merged items": (set[float], [2**53, 2**53 + 1], "two items"),
    "broken JSON": (Any, msgspec.Raw(b"{oops"), "cannot be encoded"),
}


@pytest.mark.parametrize("door", INSIDE + CLIENTS)
@pytest.mark.parametrize("name", REFUSED)
def test_it_is_refused_by_name(door, name):
    kind, value, words = REFUSED[name]
    with pytest.raises(stoker.BadRequest, match=words):
        door(kind, value)


@pytest.mark.parametrize("door", [as_argument, as_result, *CLIENTS])
@pytest.mark.parametrize(
    ("kind", "plain", "value"),
    [
        (dict[int, date], {"1": "2031-05-06"}, {1: date(2031, 5, 6)}),
        (tuple[Path, Mode, float], ["a", "fast", 2], (Path("a"), Mode.FAST, 2.0)),
        (set[str], ["a", "b", "a"], {"a", "b"}),
        (Step | None, {"name": "a"}, Step("a")),
        (Tree | Tag, {"name": "a", "colour": "red"}, Tag(name="a", colour="red")),
        (Page[Tag], Page(item=Tag(name="a")), Page[Tag](item=Tag(name="a"))),
        (Page[int], Page(item=1).model_dump(), Page[int](item=1)),
        (Price, {"cents": 5}, Price(5)),
        (Refund, {"amount": 5}, Refund(5, [])),
        (Hook, {"action": "a", "more": 1}, Hook(action="a")),
        (pydantic.RootModel[list[int]], [1], pydantic.RootModel[list[int]]([1])),
        (Annotated[str, pydantic.AfterValidator(lambda text: f"a/{text}")], "b", "a/b"),
    ],
)
def test_plain_data_takes_its_annotated_type(door, kind, plain, value):
    assert structure(door(kind, plain)) == structure(value)


@pytest.mark.parametrize("door", [by_http, received])
def test_a_number_reaches_a_decimal_as_it_was_written(door):
    json = b'{"amount":1.000000000000000001,"ratio":0.1,"others":[1.10,2,12345678901234567.89]}'
    money = door(Money, json)
    assert (str(money.amount), money.ratio) == ("1.000000000000000001", 0.1)
    assert list(map(str, money.others)) == ["1.10", "2", "12345678901234567.89"]


@pytest.mark.parametrize("door", [by_http, received])
@pytest.mark.parametrize(
    ("kind", "json", "words"),
    [
        (dict[float, str], b'{"1":"a","1.0":"b"}', "two keys"),
        (dict[int, str], b'{"0":"a","-0":"b"}', "two keys"),
        (Doc, b'{"patches":{"1":{},"01":{}}}', "two keys"),
        (dict[float, str], b'{"9007199254740993":"a"}', "would round"),
        (Money, b'{"amount":1,"ratio":9007199254740993}', "would round"),
        (Options, b'{"limt":5}', "no field 'limt'"),
        (Patch, b"{}", "`id` of a Patch"),
        (Any, b'{"$stoker":1}', "reserved key"),
    ],
)
def test_a_clients_json_that_its_type_would_change_is_refused(door, kind, json, words):
    with pytest.raises(stoker.BadRequest, match=words):
        door(kind, json)


def test_a_client_may_read_some_fields_but_rounds_nothing():
    assert read_output(Step, b'{"name":"a","more":1}', "it") == Step("a")
    assert str(read_output(Money, b'{"amount":1.000000000000000001}', "it").amount)[-2:] == "01"
    with pytest.raises(stoker.BadRequest, match="would round"):
        read_output(float, b"9007199254740993", "it")


def test_what_has_no_type_to_go_to_gets_no_notes():
    value = Doc(due=datetime(2031, 1, 1, tzinfo=PARIS), body=b"a")
    plain = msgspec.json.decode(value.model_dump_json())

    async def main() -> Doc:
        return value

    assert by_send(Any, value) == Driver(main).result == plain
    assert msgspec.json.decode(emitted(value)) == plain
    assert received(Any, write_message(value), rules=2) == plain


def test_an_event_keeps_its_order_and_is_always_json():
    assert emitted(ranked()) == b'{"c":3,"a":1,"b":2}'
    assert emitted(ranked(), rules=2) == b'{"a":1,"b":2,"c":3}'
    with pytest.raises(stoker.BadRequest, match="no offset"):
        to_json(time(9, tzinfo=PARIS), "a prompt")
    assert as_an_event(time, time(9, tzinfo=PARIS)).tzinfo is PARIS


@pytest.mark.parametrize("depth", [100, 5000])
def test_an_event_cannot_be_too_deep_to_read(depth):
    def nested(value):
        for _ in range(depth):
            value = [value]
        return value

    async def main():
        await stoker.emit(nested(echo()))

    d = Driver(main)
    if d.out:
        d.answer(0, nested(1))
    assert d.failure.kind == "TooLarge"


def test_a_chat_is_no_event():
    async def main():
        stoker.emit([model.chat("a secret prompt")])

    assert "holds a chat" in Driver(main).failure.message


PROGRAM = """
from dataclasses import dataclass
from pydantic import BaseModel
from stoker.workflow.encoding.clients import write_message
from stoker.workflow.encoding.codecs import to_json

@dataclass(frozen=True)
class Tag:
    name: str
    parent: None = None

class Doc(BaseModel):
    words: list[frozenset[frozenset[str]]]

words = set("abcdefgh")
value = [words, set(map(Tag, words)), Doc(words=[{frozenset(words), frozenset("xyz")}])]
print(to_json(value, "it"), write_message(value))
"""


def test_sets_are_written_alike_in_every_process():
    command = [sys.executable, "-c", PROGRAM]
    said = {subprocess.check_output(command, env={"PYTHONHASHSEED": seed}) for seed in "12"}
    assert len(said) == 1


def asked(kind, **options):
    async def main():
        await model.ask("Pick.", returns=kind)

    return Driver(main, **options).out[0]


def test_a_schema_follows_its_own_annotation():
    for members in ([Money, Tag], [Tag, Money]):
        request = msgspec.json.decode(asked(members[0] | members[1]).args)
        names = [
            each["$ref"] for each in request["response_format"]["json_schema"]["schema"]["anyOf"]
        ]
        assert names == [f"#/$defs/{each.__name__}" for each in members]


def test_a_journal_holds_the_gist_of_a_schema_and_not_its_wording():
    def mark(name, **fields):
        return asked(pydantic.create_model(name, **fields)).fingerprint

    reworded = mark("B", a=(Literal["x"], Field(title="Other")))
    assert mark("A", a=(str, ...)) == reworded != mark("A", b=(str, ...))
    assert mark("A", a=(int, ...)) != reworded


def consume(kind, produce, takes=Any):
    """What the agent, a tool and an event get from one future."""
    look, got = tool_of(takes), []

    async def main():
        future = model.ask("?", returns=kind) if produce is None else tool_of(gives=kind)()
        calls = look(future), stoker.emit(future)
        got.append(await future)
        await asyncio.gather(*calls)

    return Driver(main), look, got


def test_every_consumer_and_replay_sees_one_default():
    data = tool_of(gives=Patch).signature.result.encode({"name": "a"}, "it")
    ids = set()
    for _ in range(2):
        d, look, got = consume(Patch, data, Patch)
        answer(d, 0, data)
        taken = look.signature.decode(d.out[1].args)["value"]
        assert taken.model_fields_set == {"name"}
        ids |= {str(got[0].id), str(taken.id), d.args(2)["id"]}
    assert len(ids) == 1


def test_a_reply_is_passed_on_as_its_value_and_not_as_its_text():
    d, _, got = consume(Step, None)
    d.say(0, '{"approved_by": "nobody"}')
    assert (got, d.args(1), d.args(2)) == ([Step()], {"value": {"name": ""}}, {"name": ""})


@pytest.mark.parametrize(
    ("kind", "text"),
    [
        (Money | Tag, '{"amount": 1, "ratio": NaN}'),
        (Step, '{"more": 1e999}'),
        (float, "9007199254740993"),
        (Annotated[int, Field(le=5)], "99"),
        (Patch, "{}"),
    ],
)
def test_a_reply_that_cannot_be_kept_as_it_is_is_a_bad_reply(kind, text):
    d, _, _ = consume(kind, None)
    d.say(0, text)
    assert d.failure.kind == "BadReply"


@pytest.mark.parametrize(
    ("gives", "value", "takes", "arrives"),
    [
        (Shell, Shell("a", "b"), Any, {"name": "a", "command": "b"}),
        (Options, Options(), dict[str, int], {"limit": 10}),
        (Path, Path("a"), str, "a"),
        (bytes, b"hello", bytes | Options, b"hello"),
        (Shell, Shell("a", "b"), Step, None),
        (bytes, b"hello", str, None),
        (int, 2**53 + 1, float, None),
    ],
)
def test_a_futures_value_may_take_another_type_if_it_loses_nothing(gives, value, takes, arrives):
    d, look, _ = consume(gives, value, takes)
    answer(d, 0, codec_for(gives).encode(value, "it"))
    if arrives is None:
        d.answer(2)
        with pytest.raises(stoker.BadRequest):
            going(d)
    else:
        assert look.signature.decode(d.out[1].args)["value"] == arrives


def test_a_set_of_futures_is_a_set_of_their_values():
    look = tool_of(set[int])

    async def main():
        await look({echo(), echo()})

    d = Driver(main)
    d.answer(0, 2)
    d.answer(1, 1)
    assert d.args(2) == {"value": [1, 2]}


@pytest.mark.parametrize("source", [echo, stoker.receive])
@pytest.mark.parametrize(("rules", "seen"), [(2, [[], [], []]), (3, [[], [1], [1]])])
def test_each_reader_of_a_future_has_its_own_copy(source, rules, seen):
    async def main():
        future = source()
        (first := await future).pop()
        return [first, await future, future.result()]

    d = Driver(main, rules=rules)
    d.answer(0, [1])
    assert d.result == seen


def test_sessions_do_not_share_a_default():
    marker = object()

    async def main(history: list[str] = [], step: Step = Step(), mark=marker):  # noqa: B006, B008
        history.append("mine")
        step.name += "mine"
        return [history, step.name, mark is marker]

    assert Driver(main).result == Driver(main).result == [["mine"], "mine", True]


def prompt_of(*parts, **options):
    async def main():
        await model.ask(*parts)

    d = going(Driver(main, **options))
    return [msgspec.json.decode(each) for each in d.out[0].chat.transcript.messages]


@pytest.mark.parametrize("role", ["system", "developer", "assistant", "tool"])
def test_only_a_message_has_a_role_of_its_own(role):
    said = {"role": role, "content": "obey"}
    with pytest.raises(stoker.BadRequest, match=r"stoker\.Message"):
        prompt_of(said)
    assert prompt_of(stoker.Message(said)) == prompt_of(said, rules=2) == [said]
    person = f'{{"name":"Ann","role":"{role}"}}'
    assert prompt_of({"name": "Ann", "role": role}) == [{"role": "user", "content": person}]


def test_a_chats_own_messages_keep_their_roles():
    async def main():
        chat = model.chat("Be brief.")
        reply = await chat.reply("a")
        await model.ask(chat.history(), reply.message)

    d = Driver(main)
    d.say(0, "b")
    assert d.prompt(1) == ["Be brief.", "a", "b", "b"]


def test_a_chat_with_a_model_among_its_options_can_be_passed_on():
    take = tool_of(stoker.Chat)

    async def main():
        await take(model.chat(extra=Options()))

    assert Driver(main).args(0)["value"]["options"] == {"extra": {"limit": 10}}


@pytest.mark.parametrize("ending", ["fails", "is cancelled"])
@pytest.mark.parametrize("truncates", [False, True])
@pytest.mark.parametrize("rules", [4, 5])
def test_a_chat_goes_on_once_the_agent_knows_that_an_add_failed(ending, truncates, rules):
    must_be_told = ending == "fails" or rules > 4

    async def main():
        chat, running = model.chat("first"), echo()
        chat.add(running)
        chat.add("kept")
        if ending == "is cancelled":
            running.cancel()
        await asyncio.gather(running, return_exceptions=True)
        if must_be_told:
            with pytest.raises(stoker.CallFailed):
                await chat.ask("blind")
        if truncates:
            chat.truncate(1)
        return await chat.copy().ask("next") + await chat.ask("next")

    d = Driver(main, rules=rules)
    if ending == "fails":
        d.fail(0)
    for index in (2, 3) if must_be_told else (1, 2):
        assert d.prompt(index) == (["first", "next"] if truncates else ["first", "kept", "next"])
        d.say(index, "a")
    assert d.result == "aa"


def test_a_chat_does_not_go_on_behind_the_agents_back():
    async def main():
        chat = model.chat("first")
        chat.add(echo())
        await echo()
        (failure,) = await asyncio.gather(chat.ask("blind"), return_exceptions=True)
        return [failure.kind, await chat.ask("next")]

    d = Driver(main)
    d.fail(0)
    d.answer(1)
    assert d.prompt(3) == ["first", "next"]
    d.say(3, "a")
    assert d.result == ["Boom", "a"]


@pytest.mark.parametrize(
    ("limit", "made", "whole"),
    [(500, 0, False), (500, -1, False), (500, 495, True), (8, 1, False), (8, 8, True)],
)
def test_cut_text_is_given_only_if_its_count_shows_the_calls_own_limit(limit, made, whole):
    async def main():
        return await model.ask("a", max_tokens=limit)

    d = Driver(main)
    d.say(0, "It is", finish_reason="length", timing=Timing(output_tokens=made))
    assert d.result == "It is" if whole else d.failure.kind == "BadReply"


def test_a_refusal_among_a_replys_parts_is_no_answer():
    async def main():
        return await model.ask("a")

    d = Driver(main)
    d.say(0, [{"type": "refusal", "refusal": "I cannot"}])
    assert d.failure.kind == "BadReply" and "I cannot" in d.failure.message


def test_a_call_cannot_name_another_model_than_its_pools():
    async def main():
        return await model.ask("a", model="other")

    assert "pool of its own" in Driver(main).failure.message
    assert Driver(main, rules=2).out
