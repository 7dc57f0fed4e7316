"""What clients are shown of sessions."""

import heapq
from bisect import insort
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import suppress
from itertools import chain, islice
from math import inf
from operator import attrgetter, itemgetter
from typing import Any

import msgspec

from stoker.errors import NotFound
from stoker.host.core.failures import brief_failure, failure_of
from stoker.host.core.state import HELD, SessionState
from stoker.host.core.timelines import spans_between
from stoker.host.runtime import Runtime
from stoker.host.serving.segments import OldEvents
from stoker.host.shards.shard import Shard
from stoker.host.shards.tombstones import generation_of
from stoker.host.storage.history import History
from stoker.host.storage.records import NO_LOOSE_ENDS, ROOT, Row, Traced
from stoker.protocol.outcomes import OK, Failure, Timing
from stoker.protocol.outputs import ENVELOPE_OPENING, NOTES_MARK, split_output
from stoker.protocol.requests import ListSessions, SessionEvent, SessionStatus, Span, TimelineReply
from stoker.protocol.sharding import id_in
from stoker.protocol.usage import shown_usage, unpack_usage
from stoker.workflow.calls import ChatState, handed_on
from stoker.workflow.replay.receives import receive_call

ARGS_BYTES_MAX = 4000


def status_of(
    runtime: Runtime, id: str, found: SessionState | Row, brief: bool = False
) -> SessionStatus:
    """A row, or a brief status, has no result."""
    if isinstance(found, Row):
        loose = found.loose_ends or NO_LOOSE_ENDS
        return SessionStatus(
            id, found.tenant, found.agent, found.version, found.state, found.created_at,
            found.updated_at, found.turns, found.events, found.turn_s, generation=found.generation,
            unread=loose.unread, unhandled=loose.unhandled, events_dropped=found.events_dropped,
            questions=found.questions, error=found.failure, labels=found.labels or {},
            usage=shown_usage(unpack_usage(found.usage) if found.usage else {}),
        )  # fmt: skip
    history, tree, loose = found.history, found.tree, found.loose_ends()
    opened, finished = history.opened, history.finished
    status = SessionStatus(
        id, opened.tenant, opened.agent, opened.version, found.state, opened.at,
        history.updated_at, history.turns, history.event_count, _turn_s(found, runtime.now()),
        pending=tree.steps + tree.calls_waiting if tree else 0,
        error=brief_failure(found) if brief else failure_of(found),
        generation=generation_of(found.uid), unread=loose.unread, unhandled=loose.unhandled,
        events_dropped=history.events_dropped, questions=tuple(history.questions),
        labels=opened.labels, usage=shown_usage(history.usage),
    )  # fmt: skip
    if finished is not None and finished.state == "done" and not brief:
        status.result = finished.value
    elif status.state == "working" and (reason := runtime.state.paused.get(opened.tenant)):
        status.error = Failure("Paused", reason)
    return status


def listed(runtime: Runtime, shard: Shard, key: str, found: SessionState | Row) -> SessionStatus:
    """The brief status, which even a session that cannot be read has."""
    status = status_of(runtime, key, found, brief=True)
    if (unreadable := shard.unreadable.get(key)) is not None:
        status.error = Failure("Unreadable", unreadable.failure)
    return status


def messages_of(session: SessionState) -> list[tuple[float, bytes]]:
    """List the messages of the first agent's current run, and then those that wait."""
    history, mark = session.history, receive_call().fingerprint
    found: list[tuple[float, bytes]] = []
    if (again := history.restarts.get(ROOT)) is not None:
        found += ((again.at, value) for value in handed_on(history.restart_args(ROOT)))
    received = (each for each in history.journals.get(ROOT, ()) if each.fingerprint == mark)
    found += ((entry.at, bytes(entry.value)) for entry in received if entry.status is OK)
    return found + [(0.0, value) for value in history.inbox]


def messages_after(session: SessionState, after: int) -> Iterator[SessionEvent]:
    """They are numbered back from the session's last, so a restart lowers no message's number."""
    held, history = messages_of(session), session.history
    first = max(history.turns + len(history.inbox) - len(held), 1)
    for seq, (at, value) in islice(enumerate(held, first), max(after + 1 - first, 0), None):
        yield SessionEvent(seq, at, as_output(value))


def event_of(history: History, seq: int, old: OldEvents | None = None) -> SessionEvent:
    asked = history.questions.get(seq)
    if old and seq in old:
        at, value, replaces = old[seq].at, old[seq].value, old[seq].replaces
    else:
        at, value = history.events[seq - history.events_before - 1]
        replaces = history.replaced.get(seq, "")
    schema = asked.schema if asked else history.asked.get(seq, b"")
    return SessionEvent(seq, at, value, schema, bool(schema) and asked is None, replaces)


def as_output(message: bytes) -> bytes:
    """Write a message as an event, whose notes follow its JSON. One that waits may not have been
    checked yet, so whatever is not an envelope is shown as it is."""
    if message.startswith(ENVELOPE_OPENING):
        with suppress(msgspec.DecodeError, RecursionError):
            fields = msgspec.json.decode(message, type=dict[str, msgspec.Raw])
            if fields.keys() == {"$stoker", "value"}:
                json, notes = bytes(fields["value"]), bytes(fields["$stoker"])
                return json if notes == b"[]" else json + NOTES_MARK + notes
    return message


