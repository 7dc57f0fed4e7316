"""Variables outside an object: how each kind is read and written, and which have changed."""

from __future__ import annotations

from collections.abc import Callable, Collection, Iterator, Mapping
from contextlib import suppress
from itertools import chain, repeat
from operator import is_
from types import CodeType, FunctionType, ModuleType
from typing import Any

from stoker.limits import MIB, VALUE_BYTES_MAX
from stoker.workflow.encoding.values import assign
from stoker.workflow.objects.changes import Fingerprint
from stoker.workflow.objects.kinds import NAMESPACES, Kind

ABSENT: Any = object()
"""As a variable's value: it does not exist."""
_ABSENTS = repeat(ABSENT)
_PYTHONS = ("_abc_", "_is_protocol", "_member_", "_value2member_", "_unhashable_", "_inverted_")
"""How the variables begin that Python keeps in abstract classes, protocols and enums."""

GLOBAL_BYTES_MAX = MIB
"""A larger global is taken for a table, and compared by its digest."""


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
        self.library = ""
        """The module of the library that they belong to, if they do."""
        self.whole = False
        """Of a module: code can reach them by names that it works out, so all are watched."""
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
        if len(now) != len(first) or not all(
            map(is_, map(now.get, first, _ABSENTS), first.values())
        ):
            for name in {**first, **now}:
                if is_pythons(name) and name in now:
                    first[name] = now[name]
                elif now.get(name, ABSENT) is not first.get(name, ABSENT):
                    changed[name] = now.get(name, ABSENT)
        for name, fingerprint in list(self.fingerprints.items()):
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


def is_pythons(name: str) -> bool:
    return name.startswith(_PYTHONS) or (name[:2] == name[-2:] == "__")


def set_attribute(target: Any, name: str, value: Any) -> None:
    if value is ABSENT:
        with suppress(AttributeError):
            delattr(target, name)
    elif isinstance(target, (type, ModuleType, *NAMESPACES)):
        setattr(target, name, value)
    else:
        assign(target, name, value)


def defaults(function: FunctionType) -> dict[str, Any]:
    names, given = function.__code__.co_varnames, function.__defaults__ or ()
    names = names[: function.__code__.co_argcount]
    named = zip(names[len(names) - len(given) :], given, strict=False)
    return dict(named) | (function.__kwdefaults__ or {})


def set_default(function: FunctionType, name: str, value: Any) -> None:
    if name in (keywords := function.__kwdefaults__ or {}):
        keywords[name] = value
    elif name in (given := defaults(function)):
        given[name] = value
        function.__defaults__ = tuple(v for key, v in given.items() if key not in keywords)


def closure(function: FunctionType) -> dict[str, Any]:
    values = {}
    for name, cell in zip(function.__code__.co_freevars, function.__closure__ or (), strict=True):
        with suppress(ValueError):
            values[name] = cell.cell_contents
    return values


def set_cell(function: FunctionType, name: str, value: Any) -> None:
    cells = dict(zip(function.__code__.co_freevars, function.__closure__ or (), strict=True))
    if name in cells and value is not ABSENT:
        cells[name].cell_contents = value


def set_global(space: dict[str, Any], name: str, value: Any) -> None:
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
