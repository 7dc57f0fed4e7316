"""Which of a shard's sessions a request means, from its id, its tenant and its generation."""

from collections.abc import Iterable

from stoker.errors import Conflict, GenerationRequired, Gone, NotFound
from stoker.host.core.state import SessionState
from stoker.host.shards.shard import Shard
from stoker.host.shards.tombstones import generation_of, uid_of
from stoker.host.storage.records import Row
from stoker.protocol import requests as rq
from stoker.protocol.sharding import id_in, own_key


def generation_in(found: SessionState | Row) -> str:
    return found.generation if isinstance(found, Row) else generation_of(found.uid)


def is_meant(found: SessionState | Row, request: rq.SessionRequest) -> bool:
    return request.generation in ("", generation_in(found))


def key_of(shard: Shard, request: rq.SessionRequest) -> str:
    """Where the tenant's session of this id is, if it has one. An operator that names no tenant
    means its own if that has the generation, or if no other has the bare id."""
    id, tenant = request.session, request.caller if request.tenant is None else request.tenant
    if not shard.has(key := own_key(id, tenant)):
        return id
    if request.tenant is not None or not shard.has(id):
        return key
    found = shard.sessions.get(key) or shard.rows.get(key)  # None until it has been recovered.
    return key if request.generation and (found is None or is_meant(found, request)) else id


def unreadable_key(shard: Shard, request: rq.SessionRequest) -> str | None:
    """The key of the session that cannot be read, if the request means it and may delete it. If not
    even its row can be read, it may be any tenant's, and only an operator may."""
    if (key := key_of(shard, request)) not in shard.unreadable:
        return None
    row = shard.rows[key]
    if request.tenant is not None and not (row.agent and row.tenant == request.tenant):
        return None
    require_unambiguous(shard, request)
    if row.generation:
        is_late = not is_meant(row, request)
    else:
        uid = uid_of(key, request.generation)
        is_late = bool(request.generation) and shard.tombstones.was_deleted(uid)
    if is_late:
        raise NotFound(f"session {request.session!r} was deleted, and another now has its id")
    return key


def require_unambiguous(shard: Shard, request: rq.SessionRequest) -> None:
    """An operator that names no tenant may mean its own session of an id that another holds."""
    is_vague = request.tenant is None and request.caller and not request.generation
    if is_vague and shard.has(key := own_key(request.session, request.caller)):
        raise Conflict(
            f"two tenants have a session {request.session!r}: name the tenant, or use "
            f"{key!r} for your own"
        )


def free_key(shard: Shard, request: rq.Open, tenants: Iterable[str]) -> str:
    """Choose the key of a new session, whose tenant has none of this id."""
    require_unused(shard, request)
    id = request.session
    if request.tenant is not None and not request.exclusive:
        return own_key(id, request.tenant) if shard.has(id) else id
    if shard.has(id) or any(shard.has(own_key(id, tenant)) for tenant in tenants):
        raise opened_differently(request)
    return id


def opened_differently(request: rq.Open) -> Conflict:
    return Conflict(f"the id {request.session!r} belongs to a session opened differently")


def tombstone_names(request: rq.SessionRequest) -> tuple[str, str]:
    """What a tombstone calls the session, and what one of format 2 does."""
    id, tenant = request.session, request.tenant or ""
    return own_key(id if tenant else id_in(id), tenant), id


def require_first_use(shard: Shard, request: rq.SessionRequest) -> None:
    """Refuse a request with no generation if it may be a late copy for an earlier session."""
    if any(map(shard.tombstones.was_deleted, tombstone_names(request))):
        raise GenerationRequired(
            f"the id {request.session!r} has had an earlier session, so add ?generation= to say "
            f"which one is meant. Get it from /v1/sessions/{request.session}/generation?opening=1"
        )


def require_unused(shard: Shard, request: rq.Open) -> None:
    tombstones, since = shard.tombstones, request.generation
    name, old_name = tombstone_names(request)
    used = (old_name, uid_of(request.session, since))  # The second, by any tenant.
    if not tombstones.is_unused(name, since) or any(tombstones.was_deleted(n, since) for n in used):
        raise Gone(
            f"session {request.session!r} may have run and been deleted since this request was "
            "first sent, so it was not opened. To run it again, open it anew"
        )
