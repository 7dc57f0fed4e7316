"""Finds what works in a rehearsal only because agents, tools and objects share its process."""

import inspect
import sys
from collections.abc import Callable, Collection, Iterable, Iterator
from contextlib import contextmanager, suppress
from socket import socket
from typing import Any

from stoker.workflow.calls import Parked
from stoker.workflow.objects.imported import Imported, are_same, names_in, parts_of


class ToolsGlobals:
    """The globals that tools and methods name, directly or by their modules' other functions."""

    def __init__(self, functions: Iterable[Callable[..., Any]], allowed: Collection[str]) -> None:
        self._found: dict[str, tuple[dict[str, Any], str]] = {}
        waiting = [each for each in map(inspect.unwrap, functions) if inspect.isfunction(each)]
        for function in waiting:
            space = function.__globals__
            for name in space.keys() & names_in(function.__code__):
                title, value = f"{space.get('__name__')}.{name}", space[name]
                if title not in self._found and title not in allowed:
                    self._found[title] = space, name
                    if inspect.isfunction(value) and value.__globals__ is space:
                        waiting.append(value)

    @contextmanager
    def unchanged_by(self, agent: str) -> Iterator[None]:
        before = self._read()
        yield
        for title, parts in self._read().items():
            if not are_same(before[title], parts):
                raise Parked(
                    f"the agent {agent} changed `{title}`, which a tool uses. On a cluster, tools "
                    "run in other processes and would not see that. Pass the value as an argument"
                )

    def _read(self) -> dict[str, list[Any]]:
        return {title: _contents(space, name) for title, (space, name) in self._found.items()}


def _contents(space: dict[str, Any], name: str) -> list[Any]:
    value = space.get(name)
    if type(value).__module__ == space.get("__name__") and hasattr(value, "__dict__"):
        return [value, *parts_of(vars(value))]
    return [value, *(parts_of(value) if issubclass(type(value), dict | list | set) else ())]


def refuse_open_connections(imported: Imported, allowed: Collection[str]) -> None:
    """A sandbox runs each call of a plain class in a fork, which cannot copy a connection."""
    for value, title in imported.opaque:
        if title not in allowed and _is_open(value):
            raise Parked(
                f"the app's import left `{title}` open, so a sandbox would refuse the calls of "
                "plain stateful classes. Open it inside each tool or method instead"
            )


def _is_open(value: Any) -> bool:
    if (sqlite := sys.modules.get("sqlite3")) and issubclass(type(value), sqlite.Connection):
        with suppress(sqlite.Error):
            (cursor := value.cursor()).row_factory = None
            return any(path for _, _, path in cursor.execute("pragma database_list"))
    return issubclass(type(value), socket) and value.fileno() >= 0
