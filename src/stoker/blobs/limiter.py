"""Limits the requests that are under way to one member. See journal/blob-crowds.md."""

import asyncio
from collections.abc import Awaitable, Callable

from stoker.blobs.interface import BlobsUnavailable
from stoker.blobs.messages import BlobAnswer, Request


class RequestLimiter:
    """A caller that leaves withdraws its request only if that is still waiting. One that was sent
    runs to its end, because stopping it would cost its connection.

    Waiting has no deadline, since a long queue says nothing about the member. Instead, the requests
    that wait fail when one ahead of them does.
    """

    def __init__(self, at_once: int, send: Callable[[Request], Awaitable[BlobAnswer]]) -> None:
        self._slots = asyncio.Semaphore(at_once)
        self._send = send
        self._waiting: set[object] = set()
        self._tasks: set[asyncio.Task[BlobAnswer | str]] = set()
        self._failure = ""
        """Why the request that ended last failed, if it did."""

    async def call(self, request: Request) -> BlobAnswer:
        task = asyncio.create_task(self._outcome(request))
        self._waiting.add(task)
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)
        try:
            outcome = await asyncio.shield(task)
        finally:
            if task in self._waiting:
                self._waiting.remove(task)
                task.cancel()
        if isinstance(outcome, str):
            raise BlobsUnavailable(outcome)
        return outcome

    async def _outcome(self, request: Request) -> BlobAnswer | str:
        """A failure is returned, since nobody may be left to catch it."""
        waits = self._slots.locked()
        async with self._slots:
            self._waiting.remove(asyncio.current_task())
            if waits and self._failure:
                return self._failure
            try:
                answer = await self._send(request)
            except BlobsUnavailable as error:
                self._failure = str(error)
                return self._failure
            self._failure = ""
            return answer

    async def close(self) -> None:
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)
