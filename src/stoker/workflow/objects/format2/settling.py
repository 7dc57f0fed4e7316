"""Before rules 3, a value that only equals its annotated form took that form after each call, as
an enum in a `str` field became text. Live sessions count on it."""

from __future__ import annotations

from collections.abc import Mapping
from contextlib import suppress
from enum import Enum
from itertools import chain
from types import ModuleType
from typing import Any

from stoker.workflow.objects.format2.reader import annotated
from stoker.workflow.objects.graph import layouts
from stoker.workflow.objects.graph.layouts import SCALARS


def may_settle(value: Any) -> bool:
    cls = type(value)
    return cls not in SCALARS and cls is not tuple and issubclass(cls, str | int | float | tuple)


def settled(owner: Any, variables: Mapping[Any, Any]) -> dict[Any, Any]:
    """Settle the variables that `owner` annotates. Their parts are changed in place."""
    found = {}
    for name, value in variables.items():
        with suppress(Exception):  # A validator may raise anything. The value is saved as it is.
            codec = annotated(owner, name)
            parts = changeable_parts(value) if codec else ()
            if codec and not any(hasattr(type(part), "__del__") for part in parts):
                found[name] = _like(value, codec.decode(codec.encode(value, name), name))
    return found


def changeable_parts(value: Any) -> list[Any]:
    met, waiting, found = {id(value)}, [value], []
    for item in waiting:
        is_named = isinstance(item, type | Enum | ModuleType)
        layout = None if is_named else layouts.layout_of(type(item))
        if layout is None or (layout.flat and layout.build):
            continue
        if layout.fill:
            found.append(item)
        attributes = {} if layout.whole else layouts.attributes(item)
        for part in chain(layout.items(item), attributes.values()):
            if type(part) not in SCALARS and id(part) not in met:
                met.add(id(part))
                waiting.append(part)
    return found


def _like(live: Any, decoded: Any) -> Any:
    if type(decoded) is tuple and isinstance(live, tuple) and type(live) is not tuple:
        live = tuple(live)
    elif may_settle(live) and not isinstance(live, tuple):
        return decoded if type(decoded) in SCALARS and live == decoded else live
    layout, other = layouts.layout_of(type(live)), layouts.layout_of(type(decoded))
    if type(live) in SCALARS or not (layout and other) or layout.flat or layout.whole:
        return live
    theirs = layouts.attributes(decoded)
    for name, part in layouts.attributes(live).items():
        if name in theirs and (new := _like(part, theirs[name])) is not part:
            layouts.set_attribute(live, name, new)
    items, others = list(layout.items(live)), list(other.items(decoded))
    if isinstance(live, set | frozenset):
        others = list(map({each: each for each in others}.get, items))
    if start := layout.keys_from:  # A `defaultdict` has its factory before its keys.
        others = items[:start] + others[other.keys_from :]
    made = list(map(_like, items, others))
    if len(made) != len(items) or all(a is b for a, b in zip(made, items, strict=True)):
        return live
    if layout.fill:
        layout.fill(live, made)
    return layout.build(type(live), made) if layout.build else live
