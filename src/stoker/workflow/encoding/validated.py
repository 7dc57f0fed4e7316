"""A tool's argument that has been through its validators already, as a framework's hook leaves it.

It travels as an object's snapshot does, so no validator, serializer or annotation has a say in
what arrives. Its key is its parameter's name with `MARK` behind it. Only a `Validated` can be sent
so, which neither a model nor a client can make.

A lock or a lambda cannot travel. If the validators made it, the sandbox runs them on what the model
wrote, and takes it from the same place in their result. That is no way for a client or the like,
since nothing shows whether the hook has changed its inside.
"""

import asyncio
import gc
import re
import threading
from collections import Counter
from collections.abc import Callable, Sequence
from datetime import date, timedelta
from decimal import Decimal
from enum import Enum
from types import CellType, FunctionType, ModuleType
from typing import Any, NamedTuple, get_type_hints

import msgspec

from stoker.errors import BadRequest
from stoker.workflow.encoding.codecs import Codec
from stoker.workflow.encoding.records import all_types_within
from stoker.workflow.objects.graph.layouts import (
    ABSENT,
    SCALARS,
    attributes,
    layout_of,
    tuple_fields,
)
from stoker.workflow.objects.graph.names import Finder
from stoker.workflow.objects.graph.reader import GraphReader
from stoker.workflow.objects.graph.records import fields_of
from stoker.workflow.objects.graph.stored import Graph, GraphNode
from stoker.workflow.objects.graph.unknown import UnknownParts
from stoker.workflow.objects.graph.writer import GraphWriter, Unsavable
from stoker.workflow.objects.imported import Imported, are_same
from stoker.workflow.objects.kinds import can_be_copied, is_a_value

MARK = " (validated)"

_ANNOTATED = "<annotation>"
"""In place of a module: the class is one that the parameter's annotation leads to."""
_FIXTURE = "<fixture>"
"""In place of a module: the name is the place of a `Fixture`."""
_WRITTEN = "written"
_LOCKS = type(threading.Lock()), type(threading.RLock()), asyncio.Lock
_CONSTANTS = type, ModuleType, Enum, Decimal, date, timedelta, re.Pattern, *_LOCKS


class Fixture(NamedTuple):
    """A lock, or a function that holds only constants, within a validated value."""

    part: Any
    place: str
    """In JSON: the name of its class, and then the attributes and positions that lead to it."""
    constants: list[Any]

    def is_as_made(self) -> bool:
        return are_same(self.constants, _constants_in(self.part) or [])


class Validated(NamedTuple):
    value: Any
    fixtures: Sequence[Fixture] = ()
    written: Any = None
    """What the validators made the fixtures from."""


def is_data(part: Any) -> bool:
    return (is_a_value(cls := type(part)) or can_be_copied(cls, "")) and not isinstance(part, type)


def fixtures_of(value: Any) -> list[Fixture]:
    found, seen = list[Fixture](), set[int]()
    waiting: list[tuple[Any, tuple[str | int, ...]]] = [(value, ())]
    for part, path in waiting:
        if type(part) in SCALARS or isinstance(part, type | Enum) or id(part) in seen:
            continue
        seen.add(id(part))
        if isinstance(part, (*_LOCKS, FunctionType)):
            if (constants := _constants_in(part)) is not None:
                place = msgspec.json.encode([type(part).__qualname__, *path]).decode()
                found.append(Fixture(part, place, constants))
        elif is_data(part):
            waiting += ((inner, (*path, step)) for step, inner in _steps_from(part).items())
    return found


def _steps_from(part: Any) -> dict[str | int, Any]:
    """A set's items are left out, since another process has them in another order."""
    layout = None if isinstance(part, set | frozenset) else layout_of(type(part))
    items = enumerate(layout.items(part) if layout and not layout.flat else ())
    named = [(name, inner) for name, inner in attributes(part).items() if type(name) is str]
    return dict([*items, *named])


