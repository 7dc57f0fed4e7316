"""A rewind is sent only once the session's history holds its files for it, under a pin.

The rewind's own entry may commit minutes later. Meanwhile the name may move or be dropped, and
another session's may be deleted. The pin also gives every attempt the same files.

A pin of one of the session's own names takes whatever that name has when the pin commits, so it
holds nothing that an earlier record has given up. For another session's name the shell first makes
links, and the pin lists them. See journal/shared-checkpoints.md.
"""

from stoker.host.core import checkpoints
from stoker.host.core.effects import Borrow, Outbox
from stoker.host.core.proposals import Proposals
from stoker.host.core.state import AgentTree, FutureState, HostState, SessionState
from stoker.host.storage.records import Kept, Pinned
from stoker.protocol.outcomes import OutcomeStatus, failed
from stoker.workflow.checkpoints import is_held_by, is_rewind, object_name, source_of, why_absent
from stoker.workflow.keeping import LAST_SAVE


def awaits_pin(future: FutureState) -> bool:
    session = future.owner.session
    return session.shard.owned and session.tree is not None and future in session.tree.pinning


def _has_more_to_save(future: FutureState) -> bool:
    """An object that has left its sandbox was saved then, and is not brought back for nothing."""
    history, name = future.owner.session.history, object_name(future.call, future.owner.start.agent)
    return history.binding is not None and any(it.follows == name for it in history.kept.values())


class Pins:
    def __init__(self, state: HostState, outbox: Outbox, proposals: Proposals) -> None:
        self._state = state
        self._outbox = outbox
        self._proposals = proposals

    def admits(self, session: SessionState, tree: AgentTree, future: FutureState) -> bool:
        """Whether an object's call may be sent. If not, it fails or is put back in `todo`."""
        if future.call.name.endswith(f".{LAST_SAVE}") and not _has_more_to_save(future):
            self._proposals.settle(future, OutcomeStatus.OK, b"null")
            return False
        if not is_rewind(future.call):
            return True
        pin, wanted = checkpoints.pin_of(future), source_of(future.call, session.history.kept)
        if wanted is None or (pin and is_held_by(wanted, pin.files.manifest)):
            return True
        if pin:
            self.refuse(future, "NotFound", why_absent(wanted))
        elif wanted.name and wanted.session != session.name:
            tree.pinning[future] = None
            self._outbox.append(Borrow(future, wanted))
        elif wanted.name in session.history.kept:
            tree.pinning[future] = None
            self._propose(future, Kept(wanted.name))
        else:
            self.refuse(future, "NotFound", why_absent(wanted))
        return False

    def on_borrowed(self, future: FutureState, files: Kept | None, kind: str, why: str) -> None:
        if files is None:
            self.refuse(future, kind, why)
        else:
            self._propose(future, files)

    def refuse(self, future: FutureState, kind: str, why: str) -> None:
        assert future.owner.session.tree is not None
        future.owner.session.tree.pinning.pop(future, None)
        self._proposals.settle(future, OutcomeStatus.FAILED, failed(kind, why).value)

    def on_committed(self, tree: AgentTree, record: Pinned) -> None:
        """If the name had been dropped by then, there is no pin, and the call is judged anew."""
        agent = tree.live.get(record.agent)
        if (future := agent.futures.get(record.index) if agent else None) in tree.pinning:
            del tree.pinning[future]
            tree.todo.append(future)

    def _propose(self, future: FutureState, files: Kept) -> None:
        agent, call = future.owner, future.call
        record = Pinned(agent.start.agent, call.index, call.fingerprint, files)
        self._proposals.propose(agent.session, record)
