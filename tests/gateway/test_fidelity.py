"""What a client sends is what the engine gets, and the other way round."""

import asyncio
import json
from random import Random

import openai
import pytest
from aiohttp import web

from stoker.gateway import agent, fields, relay
from stoker.gateway.apis.chat import Completions
from stoker.gateway.orders import Answered
from stoker.protocol import requests as rq
from tests.engines.mock import DONE, delta, mocked, said, streamed
from tests.gateway.test_gateway import CALL, create, stored, user

SAID = 'Voilà, "the\nanswer" 😀'
ECHOES = [
    {"role": "assistant", "content": SAID, "tool_calls": [CALL]},
    {"tool_calls": [dict(reversed(CALL.items()))], "content": SAID, "role": "assistant"},
    {"role": "assistant", "content": SAID, "tool_calls": [CALL], "refusal": None, "name": ""},
    {"role": "assistant", "content": "", "tool_calls": [CALL]},
    {"role": "assistant", "content": None, "tool_calls": [CALL | {"seal": 2**63 + 1}]},
    {"role": "assistant", "reasoning": SAID, "content": SAID, "tool_calls": []},
    {"role": "assistant", "content": [{"type": "text", "text": SAID}], "prefix": False},
]


def post(client, body, ascii=False, key="", here=""):
    content = (
        json.dumps({"model": "coder"} | body, ensure_ascii=ascii).replace('"HERE"', here).encode()
    )
    headers = {"Content-Type": "application/json"} | ({"Idempotency-Key": key} if key else {})
    return client.post(
        "/chat/completions", cast_to=object, content=content, options={"headers": headers}
    )


@pytest.mark.parametrize("ascii", [False, True])
async def test_the_engine_gets_each_message_as_it_was_sent_warm_and_cold(gateway, keyed, ascii):
    bodies = []

    async def answer(request):
        bodies.append((await request.read()).partition(b'"messages":')[2])
        return web.json_response(said(SAID, "tool_calls", tool_calls=[CALL]))

    async with mocked(answer) as mock, gateway(mock.url, keyed=keyed) as cluster:
        warm, cold = cluster.client("warm"), cluster.client()
        for opening in (user("a"), user("a") | {"name": ""}, {"content": "a", "role": "user"}):
            for echo in ECHOES:
                await post(warm, {"messages": [user("a")]}, ascii)
                chat = [opening, echo, user("b")]
                for client in (warm, cold):
                    await post(client, {"messages": chat}, ascii)
                exact = json.dumps(chat, ensure_ascii=False, separators=(",", ":"))
                assert bodies[-2:] == [f"{exact}}}".encode()] * 2


async def test_each_field_is_passed_on_or_refused_by_name(gateway):
    passed = {name: [name, 2**63 + 1] for name in fields.PASSED_ON} | {"tools": [{"a": 1}]}
    assert {"stop_token_ids", "continue_final_message"} <= passed.keys()
    harmless = {"n": 1, "logprobs": False, "store": True, "audio": None, "novel": None}
    refused = {
        "novel": 0, "kv_transfer_params": {}, "chat_template": "x", "function_call": "auto",
        "top_logprobs": 2, "id_slot": 1, "lora_path": "x", "retries": 9, "Temperature": 1,
    }  # fmt: skip
    async with mocked() as mock, gateway(mock.url) as cluster:
        client = cluster.client("s")
        for name, value in refused.items():
            with pytest.raises(openai.BadRequestError, match=f"`{name}`"):
                await create(client, extra_body={name: value})
        await create(client, extra_body=passed | harmless | {"timeout": 60})
    (sent,) = mock.chats
    assert {n: v for n, v in sent.items() if n in passed | harmless | {"timeout": 0}} == passed


