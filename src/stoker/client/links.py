"""One try of one request at one host: over HTTP, or straight at a `Sessions`."""

import asyncio
import time
from collections.abc import AsyncGenerator, Awaitable, Iterator, Mapping
from contextlib import contextmanager, suppress
from math import inf
from ssl import SSLContext
from typing import Any, NamedTuple, Protocol, TypeVar, cast
from urllib.parse import quote, urlencode

import aiohttp
import msgspec
from aiohttp.connector import Connection
from msgspec.structs import replace
from yarl import URL

from stoker.api import bodies, streams
from stoker.api.bodies import Body, StreamItem
from stoker.api.checks import DEFAULT_TENANT, check_message, check_value
from stoker.api.grants import Grant, UserToken
from stoker.client.errors import Unreachable
from stoker.client.file_calls import call_for_files, part_in
from stoker.client.forks import FORKABLES
from stoker.client.transfers import current_transfer
from stoker.errors import ConfigError, Refused, StokerError, Unavailable, error_for
from stoker.observe.overview import Overview
from stoker.observe.watch import OverviewCache
from stoker.protocol import operations as op
from stoker.protocol import requests
from stoker.protocol.entrances import HOST_HEADER, Entrance
from stoker.protocol.files import BYTES_TYPE, FilePart
from stoker.protocol.outputs import ENVELOPE_OPENING
from stoker.protocol.requests import ReadEvents, Request, Sessions
from stoker.protocol.sharding import OWNED_HEADER, OWNER_HEADER, decode_owned, shard_of

T = TypeVar("T")

_CONNECTIONS_MAX = {"quick": 512, "waiting": 0, "probes": 1}
"""The sizes of a host's pools. Quick requests share one, so 40,000 at once need few sockets. A wait
needs a socket of its own (0 is no limit). A probe must not queue behind either."""
_IDLE_S = 55.0
"""Sockets outlast an outage, so that its end is no storm of handshakes. Hosts and the usual load
balancers allow a minute or more."""
_OWNED_GAP_S = 1.0
"""The least time between two requests for all of a host's shards."""
_FORWARDED_GAP_S = 30.0
"""The same after a request that it passed on. Of many hosts, few are found by a lucky guess."""
_LONG_BODY_BYTES = 4096
_TRY_AGAIN = (408, 429, 502, 503, 504)
"""What a proxy in front of the hosts says when another try may pass."""


class HostLink(Protocol):
    """Whatever another try might get past is raised as `Unavailable`."""

    name: str

    async def ask(self, request: Request) -> Body: ...

    def follow(self, request: ReadEvents) -> AsyncGenerator[list[StreamItem]]: ...

    async def overview(self) -> Overview: ...

    async def mint(self, grant: Grant) -> UserToken: ...

    def owns(self, session: str) -> bool:
        """Whether the host owned its shard when it was last asked about that shard."""

    async def probe(self) -> bool:
        """Whether the host is ready for requests. Any answer shows that it is alive."""

    def close(self) -> Awaitable[None]:
        """Lets go of its connections at once, so a request made meanwhile gets new ones."""


class DirectLink:
    """A `Sessions` in this process. One that is not ready counts as silent."""

    name = "a host in this process"

    def __init__(self, sessions: Sessions) -> None:
        self._sessions = sessions

    async def ask(self, request: Request) -> Body:
        if isinstance(request, requests.Open):
            args = check_value("`args`", request.args)
            request = replace(request, tenant=request.tenant or DEFAULT_TENANT, args=args)
        elif isinstance(request, requests.Send):
            request = replace(request, value=check_message(request.value))
        elif isinstance(request, requests.Close):
            request = replace(request, caller=request.caller or DEFAULT_TENANT)
        current_transfer().note_copy()
        return bodies.present(await self._sessions.ask(request))

    def follow(self, request: ReadEvents) -> AsyncGenerator[list[StreamItem]]:
        return streams.follow(self._sessions, request)

    async def overview(self) -> Overview:
        return await OverviewCache(self._sessions).overview()

    async def mint(self, grant: Grant) -> UserToken:
        raise ConfigError("a host in this process takes no tokens")

    def owns(self, session: str) -> bool:
        return False

    async def probe(self) -> bool:
        if not self._sessions.ready:
            raise Unreachable("it is not ready")
        return True

    async def close(self) -> None:
        pass


class _HttpCall(NamedTuple):
    method: str
    path: str
    reply: type[Body]
    query: dict[str, Any]
    body: bytes | None = None


_VERBS = {requests.Cancel: "cancel", requests.Close: "close", requests.Resume: "resume"}


def session_of(request: Request) -> str:
    return request.session if isinstance(request, requests.SessionRequest) else ""


