"""Writes values as a graph. It calls none of the app's code, and does not recurse."""

from __future__ import annotations

import inspect
import logging
import sys
import typing
from collections import deque
from collections.abc import Callable, Collection, Iterable, Mapping
from datetime import tzinfo
from enum import Enum, Flag
from functools import cached_property
from itertools import chain
from types import BuiltinFunctionType, FunctionType, ModuleType, UnionType
from typing import Any

from msgspec.structs import replace

from stoker.workflow.encoding.models import is_model
from stoker.workflow.encoding.ordered import OrderedSet
from stoker.workflow.objects.graph import layouts, paths, stored
from stoker.workflow.objects.graph.fitting import fields_in
from stoker.workflow.objects.graph.layouts import ABSENT, Layout
from stoker.workflow.objects.graph.lost import Lost
from stoker.workflow.objects.graph.stored import Edit, Graph, Node, Origin, Path
from stoker.workflow.objects.image import Image
from stoker.workflow.objects.kinds import (
    Kind,
    can_be_copied,
    is_a_resource,
    is_standard,
    is_transparent,
    kind_of,
)
from stoker.workflow.objects.places import Data, Place, is_dunder
from stoker.workflow.rules import current_rules

Hide = Callable[[Any, str, bool], list[Any] | None]
"""Given text or bytes, its variable, and whether that is outside the object: a secret's items."""
_ADDRESS_LEAST = 1 << 32
_AS_THEY_ARE = frozenset({type(None), bool, float})


class Unsavable(Exception):
    def __init__(self, title: str, value: Any, why: str = "") -> None:
        super().__init__(title)
        self.title, self.value = title, value
        self.why = why or f"it holds a {type(value).__name__}"


