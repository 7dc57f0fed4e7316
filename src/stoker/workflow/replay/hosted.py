"""An agent's loop with its calls and alarms: the part of a run that its inbox and ending use."""

from typing import NoReturn

from stoker.workflow.calls import Blocking, CallKind, Parked, RunStart
from stoker.workflow.replay.alarms import Alarms
from stoker.workflow.replay.loop import AgentLoop
from stoker.workflow.replay.pending import PendingCalls
from stoker.workflow.replay.queues import Queued, watch_queues
from stoker.workflow.replay.watchdog import BLOCKING_S_MAX, Blocked


class HostedLoop(AgentLoop):
    __slots__ = ("_abandoned", "_alarms", "origin", "pending", "queued")

    def __init__(self, start: RunStart, seed: int) -> None:
        super().__init__(start.at, seed, start.loop_rules)
        self.origin = start
        self.pending = PendingCalls(self, start.first_index)
        self.queued: Queued | None = None
        """None until the agent has put a message in a queue."""
        watch_queues()
        self._alarms = Alarms()
        self._abandoned: Parked | None = None

    def abandon_step(self, reason: Parked) -> NoReturn:
        """Park the run. Nothing more of the step has any effect, even if the agent catches this."""
        self._abandoned, self.blocked_at, self.replaying = self._abandoned or reason, "", True
        raise Blocked

    def _take_reason(self) -> Parked:
        """Why the step was cut off. Its traceback will lead here, so it must not be kept here."""
        reason, self._abandoned = self._abandoned, None
        return reason or Blocking(
            f"the agent {self.origin.name} blocked its host at {self.blocked_at}. An agent may "
            f"run for {BLOCKING_S_MAX} s between awaits: move this work into an @app.tool"
        )

    def progress(self) -> int:
        calls = (work for work in self.pending.open.values() if work.call.kind is not CallKind.EMIT)
        return sum(1 + (work.started >= 0) for work in calls)

    def cancel_receives(self) -> None:
        raise NotImplementedError

    def cancel_timers(self) -> None:
        self._timers.clear()
        self._alarms.cancel_all(self.pending)
