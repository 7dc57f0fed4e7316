"""Carries a request that has an idempotency key to its session's agent, and the outcome back."""

import asyncio
import codecs
import sys
from collections import OrderedDict, defaultdict
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Set
from contextlib import contextmanager, suppress
from contextvars import Context
from itertools import chain, islice
from typing import NamedTuple

import msgspec
from msgspec import Raw
from xxhash import xxh3_128

from stoker.api.exchange import recut
from stoker.errors import Conflict, Gone, NotFound, Refused, StokerError, Unavailable
from stoker.gateway import echoes
from stoker.gateway.bodies import ChatRequest
from stoker.gateway.followers import Follower, OnRefusal, Waiter, ask_with_retries, decode_notice
from stoker.gateway.ids import (
    ClientIdentity,
    every_spare_id,
    hashed,
    moved_spare_ids,
    session_id,
    spare_ids,
)
from stoker.gateway.orders import (
    AGENT,
    Abort,
    Answered,
    Failed,
    Missing,
    Notice,
    Order,
    Part,
    Repeated,
    Request,
    digest_of,
    reply_freed,
    timed_out,
)
from stoker.gateway.stored import StoredReplies
from stoker.limits import MIB
from stoker.protocol import requests as rq
from stoker.protocol.direct import Listener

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


class RelayOutcome(NamedTuple):
    notice: Answered | Failed
    at: float


class _AlreadyAnswered(Exception):
    """Its argument is what the agent would have told the request."""


