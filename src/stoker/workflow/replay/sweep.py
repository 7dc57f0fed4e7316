"""Stops an agent's ordinary work at once, and lets its clean-up finish.

All tasks are held in the same instant: none runs again until it is cancelled, or clean-up waits for
it. Each is then cancelled once, the oldest first, so that it can pass that on to its children. One
that is already handling a cancellation is left to do so. Any change needs a new `LOOP_RULES`.
See journal/bug-stopped-agent-goes-on.md.
"""

from __future__ import annotations

import asyncio
import gc
from collections import deque
from contextvars import Context, copy_context
from types import AsyncGeneratorType, CoroutineType, GeneratorType
from typing import Any, cast

from stoker.workflow.replay.futures import Future, Work
from stoker.workflow.replay.loop import CANCELLATIONS, AgentLoop, Callback, NumberedTask
from stoker.workflow.replay.stints import Stint, begin_stint, current_stint, is_spared, stint_of
from stoker.workflow.replay.waiters import Interest, interest_of, is_shielded, relays_of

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
        "_context_used",
        "_sweep",
        "dismissed",
        "earlier_stint",
        "held",
        "parent_stint",
        "shielded",
        "stint",
        "swept",
        "told",
        "unwound",
    )

    def __init__(
        self, coroutine: Any, loop: AgentLoop, sweep: Sweep, name: str, context: Context | None
    ) -> None:
        self._sweep = sweep
        self._context_used = copy_context() if context is None else context
        self.parent_stint = inherited = current_stint()
        if inherited is None or not sweep.begun:
            inherited = begin_stint(self._context_used, spared=False)
        self.stint: Stint = inherited
        self.earlier_stint: Stint | None = None
        self.told = False
        """It has had the one cancellation that the agent's end gives it."""
        self.swept = False
        """That did not come from its owner, who may yet send one too."""
        self.unwound = False
        """It has restarted the agent, or it closes a generator."""
        self.shielded = False
        self.dismissed = False
        """The clean-up that it was spared for is over."""
        self.held: Callback | None = None
        """Its next step, which it may not take yet."""
        super().__init__(coroutine, loop, name=name, context=self._context_used)

    @property
    def is_ward(self) -> bool:
        """Clean-up started it, or may be counting on it."""
        return not self.told and (self.shielded or is_spared(self.parent_stint))

    @property
    def may_run(self) -> bool:
        """Although the sweep has begun."""
        return self.told or self.is_ward or _handles_cancellation(self)

    def release(self) -> None:
        if (step := self.held) is not None:
            self.held = None
            cast(AgentLoop, self.get_loop())._ready.append(step)

    def renew(self, spared: bool) -> None:
        """What it has begun so far is ordinary work."""
        if self.stint is not self.parent_stint:
            self.stint.spared, self.earlier_stint = False, self.stint
        self.stint = begin_stint(self._context_used, spared)

    def tell(self) -> None:
        self.renew(spared=True)
        self.told = True
        self._sweep.just_told.append(self)

    def unwind(self) -> None:
        """It is about to clean up, though nothing has cancelled it."""
        self.unwound = True
        self.release()
        if not (self.told or self.is_ward):
            self.renew(spared=self._sweep.begun)
            self.told, self.swept = self._sweep.begun, True

    def cancel(self, msg: Any = None) -> bool:
        if self.done():
            return False
        self.release()
        running = asyncio.current_task(self.get_loop())
        if self.swept and running is not None:
            self.swept = False
            if running is self or is_unwinding(self):
                return True
        if not (self.told or self.is_ward or (self.cancelling() and is_unwinding(self))):
            if self._sweep.begun:
                self.tell()
            else:
                self.renew(spared=False)
        return super().cancel(msg)


