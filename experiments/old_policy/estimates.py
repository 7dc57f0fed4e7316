"""Small running estimates."""

from __future__ import annotations

from math import exp, log2

BINS = 40
EDGES = [0.0, *(2 ** (n / 2 - 5) for n in range(BINS))]
"""From 1/32 to about 23,000, each 1.41 times the last."""
MEMORY = 4096


class Mean:
    """The plain mean at first, and then an exponential one over about `span` samples."""

    __slots__ = ("count", "span", "value")

    def __init__(self, span: int, prior: float = 0.0) -> None:
        self.span = span
        self.value = prior
        self.count = 0

    def add(self, sample: float) -> None:
        if self.count < self.span:
            self.count += 1
        self.value += (sample - self.value) / self.count


class Average:
    """A level's mean over about the last `span_s`, each reading weighted by how long it stood."""

    __slots__ = ("_read_s", "_weight", "span_s", "value")

    def __init__(self, span_s: float) -> None:
        self.span_s = span_s
        self.value = self._weight = 0.0
        self._read_s: float | None = None

    def update(self, level: float, now: float) -> float:
        weight = 0.0 if self._read_s is None else 1 - exp((self._read_s - now) / self.span_s)
        self._weight += weight * (1 - self._weight)
        self.value += (weight / self._weight if self._weight else 1.0) * (level - self.value)
        self._read_s = now
        return self.value


class FleetAverage:
    """An `Average` for the whole fleet, judging by one host's level and its share of the shards.
    It stays true when shards come and go."""

    __slots__ = ("_level", "_share")

    def __init__(self, span_s: float) -> None:
        self._level, self._share = Average(span_s), Average(span_s)

    def update(self, level: float, share: float, now: float) -> float:
        return self._level.update(level, now) / (self._share.update(share, now) + 1e-9)


class Least:
    """The least of recent samples. It creeps up, and once settled no single sample moves it far."""

    __slots__ = ("count", "value")

    def __init__(self) -> None:
        self.count = 0
        self.value = 0.0

    def add(self, sample: float) -> None:
        self.count += 1
        lowest = 0.8 * self.value if self.count > 32 else 1e-12
        self.value = max(lowest, min(sample, self.value * 1.001 or sample))


class Rate:
    """An amount a second, over about the last `span_s`."""

    __slots__ = ("_pending", "_read_s", "span_s", "value")

    def __init__(self, span_s: float) -> None:
        self.span_s = span_s
        self.value = 0.0
        self._pending = 0.0
        self._read_s: float | None = None

    def add(self, amount: float) -> None:
        self._pending += amount

    def update(self, now: float) -> float:
        if self._read_s is not None:
            self.value *= exp((self._read_s - now) / self.span_s)
        self.value += self._pending / self.span_s
        self._pending, self._read_s = 0.0, now
        return max(self.value, 0.0)


class Histogram:
    """Counts on a logarithmic scale. Old samples fade."""

    __slots__ = ("counts", "total")

    def __init__(self) -> None:
        self.counts = [0.0] * BINS
        self.total = 0.0

    def add(self, value: float) -> bool:
        """True when all counts were halved."""
        index = int(2 * log2(value) + 11) if value > EDGES[1] else 0
        self.counts[min(index, BINS - 1)] += 1
        self.total += 1
        if self.total < MEMORY:
            return False
        self.counts = [count / 2 for count in self.counts]
        self.total /= 2
        return True

    def quantile(self, share: float) -> float:
        wanted = share * self.total
        for index, count in enumerate(self.counts):
            if count > wanted:
                return EDGES[index] + (EDGES[index + 1] - EDGES[index]) * wanted / count
            wanted -= count
        return 0.0
