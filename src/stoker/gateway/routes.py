"""`/v1/chat/completions` and `/v1/models`, mounted on a host's HTTP server."""

import secrets

from aiohttp import web

from stoker.api.access import CALLER
from stoker.api.exchange import read_body, reply, write
from stoker.config import SANDBOX_POOL
from stoker.context import NodeContext
from stoker.errors import StokerError
from stoker.gateway.bodies import Chunks, completion, error_response, read_request
from stoker.gateway.orders import Failed
from stoker.gateway.relay import Identity, Relay
from stoker.protocol.requests import Sessions


class _Gateway:
    def __init__(self, ctx: NodeContext, sessions: Sessions) -> None:
        pools = (each.pool for node in ctx.cluster.nodes for each in node.instances)
        self._pools = [pool for pool in dict.fromkeys(pools) if pool != SANDBOX_POOL]
        self._relay = Relay(sessions, ctx.cluster.speed)

    async def close(self, _: web.Application) -> None:
        await self._relay.close()

    async def models(self, request: web.Request) -> web.StreamResponse:
        models = [
            {"id": pool, "object": "model", "created": 0, "owned_by": "stoker"}
            for pool in self._pools
        ]
        return await reply(request, {"object": "list", "data": models})

    async def chat(self, request: web.Request) -> web.StreamResponse:
        """A stream's headers wait for its first text, so an early failure has its own status."""
        chat = read_request(await read_body(request), self._pools)
        names = ("X-Session-ID", "X-Agent-ID", "Idempotency-Key")
        who = Identity(request[CALLER].tenant, *(request.headers.get(name, "") for name in names))
        id = secrets.token_hex(12)
        chunks = Chunks(id, chat)
        stream = web.StreamResponse(
            headers={"Content-Type": "text/event-stream", "Cache-Control": "no-cache"}
        )

        async def send(frames: bytes) -> None:
            await stream.prepare(request)
            await write(request, stream, frames)

        try:
            notice, at = await self._relay.call(who, id, chat, lambda t: send(chunks.so_far(t)))
        except StokerError as error:
            if not stream.prepared:
                raise
            notice, at = Failed(id, type(error).__name__, str(error)), 0.0
        if isinstance(notice, Failed):
            if not stream.prepared:
                return error_response(notice)
        elif not chat.stream:
            return await reply(request, completion(notice, chat.pool, at))
        await send(chunks.end(notice))
        return stream


def mount(app: web.Application, ctx: NodeContext, sessions: Sessions) -> None:
    gateway = _Gateway(ctx, sessions)
    app.router.add_post("/v1/chat/completions", gateway.chat)
    app.router.add_get("/v1/models", gateway.models)
    app.on_cleanup.append(gateway.close)
