"""Finds what a snapshot holds by name."""

from __future__ import annotations

import sys
from collections.abc import Collection
from functools import lru_cache
from importlib import import_module
from types import ModuleType
from typing import Any

from xxhash import xxh3_64_intdigest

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


@lru_cache(maxsize=64)
def modules_by_class(imported: Imported) -> dict[str, list[str]]:
    """For each name that a class of the app has, the modules that define one."""
    own, modules = _own_version(imported), dict[str, list[str]]()
    for each, _ in own.made.values():
        if issubclass(type(each), type) and own.is_the_apps(each.__module__):
            modules.setdefault(each.__qualname__, []).append(_key_of(each.__module__, imported))
    return modules


def namesakes_of(cls: type, imported: Imported) -> list[str]:
    """The modules that define another class of its name."""
    modules = modules_by_class(imported).get(cls.__qualname__, ())
    return sorted({*modules} - {_key_of(cls.__module__, imported)})


def _key_of(module: str, imported: Imported) -> str:
    return HOME if module == imported.home else module


@lru_cache(maxsize=64)
def digest_of_classes(imported: Imported) -> int:
    """A digest of the names of the app's classes, without their modules."""
    names = sorted(name for name, modules in modules_by_class(imported).items() for _ in modules)
    return xxh3_64_intdigest(" ".join(names).encode())


class Finder:
    def __init__(self, imported: Imported, graph: Graph) -> None:
        self._imported, self._graph = imported, graph

    def named(
        self,
        key: str,
        qualified_name: str,
        classes_then: int | None = None,
        namesakes: Collection[str] = (),
    ) -> Any:
        """What that module now has under that name, or `ABSENT`. No other module is searched, since
        two classes that have moved look just like two that have exchanged their names. Nor is a
        class taken for one that stood beside it then, in one of the modules `namesakes`."""
        imported, graph = self._imported, self._graph
        module = imported.home if key == HOME else key
        if graph.home != imported.home and key != HOME:
            # The app is kept as an earlier version, and a module's old name is now the newer one's.
            package, dot, rest = key.partition(".")
            if package == graph.home.partition(".")[0]:
                module = imported.package + dot + rest
            if key in (*graph.reached, *graph.routes) and module not in imported.modules:
                is_alike = classes_then in (None, digest_of_classes(imported))
                return self._elsewhere(qualified_name) if is_alike else ABSENT
        found = look_up(_module(module), qualified_name)
        if namesakes and isinstance(found, type) and found.__qualname__ == qualified_name:
            return ABSENT if _key_of(found.__module__, imported) in namesakes else found
        return found

    def _elsewhere(self, qualified_name: str) -> Any:
        """The only value of that name in any module of this version of the app."""
        modules = _own_version(self._imported).modules.values()
        found = (look_up(module, qualified_name) for module in modules)
        alike = {id(each): each for each in found if each is not ABSENT}
        return alike.popitem()[1] if len(alike) == 1 else ABSENT


@lru_cache(maxsize=64)
def _own_version(imported: Imported) -> Imported:
    """Without the modules that are reached only through that of an earlier version's app."""
    apps = {module: _apps_in(module) for module in imported.modules.values()}
    newer = set().union(*apps.values())
    earlier = {it for app in newer for it in app.versions().values() if it is not app}
    avoided = [module for module, held in apps.items() if held and held <= earlier]
    if avoided and sys.modules[imported.home] not in avoided:
        return Imported(imported.home, avoided)
    return imported


def _apps_in(module: ModuleType) -> set[Any]:
    """They are known by name, since the module of `App` imports this one."""
    values = list(vars(module).values())
    return {it for it in values if (library_of(type(it)), type(it).__name__) == ("stoker", "App")}


def _module(name: str) -> Any:
    try:
        return sys.modules.get(name) or import_module(name)
    except ModuleNotFoundError:
        return ABSENT
