"""Prompts as token ids, so that a server renders and tokenises one only once for all its slices."""

from collections.abc import Sequence
from typing import Any

import msgspec
from msgspec import Raw, Struct

from stoker.protocol.outcomes import OK, Result, Timing

_RENDERED = (
    "add_generation_prompt", "add_special_tokens", "chat_template", "chat_template_kwargs",
    "continue_final_message", "documents", "reasoning_effort", "tools",
)  # fmt: skip
"""The options of a chat request that change its prompt."""


class _Part(Struct):
    type: str = ""


class _Message(Struct):
    content: Raw = Raw(b"null")


class _Tokenized(Struct):
    count: int
    tokens: Raw


class _Details(Struct):
    cached_tokens: int | None = None


class _Usage(Struct):
    prompt_tokens: int
    prompt_tokens_details: _Details | None = None


class _Completed(Struct):
    usage: _Usage


class TokenIds:
    """They stay in the server's own JSON, so a slice costs a scan of its new ids and one copy."""

    def __init__(self, tokenized: bytes) -> None:
        reply = msgspec.json.decode(tokenized, type=_Tokenized)
        self._total, self._json = reply.count, bytes(reply.tokens)
        self._count = self._end = 0

    def first(self, count: int) -> Raw:
        if count >= self._total:
            return Raw(self._json)
        if count < self._count:
            self._count = self._end = 0
        while self._count < count and self._end < len(self._json):
            end = self._end + 2 * (count - self._count) - 1  # Commas are at least 2 bytes apart.
            self._count, self._end = self._count + self._json.count(b",", self._end, end), end
        return Raw(self._json[: self._json.rfind(b",", 0, self._end)] + b"]")


def is_text(messages: Sequence[bytes]) -> bool:
    """Ids alone would stand for an image without its data."""
    for message in messages:
        content = msgspec.json.decode(message, type=_Message).content
        if memoryview(content)[0] == ord("[") and any(
            part.type != "text" for part in msgspec.json.decode(content, type=list[_Part])
        ):
            return False
    return True


def tokenize_request(messages: Sequence[bytes], options: bytes) -> dict[str, Any]:
    fields = msgspec.json.decode(options, type=dict[str, Raw])
    rendered = {name: value for name, value in fields.items() if name in _RENDERED}
    return {**rendered, "messages": list(map(Raw, messages))}


def counts_of(completed: bytes) -> Result:
    usage = msgspec.json.decode(completed, type=_Completed).usage
    cached = (usage.prompt_tokens_details or _Details()).cached_tokens
    timing = Timing(prompt_tokens=usage.prompt_tokens, output_tokens=1)
    timing.cached_tokens = -1 if cached is None else cached
    return Result(OK, b"", timing)