def _notes_flag(body: bytes) -> int | None:
    """An earlier host would read the envelope as the value, but refuses a query that it lacks."""
    return 1 if ENVELOPE_OPENING in body else None


def _call_for_operation(request: op.Operation) -> _HttpCall:
    match request:
        case op.ReadUsage():
            query = msgspec.structs.asdict(request) | {"by_day": int(request.by_day)}
            return _HttpCall("GET", "usage", op.UsageReport, query)
        case op.ReadTenants():
            return _HttpCall("GET", "tenants", op.TenantList, {})
        case op.SetTenant(name, change):
            return _HttpCall(
                "PATCH", f"tenants/{name}", op.TenantList, {}, msgspec.json.encode(change)
            )
        case op.RemoveTenant(name):
            return _HttpCall("DELETE", f"tenants/{name}", op.TenantList, {})
        case op.EnableToken(name):
            return _HttpCall("POST", "tokens/enable", op.TenantList, {"tenant": name or None})
        case op.ReadServers():
            return _HttpCall("GET", "servers", op.ServerList, {})
        case op.AddServer(config):
            return _HttpCall("POST", "servers", op.ServerList, {}, msgspec.json.encode(config))
        case op.RemoveServer(name):
            return _HttpCall("DELETE", f"servers/{name}", op.ServerList, {})


def _call_for(request: Request) -> _HttpCall:
    assert not isinstance(request, op.CatchUp | requests.ListGroup)
    if isinstance(request, op.Operation):
        return _call_for_operation(request)
    match request:
        case requests.ListSessions():
            fields = msgspec.structs.asdict(request)
            fields["labels"] = request.labels and msgspec.json.encode(request.labels).decode()
            for name in "group", "labels", "after_updated_at":  # An earlier release refuses them.
                fields[name] = fields[name] or None
            return _HttpCall("GET", "sessions", bodies.SessionPage, fields)
        case requests.ReadStats():
            return _HttpCall("GET", "stats", requests.ClusterStats, {})
        case requests.Forget(name=name):
            return _HttpCall("DELETE", f"nodes/{quote(name, safe='')}", requests.Drained, {})
        case requests.Drain(name=name, undo=undo, only_ask=only_ask):
            path = f"drains/{quote(name, safe='')}"
            method = "GET" if only_ask else "DELETE" if undo else "PUT"
            return _HttpCall(method, path, requests.Drained, {})
    path, query = f"sessions/{request.session}", dict[str, Any](tenant=request.tenant)
    query["generation"] = request.generation or None
    if isinstance(request, requests.OfFiles):
        method, rest, reply, own_query, data = call_for_files(request)
        return _HttpCall(method, f"{path}/{rest}", reply, query | own_query, data)
    match request:
        case requests.ReadGeneration(opening=opening, waking=waking):
            query |= {"opening": int(opening), "waking": int(waking) or None}
            return _HttpCall("GET", f"{path}/generation", requests.SessionGeneration, query)
        case requests.Open(agent=agent, args=args, ticket=ticket, stream=stream):
            whole = bodies.Opening(agent, msgspec.Raw(args), ticket, request.labels, request.keep)
            body = msgspec.json.encode(whole)
            query["notes"] = _notes_flag(args)
            return _HttpCall("PUT", path, bodies.Status, query | {"stream": int(stream)}, body)
        case requests.Send(message_id=message_id, value=value, stream=stream, question=seq):
            path += f"/answers/{seq}" if seq else f"/messages/{message_id}"
            query |= {"stream": int(stream), "notes": _notes_flag(value)}
            if seq:
                query["at"] = request.asked_at
            return _HttpCall("PUT", path, bodies.Status, query, value)
        case requests.Describe(wait_s=wait_s):
            return _HttpCall("GET", path, bodies.Status, query | {"wait_s": wait_s})
        case requests.ReadEvents(after=after, wait_s=wait_s):
            query |= {"after": after, "wait_s": wait_s}
            return _HttpCall("GET", f"{path}/events", bodies.EventPage, query)
        case requests.Resume(abandon_turn=True):
            return _HttpCall("POST", f"{path}/resume", bodies.Status, query | {"abandon_turn": 1})
        case requests.Close(delete=True):
            return _HttpCall("DELETE", path, bodies.Status, query)
        case requests.ReadMessages(after=after):
            return _HttpCall("GET", f"{path}/messages", bodies.EventPage, query | {"after": after})
        case requests.ReadQuestions(after=after):
            return _HttpCall("GET", f"{path}/questions", bodies.EventPage, query | {"after": after})
        case requests.DropEvents(through=through):
            return _HttpCall(
                "DELETE", f"{path}/events", bodies.Status, query | {"through": through}
            )
        case requests.ReadTimeline(turn=turn):
            return _HttpCall(
                "GET", f"{path}/timeline", bodies.Timeline, query | {"turn": turn or None}
            )
        case requests.ReadChats(after=after):
            return _HttpCall("GET", f"{path}/chats", bodies.EventPage, query | {"after": after})
    return _HttpCall("POST", f"{path}/{_VERBS[type(request)]}", bodies.Status, query)