class RequestRelay:
    def __init__(
        self,
        sessions: rq.Sessions,
        speed: float,
        shards: int,
        tenants: Collection[str] = (),
        earlier_ids: Mapping[int, Set[str]] | None = None,
    ) -> None:
        self._sessions = sessions
        self._stored = StoredReplies(sessions)
        self._shards = shards
        self._tenants = tenants
        self._earlier_ids = earlier_ids or {}
        self._args = msgspec.json.encode({"quiet_s": QUIET_S / speed})
        self._grace_s = GRACE_S / speed
        self._followers: dict[tuple[str, str], Follower] = {}
        """One follower for each session and generation."""
        self._uploading = defaultdict[str, asyncio.Lock](asyncio.Lock)
        """A tenant's long requests are stored one part at a time. Many would slow every commit."""
        self._tickets: OrderedDict[str, str] = OrderedDict()
        """Kept for refused clients, who do not know to bring one back."""
        self._background: set[asyncio.Task[None]] = set()

    async def close(self) -> None:
        for task in self._background:
            task.cancel()
        await asyncio.gather(*self._background, return_exceptions=True)

    async def call(
        self,
        who: ClientIdentity,
        id: str,
        chat: ChatRequest,
        listener: Listener | None,
        on_stored: Callable[[], None],
    ) -> RelayOutcome:
        """Cancelling this leaves the model call to wait for a retry."""
        now, timeout_s = asyncio.get_running_loop().time, chat.timeout_s or 0.0
        due_s = now() + timeout_s + TIMEOUT_SLACK_S if timeout_s else None
        try:
            async with asyncio.timeout_at(due_s):
                session, waiter = await self._session_of(who, chat), Waiter(listener, on_stored)
                return await self._call(session, who, id, chat, waiter, due_s)
        except TimeoutError:
            return RelayOutcome(timed_out(id, timeout_s), 0.0)
        except (NotFound, Gone):
            raise Conflict("the session was deleted while this request was under way") from None

    async def _call(
        self,
        session: rq.SessionStatus,
        who: ClientIdentity,
        id: str,
        chat: ChatRequest,
        waiter: Waiter,
        due_s: float | None,
    ) -> RelayOutcome:
        """Everything names the session's generation, so nothing reaches a later one."""
        try:
            with self._following(session) as follower, follower.waiting(id, waiter):
                notice, at = await self._deliver_or_find(follower, waiter, who, id, chat)
        except BaseException:
            left_s = max(due_s - asyncio.get_running_loop().time(), 0.0) if due_s else 0.0
            abort = Abort(id, self._grace_s, chat.timeout_s or 0.0, left_s)
            self._later(_send(session, f"{id}-abort", abort))
            raise
        if isinstance(notice, Repeated):
            try:
                page = await self._read(session.id, who.tenant, notice.seq - 1, session.generation)
            except Conflict:  # Even this request's own order can make the session drop events.
                latest = await self._read(session.id, who.tenant, sys.maxsize, session.generation)
                if notice.seq > latest.status.events_dropped:
                    raise
                return RelayOutcome(reply_freed(id), 0.0)
            notice, at = decode_notice(page.events[0].value), page.events[0].at
        assert isinstance(notice, Answered | Failed)
        return RelayOutcome(notice, at)

    async def _deliver_or_find(
        self, follower: Follower, waiter: Waiter, who: ClientIdentity, id: str, chat: ChatRequest
    ) -> tuple[Notice, float]:
        """A session that cannot store a request still gives the replies that it has, at once."""

        async def look_for_reply() -> None:
            with suppress(Unavailable):
                key = hashed(who.key)
                if found := await self._stored.find(follower.session, id, key, chat.fingerprint):
                    raise _AlreadyAnswered(found)

        try:
            return await self._deliver(follower, waiter, who, id, chat, look_for_reply)
        except _AlreadyAnswered as answered:
            return answered.args[0], 0.0

    async def _deliver(
        self,
        follower: Follower,
        waiter: Waiter,
        who: ClientIdentity,
        id: str,
        chat: ChatRequest,
        on_refusal: OnRefusal,
    ) -> tuple[Notice, float]:
        """Leave out what the agent is likely to have, and send more each time that it lacks it."""
        whole = not (who.session and chat.replies and chat.replies[-1])
        lacks = Missing(id, base=whole, options=whole or chat.options == b"{}", reply=whole)
        attempt = 0
        while True:
            await self._submit(follower, attempt, *_compose(who, chat, lacks), on_refusal)
            notice, at = await _next(waiter)
            if not isinstance(notice, Missing):
                return notice, at
            lacks.base |= notice.base
            lacks.options |= notice.options
            lacks.reply |= notice.reply or notice.base
            attempt += 1

    async def _submit(
        self,
        follower: Follower,
        attempt: int,
        request: Request,
        lines: list[bytes],
        on_refusal: OnRefusal,
    ) -> None:
        """Each message id is used for one body only, however often it is sent."""
        session = follower.session

        async def send(suffix: str, order: Order, turn: asyncio.Lock | None = None) -> None:
            id = f"{request.id}-{attempt}{suffix}"
            await ask_with_retries(self._sessions, _send(session, id, order), turn, on_refusal)

        if sum(map(len, lines)) + len(lines) <= PART_BYTES:
            request.text = b"".join(_ended(lines)).decode()
            await send("", request)
            return
        async with follower.uploading:
            for text in codecs.iterdecode(recut(_ended(lines), PART_BYTES), "utf-8"):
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

    async def _session_of(self, who: ClientIdentity, chat: ChatRequest) -> rq.SessionStatus:
        """Find or open the session. Each request asks again, since it may have been deleted."""
        name = session_id(who)
        likeliest = islice(spare_ids(name, self._shards), int(len(self._tenants) > 1))
        moved = moved_spare_ids(name, self._earlier_ids)
        if found := await self._find(name, who, chain(likeliest, moved)):
            return found
        with suppress(Conflict):
            return await self._open(name, who.tenant, chat, exclusive=True)
        # Another tenant has the id.
        found = await self._find(name, who, every_spare_id(name, self._shards))
        return found or await self._open(name, who.tenant, chat, exclusive=False)

    async def _find(
        self, name: str, who: ClientIdentity, spares: Iterable[str]
    ) -> rq.SessionStatus | None:
        for session in chain([name], spares):
            with suppress(NotFound):
                status = (await self._read(session, who.tenant, sys.maxsize)).status
                if status.agent != AGENT:
                    raise Conflict(f"the session {session!r} was not opened by a chat request")
                return status
        return None

    async def _open(
        self, name: str, tenant: str, chat: ChatRequest, exclusive: bool
    ) -> rq.SessionStatus:
        opening = rq.Open(name, tenant, AGENT, self._args, self._tickets.get(name, ""))
        opening.under_way, opening.exclusive = bool(chat.replies), exclusive
        opening.pool = chat.pool
        try:
            status = await ask_with_retries(self._sessions, opening)
        except Refused as refusal:
            self._tickets[name] = refusal.ticket
            self._tickets.move_to_end(name)
            if len(self._tickets) > TICKETS_MAX:
                self._tickets.popitem(last=False)
            raise
        self._tickets.pop(name, None)
        assert isinstance(status, rq.SessionStatus)
        return status

    async def _read(self, session: str, tenant: str, after: int, generation: str = "") -> rq.Events:
        poll = rq.ReadEvents(session, tenant, after, generation=generation)
        page = await ask_with_retries(self._sessions, poll)
        assert isinstance(page, rq.Events)
        return page

    def _later(self, request: rq.Request) -> None:
        task = asyncio.create_task(self._tidy(request), context=Context())  # The caller has left.
        self._background.add(task)
        task.add_done_callback(self._background.discard)

    async def _tidy(self, request: rq.Request) -> None:
        """No client waits for it, so it outlasts any outage."""
        while True:
            try:
                await ask_with_retries(self._sessions, request)
            except Unavailable:
                continue
            except StokerError:
                pass  # The session has ended, and its calls with it.
            return


