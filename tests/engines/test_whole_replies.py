"""A cut reply is never taken for whole, and a whole one is neither cut nor called so."""

import json

import pytest
from aiohttp import web

from stoker.control.executors import Completion
from stoker.protocol.outcomes import Retry
from tests.engines.mock import DONE, ask, delta, engine_on, failure, said, streamed

WRAPPER = "provider_specific_fields"


@pytest.mark.parametrize("place", ["choice", "message", "an earlier piece"])
@pytest.mark.parametrize(
    ("sign", "retry"),
    [
        ({"native_finish_reason": "abort"}, Retry.FREE),
        ({"native_finish_reason": "repetition"}, Retry.COUNTED),
        ({"stop_reason": "repetition_detected"}, Retry.COUNTED),
    ],
)
async def test_an_abort_that_litellm_calls_stop_is_not_committed(sign, retry, place):
    answer = said("12", **{WRAPPER: sign if place == "message" else None})
    if place == "choice":
        answer["choices"][0][WRAPPER] = sign
    elif place != "message":
        answer = streamed(delta(content="12", **{WRAPPER: sign}), delta("stop"), DONE)
    async with engine_on(answer) as (engine, _):
        assert failure(await ask(engine, on_text=[].append)) == ("EngineError", retry)


async def test_a_whole_reply_that_litellm_has_renamed_is_committed():
    answer = said("1234")
    answer["choices"][0][WRAPPER] = {"native_finish_reason": "end_turn", "stop_reason": None}
    async with engine_on(answer) as (engine, _):
        assert (await ask(engine)).finish_reason == "stop"


async def test_a_tool_call_far_past_the_context_that_was_listed_is_whole():
    call = {"id": "a", "type": "function", "function": {"name": "f", "arguments": "{}"}}
    answer = said(None, "tool_calls", tool_calls=[call])
    answer["usage"]["prompt_tokens"] = 10_000
    pages = {"/v1/models": {"data": [{"id": "p", "max_model_len": 8192}]}}
    async with engine_on(answer, pages=pages) as (engine, _):
        assert (await ask(engine)).finish_reason == "tool_calls"


@pytest.mark.parametrize("echoes", [True, False])
async def test_a_continuation_that_begins_like_its_prefill_keeps_its_start(echoes):
    async def go_on(request):
        prefill = (await request.json())["messages"][-1]["content"]
        return web.json_response(said(prefill * echoes + "[1, 2]]"))

    messages = [b'{"role":"user","content":"JSON"}', b'{"role":"assistant","content":"["}']
    async with engine_on(go_on, kind="llamacpp") as (engine, _):
        result = await engine.complete(Completion("c", messages, b'{"echo":false}', verbatim=True))
    assert json.loads(result.value)["content"] == "[1, 2]]"
