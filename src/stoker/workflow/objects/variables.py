"""Finds the variables outside an object that its methods can reach, and so could change.

They are class attributes, default arguments, functions' attributes, closures and globals. The
search follows the names in the app's own code, and does not enter libraries.
"""

from __future__ import annotations

import inspect
import sys
from collections.abc import Callable, Collection, Iterator, Mapping
from contextlib import suppress
from functools import cached_property, partial
from itertools import chain
from operator import is_
from types import CodeType, FunctionType, MethodType, ModuleType
from typing import Any

from stoker.limits import MIB, VALUE_BYTES_MAX
from stoker.workflow.encoding.values import assign
from stoker.workflow.objects.changes import Fingerprint, can_change, members
from stoker.workflow.objects.kinds import NAMESPACES, Kind, is_the_apps, kind_of

ABSENT: Any = object()
"""As a variable's value: it does not exist."""

GLOBAL_BYTES_MAX = MIB
"""A larger global is taken for a table. Comparing it would slow every call."""

_WRAPPED = {
    property: ("fget", "fset", "fdel"),
    cached_property: ("func",),
    MethodType: ("__func__", "__self__"),
}


class Scope:
    """Some variables that live in one place, and their values before any method ran."""

    def __init__(
        self,
        label: str,
        read: Callable[[], Mapping[str, Any]],
        write: Callable[[str, Any], None],
        owner: Any = None,
    ) -> None:
        self.label, self.read, self.write = label, read, write
        self.owner = owner
        """The class or module that has their annotations."""
        self.key = ""
        self.of_class = False
        """They belong to the stateful class or to its methods, and not to the whole program."""
        self.first: dict[str, Any] = {}
        self.fingerprints: dict[str, Fingerprint] = {}
        """For each first value that could change in place."""

    def title(self, name: str) -> str:
        return f"{self.label}.{name}" if self.label else name

    def fingerprint(self, value: Any, package: str, resources: Collection[Any] = ()) -> Fingerprint:
        """It does not look inside `resources`."""
        kinds = {id(each): (each, Kind.RESOURCE) for each in resources}
        bytes_max = VALUE_BYTES_MAX if self.of_class else GLOBAL_BYTES_MAX
        return Fingerprint(value, package, bytes_max, kinds)

    def changed(self) -> dict[str, Any]:
        now, first = self.read(), self.first
        changed = {}
        if len(now) != len(first) or not all(map(is_, now.values(), first.values())):
            for name in {**first, **now}:
                if _is_pythons(name) and name in now:
                    first[name] = now[name]
                elif now.get(name, ABSENT) is not first.get(name, ABSENT):
                    changed[name] = now.get(name, ABSENT)
        for name, fingerprint in self.fingerprints.items():
            if name not in changed and fingerprint.differs(now[name]):
                changed[name] = now[name]
        return changed


class Bindings:
    """Tells at one go that none of a class's variables has changed, as is nearly always so."""

    def __init__(self, scopes: Collection[Scope]) -> None:
        # A scope with nothing that changes in place reads its owner's own dictionary.
        self._views: list[Collection[Any]] = [
            s.read().values() for s in scopes if not s.fingerprints
        ]
        self._views.append([self])  # So that a value more or less at the end is noticed too.
        self._values = list(chain(*self._views))
        self._others = [scope for scope in scopes if scope.fingerprints]

    def intact(self) -> bool:
        if self._others and any(scope.changed() for scope in self._others):
            return False
        return all(map(is_, chain(*self._views), self._values))


def _is_pythons(name: str) -> bool:
    return name.startswith(("_abc_", "_is_protocol")) or (name[:2] == name[-2:] == "__")


def _set(target: Any, name: str, value: Any) -> None:
    if value is ABSENT:
        with suppress(AttributeError):
            delattr(target, name)
    elif isinstance(target, (type, *NAMESPACES)):
        setattr(target, name, value)
    else:
        assign(target, name, value)


def _defaults(function: FunctionType) -> dict[str, Any]:
    names, given = function.__code__.co_varnames, function.__defaults__ or ()
    names = names[: function.__code__.co_argcount]
    named = zip(names[len(names) - len(given) :], given, strict=False)
    return dict(named) | (function.__kwdefaults__ or {})


def _set_default(function: FunctionType, name: str, value: Any) -> None:
    if name in (keywords := function.__kwdefaults__ or {}):
        keywords[name] = value
    elif name in (defaults := _defaults(function)):
        defaults[name] = value
        function.__defaults__ = tuple(v for key, v in defaults.items() if key not in keywords)


def _closure(function: FunctionType) -> dict[str, Any]:
    values = {}
    for name, cell in zip(function.__code__.co_freevars, function.__closure__ or (), strict=True):
        with suppress(ValueError):
            values[name] = cell.cell_contents
    return values


def _set_cell(function: FunctionType, name: str, value: Any) -> None:
    cells = dict(zip(function.__code__.co_freevars, function.__closure__ or (), strict=True))
    if name in cells and value is not ABSENT:
        cells[name].cell_contents = value


def _named(space: dict[str, Any], names: dict[str, None]) -> dict[str, Any]:
    return {name: space[name] for name in names if name in space}


def _set_global(space: dict[str, Any], name: str, value: Any) -> None:
    if value is ABSENT:
        space.pop(name, None)
    else:
        space[name] = value


def codes(code: CodeType) -> Iterator[CodeType]:
    """A function's code, and that of the functions and comprehensions inside it."""
    yield code
    for constant in code.co_consts:
        if isinstance(constant, CodeType):
            yield from codes(constant)


