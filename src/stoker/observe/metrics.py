"""Prometheus metrics. No label holds what a client chose, and only those of usage a tenant."""

from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Mapping
from itertools import accumulate

import msgspec
from prometheus_client import CollectorRegistry, Histogram, ProcessCollector, generate_latest
from prometheus_client.core import (
    CounterMetricFamily,
    GaugeMetricFamily,
    HistogramMetricFamily,
    Metric,
)
from prometheus_client.registry import Collector

from stoker.context import NodeContext
from stoker.observe.overview import Overview
from stoker.observe.pauses import RECENT_S, Pauses
from stoker.protocol.buckets import Buckets
from stoker.protocol.operations import Used
from stoker.protocol.requests import HostStats, Sessions

CONTENT_TYPE = "text/plain; version=0.0.4; charset=utf-8"

_TURN_BUCKETS_S = (0.1, 0.3, 1, 3, 10, 20, 30, 60, 120, 180, 300, 450, 600, 900, 1200, 1800, 3600)
_BLOB_GAUGES = {
    "held": "Blobs on the member's disk.",
    "used_bytes": "The size of the member's blobs.",
    "quota_bytes": "What the member's blobs may grow to.",
    "lacking": "Blobs that the member has yet to copy.",
    "damaged": "Bad copies that the member has found since its start.",
}
_FRAME_GAUGES = {
    "used_bytes": "The size of the member's frames.",
    "has_room": "1 if the member's disk has room for more frames.",
    "lacking": "Frames that the member has yet to copy.",
    "entries_behind": "Entries that the member's etcd has yet to apply, while hosts write frames.",
}
_FRAME_COUNTERS = {
    "appended": ("appended", "Frames that hosts have sent to the member."),
    "copied": ("copied", "Frames that it has copied from other members."),
    "syncs": ("syncs", "Writes of frames to its disk."),
    "sync_s": ("sync_seconds", "The time that those writes took."),
}
_USED = {
    "steps": "Steps",
    "prompt_tokens": "Tokens of prompts",
    "cached_tokens": "Tokens of prompts that were cached",
    "output_tokens": "Tokens of replies",
    "seconds": "Time in service",
}
_POOL_GAUGES = {
    "slots": "Slots of the instances that are neither lost nor draining.",
    "slots_wanted": "Slots that would serve all the pool's work at once, with what is held back.",
    "running": "Steps in service.",
    "queued": "Steps in local controllers' queues.",
}
_MODEL_POOL_GAUGES = {
    "cache_fill": "Mean share of the cache that the chats in use need. It can pass 1.",
    "prefill_busy": "Mean share of time spent on prefill.",
    "hit_rate_predicted": "Mean cache hit rate that the policy expected.",
    "hit_rate_observed": "Mean cache hit rate that the engines reported.",
}


class _Collected(Collector):
    def __init__(self, collect: Callable[[], Iterable[Metric]]) -> None:
        self._collect = collect

    def collect(self) -> Iterable[Metric]:
        return self._collect()


def _gauge(name: str, text: str, value: float) -> Metric:
    return GaugeMetricFamily(f"stoker_{name}", text, value)


def _gauges(name: str, text: str, label: str, values: Mapping[str, float]) -> Metric:
    family = GaugeMetricFamily(f"stoker_{name}", text, labels=[label])
    for key, value in values.items():
        family.add_metric([key], value)
    return family


def _histogram(name: str, text: str, samples: Buckets) -> Metric:
    bounds = [*map(str, samples.bounds), "+Inf"]
    buckets = list(zip(bounds, accumulate(samples.counts), strict=True))
    return HistogramMetricFamily(f"stoker_{name}", text, buckets, samples.total)


class NodeMetrics:
    """One process. Figures are read when scraped, so only a request's count costs anything."""

    def __init__(self, ctx: NodeContext, sessions: Sessions | None) -> None:
        self._ctx = ctx
        self._sessions = sessions
        self.pauses = Pauses()
        self.requests = Counter[tuple[str, int]]()
        """The count of requests by route and status."""
        self._registry = CollectorRegistry()
        self._registry.register(_Collected(self._collect))
        ProcessCollector(registry=self._registry)
        self.turn_seconds = Histogram(
            "stoker_turn_seconds",
            "Turns that ended on this host, from their acceptance.",
            buckets=_TURN_BUCKETS_S,
            registry=self._registry if sessions else None,
        )

    def render(self) -> bytes:
        return generate_latest(self._registry)

    def _collect(self) -> Iterator[Metric]:
        stats = self._sessions.stats() if self._sessions else None
        node = self._ctx.node
        info = GaugeMetricFamily("stoker_node_info", "Who this is.", labels=["node", "role"])
        info.add_metric([node.name, node.role], 1)
        yield info
        events = CounterMetricFamily("stoker_events", "Events since the start.", labels=["event"])
        for name, count in sorted(
            {**self._ctx.counters, **(stats.counters if stats else {})}.items()
        ):
            events.add_metric([name], count)
        yield events
        labels = ["route", "status"]
        requests = CounterMetricFamily("stoker_http_requests", "Replies sent.", labels=labels)
        for (route, status), count in self.requests.items():
            requests.add_metric([route, str(status)], count)
        yield requests
        text = "The event loop's longest pause"
        yield _gauge("loop_pause_max_seconds", f"{text} ever.", self.pauses.longest_s)
        recent_s = self.pauses.longest_recent_s
        yield _gauge("loop_pause_recent_seconds", f"{text} in {RECENT_S} s.", recent_s)
        if stats:
            yield from _of_host(stats)


