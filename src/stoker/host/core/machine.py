"""The host's core: one event at a time goes in, and effects gather in the outbox."""

from collections import deque
from collections.abc import Callable
from math import inf
from typing import Any, cast

from stoker.host.core import events as ev
from stoker.host.core import invariants
from stoker.host.core.agents import Agents
from stoker.host.core.bindings import Bindings
from stoker.host.core.calls import CallHandler
from stoker.host.core.copies import Copies, CopyTree
from stoker.host.core.direct import DirectSteps
from stoker.host.core.dispatch import Dispatch
from stoker.host.core.effects import Outbox, Show, WakeAt
from stoker.host.core.proposals import Proposals
from stoker.host.core.reports import StepReports
from stoker.host.core.salts import Salts
from stoker.host.core.sessions import SessionHandler
from stoker.host.core.state import (
    UNJUDGED_BYTES_MAX,
    AgentState,
    FutureState,
    HostState,
    SessionState,
    StepState,
)
from stoker.host.core.trials import answer_trial
from stoker.host.core.turns import Turns
from stoker.host.execution.interface import AgentParked, AgentRan
from stoker.host.storage.files import warm_until
from stoker.host.storage.records import Finished, Rebound, Record
from stoker.protocol.outcomes import Entry
from stoker.protocol.steps import Done, Kept, Moved, Need, Released, Returned, Texts, Trial
from stoker.workflow.calls import AgentFailed, Parked

BROKEN = "Stoker failed to run it: see the host's log"
TIMERS_AT_ONCE = 256
IDLE_SESSION_SHARE = 1 / 8
"""Unloading a working session takes a millisecond or two, and an idle one this share of that."""


