"""What the app's import made, listed once so that a call's changes to it can be found.

Nothing is saved from this list. A change that it misses ends with the call's process, with or
without a fault, so a miss never needs a special case. See journal/state-is-self.md.
"""

from __future__ import annotations

import gc
import io
import logging
import sys
import threading
from collections import deque
from collections.abc import Iterable, Iterator
from contextvars import ContextVar
from enum import Enum
from functools import _lru_cache_wrapper, cached_property
from itertools import chain
from operator import is_, itemgetter
from types import BuiltinMethodType, CellType, CodeType, FunctionType, ModuleType
from typing import Any, NamedTuple

from stoker.workflow.objects import resources
from stoker.workflow.objects.graph.layouts import ABSENT, SCALARS, layout_of, space_of
from stoker.workflow.objects.graph.stored import pairs
from stoker.workflow.objects.kinds import (
    is_a_handle,
    is_standard,
    is_the_apps,
    is_transparent,
    library_of,
)
from stoker.workflow.objects.surfaces import Surfaces, surface_of

_LEAD_ON = (staticmethod, classmethod, property, cached_property, ContextVar, BuiltinMethodType)
_OF_A_MODULE = frozenset(
    f"__{name}__"
    for name in (
        "builtins", "loader", "spec", "path", "annotations", "warningregistry",
        "conditional_annotations",
    )
)  # fmt: skip


class ImportedContainer(NamedTuple):
    """A container, a record or a closure's cell, or the variables of a module or a class."""

    value: Any
    title: str
    first: list[Any]
    owner: Any = None
    """The module or the class."""


