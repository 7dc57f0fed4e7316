"""Stops an agent's ordinary work at once, and lets its clean-up finish.

From the instant that the sweep begins, only what is spared runs: clean-up, what it starts and what
it is tied to. All else is cancelled once: the tasks, and then the calls.
Any change needs a new `LOOP_RULES`. See journal/bug-stopped-agent-goes-on.md.
"""

from __future__ import annotations

import asyncio
import sys
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from contextvars import Context, copy_context
from itertools import pairwise
from typing import Any, cast

from stoker.workflow.replay.frames import coroutines_of, frame_of, handled_by, variables_of
from stoker.workflow.replay.futures import Future, Work, relays_a_dismissal
from stoker.workflow.replay.loop import CANCELLATIONS, AgentLoop, Callback, NumberedTask
from stoker.workflow.replay.stints import (
    Dismissal,
    Stint,
    begin_stint,
    current_stint,
    is_kept,
    is_spared,
)
from stoker.workflow.replay.ties import Ties
from stoker.workflow.replay.waiters import callbacks_of, is_done, is_shielded, waiter_behind

ENDING = "the agent is ending"
_ONE_AT_A_TIME = 64


class Task(NumberedTask):
    __slots__ = (
        "_floor", "_sweep", "context", "dismissal", "excused", "held", "maker", "origin",
        "put_off", "stint", "told", "unwound",
    )  # fmt: skip

    _must_cancel: bool
    _cancel_message: Any

    def __init__(
        self, coroutine: Any, loop: AgentLoop, sweep: Sweep, name: str, context: Context | None
    ) -> None:
        self._sweep = sweep
        self.context = copy_context() if context is None else context
        maker = asyncio.current_task(loop)
        self.maker = None if maker is None else hash(maker)
        self.origin = current_stint()
        self.stint = begin_stint(self.context, is_spared(self.origin))
        self.stint.kept_for = self.origin.kept_for if self.origin else 0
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
        self.put_off = False
        """A task that waits for it was dismissed while it was kept for a clean-up."""
        self._floor = 0
        super().__init__(coroutine, loop, name=name, context=self.context)
        self.stint.lineage = hash(self), self.origin and self.origin.lineage

    @property
    def is_deferred(self) -> bool:
        """It awaits something that is spared, and gets its cancellation when that has ended."""
        return self._must_cancel and isinstance(self._cancel_message, Dismissal)

    def spare(self) -> None:
        self.stint.spared = True
        if self.held is not None:
            cast(AgentLoop, self.get_loop())._ready.append(self.held)
            self.held = None

    def renew(self, spared: bool) -> None:
        """What it has begun so far is ordinary work, and what it begins now is clean-up."""
        if not (old := self.stint).spared or old.kept_for:
            self.stint = begin_stint(self.context, old.spared)
            self.stint.lineage, self.stint.kept_for = old.lineage, old.kept_for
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
        kept = is_kept(self.stint)
        if kept and (isinstance(msg, Dismissal) or relays_a_dismissal(sys._getframe(1))):
            self.put_off = True
            return False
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
        if self._sweep.begun and running is not self and (kept or not self.stint.spared):
            self._sweep.ties.foresee(coroutines_of(self), self.context)
        if kept and isinstance(running, Task) and not is_kept(running.stint):
            self.renew(spared=False)  # The clean-up gives it its one cancellation.
            self.told, self.stint.kept_for, kept = True, 0, False
        if self._sweep.begun and not kept:
            if msg is None and not self.stint.spared:  # As a `TaskGroup` passes a dismissal on.
                msg = Dismissal(ENDING)
                msg.unasked = False
            if self.held is not None and sys.version_info < (3, 12):
                _hide_result_from_wait_for(self)
            self.told = self.told or not self.stint.spared
            self.renew(spared=True)
        elif not (self.cancelling() and is_unwinding(self)):
            self.renew(spared=False)
        return super().cancel(msg)


def _hide_result_from_wait_for(task: Task) -> None:
    """That of Python 3.11 drops a cancellation if its future is done, as a held task's may be."""
    for coroutine in coroutines_of(task):
        if frame_of(coroutine).f_code is asyncio.wait_for.__code__:
            future = variables_of(coroutine)["fut"]
            if asyncio.isfuture(future) and is_done(future):
                future.done = _done_but_to_wait_for  # type: ignore[method-assign]


def _done_but_to_wait_for() -> bool:
    task = cast(Task | None, asyncio.current_task())
    if sys._getframe(1).f_code is asyncio.wait_for.__code__ and task and task.told:
        return not isinstance(sys.exception(), asyncio.CancelledError)
    return True


def is_unwinding(future: Any) -> bool:
    """It is a task that is handling a cancellation, or it waits for such a task."""
    if future is None or is_done(future):
        return False
    if not isinstance(future, Task):
        return any(map(is_unwinding, getattr(future, "_children", ())))
    return _handles_cancellation(future) or is_unwinding(future._fut_waiter)  # type: ignore[attr-defined]


def _handles_cancellation(task: Task) -> bool:
    cancelled = task.told or task.unwound or task.cancelling() > 0
    return any(
        isinstance(error, CANCELLATIONS) or (cancelled and _arose_in_clean_up(error))
        for error in map(handled_by, coroutines_of(task))
    )


def _arose_in_clean_up(error: Any) -> bool:
    while isinstance(error, BaseException):
        if isinstance(error, CANCELLATIONS):
            return True
        if isinstance(error, TimeoutError) and isinstance(error.__cause__, CANCELLATIONS):
            error = error.__cause__  # A timeout is made from a cancellation of its own.
        error = error.__context__
    return False


