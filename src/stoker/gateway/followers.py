"""One reader of a session's events for all the requests that wait on it at this host."""

import asyncio
from collections import deque
from collections.abc import Awaitable, Callable, Iterator
from contextlib import contextmanager, nullcontext
from contextvars import Context
from functools import partial
from math import inf

import msgspec

from stoker.api.live import TextReader, update_in
from stoker.errors import Conflict, StokerError, TooLarge, Unavailable
from stoker.gateway.orders import Began, Notice
from stoker.protocol.direct import Listener
from stoker.protocol.requests import (
    Events,
    LiveUpdate,
    Provisional,
    ReadEvents,
    Reply,
    Request,
    SessionEvent,
    Sessions,
    SessionStatus,
)

POLL_S = 15.0
OUTAGE_S = 60.0
"""A request outlasts a failover, and fails with 503 after this long without the ledger."""
_RETRY_S, _RETRY_MAX_S = 0.1, 0.8

OnRefusal = Callable[[], Awaitable[None]]
decode_notice = msgspec.json.Decoder(Notice).decode


class Waiter:
    """One request's view: its notices and, if it streams, its reply's pieces."""

    def __init__(self, listener: Listener | None, on_began: Callable[[], None]) -> None:
        self.on_began = on_began
        self.listener = listener
        self.notices: deque[tuple[Notice, float]] = deque()
        self.future: str | None = None
        self.error: StokerError | None = None
        self.news = asyncio.Event()


class Follower:
    """Sees every event after `session`, which must have been read before any order was sent."""

    def __init__(self, sessions: Sessions, session: SessionStatus) -> None:
        self.session = session
        self.waiters: dict[str, Waiter] = {}
        self._unclaimed: list[Provisional] = []
        """Pieces that may be of a stream which has yet to learn its future."""
        self.uploading = asyncio.Lock()
        """Held for a long request. Many half-stored ones would not fit the agent's history."""
        self._sessions = sessions
        self._request = ReadEvents(
            session.id, session.tenant, session.events, POLL_S, generation=session.generation
        )
        self._reader: TextReader | None = None
        self._task: asyncio.Task[None] | None = None

    @contextmanager
    def waiting(self, id: str, waiter: Waiter) -> Iterator[None]:
        self.waiters[id] = waiter
        if waiter.listener and self._reader is None:
            self._reader = TextReader("", self._on_push)
            self._stop()
        if self._task is None or self._task.done():
            # It serves later requests too, so it must not depend on this one's token.
            self._task = asyncio.create_task(self._follow(), context=Context())
        try:
            yield
        finally:
            del self.waiters[id]
            if not self.waiters:
                self._stop()

    def _stop(self) -> None:
        if self._task:
            self._task.cancel()
            self._task = None

    async def _follow(self) -> None:
        ask, reader = partial(ask_with_retries, self._sessions), self._reader
        try:
            while True:
                request = self._request
                self._show(await (reader.poll(ask, request, update_in) if reader else ask(request)))
        except StokerError as error:
            for waiter in self.waiters.values():
                waiter.error = error
                waiter.news.set()

    def _show(self, page: Reply) -> None:
        assert isinstance(page, Events)
        request = self._request
        for event in page.events:
            self._hand_over(event)
            request.after = event.seq
        if page.live is not None:
            self._on_push(page.live)
        status = page.status
        if status.state not in ("working", "waiting") and request.after >= status.events:
            raise Conflict(f"the session {status.id!r} is {status.state}")

    def _hand_over(self, event: SessionEvent) -> None:
        notice = decode_notice(event.value)
        if waiter := self.waiters.get(notice.id):
            if isinstance(notice, Began):
                waiter.future = notice.future
                waiter.on_began()
            else:
                waiter.notices.append((notice, event.at))
            waiter.news.set()

    def _on_push(self, update: LiveUpdate) -> bool:
        listeners = {each.future: each.listener for each in self.waiters.values() if each.listener}
        pieces, self._unclaimed = [*self._unclaimed, *update.pieces], []
        for piece in pieces:
            if listener := listeners.get(piece.future):
                listener(piece.offset, piece.delta)
            elif None in listeners:
                self._unclaimed.append(piece)
        return True


async def ask_with_retries(
    sessions: Sessions,
    request: Request,
    turn: asyncio.Lock | None = None,
    on_refusal: OnRefusal | None = None,
) -> Reply:
    """Every request is safe to repeat, and an unchanged client may not know to. `turn` is held
    only during a try, so a session that has no room holds up no other. `on_refusal` is awaited
    after the first and the last try that fail for a cause such as that."""
    loop, give_up_s, retry_s = asyncio.get_running_loop(), None, _RETRY_S
    while True:
        try:
            async with turn or nullcontext():
                return await sessions.ask(request)
        except (TooLarge, Unavailable) as error:
            is_last = isinstance(error, TooLarge) or loop.time() >= (give_up_s or inf)
            if on_refusal and (is_last or give_up_s is None):
                await on_refusal()
            if is_last:
                raise
            give_up_s = give_up_s or loop.time() + OUTAGE_S
        await asyncio.sleep(retry_s)
        retry_s = min(2 * retry_s, _RETRY_MAX_S)
