"""The cluster at a glance, and what is wrong with it. The page, the CLI and metrics show this."""

from __future__ import annotations

from collections import Counter, defaultdict, deque
from collections.abc import Iterator, Mapping, Sequence
from statistics import fmean, median
from typing import Literal

from msgspec import Struct

from stoker.blobs.interface import MemberState
from stoker.config import SANDBOX_POOL, NodeConfig
from stoker.frames.messages import JournalState
from stoker.ledger.interface import Health
from stoker.observe.scaling import slots_wanted
from stoker.observe.wording import counted, some_of
from stoker.protocol.requests import LATEST_ENDS, CellStats, ClusterStats, InstanceStats
from stoker.protocol.signals import Load

WINDOW_S = 30.0
LATE_SHARE_MAX = 0.01
"""The promise is about the 99th percentile."""
EVENTS_MIN = 5
"""Fewer late steps or refusals may be chance."""
FAILED_SHARE_MAX = 0.1
HIT_RATE_GAP_MAX = 0.15
LEDGER_FILL_MAX = 0.6


class LoadView(Struct, kw_only=True):
    """The shares are from 0 to 1, and are 0 for sandboxes."""

    slots: int
    running: int
    queued: int
    cache_fill: float
    prefill_busy: float
    hit_rate_predicted: float
    hit_rate_observed: float


class InstanceView(LoadView):
    """`slowness` is its time for a unit of work over the pool's median, once the policy knows."""

    name: str
    node: str
    state: Literal["up", "draining", "lost"]
    slowness: float | None = None


class PoolView(LoadView):
    """Sums and means over the instances that are not lost. `slots` leaves out draining ones too."""

    name: str
    serves_models: bool
    instances: list[InstanceView]
    slots_wanted: float = 0.0


class HostView(Struct):
    name: str
    shards: int
    live_sessions: int
    pending_futures: int
    commit_ms_p50: float
    commit_ms_p99: float
    ledger_reachable: bool
    cell: int = 0
    memory: float = 0.0
    load: float = 0.0
    """Both are shares of its budget, and count what the loss of another host would bring it."""


class CellView(Struct):
    """Counted over the hosts that answered."""

    cell: int
    hosts: int
    shards: int
    live_sessions: int
    global_controller: str | None


class BlobsView(Struct):
    """One member's blobs. `damaged` counts the bad copies that it has found since its start."""

    held: int
    used_bytes: int
    quota_bytes: int
    lacking: int
    damaged: int


class MemberView(Struct):
    name: str
    role: Literal["leader", "follower", "learner", "down"]
    used_bytes: int
    blobs: BlobsView | None = None
    frames: JournalState | None = None


class LedgerView(Struct):
    members: list[MemberView]
    quota_bytes: int
    cell: int = 0


class AdmissionOverview(Struct):
    """`waiting` were refused and are expected back. The limit is null if the policy sets none."""

    waiting: int
    admitted_per_s: float
    refused_per_s: float
    limit_per_s: float | None


class ConcurrencyOverview(Struct):
    """Agents with a step outstanding, those held back, and the policy's budget if it has one."""

    running: int
    held: int
    limit: float | None


class ShortSteps(Struct):
    """A short step is late if it takes over 3 times its service time. At most 1% may be."""

    recent: int
    recent_late: int
    total: int
    total_late: int


class Overview(Struct):
    """Rates and `recent` counts are over the last `window_s`."""

    app: str
    version: str
    agents: list[str]
    policy: str
    global_controller: str | None
    window_s: float
    sessions: dict[str, int]
    pending_futures: int
    steps_per_s: float
    turns_per_s: float
    door: AdmissionOverview
    gate: ConcurrencyOverview
    short_steps: ShortSteps
    pools: list[PoolView]
    hosts: list[HostView]
    ledgers: list[LedgerView]
    warnings: list[str]
    cells: list[CellView] = []
    old_versions: dict[str, tuple[int, int]] = {}
    """The sums of `HostStats.old_versions`."""


