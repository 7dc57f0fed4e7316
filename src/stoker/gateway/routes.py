"""The gateway's routes, mounted on a host's HTTP server."""

import asyncio
import secrets
import time
from collections.abc import Awaitable
from functools import partial
from typing import cast

import msgspec
from aiohttp import web

from stoker.api.access import CALLER
from stoker.api.exchange import ERROR_SHAPES, parse, read_body, release_body, reply
from stoker.api.routes import SESSIONS
from stoker.context import NodeContext
from stoker.errors import NotFound, StokerError
from stoker.gateway.apis import APIS
from stoker.gateway.apis.writing import ReplyWriter, status_of
from stoker.gateway.bodies import ChatRequest, read_request
from stoker.gateway.ids import ClientIdentity, GuardedSessions
from stoker.gateway.orders import Answered, Failed, timed_out
from stoker.gateway.outlines import Stub
from stoker.gateway.prefixes import KnownPrefixes
from stoker.gateway.relay import RelayOutcome, RequestRelay
from stoker.gateway.streams import ReplyStream
from stoker.limits import DIRECT_REQUEST_BYTES_MAX
from stoker.protocol.direct import DirectCall, DirectCalls, Listener
from stoker.protocol.outcomes import OK, Failure, Result
from stoker.protocol.requests import Sessions

_SESSION_HEADERS = (
    "X-Session-ID", "X-Claude-Code-Session-ID", "Session-ID", "Session_ID", "X-Session-Affinity",
)  # fmt: skip
_AGENT_HEADERS = ("X-Agent-ID", "X-Claude-Code-Agent-ID", "Thread-ID")
_HOPELESS = ("CrashesEngine", "NoPrivateCache", "QuotaSpent", "UnknownEngine")
"""The official clients repeat a request that gets a 429 or a 5xx, unless a header says not to."""


def _model(pool: str, context_tokens: int) -> dict[str, object]:
    """Describe a pool for OpenAI's clients and Anthropic's, with every name for its context."""
    lengths = ("context_length", "max_model_len", "max_input_tokens") if context_tokens else ()
    return {
        "id": pool, "object": "model", "created": 0, "owned_by": "stoker", "type": "model",
        "display_name": pool, "created_at": "1970-01-01T00:00:00Z", "lifecycle": "active",
        **dict.fromkeys(lengths, context_tokens),
    }  # fmt: skip


def _notice(id: str, result: Result) -> Answered | Failed:
    if result.status is not OK:
        failure = msgspec.json.decode(result.value, type=Failure)
        return Failed(id, failure.kind, failure.message)
    timing, message = result.timing, msgspec.json.decode(result.value)
    return Answered(
        id, message, result.finish_reason, timing.prompt_tokens, timing.cached_tokens,
        timing.output_tokens, timing.reasoning_tokens, result.stop,
    )  # fmt: skip


def error_response(writer: ReplyWriter, failure: Failed) -> web.Response:
    status, code = status_of(failure)
    body = msgspec.json.encode(writer.error(status, code, failure.message))
    headers = {"X-Should-Retry": "false"} if failure.kind in _HOPELESS else None
    return web.Response(status=status, headers=headers, body=body, content_type="application/json")


