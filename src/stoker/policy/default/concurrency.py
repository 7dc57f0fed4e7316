"""Keeps the agents that run on a host within its part of each pool's limit.

An agent counts in every pool that its turn uses, from its first step to its end, since its context
takes memory between steps too. One with several calls at once counts for each.
"""

from __future__ import annotations

from collections import OrderedDict, defaultdict
from collections.abc import Iterator, Mapping
from dataclasses import dataclass, field
from itertools import islice
from math import inf

from stoker.config import SANDBOX_POOL
from stoker.policy.default import SHORT_S
from stoker.policy.default.durations import Durations
from stoker.policy.default.estimates import Mean, Rate
from stoker.policy.default.progress import AgentProgress, TurnProgress
from stoker.policy.default.tables import KINDS_MAX, OPENING, remember
from stoker.policy.interface import StepInfo
from stoker.policy.queues import KeyedHeap
from stoker.protocol.outcomes import Timing
from stoker.protocol.signals import Allowance, Demand, Length, PoolPlan

LATE_SHARE, CREDIT_MAX = 0.007, 20.0
"""A short step that is held is late. Each kind of turn may spend this much of the promise's 1% so,
and save up so many steps."""
ALL_LATE, QUEUED_LATE = 0.008, 0.003
"""Queues may make late what holds have left of the first share, and at least the second."""
AGAIN_STEPS = 100
"""A wait that costs an agent its context is rare enough once in so many steps."""
ROOMY = 0.45
"""While the caches are emptier than this, an agent that waits keeps its context."""
MARGIN = 1.1
"""The agents pass the limit by this much in the usual course, since turns go whole."""
THRASHING = 0.4
"""With working contexts this far beyond the caches, a short step is late, held or not."""
LEVEL_MIN = 1.25
"""The first turns to wait are expected to end this much slower than tokens are."""
BRIEF_S = 10.0
"""A hold can outlast its plan by minutes, which would ruin a turn that may end within this time."""
STALL_S, STALLED = 300.0, 1e6
"""A turn that has had no step for so long has this place in line, before all other turns and all
new sessions. It cuts in with one agent. Forcing whole turns past the limit made caches thrash."""
OVERDUE_S = 20.0
"""A stalled turn that has found no room in this time cuts in all the same."""
BEHIND_S = 60.0
"""If it still waits after this long, there are too many to give each a step in turn."""
FAR_BEHIND_S = 900.0
"""Until then, a warm chat's short step may still begin a turn ahead of it. Holding those made many
steps late and hardly sped up the line. See journal/policy-strain.md."""
CUT_SHARE, CUT_SAVED_S = 0.2, 120.0
"""A turn that cuts in has lost its context. Computing those again may take this share of the
servers' time, saved up for so long. With more, a crowd's turns would never end."""
LONG_SHARE = 0.1
"""Where this share of a kind's steps is long, a running agent soon comes to one to wait at."""
SURE_RISK = 0.1
"""A step with less chance than this of being short is nearly sure to be long."""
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
REORDER_S, LATENESS_S, ACCOUNT_S = 4.0, 40.0, 10.0
COMING_S = 0.6
"""About how long a step takes to show in the global controller's word."""
UNNOTICED_S = 0.05
"""A wait about as long as a commit makes no step late, however brief that is."""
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
    paused: int = 0
    """Those of `wanting` that pause after a long call."""
    reported: float = 0.0
    moved_s: float = 0.0
    cut_s: float = -inf
    """When the next stalled turn may cut in."""
    strain: float = 0.0
    """From 0 to 1: how strict admission is."""
    admitted_s: float = -inf
    """When the session that was admitted last had first asked."""
    held: KeyedHeap[StepInfo] = field(default_factory=KeyedHeap)
    ticket_level: float = 0.0
    reserved: float = 0.0
    """The slowdown of the oldest admission ticket, and the tickets that go before all `held`."""

    @property
    def level(self) -> float:
        """The slowdown of the turn that goes next."""
        return -self.held.peek()[0] if self.held else 0.0

    @property
    def is_behind(self) -> bool:
        """Turns then go whole, longest stalled first, and most new ones wait behind them."""
        return self.level >= STALLED + BEHIND_S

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
    shorts: int = 0
    """Yet to be added to `short`. A plain count costs each step less."""
    tolerance: float = 1.0
    unspent: float = 1.0
    """Under 1 while its queues make more short steps late than they may."""
    coming: Rate = field(default_factory=lambda: Rate(COMING_S))
    """The prefill of agents that have just gone on with lost contexts."""
    late: Rate = field(default_factory=lambda: Rate(LATENESS_S))
    short: Rate = field(default_factory=lambda: Rate(ACCOUNT_S))
    missed: Rate = field(default_factory=lambda: Rate(ACCOUNT_S))
    """The short steps of its users in any pool, and those that were late for any wait."""

    def line(self, tenant: str) -> Line:
        return self.floods.get(tenant, self.common)

    def lines(self) -> list[Line]:
        return [self.common, *self.floods.values()]

    def cut_in_s(self, step: StepInfo, line: Line) -> float:
        """How long the line must save up for one agent that cuts in."""
        if not self.plan.cached or line.limit == inf or self.plan.spacious:
            return 0.0
        part = line.limit / sum(each.fleet_limit for each in self.lines())
        k = step.agent.notes.context_bytes * self.plan.costs.k_per_byte
        saving_s = self.plan.costs.prefill(0.0, k) / (CUT_SHARE * part * self.plan.instances)
        return min(saving_s, STALL_S)  # An estimate that takes an image for text can be hours.

    def count(self, tenant: str, running: float, wanting: float) -> None:
        line = self.line(tenant)
        line.running += running
        line.wanting += wanting
        self.running[tenant] = self.running.get(tenant, 0.0) + running
        self.wanting[tenant] = self.wanting.get(tenant, 0.0) + wanting
        if not self.wanting[tenant]:
            del self.running[tenant], self.wanting[tenant]


