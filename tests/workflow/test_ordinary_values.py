"""Ordinary programs that the checks on values must leave working."""

import asyncio
import threading
from dataclasses import dataclass
from datetime import UTC, datetime, timedelta, timezone
from pathlib import Path
from types import MappingProxyType
from typing import Annotated, Any
from zoneinfo import ZoneInfo

import msgspec
import pydantic
import pytest
from pydantic import AfterValidator, BaseModel, Field, StringConstraints

import stoker
from stoker.workflow.encoding import values
from stoker.workflow.encoding.clients import write_message
from stoker.workflow.encoding.codecs import codec_for
from tests.workflow.doors import (
    CLIENTS,
    INSIDE,
    answer,
    as_argument,
    by_http,
    received,
    structure,
    tool_of,
)
from tests.workflow.driver import Driver, echo, model

PARIS = ZoneInfo("Europe/Paris")
Lower = Annotated[str, StringConstraints(to_lower=True)]
Unique = Annotated[list[str], AfterValidator(lambda tags: list(dict.fromkeys(tags)))]


class Patch(BaseModel):
    id: int
    name: str | None = None
    email: str | None = None


class Post(BaseModel):
    tags: Unique = []
    labels: set[Lower] = set()
    counts: dict[Lower, int] = {}
    at: Annotated[datetime, AfterValidator(lambda at: at.astimezone(UTC))] | None = None


@pydantic.dataclasses.dataclass
class File:
    data: bytes
    size: pydantic.PositiveInt = Field(default=1)


@pydantic.dataclasses.dataclass
class Folder:
    files: list[File]


@pytest.mark.parametrize("rules", [1, 2, 3])
def test_a_default_that_cannot_be_copied_is_shared(rules):
    view, lock = MappingProxyType({"tone": "kind"}), threading.Lock()

    async def main(options=view, state={"lock": lock, "seen": []}):  # noqa: B006
        state["seen"].append(1)
        return [options is view, state["lock"] is lock, state["seen"]]

    assert Driver(main, rules=rules).result == Driver(main, rules=rules).result == [True, True, [1]]


@pytest.mark.parametrize("rules", [1, 2, 3])
def test_a_session_of_any_rules_reads_messages(rules):
    async def main(history: list[stoker.Message]):
        return [type(each) is stoker.Message for each in history]

    assert Driver(main, b'{"history":[{"role":"assistant"}]}', rules=rules).result == [True]


@pytest.mark.parametrize("door", INSIDE)
def test_a_reply_keeps_its_message(door):
    reply = stoker.Reply(stoker.Message(role="assistant", content="a"), "stop")
    assert type(door(stoker.Reply, reply).message) is stoker.Message


def by_id(patches):
    return sorted(patches, key=lambda patch: patch.id)


def shouted(patches):
    for patch in patches:
        if patch.name:
            patch.name = patch.name.upper()
    return patches


@pytest.mark.parametrize("door", CLIENTS)
@pytest.mark.parametrize(
    "rule", [by_id, shouted, lambda all: all[1:], lambda all: shouted(by_id(all))]
)
def test_notes_follow_the_items_that_a_validator_moves(door, rule):
    def sent():
        return [Patch(id=2, name="Bo"), Patch(id=1, email="a@b.c")]

    kind = Annotated[list[Patch], AfterValidator(rule)]
    batch = pydantic.create_model("Batch", patches=(kind, ...))
    assert structure(door(kind, sent())) == structure(rule(sent()))
    assert structure(door(batch, {"patches": sent()}).patches) == structure(rule(sent()))


def test_items_that_cannot_be_told_apart_are_refused():
    def renumbered(patches):
        return [each.model_copy(update={"id": n}) for n, each in enumerate(patches[::-1])]

    sent = write_message([Patch(id=0, name="Bo"), Patch(id=1, email="a@b.c")])
    with pytest.raises(stoker.BadRequest, match="told apart"):
        received(Annotated[list[Patch], AfterValidator(renumbered)], sent)


@pytest.mark.parametrize("door", [as_argument, *CLIENTS])
def test_a_types_rules_may_change_plain_data(door):
    at = datetime(2031, 1, 1, 9, tzinfo=timezone(timedelta(hours=1)))
    post = door(Post, {"tags": ["a", "b", "a"], "labels": ["Bug", "bug"], "at": at})
    assert (post.tags, post.labels, post.at.hour) == (["a", "b"], {"bug"}, 8)
    assert door(Unique, ["a", "a"]) == ["a"]
    with pytest.raises(stoker.BadRequest):
        door(Post, {"counts": {"A": 1, "a": 2}})


