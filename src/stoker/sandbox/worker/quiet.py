"""Inside a worker: showing that nothing is left that can run by itself.

Python has no public way to list a loop's callbacks or a pool's threads, so this reads private ones.
"""

import _thread
import asyncio
import concurrent.futures.thread
import os
import signal
import threading
from typing import Any

import psutil

from stoker.sandbox.killing.trees import children_of, kill_tree
from stoker.sandbox.worker import children
from stoker.sandbox.worker.scopes import CURRENT, UNOWNED, Scope
from stoker.workflow.objects.kinds import is_installed

_POLL_S, _POLL_MAX_S = 0.005, 0.1
_WAITERS = ("waitpid-", "asyncio-waitpid-")
"""The names of the threads in which asyncio waits for subprocesses."""
_ALARMS = (signal.ITIMER_REAL, signal.ITIMER_VIRTUAL, signal.ITIMER_PROF)


async def end(scope: Scope, stateful: bool) -> None:
    """Returns only when nothing of the scope is left. If that takes long, the node kills us.

    A stateless call's tasks and timers may be those of a client that other calls rely on. So they
    are not cancelled, and can only be waited for.
    """
    gap_s = _POLL_S
    while True:
        for work in list(scope.work):
            if stateful or not isinstance(work, asyncio.Future):
                work.cancel()
        if stateful:
            for timer in _timers(scope):
                timer.cancel()
        if scope.spawned:
            scope.spawned = False
            await children.kill_all(scope.mark, scope.children)
        if not (scope.forked or _has_work(scope, stateful) or _has_strays(scope)):
            return
        await asyncio.sleep(gap_s)
        gap_s = min(2 * gap_s, _POLL_MAX_S)


async def cancel(scope: Scope) -> None:
    """Kill its subprocesses and let its tasks unwind. The worker's death will end the rest."""
    tasks = [work for work in list(scope.work) if isinstance(work, asyncio.Future)]
    for task in tasks:
        task.cancel()
    if scope.children:
        await children.kill_all(scope.mark, scope.children)
    await asyncio.gather(*tasks, return_exceptions=True)


class NewPrograms:
    """The programs that a worker's only object starts from now on, with their descendants."""

    def __init__(self, scope: Scope) -> None:
        scope.mark += 1
        self._mark, self._scope = scope.mark, scope
        self._older, self._older_pids = scope.children[:], set(children_of(os.getpid()))

    async def kill(self) -> None:
        for pid in set(children_of(os.getpid())) - self._older_pids:
            kill_tree(pid)
        new = [child for child in self._scope.children if child not in self._older]
        self._scope.children = [child for child in self._scope.children if child not in new]
        await children.kill_all(self._mark, new)


async def cancel_orphans(scope: Scope, within_s: float) -> None:
    """`asyncio.gather` lets its other tasks run on when one raises. No other call needs those."""
    orphans = [
        task
        for task in list(scope.work)
        if isinstance(task, asyncio.Task) and _is_only_gathered(task, scope)
    ]
    for task in orphans:
        task.cancel()
    if orphans:
        await asyncio.wait(orphans, timeout=within_s)


def deferred() -> list[Any]:
    """The functions that the running call has left to a timer or a pool of threads."""
    if not (scope := CURRENT.get()) or not (scope.timers or scope.work):
        return []
    timers: list[Any] = _timers(scope)
    jobs = [function for job, function in scope.work.copy().items() if function and not job.done()]
    return [timer._callback for timer in timers] + jobs


def _is_only_gathered(task: Any, scope: Scope) -> bool:
    waiters = [callback for callback, _ in task._callbacks or () if callback != scope.work.pop]
    names = [getattr(waiter, "__qualname__", "") for waiter in waiters]
    return len(names) == 1 and names[0].startswith("gather.<locals>.")


