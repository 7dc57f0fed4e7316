"""Tells whether a value is garbage that only refers to itself, without running the collector."""

import asyncio
import gc
import sys
from collections import Counter
from types import FunctionType, ModuleType
from typing import Any, cast

_PARTS_MAX = 200
_LIVE = (type, ModuleType, asyncio.AbstractEventLoop, asyncio.Future)
"""These lead to nearly everything. Whatever is left out counts as in use, which is safe."""


def is_only_held_by(holder: dict[Any, Any], key: Any) -> bool:
    """As the collector does, take the references among its parts from their counts. What is left
    comes from outside, and keeps all that it leads to."""
    parts = _parts_of(holder[key])
    links = {id(each): [*map(id, gc.get_referents(each))] for each in parts.values()}
    inner = Counter(target for targets in links.values() for target in targets)
    inner[root := id(holder[key])] += 1
    parts[0] = object()  # Its count is what this function adds to each.
    counts = dict(zip(parts, map(sys.getrefcount, parts.values()), strict=True))
    in_use = [part for part in links if counts[part] - counts[0] > inner[part]]
    for part in in_use:
        in_use += (target for target in links.pop(part, ()) if target in links)
    return root in links


def _parts_of(value: Any) -> dict[int, Any]:
    parts, waiting = {id(value): value}, [value]
    for each in waiting:
        is_a_function = type(each) is FunctionType
        for part in (each.__closure__,) if is_a_function else gc.get_referents(each):
            is_new = id(part) not in parts and len(parts) < _PARTS_MAX
            is_large = type(part) in (dict, list, set, tuple) and len(cast(Any, part)) > _PARTS_MAX
            if is_new and gc.is_tracked(part) and not (is_large or issubclass(type(part), _LIVE)):
                parts[id(part)] = part
                waiting.append(part)
    return parts
