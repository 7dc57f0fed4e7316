"""Calls on an object that an agent has passed to its children. They run one at a time.

Replay repeats the order of one agent's calls, but not the order between agents. So the ledger names
the agent whose turn it is before that agent's call is sent, and a new owner lets the same call go
first. Otherwise it could accept a result that was made from an earlier state.
See journal/lending-objects.md.
"""

from stoker.host.core.proposals import Proposals
from stoker.host.core.state import (
    AgentState,
    AgentTree,
    Borrowers,
    FutureState,
    HostState,
    SessionState,
)
from stoker.host.storage.records import Lent
from stoker.protocol.outcomes import OK, Entry
from stoker.workflow.keeping import SAVE


class Loans:
    def __init__(self, state: HostState, proposals: Proposals) -> None:
        self._state = state
        self._proposals = proposals

    def admits(self, session: SessionState, tree: AgentTree, future: FutureState) -> bool:
        """If not, the call is put back in `todo` when its turn comes."""
        assert future.call.lent is not None
        borrowers = tree.loans.setdefault(future.call.lent, Borrowers())
        if borrowers.running is future:
            return True
        borrowers.waiting[future] = None
        self._pass_on(session, tree, future.call.lent)
        return False

    def advance(self, session: SessionState, tree: AgentTree) -> None:
        for object in list(tree.loans):
            self._pass_on(session, tree, object)

    def on_lent(self, session: SessionState, tree: AgentTree, record: Lent) -> None:
        if (borrowers := tree.loans.get(record.object)) is not None:
            borrowers.changing = False
            self._pass_on(session, tree, record.object)

    def on_settled(self, session: SessionState, tree: AgentTree, entry: Entry) -> None:
        future = tree.live[entry.agent].futures.get(entry.index)
        if future and future.call.lent and (borrowers := tree.loans.get(future.call.lent)):
            borrowers.waiting.pop(future, None)
            if borrowers.running is future:
                borrowers.running = None
                if future.call.keeps and entry.status is not OK:
                    borrowers.saver = future.owner
            self._pass_on(session, tree, future.call.lent)

    def _pass_on(self, session: SessionState, tree: AgentTree, object: tuple[str, int]) -> None:
        borrowers, loan = tree.loans[object], session.history.loan(object)
        if borrowers.running is not None or borrowers.changing:
            return
        save = None
        if (saver := borrowers.saver) and tree.live.get(saver.start.agent) is saver:
            save = _open_save(saver, object)
            if saver.is_behind if save is None else save not in borrowers.waiting:
                return  # The next call might have to be undone, and take the failed one with it.
        borrowers.saver = None
        if not borrowers.waiting:
            del tree.loans[object]
            return
        # Until every agent has replayed, the holder may have a call on the sandbox.
        able = (f for f in borrowers.waiting if not tree.waking or _path(f) == loan.holder)
        if (future := save or next(able, None)) is None:
            return
        if _path(future) != loan.holder:
            borrowers.changing = True
            self._proposals.propose(session, Lent(object, _path(future)))
            return
        item, saved = future.call.object, loan.saved or tree.live[object[0]].states[object[1]]
        assert item is not None
        if saved is not None:
            item.state, item.state_version = saved.state, saved.state_version
        del borrowers.waiting[future]
        borrowers.running = future
        tree.todo.append(future)
        self._state.stirred[session] = None


def _open_save(agent: AgentState, object: tuple[str, int]) -> FutureState | None:
    calls = (f for f in agent.futures.values() if f.call.lent == object and not f.settled)
    return next((f for f in calls if f.call.name.endswith(f".{SAVE}")), None)


def _path(future: FutureState) -> str:
    return future.owner.start.agent
