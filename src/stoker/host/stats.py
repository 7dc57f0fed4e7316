"""One host's gauges and counters, for `stoker status` and the metrics."""

from operator import itemgetter
from statistics import quantiles

from stoker.host.core.elsewhere import context_warnings
from stoker.host.runtime import Runtime
from stoker.host.serving.views import loose_end_counts, session_counts
from stoker.host.storage.committer import Committer
from stoker.host.storage.records import ENDINGS
from stoker.protocol.requests import LATEST_ENDS, HostStats
from stoker.protocol.signals import Summary


def host_stats(
    name: str, rt: Runtime, committer: Committer, reachable: bool, summary: Summary
) -> HostStats:
    latencies = [s * 1000 for s in committer.latencies_s]
    cuts = quantiles(latencies, n=100, method="inclusive") if len(latencies) > 1 else [0.0] * 99
    agents = sum(len(s.tree.live) - 1 for s in rt.state.working.values() if s.tree)
    warnings = *rt.warnings.values(), *rt.executor.warnings(), *rt.fleet.warnings(rt.now())
    return HostStats(
        name, len(rt.shards), session_counts(rt), len(rt.state.steps) + agents, dict(rt.counters),
        cuts[49], cuts[98], reachable, summary,
        [*warnings, *context_warnings(rt.fleet.servers)],
        *loose_end_counts(rt), recent=dict(rt.counters - rt.earlier_counters[0]),
        latest_ends=_latest_ends(rt), old_versions=_old_versions(rt), gauge=rt.budget.gauge,
        slowdowns=rt.state.slowdowns, first_tokens_s=rt.state.first_tokens_s,
    )  # fmt: skip


def _old_versions(rt: Runtime) -> dict[str, tuple[int, int]]:
    counts = {version: [0, 0] for version in sorted(rt.state.previous)}
    for shard in rt.shards.values() if counts else ():
        for row in shard.rows.values():
            if row.version in counts and row.state not in ENDINGS:
                counts[row.version][row.between_turns] += 1
        for each in shard.sessions.values():
            if (version := each.history.opened.version) in counts and not each.finishing:
                counts[version][each.history.between_turns] += 1
    return {version: (running, resting) for version, (running, resting) in counts.items()}


def _latest_ends(rt: Runtime) -> list[tuple[float, bool]]:
    """They are read from the sessions, so they outlast a host, and leave with a deletion."""
    judged, ends = {"done": False, "failed": True}, []
    for shard in rt.shards.values():
        ends += [
            (it.updated_at, judged[it.state]) for it in shard.rows.values() if it.state in judged
        ]
        resident = (it for it in shard.sessions.values() if it.opened and it.state in judged)
        ends += [(it.history.updated_at, judged[it.state]) for it in resident]
    return sorted(ends, key=itemgetter(0))[-LATEST_ENDS:]
