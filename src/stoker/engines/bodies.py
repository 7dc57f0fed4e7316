"""The fields that Stoker reads of a chat reply, or of one event of its stream."""

import json
from typing import Any

import msgspec
from msgspec import Struct

from stoker.engines.deltas import Fields
from stoker.engines.failures import BAD_REPLY, EngineError
from stoker.protocol.outcomes import Retry

ABSENT = ()
"""No JSON is read as this, so it tells a missing field from `null`."""
_WRAPPED = ("native_finish_reason", "stop_reason", "matched_stop", "token_ids")


class ReplyChoice(Struct, gc=False):
    index: int | None = 0
    message: Fields | None = None
    delta: Fields | None = None
    finish_reason: str | None = None
    native_finish_reason: Any = None
    """The word that a proxy, such as OpenRouter, had from the provider."""
    stop_reason: Any = ABSENT
    """The same, or the stop string that matched."""
    matched_stop: Any = None
    """SGLang's name for it."""
    token_ids: Any = ABSENT
    """vLLM has this field from 0.10.2, and lists them if it is asked to."""
    content_filter_results: Any = None
    error: Any = None
    provider_specific_fields: Any = None
    """Where LiteLLM puts the fields above. It may do so in the message or delta instead."""

    def unwrap(self, wrapped: Any) -> None:
        for name in _WRAPPED if type(wrapped) is dict else ():
            if name in wrapped and (wrapped[name] or not getattr(self, name)):
                setattr(self, name, wrapped[name])


class _Details(Struct, gc=False):
    cached_tokens: Any = None
    reasoning_tokens: Any = None


class _Usage(Struct, gc=False):
    prompt_tokens: Any = None
    completion_tokens: Any = None
    total_tokens: Any = None
    prompt_tokens_details: _Details | None = None
    completion_tokens_details: _Details | None = None


class _Timings(Struct, gc=False):
    """llama.cpp's own counts."""

    cache_n: Any = None
    predicted_n: Any = None


class _Extras(Struct, gc=False):
    """SGLang's own fields."""

    output_ids: list[list[int]] | None = None


class ReplyBody(Struct, gc=False):
    choices: list[ReplyChoice] | None = None
    usage: _Usage | None = None
    timings: _Timings | None = None
    error: Any = None
    object: str | None = None
    model: Any = None
    system_fingerprint: Any = None
    sglext: _Extras | None = None


decode_reply = msgspec.json.Decoder(ReplyBody | None).decode


def decode_halves(encoded: bytes) -> ReplyBody | None:
    """Servers that count in UTF-16 split an emoji between chunks, and msgspec refuses a half."""
    try:
        body: ReplyBody | None = msgspec.convert(json.loads(encoded), ReplyBody | None)
    except (ValueError, RecursionError, msgspec.ValidationError) as error:
        raise EngineError(BAD_REPLY, f"unreadable reply: {error}", Retry.COUNTED) from None
    return body
