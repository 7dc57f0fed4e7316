"""While a pool is at its limit, agents with slack pause after a long tool call.

The call's result reaches its agent late, so no short step waits, and no step's length is guessed.
The agent with the least slack goes on first. See journal/pauses.md.
"""

from collections import Counter, defaultdict
from collections.abc import Mapping
from dataclasses import dataclass
from math import inf
from typing import Literal

from stoker.policy.default.concurrency import MARGIN, STALL_S, ConcurrencyLimiter, Line, PoolUse
from stoker.policy.default.prices import stretch_of
from stoker.policy.default.progress import AgentProgress, TurnProgress
from stoker.policy.fleet import Fleet, Member
from stoker.policy.interface import StepInfo
from stoker.policy.queues import KeyedHeap
from stoker.protocol.signals import Hint

STILL_S = 30.0
"""A turn that has had no step for so long gets one agent back, whatever the load. When more agents
pause than run, this grows in proportion, up to `STALL_S`, and the turn waits for room. No agent
pauses for over `STALL_S` more."""
PASSING = 1.03
"""Up to this much of the limit, an agent goes on if it has less slack than all who pause."""
REORDER_S = 1.0
_FIRST = -1e9
"""The place in line of a turn that has stood still."""


COMING = 0.5
"""An agent that goes on counts for this much of a slot in its sandbox, until that shows there."""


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
        self.hosts = 1.0
        """Those that fill the same sandboxes."""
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
        waiting, fill = self._lines.get(sandbox or line), _fill(sandbox or line, use)
        if fill < 1 and not waiting:
            return self._let_go(sandbox)
        stretch = self._stretch(agent, use, now)
        if waiting and fill < PASSING and stretch < waiting.peek()[0]:
            return self._let_go(sandbox)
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
                if _fill(line, self.paused[step].use) >= margin:
                    break
                self._let_go(self.paused[step].sandbox)
                self.withdraw(step)
                released.append(step)
        return released

    def _let_go(self, sandbox: Member | None) -> Literal[False]:
        if sandbox:
            sandbox.promised += COMING * self.hosts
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


def _fill(where: Line | Member, use: PoolUse) -> float:
    """Agents pause from 1."""
    if isinstance(where, Line):
        return where.running / (use.plan.pause_at * where.limit)
    return (where.steps + where.promised) / (use.plan.pause_at * where.instance.slots)
