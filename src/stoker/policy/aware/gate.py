"""Keeps a host's running agents within its budget.

The cheapest place to stop an agent is before a long tool: no short step is made late, its context
can be dropped, and the tool's run hides the warming. Only further over the budget does the gate
hold agents at their start, and last of all whole turns.
"""

from __future__ import annotations

from enum import IntEnum
from math import inf

from stoker.policy.aware.estimates import Mean
from stoker.policy.aware.progress import AgentNotes, TurnNotes
from stoker.policy.aware.tuning import Tuning
from stoker.policy.interface import StepInfo
from stoker.policy.queues import KeyedHeap

RELEASES_MAX = 256


class Stop(IntEnum):
    """Where an agent may be held. The value is how many margins over the budget that takes."""

    LONG_TOOL = 1
    AGENT_START = 2
    TURN_START = 3


class Gate:
    def __init__(self, tuning: Tuning) -> None:
        self.budget = inf
        self.running = 0
        """Agents with a step outstanding that is not held."""
        self.held: KeyedHeap[StepInfo] = KeyedHeap()
        self._tuning = tuning
        self._slack_s = Mean(500)
        self._stalled: list[TurnNotes] = []

    def holds(self, step: StepInfo, stop: Stop, slack_s: float, now: float) -> bool:
        agent: AgentNotes = step.agent.notes
        if agent.active or (not agent.turn.running and stop is not Stop.TURN_START):
            return False
        margins = (self.running / self.budget - 1) / self._tuning.over
        if margins < stop:
            if stop is not Stop.LONG_TOOL:
                return False
            self._slack_s.add(max(slack_s, 0.0))
            if margins < 0 or slack_s <= self._tuning.picky * self._slack_s.value * (1 - margins):
                return False
        self.held.put(step, now + slack_s)
        agent.turn.held[step] = None
        return True

    def passed(self, agent: AgentNotes) -> None:
        agent.active += 1
        if agent.active == 1:
            agent.turn.running += 1
            self.running += 1

    def step_ended(self, step: StepInfo) -> None:
        agent: AgentNotes = step.agent.notes
        if agent.turn.held and self.held.discard(step):
            del agent.turn.held[step]
            return
        agent.active -= 1
        if not agent.active:
            agent.turn.running -= 1
            self.running -= 1

    def agent_ended(self, turn: TurnNotes) -> None:
        if turn.held and not turn.running:
            self._stalled.append(turn)

    def release(self, now: float) -> list[StepInfo]:
        """Least slack first. A turn that has nothing else running does not wait."""
        steps: list[StepInfo] = []
        while self._stalled:
            turn = self._stalled.pop()
            if turn.held and not turn.running:
                steps.append(self._let_go(next(iter(turn.held))))
        while self.held and len(steps) < RELEASES_MAX:
            deadline_s, step = self.held.peek()
            margin = self._tuning.over * 0.9 if deadline_s <= now else -self._tuning.hyst
            if self.running >= self.budget * (1 + margin):
                break
            steps.append(self._let_go(step))
        return steps

    def _let_go(self, step: StepInfo) -> StepInfo:
        agent: AgentNotes = step.agent.notes
        self.held.discard(step)
        del agent.turn.held[step]
        self.passed(agent)
        return step
