"""How long a silence must last before it is taken for a death."""

from collections import deque
from math import inf

REMEMBERED_S = 30.0
SAME_SCARE_S = 1.0
FACTOR_MAX = 8
MARGIN = 1.5
LATE_S = 0.4
"""A longer gap between two heartbeats is late."""
LATE_HEARTBEATS, RECOVERED_S = 3, 5.0
NEAR_MISS_S = 1.0
"""A late heartbeat that still comes within this is how starvation begins. One may be an
election."""


class OverloadDetector:
    """Whether a host is short of CPU or of a quick ledger, as its heartbeats show.

    One that is starved is late again and again. One that is paused or cut off is late once, and
    then as prompt as before. Only the first kind deserves `FailureDetector`.
    """

    def __init__(self) -> None:
        self._prompt_s = 0.0
        """The clock of the other fields. It runs only while heartbeats are on time."""
        self._late_s = deque([-inf] * LATE_HEARTBEATS, maxlen=LATE_HEARTBEATS)
        self._near_misses_s = deque([-inf] * 2, maxlen=2)
        self._busy_s = -inf

    def on_heartbeat(self, gap_s: float) -> None:
        if gap_s > LATE_S:
            self._late_s.append(self._prompt_s)
            if gap_s < NEAR_MISS_S:
                self._near_misses_s.append(self._prompt_s)
        else:
            self._prompt_s += gap_s

    def on_work(self, gap_s: float, cpu_s: float) -> None:
        """A process that computed through a gap was not absent, so once is enough."""
        if gap_s > LATE_S and 2 * cpu_s > gap_s:
            self._busy_s = self._prompt_s

    @property
    def overloaded(self) -> bool:
        now, sign_s = self._prompt_s, max(self._busy_s, self._near_misses_s[0])
        return now - self._late_s[0] < RECOVERED_S or now - sign_s < REMEMBERED_S


class FailureDetector:
    """Acting on a silence moves work, which loads the machines, which makes more silences.

    A scare is a silence that ended by itself after half the wait or more. Starved machines give
    scares before they cause a wrong guess, so each recent one after the first doubles the wait.
    One alone is what a real pause looks like. As scares are forgotten, the wait stays above the
    silences that it has lately sat out.
    """

    def __init__(self, base_s: float) -> None:
        self._base_s = base_s
        self._scares_s: deque[float] = deque(maxlen=FACTOR_MAX)
        self._longest_s, self._longest_at_s = 0.0, -inf

    def heard_after(self, silent_s: float, now: float) -> None:
        """Something has spoken again, without having restarted."""
        if 2 * silent_s < self._base_s:
            return
        limit_s, aged = self.limit_s(now), now - self._longest_at_s > REMEMBERED_S / 2
        if silent_s <= limit_s and (aged or silent_s >= self._longest_s):
            self._longest_s, self._longest_at_s = silent_s, now
        if 2 * silent_s < limit_s:
            return
        if not self._scares_s or now - self._scares_s[-1] > SAME_SCARE_S:
            self._scares_s.append(now)

    def limit_s(self, now: float) -> float:
        recent = sum(now - at_s < REMEMBERED_S for at_s in self._scares_s)
        doubled_s = self._base_s * (1 << max(recent - 1, 0))
        lately_s = MARGIN * self._longest_s if now - self._longest_at_s < REMEMBERED_S else 0.0
        return min(max(doubled_s, lately_s), self._base_s * FACTOR_MAX)
