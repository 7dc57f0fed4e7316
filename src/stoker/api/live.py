"""The viewer's end of live text: it takes each update that follows on from the last."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import TypeVar

from msgspec.structs import replace

from stoker.protocol.requests import Events, LiveUpdate, ReadEvents, Reply

T = TypeVar("T")


def update_in(reply: Reply) -> LiveUpdate | None:
    return reply.live if isinstance(reply, Events) else None


class TextReader:
    """`show` gets what is pushed while a poll waits. It returns False if it has no room."""

    __slots__ = ("_interruption", "_show", "cursor")

    def __init__(self, cursor: str, show: Callable[[LiveUpdate], bool]) -> None:
        self.cursor = cursor
        self._show = show
        self._interruption: asyncio.Timeout | None = None

    async def poll(
        self,
        ask: Callable[[ReadEvents], Awaitable[T]],
        request: ReadEvents,
        update_in: Callable[[T], LiveUpdate | None],
    ) -> T:
        """Return a reply whose update the caller must show. If a push has been lost or refused, it
        is the reply to a request that does not wait, and so has all that was missed."""
        if request.wait_s:
            interruption = self._interruption = asyncio.timeout(None)
            try:
                async with interruption:
                    waiting = replace(request, tokens_after=self.cursor, listener=self._on_push)
                    reply = await ask(waiting)
                if self._take(update_in(reply)):
                    return reply
            except TimeoutError:
                if not interruption.expired():
                    raise
            finally:
                self._interruption = None
        reply = await ask(replace(request, tokens_after=self.cursor, wait_s=0.0))
        self._take(update_in(reply))
        return reply

    def _take(self, update: LiveUpdate | None) -> bool:
        if update is None or update.base != self.cursor:
            return False
        self.cursor = update.cursor
        return True

    def _on_push(self, update: LiveUpdate) -> None:
        if self._interruption is None:
            return
        if update.base == self.cursor and self._show(update):
            self.cursor = update.cursor
        else:
            self._interruption.reschedule(0)
            self._interruption = None
