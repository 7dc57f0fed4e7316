"""Outcomes on their way to the ledger. Nothing acts on one until it has committed."""

from msgspec.structs import replace

from stoker.host.core.effects import Append, Outbox
from stoker.host.core.lifecycle import move
from stoker.host.core.state import SETTLED, Future, HostState, Session, Step, Tree
from stoker.host.storage.history import weight
from stoker.host.storage.records import Emitted, Record
from stoker.limits import MIB, SESSION_BYTES_MAX
from stoker.protocol.outcomes import Entry, Result, Status, failed

UNSETTLED_BYTES_MAX = MIB
"""What is in a shard's log cannot be taken back, so a pause or a close would come too late for a
session that had put hundreds of megabytes there."""


class Proposals:
    def __init__(self, state: HostState, outbox: Outbox) -> None:
        self._state = state
        self._outbox = outbox

    def wall(self, session: Session) -> float:
        return session.wall(self._state.now, self._state.wall)

    def propose(self, session: Session, record: Record) -> None:
        assert not session.finishing, "no record may follow a session's end"
        session.unsettled += 1
        session.unsettled_bytes += weight(record)
        self.append(session, record)

    def offer(self, session: Session, record: Entry | Emitted) -> None:
        """Propose a result or an event, in order, once there is room for it."""
        tree = session.tree
        assert tree is not None
        if tree.withheld or session.unsettled_bytes >= UNSETTLED_BYTES_MAX:
            self._state.counters["records_withheld"] += 1
            tree.withheld.append(record)
        else:
            self.propose(session, record)

    def release_withheld(self, session: Session, tree: Tree) -> None:
        paused = session.tenant in self._state.paused
        while tree.withheld and session.unsettled_bytes < UNSETTLED_BYTES_MAX:
            if paused and not session.may_clean_up(weight(tree.withheld[0])):
                return
            record = tree.withheld.popleft()
            record.at = self.wall(session)
            self.propose(session, record)

    def append(self, session: Session, record: Record) -> None:
        if session.shard.owned:
            self._outbox.append(Append(session.shard.number, session.id, record))

    def settle(self, future: Future, status: Status, value: bytes, not_before: float = 0) -> None:
        if not self.refuse_if_full(future, len(value)):
            self._enter(future, status, value, max(self.wall(future.owner.session), not_before))

    def resolve(self, step: Step, result: Result) -> None:
        state, session, future, snapshot = self._state, step.session, step.future, result.state
        move(state, step, SETTLED)
        size = len(result.value) + (len(snapshot) if snapshot else 0)
        if session.history.size + size > SESSION_BYTES_MAX and self.refuse_if_full(future, size):
            return
        future.settled, step.result = True, result
        call, timing = future.call, result.timing
        if result.cache_shared:  # These would tell one tenant what another has asked.
            timing = replace(timing, cached_tokens=-1, recompute_s=0.0)
        self.offer(
            session,
            Entry(
                future.owner.start.agent, call.index, call.fingerprint, result.status,
                result.value, session.wall(state.now, state.wall), timing, snapshot,
                result.state_version, result.finish_reason,
            ),
        )  # fmt: skip

    def refuse_if_full(self, future: Future, size: int) -> bool:
        """Fail the call if its value would take the session past its limit."""
        session = future.owner.session
        if not size or session.history.size + size <= SESSION_BYTES_MAX:
            return False
        message = f"a session may hold {SESSION_BYTES_MAX} bytes of events and journals"
        value = failed("TooLarge", message).value
        if session.history.size > 2 * SESSION_BYTES_MAX:  # the agent ignores these failures
            session.doom = value
            self._state.stirred[session] = None
        self._enter(future, Status.FAILED, value, self.wall(session))
        return True

    def _enter(self, future: Future, status: Status, value: bytes, at: float) -> None:
        future.settled = True
        agent, call = future.owner, future.call
        entry = Entry(agent.start.agent, call.index, call.fingerprint, status, value, at)
        self.propose(agent.session, entry)
