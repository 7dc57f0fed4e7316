"""Carries one chat request to its session's agent, and the outcome back."""

import asyncio
import codecs
import sys
from collections import OrderedDict, defaultdict
from collections.abc import AsyncIterator, Callable, Coroutine, Iterator
from contextlib import asynccontextmanager, contextmanager, suppress
from contextvars import Context
from itertools import chain, count, islice
from typing import NamedTuple, Protocol

import msgspec

from stoker.api.streams import HEARTBEAT_S
from stoker.errors import Conflict, Gone, NotFound, Refused, StokerError, Unavailable
from stoker.gateway.bodies import ChatRequest
from stoker.gateway.followers import Follower, Waiter, decode_notice, patiently
from stoker.gateway.ids import Identity, hashed, session_id, spare_ids
from stoker.gateway.orders import (
    AGENT,
    Abort,
    Answered,
    Failed,
    HostStarted,
    Missing,
    Notice,
    Order,
    Part,
    Repeated,
    Request,
    timed_out,
)
from stoker.limits import MIB
from stoker.protocol import requests as rq

QUIET_S = 300.0
GRACE_S = 120.0
"""A call with a key goes on for at least this long after its client has left."""
TIMEOUT_SLACK_S = 0.5
"""The agent times a call from its start, and a host from its arrival, with this much more. So a
call that began at once has been aborted by the time that its client hears of it."""
PART_BYTES = MIB
LONG_BYTES = 128 << 10
"""A longer request is freed as soon as the agent has it, which costs an event."""
TICKETS_MAX = 100_000
ANNOUNCE_SESSIONS, ANNOUNCE_RETRY_S = 500, 1.0


class Exchange(Protocol):
    """The HTTP side of one request."""

    async def on_text(self, text: str | None) -> None:
        """All that the present attempt has said, or None each time that a heartbeat is due."""

    def on_began(self) -> None:
        """The agent has the whole request."""

    async def check_earlier(self) -> None:
        """The request's earlier messages are about to be sent."""


class Outcome(NamedTuple):
    notice: Answered | Failed
    at: float


class _Overdue(Exception):
    """The request's `timeout` has passed, and the agent has not said so."""


