"""What a snapshot holds. Every later release must read it, so fields are only added, at the end.

A value is a scalar, which stands for itself, or a list that holds the number of a node.
Only format 3 has origins, edits, routes, secrets, settings, imports and a `Construction`.
"""

from __future__ import annotations

from enum import Enum
from itertools import chain
from typing import Any

import msgspec
import zstandard
from msgspec import Struct
from xxhash import xxh3_64

from stoker.errors import BadRequest
from stoker.limits import VALUE_BYTES_MAX

_GRAPH, _PACKED = b"\x03stoker:graph:2\x00", b"\x03stoker:graph:2:zstd\x00"
_GRAPH_3, _PACKED_3 = b"\x03stoker:graph:1\x00", b"\x03stoker:graph:1:zstd\x00"
"""The marks of format 3. They are as long as the present ones."""
OWN_BYTES = b"\x03stoker:bytes:1\x00"
"""Goes before what a class's own `snapshot` gives."""

Path = list[Any]
"""A root, then steps. The root is a module's name, `HOME`, `CLASS` or `SELF`. A step is a name,
`[key]` in a dict, or `[position, digest]` in any other container."""
HOME, CLASS, SELF = "", "<class>", "<self>"
"""The stateful class's module, which gets another name as an earlier version; the class itself;
and the object."""
OWN_DATA = "<snapshot>"
"""In place of `SELF`: what a class's own `snapshot` gave, if that was not bytes."""


class Origin(Struct, array_like=True, omit_defaults=True):
    """Where the import had put a value, so that a restore can find it and need not copy it."""

    paths: list[Path]
    digest: int = 0
    """A digest of what the import had made."""
    changed: bool = False
    """The object has changed something in it, so it is the object's even after a deploy."""
    refill: bool = False
    """The node's items replace those that the import gave it."""


class GraphNode(Struct, array_like=True, omit_defaults=True):
    kind: str
    """The name of a layout, or one of the kinds below."""
    items: list[Any] = []
    cls: Any = None
    """None for the layout's own class."""
    attributes: list[Any] = []
    """Names and values by turns."""
    origin: Origin | None = None
    space: Any = None
    """Its `__dict__`, if something else holds that too."""
    constant: tuple[str, str, int] | None = None
    """The module and name of a variable that held this very value, and a digest of its contents.
    While that variable has the same contents, it is used in place of a copy."""
    carried: dict[str, bool] | None = None
    """The fields that its class lacked, each with `Carried.was_set`. Their values are among its
    attributes, or are the last items of a named tuple."""
    has_a_namesake: bool = False
    """Only format 5 wrote it, and nothing reads it."""
    among: int | None = None
    """For one of the app's classes, the `digest_of_classes` then. None before format 6."""
    namesakes: list[str] = []
    """For such a class, the modules that defined another of its name."""


NAMED = "named"
"""Items: a module's name and a qualified name. For a class, its fields follow."""
IMPORTED = "imported"
"""It has only an origin."""
MEMBER = "member"
"""Items: an enum, and the member's name or a flag's value. From format 5, a flag's value is
followed by its bits that have no name, and then by the names of the others."""
MADE_MEMBER = "made member"
"""Items: an enum, and a value for which its `_missing_` makes a member."""
GENERIC = "generic"
"""Items: a generic class and its arguments."""
ADDRESS = "address"
"""Item: the value whose `id` this is."""
SECRET = "secret"
"""Items: pieces of text or bytes, with the name of a variable of the environment between two."""
LONG, ODD_TEXT = "long", "odd text"
"""Item: an integer in hexadecimal, and text with surrogates as bytes."""


class Edit(Struct, array_like=True, omit_defaults=True):
    """The changed variables of one module, class, function or object that the import made."""

    paths: list[Path]
    assigned: list[Any] = []
    """Names and values by turns."""
    deleted: list[Any] = []


class Graph(Struct, omit_defaults=True):
    values: dict[str, Any] = {}
    nodes: list[GraphNode] = []
    edits: list[Edit] = []
    home: str = ""
    """The name that `HOME` had."""
    routes: dict[str, Path] = {}
    """How `HOME` reached each other module of the app, which may be renamed along with it."""
    reached: list[str] = []
    """The modules that it names and that `HOME` reached, which may likewise be renamed."""


class Construction(Struct, omit_defaults=True):
    """What a restore had to repeat of the object's `__init__`."""

    environment: list[str] = []
    """The secret variables that it loaded."""
    runs_again: bool = False
    """Format 2 ran all of it at each restore, and the object may count on any of its effects."""


class Snapshot(Struct, omit_defaults=True):
    state: Graph
    construction: Construction | None = None
    settings: Graph | None = None
    imports: list[tuple[str, Graph | None, Graph | None]] = []
    """Each module that a method was the first to import, with the settings and variables then."""
    constructors: dict[str, int] = {}
    """For each class of the app: a digest of its constructor when the object first held one."""
    deleted: list[str] = []
    """The object's fields that a method has deleted, which must not get their defaults again."""


_decode = msgspec.msgpack.Decoder(Snapshot).decode


def encode(snapshot: Snapshot) -> bytes:
    """A graph of small records is several times the size of their JSON, which format 2 held to
    the same limit. So it is compressed if only its structure takes it past that."""
    data = msgspec.msgpack.encode(snapshot)
    if len(_GRAPH) + len(data) > VALUE_BYTES_MAX >= _contents(snapshot.state):
        return _PACKED + zstandard.ZstdCompressor(write_checksum=True).compress(data)
    return _GRAPH + data


def _contents(graph: Graph) -> int:
    """The length of its texts, and one for each other value."""
    held = (chain(node.items, node.attributes[1::2]) for node in graph.nodes)
    values = chain.from_iterable(held)
    return sum(len(value) if type(value) in (str, bytes) else 1 for value in values)


def decode(data: bytes) -> Snapshot | None:
    """None for formats 1 and 2, and for a class's own bytes."""
    if data.startswith((_PACKED, _PACKED_3)):
        data = _GRAPH + zstandard.decompress(data[len(_PACKED) :])
    if data.startswith((_GRAPH, _GRAPH_3)):
        return _decode(memoryview(data)[len(_GRAPH) :])
    if data.startswith(b"\x03stoker:") and not data.startswith(OWN_BYTES):
        raise BadRequest("a later release wrote this object's snapshot: upgrade Stoker")
    return None


def pairs(by_turns: list[Any]) -> list[tuple[Any, Any]]:
    return list(zip(by_turns[::2], by_turns[1::2], strict=True))


def mark_of(member: Enum) -> str | None:
    """Return the mark that finds a renamed member. A number will not do: `auto` reuses those."""
    value = member._value_
    return xxh3_64(ascii(value).encode()).hexdigest() if type(value) is str else None
