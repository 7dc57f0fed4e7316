import json

import pytest
from aiohttp import web

from stoker import limits
from stoker.config import InstanceConfig
from stoker.control.executors import Completion
from stoker.engines import open_engine
from stoker.errors import ConfigError
from stoker.policy.interface import Evict, Rank
from stoker.protocol.deltas import Reasoning, ToolDelta
from stoker.protocol.outcomes import OutcomeStatus, Retry
from tests.engines.mock import (
    DONE,
    HELLO,
    ask,
    delta,
    engine_on,
    failure,
    joined,
    never,
    said,
    streamed,
)

CALL = {"id": "c1", "type": "function", "function": {"name": "f", "arguments": '{"x": 1}'}}
NEW_VLLM = {"/version": {"version": "0.36.0"}}


async def test_the_generic_adapter_sends_standard_fields_only():
    async with engine_on(model="big") as (engine, mock):
        engine.order([Rank("chat", 1), Evict("chat")])
        result = await ask(engine, b'{"seed":3,"model":"other"}', priority=4)
    assert mock.chats == [{"seed": 3, "model": "big", "stream": False, "messages": [HELLO]}]
    assert json.loads(result.value) == {"role": "assistant", "content": "hello"}
    assert (result.timing.prompt_tokens, result.timing.cached_tokens, mock.posts) == (9, -1, [])


@pytest.mark.parametrize("kind", ["openai", "llamacpp"])
async def test_a_private_prompt_never_reaches_a_shared_cache(kind):
    async with engine_on(kind=kind) as (engine, mock):
        assert failure(await ask(engine, cache_salt="ab")) == ("NoPrivateCache", Retry.NEVER)
    assert not mock.chats


@pytest.mark.parametrize(
    ("kind", "version", "private"),
    [
        ("sglang", "0.5.10.post1", False),
        ("sglang", "0.5.9", False),
        ("sglang", "0.5.11", True),
        ("sglang", "0.0.0.dev1+g1234", False),
        ("vllm", "0.8.5.post1", False),
        ("vllm", "0.10.0", True),
    ],
)
async def test_a_release_that_drops_the_salt_gets_no_private_prompt(kind, version, private):
    pages = {page: {"version": version} for page in ("/server_info", "/version")}
    async with engine_on(kind=kind, pages=pages) as (engine, mock):
        result = await ask(engine, cache_salt="ab")
    assert (result.status is OutcomeStatus.OK, bool(mock.chats)) == (private, private)


@pytest.mark.parametrize(
    ("kind", "version", "sent", "shared"),
    [
        ("openai", "1.0.0", False, True),
        ("llamacpp", "1.0.0", False, True),
        ("vllm", "0.8.5", False, True),
        ("vllm", "", True, True),
        ("vllm", "0.10.0", True, False),
        ("sglang", "0.0.0.dev1", True, True),
        ("sglang", "0.5.11", True, False),
        ("standin", "", True, False),
    ],
)
async def test_an_optional_salt_on_a_shared_cache_is_served_and_says_if_it_held(
    kind, version, sent, shared
):
    pages = {page: {"version": version} for page in ("/server_info", "/version")}
    async with engine_on(shared_cache=True, kind=kind, pages=pages) as (engine, mock):
        result = await ask(engine, cache_salt="ab", salt_optional=True)
    assert result.status is OutcomeStatus.OK
    assert ("cache_salt" in mock.chats[0], result.cache_shared) == (sent, shared)


