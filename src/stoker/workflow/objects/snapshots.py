"""Turns an object, or what its own `snapshot` returned, into bytes and back."""

from __future__ import annotations

import os
from collections.abc import Mapping, Sequence
from itertools import pairwise
from typing import Any

import msgspec

from stoker.limits import VALUE_BYTES_MAX
from stoker.workflow.encoding.values import check_size
from stoker.workflow.objects import constructors
from stoker.workflow.objects.format2 import settling
from stoker.workflow.objects.graph import fitting, layouts, stored
from stoker.workflow.objects.graph.reader import GraphReader
from stoker.workflow.objects.graph.stored import OWN_BYTES, OWN_DATA, SELF, Graph, Snapshot
from stoker.workflow.objects.graph.unknown import UnknownParts
from stoker.workflow.objects.graph.writer import TEMPORARY, GraphWriter, Unsavable
from stoker.workflow.objects.imported import Imported
from stoker.workflow.objects.kinds import library_of
from stoker.workflow.objects.resources import Resources
from stoker.workflow.rules import current_rules


def save(
    instance: Any,
    imported: Imported,
    digests: Mapping[str, int],
    temporary: Sequence[str] = (),
    resources: Resources | None = None,
    copies: bool = False,
    unknown: UnknownParts | None = None,
) -> bytes:
    """`digests` are those of its last snapshot, and `temporary` the paths that it may not name.
    With `copies`, data that the import made is copied and not refused."""
    cls = type(instance)
    (writer := GraphWriter(imported, copies, resources, unknown=unknown)).add_object(instance)
    if current_rules() < 3 and any(map(settling.may_settle, writer.met)):
        for name, value in settling.settled(cls, layouts.attributes(instance)).items():
            layouts.set_attribute(instance, name, value)
        (writer := GraphWriter(imported, copies, resources, unknown=unknown)).add_object(instance)
    graph = writer.finish()
    whole = msgspec.msgpack.encode(graph) if temporary else b""
    if any(os.fsencode(os.path.basename(path)) in whole for path in temporary):
        raise Unsavable(cls.__name__, TEMPORARY)
    own = (each for each in (cls, *writer.classes) if imported.is_the_apps(each.__module__))
    now = {each.__qualname__: constructors.digest_of(each) for each in own}
    deleted = fitting.unused_defaults(instance)
    return _encode(Snapshot(graph, constructors={**now, **digests}, deleted=deleted), writer, cls)


def save_own(value: Any, cls: type, imported: Imported, unknown: UnknownParts) -> bytes:
    if isinstance(value, bytes):
        return OWN_BYTES + check_size(value, f"the snapshot of {cls.__name__}")
    author = next(base for base in cls.__mro__ if "snapshot" in vars(base))
    chosen = library_of(author) != "stoker"
    writer = GraphWriter(imported, copies=True, unguarded=True, unknown=unknown, is_chosen=chosen)
    writer.add(OWN_DATA, value, f"what {cls.__name__}.snapshot returned")
    return _encode(Snapshot(writer.finish()), writer, cls)


def load(snapshot: Snapshot, cls: type, imported: Imported, unknown: UnknownParts) -> Any:
    values = (reader := GraphReader(cls, imported, snapshot.state, unknown)).read()
    if OWN_DATA in values:
        return values[OWN_DATA]
    if constructors.is_older(cls, snapshot.constructors):
        fitting.add_defaults(values[SELF], snapshot.deleted)
    if unknown.lost_in_reach:
        reader.set_tripwires()
    return values[SELF]


def _encode(snapshot: Snapshot, writer: GraphWriter, cls: type) -> bytes:
    if len(data := stored.encode(snapshot)) > VALUE_BYTES_MAX:
        largest = _largest(writer, snapshot.state)
        check_size(data, f"the snapshot of {cls.__name__}, whose largest part is {largest},")
    return data


def _largest(writer: GraphWriter, graph: Graph) -> str:
    def size(values: list[Any]) -> int:
        return sum(len(value) if type(value) in (str, bytes) else 8 for value in values)

    sizes = {
        title: own + sum(size(node.items + node.attributes) for node in graph.nodes[start:end])
        for (_, start, _), (title, end, own) in pairwise([("", 1, 0), *writer.ends])
    }
    return max(sizes, key=sizes.__getitem__)
