"""For chat templates, such as Gemma's and Mistral's, that insist that roles alternate."""

from collections.abc import Sequence
from itertools import groupby
from typing import Any

import msgspec

ALTERNATES = "must alternate"
"""How those templates say so."""


def _plain_role(message: dict[str, Any]) -> str | None:
    plain = message.keys() == {"role", "content"} and isinstance(message["content"], str | list)
    return message["role"] if plain else None


def _join(contents: list[Any]) -> object:
    if all(isinstance(content, str) for content in contents):
        return "\n\n".join(contents)
    lists = ([{"type": "text", "text": c}] if isinstance(c, str) else c for c in contents)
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