def test_a_validator_may_sort_the_models_in_a_dict():
    kind = Annotated[list[Patch], AfterValidator(by_id)]
    batch = pydantic.create_model("Batch", patches=(kind, ...))
    sent = [Patch(id=2, name="Bo"), Patch(id=1)]
    assert structure(as_argument(batch, {"patches": sent}).patches) == structure(sent[::-1])


@pytest.mark.parametrize("data", [b"password", b"\xff"])
@pytest.mark.parametrize("kind", [Folder, Folder | Patch])
def test_a_pydantic_dataclass_spells_bytes_as_it_did_under_earlier_rules(kind, data):
    folder = Folder([File(data, size=3)])
    assert received(kind, values.to_json(folder, "it")) == folder
    assert received(Folder, write_message(folder), rules=2) == folder
    for door in INSIDE + CLIENTS:
        assert door(kind, folder) == folder
    with pytest.raises(stoker.BadRequest):
        by_http(File, b'{"data":"","size":0}')


def test_a_first_agent_may_return_the_dict_of_a_union():
    async def main() -> Post | dict[str, Any]:
        return {"error": "nothing found"}

    assert Driver(main).result == {"error": "nothing found"}


def test_a_pattern_may_look_ahead():
    kind = Annotated[str, Field(pattern=r"^(?=.*\d)\w+$")]
    assert by_http(kind, b'"a1"') == "a1"
    with pytest.raises(stoker.BadRequest):
        by_http(kind, b'"a"')


@pytest.mark.parametrize("door", INSIDE + CLIENTS)
def test_a_key_keeps_its_zone(door):
    sent = {datetime(2031, 1, 1, tzinfo=PARIS): Patch(id=1), datetime(2031, 1, 2): Patch(id=2)}
    assert structure(door(dict[datetime, Patch], sent)) == structure(sent)


def test_items_that_are_alike_share_their_notes():
    kind = list[tuple[int, Patch] | None]
    sent = [(n, Patch(id=n)) if n != 7 else None for n in range(300)]
    assert structure(as_argument(kind, sent)) == structure(sent)
    times = [datetime(2031, 1, 1, tzinfo=PARIS)] * 1000
    codec = codec_for(list[datetime])
    data = codec.encode(times, "it")
    assert len(data) < len(msgspec.json.encode(times)) + 100
    assert structure(codec.decode(data, "it")) == structure(times)


@pytest.mark.parametrize("run", [b"[0,1000000000]", b"[5,1]"])
def test_a_run_of_notes_must_fit_its_value(run):
    with pytest.raises(stoker.BadRequest):
        received(list[int], b'{"$stoker":[{"at":["0"],"run":%b}],"value":[1,2,3]}' % run)


def counted():
    """A class, and a list that grows whenever one is read."""
    made = []

    @dataclass
    class Doc:
        def __post_init__(self):
            made.append(1)

    return Doc, made


def test_the_calls_that_take_a_future_share_the_work_of_checking_it():
    doc, made = counted()
    tool = tool_of(doc, doc)

    async def main():
        source = tool()
        await asyncio.gather(*[tool(source) for _ in range(50)])

    d = Driver(main)
    answer(d, 0, b"{}")
    assert [d.args(n) for n in range(1, 51)] == [{"value": {}}] * 50
    assert len(made) < 10


def test_a_task_gets_one_copy_from_result():
    async def main():
        await (future := echo())

        async def other():
            return future.result()

        future.result().pop()
        return [future.result() is future.result(), await asyncio.create_task(other())]

    d = Driver(main)
    d.answer(0, [1])
    assert d.result == [True, [1]]


@pytest.mark.parametrize("first_ask", ["is cancelled", "fails by itself"])
def test_an_ask_that_ended_before_an_add_failed_has_told_of_nothing(first_ask):
    async def main():
        chat = model.chat("first")
        chat.add(echo())
        part = echo()
        ask = chat.ask(part)
        if first_ask == "is cancelled":
            ask.cancel()
        await asyncio.gather(ask, part, return_exceptions=True)
        await stoker.receive()
        (failure,) = await asyncio.gather(chat.ask("blind"), return_exceptions=True)
        return failure.kind

    d = Driver(main)
    d.fail(1, "Other")
    d.fail(0)
    d.answer(3)
    assert d.result == "Boom"


