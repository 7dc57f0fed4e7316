"""For chat templates that are strict about roles. Gemma's and Mistral's insist that they alternate,
and Qwen's that only the first message is the system's."""

from collections.abc import Sequence
from itertools import groupby
from typing import Any

import msgspec

ALTERNATES = "must alternate"
"""How those templates say so."""
_INSTRUCTS = ("system", "developer")
_TAKES_TEXT = ("user", "tool")


def _plain_role(message: dict[str, Any]) -> str | None:
    plain = message.keys() == {"role", "content"} and isinstance(message["content"], str | list)
    return message["role"] if plain else None


def _join(contents: list[Any]) -> object:
    if all(isinstance(content, str) for content in contents):
        return "\n\n".join(contents)
    lists = (c if isinstance(c, list) else [{"type": "text", "text": c}] for c in contents)
    return [part for parts in lists for part in parts]


def join_turns(messages: Sequence[bytes]) -> list[bytes]:
    """Make one message of neighbours with one role. Prefixes stay prefixes, so caches still hit."""
    joined: list[dict[str, Any]] = []
    for role, run in groupby(map(msgspec.json.decode, messages), _plain_role):
        if role is None:
            joined += run
        else:
            joined.append({"role": role, "content": _join([each["content"] for each in run])})
    return list(map(msgspec.json.encode, joined))


def fold_instructions(messages: Sequence[bytes]) -> list[bytes]:
    """Leave one system message, at the start. Each later one becomes marked text where it stands,
    since moving it to the start would spoil the cache of everything in between.

    It joins the user's message or the tool's result beside it. As a message of its own it would
    break the alternation of roles, and Qwen's template would drop the reasoning before it.
    """
    folded: list[bytes] = []
    waiting: list[Any] = []  # Instructions that follow a reply go before the next message.
    last, joins_next = None, False
    for encoded in messages:
        role = _role_of(encoded)
        if role in _INSTRUCTS:
            content = _decode(encoded).get("content") or ""
            if not folded:
                folded, last = [_changed(encoded, role="system")], "system"
            elif last == "system":
                folded[-1] = _changed(folded[-1], after=[content])
            elif last in _TAKES_TEXT:
                folded[-1], joins_next = _changed(folded[-1], after=_marked(content)), True
            else:
                waiting += _marked(content)
            continue
        if waiting and role not in _TAKES_TEXT:
            folded.append(msgspec.json.encode({"role": "user", "content": _join(waiting)}))
        if joins_next and role == last == "user":
            folded[-1] = _changed(folded[-1], after=[_decode(encoded).get("content") or ""])
        else:
            folded.append(_changed(encoded, before=waiting) if role in _TAKES_TEXT else encoded)
        last, waiting, joins_next = role, [], False
    if waiting:
        folded.append(msgspec.json.encode({"role": "user", "content": _join(waiting)}))
    return folded


class _Role(msgspec.Struct):
    role: Any = None


_decode_role = msgspec.json.Decoder(_Role).decode
_decode = msgspec.json.Decoder(dict[str, Any]).decode


def _role_of(encoded: bytes) -> Any:
    return _decode_role(encoded).role


def _marked(content: Any) -> list[Any]:
    if isinstance(content, str):
        return [f"<system-reminder>\n{content}\n</system-reminder>"]
    return ["<system-reminder>", content, "</system-reminder>"]


def _changed(
    encoded: bytes, before: Sequence[Any] = (), after: Sequence[Any] = (), role: str = ""
) -> bytes:
    if not (before or after or (role and role != _role_of(encoded))):
        return encoded
    message = _decode(encoded)
    contents = [each for each in (*before, message.get("content"), *after) if each]
    return msgspec.json.encode(
        message | {"role": role or message["role"], "content": _join(contents)}
    )
