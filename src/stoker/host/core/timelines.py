"""Stores the spans of a session's calls, so that any of its turns can be explained later.

A replay makes the spans of a live agent again. So they must be stored only with the record that
drops its journal, and otherwise wait for a quiet moment. See journal/true-causes.md.
"""

from collections.abc import Iterable

from stoker.host.core.effects import Append, Outbox
from stoker.host.core.state import AgentState, HostState, SessionState, ShardState
from stoker.host.storage.history import weight
from stoker.host.storage.log import is_large
from stoker.host.storage.packing import pack, unpack
from stoker.host.storage.records import Traced
from stoker.observe.causes import is_resting
from stoker.protocol.requests import Span

STORE_AFTER_S = 1.0
"""The wait after a turn's end. A commit of its own at once would delay a quick next turn."""
SPANS_A_RECORD = 250
_LONG_WAITS = ("sleep", "question")


class Timelines:
    def __init__(self, state: HostState, outbox: Outbox) -> None:
        self._state = state
        self._outbox = outbox
        self._due_s: dict[SessionState, float] = {}

    def store_soon(self, session: SessionState) -> None:
        session.touched_s = self._state.now  # It must not leave memory first.
        self._due_s.setdefault(session, self._state.now + STORE_AFTER_S)

    def tick(self) -> None:
        for session, due_s in list(self._due_s.items()):
            if due_s > self._state.now:
                return
            del self._due_s[session]
            self.store_all(session, stopped=False)

    def store_due(self, shard: ShardState) -> None:
        """A replay on the next owner would make these spans again without their waits."""
        for session in [each for each in self._due_s if each.shard is shard]:
            del self._due_s[session]
            self.store_all(session, stopped=False)

    def store_all(self, session: SessionState, stopped: bool) -> None:
        """Unless it is being `stopped`, its open steps alone are not worth a record."""
        if (tree := session.tree) is None or not self._may_store(session):
            return
        agents, through = tree.live.values(), 0.0 if tree.waking else session.history.updated_at
        news = (
            span.status is not None
            or (span.kind in _LONG_WAITS and span.ready_at > session.history.traced_through)
            for agent in agents
            for span in agent.spans
        )
        if stopped or any(news):
            self._store(session, _take(agents), through, session.turn_age(self._state.now))

    def store_agent(self, agent: AgentState) -> None:
        if self._may_store(agent.session):
            self._store(agent.session, _take([agent]))

    def _may_store(self, session: SessionState) -> bool:
        paused = session.tenant in self._state.paused
        return session.shard.owned and not (session.finishing or paused)

    def _store(
        self,
        session: SessionState,
        spans: list[Span],
        through: float = 0.0,
        turn_s: float = 0.0,
    ) -> None:
        state = self._state
        runs = [spans[at : at + SPANS_A_RECORD] for at in range(0, len(spans), SPANS_A_RECORD)]
        for run in runs:
            since, now = min(span.ready_at for span in run), session.wall(state.now, state.wall)
            # The compressor's result keeps its worst-case allocation, so keep an exact copy.
            record = Traced(since, now, bytes(memoryview(pack(run))), 0.0, 0, turn_s)
            if is_large(record):  # Long names, or long lists of dependencies.
                runs += (run[::2], run[1::2]) if len(run) > 1 else ()
                continue
            record.through, record.turn = through * (run is runs[-1]), session.history.turns
            session.tracing.append(record)
            self._outbox.append(Append(session.shard.number, (session.id, record), weight(record)))


def _take(agents: Iterable[AgentState]) -> list[Span]:
    taken: list[Span] = []
    for agent in agents:
        taken += agent.spans
        agent.spans = [span for span in agent.spans if span.status is None]
    return taken


def cut_turn_s(session: SessionState, at: float) -> float:
    """Return `Finished.turn_s`. The time that a session spends parked is no part of a turn."""
    began_at = session.history.turn_times[-1]
    if session.parked or session.turn or session.is_gateway:
        return 0.0
    return max(at - began_at, 0.0) if is_resting(spans_between(session, began_at, at)) else 0.0


def spans_between(
    session: SessionState, since: float, until: float, old: Iterable[Traced] = ()
) -> list[Span]:
    """Return the spans of the calls that were open at some time in between, in the order made."""
    found: dict[tuple[str, int], Span] = {}
    records = [*old, *session.history.traces, *session.tracing]
    stored = (unpack(it.value, list[Span]) for it in records if it.since < until and it.at >= since)
    live = (agent.spans for agent in (session.tree.live.values() if session.tree else ()))
    for spans in (*stored, *live):
        for span in spans:  # One that a replay has made again knows less than its original.
            known = found.get(key := (span.agent, span.index))
            if known is None or known.status is None:
                found[key] = span
    spans = [
        span
        for span in found.values()
        if span.ready_at < until and (span.ready_at >= since or (span.finished_at or until) > since)
    ]
    return sorted(spans, key=lambda span: (span.agent.count("."), span.ready_at, span.index))
