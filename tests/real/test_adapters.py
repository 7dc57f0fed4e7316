"""Each adapter alone, on one real server."""

import asyncio
import json
from contextlib import suppress
from functools import partial

import pytest
from msgspec.structs import replace

from stoker.control.executors import Completion
from stoker.engines import generic, open_engine
from stoker.engines.replies import ReplyReader
from stoker.policy.interface import Evict
from stoker.protocol.outcomes import OutcomeStatus, Retry
from tests.engines.mock import failure
from tests.real.servers import CACHE_TOKENS, SLOTS

SWITCH = {"type": "object", "properties": {"on": {"type": "boolean"}}, "required": ["on"]}
FUNCTION = {"name": "lamp", "strict": True, "parameters": SWITCH | {"additionalProperties": False}}
LAMP = {
    "tools": [{"type": "function", "function": FUNCTION}],
    "tool_choice": {"type": "function", "function": {"name": "lamp"}},
    "parallel_tool_calls": False,
}
ENDLESS = {"max_tokens": 900, "ignore_eos": True}

pytestmark = pytest.mark.timeout(1200)
both_ways = pytest.mark.parametrize("on_text", [None, len], ids=["whole", "streamed"])


def ask(engine, text, options=None, chat="chat", **rest):
    options = json.dumps({"temperature": 0, "max_tokens": 1} | (options or {})).encode()
    message = json.dumps({"role": "user", "content": text}).encode()
    return engine.complete(Completion(chat, [message], options, **rest))


@pytest.fixture
def gpu_engine(server):
    if server.adapter not in ("sglang", "vllm"):
        pytest.skip("only SGLang and vLLM have this")


async def holding(server, count, until):
    async def holds():
        return await server.requests() == count

    await until(holds)


async def test_it_reads_the_size_of_the_cache(server, engine):
    size = (await engine.describe()).cache_tokens
    assert size == 0 if server.adapter == "openai" else CACHE_TOKENS - 16 <= size <= CACHE_TOKENS


async def test_a_stream_joins_into_the_same_reply(engine):
    pieces, question = [], ("What is the capital of Spain?", {"max_tokens": 16})
    whole, streamed = (
        await ask(engine, *question),
        await ask(engine, *question, on_text=pieces.append),
    )
    assert json.loads(whole.value) == json.loads(streamed.value)
    assert "".join(pieces) == json.loads(whole.value)["content"]
    assert whole.finish_reason == streamed.finish_reason == "stop"
    assert whole.timing.output_tokens == streamed.timing.output_tokens


@both_ways
async def test_a_tool_call_is_whole_or_said_to_be_cut(gpu_engine, engine, on_text):
    whole = await ask(engine, "Turn the lamp on.", LAMP | {"max_tokens": 64}, on_text=on_text)
    (call,) = json.loads(whole.value)["tool_calls"]
    assert call["id"] and json.loads(call["function"]["arguments"]).keys() == {"on"}
    assert whole.finish_reason in ("tool_calls", "stop")
    options = LAMP | {"max_tokens": whole.timing.output_tokens - 3}
    cut = await ask(engine, "Turn the lamp on.", options, on_text=on_text)
    assert cut.finish_reason == "length"


@both_ways
async def test_a_reply_that_the_engine_aborts_is_tried_again(
    gpu_engine, server, engine, until, on_text
):
    call = ask(engine, "Tell a story.", ENDLESS, on_text=on_text)
    await holding(server, 1, until)
    await server.abort_all()
    assert failure(await call)[1] is Retry.FREE


async def test_a_salt_keeps_caches_apart(gpu_engine, engine):
    secret = "The password is swordfish. " * 12
    hits = [
        (await ask(engine, secret, cache_salt=s)).timing.cached_tokens for s in ("a1", "b2") * 2
    ]
    assert hits[:2] == [0, 0] and min(hits[2:]) >= 64


async def test_slices_warm_only_their_own_salt_and_change_no_answer(gpu_engine, engine):
    text, options = "Roses are red. " * 60 + "What colour are roses?", {"max_tokens": 8}
    options["tools"] = LAMP["tools"]
    message = json.dumps({"role": "user", "content": text}).encode()
    warming = Completion("chat", [message], json.dumps(options).encode(), cache_salt="d4")
    slices = [await engine.prefill(warming, 1, tokens) for tokens in (97, 193)]
    assert [each.timing.prompt_tokens for each in slices] == [97, 193]
    own, other = [await ask(engine, text, options, cache_salt=salt) for salt in ("d4", "e5")]
    assert own.timing.cached_tokens >= 192 and other.timing.cached_tokens == 0
    assert own.value == other.value


