"""How many agents a pool can carry, and each tenant's share of them."""

from collections import defaultdict
from collections.abc import Mapping, Sequence
from math import inf, sqrt
from statistics import fmean

from stoker.policy.default.estimates import Average
from stoker.protocol.signals import Allowance, Demand, Load, PoolPlan

AVERAGING_S = 100.0
"""About an agent's life, over which its context grows."""
STEADY_S = 400.0
"""Longer than the limit's swings, which come from contexts that grow after their agents start."""
SHOWING_S = 10.0
"""About how long a new agent's load takes to show on a model server."""
FADING = 0.998
"""The most agents that a pool has carried are forgotten by this much a round: in minutes."""
CALM = 0.5
"""Below this pressure there is room, whatever the averages say."""
QUEUED = 1.1
"""With this much demand, any room is filled at once, by agents whose contexts have yet to grow. So
the limit then rises only half as far towards full caches, or it would swing."""
SLOTS_MAX, PREFILL_MAX = 0.88, 0.85
"""Beyond these shares of a pool's slots and time, the busier servers queue."""
CROWD, CROWDED_SLOTS_MAX = 1.5, 0.95
"""With a store, a step can go to any free slot. So when this many times as many agents want to
run, throughput counts for more than servers with light loads."""
FILL_MAX, HARM_MAX = 0.95, 0.15
"""Where prefill stalls decoding, the working contexts are kept within this share of the caches,
once their misses add this much to the time of each token."""
RECOMPUTE_MAX = 0.15
"""Idle users' contexts can be missed too, which the fill does not show."""
LANE_FULL = 0.96
"""Where prefill has a lane of its own, a miss costs the others little until that is this busy."""
LANE_FLOODED = 0.7
"""The same while one tenant floods the pool beside others. It would keep the lanes full for good,
and the others' short steps would be late."""
LANE_WARM = 0.8
"""A backlog on lanes that are less busy than this is only a burst of new chats."""
LANE_BACKLOG_S, BACKLOG_S = 3.0, 30.0
"""On a lane, pauses keep the backlog well under the first, if lost contexts are its cause."""


class PoolLimit:
    """The agents that a pool has had, over the pressure that they made."""

    def __init__(self) -> None:
        self._running, self._pressure = Average(AVERAGING_S), Average(AVERAGING_S)
        self._shown, self._backlog = Average(SHOWING_S), Average(SHOWING_S)
        self.caches = Average(SHOWING_S)
        """The part of the pressure that comes of prefill and lost contexts."""
        self._steady = Average(STEADY_S)
        self._most = 0.0
        self.is_flooded = False

    def update(
        self, plan: PoolPlan, loads: Sequence[Load], slots: int, demand: Demand, now: float
    ) -> None:
        # Steps that a fault has stalled are in no instance, and must not be taken for light ones.
        busy = max(sum(load.running + load.queued for load in loads), demand.steps / 2) / slots
        running = shown = demand.running
        plan.pressure, queued = busy, demand.wanting > QUEUED * running
        if plan.cached:
            shown = min(running, self._shown.update(running, now))
            # Only steps that are placed by price go where the memory is.
            unevenness = 1.0 if plan.priced and plan.shared else 1.1
            busy = max(busy, fmean([load.memory_fill for load in loads]) * unevenness)
            # Agents that stand in a queue ask for no more prefill until they are served.
            served = max(1 - sum(load.queued for load in loads) / (running + 1), 0.3)
            caches = self._cache_pressure(plan, loads, served, now)
            is_crowd = plan.shared and demand.wanting > CROWD * running
            plan.pressure = max(busy / (CROWDED_SLOTS_MAX if is_crowd else SLOTS_MAX), caches)
            self.caches.update(caches, now)
        usual = self._running.update(running / slots, now) * slots  # Instances come and go.
        pressure = self._pressure.update(plan.pressure, now)
        if plan.cached and pressure < 1 and queued:
            growing = max(plan.cache_fill, fmean([load.memory_fill for load in loads]))
            pressure = max(pressure, sqrt(min(pressure, growing)))
        limit = usual / pressure if usual and pressure else inf
        self._most = max(shown, self._most * FADING)
        size = max(slots, self._most)
        if plan.pressure < CALM:
            roomy = max(shown + (CALM - plan.pressure) * size, slots)
            limit = max(limit, min(roomy, (running + 1) * CALM / (plan.pressure + 1e-9)))
        # Until its load has shown, each new agent may need a slot.
        plan.limit = max(min(limit, shown + max(1 - plan.pressure, 0.05) * size), 1.0)
        plan.steady = self._steady.update(plan.limit / slots, now) * slots / plan.limit

    def _cache_pressure(
        self, plan: PoolPlan, loads: Sequence[Load], served: float, now: float
    ) -> float:
        """Misses and queues grow three or four times as fast as the agents, hence the roots."""
        if not (fitted := [load for load in loads if load.costs]):
            # Until costs are learnt, only a real queue shows that the prefill takes time.
            return fmean([load.prefill_busy * (load.queued > 2) for load in loads]) / served
        stalls = not plan.costs.is_lane
        most_s = BACKLOG_S if stalls else LANE_BACKLOG_S
        backlog = fmean([min(load.backlog_s / most_s, 8.0) for load in fitted])
        backlog = self._backlog.update(backlog, now)
        prefill = fmean([load.prefill_busy for load in fitted])
        if not stalls:
            full = LANE_FLOODED if self.is_flooded else LANE_FULL
            return float(max(min(backlog ** (1 / 5), prefill / LANE_WARM), prefill / full))
        waste = fmean([load.recompute for load in fitted])
        misses = (waste / RECOMPUTE_MAX) ** (1 / 3)
        memory = min(plan.cache_fill / FILL_MAX, (waste * plan.slowness / HARM_MAX) ** (1 / 3))
        return float(max(memory, misses, backlog, prefill / served / PREFILL_MAX))


