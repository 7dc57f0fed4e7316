"""By default a stream is committed only if its engine accounts for every token."""

import json
from random import Random

import pytest
from aiohttp import web

from stoker.protocol.deltas import Reasoning
from tests.engines.mock import DONE, ask, delta, engine_on, joined, said, streamed

TOOLS = b'{"tools": [{"function": {"name": "log"}}]}'
VERSIONS = {"vllm": "0.36.0", "sglang": "1.0.1", "llamacpp": ""}


async def tokenize(request):
    data = (await request.json())["content"].encode()
    return web.json_response({"tokens": [{"piece": chr(b) if b < 128 else [b]} for b in data]})


async def detokenize(request):
    return web.json_response({"text": bytes((await request.json())["tokens"]).decode().strip("\0")})


def pages_of(engine, version=None, **info):
    told = {"version": VERSIONS.get(engine, "") if version is None else version, **info}
    return {
        "/v1/models": {"data": [{"id": "p", "owned_by": engine}]},
        "/version": told,
        "/server_info": told,
        "/tokenize": tokenize,
        "/detokenize": detokenize,
    }


def counting(text, proxy=list, thought=""):
    """A token is a byte, and a piece a character. It has the counts that it is asked for."""
    pieces = [(each, {"content": each}) for each in text]
    if thought:
        pieces[:0] = (
            ("<think>", None),
            (thought, {"reasoning_content": thought}),
            ("</think>", None),
        )

    async def answer(request):
        asked, chunks, made = await request.json(), [], b""
        if not asked["stream"]:
            return web.json_response(said(text))
        for piece, fields in [*pieces, ("\0", {"finish_reason": "stop"})]:
            chunk, made = delta(**fields or {}), made + piece.encode()
            if asked["stream_options"].get("continuous_usage_stats"):
                chunk["usage"] = {"completion_tokens": len(made)}
            if asked.get("timings_per_token"):
                chunk["timings"] = {"predicted_n": len(made)}
            if asked.get("return_token_ids"):
                chunk["choices"][0]["token_ids"] = [*piece.encode()]
            if fields or asked.get("return_token_ids"):
                chunks.append(chunk)
        last = {"choices": [], "usage": {"completion_tokens": len(made)}}
        if asked.get("return_output_ids_in_sglext"):
            last["sglext"] = {"output_ids": [[*made]]}
        return await streamed(*proxy(chunks[:-1]), chunks[-1], last, DONE)(request)

    return answer


def spoil(rng):
    """Drops, repeats or turns round a run of pieces, or begins the reply anew."""

    def proxy(pieces):
        start, end = sorted(rng.sample(range(len(pieces) + 1), 2))
        run = pieces[start:end]
        spoilt = rng.choice([[], run * 2, run + pieces[:end], run[::-1] * (len(run) > 1)])
        return pieces[:start] + spoilt + pieces[end:]

    return proxy


@pytest.mark.parametrize("named", [True, False])
@pytest.mark.parametrize(("kind", "version"), [*VERSIONS.items(), ("vllm", "0.27.0")])
async def test_a_sound_stream_is_committed_and_a_spoilt_one_is_not(kind, version, named):
    config = {"kind": kind * named, "pages": pages_of(kind, version), "stream": "checked"}
    async with engine_on(**config) as (engine, mock):
        for seed in range(200):
            rng, shown, spoilt = Random(seed), [], seed % 2
            text = "".join(rng.choices("100 é😀", k=rng.randint(2, 6))) + "."
            mock.answers, mock.chats = [counting(text, spoil(rng) if spoilt else list)], []
            result = await ask(engine, on_text=shown.append, on_reset=shown.clear)
            assert json.loads(result.value)["content"] == "".join(shown) == text, seed
            assert [chat["stream"] for chat in mock.chats] == [True] + [False] * spoilt, seed


@pytest.mark.parametrize(
    ("kind", "version", "options", "streams"),
    [
        ("openai", "", b"{}", False),
        ("vllm", "0.10.1", b"{}", False),
        ("vllm", "0.36.0", TOOLS, True),
        ("vllm", "0.36.0", b'{"include_reasoning": false}', False),
        ("vllm", "0.36.0", b'{"n": 2}', False),
        ("sglang", "0.5.11", b"{}", False),
        ("sglang", "1.0.1", TOOLS, False),
        ("sglang", "1.0.1", b'{"stop": "x"}', True),
        ("llamacpp", "", TOOLS, False),
        ("llamacpp", "", b'{"stop": "x"}', False),
    ],
)
@pytest.mark.parametrize("stream", ["checked", "trusted"])
async def test_a_call_streams_if_it_can_be_proved_or_is_vouched_for(
    kind, version, options, streams, stream
):
    config, shown = {"kind": kind, "pages": pages_of(kind, version), "stream": stream}, []
    async with engine_on(counting("103"), **config) as (engine, mock):
        await ask(engine, options, on_text=shown.append)
    assert [chat["stream"] for chat in mock.chats] == [streams or stream == "trusted"]
    assert "".join(shown) == "103"


