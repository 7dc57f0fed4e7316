"""Finds what a snapshot holds by name, also after a deploy has moved it."""

from __future__ import annotations

import sys
from importlib import import_module
from typing import Any

from stoker.workflow.objects.graph.layouts import ABSENT, layout_of
from stoker.workflow.objects.graph.stored import HOME, Graph
from stoker.workflow.objects.imported import Imported
from stoker.workflow.objects.kinds import can_be_copied, is_a_value


def look_up(holder: Any, qualified_name: str) -> Any:
    for name in filter(None, qualified_name.split(".")):
        holder = getattr(holder, name, ABSENT)
    return holder


def goes_by_name(value: Any, imported: Imported) -> bool:
    """Whether it is a client or a marker that a module or a class holds, and not data."""
    if id(value) not in imported.names:
        return False
    cls, layout = type(value), layout_of(type(value))
    is_data = is_a_value(cls) or bool(layout and layout.flat)
    return not (is_data and can_be_copied(cls, imported.package))


class Finder:
    def __init__(self, imported: Imported, graph: Graph) -> None:
        self._imported, self._graph = imported, graph

    def named(self, key: str, qualified_name: str) -> Any:
        """`ABSENT` if a deploy has removed it."""
        imported, graph = self._imported, self._graph
        module = imported.home if key == HOME else key
        if graph.home != imported.home and key != HOME:
            # The app is kept as an earlier version, and a module's old name is now the newer one's.
            package, dot, rest = key.partition(".")
            if package == graph.home.partition(".")[0]:
                module = imported.package + dot + rest
            if key in (*graph.reached, *graph.routes) and module not in imported.modules:
                return self._elsewhere(qualified_name)
        if (found := look_up(_module(module), qualified_name)) is not ABSENT:
            return found
        return moved if isinstance(moved := self._elsewhere(qualified_name), type) else ABSENT

    def _elsewhere(self, qualified_name: str) -> Any:
        """The only value of that name in any module of the app."""
        found = (look_up(module, qualified_name) for module in self._imported.modules.values())
        alike = {id(each): each for each in found if each is not ABSENT}
        return alike.popitem()[1] if len(alike) == 1 else ABSENT


def _module(name: str) -> Any:
    try:
        return sys.modules.get(name) or import_module(name)
    except ModuleNotFoundError:
        return ABSENT
