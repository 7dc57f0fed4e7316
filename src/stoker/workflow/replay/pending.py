"""An agent's unsettled calls: what each waits for, and when it is handed to the host.

Everything here follows from the agent's code and its journal, so replay repeats it exactly.
"""

from __future__ import annotations

import asyncio
import sys
from asyncio import current_task
from typing import Any

import msgspec

from stoker.errors import BadRequest, StokerError, TooLarge
from stoker.limits import PENDING_CALLS_MAX
from stoker.protocol.outcomes import OK, Entry, OutcomeStatus
from stoker.workflow.calls import FROM_THE_USER, Call, CallKind
from stoker.workflow.failures import CallFailed, Raised, also_original, call_failed, twin
from stoker.workflow.replay.futures import Future, Work, is_done
from stoker.workflow.replay.loop import AgentLoop, note_wait
from stoker.workflow.replay.timings import shown_timing
from stoker.workflow.replay.unhandled import Unhandled
from stoker.workflow.rules import CONTRACT_RULES, EXACT_RULES

_FAILURE = msgspec.json.Decoder(Raised)
_EMIT, _QUESTION = CallKind.EMIT, CallKind.QUESTION
_WITH_TEXT = CallKind.MODEL, CallKind.TOOL, CallKind.METHOD, CallKind.AGENT
REPLACED_MAX = 1000
"""The most calls that an event names."""
_MADE_TOO_LATE = -(1 << 62)
"""A value of `Work.waiting`: a dependency failed before the call was made. All below 0 fail."""


