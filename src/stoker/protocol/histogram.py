"""Counts on a logarithmic scale, which can be added to another node's."""

from math import log2

from msgspec import Struct, field

BINS = 40
EDGES = [0.0, *(2 ** (n / 2 - 5) for n in range(BINS))]
"""The bins' edges go from 1/32 to about 23,000, each 1.41 times the last."""


class Histogram(Struct, array_like=True):
    counts: list[float] = field(default_factory=lambda: [0.0] * BINS)
    unfinished: float = 0.0
    """Samples that have begun, and have no value yet."""

    @property
    def total(self) -> float:
        return sum(self.counts)

    @property
    def mean(self) -> float:
        middles = ((EDGES[n] + EDGES[n + 1]) / 2 * count for n, count in enumerate(self.counts))
        return sum(middles) / (self.total or 1.0)

    def add(self, value: float) -> None:
        self.counts[min(int(2 * log2(value) + 11), BINS - 1) if value > EDGES[1] else 0] += 1

    def merge(self, other: "Histogram", weight: float = 1.0) -> None:
        self.counts = [a + weight * b for a, b in zip(self.counts, other.counts, strict=True)]
        self.unfinished += weight * other.unfinished

    def quantile(self, share: float) -> float:
        """0 if it is empty."""
        wanted = share * self.total
        for n, count in enumerate(self.counts):
            if count > wanted:
                return EDGES[n] + (EDGES[n + 1] - EDGES[n]) * wanted / count
            wanted -= count
        return 0.0