def add_up(demands: Sequence[Demand], scale: float) -> Demand:
    """`tenants` becomes the number of those that no host named, counted once for each host."""
    largest: defaultdict[str, float] = defaultdict(float)
    for demand in demands:
        for tenant, agents in demand.largest.items():
            largest[tenant] += scale * agents
    return Demand(
        running=scale * sum(demand.running for demand in demands),
        wanting=scale * sum(demand.wanting for demand in demands),
        tenants=sum(demand.tenants - len(demand.largest) for demand in demands),
        largest=largest,
        steps=round(scale * sum(demand.steps for demand in demands)),
        refused=sum(demand.refused for demand in demands),
        late_per_s=sum(demand.late_per_s for demand in demands),
        bearable_per_s=sum(demand.bearable_per_s for demand in demands),
        short_per_s=sum(demand.short_per_s for demand in demands),
        missed_per_s=sum(demand.missed_per_s for demand in demands),
    )


def share_out(plan: PoolPlan, demand: Demand, weights: Mapping[str, float]) -> None:
    """Weighted max-min: what modest tenants leave, the others divide by their weights."""
    claims = [(agents, weights.get(tenant, 1.0)) for tenant, agents in demand.largest.items()]
    if demand.tenants:
        claims.append((demand.wanting - sum(demand.largest.values()), demand.tenants))
    claims.sort(key=lambda claim: -claim[0] / claim[1])
    left, weight = plan.limit, sum(claim[1] for claim in claims) or 1.0
    while len(claims) > 1 and claims[-1][0] / claims[-1][1] < left / weight:
        left, weight = left - claims[-1][0], weight - claims.pop()[1]
    plan.fair_share = left / weight
    # In a general overload, the largest tenant is no flood merely for having the longest line.
    ordinary = demand.wanting - sum(each for each in demand.largest.values() if each > plan.limit)
    for tenant, agents in demand.largest.items():
        if agents > (share := plan.fair_share * weights.get(tenant, 1.0)):
            plan.shares[tenant] = agents / share
            if agents > max(plan.limit, ordinary):
                plan.floods[tenant] = Allowance(share, agents)
    floods = plan.floods.values()
    # While all the others are within their shares, they need not wait for a flood to ebb.
    taken = sum(flood.limit for flood in floods) if len(plan.shares) > len(floods) else 0.0
    wanting = demand.wanting - sum(flood.wanting for flood in floods)
    plan.allowance = Allowance(max(plan.limit - taken, 1.0), max(wanting, 0.0))
