"""Objects that hold what a failed call did. Their sandbox has the only copy, so it is kept.

A failure commits nothing. With `on_failure="keep"`, the retry or the save that follows does.
"""

from stoker.host.core.state import SessionState, StepState
from stoker.workflow.keeping import KEEP_WARM_S, SAVE

SAVE_WAIT_S = 60.0
"""How long a binding is kept for a retry or a save that has not begun."""
_ANY = ""
"""In place of an object's name, on a host that has not seen the session's calls end."""


def note_end(step: StepState, was_sent: bool, is_settled: bool, now: float) -> None:
    """The step has changed its phase. An attempt that is merely sent again adds no time.
    A new owner learns of earlier failures from the count that the ledger keeps."""
    unsaved, name = step.session.lease.unsaved, _object_of(step)
    is_a_save = step.future.call.name.endswith(f".{SAVE}")
    if is_a_save and is_settled:
        unsaved.pop(name, None)
    elif is_a_save or step.failures or (was_sent and is_settled):
        attempt = step.key, step.failures, is_settled
        if name not in unsaved or unsaved[name][0] != attempt:
            unsaved[name] = attempt, now


def note_parked_elsewhere(session: SessionState, now: float) -> None:
    """Its last owner may have kept the sandbox because that holds something unsaved."""
    if session.history.binding is not None:
        session.lease.unsaved[_ANY] = None, now


def note_resumed(session: SessionState, now: float) -> None:
    """Its replay needs time to reach the save."""
    if holds_its_sandbox(session, now, is_wanted=False):
        unsaved = session.lease.unsaved
        unsaved.update({name: (attempt, now) for name, (attempt, _) in unsaved.items()})


def note_saved(step: StepState) -> None:
    step.session.lease.unsaved.pop(_object_of(step), None)


def would_save(step: StepState) -> bool:
    unsaved = step.session.lease.unsaved
    return _ANY in unsaved or _object_of(step) in unsaved


def holds_its_sandbox(session: SessionState, now: float, is_wanted: bool) -> bool:
    """A parked session saves once it is resumed. It waits for that unless its sandbox or its shard
    `is_wanted` for a drain or a move."""
    wait_s = KEEP_WARM_S if session.parked and not is_wanted else SAVE_WAIT_S
    unsaved = session.lease.unsaved
    for name in [name for name, (_, since_s) in unsaved.items() if now > since_s + wait_s]:
        del unsaved[name]
    return bool(unsaved) and not session.finishing


def _object_of(step: StepState) -> str:
    call = step.future.call
    if call.lent is not None:
        return "{}/{}@{}".format(step.session.uid, *call.lent)
    assert call.object is not None
    return step.future.owner.key("@", call.object.number)
