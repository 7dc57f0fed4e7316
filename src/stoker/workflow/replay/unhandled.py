"""Failures that an agent has not handled, and the point at which one of them fails it.

A failure is handled once the agent awaits it, reads `result()` or `exception()`, or cancels the
future. Until then the agent is left alone for as long as it still could. Any change here needs a
new `calls.LOOP_RULES`. See journal/unhandled-failures.md.
"""

from __future__ import annotations

import asyncio
import sys
from collections.abc import Collection
from typing import Any, cast

from stoker.workflow.calls import Kind
from stoker.workflow.replay.futures import Future, Owner, Work
from stoker.workflow.replay.loop import AgentLoop, _Future
from stoker.workflow.replay.reach import out_of_reach

_ENTRIES_BETWEEN_SEARCHES = 16
_RECENT_HEIRS = 64

_Failure = list[asyncio.Future[Any]]
"""A future that failed or was cancelled, then those of the calls that failed because of it."""


class FailedEmits:
    """Loop rules 1: only an emit fails its agent, unless it is looked at in the same step."""

    __slots__ = ("pending",)

    def __init__(self) -> None:
        self.pending: list[Future[Any]] = []

    def error_of(self, dependency: Future[Any]) -> BaseException | None:
        return dependency.exception()

    def fail(
        self, work: Work, error: Exception, cause: Future[Any] | None, made_late: bool
    ) -> None:
        future = work.future
        unheard = work.call.kind is Kind.EMIT and not future._callbacks
        future.set_exception(error)
        if unheard:
            self.pending.append(future)
        elif future._run.replaying:
            future.exception()  # It was logged the first time, if nobody looked at it.

    def watch(self, future: asyncio.Future[Any]) -> None:
        pass

    def take(
        self, run: AgentLoop, calls: Collection[Work], fed: int, ending: bool
    ) -> BaseException | None:
        errors = [future.exception() for future in self.pending if future._log_traceback]
        self.clear()
        return errors[0] if errors else None

    def clear(self) -> None:
        self.pending.clear()


class Unhandled:
    """From loop rules 2: any call or task fails its agent, once nothing can handle its failure."""

    __slots__ = ("_search_at", "_thorough", "pending")

    def __init__(self, thorough: bool) -> None:
        self._thorough = thorough
        self.pending: dict[asyncio.Future[Any], _Failure] = {}
        """Each failed future, oldest first, with the failure that it shares."""
        self._search_at = 0

    def error_of(self, dependency: Future[Any]) -> BaseException | None:
        """Unlike `exception()`, this does not count as handling it."""
        return dependency._exception

    def fail(
        self, work: Work, error: Exception, cause: Future[Any] | None, made_late: bool
    ) -> None:
        """`cause` is the dependency that had failed or been cancelled, perhaps before the call."""
        work.future.set_exception(error)
        shared: _Failure = [] if cause is None else self.pending.get(cause, [cause])
        # A call that is made on a failure that the agent already knows is a new failure.
        if made_late and cause is not None and _handled([cause, *shared[-_RECENT_HEIRS:]]):
            shared = []
        shared.append(work.future)
        self.pending[work.future] = shared

    def watch(self, future: asyncio.Future[Any]) -> None:
        """A task has failed, or a `gather` or `shield`."""
        self.pending[future] = [future]

    def take(
        self, run: AgentLoop, calls: Collection[Work], fed: int, ending: bool
    ) -> BaseException | None:
        """The oldest failure that the agent can no longer handle. `ending`: its run is over."""
        resting = all(work.call.kind is Kind.RECEIVE for work in calls)
        if not (ending or resting or fed >= self._search_at):
            return None
        failures = self._drop_handled()
        if failures and not ending:
            # A search takes time for each call and failure, so many of them make it rarer.
            gap = (len(calls) + len(self.pending)) // 2
            self._search_at = fed + max(_ENTRIES_BETWEEN_SEARCHES, gap)
            failures = out_of_reach(failures, [*run.roots(), *calls], self._thorough)
        if not failures:
            return None
        error = failures[0][0].exception()
        self.clear()
        return error

    def _drop_handled(self) -> list[_Failure]:
        left = []
        for failure in {id(failure): failure for failure in self.pending.values()}.values():
            if _handled(failure) or all(map(_passed_on, failure)):
                for future in failure:
                    future._log_traceback = False
                    self.pending.pop(future, None)
            else:
                left.append(failure)
        return left

    def clear(self) -> None:
        for future in self.pending:
            future._log_traceback = False
        self.pending.clear()


def _handled(failure: _Failure) -> bool:
    return not all(future._log_traceback for future in failure)


def _passed_on(future: asyncio.Future[Any]) -> bool:
    """Its consumer answers for it, even one that was cancelled or failed for another reason."""
    return isinstance(future, Future) and future._consumers is not None


def _set_exception(future: asyncio.Future[Any], error: Any) -> None:
    """`gather` and `shield` take a failure from a future, and put it in one of their own."""
    asyncio.Future.set_exception(future, error)
    run, by_asyncio = future.get_loop(), sys._getframe(1).f_globals is vars(asyncio.tasks)
    if isinstance(run, AgentLoop) and by_asyncio and not isinstance(error, asyncio.CancelledError):
        cast(Owner, run).watch_failure(future)


asyncio.tasks._GatheringFuture.set_exception = _set_exception  # type: ignore[attr-defined]
_Future.set_exception = _set_exception  # type: ignore[method-assign]
