"""A chat is changed only for a server that refuses it as it is."""

import json
import re

import pytest
from aiohttp import web

from stoker.control.executors import Completion
from stoker.engines.turns import fold_instructions
from stoker.protocol.outcomes import OutcomeStatus, Retry
from tests.engines.mock import HELLO, engine_on, failure, refusing, said


def call(arguments, name="write"):
    return {"id": "c1", "type": "function", "function": {"name": name, "arguments": arguments}}


def after(made, **fields):
    return [HELLO, {"role": "assistant", "content": None, "tool_calls": [made], **fields}, HELLO]


def ask(engine, chat):
    return engine.complete(Completion("chat", [json.dumps(m).encode() for m in chat], b"{}"))


@pytest.mark.parametrize("status", [400, 422, 500])
@pytest.mark.parametrize("arguments", ["", None, '{"text": ', "[1]", "{'a': 1}", "{}{}", "null"])
async def test_malformed_arguments_in_the_history_are_repaired_once_refused(arguments, status):
    chat = after(call(arguments))
    async with engine_on(refusing(chat.__eq__, status, "cannot parse")) as (engine, mock):
        assert json.loads((await ask(engine, chat)).value)["content"] == "hello"
    *before, repaired, last = (each["messages"] for each in mock.chats)
    assert [*before, last] == [chat] * (3 if status == 500 else 2)
    shown = {"malformed_arguments": arguments} if arguments else {}
    assert json.loads(repaired[1]["tool_calls"][0]["function"]["arguments"]) == shown


async def test_a_name_or_a_field_that_the_server_refuses_is_repaired():
    name, field = (400, "function.name does not match"), (400, "property 'seal' is unsupported")
    chat = after(call("{}", "a.b<|c|>") | {"seal": 1}, seal=1, kept=2)
    async with engine_on(name, field, said(), field, name) as (engine, mock):
        assert (await ask(engine, chat)).status is OutcomeStatus.OK
    assert mock.chats[-3]["messages"] == after(call("{}", "a_b__c__"), kept=2)


async def test_a_repair_changes_only_what_the_refusal_is_about():
    chat = after(call("{", "a.b"), reasoning="hm")
    words = "unexpected end of JSON in {'name': 'a.b', 'reasoning': 'hm'}"
    async with engine_on(refusing(chat.__eq__, 400, words)) as (engine, mock):
        await ask(engine, chat)
    wrapped = call('{"malformed_arguments":"{"}', "a.b")
    assert mock.chats[1]["messages"] == after(wrapped, reasoning="hm")


async def test_an_empty_reply_does_not_fail_the_later_calls_of_its_chat():
    answer = refusing(lambda chat: not chat[1]["content"], 400, "the message must not be empty")
    async with engine_on(answer) as (engine, _):
        result = await ask(engine, [HELLO, {"role": "assistant", "content": ""}, HELLO])
    assert result.status is OutcomeStatus.OK


@pytest.mark.parametrize(("arguments", "requests"), [("{}", 1), ("{", 2)])
async def test_a_refusal_with_another_cause_is_final(arguments, requests):
    async with engine_on((400, "temperature is too high")) as (engine, mock):
        assert failure(await ask(engine, after(call(arguments)))) == ("BadRequest", Retry.NEVER)
    assert len(mock.chats) == requests


async def echo(request):
    return web.json_response(said(json.dumps((await request.json())["messages"])))


@pytest.mark.parametrize("failures", [1, 2, 3])
@pytest.mark.parametrize("status", [400, 408, 500, 504])
@pytest.mark.parametrize(
    "words", ["time-out", "unexpected reasoning", "roles must alternate", "cannot parse arguments"]
)
async def test_a_passing_fault_never_changes_the_chat_that_is_answered(words, status, failures):
    chat = [*after(call("ls -l"), reasoning="hm"), HELLO]
    async with engine_on(*[(status, words)] * failures, echo) as (engine, _):
        results = [await ask(engine, chat) for _ in range(failures + 1)]
    answered = [
        json.loads(each.value)["content"] for each in results if each.status is OutcomeStatus.OK
    ]
    assert answered and set(answered) == {json.dumps(chat)}


