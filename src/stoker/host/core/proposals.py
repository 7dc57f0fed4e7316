"""Outcomes on their way to the ledger. Nothing acts on one until it has committed.

An agent ignores the outcome of a call that it has cancelled. But three outcomes count without it: a
lent object's new state, files that are kept under a name, and an answer, which is confirmed to its
sender. Those are proposed only when the agent has had every earlier entry and still wants them.
See journal/cancel-races.md.
"""

import logging

from msgspec.structs import replace

from stoker.host.core import checkpoints
from stoker.host.core.effects import Append, Outbox
from stoker.host.core.lifecycle import move
from stoker.host.core.state import (
    SETTLED,
    AgentState,
    AgentTree,
    FutureState,
    HostState,
    SessionState,
    StepState,
)
from stoker.host.core.unread import is_all_read
from stoker.host.core.unsaved import note_saved
from stoker.host.storage.history import weight
from stoker.host.storage.log import logged_size
from stoker.host.storage.records import (
    Began,
    Decided,
    Delivered,
    EventEmitted,
    Kept,
    QuestionAnswered,
    Rebound,
    Record,
)
from stoker.limits import MIB, SESSION_BYTES_MAX
from stoker.protocol.outcomes import Entry, OutcomeStatus, Result, Saved, failed
from stoker.workflow.calls import Call, CallKind

logger = logging.getLogger(__name__)

UNSETTLED_BYTES_MAX = MIB
"""What is in a shard's log cannot be taken back, so a pause or a close would come too late for a
session that had put hundreds of megabytes there."""
CANCEL_WAIT_S = 30.0
"""How long a cancelled session waits for room for an event or a result. Most pauses are shorter."""
_NOT_AWAITED = Rebound, Saved, Kept


