"""One stand-in's HTTP face: the OpenAI chat API in vLLM's dialect, and a lane's retention hints."""

import asyncio
import logging
import time
from collections.abc import Callable
from contextlib import aclosing
from functools import partial
from typing import Annotated, Any

import msgspec
from msgspec import Meta, Struct

from stoker.standins.core import Phase
from stoker.standins.generation import Generation, Message, Options, Prompt
from stoker.standins.http import TEXT, Connection
from stoker.standins.runner import Runner

log = logging.getLogger(__name__)

MODEL = "standin"
VLLM_VERSION = "0.36.0"
"""The release whose scheduler a batched server follows."""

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
_encode = msgspec.json.encode


def _refuse(client: Connection, message: str) -> None:
    error = {"message": message, "type": "BadRequestError", "code": 400}
    client.reply(_encode({"error": error}), 400)


def _usage(generation: Generation) -> dict[str, Any]:
    return {
        "prompt_tokens": generation.prompt_tokens,
        "completion_tokens": generation.reply_tokens,
        "total_tokens": generation.total_tokens,
        "prompt_tokens_details": {"cached_tokens": generation.cached_tokens},
    }


def _answer(client: Connection, generation: Generation, head: dict[str, Any]) -> None:
    message = {"role": "assistant", "content": generation.reply}
    choice = {"index": 0, "message": message, "finish_reason": generation.finish_reason}
    client.reply(_encode({**head, "choices": [choice], "usage": _usage(generation)}))


class Routes:
    def __init__(self, runner: Runner) -> None:
        self._runner = runner
        self._requests = 0
        self._handlers: dict[bytes, Callable[[Connection, bytes], None]] = {
            b"POST /v1/chat/completions": self._chat,
            b"GET /v1/models": self._models,
            b"GET /health": self._health,
            b"GET /metrics": self._metrics,
            b"POST /tokenize": self._tokenize,
            b"POST /reset_prefix_cache": self._reset,
        }
        if runner.spec.engine == "lane":
            self._handlers[b"POST /ranks"] = self._ranks
        else:
            self._handlers[b"GET /version"] = self._version

    def handle(self, client: Connection, route: bytes, body: bytes) -> None:
        if (handler := self._handlers.get(route)) is None:
            return client.reply(b"404: Not Found", 404, TEXT)
        try:
            handler(client, body)
        except (msgspec.DecodeError, UnicodeDecodeError) as error:
            _refuse(client, str(error))
        except Exception:  # Closing the connection would pass for a crash.
            log.exception("cannot answer %s", route.decode())
            client.reply(b"500: Internal Server Error", 500, TEXT)

    def _chat(self, client: Connection, body: bytes) -> None:
        runner, chat = self._runner, _decode_chat(body)
        self._apply(chat.ranks or {})
        spec, contents = runner.spec, [message.encoded() for message in chat.messages]
        prompt = Prompt(chat.cache_salt, spec.block_bytes)
        prompt.add(b"".join(contents))
        generation = Generation(prompt, contents[-1], chat, spec, chat.priority or 0, chat.context)
        if refusal := runner.refusal(generation):
            return _refuse(client, refusal)
        self._requests += 1
        head = {
            "id": f"chatcmpl-{runner.name}-{self._requests}",
            "object": "chat.completion.chunk" if chat.stream else "chat.completion",
            "created": int(time.time()),
            "model": chat.model,
        }
        if chat.stream:
            with_usage = bool(chat.stream_options and chat.stream_options.include_usage)
            streaming = self._stream(client, generation, head, with_usage)
            client.abandoned = asyncio.create_task(streaming).cancel
        else:
            client.abandoned = partial(runner.leave, generation)
            runner.watch(generation, Phase.FINISHED, partial(_answer, client, generation, head))
            runner.submit(generation)

    async def _stream(
        self, client: Connection, generation: Generation, head: dict[str, Any], with_usage: bool
    ) -> None:
        def send(**fields: object) -> None:
            client.stream(b"data: %b\n\n" % _encode(head | fields))

        client.begin_stream()
        role = {"role": "assistant"}
        async with aclosing(self._runner.stream(generation)) as pieces:
            async for piece in pieces:
                delta, role = {**role, "content": piece}, {}
                send(choices=[{"index": 0, "delta": delta, "finish_reason": None}])
        send(choices=[{"index": 0, "delta": {}, "finish_reason": generation.finish_reason}])
        if with_usage:
            send(choices=[], usage=_usage(generation))
        client.stream(b"data: [DONE]\n\n")
        client.stream(b"")

    def _models(self, client: Connection, body: bytes) -> None:
        spec = self._runner.spec
        model = {
            "id": MODEL,
            "object": "model",
            "created": 0,
            "owned_by": "stoker",
            "max_model_len": spec.cache_tokens,
        }
        if spec.engine == "lane":
            model["retention_hints"] = spec.retention_hints
        client.reply(_encode({"object": "list", "data": [model]}))

    def _version(self, client: Connection, body: bytes) -> None:
        client.reply(_encode({"version": VLLM_VERSION}))

    def _health(self, client: Connection, body: bytes) -> None:
        client.reply()

    def _metrics(self, client: Connection, body: bytes) -> None:
        """As in vLLM, idle cached blocks count as free."""
        runner, core = self._runner, self._runner.core
        values = {
            "num_requests_running": core.running,
            "num_requests_waiting": core.waiting,
            "kv_cache_usage_perc": core.cache.in_use / core.cache.capacity,
            "generation_tokens_total": runner.generated_tokens,
            "prefix_cache_queries_total": runner.prompt_tokens,
            "prefix_cache_hits_total": runner.cached_tokens,
        }
        if runner.spec.engine == "batched":
            values["num_preemptions_total"] = core.preemptions
        labels = f'engine="0",model_name="{MODEL}"'
        lines = [f"vllm:{name}{{{labels}}} {float(value)}" for name, value in values.items()]
        sizes = f'block_size="{runner.spec.block_tokens}",num_gpu_blocks="{core.cache.capacity}"'
        lines.append(f'vllm:cache_config_info{{engine="0",{sizes}}} 1.0')
        if blocks := runner.spec.host_blocks:
            tokens = blocks * runner.spec.block_tokens
            sizes = f'cpu_num_chunks="{blocks}",cpu_kv_cache_size_tokens="{tokens}"'
            lines.append(f'vllm:kv_offload_config_info{{engine="0",{sizes}}} 1.0')
        client.reply("\n".join([*lines, ""]).encode(), kind=TEXT)

    def _tokenize(self, client: Connection, body: bytes) -> None:
        """A token's id is its bytes, read as a number."""
        asked = msgspec.json.decode(body, type=_TokenizeRequest)
        whole = asked.prompt.encode() + b"".join(message.encoded() for message in asked.messages)
        spec, step = self._runner.spec, self._runner.spec.bytes_per_token
        tokens = [
            int.from_bytes(whole[at : at + step]) % (1 << 31) for at in range(0, len(whole), step)
        ]
        client.reply(
            _encode({"count": len(tokens), "max_model_len": spec.cache_tokens, "tokens": tokens})
        )

    def _ranks(self, client: Connection, body: bytes) -> None:
        self._apply(msgspec.json.decode(body, type=Ranks))
        client.reply()

    def _reset(self, client: Connection, body: bytes) -> None:
        self._runner.core.drop_cache()
        client.reply()

    def _apply(self, ranks: Ranks) -> None:
        for context, rank in ranks.items():
            if rank is None:
                self._runner.core.release(context)
            else:
                self._runner.core.rank(context, rank)
