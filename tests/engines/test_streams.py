"""What a stream commits is the reply that the server made, or nothing."""

import asyncio
import json
import random
from contextlib import aclosing
from itertools import accumulate, pairwise
from random import Random

import pytest
from aiohttp import web

from stoker.config import InstanceConfig
from stoker.engines import generic, open_engine
from stoker.engines.failures import IrregularStream
from stoker.engines.tallies import Tally
from stoker.protocol.outcomes import Retry, Status
from tests.engines.mock import DONE, ask, delta, either, engine_on, failure, said, streamed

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
            if result.status is Status.OK:
                assert (json.loads(result.value), result.finish_reason) == (message, reason), seed
                assert "".join(shown) == message["content"], seed
            else:
                assert "cut" in faults and result.retry is Retry.FREE, seed
            assert len(mock.chats) == 1 or set(faults) - {"reset", "summary"}, seed
    assert ends == {(Status.OK, 1), (Status.OK, 2), (Status.FAILED, 1)}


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
            assert (await ask(engine, on_text=heard.append)).status is Status.OK
    assert heard == ["hello"] * 5
    assert [chat["stream"] for chat in mock.chats] == [True, False] * 3 + [False] * 2


@pytest.mark.parametrize(("options", "status"), [(b"{}", Status.FAILED), (b'{"n":2}', Status.OK)])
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
        assert {(await ask(engine, on_text=len)).status for _ in range(2)} == {Status.OK}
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
        assert (await ask(engine, on_text=len)).status is Status.OK


async def test_the_unstreamed_request_has_the_whole_timeout():
    irregular, due_s = streamed(delta("stop", content="hel"), delta(content="lo"), DONE), []

    async def slowly(request):
        due_s.append(call._timer.when())
        await asyncio.sleep(0.1)
        return await either(irregular, said())(request)

    async with engine_on(slowly) as (engine, _):
        call = ask(engine, on_text=len, timeout_s=100)
        assert (await call).status is Status.OK
    assert due_s[1] - due_s[0] > 0.05


def counting(text, fault):
    """Streams a token a piece, with the counts that it is asked for, through a faulty proxy."""

    async def answer(request):
        asked, chunks = await request.json(), []
        if not asked["stream"]:
            return web.json_response(said(text))
        for count, piece in enumerate([*text, ""], 1):
            chunks.append(chunk := delta(None if piece else "stop", content=piece))
            if asked["stream_options"].get("continuous_usage_stats"):
                chunk["usage"] = {"completion_tokens": count}
            if asked.get("timings_per_token"):
                chunk["timings"] = {"predicted_n": count}
            if asked.get("return_token_ids"):
                chunk["choices"][0]["token_ids"] = [ord(piece or "$")]
        usage = {"choices": [], "usage": {"completion_tokens": len(chunks)}}
        return await streamed(*(chunks[at] for at in fault), usage, DONE)(request)

    return answer


ENGINES = ["vllm", "sglang", "llamacpp"]


@pytest.mark.parametrize(
    ("kind", "fault", "requests"),
    [
        *((kind, [0, 1, 2, 3, 4], 1) for kind in (*ENGINES, "openai")),
        *((kind, [0, 1, 2, 2, 3, 4], 2) for kind in ENGINES),
        *((kind, [0, 1, 2, 0, 3, 4], 2) for kind in ENGINES),
        ("vllm", [0, 1, 3, 4], 2),
        ("openai", [0, 1, 2, 2, 2, 3, 4], 2),
    ],
)
async def test_a_piece_that_a_proxy_repeats_or_drops_shows_in_the_counts(kind, fault, requests):
    pages = {"/version": {"version": "0.36.0"}}
    async with engine_on(counting("1003", fault), kind=kind, pages=pages) as (engine, mock):
        assert json.loads((await ask(engine, on_text=len)).value)["content"] == "1003"
    assert len(mock.chats) == requests