class Proposals:
    def __init__(self, state: HostState, outbox: Outbox) -> None:
        self._state = state
        self._outbox = outbox
        self._deadlines_s: dict[SessionState, float] = {}
        """The deadline of each cancelled session that waits for room."""

    def wall(self, session: SessionState) -> float:
        return session.wall(self._state.now, self._state.wall)

    def propose(self, session: SessionState, record: Record) -> None:
        """Its size is worked out here, and comes back with it in `Committed`."""
        if session.caller is not None:
            return
        size = logged_size(record)
        self._state.proposed_bytes += size
        if type(record) not in _NOT_AWAITED:
            assert not session.finishing, "no record may follow a session's end"
            session.unsettled += 1
            session.unsettled_bytes += size
        elif type(record) is Kept:
            session.keeping += 1
        if session.shard.owned:
            self._outbox.append(Append(session.shard.number, (session.id, record), size))

    def propose_premise(self, session: SessionState, record: Began | Decided) -> None:
        """No step is sent until it has committed. A replay without it could make another call in
        that step's place, which would run under another key."""
        assert session.tree is not None
        session.tree.premises.append((record, []))
        self.propose(session, record)

    def enter(
        self, agent: AgentState, record: Entry | EventEmitted | Delivered | QuestionAnswered
    ) -> None:
        """Propose a record of this agent's. Each but a question adds an entry to its journal."""
        agent.uncommitted += type(record) is not EventEmitted or not record.schema
        self.propose(agent.session, record)

    def conclude(self, future: FutureState, outcome: Entry | QuestionAnswered) -> None:
        """Later outcomes queue behind one that waits, or a busy agent might never catch up."""
        agent = future.owner
        counts_anyway = (
            type(outcome) is not Entry
            or outcome.lent
            or (outcome.holds and outcome.holds.sets_a_name)
        )
        if agent.queued or (counts_anyway and agent.is_behind):
            agent.queued.append((future, outcome))
        elif counts_anyway and future.unwanted:
            self.enter(agent, _entry(future, OutcomeStatus.CANCELLED, b"", outcome.at))
        else:
            self.enter(agent, outcome)

    def release_queued(self, agent: AgentState) -> None:
        """It is no longer behind."""
        queued, agent.queued = agent.queued, []
        for place, (future, outcome) in enumerate(queued):
            outcome.at = max(outcome.at, self.wall(agent.session))
            if place and type(outcome) is Entry and outcome.timing is not None:
                self.offer(agent.session, outcome)  # Together they may not have room.
            else:
                self.conclude(future, outcome)

    def _let_out(self, tree: AgentTree, record: Entry | EventEmitted) -> None:
        agent = tree.live[record.agent]
        if isinstance(record, Entry):
            self.conclude(agent.futures[record.index], record)
        else:
            record.all_read = is_all_read(agent.session, tree)
            self.enter(agent, record)

    def offer(
        self, session: SessionState, record: Entry | EventEmitted, withhold: bool = False
    ) -> None:
        """Propose a result or an event, in order, once there is room for it."""
        tree = session.tree
        assert tree is not None
        if withhold or tree.withheld or session.unsettled_bytes >= UNSETTLED_BYTES_MAX:
            self._state.counters["records_withheld"] += 1
            tree.withheld.append(record)
            if session.tenant in self._state.paused:
                self._state.stirred[session] = None
        else:
            self._let_out(tree, record)

    def release_withheld(self, session: SessionState, tree: AgentTree) -> None:
        """One that a pause leaves no room for holds up no other, but events keep their order."""
        passed, events_wait = list[Entry | EventEmitted](), False
        while tree.withheld and session.unsettled_bytes < UNSETTLED_BYTES_MAX:
            is_event = type(record := tree.withheld[0]) is EventEmitted
            if is_event and self.park_if_spent(session, weight(record)):
                break
            tree.withheld.popleft()
            if (is_event and events_wait) or not self._state.may_store(session, weight(record)):
                future = tree.live[record.agent].futures[record.index]
                if is_event and self.gives_up(session):
                    record = _entry(future, OutcomeStatus.FAILED, self.no_room(session).value, 0)
                elif future.unwanted:  # as if its result had come later
                    record = _entry(future, OutcomeStatus.CANCELLED, b"", 0)
                else:
                    passed.append(record)
                    events_wait |= is_event
                    continue
            record.at = self.wall(session)
            self._let_out(tree, record)
        tree.withheld.extendleft(reversed(passed))

    def gives_up(self, session: SessionState) -> bool:
        """It has a value that there is no room for. Whether it is cancelled, and waited enough."""
        if not session.clean_up_limit:
            return False
        now = self._state.now
        return now >= self._deadlines_s.setdefault(session, now + CANCEL_WAIT_S)

    def overdue(self) -> list[SessionState]:
        """The sessions that should give up what they wait to store."""
        state = self._state
        self._deadlines_s = {
            session: deadline_s
            for session, deadline_s in self._deadlines_s.items()
            if session.tree is not None and session.tenant in state.paused
        }
        return [session for session, at_s in self._deadlines_s.items() if state.now >= at_s]

    def no_room(self, session: SessionState) -> Result:
        """The failure that replaces a value which a cancelled session has given up."""
        logger.warning("cancelled session %s drops a value, as its tenant is paused", session.id)
        message = "the session was cancelled while its tenant was paused, so this was not stored"
        return failed("Paused", message)

    def settle(
        self, future: FutureState, status: OutcomeStatus, value: bytes, not_before: float = 0
    ) -> None:
        if not self.refuse_if_full(future, len(value)):
            at = max(self.wall(future.owner.session), not_before)
            entry = _entry(future, status, value, at)
            if status is OutcomeStatus.CANCELLED and value and future.call.chat:
                entry.label = future.call.label or future.owner.label
            self.conclude(future, entry)

    def resolve(self, step: StepState, result: Result, withhold: bool = False) -> None:
        state, session, future = self._state, step.session, step.future
        move(state, step, SETTLED)
        if session.caller is not None:
            step.result, state.stirred[session] = result, None
            return
        if self.refuse_if_full(future, result.size):
            return
        if result.holds:
            result = checkpoints.within_limits(step, result)
        step.result = result
        if future.call.keeps and result.status is OutcomeStatus.OK:
            note_saved(step)
        entry = _entry(future, result.status, result.value, session.wall(state.now, state.wall))
        entry.timing, entry.finish_reason = result.timing, result.finish_reason
        entry.state, entry.state_version = result.state, result.state_version
        if result.state_version:
            entry.lent = future.call.lent
            if result.raised:
                entry.status = OutcomeStatus.FAILED
        entry.pool, entry.stop = state.billed_pool(step), result.stop
        entry.holds = result.holds
        if session.was_watched and step.chat:
            entry.label = future.call.label or future.owner.label
        if result.cache_shared:  # These would tell one tenant what another has asked.
            entry.timing = replace(result.timing, cached_tokens=-1, recompute_s=0.0, warmed_s=0.0)
        if session.clean_up_limit and not withhold and future.call.at < session.cancelled_at:
            size = weight(entry)
            session.earlier_room -= size
            session.clean_up_limit += size
        self.offer(session, entry, withhold)

    def refuse_if_full(self, future: FutureState, size: int) -> bool:
        """Fail the call if its value would take the session past its limit, or past its reserve
        for a call that may use that."""
        session = future.owner.session
        has_reserve = _may_use_reserve(future.call) and not session.is_gateway
        if not size or not session.exceeds(SESSION_BYTES_MAX * (2 if has_reserve else 1), size):
            return False
        self.park_if_spent(session)  # The agent goes on making calls in spite of these failures.
        message = f"a session may hold {SESSION_BYTES_MAX} bytes of events and journals"
        value = failed("TooLarge", message).value
        self.conclude(future, _entry(future, OutcomeStatus.FAILED, value, self.wall(session)))
        return True

    def park_if_spent(self, session: SessionState, size: int = 0) -> bool:
        """Park the session if even its reserve has no room for this. To end it would lose its
        files. A gateway's notice answers a request that there was room for, so it always fits."""
        size += session.unsettled_bytes
        if session.is_gateway or not session.exceeds(2 * SESSION_BYTES_MAX, size):
            return False
        assert session.tree is not None
        session.tree.refusal = (
            f"the session holds {SESSION_BYTES_MAX} bytes of events and journals, and has spent "
            "its reserve too. Drop its events and resume it, or deploy code that restarts it"
        )
        self._state.stirred[session] = None
        return True


def _may_use_reserve(call: Call) -> bool:
    """A full session may do anything but more work. Reading lets it hand its files out."""
    if call.kind is CallKind.METHOD:
        return call.name.endswith(".read")
    return call.kind not in (CallKind.MODEL, CallKind.TOOL)


def _entry(future: FutureState, status: OutcomeStatus, value: bytes, at: float) -> Entry:
    """Settle the call with this outcome."""
    future.settled, call = True, future.call
    return Entry(future.owner.start.agent, call.index, call.fingerprint, status, value, at)
