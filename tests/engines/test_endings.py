"""An older vLLM says `tool_calls` of a reply that it aborted, so that reason needs proof."""

import asyncio
import json

import pytest
from aiohttp import web

from stoker.protocol.outcomes import Retry
from tests.engines.mock import ask, engine_on, failure, said

CALLS = [{"id": n, "function": {"name": n, "arguments": "{}"}} for n in ("debit", "credit")]
TOOLS = json.dumps({"tools": [{"function": {"name": call["id"]}} for call in CALLS]}).encode()
END_OF_CALL, END_OF_TEXT = 7, 2


def older(*lengths, lists_tokens=True):
    """Each reply has so many of the calls, and the last length holds for ever."""
    lengths = list(lengths)

    async def answer(request):
        asked = await request.json()
        if allowed := asked.get("allowed_token_ids"):
            ends = allowed == [END_OF_TEXT]
            body, tokens = said("", "stop" if ends else "length"), allowed * (1 if ends else 2)
        else:
            kept = lengths.pop(0) if len(lengths) > 1 else lengths[0]
            body = said(None, "tool_calls", tool_calls=CALLS[:kept])
            tokens = [END_OF_CALL] * kept + [END_OF_TEXT] * (kept == len(CALLS))
        if lists_tokens and asked.get("return_token_ids"):
            body["choices"][0]["token_ids"] = tokens
        return web.json_response(body)

    return answer


def vllm(answer, version="0.27.0"):
    return engine_on(answer, kind="vllm", pages={"/version": {"version": version}})


@pytest.mark.parametrize("version", ["0.10.1", "0.27.0", ""])
@pytest.mark.parametrize(
    ("lengths", "lists_tokens"), [((1, 1, 2), True), ((1, 2), False), ((2, 1), False)]
)
async def test_an_abort_between_two_tool_calls_is_not_committed(version, lengths, lists_tokens):
    async with vllm(older(*lengths, lists_tokens=lists_tokens), version) as (engine, _):
        result = await ask(engine, TOOLS)
    assert (len(json.loads(result.value)["tool_calls"]), result.finish_reason) == (2, "tool_calls")


async def test_a_reply_that_is_always_cut_is_said_to_be():
    async with vllm(older(1)) as (engine, _):
        assert (await ask(engine, TOOLS)).finish_reason == "length"


@pytest.mark.parametrize(("version", "extra"), [("0.9.2", 0), ("0.27.0", 1), ("0.36.0", 0)])
async def test_whole_replies_are_asked_for_once(version, extra):
    async with vllm(older(2), version) as (engine, mock):
        for _ in range(3):
            assert (await ask(engine, TOOLS)).finish_reason == "tool_calls"
    assert len(mock.chats) == 3 + extra


@pytest.mark.parametrize("page", [{"version": "0.27.0"}, (404, "no"), (429, "later")])
async def test_the_default_adapter_checks_a_server_that_says_it_is_a_vllm(page):
    pages = {"/v1/models": {"data": [{"id": "p", "owned_by": "vllm"}]}, "/version": page}
    async with engine_on(older(1, 2), pages=pages) as (engine, _):
        result = await ask(engine, TOOLS, on_text=len)
    assert len(json.loads(result.value)["tool_calls"]) == 2


@pytest.mark.parametrize(("owner", "version"), [("vllm", "0.36.0"), ("other", "0.27.0")])
async def test_the_default_adapter_asks_nothing_more_of_other_servers(owner, version):
    pages = {"/v1/models": {"data": [{"owned_by": owner}]}, "/version": {"version": version}}
    async with engine_on(older(2), pages=pages) as (engine, mock):
        await ask(engine, TOOLS)
    assert [set(chat) for chat in mock.chats] == [{"tools", "model", "stream", "messages"}]


async def test_a_server_that_cannot_say_which_tokens_end_replies_is_asked_once():
    answer, probes = older(2), []

    async def refuse_probes(request):
        if "allowed_token_ids" not in await request.json():
            return await answer(request)
        probes.append(request)
        await asyncio.sleep(2.5)
        return web.Response(status=400, text="unknown field")

    async with vllm(refuse_probes) as (engine, _):
        results = await asyncio.gather(*(ask(engine, TOOLS, timeout_s=2) for _ in range(4)))
    assert [result.finish_reason for result in results] == ["tool_calls"] * 4
    assert len(probes) == 1


async def test_a_second_request_that_must_wait_long_leaves_for_another_server():
    answers = [older(2, lists_tokens=False)]

    async def limited(request):
        if answers:
            return await answers.pop()(request)
        return web.Response(status=429, headers={"Retry-After": "600"})

    async with vllm(limited) as (engine, _), asyncio.timeout(30):
        assert failure(await ask(engine, TOOLS, may_move=True)) == ("Overloaded", Retry.FREE)
