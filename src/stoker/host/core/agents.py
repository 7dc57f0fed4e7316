"""A session's tree of agents: launching them, passing on their entries, and retiring them."""

from itertools import starmap
from operator import attrgetter

from msgspec.structs import replace

from stoker.host.core import checkpoints, copies, excerpts, homes, upgrades
from stoker.host.core.bindings import Bindings
from stoker.host.core.calls import CallHandler
from stoker.host.core.effects import Outbox, notify
from stoker.host.core.proposals import Proposals
from stoker.host.core.state import (
    UNJUDGED_BYTES_MAX,
    AgentState,
    AgentTree,
    FutureState,
    HostState,
    SessionState,
)
from stoker.host.core.turns import Turns
from stoker.host.execution.interface import AgentRan, FeedAgent, StartAgent, StopAgent
from stoker.host.storage import carried
from stoker.host.storage.history import cancel_id, child_start
from stoker.host.storage.records import (
    NO_LOOSE_ENDS,
    ROOT,
    UNHANDLED_MAX,
    Began,
    Decided,
    Ending,
    Finished,
    Left,
    LooseEnds,
    Restarted,
    Upgraded,
)
from stoker.limits import PENDING_CALLS_MAX
from stoker.protocol.outcomes import CANCEL_INDEX, OK, Entry, Failure, OutcomeStatus
from stoker.protocol.requests import CANCEL, END, RESTART, TIMEOUT, Span
from stoker.workflow.calls import (
    LOOP_RULES,
    OF_A_TIMEOUT,
    Call,
    CallKind,
    Offer,
    RunEnded,
    RunStart,
    Trial,
)
from stoker.workflow.decisions import add_decision
from stoker.workflow.replay.receives import receive_call
from stoker.workflow.rules import EXACT_RULES

SMALL_END_BYTES = 1000
"""A result of this size never waits for space."""
LAUNCHES_MAX = 16
"""How many agents of one session start at once. Each may make `PENDING_CALLS_MAX` calls."""
LATE_START_S = 1.0
"""A child that waits longer for its first step is given a later clock."""
REPEATED_CANCELS_MAX = 8
"""Further cancellations in a row are not stored, or they alone could fill a session."""
TURN_SPANS_MAX = 20_000
OUTAGE_S = 5.0
"""A longer delay than a takeover causes."""
UNHANDLED_CHARS_MAX = 300
"""The limit on a failure's message. Each host keeps all its sessions' rows in memory."""
TRACEBACKS_MAX, TRACEBACK_CHARS_MAX = 2, 1500
"""For the same reason, only the first unhandled failures keep the ends of their tracebacks."""
_RECEIVE = receive_call().fingerprint
_SLEEP, _AGENT = CallKind.SLEEP, CallKind.AGENT
_ENDINGS: dict[OutcomeStatus, Ending] = {
    OutcomeStatus.OK: "done",
    OutcomeStatus.FAILED: "failed",
    OutcomeStatus.CANCELLED: "cancelled",
}


