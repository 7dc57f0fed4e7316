"""A limit on a host's working turns, for where the feedback on agents is too slow or too coarse:
a crowd that comes or wakes at once, and a fleet of a few slots.

New sessions are let in while there are places. Admitted ones cannot be refused, so those that wake
far beyond the limit wait before their first step: one step of such a turn is late, and not all.
"""

from __future__ import annotations

from collections import OrderedDict
from collections.abc import Collection, Hashable
from math import exp, inf, sqrt

from stoker.policy.aware.door import Door
from stoker.policy.aware.estimates import Mean
from stoker.policy.fleet import Fleet
from stoker.policy.interface import StepInfo, TurnInfo
from stoker.protocol.signals import Directive

HANDFUL = 6
"""So many turns may always work, and new sessions join them unless short steps are late."""
SETTLING_S = 2.0
"""How long a turn's load takes to show. It takes longer for a turn that fans out."""
AVERAGING_S = 15.0
FEW_TURNS = 64
"""With fewer at work, the fleet is small, and the turns that it bears are found by proportion."""
CALM = 0.3
SPARE_DEVIATIONS = 1.2
"""Short steps are prompt while this many standard deviations of the load fit in free slots."""
ROUNDING = 0.25
OPENING_S, ANSWERED_S = 0.3, 1.0
"""In real seconds: how long a session keeps its place after it opens, and after a turn."""
CALM_GROWTH, PACED_GROWTH = 0.5, 0.15
"""Long turns that fan out start in step with the load, or all their agents' first steps queue."""
WOKEN_EXCESS = 1.2
"""Times the turns that would just fill a small fleet. Below that, holding one gains nothing."""
TRICKLE_S = 10.0
"""One held turn goes in this time at least, since the working ones may never end."""


class Pauses:
    """Sessions that have only just fallen idle. Each counts as the share of such that go on."""

    def __init__(self, span_s: float, prior: float) -> None:
        self._span_s = span_s
        self._since: OrderedDict[Hashable, float] = OrderedDict()
        self._go_on = Mean(100)
        self._go_on.add(prior)

    def began(self, key: Hashable, now: float) -> None:
        self._since[key] = now

    def ended(self, key: Hashable | None = None) -> bool:
        """With no key, the oldest."""
        if key is None:
            key = next(iter(self._since), None)
        if self._since.pop(key, None) is None:
            return False
        self._go_on.add(1)
        return True

    def expected(self, now: float) -> float:
        since = self._since
        while since and next(iter(since.values())) < now - self._span_s:
            since.popitem(last=False)
            self._go_on.add(0)
        return len(since) * self._go_on.value


class Window:
    def __init__(self, fleet: Fleet, door: Door, speed: float) -> None:
        self.held: OrderedDict[TurnInfo, dict[StepInfo, None]] = OrderedDict()
        """The turns that wait, in order, and their steps."""
        self.late_s = -inf
        """When a short step last waited too long for a slot."""
        self._fleet = fleet
        self._door = door
        self._turns = 0
        """Those that have a step ready, or have had."""
        self._opening = Pauses(OPENING_S * speed, 1.0)
        self._answered = Pauses(ANSWERED_S * speed, 0.0)
        self._size = self._working_max = inf
        self._settled = self._taken = self._pressure = self._strain = self._agents = 0.0
        self._updated_s = self._released_s = 0.0

    def places(self, now: float) -> float:
        return self._size - self._turns - self._expected(now)

    def admitted(self, now: float) -> None:
        self._opening.began(object(), now)

    def turn_opened(self, session: str, under_way: bool) -> None:
        self._turns += 1
        if under_way:  # on another host, so its load has shown
            self._settled += 1
            self._taken += 1
            self._size += 1
            self._working_max += 1
        elif not self._answered.ended(session):
            self._opening.ended()

    def turn_ended(self, session: str, now: float) -> None:
        self._turns -= 1
        self._answered.began(session, now)

    def holds(self, step: StepInfo, now: float) -> bool:
        """Asked of a turn's first step, and of any other while the turn is held."""
        if not self.held:
            if self._turns <= self._working_max:
                return False
            self._released_s = now
        self.held.setdefault(step.agent.turn, {})[step] = None
        return True

    def withdrew(self, step: StepInfo) -> bool:
        steps = self.held.get(step.agent.turn, {})
        if step not in steps:
            return False
        del steps[step]
        if not steps:
            del self.held[step.agent.turn]
        return True

    def release(self, now: float) -> Collection[StepInfo]:
        """The steps of the next turn that may go, if any."""
        room = self._turns - len(self.held) + 1 <= self._working_max
        if not self.held or not (room or now >= self._released_s + TRICKLE_S):
            return ()
        self._released_s = now
        return self.held.popitem(last=False)[1]

    def update(
        self, directive: Directive, share: float, fan_out: float, long: bool, now: float
    ) -> None:
        """It starts at half the largest pool's slots, and at most doubles as the load shows."""
        calm = directive.pressure < CALM
        self._average(directive, SETTLING_S * (1 if calm else min(1 + fan_out, 10)), now)
        pools, settled = self._fleet.pools.values(), self._settled
        slots = max((sum(member.instance.slots for member in pool) for pool in pools), default=0)
        start, least = slots * share / (1 + fan_out) / 2, max(HANDFUL * share, 1.0)
        size = max(start, 2 * settled + 1)
        if long and fan_out >= 1:
            growth = CALM_GROWTH if calm else PACED_GROWTH
            working_max = max(start, (1 + growth) * settled + sqrt(settled))
        else:
            working_max = max(2 * start, size)
        woken_least = 2 * least
        if settled < FEW_TURNS * share and (self._pressure > CALM or not calm):
            if now < self.late_s + AVERAGING_S:
                start, least = 0.0, 1.0
            size = min(size, max(start, self._prompt_turns() + ROUNDING))
            full = self._taken / (self._strain + 1e-9)
            working_max = min(working_max, max(2 * start, WOKEN_EXCESS * full))
        self._size, self._working_max = max(size, least), max(working_max, woken_least)

    def _prompt_turns(self) -> float:
        """Those whose load `a` leaves the spare slots free: a + deviations * sqrt(a) = capacity."""
        pressure = self._pressure + 1e-9
        capacity = max(self._agents / pressure, 1.0)
        load = ((sqrt(SPARE_DEVIATIONS**2 + 4 * capacity) - SPARE_DEVIATIONS) / 2) ** 2
        return self._taken / pressure * load / capacity

    def _average(self, directive: Directive, settling_s: float, now: float) -> None:
        elapsed_s, self._updated_s = now - self._updated_s, now
        taken = self._turns - len(self.held) + self._expected(now)
        self._settled += (1 - exp(-elapsed_s / settling_s)) * (taken - self._settled)
        weight = 1 - exp(-elapsed_s / AVERAGING_S)
        called = self._door.waiting > 0 and self.places(now) >= 1  # kept for one in line
        self._taken += weight * (taken + called - self._taken)
        self._pressure += weight * (directive.pressure - self._pressure)
        self._strain += weight * (directive.strain - self._strain)
        self._agents += weight * (directive.running_agents - self._agents)

    def _expected(self, now: float) -> float:
        return self._opening.expected(now) + self._answered.expected(now)
