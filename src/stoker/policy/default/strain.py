"""Keeps account of a pool's late short steps, so that admission can steer by the promise itself.

The limit alone cannot: what a fleet bears beyond it depends on the work. See
journal/bugs/overload-was-not-met-by-refusing.md.
"""

from math import exp, log

from stoker.protocol.signals import Demand

ALLOWED = 0.0075
"""The promise allows 1%, but hosts cannot see every wait in an engine."""
SPAN_S = 300.0
"""Late steps beyond the allowance for this long make the strain 1."""
SAVED, OWED = 0.5, 2.0
"""The account's bounds, in spans. So the strain is gone ten minutes after the last late step."""
RISE_MAX = 10.0
"""A fault of a few seconds, which makes every step late, must not use up the whole account."""
STEPS_PER_S_MIN = 1.0
"""Among fewer short steps, one that is late says little."""
PAUSE_AT_MIN, PAUSE_AT_MAX = 0.6, 1.5
"""At the most, sandboxes take as many agents as they would with no pauses, and so none pauses."""
FALLING_S, RISING_S = 100.0, 2500.0
"""The least times in which that share changes by a factor of e."""


class Headroom:
    """Finds how full sandboxes may be, where their queues cannot tell short calls from long ones.

    While a queue makes no short step late, it is the best place to wait, since no slot stands idle.
    Otherwise agents must wait after their long calls. See journal/pauses.md.
    """

    def __init__(self) -> None:
        self._share, self._read_s = PAUSE_AT_MAX, 0.0

    def update(self, demand: Demand, pressure: float, now: float) -> float:
        elapsed_s, self._read_s = min(now - self._read_s, 2.0), now
        bearable = max(demand.bearable_per_s, ALLOWED * STEPS_PER_S_MIN)
        over = log((demand.late_per_s * (pressure > PAUSE_AT_MIN) + 1e-9) / bearable)
        rate = min(over, 1.0) / FALLING_S if over > 0 else max(over, -1.0) / RISING_S
        self._share = min(max(self._share * exp(-rate * elapsed_s), PAUSE_AT_MIN), PAUSE_AT_MAX)
        return self._share


class Strain:
    def __init__(self) -> None:
        self._owed = 0.0
        self._read_s: float | None = None

    def update(self, demand: Demand, now: float) -> float:
        elapsed_s, self._read_s = 0.0 if self._read_s is None else now - self._read_s, now
        allowed = ALLOWED * max(demand.short_per_s, STEPS_PER_S_MIN)
        over = min(demand.missed_per_s / allowed - 1, RISE_MAX)
        self._owed = min(max(self._owed + over * elapsed_s / SPAN_S, -SAVED), OWED)
        return min(max(self._owed, 0.0), 1.0)
