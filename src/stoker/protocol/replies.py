"""What both the adapters and agents' code need to know of a model's reply."""

from typing import Any

import msgspec

BYTES_PER_TOKEN_GUESS = 4

_LIMITS = ("max_completion_tokens", "max_tokens", "max_output_tokens", "n_predict")
_Limits = msgspec.defstruct("_Limits", [(name, float | None, None) for name in _LIMITS])


def token_limit(options: bytes) -> int | None:
    """The most tokens that a request's options allow its reply."""
    try:
        limits = msgspec.structs.astuple(msgspec.json.decode(options, type=_Limits, strict=False))
        return next((int(limit) for limit in limits if limit and limit > 0), None)
    except (msgspec.DecodeError, RecursionError, OverflowError):
        return None


def text_of(content: Any) -> str:
    """A message's content is text, or a list of parts, of which some are text."""
    if type(content) is str:
        return content
    parts = content if type(content) is list else ()
    texts = (p.get("text") for p in parts if type(p) is dict and p.get("type") == "text")
    return "".join(text for text in texts if type(text) is str)


def fix_surrogates(text: str) -> str:
    """Join the halves of UTF-16 pairs, and replace a half that is alone."""
    return text.encode("utf-16", "surrogatepass").decode("utf-16", "replace")


def plain_arguments(arguments: str) -> str:
    """A tool call's arguments, without their spacing and escapes, for comparing."""
    try:
        return msgspec.json.encode(msgspec.json.decode(arguments)).decode()
    except (msgspec.DecodeError, RecursionError):
        return arguments
