"""How a run ends: its outcome, and the order in which its tasks, generators and calls stop.

Until the agent's function has ended, cancellation is asyncio's own. From then on there is one
rule: whenever no task is being cancelled, cancel all that are left. Any change here needs a new
`calls.LOOP_RULES`. See journal/cancellation-like-asyncio.md.
"""

from __future__ import annotations

import asyncio
import logging
from collections.abc import Callable, Collection, Mapping, Sequence
from typing import Any

import msgspec

from stoker.errors import StokerError
from stoker.protocol.outcomes import OutcomeStatus
from stoker.workflow.calls import FROM_THE_USER, CallKind, Parked, RunEnded
from stoker.workflow.encoding.holes import FutureJson, chats_among, fill
from stoker.workflow.encoding.purposes import Purpose, encoding_for
from stoker.workflow.failures import describe, is_on_purpose
from stoker.workflow.replay.futures import Future, Work, is_done
from stoker.workflow.replay.hosted import HostedLoop
from stoker.workflow.replay.loop import NumberedTask
from stoker.workflow.replay.waiters import release
from stoker.workflow.rules import CARRYING_RULES, CONTRACT_RULES, EXACT_RULES, refuse

_log = logging.getLogger("stoker.workflow")

_RETURNS = OutcomeStatus.OK, OutcomeStatus.RESTARTED
_STUCK = "the agent waits for something that can never happen"
_STUCK_ON_A_GENERATOR = (
    f"{_STUCK}. An async generator that it left unfinished may hold what it needs: "
    "close that with contextlib.aclosing"
)
_STUCK_CLEAN_UP = (
    "a clean-up waits for something that can never happen. Once the agent's function has ended, "
    "its other tasks are cancelled together and no receive is served, so finish such work first"
)
_NO_ARGUMENT = (
    "stoker.restart was given a future that was cancelled, or a receive that had no message yet. "
    "Await it before the restart"
)


def _cancel_again(future: object) -> None:
    """Pass a repeated cancel down to whatever the first one reached, unless that is cleaning up.
    A child agent decides that for itself."""
    if isinstance(future, NumberedTask):
        if future.done() or future.is_handling_a_cancel():
            return
        if future.is_being_cancelled() and _passes_cancels_on(future.awaited):
            _cancel_again(future.awaited)
        else:
            future.cancel()
    elif isinstance(future, Future):
        future.cancel()
    else:
        for child in getattr(future, "_children", ()):
            _cancel_again(child)


def _passes_cancels_on(future: object) -> bool:
    """Whether it is a task, a `gather` or a call, which may outlast its own cancellation."""
    if isinstance(future, Future):
        return future._work is not None and future._work.withdrawn >= 0
    return isinstance(future, asyncio.Task) or hasattr(future, "_children")


