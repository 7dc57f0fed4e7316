"""Inside a worker: which call or object each task, thread and process belongs to."""

import _thread
import asyncio
import concurrent.futures.thread
import decimal
import os
import subprocess
import sys
import threading
from collections.abc import Callable
from concurrent.futures import Future, ProcessPoolExecutor, ThreadPoolExecutor
from contextvars import Context, ContextVar, copy_context
from functools import partial
from typing import Any, TypeVar
from weakref import WeakSet, ref

from msgspec import Struct

from stoker.sandbox.pipe import IN_THREADS, PROGRESS, RUNNING
from stoker.sandbox.relay import CoroutineProxy
from stoker.sandbox.worker.attempts import ATTEMPT, OF_THREADS, Attempt, current_attempt
from stoker.sandbox.worker.children import Subprocess, on_start, prune, spawn

THREADS_MAX = 256
T = TypeVar("T")


class Scope(Struct, eq=False):
    """All that has been started by one object's calls, or by one stateless call.

    A worker that is not shared has a single scope for its whole life.
    """

    mark: int
    """The mark on its processes: the number of its first call."""
    number: int = 0
    """The number of its latest call."""
    task: asyncio.Task[None] | None = None
    """The task of the call that is running."""
    work: dict[asyncio.Future[Any] | Future[Any], object] = {}
    """A job in a pool of threads has its function here."""
    children: list[Subprocess] = []
    spawned: bool = False
    """It has started a thread or a process, which may have ended since."""
    forked: bool = False
    """It made a process that only the worker's death will end."""
    threaded: bool = False
    """It started a thread through `_thread`, which Python lists nowhere until it runs."""
    timers: list[ref[asyncio.TimerHandle]] = []
    """Other than its sleeps. Weak, since a timer's context leads back here."""
    raised: bool = False
    """It is a stateless call in a shared worker, and ended with an exception of its own."""
    untimed: bool = False
    """Its call's timeout has ended with its body."""
    stopping: bool = False
    cancellable: bool = False
    """True while the tool's own code runs."""
    keeps_children: bool = True
    """False once nothing will end this scope, so that late children belong to the worker."""

    def track(self, work: asyncio.Future[Any] | Future[Any], function: object = None) -> None:
        self.work[work] = function
        work.add_done_callback(self.work.pop)
        if attempt := current_attempt():
            attempt.work.add(work)

    def note_timer(self, timer: asyncio.TimerHandle, sleeper: asyncio.Task[Any] | None) -> None:
        """A sleep ends with its task. That is new to us if it was made as `Task(...)`."""
        if sleeper is None:
            if len(self.timers).bit_count() == 1:  # Each time that it has doubled.
                self.timers = [each for each in self.timers if each()]
            self.timers.append(ref(timer))
        elif sleeper is not self.task and sleeper not in self.work:
            self.track(sleeper)


CURRENT: ContextVar[Scope | None] = ContextVar("stoker.scope", default=None)
UNOWNED = Scope(0)
"""What was started by no known call, and the processes that finished stateless calls left."""


def new_context(scope: Scope | None) -> Context:
    """A copy of the current context. The decimal context can be changed in place, so that is
    copied too."""
    context = copy_context()
    context.run(CURRENT.set, scope)
    context.run(decimal.setcontext, decimal.getcontext().copy())
    return context


class ScopedCoroutine(CoroutineProxy[T]):
    """Shows the node, in shared memory, whose code is running, in case it crashes or blocks."""

    __slots__ = ("_number", "_slot")

    def __init__(self, inner: Any, slot: memoryview, number: int) -> None:
        self._inner, self._slot, self._number = inner, slot, number

    def send(self, value: Any) -> Any:
        self._slot[RUNNING] = self._number
        try:
            return self._inner.send(value)
        finally:
            self._slot[RUNNING] = 0
            self._slot[PROGRESS] += 1

    def throw(self, *error: Any) -> Any:
        self._slot[RUNNING] = self._number
        try:
            return self._inner.throw(*error)
        finally:
            self._slot[RUNNING] = 0
            self._slot[PROGRESS] += 1


def install(slot: memoryview) -> None:
    """Have the running loop, pools, `subprocess` and `os.fork` report to their scope."""
    CURRENT.set(None)
    _watch_tasks(slot)
    _watch_threads(slot)
    _watch_processes()


