"""Gives chats the tools of an MCP server. See docs/mcp.md.

Each connection is a stateful object with a process of its own, so its calls are journalled, and
the sandbox ends its server with it.
"""

import asyncio
import inspect
import sys
import weakref
from collections.abc import AsyncIterator, Callable, Iterator
from contextlib import asynccontextmanager
from itertools import count
from typing import Any, TextIO, cast

import mcp
import msgspec
from mcp import types
from mcp.client.stdio import stdio_client
from mcp.shared.exceptions import ConnectionClosedError, RequestTimeoutError, SessionNotFoundError

from stoker.errors import BadRequest, ConfigError
from stoker.integrations.mcp_http import HttpTransport
from stoker.integrations.mcp_restarts import RestartWatch
from stoker.integrations.mcp_results import text_of_error, text_of_result
from stoker.workflow.app import App
from stoker.workflow.replay.futures import Future
from stoker.workflow.rules import EXACT_RULES, current_rules
from stoker.workflow.verbs import info

__all__ = ["McpServer", "McpServerLost", "McpTool", "mcp_server"]

RESTARTED = "[The server was restarted before this call, and has lost what it held in memory.]\n"
RECONNECTED = "[The connection was restarted before this call. Earlier work may be gone.]\n"
TOOLS_MAX = 10_000

_STAND_INS = {
    types.CONNECTION_CLOSED: ("HTTP request failed: ", "SSE stream failed: "),
    types.INTERNAL_ERROR: ("Server returned an error response",),
    types.INVALID_REQUEST: (
        "Redirect to ",
        "Unexpected content type: ",
        "server answered a request with 202",
    ),
    types.METHOD_NOT_FOUND: ("Not Found",),
    types.PARSE_ERROR: (
        "Failed to parse JSON response: ",
        "Failed to parse SSE message: ",
        "Server response contains undecodable text",
    ),
}
"""Errors that the client makes up for an answer that is missing or unreadable. Only their words
mark them."""


class McpServerLost(Exception):
    """The server could not be reached or started, or it went away."""


class _NeverRan(Exception):
    """The server had ended the connection before the call, which a new connection can make."""


def mcp_server(
    app: App,
    *,
    retries: int = 0,
    timeout: float | None = 600,
    stateless: bool = False,
    tenants_share: bool = False,
) -> Callable[[Callable[..., Any]], "McpServer"]:
    """Register a function that says where a server is. It runs on a sandbox, and returns an
    `mcp.Client` or whatever that takes: `StdioServerParameters`, a URL or a transport.

    It is given the session's `tenant`, unless `tenants_share` declares that all may see the same
    data. Unless the server is `stateless`, the first result after a restart says so.
    """

    def register(locate: Callable[..., Any]) -> McpServer:
        takes_tenant = "tenant" in inspect.signature(locate).parameters
        if not (takes_tenant or tenants_share):
            raise ConfigError(
                f"{locate.__name__} would give every tenant the same files or account. Choose "
                "those by a parameter named `tenant`, or pass `tenants_share=True`"
            )
        members = {"_locate": staticmethod(locate), "_stateless": stateless}
        cls = type(locate.__name__, (_Connection,), members)
        return McpServer(app.stateful(retries=retries, timeout=timeout)(cls), takes_tenant)

    return register


class McpServer:
    def __init__(self, connection: type, takes_tenant: bool) -> None:
        self._connection, self._takes_tenant = connection, takes_tenant

    async def connect(self, /, **arguments: Any) -> "dict[str, McpTool]":
        """In an agent: make a connection of its own, and get the server's tools by name.
        `arguments` go to the registered function, as JSON."""
        if "tenant" in arguments:
            raise BadRequest("`tenant` is the session's own, and cannot be passed")
        own = {"tenant": info().tenant} if self._takes_tenant else {}
        connection = self._connection(arguments | own)
        tools, calls = await connection.tools(), count()
        return {each["name"]: McpTool(connection, each, calls) for each in tools}


class McpTool:
    """Like one of the app's own, it can be called, and given to a chat or to a framework."""

    def __init__(self, connection: Any, function: dict[str, Any], calls: Iterator[int]) -> None:
        self._connection, self._function, self._calls = connection, function, calls

    def __call__(self, /, **arguments: Any) -> Future[str]:
        later = {"later": True} if next(self._calls) and current_rules() >= EXACT_RULES else {}
        return cast(Future[str], self._connection.call(self._function["name"], arguments, **later))

    def schema(self) -> dict[str, Any]:
        """A copy, made at each model call. JSON is far quicker at that than `deepcopy`."""
        return {
            "type": "function",
            "function": msgspec.json.decode(msgspec.json.encode(self._function)),
        }


