"""Reads the OpenAI chat API's replies, whole or streamed, into one assistant message."""

from collections.abc import Callable
from typing import Any

import msgspec
from msgspec import Struct

from stoker.engines.failures import BROKEN_STREAM, EngineError, from_error, from_status
from stoker.protocol.outcomes import Result, Retry, Status, Timing

BYTES_PER_TOKEN_GUESS = 4

_TEXT_FIELDS = ("content", "refusal", "reasoning", "reasoning_content")


class _Function(Struct, gc=False):
    name: str | None = None
    arguments: str | None = None


class _ToolCall(Struct, gc=False):
    index: int | None = None
    id: str | None = None
    function: _Function | None = None


class _Message(Struct, gc=False):
    content: str | None = None
    refusal: str | None = None
    reasoning: str | None = None
    reasoning_content: str | None = None
    tool_calls: list[_ToolCall] | None = None


class _Choice(Struct, gc=False):
    index: int = 0
    message: _Message | None = None
    delta: _Message | None = None
    finish_reason: str | None = None


class _Details(Struct, gc=False):
    cached_tokens: int | None = None


class _Usage(Struct, gc=False):
    prompt_tokens: int | None = None
    completion_tokens: int | None = None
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


class _Call(Struct):
    """A tool call, as far as it has come."""

    index: int
    id: str = ""
    name: str = ""
    arguments: list[str] = []


_decode_body = msgspec.json.Decoder(_Body | None).decode


class Reply(Struct, eq=False):
    """Fed a whole response, or a stream in any pieces. Each method may raise `EngineError`."""

    _on_text: Callable[[str], None] | None
    _rest: bytes = b""
    _done: bool = False
    _texts: dict[str, list[str]] = {}
    _calls: list[_Call] = []
    _finish_reason: str = ""
    _timing: Timing = msgspec.field(default_factory=Timing)

    def feed_whole(self, body: bytes) -> None:
        self._tell(self._read(body or b"null"))

    def feed_events(self, piece: bytes) -> None:
        *lines, self._rest = (self._rest + piece).split(b"\n")
        for line in lines:
            if line.startswith(b"error:"):  # llama.cpp's form. `[DONE]` follows it.
                raise from_status(None, line[6:].strip())
        chunks = [line[5:].strip() for line in lines if line.startswith(b"data:")]
        self._done = self._done or b"[DONE]" in chunks
        self._tell(
            "".join([self._read(chunk) for chunk in chunks if chunk not in (b"", b"[DONE]")])
        )

    def end_events(self) -> None:
        if not (self._done or self._finish_reason):
            raise EngineError(BROKEN_STREAM, "the stream ended before the reply did", Retry.FREE)

    def _tell(self, content: str) -> None:
        if content and self._on_text:
            self._on_text(content)

    def _read(self, encoded: bytes) -> str:
        """Returns the content that is new."""
        try:
            body = _decode_body(encoded) or _Body()
        except (msgspec.DecodeError, UnicodeDecodeError) as error:
            raise EngineError("BadReply", f"unreadable reply: {error}", Retry.COUNTED) from None
        if body.error or body.object == "error":
            raise from_error(None, msgspec.json.decode(encoded))
        self._count(body)
        for choice in body.choices or ():
            if not choice.index:
                return self._add_choice(choice)
        return ""

    def _add_choice(self, choice: _Choice) -> str:
        self._finish_reason = choice.finish_reason or self._finish_reason
        message = choice.message or choice.delta or _Message()
        for field in _TEXT_FIELDS:
            if piece := getattr(message, field):
                self._texts.setdefault(field, []).append(piece)
        for position, call in enumerate(message.tool_calls or ()):
            self._add_call(position if choice.message or call.index is None else call.index, call)
        return message.content or ""

    def result(self, prompt_bytes: int) -> Result:
        """Counts that the engine left out are estimated."""
        if self._finish_reason in ("abort", "error"):
            retry = Retry.FREE if self._finish_reason == "abort" else Retry.COUNTED
            raise EngineError("EngineError", f"the reply ended with {self._finish_reason}", retry)
        if not (self._texts or self._calls or self._finish_reason):
            raise EngineError("EmptyReply", "the engine answered with nothing", Retry.COUNTED)
        message: dict[str, object] = {"role": "assistant", "content": None if self._calls else ""}
        for field, pieces in self._texts.items():
            message[field] = "".join(pieces)
        if self._calls:
            message["tool_calls"] = [
                {
                    "id": call.id,
                    "type": "function",
                    "function": {"name": call.name, "arguments": "".join(call.arguments)},
                }
                for call in self._calls
            ]
        value, timing = msgspec.json.encode(message), self._timing
        if not timing.prompt_tokens:
            timing.prompt_tokens = prompt_bytes // BYTES_PER_TOKEN_GUESS
            timing.output_tokens = len(value) // BYTES_PER_TOKEN_GUESS
        return Result(Status.OK, value, timing, finish_reason=self._finish_reason or "stop")

    def _add_call(self, index: int, piece: _ToolCall) -> None:
        """Some servers give all their calls one index, so a new id with a name begins another."""
        function = piece.function or _Function()
        call = next((call for call in reversed(self._calls) if call.index == index), None)
        if call is None or (function.name and piece.id and call.id not in ("", piece.id)):
            self._calls.append(call := _Call(index))
        call.id, call.name = call.id or piece.id or "", call.name or function.name or ""
        call.arguments.append(function.arguments or "")

    def _count(self, body: _Body) -> None:
        timing = self._timing
        if body.timings and body.timings.cache_n is not None:
            timing.cached_tokens = body.timings.cache_n
        if usage := body.usage:
            timing.prompt_tokens = usage.prompt_tokens or 0
            timing.output_tokens = usage.completion_tokens or 0
            details = usage.prompt_tokens_details
            if details and details.cached_tokens is not None:
                timing.cached_tokens = details.cached_tokens
