"""A standby's copy of another host's session: a replay whose journals have yet to end.

A copy's agents never reach the end of their replay, so none of their calls is acted on. At a
takeover the session wakes as any does. But where it would start an agent, it goes on from the
copy's, if that has had just the inputs that the new one would. See journal/standbys.md.
"""

from __future__ import annotations

from collections import deque
from dataclasses import dataclass, field
from typing import Protocol, cast

from stoker.host.core import upgrades
from stoker.host.core.effects import Outbox
from stoker.host.core.state import (
    AgentState,
    AgentTree,
    FutureState,
    HostState,
    SessionState,
    ShardState,
)
from stoker.host.execution.interface import (
    NO_END,
    AgentRan,
    ExtendAgent,
    FeedAgent,
    StartAgent,
    StopAgent,
)
from stoker.host.storage.history import History, child_start
from stoker.host.storage.records import (
    ROOT,
    Decided,
    Finished,
    Halted,
    Record,
    Replayed,
    Restarted,
    Stood,
    Upgraded,
)
from stoker.workflow.calls import CallKind, RunStart, Trial
from stoker.workflow.rules import EXACT_RULES

STARTS_MAX = 16
"""How many agents of one copy start at once."""
_CHANGE_EVERY_START = (Halted, Stood, Upgraded, Finished, Replayed)
_NO_SHARD = ShardState(-1, 0, owned=False)
"""Nothing can be proposed to it."""


class Agents(Protocol):
    """As in `agents.Agents`, whose replay a copy shares."""

    def add(
        self, session: SessionState, tree: AgentTree, start: RunStart, caller: FutureState | None
    ) -> AgentState: ...

    def on_ran(self, agent: AgentState, tree: AgentTree, ran: AgentRan) -> None: ...


@dataclass(slots=True, eq=False)
class CopyTree(AgentTree):
    """Its `unrun` is the owner's: no step runs here before it has there."""

    given: dict[AgentState, int] = field(default_factory=dict)
    """How many entries each run has been given, for as long as it is the copy's."""
    missing: dict[str, dict[str, None]] = field(default_factory=dict)
    """The paths of the agents that wait for a caller to make their calls, by that caller's."""
    startable: deque[str] = field(default_factory=deque)
    catching_up: set[AgentState] = field(default_factory=set)
    has_failed: bool = False
    """An agent has not repeated what it did on the owner, so only the history is kept."""
    is_broken: bool = False
    """The history may be half changed."""


def begin(id: str, history: History) -> SessionState:
    opened = history.opened
    copy = SessionState(id, opened.uid, opened.tenant, _NO_SHARD, history, None, 0.0)
    copy.tree = CopyTree(unrun=dict.fromkeys(history.journals, 0))
    return copy


def _tree(copy: SessionState) -> CopyTree:
    return cast(CopyTree, copy.tree)


def is_sound(copy: SessionState) -> bool:
    return not _tree(copy).is_broken


def is_behind(copy: SessionState) -> bool:
    """Some of its agents have yet to get through the journals that they began with."""
    return bool(_tree(copy).catching_up)


def inputs(start: RunStart, last_step: int) -> object:
    """All that a run depends on up to this step, besides its journal. The rest of a trial is read
    only at the journal's end, or by a step that decides. An empty decision only marks a place."""
    decided = {step: data for step, data in start.decided if data and step <= last_step}
    is_new_code = start.trial is not None and start.trial.is_new_code
    return start._replace(trial=None, decided=()), is_new_code, decided


def take_over(tree: AgentTree, new: AgentState, outbox: Outbox) -> AgentState | None:
    """Return the copy's agent, launched in the place of the `new` one, if it can stand for that."""
    if tree.heard is None or (copy := tree.heard.copy) is None:
        return None
    its_tree, session, path = _tree(copy), new.session, new.start.agent
    agent = its_tree.live.get(path)
    if agent is None or (given := its_tree.given.get(agent)) is None:
        return None
    is_same = agent.caller is new.caller and agent.version == new.version
    if not is_same or inputs(agent.start, given) != inputs(new.start, given):
        return None
    del its_tree.given[agent]
    agent.session, agent.start, agent.states = session, new.start, new.states | agent.states
    agent.steps_done, agent.cancels, agent.last_cancel = (
        new.steps_done,
        new.cancels,
        new.last_cancel,
    )
    spans = agent.replayed_spans or []
    agent.replayed_spans = [span for span in spans if (span.finished_at or 0) > tree.spans_from]
    session.spans += agent.spans
    if path in copy.holding:
        session.holding[path] = copy.holding[path]
    journal = session.history.journals.get(path, [])
    outbox.append(ExtendAgent(agent, len(journal)))
    outbox.extend(FeedAgent(agent, entry) for entry in journal[given:])
    agent.unfed += 1 + len(journal) - given
    tree.unfed += agent.unfed
    tree.starting += 1
    tree.live[path] = agent
    return agent


def _open_ended(start: RunStart) -> RunStart:
    """A copy is not judged, since its journal's end is not known."""
    return start._replace(trial=start.trial and start.trial._replace(entries=NO_END))


