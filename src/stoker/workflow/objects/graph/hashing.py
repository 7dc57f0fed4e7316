"""What it takes for the sets and dicts of a graph to find their keys after a restore."""

from __future__ import annotations

from collections.abc import Iterable, Mapping
from contextlib import suppress
from enum import Enum
from typing import Any

from stoker.workflow.objects.graph.layouts import BY_NAME, attributes
from stoker.workflow.objects.graph.records import fields_of
from stoker.workflow.objects.graph.stored import GraphNode

_SETS = frozenset({"frozenset", "ordered frozenset", "set", "ordered set"})


def keys_of(node: GraphNode) -> list[Any]:
    """The items that are hashed when its value is made."""
    layout = BY_NAME.get(node.kind)
    if layout and layout.keys_from is not None:
        return node.items[layout.keys_from :: 2]
    return node.items if node.kind in _SETS else []


def parts_first(nodes: list[GraphNode], roots: Iterable[int]) -> dict[int, int]:
    """Give each node a position after all that it leads to, as far as cycles allow."""
    positions: dict[int, int] = {}
    entered: set[int] = set()
    stack = [(root, False) for root in roots]
    while stack:
        number, is_done = stack.pop()
        if is_done:
            positions[number] = len(positions)
        elif number not in entered:
            entered.add(number)
            stack.append((number, True))
            parts = *nodes[number].items, *nodes[number].attributes
            stack += [(part[0], False) for part in parts if type(part) is list]
    return positions


def keeps_a_local_hash(value: Any, held: Mapping[Any, Any]) -> bool:
    """Whether one of its attributes, `held`, is its own hash, and another process would get a
    different one. An equal value that was made there would not find it in a dict."""
    cls: Any = type(value)
    if cls.__hash__ is None or cls.__hash__ is object.__hash__:
        return False
    names = (name for name in held if "hash" in str(name) and name not in fields_of(cls))
    if cached := [held[name] for name in names if issubclass(type(held[name]), int)]:
        with suppress(TypeError):
            return hash(value) in cached and _hashes_an_address(value)
    return False


def _hashes_an_address(value: Any) -> bool:
    """Text has the same hash on every node. A class does not, and nor has None before 3.12."""
    found, seen = [value], {id(value)}
    for each in found:
        cls: Any = type(each)
        if cls.__hash__ is object.__hash__:
            return True
        items = each if issubclass(cls, tuple | frozenset) else ()
        for part in (*items, *attributes(each).values()) if cls.__hash__ else ():
            if id(part) not in seen and not isinstance(part, Enum):
                seen.add(id(part))
                found.append(part)
    return False
