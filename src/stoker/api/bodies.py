"""The JSON that crosses the HTTP API, in both directions. Users' values pass through as `Raw`.

Clients and hosts are upgraded apart, so a field that is added to a reply needs a default.
"""

from __future__ import annotations

from itertools import chain
from typing import Annotated

import msgspec
from msgspec import UNSET, Meta, Raw, Struct, UnsetType, field

from stoker.api.checks import check_labels, check_unambiguous, compacted, decode_body
from stoker.errors import BadRequest
from stoker.observe.account import Account, account_for
from stoker.protocol import requests
from stoker.protocol.entrances import Entrance
from stoker.protocol.files import FilesReply
from stoker.protocol.operations import OperationReply
from stoker.protocol.outcomes import Failure
from stoker.protocol.outputs import NOTES_MARK, split_output
from stoker.protocol.requests import ClusterStats, Drained, Provisional, SessionGeneration, State
from stoker.protocol.usage import Usage

_HOLE = b"\0"
"""JSON never holds this byte."""
_DETACHED_BYTES_MIN = 1024


class Opening(Struct, forbid_unknown_fields=True, omit_defaults=True):
    """The agent to run, and its arguments by name. `ticket` is from an earlier refusal.
    Listings show and select by `labels`. With `keep`, the session never expires."""

    agent: Annotated[str, Meta(max_length=1024)]
    args: Raw = field(default_factory=lambda: Raw(b"{}"))
    ticket: Annotated[str, Meta(max_length=1024)] = ""
    labels: dict[str, str] = {}
    keep: bool = False


class Status(Struct, gc=False):
    """A session. `turn_s` is the age of the turn under way, or the length of the last one.
    `notes` say what the JSON of `result` cannot, such as a time's zone. `unread` counts the
    messages that no agent has read, and `unhandled` lists up to ten failures not yet handled.
    `questions` has the `seq` of each event that waits for an answer. `usage` is by pool."""

    id: str
    tenant: str
    agent: str
    version: str
    state: State
    created_at: float
    updated_at: float
    turns: int
    events: int
    turn_s: float
    pending: int
    result: Raw
    error: Failure | None
    generation: str = ""
    notes: Raw | UnsetType = UNSET
    unread: int = 0
    unhandled: tuple[Failure, ...] = ()
    events_dropped: int = 0
    questions: tuple[int, ...] = ()
    labels: dict[str, str] = {}
    usage: dict[str, Usage] = {}

    @property
    def stopped(self) -> bool:
        """Whether it has ended or is parked, so that waiting for it is of no use."""
        return self.state not in ("working", "waiting")


class Emitted(Struct, gc=False):
    """A value that the session emitted. Sequence numbers start at 1 and have no gaps.
    `notes` say what its JSON cannot, such as a time's zone. If it is a question, `schema` is
    the JSON Schema of the answer, and `closed` is true once it is answered or withdrawn.
    On a stream with live text, `replaces` has the futures whose text it takes the place of."""

    seq: int
    at: float
    value: Raw
    notes: Raw | UnsetType = UNSET
    schema: Raw | UnsetType = UNSET
    closed: bool | UnsetType = UNSET
    replaces: list[str] | UnsetType = UNSET


class EventPage(Struct, gc=False):
    """Some of the events past a cursor. There are more if `status.events` is above the last."""

    events: list[Emitted]
    status: Status


class SessionPage(Struct):
    """`complete` is false if some shards' sessions are missing."""

    sessions: list[Status]
    complete: bool
    unreadable_shards: list[int] = []
    """The damaged ones, if they are all that is missing. Asking again will not help then."""


class Timeline(Struct):
    """`first_turn` is the oldest that can be asked for. `args` is the text of the JSON that the
    session was opened with, or its first 4,000 bytes. `restarts` are those of its first agent."""

    status: Status
    turn: Account
    first_turn: int = 1
    args: str = ""
    restarts: int = 0


class Problem(Struct, omit_defaults=True):
    """`code` is stable. A refusal also says when to try again, and gives a ticket to bring."""

    code: str
    message: str
    retry_after_s: float | None = None
    ticket: str = ""


class ErrorBody(Struct):
    error: Problem


