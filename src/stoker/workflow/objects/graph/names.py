"""Finds what a snapshot holds by name, also after a deploy has moved it."""

from __future__ import annotations

import sys
from functools import cached_property
from importlib import import_module
from types import ModuleType
from typing import Any

from stoker.workflow.objects.graph.layouts import ABSENT, layout_of
from stoker.workflow.objects.graph.stored import HOME, Graph
from stoker.workflow.objects.imported import Imported
from stoker.workflow.objects.kinds import can_be_copied, is_a_value, library_of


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


def has_a_namesake(cls: type, imported: Imported) -> bool:
    """Whether the app has another class of its name, to which it could seem to have moved."""
    first, _, rest = cls.__qualname__.partition(".")
    tops = (vars(module).get(first) for module in imported.modules.values())
    return any(issubclass(type(it), type) and look_up(it, rest) is not cls for it in tops)


class Finder:
    def __init__(self, imported: Imported, graph: Graph) -> None:
        self._imported, self._graph = imported, graph

    def named(self, key: str, qualified_name: str, may_have_moved: bool = True) -> Any:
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
        if (found := look_up(_module(module), qualified_name)) is not ABSENT or not may_have_moved:
            return found
        return moved if isinstance(moved := self._elsewhere(qualified_name), type) else ABSENT

    def _elsewhere(self, qualified_name: str) -> Any:
        """The only value of that name in any module of this version of the app."""
        found = (look_up(module, qualified_name) for module in self._own_modules)
        alike = {id(each): each for each in found if each is not ABSENT}
        return alike.popitem()[1] if len(alike) == 1 else ABSENT

    @cached_property
    def _own_modules(self) -> list[ModuleType]:
        """Without those that are reached only through the module of an earlier version's app."""
        imported = self._imported
        apps = {module: _apps_in(module) for module in imported.modules.values()}
        newer = set().union(*apps.values())
        earlier = {it for app in newer for it in app.versions().values() if it is not app}
        avoided = [module for module, held in apps.items() if held and held <= earlier]
        if avoided and sys.modules[imported.home] not in avoided:
            imported = Imported(imported.home, avoided)
        return list(imported.modules.values())


def _apps_in(module: ModuleType) -> set[Any]:
    """They are known by name, since the module of `App` imports this one."""
    values = list(vars(module).values())
    return {it for it in values if (library_of(type(it)), type(it).__name__) == ("stoker", "App")}


def _module(name: str) -> Any:
    try:
        return sys.modules.get(name) or import_module(name)
    except ModuleNotFoundError:
        return ABSENT
