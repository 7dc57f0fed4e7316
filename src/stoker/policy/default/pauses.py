"""While a pool is at its limit, agents with slack pause after a long tool call.

The call's result reaches its agent late, so no short step waits, and no step's length is guessed.
The agent with the least slack goes on first. With a store, any agent may pause. Where prefill has
lanes of its own, those pause that must compute their contexts again. See journal/pauses.md.
"""

from collections import Counter, defaultdict
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from math import inf
from statistics import fmean
from typing import Literal

from stoker.policy.default.concurrency import MARGIN, STALL_S, ConcurrencyLimiter, Line, PoolUse
from stoker.policy.default.placement import HOSTS_MAX
from stoker.policy.default.prices import stretch_of
from stoker.policy.default.progress import AgentProgress, TurnProgress
from stoker.policy.fleet import Fleet, Member
from stoker.policy.interface import StepInfo
from stoker.policy.queues import KeyedHeap
from stoker.protocol.signals import Demand, Hint, Load, PoolPlan

STILL_S = 30.0
"""A turn that has had no step for so long gets one agent back, whatever the load. When more agents
pause than run, this grows in proportion, up to `STALL_S`, and the turn waits for room. No agent
pauses for over `STALL_S` more."""
PASSING = 1.03
"""Up to this much of the limit, an agent goes on if it has less slack than all who pause."""
LANE_BACKLOG_S, TURNED_AWAY_BACKLOG_S = 1.8, 0.9
"""Lanes that are never idle need the first as their mean backlog. While sessions are turned away,
prompt steps count for more than the last few of those, and it falls as far as the second."""
TURNED_AWAY = 0.1
"""So many refused sessions for each running agent are no passing burst."""
LANE_FILL_MAX = 3.0
"""One server that is far behind counts for no more."""
LIKELY_LOST = 0.4
REORDER_S = 1.0
_FIRST = -1e9
"""The place in line of a turn that has stood still."""


COMING = 0.5
"""An agent that goes on counts for this much of a slot in its sandbox, until that shows there."""


def share_turned_away(demand: Demand) -> float:
    """From 0 to 1: how surely the line at admission shows a lasting overload."""
    return min(demand.refused / (TURNED_AWAY * demand.running + 1), 1.0)


def plan_lanes(plan: PoolPlan, loads: Sequence[Load], demand: Demand) -> None:
    away = share_turned_away(demand)
    plan.lane_backlog_s = most_s = LANE_BACKLOG_S + away * (TURNED_AWAY_BACKLOG_S - LANE_BACKLOG_S)
    fills = [min(load.backlog_s / most_s, LANE_FILL_MAX) for load in loads]
    plan.lane_fill = max(fmean(fills), 1e-3)


def is_likely_lost(chance: float, plan: PoolPlan) -> bool:
    """To pause a context that is cached only wastes its room, or loses it. So that is risked only
    as far as pausing the others has not been enough."""
    return chance * max(plan.lane_fill, 1.0) ** 3 > LIKELY_LOST


@dataclass(slots=True)
class _Pause:
    use: PoolUse
    line: Line
    size: int
    """The bytes of its agent's context that no other chat shares."""
    since_s: float
    sandbox: Member | None
    """If it waits for room in the one that its session is bound to, and not in the whole pool."""


