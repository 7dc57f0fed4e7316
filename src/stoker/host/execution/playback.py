"""Takes one run through its journal in this process, one event at a time."""

from collections.abc import Callable, Sequence

from msgspec.structs import replace

from stoker.host.execution.fairness import SessionQueue
from stoker.host.execution.interface import NO_END, AgentParked, AgentRan, AgentTask, StartAgent
from stoker.protocol.outcomes import Entry
from stoker.workflow.calls import AgentRun, Awaited, Call, Fork, Parked, Program, RunStart
from stoker.workflow.rules import CONTRACT_RULES

CALLS_A_PIECE = 32
"""A larger fan-out reaches the core in several events, with other tenants' work between them."""


def restated(task: AgentTask, unread: int, returned: bool, restarting: bool) -> AgentRan:
    return AgentRan(task, None, (), (), None, False, None, True, unread, None, returned, restarting)


class Playback:
    """Each entry that is added to `journal` takes one more call of `advance`."""

    __slots__ = (
        "_handed", "_stretch", "calls_made", "events", "fed", "forks", "halted", "journal",
        "on_parked", "on_ran", "program", "queue", "replay_count", "replaying", "run", "task",
    )  # fmt: skip

    def __init__(
        self,
        order: StartAgent,
        program: Program,
        queue: SessionQueue,
        on_ran: Callable[[AgentRan], None],
        on_parked: Callable[[AgentParked], None],
    ) -> None:
        self.task, self.journal, self.replaying = order.task, order.journal, order.replaying
        self.program, self.queue, self.on_ran, self.on_parked = program, queue, on_ran, on_parked
        self.run: AgentRun | None = None
        self.forks: list[Fork] | None = None
        """As in `AgentRun`."""
        self.halted = False
        self.fed = self.events = self.calls_made = 0
        self._stretch = len(order.journal)
        self.replay_count = NO_END if order.is_open else self._stretch
        self._handed = 0
        """How many calls of a large fan-out have gone out in earlier pieces."""

    def advance(self) -> bool:
        """Make one event. True if its fan-out, or the journal of the order to start, has more."""
        if self.halted:
            return False
        run, entry = self.run, None
        if run is None or not self._handed:
            try:
                run = self._step(entry := self.journal[self.fed] if self.events else None)
                if (trial := self.task.start.trial) and trial.entries == self.fed:
                    self.program.judge(run, trial)
                if self.task.start.loop_rules < CONTRACT_RULES and self.fed >= self.replay_count:
                    run.check_old_rules()
            except Parked as reason:
                self.halted = True
                self.on_parked(AgentParked(self.task, reason.with_traceback(None)))
                return False
        calls: Sequence[Call] = run.calls
        cancels: Sequence[int] = ()
        cut = None
        if run.cancels:
            cancels, cut = run.cancels.copy(), run.interrupted
            run.cancels.clear()
        decided, run.decided = run.decided, None
        self.events += 1
        if len(calls) > CALLS_A_PIECE:
            first, self._handed = self._handed, self._handed + CALLS_A_PIECE
            if self._handed < len(calls):
                self.calls_made += CALLS_A_PIECE
                calls = calls[first : self._handed]
                piece = AgentRan(self.task, entry, calls, cancels, None, True, decided=decided)
                piece.bug, piece.interrupted = run.ending.bug, cut
                self.on_ran(piece)
                return True
            calls, self._handed = calls[first:], 0
        run.calls = []
        self.calls_made += len(calls)
        plain = self.task.start.loop_rules >= CONTRACT_RULES or run.is_plain()
        ending = run.ending
        news = run.unhandled(), plain, run.unread, decided, run.has_returned(), ending.restarting
        self.on_ran(
            AgentRan(self.task, entry, calls, cancels, run.ended, False, *news, ending.bug, cut)
        )
        return self.fed < self._stretch

    def extend(self, start: RunStart, replay_count: int) -> None:
        self.task.start, self.replay_count = start, replay_count
        if self.run is not None and not self.halted:
            self.run.extend(start)

    def restate(self) -> AgentRan | None:
        """The event that answers an `ExtendAgent`. None if the run has halted, or now does."""
        if self.halted or (run := self.run) is None:
            return None
        try:
            if (trial := self.task.start.trial) and trial.entries == self.fed:
                self.program.judge(run, trial)
        except Parked as reason:
            self.halted = True
            self.on_parked(AgentParked(self.task, reason.with_traceback(None)))
            return None
        return restated(self.task, run.unread, run.has_returned(), run.ending.restarting)

    def awaited_calls(self) -> Awaited:
        run = self.run
        return Awaited() if run is None or self.halted or run.ended else run.awaited_calls()

    def close(self) -> None:
        self.halted = True
        if self.run is not None:
            self.run.close()

    def _step(self, entry: Entry | None) -> AgentRun:
        if (run := self.run) is None:
            run = self.run = self.program.begin(self.task.start)
            run.forks = self.forks
        if entry is None:
            run.start(self.replaying or self.replay_count > 0)
            return run
        if type(entry.value) is not bytes:
            entry = replace(entry, value=bytes(entry.value))
        run.feed(entry, self.fed < self.replay_count)
        self.fed += 1
        return run
