"""Earlier work that a clean-up does not wait for yet, but that its code can still refer to.

It is not cancelled until that clean-up is over. Meanwhile its tasks take no step and its calls do
not start, unless the clean-up turns to them. Any change needs a new `LOOP_RULES`.
See journal/bug-clean-up-finds-earlier-work-cancelled.md.
"""

from __future__ import annotations

import asyncio
from collections import deque
from collections.abc import Iterable, Iterator
from itertools import chain
from types import CellType, SimpleNamespace
from typing import Any

from stoker.workflow.calls import Kind
from stoker.workflow.replay.frames import (
    coroutines_of,
    frame_of,
    handled_by,
    values_of,
    variables_of,
)
from stoker.workflow.replay.futures import Future, Work
from stoker.workflow.replay.loans import is_the_agent_s
from stoker.workflow.replay.loop import CANCELLATIONS
from stoker.workflow.replay.outlook import Outlook, is_the_app_s
from stoker.workflow.replay.paths import calls_done, loop_around, waits_in_finally
from stoker.workflow.replay.reach import Boundary, reached
from stoker.workflow.replay.stints import is_spared
from stoker.workflow.replay.sweep import Needs, Task, descends, is_unwinding
from stoker.workflow.replay.waiters import callbacks_of, is_done, waiter_behind

_SIGNALS = asyncio.Queue, asyncio.Event, asyncio.Condition, asyncio.Barrier
"""Whoever shares one with the clean-up may be what it is going to wait for."""
_NO_WAY_THROUGH = Work, asyncio.TaskGroup, asyncio.Lock, asyncio.Semaphore
_LISTENING = {
    each.__code__ for each in (asyncio.Queue.get, asyncio.Event.wait, asyncio.Condition.wait)
}
_CHANGING = (
    CellType,
    list,
    dict,
    set,
    deque,
    SimpleNamespace,
    asyncio.Future,
    *_SIGNALS,
    *_NO_WAY_THROUGH,
)
_ROUNDS_MAX = 100
"""After so many, a `while` that makes calls is taken to be waiting for what stands by."""


class _Cohort:
    """Tasks that began to clean up together, and what stands by for them."""

    __slots__ = ("_rounds", "kept", "tasks")

    def __init__(self, tasks: list[Task]) -> None:
        self.tasks = tasks
        self.kept: dict[int, Any] = {}
        """Tasks, and the futures of calls, by `id`."""
        self._rounds: dict[Any, tuple[Any, int]] = {}
        """For each place of a wait, its last future and how many there have been."""

    def choose(self, needs: Needs, among: list[Task]) -> None:
        outlook = Outlook(_is_an_end)
        ordinary = dict.fromkeys(task for task in among if not task.stint.spared)
        found = list(_found([task for task in among if task.stint.spared], outlook))
        while found:
            for each in found:
                is_task = isinstance(each, Task)
                if (not is_task or each in ordinary) and _keep(each, self.kept):
                    found += [*needs.of(each), *_waiters_of(each)]
                    if is_task:
                        del ordinary[each]
                        found += _found([each], outlook)
            found = list(_sharing({id(each) for each in found if _is_signal(each)}, [*ordinary]))

    def calls_for_it(self, needs: Needs) -> bool:
        """Its wait does not show what it is for, as on a queue, or by polling."""
        for task in needs.awaited_by(self.tasks, _children_awaited_by):
            waiter: Any = getattr(task, "_fut_waiter", None)
            if waiter is None or _children_awaited_by(task):
                continue
            coroutines = list(coroutines_of(task))
            code = frame_of(coroutines[-1]).f_code if coroutines else None
            sleeps = code is asyncio.sleep.__code__
            if not (sleeps or needs.of(waiter) or isinstance(waiter, Task | Future)):
                return True
            own = [each for each in coroutines if is_the_agent_s(frame_of(each))]
            if self._polls(task, waiter, own, sleeps):
                return True
        return False

    def _polls(self, task: Task, waiter: Any, coroutines: list[Any], sleeps: bool) -> bool:
        handling = (n for n, c in enumerate(coroutines) if isinstance(handled_by(c), CANCELLATIONS))
        coroutines = coroutines[max(handling, default=0) :]  # Those above are not the clean-up's.
        place = [(each.f_code, each.f_lasti) for each in map(frame_of, coroutines)]
        last, rounds = self._rounds.get(key := (task, *place), (None, 0))
        if last is waiter:
            return False
        self._rounds[key] = waiter, rounds + 1
        if not rounds:  # A sleep that paces no loop is there to give other work time.
            return sleeps and task in self.tasks and not any(loop_around(*each) for each in place)
        asks = False
        for coroutine, (code, offset) in zip(coroutines[::-1], place[::-1], strict=True):
            if (loop := loop_around(code, offset)) is None:
                asks = asks or calls_done(code)
            elif loop.is_open_ended and rounds >= _ROUNDS_MAX:
                return True
            elif loop.has_a_test:
                watched = values_of(coroutine, loop.variables) if sleeps else []
                if asks or loop.calls_done or self._shares(watched):
                    return True
        return False

    def _shares(self, values: list[Any]) -> bool:
        """They lead to what stands by, or to something that this can change."""
        near = {id(each) for each in reached(values, _is_shut, {}) if _can_change(each)}
        tasks = [each for each in self.kept.values() if isinstance(each, Task) and near]
        roots = [each for task in tasks for each in (task.get_coro(), *_own_callbacks(task))]
        return not near.isdisjoint(chain(self.kept, map(id, reached(roots, _is_shut, {}))))