class Sweep:
    __slots__ = ("begun", "ties")

    def __init__(self) -> None:
        self.begun = False
        self.ties = Ties()
        """Those of each clean-up, as of its cancellation."""

    def begin(self, loop: AgentLoop, calls: list[Work], stopped: Task | None) -> None:
        """`stopped` is cancelled whatever it is doing, as by Ctrl-C under `asyncio.run`."""
        self.begun = True
        self.ties.look_afresh()
        tasks = _tasks_of(loop)
        _let_go([stint for stint in _stints(tasks, calls) if stint.kept_for])
        _start_over([task for task in tasks if task is not stopped])
        if stopped is not None:
            stopped.cancel(message := Dismissal(ENDING))
            message.unasked = False
        _spare_shielded(loop, calls)

    def resume(self, loop: AgentLoop, calls: list[Work], ended: set[int]) -> bool:
        """Begin on the work that was kept for these clean-ups. False if none is left."""
        tasks = _tasks_of(loop)
        kept = [task for task in tasks if task.stint.kept_for in ended]
        if not (stints := [stint for stint in _stints(tasks, calls) if stint.kept_for in ended]):
            return False
        _let_go(stints)
        _start_over(kept)
        _spare_shielded(loop, calls)
        for task in kept:
            if task.put_off:
                task.cancel(Dismissal(ENDING))
        return True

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

    def cancel_calls(self, calls: list[Work], kept: Callable[[Any], bool]) -> bool:
        """Cancel the ordinary ones, the newest first. False if there are none."""
        ordinary = [work for work in calls if not (is_spared(work.stint) or kept(work.future))]
        cancelled = [w.future.cancel(Dismissal(ENDING)) for w in ordinary[::-1] if not w.settled]
        return any(cancelled)


class Needs:
    """What each task, call or future between them has started, and what it waits for."""

    __slots__ = ("_awaited", "_calls", "_started", "futures", "tasks")

    def __init__(self, loop: AgentLoop, calls: list[Work]) -> None:
        self.tasks, self._calls = _tasks_of(loop), calls
        self.futures: list[Any] = [*self.tasks, *(work.future for work in calls)]
        """With those in between, such as a `gather`."""
        self._awaited = _awaited(self.futures)
        for lane in _lanes_behind(calls):
            for earlier, later in pairwise(lane):  # A queue loses only its end.
                self._awaited[id(later.future)].append(earlier.future)
        self._started: defaultdict[int, list[Any]] = defaultdict(list)
        for task in self.tasks:
            self._started[id(task.origin)].append(task)
        for work in calls:
            self._started[id(work.stint)].append(work.future)

    def of(self, future: Any) -> list[Any]:
        awaited = self._awaited.get(id(future), [])
        if isinstance(future, Task):
            return self._started.get(id(future.stint), []) + awaited * (not future.is_deferred)
        work = future._work if isinstance(future, Future) else None
        return awaited if work is None else [*work.holes, *awaited]

    def spare(self) -> None:
        """Whatever is spared keeps what it has started, and what it waits for."""
        due: list[Any] = [t for t in self.tasks if t.stint.spared or is_spared(t.origin)]
        due += (work.future for work in self._calls if is_spared(work.stint))
        for each in _closure(due, self.of):
            if isinstance(each, Task):
                each.spare()
            elif isinstance(each, Future) and each._work and not is_spared(each._work.stint):
                each._work.stint = Stint(spared=True)


def _lanes_behind(calls: list[Work]) -> Iterable[list[Work]]:
    """Theirs, and those of the chats that they have a copy of, which may hold only edits."""
    lanes: dict[int, list[Work]] = {}
    due = [*calls]
    for work in due:
        if work.lane and id(work.lane) not in lanes:
            lanes[id(work.lane)] = work.lane
            due += (each for each in work.lane if each.local)
        edits = (each._work for each in work.holes if each._work and each._work.local)
        due += (each for each in edits if id(each.lane) not in lanes)
    return lanes.values()


def _closure(due: list[Any], following: Callable[[Any], list[Any]]) -> Iterator[Any]:
    seen: set[int] = set()
    while due:
        if id(each := due.pop()) not in seen:
            seen.add(id(each))
            yield each
            due += following(each)


def descends(stint: Stint | None, makers: set[int]) -> bool:
    """It is a stint of one of these tasks, or of a task that they started, however indirectly."""
    lineage = stint.lineage if stint is not None and makers else None
    while lineage is not None:
        maker, lineage = lineage
        if maker in makers:
            return True
    return False


def _tasks_of(loop: AgentLoop) -> list[Task]:
    return cast(list[Task], list(loop.tasks))


def _stints(tasks: list[Task], calls: list[Work]) -> Iterator[Stint]:
    of_tasks = (stint for task in tasks for stint in (task.stint, task.origin))
    return filter(None, (*of_tasks, *(work.stint for work in calls)))


def _let_go(stints: list[Stint]) -> None:
    for stint in stints:
        stint.spared, stint.kept_for = False, 0


def _spare_shielded(loop: AgentLoop, calls: list[Work]) -> None:
    shielded = list(filter(is_shielded, Needs(loop, calls).futures))
    for each in shielded:
        shielded += getattr(each, "_children", ())
    kept = set(map(id, shielded))
    makers = {hash(each) for each in shielded if isinstance(each, Task)}
    for task in _tasks_of(loop):
        if id(task) in kept or descends(task.origin, makers):
            task.spare()
    for work in calls:
        if id(work.future) in kept or descends(work.stint, makers):
            work.stint = Stint(spared=True)


def _start_over(tasks: list[Task]) -> None:
    for task in tasks:
        task.stint.kept_for = 0
        if _handles_cancellation(task):
            task.excuse()
        else:
            task.told = task.excused = task.stint.spared = False


def _awaited(futures: list[Any]) -> defaultdict[int, list[Any]]:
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
