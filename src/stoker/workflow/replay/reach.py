"""Finds what an agent can no longer reach. Whether garbage was collected plays no part."""

import asyncio
import gc
import logging
import sys
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from types import CodeType, FrameType, FunctionType, ModuleType, TracebackType
from typing import Any

from msgspec import Struct


class Boundary:
    """The agent cannot get from one of these to what it holds."""

    __slots__ = ()


_SCALARS = frozenset({str, bytes, int, float, bool, type(None)})
_CONTAINERS = frozenset({list, tuple, dict, set})
_LARGE = 64
_NOT_THE_AGENTS = (
    type, ModuleType, CodeType, FrameType, TracebackType, asyncio.AbstractEventLoop, logging.Logger,
    Boundary,
)  # fmt: skip
"""These lead to the rest of the process, which differs from one replay to the next."""


def out_of_reach(
    groups: list[list[Any]],
    roots: list[Any],
    thorough: bool,
    dead_end: Callable[[Any], bool] | None = None,
) -> list[list[Any]]:
    """The groups that no chain of references from `roots` leads into.

    Before loop rules 3 it was not `thorough`, and left out arrays and the agent's own classes.
    """
    missing = dict(enumerate(groups))
    numbers = {id(item): number for number, group in missing.items() for item in group}
    seen: dict[int, Any] = {}
    level = roots
    large: list[Any] = []  # These come last, since most searches end without them.
    while level or large:
        fresh = _unseen(level, seen)
        for key in numbers.keys() & fresh.keys():
            missing.pop(numbers[key], None)
        if not missing:
            break
        small: list[Any] = []
        for item in fresh.values():
            (large if type(item) in _CONTAINERS and len(item) > _LARGE else small).append(item)
        if not small:
            small, large = large, []
        if dead_end is not None:
            small = [item for item in small if not dead_end(item)]
        level = _referents(small, thorough)
    return list(missing.values())


def reached(
    roots: list[Any], dead_end: Callable[[Any], bool], seen: dict[int, Any]
) -> Iterator[Any]:
    """All that `roots` lead to and that is not yet `seen`, the nearest first."""
    level = roots
    while level:
        fresh = _unseen(level, seen).values()
        yield from fresh
        level = _referents((item for item in fresh if not dead_end(item)), thorough=True)


def leading_to(targets: set[int], roots: list[Any], dead_end: Callable[[Any], bool]) -> set[int]:
    """The `id` of each thing on a way from `roots` to one of these, found in one search."""
    seen: dict[int, Any] = {}
    referrers: defaultdict[int, list[int]] = defaultdict(list)
    items = list(_unseen(roots, seen).values())
    for item in items:
        if id(item) not in targets and not dead_end(item):
            for key, each in _unseen(_referents([item], thorough=True), {}).items():
                referrers[key].append(id(item))
                if key not in seen:
                    seen[key] = each
                    items.append(each)
    found = [key for key in targets if key in seen]
    for key in found:
        found += referrers.pop(key, ())
    return set(found)


def _unseen(items: list[Any], seen: dict[int, Any]) -> dict[int, Any]:
    fresh = {id(it): it for it in items if type(it) not in _SCALARS and id(it) not in seen}
    seen |= fresh
    return fresh


def _referents(items: Iterable[Any], thorough: bool) -> list[Any]:
    found: list[Any] = []
    array = getattr(sys.modules.get("numpy"), "ndarray", ()) if thorough else ()
    for item in items:
        kind = type(item)
        if kind is FunctionType:  # Its globals are not the agent's.
            found += item.__closure__, item.__defaults__, item.__kwdefaults__, item.__dict__
        elif not issubclass(kind, _NOT_THE_AGENTS):
            found += gc.get_referents(item)
            if issubclass(kind, Struct):  # One with `gc=False` does not report its fields.
                found += (getattr(item, name, None) for name in kind.__struct_fields__)
            elif issubclass(kind, array) and item.dtype.hasobject:  # Nor does an array.
                found += item.tolist(), item.base
        elif thorough and issubclass(kind, type) and _is_local(item):
            found += *vars(item).values(), *item.__bases__
    return found


def _is_local(cls: type) -> bool:
    """It was made by a function, and so is not one that every agent of the process shares."""
    module = sys.modules.get(cls.__module__)
    outermost = cls.__qualname__.partition(".")[0]
    made_in_python = bool(cls.__flags__ & 1 << 9)  # Py_TPFLAGS_HEAPTYPE
    return made_in_python and (
        "<locals>" in cls.__qualname__ or outermost not in getattr(module, "__dict__", ())
    )