@pytest.mark.parametrize("session", ["s", ""])
async def test_json_that_parsers_would_change_is_refused_wherever_it_is(gateway, session):
    async with mocked() as mock, gateway(mock.url) as cluster:
        for bad, cause in (
            ('1, "x": 2', "twice"),
            ("1e999", "out of range"),
            ("[" * 62 + "]" * 62, "nested"),
            ("[" * 5000 + "]" * 5000, "nested"),
            (r'"\ud83d"', "surrogate"),
        ):
            chat = [user("a"), said()["choices"][0]["message"], user("b")]
            bodies = []
            for at in range(3):
                bodies.append({"messages": [*chat[:at], chat[at] | {"x": "HERE"}, *chat[at + 1 :]]})
            for body in (*bodies, {"messages": chat, "tools": [{"x": "HERE"}]}):
                with pytest.raises(openai.APIStatusError, match=cause):
                    await post(cluster.client(session), body, here=bad)
    assert not mock.chats


async def test_a_key_is_refused_with_any_other_request(gateway):
    first = {"messages": [user("a") | {"name": ""}], "seed": 1, "stop_token_ids": [1]}
    others = [
        first | {"messages": [user("a")]},
        first | {"messages": [user("a") | {"name": None}]},
        first | {"stop_token_ids": [2]},
        first | {"seed": True},
        first | {"continue_final_message": True},
    ]
    async with mocked() as mock, gateway(mock.url) as cluster:
        client = cluster.client("s")
        answer = await post(client, first, key="k")
        for other in others:
            with pytest.raises(openai.UnprocessableEntityError):
                await post(client, other, key="k")
        reordered = {"stop_token_ids": [1], "seed": 1, "messages": [{"name": ""} | user("a")]}
        assert await post(client, reordered | {"timeout": 9}, key="k") == answer
    assert len(mock.chats) == 1


@pytest.mark.parametrize("history_bytes", [1 << 20, 3000])
async def test_long_requests_are_stored_in_parts_and_arrive_whole(
    gateway, monkeypatch, history_bytes
):
    monkeypatch.setattr(relay, "PART_BYTES", 500)
    monkeypatch.setattr(relay, "LONG_BYTES", 500)
    monkeypatch.setattr(agent, "HISTORY_BYTES", history_bytes)

    async def talk(client, seed):
        rng, chat = Random(seed), []
        for _ in range(3):
            chat += [user("".join(rng.choices('é😀"\n a', k=400))), user(f"{seed} {len(chat)}")]
            tools = [{"description": "€" * rng.choice([1, 300])}]
            reply = await post(client, {"messages": chat, "tools": tools})
            assert [c["tools"] for c in mock.chats if c["messages"] == chat] == [tools]
            chat = [*chat, reply["choices"][0]["message"]]

    async with mocked() as mock, gateway(mock.url, keyed=True) as cluster:
        await asyncio.gather(*(talk(cluster.client("s", n % 2), n) for n in range(6)))
    sends = [each for each in cluster.requests if isinstance(each, rq.Send)]
    assert max(len(each.value) for each in sends) < 1500 and '"Part"' in stored(cluster)
    assert len({each.message_id for each in sends}) == len({(s.message_id, s.value) for s in sends})


async def test_a_body_of_many_small_values_is_read_by_another_process(gateway, monkeypatch):
    monkeypatch.setattr("stoker.gateway.bodies.decode_body", None)
    rows = [{"id": n, "tags": [[], [n]]} for n in range(50_000)]
    chat = [user(rows), *[user("x")] * 20_000]
    async with mocked() as mock, gateway(mock.url) as cluster:
        await post(cluster.client("s"), {"messages": chat, "tools": rows}, key="k")
    assert (mock.chats[0]["messages"], mock.chats[0]["tools"]) == (chat, rows)