class Relay:
    def __init__(
        self, sessions: rq.Sessions, speed: float, shards: int, shared: bool = False, host: str = ""
    ) -> None:
        """`shared`: the cluster has several tenants. `host` is as in `Request`."""
        self._host = host
        self._sessions = sessions
        self._shards = shards
        self._shared = shared
        self._args = msgspec.json.encode({"quiet_s": QUIET_S / speed})
        self._grace_s = GRACE_S / speed
        self._followers: dict[tuple[str, str], Follower] = {}
        """By session and generation."""
        self._uploading = defaultdict[str, asyncio.Lock](asyncio.Lock)
        """A tenant's long requests are stored one part at a time. Many would slow every commit."""
        self._tickets: OrderedDict[str, str] = OrderedDict()
        """Kept for refused clients, who do not know to bring one back."""
        self._chores: set[asyncio.Task[None]] = set()

    def start(self, lost: Callable[[], set[str]] = set) -> None:
        """`lost` gives the other hosts that have long been silent."""
        self._begin(self._announce(HostStarted(self._host, self._grace_s), "started"))
        self._begin(self._watch(lost))

    async def _watch(self, lost: Callable[[], set[str]]) -> None:
        """A host that returns is no longer announced, since it may have new clients."""
        told: dict[str, asyncio.Task[None]] = {}
        for round in count():
            await asyncio.sleep(ANNOUNCE_RETRY_S)
            hosts = lost()
            for host in told.keys() - hosts:
                told.pop(host).cancel()
            for host in sorted(hosts - told.keys()):
                news = HostStarted(host, self._grace_s, lost=True)
                told[host] = self._begin(self._announce(news, f"lost-{hashed(host)}-{round}"))

    async def _announce(self, started: HostStarted, label: str) -> None:
        """A process that ends cannot abort the calls of the clients that it cuts off."""
        query = rq.ListSessions(state="working", limit=ANNOUNCE_SESSIONS)
        while True:
            page: rq.Reply | None = None
            with suppress(StokerError):
                page = await self._sessions.ask(query)
            if not isinstance(page, rq.SessionList) or not page.complete:
                await asyncio.sleep(ANNOUNCE_RETRY_S)
                continue
            ours = (session for session in page.sessions if session.agent == AGENT)
            sends = (_send(session, f"{label}-{hashed(self._host)}", started) for session in ours)
            await asyncio.gather(*map(self._tidy, sends))
            if len(page.sessions) < query.limit:
                return
            query.after = page.sessions[-1].id

    async def close(self) -> None:
        for chore in self._chores:
            chore.cancel()
        await asyncio.gather(*self._chores, return_exceptions=True)

    async def call(self, who: Identity, id: str, chat: ChatRequest, exchange: Exchange) -> Outcome:
        """Cancelling this aborts the model call, or with a key leaves it to wait for a retry."""
        now, timeout_s = asyncio.get_running_loop().time, chat.timeout_s or 0.0
        due_s = now() + timeout_s + TIMEOUT_SLACK_S if timeout_s else None
        try:
            async with _until(due_s):
                session = await self._session_of(who)
            return await self._call(session, who, id, chat, exchange, due_s)
        except _Overdue:
            return Outcome(timed_out(id, timeout_s), 0.0)
        except (NotFound, Gone):
            raise Conflict("the session was deleted while this request was under way") from None

    async def _call(
        self,
        session: rq.SessionStatus,
        who: Identity,
        id: str,
        chat: ChatRequest,
        exchange: Exchange,
        due_s: float | None,
    ) -> Outcome:
        """Everything names the session's generation, so nothing reaches a later one."""
        now, timeout_s = asyncio.get_running_loop().time, chat.timeout_s or 0.0
        with self._following(session) as follower:
            ended = False
            try:
                with follower.waiting(id, chat.stream, exchange.on_began) as waiter:
                    notice, at = await self._deliver(
                        follower, waiter, who, id, chat, exchange, due_s
                    )
                ended = True
            finally:
                if not who.key and not who.session:
                    self._later(rq.Close(session.id, who.tenant, generation=session.generation))
                elif not ended:
                    left_s = max(due_s - now(), 0.0) if due_s else 0.0
                    abort = Abort(id, self._grace_s if who.key else 0.0, timeout_s, left_s)
                    self._later(_send(session, f"{id}-abort", abort))
        if isinstance(notice, Repeated):
            page = await self._read(session.id, who.tenant, notice.seq - 1, session.generation)
            notice, at = decode_notice(page.events[0].value), page.events[0].at
        assert isinstance(notice, Answered | Failed)
        return Outcome(notice, at)

    async def _deliver(
        self,
        follower: Follower,
        waiter: Waiter,
        who: Identity,
        id: str,
        chat: ChatRequest,
        exchange: Exchange,
        due_s: float | None,
    ) -> tuple[Notice, float]:
        """Leave out what the agent is likely to have, and send more each time that it lacks it."""
        whole = not who.session or not chat.earlier_count
        lacks = Missing(id, base=whole, options=whole or not chat.options, reply=whole)
        attempt = 0
        while True:
            if lacks.base and chat.earlier:
                await exchange.check_earlier()
            async with _until(due_s):
                await self._submit(follower, attempt, *_compose(who, chat, lacks))
            notice, at = await _next(follower, waiter, exchange, due_s)
            if not isinstance(notice, Missing):
                return notice, at
            lacks.base |= notice.base
            lacks.options |= notice.options
            lacks.reply |= notice.reply or notice.base
            attempt += 1

    async def _submit(
        self, follower: Follower, attempt: int, request: Request, texts: list[bytes]
    ) -> None:
        """Each message id is used for one body only, however often it is sent."""
        session, request.host = follower.session, self._host

        async def send(suffix: str, order: Order, turn: asyncio.Lock | None = None) -> None:
            id = f"{request.id}-{attempt}{suffix}"
            await patiently(self._sessions, _send(session, id, order), turn)

        if sum(map(len, texts)) <= PART_BYTES:
            request.text = b"".join(texts).decode()
            await send("", request)
            return
        pieces = (t[at : at + PART_BYTES] for t in texts for at in range(0, len(t), PART_BYTES))
        async with follower.uploading:
            for text in codecs.iterdecode(pieces, "utf-8"):
                part = Part(request.id, text)
                await send(f"-{request.part_count}", part, self._uploading[session.tenant])
                request.part_count += 1
            await send("", request)

    @contextmanager
    def _following(self, session: rq.SessionStatus) -> Iterator[Follower]:
        key = session.id, session.generation
        if key not in self._followers:
            self._followers[key] = Follower(self._sessions, session)
        follower = self._followers[key]
        try:
            yield follower
        finally:
            if not follower.waiters:
                del self._followers[key]

    async def _session_of(self, who: Identity) -> rq.SessionStatus:
        """Each request asks. A session that others here still follow may have been deleted."""
        name = session_id(who)
        return await self._find(name, who) or await self._open(name, who.tenant)

    def _ids(self, name: str) -> Iterator[str]:
        return chain([name], spare_ids(name, self._shards))

    async def _find(self, name: str, who: Identity) -> rq.SessionStatus | None:
        if not who.session and not who.key:
            return None
        for session in islice(self._ids(name), 2 if self._shared else 1):
            with suppress(NotFound):
                status = (await self._read(session, who.tenant, sys.maxsize)).status
                if status.agent != AGENT:
                    raise Conflict(f"the session {session!r} was not opened by a chat request")
                return status
        return None

    async def _open(self, name: str, tenant: str) -> rq.SessionStatus:
        """Through the door, under the first id that is no other tenant's."""
        ticket, ids = self._tickets.pop(name, ""), self._ids(name)
        while True:
            opening = rq.Open(next(ids), tenant, AGENT, self._args, ticket, exclusive=True)
            try:
                status = await patiently(self._sessions, opening)
            except Conflict:
                continue
            except Refused as refusal:
                self._tickets[name] = refusal.ticket
                if len(self._tickets) > TICKETS_MAX:
                    self._tickets.popitem(last=False)
                raise
            assert isinstance(status, rq.SessionStatus)
            return status

    async def _read(self, session: str, tenant: str, after: int, generation: str = "") -> rq.Events:
        poll = rq.ReadEvents(session, tenant, after, generation=generation)
        page = await patiently(self._sessions, poll)
        assert isinstance(page, rq.Events)
        return page

    def _later(self, request: rq.Request) -> None:
        self._begin(self._tidy(request))

    async def _tidy(self, request: rq.Request) -> None:
        """No client waits for it, so it outlasts any outage."""
        while True:
            try:
                await patiently(self._sessions, request)
            except Unavailable:
                continue
            except StokerError:
                pass  # The session has ended, and its calls with it.
            return

    def _begin(self, work: Coroutine[None, None, None]) -> asyncio.Task[None]:
        chore = asyncio.create_task(work, context=Context())  # The caller has left.
        self._chores.add(chore)
        chore.add_done_callback(self._chores.discard)
        return chore


