"""Finds what an agent can no longer reach. Whether garbage was collected plays no part."""

import asyncio
import gc
import logging
from collections.abc import Iterable
from types import CodeType, FrameType, FunctionType, ModuleType, TracebackType
from typing import Any

from msgspec import Struct

_SCALARS = frozenset({str, bytes, int, float, bool, type(None)})
_NOT_THE_AGENTS = (
    type, ModuleType, CodeType, FrameType, TracebackType, asyncio.AbstractEventLoop, logging.Logger,
)  # fmt: skip
"""These lead to the rest of the process, which differs from one replay to the next."""


def out_of_reach(groups: list[list[Any]], roots: list[Any]) -> list[list[Any]]:
    """The groups that no chain of references from `roots` leads into."""
    missing = dict(enumerate(groups))
    numbers = {id(item): number for number, group in missing.items() for item in group}
    seen: dict[int, Any] = {}
    level = roots
    while level:
        fresh = {id(it): it for it in level if type(it) not in _SCALARS and id(it) not in seen}
        seen |= fresh
        for key in numbers.keys() & fresh.keys():
            missing.pop(numbers[key], None)
        level = _referents(fresh.values()) if missing else []
    return list(missing.values())


def _referents(items: Iterable[Any]) -> list[Any]:
    found: list[Any] = []
    for item in items:
        kind = type(item)
        if kind is FunctionType:  # Its globals are not the agent's.
            found += item.__closure__, item.__defaults__, item.__kwdefaults__, item.__dict__
        elif not issubclass(kind, _NOT_THE_AGENTS):
            found += gc.get_referents(item)
            if issubclass(kind, Struct):  # One with `gc=False` does not report its fields.
                found += (getattr(item, name, None) for name in kind.__struct_fields__)
    return found
