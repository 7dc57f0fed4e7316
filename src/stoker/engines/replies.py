"""Reads the OpenAI chat API's replies, whole or streamed, into one assistant message."""

import json
from codecs import BOM_UTF8
from typing import Any

import msgspec
from msgspec import Struct

from stoker import limits
from stoker.control.executors import Completion
from stoker.engines.deltas import Fields, join_fields
from stoker.engines.endings import (
    CONTENT_FILTER,
    LENGTH,
    STOP,
    TOOL_CALLS,
    WHOLE,
    check_ending,
    meaning_of,
)
from stoker.engines.failures import (
    BAD_REPLY,
    BAD_REQUEST,
    BROKEN_STREAM,
    EMPTY_REPLY,
    ENGINE_ERROR,
    EngineError,
    from_error,
    from_status,
)
from stoker.engines.http import ReplyTooLarge
from stoker.engines.toolcalls import ToolCalls
from stoker.protocol.outcomes import OK, Result, Retry, Timing
from stoker.protocol.replies import mend, text_of, token_limit

BYTES_PER_TOKEN_GUESS = 4
_BYTES_PER_TOKEN_LOW = 3

_NOTHING: tuple[object, ...] = (None, "", [], {})
_NOT_KEPT = frozenset({"role", "index", "token_id", "tool_calls", "function_call"})
_KEPT_EMPTY = ("reasoning_content", "")
"""DeepSeek refuses a tool call that comes back without this field, even an empty one."""


class _Choice(Struct, gc=False):
    index: int | None = 0
    message: Fields | None = None
    delta: Fields | None = None
    finish_reason: str | None = None
    native_finish_reason: Any = None
    """The word that a proxy, such as OpenRouter, had from the provider."""
    stop_reason: Any = None
    """The same, or the stop string that matched."""
    matched_stop: Any = None
    """SGLang's name for it."""
    content_filter_results: Any = None
    error: Any = None


class _Details(Struct, gc=False):
    cached_tokens: int | None = None


class _Usage(Struct, gc=False):
    prompt_tokens: int | None = None
    completion_tokens: int | None = None
    total_tokens: int | None = None
    prompt_tokens_details: _Details | None = None


class _Timings(Struct, gc=False):
    """llama.cpp's own counts."""

    cache_n: int | None = None


class _Body(Struct, gc=False):
    choices: list[_Choice] | None = None
    usage: _Usage | None = None
    timings: _Timings | None = None
    error: Any = None
    object: str | None = None


_decode_body = msgspec.json.Decoder(_Body | None).decode


def _decode_halves(encoded: bytes) -> _Body | None:
    """Servers that count in UTF-16 split an emoji between chunks, and msgspec refuses a half."""
    try:
        body: _Body | None = msgspec.convert(json.loads(encoded), _Body | None)
    except (ValueError, RecursionError, msgspec.ValidationError) as error:
        raise EngineError(BAD_REPLY, f"unreadable reply: {error}", Retry.COUNTED) from None
    return body


def _filtered(results: Any) -> bool:
    """Azure gives a verdict for each category."""
    verdicts = results.values() if isinstance(results, dict) else ()
    return any(isinstance(verdict, dict) and verdict.get("filtered") for verdict in verdicts)