async def test_tool_calls_read_the_same_whole_and_streamed():
    pieces = streamed(
        b": a comment\r\n\r\n",
        delta(role="assistant", content="", reasoning_content="hm"),
        delta(tool_calls=[{"index": 0, "id": "c1", "function": {"name": "f", "arguments": '{"x'}}]),
        b'data:{"choices":[{"delta":{"tool_calls":[{"index":0,"fun',
        b'ction":{"arguments":"\\": 1}"}}]}}]}\r\n\r\n',
        delta("tool_calls"),
        DONE,
    )
    whole = said(None, "tool_calls", tool_calls=[CALL], reasoning_content="hm", annotations=[])
    async with engine_on(whole, pieces) as (engine, _):
        results = [await ask(engine), await ask(engine, on_text=(heard := []).append)]
    assert joined(heard) == [Reasoning("hm"), ToolDelta(0, "c1", "f", '{"x": 1}')]
    expected = {"role": "assistant", "content": None, "reasoning_content": "hm"}
    for result in results:
        assert json.loads(result.value) == expected | {"tool_calls": [CALL]}
        assert result.finish_reason == "tool_calls"
    assert results[1].timing.prompt_tokens > 0, "counts that are left out are estimated"


@pytest.mark.parametrize("index", [{}, {"index": 0}])
async def test_streamed_tool_calls_with_one_index_are_told_apart_by_id(index):
    calls = [CALL, CALL | {"id": "c2"}]
    pieces = streamed(*(delta(tool_calls=[call | index]) for call in calls), delta("stop"), DONE)
    async with engine_on(pieces) as (engine, _):
        result = await ask(engine, on_text=(heard := []).append)
    assert json.loads(result.value)["tool_calls"] == calls
    assert [(each.index, each.id) for each in heard] == [(0, "c1"), (1, "c2")]


async def test_an_unstreamed_reply_is_told_in_the_order_in_which_it_was_made():
    whole = said("so", "stop", tool_calls=[CALL], reasoning="hm")
    whole["choices"][0]["stop_reason"] = "END"
    whole["usage"]["completion_tokens_details"] = {"reasoning_tokens": 1}
    async with engine_on(whole, stream="checked") as (engine, _):
        result = await ask(engine, b'{"stop": ["END"]}', on_text=(heard := []).append)
    assert heard == [Reasoning("hm", "reasoning"), "so", ToolDelta(0, "c1", "f", '{"x": 1}')]
    assert (result.stop, result.timing.reasoning_tokens) == ("END", 1)


async def test_messages_are_joined_for_a_template_that_needs_roles_to_alternate():
    image, tool = {"type": "image_url"}, {"role": "tool", "tool_call_id": "c1", "content": "5"}
    chat = [HELLO, HELLO, tool, tool, HELLO, {"role": "user", "content": [image]}]
    refusal = (400, nested("Conversation roles must alternate user/assistant/user/assistant/..."))
    async with engine_on(refusal, said(), refusal, said(), refusal) as (engine, mock):
        messages = [json.dumps(each).encode() for each in chat]
        for _ in range(2):  # The second is accepted as it is.
            assert (
                await engine.complete(Completion("chat", messages, b"{}"))
            ).status is OutcomeStatus.OK
        verbatim = await engine.complete(Completion("chat", messages, b"{}", verbatim=True))
    assert failure(verbatim) == ("BadRequest", Retry.NEVER)
    mixed = [{"type": "text", "text": "hello"}, image]
    joined = [HELLO | {"content": "hello\n\nhello"}, tool, tool, HELLO | {"content": mixed}]
    assert [each["messages"] for each in mock.chats] == [chat, joined, chat, chat, chat]


async def test_a_server_that_will_not_stream_is_still_heard():
    async with engine_on() as (engine, _):
        heard = []
        assert (await ask(engine, on_text=heard.append)).status is OutcomeStatus.OK
    assert heard == ["hello"]


async def test_a_tool_call_that_is_also_given_in_the_legacy_form_is_kept():
    both = said(None, "tool_calls", tool_calls=[CALL], function_call=CALL["function"])
    async with engine_on(both) as (engine, _):
        assert json.loads((await ask(engine)).value)["tool_calls"] == [CALL]


def nested(message, **more):
    return {"error": {"message": message, **more}}


def flat(message, code):
    return {"object": "error", "message": message, "code": code}


async def redirect(request):
    raise web.HTTPTemporaryRedirect("/health")


