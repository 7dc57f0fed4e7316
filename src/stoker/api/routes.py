"""The routes that stand on `Sessions`. Each one's table entry also feeds the OpenAPI document."""

import asyncio
from collections.abc import Awaitable, Callable, Container
from functools import partial
from typing import Any, NamedTuple, TypeVar, cast

import msgspec
from aiohttp import web
from msgspec.structs import replace

from stoker.api import bodies, grants, queries
from stoker.api.access import CALLER
from stoker.api.budget import FREE_BYTES
from stoker.api.checks import (
    check_agents,
    check_labels,
    check_message,
    check_name,
    check_question,
    check_session_id,
    check_session_key,
    refuse_envelope,
    refuse_envelopes,
)
from stoker.api.exchange import (
    PARSERS,
    ROOM,
    parse,
    read_body,
    refuse_fields,
    reply,
    reply_encoded,
)
from stoker.api.polls import SharedPolls
from stoker.api.streams import DELETED_ID, EVENT_AT_HEADER
from stoker.api.viewers import EventStream
from stoker.errors import BadRequest, Forbidden, NotFound
from stoker.observe.overview import Overview
from stoker.observe.watch import OverviewCache
from stoker.protocol import requests
from stoker.protocol.operations import REQUEST_ID_HEADER
from stoker.protocol.outputs import ENVELOPE_OPENING
from stoker.protocol.pinning import Poll, generation_in, poll_one_session
from stoker.protocol.sharding import OWNED_HEADER, OWNER_HEADER, encode_owned, shard_of

LISTINGS_MAX, TIMELINES_MAX = 1, 4
"""A tenant's that a host asks for at once. They are long work, on other hosts too."""
SURVEY_REST, SURVEY_REST_MAX_S = 3, 0.5
"""After a long one, its place stays taken for this many times as long as it took."""
QUICK_SPANS_MAX = 200
"""The account of a longer turn is made in a worker process."""

POLLS = web.AppKey("polls", SharedPolls)
SURVEYS = web.AppKey[dict[tuple[str, bool], asyncio.Semaphore]]("surveys")
SESSIONS = web.AppKey[requests.Sessions]("sessions")
SHARDS = web.AppKey[tuple[Container[int], int]]("shards")
"""The shards that this host owns, and how many the cluster has."""
WATCH = web.AppKey("watch", OverviewCache)

Handler = Callable[[web.Request, Any], Awaitable[web.StreamResponse]]
H = TypeVar("H", bound=Handler)
Q = TypeVar("Q", bound=requests.SessionRequest)


class Route(NamedTuple):
    method: str
    path: str
    handler: Handler
    query: type[queries.Query]
    body: type | None
    reply: type | None
    """None: server-sent events."""
    for_operators: bool

    async def handle(self, request: web.Request) -> web.StreamResponse:
        if self.for_operators:
            request[CALLER].require_operator()
        if request.body_exists and not self.body:
            await refuse_fields(request)
        return await self.handler(request, queries.read_query(request, self.query))


ROUTES: list[Route] = []


def _route(
    line: str,
    query: type[queries.Query],
    reply: type | None,
    body: type | None = None,
    for_operators: bool = False,
) -> Callable[[H], H]:
    def register(handler: H) -> H:
        method, path = line.split()
        ROUTES.append(Route(method, path, handler, query, body, reply, for_operators))
        return handler

    return register


def _session(request: web.Request, query: queries.Scoped) -> tuple[str, str | None]:
    id, caller = request.match_info["id"], request[CALLER]
    id = check_session_key(id) if caller.operator else check_session_id(id)
    return id, caller.scope(query.tenant)


def _pinned(request: web.Request, question: Q, query: queries.OfSession) -> Q:
    question.generation, question.caller = query.generation, request[CALLER].tenant
    return question


def _cursor_at(request: web.Request) -> float:
    return queries.read_time(request.headers.get(EVENT_AT_HEADER, ""))


