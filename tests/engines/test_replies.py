"""Only a whole reply is committed, and it keeps all that its server may need back."""

import json

import pytest

from stoker.protocol.deltas import deltas_of
from stoker.protocol.outcomes import OutcomeStatus, Retry
from tests.engines.mock import DONE, ask, delta, engine_on, failure, joined, said, streamed


def ending(word, stream, **more):
    if stream:
        last = delta(word)
        last["choices"][0] |= more
        return streamed(delta(content="delete all"), last, DONE)
    whole = said("delete all", word)
    whole["choices"][0] |= more
    return whole


async def outcome(answer, options=b"{}"):
    async with engine_on(answer) as (engine, _):
        return await ask(engine, options, on_text=len)


@pytest.mark.parametrize("stream", [False, True])
@pytest.mark.parametrize(
    "word",
    [None, "", "abort", "ABORTED", "canceled", "preempted", "OTHER", "repetition", "pause_turn"],
)
async def test_a_reply_with_no_reason_or_an_unknown_one_is_tried_again(word, stream):
    kind, retry = failure(await outcome(ending(word, stream)))
    assert kind == "EngineError" and retry is not Retry.NEVER


@pytest.mark.parametrize("stream", [False, True])
@pytest.mark.parametrize(
    ("word", "reason"),
    [
        ("eos", "stop"),
        ("STOP", "stop"),
        ("end_turn", "stop"),
        ("model_length", "length"),
        ("MAX_TOKENS", "length"),
        ("content_filter: RECITATION", "content_filter"),
        ("sensitive", "content_filter"),
    ],
)
async def test_each_providers_word_becomes_the_standard_one(word, reason, stream):
    assert (await outcome(ending(word, stream))).finish_reason == reason


@pytest.mark.parametrize(
    "answer",
    [
        ending("stop", False, native_finish_reason="MALFORMED_FUNCTION_CALL"),
        ending("stop", True, stop_reason="abort"),
        ending("stop", True, error={"message": "the provider went away"}),
        ending("tool_calls", False),
        streamed(delta("stop", content="delete"), delta(content=" all"), DONE),
        ending("stop", True, native_finish_reason="OTHER"),
        ending("stop", False, matched_stop="NaN happened"),
        streamed(delta("stop", content="delete all"), b'data: {"error": "oops"}'),
        streamed(delta("abort", content="delete all"), delta("stop"), DONE),
    ],
)
async def test_a_good_reason_does_not_hide_a_bad_end(answer):
    assert (await outcome(answer)).status is OutcomeStatus.FAILED


async def test_a_stop_string_is_not_taken_for_a_reason():
    result = await outcome(ending("stop", False, stop_reason="abort"), b'{"stop":["abort"]}')
    assert result.finish_reason == "stop"


@pytest.mark.parametrize(
    ("stop", "options", "reason"),
    [
        ("max_tokens", {"max_tokens": 500}, "length"),
        ("cancelled", {"tools": [{"enum": ["cancelled"]}]}, ""),
        ("\nError:", {"stop": ["\nError:"]}, "stop"),
        ("error: é", {"stop": "error: é"}, "stop"),
    ],
)
async def test_only_the_calls_stop_option_holds_its_stop_strings(stop, options, reason):
    result = await outcome(ending("stop", False, stop_reason=stop), json.dumps(options).encode())
    assert result.finish_reason == reason


def call(**more):
    return {"id": "c1", "type": "function", "function": {"name": "f", "arguments": "{}"}, **more}


def detail(index=0, type="reasoning.text", **fields):
    return {"type": type, "format": "anthropic-claude-v1", "index": index, **fields}


def text(words):
    return {"type": "text", "text": words}


def thinking(thought, **more):
    return {"type": "thinking", "thinking": thought, **more}


SEAL = {"extra_content": {"google": {"thought_signature": "c2VhbA=="}}}
HIDDEN = [detail(type="reasoning.encrypted", data=data) for data in ("AA==", "BB==")]
REDACTED = {"type": "redacted_thinking", "data": "AA=="}
SHAPES = {
    "gemini, on a call": (
        {"content": None, "tool_calls": [call(**SEAL)]},
        [{"tool_calls": [call(index=0)]}, {"tool_calls": [{"index": 0, **SEAL}]}],
    ),
    "gemini, on the message": ({"content": "hi", **SEAL}, [{"content": "hi", **SEAL}, SEAL]),
    "inside a function": (
        {"content": None, "tool_calls": [call(function={**call()["function"], "seal": "x"})]},
        [{"tool_calls": [call()]}, {"tool_calls": [{"function": {"seal": "x"}}]}],
    ),
    "openrouter": (
        {
            "content": "hi",
            "reasoning": "hahaso",
            "reasoning_details": [
                detail(text="haha", signature="s0"),
                detail(1, text="so", signature="s1"),
                *HIDDEN,
            ],
        },
        [
            {"reasoning": "ha", "reasoning_details": [detail(text="ha", signature="")]},
            {"reasoning": "ha", "reasoning_details": [detail(text="ha", signature=None)]},
            {"reasoning": "so", "reasoning_details": [detail(1, text="so")]},
            {"reasoning_details": [detail(signature="s0"), detail(1, signature="s1")]},
            {"reasoning_details": HIDDEN},
            {"content": "hi", "reasoning": None, "reasoning_details": []},
        ],
    ),
    "anthropic through a proxy": (
        {
            "content": "",
            "thinking_blocks": [thinking(t, signature=t) for t in ("ab", "c")] + [REDACTED],
        },
        [
            {"thinking_blocks": [block]}
            for block in (
                thinking("a"),
                thinking("b"),
                thinking("", signature="ab"),
                thinking("c"),
                thinking("c", signature="c"),
                REDACTED,
            )
        ],
    ),
    "deepseek, with no thought": (
        {"content": None, "reasoning_content": "", "tool_calls": [call()]},
        [{"content": None, "reasoning_content": ""}, {"tool_calls": [call()]}],
    ),
    "mistral": (
        {"content": [thinking([text("ab")]), text("hi there")]},
        [
            {"content": ""},
            {"content": [thinking([text("a")])]},
            {"content": [thinking([text("b")]), text("hi")]},
            {"content": " the"},
            {"content": "re"},
        ],
    ),
    "a name that nobody knows": (
        {"content": "hi", "opaque": "abcd", "state": {"n": 0, "ids": [1, 2]}},
        [
            {"opaque": "ab", "state": {"ids": [1]}},
            {"content": "hi", "opaque": "cd", "state": {"n": 0, "ids": [2]}},
        ],
    ),
}


