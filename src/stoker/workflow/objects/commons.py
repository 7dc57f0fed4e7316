"""Keeps the objects of a shared worker from changing its globals and settings."""

from __future__ import annotations

from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from types import FunctionType

from stoker.workflow.objects import imports
from stoker.workflow.objects.graph.writer import Unsavable
from stoker.workflow.objects.image import Image
from stoker.workflow.objects.resources import Change, Resources, changes_in, gains_only_resources
from stoker.workflow.objects.secrets import Secrets
from stoker.workflow.objects.settings import ChangedSettings

CANNOT_SHARE = 113
"""The exit code of a shared worker in which an object has changed what others share."""


class Commons:
    """It is told of each step: a stretch of one call in which no other can run."""

    def __init__(self, cls: type) -> None:
        self._image = image = Image(cls, everywhere=True)
        secrets = Secrets(image)
        self._resources = Resources(image, secrets)
        self._settings = ChangedSettings(image.package, secrets, only_data=True)

    def add_class(self, functions: Iterable[FunctionType]) -> None:
        self._settings.watch_generators(functions)

    def begin_step(self) -> None:
        """What has changed since the last step is not this call's doing."""
        self._accept(changes_in(self._image))
        self._settings.accept()
        self._settings.listen()
        imports.watch(self._importing)
        self._resources.begin_call()

    def end_step(self) -> str:
        """Undoes its changes, and returns the name of one."""
        imports.watch(None)
        self._resources.end_call()
        changes = changes_in(self._image)
        try:
            data = self._resources.to_save(changes, (), lambda _: False) if changes else []
        except Unsavable:
            data = [change for change in changes if not gains_only_resources(self._image, change)]
        data = [change for change in data if not self._resources.is_loaded(change)]
        data += filter(self._resources.is_one_callers, changes)
        for change in data:
            change.undo()
        if changes:
            self._accept(changes_in(self._image))
        setting = self._settings.undo()
        return data[0].title if data else setting

    def _accept(self, changes: list[Change]) -> None:
        if changes:
            for change in changes:
                change.accept()
            self._image.extend(change.place for change in changes)

    @contextmanager
    def _importing(self, module: str) -> Iterator[None]:
        before = {change[:2] for change in changes_in(self._image)}
        yield
        self._accept([change for change in changes_in(self._image) if change[:2] not in before])
        self._image.extend()
        self._resources.look_again()
        self._resources.begin_call()
        self._settings.accept()


_BY_MODULE: dict[str, Commons] = {}


def commons_of(cls: type) -> Commons:
    if cls.__module__ not in _BY_MODULE:
        _BY_MODULE[cls.__module__] = Commons(cls)
    return _BY_MODULE[cls.__module__]