TOO_LONG = ("ContextTooLong", Retry.NEVER)
DIED = "EngineCore encountered an issue. See stack trace (above) for the root cause."
DOWN = ("EngineDown", Retry.FREE)
BUSY = ("Overloaded", Retry.FREE)
EMPTY = ("EmptyReply", Retry.COUNTED)
FAILURES = {
    "vllm too long": ((400, nested("This model's maximum context length is 9 tokens.")), TOO_LONG),
    "sglang too long": (
        (400, flat("The input (9 tokens) is longer than the model's context length (8).", 400)),
        TOO_LONG,
    ),
    "llama.cpp too long": ((400, nested("request exceeds the available context size")), TOO_LONG),
    "loading": ((503, nested("Loading model", code=503)), BUSY),
    "queue full": ((503, flat("The request queue is full.", 503)), BUSY),
    "overloaded": ((529, "overloaded"), BUSY),
    "rate limit": ((429, nested("slow down")), BUSY),
    "proxy": ((502, "<html>Bad Gateway</html>"), BUSY),
    "unknown field": ((422, {"detail": [{"msg": "extra"}]}), ("BadRequest", Retry.NEVER)),
    "proxy timeout": ((504, "Gateway Timeout"), ("EngineError", Retry.COUNTED)),
    "llama.cpp overflow": (
        (500, nested("Context size has been exceeded.", code=500)),
        ("EngineError", Retry.COUNTED),
    ),
    "crash": ((500, nested("oops")), ("EngineError", Retry.COUNTED)),
    "redirect": (redirect, ("EngineError", Retry.COUNTED)),
    "error in a 200": (flat("The request queue is full.", 503), BUSY),
    "null": (None, EMPTY),
    "no body": ("", EMPTY),
    "no choices": ({"choices": []}, EMPTY),
    "aborted": (said("hal", "abort"), ("EngineError", Retry.FREE)),
    "not JSON": ("<html>", ("BadReply", Retry.COUNTED)),
    "stream ends early": (streamed(delta(content="hal")), ("BrokenStream", Retry.FREE)),
    "stream is cut": (streamed(delta(content="hal"), cut=True), ("EngineDown", Retry.FREE)),
    "stream is empty": (streamed(DONE), EMPTY),
    "llama.cpp error in a stream": (
        streamed(delta(content="h"), b'error: {"code":500,"message":"no room"}\n\n', DONE),
        ("EngineError", Retry.COUNTED),
    ),
    "error in a stream": (streamed(delta(content="h"), nested("full", code=503), DONE), BUSY),
    "an error event": (
        streamed(delta(content="h"), b'event: error\ndata: {"message":"oops"}\n\n', DONE),
        ("EngineError", Retry.COUNTED),
    ),
    "vllm's engine died": ((500, nested(DIED, code=500)), DOWN),
    "vllm's engine died in a stream": (streamed(nested(DIED, code=400), DONE), DOWN),
    "a refusal quotes those words": ((400, nested(f"bad: {DIED}")), ("BadRequest", Retry.NEVER)),
    "400 before a stream's text": (
        streamed(delta(role="assistant"), nested("bad schema", code=400), DONE),
        ("BadRequest", Retry.NEVER),
    ),
    "400 after it": (
        streamed(delta(content="h"), nested("list index out of range", code=400), DONE),
        ("EngineError", Retry.COUNTED),
    ),
    "over a minute's tokens": ((429, nested("Request too large for gpt-4o on TPM")), TOO_LONG),
    "cancelled": (said("hal", "cancelled"), ("EngineError", Retry.FREE)),
    "no resources": (said("hal", "insufficient_system_resource"), ("EngineError", Retry.FREE)),
    "out of time": (said("hal", "time_limit"), ("EngineError", Retry.COUNTED)),
    "a custom tool's call": (
        said(None, "tool_calls", tool_calls=[{"id": "c1", "custom": {"name": "f", "input": "x"}}]),
        ("BadReply", Retry.COUNTED),
    ),
    "a legacy function call": (
        said(None, "function_call", function_call=CALL["function"]),
        ("BadReply", Retry.NEVER),
    ),
    "a deep reply": ('{"error":' + "[" * 100_000, ("BadReply", Retry.COUNTED)),
    "a deep error": ((500, "[" * 100_000), ("EngineError", Retry.COUNTED)),
}


