"""Keeps one group of sessions from swamping the shard that all of them share."""

from itertools import chain

from stoker.errors import Forbidden, Unavailable
from stoker.host.core.state import SessionState
from stoker.host.shards.shard import Shard
from stoker.limits import GROUP_WORKING_MAX
from stoker.protocol.sharding import group_of


def why_crowded(shard: Shard, key: str, tenant: str) -> str:
    """Empty if this session may begin a turn. A session that works is always in memory."""
    if not (group := group_of(key)) or len(shard.sessions) < GROUP_WORKING_MAX:
        return ""
    prefix = f"{group},"
    working = [
        id
        for id, session in shard.sessions.items()
        if id.startswith(prefix) and session.tenant == tenant and _has_work(session)
    ]
    if len(working) < GROUP_WORKING_MAX or key in working:
        return ""
    return f"the group {group!r} has {GROUP_WORKING_MAX} sessions at work, which is its limit"


def _has_work(session: SessionState) -> bool:
    """One that is only being replayed has none, or a crowd that wakes would shut itself out."""
    return (
        not session.opened
        or session.turn is not None
        or bool(session.posting)
        or (session.unsettled > 0 and not session.waking)
    )


def require_room(shard: Shard, key: str, tenant: str, most: int) -> None:
    """For an opening with a user token. It counts the sessions that have ended too."""
    if not shard.backlog.known:
        raise Unavailable("the group's sessions are still being read, after a takeover")
    prefix = f"{group_of(key)},"
    ids = chain(shard.rows, shard.sessions, shard.backlog.sessions)
    members = {id for id in ids if id.startswith(prefix) and shard.tenant_of(id) in (tenant, None)}
    if len(members) >= most:
        raise Forbidden(f"this user token opens no session in a group that has {most} or more")
