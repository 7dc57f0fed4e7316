"""An asyncio loop on a virtual clock, whose tasks belong to processes that can pause and die."""

from __future__ import annotations

import asyncio
import signal
import sys
import threading
from collections import deque
from collections.abc import AsyncGenerator, Callable, Coroutine, Iterator
from contextlib import contextmanager
from contextvars import Context, ContextVar, copy_context
from functools import partial
from heapq import heapify, heappop, heappush
from math import inf
from typing import Any, TypeVar

from msgspec import Struct

T = TypeVar("T")

_CALLBACKS_AT_ONCE_MAX = 5_000_000
"""After this many callbacks at one instant, the loop is taken to be stuck."""
_UNWIND_MAX = 1_000_000
_WINDOW_S = 1 / 16
"""Only the present window's timers are kept in order. A power of two divides times exactly."""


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
        self.tasks: dict[asyncio.Task[Any], None] = {}


_PROCESS: ContextVar[Process | None] = ContextVar("process", default=None)


def current_node() -> str:
    """`name/incarnation` of the simulated process that runs this code; empty outside any."""
    process = _PROCESS.get()
    return "" if process is None else process.name


class _Callback(Struct, eq=False):
    """Stands in for asyncio's `Handle` and `TimerHandle`, at a tenth of their cost."""

    function: Callable[..., object] | None
    args: tuple[Any, ...]
    context: Context
    at_s: float = 0.0

    def cancel(self) -> None:
        self.function, self.args = None, ()

    def cancelled(self) -> bool:
        return self.function is None

    def when(self) -> float:
        return self.at_s


_Timer = tuple[float, int, _Callback]