def _compose(who: ClientIdentity, chat: ChatRequest, lacks: Missing) -> tuple[Request, list[bytes]]:
    """The order, and the lines that it is to carry. The messages before the last reply were the
    chat's previous request."""
    messages, earlier = chat.messages, chat.replies[-1] if chat.replies else 0
    digests, running = {0: ""} if lacks.base else {}, xxh3_128()
    for count, message in enumerate(messages, 1):
        running.update(message)
        running.update(b"\n")
        if count in (earlier, len(messages)):
            digests[count] = running.hexdigest()
    fields = msgspec.json.decode(chat.options if lacks.options else b"{}", type=dict[str, Raw])
    options = [b"%b %b" % (name.encode(), value) for name, value in fields.items()]
    request = Request(
        lacks.id,
        chat.pool,
        who.agent and hashed(who.agent),
        0 if lacks.base else earlier,
        digests,
        digest_of(chat.options),
        len(options) if lacks.options else None,
        stream=chat.stream,
        acknowledge=chat.size > LONG_BYTES,
        timeout_s=chat.timeout_s,
        key=who.key and hashed(who.key),
        fingerprint=chat.fingerprint,
        exact=True,
    )
    lines = messages[request.base_count :]
    if not lacks.reply:
        texts = echoes.texts_of(lines[0])
        lines[0], request.reply_digest = echoes.cut(lines[0], texts), echoes.name_texts(texts)
    return request, options + lines


def _ended(lines: list[bytes]) -> Iterator[bytes]:
    for line in lines:
        yield line
        yield b"\n"


def _send(session: rq.SessionStatus, id: str, order: Order) -> rq.Send:
    stream = isinstance(order, Request) and order.stream
    value = msgspec.json.encode(order)
    deferrable = isinstance(order, Request | Part)
    return rq.Send(
        session.id, session.tenant, id, value, stream, deferrable, generation=session.generation
    )


async def _next(waiter: Waiter) -> tuple[Notice, float]:
    while not waiter.notices:
        if waiter.error:
            raise waiter.error
        waiter.news.clear()
        await waiter.news.wait()
    return waiter.notices.popleft()
