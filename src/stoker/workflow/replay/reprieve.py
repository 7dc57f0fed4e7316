"""Earlier work that is tied to a clean-up goes on, as in plain asyncio, until that clean-up ends.

Whether the clean-up is waiting for it is never asked. Any change needs a new `LOOP_RULES`.
See journal/bug-clean-up-guesses-what-it-waits-for.md.
"""

from __future__ import annotations

import asyncio
from collections.abc import Iterable, Iterator
from typing import Any

from stoker.workflow.replay.frames import coroutines_of, frame_of, handled_by, variables_of
from stoker.workflow.replay.futures import Future, Work
from stoker.workflow.replay.paths import waits_in_finally
from stoker.workflow.replay.reach import Boundary
from stoker.workflow.replay.stints import Stint, is_spared
from stoker.workflow.replay.sweep import Needs, Task, descends, is_unwinding
from stoker.workflow.replay.ties import Ties
from stoker.workflow.replay.waiters import is_done


class Reprieve(Boundary):
    __slots__ = (
        "_calls", "_calls_due", "_clean_ups", "_count", "_foreseen", "_main_ended", "_main_told",
        "_met", "_stopped", "granted",
    )  # fmt: skip

    def __init__(self, foreseen: Ties) -> None:
        self._foreseen = foreseen
        self._count = 0
        self.clear()

    def clear(self, main_ended: bool = False) -> None:
        self._stopped = not main_ended
        """The sweep has interrupted the agent's function."""
        self.granted = False
        """Some work has been kept."""
        self._clean_ups: dict[int, tuple[list[Task], bool]] = {}
        """By number: the tasks that began it together, and whether they may keep any task."""
        self._met: set[int] = set()
        """The hashes of the tasks that have begun one."""
        self._main_ended = False
        self._main_told = False
        """Tasks that begin to clean up from now on are not ones that the agent was awaiting."""
        self._calls: dict[int, Any] = {}
        """The futures of calls that any clean-up can refer to, by `id`."""
        self._calls_due = True

    def has_call(self, future: Any) -> bool:
        return id(future) in self._calls

    def take_ended(self, main: Task) -> set[int]:
        """The numbers of the clean-ups that have ended since it was last asked. The end of the
        agent's function ends their ties through locks, so then all must choose again."""
        ended = {n for n, (tasks, _) in self._clean_ups.items() if not any(map(cleans_up, tasks))}
        for number in ended:
            del self._clean_ups[number]
            self._calls, self._calls_due = {}, True
        if is_done(main) and not self._main_ended:
            self._main_ended = True
            ended.update(self._clean_ups)
        return ended

    def choose_tasks(self, main: Task, needs: Needs, again: bool) -> None:
        """`again`: a clean-up has let go of work, to which others may be tied too."""
        due = [*self._clean_ups] if again else []
        unmet = (t for t in needs.tasks if hash(t) not in self._met and not t.stint.kept_for)
        if new := list(filter(cleans_up, unmet)):
            keeps_any = not self._main_told or main in new or any(task.unwound for task in new)
            self._met.update(map(hash, new))
            self._count += 1
            self._clean_ups[self._count] = new, keeps_any
            due.append(self._count)
        self._main_told |= main.stint.spared or is_done(main)
        for number in due:
            tasks, keeps_any = self._clean_ups[number]
            makers = set(map(hash, tasks))
            # A leftover task keeps only those that it made, or workers would clean up one by one.
            among = [task for task in needs.tasks if keeps_any or descends(task.stint, makers)]
            ordinary = {hash(t): t for t in among if not (t.stint.spared or t is main)}
            loosely = keeps_any and self._stopped
            if ordinary or loosely:
                spared = [task for task in among if task.stint.spared]
                self._grant(number, self._tied_to(spared, ordinary, needs, loosely), needs)

    def _tied_to(
        self, spared: list[Task], ordinary: dict[int, Task], needs: Needs, loosely: bool
    ) -> dict[int, Any]:
        kept: dict[int, Any] = {}
        ties = Ties(self._foreseen)
        found = list(_found(spared, ties))
        others = {
            id(each): each for each in needs.futures if loosely and not isinstance(each, Task)
        }
        locks = loosely and not self._main_ended
        while found := found or ties.sharing(
            [*ordinary.values(), *others.values()], locks, loosely
        ):
            others.pop(id(each := found.pop()), None)
            if not isinstance(each, Task):
                found += needs.of(each) if _keep(each, kept) else ()
            elif ordinary.pop(hash(each), None) and _keep(each, kept):
                found += *needs.of(each), *_found([each], ties)
                if each.maker in ordinary:  # Or its `TaskGroup` or `finally` would cancel this one.
                    found.append(ordinary[each.maker])
        return kept

    def _grant(self, number: int, kept: dict[int, Any], needs: Needs) -> None:
        self.granted |= bool(kept)
        for task in needs.tasks:
            if id(task) in kept:
                task.stint.kept_for = number
                task.spare()
        for each in kept.values():
            if isinstance(each, Future) and each._work and not is_spared(each._work.stint):
                each._work.stint = Stint(spared=True, kept_for=number)

    def note_cancelled_tasks(self) -> None:
        self._calls_due = True

    def choose_calls(self, doomed: list[Work], needs: Needs) -> None:
        """Every clean-up can count on calls, whoever made them."""
        if not any(map(cleans_up, needs.tasks)):
            self._calls, self._calls_due = {}, True
        elif self._calls_due:
            self._calls_due = False
            if all(is_spared(work.stint) or is_done(work.future) for work in doomed):
                return
            found = list(_found((task for task in needs.tasks if task.stint.spared), Ties()))
            for each in found:
                if not isinstance(each, Task) and _keep(each, self._calls):
                    found += needs.of(each)
            self.granted |= bool(self._calls)


def _keep(item: Any, kept: dict[int, Any]) -> bool:
    """False if it is kept already, or need not be."""
    if not isinstance(item, asyncio.Future) or is_done(item) or id(item) in kept:
        return False
    owner = item._work if isinstance(item, Future) else item
    if is_spared(getattr(owner, "stint", None)):
        return False
    kept[id(item)] = item
    return True


def cleans_up(task: Task) -> bool:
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
    return is_unwinding(task) or (task.told and any(map(cleans_up, _children_awaited_by(task))))


def _children_awaited_by(task: Task) -> list[Task]:
    """Those of the `TaskGroup` that it is leaving."""
    exits = (c for c in coroutines_of(task) if frame_of(c).f_globals is vars(asyncio.taskgroups))
    return next((list(variables_of(each)["self"]._tasks) for each in exits), [])


def _found(tasks: Iterable[Task], ties: Ties) -> Iterator[Any]:
    """The futures that these tasks can still refer to."""
    for task in tasks:
        yield from ties.follow(task, raising=_unwinds(task) and not task.stint.kept_for)