class Standby(Boundary):
    __slots__ = ("_calls", "_calls_due", "_cohorts", "_kept", "_met")

    def __init__(self) -> None:
        self.clear()

    def __bool__(self) -> bool:
        return bool(self._kept or self._calls)

    def has(self, future: Any) -> bool:
        return id(future) in self._kept or id(future) in self._calls

    def holds_back(self, work: Work) -> bool:
        has_effects = not work.local and work.call.kind is not Kind.EMIT
        return has_effects and self.has(work.future) and not is_spared(work.stint)

    def clear(self) -> None:
        self._met: set[int] | None = None
        """The hashes of the tasks that have been in a cohort. None until the first choice."""
        self._calls_due = True
        self.give_up()

    def give_up(self) -> None:
        self._calls: dict[int, Any] = {}
        """The futures of calls that any clean-up can refer to, by `id`."""
        self._set_cohorts([])

    def _set_cohorts(self, cohorts: list[_Cohort]) -> None:
        self._cohorts = cohorts
        self._kept: set[int] = set[int]().union(*(each.kept for each in cohorts))

    def choose_tasks(self, main: Task, needs: Needs) -> None:
        """A leftover task keeps only those that it made, or workers would clean up one by one."""
        going = [each for each in self._cohorts if any(map(_cleans_up, each.tasks))]
        if len(going) < len(self._cohorts):
            self._calls, self._calls_due = {}, True
            self._set_cohorts(going)
        is_first, met = self._met is None, self._met or set()
        new = [task for task in needs.tasks if hash(task) not in met and _cleans_up(task)]
        makers, among = set(map(hash, new)), needs.tasks
        self._met = met | makers if makers else met
        if not (is_first or main in new or any(task.unwound for task in new)):
            among = [task for task in among if descends(task.stint, makers)]
            if all(task.stint.spared for task in among):
                return
        if new:
            (cohort := _Cohort(new)).choose(needs, among)
            if cohort.kept:
                self._set_cohorts([*going, cohort])

    def note_cancelled_tasks(self) -> None:
        self._calls_due = True

    def choose_calls(self, doomed: list[Work], needs: Needs) -> None:
        """Every clean-up can count on calls, whoever made them."""
        if not any(map(_cleans_up, needs.tasks)):
            self._calls, self._calls_due = {}, True
        elif self._calls_due:
            self._calls_due = False
            if all(is_spared(work.stint) or is_done(work.future) for work in doomed):
                return
            spared = [task for task in needs.tasks if task.stint.spared]
            found = list(_found(spared, Outlook(_is_an_end)))
            for each in found:
                if not isinstance(each, Task) and _keep(each, self._calls):
                    found += needs.of(each)

    def release(self, needs: Needs) -> bool:
        """Spare what stands by for a clean-up that may be waiting for any of it. False if none."""
        due = [each for each in self._cohorts if each.calls_for_it(needs)]
        wanted = {id(task) for task in needs.tasks if id(task) in self._kept and _was_told(task)}
        wanted.update(*(each.kept for each in due))
        if wanted:
            needs.spare(also=lambda future: id(future) in wanted)
            self._set_cohorts([each for each in self._cohorts if each not in due])
        return bool(wanted)


