"""`/v1/chat/completions` and `/v1/models`, mounted on a host's HTTP server."""

import secrets
import socket
import struct
from collections.abc import Callable
from functools import partial
from typing import cast

from aiohttp import HttpVersion11, web

from stoker.api.access import CALLER
from stoker.api.exchange import parse, read_body, release_body, reply, write
from stoker.api.routes import SESSIONS
from stoker.api.streams import HEARTBEAT, STREAM_HEADERS
from stoker.config import SANDBOX_POOL
from stoker.context import NodeContext
from stoker.errors import StokerError
from stoker.gateway.bodies import ChatRequest, check_earlier, check_model, read_request
from stoker.gateway.ids import GuardedSessions, Identity
from stoker.gateway.orders import Answered, Failed
from stoker.gateway.relay import Relay
from stoker.gateway.replies import Chunks, completion, error_response
from stoker.protocol.requests import Sessions


def _model(pool: str) -> dict[str, object]:
    return {"id": pool, "object": "model", "created": 0, "owned_by": "stoker"}


class _Exchange:
    def __init__(self, request: web.Request, id: str, chat: ChatRequest) -> None:
        self.chunks = Chunks(id, chat)
        self.stream = web.StreamResponse(headers=STREAM_HEADERS)
        self._request = request
        self._chat = chat

    async def send(self, frames: bytes) -> None:
        if not self.stream.prepared:
            self._reset_at_close(True)
            await self.stream.prepare(self._request)
        await write(self._request, self.stream, frames)

    async def finish(self, outcome: Answered | Failed) -> None:
        await self.send(self.chunks.end(outcome))
        await self.stream.write_eof()
        self._reset_at_close(False)

    def break_off(self) -> None:
        """A graceful close of TLS would pass for the end of the reply too."""
        if self.stream.prepared and (transport := self._request.transport):
            transport.abort()

    def _reset_at_close(self, reset: bool) -> None:
        """Under HTTP/1.0, which nginx speaks to us by default, a body ends with its connection. So
        the kernel must reset one whose reply is unfinished, even if this process is killed."""
        sock = self._request.get_extra_info("socket")
        if sock and self._request.version < HttpVersion11:
            sock.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", reset, 0))

    async def on_text(self, text: str | None) -> None:
        await self.send(HEARTBEAT if text is None else self.chunks.so_far(text))

    def on_began(self) -> None:
        self._chat.shed()
        release_body(self._request)

    async def check_earlier(self) -> None:
        await parse(self._request, check_earlier, self._chat.earlier)


class _Gateway:
    def __init__(self, ctx: NodeContext, sessions: Sessions) -> None:
        pools = (each.pool for node in ctx.cluster.nodes for each in node.instances)
        self._pools = [pool for pool in dict.fromkeys(pools) if pool != SANDBOX_POOL]
        self._shared = len(ctx.cluster.tenants) > 1
        self._urls = ctx.cluster.allow_media_urls
        host = f"{ctx.node.name}/{ctx.incarnation}"
        self._relay = Relay(sessions, ctx.cluster.speed, ctx.cluster.shards, self._shared, host)

    async def start(self, lost: Callable[[], set[str]], _: web.Application) -> None:
        self._relay.start(lost)

    async def close(self, _: web.Application) -> None:
        await self._relay.close()

    async def models(self, request: web.Request) -> web.StreamResponse:
        return await reply(request, {"object": "list", "data": list(map(_model, self._pools))})

    async def model(self, request: web.Request) -> web.StreamResponse:
        return await reply(request, _model(check_model(request.match_info["id"], self._pools)))

    async def chat(self, request: web.Request) -> web.StreamResponse:
        """A stream's headers wait for its first text or heartbeat, so an early failure has its own
        status."""
        names = ("X-Session-ID", "X-Agent-ID", "Idempotency-Key")
        who = Identity(request[CALLER].tenant, *(request.headers.get(name, "") for name in names))
        chat = await parse(
            request,
            read_request,
            await read_body(request),
            self._pools,
            bool(who.key),
            self._shared,
            self._urls,
        )
        id = secrets.token_hex(12)
        exchange = _Exchange(request, id, chat)
        stream = exchange.stream
        try:
            notice, at = await self._relay.call(who, id, chat, exchange)
        except StokerError as error:
            if not stream.prepared:
                raise
            notice, at = Failed(id, type(error).__name__, str(error)), 0.0
        except BaseException:
            exchange.break_off()
            raise
        if isinstance(notice, Failed):
            if not stream.prepared:
                return error_response(notice)
        elif not chat.stream:
            return await reply(request, completion(notice, chat.pool, at))
        await exchange.finish(notice)
        return stream


def mount(
    app: web.Application, ctx: NodeContext, sessions: Sessions, lost: Callable[[], set[str]] = set
) -> None:
    """`lost` is as in `Relay.start`."""
    gateway = _Gateway(ctx, sessions)
    app[SESSIONS] = cast(Sessions, GuardedSessions(sessions, ctx.cluster.tenants))
    app.router.add_post("/v1/chat/completions", gateway.chat)
    app.router.add_get("/v1/models", gateway.models)
    app.router.add_get("/v1/models/{id}", gateway.model)
    app.on_startup.append(partial(gateway.start, lost))
    app.on_cleanup.append(gateway.close)
