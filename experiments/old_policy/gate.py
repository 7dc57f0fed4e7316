"""Keeps a host's running agents within its budget.

The cheapest place to wait is a long turn's start: one step in hundreds is late, no context is lost,
and a whole fan-out is put off. Stopping an agent in mid-course costs its context, which feeds the
overload, and holding a short turn saves little and ruins it. Those wait for a larger excess.
Only a tenant that asks for more than its share waits at all. A wide turn would fill any room
that there is, so its agents get what the others leave, and are no reason to hold those.
"""

from __future__ import annotations

from collections import OrderedDict
from collections.abc import Callable
from enum import Enum
from math import inf

from experiments.old_policy.estimates import Mean
from experiments.old_policy.passes import Passes, trickles
from experiments.old_policy.progress import WIDE_TURN_AGENTS, AgentNotes, TurnNotes
from experiments.old_policy.shares import Shares
from stoker.policy.interface import StepInfo
from stoker.policy.queues import KeyedHeap

RELEASES_MAX = 256
OVERDUE_EXCESS = 0.06
"""A step with no slack left may take the running agents this far over the budget."""


class Stop(Enum):
    """Where an agent may be held. The value is the excess over the budget from which it is."""

    LONG_TURN = 0.015
    LONG_TOOL = 0.12
    NEW_AGENT = 0.2
    SHORT_TURN = 0.25

    @property
    def opens_turn(self) -> bool:
        return self is Stop.LONG_TURN or self is Stop.SHORT_TURN


class Trickle:
    """Held steps in order of arrival. The oldest goes now and then, since room may never come."""

    def __init__(self, is_due: Callable[[float, float, float], bool]) -> None:
        self._is_due = is_due
        self.since_s: OrderedDict[StepInfo, float] = OrderedDict()
        self._last_s = -inf

    def take(self, now: float) -> StepInfo | None:
        if self.since_s:
            step = next(iter(self.since_s))
            if self._is_due(self.since_s[step], self._last_s, now):
                self._last_s = now
                return step
        return None


