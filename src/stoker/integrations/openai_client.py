"""An OpenAI client whose chat completions are Stoker's chats. It sends nothing itself.

An agent may act only on a committed reply, so a stream is that reply in a few chunks. Live pieces
go from the engine to the session's client.
"""

import asyncio
from collections.abc import AsyncIterator, Iterable, Iterator
from types import SimpleNamespace
from typing import Any, NoReturn, Self

import httpx2
import openai
from openai.types.chat import ChatCompletion, ChatCompletionChunk

from stoker.errors import BadRequest
from stoker.integrations.chats import ChatAnswer, Fields
from stoker.integrations.scope import ask
from stoker.workflow.chats import Model
from stoker.workflow.failures import CallFailed
from stoker.workflow.rules import EXACT_RULES, current_rules, is_upgraded
from stoker.workflow.verbs import now

_NOT_OPTIONS = frozenset(
    {"extra_headers", "extra_query", "model", "prompt_cache_key", "stream_options"}
)
"""Stoker chooses the server and its cache. A framework's own key for that may be random."""

for _kind in ChatCompletion, ChatCompletionChunk:
    _kind.model_rebuild()  # Now, so that each worker need not.


class ChatClient(openai.AsyncOpenAI):
    _keeps_reasoning = False

    def __init__(self, model: Model, limit_s: float | None = None) -> None:
        """`limit_s` bounds a call for which the framework gives no `timeout`."""
        # The default one loads certificates, and its finalizer starts a task in whoever is running.
        unused = httpx2.AsyncClient(transport=httpx2.AsyncBaseTransport(), trust_env=False)
        super().__init__(api_key="unused", base_url="http://stoker.invalid", http_client=unused)
        self._pool, self._limit_s = model, limit_s

    @property
    def chat(self) -> Any:
        return SimpleNamespace(completions=SimpleNamespace(create=self._complete))

    def with_options(self, **_: Any) -> Self:
        """Frameworks ask for a copy that does not retry. Retries are the pool's."""
        return self

    async def request(self, *_: Any, **__: Any) -> NoReturn:
        raise BadRequest("Stoker's models take only chat completions")

    async def _complete(
        self,
        *,
        messages: Iterable[Fields],
        stream: object = False,
        extra_body: Fields | None = None,
        **fields: Any,
    ) -> "ChatCompletion | _ChunkStream":
        options = {
            name: value
            for name, value in (fields | (extra_body or {})).items()
            if name not in _NOT_OPTIONS
            and not isinstance(value, openai.Omit | openai.NotGiven | None)
        }
        is_upgraded()  # Recorded ahead of the reply, whose own step may first run in a replay.
        answer = await self._ask(list(messages), options)
        head = {"id": answer.id, "created": int(now().timestamp()), "model": self._pool.pool}
        if stream:
            return _ChunkStream(_chunks(head, answer))
        reply = answer.reply
        message = reply.message | {"content": reply.content or None}
        choice = {"index": 0, "message": message, "finish_reason": reply.finish_reason}
        body = {"object": "chat.completion", "choices": [choice], "usage": _usage(answer)}
        return ChatCompletion.construct(None, **head, **body)  # As leniently as OpenAI's client.

    async def _ask(self, messages: list[Fields], options: Fields) -> ChatAnswer:
        """A framework's `timeout` covers the wait for a server too, so that a fallback is tried."""
        given = options.get("timeout")
        if isinstance(given, openai.Timeout) and current_rules() >= EXACT_RULES:
            given = options["timeout"] = given.read  # Its other limits are for a connection.
        limit_s = given if isinstance(given, int | float) else self._limit_s
        try:
            async with asyncio.timeout(limit_s if current_rules() >= EXACT_RULES else None):
                return await ask(self._pool, messages, options, self._keeps_reasoning)
        except TimeoutError:
            raise CallFailed(self._pool.pool, "Timeout", f"no reply in {limit_s} s") from None


def _usage(answer: ChatAnswer) -> Fields:
    timing = answer.timing
    return {
        "prompt_tokens": timing.prompt_tokens,
        "completion_tokens": timing.output_tokens,
        "total_tokens": timing.prompt_tokens + timing.output_tokens,
        "prompt_tokens_details": {"cached_tokens": timing.cached_tokens},
        "completion_tokens_details": {"reasoning_tokens": timing.reasoning_tokens},
    }


def _chunks(head: Fields, answer: ChatAnswer) -> Iterator[ChatCompletionChunk]:
    def chunk(delta: Fields, reason: str | None = None, **rest: Any) -> ChatCompletionChunk:
        choices = [{"index": 0, "delta": delta, "finish_reason": reason}]
        body = {"object": "chat.completion.chunk", "choices": choices}
        return ChatCompletionChunk.construct(None, **head, **body, **rest)

    first = dict(answer.reply.message)
    first.pop("content", None)
    calls = first.pop("tool_calls", None) or ()
    yield chunk(first)
    if text := answer.reply.content:
        yield chunk({"content": text})
    for index, call in enumerate(calls):
        yield chunk({"tool_calls": [call | {"index": index}]})
    yield chunk({}, answer.reply.finish_reason, usage=_usage(answer))


class _ChunkStream:
    def __init__(self, chunks: Iterator[ChatCompletionChunk]) -> None:
        self._chunks = chunks

    def __aiter__(self) -> AsyncIterator[ChatCompletionChunk]:
        return self

    async def __anext__(self) -> ChatCompletionChunk:
        if (chunk := next(self._chunks, None)) is None:
            raise StopAsyncIteration
        return chunk

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None: ...
    async def close(self) -> None: ...
