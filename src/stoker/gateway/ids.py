"""The ids of gateway sessions, and how the sessions API is kept from taking or probing them."""

import re
import secrets
from collections.abc import Collection, Iterator, Mapping, Set
from contextlib import suppress
from hashlib import sha256
from itertools import count, islice
from typing import Any, NamedTuple

from stoker.api.checks import check_name
from stoker.errors import BadRequest, Forbidden, NotFound
from stoker.gateway.orders import AGENT
from stoker.protocol import requests as rq
from stoker.protocol.pinning import Change, pin_change
from stoker.protocol.sharding import shard_of

PREFIX = "chat:"
SPARE_IDS = 4
SPARES_KEY = b"cluster/spares"
"""For each count of shards that a restore has multiplied, the marks of the ids that were in use."""
_HASHED = re.compile(rf"{PREFIX}[0-9a-f]{{32}}")


class ClientIdentity(NamedTuple):
    """Who sent a request, by its token and headers. All but the tenant may be empty."""

    tenant: str
    session: str
    agent: str
    key: str


def hashed(text: str) -> str:
    return sha256(text.encode(errors="surrogateescape")).hexdigest()[:32]


def session_id(who: ClientIdentity) -> str:
    """Each tenant has its own names. One that cannot be a session's id is hashed."""
    if who.session and ":" not in who.tenant:
        with suppress(BadRequest):
            return check_name("session", f"{PREFIX}{who.tenant}:{who.session}")
    key = "" if who.session else who.key or secrets.token_hex(16)
    return PREFIX + hashed(repr((who.tenant, who.session, key)))


def spare_ids(id: str, shards: int) -> Iterator[str]:
    """Where release 0.4.0 and earlier put a session whose id another tenant had. They are in its
    shard, so that finding a session needs only one host to be within reach."""
    shard, ids = shard_of(id, shards), (PREFIX + hashed(f"{id} {number}") for number in count())
    return (spare for spare in ids if shard_of(spare, shards) == shard)


def every_spare_id(id: str, shards: int) -> Iterator[str]:
    """A restore may have multiplied the shards, so any divisor of their count may have been it."""
    for earlier in range(1, shards + 1):
        if shards % earlier == 0:
            yield from islice(spare_ids(id, earlier), SPARE_IDS)


def mark_of(id: str) -> str:
    """The start of an id's hash, or nothing if it cannot be a spare id."""
    return id.removeprefix(PREFIX)[:8] if _HASHED.fullmatch(id) else ""


def moved_spare_ids(id: str, earlier: Mapping[int, Set[str]]) -> Iterator[str]:
    """Yield those that a restore may have put in another shard. `earlier` is from `SPARES_KEY`."""
    for shards, marks in earlier.items():
        yield from (it for it in islice(spare_ids(id, shards), SPARE_IDS) if mark_of(it) in marks)


class GuardedSessions:
    """Stands between the sessions API and the host. No refusal depends on another's session."""

    def __init__(self, sessions: rq.Sessions, tenants: Collection[str]) -> None:
        self._sessions = sessions
        self._tenants = tenants

    def __getattr__(self, name: str) -> Any:
        return getattr(self._sessions, name)

    async def ask(self, request: rq.Request) -> rq.Reply:
        if isinstance(request, rq.Open):
            await self._check_open(request)
        elif isinstance(request, rq.Send) and request.session.startswith(PREFIX):
            request = await self._check_send(request)
        return await self._sessions.ask(request)

    async def _check_send(self, request: rq.Send) -> Change:
        """The agent trusts its messages, so a forged one could set a salt or a priority."""
        status = await self._describe(request)
        if status.agent == AGENT:
            raise Forbidden("a gateway session takes requests at /v1/chat/completions only")
        if request.generation and request.generation != status.generation:
            raise NotFound(f"session {request.session!r} was deleted, and another now has its id")
        if not request.generation:  # The owner refuses this if the id has been used before.
            question = rq.ReadGeneration(request.session, request.tenant, for_change=True)
            await self._sessions.ask(question)
        return pin_change(request, status.generation)

    async def _check_open(self, request: rq.Open) -> None:
        if request.agent == AGENT:
            raise Forbidden(f"{AGENT!r} is the gateway's agent: call /v1/chat/completions")
        if self._is_reserved(request.session, request.tenant):
            try:
                await self._describe(request)  # One that it already has can be opened again.
            except NotFound:
                raise Forbidden(
                    f"the id {request.session!r} is kept for other tenants' gateway sessions:"
                    f" choose one that does not begin with {PREFIX!r}"
                ) from None

    def _is_reserved(self, id: str, tenant: str | None) -> bool:
        if not id.startswith(PREFIX):
            return False
        if _HASHED.fullmatch(id):
            return any(other != tenant for other in self._tenants)
        named, colon, _ = id.removeprefix(PREFIX).partition(":")
        return bool(colon) and named != tenant and named in self._tenants

    async def _describe(self, request: rq.Open | rq.Send) -> rq.SessionStatus:
        status = await self._sessions.ask(rq.Describe(request.session, request.tenant))
        assert isinstance(status, rq.SessionStatus)
        return status
