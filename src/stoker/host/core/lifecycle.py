"""A step's life, in one table. Only `move` changes a phase, and it keeps the indexes by phase."""

from stoker.host.core import unsaved
from stoker.host.core.state import (
    BACKOFF,
    HELD,
    NEW,
    OVER,
    SENT,
    SETTLED,
    UNBOUND,
    UNPLACED,
    HostState,
    StepPhase,
    StepState,
)

_ROUTED = (SENT, UNPLACED, UNBOUND)
_ENDS = (SETTLED, OVER)
"""At any time an earlier attempt may succeed, the call be cancelled, or its session leave."""

MOVES: dict[StepPhase, tuple[StepPhase, ...]] = {
    NEW: (*_ROUTED, HELD, *_ENDS),
    HELD: (*_ROUTED, *_ENDS),
    UNPLACED: (SENT, *_ENDS),
    UNBOUND: (SENT, *_ENDS),
    BACKOFF: (*_ROUTED, *_ENDS),
    SENT: (*_ENDS, *_ROUTED, BACKOFF),
    SETTLED: (OVER,),
    OVER: (),
}
_STORY_MASK = (1 << 60) - 1


class InvalidMove(AssertionError):
    pass


def story(step: StepState) -> list[StepPhase]:
    """Its latest phases, ending with the present one."""
    return [*(StepPhase(int(digit, 16)) for digit in f"{step.story:x}".lstrip("0")), step.phase]


def move(state: HostState, step: StepState, phase: StepPhase) -> None:
    old = step.phase
    if phase not in MOVES[old]:
        past = " > ".join(earlier.name for earlier in story(step))
        raise InvalidMove(f"step {step.key} cannot become {phase.name} after {past}")
    step.phase, step.story = phase, (step.story << 4 | old) & _STORY_MASK
    if step.stateful:
        _index_by_lease(state, step, old, phase)
    if old is UNPLACED:
        del state.unplaced[step]
    elif step.timer is not None:
        state.timers.cancel(step.timer)
        step.timer = None
    if phase is SENT:
        step.claimed_round = state.round
    elif phase is OVER:
        del state.steps[step.key]
    elif phase is UNPLACED:
        state.unplaced[step] = None


def _index_by_lease(state: HostState, step: StepState, old: StepPhase, phase: StepPhase) -> None:
    lease = step.session.lease
    if step.future.call.keeps and old is not SETTLED:
        unsaved.note_end(step, old is SENT, phase is SETTLED, state.now)
    if old is SENT:
        del lease.running[step]
    elif old is UNBOUND:
        del lease.waiting[step]
    if phase is SENT:
        lease.running[step] = None
    elif phase is UNBOUND:
        lease.waiting[step] = None
        state.leases_due[step.session] = None
