"""Earlier work that a clean-up does not wait for yet, but that its code can still refer to.

It is not cancelled until that clean-up is over. Meanwhile its tasks take no step and its calls do
not start, unless the clean-up turns to them. Any change needs a new `LOOP_RULES`.
See journal/bug-clean-up-finds-earlier-work-cancelled.md.
"""

from __future__ import annotations

import asyncio
from collections.abc import Iterable, Iterator
from typing import Any

from stoker.workflow.calls import Kind
from stoker.workflow.replay.frames import coroutines_of, frame_of, handled_by, variables_of
from stoker.workflow.replay.futures import Future, Work
from stoker.workflow.replay.outlook import Outlook
from stoker.workflow.replay.reach import Boundary, reached
from stoker.workflow.replay.stints import is_spared
from stoker.workflow.replay.sweep import Needs, Task, is_unwinding
from stoker.workflow.replay.waiters import callbacks_of, is_done, waiter_behind

_SIGNALS = asyncio.Queue, asyncio.Event, asyncio.Condition, asyncio.Barrier
"""Whoever shares one with the clean-up may be what it is going to wait for."""
_NO_WAY_THROUGH = Work, asyncio.TaskGroup, asyncio.Lock, asyncio.Semaphore


class Standby(Boundary):
    __slots__ = ("_calls_due", "_for_main", "_kept", "_waits")

    def __init__(self) -> None:
        self._kept: dict[int, Any] = {}
        """Tasks, and the futures of calls, by `id`."""
        self._for_main = False
        self._calls_due = True
        self._waits: dict[Any, Any] = {}
        """For each place at which the clean-up may be polling, the future that it waited for."""

    def __bool__(self) -> bool:
        return bool(self._kept)

    def has(self, future: Any) -> bool:
        return id(future) in self._kept

    def holds_back(self, work: Work) -> bool:
        return self.has(work.future) and not is_spared(work.stint) and work.call.kind != Kind.EMIT

    def clear(self) -> None:
        self._kept.clear()
        self._waits.clear()
        self._for_main, self._calls_due = False, True

    def give_up(self) -> None:
        self._kept.clear()

    def choose_for_main(self, main: Task, needs: Needs) -> None:
        """The clean-up of the agent's own function comes before that of the tasks it leaves."""
        if not _cleans_up(main):
            if self._for_main:
                self.clear()
        elif not self._for_main:
            self._for_main, tasks, outlook = True, needs.tasks, Outlook(_is_an_end)
            found = list(_found([task for task in tasks if task.stint.spared], outlook))
            signals = {id(each) for each in found if _is_signal(each)}
            found += _sharing(signals, [task for task in tasks if not task.stint.spared])
            for each in found:
                if self._keep(each):
                    found += [*needs.of(each), *_waiters_of(each)]
                    if isinstance(each, Task):
                        found += _found([each], outlook)

    def note_cancelled_tasks(self) -> None:
        self._calls_due = True

    def choose_calls(self, doomed: list[Work], needs: Needs) -> None:
        """Leftover tasks are cancelled together, so their clean-up can count only on calls."""
        if not any(map(_cleans_up, needs.tasks)):
            return self.clear()
        if self._calls_due:
            self._calls_due = False
            if all(is_spared(work.stint) or is_done(work.future) for work in doomed):
                return
            spared = [task for task in needs.tasks if task.stint.spared]
            found = list(_found(spared, Outlook(_is_an_end)))
            for each in found:
                if not isinstance(each, Task) and self._keep(each):
                    found += needs.of(each)

    def is_called_for(self, main: Task, needs: Needs) -> bool:
        """The clean-up's wait does not show what it is for, as on a queue, or by polling."""
        if not (self._for_main and self._kept):
            return False
        for task in needs.awaited_by(main, _children_awaited_by):
            waiter: Any = getattr(task, "_fut_waiter", None)
            if waiter is None or _children_awaited_by(task):
                continue
            frames = list(map(frame_of, coroutines_of(task)))
            sleeps = bool(frames) and frames[-1].f_code is asyncio.sleep.__code__
            if not (sleeps or needs.of(waiter) or isinstance(waiter, Task | Future)):
                return True
            own = [each for each in frames if each.f_globals.get("__package__") != "asyncio"]
            if sleeps or any("done" in each.f_code.co_names for each in own):
                place = task, *((each.f_code, each.f_lasti) for each in own)
                if self._waits.setdefault(place, waiter) is not waiter:
                    return True
        return False

    def _keep(self, item: Any) -> bool:
        """False if it is kept already, or need not be."""
        if not isinstance(item, asyncio.Future) or is_done(item) or self.has(item):
            return False
        owner = item._work if isinstance(item, Future) else item
        if is_spared(getattr(owner, "stint", None)):
            return False
        self._kept[id(item)] = item
        return True


def _cleans_up(task: Task) -> bool:
    """It handles a cancellation, or waits for tasks that do before it will."""
    if is_done(task) or not task.stint.spared:
        return False
    return is_unwinding(task) or (task.told and any(map(_cleans_up, _children_awaited_by(task))))


def _children_awaited_by(task: Any) -> list[Task]:
    """Those of the `TaskGroup` that it is leaving."""
    frames = map(frame_of, coroutines_of(task)) if isinstance(task, Task) else ()
    exits = (each for each in frames if each.f_globals is vars(asyncio.taskgroups))
    return next((list(variables_of(each)["self"]._tasks) for each in exits), [])


def _own_callbacks(task: Task) -> list[Any]:
    return [each for each in callbacks_of(task) if waiter_behind(each) is None]


def _found(tasks: Iterable[Task], outlook: Outlook) -> Iterator[Any]:
    """The futures and signals that these tasks can still refer to."""
    for task in tasks:
        outlook.add(_own_callbacks(task))
        raising = _cleans_up(task)  # The frames above a clean-up run only their own clean-up.
        for coroutine in coroutines_of(task):
            raising = raising and not isinstance(handled_by(coroutine), BaseException)
            outlook.add_coroutine(coroutine, raising)
    for item in outlook.search():
        if issubclass(kind := type(item), Work):
            yield item.future
        elif issubclass(kind, (asyncio.Future, *_SIGNALS)):
            yield item


def _is_an_end(item: Any) -> bool:
    kind = type(item)
    return issubclass(kind, _NO_WAY_THROUGH) or (
        issubclass(kind, asyncio.Future) and not is_done(item)
    )


def _is_signal(item: Any) -> bool:
    return isinstance(item, _SIGNALS) or not (isinstance(item, Task | Future) or is_done(item))


def _sharing(signals: set[int], tasks: list[Task]) -> Iterator[Task]:
    seen: dict[int, Any] = {}
    for task in tasks if signals else ():
        barren = len(seen)
        roots = [task.get_coro(), *_own_callbacks(task)]
        if not signals.isdisjoint(map(id, reached(roots, _is_an_end, seen))):
            while len(seen) > barren:  # Other tasks may get to the signal by the same way.
                seen.popitem()
            yield task


def _waiters_of(future: asyncio.Future[Any]) -> list[Any]:
    """To cancel one of these would cancel the future too."""
    waiters = map(waiter_behind, callbacks_of(future))
    return [getattr(each, "_parent_task", each) for each in waiters]
