"""Keeps the agents that run on a host within its part of each pool's limit.

An agent counts in every pool that its turn uses, from its first step to its end, since its context
takes memory between steps too. One with several calls at once counts for each.
"""

from __future__ import annotations

from collections import defaultdict
from collections.abc import Iterator, Mapping
from dataclasses import dataclass, field
from itertools import islice
from math import inf

from stoker.config import SANDBOX_POOL
from stoker.policy.default.progress import AgentProgress, TurnProgress
from stoker.policy.interface import StepInfo
from stoker.policy.queues import KeyedHeap
from stoker.protocol.signals import Allowance, Demand, PoolPlan

WIDE = 32
"""A turn is let in whole, up to so many agents. Each further one waits for room."""
SANDBOX_TOLERANCE = 1.5
"""A sandbox orders its own queue by slack and loses no work, so a queue there beats one here."""
OVERSHOOT = 1.3
"""Beyond this much of the limit, holding only the turns that can bear it has not been enough."""
CACHES_AT_STAKE = 0.5
"""With emptier caches, too many agents only queue. With fuller ones they evict each other."""
TRICKLE_S, TRICKLE_AT_STAKE_S = 1.0, 10.0
"""The fleet lets a held agent go this often at least, since those that run may never end."""
REORDER_S = 4.0
TENANTS_NAMED = 16
"""A host reports its largest tenants by name, so that a summary's size is bounded."""


@dataclass(slots=True, eq=False)
class Line:
    """The users of a pool who share one limit: a tenant that floods it, or all the others."""

    limit: float = inf
    """This host's part of `fleet_limit`."""
    fleet_limit: float = inf
    running: float = 0.0
    wanting: float = 0.0
    reported: float = 0.0
    moved_s: float = 0.0
    held: KeyedHeap[StepInfo] = field(default_factory=KeyedHeap)

    def allow(self, allowance: Allowance, share: float) -> None:
        """Spare room is divided by shards, and a shortage by demand, so waits are the same on
        every host."""
        self.fleet_limit, spare = allowance.limit, allowance.limit - allowance.wanting
        own = min(self.reported, allowance.wanting)
        self.limit = max(own + spare * (share if spare >= 0 else own / allowance.wanting), 1.0)


@dataclass(slots=True, eq=False)
class PoolUse:
    plan: PoolPlan = field(default_factory=PoolPlan)
    common: Line = field(default_factory=Line)
    floods: dict[str, Line] = field(default_factory=dict)
    running: dict[str, float] = field(default_factory=dict)
    wanting: dict[str, float] = field(default_factory=dict)
    """By tenant."""
    steps: int = 0
    tolerance: float = 1.0

    def line(self, tenant: str) -> Line:
        return self.floods.get(tenant, self.common)

    def lines(self) -> list[Line]:
        return [self.common, *self.floods.values()]

    def count(self, tenant: str, running: float, wanting: float) -> None:
        line = self.line(tenant)
        line.running += running
        line.wanting += wanting
        self.running[tenant] = self.running.get(tenant, 0.0) + running
        self.wanting[tenant] = self.wanting.get(tenant, 0.0) + wanting
        if not self.wanting[tenant]:
            del self.running[tenant], self.wanting[tenant]