class Baseline:
    """A worker before its first call. The app's import may have started threads and processes."""

    def __init__(self) -> None:
        self._threads = set(threading.enumerate())
        self._children = set(children.living())
        self.has_helpers = bool(self._children) or not all(map(_is_accounted_for, self._threads))
        """The import's threads or processes, which may be working for a call unseen."""

    def excess(self, scope: Scope) -> str:
        """Names something that the calls of the worker's only scope have left, if they have."""
        if _has_work(scope, stateful=False):
            return "a task, a timer or work in a thread pool"
        if scope.threaded or _has_more_threads(self._threads):
            return "a thread"
        if children.living().keys() - self._children:
            return "a process"
        return "an alarm" if _has_an_alarm() else ""

    def untidy(self, scopes: list[Scope]) -> list[bool]:
        """For each of a shared worker's ended calls: whether it may have left something."""
        busy, alarm = _with_callbacks(stateful=False), _has_an_alarm()
        started = any(scope.spawned for scope in scopes) and (
            _has_more_threads(self._threads) or bool(children.living().keys() - self._children)
        )
        return [
            alarm or scope.threaded or (scope.spawned and started) or _has_own_work(scope, busy)
            for scope in scopes
        ]


def _has_an_alarm() -> bool:
    return any(any(signal.getitimer(which)) for which in _ALARMS)


def _has_work(scope: Scope, stateful: bool) -> bool:
    return _has_own_work(scope, _with_callbacks(stateful))


def _has_own_work(scope: Scope, busy: set[Scope | None]) -> bool:
    """What has no owner may be this scope's."""
    if scope.work or UNOWNED.work or scope in busy or UNOWNED in busy:
        return True
    return bool((scope.timers and _timers(scope)) or (UNOWNED.timers and _timers(UNOWNED)))


def _with_callbacks(stateful: bool) -> set[Scope | None]:
    """A stateless call may leave a connection open for the next, if it only waits for its peer."""
    loop: Any = asyncio.get_running_loop()
    handles = [*loop._ready, *loop._signal_handlers.values()]
    for descriptor, key in loop._selector._fd_to_key.items():
        reader, writer = key.data
        handles += writer, reader if stateful or descriptor not in loop._transports else None
    return {_scope_of(handle) for handle in handles if handle and not handle.cancelled()}


def _has_strays(scope: Scope) -> bool:
    """Alarms, threads and processes that cannot be shown to be another's, or to be idle."""
    accounted = sum(map(_is_accounted_for, threading.enumerate()))
    if _has_an_alarm() or psutil.Process().num_threads() > accounted:
        return True
    return any(mark in (None, "0", str(scope.mark)) for mark in children.living().values())


def _has_more_threads(known: set[threading.Thread]) -> bool:
    """A library's native threads are left out: they run no Python, and most only idle."""
    if not (started := _thread._count()):
        return False
    threads = threading.enumerate()
    return started >= len(threads) or not all(t in known or _is_accounted_for(t) for t in threads)


def _is_accounted_for(thread: threading.Thread) -> bool:
    """The runtime's own, or a pool's, whose work is tracked."""
    if thread is threading.main_thread() or isinstance(thread, children.Patrol):
        return True
    return thread.name.startswith(_WAITERS) or thread in concurrent.futures.thread._threads_queues


def _timers(scope: Scope) -> list[asyncio.Handle]:
    timers: list[Any] = [each() for each in scope.timers]
    live = [timer for timer in timers if timer and timer._scheduled and not timer.cancelled()]
    return [timer for timer in live if not (scope.raised and _is_a_librarys(timer._callback))]


def _is_a_librarys(callback: Any) -> bool:
    """As the timer is with which a pool of connections closes its idle ones."""
    path = getattr(getattr(callback, "__code__", None), "co_filename", "")
    return is_installed(path)


def _scope_of(handle: Any) -> Scope | None:
    """The worker's own timers have None in their context. A blank one has nothing."""
    nobody = UNOWNED if isinstance(handle, asyncio.TimerHandle) else None
    scope: Scope | None = handle._context.get(CURRENT, nobody)
    return scope
