"""Names what the import made, in a way that another process and a later deploy can follow."""

from __future__ import annotations

import sys
from collections.abc import Callable
from contextlib import suppress
from enum import Enum
from importlib import import_module
from itertools import chain
from types import FunctionType, ModuleType
from typing import Any

from xxhash import xxh3_64

from stoker.errors import BadRequest
from stoker.workflow.objects.graph.layouts import ABSENT, SCALARS, attributes, layout_of
from stoker.workflow.objects.graph.stored import CLASS, HOME, Graph, Path
from stoker.workflow.objects.image import Image
from stoker.workflow.objects.places import Class, Data, Place

PARTS_MAX = 1000
"""A value with more parts is large. The digest of one that the import made covers only so many."""


def digest(value: Any, parts_of: Callable[[Any], list[Any]], most: float) -> tuple[int, bool]:
    """The same in every process, and whether it covers all of `value`."""
    found, met, waiting = xxh3_64(), {id(value)}, [value]
    for item in waiting:
        parts = parts_of(item)
        if isinstance(item, set | frozenset):
            parts = sorted(parts, key=_label)
        if len(parts) > most:
            found.update(ascii([len(parts), *map(_label, parts[: int(most)])]).encode())
            return found.intdigest(), False
        most -= len(parts)
        found.update(ascii([_label(item), *map(_label, parts)]).encode())
        for part in parts:
            if type(part) not in SCALARS and id(part) not in met:
                met.add(id(part))
                waiting.append(part)
    return found.intdigest(), True


def _label(value: Any) -> str:
    cls = type(value)
    if cls in SCALARS:
        return hex(value) if cls is int else repr(value)
    if cls is FunctionType or issubclass(cls, type):
        return str(value.__qualname__)
    if issubclass(cls, Enum):
        return f"{cls.__qualname__}.{value._name_}"
    layout = layout_of(cls)
    if layout and layout.flat and layout.build:
        with suppress(TypeError):
            return str([cls.__qualname__, *map(_label, layout.items(value))])
    return cls.__qualname__


def first_digest(image: Image, place: Place) -> tuple[int, bool]:
    def parts_of(value: Any) -> list[Any]:
        known = image.places.get(id(value))
        return [*known.items, *chain(*known.variables.items())] if type(known) is Data else []

    if place.digest is None:
        place.digest = digest(place.value, parts_of, PARTS_MAX)
    return place.digest


def present_parts(value: Any) -> list[Any]:
    """For the digest of data as it is now."""
    layout = None if isinstance(value, type | Enum | ModuleType) else layout_of(type(value))
    if layout is None or (layout.flat and layout.build):
        return []
    return [*layout.items(value), *chain(*({} if layout.whole else attributes(value)).items())]


def changeable_parts(value: Any) -> list[Any]:
    met, waiting = {id(value)}, [value]
    for item in waiting:
        for part in present_parts(item):
            if type(part) not in SCALARS and id(part) not in met:
                met.add(id(part))
                waiting.append(part)
    found = (each for each in waiting if not isinstance(each, type | Enum | ModuleType))
    return [each for each in found if (layout := layout_of(type(each))) and layout.fill]


def module_key(image: Image, name: str) -> str:
    return HOME if name == image.home else name


def path_to(image: Image, parent: Place | None, step: Any, place: Place) -> Path:
    steps = []
    while parent:
        if type(step) is int:
            step = [step, first_digest(image, place)[0]]
        steps.append(list(step) if type(step) is tuple else step)
        place = parent
        parent, step = place.parent, place.step
    return [step, *reversed(steps)]


def paths_to(image: Image, place: Place) -> list[Path]:
    ways = (place.parent, place.step), *place.aliases
    return [path_to(image, *way, place) for way in (ways if place.parent else ways[:1])]


def has_positions(path: Path) -> bool:
    return any(type(step) is list and len(step) == 2 for step in path)


def look_up(holder: Any, qualified_name: str) -> Any:
    for name in filter(None, qualified_name.split(".")):
        holder = getattr(holder, name, ABSENT)
    return holder


class Finder:
    """Follows the paths of one graph in this process."""

    def __init__(self, image: Image, graph: Graph) -> None:
        self._image, self._graph = image, graph
        self.deployed = not graph.source or graph.source != image.source
        self._renamed = graph.home != image.home
        self._children: dict[Place, dict[Any, Any]] = {}
        self._digests: dict[Place, dict[int, list[Place]]] = {}
        self._matched: dict[tuple[Place, int], Place] = {}
        self._taken: set[Place] = set()

    def module(self, key: str) -> Any:
        """`ABSENT` if a deploy has removed it."""
        image = self._image
        if key == HOME:
            return sys.modules.get(image.home, ABSENT)
        if self._renamed:
            if key in self._graph.routes and key not in image.routes:
                found = self.place([self._graph.routes[key]])
                if found and isinstance(found.value, ModuleType):
                    return found.value
            package, dot, rest = key.partition(".")
            if package == self._graph.home.partition(".")[0]:
                key = image.package + dot + rest
        try:
            return sys.modules.get(key) or import_module(key)
        except ModuleNotFoundError:
            return ABSENT

    def named(self, key: str, qualified_name: str) -> Any:
        """A class that has moved to another module of the app is found there."""
        if (found := look_up(self.module(key), qualified_name)) is not ABSENT:
            return found
        classes = (place.value for place in self._image.watched if type(place) is Class)
        alike = [cls for cls in classes if cls.__qualname__ == qualified_name]
        return alike[0] if len(alike) == 1 else ABSENT

    def place(self, paths: list[Path]) -> Place | None:
        return next(filter(None, map(self._follow, paths)), None)

    def insist(self, path: Path) -> None:
        """A variable that a deploy has removed may go, but not one whose module was renamed."""
        if self._renamed and path[0] not in (HOME, CLASS) and self.module(path[0]) is ABSENT:
            raise BadRequest(
                f"the object has changed variables of the module {path[0]}, which "
                f"{self._image.home} no longer reaches. Keep that module under its name, or "
                "import it under that name at the top of the class's module"
            )

    def _follow(self, path: Path) -> Place | None:
        places = self._image.places
        place = places.get(id(self._image.cls if path[0] == CLASS else self.module(path[0])))
        for step in path[1:]:
            if place is None:
                break
            if (children := self._children.get(place)) is None:
                children = self._children[place] = dict(place.children()) | place.links
            if type(step) is str or len(step) == 1:
                place = places.get(id(children.get(step if type(step) is str else (*step,))))
            else:
                place = self._at(place, *step)
        return place

    def _at(self, holder: Place, position: int, wanted: int) -> Place | None:
        """A position is only a hint, since another process may have made its container in another
        order. The value must be the same, and no two positions get one value."""
        if (holder, position) not in self._matched:
            there = self._image.places.get(id(self._children[holder].get(position)))
            if not (there and first_digest(self._image, there)[0] == wanted):
                there = None
            while there is None or there in self._taken:
                if not (alike := self._by_digest(holder).get(wanted)):
                    return None
                there = alike.pop()
            self._taken.add(there)
            self._matched[holder, position] = there
        return self._matched[holder, position]

    def _by_digest(self, holder: Place) -> dict[int, list[Place]]:
        if (found := self._digests.get(holder)) is None:
            found = self._digests[holder] = {}
            for place in filter(None, map(self._image.places.get, map(id, holder.items[::-1]))):
                found.setdefault(first_digest(self._image, place)[0], []).append(place)
        return found
