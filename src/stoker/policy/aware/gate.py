"""Keeps a host's running agents within its budget.

The cheapest place to stop an agent is before its first long tool: no short step is made late, its
context is still small, and the tool's run hides the warming. Next come turns at their start, which
makes one step late and stops a whole fan-out. Only far over the budget is any agent held.
"""

from __future__ import annotations

from enum import Enum
from math import inf

from stoker.policy.aware.estimates import Mean
from stoker.policy.aware.progress import AgentNotes, TurnNotes
from stoker.policy.aware.tuning import Tuning
from stoker.policy.interface import StepInfo
from stoker.policy.queues import KeyedHeap

RELEASES_MAX = 256


class Stop(Enum):
    """Where an agent may be held."""

    FIRST_LONG_TOOL = 1
    TURN_START = 2
    AGENT_START = 3
    LONG_TOOL = 4


class Gate:
    def __init__(self, tuning: Tuning) -> None:
        self.budget = inf
        self.running = 0
        """Agents with a step outstanding that is not held."""
        self.coming = 0.0
        """Agents that turns in their first step are expected to start."""
        self.fan_out = Mean(200)
        self.held: KeyedHeap[StepInfo] = KeyedHeap()
        self._held_turns: set[StepInfo] = set()
        self._tuning = tuning
        self._stalled: list[TurnNotes] = []
        self._margins = {
            Stop.FIRST_LONG_TOOL: (tuning.first_soft, tuning.first_hard),
            Stop.TURN_START: (tuning.turn_soft, tuning.turn_hard),
            Stop.AGENT_START: (tuning.agent_hard, tuning.agent_hard),
            Stop.LONG_TOOL: (tuning.long_soft, tuning.long_hard),
        }

    @property
    def waiting(self) -> float:
        """Held agents, with those that held turns are expected to start."""
        return len(self.held) + len(self._held_turns) * self.fan_out.value

    @property
    def excess(self) -> float:
        return (self.running + self.coming) / self.budget - 1

    def holds(self, step: StepInfo, stop: Stop, slack_s: float, now: float) -> bool:
        agent: AgentNotes = step.agent.notes
        if agent.active or (not agent.turn.running and stop is not Stop.TURN_START):
            return False
        soft, hard = self._margins[stop]
        excess = self.excess + (self._tuning.hyst if self.held else 0.0)
        if excess < (soft if slack_s > self._tuning.hold_min else hard):
            return False
        self.held.put(step, now + slack_s)
        agent.turn.held[step] = None
        if stop is Stop.TURN_START:
            self._held_turns.add(step)
        return True

    def passed(self, agent: AgentNotes) -> None:
        turn = agent.turn
        if not turn.steps and not turn.running and not turn.coming:
            turn.coming = self.fan_out.value
            self.coming += turn.coming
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
        self.coming -= turn.coming
        turn.coming = 0.0
        agent.active -= 1
        if not agent.active:
            turn.running -= 1
            self.running -= 1

    def agent_ended(self, turn: TurnNotes) -> None:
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
            if self.excess >= (self._tuning.over if deadline_s <= now else 0.0):
                break
            steps.append(self._let_go(step))
        return steps

    def _withdraw(self, step: StepInfo) -> None:
        self.held.discard(step)
        self._held_turns.discard(step)
        del step.agent.notes.turn.held[step]

    def _let_go(self, step: StepInfo) -> StepInfo:
        self._withdraw(step)
        self.passed(step.agent.notes)
        return step
