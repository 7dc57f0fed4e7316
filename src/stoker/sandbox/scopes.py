"""Inside a worker: the tasks, threads and processes of each call, so that all can be ended."""

import asyncio
import os
import subprocess
from collections.abc import Callable, Coroutine, Generator
from concurrent.futures import Future, ThreadPoolExecutor
from contextvars import Context, ContextVar
from typing import Any, ParamSpec, TypeVar

from stoker.sandbox.tether import Tether, kill_tree

THREADS_MAX = 256
P = ParamSpec("P")
T = TypeVar("T")

Child = tuple["subprocess.Popen[Any]", Tether]


class Scope:
    """All that one call has started."""

    __slots__ = ("cancellable", "children", "forked", "number", "stopping", "task", "work")

    def __init__(self, number: int) -> None:
        self.number = number
        self.task: asyncio.Task[None] | None = None
        self.work: dict[asyncio.Future[Any] | Future[Any], None] = {}
        self.children: list[Child] = []
        self.forked = False
        """It made a process that only the worker's death will end."""
        self.stopping = False
        self.cancellable = False
        """True while the tool's own code runs, and not the worker's clean-up around it."""

    def track(self, work: asyncio.Future[Any] | Future[Any]) -> None:
        self.work[work] = None
        work.add_done_callback(self.work.pop)

    async def end(self) -> None:
        """Returns only when nothing is left. If it takes long, the node kills the worker."""
        while self.work or self.children or self.forked:
            for work in list(self.work):
                work.cancel()
            await kill_children(self.children)
            await asyncio.sleep(0.005)


CURRENT: ContextVar[Scope | None] = ContextVar("stoker.scope", default=None)


async def kill_children(children: list[Child]) -> None:
    while children:
        process, tether = children.pop()
        if process.returncode is None:
            await asyncio.get_running_loop().run_in_executor(_KILLER, kill_tree, process.pid)
        tether.cut()


_KILLER = ThreadPoolExecutor(4, "stoker-killer")


class Watched(Coroutine[Any, Any, T]):
    """Shows the node, in shared memory, whose code is running, in case it crashes or blocks."""

    __slots__ = ("_inner", "_number", "_slot")

    def __init__(self, inner: Any, slot: memoryview, number: int) -> None:
        self._inner, self._slot, self._number = inner, slot, number

    def send(self, value: Any) -> Any:
        self._slot[0] = self._number
        try:
            return self._inner.send(value)
        finally:
            self._slot[0] = 0

    def throw(self, *error: Any) -> Any:
        self._slot[0] = self._number
        try:
            return self._inner.throw(*error)
        finally:
            self._slot[0] = 0

    def close(self) -> None:
        self._inner.close()

    def __await__(self) -> Generator[Any, None, T]:
        raise TypeError("only a task drives a watched coroutine")

    def __getattr__(self, name: str) -> Any:
        return getattr(self._inner, name)


class _ScopedThreads(ThreadPoolExecutor):
    def submit(self, fn: Callable[P, T], /, *args: P.args, **kwargs: P.kwargs) -> Future[T]:
        future = super().submit(fn, *args, **kwargs)
        if scope := CURRENT.get():
            scope.track(future)
        return future


def install(slot: memoryview, unowned: list[Child]) -> None:
    """Have the running loop, `subprocess` and `os.fork` report to the current scope."""

    def create_task(loop: asyncio.AbstractEventLoop, inner: Any, **options: Any) -> Any:
        context: Context | None = options.get("context")
        scope = CURRENT.get() if context is None else context.get(CURRENT)
        if scope is None or not asyncio.iscoroutine(inner):
            return asyncio.Task(inner, loop=loop, **options)
        task: asyncio.Task[Any] = asyncio.Task(
            Watched(inner, slot, scope.number), loop=loop, **options
        )
        scope.track(task)
        return task

    spawn = subprocess.Popen.__init__

    def spawn_tethered(process: "subprocess.Popen[Any]", *args: Any, **options: Any) -> None:
        if not (options.get("start_new_session") or options.get("preexec_fn")):
            options.setdefault("process_group", 0)
        scope = CURRENT.get()
        forked = scope is not None and scope.forked
        spawn(process, *args, **options)
        leads = os.getpgid(process.pid) == process.pid
        if scope:
            scope.forked = forked or not leads
        if leads:
            children = scope.children if scope and scope.task else unowned
            prune(children)
            children.append((process, Tether(process.pid)))

    def note_fork() -> None:
        if scope := CURRENT.get():
            scope.forked = True

    loop = asyncio.get_running_loop()
    loop.set_task_factory(create_task)
    loop.set_default_executor(_ScopedThreads(THREADS_MAX))
    subprocess.Popen.__init__ = spawn_tethered  # type: ignore[method-assign, assignment]
    os.register_at_fork(before=note_fork)


def prune(children: list[Child]) -> None:
    """Let go of the groups that have ended."""
    for child in list(children):
        if child[1].slack and child in children:
            children.remove(child)
            child[1].cut()
