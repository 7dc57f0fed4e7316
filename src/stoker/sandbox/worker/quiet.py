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
from stoker.sandbox.worker.attempts import ATTEMPT, OF_THREADS, Attempt
from stoker.sandbox.worker.scopes import CURRENT, UNOWNED, Scope
from stoker.workflow.keeping import IF_FAILED, IfFailed
from stoker.workflow.objects.kinds import is_installed
from stoker.workflow.objects.leftovers import own_name, task_name, threads

_POLL_S, _POLL_MAX_S = 0.005, 0.1
_WAITERS = ("waitpid-", "asyncio-waitpid-")
"""The names of the threads in which asyncio waits for subprocesses."""
_ALARMS = (signal.ITIMER_REAL, signal.ITIMER_VIRTUAL, signal.ITIMER_PROF)
_unexamined: list[tuple[Scope, bool, asyncio.Future[bool]]] = []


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
        if not await _has_anything_left(scope, stateful):
            return
        await asyncio.sleep(gap_s)
        gap_s = min(2 * gap_s, _POLL_MAX_S)


async def _has_anything_left(scope: Scope, stateful: bool) -> bool:
    """Scopes that end together are examined together. That takes a look at every callback, so one
    at a time, a few thousand would hold the worker for half a minute."""
    loop = asyncio.get_running_loop()
    if not _unexamined:
        loop.call_soon(_examine)
    answer: asyncio.Future[bool] = loop.create_future()
    _unexamined.append((scope, stateful, answer))
    return await answer


def _examine() -> None:
    asked, _unexamined[:] = _unexamined.copy(), []
    busy = {stateful: _with_callbacks(stateful) for stateful in (False, True)}
    marks = _marks_of_strays()
    for scope, stateful, answer in asked:
        has_strays = not marks.isdisjoint((None, "0", str(scope.mark)))
        if not answer.done():
            answer.set_result(scope.forked or has_strays or _has_own_work(scope, busy[stateful]))


async def cancel(scope: Scope) -> None:
    """Kill its subprocesses and let its tasks unwind. The worker's death will end the rest."""
    tasks = [work for work in list(scope.work) if isinstance(work, asyncio.Future)]
    for task in tasks:
        task.cancel()
    if scope.children:
        await children.kill_all(scope.mark, scope.children)
    await asyncio.gather(*tasks, return_exceptions=True)


class NewWork:
    """What a worker's only object starts in this context from now on."""

    def __init__(self, scope: Scope, package: str) -> None:
        """`package` is that of the object's class."""
        self._attempt, self._scope, self._package = Attempt(), scope, package
        self._older_pids = set(children_of(os.getpid()))
        self._if_failed = IfFailed()
        ATTEMPT.set(self._attempt)
        IF_FAILED.set(self._if_failed)

    async def end(self) -> None:
        """Returns only when none of it is left. A library's own tasks and threads are spared, since
        they may serve a connection that the object still holds."""
        attempt, package = self._attempt, self._package
        while True:
            work = [each for each in list(self._scope.work) if self._must_end(each)]
            for each in work:
                if not (isinstance(each, asyncio.Task) and each.cancelling()):
                    each.cancel()
            timers: list[Any] = _timers(self._scope)
            for timer in timers:
                if timer._context.get(ATTEMPT) is attempt and own_name(timer._callback, package):
                    timer.cancel()
            running = [each for each in threads(package) if OF_THREADS.get(each) is attempt]
            for thread in running:
                if isinstance(thread, threading.Timer):
                    thread.cancel()
            await self._kill_programs()
            if not (work or running):
                return self._if_failed.end()
            await asyncio.sleep(_POLL_S)

    def _must_end(self, work: Any) -> bool:
        if work not in self._attempt.work or work.done():
            return False
        if not isinstance(work, asyncio.Task):
            return True
        coroutine = getattr(work.get_coro(), "_inner", work.get_coro())
        while coroutine and not task_name(coroutine, self._package):
            coroutine = getattr(coroutine, "cr_await", None)  # As from `wait_for` to the app's.
        return bool(coroutine) or _is_only_gathered(work, self._scope)

    async def _kill_programs(self) -> None:
        mark, scope, marks = self._attempt.mark, self._scope, children.living()
        spared = self._if_failed.spared
        for pid in set(children_of(os.getpid())) - self._older_pids - spared:
            if marks.get(pid) in (None, str(mark)):  # A fork has no mark.
                kill_tree(pid)
        new = [it for it in scope.children if it.mark == mark and it.process.pid not in spared]
        scope.children = [child for child in scope.children if child not in new]
        await children.kill_all(mark, new, spared)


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
        if _has_own_work(scope, _with_callbacks(stateful=False)):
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


def _marks_of_strays() -> set[str | None]:
    """Those of the living processes. None is for one with no mark, and for an alarm or a thread
    that cannot be shown to be idle."""
    accounted = sum(map(_is_accounted_for, threading.enumerate()))
    if _has_an_alarm() or psutil.Process().num_threads() > accounted:
        return {None}
    return set(children.living().values())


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