class Ending:
    __slots__ = (
        "_callback_error", "_cancelled_wait", "_carried_on",
        "_forced", "_holes", "_interrupted", "_questions", "_run",
        "_spared", "_sweeping", "_value", "asked_to_stop", "began_at", "bug",
        "last_saves", "main", "only_calls_left", "restarting", "settled_at", "status",
    )  # fmt: skip

    main: NumberedTask
    """The task that runs the agent's function."""

    def __init__(self, run: HostedLoop) -> None:
        self.status: OutcomeStatus | None = None
        """The outcome so far. A return or a restart can still become a failure or a cancel."""
        self.settled_at = 0
        """The step in which it first had a `status`."""
        self.bug = b""
        """As in `AgentRun`."""
        self.asked_to_stop = False
        self.began_at = -1
        """The index that its next call had when it was first cancelled or failed."""
        self.restarting = False
        """The agent has called `restart`, whatever has become of that, so no receive is served."""
        self.only_calls_left = False
        """No task is left, and the calls that this outcome cancels have been cancelled."""
        self.last_saves: list[Callable[[bool], bool]] = []
        """Each is told whether the agent restarts, and says whether its object now ends."""
        self._run = run
        self._value = b"null"
        self._holes: Sequence[Future[Any]] = ()
        self._spared: Collection[int] = ()
        """The calls that go on although leftover tasks, which await them, are cancelled."""
        self._sweeping = False
        """Leftover tasks are being cancelled at this moment."""
        self._interrupted: Collection[object] = ()
        """The futures that those tasks were waiting for."""
        self._questions: Sequence[Work] = ()
        """The questions that stay open after a return, since their answers are needed."""
        self._callback_error: Exception | None = None
        self._cancelled_wait: object = None
        """What the agent's own task was waiting for when it was last cancelled."""
        self._carried_on = False
        """It has taken a message since then, outside any clean-up."""
        self._forced = False
        """Clean-ups that were stuck have been cancelled."""

    # The outcome

    @property
    def has_returned(self) -> bool:
        return self.status in _RETURNS

    @property
    def has_result(self) -> bool:
        return self.status is OutcomeStatus.OK and all(map(is_done, self._holes))

    def settle(
        self, status: OutcomeStatus, value: bytes = b"null", holes: Sequence[Future[Any]] = ()
    ) -> None:
        if self.status is None:
            self.status, self._value, self._holes = status, value, holes
            self.settled_at = self._run.pending.fed

    def _overrule(self, status: OutcomeStatus, value: bytes = b"null") -> None:
        self.status, self._value, self._holes, self.only_calls_left = status, value, (), False

    def on_raised(self, error: BaseException) -> None:
        """The agent's function has raised this error."""
        if self.asked_to_stop and isinstance(error, asyncio.CancelledError):
            self.settle(OutcomeStatus.CANCELLED)
        elif self.status is None or (
            self.has_returned and not isinstance(error, asyncio.CancelledError | GeneratorExit)
        ):
            self._fail(error)

    def on_callback_error(self, error: Exception) -> None:
        self._callback_error = self._callback_error or error

    def stop(self) -> None:
        """The agent has been cancelled. A repeat reaches it only if it is not cleaning up."""
        self._begin()
        is_exact = self._run.rules >= EXACT_RULES
        if self.status is None and (not self.asked_to_stop or self._is_back_at_work()):
            self._cancelled_wait, self._carried_on = self.main.awaited, False
            self.main.cancel()
        elif self.has_returned:
            self._overrule(OutcomeStatus.CANCELLED)
        elif self.status is None and is_exact and _passes_cancels_on(self.main.awaited):
            _cancel_again(self.main)
        self.asked_to_stop, self.only_calls_left = True, False

    def _is_back_at_work(self) -> bool:
        main = self.main
        has_heard = main.awaited is not self._cancelled_wait
        return self._run.rules >= EXACT_RULES and has_heard and not main.is_handling_a_cancel()

    def on_message(self) -> None:
        self._carried_on |= self.asked_to_stop and self._is_back_at_work()

    @property
    def cancel_stands(self) -> bool:
        """The agent has been cancelled, and has not shown that it carries on."""
        if not self.asked_to_stop or self._run.rules < EXACT_RULES:
            return self.asked_to_stop
        return self.main.is_being_cancelled() and not self._carried_on

    def is_at_work(self) -> bool:
        """The agent's function or a clean-up is running, and may need what a generator holds."""
        return not self.main.done() or any(task.is_being_cancelled() for task in self._run.tasks)

    def abandon(self) -> None:
        self._overrule(OutcomeStatus.CANCELLED)

    def _begin(self) -> None:
        if self.began_at < 0:
            self.began_at = self._run.pending.next_index

    def _fail(self, error: BaseException) -> None:
        self._begin()
        failure, run = describe(error), self._run
        is_child = "." in run.origin.agent
        failure.in_clean_up = is_child and self.asked_to_stop and run.rules >= EXACT_RULES
        if not is_child and not run.replaying:  # Its message may hold users' data.
            session = run.origin.session
            _log.warning("session %s has raised %s: see `stoker show`", session, failure.kind)
        self._overrule(OutcomeStatus.FAILED, msgspec.json.encode(failure))
        self._note_bug(error, self._value)

    def _note_bug(self, error: BaseException, failure: bytes) -> None:
        run = self._run
        if run.rules >= CARRYING_RULES and "." not in run.origin.agent and not is_on_purpose(error):
            self.bug = self.bug or failure

    @property
    def failure(self) -> bytes:
        return self._value if self.status is OutcomeStatus.FAILED else b""

    def outcome(self, what: str) -> RunEnded:
        """Ask only once every call has settled, and so each future in a restart's arguments."""
        assert self.status is not None
        if not self._holes:
            return RunEnded(self.status, self._value, 0)
        try:
            for hole in self._holes:
                if hole.cancelled() and self._run.rules >= EXACT_RULES:
                    raise StokerError(_NO_ARGUMENT)
                hole.result()
            values = [hole._data for hole in self._holes]
            with encoding_for(Purpose.RESTART if self.restarting else None):
                value = fill(self._value, values, what)
            named = (each.object for each in values if type(each) is FutureJson and each.object)
            own = {number: None for maker, number in named if maker == self._run.origin.agent}
            return RunEnded(self.status, value, 0, False, (*own,), chats_among(values, what))
        except (Exception, asyncio.CancelledError) as error:
            self._note_bug(error, failure := msgspec.json.encode(describe(error)))
            return RunEnded(OutcomeStatus.FAILED, failure, 0)

    # Winding down

    def advance(self) -> bool:
        """No callback is ready. Take one step towards the end, or return False to wait."""
        run = self._run
        may_fail = self._callback_error or run.pending.unhandled.lost_events or self.only_calls_left
        if may_fail and self._fail_if_due():
            return True
        if self.main in run.tasks:
            if not self._is_stuck():
                return False
            self._break_deadlock()
        elif run.tasks:
            leftovers = [t for t in run.tasks if not (t.is_being_cancelled() or t.is_closer)]
            if len(leftovers) < len(run.tasks) and not self._is_stuck():
                return False  # A clean-up is never interrupted, and it may need the other tasks.
            if leftovers:
                self._cancel_leftovers(leftovers)
            else:
                self._break_deadlock()
        elif self.only_calls_left:
            if all(map(self._is_needed, self._questions)):
                return False
            self._cancel_calls()
        elif not run.close_generator():
            self._cancel_calls()
        return True

    def _fail_if_due(self) -> bool:
        pending = self._run.pending
        over = self.only_calls_left and not pending.open
        error: BaseException | None = self._callback_error
        if error is None and not (self._run.rules >= EXACT_RULES and self._is_stopping()):
            error = pending.unhandled.take(pending.is_resting(), over)
        self._callback_error = None
        if error is None or not (self.status is None or self.has_returned):
            return False
        if self.status is None and not (self.asked_to_stop and self.main.is_being_cancelled()):
            self.main.cancel()
        self._fail(error)
        return True

    def _is_stopping(self) -> bool:
        return self.status is None and self.cancel_stands

    def _is_stuck(self) -> bool:
        """Only started calls count: one that waits for a receive that is not served never will."""
        for work in self._run.pending.open.values():
            if work.started >= 0:
                return False
        return self._run.next_timer() is None

    def _break_deadlock(self) -> None:
        run = self._run
        if self.status is None:
            if (error := run.pending.unhandled.take(resting=True, ending=True)) is not None:
                self._fail(error)
            elif run.has_unfinished_generator():
                self._fail_by_contract(_STUCK_ON_A_GENERATOR)
            else:
                self._fail(StokerError(_STUCK))
            self.main.cancel()
        elif self.status is OutcomeStatus.RESTARTED:  # To fail would drop its unread messages.
            run.abandon_step(Parked(f"after its restart, {_STUCK_CLEAN_UP}"))
        elif self._forced:
            run.close_tasks()
        else:
            self._forced = True
            if self.status is not OutcomeStatus.FAILED:
                self._fail_by_contract(_STUCK_CLEAN_UP)
            for task in list(run.tasks):
                task.cancel()

    def _fail_by_contract(self, reason: str) -> None:
        """Fail for a deadlock. A session of earlier rules, which might not have met it, parks."""
        if self._run.rules < CONTRACT_RULES:
            refuse(StokerError(reason))
        self._fail(StokerError(reason))

    def _cancel_leftovers(self, leftovers: list[NumberedTask]) -> None:
        run, calls = self._run, self._run.pending.open
        if run.rules >= 2:  # A leftover task takes with it only the calls that it made itself.
            makers = set(map(hash, run.tasks))
            self._spared = {
                index
                for index, work in calls.items()
                if work.maker not in makers and work.call.kind not in FROM_THE_USER
            }
        self._interrupted = {task.awaited for task in leftovers} - {None}
        self._sweeping = True
        for task in leftovers:
            task.cancel_as_leftover()
        self._sweeping = False
        if not self.has_returned:  # These have had no effect, so no clean-up needs them.
            for work in [work for work in calls.values() if work.started < 0][::-1]:
                work.future.cancel()

    def shields(self, work: Work, wait_for: Mapping[str, Any]) -> bool:
        """Whether a call goes on, since this cancel is only Stoker's own, which a leftover task
        passes on. Any other cancel is the agent's."""
        if not self.has_returned or work.call.index not in self._spared:
            return False
        if wait_for.get("waiter") in self._interrupted:
            release(wait_for)
            return True
        return self._sweeping

    def spare(self, work: Work) -> bool:
        """Before `EXACT_RULES`: whether a call whose future has just been cancelled runs on."""
        if work.call.index not in self._spared or not self.has_returned:
            return False
        old = work.future
        self._run.pending.renew(work)
        self._holes = [work.future if each is old else each for each in self._holes]
        return True

    def _cancel_calls(self) -> None:
        """After a return, calls run to their end. A wait for a person or a timer does not,
        unless it is for an answer that a call or the restart needs."""
        run, self.only_calls_left = self._run, True
        run.cancel_receives()
        self._questions = questions = list[Work]()
        keeps = self.has_returned and run.rules >= EXACT_RULES
        for work in reversed(list(run.pending.open.values())):
            if keeps and work.call.kind is CallKind.QUESTION and self._is_needed(work):
                questions.append(work)
            elif not self.has_returned or work.call.kind in FROM_THE_USER:
                work.future.cancel()
        run.cancel_timers()
        if self.last_saves:
            restarts = self.status is OutcomeStatus.RESTARTED
            self.last_saves = [save for save in self.last_saves if not save(restarts)]

    def _is_needed(self, question: Work) -> bool:
        """Whether a call or the restart waits for its answer, perhaps by way of a chat."""
        reached, seen = [question], {question}
        for work in reached:
            if is_done(work.future):
                continue
            if work.future in self._holes or not (work.local or work.call.kind in FROM_THE_USER):
                return True
            reached += (each for each in work.dependents or () if each not in seen)
            seen.update(work.dependents or ())
        return False

    def forget(self) -> None:
        """Leave no cycle."""
        self._cancelled_wait = self._callback_error = None
        self._holes = self._questions = self._interrupted = ()
        del self._run, self.last_saves[:]
        if hasattr(self, "main"):
            del self.main
