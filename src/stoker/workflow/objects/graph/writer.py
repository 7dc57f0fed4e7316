"""Writes values as a graph. It does not recurse, so they may be nested to any depth."""

from __future__ import annotations

import asyncio
import io
import logging
import queue
import sqlite3
import sys
import traceback
import typing
import weakref
from collections import deque
from collections.abc import Container, Iterable, Mapping
from contextlib import suppress
from datetime import tzinfo
from enum import Enum, Flag
from functools import cached_property
from itertools import chain
from types import BuiltinFunctionType, FunctionType, GeneratorType, ModuleType, UnionType
from typing import Any

from msgspec import msgpack
from msgspec.structs import replace
from xxhash import xxh3_64_intdigest

from stoker.errors import StokerError
from stoker.workflow.encoding.models import is_model
from stoker.workflow.encoding.ordered import OrderedSet
from stoker.workflow.objects.graph import hashing, layouts, stored
from stoker.workflow.objects.graph.layouts import ABSENT, ValueLayout, per_class
from stoker.workflow.objects.graph.lost import Lost, Tripwire
from stoker.workflow.objects.graph.names import (
    digest_of_classes,
    goes_by_name,
    look_up,
    namesakes_of,
)
from stoker.workflow.objects.graph.records import fields_of
from stoker.workflow.objects.graph.stored import Graph, GraphNode
from stoker.workflow.objects.graph.unknown import UnknownParts
from stoker.workflow.objects.imported import Imported
from stoker.workflow.objects.kinds import can_be_copied, is_a_handle, is_standard, is_transparent
from stoker.workflow.objects.resources import Resources
from stoker.workflow.rules import EXACT_RULES, current_rules

_KEEP_THE_PROCESS = "Give the class `snapshot` and `restore` methods, so that it keeps its process"
TEMPORARY = f"it names a temporary file or folder, which only this machine has. {_KEEP_THE_PROCESS}"
_FOR_A_HANDLE = (
    "If it must remember something, such as a login or rows in memory, give the class `snapshot` "
    "and `restore` methods. Otherwise open it in the method that uses it, or in a plain "
    "`@property`. An HTTP client can also be made when the app is imported"
)
_FOR_CODE = "Use one that has a name at the top of a module, and not a lambda or a local one"
_FOR_THE_REST = (
    "Convert it to data, as with `list(...)`, `.tolist()` or a dict of the parts that you need. "
    "Or work it out in a plain `@property`, or give the class `snapshot` and `restore` methods"
)
_CHANGED = (
    "the call changed it, but the next call would get a new one from its `cached_property`. Make "
    "the change inside that property. If it must remember something, such as a login or rows in "
    "memory, give the class `snapshot` and `restore` methods"
)
_FOR_A_HASH = "Work the hash out each time, and do not cache it"
_OF_THE_RAISE = ("__cause__", "__context__", "obj")
"""These tell where an exception was raised, so it is not refused for what they hold."""
_STORES = (io.StringIO, io.BytesIO, queue.Queue, asyncio.Queue, sqlite3.Connection)
"""Handles that can hold the app's data, which their name would not save."""
_FOR_A_SNAPSHOT = "Have `snapshot` return only data, and make the rest in `__init__` or `restore`"
_ADDRESS_LEAST = 1 << 32
_AS_THEY_ARE = frozenset({type(None), bool, float})


class Unsavable(Exception):
    def __init__(self, title: str, why: str) -> None:
        super().__init__(f"{title} cannot be saved: {why}")


