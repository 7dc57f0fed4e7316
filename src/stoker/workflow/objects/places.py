"""One thing that the import made: how it is read and written, and whether it has changed since."""

from __future__ import annotations

import inspect
import os
import threading
from collections.abc import Callable, Collection, Iterator
from contextlib import suppress
from enum import Enum
from operator import is_
from types import FunctionType
from typing import Any

from stoker.workflow.objects.graph import layouts
from stoker.workflow.objects.graph.layouts import ABSENT, SCALARS, Layout

_OF_A_MODULE = frozenset(
    f"__{name}__"
    for name in (
        "builtins", "cached", "loader", "spec", "path", "annotations", "warningregistry",
        "conditional_annotations",
    )
)  # fmt: skip
_OF_AN_ENUM = ("_member_", "_value2member_", "_unhashable_", "_hashable_", "_inverted_")
_CLOSURE, _DEFAULT = "<closure> ", "<default> "
CLASS_KEY = "<class>"
"""Among an object's variables: its class."""


def is_dunder(name: Any) -> bool:
    return type(name) is str and name[:2] == name[-2:] == "__"


def plain_name(key: Any) -> str:
    """A variable's name as code has it."""
    return str(key).rpartition("> ")[2]


class Place:
    """By itself, something that has no parts: it can only be named."""

    __slots__ = (
        "aliases", "changed", "digest", "items", "layout", "library", "links", "parent", "rebuilt",
        "refill", "step", "touched", "value", "variables",
    )  # fmt: skip

    def __init__(self, value: Any) -> None:
        self.value = value
        self.parent: Place | None = None
        self.step: Any = None
        """From the parent: a name, a key in a tuple, or a position. For a root, its name."""
        self.aliases: tuple[tuple[Place, Any], ...] = ()
        self.library = False
        """It belongs to a library, which may change it for itself."""
        self.layout: Layout | None = None
        self.variables: dict[Any, Any] = {}
        self.items: list[Any] = []
        """These two are as the import left them."""
        self.links: dict[str, Any] = {}
        """What else can be reached from it."""
        self.digest: tuple[int, bool] | None = None
        self.changed: dict[Any, None] = {}
        """The variables that snapshots hold. One that gets its first value back stays here."""
        self.refill = False
        """Snapshots hold its items."""
        self.rebuilt = False
        """It is immutable, and snapshots hold its items because something in one has changed."""
        self.touched = False
        """Snapshots hold a change to it, or to something in it."""

    def read(self) -> dict[Any, Any]:
        return {}

    def write(self, key: Any, value: Any) -> None:
        raise NotImplementedError

    def read_items(self) -> list[Any]:
        return []

    def differs_inside(self) -> bool:
        return False

    def accept(self) -> None:
        """Take it as it is now for what the import made."""
        self.variables, self.items, self.digest = self.read(), self.read_items(), None

    def accept_one(self, key: Any, value: Any) -> None:
        """Likewise for one variable, or with no key for its contents."""
        self.digest = None
        if key is None:
            variables = self.variables
            self.accept()
            self.variables = variables
        elif value is ABSENT:
            del self.variables[key]
        else:
            self.variables[key] = value

    def differences(self) -> dict[Any, Any]:
        now, first = self.read(), self.variables
        same_names = len(now) == len(first) and all(map(is_, now, first))
        if same_names and all(map(is_, now.values(), first.values())):
            return {}
        found = {key: now.get(key, ABSENT) for key in {**first, **now}}
        return {key: new for key, new in found.items() if new is not first.get(key, ABSENT)}

    def children(self) -> Iterator[tuple[Any, Any]]:
        """Each step, with what it led to at first."""
        yield from ((k, v) for k, v in self.variables.items() if type(k) is str)
        start = self.layout.keys_from if self.layout else None
        if not SCALARS.issuperset(map(type, self.items)):
            for at, item in enumerate(self.items):
                is_a_value = start is not None and at > start and (at - start) % 2
                key = self.items[at - 1]
                yield (key,) if is_a_value and _is_a_plain_key(key) else at, item

    def title(self, key: Any = None) -> str:
        steps, place = [] if key is None else [key], self
        while place.parent and not isinstance(place, Module | Class):
            steps += [] if str(place.step)[-1:] == ">" else [place.step]
            place = place.parent
        text = place.value.__qualname__ if isinstance(place, Class) else ""
        if isinstance(place, Foreign | Module) and place.step:
            text = place.value.__name__
        for step in reversed(steps):
            if type(step) is str:
                text += f".{plain_name(step)}"
            else:
                text += f"[{step[0]!r}]" if type(step) is tuple else "[...]"
        return text.lstrip(".")


