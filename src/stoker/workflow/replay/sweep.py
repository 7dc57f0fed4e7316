"""Stops an agent's ordinary work at once, and lets its clean-up finish.

From the instant that the sweep begins, only what is spared runs: clean-up, what it starts and what
it waits for. All else is cancelled once: the tasks, and then the calls.
Any change needs a new `LOOP_RULES`. See journal/bug-stopped-agent-goes-on.md.
"""

from __future__ import annotations

import asyncio
import gc
from collections import defaultdict
from contextvars import Context, copy_context
from itertools import pairwise
from types import AsyncGeneratorType, CoroutineType, GeneratorType
from typing import Any, cast

from stoker.workflow.replay.futures import Future, Work
from stoker.workflow.replay.loop import CANCELLATIONS, AgentLoop, Callback, NumberedTask
from stoker.workflow.replay.stints import Dismissal, Stint, begin_stint, current_stint, is_spared
from stoker.workflow.replay.waiters import callbacks_of, is_done, is_shielded, waiter_behind

ENDING = "the agent is ending"
_ONE_AT_A_TIME = 64
_AWAITED = {
    CoroutineType: "cr_await",
    GeneratorType: "gi_yieldfrom",
    AsyncGeneratorType: "ag_await",
}
_WRAPPERS = {
    "async_generator_asend",
    "async_generator_athrow",
    "anext_awaitable",
    "coroutine_wrapper",
}
"""Python has no names for these types. Each refers first to what it drives."""


class Task(NumberedTask):
    __slots__ = (
        "_context_used", "_floor", "_sweep", "dismissal", "excused", "held", "maker", "origin",
        "stint", "told", "unwound",
    )  # fmt: skip

    _must_cancel: bool
    _cancel_message: Any

    def __init__(
        self, coroutine: Any, loop: AgentLoop, sweep: Sweep, name: str, context: Context | None
    ) -> None:
        self._sweep = sweep
        self._context_used = copy_context() if context is None else context
        maker = asyncio.current_task(loop)
        self.maker = None if maker is None else hash(maker)
        self.origin = current_stint()
        self.stint = begin_stint(self._context_used, is_spared(self.origin))
        self.told = False
        """It has had the one cancellation that the agent's end gives it."""
        self.excused = False
        """It was handling a cancellation already, and is spared for as long as it does."""
        self.unwound = False
        """It has restarted the agent, or it closes a generator."""
        self.dismissal: Dismissal | None = None
        """What set it cleaning up, if that was not its owner, who may yet cancel it too."""
        self.held: Callback | None = None
        """Its next step, which it may not take yet."""
        self._floor = 0
        super().__init__(coroutine, loop, name=name, context=self._context_used)
        self.stint.lineage = hash(self), self.origin and self.origin.lineage

    @property
    def is_deferred(self) -> bool:
        """It awaits something that is spared, and gets its cancellation when that has ended."""
        return self._must_cancel and isinstance(self._cancel_message, Dismissal)

    def spare(self) -> None:
        self.stint.spared = True
        if (step := self.held) is not None:
            self.held = None
            cast(AgentLoop, self.get_loop())._ready.append(step)

    def renew(self, spared: bool) -> None:
        """What it has begun so far is ordinary work, and what it begins now is clean-up."""
        if not self.stint.spared:
            lineage = self.stint.lineage
            self.stint = begin_stint(self._context_used, spared=False)
            self.stint.lineage = lineage
        if spared:
            self.spare()

    def unwind(self, spared: bool) -> None:
        """It is about to clean up, though nothing has cancelled it."""
        self.renew(spared)
        self.unwound, self.excused = True, self._sweep.begun
        self.dismissal = self.dismissal or Dismissal(ENDING)

    def excuse(self) -> None:
        """The cancellation that it handles becomes final, so that no `timeout` takes it back."""
        if not (self.cancelling() or self.unwound):
            self.renew(spared=True)
        self.spare()
        self.excused, self._floor = True, self.cancelling()

    def uncancel(self) -> int:
        return super().uncancel() if self.cancelling() > self._floor else self.cancelling()

    def cancel(self, msg: Any = None) -> bool:
        running, dismissal = asyncio.current_task(self.get_loop()), self.dismissal
        if isinstance(msg, Dismissal):
            if self.stint.spared:
                return False  # Whatever awaits it is cancelled when it ends.
            self.dismissal = msg
        elif dismissal is not None and dismissal.unasked and running is not None:
            dismissal.unasked = False
            if running is self or is_unwinding(self):
                return True
        if is_done(self):
            return False
        if self._sweep.begun:
            if msg is None and not self.stint.spared:  # As a `TaskGroup` passes a dismissal on.
                msg = Dismissal(ENDING)
                msg.unasked = False
            self.told = self.told or not self.stint.spared
            self.renew(spared=True)
        elif not (self.cancelling() and is_unwinding(self)):
            self.renew(spared=False)
        return super().cancel(msg)


