"""What a stream commits is the reply that the server made, or nothing."""

import asyncio
import gzip
import json
import zlib
from contextlib import aclosing
from itertools import accumulate, pairwise
from random import Random

import pytest
from aiohttp import web
from msgspec.structs import replace

from stoker.config import InstanceConfig
from stoker.engines import generic, open_engine
from stoker.protocol.deltas import ToolDelta, deltas_of
from stoker.protocol.outcomes import OutcomeStatus, Retry
from tests.engines.mock import DONE, ask, delta, either, engine_on, failure, joined, said, streamed

OPTIONS = json.dumps(
    {
        "tools": [
            {"function": {"name": name, "parameters": {"properties": {"where": {}}}}}
            for name in ("drop", "drop_old_rows", "log")
        ]
    }
).encode()
TEXTS = ("Do not deploy: 3 tests fail.", "1234", "naïve 😀 text")
ARGUMENTS = ('{"where": "id = 7"}', '{"where": [12.5, -1e3, "}"]}', "{}")


def draw_reply(rng):
    message = {"role": "assistant", "content": rng.choice(TEXTS)}
    if rng.random() < 0.3:
        message["reasoning_content"] = "Let me look."
    if rng.random() < 0.6:
        names = rng.choices(["drop", "drop_old_rows", "log"], k=rng.randint(1, 3))
        functions = [{"name": name, "arguments": rng.choice(ARGUMENTS)} for name in names]
        message["tool_calls"] = [
            {"id": f"c{n}", "type": "function", "function": each}
            for n, each in enumerate(functions)
        ]
    return message


def split(text, rng, odd=False):
    cuts = sorted(rng.sample(range(1, len(text)), min(rng.randint(0, 3), len(text) - 1)))
    pieces = [text[start:end] for start, end in pairwise([0, *cuts, len(text)])]
    if odd and len(text) > 2:
        return rng.choice([list(accumulate(pieces)), [*pieces, text]])
    return pieces


def draw_events(message, reason, rng, faults):
    def has(fault):
        return fault in faults

    chunks = [delta(role="assistant", content="")]
    for name in ("reasoning_content", "content"):
        if name in message:
            pieces = split(message[name], rng, has("repeated text"))
            chunks += [delta(**{name: piece}) for piece in pieces]
    for n, call in enumerate(message.get("tool_calls", ())):
        function, index = call["function"], 0 if has("one index") else n
        first, *rest = split(function["name"], rng) if has("split name") else [function["name"]]
        pieces = [{"id": call["id"], "type": "function", "function": {"name": first}}]
        pieces += [{"function": {"name": piece}} for piece in rest]
        arguments = split(function["arguments"], rng, has("repeated arguments"))
        pieces += [{"function": {"arguments": a}} for a in arguments[has("lost piece") :]]
        pieces *= 2 if has("repeated call") else 1
        chunks += [delta(tool_calls=[piece | {"index": index}]) for piece in pieces]
        chunks += [delta("tool_calls")] * has("early reason")
    if has("other choice"):
        rng.choice(chunks[1:])["choices"][0]["index"] = 1
    last = delta(reason)
    if has("summary"):
        last = {"choices": [{"index": 0, "message": message, "finish_reason": reason}]}
    chunks += [last, {"choices": [], "usage": {"prompt_tokens": 9, "completion_tokens": 20}}]
    events = [b"data: %b\n\n" % json.dumps(c, ensure_ascii=False).encode() for c in chunks]
    if has("repeated end"):
        events += events[rng.randrange(len(events)) :]
    return [*events, DONE]


FAULTS = (
    "repeated text", "repeated arguments", "repeated call", "repeated end", "one index",
    "split name", "lost piece", "early reason", "other choice", "summary", "cut", "reset",
)  # fmt: skip


def assert_begins(shown, message):
    """All of its reasoning and text were shown, and a beginning of its tool calls."""
    whole, shown = deltas_of(message), joined(shown)
    assert len(shown) >= len(whole) - len(message.get("tool_calls", ()))
    for part, final in zip(shown, whole[: len(shown)], strict=True):
        if isinstance(part, ToolDelta):
            final = replace(final, arguments=final.arguments[: len(part.arguments)])
        assert part == final


