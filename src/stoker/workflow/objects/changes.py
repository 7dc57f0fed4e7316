"""Tells whether a value has changed inside, and what sort of value it is."""

from __future__ import annotations

import asyncio
import io
import pickle
import queue
import site
import sys
import sysconfig
from collections.abc import Iterator
from enum import Enum
from functools import cache
from random import Random
from types import GeneratorType
from typing import Any

from xxhash import xxh3_64

from stoker.workflow.encoding.mends import is_a_record

_INSTALLED = (sysconfig.get_path("stdlib"), *site.getsitepackages(), site.getusersitepackages())
_IMMUTABLE = frozenset({str, bytes, int, float, bool, complex, type(None)})
_STATEFUL = (Iterator, Random, queue.Queue, queue.SimpleQueue, asyncio.Queue)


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
    if callable(value):
        return is_a_record(kind)
    if kind in _IMMUTABLE or issubclass(kind, (Enum, *_STATEFUL)):
        return True
    return kind.__eq__ is not object.__eq__ or is_a_record(kind)


class _TooLarge(Exception):
    pass


class _Digest:
    def __init__(self, bytes_max: int) -> None:
        self.hash, self._room = xxh3_64(), bytes_max

    def write(self, data: Any) -> None:
        self._room -= memoryview(data).nbytes
        if self._room < 0:
            raise _TooLarge
        self.hash.update(data)


class _Walker(pickle.Pickler):
    """Pickle is a quick walk through any data. Nothing is ever unpickled."""

    def __init__(self, digest: _Digest, package: str) -> None:
        super().__init__(digest, 4)
        self.fast = True  # The memo would tell apart equal strings that are not one object.
        self.things: list[Any] = []
        self._package = package
        self._met: dict[int, Any] = {}

    def reducer_override(self, value: Any) -> Any:
        kind = type(value)
        if value is tuple:
            return NotImplemented
        if id(value) in self._met:
            return tuple, ()
        self._met[id(value)] = value
        if kind is GeneratorType:
            frame = value.gi_frame
            return tuple, (frame and (frame.f_lasti, dict(frame.f_locals)),)
        if isinstance(value, queue.Queue | queue.SimpleQueue | asyncio.Queue):
            return tuple, (value.qsize(),)
        if not callable(value) and is_the_apps(kind.__module__, self._package):
            return NotImplemented
        if is_data(value):
            return NotImplemented
        self.things.append(value)
        return tuple, (id(value),)


class Fingerprint:
    """Stands for a value's contents at one moment. Past `bytes_max`, only for its length."""

    __slots__ = ("_bytes_max", "digest", "large", "things")

    def __init__(self, value: Any, package: str, bytes_max: int) -> None:
        self._bytes_max = bytes_max
        digest = _Digest(bytes_max)
        walker = _Walker(digest, package)
        self.large = False
        self.digest: int | None = None
        try:
            walker.dump(value)
            self.digest = digest.hash.intdigest()
        except Exception as error:  # A type's own `__reduce__` may raise anything.
            self.large = isinstance(error, _TooLarge)
            if isinstance(value, list | dict | set):
                self.digest = len(value)
        self.things = walker.things
        """The functions, classes, clients and the like that it holds."""

    def differs(self, value: Any, package: str) -> bool:
        if self.large:
            return isinstance(value, list | dict | set) and len(value) != self.digest
        return Fingerprint(value, package, self._bytes_max).digest != self.digest


def can_change(value: Any) -> bool:
    kind = type(value)
    if kind is tuple or kind is frozenset:
        return any(map(can_change, value))
    return kind not in _IMMUTABLE and not issubclass(kind, Enum)
