"""A run from loop rules 3 on. It acts when its outcome is decided, not when its last task ends."""

from __future__ import annotations

import asyncio
from collections.abc import AsyncGenerator
from contextvars import Context
from typing import Any, cast

from stoker.errors import StokerError
from stoker.protocol.outcomes import Status
from stoker.workflow.calls import Kind
from stoker.workflow.replay.futures import Future, Work
from stoker.workflow.replay.inbox import Fetch, Inbox, Receipt
from stoker.workflow.replay.loans import Carrier
from stoker.workflow.replay.reprieve import Reprieve, cleans_up
from stoker.workflow.replay.run import Run
from stoker.workflow.replay.stints import (
    Dismissal,
    current_stint,
    in_stint,
    is_kept,
    is_spared,
    stint_of,
)
from stoker.workflow.replay.sweep import Needs, Sweep, Task, is_unwinding
from stoker.workflow.replay.ties import may_need_tasks
from stoker.workflow.replay.waiters import is_done, task_woken_by

_SEARCHED_AN_ENTRY = 8
_END_A_SLEEP = asyncio.futures._set_result_unless_cancelled  # type: ignore[attr-defined]
_CANCELLED = Status.CANCELLED, b"null", ()
_STUCK_CLEAN_UP = (
    "the agent was cancelled, and then waited for something that can never happen. Its tasks were "
    "cancelled with it: to keep one, await it in the `finally` or `except` block"
)
_CUT_CLEAN_UP = (
    "the agent was cancelled, and then awaited a task or call that had been cancelled with it. "
    "To keep one, await it in the `finally` or `except` block"
)


def _context_for_callback(future: Any, context: Context) -> Context:
    """What the callbacks of kept work begin is kept too."""
    owner = future._work if isinstance(future, Future) else future
    stint = owner.stint if isinstance(owner, Task | Work) else current_stint()
    return (
        in_stint(context, stint) if is_kept(stint) and not is_spared(stint_of(context)) else context
    )


