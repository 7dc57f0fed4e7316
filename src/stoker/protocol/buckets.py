"""Samples counted in fixed buckets, as Prometheus's histograms are."""

from bisect import bisect_left

from msgspec import Struct

SLOWDOWNS = (1.02, 1.05, 1.1, 1.25, 1.5, 2.0, 3.0, 5.0, 10.0, 30.0, 100.0)
FIRST_TOKENS_S = (0.05, 0.1, 0.25, 0.5, 1.0, 2.0, 4.0, 8.0, 15.0, 30.0, 60.0, 180.0, 600.0)


class Buckets(Struct):
    bounds: tuple[float, ...] = ()
    counts: list[int] = []
    """The samples above the last bound and at most at this one, and then those above them all."""
    total: float = 0.0

    def __post_init__(self) -> None:
        self.counts = self.counts or [0] * (len(self.bounds) + 1)

    def add(self, value: float) -> None:
        self.counts[bisect_left(self.bounds, value)] += 1
        self.total += value
