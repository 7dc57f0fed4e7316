"""Prompts as token ids, so that a server renders and tokenises one only once for all its slices."""

import asyncio
from collections import OrderedDict
from collections.abc import Sequence
from math import inf
from typing import Any

import msgspec
from msgspec import Raw, Struct

from stoker.config import InstanceConfig
from stoker.control.executors import Completion
from stoker.engines.failures import EngineError
from stoker.engines.generic import OpenAIEngine
from stoker.engines.http import ReplyTooLarge
from stoker.protocol.outcomes import OK, Result, Timing, failed

AS_TEXT_S = 60.0
"""After a request of token ids has failed, prompts are warmed as text for this long."""
TOKENIZED_MAX = 8
"""The prompts whose ids are kept. Seldom are more being sliced at once."""
_RENDERED = (
    "add_generation_prompt", "add_special_tokens", "chat_template", "chat_template_kwargs",
    "continue_final_message", "documents", "reasoning_effort", "tool_choice", "tools",
)  # fmt: skip
"""The options of a chat request that change its prompt."""


class _PromptPart(Struct):
    type: str = ""


class _PromptMessage(Struct):
    content: Raw = Raw(b"null")


class _Tokenized(Struct):
    count: int
    tokens: Raw


class _PromptDetails(Struct):
    cached_tokens: int | None = None


class _PromptUsage(Struct):
    prompt_tokens: int
    prompt_tokens_details: _PromptDetails | None = None


class _Completed(Struct):
    usage: _PromptUsage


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
        content = msgspec.json.decode(message, type=_PromptMessage).content
        if memoryview(content)[0] == ord("[") and any(
            part.type != "text" for part in msgspec.json.decode(content, type=list[_PromptPart])
        ):
            return False
    return True


def tokenize_request(messages: Sequence[bytes], options: bytes) -> dict[str, Any]:
    fields = msgspec.json.decode(options, type=dict[str, Raw])
    rendered = {name: value for name, value in fields.items() if name in _RENDERED}
    return {**rendered, "messages": list(map(Raw, messages))}


def counts_of(completed: bytes) -> Result:
    usage = msgspec.json.decode(completed, type=_Completed).usage
    cached = (usage.prompt_tokens_details or _PromptDetails()).cached_tokens
    timing = Timing(prompt_tokens=usage.prompt_tokens, output_tokens=1)
    timing.cached_tokens = -1 if cached is None else cached
    return Result(OK, b"", timing)


class TokenIdEngine(OpenAIEngine):
    """A server with `/tokenize` for chats, and `/v1/completions`."""

    def __init__(self, config: InstanceConfig) -> None:
        super().__init__(config)
        self._tokenized: OrderedDict[tuple[int, bytes, str], TokenIds] = OrderedDict()
        self._ids_from_s = -inf

    async def prefill(self, completion: Completion, digest: int, tokens: int) -> Result | None:
        """Whatever is in doubt goes as text, which checks salts and judges failures."""
        now, salt = asyncio.get_running_loop().time(), completion.cache_salt
        if now < self._ids_from_s or self._left_alone() or (salt and not self._salts_ids()):
            return None
        try:
            async with asyncio.timeout(completion.timeout_s):
                if (ids := await self._tokenize(completion, digest)) is None:
                    return None
                if salt and not completion.salt_optional:
                    await self.check_salts(private=True)
                    if not self._salts_ids():
                        return None
                fields = self._dialect(completion, self.quirks, stream=False)
                fields |= {"model": self._model.name, "max_tokens": 1, "prompt": ids.first(tokens)}
                body = msgspec.json.encode(fields | ({"cache_salt": salt} if salt else {}))
                path = f"{self._root}completions"
                reply = await self._http.request(path.encode(), [body], self._headers(completion))
            if reply.status != 200:
                raise self._refusal(path, reply)
            return counts_of(reply.body or b"")
        except TimeoutError:
            return failed("Timeout", "a slice got no reply")
        except (EngineError, ReplyTooLarge, OSError, msgspec.DecodeError):
            self._ids_from_s = now + AS_TEXT_S
            return None

    def _salts_ids(self) -> bool:
        """Whether a salt keeps a prompt of token ids apart, as it does a chat."""
        return self.salts(self.quirks)

    async def _tokenize(self, completion: Completion, digest: int) -> TokenIds | None:
        key = digest, completion.options, completion.cache_salt
        if (ids := self._tokenized.pop(key, None)) is None:
            if not is_text(completion.messages):
                return None
            request = tokenize_request(completion.messages, completion.options)
            ids = TokenIds(await self._call("tokenize", {"model": self._model.name, **request}))
        self._tokenized[key] = ids
        if len(self._tokenized) > TOKENIZED_MAX:
            self._tokenized.popitem(last=False)
        return ids