def _is_a_plain_key(key: Any) -> bool:
    if type(key) is str:
        return key.isprintable()
    return type(key) is bytes or (type(key) is int and key.bit_length() < 64)


class Module(Place):
    __slots__ = ()

    def read(self) -> dict[Any, Any]:
        found = dict(vars(self.value))
        for name in _OF_A_MODULE:
            found.pop(name, None)
        return found

    def write(self, key: Any, value: Any) -> None:
        layouts.set_attribute(self.value, key, value)


class Class(Place):
    __slots__ = ("ignored",)

    def __init__(self, value: Any, is_bookkeeping: Callable[[Any], bool]) -> None:
        super().__init__(value)
        own = ("_abc_", "_is_protocol", *(_OF_AN_ENUM if issubclass(value, Enum) else ()))
        self.ignored = [
            name
            for name, member in vars(value).items()
            if name.startswith(own) or is_bookkeeping(member)
            if not (issubclass(value, Enum) and type(member) is value)
        ]
        self.ignored += (
            name
            for name, member in vars(value).items()
            if is_dunder(name) and type(member) not in SCALARS and not inspect.isroutine(member)
        )

    def read(self) -> dict[Any, Any]:
        found = vars(self.value).copy()
        for name in self.ignored:
            found.pop(name, None)
        return found  # type: ignore[no-any-return]

    def write(self, key: Any, value: Any) -> None:
        if value is not ABSENT:
            type.__setattr__(self.value, key, value)
        elif key in vars(self.value):
            type.__delattr__(self.value, key)


class Function(Place):
    """Its variables are its attributes, its default arguments and perhaps its closure."""

    __slots__ = ("_with_closure",)

    def __init__(self, value: Any, with_closure: bool) -> None:
        super().__init__(value)
        self._with_closure = with_closure

    def read(self) -> dict[Any, Any]:
        function = self.value
        found = dict(vars(function))
        if function.__defaults__ or function.__kwdefaults__:
            found.update((_DEFAULT + name, value) for name, value in defaults(function).items())
        if function.__closure__ and self._with_closure:
            for name, cell in zip(function.__code__.co_freevars, function.__closure__, strict=True):
                with suppress(ValueError):
                    found[_CLOSURE + name] = cell.cell_contents
        return found

    def write(self, key: Any, value: Any) -> None:
        function, name = self.value, plain_name(key)
        if key.startswith(_DEFAULT):
            set_default(function, name, value)
        elif not key.startswith(_CLOSURE):
            layouts.set_attribute(function, key, value)
        elif name in (names := function.__code__.co_freevars):
            cell = function.__closure__[names.index(name)]
            cell.cell_contents = value
            if value is ABSENT:
                del cell.cell_contents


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


