"""One node's HTTP server. A host serves the API; every node serves health and metrics."""

import logging
import ssl

from aiohttp import web
from aiohttp.typedefs import Handler
from yarl import URL

from stoker.api.access import CALLER, Access, is_loopback
from stoker.api.exchange import BODY_BYTES_MAX, error_reply
from stoker.api.routes import ROUTES, SESSIONS
from stoker.config import TlsConfig
from stoker.context import NodeContext
from stoker.errors import BadRequest, ConfigError, NotFound, StokerError, Unavailable
from stoker.observe.pauses import Pauses
from stoker.protocol.requests import Sessions

log = logging.getLogger(__name__)

_ACCESS = web.AppKey("access", Access)
_OPEN_TO_ALL = frozenset({"/health", "/ready"})


@web.middleware
async def _guard(request: web.Request, handler: Handler) -> web.StreamResponse:
    """Admit the caller, and give every failure the same shape."""
    try:
        access = request.app[_ACCESS]
        access.check_origin(request)
        if request.path not in _OPEN_TO_ALL:
            request[CALLER] = access.identify(request)
        return await handler(request)
    except StokerError as error:
        return error_reply(error)
    except web.HTTPNotFound:
        return error_reply(NotFound("there is no such route: /openapi.json lists a host's"))
    except web.HTTPMethodNotAllowed as error:
        response = error_reply(BadRequest(f"this route takes {error.headers['Allow']}"), 405)
        response.headers["Allow"] = error.headers["Allow"]
        return response
    except ConnectionError:
        return web.Response(status=499)  # Nobody is left to read it.


def build(ctx: NodeContext, sessions: Sessions | None, pauses: Pauses) -> web.Application:
    async def health(request: web.Request) -> web.Response:
        return web.json_response({"node": ctx.node.name})

    async def ready(request: web.Request) -> web.Response:
        if sessions is not None and not sessions.ready:
            raise Unavailable(f"{ctx.node.name} is starting, draining or cut off from the ledger")
        return await health(request)

    app = web.Application(middlewares=[_guard], client_max_size=BODY_BYTES_MAX)
    app[_ACCESS] = Access(ctx.cluster.tenants)
    app.router.add_get("/health", health)
    app.router.add_get("/ready", ready)
    if sessions is not None:
        app[SESSIONS] = sessions
        for route in ROUTES:
            app.router.add_route(route.method, route.path, route.handle)
    return app


def _https(tls: TlsConfig | None) -> ssl.SSLContext | None:
    """Clients prove themselves with tokens, so unlike nodes they need no certificate."""
    if tls is None:
        return None
    context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    context.load_cert_chain(tls.cert, tls.key)
    return context


async def serve(ctx: NodeContext, sessions: Sessions | None) -> None:
    """Serve `ctx.node.http` until cancelled."""
    address = URL(f"//{ctx.node.http}")
    pauses = Pauses()
    app = build(ctx, sessions, pauses)
    if not is_loopback(address.host or "") and not app[_ACCESS].has_tokens:
        raise ConfigError(
            f"{ctx.node.name} would serve {ctx.node.http} to anyone: beyond loopback, give a"
            " tenant a `token_sha256`"
        )
    runner = web.AppRunner(app, access_log=None, handler_cancellation=True, shutdown_timeout=0.1)
    await runner.setup()
    try:
        site = web.TCPSite(
            runner, address.host, address.port, ssl_context=_https(ctx.cluster.tls), backlog=4096
        )
        try:
            await site.start()
        except OSError as error:
            raise ConfigError(f"{ctx.node.name} cannot serve {ctx.node.http}: {error}") from None
        await pauses.run()
    finally:
        await runner.cleanup()