class Agents:
    def __init__(
        self,
        state: HostState,
        outbox: Outbox,
        proposals: Proposals,
        bindings: Bindings,
        turns: Turns,
        calls: CallHandler,
    ) -> None:
        self._state = state
        self._outbox = outbox
        self._proposals = proposals
        self._bindings = bindings
        self._turns = turns
        self._calls = calls

    # Starting

    def add(
        self, session: SessionState, tree: AgentTree, start: RunStart, caller: FutureState | None
    ) -> AgentState:
        """Siblings are added together, so the policy knows of them all before their first step."""
        history = session.history
        start = history.current_start(start, tree.woke_at)
        if start.trial and caller and not _came_before_waking(tree, caller):
            start = start._replace(trial=None)
        is_new = (tree.first or not tree.waking) and not (caller and caller.replayed)
        if is_new and start.agent not in history.journals:
            tree.unrun[start.agent] = 0
        version = upgrades.version_to_run(history, start.offer, self._state.versions)
        agent = AgentState(start, version, session, f"{start.uid}/{start.agent}", caller)
        if again := history.restarts.get(start.agent):
            agent.last_cancel = again.last_cancel
            homes.inherit(agent, history.carried.get(start.agent, carried.NOTHING))
        for entry in history.journals.get(start.agent, ()):
            if entry.timing is not None:
                agent.steps_done += 1
            elif entry.index == CANCEL_INDEX:
                agent.cancels += 1
                if caller is not None:
                    agent.last_cancel = max(agent.last_cancel, entry.fingerprint, 1)
                else:
                    session.cancelled_at = session.cancelled_at or entry.at
            elif session.cancelled_at and entry.fingerprint == _RECEIVE and entry.status is OK:
                session.forget_cancel()
        # No replay shows the objects that only children which have ended called.
        agent.states = dict.fromkeys(history.loans.get(start.agent, ()))
        tree.live[start.agent] = agent
        agent.cause, agent.cause_at = _end_index(start.first_index), start.at
        if tree.heard and (copied := copies.take_over(tree, agent, self._outbox)):
            self._state.counters["agents_from_copies"] += 1
            agent = copied
        elif _can_wait(tree, agent):
            self._state.counters["replays_put_off"] += 1
            tree.dormant[agent] = None
        else:
            tree.unlaunched.append(agent)
        if session.turn is not None:
            self._turns.join(agent)
        return agent

    def call(self, tree: AgentTree, future: FutureState) -> None:
        """Start the agent that a call names, or pass the call's cancellation on to it."""
        parent, call = future.owner, future.call
        path = f"{parent.start.agent}.{call.index}"
        if (child := tree.live.get(path)) is None:
            child = self.add(parent.session, tree, child_start(parent.start, call), future)
        if future.cancels > child.last_cancel:  # A replay repeats none that the child has had.
            child.last_cancel = future.cancels
            self.cancel(child, future.cancels)
            if child in tree.dormant:
                del tree.dormant[child]
                tree.unlaunched.append(child)

    def rouse(self, tree: AgentTree) -> None:
        for agent in [agent for agent in tree.dormant if not _can_wait(tree, agent)]:
            del tree.dormant[agent]
            tree.unlaunched.append(agent)

    def launch(self, session: SessionState, tree: AgentTree) -> None:
        """While many of the session's calls wait, so do the agents that would make more. But a
        result that waits for its agent's replay can be what holds those calls up."""
        has_results = tree.heard is not None and tree.heard.results
        crowded = tree.calls_waiting >= PENDING_CALLS_MAX and not has_results
        while tree.unlaunched and tree.starting < LAUNCHES_MAX:
            if crowded and not tree.unlaunched[0].cancelled:
                return
            agent = tree.unlaunched.popleft()
            if agent.caller is not None and tree.unrun.get(agent.start.agent) == 0:
                self._start_clock(agent)
            journal = list(session.history.journals.get(agent.start.agent, ()))
            agent.launched, agent.unfed = True, len(journal) + 1
            tree.starting += 1
            tree.unfed += agent.unfed
            replaying = bool(journal) or (tree.waking and not tree.first)
            replaying |= agent.caller is not None and agent.caller.replayed
            self._outbox.append(StartAgent(agent, journal, replaying))

    def _start_clock(self, child: AgentState) -> None:
        """Its timers would otherwise be spent by the time that it waited for its turn."""
        start, at = child.start, self._proposals.wall(child.session)
        if at > start.at + LATE_START_S and start.loop_rules >= EXACT_RULES:
            child.start, child.cause_at = start._replace(at=at), at
            self._proposals.propose_premise(child.session, Began(start.agent, at))

    def offer_for(self, session: SessionState) -> Offer | None:
        return upgrades.offer_for(session.history, self._state.offered_version(session.history))

    def restart(self, tree: AgentTree, record: Restarted | Upgraded) -> None:
        path, spent = (
            (record.agent, record.cancels_spent) if type(record) is Restarted else (ROOT, 0)
        )
        agent = tree.live[path]
        self._spare_carried(agent)
        self._retire(tree, agent, finished=True)
        if agent.caller is not None:
            agent.caller.replayed = False  # No earlier run can have begun this one.
        offer = None if agent.caller else self.offer_for(agent.session)
        trial = Trial(False, False, has_moved=True) if agent.session.history.moved_at_rest else None
        start = agent.start._replace(trial=trial, offer=offer)
        again = self.add(agent.session, tree, start, agent.caller)
        again.cancels, again.uncommitted = agent.cancels - spent, agent.uncommitted
        again.last_cancel = agent.last_cancel
        if agent.cancelled and not again.cancelled and agent.caller is None:
            agent.session.forget_cancel()

    def _spare_carried(self, agent: AgentState) -> None:
        """Its restart has committed. What that carries must not end with the run."""
        history, path = agent.session.history, agent.start.agent
        for number in history.loans.get(path, ()):
            agent.states.pop(number, None)
        labels = history.carried.get(path, carried.NOTHING).chats
        numbers = {label.home.number for label in labels if label.home}
        agent.homes = [each for each in agent.homes if each[0].number not in numbers]
        for number in numbers:
            agent.chats.pop(number, None)
            self._state.chats.pop(agent.key("#", number), None)

    def cancel(self, agent: AgentState, digest: int = 0) -> None:
        """`digest` is the `request_digest` of a client's request, or a child's `last_cancel`."""
        restarts = agent.ended is not None and agent.ended.status is OutcomeStatus.RESTARTED
        if (not agent.cancelled or _may_cancel_again(agent)) and (restarts or not agent.ending):
            agent.cancels += 1
            at = self._proposals.wall(agent.session)
            if agent.caller is None:
                agent.session.cancelled_at = agent.session.cancelled_at or at
            entry = Entry(agent.start.agent, CANCEL_INDEX, digest, OutcomeStatus.CANCELLED, b"", at)
            if digest and agent.caller is None:
                agent.session.posting[cancel_id(digest)] = 0
            self._proposals.enter(agent, entry)

    # Entries go to an agent, and calls come back

    def deliver(self, session: SessionState, tree: AgentTree, entry: Entry) -> None:
        """The entry has committed."""
        agent = tree.live[entry.agent]
        agent.uncommitted -= 1
        if (future := agent.futures.get(entry.index)) is not None:
            span = future.span  # Its agent may be parked before it has had the entry.
            span.finished_at, span.status, span.timing = entry.at, entry.status, entry.timing
            span.committed_at = session.wall(self._state.now, self._state.wall)
            agent.steps_done += entry.timing is not None
            if future.call.kind is _AGENT:
                if (child := tree.live.get(f"{entry.agent}.{entry.index}")) is not None:
                    self._retire(tree, child, finished=True)
            else:
                self._calls.release(tree, future, drop=True)
                if session.turn is None and span.name != TIMEOUT and span.kind != "receive":
                    self._turns.prolong(session)
                elif span.resumed_at and _was_held_up(span):
                    self._turns.timelines.store_agent(agent)  # The shard often moves again soon.
        if agent.launched and not session.finishing:  # or it finds the entry in its journal
            agent.unfed += 1
            tree.unfed += 1
            self._outbox.append(FeedAgent(agent, entry))

    def on_ran(self, agent: AgentState, tree: AgentTree, ran: AgentRan) -> None:
        if replaying := agent.replayed_spans is not None:
            self._state.counters["steps_replayed"] += 1
        if (entry := ran.entry) is not None:
            if entry.index != CANCEL_INDEX:
                self._close_future(tree, agent, entry)
            else:
                if not agent.cancels_heard:
                    _mark(agent, CANCEL, CANCEL_INDEX, entry.at)
                agent.cancels_heard += agent.ended is None
            agent.cause, agent.cause_at = entry.index, entry.at
        for call in ran.calls:
            future = self._open_future(agent, call)
            if not replaying:
                if len(spans := agent.session.spans) < TURN_SPANS_MAX:
                    spans.append(future.span)
                    agent.spans.append(future.span)
                tree.todo.append(future)
        if ran.cancels:
            _note_cancels(agent, tree, ran)
        if ran.decided is not None:
            add_decision(agent.decided, *ran.decided)
            if not replaying:
                self._store_decisions(agent)
        agent.mid_step = ran.more
        if ran.more:
            return
        agent.unfed -= 1
        tree.unfed -= 1
        agent.restarting = ran.restarting
        if ran.returned:
            _note_return(agent)
        if agent.queued and not agent.is_behind:
            self._proposals.release_queued(agent)
        if ran.unread or ran.unhandled is not None or agent.session.holding:
            _note_loose_ends(agent, ran)
        if replaying and not agent.unfed:
            self._caught_up(tree, agent)
            if tree.in_doubt and not ran.plain:
                tree.refusal, tree.doubt_shown = upgrades.why_in_doubt(agent.start), True
                return
        agent.ended = agent.ended or ran.ended
        if agent.ended is not None and agent.replayed_spans is None and not agent.ending:
            self._end(tree, agent, agent.ended)

    def _store_decisions(self, agent: AgentState) -> None:
        """The log keeps a session's order, so nothing that follows from them commits first."""
        for step, value in agent.decided.items():
            self._proposals.propose_premise(agent.session, Decided(agent.start.agent, step, value))
        agent.decided.clear()

    def _open_future(self, agent: AgentState, call: Call) -> FutureState:
        span = Span(agent.start.agent, call.index, call.kind, call.name, call.after, call.at)
        span.cause = agent.cause
        if call.kind is _SLEEP:  # Its timer may be older, and have waited behind another.
            span.ready_at, span.name = (
                agent.cause_at,
                TIMEOUT if call.args == OF_A_TIMEOUT else call.name,
            )
            span.due_at = call.at
            span.cause = call.after[0] if call.after else _end_index(agent.start.first_index)
        future = agent.futures[call.index] = FutureState(agent, call, span, self._state.now)
        if (chat := call.chat) is not None:
            if agent.homes and chat.number not in agent.chats:
                homes.claim(agent, chat)
            agent.chats[chat.number] = chat
            transcript = chat.transcript
            future.digests = transcript.digests
            future.prompt = len(transcript.messages), transcript.digests[-1]
            if agent.results:
                excerpts.share(agent.results, transcript.messages[-len(agent.results) - 1 :][::-1])
                agent.results.clear()
        elif call.lent is not None:
            assert agent.session.tree is not None
            agent.session.tree.live[call.lent[0]].states.setdefault(call.lent[1], None)
        elif call.object is not None:
            agent.states.setdefault(call.object.number, None)
        return future

    def _close_future(self, tree: AgentTree, agent: AgentState, entry: Entry) -> None:
        """The agent has had the entry."""
        if (future := agent.futures.pop(entry.index, None)) is None:
            return
        call, span = future.call, future.span
        span.finished_at, span.status, span.timing = entry.at, entry.status, entry.timing
        if (spans := agent.replayed_spans) is not None:
            span.committed_at = entry.at
            if entry.at > tree.spans_from and len(spans) < TURN_SPANS_MAX:
                spans.append(span)
        if call.chat is not None:
            if entry.status is OK and entry.timing is not None:
                _note_home(future, entry.timing.instance)
                homes.note_answer(agent, future)
        elif len(entry.value) >= excerpts.VALUE_BYTES_MIN:
            entry.value = bytes(entry.value)  # After a replay it points into the earlier chat.
            agent.results.append(entry)
            del agent.results[: -excerpts.ENTRIES_MAX]
        if (item := call.object) is None:
            return
        checkpoints.retry_drops(self._state, agent.session, tree)
        if entry.state_version and item.state_version == entry.state_version:
            if (earlier := agent.states[item.number]) is not None:
                agent.session.history.drop_state(earlier)
            agent.states[item.number] = entry
        elif call.lent is not None and agent.session.history.loan(call.lent).saved:
            maker, number = call.lent
            if before_loan := tree.live[maker].states.get(number):
                agent.session.history.drop_state(before_loan)

    def _caught_up(self, tree: AgentTree, agent: AgentState) -> None:
        """Only now is it known which of its calls the journal leaves open."""
        session, spans, futures = agent.session, agent.replayed_spans, agent.futures.values()
        assert spans is not None
        agent.replayed_spans = None
        self._store_decisions(agent)
        tree.starting -= 1
        replayed = tree.unrun.pop(agent.start.agent, None) != 0
        spans += map(attrgetter("span"), futures)
        spans.sort(key=attrgetter("index"))
        del spans[max(TURN_SPANS_MAX - len(session.spans), 0) :]
        session.spans += spans
        agent.spans += spans
        resumed_at = self._proposals.wall(session) if tree.waking and not tree.first else 0.0
        for future in futures:
            future.ready_s, future.span.resumed_at = self._state.now, resumed_at
            future.replayed = replayed
        tree.todo.extend(futures)
        if agent.caller is None:
            tree.known = NO_LOOSE_ENDS
            notify(self._outbox, session)

    def release_ends(self, tree: AgentTree) -> None:
        for agent, ended in list(tree.ends.items()):
            self._end(tree, agent, ended)
            if agent.ending and self._state.proposed_bytes >= UNJUDGED_BYTES_MAX:
                return  # The rest follow once that has committed, and space has been judged.

    def _has_room(self, session: SessionState, ended: RunEnded) -> bool:
        """An end frees a journal, and may be all that can lift a pause. So ends go on in a pause,
        until their tenant has passed a second, higher share."""
        size = ended.size
        if session.tenant not in self._state.overdrawn or session.is_gateway:
            return True
        return size <= SMALL_END_BYTES or self._state.may_store(session, size)

    def _end(self, tree: AgentTree, agent: AgentState, ended: RunEnded) -> None:
        session, proposals = agent.session, self._proposals
        if ended.upgrades:
            assert agent.start.offer is not None
            agent.ending, version = True, agent.start.offer.version
            return proposals.propose(session, Upgraded(version, self._rules_for(agent, version)))
        at = proposals.wall(session)
        if ended.status is OutcomeStatus.RESTARTED and agent.cancels > _cancels_spent(agent):
            # If it never waits between restarts, it would never get to hear of the cancellation.
            ended = RunEnded(OutcomeStatus.CANCELLED, b"null", ended.next_index)
        if not self._has_room(session, ended):
            if not proposals.gives_up(session):
                tree.ends[agent] = ended
                return
            status, value = OutcomeStatus.FAILED, proposals.no_room(session).value
            if agent.caller is None:
                status, value = OutcomeStatus.CANCELLED, b"null"
            ended = RunEnded(status, value, ended.next_index)
        tree.ends.pop(agent, None)
        agent.ending = True
        self._calls.live.on_ending(session)
        restarts = ended.status is OutcomeStatus.RESTARTED
        if ended.status is OK and agent.end_cause is not None:
            agent.cause = agent.end_cause
        _mark(agent, RESTART if restarts else END, _end_index(ended.next_index), at)
        if restarts or agent.caller is not None:
            self._turns.timelines.store_agent(agent)
        else:
            self._turns.timelines.store_all(session, stopped=True)
        if session.holding:
            self._leave(session, agent.start.agent, ended.status)
        if restarts:
            proposals.propose(session, self._restarted(agent, ended, at))
        elif agent.caller is None:
            proposals.propose(session, Finished(_ENDINGS[ended.status], ended.value, at))
            session.finishing = True
        else:
            proposals.settle(agent.caller, ended.status, ended.value)

    def _rules_for(self, agent: AgentState, version: str) -> int:
        """Only when the first agent restarts is nothing of the session left to replay."""
        frozen = version in self._state.previous  # Nobody adapts it to new rules.
        return LOOP_RULES if agent.caller is None and not frozen else agent.start.loop_rules

    def _restarted(self, agent: AgentState, ended: RunEnded, at: float) -> Restarted:
        rules = self._rules_for(agent, agent.version), agent.start.loop_rules
        call = agent.caller.call.fingerprint if agent.caller else 0
        run = agent.start.agent, ended.value, ended.next_index, at
        record = Restarted(*run, *rules, "", _cancels_spent(agent), call, agent.last_cancel)
        if carried.needs_changes(ended):
            record.args, record.carries = _changes(agent, ended), True
        return record

    def _leave(self, session: SessionState, path: str, status: OutcomeStatus) -> None:
        left = session.holding.pop(path, NO_LOOSE_ENDS)
        if status is OutcomeStatus.RESTARTED:  # The next run gets its messages.
            left = LooseEnds(0, left.unhandled)
        if left != NO_LOOSE_ENDS:
            self._proposals.propose(session, Left(path, left))

    # Letting go

    def unrun(self, session: SessionState, tree: AgentTree) -> dict[str, int]:
        """For each agent, the first step that is sure to have had no effect."""
        steps = dict(tree.unrun)
        for path, agent in tree.live.items():
            if agent.replayed_spans is None and agent.ended is None:
                given = len(session.history.journals.get(path, ())) + 1
                steps[path] = given - agent.unfed + agent.mid_step
        return steps

    def freeze(self, tree: AgentTree) -> None:
        """Run no more of its code and take no more results, but do nothing that other nodes could
        see. The session's end is only proposed, and may never commit."""
        for agent in tree.live.values():
            self._stop(tree, agent)
            for future in agent.futures.values():
                self._calls.freeze(future)
        calls = (tree.todo, tree.held, tree.paused, tree.receivers, tree.questions, tree.loans)
        for queue in (
            *calls,
            tree.pinning,
            tree.unlaunched,
            tree.dormant,
            tree.withheld,
            tree.ends,
        ):
            queue.clear()

    def abandon(self, tree: AgentTree, for_good: bool) -> None:
        """Forget every agent. Unless `for_good`, their steps run on for whoever replays them."""
        for agent in reversed(list(tree.live.values())):
            for future in agent.futures.values():
                if future.step is not None or future.timer is not None:
                    self._calls.release(tree, future, drop=for_good)
            self._retire(tree, agent, finished=False, for_good=for_good)

    def _stop(self, tree: AgentTree, agent: AgentState) -> None:
        if agent.launched:
            tree.starting -= agent.replayed_spans is not None
            tree.unfed -= agent.unfed
            agent.launched, agent.unfed = False, 0
            self._outbox.append(StopAgent(agent))

    def _retire(
        self, tree: AgentTree, agent: AgentState, finished: bool, for_good: bool = True
    ) -> None:
        state = self._state
        del tree.live[agent.start.agent]
        self._stop(tree, agent)
        agent.futures.clear()
        for chat in agent.chats.values():
            key = agent.key("#", chat.number)
            state.chats.pop(key, None)
            if chat.home is not None:
                self._turns.drop_chat(agent.session, key, chat.home, for_good)
        for home, _, _ in agent.homes:
            key = agent.key("#", home.number)
            self._turns.drop_chat(agent.session, key, home.instance, for_good)
        if for_good and agent.states:
            objects = [agent.key("@", number) for number in agent.states]
            self._bindings.discard(agent.session, objects)
        self._turns.leave(agent, finished)


