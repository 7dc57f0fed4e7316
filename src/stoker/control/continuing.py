"""Interrupts a reply, and goes on with it in another request. See journal/moving-replies.md.

What has been written is sent back as the start of the assistant's message. That is done only if it
is plain text, and becomes exactly the tokens that the model made. The engine's own parser then
reads the rest, tool calls included. Unless its text proves to be that of all the tokens, the reply
begins anew.
"""

import asyncio
from functools import lru_cache

import msgspec
from msgspec import Raw
from msgspec.structs import replace

from stoker.control.executors import Completion, ContinuingEngine, ListedTokens
from stoker.protocol.deltas import reasoning_of
from stoker.protocol.outcomes import OK, Result, Retry, Timing
from stoker.protocol.steps import BegunReply

OPTIONS_BYTES_MAX = 128 << 10
_LIMITS = ("max_tokens", "max_completion_tokens")
_FREE_OPTIONS = frozenset({
    *_LIMITS, "temperature", "top_p", "top_k", "min_p", "tools", "tool_choice", "user", "metadata",
    "parallel_tool_calls", "chat_template_kwargs", "reasoning_effort",
})  # fmt: skip
"""With any other, such as a seed, a penalty, a stop string or a schema, the next token may depend
on where the request began."""


def may_be_interrupted(options: bytes) -> bool:
    return len(options) <= OPTIONS_BYTES_MAX and _are_free(options)


@lru_cache(maxsize=256)
def _are_free(options: bytes) -> bool:
    try:
        fields = msgspec.json.decode(options, type=dict)
        is_strict = any(tool["function"].get("strict") for tool in fields.get("tools") or ())
    except (msgspec.DecodeError, RecursionError, TypeError, LookupError, AttributeError):
        return False
    chooses_freely = fields.get("tool_choice") in (None, "auto", "none")
    counts = all(type(fields.get(name, 0)) is int for name in _LIMITS)
    return fields.keys() <= _FREE_OPTIONS and chooses_freely and counts and not is_strict


def _rest_of(whole: Completion, text: str, tokens: int) -> Completion | None:
    """None: its limit of tokens leaves no rest."""
    fields: dict[str, object] = dict(msgspec.json.decode(whole.options, type=dict[str, Raw]))
    for name in _LIMITS:
        if isinstance(limit := fields.get(name), Raw):
            fields[name] = left = int(bytes(limit)) - tokens
            if left <= 0:
                return None
    fields |= {"continue_final_message": True, "add_generation_prompt": False}
    messages = [*whole.messages, msgspec.json.encode({"role": "assistant", "content": text})]
    return replace(whole, messages=messages, options=msgspec.json.encode(fields))


async def check_exact(
    engine: ContinuingEngine, whole: Completion, text: str, listed: ListedTokens
) -> BegunReply | None:
    """`listed` is a copy from the moment at which the reply had just this text."""
    made = [*listed.earlier, *listed.tokens]
    if not (listed.tokens and (rest := _rest_of(whole, text, len(made)))):
        return None
    tokens = await engine.tokenize(rest) or []
    is_exact = len(tokens) == listed.prompt_tokens + len(listed.tokens)
    if not (is_exact and tokens[-len(made) :] == made):
        return None
    return BegunReply(text, made, len(tokens) - len(made))


async def go_on(engine: ContinuingEngine, whole: Completion, begun: BegunReply) -> Result | None:
    """The whole reply, with the counts of its last request. None: it must begin anew."""
    rest, listed = _rest_of(whole, begun.text, len(begun.tokens)), whole.listed
    if rest is None or listed is None:
        return None
    listed.earlier, broken = begun.tokens, asyncio.Event()

    def give_up() -> None:  # Unstreamed, its parser might trim the rest.
        broken.set()
        reply.cancel()

    reply = asyncio.ensure_future(engine.complete(replace(rest, on_reset=give_up)))
    try:
        result = await reply
    except asyncio.CancelledError:
        if broken.is_set() and not ((task := asyncio.current_task()) and task.cancelling()):
            return None
        raise
    if result.status is not OK:
        return result if result.retry is Retry.FREE else None
    listed.ended = True
    message = msgspec.json.decode(result.value)
    content = message.get("content") or ""
    is_exact = result.timing.prompt_tokens == begun.prompt_tokens + len(begun.tokens)
    if not (is_exact and isinstance(content, str)) or reasoning_of(message):
        return None
    message["content"] = begun.text + content
    tokens = [*begun.tokens, *listed.tokens]
    if message.get("tool_calls"):
        # Some parsers take only the start of an output for a call, and this was no start.
        is_whole = bool(content.strip()) and not content.lstrip().startswith(("[", "{"))
        is_whole = is_whole and (await _text_of(engine, tokens)).startswith(
            _bare(begun.text + content)
        )
    else:
        said = _bare(begun.text + content)
        is_whole = await _text_of(engine, tokens) == said or (
            result.finish_reason == "stop" and await _text_of(engine, tokens[:-1]) == said
        )  # The token that stops a reply has no text in it.
    result.value = msgspec.json.encode(message)
    return result if is_whole else None


async def _text_of(engine: ContinuingEngine, tokens: list[int]) -> str:
    return _bare(await engine.detokenize(tokens) or "\0")


def _bare(text: str) -> str:
    """Tokenisers differ on a first space, and a reply may be cut within a character."""
    return text.lstrip().rstrip("\ufffd")


def count_whole(timing: Timing, begun: BegunReply) -> None:
    """Make the counts of the last request those of the whole call."""
    timing.service_s += begun.service_s
    if (again := timing.prompt_tokens - begun.prompt_tokens) > 0:  # Or else it began anew.
        timing.prompt_tokens -= again
        timing.cached_tokens = min(timing.cached_tokens, timing.prompt_tokens)
        timing.output_tokens += again * (timing.output_tokens >= 0)
