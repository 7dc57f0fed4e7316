"""Keeps a host's running agents within its budget.

The cheapest place to wait is a turn's start: one step is late, no context is lost, and a whole
fan-out is put off. Stopping an agent in mid-course costs its context, which feeds the overload, so
that is kept for when the budget is far exceeded.
"""

from __future__ import annotations

from enum import Enum
from math import inf

from stoker.policy.aware.estimates import Mean
from stoker.policy.aware.progress import AgentNotes, TurnNotes
from stoker.policy.interface import StepInfo
from stoker.policy.queues import KeyedHeap

RELEASES_MAX = 256
OVERDUE_EXCESS = 0.06
"""A step with no slack left may take the running agents this far over the budget."""


class Stop(Enum):
    """Where an agent may be held. The value is the excess over the budget from which it is."""

    TURN_START = 0.015
    LONG_TOOL = 0.12
    AGENT_START = 0.2


class Gate:
    def __init__(self) -> None:
        self.budget = inf
        self.running = 0.0
        """Agents with a step outstanding that is not held, and those expected of new turns."""
        self.fan_out = Mean(200)
        """The agents that a turn starts once its first step is done."""
        self.held: KeyedHeap[StepInfo] = KeyedHeap()
        self._openings: set[StepInfo] = set()
        self._stalled: list[TurnNotes] = []

    @property
    def waiting(self) -> float:
        """Held agents, with those that held turns are expected to start."""
        return len(self.held) + len(self._openings) * self.fan_out.value

    @property
    def excess(self) -> float:
        return self.running / self.budget - 1

    def holds(self, step: StepInfo, stop: Stop, now: float) -> bool:
        agent: AgentNotes = step.agent.notes
        turn = agent.turn
        if self.excess < stop.value or agent.active:
            return False
        if not turn.running and stop is not Stop.TURN_START:
            return False
        slack_s = agent.slack_s(now)
        if slack_s <= 0 and self.excess < OVERDUE_EXCESS:
            return False
        if stop is Stop.TURN_START and not turn.held:
            self._openings.add(step)
        self.held.put(step, now + slack_s)
        turn.held[step] = None
        return True

    def passed(self, agent: AgentNotes, opening: bool) -> None:
        turn = agent.turn
        if opening and not turn.running:
            turn.coming = self.fan_out.value
            self.running += turn.coming
        agent.active += 1
        if agent.active == 1:
            turn.running += 1
            self.running += 1

    def step_ended(self, step: StepInfo) -> None:
        agent: AgentNotes = step.agent.notes
        turn = agent.turn
        if step in turn.held:
            self._withdraw(step)
            return
        self.running -= turn.coming
        turn.coming = 0.0
        agent.active -= 1
        if not agent.active:
            turn.running -= 1
            self.running -= 1
            if turn.held and not turn.running:
                self._stalled.append(turn)

    def release(self, now: float) -> list[StepInfo]:
        """Least slack first. A turn that is under way always keeps one agent running."""
        steps: list[StepInfo] = []
        while self._stalled:
            turn = self._stalled.pop()
            if turn.held and not turn.running:
                steps.append(self._let_go(next(iter(turn.held))))
        while self.held and len(steps) < RELEASES_MAX:
            deadline_s, step = self.held.peek()
            if self.excess >= (OVERDUE_EXCESS if deadline_s <= now else 0.0):
                break
            steps.append(self._let_go(step))
        return steps

    def _withdraw(self, step: StepInfo) -> None:
        turn: TurnNotes = step.agent.notes.turn
        self.held.discard(step)
        self._openings.discard(step)
        del turn.held[step]

    def _let_go(self, step: StepInfo) -> StepInfo:
        self.passed(step.agent.notes, step in self._openings)
        self._withdraw(step)
        return step
