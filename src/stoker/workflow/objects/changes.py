"""Tells whether a value has changed inside."""

from __future__ import annotations

import gc
import marshal
import sys
from array import array
from contextlib import suppress
from datetime import date, datetime
from decimal import Decimal
from enum import Enum
from inspect import getattr_static, isroutine
from itertools import chain, compress, repeat
from math import inf
from operator import is_
from types import GeneratorType
from typing import Any
from uuid import UUID

import msgspec
from xxhash import xxh3_128, xxh3_128_digest

from stoker.workflow.objects.graph.layouts import attributes
from stoker.workflow.objects.graph.records import is_a_record
from stoker.workflow.objects.kinds import (
    EVENTS,
    NAMESPACES,
    QUEUES,
    Kind,
    is_the_apps,
    kind_of,
)

_IMMUTABLE = frozenset({str, bytes, int, float, bool, complex, type(None)})
_CONTAINERS = frozenset({dict, list, tuple, set, frozenset})
_PRINTABLE = frozenset({date, datetime, Decimal, UUID})

Kinds = dict[int, tuple[Any, Kind]]
"""By id, with the object so that the id stays its own."""


def members(holder: Any) -> dict[str, Any]:
    return dict(vars(holder)) if isinstance(holder, NAMESPACES) else attributes(holder)


def _parts(value: Any, package: str) -> list[Any]:
    """What some data, or an object of the app, is made of."""
    kind = type(value)
    if kind is dict:
        return [*value, *value.values()]
    if kind in (list, tuple, set, frozenset):
        return list(value)
    if kind is GeneratorType:
        return [value.gi_frame.f_lasti, *value.gi_frame.f_locals.values()] if value.gi_frame else []
    if isinstance(value, QUEUES):
        return [value.qsize()]
    if isinstance(value, EVENTS):
        return [value.is_set()]
    if isinstance(value, NAMESPACES):
        return [members(value)]
    if kind.__module__ == "itertools":  # These cannot be copied.
        return [repr(value), *gc.get_referents(value)]
    try:
        if hasattr(kind, "hexdigest"):
            return [value.digest(*([] if value.digest_size else [16]))]
        if (view := _buffer(value)) is not None:
            return [view.format, view.shape, view.readonly or xxh3_128_digest(view.cast("B"))]
        reduced = value.__reduce_ex__(4)  # As `copy` takes an object apart.
        _, arguments, state, *items = (*reduced, None) if len(reduced) == 2 else reduced
        if type(state) is dict:
            state = {k: v for k, v in state.items() if not is_derived(kind, k, package)} or None
        return [arguments, state, *(list(each or ()) for each in items[:2])]
    except Exception:  # A type's own `__reduce__` may raise anything.
        return list(attributes(value).values())


def _buffer(value: Any) -> memoryview | None:
    """The memory of an array of numbers, which is hashed where it lies."""
    if type(value).__name__ in ("ndarray", "array", "bytearray"):
        with suppress(TypeError, ValueError):
            if (view := memoryview(value)).c_contiguous and view.nbytes and len(view.format) == 1:
                return None if view.format == "O" else view
    return None


def is_built_in(value: Any) -> bool:
    """MessagePack would write a record once for each path that leads to it."""
    try:
        return type(value) in _CONTAINERS and bool(marshal.dumps(value))
    except ValueError:
        return False


def _digest(value: Any, built_in: bool, package: str) -> bytes | None:
    """Many times quicker than a walk. `marshal` also writes no reference counts, so a forked worker
    goes on sharing the data's memory. See journal/state-outside-objects.md."""
    if built_in:
        with suppress(TypeError, ValueError, OverflowError, RecursionError, msgspec.EncodeError):
            msgspec.msgpack.encode(value)  # It stops at a cycle, where `marshal` might not return.
            return xxh3_128_digest(marshal.dumps(value, 2))
    return _digest_records(value, package)


def _digest_records(value: Any, package: str) -> bytes | None:
    """Takes all the parts of one depth and type at once. None if any is a library's object."""
    digest, level = xxh3_128(), [value]
    met: dict[int, Any] = {}
    while level:
        kinds, items, level = list(map(type, level)), level, []
        digest.update(array("Q", map(id, kinds)))
        for kind in dict.fromkeys(kinds):
            group = list(compress(items, map(is_, kinds, repeat(kind))))
            if kind in _IMMUTABLE or kind in _PRINTABLE:
                digest.update(marshal.dumps(group if kind in _IMMUTABLE else repr(group), 2))
                continue
            is_record = is_a_record(kind) and is_the_apps(kind.__module__, package)
            if is_record or issubclass(kind, Enum):
                digest.update(array("Q", map(id, group)))
            elif kind in _CONTAINERS:
                digest.update(array("Q", map(len, group)))
            else:
                return None
            fresh = {id(each): each for each in group if id(each) not in met}
            met |= fresh
            if is_record:
                level += map(attributes, fresh.values())
            elif kind in _CONTAINERS:
                level += chain.from_iterable(fresh.values())
                level += chain.from_iterable(
                    map(dict.values, fresh.values() if kind is dict else ())
                )
    return digest.digest()


