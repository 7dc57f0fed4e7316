"""Requests about the whole cluster: each host answers for its shards, and one host merges."""

from collections.abc import Sequence
from typing import cast

from stoker.host import views
from stoker.host.runtime import Runtime
from stoker.protocol import requests as rq

ClusterRequest = rq.ListSessions | rq.ReadStats | rq.Drain


def instance_stats(runtime: Runtime) -> list[rq.InstanceStats]:
    return [
        rq.InstanceStats(
            name, server.node.member.name, server.instance.pool, server.instance.slots,
            "lost" if server.lost else "draining" if server.draining else "up", server.load,
        )
        for name, server in runtime.fleet.servers.items()
    ]  # fmt: skip


def still_held(runtime: Runtime, name: str) -> int:
    """This host's steps and bindings on an instance, or on any of a node's instances."""
    servers = runtime.fleet.servers.items()
    names = {key: server for key, server in servers if name in (key, server.node.member.name)}
    steps = sum(step.instance in names for step in runtime.dispatch.steps.values())
    bindings = sum(binder.instance in names for binder in runtime.bound.values())
    unaware = sum(not server.draining for server in names.values())
    return steps + bindings + unaware


def merge(request: ClusterRequest, replies: Sequence[rq.Reply], shards: int | None) -> rq.Reply:
    """The first reply is this host's own. `shards` is None if some host did not answer."""
    if isinstance(request, rq.ReadStats):
        stats = cast(Sequence[rq.ClusterStats], replies)
        stats[0].hosts = sorted((h for s in stats for h in s.hosts), key=lambda host: host.name)
        return stats[0]
    # A shard that is changing hands is in nobody's answer.
    parts = cast(Sequence[rq.SessionList | rq.Drained], replies)
    complete = len({shard for part in parts for shard in part.shards}) == shards
    if isinstance(request, rq.ListSessions):
        # One that moved meanwhile may be in two.
        found = {s.id: s for page in cast(Sequence[rq.SessionList], replies) for s in page.sessions}
        listing = views.Listing(request)
        listing.add(list(found.values()))
        return rq.SessionList(listing.page, complete)
    remaining = sum(reply.remaining for reply in cast(Sequence[rq.Drained], replies))
    return rq.Drained(0 if request.undo else remaining + (not complete))
