"""Sets one host's gate and door, once a tick."""

from __future__ import annotations

from math import inf, sqrt

from experiments.old_policy.door import Door
from experiments.old_policy.estimates import Mean, Rate
from experiments.old_policy.fleet import Fleet
from experiments.old_policy.gate import Gate
from experiments.old_policy.governor import AGENTS_MIN, Governor
from experiments.old_policy.population import Population
from experiments.old_policy.progress import TurnNotes
from experiments.old_policy.signals import Directive, Summary
from experiments.old_policy.switches import Switches
from experiments.old_policy.window import OPENING_S, THINKING_S, Window
from stoker.policy.interface import Setting, TurnInfo

DIRECTIVE_LIFE_S = 3.0
"""In real seconds."""
OWN_WEIGHT = 0.8
"""How far a host's budget follows its own count of agents, and not its share of the fleet's."""
TURNS_MIN = 32
"""With fewer turns at work than this, only the window refuses anybody."""
PATIENCE_S, MOMENT_S = 0.5, 0.04
"""In real seconds. With nobody in line, a place may come free at any moment."""
LOST_SHARE, REPAIR_S = 0.05, 90.0
"""When a fleet that was coping loses this share of a pool, its load is high for about so long,
while contexts are made again. Holding turns would hardly shorten that, and would stall them."""
COPING_EXCESS = 0.1
"""A fleet is coping while the agents that want to run are within this much of the budget."""
WAKING_SHARE = 0.5
"""Idle sessions count at the door when this share of the load is short turns of those that wake."""
DOOR_SETTLING_S = 30.0
DOOR_MARGIN = 0.08
"""The door shuts this far above the level that it then keeps, so that it does not flap."""
LONG_TURNS_INSIDE, SHORT_TURNS_INSIDE = 1.2, -0.04
"""The agents that may wait at the gate, over the budget, while the door is shut. In a long turn,
one step that is late at the gate hardly counts. Short turns need room kept for them."""