class _Gateway:
    def __init__(self, ctx: NodeContext, sessions: Sessions, direct: DirectCalls) -> None:
        self._direct = direct
        self._tenants, self._counters = ctx.tenants, ctx.counters
        self._prefixes = KnownPrefixes()
        self._urls = ctx.cluster.allow_media_urls
        self._relay = RequestRelay(
            sessions, ctx.cluster.speed, ctx.cluster.shards, ctx.tenants, ctx.earlier_ids
        )

    async def close(self, _: web.Application) -> None:
        self._prefixes.close()
        await self._relay.close()

    async def models(self, request: web.Request) -> web.StreamResponse:
        models = [_model(*each) for each in self._direct.context_tokens().items()]
        return await reply(request, {"object": "list", "data": models, "has_more": False})

    async def model(self, request: web.Request) -> web.StreamResponse:
        self._check_model(pool := request.match_info["id"])
        return await reply(request, _model(pool, self._direct.context_tokens()[pool]))

    def _check_model(self, name: str) -> None:
        if not self._direct.has_pool(name):
            pools = ", ".join(self._direct.context_tokens())
            raise NotFound(f"there is no model {name[:80]!r}; there is {pools}")

    async def chat(self, request: web.Request) -> web.StreamResponse:
        key = request.headers.get("Idempotency-Key", "")
        chat = await self._read(request, bool(key))
        self._check_model(chat.pool)
        with self._direct.serving():
            return await self._answer(request, key, chat)

    async def _read(self, request: web.Request, keyed: bool) -> ChatRequest:
        def read(json: bytes, stub: Stub | None) -> Awaitable[ChatRequest]:
            return parse(request, read_request, json, request.path, keyed, shared, self._urls, stub)

        body = await read_body(request, most=DIRECT_REQUEST_BYTES_MAX)
        api, shared = APIS[request.path], len(self._tenants) > 1
        if keyed or not api.list_name:  # A key's fingerprint is made of every decoded message.
            return await read(body, None)
        tenant, rules = request[CALLER].tenant, f"{api.family} {shared}"
        chat, was_known = await self._prefixes.read(tenant, rules, api.list_name, body, read)
        self._counters["gateway_prefixes_known"] += was_known
        return chat

    async def _answer(
        self, request: web.Request, key: str, chat: ChatRequest
    ) -> web.StreamResponse:
        id = secrets.token_hex(12)
        writer = APIS[request.path].writer(id, chat.pool, msgspec.json.decode(chat.notes))
        ask = partial(self._ask_durably, key) if key else self._ask_directly
        if not chat.stream:
            notice, at = await ask(request, id, chat, None)
            notice = writer.for_client(notice) if isinstance(notice, Answered) else notice
            if isinstance(notice, Failed):
                return error_response(writer, notice)
            return await reply(request, writer.whole(notice, at))
        stream = ReplyStream(request, writer)
        try:
            try:
                notice, _ = await ask(
                    request, id, chat, stream.on_piece if writer.is_live else None
                )
                notice = writer.for_client(notice) if isinstance(notice, Answered) else notice
            except StokerError as error:
                if not stream.begun:
                    raise
                notice = Failed(id, type(error).__name__, str(error))
            if isinstance(notice, Failed) and not stream.begun:
                return error_response(writer, notice)
            await stream.finish(notice)
        except BaseException:
            stream.break_off()
            raise
        finally:
            stream.stop_heartbeats()
        return stream

    async def _ask_directly(
        self, request: web.Request, id: str, chat: ChatRequest, listener: Listener | None
    ) -> RelayOutcome:
        header = request.headers.get
        call = DirectCall(
            request[CALLER].tenant,
            next(filter(None, map(header, _SESSION_HEADERS)), chat.session),
            next(filter(None, map(header, _AGENT_HEADERS)), ""),
            chat.pool, chat.messages, chat.options, chat.replies, chat.turn_from, listener,
            chat.transcript,
        )  # fmt: skip
        try:
            result = await asyncio.wait_for(self._direct.call(call), chat.timeout_s)
        except TimeoutError:
            return RelayOutcome(timed_out(id, chat.timeout_s or 0), 0.0)
        return RelayOutcome(_notice(id, result), time.time())

    async def _ask_durably(
        self, key: str, request: web.Request, id: str, chat: ChatRequest, listener: Listener | None
    ) -> RelayOutcome:
        def on_stored() -> None:
            chat.shed()
            release_body(request)

        session, agent = (request.headers.get(name, "") for name in ("X-Session-ID", "X-Agent-ID"))
        who = ClientIdentity(request[CALLER].tenant, session, agent, key)
        return await self._relay.call(who, id, chat, listener, on_stored)


def mount(app: web.Application, ctx: NodeContext, sessions: Sessions, direct: DirectCalls) -> None:
    gateway = _Gateway(ctx, sessions, direct)
    app[SESSIONS] = cast(Sessions, GuardedSessions(sessions, ctx.tenants))
    for path, api in APIS.items():
        app.router.add_post(path, gateway.chat)
        app[ERROR_SHAPES][path] = api.writer.error
    app.router.add_get("/v1/models", gateway.models)
    app.router.add_get("/v1/models/{id}", gateway.model)
    app.on_cleanup.append(gateway.close)
