"""A session in a host's memory: waking it, moving it on, and acting on its committed records."""

import logging
from functools import partial

from stoker.host.core import abandoning, checkpoints, unread, unsaved, upgrades
from stoker.host.core.agents import Agents
from stoker.host.core.backlog import Heard
from stoker.host.core.bindings import Bindings
from stoker.host.core.calls import STEP_KINDS, CallHandler
from stoker.host.core.effects import Defer, Notify, Outbox, notify
from stoker.host.core.loans import Loans
from stoker.host.core.pins import Pins
from stoker.host.core.proposals import Proposals
from stoker.host.core.replies import surplus_through
from stoker.host.core.salts import Salts
from stoker.host.core.state import AgentTree, FutureState, HostState, SessionState, ShardState
from stoker.host.core.timelines import cut_turn_s
from stoker.host.core.turns import Turns
from stoker.host.storage.history import History, cancel_id, request_digest
from stoker.host.storage.records import (
    NO_LOOSE_ENDS,
    ROOT,
    Adopted,
    Began,
    Decided,
    Delivered,
    Dropped,
    Ending,
    EventEmitted,
    Finished,
    Halted,
    Kept,
    Left,
    Lent,
    Opened,
    Pinned,
    Posted,
    QuestionAnswered,
    Rebound,
    Record,
    Replayed,
    Restarted,
    Rested,
    ResumeAsked,
    Row,
    Stood,
    Traced,
    Unheeded,
    Upgraded,
)
from stoker.host.storage.stored import Stored
from stoker.limits import PENDING_CALLS_MAX
from stoker.protocol.outcomes import CANCEL_INDEX, Entry, Failure, Saved
from stoker.protocol.sharding import id_in
from stoker.workflow.calls import (
    AgentFailed,
    Blocking,
    CallKind,
    OutcomeChanged,
    Parked,
    Unconfirmed,
)

logger = logging.getLogger(__name__)

LONG_SLEEP_S = 30.0
"""A session that only sleeps, for longer than this, has ended its turn."""
CALLS_AT_ONCE = 32
"""How many of a session's calls one event acts on. The rest wait for its tenant's next turn."""
CLEAN_UP_BYTES = 256_000
"""What a cancelled session may still store while its tenant is paused."""
_NOT_AWAITED = frozenset((Rebound, Saved, Traced, Kept))
"""No agent waits for these records, so they are never `unsettled`."""


