"""One host's gauges and counters, for `stoker status` and the metrics."""

from collections import Counter
from heapq import nlargest
from itertools import chain
from operator import itemgetter
from statistics import quantiles

from stoker.host.core.elsewhere import context_warnings
from stoker.host.core.state import SessionState
from stoker.host.runtime import Runtime
from stoker.host.storage.census import JUDGED, End, Sort, sort_of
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
    census = _Census(rt)
    return HostStats(
        name, len(rt.shards), dict(census.states), len(rt.state.steps) + agents, dict(rt.counters),
        cuts[49], cuts[98], reachable, summary,
        [*warnings, *context_warnings(rt.fleet.servers)],
        census.unhandled, census.ended_unread, recent=dict(rt.counters - rt.earlier_counters[0]),
        latest_ends=census.latest_ends, old_versions=census.old_versions, gauge=rt.budget.gauge,
        slowdowns=rt.state.slowdowns, first_tokens_s=rt.state.first_tokens_s,
    )  # fmt: skip


class _Census:
    """The host's sessions, by what `stoker status` says of them."""

    def __init__(self, rt: Runtime) -> None:
        self.states, self.unhandled, self.ended_unread = Counter[str](), 0, 0
        self.old_versions = dict.fromkeys(sorted(rt.state.previous), (0, 0))
        self._ends: list[End] = []
        for shard in rt.shards.values():
            its = Counter([self._sort(it) for it in shard.sessions.values() if it.opened])
            for sort, count in chain(its.items(), shard.rows.sorts.items()):
                if count:
                    self._count(sort, count, shard.recovering)
        stored = (shard.rows.latest_ends() for shard in rt.shards.values())
        self._ends += chain(*nlargest(LATEST_ENDS, filter(None, stored), itemgetter(0)))
        self.latest_ends = sorted(self._ends)[-LATEST_ENDS:]
        """They are read from the sessions, so they outlast a host, and leave with a deletion."""

    def _sort(self, session: SessionState) -> Sort:
        state, history = session.state, session.history
        if state in JUDGED:
            self._ends.append((history.updated_at, JUDGED[state]))
        is_between = history.opened.version in self.old_versions and history.between_turns
        return sort_of(state, history.opened.version, is_between, session.loose_ends())

    def _count(self, sort: Sort, count: int, is_partial: bool) -> None:
        state, version, is_between, has_unhandled, has_unread = sort
        if not is_partial:
            self.states[state] += count
        self.unhandled += count * has_unhandled
        if state in ENDINGS:
            self.ended_unread += count * has_unread
        elif version in self.old_versions:
            running, resting = self.old_versions[version]
            self.old_versions[version] = (
                (running, resting + count) if is_between else (running + count, resting)
            )
