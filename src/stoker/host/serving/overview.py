"""Requests about the whole cluster: each host answers for its shards, and one host merges."""

import asyncio
from bisect import bisect_right
from collections.abc import Iterable, Sequence
from typing import cast

from stoker.host.core.fleet import InstanceState
from stoker.host.core.state import NEW, SENT, SETTLED
from stoker.host.runtime import Runtime
from stoker.host.serving import views
from stoker.host.shards.ownership import Ownership
from stoker.host.shards.shard import Shard
from stoker.protocol import requests as rq
from stoker.settings import server_of

LIST_WAIT_S = 1.0
LIST_SLICE = 1000
"""How many sessions a listing looks at before the event loop gets a turn."""


def accounted_for(shards: Iterable[Shard]) -> list[Shard]:
    """The shards whose sessions are all known, or never will be."""
    return [shard for shard in shards if shard.damage or not shard.recovering]


async def list_sessions(
    runtime: Runtime, ownership: Ownership, query: rq.ListSessions, of: Iterable[Shard]
) -> rq.SessionList:
    """List the sessions of the shards that prove to be ours, which the reply names."""
    shards = accounted_for(of)
    proved = await ownership.prove(LIST_WAIT_S)
    listing, reply, looked_at = views.PageBuilder(runtime, query), rq.SessionList([]), 0
    for shard in shards:
        if shard.owned and proved:
            reply.shards.append(shard.number)
            if shard.damage:
                reply.unreadable.append(shard.number)
            elif count := len(shard.rows) + len(shard.sessions):
                listing.add_shard(shard)
                looked_at += count
        if looked_at > LIST_SLICE:
            looked_at = 0
            await asyncio.sleep(0)
    reply.sessions = listing.page
    return reply


def instance_stats(runtime: Runtime) -> list[rq.InstanceStats]:
    """One that is not in the file was removed on purpose if it has gone after a drain or a stop.
    But a pool that has shrunk to nothing is still shown."""
    configured, pools = {each.name for each in runtime.config.instances}, runtime.fleet.reach()

    def has_left(server: InstanceState) -> bool:
        member = server.node.member
        has_stopped = member.joined and member.stopping and server.instance.pool in pools
        return server.lost and (server.drained or has_stopped)

    return [
        rq.InstanceStats(
            name, server.node.member.name, server.instance.pool, server.instance.slots,
            "lost" if server.lost else "draining" if server.draining else "up", server.load,
        )
        for name, server in runtime.fleet.servers.items()
        if name in configured or not has_left(server)
    ]  # fmt: skip


def still_held(runtime: Runtime, name: str) -> int:
    """This host's steps and bindings on an instance, or on any of a node's or an entry's."""
    servers = runtime.fleet.servers.items()
    names = {key: it for key, it in servers if name in (key, server_of(key), it.node.member.name)}
    held = (step for step in runtime.state.steps.values() if step.phase in (NEW, SENT, SETTLED))
    steps = sum(step.instance in names and step not in runtime.state.held_results for step in held)
    bound = [session.history.binding for session in runtime.state.bound.values()]
    for shard in runtime.shards.values():
        warm = (id for id in shard.warm if id in shard.rows and id not in shard.unreadable)
        bound += (shard.rows[id].binding for id in warm)
    bindings = sum(binding is not None and binding.instance in names for binding in bound)
    unaware = sum(not server.draining for server in names.values())
    return steps + bindings + unaware


def _is_complete(parts: Sequence[rq.SessionList | rq.Drained], shards: int | None) -> bool:
    """A shard that is changing hands is in nobody's answer."""
    return len({shard for part in parts for shard in part.shards}) == shards


def merge_stats(replies: Sequence[rq.Reply]) -> rq.ClusterStats:
    """The first reply is this host's own, or its cell's."""
    first, *rest = cast(Sequence[rq.ClusterStats], replies)
    for part in rest:
        first.hosts += part.hosts
        first.instances += part.instances
        first.cells += part.cells
    first.hosts.sort(key=lambda host: host.name)
    first.cells.sort(key=lambda cell: cell.cell)
    return first


def merge_drains(request: rq.Drain, replies: Sequence[rq.Reply], shards: int | None) -> rq.Drained:
    """`shards` is None if some host did not answer."""
    parts = cast(Sequence[rq.Drained], replies)
    remaining = sum(part.remaining for part in parts) + (not _is_complete(parts, shards))
    return rq.Drained(0 if request.undo else remaining)


def merge_lists(
    query: rq.ListSessions, replies: Sequence[rq.Reply], shards: int | None
) -> tuple[rq.SessionList, bool]:
    """Merge the hosts' lists, and say whether any has more. By id, it ends where that one does."""
    parts = cast(Sequence[rq.SessionList], replies)
    ends = [part.sessions[-1].id for part in parts if len(part.sessions) >= query.limit]
    # A session whose shard moved meanwhile may be in two parts.
    found = list({status.id: status for part in parts for status in part.sessions}.values())
    views.sort_statuses(found, query)
    count = query.limit
    if query.order == "id":
        count = bisect_right(found, min(ends), key=lambda status: status.id) if ends else len(found)
    merged = rq.SessionList(found[:count], _is_complete(parts, shards))
    merged.complete &= all(part.complete for part in parts)
    merged.shards = [shard for part in parts for shard in part.shards]
    merged.unreadable = sorted({shard for part in parts for shard in part.unreadable})
    return merged, bool(ends)