@dataclass(slots=True)
class _Kind:
    credit: float = 0.0
    """The short steps that it may still make late."""
    exposure: float = 1.0
    """Its slower turns' slowdown, but for holds, over that of tokens. Time in tools lowers it."""


class ConcurrencyLimiter:
    def __init__(self, weights: Mapping[str, float], durations: Durations) -> None:
        self.pools: defaultdict[str, PoolUse] = defaultdict(PoolUse)
        self.held: dict[StepInfo, PoolUse] = {}
        self.running = self.wanting = 0.0
        self.floor_s, self.per_length, self.patient = Mean(200), Mean(200, 1.0), Mean(200)
        """Of the last turns: the floor, 1 over the expected length, and the share that can wait."""
        self._kinds: OrderedDict[str, _Kind] = OrderedDict()
        self._short, self._held_short = Rate(LATENESS_S), Rate(LATENESS_S)
        self._parked = 0
        """The held agents that have contexts."""
        self._durations = durations
        self._weights = weights
        self._share = 1.0
        self._reorder_s = 0.0

    def demand(self, pool: str, now: float) -> Demand:
        use = self.pools[pool]
        for line in use.lines():
            line.reported = line.wanting
        largest = sorted(use.wanting, key=use.wanting.__getitem__)[-TENANTS_NAMED:]
        short, held = self._short.update(now), self._held_short.update(now)
        late, bearable = use.late.update(now), max(ALL_LATE * short - held, QUEUED_LATE * short)
        use.short.add(use.shorts)
        use.shorts = 0
        use.unspent = bearable / late if late > bearable else 1.0
        return Demand(
            running=sum(line.running for line in use.lines()),
            wanting=sum(line.wanting for line in use.lines()),
            tenants=len(use.wanting),
            largest={tenant: use.wanting[tenant] for tenant in largest},
            steps=use.steps,
            late_per_s=late,
            bearable_per_s=bearable,
            short_per_s=use.short.update(now),
            missed_per_s=use.missed.update(now),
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

    def open(self, turn: TurnProgress) -> None:
        left = min([self.pools[pool].unspent for pool in turn.table.pools], default=1.0)
        earned = LATE_SHARE * left * turn.table.short_steps
        kind = self._kind(turn)
        kind.credit = min(kind.credit + earned, CREDIT_MAX)
        turn.let_in_s = turn.began_s
        self.per_length.add(1 / turn.length_s)
        self.patient.add(earned >= turn.table.short.get(OPENING, 1.0) and turn.length_s >= BRIEF_S)

    def close(self, turn: TurnProgress, now: float) -> None:
        self.floor_s.add(turn.floor_s)
        if not turn.held_at:
            kind, slowness = self._kind(turn), max(self.pools[p].plan.slowness for p in turn.pools)
            slower = now - turn.let_in_s > kind.exposure * slowness * turn.floor_s
            kind.exposure = min(kind.exposure * (1.06 if slower else 0.996), 1.0)

    def holds(self, step: StepInfo, now: float) -> bool:
        agent: AgentProgress = step.agent.notes
        turn = agent.turn
        if agent.outstanding or agent.gathering:
            return False
        for pool in turn.pools:
            use = self.pools[pool]
            line = use.line(turn.tenant)
            taken = line.running - min(turn.running, WIDE) + line.reserved
            if (taken >= use.tolerance * line.limit or line.held) and (
                agent.held
                or self._must_wait(step, use, line)
                or self._owes_wait(step, use, line)
                or (
                    not (use.plan.pausing and line.running < OVERSHOOT * line.limit)
                    and self._can_wait(step, use, now)
                )
            ):
                if not line.held:
                    line.moved_s = now
                if not turn.held:
                    turn.stalled_s = now
                if turn.steps:
                    turn.booked = 0
                turn.held[step], turn.held_at, self.held[step] = None, turn.steps, use
                agent.held += 1
                self._parked += bool(agent.chat)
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

    def pause(self, step: StepInfo, change: int) -> None:
        """1: the step has ended, but its agent is not to know yet. -1: now it is."""
        self.pools[step.pool].steps -= change
        step.agent.notes.turn.paused += change
        self.recount(step.agent.notes.turn)

    def time_short(self, step: StepInfo, timing: Timing, service_s: float) -> None:
        """`service_s` leaves out any wait in an engine, which its timing does not. Slices count as
        service for the strain, since refusing others would not shorten a step's own prefill."""
        pools = step.agent.notes.turn.pools
        for pool in pools:
            self.pools[pool].shorts += 1
        self._short.add(1)
        if (took_s := timing.gated_s + timing.queued_s + timing.service_s) <= 3 * service_s:
            return
        is_missed = took_s > max(service_s + UNNOTICED_S, 3 * (service_s + timing.warmed_s))
        for pool in pools if is_missed else ():
            self.pools[pool].missed.add(1)
        if timing.gated_s > 2 * timing.service_s:
            self._held_short.add(1)
        elif timing.queued_s + timing.service_s > 3 * service_s:
            self.pools[step.pool].late.add(1)

    def rest(self, agent: AgentProgress) -> None:
        """It has ended, is held, or waits for other agents."""
        agent.turn.running -= agent.running
        agent.running = False
        self.recount(agent.turn)

    def recount(self, turn: TurnProgress) -> None:
        running = max(turn.running, min(turn.booked, WIDE) if turn.running or turn.steps else 0)
        running -= turn.paused
        wanting = max(turn.running + len(turn.held), turn.booked)
        more = running - turn.counted[0], wanting - turn.counted[1]
        turn.counted = running, wanting
        self.running += more[0]
        self.wanting += more[1]
        for pool in turn.pools:
            self.pools[pool].count(turn.tenant, *more)
        if (width := min(turn.running + len(turn.held), WIDE)) > turn.widest:
            turn.tally.width += width - turn.widest
            turn.widest, turn.tally.widest = width, max(turn.tally.widest, width)

    def release(self, now: float) -> Iterator[StepInfo]:
        for use in self.pools.values():
            plan = use.plan
            at_stake = plan.cached and (plan.cache_fill > CACHES_AT_STAKE or plan.pressure > 1)
            trickle_s = (TRICKLE_AT_STAKE_S if at_stake else TRICKLE_S) / self._share
            for line in use.lines():
                while line.held:
                    step = line.held.peek()[1]
                    turn = step.agent.notes.turn
                    due_s = line.moved_s + trickle_s * min(turn.booked or 1, WIDE)
                    stalled = line.level >= STALLED
                    cuts_in = stalled and now >= line.cut_s and not line.is_behind
                    margin = MARGIN if cuts_in or line.is_behind else 1.0
                    room = margin * use.tolerance * line.limit
                    overdue = cuts_in and line.level >= STALLED + OVERDUE_S
                    if not overdue and line.running + line.reserved >= room and now < due_s:
                        break
                    if cuts_in:
                        line.cut_s = max(line.cut_s, now - CUT_SAVED_S) + use.cut_in_s(step, line)
                    line.moved_s = turn.stalled_s = now
                    turn.cut_in = cuts_in and (turn.cut_in or not turn.running)
                    yield from self._let_go(turn, 1 if cuts_in else WIDE - turn.running, now)
                    for step in turn.held if stalled else ():
                        self._queue(step, self.held[step])

    def _let_go(self, turn: TurnProgress, count: int, now: float) -> Iterator[StepInfo]:
        for step in list(islice(turn.held, max(count, 1))):
            self._withdraw(step)
            self.start(step)
            step.agent.notes.left_s = turn.let_in_s = now
            yield step

    def _must_wait(self, step: StepInfo, use: PoolUse, line: Line) -> bool:
        """Whether it is short or not, since its turn or its tenant asks for too much."""
        turn, plan = step.agent.notes.turn, use.plan
        if turn.running >= WIDE and not step.agent.steps_done:
            return True
        fair = plan.fair_share * self._weights.get(turn.tenant, 1.0)
        greedy = turn.tenant in plan.shares or use.wanting.get(turn.tenant, 0.0) + 1 > fair
        if not greedy or line.running <= MARGIN * line.limit:
            return False
        if turn.steps or turn.running or step.agent.turn.recovered:
            risk = self._risk(step)
            if risk >= 0.5 and step.agent.steps_done and _has_longer_steps(step):
                return False
            return plan.cache_fill > 1 + THRASHING * risk and plan.pressure > MARGIN
        harmful = plan.cache_fill > CACHES_AT_STAKE or (plan.cached and not turn.table.floor_s)
        cold = not (step.home and plan.paced)  # A warm chat may need only a moment.
        crowded = line.running > OVERSHOOT * line.limit
        if line.is_behind:
            return cold or crowded or not self._risk(step) or line.level >= STALLED + FAR_BEHIND_S
        return harmful and cold and crowded

    def _owes_wait(self, step: StepInfo, use: PoolUse, line: Line) -> bool:
        """A turn that cut in goes back in line at its long steps. In a pool that is well over its
        limit it does so whatever the budget, and starts no further agent unless each will soon come
        to a step that is nearly sure to be long."""
        agent: AgentProgress = step.agent.notes
        if not agent.turn.cut_in or use.plan.spacious:  # There it pauses instead.
            return False
        kind, risk = self._kind(agent.turn), self._risk(step)
        over = line.running > MARGIN * use.tolerance * line.limit
        if over and _has_sure_long_steps(agent.turn):
            return risk < SURE_RISK
        if over and (risk < 0.5 or not step.agent.steps_done):
            return True
        if risk >= 0.5 or risk > kind.credit:
            return False
        kind.credit -= risk
        return True

    def _can_wait(self, step: StepInfo, use: PoolUse, now: float) -> bool:
        """Its turn is ahead of those that wait, by enough to be worth the risk of a late step."""
        turn: TurnProgress = step.agent.notes.turn
        line, slowness, kind = use.line(turn.tenant), use.plan.slowness, self._kind(turn)
        level = max(line.level * (line.level < STALLED), line.ticket_level, LEVEL_MIN * slowness)
        wait_s = (level - turn.slowdown(slowness * kind.exposure, now)) * turn.length_s
        if turn.steps:
            fill = max(self.pools[pool].plan.cache_fill for pool in turn.pools)
            kept = fill * (self.running + self._parked) < ROOMY * self.running
            fits = kept or turn.steps >= turn.held_at + AGAIN_STEPS * turn.widest
        else:
            served = turn.refused_s > wait_s and line.running < MARGIN * use.tolerance * line.limit
            fits = not (served or turn.running or step.agent.turn.recovered)
        brief = turn.length_s < BRIEF_S and line.running < OVERSHOOT * use.tolerance * line.limit
        if not fits or brief or wait_s <= 0:
            return False
        wait_s = min(wait_s, 2 * STALL_S)
        risk = self._risk(step)
        if kind.credit < risk * (1 + slowness * self.floor_s.value / wait_s):
            return False
        kind.credit -= risk
        return True

    def _kind(self, turn: TurnProgress) -> _Kind:
        return remember(self._kinds, turn.kind, self._kinds.get(turn.kind) or _Kind(), KINDS_MAX)

    def _risk(self, step: StepInfo) -> float:
        """The chance that it is short, so that a wait would make it late."""
        plan, turn = self.pools[step.pool].plan, step.agent.notes.turn
        if step.length:
            return step.length is Length.SHORT
        if plan.cached and step.notes.new_k * plan.costs.prefill_s_per_k > SHORT_S:
            return 0.0
        was_short = self._durations.describe(step, turn.kind)[0] is Length.SHORT
        return float(max(turn.table.short.get(step.notes.name, 1.0), 0.5 * was_short))

    def _queue(self, step: StepInfo, use: PoolUse) -> None:
        """The turn that is heading for the highest slowdown goes first."""
        turn: TurnProgress = step.agent.notes.turn
        slowdown = turn.slowdown(use.plan.slowness * self._kind(turn).exposure, self._reorder_s)
        slowdown *= self._weights.get(turn.tenant, 1.0)
        if (over_s := self._reorder_s - turn.stalled_s - STALL_S) > 0:
            slowdown = STALLED + over_s
        use.line(turn.tenant).held.put(step, -slowdown)

    def _withdraw(self, step: StepInfo) -> None:
        turn: TurnProgress = step.agent.notes.turn
        self.held.pop(step).line(turn.tenant).held.discard(step)
        del turn.held[step]
        step.agent.notes.held -= 1
        self._parked -= bool(step.agent.notes.chat)
        self.recount(turn)


def _has_longer_steps(step: StepInfo) -> bool:
    """Such steps are mostly short, and its kind often takes long ones. The host's own tally says
    so, since a turn that was among the first of its kind has no table."""
    tally, name = step.agent.notes.turn.tally, step.notes.name
    if not step.length and 2 * tally.short.get(name, 0.0) < tally.steps.get(name, 0.0):
        return False
    return bool(sum(tally.short.values()) < (1 - LONG_SHARE) * sum(tally.steps.values()))


def _has_sure_long_steps(turn: TurnProgress) -> bool:
    """Its kind often takes a step of some name that is hardly ever short."""
    steps, short = turn.tally.steps, turn.tally.short
    least = LONG_SHARE * sum(steps.values())
    return any(n > least and short.get(name, 0.0) < SURE_RISK * n for name, n in steps.items())
