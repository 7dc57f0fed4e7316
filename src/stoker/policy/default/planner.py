"""The global level. Its work grows with hosts and instances, and never with futures."""

from __future__ import annotations

from collections import defaultdict
from collections.abc import Mapping, Sequence
from math import inf
from statistics import fmean

from stoker.policy.default.estimates import Average
from stoker.policy.default.options import Options
from stoker.policy.default.tables import SAMPLES_MIN, tabulate
from stoker.policy.interface import Setting
from stoker.protocol.costs import Costs, pooled
from stoker.protocol.histogram import Histogram
from stoker.protocol.signals import (
    Allowance,
    Demand,
    Directive,
    Instance,
    Load,
    PoolPlan,
    Summary,
    Tally,
)

AVERAGING_S = 100.0
"""About an agent's life, over which its context grows."""
FADING = 0.998
COMPARE_S = 2.0
"""Costs and speeds change slowly, and sorting them is the dearest part of a round."""
PACE_NOISE = 1.1
"""An instance within this factor of its pool's pace is not slow."""
BRIEF_S, BRIEF_SHARE = 3.0, 0.005
"""Pacing costs work, and pays only if turns this brief are common enough to show in the p99."""
SHORT_REPLY_QUANTILE = 0.03


class PoolLimit:
    """The agents that a pool can carry: those that it has had, over the load that they made."""

    def __init__(self, options: Options) -> None:
        self._o = options
        self._running, self._pressure = Average(options.span), Average(options.span)
        self._most = 0.0
        self._backlog = Average(10.0)
        self._ever, self._borne = Average(options.long), Average(options.long)

    def pressure(
        self, loads: Sequence[Load], sent: float, slots: int, plan: PoolPlan, now: float
    ) -> float:
        o = self._o
        # Steps that a fault has stalled are in no instance, and must not be taken for light ones.
        steps = max(sum(load.running + load.queued for load in loads), sent / 2)
        if not plan.cached:
            return steps / slots / o.g_box
        fitted = [load for load in loads if load.costs] or [Load("")]
        waste = fmean([load.recompute for load in fitted]) * (plan.costs.stall > 0.5)
        most_s = o.g_cold if plan.costs.stall > 0.5 else o.g_back
        backlog = fmean([min(load.backlog_s / most_s, 8.0) for load in fitted])
        busy = fmean([load.prefill_busy for load in fitted])
        self.gauges = (
            steps / slots / o.g_slots,
            min(plan.cache_fill / o.g_fill, busy / o.g_hot),
            min(plan.cache_fill / o.g_tight, (waste * plan.slowness / o.g_harm) ** (1 / 3)),
            (waste / o.g_waste) ** (1 / 3),
            busy / o.g_busy,
            self._backlog.update(backlog, now) ** (1 / 4),
        )
        return float(max(self.gauges))

    def update(self, running: float, pressure: float, slots: int, now: float) -> float:
        """A new agent's load takes time to show, so each may need a slot until it has."""
        usual, load = self._running.update(running, now), self._pressure.update(pressure, now)
        limit = usual / load if usual and load else inf
        ever, borne = self._ever.update(running, now), self._borne.update(pressure, now)
        limit = min(limit, 1.05 * ever / borne) if ever and borne else limit
        self._most = max(running, self._most * FADING)
        size = max(slots, self._most)
        if pressure < 0.5:
            limit = max(limit, running + (0.5 - pressure) * size, slots)
        return max(min(limit, running + max(1 - pressure, 0.05) * size), 1.0)


