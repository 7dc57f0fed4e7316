"""Keeps the objects of a shared worker from passing anything on through its globals and settings.

Not every change can be undone, or traced to the call that made it. So the worker ends at the first
one, and its node gives that class workers of its own. Small variables are compared before another
call can go on, and all of them before a call is answered.
"""

from __future__ import annotations

import asyncio
import gc
import logging
import os
import sys
import time
from collections import defaultdict
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from math import inf
from types import CodeType, FunctionType, ModuleType
from typing import Any, NoReturn

from stoker.workflow.objects import imports, setups
from stoker.workflow.objects.databases import Database
from stoker.workflow.objects.differences import INSIDE, Change, changes_in, gains_only_resources
from stoker.workflow.objects.graph.layouts import SCALARS
from stoker.workflow.objects.graph.writer import Unsavable
from stoker.workflow.objects.image import Image
from stoker.workflow.objects.places import Class, Data, Foreign, Module, Place, Sealed, plain_name
from stoker.workflow.objects.resources import Resources
from stoker.workflow.objects.secrets import Secrets
from stoker.workflow.objects.settings import ChangedSettings

CANNOT_SHARE = 113
"""The exit code of a shared worker that has ended for that reason."""
SMALL_PARTS_MAX = 500
"""Of all the containers and records that are compared at each step."""
HELD_PARTS_MAX, HELD_ITEMS_MAX = 200, 20_000
"""How far a step looks from a call's variables, and the longest container that it compares."""
_LEAD_AWAY = (type, ModuleType, FunctionType, CodeType, asyncio.Future, asyncio.AbstractEventLoop)
BRIEF_S = 0.002
"""A call does not wait to share a comparison that takes less."""

log = logging.getLogger(__name__)


def stop_sharing(why: str) -> NoReturn:
    log.warning("a worker of objects with shared=True ends, since %s", why)
    os._exit(CANNOT_SHARE)