def is_derived(cls: type, name: Any, package: str) -> bool:
    """A library's object may fill a cache of its own on first use, as a parser does."""
    if is_the_apps(cls.__module__, package) or not isinstance(name, str):
        return False
    if name.startswith("_") and ("cache" in name or "memo" in name):
        return True
    # As with `cached_property`, the entry hides the code that made it.
    maker = type(getattr_static(cls, name, None))
    return hasattr(maker, "__get__") and not hasattr(maker, "__set__")


class Fingerprint:
    """Stands for a value's contents at one moment. It is `large` above `bytes_max`."""

    __slots__ = (
        "_built_in", "_bytes_max", "_contents", "_dicts", "_digest", "_kinds", "_leaves",
        "_package", "_plain", "large", "things",
    )  # fmt: skip

    def __init__(self, value: Any, package: str, bytes_max: int, kinds: Kinds | None = None):
        """`kinds` are those of some of its parts, if they are known."""
        self._package, self._bytes_max, self._kinds = package, bytes_max, dict(kinds or ())
        self._leaves: list[Any] = []
        self.things: list[Any] = []
        """The resources and constants that it holds."""
        self._plain: list[Any] = []
        """All its containers, itself first, if they are all built-in ones."""
        self.large = not self._walk(value, bytes_max)
        self._built_in = self.large and is_built_in(value)
        self._digest = _digest(value, self._built_in, package) if self.large else None
        if self.large:
            self._leaves, self.things = [], []
            if self._digest is None:
                self._walk(value, inf)
        self._dicts = [each for each in self._plain if type(each) is dict]
        self._contents = self._list_contents()

    def _walk(self, value: Any, room: float) -> bool:
        leaves, waiting = self._leaves, [value]
        met: dict[int, Any] = {}
        while waiting:
            item = waiting.pop()
            kind = type(item)
            if kind in _IMMUTABLE:
                leaves.append(item)
            elif kind is not tuple and id(item) in met:
                leaves.append(None)
            elif isinstance(item, Enum) or (
                (kind not in _CONTAINERS or id(item) in self._kinds) and not self._is_data(item)
            ):
                self.things.append(item)
                leaves.append(_Identity(item))
            elif (room := room - sys.getsizeof(item, 0)) < 0:
                return False
            else:
                met[id(item)], parts = item, _parts(item, self._package)
                leaves += kind, len(parts)
                (leaves if _IMMUTABLE.issuperset(map(type, parts)) else waiting).extend(parts)
        if _CONTAINERS.issuperset(map(type, met.values())):
            self._plain = list(met.values())
        return True

    def _is_data(self, item: Any) -> bool:
        if (known := self._kinds.get(id(item))) is None:
            known = self._kinds[id(item)] = item, kind_of(item, self._package)
        return known[1] is Kind.DATA

    def _list_contents(self) -> tuple[list[int], list[Any]]:
        """Comparing these is many times quicker than another walk."""
        values = map(dict.values, self._dicts)
        return list(map(len, self._plain)), [*chain(*self._plain), *chain(*values)]

    def exceeds(self, size: int) -> bool:
        """Unlike for `large`, text and numbers count too."""
        return self.large or sum(map(sys.getsizeof, self._leaves)) > size

    def holds_a_resource(self) -> bool:
        known = filter(None, map(self._kinds.get, map(id, self.things)))
        return any(kind is Kind.RESOURCE for _, kind in known)

    def differs(self, value: Any) -> bool:
        if self._digest is not None:
            return _digest(value, self._built_in, self._package) != self._digest
        if self._plain and value is self._plain[0]:
            lengths, items = self._list_contents()
            if lengths == self._contents[0] and all(map(is_, items, self._contents[1])):
                return False
        now = Fingerprint(value, self._package, self._bytes_max, self._kinds)
        return now._digest is not None or now._leaves != self._leaves


class _Identity:
    __slots__ = ("thing",)

    def __init__(self, thing: Any) -> None:
        self.thing = thing

    def __eq__(self, other: object) -> bool:
        """A bound method is made anew each time that it is looked up."""
        if not isinstance(other, _Identity):
            return False
        return self.thing is other.thing or (isroutine(self.thing) and self.thing == other.thing)


def can_change(value: Any) -> bool:
    kind = type(value)
    if kind is tuple or kind is frozenset:
        return any(map(can_change, value))
    return kind not in _IMMUTABLE
