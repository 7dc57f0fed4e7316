"""How long a silence must last before it is taken for a death."""

from collections import deque

REMEMBERED_S = 30.0
SAME_SCARE_S = 1.0
FACTOR_MAX = 8


class Patience:
    """Acting on a silence moves work, which loads the machines, which makes more silences.

    A scare is a silence that ended by itself after half the wait or more. Starved machines give
    scares before they cause a wrong guess, so each recent one after the first doubles the wait.
    One alone is what a real pause looks like.
    """

    def __init__(self, base_s: float) -> None:
        self._base_s = base_s
        self._scares_s: deque[float] = deque(maxlen=FACTOR_MAX)

    def heard_after(self, silent_s: float, now: float) -> None:
        """Something has spoken again, without having restarted."""
        if 2 * silent_s < self._base_s or 2 * silent_s < self.limit_s(now):
            return
        if not self._scares_s or now - self._scares_s[-1] > SAME_SCARE_S:
            self._scares_s.append(now)

    def limit_s(self, now: float) -> float:
        recent = sum(now - at_s < REMEMBERED_S for at_s in self._scares_s)
        return self._base_s * min(1 << max(recent - 1, 0), FACTOR_MAX)