class Commons:
    """It is told of each step: a stretch of one call in which no other can run."""

    def __init__(self, cls: type) -> None:
        self._image = image = Image(cls, everywhere=True)
        secrets = Secrets(image)
        self._resources = Resources(image, secrets)
        self._settings = ChangedSettings(image.package, secrets, only_data=True)
        self._modules = len(sys.modules)
        self.imported = frozenset(image.places)
        """The ids of what a new process has too."""
        self._small = _small_places(image, self._resources)
        self._checks, self._rested_at = 0, 0.0

    def add_class(self, image: Image) -> None:
        self._check()
        self._image.take_in(image.home)
        self._look_again()
        self._settings.watch_generators(image.functions)

    def is_data(self, key: int) -> bool:
        """Whether the value with that id is a container or a record that can change."""
        place = self._image.places[key]
        return type(place) is Data and bool(place.layout and place.layout.fill)

    def begin_step(self) -> None:
        """A thread or a callback may have changed something since the last step."""
        self._glance()
        if self._modules != len(sys.modules):
            self._look_again()
        imports.watch_this_thread(self._importing)
        self._resources.begin_call()

    def end_step(self, waiting: Any = None) -> None:
        """`waiting` is the call's coroutine, if it has not ended."""
        imports.watch_this_thread(None)
        self._resources.end_call()
        self._glance(self._held_by(waiting))

    def _held_by(self, waiting: Any) -> list[Place]:
        """The nearest parts of globals that the app's waiting functions have in their variables."""
        image, parts, found = self._image, [], list[Place]()
        while frame := getattr(waiting, "cr_frame", None):
            if image.is_the_apps(frame.f_globals.get("__name__")):
                parts += gc.get_referents(waiting)
            waiting = waiting.cr_await
        met = set[int]()
        for part in parts:
            if type(part) in SCALARS or id(part) in met or issubclass(type(part), _LEAD_AWAY):
                continue
            met.add(id(part))
            place = image.places.get(id(part))
            if type(place) is Data and len(place.items) <= HELD_ITEMS_MAX:
                found.append(place)
            room = HELD_PARTS_MAX - len(parts)
            if room > (len(part) if type(part) in (list, dict, tuple, set) else 0):
                parts += gc.get_referents(part)[:room]
        return found

    async def settle(self) -> None:
        """Before a call is answered. One comparison serves all the calls that wait for it, and the
        loop has as long again to itself before the next."""
        asked_at = self._checks
        if self._rested_at:
            await asyncio.sleep(max(0.0, self._rested_at - time.monotonic()))
        if self._checks == asked_at:
            self._check()

    def _glance(self, held: Iterable[Place] = ()) -> None:
        changes = changes_in(self._image, list(dict.fromkeys((*self._small, *held))))
        if all(map(self._is_passing, changes)):
            self._judge(changes)
        else:
            self._check()

    def _is_passing(self, change: Change) -> bool:
        """Whether resources have come or gone in a container, as tasks do."""
        return change.key is INSIDE and gains_only_resources(self._image, change)

    def _check(self) -> None:
        began_at = time.monotonic()
        self._checks += 1
        changes = changes_in(self._image)
        took_s = time.monotonic() - began_at
        self._rested_at = began_at + 2 * took_s if took_s > BRIEF_S else 0.0
        self._judge(changes)

    def _judge(self, changes: list[Change]) -> None:
        resources = self._resources
        try:
            data = resources.to_save(changes) if changes else []
            resources.insides.check()
        except Unsavable as error:
            stop_sharing(f"{error.title} was changed")
        data = [change for change in data if not resources.is_loaded(change)]
        for change in (*data, *filter(resources.may_be_one_callers, changes)):
            stop_sharing(f"{change.title} was changed")
        if changes:
            self._accept(changes)
        if setting := self._settings.changed():
            stop_sharing(f"{setting} was changed")

    def _accept(self, changes: list[Change]) -> None:
        """The image never forgets, so what is passing is left to `insides`."""
        image = self._image
        grown = [change.place for change in changes if not self._is_passing(change)]
        for change in changes:
            change.accept()
        if grown:
            image.extend(grown)
            self._small = _small_places(image, self._resources)
            self._resources.insides.forget_covered()

    def _look_again(self) -> None:
        self._modules = len(sys.modules)
        self._image.extend()
        self._small = _small_places(self._image, self._resources)
        self._resources.look_again()

    @contextmanager
    def _importing(self, module: str) -> Iterator[None]:
        self._resources.end_call()
        before = {change[:2] for change in changes_in(self._image)}
        if setting := self._settings.changed():
            stop_sharing(f"{setting} was changed")
        yield
        for change in changes_in(self._image):
            if change[:2] not in before:
                change.accept()
                self._image.extend([change.place])
        self._look_again()
        self._resources.begin_call()
        self._settings.accept()


def _small_places(image: Image, resources: Resources) -> list[Place]:
    """The modules and classes, and all that is in the smallest of their variables. Also in any
    that a call visibly changes, since it may take that back after a wait."""
    found: list[Place] = []
    groups = defaultdict[Place, list[Place]](list)
    for place in image.watched:
        if type(place) in (Module, Class, Foreign):
            found.append(place)
        elif place.variables or isinstance(place, Data):
            top = place
            while top.parent and type(top.parent) not in (Module, Class):
                top = top.parent
            groups[top].append(place)
    room: float = SMALL_PARTS_MAX
    edited = setups.changed_by_async_code(image.functions, resources.loaded_names)
    for top, group in sorted(groups.items(), key=lambda each: _parts(each[1])):
        names = {plain_name(top.step), *(base.__qualname__ for base in type(top.value).__mro__)}
        if (room := room - _parts(group)) >= 0 or names & edited:
            found += group
    return found


def _parts(places: list[Place]) -> float:
    """What is sealed, or is a database, may be of any size."""
    if any(isinstance(place, Sealed | Database) for place in places):
        return inf
    return sum(1 + len(place.variables) + len(place.items) for place in places)


_COMMONS: list[Commons] = []


def commons_of(image: Image) -> Commons:
    """There is one for the process, whichever classes it serves."""
    if not _COMMONS:
        _COMMONS.append(Commons(image.cls))
    _COMMONS[0].add_class(image)
    return _COMMONS[0]
