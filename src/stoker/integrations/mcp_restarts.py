"""Notices the restart of a remote MCP server that keeps no sessions.

Such a server answers after a restart as it did before. Only a stream that is held open shows the
restart, by ending. Not every server or proxy allows one.

Each connection has a process of its own, but a machine needs only one stream for a URL. The first
connection to bind a local socket that is named after the URL holds the stream, and tells the others
what becomes of it. If that connection ends, another takes its place.
"""

import asyncio
import errno
import hashlib
import socket
from collections.abc import Callable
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
_REJOIN_AFTER_S = 0.02
_BEGUN, _CUT, _REFUSED, _UNWATCHABLE = b"b", b"c", b"r", b"u"
"""What the holder of the stream tells the others."""


class RestartWatch:
    """It has a client of its own, since a request that cannot connect ends all of a client's."""

    def __init__(self, url: str) -> None:
        self._url = url
        self._address = f"\0stoker-mcp-{hashlib.sha256(url.encode()).hexdigest()}"
        self._listening: asyncio.Task[bool] | None = None

    async def before_call(self, protocol: str) -> None:
        if self._listening is None:
            self._listening = asyncio.create_task(self._watch(protocol, begun := asyncio.Event()))
            either = asyncio.create_task(begun.wait()), self._listening
            try:
                await asyncio.wait(either, timeout=CALL_WAITS_S, return_when="FIRST_COMPLETED")
            finally:
                either[0].cancel()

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

    async def _watch(self, protocol: str, begun: asyncio.Event) -> bool:
        """Returns when the stream ends, or False if the server cannot be watched."""
        while True:
            try:
                with socket.socket(socket.AF_UNIX) as local:
                    local.bind(self._address)
                    return await self._hold_for_all(local, protocol, begun)
            except OSError as error:
                if error.errno != errno.EADDRINUSE:
                    return await self._listen(protocol, begun.set) == _CUT
            if verdict := await self._follow(begun):
                return _is_cut(verdict, begun)
            await asyncio.sleep(_REJOIN_AFTER_S)

    async def _hold_for_all(
        self, local: socket.socket, protocol: str, begun: asyncio.Event
    ) -> bool:
        followers, has_begun = set[asyncio.StreamWriter](), False

        async def serve(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            followers.add(writer)
            try:
                writer.write(_BEGUN * has_begun)
                if local.fileno() >= 0:  # Otherwise it came too late, and must find another.
                    with suppress(OSError):
                        await reader.read(1)  # This returns when it leaves.
            finally:
                followers.discard(writer)
                writer.close()

        def on_begun() -> None:
            nonlocal has_begun
            has_begun = True
            begun.set()
            for writer in followers:
                writer.write(_BEGUN)

        server, verdict = await asyncio.start_unix_server(serve, sock=local, backlog=4096), b""
        try:
            return _is_cut(verdict := await self._listen(protocol, on_begun), begun)
        finally:
            server.close()
            for writer in followers:
                writer.write(verdict)
                writer.close()

    async def _follow(self, begun: asyncio.Event) -> bytes:
        """Returns the holder's verdict, or nothing if the holder has left without one."""
        said = b""
        with suppress(OSError), socket.socket(socket.AF_UNIX) as local:
            local.setblocking(False)
            local.connect(self._address)
            while (said := await asyncio.get_running_loop().sock_recv(local, 1)) == _BEGUN:
                begun.set()
        return b"" if said == _BEGUN else said

    async def _listen(self, protocol: str, on_begun: Callable[[], None]) -> bytes:
        now, began = asyncio.get_running_loop().time, None
        with suppress(Exception):  # The client also refuses a protocol that has no such streams.
            async with mcp.Client(self._url, mode=protocol) as client, AsyncExitStack() as held:
                while True:
                    async with held.pop_all(), asyncio.timeout(BEGIN_WITHIN_S):
                        events = await held.enter_async_context(client.listen())
                    if began is None:
                        began = now()
                        on_begun()
                    with suppress(TimeoutError):
                        async with asyncio.timeout(RENEW_AFTER_S):
                            async for _ in events:
                                pass
                        return _CUT if now() - began > AT_ONCE_S else _UNWATCHABLE
        return _REFUSED if began is None else _CUT


def _is_cut(verdict: bytes, begun: asyncio.Event) -> bool:
    """A server that refuses a stream to the next holder has stopped since the last one left."""
    return verdict == _CUT or (verdict == _REFUSED and begun.is_set())