async def _read_message(request: web.Request, query: queries.Writing) -> bytes:
    value = await parse(request, check_message, await _read_json(request))
    if not query.notes:
        refuse_envelope(value)
    await _admit_files(request, value)
    return value


async def _read_json(request: web.Request) -> bytes:
    if request[CALLER].grant:
        return await read_body(request, most=grants.BODY_BYTES_MAX)
    return await read_body(request)


async def _admit_files(request: web.Request, json: bytes) -> None:
    if grant := request[CALLER].grant:
        grant.admit_files_of(await parse(request, grants.sessions_named_in, json))


async def _ask(
    request: web.Request, question: requests.SessionRequest, stream: bool = False
) -> tuple[requests.Reply, list[bytes]]:
    """The reply and its detached values, with room for them. Its size is known only once it is
    made, so one that finds no room is dropped, and asked for again when there is some."""
    sessions, room = request.app[SESSIONS], request[ROOM]
    question.reply_bytes_max = FREE_BYTES

    async def ask(asked: requests.SessionRequest) -> requests.Reply:
        nonlocal question
        if isinstance(asked, Poll) and asked.wait_s:
            question = replace(asked, wait_s=0.0)
            return await request.app[POLLS].ask(sessions, room.tenant, asked, stream)
        return await sessions.ask(cast(requests.Request, asked))

    while True:
        answer = await (
            poll_one_session(ask, question) if isinstance(question, Poll) else ask(question)
        )
        size = requests.value_bytes(answer)
        if not isinstance(answer, requests.Oversize) and room.try_reserve(size):
            # A small one may be shared with other requests, so it must stay as it is.
            return answer, bodies.detach_values(answer) if size > FREE_BYTES else []
        question.generation = question.generation or generation_in(answer)
        del answer
        size += size // 4  # A page may grow meanwhile.
        await room.reserve(size)
        question = replace(question, reply_bytes_max=size)


async def _answer(request: web.Request, question: requests.SessionRequest) -> web.StreamResponse:
    answer, values = await _ask(request, question)
    json = msgspec.json.encode(bodies.present(answer))
    owned, count = request.app[SHARDS]
    headers = [(OWNER_HEADER, str(count))] if shard_of(question.session, count) in owned else []
    if OWNED_HEADER in request.headers:
        headers.append((OWNED_HEADER, encode_owned(owned, count)))
    return await reply_encoded(request, *bodies.attach_values(json, values), headers=tuple(headers))


async def _survey(request: web.Request, question: requests.Request) -> web.StreamResponse:
    """Answer what takes long to gather, and has a size that is known only then."""
    room, loop = request[ROOM], asyncio.get_running_loop()
    listing = isinstance(question, requests.ListSessions) and not question.group
    fresh = asyncio.Semaphore(LISTINGS_MAX if listing else TIMELINES_MAX)
    places = request.app[SURVEYS].setdefault((room.tenant, listing), fresh)
    await places.acquire()
    began_s, long = loop.time(), True
    try:
        json = await _encode(request, await request.app[SESSIONS].ask(question))
        long = listing or len(json) > FREE_BYTES
        await room.reserve(len(json))
    finally:
        rest_s = min(SURVEY_REST * (loop.time() - began_s), SURVEY_REST_MAX_S) if long else 0
        loop.call_later(rest_s, places.release)
    return await reply_encoded(request, json)


async def _encode(request: web.Request, answer: requests.Reply) -> bytes:
    if isinstance(answer, requests.TimelineReply) and len(answer.spans) > QUICK_SPANS_MAX:
        packed = msgspec.msgpack.encode(answer)
        return await request.app[PARSERS].call(request[ROOM].tenant, bodies.encode_timeline, packed)
    return msgspec.json.encode(bodies.present(answer))


def _request_id(request: web.Request) -> str:
    given = request.headers.get(REQUEST_ID_HEADER, "")
    return given and check_name("request's id", given)


