"""Keeps the objects of a shared worker from passing anything on through its globals and settings.

A change cannot always be undone, or traced to the call that made it. So the worker ends at the
first one, before another call can go on. Its node runs each call again in a process of its own,
where the one that makes the change is refused.
"""

from __future__ import annotations

import asyncio
import logging
import os
from collections.abc import Awaitable, Callable
from contextvars import ContextVar
from functools import cache
from typing import Any, NoReturn

from stoker.workflow.objects import leftovers
from stoker.workflow.objects.guard import AppGuard, left_running, stepwise
from stoker.workflow.objects.imported import Imported
from stoker.workflow.objects.leftovers import Running
from stoker.workflow.objects.settings import ProcessSettings

CANNOT_SHARE = 113
"""The exit code of a shared worker that has ended for that reason."""

_CALL: ContextVar[tuple[Commons, Running]] = ContextVar("stoker.commons")
"""The guard of the running call, and the tasks that it has started."""

Deferred = Callable[[], list[Any]]
"""Lists the functions that the running call has left to a timer or a pool of threads."""
_deferred: Deferred = list

log = logging.getLogger(__name__)


def share_process(deferred: Deferred) -> None:
    """Call this in a shared worker, which alone knows whose timers and jobs are whose."""
    global _deferred
    _deferred = deferred


def _stop_sharing(complaint: str) -> NoReturn:
    log.warning("a worker of shared objects ends, since a call %s", complaint)
    os._exit(CANNOT_SHARE)


class Commons(AppGuard):
    def __init__(self, imported: Imported) -> None:
        super().__init__(imported, ProcessSettings(only_data=True))
        _watch_tasks(asyncio.get_running_loop())

    async def watch(self, call: Awaitable[Any]) -> Any:
        started: Running = {}
        _CALL.set((self, started))
        value = await stepwise(call, self._compare, self._compare)
        for task, name in started.items():
            if name and not (task.done() or task.cancelling()):
                _stop_sharing(left_running(name))
        return value

    def check(self, cls: type, instance: Any) -> None:
        for name in self._left():
            _stop_sharing(left_running(name))
        for function in _deferred():
            if name := leftovers.own_name(function, self._imported.package):
                _stop_sharing(left_running(f"`{name}`"))

    def _running(self) -> Running:
        return leftovers.threads(self._imported.package)

    def _compare(self) -> None:
        """End the worker at any change. This runs before a step too, for threads and callbacks."""
        if self._settings.changed() or self._imported.changed():
            for complaint in self._changes():
                _stop_sharing(complaint)


@cache
def _watch_tasks(loop: asyncio.AbstractEventLoop) -> None:
    """A call's task is checked like it. A library's task may run the app's code."""
    plain: Any = loop.get_task_factory()

    async def watched(commons: Commons, inner: Any) -> Any:
        return await stepwise(inner, commons._compare, commons._compare)

    def create_task(loop: asyncio.AbstractEventLoop, inner: Any, **options: Any) -> Any:
        call, frame = _CALL.get(None), getattr(inner, "cr_frame", None)
        if not (call and frame) or frame.f_globals.get("__name__", "").startswith("stoker."):
            return plain(loop, inner, **options)
        commons, started = call
        name = leftovers.task_name(inner, commons._imported.package)
        started[task := plain(loop, watched(commons, inner), **options)] = name
        task.add_done_callback(started.pop)
        task.add_done_callback(lambda _: inner.close())  # It may be cancelled before it starts.
        return task

    if plain:
        loop.set_task_factory(create_task)