def timeline_of(
    runtime: Runtime, session: SessionState, turn: int, old: Sequence[Traced] = ()
) -> TimelineReply:
    """Return the timeline of the turn with this number, or with 0 of the latest."""
    history = session.history
    times, turn = [*history.turn_times, inf], turn or history.turns
    if not (first := history.turns + 2 - len(times)) <= turn <= history.turns:
        raise NotFound(f"session {session.name!r} has turns {first} to {history.turns} on record")
    for agent in session.tree.live.values() if session.tree else ():
        for future in agent.futures.values():
            step = future.step
            if step is not None and step.phase is not HELD:
                future.span.timing = Timing(
                    step.instance or "", gated_s=step.gated_s, attempts=step.attempts
                )
    for queue in session.tree.held.values() if session.tree else ():
        for future in queue:
            future.span.timing = Timing()
    since, until = times[turn - first : turn - first + 2]
    args = _without_notes(history.opened.args)
    return TimelineReply(
        status_of(runtime, session.id, session), runtime.wall_of(session),
        spans_between(session, since, until, old), since, turn, first,
        args[:ARGS_BYTES_MAX].decode(errors="ignore") + "…" * (len(args) > ARGS_BYTES_MAX),
        history.restart_count,
    )  # fmt: skip


def _without_notes(args: bytes) -> bytes:
    if len(args) <= 16 * ARGS_BYTES_MAX:
        with suppress(msgspec.DecodeError, RecursionError):
            fields = msgspec.json.decode(args, type=dict[str, msgspec.Raw])
            plain = {name: split_output(as_output(bytes(it)))[0] for name, it in fields.items()}
            return msgspec.json.encode({name: msgspec.Raw(it) for name, it in plain.items()})
    return args


def timeline_with(
    runtime: Runtime, session: SessionState, spans: list[Span], length_s: float
) -> TimelineReply:
    """Return the timeline of the work that a session has done since it last waited."""
    status = status_of(runtime, session.id, session)
    status.turn_s = length_s
    return TimelineReply(status, runtime.wall_of(session), spans)


def chat_messages(chats: Iterable[tuple[str, ChatState]], after: int) -> Iterator[SessionEvent]:
    """As `ReadChats` says. `chats` are by their agents' paths."""
    found = ((path, chat.number, it) for path, chat in chats for it in chat.transcript.messages)
    for seq, (path, number, message) in islice(enumerate(found, 1), max(after, 0), None):
        yield SessionEvent(
            seq, 0, b'{"agent":"%b","chat":%d,"message":%b}' % (path.encode(), number, message)
        )


def _turn_s(found: SessionState | Row, now: float) -> float:
    return found.turn_age(now) if isinstance(found, SessionState) else found.turn_s


def _updated_at(found: SessionState | Row) -> float:
    return found.history.updated_at if isinstance(found, SessionState) else found.updated_at


def _labels(found: SessionState | Row) -> dict[str, str]:
    return found.history.opened.labels if isinstance(found, SessionState) else found.labels or {}


class PageBuilder:
    """One page of sessions, gathered a shard at a time."""

    def __init__(self, runtime: Runtime, query: ListSessions) -> None:
        self.page: list[SessionStatus] = []
        self._rt = runtime
        self._query = query

    def add_shard(self, shard: Shard) -> None:
        rt, query, rows, sessions = self._rt, self._query, shard.rows, shard.sessions
        now = rt.now()
        ids: Iterable[str] = sessions if query.state == "working" else chain(rows, sessions)
        shown = str if query.tenant is None else id_in
        if query.group:
            prefix = f"{query.group},"
            ids = [id for id in ids if id.startswith(prefix)]
        if query.order == "id":
            after = query.after
            last = self.page[-1].id if len(self.page) == query.limit else "\x7f"
            ids = sorted([id for id in ids if after < shown(id) < last], key=shown)
        entries: Iterable[tuple[str, SessionState | Row]] = (
            (id, found)
            for id in ids
            if query.tenant in (None, (found := rows.get(id) or sessions[id]).tenant)
            and (query.state is None or query.state == found.state)
            and (isinstance(found, Row) or found.opened)
            and (not query.labels or query.labels.items() <= _labels(found).items())
        )
        if query.order == "updated":
            first = (-query.after_updated_at, query.after) if query.after else (-inf, "")
            ranked = (((-_updated_at(found), shown(id)), id, found) for id, found in entries)
            later = (each for each in ranked if each[0] > first)
            entries = (each[1:] for each in heapq.nsmallest(query.limit, later, itemgetter(0)))
        if query.order == "slowest":
            least_s = self.page[-1].turn_s if len(self.page) == query.limit else -inf
            entries = (entry for entry in entries if _turn_s(entry[1], now) > least_s)
            entries = heapq.nlargest(query.limit, entries, key=lambda entry: _turn_s(entry[1], now))
        for key, session in islice(entries, query.limit):
            status = listed(rt, shard, key, session)
            status.id = shown(key)
            insort(self.page, status, key=_rank(query))
        del self.page[query.limit :]


def _rank(query: ListSessions) -> Callable[[SessionStatus], Any]:
    if query.order == "updated":
        return lambda status: (-status.updated_at, status.id)
    return (lambda status: -status.turn_s) if query.order == "slowest" else attrgetter("id")


def sort_statuses(statuses: list[SessionStatus], query: ListSessions) -> None:
    statuses.sort(key=_rank(query))
