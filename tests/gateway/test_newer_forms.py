"""Prewarming, compaction, and tools that come and go, as the official clients use them."""

import json

import openai
import pytest
from openai.types.responses import ResponseStreamEvent
from pydantic import TypeAdapter

import stoker
from stoker.gateway.bodies import read_request
from tests.engines.mock import mocked, said
from tests.gateway.test_apis import MESSAGES, RESPONSES, answer
from tests.gateway.test_gateway import CALL, user

FIND = {"name": "find", "input_schema": {"type": "object"}}
FUNCTION = {"type": "function", "name": "find", "parameters": {"type": "object"}}


def sent(path, **fields):
    chat = read_request(json.dumps({"model": "coder", **fields}).encode(), path)
    return json.loads(chat.options) | {"messages": [*map(json.loads, chat.messages)]}


def tools_in(request):
    return [tool["function"]["name"] for tool in request.get("tools", ())]


@pytest.mark.parametrize("stream", [False, True])
async def test_a_request_to_prewarm_makes_one_token_and_shows_none(gateway, keyed, stream):
    async with mocked(said("So", "length")) as mock, gateway(mock.url, keyed=keyed) as cluster:
        warm = {"prompt_cache_options": {"prewarm": True}}
        got = await answer(cluster, RESPONSES, stream, max_output_tokens=99, **warm)
        assert (got.output, got.status, got.usage.output_tokens) == ([], "completed", 0)
        got = await cluster.client().chat.completions.create(
            model="coder", messages=[user("hi")], max_completion_tokens=99, extra_body=warm
        )
        assert got.choices[0].message.content == ""
        ask = {"model": "coder", "max_tokens": 0, "messages": [user("hi")]}
        if stream:
            async with cluster.claude().messages.stream(**ask) as events:
                got = await events.get_final_message()
        else:
            got = await cluster.claude().messages.create(**ask)
        assert (got.content, got.stop_reason, got.usage.input_tokens) == ([], "max_tokens", 9)
    assert [(it["max_tokens"], it.get("max_completion_tokens")) for it in mock.chats] == [
        (1, None)
    ] * 3


HISTORY = [
    {"role": "developer", "content": "Be right."},
    {"type": "additional_tools", "role": "developer", "tools": [FUNCTION]},
    user("Add these"),
    {"type": "function_call", "call_id": "c1", **CALL["function"]},
    {"type": "function_call_output", "call_id": "c1", "output": "a long result"},
    {"role": "assistant", "content": "A long reply"},
    user("And those"),
]


def check_goes_on_from_the_summary(request):
    system, asked = request["messages"]
    assert (system["content"], asked["role"], tools_in(request)) == ("Be right.", "user", ["find"])
    assert asked["content"].startswith("Add these\n\nAnd those\n\n")
    assert asked["content"].endswith("\n\nIt was five.\n\nGo on")


async def test_a_compacted_chat_goes_on_from_the_model_s_summary(gateway, keyed):
    async with mocked(said("It was five.")) as mock, gateway(mock.url, keyed=keyed) as cluster:
        responses = cluster.client().responses
        await responses.create(model="coder", input=HISTORY[:-1])
        compacted = await responses.compact(model="coder", input=HISTORY)
        before, asked = mock.chats
        assert asked["messages"][:-1] == before["messages"] and asked["tools"] == before["tools"]
        assert asked["tool_choice"] == "none" and "summary" in asked["messages"][-1]["content"]
        await responses.create(model="coder", input=[*compacted.output, user("Go on")])
        check_goes_on_from_the_summary(mock.chats[-1])

        trigger = [*HISTORY, {"type": "compaction_trigger"}]
        events = [
            it async for it in await responses.create(model="coder", input=trigger, stream=True)
        ]
        for event in events:
            TypeAdapter(ResponseStreamEvent).validate_python(event.to_dict())
        (item,) = (it.item for it in events if it.type == "response.output_item.done")
        assert events[-1].response.output == [item] and item.type == "compaction"
        await responses.create(model="coder", input=[*HISTORY, item, user("Go on")])
        check_goes_on_from_the_summary(mock.chats[-1])