async def _operate(request: web.Request, change: requests.ChangeWithId) -> web.StreamResponse:
    change.request_id = _request_id(request)
    return await _ask_once(request, change)


async def _ask_once(request: web.Request, question: requests.Request) -> web.StreamResponse:
    return await reply(request, bodies.present(await request.app[SESSIONS].ask(question)))


@_route("PUT /v1/sessions/{id}", queries.Writing, bodies.Status, body=bodies.Opening)
async def open_session(request: web.Request, query: queries.Writing) -> web.StreamResponse:
    """Open a session. Repeating it is safe; the same id with other arguments is a conflict.
    A full cluster answers 429: come back after `retry_after_s`, with the ticket."""
    session, tenant = _session(request, query)
    body = await _read_json(request)
    agent, args, ticket, labels, keep = await parse(request, bodies.read_opening, body)
    if not query.notes and ENVELOPE_OPENING in args:
        await parse(request, refuse_envelopes, args)
    tenant = tenant or request[CALLER].tenant
    # An operator's later requests may name no tenant, and would reach the other session.
    exclusive = request[CALLER].operator
    question = requests.Open(session, tenant, agent, args, ticket, query.stream, exclusive)
    question.labels, question.keep = labels, keep
    if grant := request[CALLER].grant:
        grant.admit_agent(agent)
        await _admit_files(request, args)
        if keep:
            raise Forbidden("a user token may not open a session that never expires")
        question.group_max = grant.sessions_max if grant.group else 0
    return await _answer(request, _pinned(request, question, query))


@_route("GET /v1/sessions/{id}/generation", queries.OfGeneration, requests.SessionGeneration)
async def get_generation(request: web.Request, query: queries.OfGeneration) -> web.StreamResponse:
    """Get the name of this life of the id. A request that carries it reaches no later session of
    that id, and opens at most one, however late a copy of it arrives."""
    session, tenant = _session(request, query)
    tenant = tenant or (request[CALLER].tenant if query.opening else None)
    question = requests.ReadGeneration(
        session, tenant, query.opening, waking=query.waking, caller=request[CALLER].tenant
    )
    return await _answer(request, question)


@_route("PUT /v1/sessions/{id}/messages/{message_id}", queries.Writing, bodies.Status, msgspec.Raw)
async def send_message(request: web.Request, query: queries.Writing) -> web.StreamResponse:
    """Send the body, any JSON value, to the session. It is durable once this answers.
    Repeating it is safe; the same id with another body is a conflict."""
    session, tenant = _session(request, query)
    message_id = check_name("message id", request.match_info["message_id"])
    value = await _read_message(request, query)
    question = requests.Send(session, tenant, message_id, value, query.stream)
    return await _answer(request, _pinned(request, question, query))


@_route("GET /v1/sessions/{id}/questions", queries.Paging, bodies.EventPage)
async def get_questions(request: web.Request, query: queries.Paging) -> web.StreamResponse:
    """Read the events that wait for an answer, oldest first, until a page is empty."""
    question = requests.ReadQuestions(*_session(request, query), query.after)
    return await _answer(request, _pinned(request, question, query))


@_route("PUT /v1/sessions/{id}/answers/{seq}", queries.Answering, bodies.Status, msgspec.Raw)
async def answer_question(request: web.Request, query: queries.Answering) -> web.StreamResponse:
    """Answer the question that is event `seq`. The body must fit its `schema`, and is durable once
    this answers. Repeating it is safe; another answer, or a withdrawn question, is a conflict."""
    session, seq = _session(request, query), check_question(request.match_info["seq"])
    value = await _read_message(request, query)
    send = requests.Send(*session, "", value, query.stream, question=seq, asked_at=query.at)
    return await _answer(request, _pinned(request, send, query))


@_route("GET /v1/sessions/{id}", queries.Describing, bodies.Status)
async def get_session(request: web.Request, query: queries.Describing) -> web.StreamResponse:
    """Get a session's state and result, after waiting up to `wait_s` for it to end or park."""
    question = requests.Describe(*_session(request, query), query.wait_s)
    return await _answer(request, _pinned(request, question, query))