def _of_host(stats: HostStats) -> Iterator[Metric]:
    yield _gauges("sessions", "This host's sessions.", "state", stats.sessions)
    yield _gauge("sessions_unhandled", "Those with an unhandled failure.", stats.sessions_unhandled)
    text = "Those that ended with an unread message."
    yield _gauge("sessions_ended_unread", text, stats.sessions_ended_unread)
    yield _gauge("shards", "Shards that this host owns.", stats.shards)
    yield _gauge("pending_futures", "Calls that have not settled.", stats.pending_futures)
    yield _gauge("agents_running", "Agents with a step outstanding.", stats.summary.running_agents)
    yield _gauge("agents_held", "Agents held by the concurrency limit.", stats.summary.gated_agents)
    yield _gauge("door_waiting", "Refused sessions expected back.", stats.summary.waiting_sessions)
    yield _gauge("ledger_reachable", "1 if commits succeed.", stats.ledger_reachable)
    yield _gauge("commit_p50_seconds", "Median time of recent commits.", stats.commit_ms_p50 / 1e3)
    yield _gauge("commit_p99_seconds", "Their 99th percentile.", stats.commit_ms_p99 / 1e3)
    gauge, text = stats.gauge, "What the loss of one other host would add to that."
    yield _gauge("memory_limit_bytes", "What the host and its workers may use.", gauge.memory_limit)
    yield _gauge("memory_used_bytes", "What they need of it.", gauge.memory_used)
    yield _gauge("memory_inherits_bytes", text, gauge.inherits_bytes)
    yield _gauge("load", "The share of the time in which its loop has work.", gauge.load)
    yield _gauge("load_inherits", text, gauge.inherits_load)
    text = "Turns' lengths, over what their longest chain of steps would take with no waiting."
    yield _histogram("turn_slowdown", text, stats.slowdowns)
    text = "From a watched turn's acceptance until its host has its first text from a model."
    yield _histogram("first_token_seconds", text, stats.first_tokens_s)
    yield _gauge("turns_in_line", "Turns that wait for room on this host.", gauge.turns_in_line)


def render_cluster(overview: Overview) -> bytes:
    """What is the same from every host, so scrape it from one."""
    registry = CollectorRegistry()
    registry.register(_Collected(lambda: _of_cluster(overview)))
    return generate_latest(registry)


def render_usage(packed_rows: bytes) -> bytes:
    rows = msgspec.msgpack.decode(packed_rows, type=list[Used])

    def families() -> Iterator[Metric]:
        for name, text in _USED.items():
            said = f"{text}, since the month began in UTC."
            family = CounterMetricFamily(f"stoker_used_{name}", said, labels=["tenant", "pool"])
            for row in rows:
                family.add_metric([row.tenant, row.pool], getattr(row, name))
            yield family

    registry = CollectorRegistry()
    registry.register(_Collected(families))
    return generate_latest(registry)


def _of_cluster(overview: Overview) -> Iterator[Metric]:
    models = [pool for pool in overview.pools if pool.serves_models]
    for gauges, pools in ((_POOL_GAUGES, overview.pools), (_MODEL_POOL_GAUGES, models)):
        for name, text in gauges.items():
            yield _gauges(f"pool_{name}", text, "pool", {p.name: getattr(p, name) for p in pools})
    instances = GaugeMetricFamily("stoker_pool_instances", "Instances.", labels=["pool", "state"])
    for pool in overview.pools:
        for state in ("up", "draining", "lost"):
            instances.add_metric([pool.name, state], sum(i.state == state for i in pool.instances))
    yield instances
    members = [member for ledger in overview.ledgers for member in ledger.members]
    voting = {each.name: each.role in ("leader", "follower") for each in members}
    yield _gauges("ledger_voting", "1 if the member is up and votes.", "member", voting)
    used = {each.name: each.used_bytes for each in members}
    yield _gauges("ledger_used_bytes", "The size of the member's database.", "member", used)
    for name, text in _BLOB_GAUGES.items():
        values = {each.name: getattr(each.blobs, name) for each in members if each.blobs}
        yield _gauges(f"blobs_{name}", text, "member", values)
    framed = {each.name: each.frames for each in members if each.frames}
    for name, text in _FRAME_GAUGES.items():
        values = {member: getattr(state, name) for member, state in framed.items()}
        yield _gauges(f"frames_{name}", text, "member", values)
    for field, (name, text) in _FRAME_COUNTERS.items():
        counter = CounterMetricFamily(f"stoker_frames_{name}", text, labels=["member"])
        for member, its in framed.items():
            counter.add_metric([member], getattr(its, field))
        yield counter
    if overview.gate.limit is not None:
        yield _gauge("gate_limit_agents", "The budget of running agents.", overview.gate.limit)
    if overview.door.limit_per_s is not None:
        yield _gauge("door_limit_per_second", "The admission rate.", overview.door.limit_per_s)
    yield _gauge("warnings", "Warnings that `stoker status` shows.", len(overview.warnings))
