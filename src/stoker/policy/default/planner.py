"""The global level. Its work grows with hosts and instances, and never with futures."""

from __future__ import annotations

from collections import defaultdict
from collections.abc import Sequence
from math import inf
from statistics import fmean

from stoker.config import SANDBOX_POOL
from stoker.policy.default.estimates import Average
from stoker.policy.default.limits import CROWD, PoolLimit, add_up, share_out
from stoker.policy.default.options import Options
from stoker.policy.default.pauses import plan_lanes, share_turned_away
from stoker.policy.default.store import StorePlan, is_shared
from stoker.policy.default.strain import PAUSE_AT_MAX, Headroom, Strain
from stoker.policy.default.tables import SAMPLES_MIN, tabulate
from stoker.policy.interface import Setting
from stoker.protocol.costs import PRIOR, Costs, pooled
from stoker.protocol.histogram import Histogram
from stoker.protocol.signals import (
    Demand,
    Directive,
    Instance,
    Load,
    PoolPlan,
    Summary,
    Tally,
)

COMPARE_S = 2.0
"""Costs change slowly, and sorting them is the dearest part of a round."""
PRICE_S = 5.0
"""The mean price is steadied over this time."""
PAUSED_FILL, SPACIOUS_FILL = 0.95, 0.45
"""Agents pause while all contexts at work fill less of the caches than the first. Below the second,
those that pause keep no new session out."""
ROOMY_FILL, OVERLOAD_S = 0.68, 60.0
"""With no store, prices need caches that are emptier, and no crowd that waits for about so long."""
LOSING_FILL = 0.8
"""With fuller caches, some agents lose their contexts while they wait for tools."""
PACE_NOISE = 1.1
"""An instance within this factor of its pool's pace is not slow."""
BRIEF_S, BRIEF_SHARE = 3.0, 0.005
"""Pacing costs work, and pays only if turns this brief are common enough to show in the p99."""
TURNS_MIN = 1 / BRIEF_SHARE
"""Fewer turns cannot show that brief ones are rare."""
SHORT_REPLY_QUANTILE = 0.03
"""At first, pacing may make this share of the steps that yield late."""
SPENT, ADAPTING, YIELD_MIN, YIELD_MAX = 0.85, 0.004, 1 / 3, 2.0
"""Yields then grow or shrink a little each round, until they cause most of the lateness allowed."""


class GlobalPlanner:
    def __init__(self, setting: Setting) -> None:
        self._options = Options.read(setting.options)
        self._weights = setting.weights
        self._limits: defaultdict[str, PoolLimit] = defaultdict(PoolLimit)
        self._strains: defaultdict[str, Strain] = defaultdict(Strain)
        self._prices: defaultdict[str, Average] = defaultdict(lambda: Average(PRICE_S))
        self._crowds: defaultdict[str, Average] = defaultdict(lambda: Average(OVERLOAD_S))
        self._headroom = Headroom()
        self._stores: dict[str, StorePlan] = {}
        self._learnt: dict[str, Summary] = {}
        """Each host's newest summary that had tallies."""
        self._kinds_due: list[str] = []
        self._floors: defaultdict[str, Histogram] = defaultdict(Histogram)
        self._compared: dict[str, tuple[float, Costs]] = {}
        self._yields: dict[str, float] = {}
        self._paced: dict[str, bool] = {}
        self._turns: defaultdict[str, float] = defaultdict(float)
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
                self._turns[pool] = floors.total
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
            self._compared[name] = now, pooled([load.costs for load in loads if load.costs])
        _, costs = self._compared[name]
        plan = PoolPlan(
            costs=costs,
            slowness=max(fmean([load.slowness for load in loads]), 1.0),
            token_s=costs.step_s + fmean([load.decode_s for load in loads]),
            cached=any(instance.cache_tokens for instance, _ in members),
            cache_fill=fmean([load.cache_fill for load in loads]),
            chat_fill=sum(load.cache_fill for load in loads) / chats,
            chat_decode_s=sum(load.decode_s for load in loads) / chats,
            paced=self._paced.get(name, True),
            slow=_slow(loads) if self._options.weights else {},
            instances=len(members),
        )
        plan.short_reply_tokens = self._short_replies.get(name, plan.short_reply_tokens)
        demands = [each.pools[name] for each in summaries if name in each.pools]
        # A host that is not heard is taken to be like the others.
        demand = add_up(demands, 1 / min(sum(each.share for each in summaries) or 1.0, 1.0))
        if self._options.prices and plan.cached and costs != PRIOR and not costs.is_lane:
            self._price(name, plan, loads, demands, demand, now)
        elif self._options.pausing and costs.is_lane and plan.cache_fill > LOSING_FILL:
            plan_lanes(plan, loads, demand)
        plan.goal = fmean([each.goal for each in demands if each.goal] or [plan.goal])
        self._limits[name].update(plan, loads, slots, demand, now)
        share_out(plan, demand, self._weights)
        self._limits[name].is_flooded = bool(plan.floods) and plan.allowance.wanting >= 1
        plan.strain = self._strains[name].update(demand, now)
        if name == SANDBOX_POOL and self._options.sandbox_pauses:
            plan.pause_at = self._headroom.update(demand, plan.pressure, now)
            plan.pausing = plan.pause_at < PAUSE_AT_MAX
        spare = 1 - (demand.late_per_s + 1e-9) / (SPENT * demand.bearable_per_s + 1e-9)
        factor = self._yields.get(name, 1.0) * (1 + ADAPTING * max(spare, -3.0))
        self._yields[name] = factor = min(max(factor, YIELD_MIN), YIELD_MAX)
        plan.short_reply_tokens *= factor
        return plan

    def _price(
        self,
        name: str,
        plan: PoolPlan,
        loads: Sequence[Load],
        demands: list[Demand],
        demand: Demand,
        now: float,
    ) -> None:
        """With no store, brief turns gain more by pacing and by the caches that pauses take. And
        prices cost a few percent of throughput there, which an overloaded pool cannot spare."""
        plan.probed, plan.shared = True, is_shared(demands)
        if plan.shared:
            self._stores.setdefault(name, StorePlan(now)).update(plan, loads, now)
        unhurried = not plan.paced and self._turns[name] >= TURNS_MIN
        crowd = max(share_turned_away(demand), demand.wanting > CROWD * demand.running)
        roomy = self._crowds[name].update(crowd, now) < 0.5 and plan.cache_fill < ROOMY_FILL
        plan.priced = plan.shared or (unhurried and roomy)
        plan.price = self._prices[name].update(fmean([load.price for load in loads]), now)
        paused = sum(each.paused_k for each in demands) / (
            sum(load.cache_k for load in loads) or inf
        )
        # With no store, a pause while prefill is short lets a cold chat evict a warm one.
        safe = plan.shared or self._limits[name].caches.value < 1
        keeps = safe and plan.cache_fill + paused < PAUSED_FILL
        plan.pausing = plan.priced and keeps and bool(self._options.pausing)
        plan.spacious = plan.pausing and plan.shared and plan.cache_fill + paused < SPACIOUS_FILL


def _slow(loads: Sequence[Load]) -> dict[str, float]:
    paces = sorted(load.pace * load.pace_doubt**0.3 for load in loads if load.pace)
    usual = paces[len(paces) // 3] if paces else 0.0
    slow = (load for load in loads if load.pace > usual * PACE_NOISE * load.pace_doubt)
    return {load.instance: load.pace / usual for load in slow}
