"""The sleep calls by which the host wakes an agent for its timers.

An alarm whose timer was cancelled stays out, and covers later timers until it rings. So a timeout
around each step costs one entry for each timeout's length, and not two for each step.
"""

from math import inf

from stoker.workflow.calls import Call, Kind
from stoker.workflow.replay.futures import fingerprint
from stoker.workflow.replay.pending import PendingCalls


class Alarms:
    __slots__ = ("_live_from", "out")

    def __init__(self) -> None:
        self.out: dict[int, Call] = {}
        """By index, latest wake time first."""
        self._live_from = 0
        """Those with a lower index have been cancelled."""

    def cover(self, due: float | None, pending: PendingCalls) -> Call | None:
        """A new alarm, unless one rings by then already."""
        if due is None or due == inf:
            return None
        last = next(reversed(self.out.values()), None)
        if last is not None and last.index >= self._live_from and last.at <= due:
            return None
        mark = fingerprint(Kind.SLEEP, "sleep", repr(float(due)).encode())
        alarm = Call(pending.take_index(), Kind.SLEEP, "sleep", b"{}", mark, due, pending.cause)
        self.out[alarm.index] = alarm
        return alarm

    def cancel_all(self, pending: PendingCalls) -> None:
        pending.cancels += [index for index in self.out if index >= self._live_from]
        self._live_from = pending.next_index
