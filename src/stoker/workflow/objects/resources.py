"""The few values that a `cached_property` may hold although they are not data.

Each call makes such a resource again. That loses nothing only if the last call left it as the
property made it, so it must be of a kind whose changes show. See journal/cached-properties.md.
"""

from __future__ import annotations

import asyncio
import io
import sys
import threading
from collections.abc import Collection
from contextlib import suppress
from contextvars import ContextVar
from functools import cached_property, partial
from typing import Any

from stoker.workflow.objects.graph.layouts import space_of
from stoker.workflow.objects.kinds import is_a_handle
from stoker.workflow.objects.surfaces import Surface, are_alike, surface_of
from stoker.workflow.rules import EXACT_RULES, current_rules

_LOCKS = (type(threading.Lock()), type(threading.RLock()), threading.Semaphore)
_ASYNC_LOCKS = (asyncio.Lock, asyncio.Semaphore)
_JAR_DEPTH_MAX = 4
"""An SDK has a client, which has cookies, which have a jar."""
_OF_A_CONNECTION = ("database_list", "temp.schema_version", "function_list", "foreign_keys")
_CHANGE_ANSWERS = (
    "collation_list", "query_only", "recursive_triggers", "ignore_check_constraints",
    "reverse_unordered_selects", "read_uncommitted", "legacy_alter_table", "trusted_schema",
    "max_page_count", "secure_delete",
)  # fmt: skip
"""A connection's other settings that change what its statements do, and not only their speed."""
_CURRENT: ContextVar[Resources | None] = ContextVar("stoker.resources", default=None)


class Resources:
    """The resources that one call has made."""

    def __init__(self) -> None:
        self._made: dict[int, tuple[Surface, list[Any]]] = {}

    def collect(self, package: str, named: Collection[str]) -> None:
        """Note resources for the rest of this task. `named` has the names that the app uses."""
        self._package, self._named = package, named
        _CURRENT.set(self)

    def note(self, value: Any) -> None:
        if is_a_handle(type(value), self._package) and (inside := _inside(value)):
            outside = surface_of(value, self._named) or list

            def read() -> list[Any]:
                return [value, outside(), inside()]

            self._made.setdefault(id(value), (read, read()))

    def __contains__(self, value: Any) -> bool:
        return id(value) in self._made

    def is_as_made(self, value: Any) -> bool:
        read, first = self._made[id(value)]
        return are_alike(first, read())

    def clear(self) -> None:
        self._made.clear()


def watch(member: cached_property[Any]) -> None:
    """From now on, the call that is running learns what this property makes."""
    if getattr(member.func, "func", None) is not _make:
        member.func = partial(_make, member.func)


def _make(function: Any, owner: Any) -> Any:
    value = function(owner)
    if resources := _CURRENT.get():
        resources.note(value)
    return value


def _inside(value: Any) -> Surface | None:
    """Reads the state that its attributes do not show. None if nothing can."""
    cls, sqlite = type(value), sys.modules.get("sqlite3")
    if issubclass(cls, _LOCKS + _ASYNC_LOCKS):
        return lambda: [repr(value)]
    if issubclass(cls, io.TextIOWrapper | io.BufferedWriter | io.BufferedReader | io.FileIO):
        if (mode := getattr(value, "mode", "")).strip("bt") == "r":
            return lambda: [value.closed or _position(value)]
        return list if "a" in mode else None  # Opening any other again may empty it.
    if sqlite and issubclass(cls, sqlite.Connection):
        return partial(_of_a_connection, value)
    if cookie_jars(value):
        return partial(cookies_in, cookie_jars(getattr(value, "cookies", None)))
    return None


def _position(file: Any) -> int | None:
    with suppress(OSError):  # As while its lines are being iterated.
        return int(file.tell())
    return None


def _of_a_connection(connection: Any) -> list[Any]:
    with suppress(sys.modules["sqlite3"].Error):
        (cursor := connection.cursor()).row_factory = None
        cursor.execute("pragma temp.schema_version")  # The first use adds it to the list.
        found = [cursor.execute(f"pragma {name}").fetchall() for name in _OF_A_CONNECTION]
        if current_rules() >= EXACT_RULES:
            found += (cursor.execute(f"pragma {name}").fetchall() for name in _CHANGE_ANSWERS)
        if found[0][0][2] and not connection.in_transaction:
            return found  # It is a file, which has all that was done.
        schema = cursor.execute("pragma schema_version").fetchall()
        return [*found, schema, connection.total_changes]
    return [object()]  # It is closed, or another thread's, so it counts as changed.


def cookie_jars(client: Any) -> list[Any]:
    """httpx, requests and the SDKs on top of them all keep cookies in Python's `CookieJar`."""
    module = sys.modules.get("http.cookiejar")
    found, level = {id(client): client}, [client]
    for _ in range(_JAR_DEPTH_MAX if module else 0):
        spaces = (space_of(each) for each in level if not issubclass(type(each), type | type(sys)))
        parts = (part for space in spaces if type(space) is dict for part in list(space.values()))
        level = [found.setdefault(id(part), part) for part in parts if id(part) not in found]
    return [each for each in found.values() if module and issubclass(type(each), module.CookieJar)]


def cookies_in(jars: list[Any]) -> list[Any]:
    return [(each.domain, each.path, each.name, each.value) for jar in jars for each in jar]
