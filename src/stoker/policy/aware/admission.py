"""Sets one host's gate and door, once a tick."""

from __future__ import annotations

from math import inf

from stoker.policy.aware.door import Door
from stoker.policy.aware.estimates import Mean, Rate
from stoker.policy.aware.gate import Gate
from stoker.policy.aware.governor import AGENTS_MIN, Governor, pressure
from stoker.policy.aware.tuning import Tuning
from stoker.policy.fleet import Fleet
from stoker.protocol.signals import Directive

DIRECTIVE_LIFE_S = 5.0
TURNS_MIN = 32
"""With fewer turns at work than this, nobody is refused."""
DOOR_SETTLING_S = 30.0


class Admission:
    def __init__(self, fleet: Fleet, tuning: Tuning) -> None:
        self.gate = Gate(tuning)
        self.door = Door()
        self.turns = 0
        self._fleet = fleet
        self._tuning = tuning
        self._governor = Governor(tuning)
        self._directive = Directive()
        self._directed_s = -inf
        self._freed = Rate(60.0)
        self._fan_out = Mean(200, 1.0)

    def on_directive(self, directive: Directive, now: float) -> None:
        if self._tuning.directives:
            self._directive, self._directed_s = directive, now

    def turn_began(self, first: bool) -> None:
        self.turns += 1
        if not first:
            self._freed.add(-1)

    def turn_ended(self, agents: int) -> None:
        self.turns -= 1
        self._freed.add(1)
        self._fan_out.add(max(agents - 1, 1))

    def tick(self, share: float, now: float) -> None:
        share = max(share, 1e-3)
        budget = self._budget(share, now)
        self.gate.budget = max(budget, AGENTS_MIN * share, 1.0) if self._tuning.gate else inf
        self.door.advance(now)
        self.door.rate = self._door_rate(budget, share, now)

    def _budget(self, share: float, now: float) -> float:
        """Hosts share the fleet's spare room or excess. Alone, a host runs its own feedback."""
        running, held, directive = self.gate.running, len(self.gate.held), self._directive
        if now - self._directed_s < DIRECTIVE_LIFE_S:
            if directive.running_agents_max is None:
                return inf
            fair = directive.running_agents_max * share
            own = running + (directive.running_agents_max - directive.running_agents) * share
            return 0.8 * own + 0.2 * fair
        members = self._fleet.members.values()
        target = self._tuning.door_target if self.door.waiting else self._tuning.lane_target
        load = pressure(((m.instance, m.load) for m in members), target)
        budget = self._governor.budget(load, running / share, held / share, now)
        return inf if budget is None else budget * share

    def _door_rate(self, budget: float, share: float, now: float) -> float | None:
        """The gate rides out bursts. The door shuts when that fails, until its line is served."""
        freed = self._freed.update(now)
        tuning, wanting = self._tuning, self.gate.running + len(self.gate.held)
        if not tuning.door or self.turns < TURNS_MIN * share:
            return None
        if not self.door.waiting and wanting < budget * (1 + tuning.door_held):
            return None
        room = min(budget, 2.0 * wanting + AGENTS_MIN) * (1 + tuning.door_keep) - wanting
        fan_out = max(self._fan_out.value, wanting / self.turns)
        return max(freed + room / fan_out / DOOR_SETTLING_S, 0.0)
