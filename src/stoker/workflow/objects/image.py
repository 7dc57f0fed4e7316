"""All that the app's import has made, each thing under a path of names from a module.

The walk covers every variable of the app, whichever code may use it. It stops at libraries, and
follows only the attributes of theirs that the app's code names. See journal/one-graph.md.
"""

from __future__ import annotations

import gc
import inspect
import logging
import os
import random
import sys
import threading
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from contextvars import Context, ContextVar
from enum import Enum
from functools import cached_property, partial
from types import (
    BuiltinMethodType,
    CodeType,
    FrameType,
    FunctionType,
    MethodWrapperType,
    ModuleType,
)
from typing import Any

from xxhash import xxh3_64

from stoker.workflow.copies import digest_as_loaded
from stoker.workflow.objects import setups, stamps
from stoker.workflow.objects.databases import Database, is_a_connection, is_a_cursor
from stoker.workflow.objects.graph.layouts import SCALARS, layout_of, space_of
from stoker.workflow.objects.graph.stored import CLASS, HOME
from stoker.workflow.objects.kinds import (
    Kind,
    extends_a_handle,
    is_a_model,
    is_a_value,
    is_bookkeeping,
    is_the_apps,
    is_transparent,
    kind_of,
)
from stoker.workflow.objects.places import (
    Class,
    Data,
    Foreign,
    Function,
    Headers,
    Module,
    Place,
    Sealed,
)

MODULE_LINK = "<module>"
_HELD_MAX = 400
"""How far to look in a library's object for the app's functions and classes."""
_ROWS_MAX = 200_000
"""A longer table is compared by its digest, since a place for each row would exhaust the memory."""
_DECLARATIONS = (
    "__annotations__", "__dataclass_fields__", "__pydantic_fields__", "__private_attributes__",
    "__struct_defaults__", "__attrs_attrs__",
)  # fmt: skip
_IMMUTABLE = 1 << 8
"""The flag of a class whose attributes cannot be set."""
_NAMED, _BY_POSITION, _LINKED = range(3)


