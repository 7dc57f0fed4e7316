"""The sleep calls by which the host wakes an agent for its timers.

An alarm whose timer was cancelled stays out, and covers later timers until it rings. So a timeout
around each step costs one entry for each timeout's length, and not two for each step.
"""

import asyncio
from math import inf

from stoker.workflow.calls import OF_A_TIMEOUT, Call, CallKind
from stoker.workflow.replay.futures import fingerprint
from stoker.workflow.replay.loop import Callback
from stoker.workflow.replay.pending import PendingCalls

_ENDS_A_SLEEP = vars(asyncio.futures)["_set_result_unless_cancelled"]


def ends_a_sleep(timer: Callback) -> bool:
    return timer.function is _ENDS_A_SLEEP


def ends_a_timeout(timer: Callback) -> bool:
    """It is asyncio's or anyio's, or it cancels something. Any other callback may end a wait."""
    function = timer.function
    if asyncio.isfuture(getattr(function, "__self__", None)):
        return bool(function.__name__ == "cancel")
    module = getattr(function, "__module__", None) or ""
    return module in ("asyncio.tasks", "asyncio.timeouts") or module.startswith("anyio.")


class Alarms:
    __slots__ = ("_live_from", "out")

    def __init__(self) -> None:
        self.out: dict[int, Call] = {}
        """The alarms that are with the host, by index, latest wake time first."""
        self._live_from = 0
        """Alarms with a lower index have been cancelled."""

    def cover(self, timer: Callback, pending: PendingCalls) -> Call | None:
        """A new alarm, unless one rings by then already."""
        if (due := timer.at) == inf:
            return None
        last = next(reversed(self.out.values()), None)
        if last is not None and last.index >= self._live_from and last.at <= due:
            return None
        mark = fingerprint(CallKind.SLEEP, "sleep", repr(float(due)).encode())
        args = OF_A_TIMEOUT if ends_a_timeout(timer) else b"{}"
        alarm = Call(pending.take_index(), CallKind.SLEEP, "sleep", args, mark, due, timer.cause)
        self.out[alarm.index] = alarm
        return alarm

    def cancel_all(self, pending: PendingCalls) -> None:
        pending.cancels += [index for index in self.out if index >= self._live_from]
        self._live_from = pending.next_index