class _Connection:
    """The side that runs on a sandbox. After a call has failed, the next gets a new one."""

    _locate: Callable[..., Any]
    _stateless: bool

    def __init__(self, arguments: dict[str, Any]) -> None:
        self._arguments = arguments
        self._link: _Link | None = None
        self._used = self._restarted = False

    def snapshot(self) -> bool:
        return self._used

    def restore(self, used: bool) -> None:
        self._used, self._restarted = used, True

    async def __stoker_close__(self) -> None:
        if self._link is not None:
            await self._link.close()

    async def tools(self) -> list[dict[str, Any]]:
        async with self._connected() as client:
            page = await client.list_tools()
            tools = [*page.tools]
            cursors: set[str | None] = {None}  # Even an empty one may lead to a page.
            while page.next_cursor not in cursors:
                cursors.add(page.next_cursor)
                tools += (page := await client.list_tools(cursor=page.next_cursor)).tools
                if len(tools) > TOOLS_MAX:
                    raise BadRequest(f"it lists over {TOOLS_MAX:,} tools")
        return [
            {"name": t.name, "description": t.description or "", "parameters": t.input_schema}
            for t in tools
        ]

    async def call(self, name: str, arguments: dict[str, Any], later: bool = False) -> str:
        """An error that a living server sent is a result, since a failure would end the server.
        An answer that cannot be read is a failure, since it does not say what the tool has done.

        `later`: it is not the first call. No snapshot tells of those that failed or were cancelled.
        """
        try:
            failed, text = await self._call(name, arguments)
        except _NeverRan:
            assert self._link is not None
            await self._link.close()
            self._link, self._restarted = None, True
            failed, text = await self._call(name, arguments, is_last_try=True)
        assert self._link is not None
        tells = self._restarted and (self._used or later) and not self._stateless
        self._used, self._restarted = True, False
        return "Error: " * failed + self._link.notice * tells + text

    async def _call(
        self, name: str, arguments: dict[str, Any], is_last_try: bool = False
    ) -> tuple[bool, str]:
        async with self._connected(is_last_try) as client:
            link = cast(_Link, self._link)
            if watch := None if self._stateless else link.watch:
                await watch.before_call(client.protocol_version)
            answer = await link.call(client, name, arguments)
            if watch and await watch.was_cut(client.protocol_version):
                self._restarted = True
        return answer

    @asynccontextmanager
    async def _connected(self, is_last_try: bool = True) -> AsyncIterator[mcp.Client]:
        if self._link is None:
            place = self._locate(**self._arguments)
            self._link = _Link(await place if inspect.isawaitable(place) else place)
            weakref.finalize(self, self._link.holder.cancel).atexit = False
        try:
            yield await self._link.client
        except Exception as error:
            if isinstance(error, _NeverRan):
                if not is_last_try:
                    raise
                error = cast(Exception, error.__cause__ or error)
            cause = self._link.explain(error)
            raise McpServerLost(f"the MCP server {type(self).__name__} failed: {cause}") from None


class _Link:
    """The task that opens a client must also close it, so one task holds it between calls."""

    def __init__(self, place: Any) -> None:
        self._is_local = isinstance(place, mcp.StdioServerParameters)
        self.notice = RESTARTED if self._is_local else RECONNECTED
        """Only of a server that it starts itself does Stoker know that the memory is gone."""
        self._closing = asyncio.Event()
        self._broke: Exception | None = None
        self._http = HttpTransport()
        self.watch = RestartWatch(place) if isinstance(place, str) else None
        self.client: asyncio.Future[mcp.Client] = asyncio.get_running_loop().create_future()
        self.holder = asyncio.create_task(self._hold(place))

    async def _hold(self, place: Any) -> None:
        if isinstance(place, mcp.StdioServerParameters):
            place = stdio_client(place, cast(TextIO, sys.__stderr__))
        try:
            if not isinstance(place, mcp.Client):
                place = mcp.Client(place)
            if type(place) is mcp.Client and isinstance(place.server, str):
                place = self._http.client_like(place)
            # Only text is passed on. The check would also send a request after the tool has run,
            # whose refusal could not be told from the call's.
            place.validate_tool_results = False
            async with place as client:
                self.client.set_result(client)
                await self._closing.wait()
        except Exception as error:
            self._broke = error
            if not self.client.done():
                self.client.set_exception(error)
        finally:
            if self.watch:
                self.watch.stop()

    async def call(
        self, client: mcp.Client, name: str, arguments: dict[str, Any]
    ) -> tuple[bool, str]:
        """Returns whether the server reported an error, and what it said."""
        if self.holder.done() or _has_closed(client):
            raise _NeverRan
        with self._http.calling():
            try:
                result = await client.call_tool(name, arguments)
                return result.is_error, text_of_result(result)
            except SessionNotFoundError as error:
                raise _NeverRan from error
            except mcp.MCPError as error:
                await self._require_answer(client, error)
                return True, text_of_error(error)

    async def _require_answer(self, client: mcp.Client, error: mcp.MCPError) -> None:
        """Raise unless the error is the answer of a server that still serves this connection."""
        refusals = self._http.refusals
        was_refused = len(refusals) == 1 and refusals[0] is not None
        if was_refused or not self.is_unanswered(error):
            try:
                await client.session.list_tools()
            except mcp.MCPError:
                if was_refused and refusals[1:] == refusals[:1]:  # So it is the session.
                    raise _NeverRan from error
                raise
        if self.is_unanswered(error):
            raise error

    async def close(self) -> None:
        """The client closes a local server's input, and gives it time to end by itself."""
        self._closing.set()
        if self.client.done() and not self.client.cancelled():
            await asyncio.wait([self.holder])

    def is_unanswered(self, error: mcp.MCPError) -> bool:
        """A code alone cannot tell: servers and the client's transports use the same ones."""
        if isinstance(error, ConnectionClosedError | RequestTimeoutError | SessionNotFoundError):
            return True
        if self._is_local and error.code != types.PARSE_ERROR:
            return False
        return error.message.startswith(_STAND_INS.get(error.code, ()))

    def explain(self, error: BaseException) -> str:
        """What may be stored. The rest goes to the log, since it could quote a URL or a token."""
        error = self._broke or error
        while isinstance(error, BaseExceptionGroup):
            error = error.exceptions[0]
        print(f"an MCP server failed: {error!r}", file=sys.stderr, flush=True)
        words = f": {error}" if isinstance(error, BadRequest | FileNotFoundError) else ""
        return f"{type(error).__name__}{words}. The sandbox's log has the cause, and any output"


def _has_closed(client: mcp.Client) -> bool:
    """As when a local server has exited. The library has no public way to ask, and raises the same
    error for a request that it did not send as for one that was cut short."""
    return getattr(getattr(client.session, "_dispatcher", None), "_closed", False)
