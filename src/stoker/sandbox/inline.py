"""Runs tools as tasks of the node's own loop: for the simulator and for tests in virtual time."""

import asyncio
from collections.abc import Callable, Coroutine
from functools import partial
from math import inf
from typing import Any

from stoker.protocol.outcomes import Result, failed
from stoker.sandbox.execution import execute
from stoker.sandbox.jobs import Prepare, RunnerEvents, SandboxJob
from stoker.sandbox.relay import CoroutineProxy
from stoker.workflow.app import App
from stoker.workflow.keeping import Keeping
from stoker.workflow.objects.leftovers import Programs
from stoker.workflow.tooling import Routine


class InlineRunner:
    """Cancellation stands in for killing. The lease watchdog is looked at whenever a stateful call
    wakes."""

    def __init__(self, app: App) -> None:
        self._app = app
        self._objects: dict[str, Any] = {}
        self._tasks: dict[int, asyncio.Task[Result]] = {}
        self.versions, self.code = tuple(app.versions()), app.code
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

    def keeping(self, job: SandboxJob) -> Keeping | None:
        return routine.keeping if (routine := self._routine(job)) else None

    def programs(self, object_id: str) -> Programs:
        return tuple

    def pause(self, object_id: str) -> Callable[[], None]:
        return lambda: None

    def _routine(self, job: SandboxJob) -> Routine | None:
        code = self._app.versions().get(job.invoke.version)
        return code.routines.get(job.invoke.name) if code else None

    def begin(self, job: SandboxJob) -> None:
        events, shown = self._events, partial(self._events.shown, job)
        work = execute(
            self._app, self._objects, job.run, job.prepare, lambda _: events.started(job),
            shown=shown, directory=job.directory,
        )  # fmt: skip
        task = asyncio.create_task(_Watched(work, self._blown) if job.invoke.target else work)
        self._tasks[job.number] = task
        task.add_done_callback(partial(self._done, job))
        if job.prepare is Prepare.REUSE:
            events.started(job)
        else:
            routine = self._routine(job)
            events.preparing(job, routine.restore_timeout_s if routine else None)

    def _done(self, job: SandboxJob, task: asyncio.Task[Result]) -> None:
        del self._tasks[job.number]
        if target := job.invoke.target:
            job.intact = target.object in self._objects
        if self.ready:
            unstarted = task.cancelled()
            self._events.ended(job, failed("Cancelled", "") if unstarted else task.result())

    def stop(self, job: SandboxJob) -> None:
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


class _Watched(CoroutineProxy[Result]):
    """A call that was about to run when its node was paused must not run once it wakes too late."""

    def __init__(self, work: Coroutine[Any, Any, Result], blown: Callable[[], bool]) -> None:
        self._inner, self._blown = work, blown

    def send(self, value: Any) -> Any:
        return self.throw(asyncio.CancelledError()) if self._blown() else self._inner.send(value)
