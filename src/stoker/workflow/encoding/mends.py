"""What a snapshot's encodings lose, and how to put it back.

An object stays in memory between calls, and is restored only after a fault. So any difference
between the two would let the fault change an answer: two names for one list, a `defaultdict` that
is annotated as a `dict`, a time zone, or the `0` in a `float` field.
"""

from __future__ import annotations

from collections import Counter, defaultdict, deque
from datetime import datetime, time
from functools import cache, cached_property
from typing import Any
from zoneinfo import ZoneInfo

import msgspec
from msgspec import UNSET, Struct

from stoker.workflow.encoding.models import is_model
from stoker.workflow.encoding.ordered import ORDERED, OrderedFrozenSet, OrderedSet
from stoker.workflow.encoding.plain import (
    CONTAINERS,
    SCALARS,
    Met,
    attributes,
    container_name,
    pack,
    unpack,
)
from stoker.workflow.encoding.values import assign, sort_set

_SCALARS = SCALARS | {int}


class Mend(Struct, omit_defaults=True):
    """Turns one restored value into the one that was saved. The fields apply in this order."""

    plain: Any = UNSET
    """Packed data to take its place."""
    order: list[int] | None = None
    """For a set: the place of each item among the sorted ones."""
    container: str = ""
    zone: tuple[str, int] | None = None
    """A time zone's key, and the fold."""
    shared: int = 0
    """Values with the same number are one object."""
    parts: list[tuple[int | str, Mend]] = []
    """By position, or by the attribute's name."""


_NOTHING = Mend()


class Finder:
    """Compares an object's attributes with what its snapshot would restore."""

    def __init__(self, met: list[int]) -> None:
        """`met` has the ids of some mutable values, as often as they occur."""
        twice = (key for key, count in Counter(met).items() if count > 1)
        self._numbers = {key: number for number, key in enumerate(twice, 1)}
        """By id, for each object that is known to be shared."""
        self._seen: set[int] = set()
        self.exact = True
        """False if some value will come back equal, but of another type than its own."""

    def find(self, live: dict[str, Any], restored: dict[str, Any]) -> dict[str, Mend]:
        """By attribute. Raises `TypeError`, with the attribute's name and what cannot be mended."""
        mends, known = {}, len(self._numbers)
        self._seen.clear()
        for name, value in live.items():
            try:
                if mend := self._find(value, restored[name]):
                    mends[name] = mend
            except TypeError as error:
                raise TypeError(name, error) from None
        # An object must be known to be shared when it is first met.
        return mends if len(self._numbers) == known else self.find(live, restored)

    def _find(self, live: Any, back: Any) -> Mend | None:
        kind: Any = type(live)
        if kind in _SCALARS:
            return None if kind is type(back) and live == back else Mend(pack(live, Met()))
        mend, is_record = Mend(), is_a_record(kind)
        if is_record or isinstance(live, list | dict | set | deque | bytearray):
            if id(live) in self._seen:
                return Mend(shared=self._numbers.setdefault(id(live), len(self._numbers) + 1))
            self._seen.add(id(live))
            mend.shared = self._numbers.get(id(live), 0)
        try:
            if not _alike(live, back, is_record):
                mend.plain = pack(live, Met())
                back = unpack(mend.plain)
            elif kind in ORDERED:
                mend.order = _order(live, back)
                if mend.order is not None or ORDERED[kind] is not type(back):
                    mend.container = container_name(live)
            elif kind is not type(back):
                mend.container = container_name(live)
        except TypeError:
            if live != back or isinstance(live, defaultdict):
                raise
            self.exact = False
            return mend if mend.shared else None
        if kind in ORDERED:
            self.exact &= kind is ORDERED[kind]
            if kind is OrderedSet:
                live.rehash()
        elif isinstance(live, dict):
            self.exact &= list(map(type, live)) == list(map(type, back))
        elif isinstance(live, datetime | time) and isinstance(live.tzinfo, ZoneInfo):
            mend.zone = (live.tzinfo.key, live.fold) if live.tzinfo.key else None
        for key, part, part_back in _parts(live, back, is_record):
            if type(part) is type(part_back) in _SCALARS and part == part_back:
                continue
            if inner := self._find(part, part_back):
                mend.parts.append((key, inner))
        return None if mend == _NOTHING else mend