class Data(Place):
    """A container, a record, or an object of one of the app's classes."""

    __slots__ = ("_has_attributes",)

    def __init__(self, value: Any, layout: Layout | None) -> None:
        super().__init__(value)
        self.layout = layout
        cls = type(value)
        self._has_attributes = cls.__module__ != "builtins" and not (layout and layout.whole)

    def read(self) -> dict[Any, Any]:
        if not self._has_attributes:
            return {}
        value = self.value
        found = dict(vars(value)) if isinstance(value, threading.local) else {}
        found |= layouts.attributes(value)
        if issubclass(type(value), Enum):
            found.pop("_inverted_", None)  # Python keeps the answer to `~` there.
        return found | {CLASS_KEY: type(value)}

    def write(self, key: Any, value: Any) -> None:
        if key == CLASS_KEY:
            vars(object)["__class__"].__set__(self.value, value)
        elif not isinstance(self.value, threading.local):
            layouts.set_attribute(self.value, key, value)
        elif value is ABSENT:
            vars(self.value).pop(key, None)
        else:
            vars(self.value)[key] = value

    def read_items(self) -> list[Any]:
        layout = self.layout
        return list(layout.items(self.value)) if layout and not layout.flat else []

    def differs_inside(self) -> bool:
        if not (self.layout and self.layout.fill):
            return False
        now, first = self.read_items(), self.items
        if len(now) != len(first):
            return True
        # A deque makes its `maxlen` anew each time.
        return not all(map(is_, now, first)) and not all(map(_is_same, now, first))


def _is_same(one: Any, other: Any) -> bool:
    return one is other or (type(one) is type(other) in (int, str, bytes) and one == other)


class Sealed(Data):
    """Its contents cannot be listed, so `stamp` stands for them."""

    __slots__ = ("_differs", "_stamp")

    def __init__(self, value: Any, stamp: Callable[[Any], Callable[[], bool]], own: bool) -> None:
        layout = layouts.layout_of(type(value))
        super().__init__(value, layout if layout and layout.flat else None)
        self._has_attributes, self._stamp = own, stamp

    def accept(self) -> None:
        super().accept()
        self._differs = self._stamp(self.value)

    def differs_inside(self) -> bool:
        return self._differs()


class Headers(Data):
    """Those of a client of httpx or requests. Each is a variable, so that a snapshot has only the
    ones that the object has changed, and no login of the import's."""

    __slots__ = ()
    CLASSES = ("httpx", "Headers"), ("requests", "CaseInsensitiveDict")

    def __init__(self, value: Any) -> None:
        super().__init__(value, None)
        self.library = True

    def read(self) -> dict[Any, Any]:
        """One that has the import's value is unchanged, whatever the case of its key."""
        first = {key.lower(): (key, value) for key, value in self.variables.items()}
        pairs = ((first.get(now[0].lower(), now), now) for now in self._entries().items())
        return dict(was if _is_same(was[1], now[1]) else now for was, now in pairs)

    def _entries(self) -> dict[Any, Any]:
        """Asking httpx for text would fix its encoding, and lose the case of the keys."""
        if not hasattr(self.value, "raw"):
            return dict(self.value)
        found: dict[bytes, list[bytes]] = {}
        for key, value in self.value.raw:
            found.setdefault(key.lower(), [key]).append(value)
        return {os.fsdecode(key): os.fsdecode(b", ".join(rest)) for key, *rest in found.values()}

    def write(self, key: Any, value: Any) -> None:
        if value is ABSENT:
            if key in self._entries():  # It may have been set again in another case.
                del self.value[key]
        elif hasattr(headers := self.value, "raw"):  # Latin-1 takes any bytes there as they are.
            encoding, headers.encoding = vars(headers).get("_encoding"), "latin-1"
            headers[key] = os.fsencode(value).decode("latin-1")
            headers.encoding = encoding
        else:
            self.value[key] = value

    def title(self, key: Any = None) -> str:
        return super().title()


class Foreign(Place):
    """A library's module, class or resource. Only the names that the app's code has count."""

    __slots__ = ("names",)

    def __init__(self, value: Any) -> None:
        super().__init__(value)
        self.library = True
        self.names: Collection[str] | None = ()
        """None for all the public ones."""

    def space(self) -> Any:
        return layouts.space_of(self.value) or {}

    def read(self) -> dict[Any, Any]:
        space = self.space()
        if self.names is None:
            return {k: v for k, v in list(space.items()) if not k.startswith("_")}
        return {name: space[name] for name in sorted(space.keys() & self.names)}

    def write(self, key: Any, value: Any) -> None:
        if isinstance(self.value, type):
            Class.write(self, key, value)  # type: ignore[arg-type]
        else:
            layouts.set_attribute(self.value, key, value)
