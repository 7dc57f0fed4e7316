"""A limit on a host's open sessions, idle ones included.

Where turns are short and users pause between them, the load comes from sessions that were admitted
long ago, and a quiet moment says nothing of the room for more. So the limit is the sessions that
have lately been open, over the pressure that they made.
"""

from __future__ import annotations

from math import inf

from experiments.old_policy.estimates import Average, FleetAverage
from experiments.old_policy.governor import CALM
from experiments.old_policy.places import HANDFUL

AVERAGING_S = 60.0


class Population:
    def __init__(self) -> None:
        self.places = inf
        self._sessions = FleetAverage(AVERAGING_S)
        self._pressure = Average(AVERAGING_S)

    def update(
        self, sessions: int, share: float, pressure: float, binding: bool, now: float
    ) -> None:
        usual = self._sessions.update(sessions, share, now)
        pressure = self._pressure.update(pressure, now)
        self.places = inf
        if binding and pressure > CALM:
            self.places = max(usual * share / pressure, HANDFUL) - sessions
