"""Results of long tool calls that the policy keeps from their agents for a while.

To the rest of the host, such a result is a message that was slow to arrive. So its controller keeps
it too, and it outlives the loss of either of them.
"""

from collections.abc import Callable

from stoker.host.core.state import SENT, HostState, StepState
from stoker.protocol.steps import Done

RESULT_BYTES_MAX = 64 * 1024
"""A larger result goes on at once, since a controller bounds the bytes that it keeps."""


class Pauses:
    def __init__(self, state: HostState) -> None:
        self.on_done: Callable[[Done], None]
        self.results: dict[StepState, tuple[Done, float]] = {}
        """Each with the time at which it came."""
        self._state = state
        self._recalled: list[StepState] = []
        self._releasing: StepState | None = None

    def holds(self, step: StepState, done: Done) -> bool:
        if step in self.results:
            return True
        state = self._state
        hurried = step.phase is not SENT or step.sends > 1 or step.session.clean_up_limit
        if hurried or step is self._releasing or done.result.size > RESULT_BYTES_MAX:
            return False
        if holds := state.policy.holds_result(step, done.result, state.now):
            self.results[step] = done, state.now
            state.counters["results_paused"] += 1
        return holds

    def ends_at_once(self, step: StepState) -> bool:
        """Its sandbox or its binding is gone, and it need not run again. A method's result follows
        the record of its binding's end, as a slow message would, so it goes at the next poll."""
        if step.stateful:
            self._recalled.append(step)
        else:
            self.release(step)
        return step.phase is not SENT

    def take_recalled(self) -> list[StepState]:
        recalled, self._recalled = self._recalled, []
        return recalled

    def release(self, step: StepState) -> None:
        if (paused := self.results.pop(step, None)) is not None:
            done, since_s = paused
            step.gated_s += self._state.now - since_s
            self._releasing = step
            self.on_done(done)
            self._releasing = None