def is_unwinding(future: Any) -> bool:
    """It is a task that is handling a cancellation, or it waits for such a task."""
    if future is None or asyncio.Future.done(future):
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
    __slots__ = ("_due", "_unchecked", "begun", "just_told")

    def __init__(self) -> None:
        self.begun = False
        self.just_told: list[Task] = []
        self._due: deque[Task] | None = None
        self._unchecked = 0
        """No call with a lower index is ordinary work that has yet to be cancelled."""

    def begin(self, loop: AgentLoop, calls: list[Work]) -> None:
        """From now on a task's work counts as clean-up, unless it has to be cancelled after all."""
        self.begun, self._unchecked = True, 0
        tasks = cast(list[Task], list(loop.tasks))
        for future in (*tasks, *(work.future for work in calls)):
            if is_shielded(future):
                _shelter(future)
        for task in tasks:
            task.told = task.told and is_unwinding(task)
            if cleaning_up := _handles_cancellation(task):
                _shelter(task._fut_waiter)  # type: ignore[attr-defined]
            if task.is_ward or task.told or (cleaning_up and (task.cancelling() or task.swept)):
                task.stint.spared = True
            else:
                task.renew(spared=True)

    def cancel_a_task(self, loop: AgentLoop) -> bool:
        """False if none is to be cancelled now."""
        # `finally: await destroy(machine)` needs the call that is still making the machine.
        for task in self.just_told:
            if not task.done() and _handles_cancellation(task):
                _shelter(task._fut_waiter)  # type: ignore[attr-defined]
        self.just_told.clear()
        if self._move_one_on():
            return True
        tasks = cast(list[Task], list(loop.tasks))
        self._due = deque(task for task in tasks if not task.told)
        if self._move_one_on():
            return True
        if tasks and all(task.is_ward for task in tasks):  # The clean-up that they served is over.
            for task in tasks:
                task.stint.spared = task.shielded = False
                task.parent_stint, task.dismissed = None, True
            self._due = deque(tasks)
        return self._move_one_on()

    def _move_one_on(self) -> bool:
        while self._due:
            task = self._due.popleft()
            if task.done() or task.told:
                continue
            if not (task.is_ward or task.dismissed) and _is_awaited_by_clean_up(task):
                _shelter(task)
            if not (task.is_ward or is_unwinding(task) or _shares_a_call_with_clean_up(task)):
                task.tell()
                task.cancel()
                task.swept, self._unchecked = True, 0
                return True
            if task.held is not None:
                task.release()
                return True
        return False

    def forget(self) -> None:
        self._due = None
        self.just_told.clear()

    def cancel_calls(self, calls: list[Work], next_index: int) -> bool:
        """Cancel those that are not clean-up, the newest first. False if there are none."""
        first, self._unchecked = self._unchecked, next_index
        if 0 < first == next_index:
            return False
        doomed = [work for work in calls if work.call.index >= first and not is_spared(work.stint)]
        if not doomed:
            return False
        needed = [hole for work in calls if is_spared(work.stint) for hole in work.holes]
        awaited = (work.future for work in doomed if _is_awaited_by_clean_up(work.future))
        _shelter(*(each for each in needed if each._work and not is_spared(each._work.stint)))
        _shelter(*awaited)
        doomed = [work for work in doomed if not is_spared(work.stint)]
        return sum(work.future.cancel() for work in reversed(doomed) if not work.settled) > 0


def _is_awaited_by_clean_up(future: asyncio.Future[Any]) -> bool:
    """Every way of waiting leaves a callback, and a callback has the context that it came from."""
    for each in (future, *relays_of(future)):
        for callback, context in each._callbacks or ():
            owner = getattr(callback, "__self__", None)
            if isinstance(owner, Task):
                cleans_up = owner.may_run
            else:
                cleans_up = is_spared(stint_of(context)) and not isinstance(owner, AgentLoop)
            if cleans_up and interest_of([callback]) > Interest.DORMANT:
                return True
    return False


def _shares_a_call_with_clean_up(task: Task) -> bool:
    """Its cancellation would take that call with it, so it stays held until the call is over."""
    call = task._fut_waiter  # type: ignore[attr-defined]
    if not isinstance(call, Future) or call._work is None or asyncio.Future.done(call):
        return False
    takers = (each for each in call._work.dependents or () if not each.settled)
    return any(is_spared(each.stint) for each in takers) or _is_awaited_by_clean_up(call)


def _shelter(*wanted: Any) -> None:
    """Let these, and what they need, go on while there is clean-up that may count on them."""
    futures, seen = list(wanted), set()
    for each in futures:
        if each in seen:
            continue
        seen.add(each)
        if isinstance(each, Task):
            if not (each.told or each.done()):
                each.shielded = True
                if each.earlier_stint is not None and each.stint.spared:
                    each.earlier_stint.spared = True
                futures.append(each._fut_waiter)  # type: ignore[attr-defined]
        elif isinstance(each, Future) and (work := each._work) is not None:
            work.stint = Stint(spared=True)
            futures += work.holes
        else:
            futures += getattr(each, "_children", ())
