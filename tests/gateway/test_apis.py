"""The Responses and Messages APIs, as the official clients see them."""

import asyncio
import json
from contextlib import suppress

import anthropic
import openai
import pytest
from aiohttp import web
from hypothesis import given, settings
from hypothesis import strategies as st
from openai.types.responses import Response, ResponseStreamEvent
from pydantic import TypeAdapter

import stoker
from stoker.gateway.apis.messages import Messages
from stoker.gateway.apis.responses import Responses
from stoker.gateway.bodies import read_request
from stoker.gateway.orders import Answered
from stoker.protocol.deltas import ToolDelta
from tests.engines.mock import DONE, delta, mocked, said, streamed
from tests.gateway.conftest import tenants_named
from tests.gateway.test_bodies import VALUES
from tests.gateway.test_gateway import CALL, user

CHAT, RESPONSES, MESSAGES = "/v1/chat/completions", "/v1/responses", "/v1/messages"
SCHEMA = {"type": "object", "properties": {"b": {}, "a": {}}}
PNG = "iVBORw0KGgo="
PICTURE = f"data:image/png;base64,{PNG}"
IMAGE = {"type": "image_url", "image_url": {"url": PICTURE}}
MARK = {"cache_control": {"type": "ephemeral"}}

FOR_THE_ENGINE = {
    "messages": [
        {"role": "system", "content": "Be brief.\n\nBe right."},
        user([{"type": "text", "text": "Add these"}, IMAGE]),
        {"role": "assistant", "content": "Wait.", "reasoning_content": "hm", "tool_calls": [CALL]},
        {"role": "tool", "tool_call_id": "c1", "content": "5"},
        user([IMAGE]),
        user("And?"),
    ],
    "tools": [{"type": "function", "function": {"name": "add", "parameters": SCHEMA}}],
    "tool_choice": {"type": "function", "function": {"name": "add"}},
    "parallel_tool_calls": False,
    "response_format": {"type": "json_schema", "json_schema": {"name": "output", "schema": SCHEMA}},
    "reasoning_effort": "low",
    "max_tokens": 99,
    "top_k": 5,
}
_INPUT_IMAGE = {"type": "input_image", "image_url": PICTURE}
_BLOCK = {"type": "image", "source": {"type": "base64", "media_type": "image/png", "data": PNG}}
THE_SAME = {
    CHAT: FOR_THE_ENGINE | {"promptCacheKey": "k", "prompt_cache_options": {}, "session_id": "s"},
    RESPONSES: {
        "instructions": "Be brief.",
        "input": [
            {"role": "developer", "content": "Be right."},
            user([{"type": "input_text", "text": "Add these"}, _INPUT_IMAGE]),
            {"type": "reasoning", "content": [{"type": "reasoning_text", "text": "hm"}]},
            {"role": "assistant", "content": [{"type": "output_text", "text": "Wait."}], "id": "1"},
            {"type": "function_call", "call_id": "c1", **CALL["function"]},
            {"type": "function_call_output", "call_id": "c1",
             "output": [{"type": "input_text", "text": "5"}, _INPUT_IMAGE]},
            user("And?"),
        ],
        "tools": [{"type": "function", "name": "add", "parameters": SCHEMA}],
        "tool_choice": {"type": "function", "name": "add"},
        "parallel_tool_calls": False,
        "text": {"format": {"type": "json_schema", "name": "output", "schema": SCHEMA}},
        "reasoning": {"effort": "low", "summary": "auto"},
        "max_output_tokens": 99, "top_k": 5, "store": True, "client_metadata": {"a": "b"},
        "include": ["reasoning.encrypted_content"], "prompt_cache_key": "k",
    },
    MESSAGES: {
        "system": [
            {"type": "text", "text": text, **MARK}
            for text in ("x-anthropic-billing-header: 1", "Be brief.", "Be right.")
        ],
        "messages": [
            user([{"type": "text", "text": "Add these"}, _BLOCK]),
            {"role": "assistant", "content": [
                {"type": "thinking", "thinking": "hm", "signature": "another's"},
                {"type": "text", "text": "Wait."},
                {"type": "tool_use", "id": "c1", "name": "add", "input": {"a": 2, "b": 3}},
            ]},
            user([
                {"type": "tool_result", "tool_use_id": "c1",
                 "content": [{"type": "text", "text": "5"}, _BLOCK]},
                {"type": "text", "text": "And?", **MARK},
            ]),
        ],
        "tools": [{"name": "add", "input_schema": SCHEMA, **MARK}],
        "tool_choice": {"type": "tool", "name": "add", "disable_parallel_tool_use": True},
        "output_config": {"format": {"type": "json_schema", "schema": SCHEMA}},
        "thinking": {"type": "enabled", "budget_tokens": 1024},
        "context_management": {"edits": [{"type": "clear_thinking_20251015", "keep": "all"}]},
        "max_tokens": 99, "top_k": 5, "metadata": {"user_id": "u"}, **MARK,
    },
}  # fmt: skip