def _headers_for(request: Request) -> dict[str, str] | None:
    if isinstance(request, ReadEvents | requests.DropEvents) and request.cursor_at:
        return {streams.EVENT_AT_HEADER: repr(request.cursor_at)}
    if isinstance(request, requests.WriteFile):
        return {op.REQUEST_ID_HEADER: request.request_id, "Content-Type": BYTES_TYPE}
    if isinstance(request, requests.ChangeWithId) and request.request_id:
        return {op.REQUEST_ID_HEADER: request.request_id}
    return None


def _error_from(status: int, body: bytes) -> StokerError:
    try:
        problem = msgspec.json.decode(body, type=bodies.ErrorBody).error
    except msgspec.DecodeError:
        error = StokerError(f"HTTP {status}, with a body that is not one of Stoker's errors")
    else:
        if problem.code == Refused.code:
            return Refused(problem.message, problem.retry_after_s or 0.0, problem.ticket)
        error = error_for(problem.code, problem.message)
    return Unavailable(str(error)) if type(error) is StokerError and status in _TRY_AGAIN else error


def _base_url(address: str) -> URL:
    try:
        url = URL(address if "://" in address else f"http://{address}")
    except ValueError:
        url = URL()
    if url.scheme not in ("http", "https") or not url.host or url.user or url.query:
        raise ConfigError(
            "a host's address looks like http://127.0.0.1:7420, with no user or query"
        )
    return url


class _Connector(aiohttp.TCPConnector):
    async def connect(self, *args: Any, **kwargs: Any) -> Connection:
        connection = await super().connect(*args, **kwargs)
        current_transfer().note_copy(connection.transport)
        return connection