def _watch_tasks(slot: memoryview) -> None:
    def create_task(loop: asyncio.AbstractEventLoop, inner: Any, **options: Any) -> Any:
        context: Context | None = options.get("context")
        scope = (CURRENT.get() if context is None else context.get(CURRENT)) or UNOWNED
        if asyncio.iscoroutine(inner):
            inner = ScopedCoroutine(inner, slot, scope.number)
        task: asyncio.Task[Any] = asyncio.Task(inner, loop=loop, **options)
        scope.track(task)
        return task

    asyncio.get_running_loop().set_task_factory(create_task)


def _watch_threads(slot: memoryview) -> None:
    """The node is shown when pools are busy, since a crash may then not be the loop's."""
    counting, submit = threading.Lock(), ThreadPoolExecutor.submit
    submit_to_process = ProcessPoolExecutor.submit
    pooled = WeakSet[Future[Any]]()

    def run(scope: Scope | None, attempt: Attempt | None, work: Callable[[], T]) -> T:
        (context := new_context(scope)).run(ATTEMPT.set, attempt)
        with counting:
            slot[IN_THREADS] += 1
        try:
            return context.run(work)
        finally:
            with counting:
                slot[IN_THREADS] -= 1

    def tracked(pool: ThreadPoolExecutor, function: Any, /, *args: Any, **kwargs: Any) -> Any:
        work = partial(function, *args, **kwargs)
        return track(submit(pool, run, CURRENT.get(), current_attempt(), work), function)

    def tracked_in_process(pool: ProcessPoolExecutor, /, *args: Any, **kwargs: Any) -> Any:
        return track(submit_to_process(pool, *args, **kwargs))

    def track(future: Future[T], function: object = None) -> Future[T]:
        (CURRENT.get() or UNOWNED).track(future, function)
        pooled.add(future)
        return future

    def add_tracked(future: Future[T], fn: Callable[[Future[T]], object]) -> None:
        """A pool's thread runs callbacks after its future is done, so each is work of its own.
        asyncio's only wakes the loop, which must not then find it unfinished."""
        if future not in pooled or getattr(fn, "__module__", None) == "asyncio.futures":
            return add_callback(future, fn)
        scope, attempt, owed = CURRENT.get(), current_attempt(), Future[None]()
        owed.set_running_or_notify_cancel()
        (scope or UNOWNED).track(owed)

        def call(done: Future[T]) -> None:
            try:
                run(scope, attempt, partial(fn, done))
            finally:
                owed.set_result(None)

        return add_callback(future, call)

    def start_noted(*args: Any) -> int:
        scope = CURRENT.get() or UNOWNED
        scope.threaded = scope.spawned = True
        return start(*args)

    def start_thread(thread: threading.Thread) -> None:
        # A pool's threads are for all calls, and what each is given is tracked.
        if sys._getframe(1).f_globals is not vars(concurrent.futures.thread):
            _note_start()
            if attempt := current_attempt():
                OF_THREADS[thread] = attempt
        plain_start(thread)

    add_callback = Future.add_done_callback
    Future.add_done_callback = add_tracked  # type: ignore[method-assign, assignment]
    plain_start = threading.Thread.start
    threading.Thread.start = start_thread  # type: ignore[method-assign, assignment]
    start, _thread.start_new_thread = _thread.start_new_thread, start_noted
    ThreadPoolExecutor.submit = tracked  # type: ignore[method-assign, assignment]
    ProcessPoolExecutor.submit = tracked_in_process  # type: ignore[method-assign, assignment]
    asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(THREADS_MAX))


def _note_start() -> None:
    (CURRENT.get() or UNOWNED).spawned = True


def _watch_processes() -> None:
    def spawn_with_kill_switch(
        process: "subprocess.Popen[Any]", *args: Any, **options: Any
    ) -> None:
        scope = CURRENT.get() or UNOWNED
        unscoped = CURRENT.set(None)  # If `Popen` forks, that is not the tool's fork.
        try:
            child = spawn(process, (current_attempt() or scope).mark, args, options)
        finally:
            CURRENT.reset(unscoped)
        scope.spawned = True
        scope.forked |= child is None
        if child:
            children = (scope if scope.keeps_children else UNOWNED).children
            prune(children)
            children.append(child)

    def note_fork() -> None:
        if scope := CURRENT.get():
            scope.forked = True

    subprocess.Popen.__init__ = spawn_with_kill_switch  # type: ignore[method-assign, assignment]
    os.register_at_fork(before=note_fork)
    on_start.append(_note_start)
