"""Tells whether a value has changed inside, and what sort of value it is."""

from __future__ import annotations

import asyncio
import gc
import io
import queue
import re
import site
import sys
import sysconfig
from collections import deque
from collections.abc import Iterator
from enum import Enum
from functools import cache, partial, partialmethod
from inspect import isroutine
from itertools import chain
from operator import is_
from random import Random
from types import GeneratorType
from typing import Any

from stoker.workflow.encoding.mends import is_a_record
from stoker.workflow.encoding.plain import attributes

_INSTALLED = (sysconfig.get_path("stdlib"), *site.getsitepackages(), site.getusersitepackages())
_IMMUTABLE = frozenset({str, bytes, int, float, bool, complex, type(None)})
_CONTAINERS = frozenset({dict, list, tuple, set, frozenset})
_QUEUES = (queue.Queue, queue.SimpleQueue, asyncio.Queue)


@cache
def is_the_apps(module: str | None, package: str) -> bool:
    """False for Python's own modules and for libraries. `package` is the stateful class's."""
    top = (module or "builtins").partition(".")[0]
    if top == "stoker" or top in sys.stdlib_module_names:
        return False
    path = getattr(sys.modules.get(module or ""), "__file__", None) or ""
    return top == package or not path.startswith(_INSTALLED)


def is_data(value: Any) -> bool:
    """Otherwise it is a thing with an identity, such as a client, a lock or a function."""
    kind: Any = type(value)
    if issubclass(kind, io.IOBase):
        return kind in (io.StringIO, io.BytesIO)
    if kind in (partial, partialmethod, re.Pattern):
        return kind is not re.Pattern
    if callable(value):
        return is_a_record(kind)
    if kind in _IMMUTABLE or issubclass(kind, (Enum, Iterator, Random, *_QUEUES)):
        return True
    return kind.__eq__ is not object.__eq__ or is_a_record(kind)


def _parts(value: Any) -> list[Any]:
    """What some data, or an object of the app, is made of."""
    kind = type(value)
    if kind is dict:
        return [*value, *value.values()]
    if kind in (list, tuple, set, frozenset):
        return list(value)
    if kind is GeneratorType:
        return [value.gi_frame.f_lasti, *value.gi_frame.f_locals.values()] if value.gi_frame else []
    if isinstance(value, _QUEUES):
        return [value.qsize()]
    if kind.__module__ == "itertools":  # These cannot be copied.
        return [repr(value), *gc.get_referents(value)]
    try:
        reduced = value.__reduce_ex__(4)  # As `copy` takes an object apart.
        _, arguments, state, *items = (*reduced, None) if len(reduced) == 2 else reduced
        return [arguments, state, *(list(each or ()) for each in items[:2])]
    except Exception:  # A type's own `__reduce__` may raise anything.
        return list(attributes(value).values())


class Fingerprint:
    """Stands for a value's contents at one moment. If it is `large`, only for its length."""

    __slots__ = ("_bytes_max", "_contents", "_dicts", "_leaves", "_plain", "large", "things")

    def __init__(self, value: Any, package: str, bytes_max: int) -> None:
        self._bytes_max = bytes_max
        self._leaves: list[Any] = []
        self.things: list[Any] = []
        """The functions, classes, clients and the like that it holds."""
        self._plain: list[Any] = []
        """All its containers, itself first, if they are all built-in ones."""
        self.large = not self._walk(value, package)
        if self.large:
            self._leaves = _length(value)
        self._dicts = [each for each in self._plain if type(each) is dict]
        self._contents = self._list_contents()

    def _walk(self, value: Any, package: str) -> bool:
        leaves, waiting, room = self._leaves, [value], self._bytes_max
        met: dict[int, Any] = {}
        while waiting:
            item = waiting.pop()
            kind = type(item)
            if kind in _IMMUTABLE:
                leaves.append(item)
            elif kind is not tuple and id(item) in met:
                leaves.append(None)
            elif isinstance(item, Enum):
                leaves.append(item)
            elif not (kind in _CONTAINERS or _is_inspected(item, package)):
                self.things.append(item)
                leaves.append(_Identity(item))
            elif (room := room - sys.getsizeof(item, 0)) < 0:
                return False
            else:
                met[id(item)], parts = item, _parts(item)
                leaves += kind, len(parts)
                (leaves if _IMMUTABLE.issuperset(map(type, parts)) else waiting).extend(parts)
        if _CONTAINERS.issuperset(map(type, met.values())):
            self._plain = list(met.values())
        return True

    def _list_contents(self) -> tuple[list[int], list[Any]]:
        """Comparing these is many times quicker than another walk."""
        values = map(dict.values, self._dicts)
        return list(map(len, self._plain)), [*chain(*self._plain), *chain(*values)]

    def is_heavy(self) -> bool:
        """As `large`, but text and numbers count too."""
        return self.large or sum(map(sys.getsizeof, self._leaves)) > self._bytes_max

    def differs(self, value: Any, package: str) -> bool:
        if self.large:
            return _length(value) != self._leaves
        if self._plain and value is self._plain[0]:
            lengths, items = self._list_contents()
            if lengths == self._contents[0] and all(map(is_, items, self._contents[1])):
                return False
        return Fingerprint(value, package, self._bytes_max)._leaves != self._leaves


class _Identity:
    __slots__ = ("thing",)

    def __init__(self, thing: Any) -> None:
        self.thing = thing

    def __eq__(self, other: object) -> bool:
        """A bound method is made anew each time that it is looked up."""
        if not isinstance(other, _Identity):
            return False
        return self.thing is other.thing or (isroutine(self.thing) and self.thing == other.thing)


def _length(value: Any) -> list[Any]:
    return [len(value)] if isinstance(value, list | dict | set | deque) else []


def _is_inspected(value: Any, package: str) -> bool:
    of_the_app = not isinstance(value, type) and is_the_apps(type(value).__module__, package)
    return of_the_app or is_data(value)


def can_change(value: Any) -> bool:
    kind = type(value)
    if kind is tuple or kind is frozenset:
        return any(map(can_change, value))
    return kind not in _IMMUTABLE and not issubclass(kind, Enum)
