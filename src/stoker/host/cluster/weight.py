"""How large a share of the shards a host asks for. See journal/shares-of-shards.md."""

from collections import deque
from collections.abc import Sequence
from statistics import fmean, median_high

FULL_WEIGHT = 64
"""With a weight of 1, one of three hosts has under 1% of the work."""
SAMPLE_S = 1.0
LATE_S = 0.01
"""A step passes through its host's loop several times, so a longer lag shows in short steps."""
SLOWER = 4
MANY = 8
"""So many others can carry one host's work although they lag too, since each gets little of it."""
SLOW_SAMPLES, SAMPLES = 4, 6
REST_SAMPLES, REST_SAMPLES_MAX = 30, 480


class Weight:
    """A host's lag is how late its timers ring. One that lags while most others do not halves its
    weight, and doubles it again once it has kept up with them for a while.

    A host may keep up only because it has less to do. So each time that a return fails, it waits
    twice as long before it asks for that much again.
    """

    def __init__(self, now: float) -> None:
        self.value = FULL_WEIGHT
        self.lag_s = 0.0
        """The mean of the latest sample."""
        self._unexcused_s = 0.0
        self._ticks: list[tuple[float, float]] = []
        self._sampled_s = now
        self._slow = deque[bool](maxlen=SAMPLES)
        self._rested = 0
        self._rest, self._too_much = REST_SAMPLES, FULL_WEIGHT
        """The rest that it needs to return to the weight at which it was last slow."""
        self._returning = False

    @property
    def is_behind(self) -> bool:
        return sum(self._slow) >= SLOW_SAMPLES

    def on_tick(self, late_s: float, replay_s: float, now: float) -> bool:
        """Returns whether that has ended a sample. A pause, however long, spoils only one.

        A replay takes all spare time on purpose, so its CPU time is not held against the host."""
        self._ticks.append((max(late_s, 0.0), max(late_s - replay_s, 0.0)))
        if now < self._sampled_s + SAMPLE_S:
            return False
        self.lag_s, self._unexcused_s = map(fmean, zip(*self._ticks, strict=True))
        self._ticks, self._sampled_s = [], now
        return True

    def review(self, others_s: Sequence[float], has_surplus: bool = False) -> None:
        """Compare the latest sample with those of the hosts that ask for at least as much.
        One that asks for less may be prompt and yet have no room.

        A host that has yet to get down to its share does not ask for less."""
        usual_s = median_high(others_s or [self.lag_s])
        have_room = usual_s < LATE_S or len(others_s) >= MANY
        self._slow.append(have_room and self._unexcused_s > max(LATE_S, SLOWER * usual_s))
        keeps_up = self.lag_s <= max(LATE_S / SLOWER, 1.5 * usual_s)
        self._rested = self._rested + 1 if keeps_up else max(self._rested - 1, 0)
        if self.is_behind and self.value > 1 and not has_surplus:
            if self._returning:
                self._rest = min(2 * self._rest, REST_SAMPLES_MAX)
            self._too_much = self.value
            self._become(self.value // 2)
        elif self.value < FULL_WEIGHT:
            if self._rested >= (self._rest if 2 * self.value == self._too_much else REST_SAMPLES):
                self._become(2 * self.value)
        elif self._rested >= REST_SAMPLES_MAX:
            self._rest, self._returning = REST_SAMPLES, False

    def _become(self, value: int) -> None:
        self._returning, self.value, self._rested = value > self.value, value, 0
        self._slow.clear()
