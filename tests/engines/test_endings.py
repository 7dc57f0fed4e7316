"""An older vLLM says `tool_calls` of a reply that it aborted, so that reason needs proof."""

import asyncio
import json

import pytest
from aiohttp import web

from stoker.protocol.outcomes import OutcomeStatus, Retry
from tests.engines.mock import DONE, ask, delta, engine_on, failure, said, streamed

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


def disguised(version, answer):
    """As LiteLLM passes on a vLLM, which has no fingerprint before 0.20."""
    signed = {"system_fingerprint": f"vllm-{version}-tp2-d4572b80"} if version else {}

    async def relay(request):
        body = json.loads((await answer(request)).text)
        (choice,) = body["choices"]
        if not (await request.json())["stream"]:
            body["choices"] = [{"stop_reason": None, "token_ids": None} | choice]
            return web.json_response(body | signed)
        calls = [call | {"index": n} for n, call in enumerate(choice["message"]["tool_calls"])]
        text = delta(content="Paying.")
        text["choices"][0]["token_ids"] = None
        end = delta("tool_calls") | signed
        return await streamed(text, delta(tool_calls=calls), end, DONE)(request)

    return relay


@pytest.mark.parametrize("version", ["0.27.0", "0.29.1rc1.dev145", ""])
@pytest.mark.parametrize("stream", [False, True])
async def test_an_older_vllm_behind_a_proxy_is_known_by_its_reply(version, stream):
    heard = []
    async with engine_on(disguised(version, older(1, 2))) as (engine, mock):
        result = await ask(engine, TOOLS, on_text=heard.append if stream else None)
        assert len(json.loads(result.value)["tool_calls"]) == 2 and len(heard) == 2 * stream
        await ask(engine, TOOLS)
        mock.chats.clear()
        assert (await ask(engine, TOOLS, on_text=len)).finish_reason == "tool_calls"
        assert [chat["stream"] for chat in mock.chats] == [False]


async def test_a_newer_vllm_behind_a_proxy_goes_on_streaming():
    async with engine_on(disguised("0.36.0", older(2))) as (engine, mock):
        await asyncio.gather(*(ask(engine, TOOLS, on_text=len) for _ in range(5)))
        mock.chats.clear()
        await ask(engine, TOOLS, on_text=len)
    assert [chat["stream"] for chat in mock.chats] == [True]


async def test_a_stream_shows_that_an_older_vllm_has_taken_another_servers_place():
    async with engine_on(said(), disguised("0.27.0", older(1, 2))) as (engine, _):
        await ask(engine)
        result = await ask(engine, TOOLS, on_text=len)
    assert len(json.loads(result.value)["tool_calls"]) == 2


async def test_a_proxy_that_refuses_the_list_of_tokens_in_any_words_still_serves():
    answer = disguised("0.27.0", older(1, 2))

    async def strict(request):
        if "return_token_ids" in await request.json():
            return web.Response(status=400, text="invalid request")
        return await answer(request)

    async with engine_on(strict) as (engine, mock):
        for _ in range(2):
            assert len(json.loads((await ask(engine, TOOLS)).value)["tool_calls"]) == 2
    assert sum("return_token_ids" in chat for chat in mock.chats) == 1


@pytest.mark.parametrize("earlier", [0, 1])
async def test_a_reply_of_a_proxys_fallback_does_not_vouch_for_its_vllm(earlier):
    marked = {"choices": [said()["choices"][0] | {"stop_reason": None, "token_ids": None}]}
    answers = [*[marked] * earlier, said(), disguised("", older(1, 2))]
    async with engine_on(*answers) as (engine, _):
        for _ in range(earlier + 1):
            await ask(engine)
        result = await ask(engine, TOOLS, on_text=len)
    assert len(json.loads(result.value)["tool_calls"]) == 2


async def test_a_server_that_looks_like_a_vllm_only_in_streams_is_doubted_once():
    async def answer(request):
        stream = (await request.json())["stream"]
        return await (disguised("", older(2)) if stream else older(2))(request)

    async with engine_on(answer) as (engine, mock):
        for _ in range(2):
            await ask(engine, TOOLS, on_text=len)
    assert [chat["stream"] for chat in mock.chats] == [True, False, True]


async def test_a_server_that_nothing_names_gets_no_call_with_tools():
    """It could be an older vLLM whose every mark a proxy strips."""
    async with engine_on(older(1, 2), kind="") as (engine, mock):
        result = await ask(engine, TOOLS)
        assert failure(result) == ("UnknownEngine", Retry.NEVER) and not mock.chats
        assert b"Set `engine`" in result.value
        mock.answers = [said()]
        assert (await ask(engine)).status is OutcomeStatus.OK
