"""One node's HTTP server. A host serves the API and the page; every node, health and metrics."""

from __future__ import annotations

import asyncio
import logging
import os
import resource
import ssl
from collections.abc import AsyncIterator, Callable, Container, Sequence
from contextlib import ExitStack, asynccontextmanager, closing
from functools import cache, lru_cache, partial
from importlib.resources import files
from typing import TYPE_CHECKING, cast

import msgspec
from aiohttp import web
from aiohttp.http import HttpProcessingError
from aiohttp.typedefs import Handler

from stoker.api import openapi, queries
from stoker.api.accepting import Acceptor
from stoker.api.access import ACCESS, CALLER, Access, UnknownToken
from stoker.api.budget import Budget
from stoker.api.connections import WIDE_READ_BYTES, Census, PacedConnection, Requests
from stoker.api.exchange import (
    ERROR_SHAPES,
    PARSERS,
    ROOM,
    discard_body,
    error_reply,
    reply,
    reply_encoded,
)
from stoker.api.occupancy import Occupancy
from stoker.api.operations import ROUTES
from stoker.api.origins import add_origin_headers, note_origin
from stoker.api.parsing import Parsers
from stoker.api.polls import SharedPolls
from stoker.api.routes import POLLS, SESSIONS, SHARDS, SURVEYS, WATCH
from stoker.api.viewers import ENTRANCE
from stoker.config import TlsConfig, is_loopback, split_address
from stoker.context import NodeContext
from stoker.errors import BadRequest, ConfigError, NotFound, StokerError, Unavailable
from stoker.observe import metrics
from stoker.observe.watch import OverviewCache
from stoker.protocol.entrances import HOST_HEADER, entrance_of
from stoker.protocol.operations import ReadUsage, UsageReport
from stoker.protocol.requests import CALLER_WAITS, Sessions, TimelineReply
from stoker.timeshare import SLICE_MAX_S, SLICE_S, TimeShare

if TYPE_CHECKING:
    from stoker.observe.traces import Traces


def _is_our_fault(record: logging.LogRecord) -> bool:
    """aiohttp logs each request that is not valid HTTP, and quotes it, token and all."""
    return not (record.exc_info and isinstance(record.exc_info[1], HttpProcessingError))


log = logging.getLogger(__name__)
log.addFilter(_is_our_fault)

IDLE_CONNECTION_S = 75.0

Mount = Callable[[web.Application, NodeContext, Sessions], None]

_ORIGINS = web.AppKey[frozenset[str]]("origins")
_REFUSAL = web.RequestKey("refusal", StokerError)
_BUDGET = web.AppKey("budget", Budget)
_TIMESHARE = web.AppKey("timeshare", TimeShare)
_OCCUPANCY = web.AppKey("occupancy", Occupancy)
_METRICS = web.AppKey("metrics", metrics.NodeMetrics)
_HAS_APP: web.AppKey[Callable[[], bool]] = web.AppKey("has_app")

_MEDIA_TYPES = {
    "html": "text/html",
    "css": "text/css",
    "js": "text/javascript",
    "svg": "image/svg+xml",
}
_PAGE = {
    "/" if file.name == "index.html" else f"/page/{file.name}": file
    for file in files("stoker.api").joinpath("page").iterdir()
}
_PAGE_HEADERS = {
    "Content-Security-Policy": (
        "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self';"
        " connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none';"
        " require-trusted-types-for 'script'"
    ),
    "X-Content-Type-Options": "nosniff",
    "Cache-Control": "no-cache",
}
_OPEN_TO_ALL = frozenset({"/health", "/ready", "/openapi.json", *_PAGE})
"""These tell nothing of sessions or the fleet."""


@web.middleware
async def _guard(request: web.Request, handler: Handler) -> web.StreamResponse:
    """Handle a request on its tenant's share of the host. Strangers have one share between them.
    A tenant's probes have another, so that its own load does not make the host seem dead."""
    app, tenant = request.app, ""
    try:
        try:
            caller = app[ACCESS].identify(request)
        except UnknownToken:
            if request.path in _OPEN_TO_ALL:
                raise
            caller = await app[ACCESS].identify_anew(request)
        request[CALLER] = caller
        tenant = f"{caller.tenant}/probes" if request.path in _OPEN_TO_ALL else caller.tenant
    except StokerError as error:
        request[_REFUSAL] = error  # `_respond` raises it, on the strangers' time.
    connection = cast(Requests, request.protocol)
    connection.belong_to(tenant)
    request[ROOM] = app[_BUDGET].room(tenant)
    if request.method != "GET":
        # A handler is cancelled when its client leaves, but in a burst that waits for its turn.
        CALLER_WAITS.set(connection.client_waits)
    return await app[_TIMESHARE].run(tenant, _handle(request, handler))


async def _handle(request: web.Request, handler: Handler) -> web.StreamResponse:
    try:
        response = await _respond(request, handler)
    finally:
        request[ROOM].hold(0)
    request.app[_METRICS].requests[_label(request.match_info.route), response.status] += 1
    if "Upgrade" in request.headers:
        request.protocol.close()  # aiohttp may have dropped the requests behind it.
    if not request.content.is_eof():
        await discard_body(request, response)
    return response


