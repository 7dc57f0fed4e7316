"""Finds what a rehearsed call leaves in a library's object, which on a cluster ends with the call.

Nothing tells a login from a cache, or from a fake of a service, so the test has to say which it
is. See journal/rehearsals-share-a-process.md.
"""

from __future__ import annotations

import asyncio
import threading
from collections.abc import Collection, Iterator
from enum import Enum
from functools import cached_property
from types import FrameType, FunctionType, ModuleType
from typing import Any

from stoker.workflow.objects.graph.layouts import SCALARS, layout_of, space_of
from stoker.workflow.objects.imported import Imported, are_same, parts_of
from stoker.workflow.objects.kinds import library_of

_NOT_AN_OBJECTS_OWN = (
    ModuleType, type, Enum, FunctionType, FrameType, threading.Thread, asyncio.AbstractEventLoop,
)  # fmt: skip
_HOLD_NO_ANSWER = (
    "stoker", "typing", "unittest", "logging", "_io", "sqlite3", "httpcore", "urllib3",
    "concurrent",
)  # fmt: skip
"""Mocks, logs and files are the outside world, and a pool has only connections or threads."""


class PrivateState:
    """A record of all that libraries' objects in the app's globals hold, to compare with later."""

    def __init__(self, imported: Imported, may_remember: Collection[str]) -> None:
        self._seen = {*imported.made, *imported.jars}
        self._listed = [
            (title, value, parts)
            for root, title in imported.opaque
            if title not in may_remember
            for value, parts in self._walk(root)
        ]

    def _walk(self, root: Any) -> Iterator[tuple[Any, list[Any]]]:
        found = [root]
        for value in filter(_can_remember, found):
            yield value, (parts := _contents(value))
            new = {id(part): part for part in parts if id(part) not in self._seen}
            self._seen.update(new)
            found += new.values()

    def changed(self) -> list[str]:
        listed = self._listed
        return [title for title, value, first in listed if not are_same(first, _contents(value))]


def _can_remember(value: Any) -> bool:
    cls = type(value)
    if cls in SCALARS or issubclass(cls, _NOT_AN_OBJECTS_OWN):
        return False
    layout = layout_of(cls)
    return library_of(cls) not in _HOLD_NO_ANSWER and not (layout and layout.flat)


def _contents(value: Any) -> list[Any]:
    """A new process would work out a cached property again, and open an httpx client again."""
    space = space_of(value)
    parts = [part for part in parts_of(value) if space is None or part is not space]
    for name, part in list((space or {}).items()):
        is_cached = isinstance(getattr(type(value), str(name), None), cached_property)
        if not (is_cached or (name == "_state" and library_of(type(part)) == "httpx")):
            parts += name, part
    return parts


def complaint(cls: type, title: str) -> str:
    return (
        f"a call of {cls.__name__} changed the private state of `{title}`. On a cluster that ends "
        "with the call, but in a rehearsal it would last. If a later call needs it, keep it on "
        "`self`, or give the class `snapshot` and `restore` methods. If it is only a cache, or "
        f'stands for a service, pass `may_remember=["{title}"]` to the rehearsal'
    )
