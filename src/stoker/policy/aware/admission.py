"""Sets one host's gate and door, once a tick."""

from __future__ import annotations

from math import inf

from stoker.policy.aware.door import Door
from stoker.policy.aware.estimates import Mean, Rate
from stoker.policy.aware.gate import Gate
from stoker.policy.aware.governor import AGENTS_MIN, Governor
from stoker.policy.aware.progress import TurnNotes
from stoker.policy.aware.tuning import Tuning
from stoker.policy.fleet import Fleet
from stoker.protocol.signals import Directive, Summary

DIRECTIVE_LIFE_S = 5.0
TURNS_MIN = 32
"""With fewer turns at work than this, nobody is refused."""
DOOR_SETTLING_S = 30.0
LONG_TURN_STEPS = 250
"""In a turn of so many steps, one that is late at the gate hardly counts."""


class Admission:
    def __init__(self, node: str, fleet: Fleet, tuning: Tuning) -> None:
        self.gate = Gate(tuning)
        self.door = Door()
        self.short_steps = Rate(30.0)
        self._node = node
        self._fleet = fleet
        self._tuning = tuning
        self._governor = Governor(tuning)
        self._directive = Directive()
        self._directed_s = -inf
        self._turns = 0
        self._freed = Rate(60.0)
        self._woken = Mean(200)
        self._turn_steps = Mean(200)

    def on_directive(self, directive: Directive, now: float) -> None:
        if self._tuning.directives:
            self._directive, self._directed_s = directive, now

    def turn_began(self, first: bool) -> None:
        self._turns += 1
        self._woken.add(not first)
        if not first:
            self._freed.add(-1)

    def turn_ended(self, turn: TurnNotes, finished: bool) -> None:
        self._turns -= 1
        if finished and turn.steps:
            self._freed.add(1)
            self._turn_steps.add(turn.steps)

    def tick(self, share: float, now: float) -> Summary:
        gate, door = self.gate, self.door
        door.advance(now)
        summary = Summary(
            self._node,
            running_agents=round(gate.running + gate.coming),
            gated_agents=len(gate.held),
            working_turns=self._turns,
            waiting_sessions=door.waiting,
            admissions_per_s=door.rate,
            share=max(share, 1e-3),
            short_per_s=self.short_steps.update(now),
        )
        budget = max(self._budget(summary, now), AGENTS_MIN * share, 1.0)
        gate.budget = budget if self._tuning.gate else inf
        door.rate = self._door_rate(budget, share, now)
        return summary

    def _budget(self, mine: Summary, now: float) -> float:
        """Hosts share the fleet's spare room or excess. Alone, a host runs its own feedback."""
        directive = self._directive
        if now - self._directed_s > DIRECTIVE_LIFE_S:
            members = self._fleet.members.values()
            directive = self._governor.direct([mine], [(m.instance, m.load) for m in members], now)
        if directive.running_agents_max is None:
            return inf
        beyond_share = mine.running_agents - directive.running_agents * mine.share
        return directive.running_agents_max * mine.share + self._tuning.own * beyond_share

    def _door_rate(self, budget: float, share: float, now: float) -> float | None:
        """The gate rides out bursts, and spreads their delay over all turns. The door shuts when
        too many wait there, and stays shut until its line is served."""
        freed, gate, tuning = self._freed.update(now), self.gate, self._tuning
        if not tuning.door or self._turns < TURNS_MIN * share:
            return None
        wanting = gate.running + gate.coming + gate.waiting
        length = min(self._turn_steps.value / LONG_TURN_STEPS, 1.0) ** 2
        inside = self._woken.value * (
            length * tuning.door_keep + (1 - length) * tuning.short_inside
        )
        if not self.door.waiting and wanting < budget * (1 + inside + tuning.door_held):
            return None
        room = min(budget * (1 + inside), 2.0 * wanting + AGENTS_MIN) - wanting
        return max(freed + room / max(gate.fan_out.value, 1.0) / DOOR_SETTLING_S, 0.0)
