"""Runs tools as tasks of the node's own loop: for the simulator and for tests in virtual time."""

import asyncio
from collections.abc import Callable, Coroutine
from functools import partial
from math import inf
from typing import Any

from stoker.protocol.outcomes import Result, failed
from stoker.sandbox.execution import execute
from stoker.sandbox.jobs import Job, Prepare, RunnerEvents
from stoker.sandbox.relay import Relay
from stoker.workflow.app import App


class InlineRunner:
    """Cancellation stands in for killing. The lease watchdog is looked at whenever a stateful call
    wakes."""

    def __init__(self, app: App) -> None:
        self._app = app
        self._objects: dict[str, Any] = {}
        self._tasks: dict[int, asyncio.Task[Result]] = {}
        self.versions = tuple(app.versions())
        self.ready = False
        self._allowed_until = -inf

    async def run(self, events: RunnerEvents) -> None:
        self._events, self.ready = events, True
        try:
            await asyncio.Event().wait()
        finally:
            self.ready = False
            for task in self._tasks.values():
                task.cancel()

    def begin(self, job: Job) -> None:
        events, shown = self._events, partial(self._events.shown, job)
        work = execute(
            self._app,
            self._objects,
            job.run,
            job.prepare,
            lambda _: events.started(job),
            shown=shown,
        )
        task = asyncio.create_task(_Watched(work, self._blown) if job.invoke.target else work)
        self._tasks[job.number] = task
        task.add_done_callback(partial(self._done, job))
        if job.prepare is Prepare.REUSE:
            events.started(job)
        else:
            code = self._app.versions().get(job.invoke.version)
            routine = code and code.routines.get(job.invoke.name)
            events.preparing(job, routine and routine.restore_timeout_s)

    def _done(self, job: Job, task: asyncio.Task[Result]) -> None:
        del self._tasks[job.number]
        if self.ready:
            unstarted = task.cancelled()
            self._events.ended(job, failed("Cancelled", "") if unstarted else task.result())

    def stop(self, job: Job) -> None:
        self._tasks[job.number].cancel()

    def forget(self, object_id: str) -> None:
        self._objects.pop(object_id, None)
        asyncio.get_running_loop().call_soon(self._events.gone, object_id)

    def lapse(self) -> None:
        """Stopping the jobs and forgetting the objects was all that there was to do."""

    def clock(self) -> float:
        return asyncio.get_running_loop().time()

    def allow(self, until: float) -> None:
        self._allowed_until = until

    def _blown(self) -> bool:
        blown = self.clock() >= self._allowed_until
        if blown:
            self._events.watchdog_fired()
        return blown


class _Watched(Relay[Result]):
    """A call that was about to run when its node was paused must not run once it wakes too late."""

    def __init__(self, work: Coroutine[Any, Any, Result], blown: Callable[[], bool]) -> None:
        self._inner, self._blown = work, blown

    def send(self, value: Any) -> Any:
        return self.throw(asyncio.CancelledError()) if self._blown() else self._inner.send(value)
