"""The files that a session keeps under names, whatever becomes of its agents.

A layer is freed once no committed snapshot or name needs it, so one of those must hold it at every
moment. A checkpoint's name commits in the entry of its call. A rewind holds nothing until its own
entry has committed, so a drop waits for that, and no rewind starts once a drop has been proposed.
See journal/checkpoints.md.
"""

from collections.abc import Collection

from msgspec.structs import replace

from stoker.blobs.names import parse_layer
from stoker.host.core.state import AgentTree, HostState, SessionState, StepState
from stoker.host.storage.files import files_in
from stoker.limits import CHECKPOINTS_MAX
from stoker.protocol.outcomes import Result, failed
from stoker.workflow.checkpoints import checkpoint_in, is_checkpoint, is_rewind, why_unusable


def with_its_name(step: StepState, result: Result) -> Result:
    """The result of a call that has left an object with `holds`, as it is to be committed."""
    assert result.holds is not None
    if not is_checkpoint(call := step.future.call):
        return result
    if len(step.session.history.kept) >= CHECKPOINTS_MAX:
        limit = f"{CHECKPOINTS_MAX:,} checkpoints (CHECKPOINTS_MAX)"
        return failed("TooLarge", f"a session may keep {limit}: drop some")
    return replace(result, holds=replace(result.holds, checkpoint=checkpoint_in(call).name))


def refusal_of(step: StepState) -> Result | None:
    """The failure of an object's call, if it is a rewind that must not be sent."""
    session, call = step.session, step.future.call
    if not is_rewind(call):
        return None
    assert session.tree is not None
    name = (wanted := checkpoint_in(call)).name
    is_kept = name in session.history.kept and name not in session.tree.dropped
    why = why_unusable(wanted, session.name, is_kept)
    return failed("NotFound", why) if why else None


def files_for(step: StepState) -> str:
    """The `Target.files` of an object's call that has not been refused."""
    call = step.future.call
    return step.session.history.kept[checkpoint_in(call).name].manifest if is_rewind(call) else ""


def is_in_use(tree: AgentTree, name: str) -> bool:
    """Until every agent has replayed, any may have a rewind that an earlier owner sent."""
    calls = (future.call for agent in tree.live.values() for future in agent.futures.values())
    return tree.waking or any(is_rewind(it) and checkpoint_in(it).name == name for it in calls)


def retry_drops(state: HostState, session: SessionState, tree: AgentTree) -> None:
    if tree.drops:
        tree.todo.extend(tree.drops)
        tree.drops.clear()
        state.stirred[session] = None


def blobs_only_kept(session: SessionState, counted: Collection[int]) -> int:
    """How many blobs the session's checkpoints hold, outside the `counted` layers."""
    layers = {layer for each in session.history.kept.values() for layer in each.layers}
    if not (layers := layers.difference(counted)):
        return 0
    names = (session.row.files if session.row else ()) + files_in(0, session.uncompacted)
    return sum(parse_layer(name).number in layers for name in names)