def read(path, body):
    chat = read_request(json.dumps({"model": "m"} | body).encode(), path)
    return {"messages": list(map(json.loads, chat.messages)), **json.loads(chat.options)}


@pytest.mark.parametrize("path", THE_SAME)
def test_the_engine_gets_the_same_chat_from_each_api(path):
    assert read(path, THE_SAME[path]) == FOR_THE_ENGINE


_LINKED = {"type": "image", "source": {"type": "url", "url": "http://127.0.0.1:9/a.png"}}


@pytest.mark.parametrize(
    ("path", "fields", "named"),
    [
        (RESPONSES, {"previous_response_id": "r"}, "previous_response_id"),
        (RESPONSES, {"conversation": "c"}, "conversation"),
        (RESPONSES, {"background": True}, "background"),
        (RESPONSES, {"context_management": [{"type": "compaction"}]}, "context_management"),
        (RESPONSES, {"include": ["message.output_text.logprobs"]}, "logprobs"),
        (RESPONSES, {"reasoning": {"mode": "pro"}}, "reasoning.mode"),
        (RESPONSES, {"tools": [{"type": "web_search"}]}, "web_search"),
        (RESPONSES, {"tool_choice": {"type": "file_search"}}, "file_search"),
        (RESPONSES, {"input": [{"id": "msg_1"}]}, "item_reference"),
        (RESPONSES, {"input": [user([{"type": "input_image", "file_id": "f"}])]}, "file_id"),
        (RESPONSES, {"input": [{"type": "reasoning", "encrypted_content": "gA"}]}, "encrypted"),
        (RESPONSES, {"messages": [user("a")]}, "messages"),
        (MESSAGES, {"mcp_servers": [{}]}, "mcp_servers"),
        (MESSAGES, {"tools": [{"type": "bash_20250124", "name": "bash"}]}, "bash_20250124"),
        (MESSAGES, {"context_management": {"edits": [{"type": "x"}]}}, "context_management"),
        (MESSAGES, {"messages": [user([{"type": "container_upload"}])]}, "container_upload"),
        (MESSAGES, {"messages": [user([_LINKED])]}, "allow_media_urls"),
    ],
)
def test_what_cannot_be_carried_is_named(path, fields, named):
    with pytest.raises(stoker.BadRequest, match=named):
        read(path, THE_SAME[path] | fields)


@settings(deadline=None, max_examples=300)
@given(st.sampled_from(list(THE_SAME)), st.lists(st.integers(0, 20), min_size=1), VALUES)
def test_a_request_with_any_value_changed_is_read_or_refused(path, turns, value):
    inner = body = json.loads(json.dumps(THE_SAME[path]))
    for turn in turns:
        if inner and isinstance(inner, dict | list):
            keys = list(inner) if isinstance(inner, dict) else range(len(inner))
            outer, key = inner, keys[turn % len(keys)]
            inner = outer[key]
    outer[key] = value
    with suppress(stoker.StokerError):
        read(path, body)


async def answer(cluster, path, stream, chat=(), **more):
    """The SDK's final object. Each event of a stream must fit its type."""
    chat = [user("hi"), *chat]
    if path == MESSAGES:
        api, body = cluster.claude().messages, {"messages": chat, "max_tokens": 99}
    else:
        api, body = cluster.client().responses, {"input": chat}
    if not stream:
        reply = await api.create(model="coder", **body, **more)
        return type(reply).model_validate(reply.to_dict())
    async with api.stream(model="coder", **body, **more) as events:
        seen = [event async for event in events]
        if path == MESSAGES:
            return await events.get_final_message()
    assert [event.sequence_number for event in seen] == list(range(len(seen)))
    TypeAdapter(list[ResponseStreamEvent]).validate_python([each.to_dict() for each in seen[:-1]])
    return Response.model_validate(seen[-1].response.to_dict(warnings=False))


both = pytest.mark.parametrize("path", [RESPONSES, MESSAGES])