class Copies:
    def __init__(self, state: HostState, outbox: Outbox, agents: Agents) -> None:
        self._state, self._outbox, self._agents = state, outbox, agents

    def grow(self, copy: SessionState, records: list[Record], unrun: dict[str, int] | None) -> None:
        """Without `unrun` its agents are given nothing more, since a takeover follows."""
        tree, history = _tree(copy), copy.history
        if tree.is_broken:
            return
        try:
            tree.is_broken = True
            stirred = dict.fromkeys(tree.unrun)
            for record in records:
                if (entry := history.apply(record)) is not None:
                    stirred[entry.agent] = None
                    if entry.timing is None:  # if this is a child's result
                        self._stop(tree, f"{entry.agent}.{entry.index}")
                elif type(record) is Decided:
                    self._on_decided(copy, record)
                    stirred[record.agent] = None
                elif type(record) is Restarted:
                    self._stop(tree, record.agent)
                elif type(record) in _CHANGE_EVERY_START:
                    self._stop(tree, ROOT)
                    stirred |= dict.fromkeys(history.journals)
            tree.is_broken = False
            if unrun is None:
                tree.missing.clear()
                tree.startable.clear()
            elif self._can_run(copy):
                tree.unrun, tree.spans_from = unrun, history.traced_through or history.turn_times[0]
                for path in filter(history.journals.__contains__, stirred):
                    self._advance(copy, path)
                self._start_due(copy)
        except Exception:
            self._on_error(copy)

    def on_ran(self, agent: AgentState, ran: AgentRan) -> None:
        copy, tree = agent.session, _tree(agent.session)
        if ran.decided is not None or ran.bug:  # The owner's step did neither.
            return self.fail(copy)
        try:
            agent.unfed += 1  # so that its replay never ends
            self._agents.on_ran(agent, tree, ran)
            agent.unfed -= 1
            if not agent.unfed:
                tree.catching_up.discard(agent)
                tree.startable += tree.missing.pop(agent.start.agent, ())
                if tree.startable:
                    self._start_due(copy)
        except Exception:
            self._on_error(copy)

    def fail(self, copy: SessionState) -> None:
        self._state.counters["copies_failed"] += 1
        self.end(copy)

    def end(self, copy: SessionState) -> None:
        tree = _tree(copy)
        for agent in tree.given:
            agent.futures.clear()
            self._outbox.append(StopAgent(agent))
        for each in tree.given, tree.live, tree.missing, tree.startable, tree.catching_up:
            each.clear()
        tree.has_failed = True

    def _on_error(self, copy: SessionState) -> None:
        self._state.errors.report("a standby", "it dropped that copy", copy.id)
        _tree(copy).is_broken = True
        self.fail(copy)

    def _can_run(self, copy: SessionState) -> bool:
        history = copy.history
        has_stopped = history.finished or history.halted or history.parked_at
        if has_stopped or _tree(copy).has_failed or history.loop_rules < EXACT_RULES:
            return False
        return not upgrades.why_unknown(history, self._state.versions)

    def _on_decided(self, copy: SessionState, record: Decided) -> None:
        tree = _tree(copy)
        if (agent := tree.live.get(record.agent)) is None:
            return
        if record.value and record.step <= tree.given[agent]:  # It has run that step without.
            return self.fail(copy)
        decided, trial = copy.history.decided[record.agent], agent.start.trial
        trial = trial and trial._replace(recorded=max(decided))
        agent.start = agent.start._replace(decided=(*decided.items(),), trial=trial)
        self._outbox.append(ExtendAgent(agent, NO_END))

    def _advance(self, copy: SessionState, path: str) -> None:
        """Give the agent the entries that it may have, or see that it gets started."""
        tree = _tree(copy)
        if (agent := tree.live.get(path)) is not None:
            for entry in copy.history.journals[path][tree.given[agent] : _end(tree, path)]:
                tree.given[agent] += 1
                agent.unfed += 1
                self._outbox.append(FeedAgent(agent, entry))
            return
        while path != ROOT and (caller := path.rpartition(".")[0]) not in tree.live:
            tree.missing.setdefault(caller, {})[path] = None
            path = caller
        tree.startable.append(path)

    def _start_due(self, copy: SessionState) -> None:
        tree, history = _tree(copy), copy.history
        while tree.startable and len(tree.catching_up) < STARTS_MAX:
            path = tree.startable.popleft()
            is_wanted = path in history.journals or path in tree.missing
            if path in tree.live or not is_wanted or tree.unrun.get(path) == 0:
                continue
            caller_path, _, index = path.rpartition(".")
            if path == ROOT:
                trial = upgrades.trial_of(history, self._state.code, was_at_rest=False)
                trial = Trial(True, False) if trial and trial.is_new_code else None
                start, call = history.first_start(copy.name)._replace(trial=trial), None
            elif (caller := tree.live.get(caller_path)) is None:
                continue
            elif (call := caller.futures.get(int(index))) and call.call.kind is CallKind.AGENT:
                start, call.replayed = child_start(caller.start, call.call), True
            else:
                tree.missing.setdefault(caller_path, {})[path] = None
                continue
            agent = self._agents.add(copy, tree, start, call)
            tree.unlaunched.clear()
            journal = history.journals.get(path, [])[: _end(tree, path)]
            agent.start, agent.launched = _open_ended(agent.start), True
            agent.unfed, tree.given[agent] = len(journal) + 1, len(journal)
            tree.catching_up.add(agent)
            self._outbox.append(StartAgent(agent, journal, True, is_open=True))

    def _stop(self, tree: CopyTree, path: str) -> None:
        """Stop an agent and those below it. Their entries have just been emptied."""
        stopping = [path]
        while stopping:
            tree.missing.pop(path := stopping.pop(), None)
            if (agent := tree.live.pop(path, None)) is not None:
                stopping += (f"{path}.{index}" for index in agent.futures)
                del tree.given[agent]
                tree.catching_up.discard(agent)
                agent.session.holding.pop(path, None)
                agent.futures.clear()
                self._outbox.append(StopAgent(agent))


def _end(tree: CopyTree, path: str) -> int:
    """How many of an agent's entries may be run. Step 0 is its start."""
    return max(tree.unrun.get(path, NO_END) - 1, 0)
