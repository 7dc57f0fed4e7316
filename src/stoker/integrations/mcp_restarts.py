"""Notices the restart of a remote MCP server that keeps no sessions.

Such a server answers after a restart as it did before. Only a stream that is held open shows the
restart, by ending. Not every server or proxy allows one.
"""

import asyncio
from contextlib import AsyncExitStack, suppress

import mcp

CALL_WAITS_S = 0.25
"""For a stream to begin, so that a restart just after the call is seen. Its timeout is running."""
BEGIN_WITHIN_S = 5.0
"""A proxy that buffers never lets a stream begin."""
AT_ONCE_S = 1.0
"""A server that closes its first stream so soon would close every one, and is not watched."""
RENEW_AFTER_S = 8.0
"""A server that is asked to stop waits for its open streams, but refuses a new one. Docker gives
it 10 s."""


class RestartWatch:
    """It has a client of its own, since a request that cannot connect ends all of a client's."""

    def __init__(self, url: str) -> None:
        self._url = url
        self._listening: asyncio.Task[bool] | None = None

    async def before_call(self, protocol: str) -> None:
        if self._listening is None:
            begun = asyncio.get_running_loop().create_future()
            self._listening = asyncio.create_task(self._listen(protocol, begun))
            either = begun, self._listening
            await asyncio.wait(either, timeout=CALL_WAITS_S, return_when="FIRST_COMPLETED")

    async def was_cut(self, protocol: str) -> bool:
        """After each answer: whether the stream has ended since the last."""
        task = self._listening
        if not (task and task.done() and not task.cancelled() and task.result()):
            return False
        self._listening = None
        await self.before_call(protocol)
        return True

    def stop(self) -> None:
        if self._listening:
            self._listening.cancel()

    async def _listen(self, protocol: str, begun: asyncio.Future[float]) -> bool:
        """Returns when the stream ends, or False if the server cannot be watched."""
        now = asyncio.get_running_loop().time
        with suppress(Exception):  # The client also refuses a protocol that has no such streams.
            async with mcp.Client(self._url, mode=protocol) as client, AsyncExitStack() as held:
                while True:
                    async with held.pop_all(), asyncio.timeout(BEGIN_WITHIN_S):
                        events = await held.enter_async_context(client.listen())
                    if not begun.done():
                        begun.set_result(now())
                    with suppress(TimeoutError):
                        async with asyncio.timeout(RENEW_AFTER_S):
                            async for _ in events:
                                pass
                        return now() - begun.result() > AT_ONCE_S
        return begun.done()
