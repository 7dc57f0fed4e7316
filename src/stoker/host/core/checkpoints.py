"""The files that a session keeps under names, whatever becomes of its agents.

A layer is freed once no committed snapshot, name or pin needs it, so one of those must hold it at
every moment. A name commits in the entry of the call that sets it. `pins` covers a rewind until its
entry has committed. See journal/checkpoints.md and journal/shared-checkpoints.md.
"""

from collections.abc import Iterable

from msgspec.structs import replace

from stoker.host.core.state import AgentTree, FutureState, HostState, SessionState, StepState
from stoker.host.storage.files import files_in, holds_of, kept_layers, of_layers
from stoker.host.storage.records import Kept, Pinned
from stoker.limits import CHECKPOINTS_MAX, SESSION_BLOBS_MAX
from stoker.protocol.outcomes import Holds, Result, failed
from stoker.workflow.checkpoints import (
    checkpoint_in,
    is_checkpoint,
    is_rewind,
    object_name,
    source_of,
)


def within_limits(step: StepState, result: Result) -> Result:
    """A result that has `holds` as it is to be committed, or a failure in its place."""
    session, holds = step.session, result.holds
    assert holds is not None
    if holds.files:
        new = Kept("", layers=(*holds.layers, *(it.layer for it in holds.files)), added=holds.added)
        why = why_too_many_names(session, *(each.name for each in holds.files))
        if why := why or _why_too_many_blobs(session, holds_of(session.history), new):
            return failed("TooLarge", why)
    return _with_its_names(step, result) if holds.layers else result


def _with_its_names(step: StepState, result: Result) -> Result:
    """The result of a call that has left an object with files, as it is to be committed."""
    session, call, holds = step.session, step.future.call, result.holds
    assert holds is not None
    holds = replace(holds, object=object_name(call, step.future.owner.start.agent))
    if is_checkpoint(call) and not result.raised:
        name = checkpoint_in(call).name
        holds = replace(holds, checkpoint=name, follower=name if is_rewind(call) else "")
    followers = (it.name for it in session.history.kept.values() if it.follows == holds.object)
    holds = replace(holds, follower=holds.follower or next(followers, ""))
    why = why_too_many_names(session, holds.checkpoint)
    if holds.added and not why:
        why = _why_too_many_blobs(session, _holds_beside(step), holds)
    return failed("TooLarge", why) if why else replace(result, holds=holds)


def why_no_room_for(session: SessionState, kept: Kept) -> str:
    """Empty if the session's limits let it keep these files too."""
    too_many = why_too_many_names(session, kept.name)
    return too_many or _why_too_many_blobs(session, holds_of(session.history), kept)


def why_too_many_names(session: SessionState, *names: str) -> str:
    kept = session.history.kept
    if (new := {*filter(None, names)} - kept.keys()) and len(kept) + len(new) > CHECKPOINTS_MAX:
        limit = f"{CHECKPOINTS_MAX:,} checkpoints and files (CHECKPOINTS_MAX)"
        return f"a session may keep {limit}: drop some"
    return ""


def _holds_beside(step: StepState) -> Iterable[Holds]:
    """Those of the session's other objects."""
    session, item = step.session, step.future.call.object
    assert session.tree is not None and item is not None
    newest = [entry for agent in session.tree.live.values() for entry in agent.states.values()]
    newest += (loan.saved for loans in session.history.loans.values() for loan in loans.values())
    for each in newest:
        if each and each.holds and each.state and each.state_version != item.state_version:
            yield each.holds


def _why_too_many_blobs(session: SessionState, others: Iterable[Holds], new: Holds | Kept) -> str:
    """A blob counts once, however many objects and names share it."""
    names = (session.row.files if session.row else ()) + files_in(0, session.uncompacted)
    if len(names) + len(new.added) <= SESSION_BLOBS_MAX:
        return ""
    layers = {*new.layers, *kept_layers(session.history)}.union(*(it.layers for it in others))
    if len(of_layers((*names, *(f"0/{it}" for it in new.added)), layers)) <= SESSION_BLOBS_MAX:
        return ""
    limit = f"{SESSION_BLOBS_MAX} blobs (SESSION_BLOBS_MAX)"
    return f"a session's files and checkpoints may take {limit}"


def pin_of(future: FutureState) -> Pinned | None:
    """A replay under other code may have made another call in the place of the one that has it."""
    pins = future.owner.session.history.pins
    pin = pins.get(future.owner.start.agent, {}).get(future.call.index) if pins else None
    return pin if pin and pin.fingerprint == future.call.fingerprint else None


def files_for(step: StepState) -> str:
    """The `Target.files` of an object's call."""
    return pin.files.manifest if (pin := pin_of(step.future)) else ""


def is_in_use(session: SessionState, tree: AgentTree, name: str) -> bool:
    """A drop waits for the rewinds that came before it. Until every agent has replayed, any may
    have one."""
    calls = (future.call for agent in tree.live.values() for future in agent.futures.values())
    sources = (source_of(call, session.history.kept) for call in calls if is_rewind(call))
    return tree.waking or any(
        it and (it.session, it.name) == (session.name, name) for it in sources
    )


def retry_drops(state: HostState, session: SessionState, tree: AgentTree) -> None:
    if tree.drops:
        tree.todo.extend(tree.drops)
        tree.drops.clear()
        state.stirred[session] = None
