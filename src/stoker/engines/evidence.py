"""How each engine shows that a stream is the whole reply. See journal/stream-evidence.md.

A proxy can drop or repeat a piece and leave a well-formed stream. So a call is streamed only if its
engine can account for every token, and the stream is committed only once it has.
"""

import asyncio
from collections.abc import Awaitable, Callable
from itertools import groupby
from typing import ClassVar, TypeVar

import msgspec
from msgspec import Struct

from stoker.engines.deltas import Fields
from stoker.engines.endings import LENGTH
from stoker.engines.failures import EngineError
from stoker.engines.http import ReplyTooLarge
from stoker.engines.options import (
    chooses_freely,
    hides_reasoning,
    offered_tools,
    stop_strings,
    wants_several,
)
from stoker.engines.releases import LLAMACPP, SGLANG, VLLM, at_least
from stoker.engines.tallies import TokenTally
from stoker.protocol.outcomes import Result
from stoker.protocol.replies import plain_arguments

TOKENIZER_TIMEOUT_S = 5.0
_VLLM_LISTS_TOKENS_SINCE = (0, 10, 2)
_VLLM_LISTS_ALL_SINCE = (0, 36, 0)
"""Earlier releases leave out the tokens that their parsers of reasoning and tool calls take."""
_SGLANG_LISTS_TOKENS_SINCE = (1, 0, 1)
_THINK_TAG_PARSERS = ("deepseek-r1", "deepseek-v3", "glm45", "qwen3", "qwen3-thinking")
"""SGLang's parsers that take nothing out of a reply but `<think>` and `</think>`."""
_TOOL_TAG_PARSERS = ("glm", "glm47", "hermes", "qwen", "qwen3_coder")
"""SGLang's parsers of `<tool_call>` tags. Others read special tokens, or are untried."""

Post = Callable[[str, object], Awaitable[bytes]]
T = TypeVar("T")


class _EvidenceFunction(Struct):
    name: str
    arguments: str


class _EvidenceToolCall(Struct):
    function: _EvidenceFunction


class _EvidenceMessage(Struct):
    content: str | None = None
    reasoning_content: str = ""
    tool_calls: list[_EvidenceToolCall] = []


class _ParsedCall(Struct):
    name: str
    parameters: str


class _Parsed(Struct):
    normal_text: str
    calls: list[_ParsedCall]


class _EvidenceText(Struct):
    text: str


class _Token(Struct):
    piece: str | list[int]
    """Bytes, if it is only a part of a character."""


class _Tokens(Struct):
    tokens: list[_Token]


class StreamEvidence(Struct, frozen=True):
    """What any engine's counts show of a reply of plain text. An older vLLM has no more."""

    covers_parts: bool = False
    """Whether it also covers pieces that are not the reply's text, such as reasoning."""

    fields: ClassVar[Fields] = {}
    """What a request must add to get it."""
    stream_options: ClassVar[Fields] = {"continuous_usage_stats": True}
    lists_tokens: ClassVar[bool] = True

    def covers(self, options: bytes) -> bool:
        """A parser of tool calls, or a stop string, holds back tokens that no piece then counts."""
        return not (wants_several(options) or offered_tools(options) or stop_strings(options))

    def is_plain(self, tally: TokenTally) -> bool:
        """Whether the stream proves itself, so that `proves` need not be awaited."""
        return 0 < tally.listed == tally.total

    async def proves(self, tally: TokenTally, result: Result, options: bytes, post: Post) -> bool:
        return not tally.leaps and tally.reaches_end(result.finish_reason != LENGTH)


class _Vllm(StreamEvidence, frozen=True):
    """Each piece lists its tokens."""

    def covers(self, options: bytes) -> bool:
        return not (wants_several(options) or hides_reasoning(options))

    async def proves(self, tally: TokenTally, result: Result, options: bytes, post: Post) -> bool:
        return super().covers(options) and await super().proves(tally, result, options, post)