class Window:
    """Turns hosts' counters, which start again with their process, into recent counts."""

    def __init__(self) -> None:
        self._samples: deque[tuple[float, dict[str, dict[str, int]]]] = deque()
        self._recent: list[dict[str, int]] = []

    def add(self, stats: ClusterStats, now: float) -> None:
        self._samples.append((now, {host.name: dict(host.counters) for host in stats.hosts}))
        self._recent = [host.recent for host in stats.hosts]
        while now - self._samples[0][0] > WINDOW_S:
            self._samples.popleft()

    @property
    def length_s(self) -> float:
        return self._samples[-1][0] - self._samples[0][0]

    def growth(self, counter: str) -> int:
        grown, last = 0, dict[str, int]()
        for _, hosts in self._samples:
            for host, counters in hosts.items():
                value = counters.get(counter, 0)
                before = last.get(host, value)
                grown += value - before if value >= before else value
                last[host] = value
        return grown

    def recent(self, counter: str) -> int:
        """Hosts keep such counts too, since this window is empty until someone looks."""
        return max(self.growth(counter), sum(each.get(counter, 0) for each in self._recent))

    def per_s(self, counter: str) -> float:
        return self.growth(counter) / self.length_s if self.length_s else 0.0


def summarise(
    stats: ClusterStats,
    ledgers: Sequence[Health],
    window: Window,
    nodes: Sequence[NodeConfig],
    blobs: Mapping[str, MemberState | None] = {},
    frames: Mapping[str, JournalState | None] = {},
) -> Overview:
    """`nodes` are those of the configuration, so that what is absent from `stats` is missed."""
    sessions, totals = Counter[str](), Counter[str]()
    for host in stats.hosts:
        sessions.update(host.sessions)
        totals.update(host.counters)
    by_pool: defaultdict[str, list[InstanceStats]] = defaultdict(list)
    expected = {
        each.name: InstanceStats(each.name, node.name, each.pool, each.slots, "lost", None)
        for node in nodes
        for each in node.instances
    }
    for instance in (expected | {each.name: each for each in stats.instances}).values():
        by_pool[instance.pool].append(instance)
    by_pool.setdefault(SANDBOX_POOL, [])  # An autoscaler may have yet to start its first.
    cells = stats.cells or [CellStats(0, True, stats.global_controller, stats.directive)]
    answered = [cell for cell in cells if cell.answered]
    overview = Overview(
        app=stats.app,
        version=stats.version,
        agents=stats.agents,
        policy=stats.policy,
        global_controller=stats.global_controller,
        window_s=window.length_s,
        sessions=dict(sessions),
        pending_futures=sum(host.pending_futures for host in stats.hosts),
        steps_per_s=window.per_s("steps"),
        turns_per_s=window.per_s("turns"),
        door=AdmissionOverview(
            sum(host.summary.waiting_sessions for host in stats.hosts),
            window.per_s("admitted"),
            window.per_s("refused"),
            _total_limit(answered, "admissions_per_s"),
        ),
        gate=ConcurrencyOverview(
            sum(host.summary.running_agents for host in stats.hosts),
            sum(host.summary.gated_agents for host in stats.hosts),
            _total_limit(answered, "running_agents_max"),
        ),
        short_steps=ShortSteps(
            window.recent("short_steps"),
            window.recent("short_steps_late"),
            totals["short_steps"],
            totals["short_steps_late"],
        ),
        pools=[
            _pool(name, instances, slots_wanted(name, instances, stats.hosts, cells))
            for name, instances in sorted(by_pool.items())
        ],
        hosts=_hosts(stats),
        ledgers=[_ledger(health, blobs, frames) for health in ledgers],
        warnings=[],
    )
    for host in stats.hosts:
        for version, (running, resting) in host.old_versions.items():
            before = overview.old_versions.get(version, (0, 0))
            overview.old_versions[version] = before[0] + running, before[1] + resting
    overview.cells = [_cell(cell, overview.hosts) for cell in cells]
    for cell, ledger in zip(answered, overview.ledgers, strict=False):
        ledger.cell = cell.cell
    for cell in cells:
        place = f"Cell {cell.cell}: " if len(cells) > 1 else ""
        overview.warnings += (place + text for text in _of_cell(cell, overview.ledgers))
    overview.warnings += _of_blobs(overview.ledgers, blobs)
    overview.warnings += _of_frames(overview.ledgers, frames)
    overview.warnings += _of_hosts(overview, stats.shards, nodes)
    overview.warnings += _of_failures(overview, window, stats)
    if (refused := window.recent("refused")) >= EVENTS_MIN:
        overview.warnings.append(
            f"New sessions were refused {counted(refused, 'time')} in the last half minute, "
            f"and {overview.door.waiting:,} wait in line."
        )
    overview.warnings += _of_fleet(overview)
    overview.warnings += dict.fromkeys(text for host in stats.hosts for text in host.warnings)
    return overview


def _total_limit(cells: list[CellStats], name: str) -> float | None:
    limits = [getattr(cell.directive, name, None) for cell in cells]
    return None if None in limits else sum(filter(None, limits))