class PendingCalls:
    __slots__ = (
        "_advancing", "_fresh", "_loop", "_queue", "cancels", "cause", "errors", "fed", "frozen",
        "next_index", "open", "unhandled", "unreplaced", "withdrawals",
    )  # fmt: skip

    def __init__(self, loop: AgentLoop, first_index: int) -> None:
        self._loop = loop
        self.next_index = first_index
        self.open: dict[int, Work] = {}
        """The unsettled calls by index, oldest first."""
        self.cancels: list[int] = []
        self.withdrawals = 0
        """How many open calls have been cancelled, and only wait for the host to confirm it."""
        self.cause: tuple[int, ...] = ()
        """The index of the entry being fed."""
        self.unreplaced: list[int] = []
        """The calls that have ended since the last event, whose live text the next replaces."""
        self.fed = 0
        self.frozen = False
        """The run is being abandoned, so nothing starts."""
        self.errors: list[BaseException] = []
        """Each may reach itself through its traceback, so the run clears those at its end."""
        self.unhandled = Unhandled(only_events=loop.rules < 2)
        self._fresh: list[Work] = []
        self._queue: list[Work] = []
        self._advancing = False

    def submit(self, work: Work) -> Future[Any]:
        loop, call = self._loop, work.call
        for needed in work.holes:
            if needed.get_loop() is not loop:
                raise BadRequest(f"{call.name} was given a future that belongs to another agent")
        if not work.local:
            if call.index < 0:
                self._number(work, len(self.open))
            self.open[call.index] = work
        future = self._make_future(work)
        waits = bool(work.holes or work.call_queue or self._queue or self.frozen)
        if work.holes:
            self._link(work)
        if work.call_queue is not None:
            work.call_queue.append(work)
        if waits:
            self._queue.append(work)
            self._advance()
        else:
            self._start(work)  # Nothing is before it, and its start can release nothing else.
        return future

    def reserve(self, work: Work, others: int) -> None:
        """Number a call that the caller will settle, beside `others` of its kind."""
        self._number(work, len(self.open) + others)
        self._make_future(work)

    def _number(self, work: Work, unsettled: int) -> None:
        if unsettled - self.withdrawals >= PENDING_CALLS_MAX:
            raise TooLarge(
                f"an agent can have {PENDING_CALLS_MAX:,} unsettled calls "
                "(PENDING_CALLS_MAX): await some first"
            )
        work.call.index = self.take_index()

    def take_index(self) -> int:
        self.next_index += 1
        return self.next_index - 1

    def _make_future(self, work: Work) -> Future[Any]:
        loop, call = self._loop, work.call
        future = work.future = work.future_type(loop=loop)
        future._serial, future._index, future._work = loop.next_serial(), call.index, work
        future._needs = ()
        future._consumers = future.timing = None
        work.maker = hash(current_task(loop)) if len(loop.tasks) > 1 else 0
        call.after = self.cause
        if sys.exception() is not None:
            note_wait(future)
        return future

    def _link(self, work: Work) -> None:
        call, needs = work.call, []
        for needed in dict.fromkeys(work.holes):
            needed._consumers = needed._consumers or []
            if needed._index >= 0 and not work.local:
                needs.append(needed._index)
                needed._consumers.append(call.index)
            needed._pass_to(work)
            if needed._work is not None and not is_done(needed):
                work.waiting += 1
                needed._work.dependents = needed._work.dependents or []
                needed._work.dependents.append(work)
            elif needed.cancelled() or needed._exception:  # `exception()` counts as handling it.
                work.waiting = _MADE_TOO_LATE
        work.future._needs = tuple(needs)
        call.after = tuple(dict.fromkeys((*needs, *call.after)))

    def _advance(self) -> None:
        """Start whatever has become ready. A queue, since chains can be thousands of calls long."""
        if self._advancing or self.frozen:
            return
        self._advancing = True
        try:
            for work in self._queue:
                if work.settled or work.started >= 0:
                    continue
                if work.waiting < 0:
                    self._inherit_failure(work)
                elif work.waiting == 0 and _is_next(work):
                    self._start(work)
        finally:
            self._queue.clear()
            self._advancing = False

    def _start(self, work: Work) -> None:
        call = work.call
        call.at = self._loop.clock
        try:
            outcome = work.prepare([needed._data for needed in work.holes] if work.holes else [])
        except StokerError as error:
            if self._loop.rules >= EXACT_RULES:
                work.waiting = -1  # It has taken nothing from its dependencies.
            self._fail(work, CallFailed(call.name, type(error).__name__, str(error)))
            return
        if outcome is not None:
            self._succeed(work, *outcome)
            return
        work.holes, work.started = (), self.fed
        self._fresh.append(work)
        if call.kind is _EMIT or call.kind is _QUESTION:
            call.replaces, self.unreplaced = tuple(self.unreplaced[-REPLACED_MAX:]), []
            self._leave_call_queue(work)

    def is_resting(self) -> bool:
        """Whether the agent waits for nothing but the user or a timer."""
        return all(work.call.kind in FROM_THE_USER for work in self.open.values())

    def starting(self) -> list[Work]:
        """What `hand_over` is about to hand over."""
        return [work for work in self._fresh if not work.settled]

    def hand_over(self, calls: list[Call]) -> None:
        """Add the calls that started since the last entry, unless they were cancelled since."""
        for work in self._fresh:
            if not work.settled:
                calls.append(work.call)
        self._fresh.clear()
        self.fed += 1

    def deliver(self, work: Work, entry: Entry) -> None:
        future = work.future
        future.timing = timing = entry.timing
        if work.call.kind in _WITH_TEXT and not is_done(future):
            self.unreplaced.append(entry.index)
        if self._loop.rules < CONTRACT_RULES and timing is not None:
            future.timing = shown_timing(timing, self._loop.rules)
        if work.withdrawn >= 0 and not (is_done(future) or _is_failed_clean_up(entry)):
            asyncio.Future.cancel(future, future._cancel_message)
            self._tell_dependents(work, succeeded=False)
        if is_done(future):
            work.abandon(entry)
            self._settle(work)
            _keep_partial(work, entry)
        elif entry.status is OK:
            try:
                value, data = work.accept(entry)
            except StokerError as error:
                work.abandon(None)
                kind = "BadReply" if work.call.kind is CallKind.MODEL else type(error).__name__
                self._fail(work, CallFailed(work.call.name, kind, str(error)))
            else:
                self._succeed(work, value, data)
        else:
            work.abandon(entry)
            failed = call_failed(work.call.name, _FAILURE.decode(entry.value))
            for_framework = self._loop.seeding is not None and work.call.kind is not CallKind.MODEL
            self._fail(work, also_original(failed) if for_framework else failed)
        if self._queue:
            self._advance()

    def cancel(self, work: Work) -> None:
        """Cancel a call whose future has just been cancelled."""
        self._tell_dependents(work, succeeded=False)
        if 0 <= work.started < self.fed:
            self._withdraw(work)
            if work.call.kind in _WITH_TEXT:
                self.unreplaced.append(work.call.index)
            if _has_left_its_chat(work) and work.call_queue is not None:
                work.step_aside()
                self._queue += work.call_queue[1:2]
        else:
            if work.started >= 0:
                work.abandon(None)
            work.waiting = -1  # It has taken nothing from its dependencies.
            self._settle(work)
        self._advance()

    def stop_child(self, work: Work) -> bool:
        """Cancel a running child agent, if this is one. Like a task, it is done when it ends."""
        if self.frozen or work.call.kind is not CallKind.AGENT or not 0 <= work.started < self.fed:
            return False
        if work.withdrawn < self.fed:
            self._withdraw(work)
        return True

    def _withdraw(self, work: Work) -> None:
        self.cancels.append(work.call.index)
        if self._loop.rules >= EXACT_RULES:
            self.withdrawals += work.withdrawn < 0
            work.withdrawn = self.fed

    def succeed(self, work: Work, value: Any, data: bytes) -> None:
        """Settle a reserved call."""
        self._succeed(work, value, data)
        self._advance()

    def fail(self, work: Work, error: CallFailed) -> None:
        """Settle a reserved call."""
        self._fail(work, error)
        self._advance()

    def renew(self, work: Work) -> None:
        """Give a call that goes on a new future, which nobody awaits. The old one was cancelled."""
        old = work.future
        new: Future[Any] = Future(loop=self._loop)
        new._serial, new._index, new._needs = old._serial, old._index, old._needs
        new._consumers, new.timing, new._work, old._work = old._consumers, None, work, None
        work.future = new
        for dependent in work.dependents or ():
            dependent.holes = [new if each is old else each for each in dependent.holes]

    def _succeed(self, work: Work, value: Any, data: bytes) -> None:
        work.future._data = data
        work.future.set_result(value)
        if work.dependents:
            self._tell_dependents(work, succeeded=True)
        self._settle(work)

    def _fail(self, work: Work, error: CallFailed, cause: Future[Any] | None = None) -> None:
        self.unhandled.fail(work, error, cause, made_late=work.waiting < _MADE_TOO_LATE // 2)
        self.errors.append(error)
        self._tell_dependents(work, succeeded=False)
        self._settle(work)

    def _inherit_failure(self, work: Work) -> None:
        for needed in work.holes:
            if needed.cancelled():
                message = f"its dependency {needed.id} was cancelled"
                return self._fail(work, CallFailed(work.call.name, "Cancelled", message), needed)
            if is_done(needed) and isinstance(error := needed._exception, CallFailed):
                same = twin(error)
                if work.local:  # What a chat's edit inherits is news to that chat's next call.
                    same._looks = [0]
                return self._fail(work, same, needed)
        raise AssertionError("no dependency failed")

    def _tell_dependents(self, work: Work, succeeded: bool) -> None:
        for dependent in work.dependents or ():
            dependent.waiting = dependent.waiting - 1 if succeeded else -1
            if dependent.waiting <= 0:
                self._queue.append(dependent)
        work.dependents = None

    def _settle(self, work: Work) -> None:
        work.settled, work.holes, work.future._work = True, (), None
        if self.open.get(work.call.index) is work:  # A receive's number is its fetch's too.
            del self.open[work.call.index]
            self.withdrawals -= work.withdrawn >= 0
        if work.call_queue is not None:
            self._leave_call_queue(work)

    def _leave_call_queue(self, work: Work) -> None:
        call_queue, work.call_queue = work.call_queue, None
        assert call_queue is not None
        if call_queue[-1] is work:
            call_queue.pop()
        else:
            call_queue.remove(work)
            self._queue += call_queue[: 1 + _has_left_its_chat(call_queue[0])]

    def forget(self) -> None:
        """Drop everything, leaving no cycle. It is frozen, so this only unlinks."""
        for work in list(self.open.values()):
            for other in (work, *(work.call_queue or ()), *(work.dependents or ())):
                other.future._work, other.holes = None, ()
            if work.call_queue is not None:
                work.call_queue.clear()
        for error in self.errors:
            error.__traceback__ = error.__context__ = None
        self.open.clear()
        self.errors.clear()
        self._queue.clear()
        self._fresh.clear()
        self.unhandled.clear()
        del self._loop


def _keep_partial(work: Work, entry: Entry) -> None:
    """A reply that was whole before its cancellation arrived has been shown whole."""
    if work.call.kind is CallKind.MODEL and entry.status is not OutcomeStatus.FAILED:
        work.future._partial = bytes(entry.value)
    for waiter in getattr(work, "settle_waiters", ()):
        if not waiter.done():
            waiter.set_result(None)


def _has_left_its_chat(work: Work) -> bool:
    """A cancelled model call holds up only the chat's next call, and none of the edits before."""
    return work.withdrawn >= 0 and work.call.kind is CallKind.MODEL


def _is_next(work: Work) -> bool:
    if (queue := work.call_queue) is None or queue[0] is work:
        return True
    return work.local and _has_left_its_chat(queue[0]) and queue[1] is work


def _is_failed_clean_up(entry: Entry) -> bool:
    return entry.status is OutcomeStatus.FAILED and _FAILURE.decode(entry.value).in_clean_up