@pytest.mark.parametrize(
    "reply",
    [
        said("It was", "length"),
        said(" "),
        said("Let me look.", "tool_calls", tool_calls=[CALL]),
        said("Sorry.", refusal="I cannot do that."),
    ],
)
async def test_a_summary_that_is_cut_or_empty_is_an_error(gateway, reply):
    async with mocked(reply) as mock, gateway(mock.url) as cluster:
        with pytest.raises(openai.InternalServerError, match="no whole summary"):
            await cluster.client().responses.compact(model="coder", input="hi")


@pytest.mark.parametrize("stream", [False, True])
async def test_a_client_can_search_for_tools(gateway, stream):
    search = {"type": "tool_search", "execution": "client", "parameters": {"type": "object"}}
    call = CALL | {"function": {"name": "tool_search", "arguments": '{"q":"f"}'}}
    async with (
        mocked(said(None, "tool_calls", tool_calls=[call])) as mock,
        gateway(mock.url) as cluster,
    ):
        (item,) = (await answer(cluster, RESPONSES, stream, tools=[search])).output
        assert (item.type, item.call_id, item.arguments) == ("tool_search_call", "c1", {"q": "f"})
        found = {"type": "tool_search_output", "call_id": "c1", "tools": [FUNCTION]}
        await answer(cluster, RESPONSES, stream, [item, found], tools=[search])
    assert tools_in(request := mock.chats[-1]) == ["tool_search", "find"]
    assert request["messages"][1]["tool_calls"] == [call]
    assert request["messages"][2]["content"] == "You can now call: find"


def test_a_later_item_changes_the_settings():
    update = {"type": "configuration_update", "reasoning": {"effort": "high"}}
    request = sent(RESPONSES, input=[update, user("hi")], reasoning={"effort": "low"})
    assert (request["reasoning_effort"], request["messages"]) == ("high", [user("hi")])


def test_search_results_and_found_tools_become_text():
    found = {"type": "tool_reference", "tool_name": "find"}
    result = {
        "type": "search_result",
        "source": "a.md",
        "title": "A",
        "content": [{"type": "text", "text": "x"}],
    }
    blocks = [{"type": "tool_result", "tool_use_id": "t", "content": [found, result]}, result]
    request = sent(MESSAGES, messages=[user(blocks)], thinking={"type": "between_tools"})
    shown = "A\nSource: a.md\n\nx"
    assert [m["content"] for m in request["messages"]] == [
        f"You can now call: find\n\n{shown}",
        shown,
    ]
    assert request["reasoning_effort"] == "none"


def test_system_messages_change_the_tools_and_can_expire():
    def change(kind, **tool):
        tool["type"] = "tool_definition" if "definition" in tool else "tool_reference"
        return {"role": "system", "content": [{"type": f"tool_{kind}", "tool": tool}]}

    note = {"role": "system", "content": "Hurry.", "clear_at": "next_user_message"}
    chat = [
        user("a"),
        note,
        change("removal", name="find"),
        change("addition", definition=FIND | {"name": "new"}),
    ]
    request = sent(MESSAGES, tools=[FIND], messages=chat)
    assert (tools_in(request), [m["content"] for m in request["messages"]]) == (
        ["new"],
        ["a", "Hurry."],
    )
    request = sent(
        MESSAGES, tools=[FIND], messages=[*chat, user("b"), change("addition", name="find")]
    )
    assert (tools_in(request), request["messages"]) == (["new", "find"], [user("a"), user("b")])


@pytest.mark.parametrize(
    ("item", "words"),
    [
        ({"type": "compaction", "encrypted_content": "gAAAA"}, "another provider"),
        ({"type": "compaction_trigger"}, "last item"),
        ({"type": "configuration_update", "tools": {"remove": [FUNCTION]}}, "`tools`"),
        ({"type": "additional_tools", "tools": [{"type": "tool_search"}]}, "no engine has"),
    ],
)
def test_what_cannot_be_served_is_refused(item, words):
    with pytest.raises(stoker.BadRequest, match=words):
        sent(RESPONSES, input=[item, user("hi")])
