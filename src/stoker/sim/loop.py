"""An asyncio loop on a virtual clock, whose tasks belong to processes that can pause and die."""

from __future__ import annotations

import asyncio
import sys
from collections import deque
from collections.abc import AsyncGenerator, Callable, Coroutine
from contextvars import Context, ContextVar, copy_context
from heapq import heapify, heappop, heappush
from typing import Any, TypeVar

T = TypeVar("T")

_SPINS_MAX = 1_000_000
"""Turns of the loop at one instant after which it is taken to be stuck."""
_PRUNE_MIN = 1024


class SimulationError(Exception):
    """The simulation cannot go on: nothing is left to happen, or time has stopped."""


class Process:
    """Owns every task, timer and callback that descends from `context`."""

    def __init__(self, name: str) -> None:
        self.name = name
        self.paused = False
        self.dead = False
        self.context = Context()
        self.context.run(_PROCESS.set, self)
        self.deferred: list[_Callback] = []
        self.tasks: list[asyncio.Task[Any]] = []
        self.prune_at = _PRUNE_MIN


_PROCESS: ContextVar[Process | None] = ContextVar("process", default=None)


def current_node() -> str:
    """`name/incarnation` of the simulated process that runs this code; empty outside any."""
    process = _PROCESS.get()
    return "" if process is None else process.name


class _Callback:
    """Stands in for asyncio's `Handle` and `TimerHandle`, at a third of their cost."""

    __slots__ = ("args", "at_s", "context", "function")

    def __init__(
        self, function: Callable[..., object], args: tuple[Any, ...], context: Context, at_s: float
    ) -> None:
        self.function: Callable[..., object] | None = function
        self.args = args
        self.context = context
        self.at_s = at_s

    def cancel(self) -> None:
        self.function, self.args = None, ()

    def cancelled(self) -> bool:
        return self.function is None

    def when(self) -> float:
        return self.at_s