class VirtualLoop(asyncio.AbstractEventLoop):
    """The clock jumps to the next timer when nothing is ready. Ties keep their order.

    It has no sockets and no threads. An exception that nobody handles ends the run.
    """

    def __init__(self) -> None:
        self._now = 0.0
        self._ready: deque[_Callback] = deque()
        self._timers: list[_Timer] = []
        """A heap of those that are due before `_horizon_s`."""
        self._horizon_s = _WINDOW_S
        self._later: dict[float, list[_Timer]] = {}
        """The other timers, by the start of their window. Most are cancelled before it comes."""
        self._windows: list[float] = []
        self._count = 0
        self._harmed = False
        """Whether any process has been paused or killed."""
        self._running = True
        self._failure: BaseException | None = None
        self._closed = False
        self._outside = Process("")
        self._nobody = Context()
        self._processes: dict[Process, None] = {}
        # Every future calls these two, and a method written in Python costs more than the future.
        self.create_future = partial(asyncio.Future, loop=self)  # type: ignore[method-assign]
        self.get_debug = bool  # type: ignore[method-assign]

    def time(self) -> float:
        return self._now

    def clock_from(self, start_s: float) -> Callable[[], float]:
        """A clock that showed `start_s` when the simulation began."""
        return lambda: start_s + self._now

    def call_soon(  # type: ignore[override]
        self, callback: Any, *args: Any, context: Context | None = None
    ) -> Any:
        handle = _Callback(callback, args, copy_context() if context is None else context)
        self._ready.append(handle)
        return handle

    def call_at(  # type: ignore[override]
        self, when: float, callback: Any, *args: Any, context: Context | None = None
    ) -> Any:
        return self.call_in(copy_context() if context is None else context, when, callback, args)

    def call_later(  # type: ignore[override]
        self, delay: float, callback: Any, *args: Any, context: Context | None = None
    ) -> Any:
        when = self._now + delay
        return self.call_in(copy_context() if context is None else context, when, callback, args)

    def call_in(
        self, context: Context, when: float, callback: Callable[..., object], args: tuple[Any, ...]
    ) -> _Callback:
        """`call_at`, without the cost of its variable arguments."""
        handle = _Callback(callback, args, context, when)
        self._count = count = self._count + 1
        if when < self._horizon_s:
            heappush(self._timers, (when, count, handle))
        elif when < inf:
            window_s = when - when % _WINDOW_S
            if (timers := self._later.get(window_s)) is None:
                timers = self._later[window_s] = []
                heappush(self._windows, window_s)
            timers.append((when, count, handle))
        return handle

    def create_task(self, coro: Any, **options: Any) -> asyncio.Task[Any]:
        task: asyncio.Task[Any] = asyncio.Task(coro, loop=self, **options)
        context = options.get("context")
        process = (_PROCESS.get() if context is None else context.get(_PROCESS)) or self._outside
        self._processes[process] = None
        process.tasks[task] = None
        task.add_done_callback(process.tasks.pop, context=self._nobody)
        if process.dead:
            abandon(task)
        return task

    def pause(self, process: Process) -> None:
        process.paused = self._harmed = True

    def resume(self, process: Process) -> None:
        process.paused = False
        self._ready.extend(process.deferred)
        process.deferred.clear()

    def kill(self, process: Process) -> None:
        """Its tasks unwind, but none of its timers rings and no new task of it starts.

        Its network and ledger connections refuse a dead process, so the unwinding tells nobody.
        """
        process.dead = self._harmed = True
        process.deferred = [handle for handle in process.deferred if not handle.at_s]
        self.resume(process)
        for task in process.tasks:
            abandon(task)

    def fail(self, error: BaseException) -> None:
        self._failure, self._running = self._failure or error, False

    def call_exception_handler(self, context: dict[str, Any]) -> None:
        self.fail(context.get("exception") or SimulationError(context["message"]))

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
        task.add_done_callback(self._on_main_done)
        try:
            with self._stopping_on_sigint():
                self._spin()
            return task.result()
        finally:
            self._unwind()
            asyncio._set_running_loop(outer)
            sys.set_asyncgen_hooks(*hooks)

    @contextmanager
    def _stopping_on_sigint(self) -> Iterator[None]:
        """Ctrl-C is raised between callbacks. Inside one, it would pass for a failure of whichever
        agent or tool was running. As under `asyncio.run`, a second is raised at once."""

        def stop(*_: object) -> None:
            signal.signal(signal.SIGINT, usual)
            self.fail(KeyboardInterrupt())

        usual, in_main = (
            signal.default_int_handler,
            threading.current_thread() is threading.main_thread(),
        )
        if in_main and signal.getsignal(signal.SIGINT) is usual:
            signal.signal(signal.SIGINT, stop)
        try:
            yield
        finally:
            if signal.getsignal(signal.SIGINT) is stop:
                signal.signal(signal.SIGINT, usual)

    def _on_main_done(self, _: object) -> None:
        self._running = False

    def _spin(self) -> None:
        ready, timers, at_once = self._ready, self._timers, 0
        while self._running:
            if not ready:
                while not timers:
                    self._open_window()
                when, _, handle = heappop(timers)
                if handle.function is None:
                    continue
                if when > self._now:
                    self._now, at_once = when, 0
                while timers and timers[0][0] <= self._now:
                    ready.append(heappop(timers)[2])
            else:
                handle = ready.popleft()
            if handle.function is not None and (not self._harmed or self._may_run(handle)):
                handle.context.run(handle.function, *handle.args)
            if (at_once := at_once + 1) > _CALLBACKS_AT_ONCE_MAX:
                raise SimulationError(f"time has stopped at {self._now:.6f} s")
        if self._failure is not None:
            raise self._failure

    def _may_run(self, handle: _Callback) -> bool:
        """If its process is paused, it is put aside."""
        process = handle.context.get(_PROCESS)
        if process is None:
            return True
        if process.paused:
            process.deferred.append(handle)
            return False
        return not (process.dead and handle.at_s)

    def _open_window(self) -> None:
        if not self._windows:
            raise SimulationError("every task is waiting, and no timer is set")
        window_s = heappop(self._windows)
        self._horizon_s = window_s + _WINDOW_S
        self._timers += [each for each in self._later.pop(window_s) if each[2].function is not None]
        heapify(self._timers)

    def _unwind(self) -> None:
        for process in list(self._processes):
            self.kill(process)
        for _ in range(_UNWIND_MAX):
            if not self._ready:
                break
            handle = self._ready.popleft()
            if handle.function is not None and self._may_run(handle):
                handle.context.run(handle.function, *handle.args)
        self._closed = True
        self._timers.clear()
        self._later.clear()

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
