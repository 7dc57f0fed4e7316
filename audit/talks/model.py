"""A model server whose long replies follow from their first word, which no other attempt has."""

import asyncio
import json
import sys
from random import Random

from aiohttp import web

from audit.model import models, version
from audit.record import digest, fresh, note

WORDS = ["é", "😀", "line\n", "data:", "\n\n", '"', "word", "longer-word", "\u2028", "日本"]


def words_of(value, count):
    dice = Random(value)
    return [f"{value} {count} ", *(f"{dice.choice(WORDS)}{n} " for n in range(count)), "."]


async def complete(request):
    """A prompt ends with `ask LABEL WORDS GAP_S`. Any other only warms a cache."""
    body = await request.json()
    last = body["messages"][-1]["content"].split()
    warming = body.get("max_tokens") == 1 or last[:1] != ["ask"]
    label, count, gap_s = ("warming", 0, 0) if warming else last[1:4]
    words = words_of(value := fresh(label), int(count))
    if not warming:
        note("asked", value=value, digest=digest(body["messages"]))
    if not body.get("stream"):
        await asyncio.sleep(float(gap_s) * len(words))
        message = {"role": "assistant", "content": "".join(words)}
        return web.json_response({"choices": [{"message": message, "finish_reason": "stop"}]})
    response = web.StreamResponse(headers={"Content-Type": "text/event-stream"})
    await response.prepare(request)
    for n, word in enumerate(words, 1):
        finish = "stop" if n == len(words) else None
        choice = {"index": 0, "delta": {"content": word}, "finish_reason": finish, "token_ids": [1]}
        chunk = {"choices": [choice], "usage": {"prompt_tokens": 9, "completion_tokens": n}}
        await response.write(f"data: {json.dumps(chunk)}\n\n".encode())
        await asyncio.sleep(0 if finish else float(gap_s))
    await response.write(b"data: [DONE]\n\n")
    return response


if __name__ == "__main__":
    server = web.Application(client_max_size=64 << 20)
    server.add_routes([web.get(path, models) for path in ("/v1/models", "/health")])
    server.add_routes([web.get("/version", version), web.post("/v1/chat/completions", complete)])
    web.run_app(
        server, host=sys.argv[1], port=int(sys.argv[2]), handler_cancellation=True, print=None
    )