def _compose(who: Identity, chat: ChatRequest, lacks: Missing) -> tuple[Request, list[bytes]]:
    """The order, and the text that it is to carry."""
    base_count = 0 if lacks.base else chat.earlier_count
    request = Request(
        lacks.id,
        chat.pool,
        who.agent and hashed(who.agent),
        base_count,
        {count: digest for count, digest in chat.digests.items() if count >= base_count},
        chat.options_digest,
        chat.option_count if lacks.options else None,
        stream=chat.stream,
        acknowledge=chat.size > LONG_BYTES,
        timeout_s=chat.timeout_s,
        key=who.key and hashed(who.key),
        fingerprint=chat.fingerprint,
    )
    request.reply_digest = "" if lacks.reply else chat.reply_digest
    options = chat.options if lacks.options else b""
    earlier = chat.earlier if lacks.base else b""
    return request, [options, earlier, chat.reply if lacks.reply else chat.cut_reply, chat.latest]


def _send(session: rq.SessionStatus, id: str, order: Order) -> rq.Send:
    stream = isinstance(order, Request) and order.stream
    value = msgspec.json.encode(order)
    deferrable = isinstance(order, Request | Part)
    return rq.Send(
        session.id, session.tenant, id, value, stream, deferrable, generation=session.generation
    )


@asynccontextmanager
async def _until(due_s: float | None) -> AsyncIterator[None]:
    try:
        async with asyncio.timeout_at(due_s) as limit:
            yield
    except TimeoutError:
        if limit.expired():
            raise _Overdue from None
        raise


async def _next(
    follower: Follower, waiter: Waiter, exchange: Exchange, due_s: float | None
) -> tuple[Notice, float]:
    """Only the waiting is cut off at `due_s`, never a write to the client."""
    now = asyncio.get_running_loop().time
    beat_s = now() + HEARTBEAT_S if waiter.streams else None
    while True:
        waiter.news.clear()
        if waiter.notices:
            return waiter.notices.popleft()
        if waiter.error:
            raise waiter.error
        if waiter.streams and (text := follower.texts.get(waiter.future or "")):
            await exchange.on_text(text)
        with suppress(TimeoutError):
            async with _until(due_s), asyncio.timeout_at(beat_s):
                await waiter.news.wait()
        if beat_s is not None and now() >= beat_s and not waiter.notices:
            await exchange.on_text(None)
            beat_s = now() + HEARTBEAT_S
