"""The digits of a tool call's numbers that a float cannot hold, kept for a `Decimal` to take.

Such a number must stay a plain float, so its agent knows it by its identity.
"""

from __future__ import annotations

import asyncio
from decimal import Decimal
from typing import Any
from weakref import WeakKeyDictionary

import msgspec

from stoker.workflow.encoding.comparing import Number
from stoker.workflow.encoding.records import copied

_SPELLINGS: WeakKeyDictionary[Any, dict[int, tuple[float, str]]] = WeakKeyDictionary()
"""Such floats and their digits, by agent and by id. Keeping a float keeps its id unique."""


def read_number(text: str) -> float:
    number, loop = msgspec.json.decode(text, type=float), asyncio._get_running_loop()
    if loop is not None and number and Decimal(repr(number)) != Decimal(text):
        _SPELLINGS.setdefault(loop, {})[id(number)] = number, text
    return number


def with_long_numbers(value: Any) -> Any:
    """A copy with a `Number` for each such float, or None if it has none."""
    loop = asyncio._get_running_loop()
    if loop is None or not (known := _SPELLINGS.get(loop)):
        return None
    found = []

    def mark(part: Any) -> Any:
        if id(part) not in known:
            return part
        found.append(Number(known[id(part)][1]))
        return found[-1]

    marked = copied(value, mark, keys=True)
    return marked if found else None
