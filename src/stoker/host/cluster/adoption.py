"""Which version of the app the cluster has adopted, and which hosts have missed it.

A version is adopted once every host that is alive, or has only just gone, has it. Each host
repeats the adoption in its heartbeats, so it outlasts any of them. A host that runs a version
which it replaced would park the sessions that have begun since, so it gets no shard. If no host
with the adopted version has been fit for `RETURNING_S`, that is taken for a rollback. So it
is at once if all those hosts drain, and all the others have been started again without it.
"""

from collections.abc import Collection, Sequence

from stoker.host.cluster.heartbeat import Adoption, Heartbeat, HostLiveness

RETURNING_S = 60.0
"""How long a node that has gone silent may still come back as it was."""
REPLACED_MAX = 16


def review(
    known: Adoption, own: Sequence[str], watches: Collection[HostLiveness], now: float
) -> Adoption:
    """The latest adoption, which may be a new one of `own[0]`. Lists have the newest first."""
    last, version = max(known, *(watch.heartbeat.adopted for watch in watches)), own[0]
    if version == last.version or (_has_missed(last, own) and _is_awaited(last, watches, now)):
        return last
    present = (w for w in watches if not w.dead or (w.proven and now - w.fit_s < RETURNING_S))
    if any(version not in watch.heartbeat.versions for watch in present):
        return last
    lists = [watch.heartbeat.versions for watch in watches if watch.heartbeat.versions]
    older = dict.fromkeys([last.version, *own, *(each[0] for each in lists), *last.replaced])
    replaced = tuple(each for each in older if each not in ("", version))
    return Adoption(last.serial + 1, version, replaced[:REPLACED_MAX])


def passed_over(last: Adoption, watches: Collection[HostLiveness], now: float) -> set[str]:
    """The incarnations of the hosts that must leave every shard to the others."""
    if not _is_awaited(last, watches, now):
        return set()
    return {
        watch.heartbeat.incarnation
        for watch in watches
        if _has_missed(last, watch.heartbeat.versions)
    }


def rolled_back(earlier: Heartbeat, own: Sequence[str]) -> int:
    """As in a heartbeat, from the last one of the node's earlier process."""
    had_it = earlier.adopted.version in earlier.versions
    if had_it or earlier.rolled_back == earlier.adopted.serial:
        return earlier.adopted.serial * (earlier.adopted.version not in own)
    return 0


def _has_missed(last: Adoption, versions: Sequence[str]) -> bool:
    return last.version not in versions and any(each in last.replaced for each in versions[:1])


def _is_awaited(last: Adoption, watches: Collection[HostLiveness], now: float) -> bool:
    recent = (w.heartbeat for w in watches if now - w.fit_s < RETURNING_S)
    holders = [each for each in recent if last.version in each.versions]
    rest = [w.heartbeat for w in watches if not (w.dead or last.version in w.heartbeat.versions)]
    is_rolled_back = bool(rest) and all(each.rolled_back == last.serial for each in rest)
    return any(not (is_rolled_back and each.draining) for each in holders)
