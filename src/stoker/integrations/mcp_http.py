"""The HTTP transport to a remote MCP server, with Stoker's limits in place of the library's."""

import asyncio
from collections.abc import AsyncIterator, Iterator
from contextlib import asynccontextmanager, contextmanager
from dataclasses import replace
from typing import Any

import httpx2
import mcp
from mcp.client.streamable_http import streamable_http_client

_TIMEOUT = httpx2.Timeout(30, read=None)
"""A silent call is ended by its own `timeout`. The library would end it after 300 s."""
_SESSION_REFUSED = (400, 401, 404, 410)
"""The protocol says 404 for a session that has expired, but many servers say otherwise."""


class HttpTransport:
    def __init__(self) -> None:
        self._calling = asyncio.Event()
        self.refusals: list[int | None] = []
        """For each request since the call began: its status, if that may refuse the session."""

    def client_like(self, client: mcp.Client) -> mcp.Client:
        """Return a client with the settings of one that was given a URL, on this transport."""
        streams = self._streams(client)
        return replace(
            client, server=streams, auth=None, keep_open_on_network_error=False, cache=None
        )

    @contextmanager
    def calling(self) -> Iterator[None]:
        self.refusals.clear()
        self._calling.set()
        try:
            yield
        finally:
            self._calling.clear()

    @asynccontextmanager
    async def _streams(self, like: mcp.Client) -> AsyncIterator[Any]:
        assert isinstance(like.server, str)
        hooks: Any = {"request": [self._hold_while_idle], "response": [self._note_status]}
        async with (
            httpx2.AsyncClient(timeout=_TIMEOUT, auth=like.auth, event_hooks=hooks) as http,
            streamable_http_client(
                like.server,
                http_client=http,
                # An event can be far larger than the result, whose size the sandbox checks.
                max_sse_event_size=None,
                keep_open_on_network_error=like.keep_open_on_network_error,
            ) as streams,
        ):
            yield streams

    async def _hold_while_idle(self, request: httpx2.Request) -> None:
        """The library opens a session's stream of notices again whenever a server or a proxy has
        closed it, for ever. Nobody needs those notices between calls."""
        if request.method == "GET" and "mcp-session-id" in request.headers:
            await self._calling.wait()

    async def _note_status(self, response: httpx2.Response) -> None:
        request, status = response.request, response.status_code
        if request.method == "POST" and "mcp-session-id" in request.headers:
            self.refusals.append(status if status in _SESSION_REFUSED else None)