def _changes(agent: AgentState, ended: RunEnded) -> bytes:
    history, path = agent.session.history, agent.start.agent
    objects: dict[int, Entry | None] = dict.fromkeys(ended.objects)
    for number in objects:
        if (entry := agent.states.get(number)) and not history.loan((path, number)).saved:
            objects[number] = replace(entry, value=b"")
    old = history.carried.get(path, carried.NOTHING)
    given = agent.start.chats if old.chats else ()  # A child's first chats are its caller's.
    return carried.encode_changes(old, given, ended, homes.to_carry(agent, ended.chats), objects)


def _can_wait(tree: AgentTree, agent: AgentState) -> bool:
    """Its caller has replayed, so nothing in another journal can undo it."""
    if tree.heard is None or agent.caller is None or agent.cancelled or not agent.steps_done:
        return False
    return tree.heard.can_wait(agent.name) and not (tree.in_doubt or tree.cancelled_unseen)


def _came_before_waking(tree: AgentTree, call: FutureState) -> bool:
    """A cancellation may arrive during a replay, and the calls of its clean-up are new."""
    return call.replayed and (tree.rested_at is None or call.call.at <= tree.rested_at)


def _may_cancel_again(agent: AgentState) -> bool:
    last = agent.session.history.journals.get(agent.start.agent, [])[-REPEATED_CANCELS_MAX:]
    in_a_row = sum(entry.index == CANCEL_INDEX for entry in last)
    return agent.start.loop_rules >= EXACT_RULES and in_a_row < REPEATED_CANCELS_MAX