async def test_a_passing_fault_does_not_keep_a_refused_chat_from_its_repair():
    chat = after(call("{"))
    async with engine_on((500, "bad JSON"), refusing(chat.__eq__, 400, "bad JSON")) as (engine, _):
        assert (await ask(engine, chat)).status is OutcomeStatus.OK


@pytest.mark.parametrize("status", [400, 500])
@pytest.mark.parametrize("at", range(5))
async def test_a_passing_fault_adds_nothing_to_a_repair_that_is_needed(status, at):
    rest = [{"role": "assistant", "content": ""}, HELLO]

    async def answer(request):
        if len(mock.chats) == at + 1:
            return web.Response(status=status, text="upstream returned an empty response")
        if "a.b" in await request.text():
            return web.Response(status=400, text="function.name does not match")
        return await echo(request)

    async with engine_on(answer) as (engine, mock):
        result = await ask(engine, [*after(call("{}", "a.b")), *rest])
    assert json.loads(json.loads(result.value)["content"]) == [*after(call("{}", "a_b")), *rest]


async def test_a_server_that_keeps_changing_its_reason_fails_the_call():
    chat = [*after(call("{}", "a.b")), {"role": "assistant", "content": ""}, HELLO]
    answers = [(400, "bad function.name"), said(), (400, "empty message"), said()] * 50
    async with engine_on(*answers) as (engine, mock):
        assert failure(await ask(engine, chat)) == ("BadRequest", Retry.NEVER)
    assert len(mock.chats) < 60


def chat_of(outline):
    """Each word is a message, and its first letter is that of its role."""
    roles = {it[0]: it for it in ("system", "developer", "user", "assistant", "tool")}
    return [{"role": roles[word[0]], "content": word} for word in outline.split()]


def is_late(chat):
    return chat[0]["role"] == "developer" or any(
        m["role"] in ("system", "developer") for m in chat[1:]
    )


@pytest.mark.parametrize("verbatim", [False, True])
@pytest.mark.parametrize(
    ("status", "words"),
    [
        (400, "System message must be at the beginning."),
        (500, "Jinja Exception: Unexpected message role."),
        (400, "Conversation roles must alternate"),
        (400, "no"),
    ],
)
async def test_late_system_messages_are_folded_in_place_once_refused(status, words, verbatim):
    chat = chat_of("d1 s2 u3 s4 u5 a6 s7 t8 t9 d10 a11 s12 a13 s14")
    async with engine_on(refusing(is_late, status, words)) as (engine, mock):
        messages = [json.dumps(m).encode() for m in chat]
        result = await engine.complete(Completion("chat", messages, b"{}", verbatim=verbatim))
    assert result.status is OutcomeStatus.OK and mock.chats[0]["messages"] == chat
    shown = [
        m["role"]
        + ": "
        + re.sub(r"<system-reminder>\n(.*)\n</system-reminder>", r"(\1)", m["content"])
        for m in mock.chats[-2]["messages"]
    ]
    assert " / ".join(shown).replace("\n\n", " ") == (
        "system: d1 s2 / user: u3 (s4) u5 / assistant: a6 / tool: (s7) t8 / tool: t9 (d10) / "
        "assistant: a11 / user: (s12) / assistant: a13 / user: (s14)"
    )


def test_a_folded_chat_begins_with_the_folded_chat_of_its_last_request():
    chat = [json.dumps(m).encode() for m in chat_of("s u s a t s a s u a t t s a")]
    for replied_at in 3, 6, 9, 13:
        earlier = fold_instructions(chat[:replied_at])
        assert fold_instructions(chat)[: len(earlier)] == earlier