@pytest.mark.parametrize(
    ("kind", "parser", "proved"),
    [
        ("vllm", "", True),
        ("sglang", "qwen3", True),
        ("sglang", "kimi", False),
        ("llamacpp", "", False),
    ],
)
async def test_reasoning_is_proved_or_ends_the_stream_before_any_text(kind, parser, proved):
    config = {"kind": kind, "pages": pages_of(kind, reasoning_parser=parser), "stream": "checked"}
    async with engine_on(counting("103", thought="hm"), **config) as (engine, mock):
        await ask(engine, on_text=(shown := []).append)
    assert joined(shown) == [Reasoning("hm")] * proved + ["103"] and len(mock.chats) == 2 - proved


async def parse_function_call(request):
    """As SGLang's parser of Qwen's tool calls does."""
    asked = await request.json()
    assert (asked["tool_call_parser"], asked["tools"][0]["function"]["name"]) == ("qwen", "log")
    text, *made = asked["text"].replace("</tool_call>", "").split("<tool_call>")
    calls = [{"name": "log", "parameters": json.dumps(json.loads(each))} for each in made]
    return web.json_response({"normal_text": text.strip(), "calls": calls})


def sglang_with(**parsers):
    pages = pages_of("sglang", **parsers) | {"/parse_function_call": parse_function_call}
    return engine_on(kind="sglang", pages=pages, stream="checked")


async def test_sglang_s_own_parser_proves_a_stream_of_tool_calls():
    made = b'<think>hm</think>So\n<tool_call>{"n":103}</tool_call><tool_call>{}</tool_call>'
    pieces = [{"reasoning_content": it} for it in "hm"] + [{"content": it} for it in ("S", "o\n")]
    for index, arguments in enumerate(['{"n":103}', "{}"]):
        first = {"id": f"c{index}", "function": {"name": "log"}}
        calls = [first, *({"function": {"arguments": it}} for it in arguments)]
        pieces += [{"tool_calls": [call | {"index": index}]} for call in calls]
    chunks = [delta(**it) | {"usage": {"completion_tokens": n}} for n, it in enumerate(pieces, 1)]
    end = delta("tool_calls"), {"choices": [], "sglext": {"output_ids": [[*made]]}}, DONE
    for lost in range(len(chunks) + 1):
        async with sglang_with(reasoning_parser="qwen3", tool_call_parser="qwen") as (engine, mock):
            mock.answers = [streamed(*chunks[:lost], *chunks[lost + 1 :], *end), said("again")]
            result = await ask(engine, TOOLS, on_text=len)
        assert json.loads(result.value)["content"] == ("again" if lost < len(chunks) else "So\n")


@pytest.mark.parametrize(
    ("tools", "reasoning", "choice"),
    [("mistral", "", "auto"), ("qwen", "kimi", "auto"), ("qwen", "", "required")],
)
async def test_sglang_is_not_asked_for_a_stream_that_its_parsers_may_not_prove(
    tools, reasoning, choice
):
    options = json.dumps(json.loads(TOOLS) | {"tool_choice": choice}).encode()
    async with sglang_with(reasoning_parser=reasoning, tool_call_parser=tools) as (engine, mock):
        await ask(engine, options, on_text=len)
    assert [chat["stream"] for chat in mock.chats] == [False]


@pytest.mark.parametrize("kind", VERSIONS)
async def test_a_stream_whose_counts_a_proxy_strips_ends_before_any_text(kind):
    answer = counting("103", lambda _: [delta(content=digit) for digit in "13"])
    async with engine_on(answer, kind=kind, pages=pages_of(kind), stream="checked") as (engine, _):
        await ask(engine, on_text=(shown := []).append)
    assert shown == ["103"]


@pytest.mark.parametrize("kind", ["sglang", "llamacpp"])
@pytest.mark.parametrize(("text", "requests"), [("cafe", 1), ("café", 2)])
async def test_without_the_tokenizer_only_a_token_a_piece_is_proof(kind, text, requests):
    pages = pages_of(kind) | dict.fromkeys(["/tokenize", "/detokenize"], (404, "no"))
    async with engine_on(counting(text), kind=kind, pages=pages, stream="checked") as (
        engine,
        mock,
    ):
        await ask(engine, on_text=len)
    assert len(mock.chats) == requests


@pytest.mark.parametrize("kind", VERSIONS)
async def test_counts_that_show_a_fault_outweigh_the_operator_s_word(kind):
    answer = counting("103", lambda pieces: pieces[:2] + pieces[1:])
    async with engine_on(answer, kind=kind, pages=pages_of(kind), stream="trusted") as (engine, _):
        assert json.loads((await ask(engine, on_text=len)).value)["content"] == "103"


@pytest.mark.parametrize("ids", ["11222", "11112", "12345"])
async def test_the_ids_and_roles_of_a_stream_s_pieces_mean_nothing(ids):
    chunks = [delta(None if it else "stop", role="assistant", content=it) for it in [*"abcd", ""]]
    chunks = [chunk | {"id": id} for chunk, id in zip(chunks, ids, strict=True)]
    usage = {"usage": {"completion_tokens": 2}}
    async with engine_on(streamed(*chunks, usage, DONE), stream="trusted") as (engine, mock):
        assert json.loads((await ask(engine, on_text=len)).value)["content"] == "abcd"
    assert len(mock.chats) == 1
