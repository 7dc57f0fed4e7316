"""A stand-in that poses as vLLM streams as one does."""

import json
from itertools import accumulate

import aiohttp
import pytest
from msgspec.structs import replace

from stoker.standins.pacing import MARK_STRIDE, marks_of
from stoker.standins.server import FleetSpec, Served, serving
from stoker.standins.spec import ModelSpec
from stoker.standins.text import Conversation, instruction

SPEC = ModelSpec(adapter="vllm", by_token=True, source_text=True, block_tokens=16, time_factor=0.02)
TOOLS = [{"type": "function", "function": {"name": name}} for name in ("read", "edit")]
PROMPT = "x" * 400 + instruction(200, "a1", tool=1)
USER = {"role": "user", "content": PROMPT}


async def post(url, **fields):
    body = {"messages": [USER], "tools": TOOLS, **fields}
    async with aiohttp.request("POST", f"{url}/v1/chat/completions", json=body) as got:
        return await got.text()


@pytest.mark.parametrize("engine", ["lane", "batched"])
@pytest.mark.parametrize(("interval", "sizes"), [(None, [1] * 200), (8, [1, *[8] * 24, 7])])
@pytest.mark.parametrize("steps", [1, 3])
async def test_events_add_up_to_the_unstreamed_reply(engine, interval, sizes, steps):
    spec = replace(SPEC, engine=engine, steps_per_write=steps)
    made, fleet = [], FleetSpec([Served("m", spec=spec)])
    async with serving(fleet, on_made=lambda *mark: made.append(mark)) as urls:
        whole = json.loads(await post(urls["m"]))
        counts = {"include_usage": True, "continuous_usage_stats": True}
        options = {"stream_options": counts, "return_token_ids": True, "stream_interval": interval}
        *events, done, _ = (await post(urls["m"], stream=True, **options)).split("\n\n")
    opening, *pieces, closing = (json.loads(each.removeprefix("data: ")) for each in events)
    choices = [piece["choices"][0] for piece in pieces]
    assert done == "data: [DONE]"
    assert len(opening["prompt_token_ids"]) == whole["usage"]["prompt_tokens"]
    assert [len(choice["token_ids"]) for choice in choices] == sizes
    assert [piece["usage"]["completion_tokens"] for piece in pieces] == [*accumulate(sizes)]
    assert closing["usage"]["completion_tokens"] == 200
    assert [each["finish_reason"] for each in choices if each["finish_reason"]] == ["tool_calls"]

    message = whole["choices"][0]["message"]
    calls = [call["function"] for each in choices for call in each["delta"].get("tool_calls", ())]
    content = "".join(each["delta"].get("content", "") for each in choices)
    arguments = "".join(call["arguments"] for call in calls)
    assert content == message["content"]
    assert {"name": calls[0]["name"], "arguments": arguments} == message["tool_calls"][0][
        "function"
    ]
    assert calls[0]["name"] == "edit"

    reference = Conversation(source_text=True)
    reference.add(PROMPT)
    assert content + json.loads(arguments)["text"] == reference.reply(200)
    key, first = marks_of(content)
    offsets = [0, *range(first, len(content + arguments), MARK_STRIDE)]
    assert [mark[:3] for mark in made] == [("a1", key, offset) for offset in offsets]


async def test_a_reply_with_a_tool_call_is_cached_for_the_next_request():
    async with serving(FleetSpec([Served("m", spec=SPEC)])) as urls:
        first = json.loads(await post(urls["m"]))
        chat = [USER, first["choices"][0]["message"], {"role": "tool", "content": "y" * 100}]
        usage = json.loads(await post(urls["m"], messages=chat))["usage"]
    known = first["usage"]["total_tokens"]
    assert usage["prompt_tokens_details"]["cached_tokens"] > known - 2 * SPEC.block_tokens
