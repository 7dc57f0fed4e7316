"""A tool's argument that has been through its validators already, as a framework's hook leaves it.

It travels as an object's snapshot does, so no validator, serializer or annotation has a say in
what arrives. Its key is its parameter's name with `MARK` behind it. Only a `Validated` can be sent
so, which neither a model nor a client can make.
"""

from collections import Counter
from collections.abc import Callable
from typing import Any, NamedTuple, get_type_hints

import msgspec

from stoker.errors import BadRequest
from stoker.workflow.encoding.records import all_types_within
from stoker.workflow.objects.graph.layouts import tuple_fields
from stoker.workflow.objects.graph.names import Finder
from stoker.workflow.objects.graph.reader import GraphReader
from stoker.workflow.objects.graph.records import fields_of
from stoker.workflow.objects.graph.stored import Graph, GraphNode
from stoker.workflow.objects.graph.unknown import UnknownParts
from stoker.workflow.objects.graph.writer import GraphWriter, Unsavable
from stoker.workflow.objects.imported import Imported

MARK = " (validated)"

_ANNOTATED = "<annotation>"
"""In place of a module: the class is one that the parameter's annotation leads to."""


class Validated(NamedTuple):
    value: Any


class ValidatedCodec:
    """A replay must write the same bytes after a deploy has renamed the app's modules to keep an
    earlier version. So the tool's module, and those of its annotation's classes, are not named."""

    def __init__(self, function: Callable[..., Any], parameter: str) -> None:
        self._imported = Imported("")  # No global is listed, so every value is copied.
        self._imported.home = function.__module__
        hint = get_type_hints(function, include_extras=True).get(parameter)
        classes = [each for each in all_types_within(hint) if isinstance(each, type)]
        counts = Counter(each.__qualname__ for each in classes)
        self._classes = {it.__qualname__: it for it in classes if counts[it.__qualname__] == 1}

    def encode(self, given: Any, what: str, holes: list[Any] | None = None) -> bytes:
        if type(given) is not Validated:
            raise BadRequest(f"{what} is given under another name")
        writer = _Writer(self._imported, self._classes)
        try:
            writer.add("", given.value, what)
            graph = writer.finish()
        except Unsavable as error:
            raise BadRequest(str(error).partition(". ")[0]) from None  # Its advice is for objects.
        graph.home = ""
        return msgspec.json.encode(msgspec.msgpack.encode(graph))

    def decode(self, data: Any, what: str) -> Any:
        graph = msgspec.msgpack.decode(msgspec.json.decode(data, type=bytes), type=Graph)
        reader = GraphReader(object, self._imported, graph, unknown := UnknownParts())
        reader._finder = _Finder(self._imported, graph, self._classes)
        value = reader.read()[""]
        if unknown.lost:
            raise BadRequest(f"{what} holds a {unknown.lost[0]._lost_name}, which cannot be found")
        return value


class _Writer(GraphWriter):
    def __init__(self, imported: Imported, classes: dict[str, type]) -> None:
        super().__init__(imported)
        self._annotated = classes

    def _by_name(self, value: Any) -> GraphNode | None:
        if isinstance(value, type) and self._annotated.get(value.__qualname__) is value:
            fields = tuple_fields(value) or fields_of(value)
            return self._named(_ANNOTATED, value.__qualname__, fields)
        return super()._by_name(value)


class _Finder(Finder):
    def __init__(self, imported: Imported, graph: Graph, classes: dict[str, type]) -> None:
        super().__init__(imported, graph)
        self._annotated = classes

    def named(self, key: str, qualified_name: str, *then: Any, **named: Any) -> Any:
        if key == _ANNOTATED:
            return self._annotated[qualified_name]
        return super().named(key, qualified_name, *then, **named)