def _cell(stats: CellStats, hosts: list[HostView]) -> CellView:
    own = [host for host in hosts if host.cell == stats.cell]
    shards, sessions = sum(it.shards for it in own), sum(it.live_sessions for it in own)
    return CellView(stats.cell, len(own), shards, sessions, stats.global_controller)


def _instance(stats: InstanceStats, median_pace: float) -> InstanceView:
    load = stats.load or Load(stats.name)
    return InstanceView(
        name=stats.name,
        node=stats.node,
        state=stats.state,
        slowness=load.pace / median_pace if load.pace else None,
        slots=stats.slots,
        running=load.running,
        queued=load.queued,
        cache_fill=load.cache_fill,
        prefill_busy=load.prefill_busy,
        hit_rate_predicted=load.hit_rate_predicted,
        hit_rate_observed=load.hit_rate_observed,
    )


def _pool(name: str, members: list[InstanceStats], wanted: float) -> PoolView:
    pace = median([each.load.pace for each in members if each.load and each.load.pace] or [1.0])
    instances = [_instance(each, pace) for each in members]
    live = [each for each in instances if each.state != "lost"]
    used = [each for each in live if each.hit_rate_predicted or each.hit_rate_observed]
    return PoolView(
        name=name,
        serves_models=name != SANDBOX_POOL,
        slots=sum(each.slots for each in live if each.state == "up"),
        slots_wanted=wanted,
        running=sum(each.running for each in live),
        queued=sum(each.queued for each in live),
        cache_fill=fmean([each.cache_fill for each in live] or [0]),
        prefill_busy=fmean([each.prefill_busy for each in live] or [0]),
        hit_rate_predicted=fmean([each.hit_rate_predicted for each in used] or [0]),
        hit_rate_observed=fmean([each.hit_rate_observed for each in used] or [0]),
        instances=sorted(instances, key=lambda each: (len(each.name), each.name)),
    )


def _hosts(stats: ClusterStats) -> list[HostView]:
    return [
        HostView(
            host.name,
            host.shards,
            sum(host.sessions.get(state, 0) for state in ("working", "waiting", "parked")),
            host.pending_futures,
            host.commit_ms_p50,
            host.commit_ms_p99,
            host.ledger_reachable,
            host.cell,
            host.gauge.memory,
            host.gauge.load + host.gauge.inherits_load,
        )
        for host in sorted(stats.hosts, key=lambda host: (len(host.name), host.name))
    ]


def _ledger(
    health: Health,
    blobs: Mapping[str, MemberState | None],
    frames: Mapping[str, JournalState | None],
) -> LedgerView:
    view = LedgerView([], health.quota_bytes)
    for each in health.members:
        member = MemberView(each.name, "down", each.used_bytes, frames=frames.get(each.name))
        if each.up:
            member.role = "leader" if each.leader else "learner" if each.learner else "follower"
        if it := blobs.get(each.name):
            member.blobs = BlobsView(
                it.blobs, it.used_bytes, it.quota_bytes, it.lacking, it.damaged
            )
        view.members.append(member)
    return view


def _of_cell(cell: CellStats, ledgers: list[LedgerView]) -> Iterator[str]:
    yield from _of_ledgers([ledger for ledger in ledgers if ledger.cell == cell.cell])
    if not cell.answered:
        yield "None of its hosts answers."


def _of_ledgers(ledgers: list[LedgerView]) -> Iterator[str]:
    for ledger in ledgers:
        out = [each.name for each in ledger.members if each.role in ("down", "learner")]
        led = any(each.role == "leader" for each in ledger.members)
        if not led or 2 * len(out) >= len(ledger.members):
            yield "The ledger has no leader with a majority. Sessions pause until it has one."
        if out:
            yield f"Ledger members that are down or catching up: {some_of(out)}."
        used_bytes = max((each.used_bytes for each in ledger.members), default=0)
        if ledger.quota_bytes and used_bytes > LEDGER_FILL_MAX * ledger.quota_bytes:
            yield (
                f"The ledger has used {used_bytes / ledger.quota_bytes:.0%} of its quota. "
                "New sessions are refused before it is full."
            )


