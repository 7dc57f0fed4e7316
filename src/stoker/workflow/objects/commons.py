"""Keeps the objects of a shared worker from passing anything on through its globals and settings.

Not every change can be undone, or traced to the call that made it. So the worker ends at the first
one, before another call can go on, and its node gives that class workers of its own.
"""

from __future__ import annotations

import logging
import os
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from typing import NoReturn

from stoker.workflow.objects import imports
from stoker.workflow.objects.differences import INSIDE, Change, changes_in, gains_only_resources
from stoker.workflow.objects.graph.writer import Unsavable
from stoker.workflow.objects.image import Image
from stoker.workflow.objects.resources import Resources
from stoker.workflow.objects.secrets import Secrets
from stoker.workflow.objects.settings import ChangedSettings

CANNOT_SHARE = 113
"""The exit code of a shared worker that has ended for that reason."""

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

    def add_class(self, image: Image) -> None:
        self._check()
        self._image.take_in(image.home)
        self._look_again()
        self._settings.watch_generators(image.functions)

    def begin_step(self) -> None:
        """A thread or a callback may have changed something since the last step."""
        self._check()
        if self._modules != len(sys.modules):
            self._look_again()
        imports.watch_this_thread(self._importing)
        self._resources.begin_call()

    def end_step(self) -> None:
        imports.watch_this_thread(None)
        self._resources.end_call()
        self._check()

    def _check(self) -> None:
        resources = self._resources
        changes = changes_in(self._image)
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
        """The image never forgets, so it does not take in the resources that come and go in a
        container, such as tasks. `insides` watches those."""
        image = self._image
        lasting = (c for c in changes if c.key is not INSIDE or not gains_only_resources(image, c))
        grown = [change.place for change in lasting]
        for change in changes:
            change.accept()
        if grown:
            image.extend(grown)
            self._resources.insides.forget_covered()

    def _look_again(self) -> None:
        self._modules = len(sys.modules)
        self._image.extend()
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


_COMMONS: list[Commons] = []


def commons_of(image: Image) -> Commons:
    """There is one for the process, whichever classes it serves."""
    if not _COMMONS:
        _COMMONS.append(Commons(image.cls))
    _COMMONS[0].add_class(image)
    return _COMMONS[0]