def _constants_in(start: Any) -> list[Any] | None:
    """All that it holds, but for globals. None if some of that could change unseen, as a list or
    the value's own `self` can."""
    parts, seen = [start], set[int]()
    for part in parts:
        if type(part) in SCALARS or isinstance(part, _CONSTANTS) or id(part) in seen:
            continue
        seen.add(id(part))
        if type(part) is FunctionType:
            named = (part.__kwdefaults__ or {}) | vars(part)
            parts += part.__closure__, part.__defaults__, *named, *named.values()
        elif type(part) in (tuple, CellType):
            parts += gc.get_referents(part)
        else:
            return None
    return parts


class ValidatedCodec:
    """A replay must write the same bytes after a deploy has renamed the app's modules to keep an
    earlier version. So the tool's module, and those of its annotation's classes, are not named."""

    def __init__(self, function: Callable[..., Any], parameter: str, plain: Codec) -> None:
        self._plain = plain
        self._imported = Imported("")  # No global is listed, so every value is copied.
        self._imported.home = function.__module__
        hint = get_type_hints(function, include_extras=True).get(parameter)
        classes = [each for each in all_types_within(hint) if isinstance(each, type)]
        counts = Counter(each.__qualname__ for each in classes)
        self._classes = {it.__qualname__: it for it in classes if counts[it.__qualname__] == 1}

    def encode(self, given: Any, what: str, holes: list[Any] | None = None) -> bytes:
        if type(given) is not Validated:
            raise BadRequest(f"{what} is given under another name")
        writer = _Writer(self._imported, self._classes, given.fixtures)
        try:
            writer.add("", given.value, what)
            if given.fixtures:
                writer.add(_WRITTEN, bytes(self._plain.encode(given.written, what)), what)
            graph = writer.finish()
        except Unsavable as error:
            raise BadRequest(str(error).partition(". ")[0]) from None  # Its advice is for objects.
        graph.home = ""
        return msgspec.json.encode(msgspec.msgpack.encode(graph))

    def decode(self, data: Any, what: str) -> Any:
        graph = msgspec.msgpack.decode(msgspec.json.decode(data, type=bytes), type=Graph)
        reader = GraphReader(object, self._imported, graph, unknown := UnknownParts())
        written = graph.values.get(_WRITTEN)
        original = written and self._plain.decode(written, what)
        reader._finder = _Finder(self._imported, graph, self._classes, original)
        value = reader.read()[""]
        if unknown.lost:
            raise BadRequest(f"{what} holds a {unknown.lost[0]._lost_name}, which cannot be found")
        return value


class _Writer(GraphWriter):
    def __init__(
        self, imported: Imported, classes: dict[str, type], fixtures: Sequence[Fixture]
    ) -> None:
        super().__init__(imported)
        self._annotated = classes
        self._places = {id(each.part): each.place for each in fixtures}

    def _by_name(self, value: Any) -> GraphNode | None:
        if isinstance(value, type) and self._annotated.get(value.__qualname__) is value:
            fields = tuple_fields(value) or fields_of(value)
            return self._named(_ANNOTATED, value.__qualname__, fields)
        if place := self._places.get(id(value)):
            return self._named(_FIXTURE, place)
        return super()._by_name(value)


class _Finder(Finder):
    def __init__(
        self, imported: Imported, graph: Graph, classes: dict[str, type], original: Any
    ) -> None:
        super().__init__(imported, graph)
        self._annotated, self._original = classes, original

    def named(self, key: str, qualified_name: str, *then: Any, **named: Any) -> Any:
        if key == _ANNOTATED:
            return self._annotated[qualified_name]
        if key == _FIXTURE:
            part, (kind, *path) = self._original, msgspec.json.decode(qualified_name)
            for step in path:
                part = _steps_from(part).get(step)
            return part if type(part).__qualname__ == kind else ABSENT
        return super().named(key, qualified_name, *then, **named)