@lru_cache(maxsize=256)
def _label(route: web.AbstractRoute) -> str:
    return f"{route.method} {route.resource.canonical}" if route.resource else "unknown"


async def _respond(request: web.Request, handler: Handler) -> web.StreamResponse:
    """Admit the caller, and give every failure its route's shape."""
    shape = request.app[ERROR_SHAPES].get(request.path)
    try:
        access = request.app[ACCESS]
        access.check_origin(request)
        if (origins := request.app[_ORIGINS]) and (
            leave := note_origin(request, origins)
        ) is not None:
            return leave
        if request.path in _OPEN_TO_ALL:
            return await handler(request)
        if _REFUSAL in request:
            raise request.pop(_REFUSAL)
        caller, occupancy = request[CALLER], request.app[_OCCUPANCY]
        if caller.grant:
            route, id = _label(request.match_info.route), request.match_info.get("id")
            caller.grant.admit(route, id, request.query.get("group"))
        try:
            occupancy.enter(caller)
        except Unavailable as error:
            response = error_reply(error, shape=shape)
            response.force_close()  # Sockets are what is short.
            return response
        try:
            return await handler(request)
        finally:
            occupancy.leave(caller)
    except StokerError as error:
        return error_reply(error, shape=shape)
    except web.HTTPNotFound:
        return error_reply(NotFound("there is no such route; a host lists them at /openapi.json"))
    except web.HTTPMethodNotAllowed as error:
        response = error_reply(BadRequest(f"this route takes {error.headers['Allow']}"), 405)
        response.headers["Allow"] = error.headers["Allow"]
        return response
    except ConnectionError:
        return web.Response(status=499)  # Nobody is left to read it.
    except Exception as error:
        if isinstance(error, web.HTTPException) or request.writer.output_size:
            raise
        log.exception("a request failed", extra={"path": request.path})
        internal = StokerError("an internal error; this host's log has the cause")
        return error_reply(internal, shape=shape)


async def _health(request: web.Request) -> web.StreamResponse:
    return await reply(request, {"status": "ok"})


def _require_ready(request: web.Request) -> None:
    if SESSIONS in request.app and not request.app[SESSIONS].ready:
        raise Unavailable(
            "this host cannot reach the ledger or most hosts, or a shard has no owner"
        )
    if not request.app[_HAS_APP]():
        raise Unavailable("this sandbox is still importing the app, or cannot start a worker")


async def _ready(request: web.Request) -> web.StreamResponse:
    """A host that is not ready still serves its own sessions' viewers, so it names itself too."""
    headers = ((HOST_HEADER, entrance.id),) if (entrance := request.app.get(ENTRANCE)) else ()
    try:
        _require_ready(request)
    except Unavailable as error:
        (refusal := error_reply(error)).headers.extend(headers)
        return refusal
    return await reply_encoded(request, b'{"status":"ok"}', headers=headers)


async def _node_metrics(request: web.Request) -> web.Response:
    request[CALLER].require_operator()
    queries.read_query(request, queries.Query)
    body = request.app[_METRICS].render()
    return web.Response(body=body, headers={"Content-Type": metrics.CONTENT_TYPE})


async def _cluster_metrics(request: web.Request) -> web.Response:
    request[CALLER].require_operator()
    queries.read_query(request, queries.Query)
    body = metrics.render_cluster(await request.app[WATCH].overview())
    return web.Response(body=body, headers={"Content-Type": metrics.CONTENT_TYPE})


async def _usage_metrics(request: web.Request) -> web.Response:
    request[CALLER].require_operator()
    queries.read_query(request, queries.Query)
    report = await request.app[SESSIONS].ask(ReadUsage())
    assert isinstance(report, UsageReport)
    rows = msgspec.msgpack.encode(report.rows)  # Thousands take too long to write here.
    body = await request.app[PARSERS].call(request[ROOM].tenant, metrics.render_usage, rows)
    return web.Response(body=body, headers={"Content-Type": metrics.CONTENT_TYPE})


@cache
def _description() -> bytes:
    return msgspec.json.encode(openapi.describe())


async def _openapi(request: web.Request) -> web.StreamResponse:
    return await reply_encoded(request, _description())


@cache
def _page_file(path: str) -> bytes:
    return _PAGE[path].read_bytes()


async def _page(request: web.Request) -> web.Response:
    return web.Response(
        body=_page_file(request.path),
        content_type=_MEDIA_TYPES[_PAGE[request.path].name.rpartition(".")[2]],
        charset="utf-8",
        headers=_PAGE_HEADERS,
    )