class SweptRun(Run):
    __slots__ = (
        "_doomed_below", "_forced", "_reprieve", "_search_at", "_stirred", "_sweep", "_sweep_due",
        "_swept_at",
    )  # fmt: skip

    _main: Task | None
    _mailbox: Inbox | None

    def __init__(self, *args: Any) -> None:
        super().__init__(*args)
        self._sweep = Sweep()
        self._reprieve = Reprieve(self._sweep.ties)
        self._sweep_due = False
        """It has failed, and its work has yet to be swept for that."""
        self._stirred = False
        """Since the sweep last looked, it has begun or some code has run."""
        self._search_at = 0
        self._swept_at = 0
        self._doomed_below = -1
        """Calls with a lower index may have been kept after a cancel, so no return saves them."""
        self._forced = False
        """Its clean-up waited for something that could never happen, and was cancelled."""

    def _task_for(self, future: Any, options: dict[str, Any]) -> asyncio.Task[Any]:
        if not isinstance(future, Receipt):
            return super()._task_for(future, options)
        task = cast(asyncio.Task[Any], future)
        task.set_name(options.get("name") or "receive")
        return task

    def _new_task(self, coroutine: Any, name: str, context: Context | None) -> asyncio.Task[Any]:
        return Task(coroutine, self, self._sweep, name, context)

    def call_soon(self, callback: Any, *args: Any, context: Any = None) -> Any:  # type: ignore[override]
        if self._sweep.begun and not self.book.frozen:
            self._stirred = True
            task = task_woken_by(callback)
            if isinstance(task, Task) and not task.stint.spared:
                super().call_soon(callback, *args, context=context)
                task.held = self._ready.pop()
                return task.held
            if task is None and args and context is not None:
                context = _context_for_callback(args[0], context)
        if self._mailbox is not None and args and isinstance(future := args[0], asyncio.Future):
            if future.cancelled() or future._exception is not None:
                if told := task_woken_by(callback) or asyncio.current_task(self):
                    self._mailbox.note_exception(told, told is self._main)
            elif isinstance(future, Carrier):
                super().call_soon(future.tell, callback, context=context)
        return super().call_soon(callback, *args, context=context)

    def _release_timer(self) -> bool:
        """The timers by which asyncio sleeps and times out are their tasks' business."""
        if not super()._release_timer():
            return False
        timer, self._stirred = self._ready[-1], self._sweep.begun
        if self._sweep.begun and not (self.tasks and is_spared(stint_of(timer.context))):
            module = getattr(timer.function, "__module__", None) or ""
            if not module.startswith("asyncio."):
                timer.cancel()
        return True

    def close_generators(self) -> bool:
        return self._close_outermost(self._open_generators())

    def _close_generator(self, generator: AsyncGenerator[Any, Any]) -> asyncio.Task[Any]:
        if self._sweep.begun:
            self._sweep.ties.foresee([generator], Context())
        task = cast(Task, super()._close_generator(generator))
        task.unwind(spared=self._sweep.begun)
        return task

    def _unsettled(self) -> list[Work]:
        return [*(self._mailbox.claims if self._mailbox else ()), *self.book.open.values()]

    def _is_resting(self) -> bool:
        return all(work.call.kind is Kind.RECEIVE for work in self.book.open.values())

    def _run_until_idle(self) -> None:
        self.run_callbacks()
        while self._go_on():
            self.run_callbacks()

    def _go_on(self) -> bool:
        """No callback is ready. Make some ready if that is possible without an entry."""
        assert self._main is not None
        if self._sweep_due or (self._main.done() and not self._sweep.begun):
            if self._mailbox is not None and self._has_returned():
                self._mailbox.serve_calls()
            self._begin_sweep()
        if self._stirred and self._sweep_on():
            return True
        self._stirred = False
        inbox = self._mailbox
        if inbox is not None and self._sweep.begun:
            inbox.reserved = True
            inbox.serves_kept = not self._has_returned()
        elif inbox is not None and self._outcome is not None and inbox.claims:
            inbox.reserved = self._clean_up_is_busy()
        if (inbox is not None and inbox.match()) or (self._timers and self._release_timer()):
            return True
        if self._generators and self._tend_generators():
            return True
        if inbox is not None:
            inbox.fetch()
        return bool(self._ready) or self._wind_down()

    def _tend_generators(self) -> bool:
        """A search takes time for each task and call, so many of them make it rarer."""
        book = self.book
        if book.fed < self._search_at and not self._is_resting():
            return False
        self._search_at = book.fed + (len(self.tasks) + len(book.open)) // _SEARCHED_AN_ENTRY
        return self.close_abandoned_generators(self._unsettled())

    # Deciding the outcome

    def _fail(self, error: BaseException) -> None:
        super()._fail(error)
        self._sweep_due = True

    _fail_late = _fail

    def _end_as_cancelled(self, error: asyncio.CancelledError) -> None:
        cause = next(iter(error.args), None)
        if self._outcome is None and isinstance(cause, Dismissal) and cause.unasked:
            self._fail(StokerError(_CUT_CLEAN_UP))
        super()._end_as_cancelled(error)

    def _stop(self) -> None:
        assert self._main is not None
        if self._asked_to_stop:
            return
        self._asked_to_stop = True
        decided = self._outcome is not None
        if self._has_returned():
            self._outcome = _CANCELLED
        self._stopping = min(self._stopping, 1)
        self._begin_sweep(None if decided else self._main)

    def restart(self, args: bytes, holes: list[Future[Any]]) -> None:
        """Its tasks go on until its function has ended, but a message would be lost on them."""
        assert self._main is not None
        caller = cast(Task | None, asyncio.current_task())
        is_cleaning_up = is_unwinding(self._main) or cleans_up(self._main)
        is_too_late = self._outcome is None and self._asked_to_stop and is_cleaning_up
        if is_too_late and caller is not self._main:
            if caller is not None:  # It ends only itself.
                caller.unwind(spared=True)
        elif self._outcome is None:
            if self._mailbox is not None and not self._asked_to_stop:
                self._mailbox.serve_calls()
            for hole in holes:
                hole.done()  # A message that is here is handed on as an argument.
            self._outcome = _CANCELLED if self._asked_to_stop else (Status.RESTARTED, args, holes)
            if caller is not None:
                caller.unwind(spared=True)
            if caller is not self._main:
                self._main.cancel()
                self._main.renew(spared=True)
            if self._mailbox is not None:
                self._mailbox.reserved = True
        elif caller is not self._main and not is_cleaning_up:
            self._main.cancel()

    def _heeds_failures(self) -> bool:
        """A failure must not cut short the clean-up of an agent that is told to stop. It counts
        again if that agent carries on, and comes to wait for a message."""
        if not self._asked_to_stop or self._outcome is not None:
            return True
        return bool(self.book.open) and self._is_resting() and not is_unwinding(self._main)

    # Acting on it

    def _begin_sweep(self, stopped: Task | None = None) -> None:
        self._sweep_due, self._stopping = False, max(self._stopping, 1)
        self._stirred, self._swept_at = True, self.book.next_index
        self._spare_others_calls()
        self._reprieve.clear(main_ended=self._main is None or is_done(self._main))
        self._sweep.begin(self, self._own_calls(), stopped)

    def _is_doomed(self, work: Work) -> bool:
        """After a return, calls run to their end. A wait for a person does not."""
        is_exempt = work.call.kind is not Kind.RECEIVE and work.call.index >= self._doomed_below
        return not (is_exempt and self._has_returned())

    def _doomed(self) -> list[Work]:
        if self._has_returned() and self._doomed_below < 0:  # Thousands of calls may be running on.
            return [*self._mailbox.claims] if self._mailbox else []
        return list(filter(self._is_doomed, self._own_calls()))

    def _own_calls(self) -> list[Work]:
        return [work for work in self._unsettled() if not isinstance(work, Fetch)]

    def _sweep_on(self) -> bool:
        assert self._main is not None
        sweep, reprieve, doomed = self._sweep, self._reprieve, self._doomed()
        ended = reprieve.take_ended(self._main)
        resumed = bool(ended) and sweep.resume(self, self._own_calls(), ended)
        if not sweep.has_work(self, doomed):
            return False
        needs = Needs(self, calls := self._own_calls())
        reprieve.choose_tasks(self._main, needs, again=resumed)
        self._doom_kept_calls()
        needs.spare()
        if self._ready:
            return True
        if (
            (may_need_tasks(self._open_generators()) and self.close_abandoned_generators(calls))
            or sweep.cancel_tasks(self, self._main)
            or self.close_abandoned_generators(calls)
        ):
            reprieve.note_cancelled_tasks()
            return True
        reprieve.choose_calls(doomed, needs)
        self._doom_kept_calls()
        return sweep.cancel_calls(doomed, reprieve.has_call)

    def _doom_kept_calls(self) -> None:
        if self._reprieve.granted and not self._has_returned():
            self._doomed_below, self._spared = self._swept_at, ()

    def _clean_up_is_busy(self) -> bool:
        """If a restart's clean-up neither calls nor sleeps, it must be waiting for other tasks."""
        calls = self._own_calls()
        Needs(self, calls).spare()
        stints = [work.stint for work in calls if not is_done(work.future)]
        stints += (stint_of(t.context) for *_, t in self._timers if t.function is _END_A_SLEEP)
        return any(map(is_spared, stints))

    def _cancel_receives(self) -> None:
        for claim in reversed(self._mailbox.claims if self._mailbox else []):
            claim.future.cancel()

    def _wind_down(self) -> bool:
        failing = self.book.unhandled.pending or self._callback_error is not None
        if failing and self._heeds_failures() and (error := self._take_unhandled()) is not None:
            if self._outcome is None or self._has_returned():
                self._fail(error)
            return True
        if self.tasks:
            if stuck := not self.book.open and self.next_timer() is None:
                self._break_deadlock()
            return stuck
        if self._stopping == 2:
            return False
        if not self.close_generators():
            self._stopping = 2
            self._cancel_receives()
            self._cancel_calls()
        return True

    def close(self) -> None:
        super().close()
        self._reprieve.clear()
        self._sweep.ties.clear()

    def _break_deadlock(self) -> None:
        if self._outcome is None and self._asked_to_stop:
            self._fail(StokerError(_STUCK_CLEAN_UP))
        elif self._outcome is None:
            self._fail(StokerError("the agent waits for something that can never happen"))
        elif not self._sweep.begun:
            self._begin_sweep()
        elif self._forced:
            self.close_tasks()
        else:
            self._forced = True
            for task in cast(list[Task], list(self.tasks)):
                task.cancel()