def _cancels_spent(agent: AgentState) -> int:
    """A run restarts only if it has carried on from each cancellation that it has had."""
    return agent.cancels_heard if agent.start.loop_rules >= EXACT_RULES else 0


def _was_held_up(span: Span) -> bool:
    took_s = (span.finished_at or 0.0) - span.ready_at
    return (
        span.timing is not None and took_s > span.timing.service_s + span.timing.queued_s + OUTAGE_S
    )


def _end_index(next_index: int) -> int:
    """Return the index of the span that marks the end of a run, and the start of the next."""
    return CANCEL_INDEX - 1 - next_index


def _mark(agent: AgentState, kind: str, index: int, at: float) -> None:
    if len(spans := agent.session.spans) < TURN_SPANS_MAX:
        spans.append(
            Span(agent.start.agent, index, kind, kind, (), at, at, at, OK, cause=agent.cause)
        )
        agent.spans.append(spans[-1])


def _note_cancels(agent: AgentState, tree: AgentTree, ran: AgentRan) -> None:
    cause, awaited = ran.interrupted or (None, ())
    is_first = True
    for index in ran.cancels:
        if (unwanted := agent.futures.get(index)) is not None:
            unwanted.unwanted, unwanted.span.cancelled_by = True, agent.cause
            unwanted.cancels += 1
            was_awaited = cause != agent.cause or index in awaited
            if is_first and was_awaited and unwanted.call.kind is not _SLEEP:
                unwanted.span.cancelled_first, is_first = True, False
            if agent.replayed_spans is None:
                tree.todo.append(unwanted)


