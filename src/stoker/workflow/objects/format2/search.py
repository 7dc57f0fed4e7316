"""Finds the variables outside an object that its methods can reach, and so could change.

They are class attributes, default arguments, functions' attributes, closures and globals. The
search follows the names in the app's own code. In a library it follows only attributes.
"""

from __future__ import annotations

import inspect
import os
import sys
import typing
from collections.abc import Iterable, Iterator, Mapping
from contextlib import suppress
from enum import Enum
from functools import cached_property, partial
from types import FunctionType, GetSetDescriptorType, MethodType, ModuleType
from typing import Any

from stoker.workflow.objects.changes import can_change, members
from stoker.workflow.objects.format2.variables import (
    Scope,
    closure,
    is_pythons,
    set_attribute,
    set_cell,
    set_global,
)
from stoker.workflow.objects.kinds import NAMESPACES, Kind, is_bookkeeping, is_the_apps, kind_of
from stoker.workflow.objects.places import defaults, set_default
from stoker.workflow.objects.setups import all_names, codes, set_by_any_name

_WRAPPED = {
    property: ("fget", "fset", "fdel"),
    cached_property: ("func",),
    MethodType: ("__func__", "__self__"),
}
_ANY_ATTRIBUTE = frozenset({"getattr", "setattr", "delattr", "vars", "__dict__"})
"""Code with one of these names can reach a variable of another module without naming it."""
_ANY_MODULE = frozenset({"modules", "import_module", "__import__"})
_ANY_GLOBAL = frozenset({"globals", "eval", "exec", "__globals__", "f_globals", *_ANY_MODULE})
_IMMUTABLE = 1 << 8
"""The flag of a class whose attributes cannot be set."""
_CONTAINERS = (dict, list, set)


class _Namespace(Scope):
    """Of a module, or of a library's class or object. Only what code can reach there is watched."""

    def __init__(self, label: str, holder: Any, space: Any, library: str) -> None:
        write = partial(set_attribute, holder) if library else partial(set_global, space)
        super().__init__(label, self._read, write, None if library else holder)
        self.space: Mapping[str, Any] = space
        self.library = library
        self.names: set[str] = set()

    def _read(self) -> Mapping[str, Any]:
        space = self.space
        return space if self.whole else {name: space[name] for name in space.keys() & self.names}