class Image:
    """With `everywhere` it covers the whole app. Without, only what the class holds."""

    def __init__(self, cls: type, everywhere: bool) -> None:
        self.cls, self.everywhere = cls, everywhere
        self.home = cls.__module__
        self.package = self.home.partition(".")[0]
        self.places: dict[int, Place] = {}
        self.watched: list[Place] = []
        """Those that can change."""
        self.functions: list[FunctionType] = []
        self.holders: dict[CodeType, set[str]] = {}
        """For the code of each, the variables of modules and classes that hold it, however deep."""
        self.names: set[str] = set()
        """All that the code of `functions` names."""
        self.changes = setups.Changes(set(), set(), set())
        self.routes: dict[str, tuple[Place, Any]] = {}
        """For each module of the app that the class's module reaches: the last step there."""
        loggers = logging.root, *logging.root.manager.loggerDict.values()
        self.log_handlers = [each for one in loggers for each in getattr(one, "handlers", ())]
        """Those that a new process has too."""
        self._foreign: list[Foreign] = []
        self._set_freely: set[str] = set()
        self._assigned_in: dict[str, set[str]] = {}
        """By what may be a module's name: the attributes that the functions which name it set."""
        self._read = 0
        # The steadiest path to a thing is found first.
        self._waiting: list[deque[tuple[Any, Place | None, Any]]] = [deque(), deque(), deque()]
        self._routing = True
        if everywhere and self.home in sys.modules:
            self._add(sys.modules[self.home], None, HOME)
            self._walk()
        self._add(cls, None, CLASS)
        self._walk()
        self._routing = False
        self.extend()
        self.source = self._digest_files()
        """Of the app's files as they were loaded, or 0 if it has none."""

    def is_the_apps(self, module: str | None) -> bool:
        return is_the_apps(module, self.package)

    def extend(self, accepted: Iterable[Place] = ()) -> None:
        """After an import, find what it has added, also to the places in `accepted`."""
        for place in accepted:
            self._enqueue(place)
        self._walk()
        self._read_code()
        while self.everywhere:
            size = len(self.places)
            self._read_code()
            for name, module in self._modules():
                if id(module) not in self.places:
                    self._add(module, None, name)
            self._walk()
            for place in self._foreign:
                self._follow_names(place)
            self._walk()
            if size == len(self.places):
                break

    def _read_code(self) -> None:
        fresh, self._read = self.functions[self._read :], len(self.functions)
        for function in fresh:
            self.names.update(names := setups.all_names(function.__code__))
            if not setups.SETS_ANY_NAME.isdisjoint(names):
                self._set_freely |= setups.set_by_any_name(function)
            if assigned := setups.changes([function]).assigned:
                modules = [m for m in map(function.__globals__.get, names) if type(m) is ModuleType]
                for name in (*names, *(module.__name__ for module in modules)):
                    self._assigned_in.setdefault(name.rpartition(".")[2], set()).update(assigned)
        for known, found in zip(self.changes, setups.changes(fresh), strict=True):
            known |= found

    @cached_property
    def _folder(self) -> str | None:
        """The one from which the class's module was imported."""
        space = vars(sys.modules[self.home]) if self.home in sys.modules else {}
        if not (path := space.get("__file__")):
            return None
        for _ in range(self.home.count(".") + 1 + ("__path__" in space)):
            path = os.path.dirname(path)
        return str(path) + os.sep

    def _is_beside(self, name: str, module: ModuleType) -> bool:
        if self._folder is None or name == "__main__" or not self.is_the_apps(name):
            return False
        return str(vars(module).get("__file__")).startswith(self._folder)

    def _modules(self) -> list[tuple[str, ModuleType]]:
        """Those of the app, and those that its functions may import."""
        return [
            (name, module)
            for name, module in list(sys.modules.items())
            if type(module) is ModuleType
            if name in self.names or self._is_beside(name, module)
        ]

    def take_in(self, name: str) -> None:
        if type(module := sys.modules.get(name)) is ModuleType and id(module) not in self.places:
            self._add(module, None, name)

    def _digest_files(self) -> int:
        modules = {name: each for name, each in self._modules() if self._is_beside(name, each)}
        modules |= {p.value.__name__: p.value for p in self.watched if type(p) is Module}
        paths = (vars(module).get("__file__") for module in modules.values())
        found = [digest_as_loaded(str(path)) if path else 0 for path in paths]
        return xxh3_64(str(sorted(found)).encode()).intdigest() if any(found) else 0

    # The walk

    def _walk(self) -> None:
        while waiting := next(filter(None, self._waiting), None):
            self._add(*waiting.popleft())

    def _add(self, value: Any, parent: Place | None, step: Any) -> None:
        if type(value) is FunctionType:
            self.holders.setdefault(value.__code__, set()).add(_variable_above(parent, step))
        if known := self.places.get(id(value)):
            is_a_name = type(parent) in (Module, Class) and len(known.aliases) < 3
            if parent and is_a_name and (known.parent, known.step) != (parent, step):
                known.aliases += ((parent, step),)
            return
        if (place := self._place_for(value, parent)) is None:
            return
        place.parent, place.step = parent, step
        if issubclass(type(value), ModuleType) and step != HOME:
            name = vars(value).get("__name__")
            if parent and self._routing and type(place) is Module:
                self.routes[name] = parent, step
            if sys.modules.get(name) is value:
                place.parent, place.step = None, name
        place.library |= bool(place.parent and place.parent.library and type(place) is not Function)
        self.places[id(value)] = place
        place.accept()
        if type(place) is Foreign:
            self._foreign.append(place)
        if type(place) is not Place:
            self.watched.append(place)
        self._enqueue(place)

    def _enqueue(self, place: Place) -> None:
        for step, value in place.children() if type(place) is not Foreign else ():
            if type(value) not in SCALARS:
                queue = _BY_POSITION if type(step) is int else _NAMED
                self._waiting[queue].append((value, place, step))
        links = place.links.items()
        self._waiting[_LINKED] += ((v, place, k) for k, v in links if type(v) not in SCALARS)

    def _place_for(self, value: Any, parent: Place | None) -> Place | None:
        """None for a value that is the same wherever it is made, such as a date."""
        cls = type(value)  # `isinstance` would wake a lazy proxy.
        if issubclass(cls, ModuleType):
            if not self.everywhere:
                return None
            own = self.is_the_apps(vars(value).get("__name__"))
            return Module(value) if own else Foreign(value)
        if issubclass(cls, type):
            return self._of_a_class(value)
        if cls is FunctionType and self.is_the_apps(value.__globals__.get("__name__")):
            return self._of_a_function(value)
        if self.everywhere and is_a_connection(cls):
            return Database(value)
        own, layout = self.is_the_apps(cls.__module__), layout_of(cls)
        if issubclass(cls, Enum):
            return Data(value, None) if own and self.everywhere else None
        if layout and layout.flat and layout.build and not own:
            return None
        if cls in (list, dict) and len(value) > _ROWS_MAX and self._has_rows(value):
            return Sealed(value, partial(stamps.of_data, self.package), own=False)
        if is_transparent(cls, self.package) and layout and not (layout.flat and layout.fill):
            return Data(value, layout)
        if issubclass(cls, threading.local):
            return Data(value, None)
        return self._of_an_object(value, own, parent)

    def _has_rows(self, table: Any) -> bool:
        return not SCALARS.issuperset(map(type, table.values() if type(table) is dict else table))

    def _of_a_class(self, cls: Any) -> Place | None:
        if not self.is_the_apps(cls.__module__):
            return Foreign(cls) if self.everywhere and not cls.__flags__ & _IMMUTABLE else None
        place = Class(cls, lambda value: is_bookkeeping(value, cls, self.package))
        place.links = {f"<base {base.__qualname__}>": base for base in cls.__bases__}
        if issubclass(cls, Enum):
            place.links |= {f"<member {name}>": each for name, each in cls.__members__.items()}
        for name in _DECLARATIONS:
            declared = vars(cls).get(name, {})
            for field, each in declared.items() if type(declared) is dict else [("", declared)]:
                place.links |= self._held_by(each, f"{name} {field} ")
        if self.everywhere and cls.__module__ in sys.modules:
            place.links[MODULE_LINK] = sys.modules[cls.__module__]
        return place

    def _of_a_function(self, function: FunctionType) -> Place:
        self.functions.append(function)
        place = Function(function, with_closure=self.everywhere)  # A closure is like a global.
        if self.everywhere and (module := sys.modules.get(function.__globals__["__name__"])):
            place.links[MODULE_LINK] = module
        return place

    def _of_an_object(self, value: Any, own: bool, parent: Place | None) -> Place:
        cls = type(value)
        if cls in (BuiltinMethodType, MethodWrapperType):
            place, owner = Place(value), value.__self__
            if not (isinstance(owner, ModuleType | None) or owner is vars(random)["_inst"]):
                place.links["<self>"] = owner
            return place
        if self.everywhere and is_a_cursor(cls) and not own:
            place = Place(value)
            place.links["connection"] = value.connection
            return place
        if cls is ContextVar:
            place = Place(value)
            with suppress(LookupError):
                place.links["<default>"] = Context().run(value.get)
            return place
        kind = kind_of(value, self.package)
        if value is vars(random)["_inst"] or cls.__module__ in ("typing", "types"):
            kind = kind if hasattr(cls, "__next__") else Kind.CONSTANT
        if kind is Kind.DATA:
            owner = type(parent and parent.value)
            is_a_setting = not own and is_a_value(cls) and extends_a_handle(owner, self.package)
            name = cls.__module__.partition(".")[0], cls.__name__
            if is_a_setting and self.everywhere and name in Headers.CLASSES:
                return Headers(value)
            stamp = stamps.of_a_setting if is_a_setting else stamps.of_data
            place = Sealed(value, partial(stamp, self.package), own)
        elif is_a_model(value, self.package) and not (parent and parent.library):
            place = Sealed(value, partial(stamps.of_a_model, self.package), own=False)
        elif kind is Kind.RESOURCE:
            return Foreign(value) if self.everywhere and space_of(value) else Place(value)
        else:
            place = Place(value)
        if cls.__module__ != "stoker.workflow.app":
            place.links = self._held_by(value, "")
        return place

    def _held_by(self, holder: Any, prefix: str) -> dict[str, Any]:
        """The app's functions and classes that only a library may hold, as a decorator does."""
        found: dict[str, Any] = {}
        met, waiting = {id(holder)}, [holder]
        for item in waiting:
            cls = type(item)
            if cls is FunctionType or issubclass(cls, type):
                module = (
                    item.__globals__.get("__name__") if cls is FunctionType else item.__module__
                )
                is_found = self.is_the_apps(module)
            else:
                is_found = cls is MethodWrapperType and item is not holder
            if is_found:
                name = f"<{prefix}{item.__qualname__}>"
                while name in found:
                    name += "'"
                found[name] = item
            elif len(waiting) < _HELD_MAX:
                parts = [p for p in _inside(item)[:_HELD_MAX] if id(p) not in met]
                met.update(map(id, parts))
                waiting += (part for part in parts if type(part) not in SCALARS)
        return found

    def _follow_names(self, place: Foreign) -> None:
        """Watch the variables of a library's that the app assigns or edits."""
        value, space = place.value, place.space()
        behind = self._behind_properties(place)
        known = place.names
        if type(value) is ModuleType and value.__name__ in self._set_freely:
            place.names = None
        elif type(value) is ModuleType:
            place.names = {*self._assigned_in.get(value.__name__.rpartition(".")[2], ())}
        else:
            assigned = self.changes.assigned
            kept = self.changes.own & setups.kept_by_methods(type(value))
            namesakes = {name for name in kept if name[0] == "_"}
            place.names = (assigned - namesakes) | {k for k, v in behind.items() if v in assigned}
        if place.names is not None:
            place.names = {*place.names, *place.changed}
        if known is not None and known != place.names:
            place.variables |= {k: v for k, v in place.read().items() if k not in known}
        for name in sorted((space.keys() & self.names) | behind.keys()):
            part = space[name]
            if name in place.links or type(part) in SCALARS or name in place.changed:
                continue
            if place.variables.get(name, part) is not part:  # A method has put it there.
                continue
            if self._leads_on(part, behind.get(name, name) in self.changes.edited):
                place.links[name] = part
                self._waiting[_LINKED].append((part, place, name))

    def _behind_properties(self, place: Foreign) -> dict[str, str]:
        """The private variables of the properties that the app names, as `url` has `_url`."""
        found, space = {}, place.space()
        for name, read in setups.properties(type(place.value)).items():
            if (
                name in self.names
                and (private := "_" + name if "_" + name in space else read) in space
            ):
                found[private] = name
        return found

    def _leads_on(self, part: Any, edited: bool) -> bool:
        cls = type(part)
        if part is sys.modules or part is sys.path or cls.__module__.startswith("stoker."):
            return False
        if issubclass(cls, ModuleType | type):
            return True
        if callable(part) or hasattr(cls, "__get__"):
            return False
        return edited or (bool(space_of(part)) and kind_of(part, self.package) is Kind.RESOURCE)

    # Changes

    def differences(self, among: list[Place]) -> Iterator[tuple[Place, dict[Any, Any], bool]]:
        """Each place that is not as the import left it: its variables, and whether its contents."""
        for place in among:
            variables, inside = place.differences(), place.differs_inside()
            if variables and type(place) is Class:
                variables = {k: v for k, v in variables.items() if self._is_data(place, k, v)}
            elif variables and type(place) is Data:
                variables = {k: v for k, v in variables.items() if not self._is_private(place, k)}
            if variables or inside:
                yield place, variables, inside

    def _is_private(self, place: Place, name: Any) -> bool:
        """Whether it is a library's own, in an object of the app's subclass of a resource."""
        cls = type(place.value)
        if str(name)[:1] != "_" or not extends_a_handle(cls, self.package):
            return False
        if name in self.changes.assigned or inspect.getattr_static(cls, name[1:], None):
            return False
        bases = tuple(f"{base.__qualname__}." for base in cls.__mro__)
        methods = (each for each in self.functions if each.__qualname__.startswith(bases))
        return not any(name in setups.all_names(each.__code__) for each in methods)

    def _is_data(self, place: Place, name: str, value: Any) -> bool:
        """Python and libraries make notes of their own in classes."""
        if name[:2] == name[-2:] == "__" and name not in self.changes.assigned:
            return False
        return not is_bookkeeping(value, place.value, self.package)

    def holds(self, test: Callable[[Any], bool]) -> bool:
        """Whether the import left any such value in the app."""
        return any(any(map(test, (*p.variables.values(), *p.items))) for p in self.watched)


def _variable_above(parent: Place | None, step: Any) -> str:
    while parent and type(parent) not in (Module, Class):
        step, parent = parent.step, parent.parent
    return str(step)


def _inside(item: Any) -> list[Any]:
    cls = type(item)
    if issubclass(cls, type | ModuleType | FrameType):
        return []
    if hasattr(cls, "cache_clear"):
        return [inspect.getattr_static(item, "__wrapped__", None)]
    if cls is not FunctionType:
        return gc.get_referents(item)
    parts = list(vars(item).values())
    for cell in item.__closure__ or ():
        with suppress(ValueError):
            parts.append(cell.cell_contents)
    return parts