def all_names(code: CodeType) -> list[str]:
    return [name for inner in codes(code) for name in inner.co_names + inner.co_freevars]


class Search:
    """With `everywhere` it finds all such variables. Without, only those of the class."""

    def __init__(self, cls: type, everywhere: bool) -> None:
        self.package = cls.__module__.partition(".")[0]
        self.scopes: dict[str, Scope] = {}
        """By a name that stays the same from one process and one deploy to the next."""
        self.functions: list[FunctionType] = []
        self._home, self._everywhere = cls.__module__, everywhere
        self._met: dict[int, Any] = {}
        self._of_functions: list[tuple[str, FunctionType, bool]] = []
        self._globals: dict[int, tuple[Scope, dict[str, None]]] = {}
        self._waiting: list[tuple[Any, str, bool]] = []
        self._later: list[tuple[Any, str, bool]] = []
        """What the class does not own is visited last, since the class may own it after all."""
        for base in cls.__mro__:
            self._visit(base, "", of_class=True)
        while self._waiting or self._later:
            self._visit(*(self._waiting or self._later).pop())
        # Code can give a function its first attribute only if it names that function.
        named = {name for each in self.functions for name in all_names(each.__code__)}
        for module, function, of_class in self._of_functions:
            if function.__name__ in named or function.__code__.co_name in named:
                self._watch_attributes(module, function, of_class)

    def _watch_attributes(self, module: str, function: FunctionType, of_class: bool) -> None:
        access = partial(vars, function), partial(_set, function)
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
            if not can_change(value) or (_is_pythons(name) and not callable(value)):
                continue
            reached = [value]
            if not _is_pythons(name) and self._is_watched_whole(value, scope):
                scope.fingerprints[name] = scope.fingerprint(value, self.package)
                reached = scope.fingerprints[name].things
            for each in reached:
                inside = not isinstance(each, type) or each.__qualname__ == scope.title(name)
                owned = scope.of_class and inside
                if owned or self._everywhere:
                    (self._waiting if owned else self._later).append(
                        (each, scope.title(name), owned)
                    )

    def _is_watched_whole(self, value: Any, scope: Scope) -> bool:
        """The attributes of one of the app's objects in a global are watched one by one."""
        if isinstance(value, type | ModuleType):
            return False
        if not self._is_holder(value):
            return kind_of(value, self.package) is Kind.DATA
        if isinstance(value, list | dict | set | tuple) or not self._everywhere:
            return True
        return scope.of_class and not (callable(value) or hasattr(type(value), "__get__"))

    def _is_holder(self, value: Any) -> bool:
        return type(value) in NAMESPACES or is_the_apps(type(value).__module__, self.package)

    def _visit(self, value: Any, label: str, of_class: bool) -> None:
        if id(value) in self._met:
            return
        self._met[id(value)] = value
        kind = type(value)
        if isinstance(value, type):
            if is_the_apps(value.__module__, self.package):
                scope = Scope(value.__qualname__, partial(vars, value), partial(_set, value), value)
                self._add(value.__module__, scope, of_class)
                self._later += [(base, "", False) for base in value.__bases__]
            return
        if kind is FunctionType:
            self._visit_function(value, of_class)
        elif self._everywhere and self._is_holder(value):
            scope = Scope(label, partial(members, value), partial(_set, value), kind)
            self._add(self._home, scope, of_class=False)
            self._later.append((kind, "", False))
        inner = [getattr(value, name) for name in _WRAPPED.get(kind, ())]
        if callable(value) or kind is classmethod:
            inner.append(inspect.getattr_static(value, "__wrapped__", None))
        if kind in (classmethod, staticmethod):
            inner.append(value.__func__)
        (self._waiting if of_class else self._later).extend(
            (each, label, of_class) for each in inner if each is not None
        )

    def _visit_function(self, function: FunctionType, of_class: bool) -> None:
        module, name = function.__globals__.get("__name__", ""), function.__qualname__
        if not is_the_apps(module, self.package):
            return
        self.functions.append(function)
        self._of_functions.append((module, function, of_class))
        if not vars(function).keys() <= {"__wrapped__"}:
            self._watch_attributes(*self._of_functions.pop())
        if any(map(can_change, _defaults(function).values())):
            access = partial(_defaults, function), partial(_set_default, function)
            self._add(module, Scope(f"{name}()", *access), of_class)
        if not self._everywhere:
            return
        if function.__closure__:
            access = partial(_closure, function), partial(_set_cell, function)
            self._add(module, Scope(f"{name}.<closure>", *access), of_class=False)
        names = [name for code in codes(function.__code__) for name in code.co_names]
        self._watch_globals(function.__globals__, names, set())

    def _watch_globals(self, space: dict[str, Any], names: list[str], done: set[int]) -> None:
        """A name could be a global, or an attribute of any module that the function uses."""
        module = space.get("__name__", "")
        if id(space) in done or not is_the_apps(module, self.package):
            return
        done.add(id(space))
        if id(space) not in self._globals:
            watched: dict[str, None] = {}
            access = partial(_named, space, watched), partial(_set_global, space)
            self._globals[id(space)] = Scope("", *access, sys.modules.get(module)), watched
            self._add(module, self._globals[id(space)][0], of_class=False)
        scope, watched = self._globals[id(space)]
        fresh = dict.fromkeys(name for name in names if name not in watched)
        watched |= fresh
        self._remember(scope, _named(space, fresh))
        for name in names:
            if isinstance(other := space.get(name, sys.modules.get(name)), ModuleType):
                self._watch_globals(vars(other), names, done)