class Gate:
    def __init__(self, weights: Mapping[str, float]) -> None:
        self.pools: defaultdict[str, PoolUse] = defaultdict(PoolUse)
        self.held: dict[StepInfo, PoolUse] = {}
        self.running = self.wanting = 0.0
        self._weights = weights
        self._share = 1.0
        self._reorder_s = 0.0

    def demand(self, pool: str) -> Demand:
        use = self.pools[pool]
        for line in use.lines():
            line.reported = line.wanting
        largest = sorted(use.wanting, key=use.wanting.__getitem__)[-TENANTS_NAMED:]
        return Demand(
            running=sum(line.running for line in use.lines()),
            wanting=sum(line.wanting for line in use.lines()),
            tenants=len(use.wanting),
            largest={tenant: use.wanting[tenant] for tenant in largest},
            steps=use.steps,
        )

    def follow(self, plans: Mapping[str, PoolPlan], share: float, now: float) -> None:
        self._share = share
        for pool, plan in plans.items():
            use = self.pools[pool]
            use.plan, use.tolerance = plan, SANDBOX_TOLERANCE if pool == SANDBOX_POOL else 1.0
            for tenant in sorted(use.floods.keys() ^ plan.floods.keys()):
                running, wanting = use.running.get(tenant, 0.0), use.wanting.get(tenant, 0.0)
                use.count(tenant, -running, -wanting)
                if gone := use.floods.pop(tenant, None):
                    use.common.reported += gone.reported
                else:
                    use.floods[tenant] = Line(reported=wanting, moved_s=use.common.moved_s)
                    use.common.reported = max(use.common.reported - wanting, 0.0)
                use.count(tenant, running, wanting)
                self._reorder_s = now
            use.common.allow(plan.allowance, share)
            for tenant, line in use.floods.items():
                line.allow(plan.floods[tenant], share)
        if now >= self._reorder_s:
            self._reorder_s = now + REORDER_S
            for use in self.pools.values():
                for line in use.lines():
                    line.held = KeyedHeap()
            for step, use in self.held.items():
                self._queue(step, use)

    def join(self, turn: TurnProgress, pool: str) -> None:
        turn.pools.append(pool)
        self.pools[pool].count(turn.tenant, *turn.counted)

    def holds(self, step: StepInfo, now: float) -> bool:
        """Where a wait is cheapest: a whole turn that is long enough to bear it, or one more agent
        of a wide turn."""
        agent: AgentProgress = step.agent.notes
        turn = agent.turn
        if agent.running:
            whole = turn.widest == 1 and not (turn.outstanding or agent.gathering)
            whole = whole and self.pools[step.pool].plan.cached
        else:
            whole = not turn.running and not (turn.steps or step.agent.turn.recovered)
        if not whole and (agent.running or step.agent.steps_done or turn.running < WIDE):
            return False
        for pool in turn.pools:
            use = self.pools[pool]
            line = use.line(turn.tenant)
            if line.running - turn.running < use.tolerance * line.limit and not line.held:
                continue
            bearable = not whole or turn.held or turn.patient
            # A warm chat on a paced pool may need only a moment.
            cold = not (turn.steps or (step.home and use.plan.paced))
            if bearable or (cold and self._is_swamped(use, line, turn)):
                if not line.held:
                    line.moved_s = now
                turn.holds += whole and not turn.held
                turn.held[step] = None
                self.held[step] = use
                self._queue(step, use)
                self.rest(agent)
                return True
        return False

    def start(self, step: StepInfo) -> None:
        agent: AgentProgress = step.agent.notes
        self.pools[step.pool].steps += 1
        turn = agent.turn
        if turn.booked and turn.steps:
            turn.booked = 0
            self.recount(turn)
        if agent.outstanding or not agent.running:
            agent.running = True
            turn.running += 1
            self.recount(turn)
        agent.outstanding += 1
        turn.outstanding += 1

    def end(self, step: StepInfo) -> None:
        agent: AgentProgress = step.agent.notes
        turn = agent.turn
        if turn.held and step in self.held:
            self._withdraw(step)
            return
        self.pools[step.pool].steps -= 1
        agent.outstanding -= 1
        turn.outstanding -= 1
        if agent.outstanding:
            turn.running -= 1
            self.recount(turn)

    def rest(self, agent: AgentProgress) -> None:
        """It has ended, is held, or waits for other agents."""
        agent.turn.running -= agent.running
        agent.running = False
        self.recount(agent.turn)

    def recount(self, turn: TurnProgress) -> None:
        running = max(turn.running, min(turn.booked, WIDE) if turn.running or turn.steps else 0)
        wanting = max(turn.running + len(turn.held), turn.booked)
        more = running - turn.counted[0], wanting - turn.counted[1]
        turn.counted = running, wanting
        self.running += more[0]
        self.wanting += more[1]
        for pool in turn.pools:
            self.pools[pool].count(turn.tenant, *more)
        if (width := turn.running + len(turn.held)) > turn.widest:
            turn.tally.width += width - turn.widest
            turn.widest = width

    def release(self, now: float) -> Iterator[StepInfo]:
        for use in self.pools.values():
            plan = use.plan
            at_stake = plan.cached and (plan.cache_fill > CACHES_AT_STAKE or plan.pressure > 1)
            trickle_s = (TRICKLE_AT_STAKE_S if at_stake else TRICKLE_S) / self._share
            for line in use.lines():
                while line.held:
                    step = line.held.peek()[1]
                    due_s = line.moved_s + trickle_s * min(step.agent.notes.turn.booked or 1, WIDE)
                    if line.running >= use.tolerance * line.limit and now < due_s:
                        break
                    line.moved_s = now
                    turn = step.agent.notes.turn
                    for each in list(islice(turn.held, max(WIDE - turn.running, 1))):
                        self._withdraw(each)
                        self.start(each)
                        yield each

    def _is_swamped(self, use: PoolUse, line: Line, turn: TurnProgress) -> bool:
        """Then any new turn waits, if its tenant asks for more than its share."""
        plan = use.plan
        harmful = plan.cache_fill > CACHES_AT_STAKE or (plan.cached and not turn.table.floor_s)
        fair = plan.fair_share * self._weights.get(turn.tenant, 1.0)
        greedy = turn.tenant in plan.shares or use.wanting.get(turn.tenant, 0.0) + 1 > fair
        return harmful and greedy and line.running > OVERSHOOT * line.limit

    def _queue(self, step: StepInfo, use: PoolUse) -> None:
        """The turn that is heading for the highest slowdown goes first."""
        turn: TurnProgress = step.agent.notes.turn
        lost_s = self._reorder_s - turn.began_s - turn.floor_s
        slowdown = lost_s / (turn.floor_s + turn.rest_s + 1)
        use.line(turn.tenant).held.put(step, -slowdown * self._weights.get(turn.tenant, 1.0))

    def _withdraw(self, step: StepInfo) -> None:
        turn: TurnProgress = step.agent.notes.turn
        self.held.pop(step).line(turn.tenant).held.discard(step)
        del turn.held[step]
        self.recount(turn)