def test_a_copy_goes_on_once_the_agent_knows_that_an_add_failed():
    async def main():
        chat = model.chat("first")
        chat.add(echo())
        copy = chat.copy()
        (failure,) = await asyncio.gather(copy.ask("blind"), return_exceptions=True)
        return [failure.kind, await copy.ask("next")]

    d = Driver(main)
    d.fail(0)
    assert d.prompt(2) == ["first", "next"]
    d.say(2, "a")
    assert d.result == ["Boom", "a"]


class Task(BaseModel):
    title: str
    due: datetime
    priority: int = 1

    @pydantic.field_validator("title")
    @classmethod
    def tidy(cls, title):
        return title.strip()


DUE = [datetime(2031, 3, day, 9, tzinfo=PARIS) for day in (1, 2)]


@pytest.mark.parametrize("door", INSIDE + CLIENTS)
@pytest.mark.parametrize("first", [{"title": "a", "priority": 1}, {"title": "call"}])
def test_items_that_become_more_alike_have_not_moved(door, first):
    sent = [first | {"due": DUE[0]}, {"title": "call ", "due": DUE[1]}]
    assert structure(door(list[Task], sent)) == structure([Task(**each) for each in sent])


def test_an_item_is_not_taken_for_a_dropped_one_that_spelt_out_its_default():
    kind = Annotated[list[Task], AfterValidator(lambda tasks: tasks[1:])]
    sent = [{"title": "a", "due": DUE[0], "priority": 1}, {"title": "b", "due": DUE[1]}]
    assert structure(as_argument(kind, sent)) == structure([Task(**sent[1])])


@pytest.mark.parametrize("door", CLIENTS)
def test_a_list_that_becomes_a_set_keeps_each_times_zone(door):
    times = [DUE[1].replace(tzinfo=ZoneInfo("Europe/Rome")), DUE[0]]
    assert structure(door(set[datetime], times)) == structure(set(times))


@pytest.mark.parametrize("validates", [True, False])
def test_a_tree_with_a_validator_is_not_written_again_at_each_level(validates):
    written = []

    class Node(BaseModel):
        link: Path | None = None
        name: Annotated[str, pydantic.PlainSerializer(lambda name: written.append(1) or name)]
        kids: list["Node"] = []
        if validates:
            _check = pydantic.model_validator(mode="after")(lambda self: self)

    tree = Node(name="leaf")
    for _ in range(20):
        tree = Node(name="folder", kids=[tree])
    data = codec_for(Node).encode(tree, "it")
    written.clear()
    assert structure(codec_for(Node).decode(data, "it")) == structure(tree)
    assert len(written) == 21 * validates


@pytest.mark.parametrize("consumer", [stoker.emit, echo, lambda ask: echo(echo(ask))])
def test_a_chat_goes_on_once_the_agent_has_seen_the_failure_downstream(consumer):
    async def main():
        chat = model.chat()
        chat.add(echo())
        with pytest.raises(stoker.CallFailed):
            await consumer(chat.ask("first"))
        return await chat.ask("second")

    d = Driver(main)
    d.fail(0)
    (index,) = d.out
    assert d.prompt(index) == ["second"]


@pytest.mark.parametrize("source", [echo, stoker.receive])
def test_each_wait_for_gives_a_new_copy(source):
    async def main():
        future = source()
        (await asyncio.wait_for(future, None)).pop()
        (await asyncio.wait_for(future, 5)).pop()
        return await asyncio.wait_for(future, 5)

    d = Driver(main)
    d.answer(0, [1])
    d.confirm_cancels()
    assert d.result == [1]


def test_one_await_reads_a_result_once():
    doc, made = counted()

    async def main():
        await tool_of(gives=doc)()

    answer(Driver(main), 0, b"{}")
    assert len(made) == 1


def test_a_chat_is_not_asked_without_an_add_whose_failure_only_a_gather_has_seen():
    async def main():
        patch, chat = echo(), model.chat("first")
        chat.add(patch)
        checks = asyncio.gather(patch, return_exceptions=True)
        await stoker.receive()
        try:
            return await chat.ask("blind")
        except stoker.CallFailed:
            return "failed"
        finally:
            await checks

    d = Driver(main)
    d.fail(0)
    d.answer(1)
    assert d.run.ended is not None, d.prompt(2)
    assert d.result == "failed"