def _of_frames(
    ledgers: list[LedgerView], frames: Mapping[str, JournalState | None]
) -> Iterator[str]:
    up = [each.name for ledger in ledgers for each in ledger.members if each.role != "down"]
    if silent := [name for name in up if name in frames and not frames[name]]:
        yield f"Ledger members whose frame servers do not answer: {some_of(silent)}."
    for name, state in frames.items():
        if state and not state.has_room:
            yield f"{name} has no room for frames, so new records are on one disk fewer. Make room."
        if state and state.is_lagging:
            yield f"{name} is falling behind, so hosts may commit less often. Give it more CPU."


def _of_blobs(ledgers: list[LedgerView], blobs: Mapping[str, MemberState | None]) -> Iterator[str]:
    up = [each.name for ledger in ledgers for each in ledger.members if each.role != "down"]
    if silent := [name for name in up if name in blobs and not blobs[name]]:
        yield (
            f"Ledger members whose blob servers do not answer: {some_of(silent)}. "
            "Restart any that runs an earlier release."
        )
    for name, state in blobs.items():
        if state and state.lacking:
            yield f"{name} has {state.lacking:,} blobs to copy from the other members."
        elif state and state.awaited:
            yield f"{name} has yet to compare its blobs with {some_of(sorted(state.awaited))}."
        if state and state.damaged:
            yield f"{name} has found {state.damaged:,} of its blobs damaged. Check its disk."
        if state and state.used_bytes > LEDGER_FILL_MAX * state.quota_bytes:
            room_mb = max(0, state.quota_bytes - state.used_bytes) / 1e6
            yield (
                f"The disk of {name} has room for only {room_mb:,.0f} MB more of blobs, "
                "within `blob_quota_bytes` if that is set."
            )


def _of_hosts(overview: Overview, shards: int, nodes: Sequence[NodeConfig]) -> Iterator[str]:
    heard = {host.name for host in overview.hosts}
    if silent := [node.name for node in nodes if node.role == "host" and node.name not in heard]:
        yield f"Hosts that do not answer: {some_of(silent)}."
    if (unowned := shards - sum(host.shards for host in overview.hosts)) > 0:
        yield f"{unowned} of {shards} shards have no host that answers. Their sessions are paused."
    if cut_off := [host.name for host in overview.hosts if not host.ledger_reachable]:
        yield f"Hosts that cannot reach the ledger: {some_of(cut_off)}."
    for cell in (it for it in overview.cells if it.hosts and it.global_controller is None):
        place = f" in cell {cell.cell}" if len(overview.cells) > 1 else ""
        yield f"No global controller is acting{place}. Sessions carry on under the last policy."
    if parked := overview.sessions.get("parked"):
        yield f"Parked sessions: {parked:,}. See `stoker list --state parked`."


def _of_failures(overview: Overview, window: Window, stats: ClusterStats) -> Iterator[str]:
    """A few failures are an app's own business. A run of them must not hide among earlier
    successes. The recent counts include sessions that have been deleted."""
    ends = sorted(each for host in stats.hosts for each in host.latest_ends)[-LATEST_ENDS:]
    latest = (count := sum(has_failed for _, has_failed in ends)), len(ends) - count
    kept = overview.sessions.get("failed", 0), overview.sessions.get("done", 0)
    recent = window.recent("sessions_failed"), window.recent("sessions_done")
    views = (latest, "ended last"), (recent, "have just ended"), (kept, "have ended and are kept")
    for (failed, done), which in views:
        if failed > FAILED_SHARE_MAX * (failed + done):
            yield (
                f"{failed:,} of the {failed + done:,} sessions that {which} failed. "
                "See `stoker list --state failed`."
            )
            return


def _of_fleet(overview: Overview) -> Iterator[str]:
    short = overview.short_steps
    if short.recent_late >= EVENTS_MIN and short.recent_late > LATE_SHARE_MAX * short.recent:
        yield (
            f"{short.recent_late / short.recent:.1%} of short steps took over 3 times their "
            f"service time. The promise allows {LATE_SHARE_MAX:.0%}."
        )
    for pool in overview.pools:
        if pool.slots_wanted and not pool.instances:
            yield "No sandbox has joined the cluster, so calls of tools wait."
        if lost := [each.name for each in pool.instances if each.state == "lost"]:
            yield f"Instances of {pool.name} that are not serving: {some_of(lost)}."
        predicted, observed = pool.hit_rate_predicted, pool.hit_rate_observed
        if predicted and abs(predicted - observed) > HIT_RATE_GAP_MAX:
            yield (
                f"{pool.name}: the policy predicts {predicted:.0%} cache hits and the engines "
                f"report {observed:.0%}. Check `cache_tokens`, that the engines report cached "
                "tokens, and that nothing else uses them."
            )
