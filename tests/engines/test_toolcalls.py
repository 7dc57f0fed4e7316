"""vLLM says `tool_calls` however a reply with a tool call ended."""

import json
from random import Random

import pytest

from stoker.protocol.outcomes import Retry
from tests.engines.mock import DONE, ask, delta, either, engine_on, failure, said, streamed

TOOLS = [
    {"type": "function", "function": {"name": "write", "parameters": {"required": ["text"]}}},
    {"type": "function", "function": {"name": "look", "parameters": {}}},
]
WHOLE = '{"text": "all of it", "force": true}'


def call(arguments, name="write"):
    return {"id": "c1", "type": "function", "function": {"name": name, "arguments": arguments}}


def stream_of(call, tokens=5):
    usage = {"usage": {"prompt_tokens": 9, "completion_tokens": tokens}}
    return streamed(delta(tool_calls=[call]), delta("tool_calls"), usage, DONE)


def ask_with_tools(engine, **options):
    return ask(engine, json.dumps({"tools": TOOLS, **options}).encode(), on_text=len)


def calls_of(result):
    return json.loads(result.value)["tool_calls"]


async def test_a_call_that_is_aborted_at_any_point_is_never_committed():
    for kept in range(len(WHOLE)):
        async with engine_on(stream_of(call(WHOLE[:kept])), said("", "abort")) as (engine, _):
            assert failure(await ask_with_tools(engine)) == ("EngineError", Retry.FREE)


@pytest.mark.parametrize(("arguments", "repeats"), [(WHOLE, 1), (WHOLE[:-1], 3)])
async def test_a_call_that_stops_short_is_asked_for_again_unstreamed(arguments, repeats):
    whole = said(None, "tool_calls", tool_calls=[call(arguments)])
    async with engine_on(stream_of(call(WHOLE[:12])), whole) as (engine, mock):
        result = await ask_with_tools(engine)
    assert calls_of(result) == [call(arguments)]
    assert result.finish_reason == ("tool_calls" if arguments == WHOLE else "length")
    assert [chat["stream"] for chat in mock.chats] == [True] + [False] * repeats


@pytest.mark.parametrize("made", [call(WHOLE), call("{}", "look")])
async def test_a_call_that_the_model_ended_is_kept_as_it_is(made):
    async with engine_on(stream_of(made)) as (engine, mock):
        result = await ask_with_tools(engine, max_tokens=6)
    assert (calls_of(result), result.finish_reason, len(mock.chats)) == ([made], "tool_calls", 1)


async def test_a_models_own_bad_json_is_kept_once_it_has_come_unstreamed():
    made = call("{'text': 1}")
    async with engine_on(either(stream_of(made), reply_of(made))) as (engine, mock):
        result = await ask_with_tools(engine)
    assert (calls_of(result), result.finish_reason, len(mock.chats)) == ([made], "tool_calls", 2)


async def test_arguments_that_are_cut_anywhere_are_never_reported_as_whole():
    arguments = r'{"text": "a \"}\" \ud83d\ude00", "sums": [12.5, -1e+3, {"ok": true}], "to": null}'
    async with engine_on() as (engine, mock):
        for kept in range(len(arguments)):
            mock.answers = [reply_of(call(arguments[:kept]))]
            assert (await ask_with_tools(engine)).finish_reason == "length", kept


@pytest.mark.parametrize(("version", "streams"), [("0.27.0", False), ("", False), ("0.36.0", True)])
async def test_a_vllm_that_hides_aborts_in_streams_does_not_stream_tool_calls(version, streams):
    async with engine_on(kind="vllm", pages={"/version": {"version": version}}) as (engine, mock):
        await ask_with_tools(engine)
        await ask(engine, on_text=len)
    assert [chat["stream"] for chat in mock.chats] == [streams, True]


@pytest.mark.parametrize("limit", ["max_tokens", "max_completion_tokens"])
@pytest.mark.parametrize(
    "answer",
    [stream_of(call(WHOLE[:12]), tokens=2), said(None, "tool_calls", tool_calls=[call("{}")])],
)
async def test_a_call_that_used_all_its_tokens_says_so(answer, limit):
    async with engine_on(answer) as (engine, mock):
        result = await ask_with_tools(engine, **{limit: 2})
    assert (result.finish_reason, len(mock.chats)) == ("length", 1)


@pytest.mark.parametrize("kind", ["openai", "vllm"])
@pytest.mark.parametrize(("context", "reason"), [(11, "length"), (12, "tool_calls")])
async def test_calls_that_reached_the_end_of_the_context_say_so(kind, context, reason):
    answer = said(None, "tool_calls", tool_calls=[call(WHOLE)])
    models = [{"id": "p", "max_model_len": context}, {"id": "other", "max_model_len": 1}]
    async with engine_on(answer, kind=kind, pages={"/v1/models": {"data": models}}) as (engine, _):
        assert (await ask_with_tools(engine)).finish_reason == reason


async def test_arguments_that_come_as_an_object_and_calls_with_no_id_are_put_right():
    odd = {"function": {"name": "write", "arguments": {"text": "é"}}}
    async with engine_on(said(None, "tool_calls", tool_calls=[odd, odd])) as (engine, _):
        first, second = calls_of(await ask(engine))
    assert json.loads(first["function"]["arguments"]) == {"text": "é"}
    assert first["id"] != second["id"]


def reply_of(*calls):
    return said(None, "tool_calls", tool_calls=list(calls))


@pytest.mark.parametrize("cut", [[WHOLE[:9]], [""], [WHOLE, WHOLE[:1]], [WHOLE[:9], WHOLE]])
async def test_an_unstreamed_call_that_stops_short_is_asked_for_again(cut):
    cut = reply_of(*map(call, cut))
    async with engine_on(cut, cut, reply_of(call(WHOLE))) as (engine, _):
        result = await ask(engine, json.dumps({"tools": TOOLS}).encode())
    assert calls_of(result) == [call(WHOLE)]