async def test_a_stream_that_is_cut_split_or_repeated_commits_its_reply_or_nothing(monkeypatch):
    monkeypatch.setattr(generic, "UNSTREAMED_S", 0.0)
    ends = set()
    async with engine_on() as (engine, mock):
        for seed in range(1500):
            rng, shown = Random(seed), []
            message, faults = draw_reply(rng), rng.sample(FAULTS, rng.randint(0, 3))
            reason = "tool_calls" if "tool_calls" in message else "stop"
            data = b"".join(draw_events(message, reason, rng, faults))
            if "cut" in faults:
                boundaries = [at + 2 for at in range(len(data)) if data.startswith(b"\n\n", at)]
                data = data[: rng.choice([rng.randrange(1, len(data)), rng.choice(boundaries)])]
            cuts = sorted(rng.randrange(len(data)) for _ in range(4))
            packets = [data[start:end] for start, end in pairwise([0, *cuts, len(data)])]
            stream = streamed(*filter(None, packets), cut="reset" in faults)
            mock.answers, mock.chats = [either(stream, said(finish_reason=reason, **message))], []
            result = await ask(engine, OPTIONS, on_text=shown.append, on_reset=shown.clear)
            ends.add((result.status, len(mock.chats)))
            if result.status is OutcomeStatus.OK:
                assert (json.loads(result.value), result.finish_reason) == (message, reason), seed
                assert_begins(shown, message)
            else:
                assert "cut" in faults and result.retry is Retry.FREE, seed
            assert len(mock.chats) == 1 or set(faults) - {"reset", "summary"}, seed
    assert ends == {(OutcomeStatus.OK, 1), (OutcomeStatus.OK, 2), (OutcomeStatus.FAILED, 1)}


def event(chunk):
    return b"data: %b\n\n" % json.dumps(chunk).encode()


READABLE = {
    "two data lines": [event(delta(content="hel")).replace(b'"delta"', b'\ndata: "delta"')],
    "an empty function_call": [delta(content="hel", function_call={"name": "", "arguments": ""})],
    "the word null": [delta("null", content="hel")],
    "a ping": [b"event: ping\ndata: still here\n\n", delta(content="hel")],
    "a huge count": [delta(content="hel") | {"usage": {"prompt_tokens": 2**64}}],
}


@pytest.mark.parametrize("chunks", READABLE.values(), ids=READABLE)
async def test_a_whole_reply_in_an_odd_stream_is_committed(chunks):
    async with engine_on(either(streamed(*chunks, delta("stop", content="lo"), DONE), said())) as (
        engine,
        _,
    ):
        result = await ask(engine, on_text=len)
    assert json.loads(result.value) == {"role": "assistant", "content": "hello"}
    assert 0 < result.timing.prompt_tokens < 100


async def test_equal_pieces_of_an_unknown_field_are_not_guessed_at():
    stream = streamed(delta(laugh="ha"), delta("stop", laugh="ha", content="hello"), DONE)
    async with engine_on(either(stream, said(laugh="haha"))) as (engine, _):
        assert json.loads((await ask(engine, on_text=len)).value)["laugh"] == "haha"


@pytest.mark.parametrize(("verbatim", "counted"), [(False, 2), (True, -1)])
async def test_a_cut_stream_with_no_count_is_asked_for_again_if_ask_may_need_one(verbatim, counted):
    answer = either(streamed(delta("length", content="he"), DONE), said("he", "length"))
    async with engine_on(answer) as (engine, _):
        result = await ask(engine, b'{"max_tokens":2}', on_text=len, verbatim=verbatim)
    assert result.timing.output_tokens == counted


async def test_a_server_whose_streams_stay_irregular_is_asked_for_none():
    answer = either(streamed(delta("stop", content="hel"), delta(content="lo"), DONE), said())
    async with engine_on(answer) as (engine, mock):
        for _ in range(5):
            await ask(engine, on_text=len)
    assert [chat["stream"] for chat in mock.chats] == [True, False] * 3 + [False] * 2


@pytest.mark.parametrize("label", ["text/plain", "application/json", None])
async def test_a_stream_that_is_not_labelled_as_one_is_asked_for_again_unstreamed(label):
    async def stream(request):
        events = json.dumps(delta("stop", content="hello")), "[DONE]"
        body = "".join(f"data: {event}\n\n" for event in events)
        return web.Response(body=body.encode(), content_type=label)

    heard = []
    async with engine_on(either(stream, said("hello"))) as (engine, mock):
        for _ in range(5):
            assert (await ask(engine, on_text=heard.append)).status is OutcomeStatus.OK
    assert heard == ["hello"] * 5
    assert [chat["stream"] for chat in mock.chats] == [True, False] * 3 + [False] * 2


@pytest.mark.parametrize(
    ("options", "status"), [(b"{}", OutcomeStatus.FAILED), (b'{"n":2}', OutcomeStatus.OK)]
)
async def test_a_second_choice_is_dropped_only_if_it_was_asked_for(options, status):
    choices = [said()["choices"][0] | {"index": index} for index in range(2)]
    async with engine_on({"choices": choices}) as (engine, _):
        assert (await ask(engine, options)).status is status