class Reply(Struct, eq=False):
    """Fed a whole response, or a stream in any pieces. Each method may raise `EngineError`."""

    _completion: Completion
    in_doubt: bool = False
    """Set by `result`: the reason that it gives for its end may hide another."""
    _rest: bytes = b""
    _done: bool = False
    _failing: bool = False
    """An `error` event has begun, and its data is to come."""
    _streamed: bool = False
    _halves: bool = False
    _half: str = ""
    """The first half of a UTF-16 pair, kept from the listener until the second comes."""
    _texts: list[str] = []
    """The content's pieces since the last that was not plain text."""
    _pieces: list[Fields] = []
    _calls: list[Any] = []
    _finish_reason: str = ""
    _total_tokens: int = 0
    _timing: Timing = msgspec.field(default_factory=Timing)

    @property
    def begun(self) -> bool:
        return bool(self._texts or self._pieces or self._calls)

    def feed_whole(self, body: bytes) -> None:
        self._tell(self._read(body or b"null"))

    def feed_events(self, piece: bytes) -> None:
        *lines, self._rest = (self._rest + piece).split(b"\n")
        if lines and not self._streamed:
            self._streamed, lines[0] = True, lines[0].removeprefix(BOM_UTF8)
        said, before = "", len(self._pieces) + len(self._calls)
        for line in lines:
            name, _, value = line.partition(b":")
            value = value.strip()
            # llama.cpp has `error` as the field's name. In each form `[DONE]` may follow.
            if name == b"error" or (name == b"data" and self._failing):
                raise self._blame(from_status(None, value))
            if name == b"event":
                self._failing = value == b"error"
            elif name == b"data" and value == b"[DONE]":
                self._done = True
            elif name == b"data" and value:
                said += self._read(value)
        if said:
            self._tell(said)
        elif self._completion.on_progress and len(self._pieces) + len(self._calls) > before:
            self._completion.on_progress()

    def end_events(self) -> None:
        if self._rest.rstrip().endswith((b"}", b"]")):  # The last line may have no line break.
            self.feed_events(b"\n")
        if not (self._done or self._finish_reason):
            raise EngineError(BROKEN_STREAM, "the stream ended before the reply did", Retry.FREE)

    def _blame(self, error: EngineError) -> EngineError:
        """vLLM and SGLang say 400 for their own faults in mid-reply, long after they took it."""
        if error.kind == BAD_REQUEST and self.begun:
            return EngineError(ENGINE_ERROR, str(error), Retry.COUNTED)
        return error

    def _tell(self, text: str) -> None:
        if self._halves:
            text, self._half = self._half + text, ""
            if "\ud800" <= text[-1:] <= "\udbff":
                text, self._half = text[:-1], text[-1]
            text = mend(text)
        if text and self._completion.on_text:
            self._completion.on_text(text)

    def _read(self, encoded: bytes) -> str:
        """Returns the text that is new."""
        try:
            body = _decode_body(encoded)
        except (msgspec.DecodeError, UnicodeDecodeError, RecursionError):
            body, self._halves = _decode_halves(encoded), True
        if body is None:
            return ""
        if body.error or body.object == "error":
            raise self._blame(from_status(None, encoded))
        if body.usage or body.timings:
            self._count(body)
        said = ""
        for choice in body.choices or ():
            if not choice.index:
                said += self._read_choice(choice)
                if not self._streamed:
                    break
        return said

    def _read_choice(self, choice: _Choice) -> str:
        if choice.error:
            raise self._blame(from_error(None, choice.error))
        if choice.content_filter_results and _filtered(choice.content_filter_results):
            self._finish_reason = CONTENT_FILTER
        if choice.finish_reason:
            self._end(choice.finish_reason, choice)
        elif self._finish_reason in WHOLE and choice.delta and choice.delta.get("content"):
            self._finish_reason = ""  # So that was not its end.
        # Perplexity streams the message so far beside each delta.
        if choice.delta is not None and (self._streamed or not choice.message):
            return self._add(choice.delta)
        return self._add(choice.message or {})

    def _end(self, word: str, choice: _Choice) -> None:
        """Proxies write `stop` over what they do not know, and add one after an abort."""
        if self._finish_reason and meaning_of(self._finish_reason) not in WHOLE:
            return
        native, stop = choice.native_finish_reason, choice.stop_reason or choice.matched_stop
        if (native or stop) and meaning_of(word) in WHOLE:
            if native and meaning_of(str(native)) not in WHOLE:
                word = str(native)
            elif meaning_of(stop := mend(str(stop))) not in ("", *WHOLE):
                word = word if b'"%b"' % stop.encode() in self._completion.options else stop
        self._finish_reason = word

    def _add(self, fields: Fields) -> str:
        content = fields.pop("content", None)
        if len(fields) > ("role" in fields):
            self._add_others(fields)
        if type(content) is str:
            if content:
                self._texts.append(content)
            return content
        if type(content) is list:
            self._pieces += {"content": "".join(self._texts) or None}, {"content": content}
            self._texts.clear()
        elif content is not None:
            raise EngineError(BAD_REPLY, "its content is neither text nor parts", Retry.COUNTED)
        return text_of(content)

    def _add_others(self, fields: Fields) -> None:
        calls = fields.get("tool_calls")
        if fields.get("audio") or (fields.get("function_call") and not calls):
            raise EngineError(BAD_REPLY, "`function_call` and `audio` are not kept", Retry.NEVER)
        if calls:
            self._calls += calls if type(calls) is list else [calls]
        kept = {
            name: value
            for name, value in fields.items()
            if name not in _NOT_KEPT and (value not in _NOTHING or (name, value) == _KEPT_EMPTY)
        }
        if kept:
            self._pieces.append(kept)

    def result(self, prompt_bytes: int, context_tokens: int = 0) -> Result:
        """Counts that the engine left out are estimated. May also raise `ReplyTooLarge`."""
        if not (self.begun or self._finish_reason):
            raise EngineError(EMPTY_REPLY, "the engine answered with nothing", Retry.COUNTED)
        reason = check_ending(self._finish_reason)
        message: Fields = {"role": "assistant", "content": "".join(self._texts)}
        try:
            if self._pieces:
                message |= join_fields([*self._pieces, {"content": message["content"]}])
            if self._calls:
                used = self._timing.prompt_tokens + self._timing.output_tokens
                if reason in WHOLE and 0 < context_tokens <= used:
                    reason = LENGTH
                reason = self._add_calls(message, reason, prompt_bytes)
            elif reason == TOOL_CALLS:
                raise EngineError(BAD_REPLY, "it ended for a tool call, with none", Retry.COUNTED)
            if self._halves:
                message = json.loads(mend(json.dumps(message, ensure_ascii=False)))
            value = msgspec.json.encode(message)
        except RecursionError:
            raise EngineError(BAD_REPLY, "the reply is nested too deeply", Retry.COUNTED) from None
        if len(value) > limits.VALUE_BYTES_MAX:
            raise ReplyTooLarge(limits.VALUE_BYTES_MAX)
        if reason != STOP or not self._timing.prompt_tokens:
            self._estimate(reason, prompt_bytes, len(value))
        return Result(OK, value, self._timing, finish_reason=reason)

    def _add_calls(self, message: Fields, reason: str, prompt_bytes: int) -> str:
        """Returns the true reason."""
        options = self._completion.options
        calls = ToolCalls(self._calls, self._streamed, options)
        if reason in WHOLE and 0 < (token_limit(options) or 0) <= self._timing.output_tokens:
            reason = LENGTH
        self.in_doubt = reason in WHOLE and calls.in_doubt()
        message["content"] = message["content"] or None
        # Each prompt of a chat is longer than the last, so the ids that we make do not repeat.
        message["tool_calls"] = calls.finished(reason in WHOLE, seed=prompt_bytes)
        return reason

    def _estimate(self, reason: str, prompt_bytes: int, reply_bytes: int) -> None:
        """`ask` tells by the count of tokens whether a reply was cut by the caller's own limit."""
        timing = self._timing
        if not timing.prompt_tokens:
            timing.prompt_tokens = prompt_bytes // BYTES_PER_TOKEN_GUESS
            timing.output_tokens = reply_bytes // BYTES_PER_TOKEN_GUESS
            limit = token_limit(self._completion.options) if reason == LENGTH else None
            if limit and limit * _BYTES_PER_TOKEN_LOW <= reply_bytes:
                timing.output_tokens = limit
        elif reason == LENGTH:  # Gemini and xAI count reasoning in the total alone.
            made = self._total_tokens - timing.prompt_tokens
            timing.output_tokens = max(timing.output_tokens, made)

    def _count(self, body: _Body) -> None:
        timing = self._timing
        if body.timings and body.timings.cache_n is not None:
            timing.cached_tokens = body.timings.cache_n
        if usage := body.usage:
            timing.prompt_tokens = usage.prompt_tokens or 0
            timing.output_tokens = usage.completion_tokens or 0
            self._total_tokens = usage.total_tokens or 0
            details = usage.prompt_tokens_details
            if details and details.cached_tokens is not None:
                timing.cached_tokens = details.cached_tokens