def may_need_tasks(generators: list[Any]) -> bool:
    """Then they must begin to clean up before those tasks are cancelled."""
    found = reached([each for each in generators if each.ag_await is None], _is_an_end, {})
    return any(issubclass(type(each), (asyncio.Future, *_SIGNALS)) for each in found)


def _was_told(task: Task) -> bool:
    """A queue or an event has woken it, which only what is spared can have done."""
    frames = map(frame_of, coroutines_of(task))
    return task.held is not None and any(each.f_code in _LISTENING for each in frames)


def _keep(item: Any, kept: dict[int, Any]) -> bool:
    """False if it is kept already, or need not be."""
    if not isinstance(item, asyncio.Future) or is_done(item) or id(item) in kept:
        return False
    owner = item._work if isinstance(item, Future) else item
    if is_spared(getattr(owner, "stint", None)):
        return False
    kept[id(item)] = item
    return True


def _cleans_up(task: Task) -> bool:
    """A `finally` counts even after an `except` has caught the cancellation."""
    if _unwinds(task):
        return True
    for each in coroutines_of(task) if task.told else ():
        frame = frame_of(each)
        if isinstance(handled_by(each), BaseException) or waits_in_finally(
            frame.f_code, frame.f_lasti
        ):
            return True
    return False


def _unwinds(task: Task) -> bool:
    """It handles a cancellation, or waits for tasks that do before it will."""
    if is_done(task) or not task.stint.spared:
        return False
    return is_unwinding(task) or (task.told and any(map(_cleans_up, _children_awaited_by(task))))


def _children_awaited_by(task: Any) -> list[Task]:
    """Those of the `TaskGroup` that it is leaving."""
    coroutines = coroutines_of(task) if isinstance(task, Task) else ()
    exits = (each for each in coroutines if frame_of(each).f_globals is vars(asyncio.taskgroups))
    return next((list(variables_of(each)["self"]._tasks) for each in exits), [])


def _own_callbacks(task: Task) -> list[Any]:
    return [each for each in callbacks_of(task) if waiter_behind(each) is None]


def _found(tasks: Iterable[Task], outlook: Outlook) -> Iterator[Any]:
    """The futures and signals that these tasks can still refer to."""
    for task in tasks:
        outlook.add(_own_callbacks(task))
        raising = _unwinds(task)  # The frames above a clean-up run only their own clean-up.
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


def _is_shut(item: Any) -> bool:
    """What is inside Stoker's own handles is not for an agent to watch."""
    return _is_an_end(item) or str(type(item).__module__).startswith("stoker.")


def _can_change(item: Any) -> bool:
    return issubclass(type(item), _CHANGING) or is_the_app_s(type(item).__module__)


def _is_signal(item: Any) -> bool:
    return isinstance(item, _SIGNALS) or _is_bare_future(item)


def _is_bare_future(item: Any) -> bool:
    return asyncio.isfuture(item) and not (isinstance(item, Task | Future) or is_done(item))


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
