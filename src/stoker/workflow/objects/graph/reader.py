"""Makes the values of a graph. The app's code runs only to hash keys and to make defaults."""

from __future__ import annotations

import heapq
from collections.abc import Iterable
from contextlib import suppress
from enum import Flag
from typing import Any

from msgspec.structs import replace

from stoker.errors import BadRequest
from stoker.workflow.encoding.models import is_model
from stoker.workflow.objects.graph import fitting, hashing, layouts, stored
from stoker.workflow.objects.graph.layouts import ABSENT, BY_NAME
from stoker.workflow.objects.graph.lost import Lost, Tripwire
from stoker.workflow.objects.graph.names import Finder
from stoker.workflow.objects.graph.records import fields_of
from stoker.workflow.objects.graph.stored import Graph, GraphNode, pairs
from stoker.workflow.objects.graph.unknown import Carried, UnknownParts
from stoker.workflow.objects.graph.writer import digest_of
from stoker.workflow.objects.imported import Imported

_TRIES_MAX = 32
"""Each try puts right one more level of sets whose keys hold sets, within one cycle."""
_LIST_ATTRIBUTES = {"vars", "__dict__", "__getstate__", "__reduce__", "__reduce_ex__"}
"""These give an object's attributes without a look-up of their names."""
_SPARED: list[Any] = []


def spare_from_finalizers(values: Iterable[Any]) -> None:
    """An older snapshot may hold a value with `__del__`, which could delete the object's files."""
    _SPARED.extend(value for value in values if layouts.has_a_finalizer(type(value)))