async def test_a_server_that_refuses_stream_options_gets_none():
    async def strict(request):
        if "stream_options" in await request.json():
            return web.Response(status=422, text="stream_options: extra fields are not permitted")
        return await streamed(delta("stop", content="hello"), DONE)(request)

    async with engine_on(strict) as (engine, mock):
        assert {(await ask(engine, on_text=len)).status for _ in range(2)} == {OutcomeStatus.OK}
    assert len(mock.chats) == 3


@pytest.mark.parametrize("body", [b"", b'{"choices": [{"message": {"content": "a"}'])
async def test_a_reply_that_ends_with_its_connection_and_stops_short_uses_no_retry(body):
    async def serve(reader, writer):
        await reader.readuntil(b"}]}")
        writer.write(b"HTTP/1.0 200 OK\r\n\r\n" + body)
        writer.close()

    async with await asyncio.start_server(serve, "127.0.0.1", 0) as server:
        url = f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"
        engine = open_engine(InstanceConfig(name="m", pool="p", url=url))
        engine.aclose = engine.close
        async with aclosing(engine):
            assert failure(await ask(engine)) == ("BrokenStream", Retry.FREE)


PARTS = {
    "cited": [{"type": "text", "text": t, "source": f"{t}.pdf"} for t in "ab"],
    "signed": [{"type": "thinking", "thinking": "", "signature": s} for s in ("one", "two")],
}


@pytest.mark.parametrize("parts", PARTS.values(), ids=PARTS)
@pytest.mark.parametrize("cuts", [[], [1]])
async def test_neighbouring_parts_of_one_type_stay_apart(parts, cuts):
    chunks = [delta(content=parts[start:end]) for start, end in pairwise([0, *cuts, 2])]
    async with engine_on(either(streamed(*chunks, delta("stop"), DONE), said(parts))) as (e, _):
        results = [await ask(e), await ask(e, on_text=len)]
    assert [json.loads(result.value)["content"] for result in results] == [parts] * 2


@pytest.mark.parametrize("depth", [300, 450, 900, 5000])
async def test_a_deeply_nested_field_ends_its_call_alone(depth):
    chunk = event(delta("stop", content="a", deep="X")).replace(b'"X"', b"[" * depth + b"]" * depth)
    async with engine_on(either(streamed(chunk, DONE), said())) as (engine, _):
        assert (await ask(engine, on_text=len)).status is OutcomeStatus.OK


async def test_the_unstreamed_request_has_the_whole_timeout():
    irregular, due_s = streamed(delta("stop", content="hel"), delta(content="lo"), DONE), []

    async def slowly(request):
        due_s.append(call._timer.when())
        await asyncio.sleep(0.1)
        return await either(irregular, said())(request)

    async with engine_on(slowly) as (engine, _):
        call = ask(engine, on_text=len, timeout_s=100)
        assert (await call).status is OutcomeStatus.OK
    assert due_s[1] - due_s[0] > 0.05


@pytest.mark.parametrize("on_text", [None, len])
@pytest.mark.parametrize(("name", "pack"), [("gzip", gzip.compress), ("deflate", zlib.compress)])
async def test_a_compressed_reply_is_read(name, pack, on_text):
    async def answer(request):
        body = (
            event(delta("stop", content="hello")) + DONE if on_text else json.dumps(said()).encode()
        )
        kind = "text/event-stream" if on_text else "application/json"
        response = web.StreamResponse(headers={"Content-Type": kind, "Content-Encoding": name})
        await response.prepare(request)
        for byte in pack(body):
            await response.write(bytes([byte]))
            await asyncio.sleep(0)
        return response

    async with engine_on(answer, answer, said()) as (engine, mock):
        for _ in range(3):  # on one connection
            assert json.loads((await ask(engine, on_text=on_text)).value)["content"] == "hello"
    assert len(mock.chats) == 3


@pytest.mark.parametrize(("name", "size", "words"), [("br", 9, b"'br'"), ("gzip", 1 << 25, b"MiB")])
async def test_a_reply_that_cannot_be_inflated_fails_with_the_cause(name, size, words):
    async def answer(request):
        return web.Response(body=gzip.compress(bytes(size)), headers={"Content-Encoding": name})

    async with engine_on(answer) as (engine, _):
        result = await ask(engine)
    assert result.retry is Retry.NEVER and words in result.value and result.suspicion is None


async def test_a_connection_to_llamacpp_is_not_used_again_after_a_stream():
    async def answer(request):
        connections.append(request.transport)
        headers = {"Content-Type": "text/event-stream", "Server": "llama.cpp"}
        return web.Response(body=event(delta("stop", content="a")) + DONE, headers=headers)

    connections = []
    async with engine_on(answer) as (engine, _):
        for _ in range(2):
            await ask(engine, on_text=len)
    assert connections[0] is not connections[1]