@both
async def test_a_reply_comes_back_to_its_engine_as_it_was_made(gateway, keyed, path):
    calls = [CALL | {"extra_content": {"signature": "c2VhbA=="}}, CALL | {"id": "c2"}]
    reply = said("Wait.", "tool_calls", reasoning="hm", tool_calls=calls, details=[{"data": "x"}])
    async with mocked(reply) as mock, gateway(mock.url, keyed=keyed) as cluster:
        for stream in (False, True):
            got = await answer(cluster, path, stream)
            back = (
                [{"role": "assistant", "content": got.content}] if path == MESSAGES else got.output
            )
            await answer(cluster, path, stream, [*back, user("more")])
            assert mock.chats[-1]["messages"][1] == reply["choices"][0]["message"]


async def test_usage_endings_counts_and_context_lengths_are_passed_on(gateway):
    cut = said("So", "length")
    cut["usage"] |= {
        "prompt_tokens_details": {"cached_tokens": 4},
        "completion_tokens_details": {"reasoning_tokens": 1},
    }
    pages = {"/v1/models": {"data": [{"id": "coder", "max_model_len": 4096}]}}
    async with (
        mocked(cut, pages=pages) as mock,
        gateway(mock.url, tenants=tenants_named("ann")) as cluster,
    ):
        for stream in (False, True):
            got = await answer(cluster, RESPONSES, stream)
            assert (got.status, got.incomplete_details.reason) == (
                "incomplete",
                "max_output_tokens",
            )
            assert (got.usage.input_tokens, got.usage.input_tokens_details.cached_tokens) == (9, 4)
            assert got.usage.output_tokens_details.reasoning_tokens == 1
            got = await answer(cluster, MESSAGES, stream)
            assert (got.usage.input_tokens, got.usage.cache_read_input_tokens) == (5, 4)
            assert (got.stop_reason, got.usage.output_tokens) == ("max_tokens", 2)
        client, claude = cluster.client(), cluster.claude()
        counts = (
            await claude.messages.count_tokens(model="coder", messages=[user("hi")]),
            await client.responses.input_tokens.count(model="coder", input="hi"),
        )
        assert [each.input_tokens for each in counts] == [9, 9]
        assert [chat["max_tokens"] for chat in mock.chats[-2:]] == [1, 1]
        assert [each.max_input_tokens async for each in claude.models.list()] == [4096]
        assert (await client.models.retrieve("coder")).context_length == 4096
        cut["choices"][0] |= {"finish_reason": "stop", "stop_reason": "END"}
        for headers in {}, {"Idempotency-Key": "k"}, {"Idempotency-Key": "k"}:
            more = {"stop_sequences": ["END"], "extra_headers": headers}
            got = await answer(cluster, MESSAGES, False, **more)
            assert (got.stop_reason, got.stop_sequence) == ("stop_sequence", "END")


@pytest.mark.parametrize("writer", [Messages, Responses])
def test_a_stream_that_stops_inside_a_tool_call_finishes_that_call_first(writer):
    arguments = '{"text":"hello"}'
    call = {"id": "c1", "function": {"name": "write", "arguments": arguments}}
    message = {"content": "late", "reasoning_content": "hm", "tool_calls": [call]}
    stream = writer("id", "coder", {"echo": {}, "tools": {}})
    stream.add(0, ToolDelta(0, "c1", "write", arguments[:11]))
    stream.end(Answered("id", message, "tool_calls", 1, 0, 1))
    assert [block.text for block in stream._blocks] == [arguments, "hm", "late"]


def test_a_billing_label_takes_only_its_own_line_from_a_system_prompt():
    system = "x-anthropic-billing-header: cc_version=2;\n\nNever push to main."
    body = {"model": "coder", "max_tokens": 5, "system": system, "messages": [user("hi")]}
    first = read_request(json.dumps(body).encode(), MESSAGES).messages[0]
    assert json.loads(first) == {"role": "system", "content": "Never push to main."}


async def test_custom_tools_and_namespaces_are_functions_to_the_engine(gateway):
    grammar = {"type": "grammar", "syntax": "regex", "definition": "d.ff"}
    patch = {"type": "custom", "name": "patch", "format": grammar}
    tools = [{"type": "namespace", "name": "files", "description": "On disk.", "tools": [patch]}]
    call = CALL | {"function": {"name": "files__patch", "arguments": '{"input":"diff"}'}}
    async with mocked(said(None, tool_calls=[call])) as mock, gateway(mock.url) as cluster:
        back = []
        for stream in (False, True):
            (item,) = back = (await answer(cluster, RESPONSES, stream, back, tools=tools)).output
            assert (item.namespace, item.name, item.input) == ("files", "patch", "diff")
    offered = mock.chats[0]["tools"][0]["function"]
    assert offered["name"] == "files__patch"
    assert offered["description"].startswith("On disk.") and offered["description"].endswith("d.ff")
    assert mock.chats[1]["messages"][1]["tool_calls"] == [call]


