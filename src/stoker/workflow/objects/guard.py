"""Refuses a call that does not leave the app as it found it."""

from __future__ import annotations

import io
import time
from collections.abc import Awaitable, Callable, Generator, Iterator
from contextlib import contextmanager, suppress
from types import ModuleType, coroutine
from typing import Any

from stoker.errors import BadRequest
from stoker.workflow.objects import generators, imports, leftovers
from stoker.workflow.objects.graph.layouts import attributes
from stoker.workflow.objects.imported import Imported
from stoker.workflow.objects.leftovers import Programs, Running
from stoker.workflow.objects.resources import cookies_in
from stoker.workflow.objects.settings import ProcessSettings, count_seeds
from stoker.workflow.rules import refuse

ENDING_S, _LOOK_GAP_S = 1.0, 0.01
"""How long a program or a thread that was told to end may take to do so."""


def left_running(what: str) -> str:
    return (
        f"left {what} running, which would end with the call. Wait for it, or give the class "
        "`snapshot` and `restore` methods, so that it keeps its process"
    )


class AppGuard:
    """Guards a process that runs one call at a time. Make it before the class's code runs."""

    def __init__(
        self, imported: Imported, settings: ProcessSettings, programs: Programs = tuple
    ) -> None:
        count_seeds(imported.modules.values())
        settings.watch_draws(self._seeded())
        imported.accept()
        self._imported, self._settings, self._programs = imported, settings, programs
        self._in_a_library = False
        self._running_before = self._running()
        self._caches = [(each, each.cache_info()) for each in imported.caches]
        self._cookies = [(jar, title, cookies_in([jar])) for jar, title in imported.jars.values()]
        imports.watch(self._importing)

    def watch(self, call: Awaitable[Any]) -> Awaitable[Any]:
        """All of the class's code runs through this."""
        return call

    def check(self, cls: type, instance: Any) -> None:
        until = time.monotonic() + ENDING_S
        while self._left() and time.monotonic() < until:
            time.sleep(_LOOK_GAP_S)  # The loop's clock may be virtual.
        for complaint in (*self._changes(), *map(left_running, self._left())):
            refuse(BadRequest(f"a call of {cls.__name__} {complaint}"))
        own = (each for each in attributes(instance).values() if issubclass(type(each), io.IOBase))
        for file in (*self._imported.files, *own):
            with suppress(OSError, ValueError):
                file.flush()  # The process is about to be killed.

    def _seeded(self) -> list[generators.Reader]:
        return generators.copied + generators.numpys_own()

    def _answers_for(self, finding: Any) -> bool:
        """Whether a changed variable or setting, or some running work, is this call's doing."""
        return True

    def _changes(self) -> list[str]:
        settings = filter(self._answers_for, self._settings.changed())
        return [
            f"changed `{title}`, but only `self` is saved. Keep data on `self`, and make and set "
            "up clients when the app is imported. A class whose client logs in needs `snapshot` "
            "and `restore` methods"
            for title in filter(self._answers_for, self._imported.changed())
        ] + list(map(self._settings.complaint, settings))

    def _running(self) -> Running:
        package = self._imported.package
        on_the_loop = leftovers.tasks(package) | leftovers.timers(package)
        in_threads = leftovers.threads(package) | leftovers.pooled(package)
        return on_the_loop | in_threads | leftovers.programs(self._programs())

    def _left(self) -> list[str]:
        now = self._running()
        new = filter(self._answers_for, now.keys() - self._running_before.keys())
        return sorted(now[each] for each in new)

    def advice(self) -> list[str]:
        return [
            f"A method filled the cache of `{each.__module__}.{each.__qualname__}`, which ends "
            "with the call. Call that function when the app is imported, so that it runs once."
            for each, first in self._caches
            if each.cache_info().currsize > first.currsize
            if self._imported.is_the_apps(each.__module__)
        ] + [
            f"A method changed the cookies of `{title}`, and that ends with the call. If it logs "
            "in, keep a client on `self`, and give the class `snapshot` and `restore` methods."
            for jar, title, first in self._cookies
            if cookies_in([jar]) != first
        ]

    @contextmanager
    def _importing(self, module: ModuleType) -> Iterator[None]:
        """A module of the app is listed as its import leaves it. The settings that a library's
        import makes are its private state."""
        imported, settings = self._imported, self._settings
        if imported.is_the_apps(module.__name__):
            yield
            imported.add(module)
        elif self._in_a_library:
            yield
        else:
            self._in_a_library, before = True, settings.changed()
            try:
                yield
            finally:
                self._in_a_library = False
                settings.accept(set(settings.changed()).difference(before))
                count_seeds(())


@coroutine
def stepwise(
    call: Awaitable[Any], before: Callable[[], None], after: Callable[[], None]
) -> Generator[Any, Any, Any]:
    """Awaits `call`. A step is a stretch of it in which nothing else on the loop can run."""
    steps = call.__await__()
    error: BaseException | None = None
    while True:
        before()
        try:
            waited_for = steps.send(None) if error is None else steps.throw(error)
        except StopIteration as end:
            return end.value
        finally:
            error = None
            after()
        try:
            yield waited_for
        except BaseException as thrown:
            error = thrown
