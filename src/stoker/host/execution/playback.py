"""Takes one run through its journal in this process, one event at a time."""

from collections.abc import Callable, Sequence
from resource import RUSAGE_SELF, getrusage
from time import perf_counter, thread_time

from msgspec.structs import replace

from stoker.host.execution.budget import (
    CHEAP_BYTES_MAX,
    DEBT_S_MAX,
    FREE_STEP_S,
    WARY_STEP_S,
    Budget,
    Place,
)
from stoker.host.execution.fairness import SessionQueue
from stoker.host.execution.interface import AgentParked, AgentRan, AgentTask, StartAgent
from stoker.protocol.outcomes import Entry
from stoker.workflow.calls import AgentRun, Blocking, Call, Parked, Program
from stoker.workflow.replay.loop import AgentLoop
from stoker.workflow.replay.watchdog import WATCHDOG

CALLS_A_PIECE = 32


class Playback:
    """With a `budget`, a run that is too heavy for this thread halts and is given to `move`."""

    __slots__ = (
        "_budget", "_debt_from", "_debt_s", "_emit", "_handed", "_move", "_program", "_stretch",
        "_usage",
        "calls_made", "events", "fed", "halted", "journal", "queue", "replay_count", "replaying",
        "run", "task",
    )  # fmt: skip

    def __init__(
        self,
        order: StartAgent,
        program: Program,
        queue: SessionQueue,
        emit: Callable[[AgentRan | AgentParked], None],
        budget: Budget | None,
        move: Callable[[AgentTask, Place], None],
    ) -> None:
        self.task, self.journal, self.queue = order.task, order.journal, queue
        self.replaying, self.replay_count = order.replaying, len(order.journal)
        self.run: AgentRun | None = None
        self.halted = False
        self.fed = self.events = self.calls_made = 0
        self._program, self._emit, self._budget, self._move = program, emit, budget, move
        self._stretch = len(order.journal)
        self._handed = 0
        """How many calls of a large fan-out have gone out in earlier pieces."""
        self._debt_s, self._debt_from = 0.0, 0
        self._usage = 0, 0.0
        """While in debt: the process's preemptions and this thread's CPU time before the step."""

    def advance(self) -> bool:
        """Make one event. True if its fan-out, or the journal of the order to start, has more."""
        if self.halted:
            return False
        run, budget = self.run, self._budget
        if run is not None and self._handed:
            return self._hand_over(run, None)
        entry = given = None if run is None else self.journal[self.fed]
        value = self.task.start.args if entry is None else entry.value
        if entry is not None and type(value) is not bytes:
            given = replace(entry, value=(value := bytes(value)))
        if budget is not None:
            doubt = budget.paid_at or self._debt_s or len(value) > CHEAP_BYTES_MAX
            if doubt and self._leave_before(budget, value):
                return False
            began_s = perf_counter()
        try:
            if run is None or given is None:
                run = self.run = self._program.begin(self.task.start)
                run.start(self.replaying or self.replay_count > 0)
            else:
                run.feed(given, self.fed < self.replay_count)
                self.fed += 1
        except Parked as reason:
            self._halt(reason)
            return False
        if budget is not None and (took_s := perf_counter() - began_s) > FREE_STEP_S:
            self._charge(budget, took_s)
        return self._hand_over(run, entry)

    def _hand_over(self, run: AgentRun, entry: Entry | None) -> bool:
        calls: Sequence[Call] = run.calls
        self.events += 1
        if len(calls) > CALLS_A_PIECE:
            first, self._handed = self._handed, self._handed + CALLS_A_PIECE
            if self._handed < len(calls):
                self.calls_made += CALLS_A_PIECE
                self._emit(AgentRan(self.task, entry, calls[first : self._handed], (), None, True))
                return True
            calls, self._handed = calls[first:], 0
        run.calls = []
        self.calls_made += len(calls)
        cancels: Sequence[int] = ()
        if run.cancels:
            cancels = run.cancels.copy()
            run.cancels.clear()
        self._emit(AgentRan(self.task, entry, calls, cancels, run.ended))
        return self.fed < self._stretch

    def _halt(self, reason: Parked) -> None:
        self.halted = True
        if self._budget is not None and isinstance(reason, Blocking):
            self._charge(self._budget, 0.0)
            self._move(self.task, Place.HEAVY_WORKER)
        else:
            self._emit(AgentParked(self.task, reason.with_traceback(None)))

    def _charge(self, budget: Budget, took_s: float) -> None:
        # A first slow step may be the machine's doing. Those after it are measured more closely.
        preemptions, cpu_s = self._usage
        if self._debt_s and getrusage(RUSAGE_SELF).ru_nivcsw != preemptions:
            took_s = thread_time() - cpu_s
        self._debt_s = max(self._debt_now_s() + min(took_s, WARY_STEP_S) - FREE_STEP_S, 0.0)
        self._debt_from = self.fed + 1
        if (stall_s := WATCHDOG.charged_s) and not WATCHDOG.filled:
            budget.charge(self.task.start.tenant, self.task.start.name, stall_s)

    def _debt_now_s(self) -> float:
        return max(self._debt_s - max(self.fed - self._debt_from, 0) * FREE_STEP_S, 0.0)

    def _leave_before(self, budget: Budget, value: bytes) -> bool:
        start, debt_s = self.task.start, self._debt_now_s()
        if debt_s:
            self._usage = getrusage(RUSAGE_SELF).ru_nivcsw, thread_time()
        else:
            self._debt_s = 0.0
        heavy = debt_s > DEBT_S_MAX
        place = Place.HEAVY_WORKER if heavy else budget.place_for(start.tenant, start.name, value)
        if place is not budget.place:
            self.halted = True
            self._move(self.task, place)
        return self.halted


def check_in_time(check: Callable[[], None]) -> bool:
    """Run a value's validators, which are users' code. False if they had to be interrupted."""
    WATCHDOG.start()
    loop = AgentLoop(0.0, 0)  # type: ignore[abstract]
    loop.enter(lambda _: check(), None)
    return loop.blocked_at is None
