"""Which item of a list was which, once a validator may have moved, dropped or changed them."""

from __future__ import annotations

from collections import Counter
from typing import Any

import msgspec

from stoker.errors import StokerError
from stoker.workflow.encoding.writing import Writer, parse

_SHAPES_MAX = 32
_Parts = dict[Any, bytes]
"""An item's JSON by key or position. One that has no parts is its own, under None."""


def as_json(item: Any) -> Any:
    try:
        return parse(Writer().write(item, "it"))
    except StokerError:  # A validator may make anything.
        return None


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