async def test_a_default_salt_keeps_caches_apart(engine):
    secret = "The code of the safe is nine. " * 12
    results = [await ask(engine, secret, cache_salt=s, salt_optional=True) for s in "xy"]
    assert results[1].timing.cached_tokens == 0


async def test_the_last_token_tells_whether_the_model_ended_a_reply(server, engine):
    if server.adapter != "vllm":
        assert engine.endings.true_unstreamed
        return
    last = []
    for limit in (2, 32):
        question = {"role": "user", "content": "What is the capital of Spain?"}
        body = {"messages": [question], "max_tokens": limit, "temperature": 0}
        reply = await server.call("v1/chat/completions", body | {"return_token_ids": True})
        last.append(json.loads(reply)["choices"][0]["token_ids"][-1])
    assert [await engine.endings.ends_reply(token) for token in last] == [False, True]


@pytest.mark.parametrize("text", ["Count: 1000, 2000,", "Repeat exactly: 😀 日本語"])
async def test_a_stream_is_proved_whole_unless_any_piece_is_dropped(engine, monkeypatch, text):
    def proxy(reply, event):
        if any(each.get("delta", {}).get("content") for each in json.loads(event)["choices"]):
            pieces.append(event)
            if len(pieces) == dropped:
                return ""
        return read(reply, event)

    read, dropped, pieces, resets = ReplyReader._read, 0, [], []
    monkeypatch.setattr(ReplyReader, "_read", proxy)
    monkeypatch.setattr(generic, "UNSTREAMED_S", 0.0)
    streamed = partial(ask, engine, text, {"max_tokens": 12}, on_text=len)
    result = await streamed(on_reset=lambda: resets.append(dropped))
    assert result.status is OutcomeStatus.OK and len(pieces) > 1 and not resets
    for dropped in range(1, len(pieces) + 1):
        pieces.clear()
        result = await streamed(on_reset=partial(resets.append, dropped))
        committed = result.status is OutcomeStatus.OK and dropped not in resets
        assert not committed or len(pieces) < dropped


async def test_a_server_that_takes_any_name_gets_no_work_for_another_model(server):
    engine = open_engine(replace(server.instance(), model="another"))
    if server.adapter == "vllm":
        assert failure(await ask(engine, "Hello."))[0] == "EngineError"
    else:
        assert await engine.describe() is None and "not 'another'" in engine.trouble(0)
    await engine.close()


async def test_a_salt_that_is_needed_is_never_dropped(server, engine):
    result = await ask(engine, "Hello.", cache_salt="c3")
    if server.adapter in ("sglang", "vllm"):
        assert result.status is OutcomeStatus.OK
    else:
        assert failure(result) == ("NoPrivateCache", Retry.NEVER)


async def test_the_lowest_priority_starts_first(gpu_engine, server, engine, until):
    blockers = [ask(engine, f"Story {n}.", ENDLESS) for n in range(SLOTS)]
    await holding(server, SLOTS, until)
    calls, ended = [], []
    for priority in (3, 1, 2):
        calls.append(ask(engine, f"Number {priority}.", {"max_tokens": 4}, priority=priority))
        calls[-1].add_done_callback(lambda _, priority=priority: ended.append(priority))
        await holding(server, SLOTS + len(calls), until)
    blockers.pop().cancel()
    assert {result.status for result in await asyncio.gather(*calls)} == {OutcomeStatus.OK}
    for blocker in blockers:
        blocker.cancel()
    assert ended == [1, 2, 3]


async def test_a_long_reply_is_told_from_a_hang(server, engine, until):
    call = ask(engine, "Tell a story.", ENDLESS)
    await holding(server, 1, until)
    assert await engine.shows_work()
    if server.adapter != "openai":
        assert await until(engine.active_requests, timeout_s=30) == 1
    with server.hung(), suppress(TimeoutError):
        assert not await asyncio.wait_for(engine.shows_work(), 10)
    assert call.cancel()


async def test_a_chat_that_ends_is_released(server, engine, until):
    if server.adapter != "sglang":
        pytest.skip("only SGLang is told")
    await ask(engine, "Hello.", chat="ended")
    engine.order([Evict("ended")])
    await until(lambda: '"POST /close_session HTTP/1.1" 200' in server.log.read_text())
