"""Translations lose nothing, and a stream adds up to the unstreamed reply."""

import json
from itertools import permutations

import pytest

from stoker.errors import BadRequest
from stoker.gateway.apis import APIS
from stoker.gateway.bodies import read_request
from stoker.gateway.orders import Answered
from stoker.protocol.deltas import Reasoning, ToolDelta
from tests.engines.mock import mocked, said
from tests.gateway.test_apis import CHAT, MESSAGES, RESPONSES
from tests.gateway.test_gateway import create, user

RESULT = {"type": "tool_result", "tool_use_id": "c", "content": "done"}
FIND = {"type": "function", "name": "find"}
THOUGHT = {"type": "reasoning", "summary": [{"text": "hm"}], "encrypted_content": "gAAA"}


def read(path, **body):
    usual = {"input": "a"} if path == RESPONSES else {"messages": [user("a")]}
    return read_request(json.dumps({"model": "m"} | usual | body).encode(), path)


def writer(path):
    return APIS[path].writer("new", "m", json.loads(read(path).notes))


def answer(**message):
    return Answered("stored", {"role": "assistant", "content": ""} | message, "stop", 1, 0, 1)


def calls(arguments):
    return [{"id": "c", "type": "function", "function": {"name": "f", "arguments": arguments}}]


def events(path, reply, pieces=()):
    out, offset, frames = writer(path), 0, b""
    for piece in pieces:
        frames += out.add(offset, piece)
        offset += len(piece)
    lines = (frames + out.end(reply)).splitlines()
    return [json.loads(line[6:]) for line in lines if line.startswith(b"data: {")]


@pytest.mark.parametrize("arguments", ['{"a": 1}, "dry_run": true}', '{"a": "b"c"}', "[1]"])
def test_streamed_arguments_are_the_unstreamed_ones(arguments):
    reply = answer(tool_calls=calls(arguments))
    sent = events(MESSAGES, reply, [ToolDelta(0, "c", "f", arguments)])
    joined = "".join(each.get("delta", {}).get("partial_json", "") for each in sent)
    assert json.loads(joined) == writer(MESSAGES).whole(reply, 0)["content"][0]["input"]


def test_text_stays_one_message_whatever_interrupts_it():
    reply = answer(content="1212", reasoning_content="hm", tool_calls=calls("{}"))
    for pieces in permutations(["12", "12", Reasoning("hm"), ToolDelta(0, "c", "f", "{}")]):
        output = events(RESPONSES, reply, pieces)[-1]["response"]["output"]
        assert [o["content"][0]["text"] for o in output if o["type"] == "message"] == ["1212"]


def test_a_refusal_is_not_an_answer():
    reply = answer(refusal="No.")
    sent = events(RESPONSES, reply)
    assert not [each for each in sent if "output_text" in each["type"]]
    for response in sent[-1]["response"], writer(RESPONSES).whole(reply, 0):
        assert response["output"][0]["content"] == [{"type": "refusal", "refusal": "No."}]
    assert events(MESSAGES, reply)[-2]["delta"]["stop_reason"] == "refusal"


@pytest.mark.parametrize("path", [CHAT, RESPONSES, MESSAGES])
def test_a_streamed_retry_has_the_stored_ids(path):
    reply = answer(content="a")
    assert writer(path).whole(reply, 0)["id"] in json.dumps(events(path, reply)[0])


@pytest.mark.parametrize(
    ("path", "body", "cause"),
    [
        (MESSAGES, {"messages": [user([RESULT | {"status": "running"}])]}, "status"),
        (MESSAGES, {"messages": [user([RESULT | {"novel": 1}])]}, "novel"),
        (MESSAGES, {"tools": [{"name": "f", "allowed_callers": []}]}, "allowed_callers"),
        (RESPONSES, {"tools": [FIND | {"allowed_callers": ["programmatic"]}]}, "allowed_callers"),
        (RESPONSES, {"input": [user("a") | {"tool_calls": calls("{}")}]}, "tool_calls"),
        (RESPONSES, {"input": [THOUGHT, user("a")]}, "encrypted"),
    ],
)
def test_an_inner_field_is_refused_rather_than_dropped(path, body, cause):
    with pytest.raises(BadRequest, match=cause):
        read(path, **body)


def test_a_file_may_ask_only_for_the_default_detail():
    file = {"type": "input_file", "file_data": "data:application/pdf;base64,AAAA"}
    plain = read(RESPONSES, input=[user([file])]).messages
    assert read(RESPONSES, input=[user([file | {"detail": "auto"}])]).messages == plain
    with pytest.raises(BadRequest, match="detail"):
        read(RESPONSES, input=[user([file | {"detail": "high"}])])


def test_a_failed_result_is_marked():
    assert b"Error:" in read(MESSAGES, messages=[user([RESULT | {"status": "failed"}])]).messages[0]


@pytest.mark.parametrize(
    ("status", "content"),
    [("completed", "a"), ("failed", "Error:\n\na"), ("incomplete", "Incomplete:\n\na")],
)
def test_the_status_of_a_result_in_responses_is_passed_on(status, content):
    result = {"type": "function_call_output", "call_id": "c", "output": "a", "status": status}
    assert json.loads(read(RESPONSES, input=[result]).messages[0])["content"] == content


def test_only_the_assistants_message_is_continued():
    chat = read(MESSAGES, messages=[user("a"), {"role": "assistant", "content": []}])
    assert b"continue_final_message" not in chat.options


def test_a_tool_in_a_namespace_can_be_forced():
    tools = [{"type": "namespace", "name": "crm", "tools": [FIND]}]
    chat = read(RESPONSES, tools=tools, tool_choice=FIND | {"name": "crm.find"})
    assert json.loads(chat.options)["tool_choice"]["function"]["name"] == "crm__find"


async def test_tokens_that_only_the_total_counts_are_reported(gateway):
    usage = {"prompt_tokens": 10, "completion_tokens": 5, "total_tokens": 5015}
    async with mocked(said("a") | {"usage": usage}) as mock, gateway(mock.url) as cluster:
        assert (await create(cluster.client())).usage.total_tokens == 5015