class Imported:
    """All that can be reached from one module of the app, up to where libraries begin."""

    def __init__(self, home: str, avoided: Iterable[ModuleType] = ()) -> None:
        self.home, self.package = home, home.partition(".")[0]
        self._avoided = set(map(id, avoided))
        self._list([sys.modules[home]] if home in sys.modules else [])

    def _list(self, roots: list[Any]) -> None:
        self.made: dict[int, tuple[Any, str]] = {}
        """By id: each value, and the variable that it is part of."""
        self.names: dict[int, tuple[str, str]] = {}
        """By id: the module and the qualified name of a variable that holds the value itself."""
        self.modules: dict[str, ModuleType] = {}
        self.caches: list[Any] = []
        self.files: list[io.IOBase] = []
        self.opaque: list[tuple[Any, str]] = []
        """Libraries' other objects, each with its variable."""
        self.jars: dict[int, tuple[Any, str]] = {}
        """By id: each client's cookie jar, and its variable."""
        loggers = logging.root, *logging.root.manager.loggerDict.values()
        self.log_handlers = [each for one in loggers for each in getattr(one, "handlers", ())]
        self._roots: list[Any] = []
        self.named: set[str] = set()
        """The names that the app's code uses."""
        self._holders: list[ImportedContainer] = []
        self._surfaces = Surfaces()
        self._waiting: deque[tuple[Any, str]] = deque()
        self.add(*roots)

    def is_the_apps(self, module: str | None) -> bool:
        return is_the_apps(module, self.package)

    def add(self, *roots: ModuleType | type) -> None:
        """List these too, as they are now."""
        self._roots += roots
        self._waiting += ((root, root.__name__) for root in roots)
        closed = []
        while self._waiting:
            value, title = entry = self._waiting.popleft()
            if not (type(value) in SCALARS or id(value) in self.made or id(value) in self._avoided):
                self.made[id(value)] = entry
                if not self._enter(value, title):
                    closed.append(entry)
        for value, title in closed:
            for name, part in vars(value).items() if type(value) is ModuleType else ():
                if name in self.named and issubclass(type(part), type):
                    closed.append((part, f"{title}.{name}"))
            if is_a_handle(type(value), self.package):
                for jar in resources.cookie_jars(value):
                    self.jars.setdefault(id(jar), (jar, title))
            if self._is_a_log_queue(value):
                continue
            if type(value) is not _lru_cache_wrapper:
                self.opaque.append((value, title))
            if read := surface_of(value, self.named):
                self._surfaces.add(title, read)
        self._values = [holder.value for holder in self._holders]
        self._dicts = [each for each in self._values if issubclass(type(each), dict)]
        self._sized = [each for each in self._values if type(each) in (list, dict, set, deque)]
        self._unchanged: tuple[list[Any], list[int]] | None = None
        self.changed_holders()

    def _is_a_log_queue(self, value: Any) -> bool:
        """A log is the outside world, and so is the queue that leads to it."""
        cls: Any = getattr(sys.modules.get("logging.handlers"), "QueueHandler", ())
        return any(isinstance(each, cls) and each.queue is value for each in self.log_handlers)

    def _enter(self, value: Any, title: str) -> bool:
        """False if what is in it is a library's business."""
        cls = type(value)  # `isinstance` would wake a lazy proxy.
        if issubclass(cls, ModuleType):
            if own := self.is_the_apps(name := vars(value).get("__name__", "")):
                self.modules[name] = value
                self._enter_variables(value, vars(value), name, "")
        elif issubclass(cls, type):
            if own := self.is_the_apps(name := value.__module__):
                [space] = gc.get_referents(vars(value))
                self._enter_variables(value, space, name, f"{value.__qualname__}.")
                self._follow((*value.__bases__, sys.modules.get(name)), title)
        elif own := cls is FunctionType and self.is_the_apps(value.__globals__.get("__name__")):
            self._enter_function(value, title)
        else:
            own = self._enter_object(value, title)
        return own

    def _enter_variables(self, owner: Any, space: dict[str, Any], module: str, path: str) -> None:
        self._holders.append(ImportedContainer(space, f"{module}.{path}", parts_of(space), owner))
        for name, value in space.items():
            if type(value) is FunctionType or not self._is_a_note(owner, name, value):
                self._waiting.append((value, f"{module}.{path}{name}"))
                if type(value) not in SCALARS and "<" not in path:
                    self.names.setdefault(id(value), (module, f"{path}{name}"))

    def _is_a_note(self, owner: Any, name: str, value: Any) -> bool:
        """Python keeps notes of its own in modules and classes, and so does an ORM's metaclass."""
        if not isinstance(owner, type):
            return name in _OF_A_MODULE
        if name[:1] == name[-1:] == "_" or name in ("_abc_impl", "_is_protocol"):
            return True
        cls, makers = type(value), map(library_of, type(owner).__mro__)
        is_a_librarys = not (is_standard(cls) or self.is_the_apps(cls.__module__))
        return is_a_librarys and library_of(cls) in makers

    def _enter_function(self, function: FunctionType, title: str) -> None:
        code, module = function.__code__, sys.modules.get(function.__globals__["__name__"])
        cells = zip(function.__closure__ or (), code.co_freevars, strict=True)
        self._waiting += ((cell, f"{title}.{name}") for cell, name in cells)
        parts = function.__defaults__, function.__kwdefaults__, vars(function), module
        self._follow(parts, title)
        self.named.update(names := names_in(code))
        path = (function.__globals__.get("__package__") or "").split(".")
        for package in (".".join(path[:depth]) for depth in range(len(path) + 1)):
            # It may import any of these when it runs, also by a relative name.
            found = (f"{package}.{name}".strip(".") for name in names)
            self._waiting += ((sys.modules[name], name) for name in found if name in sys.modules)

    def _enter_object(self, value: Any, title: str) -> bool:
        cls, layout = type(value), layout_of(type(value))
        if issubclass(cls, Enum):
            self._follow((v for name, v in vars(value).items() if name[-1:] != "_"), title)
            return False
        if issubclass(cls, threading.local):
            self._follow([vars(value)], title)
            return True
        if cls is cached_property:
            resources.watch(value)
        space = space_of(value)  # Python makes it on first use, which would look like a change.
        is_open = cls is CellType or issubclass(cls, dict | list | set | tuple)
        if is_open or (is_transparent(cls, self.package) and not (layout and layout.flat)):
            if cls not in (tuple, frozenset):
                self._holders.append(ImportedContainer(value, title, parts_of(value)))
        elif cls not in _LEAD_ON:
            self._follow([dict.get(space or {}, "__wrapped__")], title)
            if cls is _lru_cache_wrapper:
                self.caches.append(value)
            elif issubclass(cls, io.IOBase):
                self.files.append(value)
            return False
        self._follow(gc.get_referents(value), title)
        return True

    def _follow(self, parts: Iterable[Any], title: str) -> None:
        self._waiting += ((part, title) for part in parts if type(part) not in SCALARS)

    def changed(self) -> list[str]:
        """The variables that are not as they were listed."""
        return [*map(itemgetter(0), self.changed_holders()), *self._surfaces.changed()]

    def changed_holders(self) -> list[tuple[str, ImportedContainer]]:
        """List the containers that changed. All are first compared at once, by identity."""
        parts = gc.get_referents(*self._values)
        parts += chain.from_iterable(map(dict.keys, self._dicts))
        sizes, known = list(map(len, self._sized)), self._unchanged
        is_alike = known and sizes == known[1] and len(parts) == len(known[0])
        if known and is_alike and all(map(is_, parts, known[0])):
            return []
        found = [(title, each) for each in self._holders for title in self._changes(each)]
        if not found:
            self._unchanged = parts, sizes
        return found

    def _changes(self, holder: ImportedContainer) -> Iterator[str]:
        now = parts_of(holder.value)
        if are_same(holder.first, now):
            return
        if holder.owner is None:
            yield holder.title
            return
        before, after = dict(pairs(holder.first)), dict(pairs(now))
        for name, value in (before | after).items():
            is_a_submodule = name not in before and value is sys.modules.get(
                holder.title + name, ABSENT
            )
            is_excused = is_a_submodule or self._is_a_note(holder.owner, name, value)
            if not (is_excused or _is_same(before.get(name, ABSENT), after.get(name, ABSENT))):
                yield holder.title + name

    def accept(self) -> None:
        """Take things as they are now for what the import made."""
        if self.changed_holders():
            return self._list(self._roots)
        self._surfaces.accept()


def names_in(code: CodeType) -> list[str]:
    inner = (names_in(each) for each in code.co_consts if type(each) is CodeType)
    return [*code.co_names, *chain.from_iterable(inner)]


def parts_of(value: Any) -> list[Any]:
    cls = type(value)
    if issubclass(cls, set):
        return sorted(set.__iter__(value), key=id)
    if issubclass(cls, dict | list | deque) and (layout := layout_of(cls)):
        return list(layout.items(value))
    return gc.get_referents(value)


def are_same(first: list[Any], now: list[Any]) -> bool:
    return len(first) == len(now) and all(map(_is_same, first, now))


def _is_same(one: Any, other: Any) -> bool:
    return one is other or (type(one) is type(other) in SCALARS and one == other)
