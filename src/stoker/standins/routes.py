"""One stand-in's HTTP face: the OpenAI chat API in vLLM's dialect, and retention hints."""

import time
from contextlib import aclosing
from typing import Annotated, Any

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler
from msgspec import Meta, Struct

from stoker import limits
from stoker.standins.generation import Generation, Message, Options, read_prompt
from stoker.standins.runner import Runner

MODEL = "standin"

Ranks = dict[str, float | None]
"""A rank for each context. `null` releases it."""


class _StreamOptions(Struct, gc=False):
    include_usage: bool | None = None


class _ChatRequest(Options, gc=False, kw_only=True):
    messages: Annotated[list[Message], Meta(min_length=1)]
    model: str = MODEL
    stream: bool | None = None
    stream_options: _StreamOptions | None = None
    priority: int | None = None
    cache_salt: str | None = None
    context: str | None = None
    ranks: Ranks | None = None


class _TokenizeRequest(Struct, gc=False):
    prompt: str = ""
    messages: list[Message] = []


_decode_chat = msgspec.json.Decoder(_ChatRequest).decode


def _json(body: object, status: int = 200) -> web.Response:
    encoded = msgspec.json.encode(body)
    return web.Response(body=encoded, status=status, content_type="application/json")


def _bad_request(message: str) -> web.Response:
    return _json({"error": {"message": message, "type": "BadRequestError", "code": 400}}, 400)


@web.middleware
async def _refuse_malformed(request: web.Request, handler: Handler) -> web.StreamResponse:
    try:
        return await handler(request)
    except msgspec.DecodeError as error:
        return _bad_request(str(error))


def _usage(generation: Generation) -> dict[str, Any]:
    return {
        "prompt_tokens": generation.prompt_tokens,
        "completion_tokens": generation.reply_tokens,
        "total_tokens": generation.prompt_tokens + generation.reply_tokens,
        "prompt_tokens_details": {"cached_tokens": generation.cached_tokens},
    }


class Routes:
    def __init__(self, runner: Runner) -> None:
        self._runner = runner
        self._requests = 0

    def application(self) -> web.Application:
        app = web.Application(
            client_max_size=limits.FRAME_BYTES_MAX, middlewares=[_refuse_malformed]
        )
        app.add_routes(
            [
                web.post("/v1/chat/completions", self._chat),
                web.get("/v1/models", self._models),
                web.get("/health", self._health),
                web.get("/metrics", self._metrics),
                web.post("/tokenize", self._tokenize),
                web.post("/ranks", self._ranks),
                web.post("/reset_prefix_cache", self._reset),
            ]
        )
        return app

    async def _chat(self, request: web.Request) -> web.StreamResponse:
        runner, chat = self._runner, _decode_chat(await request.read())
        self._apply(chat.ranks or {})
        prompt = read_prompt(chat.messages, chat.cache_salt, runner.spec)
        generation = Generation(prompt, chat, runner.spec, chat.priority or 0, chat.context)
        if refusal := runner.refusal(generation):
            return _bad_request(refusal)
        self._requests += 1
        head = {
            "id": f"chatcmpl-{runner.name}-{self._requests}",
            "object": "chat.completion.chunk" if chat.stream else "chat.completion",
            "created": int(time.time()),
            "model": chat.model,
        }
        if chat.stream:
            with_usage = bool(chat.stream_options and chat.stream_options.include_usage)
            return await self._stream(request, generation, head, with_usage)
        del chat
        await runner.complete(generation)
        message = {"role": "assistant", "content": generation.reply}
        choice = {"index": 0, "message": message, "finish_reason": generation.finish_reason}
        return _json({**head, "choices": [choice], "usage": _usage(generation)})

    async def _stream(
        self, request: web.Request, generation: Generation, head: dict[str, Any], with_usage: bool
    ) -> web.StreamResponse:
        response = web.StreamResponse(headers={"Content-Type": "text/event-stream"})

        async def send(**fields: object) -> None:
            await response.write(b"data: %b\n\n" % msgspec.json.encode(head | fields))

        await response.prepare(request)
        role = {"role": "assistant"}
        async with aclosing(self._runner.stream(generation)) as pieces:
            async for piece in pieces:
                delta, role = {**role, "content": piece}, {}
                await send(choices=[{"index": 0, "delta": delta, "finish_reason": None}])
        await send(choices=[{"index": 0, "delta": {}, "finish_reason": generation.finish_reason}])
        if with_usage:
            await send(choices=[], usage=_usage(generation))
        await response.write_eof(b"data: [DONE]\n\n")
        return response

    async def _models(self, _: web.Request) -> web.Response:
        spec = self._runner.spec
        model = {
            "id": MODEL,
            "object": "model",
            "created": 0,
            "owned_by": "stoker",
            "max_model_len": spec.cache_tokens,
            "retention_hints": spec.retention_hints,
        }
        return _json({"object": "list", "data": [model]})

    async def _health(self, _: web.Request) -> web.Response:
        return web.Response()

    async def _metrics(self, _: web.Request) -> web.Response:
        """As in vLLM, idle cached blocks count as free."""
        runner, core = self._runner, self._runner.core
        values = {
            "num_requests_running": core.running,
            "num_requests_waiting": core.waiting,
            "kv_cache_usage_perc": core.cache.in_use / core.cache.capacity,
            "prefix_cache_queries_total": runner.prompt_tokens,
            "prefix_cache_hits_total": runner.cached_tokens,
        }
        labels = f'engine="0",model_name="{MODEL}"'
        lines = [f"vllm:{name}{{{labels}}} {float(value)}" for name, value in values.items()]
        sizes = f'block_size="{runner.spec.block_tokens}",num_gpu_blocks="{core.cache.capacity}"'
        lines.append(f'vllm:cache_config_info{{engine="0",{sizes}}} 1.0\n')
        return web.Response(text="\n".join(lines))

    async def _tokenize(self, request: web.Request) -> web.Response:
        """A token's id is its bytes, read as a number."""
        asked = msgspec.json.decode(await request.read(), type=_TokenizeRequest)
        whole = asked.prompt.encode() + b"".join(message.encoded() for message in asked.messages)
        spec, step = self._runner.spec, self._runner.spec.bytes_per_token
        tokens = [
            int.from_bytes(whole[at : at + step]) % (1 << 31) for at in range(0, len(whole), step)
        ]
        return _json({"count": len(tokens), "max_model_len": spec.cache_tokens, "tokens": tokens})

    async def _ranks(self, request: web.Request) -> web.Response:
        self._apply(msgspec.json.decode(await request.read(), type=Ranks))
        return web.Response()

    async def _reset(self, _: web.Request) -> web.Response:
        self._runner.core.drop_cache()
        return web.Response()

    def _apply(self, ranks: Ranks) -> None:
        for context, rank in ranks.items():
            if rank is None:
                self._runner.core.release(context)
            else:
                self._runner.core.rank(context, rank)
