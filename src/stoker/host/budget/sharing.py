"""A host's gauge beside the others': what it would inherit, and whether to hand shards on."""

from collections.abc import Sequence
from statistics import fmean

from stoker.protocol.gauge import Gauge

Peer = tuple[int, Gauge]
"""A host's weight and its gauge."""

HAND_ON_BELOW = 0.4
"""A host with more room than this keeps its shards, however idle the others are."""
FULLER, TAKES_BELOW = 1.25, 0.85
"""A move costs its heir a replay, so none is made while the others are nearly full too."""
SHARE_MIN, CUT_MAX, RETURN = 1 / 8, 0.7, 1.15
SETTLE_REVIEWS, RETURN_REVIEWS = 5, 30


def inheritance(weight: int, others: Sequence[Peer]) -> tuple[int, float]:
    """The most bytes, and the most load, that the loss of any one host would bring this one."""
    whole = weight + sum(each for each, _ in others)
    parts = [(weight / (whole - its), gauge) for its, gauge in others]
    size = max((part * gauge.working_bytes for part, gauge in parts), default=0)
    return int(size), max((part * gauge.load for part, gauge in parts), default=0.0)


class Share:
    """The part of its usual weight that a host asks for. Shards are not equally busy, so the host
    that is much fuller than the others asks for fewer, long before it lags."""

    def __init__(self) -> None:
        self.value = 1.0
        self._fuller = self._emptier = 0
        """For how many reviews in a row it has been."""

    def review(self, own: Gauge, others: Sequence[Gauge], is_moving: bool) -> None:
        """While shards move, no gauge shows what their hosts will have."""
        fill = 1 - own.room + own.excess
        if own.load:  # One whose shards have kept moving since it started has yet to measure any.
            others = [each for each in others if each.load]
        usual = fmean([1 - each.room + each.excess for each in others] or [fill])
        is_fuller = own.room < HAND_ON_BELOW and fill > FULLER * usual and usual < TAKES_BELOW
        is_emptier = fill <= usual or RETURN * fill < 1 - HAND_ON_BELOW
        self._fuller = (self._fuller + 1) * (is_fuller and not is_moving)
        self._emptier = (self._emptier + 1) * (is_emptier and not is_moving)
        if self._fuller >= SETTLE_REVIEWS:
            self.value, self._fuller = max(self.value * max(usual / fill, CUT_MAX), SHARE_MIN), 0
        elif self._emptier >= RETURN_REVIEWS:
            self.value, self._emptier = min(self.value * RETURN, 1.0), 0
