"""Swaps built-in sets for ordered ones, and touches nothing else that holds them."""

from __future__ import annotations

from collections.abc import Iterable
from typing import Any

from stoker.workflow.encoding.ordered import ORDERED
from stoker.workflow.objects.graph import layouts
from stoker.workflow.objects.places import Data, Place


def keep_order(sets: list[Any], holders: Iterable[Place]) -> None:
    """A tuple that holds one is made again."""
    held_by: dict[int, list[Place]] = {}
    for holder in holders:
        for part in (*holder.read().values(), *holder.read_items()):
            if type(part) not in layouts.SCALARS:
                held_by.setdefault(id(part), []).append(holder)
    going = {id(each): each for each in sets}
    staying: dict[int, Place] = {}
    waiting = list(sets)
    for value in waiting:
        for holder in held_by.get(id(value), ()):
            staying[id(holder)] = holder
            if id(holder.value) not in going and any(value is i for i in _fixed(holder.value)):
                going[id(holder.value)] = holder.value
                waiting.append(holder.value)
    new: dict[int, Any] = {}
    while waiting:
        value = waiting[-1]
        parts = list(value) if type(value) in ORDERED else _fixed(value)
        if first := [part for part in parts if id(part) in going and id(part) not in new]:
            waiting += first
        elif id(waiting.pop()) not in new:
            new[id(value)] = _again(value, [new.get(id(part), part) for part in parts], new)
    for holder in staying.values():
        for key, part in holder.read().items():
            if id(part) in new:
                holder.write(key, new[id(part)])
        items, layout = holder.read_items(), holder.layout
        holds_one = id(holder.value) not in new and not new.keys().isdisjoint(map(id, items))
        if layout and layout.fill and holds_one:
            layout.fill(holder.value, [new.get(id(item), item) for item in items])


def holder_for(value: Any) -> Place | None:
    layout = layouts.layout_of(type(value))
    return Data(value, layout) if layout and not isinstance(value, type) else None


def _fixed(value: Any) -> list[Any]:
    """The items of an immutable container."""
    layout = layouts.layout_of(type(value))
    return list(layout.items(value)) if layout and layout.build and not layout.flat else []


def _again(value: Any, parts: list[Any], new: dict[int, Any]) -> Any:
    cls = type(value)
    if cls in ORDERED:
        return ORDERED[cls](parts)
    layout = layouts.layout_of(cls)
    assert layout and layout.build
    made = layout.build(cls, parts)
    for name, part in ({} if layout.whole else layouts.attributes(value)).items():
        layouts.set_attribute(made, name, new.get(id(part), part))
    return made
