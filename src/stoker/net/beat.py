"""The beat of the wall clock on which busy hosts commit.

A result that reaches such a host between two beats only waits there. So busy nodes send theirs
together, just before a beat, and every process on the way wakes once for all of them. Clocks that
disagree cost a step at most one beat.
"""

BEAT_S = 0.01
"""At the cluster's speed 1."""
LONG_BEATS = 10
"""Only what has taken this long may wait for a beat, so nothing is slowed by over a tenth."""
LEAD_BEATS = 0.3
"""The time that a batch of results needs to reach its hosts."""


class Beat:
    def __init__(self, speed: float) -> None:
        self._period_s = BEAT_S / speed
        self._lead_s = LEAD_BEATS * self._period_s
        self.long_s = LONG_BEATS * self._period_s

    def to_batch_s(self, wall: float) -> float:
        """From then until a batch is next sent."""
        return -(wall + self._lead_s) % self._period_s

    def hold_s(self, wall: float) -> float:
        """How long a result should wait. One that just missed a batch may still make its beat."""
        wait_s = self.to_batch_s(wall)
        return wait_s if wait_s < self._period_s - self._lead_s else 0.0