@pytest.mark.parametrize(("answer", "expected"), FAILURES.values(), ids=FAILURES)
async def test_failures_say_whether_to_try_again(answer, expected):
    async with engine_on(answer) as (engine, _):
        assert failure(await ask(engine, on_text=lambda _: None)) == expected


@pytest.mark.parametrize("cut", [False, True])
async def test_only_a_server_that_breaks_off_casts_suspicion(cut):
    async with engine_on(streamed(delta(content="hal"), cut=cut), (503, "")) as (engine, mock):
        results = [await ask(engine, on_text=len), await ask(engine)]
        await engine.close()
        await mock.close()
        results.append(await ask(engine))
    assert [result.suspicion is not None for result in results] == [True, False, False]


async def test_an_engine_that_died_with_the_request_casts_suspicion():
    async with engine_on((500, nested(DIED))) as (engine, _):
        assert (await ask(engine)).suspicion.crashes == 1


async def test_a_refusal_that_only_quotes_a_quirk_teaches_nothing():
    refusal = (400, nested("invalid input: 'priority scheduling must alternate'"))
    async with engine_on(refusal, refusal, said(), kind="vllm") as (engine, mock):
        assert failure(await ask(engine, priority=2)) == ("BadRequest", Retry.NEVER)
        await engine.complete(Completion("chat", [json.dumps(HELLO).encode()] * 2, b"{}", 2))
    assert (mock.chats[-1].get("priority"), mock.chats[-1]["messages"]) == (2, [HELLO, HELLO])


async def test_a_model_that_stops_at_once_has_answered():
    async with engine_on(said(None, "stop")) as (engine, _):
        assert json.loads((await ask(engine)).value)["content"] == ""


@pytest.mark.parametrize("answer", [said("x" * 2000), streamed(delta("stop", content="x" * 2000))])
async def test_an_endless_reply_is_cut_off(monkeypatch, answer):
    monkeypatch.setattr(limits, "VALUE_BYTES_MAX", 1000)
    async with engine_on(answer) as (engine, _):
        assert failure(await ask(engine, on_text=len)) == ("TooLarge", Retry.NEVER)


async def test_timeouts_and_cancellations_close_the_connection(until):
    async with engine_on(never) as (engine, mock):
        asking = ask(engine)
        await until(lambda: mock.chats)
        asking.cancel()
        await until(lambda: mock.aborted == 1)
        assert failure(await ask(engine, timeout_s=0.2)) == ("Timeout", Retry.COUNTED)
        await until(lambda: mock.aborted == len(mock.chats))


async def test_a_server_is_described_only_while_it_can_serve():
    pages = {"/health": (503, nested("Loading model"))}
    async with engine_on(kind="llamacpp", pages=pages) as (engine, mock):
        assert mock.instance is None
        props = {"total_slots": 4, "default_generation_settings": {"n_ctx": 2048}}
        mock.pages |= {"/health": {}, "/props": (401, nested("Invalid API Key"))}
        mock.answers = [mock.pages["/props"]]
        assert await engine.describe() is None
        mock.pages["/props"] = props
        assert (await engine.describe()).cache_tokens == 8192
        await mock.close()
        assert await engine.describe() is None
        assert failure(await ask(engine)) == ("EngineDown", Retry.FREE)


async def test_the_key_is_sent_and_never_shown(monkeypatch, caplog):
    caplog.set_level("DEBUG", "stoker")
    monkeypatch.setenv("KEY", "sk-secret")
    refusal = (401, nested("Incorrect API key provided: sk-secret"))
    async with engine_on(refusal, pages={"/v1/models": refusal}, api_key_env="KEY") as (
        engine,
        mock,
    ):
        result = await ask(engine)
    assert mock.headers[-1]["Authorization"] == "Bearer sk-secret"
    assert "Incorrect API key" in engine.trouble(0.0)
    assert "sk-secret" not in caplog.text + engine.trouble(0.0) + result.value.decode()


