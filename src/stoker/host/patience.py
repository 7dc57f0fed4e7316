"""How long a silence must last before it is taken for a death."""

from collections import deque

REMEMBERED_S = 30.0
SAME_MISTAKE_S = 1.0
FACTOR_MAX = 8


class Patience:
    """Acting on a silence moves work, which loads the machines, which makes more silences. So each
    recent wrong guess after the first doubles the wait. One alone is what a real pause looks like.
    """

    def __init__(self, base_s: float) -> None:
        self._base_s = base_s
        self._mistakes_s: deque[float] = deque(maxlen=FACTOR_MAX)

    def came_back(self, now: float) -> None:
        """Something that was taken for dead has spoken again, without having restarted."""
        if not self._mistakes_s or now - self._mistakes_s[-1] > SAME_MISTAKE_S:
            self._mistakes_s.append(now)

    def limit_s(self, now: float) -> float:
        recent = sum(now - at_s < REMEMBERED_S for at_s in self._mistakes_s)
        return self._base_s * min(1 << max(recent - 1, 0), FACTOR_MAX)
