"""Keeps apart the objects that share one process.

Each gets a copy of the class attributes. A change to the class itself is undone before another
object can run, and the call that made it is refused. `commons` watches all else that they share.
"""

from __future__ import annotations

import asyncio
import copy
import inspect
from collections.abc import Awaitable, Generator, Iterable
from contextlib import suppress
from contextvars import ContextVar
from functools import cache, cached_property
from math import inf
from types import coroutine
from typing import Any

from stoker.errors import BadRequest
from stoker.workflow.objects.commons import Commons, commons_of, stop_sharing
from stoker.workflow.objects.differences import INSIDE, Change, changes_in, gains_only_resources
from stoker.workflow.objects.graph import layouts, paths
from stoker.workflow.objects.graph.stored import CLASS, Edit, Graph, Snapshot, pairs
from stoker.workflow.objects.graph.writer import Writer
from stoker.workflow.objects.image import Image
from stoker.workflow.objects.places import CLASS_KEY, Data, Place, Sealed, is_dunder
from stoker.workflow.objects.source import can_hold
from stoker.workflow.rules import current_rules

_WATCHER: ContextVar[Sharing | None] = ContextVar("stoker.sharing", default=None)


class Sharing:
    def __init__(self, image: Image, on_a_worker: bool) -> None:
        """A process that is no worker, such as a test's, has globals of its own to change."""
        self._image, self._on_a_worker = image, on_a_worker
        self._strays = 0
        """How many changes were made outside the steps of any call, as by a task or a thread."""
        self._stray = ""
        self._uncopied = {k: p.value for k, p in image.places.items() if type(p) is not Data}
        self._copied: dict[str, tuple[Any, int]] = {}
        """The class attributes that each object has a copy of, each with its digest."""
        self._spares: dict[Place, Any] = {}
        for name in dir(image.cls):
            value = inspect.getattr_static(image.cls, name, None)
            is_a_method = callable(value) or hasattr(type(value), "__get__") or is_dunder(name)
            if type(image.places.get(id(value))) is Data and can_hold(image.cls, name):
                with suppress(Exception):  # It is still watched.
                    if not is_a_method and not isinstance(value, frozenset):
                        made = copy.deepcopy(value, dict(self._uncopied))
                        if made is not value:
                            self._copied[name] = value, _digest(made)
        for place in image.watched:
            if type(place) is Sealed:
                self._keep_a_spare(place)

    def _keep_a_spare(self, place: Place) -> None:
        with suppress(Exception):  # It is still watched, but a change cannot be undone.
            self._spares[place] = copy.deepcopy(place.value)

    def give_copies(self, instance: Any) -> None:
        if self._copied:
            held, memo = layouts.attributes(instance), dict(self._uncopied)
            for name, (value, _) in self._copied.items():
                if name not in held:
                    layouts.set_attribute(instance, name, copy.deepcopy(value, memo))

    def admit(self, snapshot: Snapshot) -> None:
        """An object that had a process of its own may need one again, for what it changed there."""
        graph = snapshot.state
        refills = any(node.origin and node.origin.refill for node in graph.nodes)
        has_more = refills or graph.edits or snapshot.settings or len(graph.values) > 1
        if (has_more or snapshot.construction.environment) and self._on_a_worker:
            stop_sharing(f"a {self._image.cls.__name__} has state outside itself")

    def adopt(self, instance: Any, edits: list[Edit]) -> None:
        """A class attribute that was saved in a process of its own becomes the object's."""
        classes = {base.__name__ for base in self._image.cls.__mro__}
        for edit in edits:
            if len(edit.paths[0]) == 2 and edit.paths[0][1] in classes:
                for name, value in pairs(edit.assigned):
                    if name not in layouts.attributes(instance):
                        layouts.set_attribute(instance, name, value)
        self.give_copies(instance)

    def write(self, writer: Writer, instance: Any, held: dict[Any, Any]) -> None:
        """An unchanged copy is saved only if something else holds a part of it."""
        copies = self._copied.items()
        idle = {n: held[n] for n, (_, first) in copies if n in held and _digest(held[n]) == first}
        writer.add_object(instance, {k: v for k, v in held.items() if k not in idle})
        parts = {name: paths.changeable_parts(value) for name, value in idle.items()}
        while named := [name for name in idle if any(map(writer.holds, parts[name]))]:
            writer.add_attributes(instance, {name: idle.pop(name) for name in named})

    @cached_property
    def _commons(self) -> Commons:
        return commons_of(self._image)

    @property
    def _watched_commons(self) -> Commons | None:
        return self._commons if self._on_a_worker and current_rules() >= 3 else None

    async def settle(self) -> None:
        if commons := self._watched_commons:
            await commons.settle()

    def image_for(self, values: Iterable[int]) -> Image:
        """The class's own image, unless some of these ids are of the data in the app's globals."""
        if commons := self._watched_commons:
            outside = commons.imported.intersection(values).difference(self._image.places)
            if any(map(commons.is_data, outside)):
                return self._whole
        return self._image

    def image_to_read(self, graph: Graph) -> Image:
        origins = (node.origin.paths[0] for node in graph.nodes if node.origin)
        is_outside = any(path[0] != CLASS for path in origins)
        return self._whole if is_outside and self._watched_commons else self._image

    @cached_property
    def _whole(self) -> Image:
        """It only gives names, so it lacks what calls have added since the worker began."""
        image, kept = Image(self._image.cls, everywhere=True), self._commons.imported
        image.places = {
            k: p for k, p in image.places.items() if k in kept or k in self._image.places
        }
        return image

    def _begin_step(self, commons: Commons | None) -> None:
        if commons:
            commons.begin_step()
        if title := self._undo():
            self._strays, self._stray = self._strays + 1, title

    def _end_step(
        self, commons: Commons | None, strays: int, waiting: Any = None
    ) -> BadRequest | None:
        """A call that was under way may have seen a stray change, or be the one that made it."""
        own = self._undo()
        if commons:
            commons.end_step(waiting)
        if title := own or (self._stray if strays != self._strays else ""):
            return BadRequest(
                f"{title} was changed, but other objects of {self._image.cls.__name__} share it "
                "in this process. Keep the value in an attribute of `self`, get it from a "
                "module's function that has `functools.cache`, or remove `shared=True`"
            )
        return None

    @coroutine
    def watch(self, awaitable: Awaitable[Any]) -> Generator[Any, Any, Any]:
        """Other objects run whenever it waits, so it is checked each time."""
        commons = self._watched_commons
        if commons:
            _WATCHER.set(self)
            _watch_tasks(asyncio.get_running_loop())
        self._begin_step(commons)
        steps, strays = awaitable.__await__(), self._strays
        error: BaseException | None = None
        refusal: BadRequest | None = None
        while True:
            try:
                waited_for = steps.throw(error) if error else steps.send(None)
            except BaseException as end:
                refusal = self._end_step(commons, strays) or refusal
                if refusal and isinstance(end, Exception):
                    raise refusal from None
                if isinstance(end, StopIteration):
                    return end.value
                raise
            found = self._end_step(commons, strays, awaitable)
            error, refusal = None if refusal else found, refusal or found
            try:
                yield waited_for
            except BaseException as thrown:
                error = thrown
            self._begin_step(commons)

    def _undo(self) -> str:
        """Returns the name of a variable that had changed."""
        title = ""
        for change in changes_in(self._image):
            if gains_only_resources(self._image, change) or self._is_excused(change):
                change.accept()
                continue
            title = change.title
            change.undo()
            if change.key is INSIDE and type(change.place) is Sealed:
                self._replace(change.place)
        return title

    def _is_excused(self, change: Change) -> bool:
        """Earlier rules let objects share the attributes of other classes."""
        if current_rules() >= 3:
            return False
        steps, place = [change.key], change.place
        while place.parent:
            steps.append(place.step)
            place = place.parent
        return CLASS_KEY in steps

    def _replace(self, place: Place) -> None:
        """It cannot be written, so its variable gets a copy of what it was."""
        parent = place.parent
        if place in self._spares and parent and place.step in parent.variables:
            del self._image.places[id(place.value)]
            place.value = self._spares.pop(place)
            self._image.places[id(place.value)] = place
            parent.write(place.step, place.value)
            parent.accept_one(place.step, place.value)
            self._keep_a_spare(place)
        place.accept()


@cache
def _watch_tasks(loop: asyncio.AbstractEventLoop) -> None:
    """A call's task is checked like it, and fails like it. A library's may run the app's code."""
    plain: Any = loop.get_task_factory()

    async def watched(sharing: Sharing, inner: Any) -> Any:
        return await sharing.watch(inner)

    def create_task(loop: asyncio.AbstractEventLoop, inner: Any, **options: Any) -> Any:
        sharing, frame = _WATCHER.get(), getattr(inner, "cr_frame", None)
        if not (sharing and frame) or frame.f_globals.get("__name__", "").startswith("stoker."):
            return plain(loop, inner, **options)
        task = plain(loop, watched(sharing, inner), **options)
        task.add_done_callback(lambda _: inner.close())  # It may be cancelled before it starts.
        return task

    if plain:
        loop.set_task_factory(create_task)


def _digest(value: Any) -> int:
    return paths.digest(value, paths.present_parts, inf)[0]
