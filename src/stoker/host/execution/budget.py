"""Finds the runs that compute too much to share a thread with ordinary ones."""

from resource import RUSAGE_SELF, getrusage
from time import perf_counter, thread_time

from stoker.host.execution.playback import Playback
from stoker.protocol.outcomes import Entry
from stoker.workflow.calls import AgentRun, Parked
from stoker.workflow.replay.watchdog import WATCHDOG

FREE_STEP_S = 0.002
"""What a run may use for each of its steps, on average."""
DEBT_S_MAX = 0.06
"""A run is heavy once it has used this much more than that."""
STEP_DEBT_S_MAX = 0.015
LONG_STEP_S = 0.03
LONG_STEPS_MAX = 1
"""One may have been an import, or have filled a cache."""


class TooHeavy(Parked):
    """The run should go on in a heavy worker."""


class MeteredPlayback(Playback):
    """It halts with `TooHeavy` between two steps."""

    _debt_s = 0.0
    _long_steps = 0

    def _step(self, entry: Entry | None) -> AgentRun:
        if self._debt_s:
            return self._step_in_debt(entry)
        began_s = perf_counter()
        run = Playback._step(self, entry)
        if (took_s := perf_counter() - began_s) > FREE_STEP_S:
            self._charge(took_s)
        return run

    def _step_in_debt(self, entry: Entry | None) -> AgentRun:
        """A first slow step may be the machine's doing. Those after it are measured closely."""
        if self._debt_s > DEBT_S_MAX or self._long_steps > LONG_STEPS_MAX:
            raise TooHeavy
        began_s, cpu_s, preemptions = perf_counter(), thread_time(), _preemptions()
        run = Playback._step(self, entry)
        preempted = _preemptions() != preemptions
        self._charge(thread_time() - cpu_s if preempted else perf_counter() - began_s)
        return run

    def _charge(self, took_s: float) -> None:
        self._debt_s = max(self._debt_s + min(took_s, STEP_DEBT_S_MAX) - FREE_STEP_S, 0.0)
        self._long_steps += min(took_s, WATCHDOG.charged_s) >= LONG_STEP_S


def _preemptions() -> int:
    return getrusage(RUSAGE_SELF).ru_nivcsw
