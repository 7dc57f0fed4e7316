"""One reader of a session's events for all the requests that wait on it at this host."""

import asyncio
from collections import deque
from collections.abc import Callable, Iterator
from contextlib import contextmanager, nullcontext

import msgspec

from stoker.errors import Conflict, StokerError, Unavailable
from stoker.gateway.orders import Began, Notice
from stoker.protocol.requests import (
    Event,
    Events,
    ReadEvents,
    Reply,
    Request,
    Sessions,
    SessionStatus,
)

POLL_S = 15.0
OUTAGE_S = 60.0
"""A request outlasts a failover, and fails with 503 after this long without the ledger."""
_RETRY_S, _RETRY_MAX_S = 0.1, 0.8

decode_notice = msgspec.json.Decoder(Notice).decode


class Waiter:
    """One request's view: its notices and, if it streams, the text so far."""

    def __init__(self, streams: bool, on_began: Callable[[], None]) -> None:
        self.on_began = on_began
        self.streams = streams
        self.notices: deque[tuple[Notice, float]] = deque()
        self.future: str | None = None
        self.error: StokerError | None = None
        self.news = asyncio.Event()


class Follower:
    """Sees every event after `session`, which must have been read before any order was sent."""

    def __init__(self, sessions: Sessions, session: SessionStatus) -> None:
        self.session = session
        self.waiters: dict[str, Waiter] = {}
        self.texts: dict[str, str] = {}
        """Provisional text, by future."""
        self._offsets: dict[str, int] = {}
        self.uploading = asyncio.Lock()
        """Held for a long request. Many half-stored ones would not fit the agent's history."""
        self._sessions = sessions
        self._request = ReadEvents(
            session.id, session.tenant, session.events, POLL_S, generation=session.generation
        )
        self._task: asyncio.Task[None] | None = None

    @contextmanager
    def waiting(self, id: str, streams: bool, on_began: Callable[[], None]) -> Iterator[Waiter]:
        waiter = self.waiters[id] = Waiter(streams, on_began)
        if streams and self._request.tokens_after is None:
            self._request.tokens_after = 0
            self._stop()
        if self._task is None or self._task.done():
            self._task = asyncio.create_task(self._follow())
        try:
            yield waiter
        finally:
            del self.waiters[id]
            self.texts.pop(waiter.future or "", None)
            if not self.waiters:
                self._stop()

    def _stop(self) -> None:
        if self._task:
            self._task.cancel()
            self._task = None

    async def _follow(self) -> None:
        try:
            while True:
                self._show(await patiently(self._sessions, self._request))
        except StokerError as error:
            for waiter in self.waiters.values():
                waiter.error = error
                waiter.news.set()

    def _show(self, page: Reply) -> None:
        assert isinstance(page, Events)
        request = self._request
        if request.tokens_after is not None:
            request.tokens_after = page.tokens_cursor
        self._offsets = {future: self._offsets[future] for future in self.texts}
        for piece in page.provisional:
            before = self.texts.get(piece.future, "") if piece.offset else ""
            if piece.offset in (0, self._offsets.get(piece.future)):
                self.texts[piece.future] = before + piece.text
                self._offsets[piece.future] = piece.offset + len(piece.delta)
        for event in page.events:
            self._hand_over(event)
            request.after = event.seq
        if page.provisional:
            self._wake_streams()
        status = page.status
        if status.state not in ("working", "waiting") and request.after >= status.events:
            raise Conflict(f"the session {status.id!r} is {status.state}")

    def _hand_over(self, event: Event) -> None:
        notice = decode_notice(event.value)
        if waiter := self.waiters.get(notice.id):
            if isinstance(notice, Began):
                waiter.future = notice.future
                waiter.on_began()
            else:
                waiter.notices.append((notice, event.at))
            waiter.news.set()

    def _wake_streams(self) -> None:
        """Text is kept for known futures, and for all while some stream has yet to learn its."""
        streams = [waiter for waiter in self.waiters.values() if waiter.streams]
        if all(waiter.future for waiter in streams):
            wanted = {waiter.future for waiter in streams}
            self.texts = {future: text for future, text in self.texts.items() if future in wanted}
        for waiter in streams:
            waiter.news.set()


async def patiently(
    sessions: Sessions, request: Request, turn: asyncio.Lock | None = None
) -> Reply:
    """Every request is safe to repeat, and an unchanged client may not know to. `turn` is held
    only during a try, so a session that has no room holds up no other."""
    loop, give_up_s, retry_s = asyncio.get_running_loop(), None, _RETRY_S
    while True:
        try:
            async with turn or nullcontext():
                return await sessions.ask(request)
        except Unavailable:
            give_up_s = give_up_s or loop.time() + OUTAGE_S
            if loop.time() >= give_up_s:
                raise
        await asyncio.sleep(retry_s)
        retry_s = min(2 * retry_s, _RETRY_MAX_S)