class HttpLink:
    def __init__(self, address: str, token: str | None, ssl: SSLContext | None) -> None:
        self.name = str(_base_url(address)).rstrip("/")
        self._token, self._ssl = token, ssl
        self._headers = {"Content-Type": "application/json"}
        if token is not None:
            if not token.strip().isprintable():
                raise ConfigError("a token is one line of text")
            self._headers["Authorization"] = f"Bearer {token.strip()}"
        self._pools: dict[str, aiohttp.ClientSession] = {}
        self._shards, self._owned = 1, set[int]()
        self._surprised, self._asked_s = False, -inf
        FORKABLES.add(self)

    def start_afresh(self) -> dict[str, aiohttp.ClientSession]:
        pools, self._pools = self._pools, {}
        return pools

    def owns(self, session: str) -> bool:
        return shard_of(session, self._shards) in self._owned

    def _ask_for_shards(self) -> dict[str, str] | None:
        """Shards move in hundreds, so one wrong guess means that many are wrong."""
        if not self._surprised or time.monotonic() < self._asked_s + _OWNED_GAP_S:
            return None
        self._asked_s = time.monotonic()
        return {OWNED_HEADER: "?"}

    def _note_owner(self, session: str, headers: Mapping[str, str]) -> None:
        count = headers.get(OWNER_HEADER, "")
        if is_owner := count.isdecimal() and int(count) > 0:
            self._shards = int(count)
        if is_owner != self.owns(session):
            self._owned ^= {shard_of(session, self._shards)}
            self._surprised = True
        elif not is_owner and time.monotonic() > self._asked_s + _FORWARDED_GAP_S:
            self._surprised = True
        if OWNED_HEADER in headers:
            with suppress(ValueError):
                self._shards, self._owned = decode_owned(headers[OWNED_HEADER])
                self._surprised = False

    def _pool(self, purpose: str) -> aiohttp.ClientSession:
        if purpose not in self._pools:
            self._pools[purpose] = aiohttp.ClientSession(
                connector=_Connector(
                    limit=_CONNECTIONS_MAX[purpose],
                    ssl=self._ssl or True,
                    keepalive_timeout=_IDLE_S,
                ),
                timeout=aiohttp.ClientTimeout(),
                cookie_jar=aiohttp.DummyCookieJar(),
                headers=self._headers,
                skip_auto_headers=("Accept", "Accept-Encoding"),
            )
        return self._pools[purpose]

    def _url(self, path: str, query: dict[str, Any]) -> URL:
        given = urlencode([(key, value) for key, value in query.items() if value is not None])
        return URL(f"{self.name}/v1/{path}?{given}", encoded=True)

    @contextmanager
    def _translating(self) -> Iterator[None]:
        try:
            yield
        except aiohttp.ClientConnectorCertificateError as error:
            cause = error.certificate_error
            raise ConfigError(f"{self.name} is not trusted; give its CA: {cause}") from None
        except aiohttp.ServerDisconnectedError:
            hint = "; does it serve https?" if self.name.startswith("http:") else ""
            raise Unreachable(f"it closed the connection{hint}") from None
        except aiohttp.ClientConnectorError as error:
            raise Unreachable(f"cannot connect: {error.os_error}") from None
        except (aiohttp.ClientError, OSError) as error:
            raise Unreachable(str(error) or type(error).__name__) from None
        except msgspec.DecodeError as error:
            raise StokerError(f"{self.name} does not answer as a Stoker host: {error}") from None

    async def ask(self, request: Request) -> Body:
        method, path, reply, query, body = _call_for(request)
        purpose = "waiting" if query.get("wait_s") else "quick"
        url, session = self._url(path, query), session_of(request)
        return await self._fetch(purpose, method, url, reply, body, session, _headers_for(request))

    async def overview(self) -> Overview:
        return await self._fetch("quick", "GET", self._url("overview", {}), Overview)

    async def mint(self, grant: Grant) -> UserToken:
        url, body = self._url("user-tokens", {}), msgspec.json.encode(grant)
        return await self._fetch("quick", "POST", url, UserToken, body)

    async def _fetch(
        self,
        purpose: str,
        method: str,
        url: URL,
        reply: type[T],
        body: bytes | None = None,
        session: str = "",
        headers: dict[str, str] | None = None,
    ) -> T:
        with self._translating():
            pool = self._pool(purpose)
            if session and (asking := self._ask_for_shards()):
                headers = asking | (headers or {})
            sending = pool.request(method, url, data=body, headers=headers, allow_redirects=False)
            if body and len(body) > _LONG_BODY_BYTES:
                current_transfer().note_long()
            async with sending as response:
                if not response.content.is_eof():
                    current_transfer().note_long()
                data = await response.read()
            if response.status != 200:
                raise _error_from(response.status, data)
            if session:
                self._note_owner(session, response.headers)
            if reply is FilePart:
                return cast(T, part_in(data, response.headers))
            return msgspec.json.decode(data, type=reply)

    async def follow(self, request: ReadEvents) -> AsyncGenerator[list[StreamItem]]:
        tokens = int(request.tokens_after is not None)
        query = {"tenant": request.tenant, "after": request.after, "tokens": tokens}
        query["generation"] = request.generation
        more = {"tokens_after": request.tokens_after, "agents": ",".join(request.agents)}
        query |= {name: value for name, value in more.items() if value}
        url = self._url(f"sessions/{request.session}/stream", query)
        with self._translating():
            pool, headers = self._pool("waiting"), _headers_for(request)
            async with pool.get(url, headers=headers, allow_redirects=False) as response:
                if response.status != 200:
                    raise _error_from(response.status, await response.read())
                if response.content_type != streams.STREAM_HEADERS["Content-Type"]:
                    raise msgspec.DecodeError(f"it sent {response.content_type} for a stream")
                decoder = streams.EventStreamDecoder()
                while chunk := await response.content.readany():
                    yield decoder.feed(chunk)

    async def probe(self) -> bool:
        with self._translating():
            async with self._pool("probes").get(f"{self.name}/ready") as response:
                await response.read()
        return response.status == 200

    def url_of(self, entrance: Entrance) -> str:
        """Of another host of this one's cluster. Empty if that is no address."""
        try:
            return str(_base_url(f"{URL(self.name).scheme}://{entrance.address}").origin())
        except ConfigError:
            return ""

    def sibling(self, url: str) -> "HttpLink":
        return HttpLink(url, self._token, self._ssl)

    async def leads_to(self, entrance: Entrance, timeout_s: float) -> bool:
        """Whether that very host answers here. It is asked without the token, since a
        stranger may have its address on this side of a tunnel. A stream reuses the connection."""
        with suppress(StokerError, TimeoutError), self._translating():
            pool, url = self._pool("waiting"), f"{self.name}/ready"
            asking = pool.get(url, headers={"Authorization": ""}, allow_redirects=False)
            async with asyncio.timeout(timeout_s), asking as response:
                if response.headers.get(HOST_HEADER) == entrance.id:
                    return bool(await response.read())
        return False

    async def _close(self, pools: dict[str, aiohttp.ClientSession]) -> None:
        for pool in pools.values():
            await pool.close()

    def close(self) -> Awaitable[None]:
        return self._close(self.start_afresh())
