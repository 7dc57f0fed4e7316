"""Follows a message from its receive to the agent's own code. Any change needs a new `LOOP_RULES`.

asyncio hands a value on from future to future, as in `gather(wait_for(receive(), 5), other())`.
Each future that gets the message so becomes a `Carrier`. The message is read when the agent's own
code takes it from one of them, or is told that it has come.
"""

from __future__ import annotations

import asyncio
import sys
from collections.abc import Generator
from functools import cache
from types import CoroutineType, FrameType, FunctionType, GeneratorType, MethodType
from typing import TYPE_CHECKING, Any

from stoker.workflow.replay.loop import AgentLoop
from stoker.workflow.replay.reach import Boundary
from stoker.workflow.replay.waiters import (
    Interest,
    callbacks_of,
    from_asyncio,
    interest_of,
    is_bookkeeping,
    is_done,
    passes_the_value_on,
    waiter_behind,
)

_GATHERING = asyncio.tasks._GatheringFuture  # type: ignore[attr-defined]
_WAIT = asyncio.tasks._wait.__code__  # type: ignore[attr-defined]
_SKIP_WHAT_IS_DONE = asyncio.gather.__code__, asyncio.TaskGroup.create_task.__code__

if TYPE_CHECKING:
    _Base = asyncio.Future[Any]
else:
    _Base = object


class Loan(Boundary):
    """A message that a receive has been given, and that may yet have to go back."""

    __slots__ = ("held_for", "holders", "message", "read", "reported")

    def __init__(self, message: tuple[int, bytes]) -> None:
        self.message = message
        """With its place in the order of arrival."""
        self.read = False
        self.reported = False
        """A `wait` has said that the receive is done, so it must stay so."""
        self.held_for = 0
        """The receives with a lower index were made while the agent could still read it."""
        self.holders: list[Any] = []
        """The waiters that have heard of it."""

    def was_read(self) -> bool:
        groups: list[Any] = [each for each in self.holders if isinstance(each, asyncio.TaskGroup)]
        return self.read or any(g._exiting and not (g._aborting or g._tasks) for g in groups)

    def conveyor(self) -> Any:
        """Drop the holders that can no longer deliver it, and give one that is waited for."""
        self.holders = list(filter(_may_deliver, self.holders))
        return next(filter(is_waited_for, self.holders), None)

    def needs_its_receive(self) -> bool:
        """Something counts on the receive to stay done."""
        pending = (isinstance(each, _GATHERING) and not is_done(each) for each in self.holders)
        return self.reported or any(pending)


def is_waited_for(holder: Any) -> bool:
    has_waiters = not asyncio.isfuture(holder) or callbacks_of(holder)
    return bool(has_waiters) and interest_of(holder, []) > Interest.DORMANT


def _may_deliver(holder: Any) -> bool:
    if isinstance(holder, asyncio.TaskGroup):
        return not holder._aborting  # type: ignore[attr-defined]
    if not asyncio.isfuture(holder) or not is_done(holder):
        return True
    return isinstance(holder, Carrier) and _succeeded(holder)


def _succeeded(future: asyncio.Future[Any]) -> bool:
    return is_done(future) and not future.cancelled() and future._exception is None


def is_dead_end(item: Any) -> bool:
    """It refers to futures, but not in a way that an agent can take."""
    if type(item) in (FunctionType, MethodType):
        return from_asyncio(item)
    if issubclass(type(item), asyncio.Task):
        return not is_done(item)  # What it can still use is among the roots.
    return issubclass(type(item), _GATHERING) and is_done(item) and not _succeeded(item)


