"""A limit on a host's open sessions, idle ones included.

Where turns are short and users pause between them, the load comes from sessions that were admitted
long ago, and a quiet moment says nothing of the room for more. So the limit is the sessions that
have lately been open, over the pressure that they made.
"""

from __future__ import annotations

from math import exp, inf

from stoker.policy.aware.governor import CALM
from stoker.policy.aware.window import HANDFUL

AVERAGING_S = 60.0


class Population:
    def __init__(self) -> None:
        self.places = inf
        self._sessions = self._pressure = self._updated_s = 0.0

    def update(self, sessions: int, pressure: float, binding: bool, now: float) -> None:
        weight, self._updated_s = 1 - exp((self._updated_s - now) / AVERAGING_S), now
        self._sessions += weight * (sessions - self._sessions)
        self._pressure += weight * (pressure - self._pressure)
        self.places = inf
        if binding and self._pressure > CALM:
            self.places = max(self._sessions / self._pressure, HANDFUL) - sessions
