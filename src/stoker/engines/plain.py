"""The short path for a run of plain events: each only goes on with the part that the last began.

Nearly all of a stream is such runs. The types here take nothing that `ReplyReader` would act on
otherwise, so whatever they refuse is simply read event by event.
"""

from typing import Annotated, Any, Generic, Literal, TypeVar

import msgspec
from msgspec import Meta, Struct

from stoker.protocol.deltas import Delta, Reasoning, ToolDelta

COUNT_MAX = 2**31
_OPENING, _BETWEEN, _END = b"data: ", b"\n\ndata: ", b"\n\n"
_ECHO = b'"prompt_token_ids":['
_ECHO_WITHIN_BYTES = 2048

_Words = Annotated[str, Meta(min_length=1)]
_Count = Annotated[int, Meta(ge=0, lt=COUNT_MAX)]
D = TypeVar("D")


class _Strict(Struct, gc=False, forbid_unknown_fields=True, kw_only=True):
    pass


class _PlainDelta(_Strict, kw_only=True):
    role: Literal["assistant"] | None = None
    content: Literal[""] | None = None
    reasoning: None = None
    reasoning_content: None = None
    tool_calls: tuple[()] | None = None


class _Text(_PlainDelta, kw_only=True):
    content: _Words  # type: ignore[assignment]


class _Thought(_PlainDelta, kw_only=True):
    reasoning: _Words | None = None  # type: ignore[assignment]
    reasoning_content: _Words | None = None  # type: ignore[assignment]


class _MoreArguments(_Strict):
    arguments: _Words
    name: None = None


class _MoreOfCall(_Strict):
    index: int
    function: _MoreArguments
    id: None = None
    type: Literal["function"] | None = None


class _Arguments(_PlainDelta, kw_only=True):
    tool_calls: tuple[_MoreOfCall]  # type: ignore[assignment]


class _PlainChoice(Struct, Generic[D], gc=False):
    delta: D
    index: Literal[0] = 0
    token_ids: list[int] | None = None
    message: None = None
    finish_reason: None = None
    native_finish_reason: None = None
    stop_reason: None = None
    matched_stop: None = None
    content_filter_results: None = None
    error: None = None
    provider_specific_fields: None = None


class PlainUsage(Struct, gc=False):
    prompt_tokens: _Count = 0
    completion_tokens: _Count = 0
    total_tokens: _Count = 0
    prompt_tokens_details: None = None
    completion_tokens_details: None = None


class PlainEvent(Struct, Generic[D], gc=False):
    choices: tuple[_PlainChoice[D]]
    usage: PlainUsage | None = None
    model: str = ""
    object: Literal["chat.completion.chunk"] | None = None
    timings: None = None
    error: None = None
    system_fingerprint: None = None
    sglext: None = None


_DECODERS: dict[type, Any] = {
    str: msgspec.json.Decoder(list[PlainEvent[_Text]]).decode,
    Reasoning: msgspec.json.Decoder(list[PlainEvent[_Thought]]).decode,
    ToolDelta: msgspec.json.Decoder(list[PlainEvent[_Arguments]]).decode,
}


def read_run(events: bytes, last: Delta) -> tuple[list[PlainEvent[Any]], list[str]] | None:
    """The events and what each adds, if they are whole and all go on with the part of `last`."""
    if not (events.startswith(_OPENING) and events.endswith(_END)):
        return None
    lines = events[len(_OPENING) : -len(_END)].split(_BETWEEN)
    if b"\n" in (array := b"[%b]" % b",".join(lines)):
        return None
    try:
        run = _DECODERS[type(last)](array)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError):
        return None
    if isinstance(last, str):
        texts = [event.choices[0].delta.content for event in run]
    elif isinstance(last, Reasoning):
        deltas = [event.choices[0].delta for event in run]
        texts = [text for delta in deltas if (text := getattr(delta, last.field))]
    else:
        calls = [event.choices[0].delta.tool_calls[0] for event in run]
        texts = [call.function.arguments for call in calls if call.index == calls[0].index]
    return (run, texts) if 0 < len(texts) == len(run) == len(lines) else None


_decode_loosely = msgspec.json.Decoder(PlainEvent[dict[str, Any]]).decode


def last_delta(events: bytes) -> dict[str, Any]:
    """That of the last event of a run."""
    return _decode_loosely(events.rpartition(_BETWEEN)[2].removeprefix(_OPENING)).choices[0].delta


class EchoCutter:
    """A vLLM that lists its reply's tokens also lists the whole prompt's, in its first event. They
    are no part of the proof, and would cost more to read than the reply."""

    __slots__ = ("is_inside",)

    def __init__(self) -> None:
        self.is_inside = False

    def cut(self, piece: bytes) -> bytes:
        start = 0
        if not self.is_inside:
            if (at := piece.find(_ECHO, 0, _ECHO_WITHIN_BYTES)) < 0:
                return piece
            start = at + len(_ECHO)
        end = piece.find(b"]", start)
        # A line that breaks off inside the list must not take the next events with it.
        if (line_end := piece.find(b"\n", start, len(piece) if end < 0 else end)) >= 0:
            end = line_end
        self.is_inside = end < 0
        return piece[:start] if end < 0 else piece[:start] + piece[end:]