@cache
def is_a_record(kind: Any) -> bool:
    marks = "__dataclass_fields__", "__struct_fields__", "__attrs_attrs__"
    return any(hasattr(kind, mark) for mark in marks) or is_model(kind)


def _alike(live: Any, back: Any, is_record: bool) -> bool:
    """Whether they match, but for their parts and the kind of their container."""
    if isinstance(live, dict):
        return isinstance(back, dict) and list(live) == list(back)
    if isinstance(live, list | tuple):
        return isinstance(back, list | tuple) and len(live) == len(back)
    if isinstance(live, deque):
        return isinstance(back, deque)  # Only `pack` saves one.
    if isinstance(live, set | frozenset):
        return isinstance(back, set | frozenset) and live == back and _kinds(live) == _kinds(back)
    if type(live) is not type(back):
        return False
    if isinstance(live, datetime | time):
        return bool(live.replace(tzinfo=None) == back.replace(tzinfo=None))
    kind: Any = type(live)
    if kind.__eq__ is object.__eq__:  # Such as an iterator: a new one may have lost anything.
        return is_record or live is back
    return is_record or repr(live) == repr(back) or live == back


def _kinds(items: Any) -> Counter[type]:
    return Counter(ORDERED.get(type(item), type(item)) for item in items)


def _order(live: Any, back: Any) -> list[int] | None:
    """Where each item of the set `live` stands in `back` once that is sorted. None: as it is."""
    if type(back) in (OrderedSet, OrderedFrozenSet) and list(live) == list(back):
        return None
    places = {item: place for place, item in enumerate(sort_set(back))}
    return [places[item] for item in live]


def _parts(live: Any, back: Any, is_record: bool) -> Any:
    """Each part's key, with its value on each side."""
    if is_record:
        theirs = attributes(back)
        return [
            (name, part, theirs.get(name, UNSET))
            for name, part in attributes(live).items()
            if name in theirs or not _is_derived(type(live), name)
        ]
    if isinstance(live, dict):
        live, back = live.values(), back.values()
    elif not isinstance(live, list | tuple | deque):
        return ()
    return zip(range(len(live)), live, back, strict=True)


def _is_derived(kind: type, name: str) -> bool:
    return name == "__orig_class__" or isinstance(getattr(kind, name, None), cached_property)


def apply(restored: dict[str, Any], stored: Any) -> None:
    """`stored` is what `Finder.find` gave, after a trip through MessagePack."""
    shared: dict[int, Any] = {}
    for name, mend in msgspec.convert(stored, dict[str, Mend]).items():
        if name in restored:
            restored[name] = _apply(restored[name], mend, shared)


def _apply(value: Any, mend: Mend, shared: dict[int, Any]) -> Any:
    if mend.shared in shared:
        return shared[mend.shared]
    if mend.plain is not UNSET:
        value = unpack(mend.plain)
    if mend.order is not None:
        value = list(map(sort_set(value).__getitem__, mend.order))
    if mend.container:
        value = CONTAINERS[mend.container](value)
    if mend.zone:
        value = value.replace(tzinfo=ZoneInfo(mend.zone[0]), fold=mend.zone[1])
    if mend.shared:
        shared[mend.shared] = value
    if not mend.parts:
        return value
    parts = list(value) if isinstance(value, tuple) else value
    keys: Any = list(value) if isinstance(value, dict) else None
    for key, inner in mend.parts:
        if isinstance(key, str):
            assign(value, key, _apply(getattr(value, key, None), inner, shared))
        else:
            place = keys[key] if keys else key
            parts[place] = _apply(parts[place], inner, shared)
    return tuple.__new__(type(value), parts) if isinstance(value, tuple) else value