@pytest.mark.parametrize("fault", [[0, 1, 2, 3, 4], [0, 1, 3, 4], [0, 1, 2, 2, 3, 4]])
async def test_the_default_adapter_asks_a_new_vllm_for_its_counts_too(fault):
    pages = {"/v1/models": {"data": [{"owned_by": "vllm"}]}, "/version": {"version": "0.36.0"}}
    async with engine_on(counting("1003", fault), pages=pages) as (engine, mock):
        assert json.loads((await ask(engine, on_text=len)).value)["content"] == "1003"
    assert len(mock.chats) == 1 + (len(fault) != 5)


async def test_a_repeated_run_of_different_pieces_shows_in_the_total():
    async with engine_on(counting("1234", [0, 1, 2, 1, 2, 3, 4])) as (engine, _):
        assert json.loads((await ask(engine, on_text=len)).value)["content"] == "1234"


def test_any_run_that_comes_again_at_once_shows_in_the_total():
    rng = random.Random(1)
    for _ in range(3000):
        pieces = rng.choices("abcdef"[: rng.randint(1, 6)], k=rng.randint(1, 40))
        start, end = sorted(rng.sample(range(len(pieces) + 1), 2))
        tally = Tally()
        for piece in pieces[:end] + pieces[start:end] * rng.randint(1, 2) + pieces[end:]:
            tally.add(piece, b"", 0)
        with pytest.raises(IrregularStream):
            tally.check(len(pieces))


def with_roles(ids, pieces):
    pairs = zip(ids, pieces, strict=True)
    return [delta(role="assistant", content=piece) | {"id": id} for id, piece in pairs]


def named(id, *pieces, opens=False):
    chunks = [delta(role="assistant")] * opens + [delta(content=each) for each in pieces]
    return [chunk | {"id": id, "obfuscation": str(n)} for n, chunk in enumerate(chunks)]


@pytest.mark.parametrize(
    ("chunks", "tokens", "whole"),
    [
        (named("a", *"abcb", *"abcbd"), 5, False),
        (named("a", *"xyz") + named("b", *"abcbd"), 5, False),
        (named("a", "x", opens=True) + named("b", *"abcbd", opens=True), 0, False),
        (named("a", opens=True) * 2 + named("b", *"abcbd", opens=True), 5, True),
        (named("1700", *"abc", opens=True) + named("1701", *"bd"), 5, True),
        ([named(str(n), piece)[0] for n, piece in enumerate("abcbd")], 2, True),
        (named("a", *"xyz") + named("b", *"uv") + named("c", *"abcbd"), 5, False),
        (named("a", *"wxyz") + named("b", "abc", "bd"), 5, False),
        (named("a", *"xyz", opens=True) + named("b", opens=True), 1, False),
        ([*named("a", *"xyz"), delta() | {"id": "b"}], 1, False),
        (with_roles("aa", "xy") + with_roles("bbbbb", "abcbd"), 12, False),
        (with_roles("a", "x") + named("b", *"abcbd", opens=True), 0, False),
        (named("a", "x") + named("b", *"abcbd"), 5, False),
        (with_roles("aaaaa", "abcbd"), 5, True),
        (with_roles("12345", "abcbd"), 2, True),
        (with_roles("a", "a") + named("b", *"bcbd"), 5, True),
    ],
)
async def test_a_stream_that_a_proxy_begins_again_is_not_committed(chunks, tokens, whole):
    end = delta("stop") | {"usage": {"completion_tokens": tokens}}
    async with engine_on(either(streamed(*chunks, end, DONE), said("abcbd"))) as (engine, mock):
        assert json.loads((await ask(engine, on_text=len)).value)["content"] == "abcbd"
    assert len(mock.chats) == 2 - whole


@pytest.mark.parametrize(
    ("pieces", "last"),
    [
        ("a cat and a cool dog", {}),
        (["1", "0", "0", " and", " 1", "0"], {"annotations": [{"type": "url_citation"}]}),
    ],
)
async def test_a_whole_stream_may_have_more_pieces_than_tokens(pieces, last):
    end = delta("stop") | {"usage": {"completion_tokens": 6}}
    stream = streamed(*(delta(content=each) for each in pieces), delta(**last), end, DONE)
    async with engine_on(either(stream, said("another"))) as (engine, _):
        assert json.loads((await ask(engine, on_text=len)).value)["content"] == "".join(pieces)