class GraphReader:
    def __init__(self, cls: type, imported: Imported, graph: Graph, unknown: UnknownParts) -> None:
        self._cls, self._graph, self._finder = cls, graph, Finder(imported, graph)
        self._imported, self._unknown = imported, unknown
        self.made: list[Any] = [ABSENT] * len(graph.nodes)

    def read(self) -> dict[str, Any]:
        try:
            self._make_all()
            self._adapt()
        finally:
            made = zip(self._graph.nodes, self.made, strict=True)
            spare_from_finalizers(value for node, value in made if node.kind in BY_NAME)
        self._unknown.lost += (value for value in self.made if type(value) is Lost)
        if self._unknown.lost:
            self._unknown.lost_in_reach += self._lost_in_reach([*self._graph.values.values()])
        return {name: self._value(value) for name, value in self._graph.values.items()}

    def set_tripwires(self) -> None:
        """Let the calls that read no lost value go on, if every way to one can be watched. A
        library may list a record's `__dict__` without looking up any name."""
        [number] = root = self._graph.values[stored.SELF]
        node, instance = self._graph.nodes[number], self.made[number]
        space = layouts.space_of(instance)
        if space is None or is_model(self._cls) or self._imported.named & _LIST_ATTRIBUTES:
            return
        behind, others = {}, [node.space, *node.items]
        for name, part in pairs(node.attributes):
            if type(name) is not str or name not in space:
                others.append(part)
            elif lost := self._lost_in_reach([part], root):
                behind[name] = lost[0]
        if not self._lost_in_reach(others, root):
            layouts.set_space(instance, Tripwire.set_in(space, behind))
            self._unknown.is_tripwired = True

    def _lost_in_reach(self, waiting: list[Any], avoided: Iterable[int] = ()) -> list[Lost]:
        """Return those that the code can come to from these values, without a field that a deploy
        has removed or an attribute that it never names."""
        seen = set(avoided)
        while waiting:
            if type(part := waiting.pop()) is list and part[0] not in seen:
                seen.add(part[0])
                waiting += self._present_parts(self._graph.nodes[part[0]], self.made[part[0]])
        return [self.made[number] for number in sorted(seen) if type(self.made[number]) is Lost]

    def _present_parts(self, node: GraphNode, value: Any) -> list[Any]:
        items, removed = node.items, list[str]()
        if node.cls is not None and type(value) is not Lost:
            then = [*self._saved_fields(node), *(node.carried or ())]
            names = layouts.tuple_fields(type(value))
            removed = [name for name in then if name not in (names or fields_of(type(value)))]
            if names and removed:
                items = [item for name, item in zip(then, items, strict=True) if name in names]
        if node.attributes and not self._imported.named & {"getattr", *_LIST_ATTRIBUTES}:
            held = {str(name) for name, _ in pairs(node.attributes)} - self._imported.named
            removed += (name for name in held - {*fields_of(type(value))} if name[:2] != "__")
        attributes = (part for name, part in pairs(node.attributes) if name not in removed)
        return [node.cls, node.space, *items, *attributes]

    def _make_all(self) -> None:
        """Where a key leads back to its own set, only hashing it shows which parts it needs. A set
        that turns out to have been filled too early comes later in the next try."""
        delays: dict[int, int] = {}
        before: set[int] = set()
        for tries in range(1, _TRIES_MAX + 1):
            spare_from_finalizers(self.made if delays else ())
            self.made = [ABSENT] * len(self.made)
            early = self._complete([n for n in range(len(self.made)) if self._begin(n)], delays)
            if not early or early.keys() == before:
                break
            before = set(early)
            delays |= dict.fromkeys(early, tries)
        for error in filter(None, early.values()):
            raise error

    def _value(self, value: Any) -> Any:
        return self.made[value[0]] if type(value) is list else value

    def _values(self, values: list[Any]) -> list[Any]:
        made = self.made
        return [made[value[0]] if type(value) is list else value for value in values]

    # First, whatever can exist before its parts do

    def _begin(self, number: int) -> bool:
        """Whether there is more to do for it."""
        node = self._graph.nodes[number]
        if (layout := BY_NAME.get(node.kind)) is None:
            if node.kind == stored.ADDRESS:
                return True
            return type(self._constant([number])) is Lost
        is_the_object = self._graph.values.get(stored.SELF) == [number]
        cls = self._cls if is_the_object else self._constant(node.cls)
        if type(cls) is Lost:
            self.made[number] = Lost(cls._lost_name, node)
            return True
        cls = layout.base if cls is None else cls
        if node.constant:
            found = self._finder.named(*node.constant[:2])
            if type(found) is cls and digest_of(found, self._imported) == node.constant[2]:
                self.made[number] = found
                return False
        if cls is not layout.base and getattr(layouts.layout_of(cls), "base", None) != layout.base:
            raise BadRequest(f"a saved {cls.__qualname__} no longer fits the bases of its class")
        if layout.fill:
            self.made[number] = layouts.allocate(cls)
        return True

    def _constant(self, value: Any) -> Any:
        """Classes and the like are nested only as deep as their source is."""
        if type(value) is not list:
            return value
        if self.made[number := value[0]] is ABSENT:
            node = self._graph.nodes[number]
            items = list(map(self._constant, node.items))
            found = ABSENT if Lost in map(type, items) else self._look_for(node, items)
            self.made[number] = Lost(self._name(node), node) if found is ABSENT else found
        return self.made[number]

    def _look_for(self, node: GraphNode, items: list[Any]) -> Any:
        match node.kind:
            case stored.NAMED:
                return self._finder.named(items[0], items[1], node.among, node.namesakes)
            case stored.MEMBER if issubclass(items[0], Flag):
                return _flag(items[0], *(items[2:] or items[1:]))
            case stored.MEMBER:
                members, marks = items[0].__members__, [*filter(None, items[2:])]
                renamed = (each for each in members.values() if stored.mark_of(each) in marks)
                return members[items[1]] if items[1] in members else next(renamed, ABSENT)
            case stored.MADE_MEMBER:
                with suppress(ValueError):
                    return items[0](items[1])
                return ABSENT
            case stored.GENERIC:
                return items[0][tuple(items[1:]) if len(items) != 2 else items[1]]
            case stored.LONG:
                return int(items[0], 16)
            case stored.ODD_TEXT:
                return items[0].decode(errors="surrogatepass")
        raise BadRequest(f"this release cannot read a snapshot's {node.kind}: upgrade Stoker")

    def _name(self, node: GraphNode) -> str:
        parts = (self._graph.nodes[v[0]] if type(v) is list else v for v in node.items[:2])
        return ".".join(self._name(p) if type(p) is GraphNode else str(p) for p in parts).lstrip(
            "."
        )

    # Then the parts

    def _complete(self, numbers: list[int], delays: dict[int, int]) -> dict[int, Exception | None]:
        """Returns the sets and dicts that were filled too early, each with its error, if any."""
        nodes, made = self._graph.nodes, self.made
        needed_by: dict[int, list[int]] = {}
        needs: dict[int, int] = {}
        readers = []
        for number in numbers:
            node = nodes[number]
            parts = node.items if made[number] is ABSENT else [*node.items, *node.attributes]
            missing = {v[0] for v in parts if type(v) is list and made[v[0]] is ABSENT}
            if _reads_its_parts(node):
                readers.append(number)
            elif not (missing or made[number] is ABSENT):
                self._fill(number)  # It hashes nothing and waits for nothing, as with most.
                continue
            for part in missing:
                needed_by.setdefault(part, []).append(number)
            needs[number] = len(missing)
        positions = hashing.parts_first(nodes, readers)
        turns = {number: (delays.get(number, 0), positions[number]) for number in readers}
        return self._in_turns(needs, needed_by, turns)

    def _in_turns(
        self,
        needs: dict[int, int],
        needed_by: dict[int, list[int]],
        turns: dict[int, tuple[int, int]],
    ) -> dict[int, Exception | None]:
        """Make each value once its parts exist. Those with `turns` wait until no other is ready."""
        nodes, made = self._graph.nodes, self.made
        ready = sorted((turns.get(n, ()), n) for n, count in needs.items() if not count)
        holders: dict[int, list[int]] = {}
        for number in needs:
            for part in nodes[number].attributes:
                if type(part) is list:
                    holders.setdefault(part[0], []).append(number)
        stale = {number for number in needs if nodes[number].attributes}
        errors: dict[int, Exception | None] = {}
        hashes: dict[int, list[int] | None] = {}
        while ready:
            turn, number = heapq.heappop(ready)
            while turn and stale:  # A key may be hashed before it is whole.
                self._set_attributes(stale.pop())
            if turn:
                hashes[number] = self._hashes(number)
            try:
                if made[number] is not ABSENT:
                    self._fill(number)
                    stale.discard(number)
                    continue
                made[number] = self._build(nodes[number])
            except Exception as error:
                if not turn:
                    raise
                errors[number] = error
                continue
            stale.update(holders.get(number, ()), [number] if nodes[number].attributes else ())
            for other in needed_by.get(number, ()):
                needs[other] -= 1
                if not needs[other]:
                    heapq.heappush(ready, (turns.get(other, ()), other))
        for number in stale:
            self._set_attributes(number)
        return dict.fromkeys(n for n, then in hashes.items() if then != self._hashes(n)) | errors

    def _hashes(self, number: int) -> list[int] | None:
        """Those of its keys, as they are now. None if a key still lacks a part that it hashes."""
        with suppress(Exception):
            return list(map(hash, self._values(hashing.keys_of(self._graph.nodes[number]))))
        return None

    def _build(self, node: GraphNode) -> Any:
        items = self._values(node.items)
        if node.kind == stored.ADDRESS:
            return id(items[0])
        layout = BY_NAME[node.kind]
        assert layout.build
        cls = layout.base if node.cls is None else self._value(node.cls)
        if not (names := layouts.tuple_fields(cls)):
            return layout.build(cls, items)
        # Before format 5, a named tuple's fields were not saved.
        then = [*self._saved_fields(node), *(node.carried or ())] or names[: len(items)]
        if len(then) != len(items):
            raise BadRequest(f"a saved {cls.__qualname__} no longer fits its class's fields")
        saved = dict(zip(then, items, strict=True))
        value = layout.build(cls, fitting.tuple_items(cls, names, saved))
        for name, item in saved.items():
            if name not in names:
                self._unknown.carry(value, name, Carried(item))
        return value

    def _saved_fields(self, node: GraphNode) -> list[str]:
        """The fields that its class had when it was saved."""
        saved = self._graph.nodes[node.cls[0]]
        while saved.kind == stored.GENERIC:
            saved = self._graph.nodes[saved.items[0][0]]
        return saved.items[2:] if saved.kind == stored.NAMED else []

    def _fill(self, number: int) -> None:
        node, value = self._graph.nodes[number], self.made[number]
        if type(value) is Lost:
            value._lost_node = replace(
                node,
                items=self._values(node.items),
                cls=self._value(node.cls),
                attributes=self._values(node.attributes),
            )
            return
        self._set_attributes(number)
        fill = BY_NAME[node.kind].fill
        assert fill
        fill(value, self._values(node.items))

    def _set_attributes(self, number: int) -> None:
        """Set the attributes that exist so far, in their order."""
        node, value = self._graph.nodes[number], self.made[number]
        if type(value) is Lost or value is ABSENT:
            return
        if node.space is not None:
            layouts.set_space(value, self._value(node.space))
        elif node.attributes and (space := layouts.space_of(value)):
            space.clear()
        for name, part in pairs(self._values(node.attributes)):
            if part is not ABSENT and not layouts.set_attribute(value, name, part):
                self._unknown.carry(value, name, Carried(part))

    def _adapt(self) -> None:
        nodes = self._graph.nodes
        for node, value in zip(nodes, self.made, strict=True):
            if node.cls is not None and type(value) is not Lost and not BY_NAME[node.kind].whole:
                kind, carried = nodes[node.cls[0]].kind, node.carried or {}
                if kind in (stored.NAMED, stored.GENERIC):
                    fitting.fit(value, self._saved_fields(node), carried, self._unknown)


def _flag(cls: type[Flag], bits: int, *names: str) -> Any:
    """The flag with these bits and these members, whatever numbers the members have now."""
    for name in names:
        if name not in cls.__members__:
            return ABSENT
        bits |= cls[name]._value_
    return cls(bits)


def _reads_its_parts(node: GraphNode) -> bool:
    """Whether making it looks inside other values, as hashing does."""
    return node.kind == layouts.ZONE.name or list in map(type, hashing.keys_of(node))