class Pauses:
    def __init__(
        self, limiter: ConcurrencyLimiter, fleet: Fleet, weights: Mapping[str, float]
    ) -> None:
        self.share = 1.0
        """This host's part of those that fill the same instances."""
        self.paused: dict[StepInfo, _Pause] = {}
        self.bytes: Counter[PoolUse] = Counter()
        self._limiter = limiter
        self._weights = weights
        self._fleet = fleet
        self._lines: defaultdict[Line | Member, KeyedHeap[StepInfo]] = defaultdict(KeyedHeap)
        self._hurried: list[StepInfo] = []
        self._reorder_s = 0.0
        self._crowded = False

    def pauses(self, step: StepInfo, use: PoolUse, now: float) -> bool:
        """Whether the agent of this long call, which has ended, is to wait for room in a pool."""
        agent: AgentProgress = step.agent.notes
        line = use.line(agent.turn.tenant)
        bound = step.agent.turn.sandbox if not use.plan.cached else None
        sandbox = self._fleet.members.get(bound or "")
        waiting, fill = self._lines.get(sandbox or line), self._fill(sandbox or line, use, now)
        if fill < 1 and not waiting:
            return self._let_go(sandbox, use, agent, now)
        stretch = self._stretch(agent, use, now)
        if waiting and fill < PASSING and stretch < waiting.peek()[0]:
            return self._let_go(sandbox, use, agent, now)
        size = agent.context_bytes - agent.shared_bytes
        pause = self.paused[step] = _Pause(use, line, size, now, sandbox)
        self._lines[sandbox or line].put(step, stretch)
        self._count(step, pause, 1)
        agent.turn.stalled_s = now
        return True

    def withdraw(self, step: StepInfo) -> None:
        if (pause := self.paused.pop(step, None)) is not None:
            self._lines[pause.sandbox or pause.line].discard(step)
            self._count(step, pause, -1)

    def hurry(self, sandbox: str) -> None:
        """It is leaving, and must not wait for its results to commit."""
        self._hurried += [step for step in self.paused if step.instance == sandbox]

    def release(self, now: float) -> list[StepInfo]:
        if now >= self._reorder_s:
            self._reorder(now)
        released, self._hurried = [step for step in self._hurried if step in self.paused], []
        for step in released:
            self.withdraw(step)
        for line, waiting in self._lines.items():
            while waiting:
                key, step = waiting.peek()
                margin = 1.0 if key > _FIRST else MARGIN if self._crowded else inf
                if self._fill(line, self.paused[step].use, now) >= margin:
                    break
                self._let_go(
                    self.paused[step].sandbox, self.paused[step].use, step.agent.notes, now
                )
                self.withdraw(step)
                released.append(step)
        return released

    def _let_go(
        self, sandbox: Member | None, use: PoolUse, agent: AgentProgress, now: float
    ) -> Literal[False]:
        if use.plan.lane_fill:
            k = (agent.context_bytes - agent.shared_bytes) * use.plan.costs.k_per_byte
            use.coming.add(use.plan.costs.prefill(0.0, k))
            use.coming.update(now)
        if sandbox:
            sandbox.promised += COMING * min(1 / self.share, HOSTS_MAX)
        return False

    def _count(self, step: StepInfo, pause: _Pause, change: int) -> None:
        self.bytes[pause.use] += change * pause.size
        pause.line.paused += change
        self._limiter.pause(step, change)

    def _stretch(self, agent: AgentProgress, use: PoolUse, now: float) -> float:
        turn, costs = agent.turn, use.plan.costs
        age_s = (now - turn.began_s) * self._weights.get(turn.tenant, 1.0)
        hint = Hint(age_s=age_s, path_s=agent.path_s, outlook=turn.outlook(now))
        token_s = costs.step_s + costs.decode(agent.context_bytes * costs.k_per_byte)
        return max(stretch_of(hint, use.plan.goal, token_s), _FIRST / 2)

    def _reorder(self, now: float) -> None:
        """Slack runs out at different speeds, and a tenant may have got a line of its own."""
        crowd = len(self.paused) / (self._limiter.running + 1)
        self._reorder_s, self._crowded = now + REORDER_S, crowd > 1
        still_s = min(STILL_S * max(2 * crowd - 1, 1.0), STALL_S)
        firsts: dict[TurnProgress, tuple[float, StepInfo]] = {}
        self._lines.clear()
        for step, pause in self.paused.items():
            turn: TurnProgress = step.agent.notes.turn
            pause.line.paused -= 1
            pause.line = pause.use.line(turn.tenant)
            pause.line.paused += 1
            stretch = self._stretch(step.agent.notes, pause.use, now)
            overdue = now > pause.since_s + still_s + STALL_S  # Its siblings have kept on.
            self._lines[pause.sandbox or pause.line].put(step, _FIRST if overdue else stretch)
            if turn.outstanding > turn.paused:
                turn.stalled_s = now
            elif now > turn.stalled_s + still_s and stretch < firsts.get(turn, (inf,))[0]:
                firsts[turn] = stretch, step
        for turn, (_, step) in firsts.items():
            pause = self.paused[step]
            self._lines[pause.sandbox or pause.line].put(step, _FIRST + turn.stalled_s - now)

    def _fill(self, where: Line | Member, use: PoolUse, now: float) -> float:
        """Agents pause from 1."""
        if use.plan.cached and use.plan.costs.is_lane:
            coming_s = use.coming.update(now) * use.coming.span_s / self.share / use.plan.instances
            return use.plan.lane_fill + coming_s / use.plan.lane_backlog_s
        if isinstance(where, Line):
            return where.running / (use.plan.pause_at * where.limit)
        return (where.steps + where.promised) / (use.plan.pause_at * where.instance.slots)