class GlobalPlanner:
    def __init__(self, setting: Setting) -> None:
        self._options = options = Options.read(setting.options)
        self._weights = setting.weights
        self._limits: defaultdict[str, PoolLimit] = defaultdict(lambda: PoolLimit(options))
        self._learnt: dict[str, Summary] = {}
        """Each host's newest summary that had tallies."""
        self._kinds_due: list[str] = []
        self._floors: defaultdict[str, Histogram] = defaultdict(Histogram)
        self._compared: dict[str, tuple[float, Costs, dict[str, float]]] = {}
        self._paced: dict[str, bool] = {}
        self._short_replies: dict[str, float] = {}

    def plan(
        self,
        summaries: Sequence[Summary],
        instances: Sequence[tuple[Instance, Load]],
        last: Directive | None,
        now: float,
    ) -> Directive:
        pools: defaultdict[str, list[tuple[Instance, Load]]] = defaultdict(list)
        for each in instances:
            pools[each[0].pool].append(each)
        directive = Directive()
        self._learn(summaries, directive)
        for name, members in pools.items():
            directive.pools[name] = self._plan_pool(name, members, summaries, now)
        limits = (plan.limit for plan in directive.pools.values() if plan.pressure > 0.5)
        directive.running_agents_max = min(limits, default=None)
        return directive

    def _learn(self, summaries: Sequence[Summary], directive: Directive) -> None:
        """One kind's table a round, so that no round is long and no directive large."""
        self._learnt = {s.host: s if s.tallies else self._learnt.get(s.host, s) for s in summaries}
        learnt = self._learnt.values()
        if not self._kinds_due:
            self._kinds_due = sorted({kind for each in learnt for kind in each.tallies})
            self._kinds_due += [""] * (8 - len(self._kinds_due))
            for pool, floors in self._floors.items():
                replies = Histogram()
                for each in learnt:
                    if (demand := each.pools.get(pool)) and demand.replies:
                        replies.merge(demand.replies)
                self._paced[pool] = floors.quantile(BRIEF_SHARE) < BRIEF_S
                if replies.total >= SAMPLES_MIN:
                    self._short_replies[pool] = replies.quantile(SHORT_REPLY_QUANTILE)
            self._floors.clear()
        kind = self._kinds_due.pop(0)
        tallies: list[Tally] = [each.tallies[kind] for each in learnt if kind in each.tallies]
        if tallies and self._options.tables:
            directive.tables[kind] = table = tabulate(tallies)
            for pool in table.pools:
                for tally in tallies:
                    self._floors[pool].merge(tally.floors)

    def _plan_pool(
        self,
        name: str,
        members: Sequence[tuple[Instance, Load]],
        summaries: Sequence[Summary],
        now: float,
    ) -> PoolPlan:
        loads = [load for _, load in members]
        slots = sum(instance.slots for instance, _ in members)
        chats = max(sum(load.contexts for load in loads), 1.0)
        if now >= self._compared.get(name, (-inf,))[0] + COMPARE_S:
            costs = pooled([load.costs for load in loads if load.costs])
            self._compared[name] = now, costs, _slow(loads) if self._options.weights else {}
        _, costs, slow = self._compared[name]
        plan = PoolPlan(
            costs=costs,
            slowness=max(fmean([load.slowness for load in loads]), 1.0),
            cached=any(instance.cache_tokens for instance, _ in members),
            cache_fill=fmean([load.cache_fill for load in loads]),
            chat_fill=sum(load.cache_fill for load in loads) / chats,
            chat_decode_s=sum(load.decode_s for load in loads) / chats,
            paced=self._paced.get(name, True),
            slow=slow,
        )
        plan.short_reply_tokens = self._short_replies.get(name, plan.short_reply_tokens)
        demands = [each.pools[name] for each in summaries if name in each.pools]
        # A host that is not heard is taken to be like the others.
        scale = 1 / min(sum(each.share for each in summaries) or 1.0, 1.0)
        running = scale * sum(demand.running for demand in demands)
        plan.pressure = self._limits[name].pressure(
            loads, scale * sum(d.steps for d in demands), slots, plan, now
        )
        plan.limit = limit = self._limits[name].update(running, plan.pressure, slots, now)
        _share_out(plan, limit, demands, scale, self._weights)
        if scale * sum(demand.wanting for demand in demands) > 1.1 * limit:
            plan.short_reply_tokens /= 3
        return plan


def _slow(loads: Sequence[Load]) -> dict[str, float]:
    paces = sorted(load.pace * load.pace_doubt**0.3 for load in loads if load.pace)
    usual = paces[len(paces) // 3] if paces else 0.0
    slow = (load for load in loads if load.pace > usual * PACE_NOISE * load.pace_doubt)
    return {load.instance: load.pace / usual for load in slow}


def _share_out(
    plan: PoolPlan,
    limit: float,
    demands: Sequence[Demand],
    scale: float,
    weights: Mapping[str, float],
) -> None:
    """Weighted max-min: what modest tenants leave, the others divide by their weights."""
    named: defaultdict[str, float] = defaultdict(float)
    for demand in demands:
        for tenant, agents in demand.largest.items():
            named[tenant] += scale * agents
    wanting = scale * sum(demand.wanting for demand in demands)
    claims = [(agents, weights.get(tenant, 1.0)) for tenant, agents in named.items()]
    if unnamed := sum(demand.tenants - len(demand.largest) for demand in demands):
        claims.append((wanting - sum(named.values()), unnamed))
    claims.sort(key=lambda claim: -claim[0] / claim[1])
    left, weight = limit, sum(claim[1] for claim in claims) or 1.0
    while len(claims) > 1 and claims[-1][0] / claims[-1][1] < left / weight:
        left, weight = left - claims[-1][0], weight - claims.pop()[1]
    plan.fair_share = left / weight
    for tenant, agents in named.items():
        if agents > (share := plan.fair_share * weights.get(tenant, 1.0)):
            plan.shares[tenant] = agents / share
            if agents > limit:
                plan.floods[tenant] = Allowance(share, agents)
    wanting -= sum(flood.wanting for flood in plan.floods.values())
    if len(plan.shares) > len(plan.floods):
        limit -= sum(flood.limit for flood in plan.floods.values())
    plan.allowance = Allowance(max(limit, 1.0), max(wanting, 0.0))
