"""How to read what a call could change in a value whose insides are not the app's."""

from __future__ import annotations

import gc
import io
import operator
import random
import sys
from collections import deque
from collections.abc import Callable, Collection, Mapping
from contextlib import suppress
from functools import partial
from types import ModuleType
from typing import Any

from stoker.workflow.objects.graph.layouts import ABSENT, layout_of, space_of
from stoker.workflow.objects.kinds import library_of

Surface = Callable[[], list[Any]]

_NO_STATE = ("stoker", "typing", "typing_extensions", "types", "os", "unittest")
"""The environment is a setting, and a mock is the test's."""
_THE_LIBRARYS = ("cookies", "parent")
"""Public attributes that clients and loggers change by themselves."""


def surface_of(value: Any, named: Collection[str]) -> Surface | None:
    """`named` has the names that the app's code uses."""
    cls, sqlite = type(value), sys.modules.get("sqlite3")
    if issubclass(cls, ModuleType | type):
        space = vars(value)
        names = [name for name in space if name in named and name[0] != "_"]
        return (lambda: list(map(space.get, names))) if names else None
    if library_of(cls) in _NO_STATE or value is vars(random)["_inst"]:
        return None
    if (layout := layout_of(cls)) and layout.flat:
        return (lambda: [list(layout.items(value))]) if layout.fill else None
    if issubclass(cls, io.StringIO | io.BytesIO):
        return lambda: [value.closed or (value.getvalue(), value.tell())]
    if hasattr(cls, "__next__") and library_of(cls) in ("builtins", "itertools"):
        return lambda: [repr(value), operator.length_hint(value), *gc.get_referents(value)]
    if sqlite and issubclass(cls, sqlite.Connection):
        names = ["row_factory", "text_factory", "isolation_level", "in_transaction"]
        with suppress(sqlite.Error):  # A file is the outside world, but memory is not.
            (cursor := value.cursor()).row_factory = None
            if not cursor.execute("pragma database_list").fetchall()[0][2]:
                names.append("total_changes")
    else:
        names = _attributes(value, named)
    return partial(_read, value, names) if names else None


def _attributes(value: Any, named: Collection[str]) -> list[str]:
    """Those that can be set, as of now. A client may add others on its first use."""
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