class Admission:
    def __init__(self, setting: Setting, fleet: Fleet) -> None:
        self.door = Door()
        self.window = Window(fleet, self.door, setting.speed)
        self.gate = Gate(self.window.passes)
        self.short_steps = Rate(30.0)
        self.gated_short_steps = Rate(30.0)
        self._setting = setting
        self._fleet = fleet
        self._switches = Switches.read(setting.options)
        self._governor = Governor(setting)
        self._population = Population()
        self._directive = Directive()
        self._directed_s = -inf
        self._lost = Rate(REPAIR_S)
        self._repaired_s = self._limited_s = -inf
        self._turns = 0
        self._freed = Rate(60.0)
        """Turns that end, less those that admitted sessions begin."""
        self._woken = Mean(200)
        self._unforeseen = Mean(200)
        """Turns of admitted sessions, and those of them for which the window kept no place."""
        self._fan_out = Mean(200)
        self._steps, self._long_steps = Mean(200), Mean(200)
        """A turn's steps, and the same with 0 for short turns."""

    def on_directive(self, directive: Directive, real_now: float) -> None:
        if self._switches.directives:
            self._directive, self._directed_s = directive, real_now

    def instance_down(self, name: str, now: float) -> None:
        if member := self._fleet.members.get(name):
            self._lost.add(REPAIR_S / len(self._fleet.pools[member.instance.pool]))
            coping = now > max(self._limited_s, self._repaired_s + REPAIR_S)
            if self._lost.update(now) >= LOST_SHARE and coping:
                self._repaired_s = now + REPAIR_S

    def admit(self, tenant: str, pools: set[str], waited_s: float, now: float) -> float:
        """`pools` are those that the tenant is known to use."""
        if not self._switches.door:
            return 0.0
        places, speed = min(self.window.places(now), self._population.places), self._setting.speed
        shut = places < self.door.waiting + 1 or self.door.rate is not None
        if shut and self.window.room.takes_session(pools, self.window.unheard(now), now):
            self.window.admitted(now)
            return 0.0
        if places < 1 and not self.door.waiting:
            in_doubt = self.window.places(now) < 1 <= self.window.places(now, hopeful=True)
            if waited_s < (PATIENCE_S + OPENING_S * in_doubt) * speed:
                return MOMENT_S * speed
        wait_s = self.door.admit(tenant, waited_s, now, places)
        if not wait_s:
            self.window.admitted(now)
            self._population.places -= 1
        return wait_s

    def turn_opened(self, info: TurnInfo, under_way: bool) -> None:
        """It takes its first step on this host, and so its family is known."""
        turn: TurnNotes = info.notes
        self._fan_out.add(turn.fan_out)
        self.window.turn_opened(info, under_way)
        turn.opened = True

    def turn_began(self, first: bool, idle_s: float) -> None:
        self._turns += 1
        self._woken.add(not first)
        self._unforeseen.add(not first and (idle_s > THINKING_S or not self.window.small.few))
        if not first:
            self._freed.add(-1)

    def turn_ended(self, info: TurnInfo, finished: bool, now: float) -> None:
        turn: TurnNotes = info.notes
        self._turns -= 1
        if turn.opened:
            self.window.turn_ended(info, now)
        elif info.first and not finished:
            self.window.fell_silent(info, now)
        if finished and turn.steps:
            self._freed.add(1)
            self._steps.add(turn.steps)
            self._long_steps.add(turn.steps * turn.long)

    def tick(self, share: float, sessions: int, real_now: float) -> Summary:
        gate, door, now = self.gate, self.door, real_now * self._setting.speed
        door.advance(now)
        summary = Summary(
            self._setting.node,
            running_agents=round(gate.running),
            gated_agents=gate.held + len(self.window.held),
            waiting_sessions=door.waiting,
            admissions_per_s=door.rate,
            share=max(share, 1e-3),
            short_per_s=self.short_steps.update(now),
            gated_short_per_s=self.gated_short_steps.update(now),
            long_share=self._long_share,
            places_taken=self.window.taken,
            repairing=now < self._repaired_s,
        )
        directive = self._current_directive(summary, real_now)
        self.window.update(directive, share, self._fan_out.value, summary.long_share > 0.5, now)
        waking = self._unforeseen.value * (1 - summary.long_share) > WAKING_SHARE
        self._population.update(sessions, share, directive.pressure, waking, now)
        budget = max(_own_budget(directive, summary), AGENTS_MIN * share, 1.0)
        if gate.held and gate.wanting > budget * (1 + COPING_EXCESS):
            self._limited_s = now + REPAIR_S
        gate.set_budget(budget if self._switches.gate and not directive.repairing else inf)
        gate.swamped = directive.strain >= 1.0
        door.rate = self._door_rate(budget, share, now)
        return summary

    @property
    def _long_share(self) -> float:
        return self._long_steps.value / self._steps.value if self._steps.count else 1.0

    def _current_directive(self, mine: Summary, real_now: float) -> Directive:
        if real_now - self._directed_s <= DIRECTIVE_LIFE_S:
            return self._directive
        instances = [(member.instance, member.load) for member in self._fleet.members.values()]
        return self._governor.plan([mine], instances, None, real_now)

    def _door_rate(self, budget: float, share: float, now: float) -> float | None:
        """The gate rides out bursts, and spreads their delay over all turns. The door shuts when
        too many wait there, and stays shut until its line is served."""
        freed, gate = self._freed.update(now), self.gate
        if not self._switches.door or self._turns < TURNS_MIN * share or budget == inf:
            return None
        wanting, long = gate.wanting, self._long_share
        inside = self._woken.value * (long * LONG_TURNS_INSIDE + (1 - long) * SHORT_TURNS_INSIDE)
        noise = 2 * sqrt(max(wanting, 0.0))
        if not self.door.waiting and wanting < budget * (1 + inside + DOOR_MARGIN) + noise:
            return None
        room = min(budget * (1 + inside), 2 * wanting + AGENTS_MIN) - wanting
        return max(freed + room / max(self._fan_out.value, 1.0) / DOOR_SETTLING_S, 0.0)


def _own_budget(directive: Directive, mine: Summary) -> float:
    if directive.running_agents_max is None:
        return inf
    beyond_share = mine.running_agents - directive.running_agents * mine.share
    return directive.running_agents_max * mine.share + OWN_WEIGHT * beyond_share