class GraphWriter:
    def __init__(
        self,
        imported: Imported,
        copies: bool = False,
        resources: Resources | None = None,
        known: Container[int] | None = None,
        unguarded: bool = False,
        unknown: UnknownParts | None = None,
        is_chosen: bool = True,
    ) -> None:
        """With `copies`, data that the import made is copied and not refused. With `known`, it
        only tries whether a value can be written, if those with these ids can. With
        `unguarded`, calls may have changed the globals, so a global's name does not save it.
        `is_chosen` says that the app's own `snapshot` has picked the values."""
        self._is_chosen = is_chosen
        self._unguarded, self._unknown = unguarded, unknown or UnknownParts()
        self._rebuilt: set[type] = set()
        """The immutable classes of which a copy has been made, as a trial."""
        self._imported, self._copies, self._known = imported, copies, known
        self._resources = resources or Resources()
        self._graph = Graph(home=imported.home)
        self._numbers: dict[int, int] = {}
        self.met: list[Any] = []
        """The value of each node."""
        self.classes: list[type] = []
        self.ends: list[tuple[str, int, int]] = []
        """Each variable, the number of nodes once it was written, and its size if it is text."""
        self._waiting: deque[tuple[Any, int, bool]] = deque()
        self._spaces: dict[int, list[tuple[GraphNode, Any]]] = {}
        self._copied: dict[type, ValueLayout] = {}
        """The classes that have turned out to be data."""
        self._notes: set[int] = set()
        """What libraries keep in the app's values, such as the set of a model's given fields."""
        finalizers = list(vars(weakref.finalize)["_registry"].values())
        self._finalized = {id(each.weakref()) for each in finalizers}
        self._stand_ins: dict[int, StokerError] = {}
        """By the `id` of each exception that led to another and is not data."""
        self._title = ""
        self._inner = False
        """It is writing the private parts of a library's value."""

    def add(self, name: str, value: Any, title: str) -> None:
        self._graph.values[name] = self._write(value, title)

    def add_object(self, instance: Any) -> None:
        cls = type(instance)
        self._graph.values[stored.SELF] = self._value(instance)
        self._waiting.clear()
        node, self._title = self._graph.nodes[0], cls.__name__
        if (layout := layouts.layout_of(cls)) is None or layout.fill is None:
            raise Unsavable(cls.__name__, "one of its bases is a built-in type")
        self._refuse_a_finalizer(instance, id(instance))
        node.kind = layout.name
        node.items = [self._write(item, cls.__name__) for item in layout.items(instance)]
        self._note_space(node, instance)
        held = layouts.attributes(instance)
        for name, value in self._kept(instance, held | self._carried(node, instance)):
            node.attributes += (self._write(v, f"{cls.__name__}.{name}") for v in (name, value))

    def finish(self) -> Graph:
        for key, owners in list(self._spaces.items()):
            is_borrowed = key in self._imported.made and key not in self._notes
            if len(owners) > 1 or key in self._numbers or is_borrowed:
                for node, space in owners:
                    node.space = self._write(space, self._title)
        return self._graph

    def _write(self, value: Any, title: str) -> Any:
        self._title, self._inner = title, False
        written = self._value(value)
        size = len(value) if type(value) in (str, bytes) else 0
        while self._waiting:
            value, key, self._inner = self._waiting.popleft()
            try:
                if self._known is None or key not in self._known:
                    self._graph.nodes[self._numbers[key]] = self._node(value, key)
            except TypeError as error:
                raise Unsavable(title, f"it holds {error}") from None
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
            return self._text(value)
        if cls is Tripwire:
            return self._text(str(value))
        if (number := self._numbers.get(key := id(value))) is None:
            number = self._numbers[key] = len(self.met)
            self.met.append(value)
            self._graph.nodes.append(GraphNode(""))
            self._waiting.append((value, key, self._inner))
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
        self._graph.nodes.append(GraphNode(kind, items))
        return [len(self.met) - 1]

    def _values(self, values: Iterable[Any]) -> list[Any]:
        write = self._value
        return [each if type(each) is str and each.isascii() else write(each) for each in values]

    def _node(self, value: Any, key: int) -> GraphNode:
        cls, imported = type(value), self._imported
        layout = self._copied.get(cls)
        if layout and not (key in imported.made or key in self._finalized):
            if cls is dict or cls is list:
                return GraphNode(layout.name, self._values(layout.items(value)))
            return self._copy(value, key, layout)
        if cls is Lost:
            lost: GraphNode = value._lost_node
            if lost.kind == stored.IMPORTED:
                raise Unsavable(self._title, f"it held {value._lost_name}, which cannot be found")
            return replace(
                lost,
                items=self._values(lost.items),
                cls=self._value(lost.cls),
                attributes=self._values(lost.attributes),
                origin=None,
            )
        if issubclass(cls, Enum):
            if issubclass(cls, Flag):
                return GraphNode(stored.MEMBER, self._values([cls, *_flag_items(value)]))
            if id(cls.__members__.get(getattr(value, "_name_", ""))) != key:
                return self._made_member(value)
            return GraphNode(
                stored.MEMBER, self._values([cls, value._name_, stored.mark_of(value)])
            )
        if node := self._by_name(value):
            return node
        layout, copyable = layouts.layout_of(cls), can_be_copied(cls, imported.package)
        if (cls is object or not copyable) and (node := self._from_its_library(value)):
            return node
        if key in imported.names and self._goes_by_name(value):
            return self._named(*imported.names[key])
        if self._inner and not (copyable or is_standard(cls)):
            copyable = not is_a_handle(cls, imported.package)
        if cls.__module__ == "tempfile":
            raise Unsavable(self._title, TEMPORARY)
        if layout is None or not copyable:
            raise Unsavable(self._title, self._why_not(value))
        if key in imported.made:
            self._check_imported(value, layout)
        self._refuse_a_finalizer(value, key)
        if cls is not object and can_be_copied(cls, imported.package):
            self._copied[cls] = layout
        node = self._copy(value, key, layout)
        is_constant = key in imported.names and imported.is_the_apps(cls.__module__)
        if is_constant and self._known is None and (digest := digest_of(value, imported)):
            module, name = self._named(*imported.names[key]).items
            node.constant = module, name, digest
        return node

    def _goes_by_name(self, value: Any) -> bool:
        if not goes_by_name(value, self._imported):
            return False
        cls, held = type(value), layouts.attributes(value)
        is_code = issubclass(cls, FunctionType | type) or "__wrapped__" in held
        is_a_marker = layouts.layout_of(cls) is layouts.OBJECT and not held
        if is_code or is_a_marker or not self._unguarded:
            return True
        is_a_client = is_a_handle(cls, self._imported.package) and not issubclass(cls, _STORES)
        if self._is_chosen and not is_a_client and current_rules() >= EXACT_RULES:
            return False  # The app asks for its contents, so they are copied or refused.
        if self._known is not None:
            return value is not self.met[0]
        return not self._can_write(value, known=())

    def _made_member(self, member: Any) -> GraphNode:
        cls, value = type(member), member._value_
        with suppress(Exception):  # From the enum's own `_missing_`.
            if type(value) in layouts.SCALARS and vars(cls(value)) == vars(member):
                return GraphNode(stored.MADE_MEMBER, self._values([cls, value]))
        raise TypeError(f"a {cls.__name__} that is not one of its members. Keep its `value`")

    def _try_building(self, value: Any, layout: ValueLayout) -> None:
        """Some classes let nobody else make an instance, as that of `sys.version_info` does."""
        self._rebuilt.add(cls := type(value))
        assert layout.build
        try:
            layout.build(cls, list(layout.items(value)))
        except Exception:
            why = f"a {cls.__name__}, which cannot be made again. {_FOR_THE_REST}"
            raise TypeError(why) from None

    def _of_an_exception(self, error: BaseException) -> dict[str, Any]:
        fields = {}
        for name, part in layouts.exception_fields(error).items():
            if name not in _OF_THE_RAISE or (self._known is None and self._can_write(part)):
                fields[name] = part
            elif self._known is None and name != "obj":
                fields[name] = self._stand_in(part)
        return fields

    def _stand_in(self, cause: BaseException) -> StokerError:
        """An error that has the cause's class and message as text, and its place in the chain."""
        if id(cause) not in self._stand_ins:
            # Given `_seen`, it does not also describe the whole chain below this cause.
            summary = traceback.TracebackException(type(cause), cause, None, _seen=set())
            text = "".join(summary.format_exception_only()).strip()
            made = StokerError(f"{text} (only its text was saved, since it is not data)")
            made.__cause__, made.__context__ = cause.__cause__, cause.__context__
            made.__suppress_context__ = cause.__suppress_context__
            self._stand_ins[id(cause)] = made
        return self._stand_ins[id(cause)]

    def _why_not(self, value: Any) -> str:
        cls = type(value)
        if value in self._resources and not self._resources.is_as_made(value):
            return f"it holds a {cls.__name__}, and {_CHANGED}"
        if issubclass(cls, FunctionType | type):
            kind = "function" if cls is FunctionType else "class"
            return f"it holds a {kind}, `{value.__qualname__}`, that no name leads to. {_FOR_CODE}"
        is_held_open = is_a_handle(cls, self._imported.package) and cls is not GeneratorType
        fix = _FOR_A_HANDLE if is_held_open else _FOR_THE_REST
        fix = _FOR_A_SNAPSHOT if self._unguarded else fix
        return f"it holds a {cls.__name__}, which is not data. {fix}"

    def _check_imported(self, value: Any, layout: ValueLayout) -> None:
        """A copy of what can change would part from the import's own."""
        cls: Any = type(value)
        is_frozen = not layout.fill or (cls.__hash__ and cls.__eq__ is not object.__eq__)
        if not (is_frozen or self._copies or id(value) in self._notes):
            raise Unsavable(
                self._title,
                f"it holds a {cls.__name__} that belongs to `{self._imported.made[id(value)][1]}`. "
                "Keep a copy, as from `copy.deepcopy`, or use that variable by its own name",
            )
        self._notes.add(id(layouts.space_of(value)))

    def _refuse_a_finalizer(self, value: Any, key: int) -> None:
        if layouts.has_a_finalizer(cls := type(value)) or key in self._finalized:
            why = f"the finalizer of a {cls.__name__} would run after every call"
            raise Unsavable(self._title, f"{why}. {_KEEP_THE_PROCESS}")

    def _by_name(self, value: Any) -> GraphNode | None:
        cls, name = type(value), ""
        if issubclass(cls, ModuleType):
            module = value.__name__
        elif cls is typing.TypeVar:
            module, name = value.__module__, value.__name__
        elif cls in (FunctionType, BuiltinFunctionType) or issubclass(cls, type):
            module, name = value.__module__, value.__qualname__
            if is_model(value) and (generic := value.__pydantic_generic_metadata__)["origin"]:
                return GraphNode(
                    stored.GENERIC, self._values([generic["origin"], *generic["args"]])
                )
        else:
            return None
        if look_up(sys.modules.get(module, ABSENT), name) is not value:
            if not (issubclass(cls, type) and id(value) in self._imported.names):
                return None
            module, name = self._imported.names[id(value)]  # As in `_Row = namedtuple("Row", ...)`.
        package = module.partition(".")[0]
        exported = getattr(sys.modules.get(package), "__dict__", {}).get(name)
        if exported is value and not self._imported.is_the_apps(module):
            module = package  # A library may move it from one of its own modules to another.
        if not issubclass(cls, type):
            return self._named(module, name)
        self.classes.append(value)
        node = self._named(module, name, layouts.tuple_fields(value) or fields_of(value))
        # A constant's digest must not depend on it.
        if self._known is None and module in self._imported.modules:
            node.among = digest_of_classes(self._imported)
            node.namesakes = namesakes_of(value, self._imported)
        return node

    def _named(self, module: str, name: str, fields: Iterable[str] = ()) -> GraphNode:
        if module == self._imported.home:
            module = stored.HOME
        elif module in self._imported.modules and module not in self._graph.reached:
            if module not in sys.modules:
                raise TypeError(f"{module}.{name}, whose module cannot be imported by its name")
            self._graph.reached.append(module)
        return GraphNode(stored.NAMED, [module, name, *fields])

    def _from_its_library(self, value: Any) -> GraphNode | None:
        cls = type(value)
        if issubclass(cls, logging.Logger) and logging.getLogger(value.name) is value:
            if any(each not in self._imported.log_handlers for each in value.handlers):
                why = "it holds a logger with a handler that the import did not add"
                raise Unsavable(self._title, f"{why}. Add it when the app is imported")
            return GraphNode(layouts.LOGGER.name, [value.name])
        if issubclass(cls, tzinfo) and id(value) not in self._imported.names:
            return GraphNode(layouts.ZONE.name, self._values(layouts.ZONE.items(value)))
        if cls.__module__ in ("typing", "types") and (generic := typing.get_origin(value)):
            generic = typing.Union if generic is UnionType else generic
            return GraphNode(stored.GENERIC, self._values([generic, *typing.get_args(value)]))
        if layouts.attributes(value) or is_a_handle(cls, self._imported.package):
            return None
        for module in (cls.__module__, cls.__module__.partition(".")[0]):
            for name, each in list(getattr(sys.modules.get(module), "__dict__", {}).items()):
                if each is value:  # A marker, such as `dataclasses.MISSING`.
                    return self._named(module, name)
        return None

    def _copy(self, value: Any, key: int, layout: ValueLayout) -> GraphNode:
        cls = type(value)
        if layout.whole and self._imported.is_the_apps(cls.__module__):
            slots = (slot.__objclass__.__module__ for slot in layouts.slots_of(cls).values())
            if layouts.space_of(value) or any(map(self._imported.is_the_apps, slots)):
                raise TypeError(f"a {cls.__name__} with attributes of its own")
        if not is_transparent(cls, self._imported.package):
            self._inner = True
        elif self._imported.is_the_apps(cls.__module__):
            self._inner = False
        if cls is OrderedSet:
            value.rehash()
        node = GraphNode(layout.name, self._values(layout.items(value)))
        if cls in (set, frozenset) and not self._inner and key not in self._notes:
            node.kind = f"ordered {node.kind}"  # Or its order would depend on the process.
        if cls is not layout.base:
            node.cls = self._value(cls)
            if layout.build and cls not in self._rebuilt:
                self._try_building(value, layout)
        if not layout.whole and (held := layouts.attributes(value)):
            if isinstance(value, logging.LogRecord):
                held |= self._formatted(value)
            if hashing.keeps_a_local_hash(value, held):
                why = f"a {cls.__name__} that stores its hash, which differs between processes"
                raise TypeError(f"{why}. {_FOR_A_HASH}")
            node.attributes = self._values(chain(*self._kept(value, held)))
        if carried := self._carried(node, value):
            if layouts.tuple_fields(cls):
                node.items += self._values(carried.values())
            else:
                node.attributes += self._values(chain(*carried.items()))
        if issubclass(cls, BaseException):
            node.attributes += self._values(chain(*self._of_an_exception(value).items()))
        if not layout.whole:
            self._note_space(node, value)
        return node

    def _carried(self, node: GraphNode, record: Any) -> dict[str, Any]:
        """Name in the node the saved fields that the record's class lacks, and return them."""
        fields = self._unknown.fields_of(record)
        node.carried = {name: each.was_set for name, each in fields.items()} or None
        return {name: each.value for name, each in fields.items()}

    def _formatted(self, record: logging.LogRecord) -> dict[str, Any]:
        """Text takes the place of what cannot be saved, as when `logging` sends a record away."""
        found: dict[str, Any] = {}
        if type(record.exc_info) is tuple:
            text = record.exc_text or logging.Formatter().formatException(record.exc_info)
            found |= {"exc_info": None, "exc_text": text}
        if not self._can_write([record.msg, record.args]):
            found |= {"msg": record.getMessage(), "args": ()}
        return found

    def _note_space(self, node: GraphNode, value: Any) -> None:
        if (space := layouts.space_of(value)) is not None:
            self._spaces.setdefault(id(space), []).append((node, space))

    def _kept(self, owner: Any, attributes: Mapping[Any, Any]) -> list[tuple[Any, Any]]:
        self._notes.update(id(v) for name, v in attributes.items() if str(name)[-2:] == "__")
        cached = _cached_properties(type(owner))
        return [
            (name, value)
            for name, value in attributes.items()
            if name not in cached or not self._is_made_again(value, cached[name])
        ]

    def _is_made_again(self, value: Any, module: str) -> bool:
        """For the value of a `cached_property` of that module. A library's is its own business."""
        if self._imported.is_the_apps(module):
            is_new = value in self._resources and id(value) not in self._imported.names
            return is_new and self._resources.is_as_made(value)
        return self._known is not None or not self._can_write(value)

    def _can_write(self, value: Any, known: Container[int] | None = None) -> bool:
        known = self._numbers if known is None else known
        try:
            if type(value) not in layouts.SCALARS:
                trial = GraphWriter(
                    self._imported, self._copies, self._resources, known, self._unguarded
                )
                trial._is_chosen = self._is_chosen
                trial.add("", value, "")
        except Unsavable:
            return False
        return True


def _flag_items(flag: Flag) -> list[Any]:
    members = [each for each in type(flag) if each._value_ & flag._value_]
    unnamed = flag._value_ - sum(each._value_ for each in members)
    return [flag._value_, unnamed, *(each._name_ for each in members)]


def digest_of(constant: Any, imported: Imported) -> int | None:
    """A digest of a global's contents. None if they are not data, or hold a list or the like."""
    writer, layout = GraphWriter(imported, known=()), layouts.layout_of(type(constant))
    if layout is None:
        return None
    parts = [*layout.items(constant), *chain(*writer._kept(constant, layouts.attributes(constant)))]
    try:
        writer.add("", parts, "")
    except Unsavable:
        return None
    return xxh3_64_intdigest(msgpack.encode(writer._graph.nodes))


@per_class
def _cached_properties(cls: type) -> dict[str, str]:
    """Each one's name, and the module of the class that defines it."""
    owners = {name: base for base in cls.__mro__[::-1] for name in vars(base)}
    return {
        name: base.__module__
        for name, base in owners.items()
        if type(vars(base)[name]) is cached_property
    }