@pytest.mark.parametrize(
    ("config", "cause"),
    [
        ({"url": "localhost:8000"}, "url"),
        ({"url": "http://localhost", "engine": "tgi"}, "tgi"),
        ({"url": "http://localhost", "api_key_env": "NO_SUCH_VARIABLE"}, "NO_SUCH_VARIABLE"),
    ],
)
def test_a_wrong_setting_is_named(config, cause):
    with pytest.raises(ConfigError, match=cause):
        open_engine(InstanceConfig(name="m", pool="p", **config))


METRICS = {
    "/metrics": "# TYPE vllm:cache_config_info gauge\n"
    'vllm:cache_config_info{block_size="16",engine="0",num_gpu_blocks="100",x="a,b"} 1.0\n'
}


@pytest.mark.parametrize(("stated", "tokens"), [(0, 1600), (999, 999)])
async def test_vllm_tells_its_cache_size_unless_it_is_stated(stated, tokens):
    async with engine_on(kind="vllm", pages=METRICS, cache_tokens=stated) as (_, mock):
        assert (mock.instance.cache_tokens, mock.instance.block_tokens) == (tokens, 16)
        assert not mock.instance.hints


async def test_vllm_is_believed_over_its_block_count():
    pages = {"/metrics": METRICS["/metrics"].replace('x="a,b"', 'kv_cache_size_tokens="700"')}
    async with engine_on(kind="vllm", pages=pages) as (_, mock):
        assert mock.instance.cache_tokens == 700


async def test_vllm_gets_priorities_until_it_refuses_one():
    reply = said() | {"usage": {"prompt_tokens": 9, "prompt_tokens_details": {"cached_tokens": 8}}}
    refusal = (400, nested("Got priority 2 but Priority scheduling is not enabled."))
    async with engine_on(refusal, reply, kind="vllm", pages=NEW_VLLM) as (engine, mock):
        results = [await ask(engine, priority=2, cache_salt="ab") for _ in range(2)]
    assert [result.timing.cached_tokens for result in results] == [8, 8]
    assert [chat.get("priority") for chat in mock.chats] == [2, None, None]
    assert mock.chats[-1]["cache_salt"] == "ab"


@pytest.mark.parametrize("page", ["/server_info", "/get_server_info"])
async def test_sglang_uses_what_it_was_started_with(page, until):
    info = {
        "max_total_num_tokens": 5000,
        "page_size": 1,
        "enable_priority_scheduling": True,
        "enable_session_radix_cache": True,
    }
    async with engine_on(kind="sglang", pages={page: info, "/close_session": ""}) as (engine, mock):
        await ask(engine, priority=2)
        engine.order([Rank("other", 1), Evict("chat")])
        await until(lambda: mock.posts)
    assert mock.instance.cache_tokens == 5000
    assert (mock.chats[0]["priority"], mock.chats[0]["session_id"]) == (-2, "chat")
    assert mock.posts == [("/close_session", {"session_id": "chat"})]


async def test_a_plain_sglang_gets_no_extras():
    async with engine_on(kind="sglang", pages={"/server_info": {}}) as (engine, mock):
        await ask(engine, priority=2)
    assert set(mock.chats[0]) == {"model", "stream", "messages"}


async def test_llamacpp_counts_come_from_its_timings():
    async with engine_on(said() | {"timings": {"cache_n": 7}}, kind="llamacpp") as (engine, _):
        assert (await ask(engine)).timing.cached_tokens == 7


async def test_ranks_ride_on_a_request_or_else_go_alone(until):
    pages = {"/v1/models": {"data": [{"retention_hints": True}]}, "/ranks": ""}
    async with engine_on(kind="standin", pages=pages) as (engine, mock):
        engine.order([Rank("a", 1), Rank("b", 2), Evict("a")])
        await ask(engine)
        engine.order([Rank("c", 3)])
        await until(lambda: mock.posts)
    assert mock.chats[0]["ranks"] == {"a": None, "b": 2}
    assert mock.posts == [("/ranks", {"c": 3})]
