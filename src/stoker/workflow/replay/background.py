"""Finds the calls that background work starts while a cancelled agent cleans up.

Rules 3 held such work back, and it now goes on, as in asyncio. A session that began under those
rules may count on its `deploy` never starting, so it parks until someone confirms the call. What
those rules had already cancelled stays cancelled.
"""

import asyncio
from collections.abc import Iterable
from typing import Any

from stoker.workflow.calls import Call, CallKind, Unconfirmed
from stoker.workflow.replay.futures import Work, describe_call, is_done
from stoker.workflow.replay.hosted import HostedLoop
from stoker.workflow.replay.loop import Callback

HOLDING_RULES = 3


class Background:
    """The tasks, timers and calls that an agent had when it was cancelled."""

    def __init__(self, tasks: Iterable[asyncio.Task[Any]], next_index: int) -> None:
        self._tasks = {hash(task): task for task in tasks}
        self._made_before = next_index
        self._by_timers: set[int] = set()
        """The indexes of the calls that its timers have made since."""

    def watch(self, timer: Callback, run: HostedLoop) -> None:
        """A timer that only wakes or cancels a task is asyncio's own, and starts nothing."""
        function = timer.function

        def ring(*args: Any) -> None:
            tasks, first = set(run.tasks), run.pending.next_index
            function(*args)
            self._by_timers.update(range(first, run.pending.next_index))
            self._tasks |= {hash(task): task for task in run.tasks if task not in tasks}

        if function and not str(getattr(function, "__module__", "")).startswith("asyncio"):
            timer.function = ring

    def _goes_on(self, task_hash: int) -> bool:
        task = self._tasks.get(task_hash)
        return task is not None and not task.cancelling()

    def on_spawned(self, task: asyncio.Task[Any], parent: asyncio.Task[Any] | None) -> None:
        if self._goes_on(hash(parent)):
            self._tasks[hash(task)] = task

    def started(self, work: Work) -> bool:
        call = work.call
        if call.index < self._made_before:
            return call.kind not in (CallKind.RECEIVE, CallKind.EMIT)
        is_theirs = call.index in self._by_timers or self._goes_on(work.maker)
        return call.kind is not CallKind.RECEIVE and is_theirs

    def children(self, calls: Iterable[Work]) -> list[Work]:
        """The child agents that would go on, and make calls of their own."""
        children = (work for work in calls if work.call.kind is CallKind.AGENT)
        return [w for w in children if w.call.index < self._made_before and not is_done(w.future)]


def cancel_with_followers(work: Work, made_before: int, tasks: Iterable[asyncio.Task[Any]]) -> None:
    """Cancel a call and what waits for it: calls from before the clean-up, which would start or
    fail, and tasks, whose own clean-ups would be cut short."""
    doomed = [work]
    for each in doomed:
        for other in (*(each.dependents or ()), *(each.call_queue or ())):
            if other.started < 0 and 0 <= other.call.index < made_before and other not in doomed:
                doomed.append(other)
    for each in sorted(doomed, key=lambda each: -each.call.index):
        for task in tasks:
            if task._fut_waiter is each.future:  # type: ignore[attr-defined]
                task.cancel()
        each.future.cancel()


def unconfirmed(agent: str, call: Call) -> Unconfirmed:
    verb = "go on with" if call.kind is CallKind.AGENT else "start"
    return Unconfirmed(
        f"the agent {agent} is cleaning up after a cancel, and its background work is about to "
        f"{verb} {describe_call(call.kind, call.name)}. The release that began this session held "
        "such calls back, and this one does not. Resume the session to let them start, or close "
        "it. To stop such work before the clean-up, put it in an asyncio.TaskGroup"
    )