class HostCore:
    """The shell may read `state`. It performs and removes the effects in `outbox`."""

    def __init__(self, state: HostState) -> None:
        self.state = state
        self.outbox: Outbox = deque()
        self.failed: ev.Event | None = None
        """The last event whose handling raised. It may not have taken effect."""
        self._handling = False
        self._wake_s = inf

        outbox, salts = self.outbox, Salts(state.tenants)
        proposals, turns = Proposals(state, outbox), Turns(state, outbox)
        self._proposals, self._timelines = proposals, turns.timelines
        self._dispatch = dispatch = Dispatch(state, outbox, proposals, self._guard)
        self.live = dispatch.live
        self._reports = reports = StepReports(state, outbox, proposals, dispatch)
        self._bindings = bindings = Bindings(state, outbox, proposals, dispatch)
        self._calls = calls = CallHandler(state, proposals, dispatch, reports, turns)
        self._agents = agents = Agents(state, outbox, proposals, bindings, turns, calls)
        self._sessions = sessions = SessionHandler(
            state, outbox, proposals, bindings, turns, calls, agents, salts
        )
        self._copies = copies = Copies(state, outbox, agents)
        self._direct = direct = DirectSteps(state, outbox, dispatch, salts, proposals)
        self._handlers: dict[type, Callable[[Any], None]] = {
            ev.ShardTaken: self._on_shard_taken,
            ev.ShardRead: self._on_shard_read,
            ev.ShardLeaving: lambda e: turns.timelines.store_due(e.shard),
            ev.ShardLost: self._on_shard_lost,
            ev.Unload: self._on_unload,
            ev.RecordsCommitted: self._on_committed,
            ev.OpenRequested: lambda e: sessions.open(e.shard, e.id, e.opened),
            ev.Loaded: lambda e: sessions.load(e.shard, e.id, e.history),
            ev.Recovered: self._on_recovered,
            ev.CopyGrew: lambda e: copies.grow(e.copy, e.records, e.unrun),
            ev.CopyEnded: lambda e: copies.end(e.copy),
            ev.Replay: lambda e: sessions.replay(e.session, e.whole),
            ev.ReadFailed: lambda e: sessions.park_unreadable(e.shard, e.id, e.error),
            ev.EvictRequested: lambda e: sessions.evict(e.session),
            ev.Deleted: self._on_deleted,
            ev.Wake: lambda e: sessions.wake(e.session),
            ev.Post: lambda e: sessions.post(e.session, e.message_id, e.value, e.digest),
            ev.AnswerRequested: lambda e: calls.answer(e.future, e.question, e.value, e.digest),
            ev.CancelRequested: lambda e: sessions.cancel(e.session, e.request_id),
            ev.CloseRequested: lambda e: sessions.close(e.session, "closed"),
            ev.Unpark: lambda e: sessions.resume(e.session, e.request_id, e.abandons_turn),
            ev.DropEventsRequested: lambda e: sessions.drop_events(e.session, e.through),
            ev.KeepRequested: lambda e: proposals.propose(e.session, e.kept),
            ev.Borrowed: lambda e: sessions.pins.on_borrowed(e.future, e.files, e.kind, e.why),
            ev.Listen: self._on_listen,
            ev.Watch: self._on_watch,
            ev.ReleaseSandbox: lambda e: bindings.release(e.session),
            ev.ResumeDeferred: self._on_resume,
            ev.DirectCalled: direct.begin,
            ev.CallerLeft: direct.leave,
            AgentRan: self._on_ran,
            AgentParked: self._on_parked,
            Done: reports.on_done,
            Kept: reports.on_kept,
            Need: reports.on_need,
            Returned: reports.on_returned,
            Moved: reports.on_moved,
            Texts: self._on_texts,
            Trial: self._on_trial,
            Released: bindings.on_released,
            ev.Reported: lambda e: state.fleet.on_report(e.address, e.report, state.now),
            ev.Claimed: lambda e: reports.on_claimed(e.instance, e.keys, e.round),
            ev.RoundBegan: lambda _: reports.begin_round(),
            ev.MembershipChanged: self._on_membership,
            ev.Directed: self._on_directed,
            ev.TenantsPaused: self._on_paused,
            ev.TurnsLimited: lambda e: turns.line.limit(e.most),
            ev.MemoryReviewed: lambda e: turns.rations.review(e.room, e.is_short),
            ev.Tick: self._on_tick,
            ev.TimeUp: self._on_time_up,
            ev.Flush: self._on_flush,
        }

    def handle(self, event: ev.Event, now: float, wall: float) -> None:
        assert not self._handling, "the core is never entered twice"
        self._handling = True
        state = self.state
        state.now, state.wall, state.proposed_bytes = now, wall, 0
        try:
            self._handlers[type(event)](event)
        except Exception:
            if (session := self._session_of(event)) is None:
                raise
            self._set_aside(session)
            self.failed = event
        while state.stirred or state.leases_due:
            self._follow_up()
        if state.timers.earliest_s < self._wake_s:
            self._wake_s = state.timers.earliest_s
            self.outbox.append(WakeAt(self._wake_s))
        self._handling = False

    def check_invariants(self) -> None:
        invariants.check(self.state)

    # Errors in the host's own code

    def _session_of(self, event: ev.Event) -> SessionState | None:
        """The one session that an event concerns, if there is one."""
        match event:
            case ev.DirectCalled(caller=caller):
                return caller.step.session if caller.step else None
            case ev.AnswerRequested(future):
                return future.owner.session
            case ev.Loaded(shard, id):
                return shard.sessions.get(id)
            case Released():
                return self.state.bound.get(event.session)
            case Done() | Kept() | Need() | Returned() | Moved() | Trial():
                return step.session if (step := self.state.steps.get(event.key)) else None
        return getattr(event, "session", None)

    def _guard(self, session: SessionState, work: Callable[..., None], *args: Any) -> None:
        try:
            work(*args)
        except Exception:
            self._set_aside(session)

    def _set_aside(self, session: SessionState) -> None:
        """Running this session has raised. What has committed is sound, so it is parked, and the
        host's other sessions go on. A failure in what they share, such as applying a commit, is
        not caught: then memory cannot be trusted, and another host must take over."""
        runs = not (session.finishing or session.parked)
        self.state.errors.report("a session", "it stopped running that", session.id * runs)
        if session.caller is not None:
            self._direct.fail(session.caller, BROKEN)
        elif runs and session.shard.sessions.get(session.id) is session:
            self._sessions.park(session, Parked(BROKEN))

    def _advance(self, session: SessionState, its_turn: bool = False) -> None:
        self._guard(session, self._sessions.advance, session, its_turn)

    def _follow_up(self) -> None:
        state = self.state
        stirred, state.stirred = state.stirred, {}
        for session in stirred:
            if session.caller is not None:
                self._guard(session, self._direct.answer, session.caller)
                continue
            tree = session.tree if state.proposed_bytes >= UNJUDGED_BYTES_MAX else None
            if tree is not None and (tree.todo or tree.withheld or tree.ends):
                self._sessions.defer(session, tree)  # Space is judged only between events.
            else:
                self._advance(session)
        if state.leases_due:
            due, state.leases_due = state.leases_due, {}
            for session in due:
                try:
                    self._bindings.advance(session)
                except Exception:
                    self._set_aside(session)
                    state.leases_stuck[session] = None  # Its binding must still end.

    # Shards

    def _on_shard_taken(self, event: ev.ShardTaken) -> None:
        self.state.shards[event.shard.number] = event.shard

    def _on_shard_read(self, event: ev.ShardRead) -> None:
        event.shard.rows.add_all(event.rows)
        event.shard.backlog.add(event.backlog, event.ids)
        event.shard.live += event.live

    def _on_shard_lost(self, event: ev.ShardLost) -> None:
        shard = self.state.shards.pop(event.shard.number)
        shard.owned, shard.abandoned = False, list(shard.sessions.values())
        shard.sessions.clear()
        shard.rows.clear()
        shard.backlog.clear()

    def _on_unload(self, event: ev.Unload) -> None:
        abandoned, count = event.shard.abandoned, event.count
        while abandoned and count > 0:
            session = abandoned.pop()
            count -= 1 if session.turn else IDLE_SESSION_SHARE
            self._sessions.forget(session)

    def _on_committed(self, event: ev.RecordsCommitted) -> None:
        records: list[tuple[SessionState, Record, int]] = []
        answered: list[StepState] = []
        for shard, items, weights in event.batches:
            for number, (id, record) in enumerate(items if shard.owned else ()):
                session = shard.sessions[id]
                records.append((session, record, weights[number]))
                if type(record) is Entry and record.timing is not None and session.tree:
                    future = session.tree.live[record.agent].futures.get(record.index)
                    if future is not None and future.step is not None:
                        answered.append(future.step)
        if answered:
            self._dispatch.finish_answered(answered)
        for session, record, size in records:
            applied = len(session.uncompacted)
            try:
                self._sessions.on_committed(session, record, size)
            except Exception:
                # Compaction would save a history that is half changed, and parking would neither
                # end a session nor mend its binding.
                if len(session.uncompacted) == applied or type(record) in (Finished, Rebound):
                    raise
                self._set_aside(session)

    # Agents

    def _on_recovered(self, event: ev.Recovered) -> None:
        shard = event.shard
        try:
            self._sessions.recover(shard, event.id, event.history, event.row, event.tail)
            self.live.on_recovered(event.history, event.replies)
        except Exception:
            if event.id in shard.backlog:
                raise
            self._set_aside(shard.sessions[event.id])

    def _on_ran(self, ran: AgentRan) -> None:
        agent = ran.task
        assert type(agent) is AgentState
        session = agent.session
        tree = session.tree
        assert tree is not None and agent.launched
        if not session.finishing and session.shard.owned:
            if ran.bug and session.history.has_rested and not session.cancelled_at:
                return self._sessions.park(session, AgentFailed(agent.start.name, ran.bug))
            self._guard(session, self._agents.on_ran, agent, tree, ran)
            if agent.replayed_spans is None:
                self._advance(session)
        elif type(tree) is CopyTree:
            self._copies.on_ran(agent, ran)

    def _on_parked(self, parked: AgentParked) -> None:
        session = cast(AgentState, parked.task).session
        if type(session.tree) is CopyTree:
            self._copies.fail(session)
        elif not session.finishing:
            self._sessions.park(session, parked.reason)

    def _on_deleted(self, event: ev.Deleted) -> None:
        if (unreadable := event.shard.unreadable.get(event.id)) is not None:
            event.shard.live -= unreadable.is_live  # Any other session has ended first.
        self._sessions.delete(event.shard, event.id)

    def _on_resume(self, event: ev.ResumeDeferred) -> None:
        self._advance(event.session, its_turn=True)
        self._dispatch.flush()

    def _on_flush(self, _: ev.Flush) -> None:
        self._dispatch.flush()
        self._poll_policy()

    def _on_paused(self, event: ev.TenantsPaused) -> None:
        state = self.state
        freed, state.paused = state.paused.keys() - event.reasons.keys(), event.reasons
        freed |= state.overdrawn - event.overdrawn
        state.overdrawn = event.overdrawn
        for shard in state.shards.values() if freed else ():
            for session in shard.sessions.values():
                if session.tenant in freed:
                    self._sessions.unpause(session)

    # The fleet

    def _on_trial(self, trial: Trial) -> None:
        self._reports.on_trial(trial)
        answer_trial(self.state, self.outbox, trial)

    def _on_texts(self, texts: Texts) -> None:
        for tokens in self.live.take_steady(texts.pieces):
            if (step := self._dispatch.streaming(tokens)) is None:
                self.live.on_early(tokens)
            elif (caller := step.session.caller) is None:
                self._guard(step.session, self.live.on_tokens, step, tokens)
            else:
                self.outbox.append(Show(caller, tokens))

    def _on_listen(self, event: ev.Listen) -> None:
        self._on_watch(ev.Watch(event.session.uid, (), 0, event.session))

    def _on_watch(self, event: ev.Watch) -> None:
        if event.session:
            event.session.was_watched = True
        if event.change >= 0 and not (event.session and event.session.is_gateway):
            self.live.note_viewer(self.state.wall)
        if self.live.on_viewer(event.uid, event.agents, event.change) and event.session:
            self.live.follow_steps(event.session)

    def _on_membership(self, event: ev.MembershipChanged) -> None:
        self.state.fleet.on_membership(event.members, event.draining, self.state.now)
        self._bindings.review_all()

    def _on_directed(self, event: ev.Directed) -> None:
        state = self.state
        state.policy.on_directive(event.directive, state.now)
        if event.directive.warning:
            state.errors.warnings["planner"] = event.directive.warning
        else:
            state.errors.warnings.pop("planner", None)

    def _poll_policy(self) -> None:
        state = self.state
        self._dispatch.poll_policy()
        for turn in state.policy.rebinds(state.now):
            if (session := state.working.get(turn.session)) and not warm_until(session.history):
                self._bindings.release(session)

    # Time

    def _on_tick(self, tick: ev.Tick) -> None:
        state = self.state
        if tick.stalled:
            state.fleet.excuse(state.now)
        if lost := state.fleet.take_lost(state.now):
            state.counters["instances_lost"] += len(lost)
            self._bindings.review_all()
            self._dispatch.recall_from(lost)
        state.leases_due.update(state.leases_stuck)
        state.leases_stuck.clear()
        self._dispatch.flush()
        self._dispatch.send_drops()
        self._dispatch.place_waiting()
        self._reports.fetcher.tick()
        for session in self._proposals.overdue():
            self._sessions.unpause(session)
        self._calls.review_fan_outs()
        self._direct.tick()
        self.live.tick()
        self._timelines.tick()
        self._poll_policy()

    def _on_time_up(self, event: ev.TimeUp) -> None:
        state, self._wake_s = self.state, inf
        for _count in range(TIMERS_AT_ONCE):
            match state.timers.take_due(max(state.now, event.at_s)):
                case None:
                    return
                case StepState() as step:
                    self._guard(step.session, self._dispatch.route, step)
                case FutureState() as future:
                    self._guard(future.owner.session, self._calls.ring, future)
                case session:
                    self._guard(session, self._bindings.on_waited_out, session)
