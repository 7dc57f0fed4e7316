"""Watches the inside of a resource that a call has made, and that a new process will make afresh.

It is watched as one that the import made would be, from the moment at which it is complete.
"""

from __future__ import annotations

import sys
import weakref
from collections import deque
from collections.abc import Callable, Collection
from functools import cache, cached_property
from types import FunctionType, ModuleType
from typing import Any

from stoker.workflow.objects import setups
from stoker.workflow.objects.databases import WHY, Database
from stoker.workflow.objects.differences import (
    INSIDE,
    Change,
    changes_in,
    gains_only_resources,
    is_a_setting_of_the_apps,
)
from stoker.workflow.objects.graph import paths
from stoker.workflow.objects.graph.layouts import ABSENT, SCALARS, space_of
from stoker.workflow.objects.graph.writer import Unsavable, Writer, can_be_saved
from stoker.workflow.objects.image import Image
from stoker.workflow.objects.kinds import extends_a_handle, is_a_resource
from stoker.workflow.objects.places import Data, Place
from stoker.workflow.rules import current_rules


class Inside(Image):
    """Of one value. It stops at the stateful object, and at whatever `whole` covers."""

    def __init__(self, whole: Image, value: Any, title: str) -> None:
        vars(self).update(vars(whole))
        self._whole, self._value, self.title = whole, value, title
        self.places, self.watched, self.routes, self._foreign = {}, [], {}, []
        self._assigned_in, self._set_freely = {}, set()
        self._waiting = [deque(), deque(), deque()]
        self._add(value, None, "")
        self._walk()
        self.extend()

    def __reduce__(self) -> tuple[type, tuple[()]]:
        """A resource holds its own watch, and a copy of that resource has none."""
        return type(None), ()

    def _of_a_function(self, function: FunctionType) -> Place:
        """What is known of the app's code is shared with `whole`, unless it has code of its own."""
        if self.functions is self._whole.functions:
            self.functions, self.names = list(self.functions), set(self.names)
            self.changes = setups.Changes(*map(set, self.changes))
        return super()._of_a_function(function)

    def _modules(self) -> list[tuple[str, ModuleType]]:
        return []

    def _add(self, value: Any, parent: Place | None, step: Any) -> None:
        if id(value) in self._whole.places or type(value) is self.cls:
            return
        if issubclass(type(value), type | ModuleType):
            name = value.__module__ if isinstance(value, type) else value.__name__
            if name in sys.modules and not self.is_the_apps(name):
                return
        if not (type(parent) is Data and type(step) is str and self._is_private(parent, step)):
            super()._add(value, parent, step)

    def _is_private(self, place: Place, name: Any) -> bool:
        """Also what the app's code does not name, in its own subclass of a resource."""
        if self.names.isdisjoint((name, str(name).removeprefix("_"))):
            return extends_a_handle(type(place.value), self.package)
        return super()._is_private(place, name)


class Insides:
    def __init__(self, image: Image, found: Callable[[Any], None]) -> None:
        """`found` is told of each resource outside the object that it comes to watch."""
        self._image, self._found = image, found
        self._watched: dict[int, tuple[Inside, Place]] = {}
        """By the id of each resource outside the object, with what holds it."""

    def begin_call(self) -> None:
        _listeners()[:] = [self._watch_cached]

    def end_call(self) -> None:
        _listeners().clear()

    def _wants(self, value: Any) -> bool:
        if type(value) in SCALARS or id(value) in self._watched or id(value) in self._image.places:
            return False
        return current_rules() >= 3 and is_a_resource(value, self._image.package)

    def watch(self, change: Change, afresh: bool = False) -> None:
        """The resources that it has brought. With `afresh`, as they are now."""
        place, key, value = change
        for each in () if place.library else place.read_items() if key is INSIDE else [value]:
            if afresh:
                self._watched.pop(id(each), None)
            if self._wants(each):
                inside = _CACHED.get(id(each)) or Inside(self._image, each, change.title)
                self._watched[id(each)] = inside, place
                self._found(each)

    def _watch_cached(self, owner: Any, name: str, value: Any) -> None:
        """The resource keeps its own watch, so that it is freed even if it holds its owner."""
        if self._image.is_the_apps(type(owner).__module__) and self._wants(value):
            inside = Inside(self._image, value, f"{type(owner).__name__}.{name}")
            if _CACHED.setdefault(id(value), inside) is not inside:
                return
            if (space := space_of(value)) is not None:
                space["__stoker__"] = inside
            elif type(owner).__weakrefoffset__:
                weakref.finalize(owner, id, inside)

    def check(self, held: Collection[int] = ()) -> None:
        """Raises `Unsavable`. `held` has the ids of the values that the snapshot holds."""
        holders = {place for _, place in self._watched.values()}
        in_use = {id(each) for p in holders for each in (*p.read().values(), *p.read_items())}
        self._watched = {key: each for key, each in self._watched.items() if key in in_use}
        for inside, _ in self._watched.values():
            _check(inside, held)

    def forget_covered(self) -> None:
        """Those that the image has come to watch."""
        for key in [key for key in self._watched if key in self._image.places]:
            del self._watched[key]


_CACHED = weakref.WeakValueDictionary[int, Inside]()
"""By the id of each resource that a `cached_property` has made."""
_AFRESH = (
    "it is in a resource that a new process would make afresh. Keep the value on `self`, or make "
    "the resource when the app is imported. If the change need not last, get the resource from a "
    "module's function that has `functools.cache`"
)


def check_cached(writer: Writer) -> None:
    for inside in filter(None, map(_CACHED.get, map(id, writer.left_out))):
        _check(inside, writer.ids)


def _check(inside: Inside, held: Collection[int]) -> None:
    for change in changes_in(inside):
        if id(change.place.value) not in held and (why := _why_it_is_lost(inside, change)):
            raise Unsavable(f"{inside.title}.{change.title}".rstrip("."), None, why)


def _why_it_is_lost(inside: Inside, change: Change) -> str:
    """Nothing, if it would not be saved in a resource that the import had made either."""
    place, value = change.place, change.value
    if type(place) is Database:
        return "" if value is ABSENT else WHY.get(change.key, _AFRESH)
    if change.key == "__stoker__" or gains_only_resources(inside, change):
        return ""
    if place.library and value is not ABSENT:
        parts = paths.present_parts(value) if change.key is INSIDE else None
        if not (can_be_saved(inside, parts or value) or is_a_setting_of_the_apps(inside, change)):
            return ""
    return _AFRESH


_Listener = Callable[[Any, str, Any], None]


@cache
def _listeners() -> list[_Listener]:
    """Each is told of an object, the name of a cached property, and the value that it has made."""
    listeners: list[_Listener] = []
    plain: Any = cached_property.__get__

    def noted(self: Any, instance: Any, owner: Any = None) -> Any:
        value = plain(self, instance, owner)
        for listener in listeners if instance is not None else ():
            listener(instance, self.attrname, value)
        return value

    cached_property.__get__ = noted  # type: ignore[method-assign]
    return listeners