@pytest.mark.parametrize("reason", ["tool_calls", "content_filter", "eos", ""])
@pytest.mark.parametrize("content", ["text", [{"type": "thinking", "thinking": "hm"}], None])
def test_a_reply_is_relayed_with_every_field_and_its_own_reason(reason, content):
    call = CALL | {"extra_content": {"google": {"thought_signature": "c2VhbA=="}}}
    more = {"reasoning_details": [{"data": "sealed", "n": 2**63 + 1}], "signature": "s"}
    message = {"role": "assistant", "content": content, "tool_calls": [call], **more}
    answer = Answered("id", message, reason, 1, -1, 1)
    whole = Completions("id", "coder", {}).whole(answer, 0)
    assert whole["choices"] == [{"index": 0, "message": message, "finish_reason": reason or None}]
    assert "prompt_tokens_details" not in whole["usage"]

    *frames, _done = Completions("id", "m", {"usage": False}).end(answer).strip().split(b"\n\n")
    choices = [json.loads(frame.removeprefix(b"data:"))["choices"][0] for frame in frames]
    joined = {"content": None} | {k: v for each in choices for k, v in each["delta"].items()}
    pieces = [piece for each in choices for piece in each["delta"].get("tool_calls", ())]
    joined["tool_calls"] = [{k: v for piece in pieces[::-1] for k, v in piece.items()}]
    assert joined == message | {"tool_calls": [call | {"index": 0}]}
    assert [each["finish_reason"] for each in choices if each["finish_reason"]] == [reason] * bool(
        reason
    )


@pytest.mark.parametrize("stream", [False, True])
async def test_a_servers_own_fields_reach_the_client_and_come_back(gateway, keyed, stream):
    call = CALL | {"extra_content": {"google": {"thought_signature": "c2VhbA=="}}}
    answer = said(None, "tool_calls", tool_calls=[call], reasoning_details=[{"data": "sealed"}])
    async with mocked(answer) as mock, gateway(mock.url, keyed=keyed) as cluster:
        client = cluster.client("s")
        if stream:
            async with client.chat.completions.stream(model="coder", messages=[user("a")]) as s:
                reply = await s.get_final_completion()
        else:
            reply = await create(client, user("a"))
        await create(client, user("a"), reply.choices[0].message.model_dump(), user("b"))
    back = mock.chats[1]["messages"][1]
    assert back["tool_calls"][0]["extra_content"] == call["extra_content"]
    assert back["reasoning_details"] == [{"data": "sealed"}]


async def test_the_other_parts_of_a_content_follow_its_streamed_text(gateway):
    thought, heard = (
        {"type": "thinking", "thinking": [{"type": "text", "text": "hm"}]},
        asyncio.Event(),
    )
    answer = streamed(
        delta(content=[thought]), delta(content="Hel"), heard, delta("stop", content="lo")
    )
    async with mocked(answer) as mock, gateway(mock.url) as cluster:
        stream = await create(cluster.client("s"), stream=True)
        assert (await anext(stream)).choices[0].delta.content == "Hel"
        heard.set()
        assert [chunk.choices[0].delta.content async for chunk in stream] == ["lo", [thought], None]


async def test_a_stream_that_is_always_cut_never_gets_a_finish_reason(gateway):
    heard = asyncio.Event()
    async with (
        mocked(streamed(delta(content="Hel"), heard, DONE)) as mock,
        gateway(mock.url) as cluster,
    ):
        mock.is_sound = True
        stream = await create(cluster.client("s"), stream=True)
        assert (await anext(stream)).choices[0].finish_reason is None
        heard.set()
        with pytest.raises(openai.APIError):
            await anext(stream)


@pytest.mark.parametrize("stream", [False, True])
async def test_a_spent_quota_has_its_status_and_the_servers_words(gateway, stream):
    spent = 429, {"error": {"message": "no credit left", "code": "insufficient_quota"}}
    async with mocked(spent) as mock, gateway(mock.url) as cluster:
        with pytest.raises(openai.RateLimitError, match="no credit left") as error:
            await create(cluster.client("s"), stream=stream)
    assert error.value.code == "insufficient_quota"
    assert error.value.response.headers["X-Should-Retry"] == "false"