def _build(ctx: NodeContext, sessions: Sessions | None, mounts: Sequence[Mount]) -> web.Application:
    app = web.Application(middlewares=[_guard])
    app[ACCESS] = Access(ctx.tenants)
    app[_ORIGINS] = frozenset(ctx.cluster.allowed_origins)
    if app[_ORIGINS]:
        app.on_response_prepare.append(add_origin_headers)
    app[_BUDGET] = Budget(ctx.warnings)
    app[_TIMESHARE] = TimeShare(slice_s=SLICE_S if app[ACCESS].has_tokens else SLICE_MAX_S)
    app[ERROR_SHAPES] = {}
    app[PARSERS] = Parsers()
    app[_OCCUPANCY] = Occupancy(
        resource.getrlimit(resource.RLIMIT_NOFILE)[0], app[ACCESS].has_tokens
    )
    app[_METRICS] = metrics.NodeMetrics(ctx, sessions)
    app.router.add_get("/health", _health)
    app.router.add_get("/ready", _ready)
    app.router.add_get("/metrics", _node_metrics)
    if sessions is None:
        return app
    app[SESSIONS] = sessions
    app[ENTRANCE] = entrance_of(ctx.node, ctx.incarnation)
    app[POLLS] = SharedPolls(app[_TIMESHARE])
    app[SURVEYS] = {}
    app[WATCH] = OverviewCache(sessions)
    for route in ROUTES:
        app.router.add_route(route.method, route.path, route.handle)
    app.router.add_get("/metrics/cluster", _cluster_metrics)
    app.router.add_get("/metrics/usage", _usage_metrics)
    app.router.add_get("/openapi.json", _openapi)
    for path in _PAGE:
        app.router.add_get(path, _page)
    for mount in mounts:
        mount(app, ctx, sessions)
    return app


def _https(tls: TlsConfig | None) -> ssl.SSLContext | None:
    """Clients prove themselves with tokens, so unlike nodes they need no certificate."""
    if tls is None:
        return None
    context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    context.load_cert_chain(tls.cert, tls.key)
    return context


@asynccontextmanager
async def _observing_turns(
    ctx: NodeContext, sessions: Sessions | None, node_metrics: metrics.NodeMetrics
) -> AsyncIterator[None]:
    traces = _open_traces(ctx) if sessions else None

    def turn_ended(read_timeline: Callable[[], TimelineReply]) -> None:
        timeline = read_timeline()
        node_metrics.turn_seconds.observe(timeline.status.turn_s)
        if traces:
            traces.turn_ended(timeline)

    if sessions:
        sessions.observe_turns(turn_ended)
    try:
        yield
    finally:
        if traces:
            await traces.close()


def _open_traces(ctx: NodeContext) -> Traces | None:
    endpoints = ("OTEL_EXPORTER_OTLP_ENDPOINT", "OTEL_EXPORTER_OTLP_TRACES_ENDPOINT")
    if not any(map(os.environ.get, endpoints)):
        return None
    try:
        from stoker.observe.traces import Traces
    except ImportError:
        log.warning("an OTLP endpoint is set, but traces need the `otel` extra; sending none")
        return None
    return Traces(ctx)


def _acceptor(ctx: NodeContext, runner: web.AppRunner) -> Acceptor:
    assert runner.server
    access, census = runner.app[ACCESS], Census(runner.app[_OCCUPANCY].connections_max)
    make_requests = partial(
        Requests,
        runner.server,
        census,
        logger=log,
        access_log=None,
        keepalive_timeout=IDLE_CONNECTION_S,
    )
    timeshare, buffer = runner.app[_TIMESHARE], memoryview(bytearray(WIDE_READ_BYTES))
    protocol = partial(PacedConnection, make_requests, timeshare, buffer, access.tenant_named_in)
    connect = asyncio.get_running_loop().connect_accepted_socket
    build = partial(connect, protocol, ssl=_https(ctx.cluster.tls))
    return Acceptor(build, timeshare, access.tenant_named_in, census.room)


async def _listen(ctx: NodeContext, runner: web.AppRunner, servers: ExitStack) -> None:
    try:
        acceptor = servers.enter_context(closing(_acceptor(ctx, runner)))
        await acceptor.listen(*split_address(ctx.node.http))
    except OSError as error:
        raise ConfigError(f"{ctx.node.name} cannot serve {ctx.node.http}: {error}") from None


async def serve(
    ctx: NodeContext,
    sessions: Sessions | None,
    mounts: Sequence[Mount] = (),
    shards: Container[int] = (),
    has_app: Callable[[], bool] = lambda: True,
) -> None:
    """Serve `ctx.node.http` until cancelled. On a host, `mounts` add routes behind its checks, and
    `shards` are those that it owns. A node with sandboxes is ready only while it `has_app`."""
    host, _ = split_address(ctx.node.http)
    app = _build(ctx, sessions, mounts)
    app[_HAS_APP] = has_app
    app[SHARDS] = shards, ctx.cluster.shards
    if not is_loopback(host) and not app[ACCESS].has_tokens:
        raise ConfigError(
            f"{ctx.node.name} would serve {ctx.node.http} to anyone: beyond loopback, give a"
            " tenant a `token_sha256`"
        )
    runner = web.AppRunner(app, handler_cancellation=True, shutdown_timeout=0.1)
    await runner.setup()
    try:
        async with _observing_turns(ctx, sessions, app[_METRICS]):
            with ExitStack() as servers:
                await _listen(ctx, runner, servers)
                await app[_METRICS].pauses.run()
    finally:
        await runner.cleanup()
        app[PARSERS].close()