class _SGLang(StreamEvidence, frozen=True):
    """It lists the reply's tokens at the end, and says what text and tool calls they make."""

    thinks: bool = False
    """Whether it takes `<think>` tags out of a reply."""
    tool_parser: str = ""
    """Empty: calls with tools cannot be proved."""

    fields: ClassVar[Fields] = {"return_output_ids_in_sglext": True}
    lists_tokens: ClassVar[bool] = False

    def covers(self, options: bytes) -> bool:
        """A forced tool call may have another form than the one that the parser reads."""
        if offered_tools(options) and not (self.tool_parser and chooses_freely(options)):
            return False
        return not wants_several(options)

    async def proves(self, tally: TokenTally, result: Result, options: bytes, post: Post) -> bool:
        tokens = {"tokens": tally.output_ids}
        if not (
            tally.output_ids and (made := await ask(post, "detokenize", tokens, _EvidenceText))
        ):
            return super().covers(options) and await super().proves(tally, result, options, post)
        text = made.text
        for stop in stop_strings(options):
            text = text.partition(stop)[0]
        try:
            message = msgspec.json.decode(result.value, type=_EvidenceMessage)
        except msgspec.ValidationError:
            return False
        thought, said = message.reasoning_content, message.content or ""
        untagged = text.replace("<think>", "", self.thinks).replace("</think>", "", self.thinks)
        if not message.tool_calls:
            return thought + said in (text, untagged)
        return untagged.startswith(thought) and await self._parses_alike(
            untagged.removeprefix(thought), message, options, post
        )

    async def _parses_alike(
        self, text: str, message: _EvidenceMessage, options: bytes, post: Post
    ) -> bool:
        """Unstreamed, it trims the text around tool calls, and writes their arguments anew."""
        offered = offered_tools(options).items()
        tools = [{"function": {"name": name, "parameters": schema}} for name, schema in offered]
        asked = {"text": text, "tools": tools, "tool_call_parser": self.tool_parser}
        if (parsed := await ask(post, "parse_function_call", asked, _Parsed)) is None:
            return False
        made = [_plain(call.name, call.parameters) for call in parsed.calls]
        got = [_plain(call.function.name, call.function.arguments) for call in message.tool_calls]
        return made == got and parsed.normal_text.strip() == (message.content or "").strip()


def _plain(name: str, arguments: str) -> tuple[str, str]:
    return name, plain_arguments(arguments)


class _LlamaCpp(StreamEvidence, frozen=True):
    """It sends each token with its number, but joins those that each hold part of a character."""

    fields: ClassVar[Fields] = {"timings_per_token": True}
    stream_options: ClassVar[Fields] = {}
    lists_tokens: ClassVar[bool] = False

    async def proves(self, tally: TokenTally, result: Result, options: bytes, post: Post) -> bool:
        if not tally.reaches_end(result.finish_reason != LENGTH):
            return False
        if not (leaps := list(dict.fromkeys(tally.leaps))):
            return True
        asked = {"content": "\n".join(said for said, _ in leaps), "with_pieces": True}
        split = await ask(post, "tokenize", asked, _Tokens) or _Tokens([])
        runs = groupby(isinstance(token.piece, list) for token in split.tokens)
        return [len([*run]) for partial, run in runs if partial] == [added for _, added in leaps]


def evidence_of(
    engine: str, version: str, reasoning_parser: str, tool_parser: str
) -> StreamEvidence | None:
    """None: it has none. One that hides its release is asked, and its stream shows what it has."""
    if engine == VLLM and at_least(version, _VLLM_LISTS_ALL_SINCE):
        return _Vllm(covers_parts=True)
    if engine == VLLM and at_least(version, _VLLM_LISTS_TOKENS_SINCE) is not False:
        return StreamEvidence()
    if engine == SGLANG and at_least(version, _SGLANG_LISTS_TOKENS_SINCE) is not False:
        thinks = reasoning_parser in _THINK_TAG_PARSERS
        if tool_parser in _TOOL_TAG_PARSERS and (thinks or not reasoning_parser):
            return _SGLang(covers_parts=True, thinks=thinks, tool_parser=tool_parser)
        return _SGLang(covers_parts=thinks, thinks=thinks)
    return _LlamaCpp() if engine == LLAMACPP else None


async def ask(post: Post, path: str, body: object, kind: type[T]) -> T | None:
    try:
        async with asyncio.timeout(TOKENIZER_TIMEOUT_S):
            return msgspec.json.decode(await post(path, body), type=kind)
    except (EngineError, ReplyTooLarge, OSError, msgspec.DecodeError):
        return None