Body = (
    Status
    | EventPage
    | SessionPage
    | Timeline
    | SessionGeneration
    | ClusterStats
    | Drained
    | OperationReply
    | FilesReply
)


class TextCursor(Struct, gc=False):
    """Follows the pieces of live text that it covers. A stream can be resumed from it."""

    value: str


StreamItem = Emitted | Provisional | TextCursor | Entrance | Status
"""A `Status` is the last item of a stream: the session has stopped, and all its events are sent."""

STREAM_ITEMS: dict[bytes, type[StreamItem]] = {
    b"message": Emitted,
    b"tokens": Provisional,
    b"end": Status,
}
"""The type of each item of a stream, by the name of its server-sent event."""


def read_opening(body: bytes) -> tuple[str, bytes, str, dict[str, str], bool]:
    """The fields of an `Opening`, checked."""
    opening = decode_body(body, Opening)
    args = compacted("`args`", opening.args)
    if not args.startswith(b"{"):
        raise BadRequest("`args` must be an object of the agent's arguments, by name")
    check_unambiguous("the request's body", body)
    return opening.agent, args, opening.ticket, check_labels(opening.labels), opening.keep


def encode_timeline(packed: bytes) -> bytes:
    """Turn a host's MessagePack reply into a client's JSON. A worker process calls this."""
    return msgspec.json.encode(present(msgspec.msgpack.decode(packed, type=requests.TimelineReply)))


def detach_values(reply: requests.Reply) -> list[bytes]:
    """Take the long events and result out of a reply, so that encoding it does not copy them.
    They come back in the order in which they are encoded, each on one line."""
    values = []

    def detach(value: bytes) -> bytes:
        if len(value) < _DETACHED_BYTES_MIN:
            return value
        parts = [on_one_line(part) for part in split_output(value) if part]
        values.extend(parts)
        return NOTES_MARK.join(_HOLE for _ in parts)

    if isinstance(reply, requests.Events):
        for event in reply.events:
            event.value = detach(event.value)
        reply = reply.status
    if isinstance(reply, requests.SessionStatus) and reply.result:
        reply.result = detach(reply.result)
    return values


def attach_values(encoded: bytes, values: list[bytes]) -> list[bytes]:
    """The parts of what `encoded` would have been. It need not have the last of the values."""
    first, *rest = encoded.split(_HOLE) if values else [encoded]
    return [first, *chain.from_iterable(zip(values, rest, strict=False))]


def on_one_line(json: bytes) -> bytes:
    """Replace line breaks, which in JSON can only be white space."""
    return json.replace(b"\n", b" ").replace(b"\r", b" ")


def _present_output(output: bytes) -> tuple[Raw, Raw | UnsetType]:
    json, notes = split_output(output)
    return Raw(json), Raw(notes) if notes else UNSET


def present_status(status: requests.SessionStatus) -> Status:
    result, notes = _present_output(b"null" if status.result is None else status.result)
    return Status(
        status.id, status.tenant, status.agent, status.version, status.state, status.created_at,
        status.updated_at, status.turns, status.events, status.turn_s, status.pending, result,
        status.error, status.generation, notes, status.unread, status.unhandled,
        status.events_dropped, status.questions, status.labels, status.usage,
    )  # fmt: skip


def present_events(reply: requests.Events) -> list[Emitted]:
    return [
        Emitted(
            it.seq,
            it.at,
            *_present_output(it.value),
            Raw(it.schema) if it.schema else UNSET,
            it.closed or UNSET,
            it.replaces.split(",") if reply.live and it.replaces else UNSET,
        )
        for it in reply.events
    ]


def present(reply: requests.Reply) -> Body:
    """What a client sees of a host's reply."""
    match reply:
        case requests.SessionStatus():
            return present_status(reply)
        case requests.Events():
            return EventPage(present_events(reply), present_status(reply.status))
        case requests.SessionList():
            sessions = [present_status(each) for each in reply.sessions]
            unreadable = reply.unreadable if reply.complete else []
            return SessionPage(sessions, reply.complete and not unreadable, unreadable)
        case requests.TimelineReply():
            more = reply.first_turn, reply.args, reply.restarts
            return Timeline(present_status(reply.status), account_for(reply), *more)
        case _:
            assert not isinstance(reply, requests.Oversize)
            return reply
