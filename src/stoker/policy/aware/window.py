"""A limit on a host's working turns, for where the feedback on agents is too slow or too coarse:
a crowd at a cold door, and a fleet of a few slots."""

from __future__ import annotations

from math import exp, inf

from stoker.policy.fleet import Fleet
from stoker.protocol.signals import Directive

HANDFUL = 6
"""So many turns may always work."""
SETTLING_S = 2.0
FEW_TURNS = 64
FEW_TURNS_PRESSURE = 0.7
"""A small fleet needs more of its slots free than a large one, to keep short steps prompt."""


class Window:
    def __init__(self, fleet: Fleet) -> None:
        self.turns = 0
        """Those that have taken a step. A session that opens and waits takes no place."""
        self._fleet = fleet
        self._size = inf
        self._settled = 0.0
        self._pressure = 0.0
        self._updated_s = 0.0

    @property
    def places(self) -> float:
        return self._size - self.turns

    def update(self, directive: Directive, share: float, now: float) -> None:
        """It starts at half the largest pool's slots, and at most doubles each few seconds."""
        weight, self._updated_s = 1 - exp((self._updated_s - now) / SETTLING_S), now
        self._settled += weight * (self.turns - self._settled)
        self._pressure += weight * (directive.pressure - self._pressure)
        pools = self._fleet.pools.values()
        slots = max((sum(member.instance.slots for member in pool) for pool in pools), default=0)
        growth, least = 2.0, float(HANDFUL)
        crowded = self._pressure > FEW_TURNS_PRESSURE / 2 and directive.running_agents >= HANDFUL
        if crowded and self._settled < FEW_TURNS * share:
            growth, least = max(FEW_TURNS_PRESSURE / self._pressure, 0.8), max(HANDFUL * share, 1.0)
        self._size = max(least, slots / 2 * share, self._settled * growth)