def open_stream(cluster, path):
    chat, client = [user("hi")], cluster.client()
    if path == RESPONSES:
        return client.responses.create(model="coder", input=chat, stream=True)
    api = client.chat.completions if path == CHAT else cluster.claude().messages
    return api.create(model="coder", messages=chat, max_tokens=99, stream=True)


def calling(index, arguments, **name):
    call = {"index": index, "function": {"arguments": arguments, **name}}
    return delta(tool_calls=[call | ({"id": f"c{index}", "type": "function"} if name else {})])


@pytest.mark.parametrize(
    ("path", "live"),
    [
        (CHAT, "THOUGHT ANSWER FIRST SECOND"),
        (RESPONSES, "THOUGHT ANSWER"),
        (RESPONSES, "THOUGHT FIRST SECOND"),
        (MESSAGES, "THOUGHT ANSWER"),
    ],
)
async def test_reasoning_text_and_arguments_arrive_as_they_are_made(gateway, keyed, path, live):
    made = {
        "THOUGHT": delta(reasoning_content="THOUGHT"),
        "ANSWER": delta(content="ANSWER"),
        "FIRST": calling(0, '{"a":"FIRST', name="add"),
        "SECOND": calling(0, 'SECOND"}'),
    }
    made = {word: made[word] for word in live.split()}
    ending = delta("tool_calls" if "FIRST" in made else "stop")
    heard = {word: asyncio.Event() for word in made}
    script = [each for word in made for each in (made[word], heard[word])]
    async with (
        mocked(streamed(*script, ending, DONE)) as mock,
        gateway(mock.url, keyed=keyed) as cluster,
        asyncio.timeout(60),
    ):
        async for event in await open_stream(cluster, path):
            for word in made:
                if word in event.to_json():
                    heard[word].set()
    assert all(each.is_set() for each in heard.values()) and len(mock.chats) == 1


@both
async def test_no_tool_call_is_finished_in_a_reply_that_fails(gateway, path):
    heard, seen = asyncio.Event(), []
    broken = streamed(calling(0, "{}", name="a"), calling(1, "{}", name="b"), heard, cut=True)
    async with mocked(broken, said("No tools.")) as mock, gateway(mock.url) as cluster:
        with pytest.raises((openai.APIError, anthropic.APIError), match="mid-reply"):
            async for event in await open_stream(cluster, path):
                seen.append(event.type)
                heard.set()
    assert seen[-1].endswith("delta") and not [t for t in seen if t.endswith(("done", "stop"))]


async def test_errors_have_anthropics_shape(gateway):
    too_long = (400, {"error": {"message": "This model's maximum context length is 8 tokens"}})
    async with mocked(too_long) as mock, gateway(mock.url) as cluster:
        for tenant, model, status, kind, words in [
            ("nobody", "coder", 401, "authentication_error", "token"),
            ("ann", "opus", 404, "not_found_error", "coder"),
            ("ann", "coder", 400, "invalid_request_error", "prompt is too long"),
        ]:
            with pytest.raises(anthropic.APIStatusError, match=words) as error:
                create = cluster.claude(tenant).messages.create
                await create(model=model, messages=[user("hi")], max_tokens=9, stream=True)
            body = error.value.body
            assert (error.value.status_code, body["error"]["type"]) == (status, kind)
            assert body["type"] == "error"


@pytest.mark.parametrize(("engine", "rest"), [("llamacpp", "1]"), ("openai", "[1]")])
async def test_a_begun_answer_is_continued_and_not_repeated(gateway, engine, rest):
    async def echo(request):
        return web.json_response(said((await request.json())["messages"][-1]["content"] + "1]"))

    async with mocked(echo) as mock, gateway(mock.url, engine=engine) as cluster:
        for stream in (False, True):
            got = await answer(cluster, MESSAGES, stream, [{"role": "assistant", "content": "["}])
            asked = [chat for chat in mock.chats if chat["messages"][-1]["content"] == "["]
            assert got.content[0].text == rest and asked[-1]["continue_final_message"]