@pytest.mark.parametrize(("message", "deltas"), SHAPES.values(), ids=SHAPES)
async def test_a_reply_keeps_its_servers_fields_whole_and_streamed(message, deltas):
    stream = streamed(*(delta(**fields) for fields in deltas), delta("stop"), DONE)
    for answer in (said(**message), stream):
        assert json.loads((await outcome(answer)).value) == {"role": "assistant", **message}


async def test_a_stream_that_also_carries_the_message_so_far_is_read_once():
    chunks = [delta(content="a"), delta("stop", content="b")]
    for chunk, so_far in zip(chunks, ("a", "ab"), strict=True):
        chunk["choices"][0]["message"] = {"content": so_far}
    assert json.loads((await outcome(streamed(*chunks))).value)["content"] == "ab"


async def test_a_filters_verdict_counts_whatever_the_reason():
    for filtered, reason in ((True, "content_filter"), (False, "stop")):
        answer = ending("stop", True, content_filter_results={"hate": {"filtered": filtered}})
        assert (await outcome(answer)).finish_reason == reason


async def test_no_piece_is_lost_to_the_streams_framing():
    first, last = (b"data: " + json.dumps(d).encode() for d in (delta(content="a"), delta("stop")))
    two = {"choices": [*delta(content="b")["choices"], *delta(content="c")["choices"]]}
    answer = streamed(b"\xef\xbb\xbf" + first + b"\n\n", two, last)
    assert json.loads((await outcome(answer)).value)["content"] == "abc"


async def test_pieces_with_nothing_to_show_count_as_progress():
    heard, progress = [], []
    parts = delta(content=[thinking("hm")]), delta(content=[text("hi")]), delta("stop")
    empty = delta(role="assistant", content="", reasoning_content="", tool_calls=[{"index": 0}])
    idle = streamed(b": keep-alive\n\n", empty, delta("stop"))
    async with engine_on(streamed(*parts), idle, streamed(delta("stop", signature="hm"))) as (e, _):
        await ask(e, on_text=heard.append)
        for _ in range(2):
            await ask(e, on_text=pytest.fail, on_progress=lambda: progress.append(True))
    assert (heard, progress) == (["hi"], [True])


@pytest.mark.parametrize(
    ("pieces", "expected"),
    [(["a\ud83d", "\ude00b"], "a😀b"), (["a\ud83d", "b"], "a\ufffdb"), (["\ude00"], "\ufffd")],
)
async def test_halves_of_an_emoji_are_joined_or_replaced(pieces, expected):
    calls = [{"id": "c1", "function": {"name": "f", "arguments": '{"x": "'}}]
    calls += [{"function": {"arguments": piece}} for piece in (*pieces, '"}')]
    chunks = [delta(content=piece, reasoning=piece) for piece in pieces]
    heard = []
    async with engine_on(streamed(*chunks, delta("stop", tool_calls=calls), DONE)) as (engine, _):
        message = json.loads((await ask(engine, on_text=heard.append)).value)
    arguments = json.loads(message["tool_calls"][0]["function"]["arguments"])
    assert {message["content"], message["reasoning"], arguments["x"]} == {expected}
    assert set(joined(sorted(heard, key=lambda each: str(type(each))))) == {*deltas_of(message)}


@pytest.mark.parametrize(
    ("usage", "limit", "counted"),
    [
        (None, 5, -1),
        (None, 5000, -1),
        ({"prompt_tokens": 9}, 5, -1),
        ({"prompt_tokens": 9, "completion_tokens": 0}, 5, 0),
        ({"prompt_tokens": 9, "completion_tokens": 2**64}, 5, -1),
        ({"prompt_tokens": 9.0, "completion_tokens": 60.0}, 100, 60),
        ({"prompt_tokens": 0, "completion_tokens": 60, "total_tokens": 60}, 100, 60),
        ({"prompt_tokens": 0, "completion_tokens": 100, "total_tokens": 100}, 100, 100),
        ({"prompt_tokens": 9, "completion_tokens": 2, "total_tokens": 59}, 50, 50),
    ],
)
async def test_a_cut_reply_has_the_servers_count_or_none(usage, limit, counted):
    answer = said("delete all", "length") | {"usage": usage}
    assert (await outcome(answer, b'{"max_tokens":%d}' % limit)).timing.output_tokens == counted


@pytest.mark.parametrize(
    "fields", [{"content": 5}, {"tool_calls": [5]}, {"tool_calls": [{"function": "f"}]}]
)
async def test_a_field_of_the_wrong_type_is_a_bad_reply(fields):
    assert failure(await outcome(said(**fields))) == ("BadReply", Retry.COUNTED)
