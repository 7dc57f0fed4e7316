"""OpenAI's chat completions."""

import time
from typing import Any

import msgspec
from msgspec import Struct

from stoker.gateway.apis.reading import Json, asks_to_prewarm, function, prewarm, take_fields
from stoker.gateway.apis.writing import ReplyWriter, tokens_made
from stoker.gateway.orders import Answered
from stoker.protocol.deltas import Delta, Reasoning, reasoning_of
from stoker.protocol.replies import text_of

_encode = msgspec.json.encode
_CHUNK = b'%b,"choices":[{"index":0,"delta":%b,"finish_reason":%b}]}\n\n'


class _ChatStreamOptions(Struct):
    include_usage: bool | None = None
    include_obfuscation: Any = None
    continuous_usage_stats: Any = None
    """These two only pad a stream's events, so they are ignored."""


class _ChatCompletion(Struct):
    stream_options: _ChatStreamOptions | None = None


def translate(fields: Json) -> Json:
    options = take_fields(fields, _ChatCompletion).stream_options
    notes = prewarm(fields) if asks_to_prewarm(fields) else {}
    return notes | {"usage": bool(options and options.include_usage)}


def _usage(answer: Answered) -> Json:
    made = tokens_made(answer)
    usage: Json = {
        "prompt_tokens": answer.prompt_tokens,
        "completion_tokens": made,
        "total_tokens": answer.prompt_tokens + made,
    }
    if answer.cached_tokens >= 0:
        usage["prompt_tokens_details"] = {"cached_tokens": answer.cached_tokens}
    if answer.reasoning_tokens:
        usage["completion_tokens_details"] = {"reasoning_tokens": answer.reasoning_tokens}
    return usage


def _without_text(parts: list[Any]) -> list[Any]:
    """What is left to send of a content's parts, once their text has been streamed."""
    rest = (part | {"text": ""} if text_of([part]) else part for part in parts)
    return [part for part in rest if part != {"type": "text", "text": ""}]


def _untold(message: Json) -> Json:
    """The fields that its deltas leave out."""
    rest = {name: value for name, value in message.items() if value is not None and name != "role"}
    content, calls = rest.pop("content", ""), rest.pop("tool_calls", ())
    if reasoning := reasoning_of(message):
        del rest[reasoning.field]
    if type(content) is list and (parts := _without_text(content)):
        rest["content"] = parts
    for index, call in enumerate(calls):
        more = {k: v for k, v in call.items() if k not in ("id", "type", "function")}
        inner = {k: v for k, v in call["function"].items() if k not in ("name", "arguments")}
        if more or inner:
            more |= {"index": index, "function": inner | {"arguments": ""}}
            rest.setdefault("tool_calls", []).append(more)
    return rest


class Completions(ReplyWriter):
    _opening = b""
    """What each chunk begins with, once there has been one."""

    def whole(self, answer: Answered, at: float) -> Json:
        reason = answer.finish_reason or None
        choice = {"index": 0, "message": answer.message, "finish_reason": reason}
        head = self._head(answer.id, "chat.completion", at)
        return head | {"choices": [choice], "usage": _usage(answer)}

    def heartbeat(self) -> bytes:
        return self._chunk({})

    def _piece(self, delta: Delta) -> bytes:
        if isinstance(delta, str):
            return self._chunk({"content": delta})
        if isinstance(delta, Reasoning):
            return self._chunk({delta.field: delta.text})
        call: Json = {"index": delta.index, "function": {"arguments": delta.arguments}}
        if delta.name:
            call |= {"id": delta.id} | function(delta.name, arguments=delta.arguments)
        return self._chunk({"tool_calls": [call]})

    def _finish(self, answer: Answered) -> bytes:
        rest = _untold(answer.message)
        frames = [self._chunk(rest)] if rest or not self._opening else []
        frames.append(self._chunk({}, _encode(answer.finish_reason or None)))
        if self._notes["usage"]:
            usage = _encode(_usage(answer))
            frames.append(b'%b,"choices":[],"usage":%b}\n\n' % (self._opening, usage))
        return b"".join([*frames, b"data: [DONE]\n\n"])

    def _fail(self, status: int, code: str, message: str) -> bytes:
        return b"data: %b\n\n" % _encode(self.error(status, code, message))

    def _head(self, id: str, kind: str, at: float) -> Json:
        return {"id": f"chatcmpl-{id}", "object": kind, "created": int(at), "model": self._pool}

    def _chunk(self, delta: Json, finish_reason: bytes = b"null") -> bytes:
        if not self._opening:
            head = self._head(self._id, "chat.completion.chunk", time.time())
            self._opening, delta = b"data: " + _encode(head)[:-1], {"role": "assistant"} | delta
        return _CHUNK % (self._opening, _encode(delta), finish_reason)