@_route("GET /v1/sessions/{id}/events", queries.Polling, bodies.EventPage)
async def poll_events(request: web.Request, query: queries.Polling) -> web.StreamResponse:
    """Read events past a cursor, waiting up to `wait_s` for the first."""
    question = requests.ReadEvents(*_session(request, query), query.after, query.wait_s)
    question.cursor_at = _cursor_at(request)
    return await _answer(request, _pinned(request, question, query))


@_route("DELETE /v1/sessions/{id}/events", queries.Dropping, bodies.Status)
async def drop_events(request: web.Request, query: queries.Dropping) -> web.StreamResponse:
    """Forget the events up to `through`, so that they no longer count towards the session's size.
    Later events keep their numbers, and reading from an earlier cursor is a conflict."""
    question = requests.DropEvents(*_session(request, query), query.through)
    question.cursor_at = _cursor_at(request)
    return await _answer(request, _pinned(request, question, query))


@_route("GET /v1/sessions/{id}/messages", queries.Paging, bodies.EventPage)
async def get_messages(request: web.Request, query: queries.Paging) -> web.StreamResponse:
    """Read the messages that the session still holds, oldest first, until a page is empty.
    They have the form of events. `at` is when the agent was given one, or 0 if it has not been."""
    question = requests.ReadMessages(*_session(request, query), query.after)
    return await _answer(request, _pinned(request, question, query))


@_route("GET /v1/sessions/{id}/stream", queries.Following, None)
async def stream_events(request: web.Request, query: queries.Following) -> web.StreamResponse:
    """Follow a session as server-sent events: `message`, `tokens`, and last `end`.
    If the stream closes before `end`, ask any host again, with the last event's `id` in
    `Last-Event-ID`. After `deleted`, do not."""
    cursor_at = _cursor_at(request)
    if last_seen := request.headers.get("Last-Event-ID"):
        after, _, rest = last_seen.partition("@")
        generation, _, at = rest.partition("@")
        at, _, text = at.partition("@")
        cursor_at = queries.read_time(at)
        if last_seen == DELETED_ID or (generation and query.generation not in ("", generation)):
            raise NotFound("the session that this stream followed has been deleted")
        generation = generation or query.generation
        resumed = {"after": after, "generation": generation, "tokens_after": text}
        query = queries.read_query(request, queries.Following, **resumed)
    first = requests.ReadEvents(*_session(request, query), query.after, cursor_at=cursor_at)
    if query.tokens:
        first.tokens_after, first.agents = query.tokens_after, check_agents(query.agents)
    stream = EventStream(request, partial(_ask, request, stream=True))
    return await stream.serve(_pinned(request, first, query))


@_route("POST /v1/sessions/{id}/cancel", queries.OfSession, bodies.Status)
async def cancel_session(request: web.Request, query: queries.OfSession) -> web.StreamResponse:
    """Cancel the session's agent, and let it clean up."""
    cancel = requests.Cancel(*_session(request, query), request_id=_request_id(request))
    return await _answer(request, _pinned(request, cancel, query))


@_route("POST /v1/sessions/{id}/close", queries.OfSession, bodies.Status)
async def close_session(request: web.Request, query: queries.OfSession) -> web.StreamResponse:
    """End the session now, running none of its code."""
    return await _answer(
        request, _pinned(request, requests.Close(*_session(request, query)), query)
    )


@_route("POST /v1/sessions/{id}/resume", queries.Resuming, bodies.Status)
async def resume_session(request: web.Request, query: queries.Resuming) -> web.StreamResponse:
    """Replay a parked session again."""
    resume = requests.Resume(*_session(request, query), request_id=_request_id(request))
    resume.abandon_turn = query.abandon_turn
    return await _answer(request, _pinned(request, resume, query))


