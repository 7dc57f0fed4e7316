"""A mock OpenAI server. It notes each prompt, never repeats a reply, and sometimes breaks."""

import asyncio
import json
import os
import random
import sys
import time
from collections import Counter

from aiohttp import web

from audit.record import VALUE, digest, fresh, note

BREAK_SHARE = 0.01
HANG_SHARE = 0.01
"""Only in the profile `engines`, where replies also break five times as often."""


def _half(finish, usage=None, **more):
    """About 250 tokens."""
    message = {"role": "assistant", "content": "half " * 250}
    choice = {"message": message, "finish_reason": finish, **more}
    return 200, json.dumps({"choices": [choice], "usage": usage})


_USAGE = {"prompt_tokens": 9, "completion_tokens": 250}
HALVES = {
    "server_limit": _half("length", _USAGE),
    "server_limit_uncounted": _half("length"),
    "end_of_context": _half("model_context_window_exceeded"),
    "filtered": _half("content_filter", _USAGE),
    "unknown_reason": _half("repetition", _USAGE),
    "no_reason": _half(None, _USAGE),
    "hidden_filter": _half("stop", _USAGE, native_finish_reason="SAFETY"),
    "hidden_unknown_reason": _half("stop", _USAGE, native_finish_reason="OTHER"),
}
"""Replies that were cut, but not by a `max_tokens` of 500."""
TROUBLES = HALVES | {
    "abort": _half("abort", _USAGE),
    "busy": (429, "{}"),
    "null": (200, "null"),
    "garbage": (200, "{"),
    "error": (500, "{}"),
    "long": (400, '{"error": {"message": "the maximum context length is 8 tokens"}}'),
    "bad": (400, '{"error": {"message": "no"}}'),
}
"""A prompt ends with `ask LABEL SECONDS`, or with `ask LABEL SECONDS TROUBLE UNTIL`.
The trouble `fatal` ends the server. A last word names the only server that has the trouble.
With `hang+TROUBLE`, a server's first try never ends, and only its second has the trouble."""
_tries = Counter()


def tokens_of(value):
    """The prompt's tokens, for a label that begins with `books`. Each attempt has its own count."""
    return 100 + int(value.partition("#")[2][:2], 16)


def _usage(value, tokens=2):
    counted = {"prompt_tokens": tokens_of(value)} if value.startswith("books") else {}
    return {"completion_tokens": tokens, **counted}


async def version(_):
    """Of a vLLM that keeps salts. Private calls go to no server that does not say."""
    return web.json_response({"version": "0.36.0"})


async def models(request):
    return web.json_response({"object": "list", "data": [{"id": "mock", "owned_by": "vllm"}]})


async def complete(request):
    body = await request.json()
    messages = body["messages"]
    if salt := body.get("cache_salt"):
        note("salted", value=messages[-1]["content"].removeprefix("ask "), salt=salt)
    if body.get("max_tokens") == 1:  # Stoker warms a cache. Nobody may ever see this reply.
        return _whole("warming#0")
    if body.get("tools"):
        return await _use_tools(messages)
    _, label, seconds, *trouble = messages[-1]["content"].split()
    value = fresh(label)
    # A probe's chats run to hundreds of turns, and nothing reads their inputs.
    recent = messages[-2:] if trouble else messages
    inputs = [each for message in recent for each in VALUE.findall(message["content"])]
    fields = {"digest": digest(messages), "heat": body.get("temperature"), "server": request.host}
    if label.startswith("books"):
        fields["words"] = [it["content"].split()[0] for it in messages if it["role"] != "assistant"]
    note("asked", value=value, inputs=inputs, streamed=bool(body.get("stream")), **fields)
    if trouble and trouble[0].startswith("hang+"):
        _tries[label] += 1
        await asyncio.sleep(3600 * (_tries[label] == 1))
        trouble = [trouble[0].removeprefix("hang+"), "inf" if _tries[label] == 2 else "0"]
    if trouble and time.time() < float(trouble[1]) and trouble[2:] in ([], [request.host]):
        if trouble[0] == "fatal":
            os._exit(1)
        status, text = TROUBLES[trouble[0]]
        return web.Response(status=status, text=text, content_type="application/json")
    unwell = label.startswith("engines")
    luck = 1 if trouble else random.random() / (5 if unwell else 1)
    hang_s = 3600 * (unwell and random.random() < HANG_SHARE)
    aborts = 2 * BREAK_SHARE < luck < 3 * BREAK_SHARE
    if luck < BREAK_SHARE:
        return web.json_response({"error": {"message": "busy"}}, status=503)
    if not body.get("stream"):
        await asyncio.sleep(float(seconds) + hang_s)
        if aborts:
            return _whole(value[:-5], "abort")
        note("made", value=value, fail=False)
        return _whole(value)
    response = web.StreamResponse(headers={"Content-Type": "text/event-stream"})
    await response.prepare(request)
    await response.write(_chunk(value, value[:-5]))
    await asyncio.sleep(float(seconds) + hang_s)
    if aborts:
        await response.write(_chunk(value, "", "abort") + b"data: [DONE]\n\n")
    elif luck > 2 * BREAK_SHARE:
        note("made", value=value, fail=False)
        await response.write(_chunk(value, value[-5:], "stop") + b"data: [DONE]\n\n")
    return response


async def _use_tools(messages):
    """It answers a user with two calls, and their results with a value and those results."""
    texts = [message.get("content") or "" for message in messages]
    label = next(text for text in reversed(texts) if text.startswith("ask ")).split()[1]
    note("asked", value=(value := fresh(label)), inputs=VALUE.findall(" ".join(texts)))
    await asyncio.sleep(0.1)
    if messages[-1]["role"] == "tool":
        return _whole(" ".join([value, *texts[-2:]]))
    calls = []
    for name in "ab":
        arguments = json.dumps({"label": f"{label}/{name}", "seconds": random.choice([0, 0.3])})
        function = {"name": "work", "arguments": arguments}
        calls.append({"id": fresh(name), "type": "function", "function": function})
    message = {"role": "assistant", "content": None, "tool_calls": calls}
    return web.json_response({"choices": [{"message": message, "finish_reason": "tool_calls"}]})


def _whole(content, finish="stop"):
    choice = {"message": {"role": "assistant", "content": content}, "finish_reason": finish}
    usage = {"usage": _usage(content)} if content.startswith("books") else {}
    return web.json_response({"choices": [choice], **usage})


def _chunk(value, content, finish=None):
    """Each holds one token, and a stream has two."""
    choice = {"index": 0, "delta": {"content": content}, "finish_reason": finish, "token_ids": [1]}
    chunk = {"choices": [choice], "usage": _usage(value, 2 if finish else 1)}
    return f"data: {json.dumps(chunk)}\n\n".encode()


if __name__ == "__main__":
    server = web.Application(client_max_size=64 << 20)
    server.add_routes([web.get(path, models) for path in ("/v1/models", "/health")])
    server.add_routes([web.get("/version", version)])
    server.add_routes([web.post("/v1/chat/completions", complete)])
    web.run_app(
        server, host=sys.argv[1], port=int(sys.argv[2]), handler_cancellation=True, print=None
    )
