"""How to read what a call could change in a value whose insides are not the app's."""

from __future__ import annotations

import ctypes
import gc
import io
import logging
import random
import sys
from collections import deque
from collections.abc import Callable, Collection, Mapping
from contextlib import suppress
from enum import Enum
from functools import partial
from types import ModuleType
from typing import Any

from xxhash import xxh3_64_intdigest

from stoker.workflow.objects.graph.layouts import ABSENT, SCALARS, layout_of, space_of
from stoker.workflow.objects.kinds import is_standard, library_of

Surface = Callable[[], list[Any]]

_NO_STATE = ("stoker", "typing", "typing_extensions", "types", "os", "unittest")
"""The environment is a setting, and a mock is the test's."""
_OF_A_LOG_FILE = ("stream", "rolloverAt", "dev", "ino")
_THE_LIBRARYS = ("cookies", "parent")
"""Public attributes that clients and loggers change by themselves."""


def surface_of(value: Any, named: Collection[str]) -> Surface | None:
    """`named` has the names that the app's code uses."""
    cls, sqlite = type(value), sys.modules.get("sqlite3")
    if issubclass(cls, ModuleType | type):
        return Variables(value, named)
    if issubclass(cls, Enum):
        return lambda: [each for each in vars(value).items() if each[0][-1:] != "_"]
    if library_of(cls) in _NO_STATE or value is vars(random)["_inst"]:
        return None
    if (layout := layout_of(cls)) and layout.flat:
        return (lambda: [list(layout.items(value))]) if layout.fill else None
    if issubclass(cls, io.StringIO | io.BytesIO):
        return lambda: [value.closed or (value.getvalue(), value.tell())]
    if _is_an_iterator(value):
        return partial(_position, value)
    if _is_an_array(value):
        return partial(_contents, value)
    if sqlite and issubclass(cls, sqlite.Connection):
        names = ["row_factory", "text_factory", "isolation_level", "in_transaction"]
        with suppress(sqlite.Error):  # A file is the outside world, but memory is not.
            (cursor := value.cursor()).row_factory = None
            if not cursor.execute("pragma database_list").fetchall()[0][2]:
                names.append("total_changes")
    else:
        names = _attributes(value, named)
    if issubclass(cls, logging.FileHandler):  # It opens and rotates its file by itself.
        names = [name for name in names if name not in _OF_A_LOG_FILE]
    return partial(_read, value, names) if names else None


class Variables:
    """Reads a library's module or class. One with `__getattr__` may add variables by itself."""

    def __init__(self, owner: Any, named: Collection[str]) -> None:
        space = vars(owner)
        self.space: dict[str, Any] = space if type(space) is dict else gc.get_referents(space)[0]
        self.names = [name for name in space if name in named and name[:1] != "_"]
        self._named, self._first = named, set(space)

    def __call__(self) -> list[Any]:
        space, first = self.space, self._first
        added = () if "__getattr__" in first or len(space) == len(first) else space.keys() - first
        return [*map(space.get, self.names), *filter(self._is_the_apps, added)]

    def _is_the_apps(self, name: str) -> bool:
        is_data = type(self.space[name]) in (*SCALARS, list, dict, set, tuple)
        return is_data and name in self._named and name[:1] != "_"


class Surfaces:
    """Surfaces with their first readings. Most are `Variables`, which are compared at once."""

    def __init__(self) -> None:
        self._variables: list[tuple[str, Surface, list[Any]]] = []
        self._others: list[tuple[str, Surface, list[Any]]] = []
        self._spaces: list[dict[str, Any]] = []
        self._owners: list[dict[str, Any]] = []
        self._names: list[str] = []
        self._unchanged: list[Any] = []

    def add(self, title: str, read: Surface) -> None:
        if not isinstance(read, Variables):
            return self._others.append((title, read, read()))
        self._variables.append((title, read, read()))
        self._spaces.append(read.space)
        self._owners += [read.space] * len(read.names)
        self._names += read.names

    def changed(self) -> list[str]:
        now = [*map(dict.get, self._owners, self._names), *map(len, self._spaces)]
        found = [] if are_alike(self._unchanged, now) else _changed(self._variables)
        if not found:
            self._unchanged = now
        return found + _changed(self._others) if self._others else found

    def accept(self) -> None:
        self._unchanged = []
        for _, read, first in (*self._variables, *self._others):
            first[:] = read()


def _changed(surfaces: list[tuple[str, Surface, list[Any]]]) -> list[str]:
    return [title for title, read, first in surfaces if not are_alike(first, read())]


def _is_an_iterator(value: Any) -> bool:
    """Whether it is one of Python's own iterators, and not a file or a cursor."""
    cls = type(value)
    if not (is_standard(cls) and (hasattr(cls, "__next__") or hasattr(cls, "__anext__"))):
        return False
    return library_of(cls) == "builtins" or not hasattr(cls, "close")


def _position(iterator: Any) -> list[Any]:
    """Read an iterator's memory, and that of its sources. Nothing else shows how far it is."""
    found, start = [iterator], object.__basicsize__
    state: list[Any] = []
    for each in found:
        parts = gc.get_referents(each)
        parts += gc.get_referents(*(part for part in parts if type(part) is tuple))
        state += ctypes.string_at(id(each) + start, type(each).__basicsize__ - start), *parts
        found += (part for part in parts if _is_an_iterator(part) and part not in found)
    return state


def _is_an_array(value: Any) -> bool:
    """Whether it is an array that can be written, and is no view of a file."""
    with suppress(TypeError, ValueError, BufferError), memoryview(value) as view:
        return not (view.readonly or hasattr(type(value), "flush"))
    return False


def _contents(array: Any) -> list[Any]:
    with memoryview(array) as view:
        return [view.shape, xxh3_64_intdigest(view if view.c_contiguous else view.tobytes())]


def _attributes(value: Any, named: Collection[str]) -> list[str]:
    """Name the attributes that can be set, as of now. A client may add others on its first use."""
    members = (each for base in type(value).__mro__ for each in vars(base).items())
    names = [name for name, member in members if type(member) is property and member.fset]
    return [
        name
        for name in map(str, (*names, *(space_of(value) or ())))
        if (name[:1] != "_" or name in named) and name not in _THE_LIBRARYS
        if are_alike(_read(value, [name]), _read(value, [name]))
    ]


def _read(value: Any, names: list[str]) -> list[Any]:
    found = []
    for name in names:
        try:
            part = getattr(value, name)
            if issubclass(type(part), Mapping):
                part = dict(part)
            found.append(part.copy() if type(part) in (list, deque, set) else part)
        except Exception:  # A property may raise anything.
            found.append(ABSENT)
    return found


def are_alike(first: list[Any], now: list[Any]) -> bool:
    try:
        return first == now
    except Exception:  # As for two arrays.
        return False
