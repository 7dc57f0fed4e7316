"""Opens snapshots of formats 1 to 3, which also held an object's changes to globals and settings.

Those are never put back. They are handed over by name, for the class's `adopt` to move to `self`.
"""

from __future__ import annotations

import os
from collections.abc import Iterator, Sequence
from typing import Any, NamedTuple

from stoker.workflow.objects.format2 import reader as format2
from stoker.workflow.objects.format2.settling import changeable_parts
from stoker.workflow.objects.graph import layouts, stored
from stoker.workflow.objects.graph.layouts import ABSENT
from stoker.workflow.objects.graph.lost import Lost
from stoker.workflow.objects.graph.names import goes_by_name
from stoker.workflow.objects.graph.reader import GraphReader, spare_from_finalizers
from stoker.workflow.objects.graph.stored import (
    CLASS,
    SELF,
    Graph,
    GraphNode,
    Path,
    Snapshot,
    pairs,
)
from stoker.workflow.objects.graph.unknown import UnknownParts
from stoker.workflow.objects.imported import Imported


class Older(NamedTuple):
    instance: Any
    outside: dict[str, Any]
    secrets: Sequence[str]
    """The variables of the environment from which parts of it were filled in."""
    imports: Sequence[str] = ()
    """The app's modules that its methods were the first to import."""
    copied: Sequence[str] = ()
    """Where the import made the values of which it now holds copies that do not equal them."""


def from_format_2(old: format2.Old, cls: type) -> Older:
    """Format 1 is a part of format 2."""
    attributes, outside = format2.read(old, cls)
    instance = layouts.allocate(cls)
    for name, value in attributes.items():
        layouts.set_attribute(instance, name, value)
    spare_from_finalizers(changeable_parts([instance, outside]))
    return Older(instance, outside, old.secrets, old.imports)


def from_format_3(
    snapshot: Snapshot, cls: type, imported: Imported, unknown: UnknownParts
) -> Older:
    assert snapshot.construction
    secrets: list[str] = []
    reader = _Reader(cls, imported, snapshot.state, secrets, unknown)
    settings = reader.read()
    if reader.find_constants():
        settings = reader.read()
    instance = settings.pop(SELF)
    if snapshot.settings:
        settings |= _Reader(cls, imported, snapshot.settings, secrets, unknown).read()["settings"]
    if snapshot.construction.runs_again or snapshot.construction.environment:
        settings[format2.BY_INIT] = snapshot.construction.environment
    outside = reader.outside() | {f"<{name}>": value for name, value in settings.items()}
    imports = [module for module, *_ in snapshot.imports]
    return Older(instance, outside, secrets, imports, reader.unequal_copies())


class _Reader(GraphReader):
    """A value that the import made has an origin: the paths at which it was."""

    def __init__(
        self, cls: type, imported: Imported, graph: Graph, secrets: list[str], unknown: UnknownParts
    ) -> None:
        super().__init__(cls, imported, graph, unknown)
        self._secrets = secrets
        self._constants: dict[int, Any] = {}

    def _copies(self) -> Iterator[tuple[int, GraphNode, Any]]:
        """Yield the values that were the import's own, unchanged, and have been read as copies."""
        for number, (node, value) in enumerate(zip(self._graph.nodes, self.made, strict=True)):
            is_unchanged = node.origin and node.kind in layouts.BY_NAME and not node.origin.changed
            if is_unchanged and type(value) is not Lost and id(value) not in self._imported.names:
                yield number, node, value

    def find_constants(self) -> bool:
        """Note the frozen globals that equal their copies, for the next read to use instead."""
        for number, node, value in self._copies():
            cls: Any = type(found := self._find(node))
            is_a_constant = id(found) in self._imported.names and cls.__hash__
            if is_a_constant and cls is type(value) and (found == value) is True:
                self._constants[number] = found
        return bool(self._constants)

    def unequal_copies(self) -> list[str]:
        """Name the copies on `self` whose classes compare by identity."""
        nodes, held = self._graph.nodes, {self._graph.values[SELF][0]}
        waiting = list(held)
        for number in waiting:
            if id(self.made[number]) not in self._imported.names:
                parts = [*nodes[number].items, *nodes[number].attributes]
                waiting += (new := {each[0] for each in parts if type(each) is list} - held)
                held |= new
        return [
            self._title(node.origin.paths[0])
            for number, node, value in self._copies()
            if node.origin and number in held and self._goes_by_identity(type(value))
        ]

    def _goes_by_identity(self, cls: Any) -> bool:
        return cls.__eq__ is object.__eq__ and self._imported.is_the_apps(cls.__module__)

    def _begin(self, number: int) -> bool:
        if number in self._constants:
            self.made[number] = self._constants[number]
            return False
        node = self._graph.nodes[number]
        is_a_copy = node.origin and node.kind != stored.IMPORTED and not node.origin.changed
        if is_a_copy and goes_by_name(found := self._find(node), self._imported):
            self.made[number] = found
            return False
        return node.kind == stored.SECRET or super()._begin(number)

    def _look_for(self, node: GraphNode, items: list[Any]) -> Any:
        if node.kind != stored.IMPORTED or node.origin is None:
            return super()._look_for(node, items)
        found = self._find(node)
        return Lost(self._title(node.origin.paths[0]), node) if found is ABSENT else found

    def _build(self, node: GraphNode) -> Any:
        if node.kind != stored.SECRET:
            return super()._build(node)
        whole, *rest = self._values(node.items)
        for name, after in pairs(rest):
            self._secrets.append(name)
            secret = os.environ.get(name, "")
            whole += (secret if type(whole) is str else os.fsencode(secret)) + after
        return whole

    def _find(self, node: GraphNode) -> Any:
        found = map(self._follow, node.origin.paths if node.origin else ())
        return next((each for each in found if each is not ABSENT), ABSENT)

    def _follow(self, path: Path) -> Any:
        """Follow a path by names and keys only, since positions may differ in another process."""
        root, *steps = path
        name = steps.pop(0) if steps and root != CLASS else ""
        value: Any = self._cls if root == CLASS else self._finder.named(root, name)
        for step in steps:
            if type(step) is str:
                value = getattr(value, step, ABSENT)
            else:
                is_a_key = len(step) == 1 and isinstance(value, dict)
                value = dict.get(value, step[0], ABSENT) if is_a_key else ABSENT
        return value

    def outside(self) -> dict[str, Any]:
        """What was changed at a position is left out, since its container was saved whole."""
        found: list[tuple[Path, Any]] = []
        for node, value in zip(self._graph.nodes, self.made, strict=True):
            if node.origin and node.origin.refill:
                found.append((node.origin.paths[0], value))
        for edit in self._graph.edits:
            changes = dict.fromkeys(edit.deleted) | dict(pairs(self._values(edit.assigned)))
            found += (([*edit.paths[0], str(name)], value) for name, value in changes.items())
        return {self._title(path): v for path, v in found if not any(map(_is_a_position, path))}

    def _title(self, path: Path) -> str:
        title = self._cls.__qualname__ if path[0] == CLASS else str(path[0])
        for step in path[1:]:
            title += f".{step.rpartition('> ')[2]}" if type(step) is str else f"[{step[0]!r}]"
        return title.lstrip(".")


def _is_a_position(step: Any) -> bool:
    return type(step) is list and len(step) == 2