@_route("GET /v1/sessions/{id}/timeline", queries.OfTurn, bodies.Timeline)
async def get_timeline(request: web.Request, query: queries.OfTurn) -> web.StreamResponse:
    """Get the futures of one of the session's turns, and where its time went."""
    question = requests.ReadTimeline(*_session(request, query), query.turn)
    return await _survey(request, _pinned(request, question, query))


@_route("GET /v1/sessions/{id}/chats", queries.Paging, bodies.EventPage, for_operators=True)
async def get_chats(request: web.Request, query: queries.Paging) -> web.StreamResponse:
    """Read the chats of the session's live agents as they are now, until a page is empty.
    Each event's value has an `agent`'s path, the number of its `chat`, and one `message`."""
    question = requests.ReadChats(*_session(request, query), query.after)
    return await _answer(request, _pinned(request, question, query))


@_route("DELETE /v1/sessions/{id}", queries.OfSession, bodies.Status)
async def delete_session(request: web.Request, query: queries.OfSession) -> web.StreamResponse:
    """Close the session if it has not ended, and delete it now with its events and result.
    The reply is its last status, without the result."""
    question = requests.Close(*_session(request, query), delete=True)
    return await _ask_once(request, _pinned(request, question, query))


@_route("GET /v1/sessions", queries.ListQuery, bodies.SessionPage)
async def list_sessions(request: web.Request, query: queries.ListQuery) -> web.StreamResponse:
    """List sessions by id or the latest first, a page at a time, or the slowest first."""
    tenant = request[CALLER].scope(query.tenant)
    if query.order == "updated" and query.after and not query.after_updated_at:
        raise BadRequest("with the order `updated`, `after` needs its `after_updated_at`")
    try:
        labels = check_labels(msgspec.json.decode(query.labels))
    except (msgspec.DecodeError, UnicodeError, RecursionError):
        raise BadRequest("`labels` must be a JSON object") from None
    question = requests.ListSessions(
        tenant, query.state, query.order, query.after, query.limit, query.group, labels,
        query.after_updated_at,
    )  # fmt: skip
    return await _survey(request, question)


@_route("GET /v1/overview", queries.Query, Overview, for_operators=True)
async def get_overview(request: web.Request, query: queries.Query) -> web.StreamResponse:
    """Get the fleet, admission, concurrency, the ledger's health, and what is wrong."""
    return await reply(request, await request.app[WATCH].overview())


@_route("GET /v1/stats", queries.Query, requests.ClusterStats, for_operators=True)
async def get_stats(request: web.Request, query: queries.Query) -> web.StreamResponse:
    """Get every host's and instance's raw figures. Their shape follows the policy's signals."""
    return await _ask_once(request, requests.ReadStats())


@_route("PUT /v1/drains/{name}", queries.Query, requests.Drained, for_operators=True)
async def start_drain(request: web.Request, query: queries.Query) -> web.StreamResponse:
    """Stop giving work to a node or an instance."""
    return await _operate(request, requests.Drain(request.match_info["name"]))


@_route("GET /v1/drains/{name}", queries.Query, requests.Drained, for_operators=True)
async def read_drain(request: web.Request, query: queries.Query) -> web.StreamResponse:
    """Read how much a draining node or instance still holds. Repeat it until `remaining` is 0."""
    return await _ask_once(request, requests.Drain(request.match_info["name"], only_ask=True))


@_route("DELETE /v1/drains/{name}", queries.Query, requests.Drained, for_operators=True)
async def end_drain(request: web.Request, query: queries.Query) -> web.StreamResponse:
    """Give work to a node or an instance again."""
    return await _operate(request, requests.Drain(request.match_info["name"], undo=True))


@_route("DELETE /v1/nodes/{name}", queries.Query, requests.Drained, for_operators=True)
async def forget_node(request: web.Request, query: queries.Query) -> web.StreamResponse:
    """Forget a node that has stopped for good, so that no call waits for its instances."""
    return await _ask_once(request, requests.Forget(request.match_info["name"]))
