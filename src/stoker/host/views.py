"""What clients are shown of sessions."""

import heapq
from bisect import bisect_right
from collections import Counter
from collections.abc import Iterable, Iterator
from itertools import chain, islice
from operator import attrgetter

import msgspec

from stoker.host.futures import Phase
from stoker.host.records import Row
from stoker.host.runtime import Runtime
from stoker.host.session import Session
from stoker.host.shard import Shard
from stoker.protocol.outcomes import Failure, Timing
from stoker.protocol.requests import ListSessions, SessionStatus, Timeline

Entry = tuple[str, Session | Row]


def status_of(id: str, found: Session | Row, now: float, brief: bool = False) -> SessionStatus:
    """A row, or a brief status, has no result."""
    if isinstance(found, Row):
        return SessionStatus(
            id, found.tenant, found.agent, found.version, found.state, found.created_at,
            found.updated_at, found.turns, found.events, found.turn_s,
        )  # fmt: skip
    history, agents = found.history, found.agents
    opened, finished = history.opened, history.finished
    status = SessionStatus(
        id, opened.tenant, opened.agent, opened.version, found.state, opened.at,
        history.updated_at, history.turns, len(history.events), _turn_s(found, now),
        pending=agents.steps if agents else 0, error=found.parked,
    )  # fmt: skip
    if finished is not None and finished.state == "failed":
        status.error = msgspec.json.decode(finished.value, type=Failure)
    elif finished is not None and finished.state == "done" and not brief:
        status.result = finished.value
    return status


def timeline_of(runtime: Runtime, session: Session) -> Timeline:
    for agent in session.agents.live.values() if session.agents else ():
        for future in agent.futures.values():
            if (step := future.step) is not None and step.phase is not Phase.GATED:
                future.span.timing = Timing(
                    step.instance or "", gated_s=step.gated_s, attempts=max(step.sends, 1)
                )
    under_way = session.turn is not None or any(span.finished_at for span in session.spans)
    spans = session.spans[:] if under_way else runtime.timelines.get(session.uid)
    return Timeline(status_of(session.id, session, runtime.now()), runtime.wall(), spans)


def _turn_s(found: Session | Row, now: float) -> float:
    if isinstance(found, Session) and found.turn is not None:
        return now - found.turn.began_s
    return found.turn_s


def session_counts(runtime: Runtime) -> dict[str, int]:
    counts: Counter[str] = Counter()
    for shard in runtime.shards.values():
        counts.update(map(attrgetter("state"), shard.rows.values()))
        counts.update(session.state for session in shard.sessions.values() if session.opened)
    return dict(counts)


def _in_order(shard: Shard, after: str) -> Iterator[Entry]:
    rows, sessions = shard.rows, shard.sessions
    ids = sorted([*rows, *sessions])
    for id in islice(ids, bisect_right(ids, after), None):
        yield id, rows.get(id) or sessions[id]


def list_sessions(runtime: Runtime, query: ListSessions) -> list[SessionStatus]:
    now, shards = runtime.now(), runtime.shards.values()
    entries: Iterable[Entry]
    if query.state == "working":
        entries = sorted((s.id, s) for s in runtime.working.values() if s.id > query.after)
    elif query.order == "id":
        entries = heapq.merge(*(_in_order(shard, query.after) for shard in shards))
    else:
        entries = (e for s in shards for e in chain[Entry](s.rows.items(), s.sessions.items()))
    entries = (
        (id, found)
        for id, found in entries
        if query.tenant in (None, found.tenant)
        and (query.state is None or query.state == found.state)
        and (isinstance(found, Row) or found.opened)
    )
    if query.order == "slowest":
        entries = heapq.nlargest(query.limit, entries, key=lambda entry: _turn_s(entry[1], now))
    return [status_of(id, found, now, brief=True) for id, found in islice(entries, query.limit)]


def merge_pages(pages: Iterable[list[SessionStatus]], query: ListSessions) -> list[SessionStatus]:
    statuses = {status.id: status for page in pages for status in page}.values()
    if query.order == "slowest":
        return heapq.nlargest(query.limit, statuses, key=lambda status: status.turn_s)
    return heapq.nsmallest(query.limit, statuses, key=lambda status: status.id)