class Writer:
    def __init__(
        self, image: Image, hide: Hide | None = None, anchors: Mapping[int, Path] | None = None
    ) -> None:
        """`anchors` has paths from the object, for values that the reader has one of already."""
        self._image, self._hide, self._anchors = image, hide, anchors or {}
        self._graph = Graph(home=image.home, source=image.source)
        self._numbers: dict[int, int] = {}
        self.met: list[Any] = []
        """The value of each node."""
        self.ends: list[tuple[str, int, int]] = []
        """Each variable, the number of nodes once it was written, and its size if it is text."""
        self.unordered: list[Any] = []
        """The built-in sets whose order is the object's to keep."""
        self.left_out: list[Any] = []
        """The resources in cached properties."""
        self._waiting: deque[tuple[Any, bool, bool]] = deque()
        self._spaces: dict[int, list[tuple[Node, Any]]] = {}
        self._exempt: set[int] = set()
        self._title, self._outside = "", False
        self._inner = False
        """It is writing the private parts of a library's value."""

    @property
    def ids(self) -> Collection[int]:
        """Of the values that it has written."""
        return self._numbers.keys()

    def holds(self, value: Any) -> bool:
        return id(value) in self._numbers

    def add(self, name: str, value: Any, title: str, outside: bool = False) -> None:
        self._graph.values[name] = self._write(value, title, outside)

    def add_object(self, instance: Any, attributes: Mapping[Any, Any]) -> None:
        cls = type(instance)
        self._graph.values[stored.SELF] = self._value(instance)
        self._waiting.clear()
        node = self._graph.nodes[0]
        if (layout := layouts.layout_of(cls)) is None or layout.fill is None:
            raise Unsavable(cls.__name__, instance, "one of its bases is a built-in type")
        node.kind = layout.name
        node.items = [self._write(item, cls.__name__) for item in layout.items(instance)]
        self._note_space(node, instance)
        self.add_attributes(instance, attributes)

    def add_attributes(self, instance: Any, attributes: Mapping[Any, Any]) -> None:
        for name, value in self._kept(instance, attributes):
            title = f"{type(instance).__name__}.{name}"
            self._graph.nodes[0].attributes += (self._write(v, title) for v in (name, value))

    def add_changes(self, places: Iterable[Place]) -> None:
        for place in places:
            if place.refill:
                self._write(place.value, place.title(), outside=True)
            if not place.changed:
                continue
            now, edit = place.read(), Edit(self._paths(place))
            for key in place.changed:
                if (value := now.get(key, ABSENT)) is ABSENT:
                    edit.deleted.append(self._write(key, place.title(key)))
                else:
                    edit.assigned += (self._write(v, place.title(key), True) for v in (key, value))
            self._graph.edits.append(edit)

    def add_edit(self, edit: Edit) -> None:
        """One that had no place in this version. Its values stand for themselves."""
        assigned = [self._write(value, "a variable", True) for value in edit.assigned]
        self._graph.edits.append(replace(edit, assigned=assigned))

    def finish(self) -> Graph:
        for key, owners in list(self._spaces.items()):
            if len(owners) > 1 or key in self._numbers or key in self._image.places:
                for node, space in owners:
                    node.space = self._write(space, self._title)
        return self._graph

    def _write(self, value: Any, title: str, outside: bool = False) -> Any:
        self._title, self._outside, self._inner = title, outside, False
        written = self._value(value)
        size = len(value) if type(value) in (str, bytes) else 0
        while self._waiting:
            value, self._outside, self._inner = self._waiting.popleft()
            try:
                node = self._node(value)
            except TypeError as error:
                raise Unsavable(title, value, f"it holds {error}") from None
            self._graph.nodes[self._numbers[id(value)]] = node
        self.ends.append((title, len(self.met), size))
        return written

    def _value(self, value: Any) -> Any:
        cls = type(value)
        if cls in _AS_THEY_ARE:
            return value
        if cls is int:
            if value.bit_length() >= 64:
                return self._extra(stored.LONG, [hex(value)])
            if value >= _ADDRESS_LEAST and value in self._numbers:
                return self._extra(stored.ADDRESS, [[self._numbers[value]]])
            return value
        if cls is str or cls is bytes:
            if self._hide and (pieces := self._hide(value, self._title, self._outside)):
                return self._extra(stored.SECRET, list(map(self._text, pieces)))
            return self._text(value)
        if (number := self._numbers.get(id(value))) is None:
            number = self._numbers[id(value)] = len(self.met)
            self.met.append(value)
            self._graph.nodes.append(Node(""))
            self._waiting.append((value, self._outside, self._inner))
        return [number]

    def _text(self, text: Any) -> Any:
        if type(text) is str and not text.isascii():
            try:
                text.encode()
            except UnicodeError:
                return self._extra(stored.ODD_TEXT, [text.encode(errors="surrogatepass")])
        return text

    def _extra(self, kind: str, items: list[Any]) -> list[int]:
        self.met.append(None)
        self._graph.nodes.append(Node(kind, items))
        return [len(self.met) - 1]

    def _values(self, values: Iterable[Any]) -> list[Any]:
        return list(map(self._value, values))

    def _paths(self, place: Place) -> list[Path]:
        found = paths.paths_to(self._image, place)
        for path in found:
            self._route(path[0])
        return found

    def _route(self, module: str) -> None:
        image, routes = self._image, self._graph.routes
        while module in image.routes and module not in routes:
            place = image.places[id(sys.modules[module])]
            routes[module] = paths.path_to(image, *image.routes[module], place)
            module = routes[module][0]

    def _node(self, value: Any) -> Node:
        cls, place = type(value), self._image.places.get(id(value))
        if cls is Lost:
            lost: Node = value._lost_node
            return replace(
                lost,
                items=self._values(lost.items),
                cls=self._value(lost.cls),
                attributes=self._values(lost.attributes),
            )
        if issubclass(cls, Enum):
            if issubclass(cls, Flag):
                return Node(stored.MEMBER, self._values([cls, value._value_]))
            return Node(stored.MEMBER, self._values([cls, value._name_, stored.mark_of(value)]))
        if node := self._by_name(value):
            return node
        layout = layouts.layout_of(cls)
        copyable = can_be_copied(cls, self._image.package)
        if place:
            return self._imported(place, layout, copyable)
        if node := self._by_other_means(value, copyable):
            return node
        if self._inner and not (copyable or is_standard(cls)):
            copyable = not is_a_resource(value, self._image.package)
        if layout is None or not copyable:
            raise Unsavable(self._title, value)
        node = self._copy(value, layout)
        if id(value) in self._anchors:
            node.origin = Origin([self._anchors[id(value)]])
        return node

    def _by_name(self, value: Any) -> Node | None:
        cls, name = type(value), ""
        if issubclass(cls, ModuleType):
            module = value.__name__
        elif cls in (FunctionType, BuiltinFunctionType) or issubclass(cls, type):
            module, name = value.__module__, value.__qualname__
            if is_model(value) and (generic := value.__pydantic_generic_metadata__)["origin"]:
                return Node(stored.GENERIC, self._values([generic["origin"], *generic["args"]]))
        else:
            return None
        if paths.look_up(sys.modules.get(module, ABSENT), name) is not value:
            return None
        package = module.partition(".")[0]
        exported = getattr(sys.modules.get(package), "__dict__", {}).get(name)
        if exported is value and not self._image.is_the_apps(module):
            module = package  # A library may move it from one of its own modules to another.
        fields = fields_in(value, self._image) if issubclass(cls, type) else ()
        return self._named(module, name, fields)

    def _named(self, module: str, name: str, fields: Iterable[str] = ()) -> Node:
        self._route(module)
        return Node(stored.NAMED, [paths.module_key(self._image, module), name, *fields])

    def _by_other_means(self, value: Any, copyable: bool) -> Node | None:
        cls = type(value)
        if issubclass(cls, logging.Logger) and logging.getLogger(value.name) is value:
            if any(each not in self._image.log_handlers for each in value.handlers):
                why = "it holds a logger with a handler that the import did not add"
                raise Unsavable(self._title, value, why)
            return Node(layouts.LOGGER.name, [value.name])
        if issubclass(cls, tzinfo) and not copyable:
            return Node(layouts.ZONE.name, self._values(layouts.ZONE.items(value)))
        if cls.__module__ in ("typing", "types") and (generic := typing.get_origin(value)):
            generic = typing.Union if generic is UnionType else generic
            return Node(stored.GENERIC, self._values([generic, *typing.get_args(value)]))
        if cls is object or not copyable:  # It may be a marker, such as `dataclasses.MISSING`.
            library = cls.__module__
            for module in (self._image.home, library, library.partition(".")[0]):
                for name, each in list(getattr(sys.modules.get(module), "__dict__", {}).items()):
                    if each is value and kind_of(value, self._image.package) is not Kind.RESOURCE:
                        is_a_marker = not layouts.attributes(value) and not hasattr(cls, "__next__")
                        if is_a_marker and (module != self._image.home or cls is object):
                            return self._named(module, name)
        return None

    def _imported(self, place: Place, layout: Layout | None, copyable: bool) -> Node:
        """Small data is copied as well, so that the object keeps it if a deploy changes it."""
        origin = Origin(self._paths(place), 0, place.touched and not place.rebuilt, place.refill)
        if place.refill and not (layout and layout.fill and (copyable or layout.flat)):
            why = f"it is a {type(place.value).__name__}, and has changed inside"
            raise Unsavable(self._title, type(place.value), why)
        is_whole = False
        if type(place) is Data and copyable and not place.library:
            origin.digest, is_whole = paths.first_digest(self._image, place)
            is_whole |= place.rebuilt or paths.has_positions(origin.paths[0])
        if layout is None or not (is_whole or place.refill):
            return Node(stored.IMPORTED, origin=origin)
        self._outside = True
        if not place.refill or place.library:
            self._exempt.add(id(place.value))
        return replace(self._copy(place.value, layout), origin=origin)

    def _copy(self, value: Any, layout: Layout) -> Node:
        cls = type(value)
        if layout.whole and self._image.is_the_apps(cls.__module__) and layouts.space_of(value):
            raise TypeError(f"a {cls.__name__} with attributes of its own")
        if not is_transparent(cls, self._image.package):
            self._inner = True
        elif self._image.is_the_apps(cls.__module__):
            self._inner = False
        if cls in (set, frozenset) and not self._inner and id(value) not in self._exempt:
            self.unordered.append(value)
        elif cls is OrderedSet:
            value.rehash()
        node = Node(layout.name, self._values(layout.items(value)))
        if cls is not layout.base:
            node.cls = self._value(cls)
        if not layout.whole and (held := layouts.attributes(value)):
            if isinstance(value, logging.LogRecord):
                held |= self._formatted(value)
            self._exempt.update(id(part) for name, part in held.items() if is_dunder(name))
            node.attributes = self._values(chain(*self._kept(value, held)))
        if not layout.whole and id(value) not in self._image.places:
            self._note_space(node, value)
        return node

    def _formatted(self, record: logging.LogRecord) -> dict[str, Any]:
        """Text takes the place of what cannot be saved, as when `logging` sends a record away."""
        found: dict[str, Any] = {}
        if type(record.exc_info) is tuple:
            text = record.exc_text or logging.Formatter().formatException(record.exc_info)
            found |= {"exc_info": None, "exc_text": text}
        if not can_be_saved(self._image, [record.msg, record.args]):
            found |= {"msg": record.getMessage(), "args": ()}
        return found

    def _note_space(self, node: Node, value: Any) -> None:
        if (space := layouts.space_of(value)) is not None:
            self._spaces.setdefault(id(space), []).append((node, space))

    def _kept(self, owner: Any, attributes: Mapping[Any, Any]) -> list[tuple[Any, Any]]:
        """A `cached_property` makes its resource again. Only under rules 3 is it watched inside,
        which an object of the app's own class needs."""
        package = self._image.package
        kept = {
            name: value
            for name, value in attributes.items()
            if type(value) in layouts.SCALARS
            or can_be_copied(type(value), package)
            or type(inspect.getattr_static(type(owner), str(name), None)) is not cached_property
            or not is_a_resource(value, package)
            or (kind_of(value, package) is not Kind.RESOURCE and current_rules() < 3)
        }
        self.left_out += (value for name, value in attributes.items() if name not in kept)
        return list(kept.items())


def can_be_saved(image: Image, value: Any) -> bool:
    try:
        Writer(image).add("", value, "")
    except Unsavable:
        return False
    return True