class Search:
    """With `everywhere` it finds all such variables. Without, only those of the class."""

    def __init__(self, cls: type, everywhere: bool) -> None:
        self.package = cls.__module__.partition(".")[0]
        self.scopes: dict[str, Scope] = {}
        """By a name that stays the same from one process and one deploy to the next."""
        self.functions: list[FunctionType] = []
        self.names: set[str] = set()
        """All that the code of `functions` names."""
        self._home, self._everywhere = cls.__module__, everywhere
        self._met: dict[int, Any] = {}
        self._of_functions: list[tuple[str, FunctionType, bool]] = []
        self._namespaces: dict[int, _Namespace] = {}
        self._waiting: list[tuple[Any, str, bool]] = []
        self._later: list[tuple[Any, str, bool]] = []
        """What the class does not own is visited last, since the class may own it after all."""
        for base in cls.__mro__:
            self._visit(base, "", of_class=True)
        self.go_on()

    def go_on(self) -> None:
        """Search until nothing more is found. After an import there may be more again."""
        while True:
            while self._waiting or self._later:
                self._visit(*(self._waiting or self._later).pop())
            size = len(self.scopes)
            self._watch_named_functions()
            if self._everywhere:
                self._watch_namespaces()
            if not (self._waiting or self._later) and size == len(self.scopes):
                return

    def _is_the_apps(self, module: str | None) -> bool:
        return is_the_apps(module, self.package)

    def _watch_named_functions(self) -> None:
        """Code can give a function its first attribute only if it names that function."""
        waiting, self._of_functions = self._of_functions, []
        for module, function, of_class in waiting:
            if function.__name__ in self.names or function.__code__.co_name in self.names:
                self._watch_attributes(module, function, of_class)
            else:
                self._of_functions.append((module, function, of_class))

    def _watch_attributes(self, module: str, function: FunctionType, of_class: bool) -> None:
        access = partial(vars, function), partial(set_attribute, function)
        self._add(module, Scope(function.__qualname__, *access), of_class)

    def _add(self, module: str, scope: Scope, of_class: bool) -> None:
        # The class's own module gets another name when it is kept as an earlier version.
        key = f"{'' if module == self._home else module}:{scope.label}"
        while key in self.scopes:
            key += "'"
        self.scopes[key], scope.key, scope.of_class = scope, key, of_class
        self._remember(scope, scope.read())

    def _remember(self, scope: Scope, values: Mapping[str, Any]) -> None:
        for name, value in list(values.items()):
            scope.first[name] = value
            if not can_change(value) or (is_pythons(name) and not callable(value)):
                continue
            if scope.library:
                self._remember_a_librarys(scope, name, value)
                continue
            reached = [value]
            if not is_pythons(name) and self._is_watched_whole(value, scope):
                scope.fingerprints[name] = scope.fingerprint(value, self.package)
                reached = scope.fingerprints[name].things
            for each in reached:
                inside = not isinstance(each, type) or each.__qualname__ == scope.title(name)
                owned = scope.of_class and inside and not isinstance(each, Enum | ModuleType)
                if owned or self._everywhere:
                    (self._waiting if owned else self._later).append(
                        (each, scope.title(name), owned)
                    )

    def _remember_a_librarys(self, scope: Scope, name: str, value: Any) -> None:
        if issubclass(type(value), type | ModuleType):  # `isinstance` would wake a lazy proxy.
            self._later.append((value, "", False))
        elif type(value) in _CONTAINERS:
            if value is not sys.modules and value is not sys.path:
                scope.fingerprints[name] = scope.fingerprint(value, self.package)
        elif _has_attributes(value) and name in self.names:
            self._watch(value, scope.library, scope.title(name))

    def _is_watched_whole(self, value: Any, scope: Scope) -> bool:
        """The attributes of one of the app's objects in a global are watched one by one."""
        if isinstance(value, type | ModuleType | Enum):
            return False
        if isinstance(scope.owner, type) and is_bookkeeping(value, scope.owner, self.package):
            return False
        if not self._is_holder(value):
            return kind_of(value, self.package) is Kind.DATA
        if isinstance(value, list | dict | set | tuple) or not self._everywhere:
            return True
        return scope.of_class and not (callable(value) or hasattr(type(value), "__get__"))

    def _is_holder(self, value: Any) -> bool:
        return type(value) in NAMESPACES or self._is_the_apps(type(value).__module__)

    def _visit(self, value: Any, label: str, of_class: bool) -> None:
        if id(value) in self._met:
            return
        self._met[id(value)] = value
        kind = type(value)
        if issubclass(kind, type):
            return self._visit_class(value, of_class)
        if issubclass(kind, ModuleType):
            self._visit_module(value)
            return
        if kind is FunctionType:
            self._visit_function(value, of_class)
        elif self._everywhere and self._is_holder(value):
            label = f"{kind.__qualname__}.{value.name}" if issubclass(kind, Enum) else label
            scope = Scope(label, partial(members, value), partial(set_attribute, value), kind)
            self._add(self._home, scope, of_class=False)
            self._later.append((kind, "", False))
        elif self._everywhere and _has_attributes(value) and kind.__module__[:7] != "stoker.":
            self._watch(value, kind.__module__, label)
        inner = [getattr(value, name) for name in _WRAPPED.get(kind, ())]
        if callable(value) or kind is classmethod:
            inner.append(inspect.getattr_static(value, "__wrapped__", None))
        if kind in (classmethod, staticmethod):
            inner.append(value.__func__)
        (self._waiting if of_class else self._later).extend(
            (each, label, of_class) for each in inner if each is not None
        )

    def _visit_class(self, cls: type, of_class: bool) -> None:
        if not self._is_the_apps(cls.__module__):
            if self._everywhere and cls.__name__ in self.names and not cls.__flags__ & _IMMUTABLE:
                self._watch(cls, cls.__module__, f"{cls.__module__}.{cls.__qualname__}")
            return
        scope = Scope(cls.__qualname__, partial(vars, cls), partial(set_attribute, cls), cls)
        self._add(cls.__module__, scope, of_class)
        self._later += [(base, "", False) for base in cls.__bases__]
        if self._everywhere:
            listed = cls if issubclass(cls, Enum) else ()
            self._later += [(each, "", False) for each in (*listed, *_annotated_classes(cls))]

    def _visit_module(self, module: ModuleType) -> _Namespace:
        name = vars(module).get("__name__", "")
        return self._watch(module, name, "" if self._is_the_apps(name) else name)

    def _visit_function(self, function: FunctionType, of_class: bool) -> None:
        space = function.__globals__
        module, name = space.get("__name__", ""), function.__qualname__
        if not self._is_the_apps(module):
            return
        self.functions.append(function)
        self.names.update(names := all_names(function.__code__))
        self._of_functions.append((module, function, of_class))
        if not vars(function).keys() <= {"__wrapped__"}:
            self._watch_attributes(*self._of_functions.pop())
        if any(map(can_change, defaults(function).values())):
            access = partial(defaults, function), partial(set_default, function)
            self._add(module, Scope(f"{name}()", *access), of_class)
        if not self._everywhere:
            return
        if function.__closure__:
            access = partial(closure, function), partial(set_cell, function)
            self._add(module, Scope(f"{name}.<closure>", *access), of_class=False)
        self._later += [(each, "", False) for each in _annotated_classes(function)]
        own = self._watch(sys.modules.get(module), module, "", space)
        if not _ANY_GLOBAL.isdisjoint(names):
            self._widen(own)

    # Modules, and what is reached through a library's

    def _watch(self, holder: Any, module: str, label: str, space: Any = None) -> _Namespace:
        """Only a library's has a label."""
        space = vars(holder) if space is None else space
        key = id(holder if issubclass(type(holder), type) else space)
        if key not in self._namespaces:
            self._namespaces[key] = _Namespace(label, holder, space, label and module)
            self._add(module, self._namespaces[key], of_class=False)
        return self._namespaces[key]

    def _widen(self, scope: _Namespace) -> None:
        if not scope.whole:
            scope.whole, space = True, dict(scope.space)
            self._remember(scope, {n: v for n, v in space.items() if n not in scope.names})

    def _watch_namespaces(self) -> None:
        """A name could be a global or an attribute of any module that the code uses."""
        for function in self.functions:
            self._follow_modules(function)
        for scope in list(self._namespaces.values()):
            if not scope.whole and (fresh := self.names - scope.names):
                scope.names |= fresh
                space = scope.space
                self._remember(scope, {name: space[name] for name in sorted(space.keys() & fresh)})

    def _follow_modules(self, function: FunctionType) -> None:
        """Those that it imports by itself, or reaches by names that it works out."""
        space, names = function.__globals__, all_names(function.__code__)
        found = list(_imported(names, space.get("__package__") or ""))
        if not _ANY_MODULE.isdisjoint(names):
            found += _imported(_texts(function), "")
            for module in self._modules_beside(space):
                self._widen(self._watch(module, module.__name__, ""))
        self._later += [(module, "", False) for module in found if id(module) not in self._met]
        if _ANY_ATTRIBUTE.isdisjoint(names):
            return
        targets = set_by_any_name(function)
        by_name: dict[str, Any] = {name: space.get(name) for name in names} | {
            m.__name__: m for m in found
        }
        for name, value in by_name.items():
            if issubclass(type(value), ModuleType):
                scope = self._visit_module(value)
                if not scope.library or name in targets:
                    self._widen(scope)

    def _modules_beside(self, space: Mapping[str, Any]) -> list[ModuleType]:
        """The app's modules in the folder from which this one was imported, and below it."""
        if not (path := space.get("__file__")):
            return []
        for _ in range(space["__name__"].count(".") + 1 + ("__path__" in space)):
            path = os.path.dirname(path)
        return [
            module
            for name, module in list(sys.modules.items())
            if type(module) is ModuleType and name != "__main__" and self._is_the_apps(name)
            if str(vars(module).get("__file__")).startswith(path + os.sep)
        ]


def _has_attributes(value: Any) -> bool:
    """In a dictionary of its own, which a proxy only seems to have."""
    kind = type(value)
    if not kind.__dictoffset__ or callable(value) or hasattr(kind, "__get__"):
        return False
    return type(inspect.getattr_static(value, "__dict__", None)) is GetSetDescriptorType


def _texts(function: FunctionType) -> list[str]:
    return [c for code in codes(function.__code__) for c in code.co_consts if type(c) is str]


def _imported(names: Iterable[str], package: str) -> Iterator[ModuleType]:
    """The loaded modules that these could name, in an absolute import or a relative one."""
    parts = package.split(".") if package else []
    prefixes = [".".join([*parts[:depth], ""]) for depth in range(len(parts) + 1)]
    for name in names:
        for prefix in prefixes:
            if isinstance(module := sys.modules.get((prefix + name).rstrip(".")), ModuleType):
                yield module


def _annotated_classes(owner: Any) -> list[type]:
    """Their objects can arrive as arguments or attributes, with no code naming them."""
    found: list[Any] = []
    with suppress(Exception):  # An annotation may be any expression.
        found += typing.get_type_hints(owner).values()
    for kind in found:
        found += typing.get_args(kind)
    return [kind for kind in found if isinstance(kind, type)]
