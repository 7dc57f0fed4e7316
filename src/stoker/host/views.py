"""What clients are shown of sessions."""

import heapq
from collections.abc import Iterable, Iterator

import msgspec

from stoker.host.futures import Phase
from stoker.host.records import Row
from stoker.host.runtime import Runtime
from stoker.host.session import Session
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


def every_session(runtime: Runtime) -> Iterator[Entry]:
    for shard in runtime.shards.values():
        yield from shard.rows.items()
        yield from (entry for entry in shard.sessions.items() if entry[1].opened)


def list_sessions(runtime: Runtime, query: ListSessions) -> list[SessionStatus]:
    now = runtime.now()
    entries: Iterable[Entry] = every_session(runtime)
    if query.tenant is not None:
        entries = (entry for entry in entries if entry[1].tenant == query.tenant)
    if query.state is not None:
        entries = (entry for entry in entries if entry[1].state == query.state)
    if query.order == "slowest":
        page = heapq.nlargest(query.limit, entries, key=lambda entry: _turn_s(entry[1], now))
    else:
        page = heapq.nsmallest(query.limit, (e for e in entries if e[0] > query.after))
    return [status_of(id, found, now, brief=True) for id, found in page]


def merge_pages(pages: Iterable[list[SessionStatus]], query: ListSessions) -> list[SessionStatus]:
    statuses = {status.id: status for page in pages for status in page}.values()
    if query.order == "slowest":
        return heapq.nlargest(query.limit, statuses, key=lambda status: status.turn_s)
    return heapq.nsmallest(query.limit, statuses, key=lambda status: status.id)