async def test_a_stream_that_ends_between_two_calls_is_not_committed():
    async with engine_on(streamed(delta(tool_calls=[call(WHOLE)]), DONE)) as (engine, _):
        assert failure(await ask_with_tools(engine)) == ("EngineError", Retry.COUNTED)


@pytest.mark.parametrize("arguments", ["", " ", None])
async def test_a_call_with_no_arguments_gets_an_empty_object(arguments):
    async with engine_on(stream_of(call(arguments, "look"))) as (engine, mock):
        assert calls_of(await ask_with_tools(engine)) == [call("{}", "look")]
    assert len(mock.chats) == 1


def pieces_of(calls, rng):
    """A stream of these calls in one of the styles that servers have, drawn at random."""
    index = rng.choice([lambda n: n, lambda n: 0, lambda n: None])
    ids = rng.choice([lambda n: f"c{n}", lambda n: "", lambda n: None, lambda n: "same"])
    repeats_name, repeats_id = rng.random() < 0.3, rng.random() < 0.3
    for n, (name, arguments) in enumerate(calls):
        cuts = sorted(rng.randint(0, len(arguments)) for _ in range(rng.randrange(3)))
        for at, (start, end) in enumerate(zip([0, *cuts], [*cuts, None], strict=True)):
            function = {"name": name if repeats_name or not at else None}
            function["arguments"] = arguments[start:end]
            id = ids(n) if repeats_id or not at else None
            yield {"index": index(n), "id": id, "function": function}


async def test_streamed_calls_neither_merge_nor_split_in_any_style():
    async with engine_on() as (engine, mock):
        for seed in range(400):
            rng = Random(seed)
            choices = [("write", WHOLE), ("write", '{"text": "{"}'), ("look", "{}")]
            calls = rng.choices(choices, k=rng.randint(1, 3))
            chunks = [delta(tool_calls=[piece]) for piece in pieces_of(calls, rng)]
            whole = reply_of(*(call(arguments, name) for name, arguments in calls))
            mock.answers = [either(streamed(*chunks, delta("tool_calls"), DONE), whole)]
            engine._streams_from_s = 0.0
            got = calls_of(await ask_with_tools(engine))
            assert [tuple(each["function"].values()) for each in got] == calls, seed
            assert len({each["id"] for each in got}) == len(calls), seed


def piece(id, name, arguments, index=0):
    return {"index": index, "id": id, "function": {"name": name, "arguments": arguments}}


ODD_STREAMS = {
    "two names": ([piece("", "look", ""), piece("", "write", WHOLE)], ["look", "write"]),
    "one name twice": ([piece("", "write", WHOLE)] * 2, ["write", "write"]),
    "a name in halves": ([piece("a", "wr", ""), piece(None, "ite", WHOLE)], ["write"]),
    "a name in thirds": (
        [piece("a", "look", ""), piece("", "u", ""), piece("", "p", "")],
        ["lookup"],
    ),
    "a new id in each piece": ([piece("a", "write", "{"), piece("b", None, WHOLE[1:])], ["write"]),
    "interleaved by id": (
        [piece(id, "write", "{") for id in "ab"] + [piece(id, None, WHOLE[1:]) for id in "ab"],
        ["write", "write"],
    ),
}


@pytest.mark.parametrize(("pieces", "names"), ODD_STREAMS.values(), ids=ODD_STREAMS)
async def test_a_stream_that_does_not_mark_each_call_is_asked_for_again(pieces, names):
    stream = streamed(*(delta(tool_calls=[each]) for each in pieces), delta("tool_calls"), DONE)
    expected = [(name, WHOLE if name == "write" else "{}") for name in names]
    whole = reply_of(*(call(arguments, name) for name, arguments in expected))
    async with engine_on(either(stream, whole)) as (engine, mock):
        got = calls_of(await ask_with_tools(engine))
    assert ([tuple(each["function"].values()) for each in got], len(mock.chats)) == (expected, 2)


@pytest.mark.parametrize(
    ("made", "thought", "reason"),
    [(900, 880, "tool_calls"), (200, 180, "length"), (1080, 880, "length")],
)
async def test_reasoning_that_the_limit_leaves_out_does_not_cut_a_call(made, thought, reason):
    usage = {"completion_tokens": made, "completion_tokens_details": {"reasoning_tokens": thought}}
    async with engine_on(reply_of(call(WHOLE)) | {"usage": usage}) as (engine, _):
        assert (await ask_with_tools(engine, max_tokens=200)).finish_reason == reason


@pytest.mark.parametrize("stream", [False, True])
@pytest.mark.parametrize(
    ("name", "arguments", "kept"),
    [
        ("write", "", "{"),
        ("write", '{"text": "all"}', '{"text": "all"} [cut short]'),
        ("look", "", ""),
        ("look", "{}", "{}"),
    ],
)
async def test_the_last_call_of_a_cut_reply_cannot_be_run_with_a_part_of_its_arguments(
    name, arguments, kept, stream
):
    calls = [call(WHOLE) | {"id": "c0"}, call(arguments, name)]
    pieces = (delta(tool_calls=[each | {"index": n}]) for n, each in enumerate(calls))
    whole = said(None, "length", tool_calls=calls)
    async with engine_on(streamed(*pieces, delta("length"), DONE) if stream else whole) as (it, _):
        options = json.dumps({"tools": TOOLS}).encode()
        result = await ask(it, options, on_text=len if stream else None)
        assert [each["function"]["arguments"] for each in calls_of(result)] == [WHOLE, kept]
