"""How many sessions at work a small, busy fleet bears: those that it has had, in proportion to the
load that they made. There, a few too many make short steps late for as long as they stay."""

from __future__ import annotations

from math import inf, sqrt
from typing import NamedTuple

from experiments.old_policy.estimates import Average, FleetAverage
from experiments.old_policy.signals import Directive

HANDFUL = 6
"""So many turns may always work, and new sessions join them unless short steps are late."""
FEW_TURNS = 64
"""With fewer at work, the fleet is small."""
CALM = 0.3
BUSY_S = 8.0
"""After so long below that pressure, the limits are lifted."""
IDLE_PLACES = 0.5
"""They are lifted at once if fewer places than this are taken: whoever made the load has gone."""
AVERAGING_S = 15.0
SPARE_DEVIATIONS = 1.2
"""Short steps are prompt while this many standard deviations of the load fit in free slots."""
IDLE_DEVIATIONS = 1.0
"""Times the share of places that idle sessions keep: the number at work then varies too."""
ROUNDING = 0.25
OWN_WEIGHT = 0.5
"""How far a host's part follows what it has used, and not its share of the shards."""
GROWTH, SHOWING_S = 0.25, 4.0
"""The first seconds of a few turns say little of their load, so places are added slowly."""
WOKEN_EXCESS = 1.2
"""Times the turns that would just fill the fleet. Below that, holding one gains nothing."""


def prompt_load(slots: float, deviations: float = SPARE_DEVIATIONS) -> float:
    """The load `a` that leaves the spare slots free: a + deviations * sqrt(a) = slots."""
    return ((sqrt(deviations**2 + 4 * slots) - deviations) / 2) ** 2


class Use(NamedTuple):
    """One host's."""

    share: float
    taken: float
    working: float
    start: float
    """So many places are there however little is known."""
    slots: int
    """The largest pool's."""
    backed_up: bool
    """Its steps are waiting, perhaps for a fault, which the pressure does not show."""


class Places:
    def __init__(self) -> None:
        self.size = inf
        """For this host's turns, and its sessions that will soon begin another."""
        self.working_max = inf
        self.few = False
        """Whether the fleet is small."""
        self.crowded = False
        """Whether enough turns have lately been at work for idle sessions to keep places."""
        self.late_s = -inf
        """When a short step last waited too long for a slot."""
        self._busy_s = -inf
        self._taken, self._working = FleetAverage(AVERAGING_S), FleetAverage(AVERAGING_S)
        self._shown, self._lately = FleetAverage(SHOWING_S), FleetAverage(SHOWING_S)
        self._all_taken = Average(AVERAGING_S)
        self._pressure, self._strain = Average(AVERAGING_S), Average(AVERAGING_S)
        self._agents = Average(AVERAGING_S)

    def update(self, directive: Directive, use: Use, now: float) -> None:
        share, taken, working, start = max(use.share, 1e-3), use.taken, use.working, use.start
        own, shown = self._taken.update(taken, share, now), self._shown.update(taken, share, now)
        everyone = self._all_taken.update(directive.places_taken or own, now)
        turns = self._working.update(working, share, now)
        pressure = self._pressure.update(directive.pressure, now) + 1e-9
        strain = self._strain.update(directive.strain, now) + 1e-9
        slots = max(self._agents.update(directive.running_agents, now) / pressure, 1.0)
        self.crowded = self._lately.update(working, share, now) >= HANDFUL / 2
        if max(directive.places_taken, taken) < IDLE_PLACES:
            self._busy_s = self.late_s = -inf
        elif directive.pressure >= CALM or use.backed_up:
            self._busy_s = now
        self.size = self.working_max = inf
        self.few = min(max(turns, working / share), use.slots) < FEW_TURNS
        if not self.few or now > self._busy_s + BUSY_S:
            return
        least = max(start, HANDFUL * share, 1.0)
        if now < self.late_s + AVERAGING_S:
            start, least = 0.0, 1.0
        load = prompt_load(slots, SPARE_DEVIATIONS + IDLE_DEVIATIONS * (1 - turns / (own + 1e-9)))
        prompt = everyone / pressure * load / slots + OWN_WEIGHT * (own - everyone)
        grown = 0.0 if use.backed_up else (1 + GROWTH) * shown * share + 1
        self.size = max(min(prompt * share + ROUNDING, grown), least)
        self.working_max = max(2 * start, WOKEN_EXCESS * turns * share / strain)