class SessionHandler:
    def __init__(
        self,
        state: HostState,
        outbox: Outbox,
        proposals: Proposals,
        bindings: Bindings,
        turns: Turns,
        calls: CallHandler,
        agents: Agents,
        salts: Salts,
    ) -> None:
        self._state = state
        self._outbox = outbox
        self._proposals = proposals
        self._bindings = bindings
        self._turns = turns
        self._calls = calls
        self._agents = agents
        self._salts = salts
        self._loans = Loans(state, proposals)
        self.pins = Pins(state, outbox, proposals)

    # Coming into memory, and leaving it

    def open(self, shard: ShardState, id: str, opened: Opened) -> None:
        session = self._admit(shard, id, History.begin(opened), None)
        session.opened, session.was_at_rest = False, True
        shard.live += 1
        self._proposals.propose(session, opened)

    def load(self, shard: ShardState, id: str, history: History) -> None:
        row = shard.rows[id]
        self._state.counters["sessions_loaded"] += 1
        if (found := shard.unreadable.pop(id, None)) is not None:
            self.recover(shard, id, history, found.row, found.tail)
            return
        session = self._admit(shard, id, history, row)
        session.was_at_rest = upgrades.was_at_rest(row, [])
        if history.binding is not None:
            self._bindings.on_committed(session)
        if row.state == "parked":
            unsaved.note_parked_elsewhere(session, self._state.now)
            self.wake(session, in_turn=True)  # to learn why, or that it can go on

    def recover(
        self, shard: ShardState, id: str, history: History, row: Row | None, tail: list[Record]
    ) -> None:
        session = self._admit(shard, id, history, row)
        session.uncompacted, session.was_at_rest = tail, upgrades.was_at_rest(row, tail)
        unread.recall_rest(session)
        if session.parked:  # Only a resume replays it.
            unread.count_without_replay(session, session.history.unrun.get(ROOT, 0), 0)
        self._bindings.on_committed(session)
        if session.parked or (row is not None and row.state == "parked"):
            unsaved.note_parked_elsewhere(session, self._state.now)
        heard = shard.backlog.take(id) if id in shard.backlog else None
        self.wake(session, in_turn=True, heard=heard)
        if session.tree is None:
            self._bindings.release(session)
        notify(self._outbox, session)

    def park_unreadable(self, shard: ShardState, id: str, error: Exception) -> None:
        """Only a session in memory is ever written, so it is kept out of memory."""
        if (found := shard.backlog.sessions.get(id)) is not None:
            shard.backlog.take(id)
        found = found or shard.unreadable.get(id) or Stored(shard.rows[id])
        if id not in shard.unreadable:
            logger.error("session %s cannot be read, and is parked", id, exc_info=error)
            self._state.counters["sessions_unreadable"] += 1
        found.failure = f"session {id_in(id)!r} cannot be read from the ledger: {error!r}"
        found.chunks, found.blobs = None, {}
        shard.unreadable[id], shard.rows[id] = found, found.parked_row()
        self._outbox.append(Notify(shard.number, id))

    def evict(self, session: SessionState) -> None:
        assert session.row is not None and not session.uncompacted and not session.unsettled
        self._state.counters["sessions_evicted"] += 1
        self.forget(session)
        session.shard.rows[session.id] = session.row
        del session.shard.sessions[session.id]

    def delete(self, shard: ShardState, id: str) -> None:
        """A reader may have loaded it while its deletion was on the way."""
        if (session := shard.sessions.pop(id, None)) is not None:
            self.forget(session)
        shard.rows.pop(id, None)
        shard.unreadable.pop(id, None)
        self._state.counters["sessions_expired"] += 1

    def forget(self, session: SessionState) -> None:
        self._unload(session)
        self._bindings.forget(session)

    def _admit(self, shard: ShardState, id: str, history: History, row: Row | None) -> SessionState:
        opened = history.opened
        was_private = opened.private or opened.tenant in self._state.ever_private
        shard.rows.pop(id, None)
        session = shard.sessions[id] = SessionState(
            id, opened.uid, opened.tenant, shard, history, row, self._state.now,
            salt=self._salts.of(opened.tenant, was_private),
            unclaimed_messages=len(history.inbox),
            finishing=history.finished is not None,
            parked=Failure("Parked", history.halted) if history.halted else None,
            turn_s=history.turn_s or (row.turn_s if row and row.turns == history.turns else 0.0),
            quiet_since=history.updated_at,
        )  # fmt: skip
        held = history.halted_with or (row.held if row else None)
        if held and held != NO_LOOSE_ENDS and not session.finishing:
            session.holding[ROOT] = held
        return session

    def _unload(self, session: SessionState, for_good: bool = False) -> None:
        """Stop running here. Whatever has committed can be replayed."""
        if session.tree is not None:
            self._agents.abandon(session.tree, for_good)
        self._turns.end(session, finished=False)
        session.tree = None

    # Running

    def wake(
        self,
        session: SessionState,
        in_turn: bool = False,
        heard: Heard | None = None,
        first: bool = False,
    ) -> None:
        """Begin to replay its agents, unless they are in memory."""
        if session.tree is not None or session.finishing:
            return
        if session.parked:
            codes = self._state.code, self._state.fleet.code
            if upgrades.halt_has_lapsed(session.history, *codes) and not session.unsettled:
                self.unpark(session)
            return
        # An entry on its way would settle a call a second time.
        assert session.unsettled == len(session.posting)
        history = session.history
        in_doubt = upgrades.needs_adoption(history)
        if in_doubt and session.was_at_rest:
            in_doubt = False
            self._proposals.propose(session, Adopted())
        if session.was_at_rest and not first:  # If it parks, its row will no longer say so.
            self._rest(session)
        has_stood = upgrades.has_stood(history, session.was_at_rest)
        offer = self._agents.offer_for(session) if has_stood else None
        if not offer and (reason := upgrades.why_unknown(history, self._state.versions)):
            self.park(session, Parked(reason))
            return
        tree = session.tree = AgentTree(heard=heard, first=first, in_doubt=in_doubt)
        if history.parked_at:
            tree.woke_at = self._proposals.wall(session)
            self._proposals.propose(session, Stood(tree.woke_at, is_parked=False))
        tree.known = session.held()
        session.holding.clear()
        tree.cancelled_unseen = tree.unheeded = history.unheeded
        if in_turn:
            self._turns.begin(session, since=history.turn_at)
        tree.spans_from = history.traced_through or history.turn_times[0]
        start = history.first_start(session.name)._replace(offer=offer)
        if session.outcome_changed:  # A resume has accepted that, on whichever host has this code.
            self._proposals.propose(session, Replayed(self._state.code, is_accepted=True))
        elif not first:
            trial = upgrades.trial_of(history, self._state.code, session.was_at_rest)
            tree.rested_at = history.updated_at if trial and trial.at_rest else None
            tree.on_trial = in_doubt or bool(trial and trial.at_rest and trial.is_new_code)
            start = start._replace(trial=trial)
        session.was_at_rest = session.outcome_changed = False
        self._agents.add(session, tree, start, None)
        if session.cancelled_at:
            self._allow_clean_up(session)
        self._state.stirred[session] = None

    def replay(self, session: SessionState, whole: bool) -> None:
        if (tree := session.tree) is not None and tree.heard is not None:
            ask = partial(session.shard.backlog.ask_for, session.id)
            tree.heard.on_result = None if whole else ask
            self._agents.rouse(tree)
            self._state.stirred[session] = None

    def advance(self, session: SessionState, its_turn: bool = False) -> None:
        """Do what has become possible. A long queue is worked off only in `its_turn`."""
        tree = session.tree
        if tree is not None and tree.ends:
            self._agents.release_ends(tree)
        if tree is None or session.finishing or not session.shard.owned:
            return
        if tree.refusal:
            self._halt(session, tree.refusal, lapses=not tree.doubt_shown)
            if tree.doubt_shown:
                self._adopt(session, tree)  # Only a resume lifts the halt.
            return
        if tree.withheld:
            self._proposals.release_withheld(session, tree)
        if its_turn:
            tree.deferred = False
            if tree.held and self._calls.may_release(session, tree):
                self._calls.release_held(tree, CALLS_AT_ONCE)
        if (todo := tree.todo) and not tree.deferred:
            count = CALLS_AT_ONCE
            while todo and count:
                count -= 1
                self._act(session, tree, todo.popleft())
                if tree.refusal:  # No later event may pass one that had no room.
                    return self.advance(session)
        if tree.loans:
            self._loans.advance(session, tree)
        if tree.unlaunched:
            self._agents.launch(session, tree)
        if todo or (tree.held and self._calls.may_release(session, tree)):
            self.defer(session, tree)
        elif tree.waking and tree.on_trial and _is_trial_over(tree):
            tree.on_trial = False
            self.unpause(session)
            return self.advance(session)
        elif tree.waking and not (tree.starting or tree.unlaunched or tree.dormant):
            tree.waking, tree.heard = False, None
            checkpoints.retry_drops(self._state, session, tree)
            self._loans.advance(session, tree)
            self._heed(session, tree)
            notify(self._outbox, session)
            self._review(session, tree, finished=False)
            self._adopt(session, tree)
            if session.history.opened.code != self._state.code and not session.is_gateway:
                self._proposals.propose(session, Replayed(self._state.code))
        elif not tree.steps:
            self._review(session, tree, finished=True)
        if session.turn is None and not (session.unsettled or tree.waking or tree.busy):
            self._rest(session)

    def _rest(self, session: SessionState) -> None:
        """The record is unsettled until it commits, so the session is working until then. A
        gateway's agent is Stoker's own, and no deploy can change what it does."""
        if not (session.history.at_rest or session.is_gateway or session.finishing):
            self._proposals.propose(session, Rested(session.held()))

    def defer(self, session: SessionState, tree: AgentTree) -> None:
        """Advance it in an event of its own, when its tenant's turn comes."""
        if not tree.deferred:
            tree.deferred = True
            self._outbox.append(Defer(session))

    def _act(self, session: SessionState, tree: AgentTree, future: FutureState) -> None:
        if future.settled:
            return
        if future.unwanted:
            self._calls.unhold(tree, future)
        elif future.call.lent is not None and not self._loans.admits(session, tree, future):
            return
        elif (self._state.paused or tree.unheeded or tree.on_trial) and self._must_pause(
            session, tree, future
        ):
            tree.paused[future] = None
            self._heed(session, tree)
            return
        elif future.call.kind in STEP_KINDS:
            if tree.premises and not (future.has_waited or _was_sent(tree, future)):
                future.has_waited = True
                tree.premises[-1][1].append(future)
            elif future.call.object is None or self.pins.admits(session, tree, future):
                self._calls.offer(tree, future)
            return
        if future.call.kind is CallKind.AGENT:
            self._agents.call(tree, future)
        else:
            self._calls.act(tree, future)

    def _must_pause(self, session: SessionState, tree: AgentTree, future: FutureState) -> bool:
        sent = _was_sent(tree, future)
        too_soon = tree.unheeded and future.call.kind in STEP_KINDS
        too_soon |= tree.on_trial and future.call.kind is not CallKind.AGENT
        return not sent and (too_soon or self._calls.must_pause(session, tree, future.call))

    def _heed(self, session: SessionState, tree: AgentTree) -> None:
        if tree.unheeded and not tree.heeding:
            tree.heeding = True
            self._proposals.propose(session, Unheeded(False))

    def _adopt(self, session: SessionState, tree: AgentTree) -> None:
        if tree.in_doubt:
            tree.in_doubt = False
            self._proposals.propose(session, Adopted())

    def _review(self, session: SessionState, tree: AgentTree, finished: bool) -> None:
        """End the turn if all that the agents wait for is a person, or a distant time."""
        if session.turn is None or session.unsettled or tree.busy:
            return
        soon = self._proposals.wall(session) + LONG_SLEEP_S
        if tree.receivers or tree.questions or all(each.call.at > soon for each in tree.sleeps):
            self._turns.end(session, finished)
            has_objects = any(any(agent.states.values()) for agent in tree.live.values())
            if not (has_objects or session.history.loans):
                self._bindings.release(session)

    def unpause(self, session: SessionState) -> None:
        if (tree := session.tree) is not None:
            tree.todo.extendleft(reversed(tree.paused))
            tree.paused.clear()
            self._state.stirred[session] = None

    def park(self, session: SessionState, reason: Parked) -> None:
        tree, blocking = session.tree, isinstance(reason, Blocking)
        # Any other clean-up can still be finished, once its code has been fixed.
        hopeless = blocking or (tree and tree.waking and tree.cancelled_unseen)
        if isinstance(reason, Unconfirmed):
            self._halt(session, str(reason), lapses=False)
            self._proposals.propose(session, Adopted(confirmed=True))
        elif tree and session.cancelled_at and hopeless:
            self.close(session, "cancelled")  # as if the cancellation had come after the parking
        elif blocking:
            self._halt(session, str(reason))
        else:
            failure = reason.failure if isinstance(reason, AgentFailed) else None
            self._stop_running(session, str(reason), failure)
            session.outcome_changed = isinstance(reason, OutcomeChanged)

    def _halt(self, session: SessionState, reason: str, lapses: bool = True) -> None:
        """Park it so that no takeover runs it again. A resume does, and so does a deploy if the
        halt `lapses`."""
        code = self._state.code if lapses else ""
        if code and session.tree and session.tree.refusal:
            code += f" {self._state.fleet.code}"
        unrun = self._agents.unrun(session, session.tree) if session.tree else {}
        self._stop_running(session, reason)
        self._proposals.propose(session, Halted(reason, unrun, code=code, held=session.held()))

    def _stop_running(
        self, session: SessionState, reason: str, cause: Failure | None = None
    ) -> None:
        said = f"its agent raised {cause.kind}" if cause else reason  # It may hold users' data.
        logger.warning("session %s is parked: %s", session.id, said)
        self._state.counters["parked"] += 1
        session.parked = Failure("Parked", reason, cause.traceback if cause else "")
        self._turns.timelines.store_all(session, stopped=session.turn is not None)
        if session.tree is not None or not session.history.parked_at:
            self._proposals.propose(session, Stood(self._proposals.wall(session), is_parked=True))
        if session.tree is not None:
            unread.count_at_stop(session, session.tree)
        else:
            unread.count_without_replay(session, 0, 0)
        if session.tree is not None and session.tree.heard is not None:
            unsaved.note_parked_elsewhere(session, self._state.now)
        self._unload(session)
        self._bindings.release(session)
        notify(self._outbox, session)

    # Clients' requests

    def resume(self, session: SessionState, request_id: str, abandons_turn: bool) -> None:
        """Its id is stored even if there is nothing to resume, since the session may park later."""
        digest = request_digest(request_id)
        if digest in session.history.resumes or _resume_id(digest) in session.posting:
            return
        if abandons_turn:
            record = abandoning.restart_of(session, self._proposals.wall(session))
            self._proposals.propose(session, record)
        elif session.parked and not session.finishing:
            self.unpark(session)
        else:
            self.wake(session)
        if digest and not session.finishing:
            session.posting[_resume_id(digest)] = 0
            self._proposals.propose(session, ResumeAsked(digest))

    def unpark(self, session: SessionState) -> None:
        unsaved.note_resumed(session, self._state.now)
        if session.history.halted:  # The replay must see the times that this record sets.
            self._proposals.propose(session, Halted("", at=self._proposals.wall(session)))
        else:
            session.parked = None
            self.wake(session, in_turn=True)

    def post(self, session: SessionState, message_id: str, value: bytes, digest: int) -> None:
        if (tree := session.tree) is not None and self._awaits_an_offer(session, tree):
            self._unload(session)
        self.wake(session)
        session.posting[message_id] = digest
        self._proposals.propose(session, Posted(message_id, value, digest))
        session.unclaimed_messages += 1
        if session.is_gateway:
            self.drop_events(session, surplus_through(session))
        if session.tree is not None:
            self._calls.hand_out_messages(session, session.tree)  # in the same commit

    def _awaits_an_offer(self, session: SessionState, tree: AgentTree) -> bool:
        """It has stayed in memory since before every node had the newest version."""
        if session.state != "waiting" or not (offer := self._agents.offer_for(session)):
            return False
        earlier = tree.live[ROOT].start.offer
        return not tree.waking and (earlier is None or earlier.version != offer.version)

    def cancel(self, session: SessionState, request_id: str) -> None:
        digest = request_digest(request_id)
        if any(cancel_id(digest) in ids for ids in (session.history.message_ids, session.posting)):
            return
        self.wake(session)
        if (tree := session.tree) is not None and not session.finishing:
            tree.cancelled_unseen = True
            self._agents.cancel(tree.live[ROOT], digest)
            if tree.waking and not tree.unheeded:
                tree.unheeded = True
                self._proposals.propose(session, Unheeded(True))
            self._allow_clean_up(session)
        else:
            self.close(session, "cancelled")

    def _allow_clean_up(self, session: SessionState) -> None:
        if not session.clean_up_limit:
            session.clean_up_limit = session.history.size + session.unsettled_bytes + CLEAN_UP_BYTES
            session.earlier_room = CLEAN_UP_BYTES
        self._turns.line.let_in(session)
        self.unpause(session)  # It cannot end before the events that a pause has held back.

    def close(self, session: SessionState, state: Ending, value: bytes = b"") -> None:
        """End it without running any more of its code, so with no replay either."""
        if not session.finishing:
            if session.tree is not None:
                self._turns.timelines.store_all(session, stopped=True)
                unread.count_at_stop(session, session.tree)
                self._agents.freeze(session.tree)
            if session.holding:
                self._proposals.propose(session, Left(ROOT, session.held()))
                session.holding.clear()
            at = self._proposals.wall(session)
            self._proposals.propose(session, Finished(state, value, at, cut_turn_s(session, at)))
            session.finishing = True

    def drop_events(self, session: SessionState, through: int) -> None:
        if through > session.history.events_dropped:
            self.wake(session)  # No replay may begin while a record is on its way.
            if not session.finishing:
                self._proposals.propose(session, Dropped(through))

    # After the commit

    def on_committed(self, session: SessionState, record: Record, size: int) -> None:
        unrun = session.history.unrun
        entry = session.history.apply(record)
        session.uncompacted.append(record)
        if type(record) in _NOT_AWAITED:
            return self._on_not_awaited(session, record)
        session.unsettled -= 1
        session.unsettled_bytes -= size
        if type(record) is Halted and not record.reason:
            self._on_resumed(session, unrun)
        elif type(record) is not Entry:
            self._on_other(session, record)
        elif record.timing is not None and record.pool:
            session.shard.unbilled.count(session.tenant, record.pool, record.timing)
        elif record.index == CANCEL_INDEX:
            session.posting.pop(cancel_id(record.fingerprint), None)
        if (tree := session.tree) is not None:
            if entry is not None:
                if tree.loans:
                    self._loans.on_settled(session, tree, entry)
                self._agents.deliver(session, tree, entry)
            if entry is None or tree.held or tree.withheld or tree.unlaunched:
                # Otherwise its agent stirs it, once that has had the entry.
                self._state.stirred[session] = None

    def _on_not_awaited(self, session: SessionState, record: Record) -> None:
        if type(record) is Rebound:
            self._bindings.on_committed(session)
            if session.finishing or session.parked:
                self._bindings.release(session)
        elif type(record) is Traced:
            session.tracing.remove(record)
        elif type(record) is Kept:
            session.keeping -= 1

    def _on_resumed(self, session: SessionState, unrun: dict[str, int]) -> None:
        session.touched_s, session.parked = self._state.now, None
        self.wake(session, in_turn=True)
        if session.tree is not None:
            session.tree.unrun |= unrun  # in case it blocks again
        notify(self._outbox, session)

    def _on_other(self, session: SessionState, record: Record) -> None:
        session.touched_s = self._state.now
        match record:
            case Opened():
                session.opened = True
                self.wake(session, in_turn=True, first=True)
            case Posted(message_id):
                del session.posting[message_id]
            case ResumeAsked(digest):
                del session.posting[_resume_id(digest)]
            case Delivered() | QuestionAnswered() if session.tree is not None:
                self._turns.begin(session)
            case Lent() if session.tree is not None:
                self._loans.on_lent(session, session.tree, record)
            case Pinned() if session.tree is not None:
                self.pins.on_committed(session.tree, record)
            case Began() | Decided() if session.tree is not None:
                if (premises := session.tree.premises) and premises[0][0] is record:
                    session.tree.todo.extend(premises.popleft()[1])
            case EventEmitted():
                notify(self._outbox, session)
            case Restarted(abandons=True) if not session.finishing:
                session.holding, session.outcome_changed = {}, False
                self.unpark(session)
            case Restarted() | Upgraded() if session.tree is not None and not session.finishing:
                if type(record) is Upgraded:  # Its objects' files are saved as they end.
                    self._bindings.release(session)
                self._agents.restart(session.tree, record)
            case Unheeded(False) if session.tree is not None:
                session.tree.unheeded = session.tree.heeding = False
                self.unpause(session)
            case Finished(ending):
                self._state.counters[f"sessions_{ending}"] += 1
                tree = session.tree
                self._turns.end(session, finished=tree is not None and tree.live[ROOT].ending)
                session.turn_s = record.turn_s or session.turn_s
                self._unload(session, for_good=True)
                session.parked = None
                session.shard.live -= 1
                self._bindings.release(session)
                notify(self._outbox, session)


def _is_trial_over(tree: AgentTree) -> bool:
    """While too many calls wait, no more agents are launched, so the trial could never end."""
    is_replayed = not (tree.starting or tree.unlaunched or tree.dormant)
    return is_replayed or tree.calls_waiting >= PENDING_CALLS_MAX


def _resume_id(digest: int) -> str:
    """Its key in `SessionState.posting`. No message's id has this form."""
    return f"?resume {digest}"


def _was_sent(tree: AgentTree, future: FutureState) -> bool:
    """A step that an earlier owner sent is adopted, or it would be dropped and run again."""
    return tree.heard is not None and future.owner.key(".", future.call.index) in tree.heard
