"""Notices the restart of a remote MCP server that keeps no sessions.

Such a server answers after a restart as it did before. Only a stream that is held open shows the
restart, by ending. Not every server or proxy allows one.
"""

import asyncio
from contextlib import AsyncExitStack, suppress

import mcp

BEGIN_WITHIN_S = 5.0
"""A proxy that buffers never lets a stream begin."""
RENEW_AFTER_S = 8.0
"""A server that is asked to stop waits for its open streams, but refuses a new one. Docker gives
it 10 s."""


class RestartWatch:
    """It has a client of its own, since a request that cannot connect ends all of a client's."""

    def __init__(self, url: str) -> None:
        self._url = url
        self._listening: asyncio.Task[None] | None = None
        self._has_ended = self._has_answered = False

    async def before_call(self, protocol: str) -> None:
        if self._listening is None:
            settled = asyncio.Event()
            self._listening = asyncio.create_task(self._listen(protocol, settled))
            await settled.wait()

    async def was_cut(self, protocol: str) -> bool:
        """After each answer: whether the stream has ended since the last. A server that ends it
        before its first answer may end every one at once, and is not watched again."""
        was_cut = self._has_ended and self._has_answered
        self._has_ended, self._has_answered = False, True
        if was_cut:
            self._listening = None
            await self.before_call(protocol)
        return was_cut

    def stop(self) -> None:
        if self._listening:
            self._listening.cancel()

    async def _listen(self, protocol: str, settled: asyncio.Event) -> None:
        with suppress(Exception):  # The client also refuses a protocol that has no such streams.
            async with mcp.Client(self._url, mode=protocol) as client, AsyncExitStack() as held:
                while True:
                    async with held.pop_all(), asyncio.timeout(BEGIN_WITHIN_S):
                        events = await held.enter_async_context(client.listen())
                    settled.set()
                    with suppress(TimeoutError):
                        async with asyncio.timeout(RENEW_AFTER_S):
                            async for _ in events:
                                pass
                        break
        self._has_ended = settled.is_set()
        settled.set()
