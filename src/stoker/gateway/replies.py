"""The OpenAI chat API's replies and errors, whole and streamed."""

import time
from typing import Any

import msgspec
from aiohttp import web

from stoker.gateway.bodies import ChatRequest
from stoker.gateway.orders import Answered, Failed
from stoker.protocol.replies import BYTES_PER_TOKEN_GUESS, text_of

_ERRORS = {
    "ContextTooLong": (400, "context_length_exceeded"),
    "BadRequest": (400, "bad_request"),
    "KeyReused": (422, "idempotency_key_reused"),
    "TooLarge": (413, "too_large"),
    "QuotaSpent": (429, "insufficient_quota"),
    "Conflict": (409, "conflict"),
    "Unavailable": (503, "unavailable"),
    "Timeout": (504, "timeout"),
}
_HOPELESS = ("CrashesEngine", "NoPrivateCache", "QuotaSpent", "UnknownEngine")
"""OpenAI's clients repeat a request that gets a 429 or a 5xx, unless a header says not to."""


def _usage(answer: Answered) -> dict[str, Any]:
    made = answer.output_tokens
    if made < 0:
        made = len(msgspec.json.encode(answer.message)) // BYTES_PER_TOKEN_GUESS
    usage: dict[str, Any] = {
        "prompt_tokens": answer.prompt_tokens,
        "completion_tokens": made,
        "total_tokens": answer.prompt_tokens + made,
    }
    if answer.cached_tokens >= 0:
        usage["prompt_tokens_details"] = {"cached_tokens": answer.cached_tokens}
    return usage


def _head(id: str, kind: str, pool: str, at: float) -> dict[str, Any]:
    return {"id": f"chatcmpl-{id}", "object": kind, "created": int(at), "model": pool}


def completion(answer: Answered, pool: str, at: float) -> dict[str, Any]:
    choice = {"index": 0, "message": answer.message, "finish_reason": answer.finish_reason or None}
    head = _head(answer.id, "chat.completion", pool, at)
    return head | {"choices": [choice], "usage": _usage(answer)}


def _error(failure: Failed) -> tuple[int, bytes]:
    status, code = _ERRORS.get(failure.kind, (502, "engine_error"))
    kind = "invalid_request_error" if status < 500 else "server_error"
    error = {"message": failure.message, "type": kind, "code": code}
    return status, msgspec.json.encode({"error": error})


def error_response(failure: Failed) -> web.Response:
    status, body = _error(failure)
    headers = {"X-Should-Retry": "false"} if failure.kind in _HOPELESS else None
    return web.Response(status=status, headers=headers, body=body, content_type="application/json")


def _without_text(parts: list[Any]) -> list[Any]:
    """What is left to send of a content's parts, once their text has been streamed."""
    rest = (part | {"text": ""} if text_of([part]) else part for part in parts)
    return [part for part in rest if part != {"type": "text", "text": ""}]


class Chunks:
    """One streamed reply. OpenAI's stream cannot take text back, so if a retry on another server
    says something else, the stream ends with an error. It never splices two replies."""

    def __init__(self, id: str, request: ChatRequest) -> None:
        self._head = _head(id, "chat.completion.chunk", request.pool, time.time())
        self._with_usage = request.with_usage
        self._role = {"role": "assistant"}
        self._sent = ""

    def so_far(self, text: str) -> bytes:
        """`text` is all that the present attempt has said."""
        if len(text) <= len(self._sent) or not text.startswith(self._sent):
            return b""
        new, self._sent = text[len(self._sent) :], text
        return self._delta({"content": new})

    def end(self, outcome: Answered | Failed) -> bytes:
        if isinstance(outcome, Failed):
            return b"data: %b\n\n" % _error(outcome)[1]
        rest = {name: value for name, value in outcome.message.items() if value is not None}
        del rest["role"]
        content = rest.pop("content", "")
        if not text_of(content).startswith(self._sent):
            message = "the model server failed in mid-reply, and its successor answered otherwise"
            return self.end(Failed(outcome.id, "Restarted", message))
        if isinstance(content, str):
            frames = [self.so_far(content)]
        elif self._sent:
            frames, rest["content"] = [self.so_far(text_of(content))], _without_text(content)
        else:
            frames, rest["content"] = [], content
        if calls := rest.get("tool_calls"):
            rest["tool_calls"] = [call | {"index": n} for n, call in enumerate(calls)]
        if rest or self._role:
            frames.append(self._delta(rest))
        frames.append(self._delta({}, outcome.finish_reason or None))
        if self._with_usage:
            frames.append(self._frame(choices=[], usage=_usage(outcome)))
        return b"".join([*frames, b"data: [DONE]\n\n"])

    def _delta(self, delta: dict[str, Any], finish_reason: str | None = None) -> bytes:
        delta, self._role = self._role | delta, {}
        return self._frame(choices=[{"index": 0, "delta": delta, "finish_reason": finish_reason}])

    def _frame(self, **fields: object) -> bytes:
        return b"data: %b\n\n" % msgspec.json.encode(self._head | fields)