class Gate:
    def __init__(self, passes: Passes) -> None:
        self._budget = inf
        self.swamped = True
        """A pool is all but full. Short of that, holding a short turn only makes it late."""
        self.running = 0.0
        """Agents with a step outstanding that is not held, and those expected of new turns."""
        self._running_wide = 0.0
        self._held: KeyedHeap[StepInfo] = KeyedHeap()
        self._wide: KeyedHeap[StepInfo] = KeyedHeap()
        self._short_turns: KeyedHeap[StepInfo] = KeyedHeap()
        self._openings: dict[StepInfo, tuple[float, float, float]] = {}
        """For each held turn: when it came, its slack, and the agents expected of it."""
        self._expected = 0.0
        self._stretch = Mean(50)
        """How many times their slack turns have had to wait."""
        self._stalled: list[TurnNotes] = []
        self._shares = Shares()
        self._turns_in_line, self._agents_in_line = Trickle(passes.is_due), Trickle(trickles)

    @property
    def held(self) -> int:
        return len(self._held) + len(self._wide) + len(self._short_turns)

    @property
    def wanting(self) -> float:
        """The agents that would run with no gate."""
        return self.running + self.held + self._expected

    def set_budget(self, budget: float) -> None:
        self._budget = budget
        self._shares.divide(budget)

    def holds(self, step: StepInfo, stop: Stop, now: float) -> bool:
        agent: AgentNotes = step.agent.notes
        turn = agent.turn
        if not turn.wide and max(turn.live, turn.fan_out) > WIDE_TURN_AGENTS:
            turn.wide = True
            self._running_wide += turn.running + turn.coming
        excess = self._excess(turn.wide)
        limit = Stop.LONG_TURN if turn.wide and stop is Stop.NEW_AGENT else stop
        if excess < limit.value or agent.active or not (turn.running or stop.opens_turn):
            return False
        if not (self.swamped or (turn.patient if stop.opens_turn else turn.long)):
            return False
        slack_s = agent.slack_s(now)
        if slack_s <= 0 and excess < OVERDUE_EXCESS:
            return False
        opening = stop.opens_turn and not turn.held
        agents = 1 + turn.fan_out if opening else 1.0
        if self._shares.covers(step, agents):
            return False
        if opening:
            self._openings[step] = (now, slack_s, turn.fan_out)
            self._expected += turn.fan_out
            # In a lasting overload, each turn waits in proportion to its length.
            slack_s *= max(self._stretch.value, 1.0)
        queue = self._short_turns if stop is Stop.SHORT_TURN else self._held
        (self._wide if turn.wide else queue).put(step, now + slack_s)
        (self._turns_in_line if opening else self._agents_in_line).since_s[step] = now
        self._shares.hold(step, agents, now + slack_s)
        turn.held[step] = None
        return True

    def passed(self, step: StepInfo, opening: bool) -> None:
        agent: AgentNotes = step.agent.notes
        turn = agent.turn
        if opening and not turn.running:
            room = max(self._budget - self.running, 0.0)
            turn.coming = min(turn.fan_out, room) if turn.wide else turn.fan_out
            self._count(step, turn.coming)
        agent.active += 1
        if agent.active == 1:
            turn.running += 1
            self._count(step, 1)

    def step_ended(self, step: StepInfo) -> None:
        agent: AgentNotes = step.agent.notes
        turn = agent.turn
        if step in turn.held:
            self._withdraw(step)
            return
        if turn.coming:
            self._count(step, -turn.coming)
            turn.coming = 0.0
        agent.active -= 1
        if not agent.active:
            turn.running -= 1
            self._count(step, -1)
            if turn.held and not turn.running:
                self._stalled.append(turn)

    def release(self, now: float) -> list[StepInfo]:
        """Least slack first. A turn that is under way always keeps one agent running."""
        steps: list[StepInfo] = []
        while self._stalled:
            turn = self._stalled.pop()
            if turn.held and not turn.running:
                steps.append(self._let_go(next(iter(turn.held)), now))
        while len(steps) < RELEASES_MAX and (step := self._next(now)):
            steps.append(self._let_go(step, now))
        for line in (self._turns_in_line, self._agents_in_line):
            if step := line.take(now):
                steps.append(self._let_go(step, now))
        return steps

    def let_pass(self, step: StepInfo, now: float) -> list[StepInfo]:
        return [self._let_go(step, now)] if step in step.agent.notes.turn.held else []

    def _excess(self, wide: bool) -> float:
        """Over the budget, as it counts for a wide turn or for another."""
        return (self.running if wide else self.running - self._running_wide) / self._budget - 1

    def _count(self, step: StepInfo, agents: float) -> None:
        self.running += agents
        self._running_wide += agents * step.agent.notes.turn.wide
        self._shares.count(step, agents)

    def _next(self, now: float) -> StepInfo | None:
        if step := self._shares.next_covered():
            return step
        if self._short_turns and (self._excess(False) < Stop.SHORT_TURN.value or not self.swamped):
            return self._short_turns.peek()[1]
        for queue, wide in ((self._held, False), (self._wide, True)):
            if queue:
                deadline_s, step = queue.peek()
                if self._excess(wide) < (OVERDUE_EXCESS if deadline_s <= now else 0.0):
                    return step
        return None

    def _withdraw(self, step: StepInfo) -> None:
        turn: TurnNotes = step.agent.notes.turn
        del turn.held[step]
        for queue in (self._held, self._wide, self._short_turns):
            queue.discard(step)
        self._shares.withdraw(step)
        if opening := self._openings.pop(step, None):
            self._expected -= opening[2]
        del (self._turns_in_line if opening else self._agents_in_line).since_s[step]

    def _let_go(self, step: StepInfo, now: float) -> StepInfo:
        opening = self._openings.get(step)
        if opening and opening[1] > 1.0 and step in self._held:
            self._stretch.add((now - opening[0]) / opening[1])
        self.passed(step, opening is not None)
        self._withdraw(step)
        return step
