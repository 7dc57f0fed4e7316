"""Variables outside an object: how each kind is read and written."""

from __future__ import annotations

from collections.abc import Callable, Collection, Mapping
from contextlib import suppress
from types import FunctionType, ModuleType
from typing import Any

from stoker.limits import MIB, VALUE_BYTES_MAX
from stoker.workflow.encoding.values import assign
from stoker.workflow.objects.changes import Fingerprint
from stoker.workflow.objects.graph.layouts import ABSENT
from stoker.workflow.objects.kinds import NAMESPACES, Kind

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