def is_unwinding(future: Any) -> bool:
    """It is a task that is handling a cancellation, or it waits for such a task."""
    if future is None or is_done(future):
        return False
    if not isinstance(future, Task):
        return any(map(is_unwinding, getattr(future, "_children", ())))
    return _handles_cancellation(future) or is_unwinding(future._fut_waiter)  # type: ignore[attr-defined]


def _handles_cancellation(task: Task) -> bool:
    cancelled = task.told or task.unwound or task.cancelling() > 0
    frame: Any = task.get_coro()
    while True:
        if (kind := type(frame)) in _AWAITED:
            # The last thing that a coroutine refers to is the exception that it is handling.
            error = gc.get_referents(frame)[-1]
            if isinstance(error, CANCELLATIONS) or (cancelled and _arose_in_clean_up(error)):
                return True
            frame = getattr(frame, _AWAITED[kind])
        elif kind.__name__ in _WRAPPERS:
            frame = gc.get_referents(frame)[0]
        else:
            return False


def _arose_in_clean_up(error: Any) -> bool:
    while isinstance(error, BaseException):
        if isinstance(error, CANCELLATIONS):
            return True
        if isinstance(error, TimeoutError) and isinstance(error.__cause__, CANCELLATIONS):
            error = error.__cause__  # A timeout is made from a cancellation of its own.
        error = error.__context__
    return False


