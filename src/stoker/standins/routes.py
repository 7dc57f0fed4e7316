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

from stoker.standins.core import RequestPhase
from stoker.standins.events import EventStream
from stoker.standins.generation import (
    PromptText,
    SamplingOptions,
    TextGeneration,
    TextMessage,
    begun_in,
)
from stoker.standins.http import TEXT, ServerConnection
from stoker.standins.pacing import OnMade, Pacer
from stoker.standins.runner import CoreDriver
from stoker.standins.spec import ID_BYTES
from stoker.standins.tokens import text_of, token_ids

log = logging.getLogger(__name__)

MODEL = "standin"
VLLM_VERSION = "0.36.0"
"""The release whose scheduler a batched server follows."""

_TokenId = Annotated[int, Meta(ge=0, lt=1 << 8 * ID_BYTES)]
Ranks = dict[str, float | None]
"""A rank for each context. `null` releases it."""


class _StreamOptions(Struct, gc=False):
    include_usage: bool | None = None
    continuous_usage_stats: bool | None = None


class _CompletionRequest(SamplingOptions, gc=False, kw_only=True):
    model: str = MODEL
    stream: bool | None = None
    stream_options: _StreamOptions | None = None
    stream_interval: Annotated[int, Meta(ge=1)] | None = None
    priority: int | None = None
    cache_salt: str | None = None
    context: str | None = None
    ranks: Ranks | None = None
    return_token_ids: bool | None = None


class _ChatRequest(_CompletionRequest, gc=False, kw_only=True):
    messages: Annotated[list[TextMessage], Meta(min_length=1)]


class _TextRequest(_CompletionRequest, gc=False, kw_only=True):
    prompt: str | list[_TokenId]


class _TokenizeRequest(Struct, gc=False):
    prompt: str = ""
    messages: list[TextMessage] = []
    continue_final_message: bool = False


class _DetokenizeRequest(Struct, gc=False):
    tokens: list[_TokenId]


_decode_chat = msgspec.json.Decoder(_ChatRequest).decode
_decode_text = msgspec.json.Decoder(_TextRequest).decode
_encode = msgspec.json.encode


def _refuse(client: ServerConnection, message: str) -> None:
    error = {"message": message, "type": "BadRequestError", "code": 400}
    client.reply(_encode({"error": error}), 400)


def _choice(
    asked: _CompletionRequest, message: dict[str, Any], finish_reason: str | None
) -> dict[str, Any]:
    choice = {"index": 0, "finish_reason": finish_reason}
    if isinstance(asked, _TextRequest):
        return {**choice, "text": message.get("content", "")}
    return {**choice, "delta" if asked.stream else "message": message}


def _answer(
    client: ServerConnection,
    asked: _CompletionRequest,
    generation: TextGeneration,
    head: dict[str, Any],
) -> None:
    choice = _choice(asked, generation.message(), generation.finish_reason)
    client.reply(_encode({**head, "choices": [choice], "usage": generation.usage()}))


