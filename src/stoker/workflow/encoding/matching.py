"""Which item of a list was which, once a validator may have moved, dropped or changed them."""

from __future__ import annotations

import typing
from collections import Counter
from collections.abc import Sequence, Set
from typing import Any

import msgspec

from stoker.errors import StokerError
from stoker.workflow.encoding import records
from stoker.workflow.encoding.writing import JsonWriter, parse

_SHAPES_MAX = 32
_NEVER_NOTED = (str, int, float, bool, Ellipsis)
_Parts = dict[Any, bytes]
"""An item's JSON by key or position. One that has no parts is its own, under None."""


def as_json(item: Any) -> Any:
    try:
        return parse(JsonWriter().write(item, "it"))
    except StokerError:  # A validator may make anything.
        return None


def may_move_items(kind: Any) -> bool:
    """Whether reading it gives any code a list whose items may have notes. A validator that sees
    one item at a time can change that item, but cannot move it."""
    within = records.all_types_within
    given = (part for each in within(kind) if _has_code(each) for part in within(each))
    return any(map(_may_be_noted_list, given))


def _has_code(kind: Any) -> bool:
    is_custom = hasattr(kind, "__get_pydantic_core_schema__") and not records.is_pydantic(kind)
    return is_custom or hasattr(kind, "__metadata__") or records.may_rearrange(kind, itself=True)


def _may_be_noted_list(kind: Any) -> bool:
    origin, args = records.class_of(kind), typing.get_args(kind)
    if origin in (Any, object) or isinstance(origin, typing.TypeVar | typing.ForwardRef | str):
        return True
    is_list = isinstance(origin, type) and issubclass(origin, Sequence | Set)
    return is_list and not all(each in _NEVER_NOTED for each in args or [origin])


def origins(sent: list[Any], read: list[Any]) -> list[int | None]:
    """The position at which each item was sent, or None if it is new or that cannot be told.
    Both lists are JSON."""
    ours, theirs = [*map(_parts, sent)], [*map(_parts, read)]
    if len(ours) == len(theirs) and all(map(_holds, theirs, ours)):
        return list(range(len(read)))
    found = _by_contents(ours, theirs)
    return _by_unique_parts(ours, theirs, found) if None in found else found


def _parts(item: Any) -> _Parts:
    parts = item if type(item) is dict else dict(enumerate(item)) if type(item) is list else None
    pairs = [(None, item)] if parts is None else parts.items()
    return {key: msgspec.json.encode(part, order="sorted") for key, part in pairs}


def _holds(item: _Parts, other: _Parts) -> bool:
    return other.items() <= item.items()


def _by_contents(sent: list[_Parts], read: list[_Parts]) -> list[int | None]:
    """An item that was only given its defaults still holds all that it was sent with."""
    waiting: dict[frozenset[Any], list[int]] = {}
    for position in reversed(range(len(sent))):
        waiting.setdefault(frozenset(sent[position].items()), []).append(position)
    shapes = [shape for shape, _ in Counter(map(frozenset, sent)).most_common(_SHAPES_MAX)]
    shapes.sort(key=len, reverse=True)

    def take(item: _Parts) -> int | None:
        for shape in (item, *shapes):
            if same := waiting.get(frozenset((key, item.get(key)) for key in shape)):
                return same.pop()
        return None

    return [*map(take, read)]


def _by_unique_parts(
    sent: list[_Parts], read: list[_Parts], whole: list[int | None]
) -> list[int | None]:
    """Changed items are known by the parts that just one item has on each side. A default that an
    item was given may be such a part of another, so what it holds `whole` comes first."""
    had = Counter(part for item in sent for part in item.items())
    has = Counter(part for item in read for part in item.items())
    owners = {p: at for at, item in enumerate(sent) for p in item.items() if had[p] == has[p] == 1}
    kin = [{owners[part] for part in item.items() if part in owners} for item in read]
    kin = [{at} if at in some else some for at, some in zip(whole, kin, strict=True)]

    def has_stayed(at: int) -> bool:
        """With no kin, it must not have a part of another item's in place of its own."""
        own = sent[at] if at < len(sent) else {}
        swapped = (own.get(key, text) != text and had[key, text] for key, text in read[at].items())
        return kin[at] == {at} or not (kin[at] or any(swapped))

    if len(read) >= len(sent) and all(map(has_stayed, range(len(read)))):
        return [at if at < len(sent) else None for at in range(len(read))]
    found = [
        min(some) if len(some) == 1 else None if some else at
        for some, at in zip(kin, whole, strict=True)
    ]
    claims = Counter(found)
    return [at if claims[at] == 1 else None for at in found]