class Sweep:
    __slots__ = ("begun",)

    def __init__(self) -> None:
        self.begun = False

    def begin(self, loop: AgentLoop, calls: list[Work], stopped: Task | None) -> None:
        """`stopped` is cancelled whatever it is doing, as by Ctrl-C under `asyncio.run`."""
        self.begun = True
        tasks = _tasks_of(loop)
        _start_over([task for task in tasks if task is not stopped])
        if stopped is not None:
            stopped.cancel(message := Dismissal(ENDING))
            message.unasked = False
        futures: list[Any] = [*tasks, *(work.future for work in calls)]
        _needs(futures)  # It adds those in between, such as a `gather`.
        shielded = list(filter(is_shielded, futures))
        for each in shielded:
            shielded += getattr(each, "_children", ())
        kept = set(map(id, shielded))
        makers = {hash(each) for each in shielded if isinstance(each, Task)}
        for task in tasks:
            if id(task) in kept or _descends(task.origin, makers):
                task.spare()
        for work in calls:
            if id(work.future) in kept or _descends(work.stint, makers):
                work.stint = Stint(spared=True)

    def has_work(self, loop: AgentLoop, calls: list[Work]) -> bool:
        """Bring up to date who is cleaning up. True if any task or call is not spared."""
        tasks = _tasks_of(loop)
        for task in tasks:
            if task.excused and not (task.told or _handles_cancellation(task)):
                task.excused = task.stint.spared = False
        if not all(task.stint.spared for task in tasks):
            return True
        helpers = [task for task in tasks if not task.told]
        if helpers and not any((t.told or t.excused) and not t.is_deferred for t in tasks):
            for task in helpers:  # The clean-up that they were spared for is over.
                task.origin = None
            _start_over(helpers)
            return True
        return not all(is_spared(work.stint) or is_done(work.future) for work in calls)

    def spare_what_is_needed(self, loop: AgentLoop, calls: list[Work]) -> None:
        """Whatever is spared keeps what it has started, and what it waits for."""
        tasks = _tasks_of(loop)
        seen: set[int] = set()
        needs = _needs([*tasks, *(work.future for work in calls)])
        for task in tasks:
            needs[id(task.origin)].append(task)
        for lane in {id(work.lane): work.lane for work in calls if work.lane}.values():
            for earlier, later in pairwise(lane):
                needs[id(later.future)].append(earlier.future)  # A queue loses only its end.
        due: list[Any] = [t for t in tasks if t.stint.spared or is_spared(t.origin)]
        due += (work.future for work in calls if is_spared(work.stint))
        for work in calls:
            needs[id(work.stint)].append(work.future)
        while due:
            if id(each := due.pop()) in seen:
                continue
            seen.add(id(each))
            if isinstance(each, Task):
                each.spare()
                due += needs.pop(id(each.stint), ())
                if each.is_deferred:
                    continue
            elif isinstance(each, Future) and (needed := each._work) is not None:
                if not is_spared(needed.stint):
                    needed.stint = Stint(spared=True)
                due += needed.holes
            due += needs.pop(id(each), ())

    def cancel_tasks(self, loop: AgentLoop, main: Task) -> bool:
        """Cancel the next ordinary tasks. False if there are none.

        A task goes before those that its clean-up may want: the ones that it made, and older ones.
        """
        ordinary = [task for task in _tasks_of(loop) if not task.stint.spared]
        makers = set(map(hash, ordinary))
        due = [main] if main in ordinary else [t for t in ordinary if t.maker not in makers]
        # Each round costs a search of all tasks, so many of them go in few rounds.
        for task in due[-1 - (len(loop.tasks) // _ONE_AT_A_TIME) ** 2 :]:
            task.cancel(Dismissal(ENDING))
        return bool(ordinary)

    def cancel_calls(self, calls: list[Work]) -> bool:
        """Cancel the ordinary ones, the newest first. False if there are none."""
        ordinary = [work for work in calls if not is_spared(work.stint)]
        cancelled = [w.future.cancel(Dismissal(ENDING)) for w in ordinary[::-1] if not w.settled]
        return any(cancelled)


def _descends(stint: Stint | None, makers: set[int]) -> bool:
    """It is a stint of one of these tasks, or of a task that they started, however indirectly."""
    lineage = stint.lineage if stint is not None and makers else None
    while lineage is not None:
        maker, lineage = lineage
        if maker in makers:
            return True
    return False


def _tasks_of(loop: AgentLoop) -> list[Task]:
    return cast(list[Task], list(loop.tasks))


def _start_over(tasks: list[Task]) -> None:
    for task in tasks:
        if _handles_cancellation(task):
            task.excuse()
        else:
            task.told = task.excused = task.stint.spared = False


def _needs(futures: list[Any]) -> defaultdict[int, list[Any]]:
    """What each waiter waits for, by its `id`: these futures, and those in between."""
    needs, seen = defaultdict(list), set(map(id, futures))
    for future in futures:
        for waiter in map(waiter_behind, callbacks_of(future)):
            if isinstance(waiter, asyncio.TaskGroup):
                group: Any = waiter
                waiter = group._parent_task if group._exiting and not group._aborting else None
            elif isinstance(waiter, asyncio.Queue):
                waiter = next(iter(waiter._getters), None)  # type: ignore[attr-defined]
            if waiter is not None and not is_done(waiter):
                needs[id(waiter)].append(future)
                if id(waiter) not in seen:
                    seen.add(id(waiter))
                    futures.append(waiter)
    return needs