class VirtualLoop(asyncio.AbstractEventLoop):
    """The clock jumps to the next timer when nothing is ready. Ties keep their order.

    It has no sockets and no threads. An exception that nobody handles ends the run.
    """

    def __init__(self) -> None:
        self._now = 0.0
        self._ready: deque[_Callback] = deque()
        self._timers: list[tuple[float, int, _Callback]] = []
        self._count = 0
        self._prune_at = _PRUNE_MIN
        self._failure: BaseException | None = None
        self._closed = False
        self._outside = Process("")
        self._processes: dict[Process, None] = {}

    def time(self) -> float:
        return self._now

    def call_soon(  # type: ignore[override]
        self, callback: Any, *args: Any, context: Context | None = None
    ) -> Any:
        handle = _Callback(callback, args, copy_context() if context is None else context, 0.0)
        self._ready.append(handle)
        return handle

    def call_at(  # type: ignore[override]
        self, when: float, callback: Any, *args: Any, context: Context | None = None
    ) -> Any:
        handle = _Callback(callback, args, copy_context() if context is None else context, when)
        self._count += 1
        heappush(self._timers, (when, self._count, handle))
        return handle

    def call_later(  # type: ignore[override]
        self, delay: float, callback: Any, *args: Any, context: Context | None = None
    ) -> Any:
        return self.call_at(self._now + delay, callback, *args, context=context)

    def create_future(self) -> asyncio.Future[Any]:
        return asyncio.Future(loop=self)

    def create_task(self, coro: Any, **options: Any) -> asyncio.Task[Any]:
        task: asyncio.Task[Any] = asyncio.Task(coro, loop=self, **options)
        context = options.get("context")
        process = (_PROCESS.get() if context is None else context.get(_PROCESS)) or self._outside
        self._processes[process] = None
        process.tasks.append(task)
        if process.dead:
            abandon(task)
        if len(process.tasks) > process.prune_at:
            process.tasks = [task for task in process.tasks if not task.done()]
            process.prune_at = 2 * len(process.tasks) + _PRUNE_MIN
        return task

    def resume(self, process: Process) -> None:
        process.paused = False
        self._ready.extend(process.deferred)
        process.deferred.clear()

    def kill(self, process: Process) -> None:
        """Its tasks unwind, but none of its timers rings and no new task of it starts.

        Its network and ledger connections refuse a dead process, so the unwinding tells nobody.
        """
        process.dead = True
        process.deferred = [handle for handle in process.deferred if not handle.at_s]
        self.resume(process)
        for task in process.tasks:
            abandon(task)
        process.tasks = []

    def fail(self, error: BaseException) -> None:
        self._failure = self._failure or error

    def call_exception_handler(self, context: dict[str, Any]) -> None:
        self.fail(context.get("exception") or SimulationError(context["message"]))

    def get_debug(self) -> bool:
        return False

    def is_running(self) -> bool:
        return not self._closed

    def is_closed(self) -> bool:
        return self._closed

    def play(self, main: Coroutine[Any, Any, T]) -> T:
        """Run `main` to its end, then cancel whatever it left behind."""
        hooks, outer = sys.get_asyncgen_hooks(), asyncio._get_running_loop()
        sys.set_asyncgen_hooks(firstiter=None, finalizer=self._finalize)
        asyncio._set_running_loop(self)
        task: asyncio.Task[T] = self.create_task(main)
        try:
            self._spin(task)
            return task.result()
        finally:
            self._unwind()
            asyncio._set_running_loop(outer)
            sys.set_asyncgen_hooks(*hooks)

    def _spin(self, main: asyncio.Task[Any]) -> None:
        spins = 0
        while not main.done():
            if self._ready:
                spins += 1
                if spins > _SPINS_MAX:
                    raise SimulationError(f"time has stopped at {self._now:.6f} s")
            elif self._ring_timers():
                spins = 0
            self._run_ready()
            if self._failure is not None:
                raise self._failure

    def _run_ready(self) -> None:
        ready = self._ready
        for _ in range(len(ready)):
            handle = ready.popleft()
            if handle.function is None:
                continue
            process = handle.context.get(_PROCESS)
            if process is not None:
                if process.paused:
                    process.deferred.append(handle)
                    continue
                if process.dead and handle.at_s:
                    continue
            handle.context.run(handle.function, *handle.args)

    def _ring_timers(self) -> bool:
        """Move to the next timer, and say whether that took any time."""
        timers = self._timers
        if len(timers) > self._prune_at:
            timers[:] = [timer for timer in timers if timer[2].function is not None]
            heapify(timers)
            self._prune_at = 2 * len(timers) + _PRUNE_MIN
        if not timers:
            raise SimulationError("every task is waiting, and no timer is set")
        moved = timers[0][0] > self._now
        if moved:
            self._now = timers[0][0]
        while timers and timers[0][0] <= self._now:
            self._ready.append(heappop(timers)[2])
        return moved

    def _unwind(self) -> None:
        for process in list(self._processes):
            self.kill(process)
        for _ in range(_PRUNE_MIN):
            self._run_ready()
        self._closed = True
        self._timers.clear()

    def _finalize(self, generator: AsyncGenerator[Any, Any]) -> None:
        if not self._closed:
            self.create_task(generator.aclose())


def abandon(task: asyncio.Task[Any]) -> None:
    """Cancel a task, and let it end as it will without failing the simulation."""
    if task.cancel():
        task._log_destroy_pending = False  # type: ignore[attr-defined]
        task.add_done_callback(abandon)
    elif not task.cancelled():
        task.exception()


def running_loop() -> VirtualLoop:
    loop = asyncio.get_running_loop()
    if not isinstance(loop, VirtualLoop):
        raise SimulationError("a simulated cluster runs only inside stoker.sim.run")
    return loop


def run(main: Coroutine[Any, Any, T]) -> T:
    """Like `asyncio.run`, on a clock that starts at 0."""
    return VirtualLoop().play(main)  # type: ignore[abstract]