class Carrier(_Base):
    """A future whose value has messages in it."""

    __slots__ = ()
    _loans: list[Loan]

    def _poll(self) -> None:
        """The agent asks about it without waiting."""

    def _has_mail(self) -> bool:
        """It is a receive, and a message is in the queue."""
        return False

    def _offer(self) -> None:
        """Like `_poll`, but it passes no older receive."""

    def _outlast_wait(self) -> None:
        """Other work has ended its `wait`, with no failure or timeout."""

    def result(self) -> Any:
        self._poll()
        value = super().result()
        self._take(sys._getframe(1))
        return value

    def __await__(self) -> Generator[Any, None, Any]:
        value = yield from super().__await__()
        self._take(sys._getframe(1))
        return value

    __iter__ = __await__

    def done(self) -> bool:
        """An agent may use a message as a mere signal, so to be told of it is to read it."""
        caller = sys._getframe(1)
        if caller.f_code in _SKIP_WHAT_IS_DONE:
            return False  # From Python 3.12 it would leave no callback to show that it waits.
        is_asked = not _is_asyncio_s(caller)
        if is_asked or _will_not_wait(caller):
            self._poll()
        elif caller.f_code is asyncio.shield.__code__:
            self._offer()
        elif caller.f_code is _WAIT and not is_done(self) and self._has_mail():
            _poll_in_order(caller.f_locals["fs"])
        if _succeeded(self):
            if is_asked or (caller.f_code is _WAIT and _got_what_it_waited_for(caller)):
                self._take(caller)
            elif caller.f_code is _WAIT:
                for loan in self._loans:
                    loan.reported = True
        elif caller.f_code is _WAIT and not is_done(self):
            _tell_the_pending(caller)
        return is_done(self)

    def _take(self, frame: FrameType | None) -> None:
        while frame is not None and frame.f_code is not AgentLoop.run_callbacks.__code__:
            if is_the_agent_s(frame):
                return self._mark_read()
            frame = frame.f_back
        if (task := asyncio.current_task(self.get_loop())) is not None:
            self._hand_to(task)

    def tell(self, callback: Any) -> None:
        """One of its callbacks is about to run."""
        if not _succeeded(self) or is_bookkeeping(callback):
            return
        waiter = waiter_behind(callback)
        if isinstance(waiter, asyncio.Task):
            if waiter._must_cancel:  # type: ignore[attr-defined]
                return
            self._mark_read() if _is_in_the_agent_s_code(waiter) else self._hand_to(waiter)
        elif waiter is None:
            self._mark_read()
        elif passes_the_value_on(callback):
            self._hand_to(waiter)
        else:
            for loan in self._loans:
                loan.holders.append(waiter)

    def _mark_read(self) -> None:
        for loan in self._loans:
            loan.read = True

    def _hand_to(self, future: Any) -> None:
        if not isinstance(future, Carrier):
            future.__class__, future._loans = _carrying(future.__class__), []
        for loan in self._loans:
            if future not in loan.holders:
                loan.holders.append(future)
                future._loans.append(loan)


def _poll_in_order(futures: Any) -> None:
    """A `wait` beside a finished future never blocks, so its receives must be served as it ends."""
    receives: list[Any] = [f for f in futures if isinstance(f, Carrier) and f._has_mail()]
    for each in sorted(receives, key=lambda each: each._index):
        each._poll()


def _tell_the_pending(wait: FrameType) -> None:
    """A `wait` is sorting its futures as it ends. The first pending carrier acts for them all."""
    names = wait.f_locals
    is_first = not any(isinstance(each, Carrier) for each in names["pending"])
    if is_first and _got_what_it_waited_for(wait):
        for each in names["fs"]:
            if isinstance(each, Carrier) and not is_done(each):
                each._outlast_wait()


@cache
def _carrying(kind: type) -> type:
    """Only the few futures that get a message pay for being watched."""
    return type(kind.__name__, (Carrier, kind), {"__slots__": ()})


def _is_asyncio_s(frame: FrameType) -> bool:
    return frame.f_globals.get("__package__") == "asyncio"


def is_the_agent_s(frame: FrameType) -> bool:
    return frame.f_globals.get("__package__") not in ("asyncio", __package__)


def _is_in_the_agent_s_code(task: asyncio.Task[Any]) -> bool:
    step: Any = task.get_coro()
    while type(step) in (CoroutineType, GeneratorType):
        is_coroutine = type(step) is CoroutineType
        if is_the_agent_s(step.cr_frame if is_coroutine else step.gi_frame):
            return True
        step = step.cr_await if is_coroutine else step.gi_yieldfrom
    return type(step).__name__ != "FutureIter"  # Else it drives an async generator, for instance.


def _will_not_wait(frame: FrameType) -> bool:
    """It is `wait_for` with no time. At other times it would drop a cancellation for a value."""
    return frame.f_code is asyncio.wait_for.__code__ and frame.f_locals["timeout"] <= 0


def _got_what_it_waited_for(wait: FrameType) -> bool:
    """One that ends by a timeout or a failure would have ended without the message too."""
    names = wait.f_locals
    finished = list(filter(is_done, names["fs"]))
    enough = names["return_when"] == asyncio.FIRST_COMPLETED or len(finished) == len(names["fs"])
    return enough and bool(finished) and all(map(_succeeded, finished))