def _note_return(agent: AgentState) -> None:
    if agent.end_cause is None:
        earlier = (n for n, future in agent.futures.items() if future.span.cause != agent.cause)
        agent.left_behind = frozenset(earlier)
    if agent.cause not in agent.left_behind:
        agent.end_cause = agent.cause


def _in_brief(place: int, failure: Failure) -> Failure:
    trace = failure.traceback[-TRACEBACK_CHARS_MAX:] if place < TRACEBACKS_MAX else ""
    return Failure(failure.kind[:UNHANDLED_CHARS_MAX], failure.message[:UNHANDLED_CHARS_MAX], trace)


def _note_loose_ends(agent: AgentState, ran: AgentRan) -> None:
    holding, path = agent.session.holding, agent.start.agent
    unhandled = holding.get(path, NO_LOOSE_ENDS).unhandled
    if ran.unhandled is not None:
        unhandled = tuple(starmap(_in_brief, enumerate(ran.unhandled[:UNHANDLED_MAX])))
    if ran.unread or unhandled:
        holding[path] = LooseEnds(ran.unread, unhandled)
    else:
        holding.pop(path, None)


def _note_home(future: FutureState, instance: str) -> None:
    """The instance holds the call's prompt and its reply. The agent may have cut the chat since."""
    chat, (count, digest) = future.call.chat, future.prompt
    assert chat is not None
    if chat.transcript.starts_with(count, digest):
        chat.home_count = min(count + 1, len(chat.transcript.messages))
    elif chat.home != instance:
        chat.home_count = 0
    chat.home = instance