class Routes:
    def __init__(self, runner: CoreDriver, on_made: OnMade | None = None) -> None:
        self._runner = runner
        self._pacer = Pacer(runner, on_made)
        self._requests = 0
        self._handlers: dict[bytes, Callable[[ServerConnection, bytes], None]] = {
            b"POST /v1/chat/completions": self._chat,
            b"POST /v1/completions": self._complete,
            b"GET /v1/models": self._models,
            b"GET /health": self._health,
            b"GET /metrics": self._metrics,
            b"POST /tokenize": self._tokenize,
            b"POST /detokenize": self._detokenize,
            b"POST /reset_prefix_cache": self._reset,
        }
        if runner.spec.poses_as_vllm:
            self._handlers[b"GET /version"] = self._version
        else:
            self._handlers[b"POST /ranks"] = self._ranks

    def handle(self, client: ServerConnection, route: bytes, body: bytes) -> None:
        if (handler := self._handlers.get(route)) is None:
            return client.reply(b"404: Not Found", 404, TEXT)
        try:
            handler(client, body)
        except (msgspec.DecodeError, UnicodeDecodeError) as error:
            _refuse(client, str(error))
        except Exception:  # Closing the connection would pass for a crash.
            log.exception("cannot answer %s", route.decode())
            client.reply(b"500: Internal Server Error", 500, TEXT)

    def _chat(self, client: ServerConnection, body: bytes) -> None:
        asked = _decode_chat(body)
        kind = "chat.completion.chunk" if asked.stream else "chat.completion"
        self._generate(client, asked, kind, [message.encoded() for message in asked.messages])

    def _complete(self, client: ServerConnection, body: bytes) -> None:
        asked, kind = _decode_text(body), "text_completion"
        if isinstance(asked.prompt, str):
            self._generate(client, asked, kind, [asked.prompt.encode()])
        elif self._runner.spec.takes_ids:
            self._generate(client, asked, kind, [text_of(asked.prompt)], as_ids=True)
        else:
            _refuse(client, f"a prompt of token ids needs `bytes_per_token` of at most {ID_BYTES}")

    def _generate(
        self,
        client: ServerConnection,
        asked: _CompletionRequest,
        kind: str,
        contents: list[bytes],
        as_ids: bool = False,
    ) -> None:
        runner, spec = self._runner, self._runner.spec
        self._apply(asked.ranks or {})
        prompt, priority = PromptText(asked.cache_salt, spec.block_bytes), asked.priority or 0
        prompt.add(b"".join(contents))
        begun, last = begun_in(contents, asked), contents[-1]
        generation = TextGeneration(prompt, last, asked, spec, priority, asked.context, begun)
        generation.as_ids = as_ids
        if refusal := runner.refusal(generation):
            return _refuse(client, refusal)
        self._requests += 1
        head = {
            "id": f"chatcmpl-{runner.name}-{self._requests}",
            "object": kind,
            "created": int(time.time()),
            "model": asked.model,
        }
        if asked.stream and spec.by_token and isinstance(asked, _ChatRequest):
            options = asked.stream_options or _StreamOptions()
            wanted = asked.return_token_ids, options.continuous_usage_stats, options.include_usage
            client.abandoned = partial(self._pacer.leave, generation)
            interval = asked.stream_interval or 1
            events = EventStream(client, generation, head, interval, *map(bool, wanted))
            self._pacer.submit(generation, events, interval)
        elif asked.stream:
            streaming = self._stream(client, asked, generation, head)
            client.abandoned = asyncio.create_task(streaming).cancel
        else:
            client.abandoned = partial(runner.leave, generation)
            answer = partial(_answer, client, asked, generation, head)
            runner.watch(generation, RequestPhase.FINISHED, answer)
            runner.submit(generation)

    async def _stream(
        self,
        client: ServerConnection,
        asked: _CompletionRequest,
        generation: TextGeneration,
        head: dict[str, Any],
    ) -> None:
        def send(**fields: object) -> None:
            client.stream(b"data: %b\n\n" % _encode(head | fields))

        client.begin_stream()
        role, size = {"role": "assistant"}, self._runner.spec.bytes_per_token
        said, sent_tokens, counts = b"", 0, {}
        if asked.stream_options and asked.stream_options.continuous_usage_stats:
            counts = {"usage": {"prompt_tokens": generation.prompt_tokens}}
        async with aclosing(self._runner.stream(generation)) as pieces:
            async for piece in pieces:
                choice, role = _choice(asked, {**role, "content": piece}, None), {}
                if asked.return_token_ids:  # A token goes with the piece in which it begins.
                    said += piece.encode()
                    tokens = self._runner.spec.tokens_in(len(said))
                    begun = generation.reply.encode()[sent_tokens * size : tokens * size]
                    choice["token_ids"], sent_tokens = token_ids(begun, size), tokens
                send(choices=[choice], **counts)
                counts = {}
        send(choices=[_choice(asked, {}, generation.finish_reason)])
        if asked.stream_options and asked.stream_options.include_usage:
            send(choices=[], usage=generation.usage())
        client.stream(b"data: [DONE]\n\n")
        client.stream(b"")

    def _models(self, client: ServerConnection, body: bytes) -> None:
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

    def _version(self, client: ServerConnection, body: bytes) -> None:
        client.reply(_encode({"version": VLLM_VERSION}))

    def _health(self, client: ServerConnection, body: bytes) -> None:
        client.reply()

    def _metrics(self, client: ServerConnection, body: bytes) -> None:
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

    def _tokenize(self, client: ServerConnection, body: bytes) -> None:
        asked, spec = msgspec.json.decode(body, type=_TokenizeRequest), self._runner.spec
        contents = [message.encoded() for message in asked.messages]
        begun = contents.pop() if asked.continue_final_message and contents else b""
        tokens = token_ids(asked.prompt.encode() + b"".join(contents), spec.bytes_per_token)
        tokens += token_ids(begun, spec.bytes_per_token)
        reply = {"count": len(tokens), "max_model_len": spec.cache_tokens, "tokens": tokens}
        delay_s = spec.delay_ms(len(tokens)) * spec.time_factor / 1000
        timer = asyncio.get_running_loop().call_later(delay_s, client.reply, _encode(reply))
        client.abandoned = timer.cancel

    def _detokenize(self, client: ServerConnection, body: bytes) -> None:
        tokens = msgspec.json.decode(body, type=_DetokenizeRequest).tokens
        client.reply(_encode({"prompt": text_of(tokens).decode(errors="replace")}))

    def _ranks(self, client: ServerConnection, body: bytes) -> None:
        self._apply(msgspec.json.decode(body, type=Ranks))
        client.reply()

    def _reset(self, client: ServerConnection, body: bytes) -> None:
        self._runner.core.drop_cache()
        client.reply()

    def _apply(self, ranks: Ranks) -> None:
        for context, rank in ranks.items():
            if rank is None:
                self._runner.core.release(context)
            else:
                self._runner.core.rank(context, rank)
