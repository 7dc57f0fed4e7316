"""Small running estimates."""

from math import exp, sqrt


class Mean:
    """The plain mean at first, and then an exponential one over about `span` samples."""

    __slots__ = ("count", "span", "value")

    def __init__(self, span: int, prior: float = 0.0) -> None:
        self.span = span
        self.value = prior
        self.count = 0

    def add(self, sample: float, weight: float = 1.0) -> None:
        if self.count < self.span:
            self.count += 1
        self.value += weight * (sample - self.value) / self.count


class Quantile:
    """Follows a quantile of positive samples, by a small step towards each."""

    __slots__ = ("count", "share", "value")

    def __init__(self, share: float) -> None:
        self.share = share
        self.value = 0.0
        self.count = 0

    def add(self, sample: float) -> None:
        self.value, self.count = self.value or sample, self.count + 1
        gain = max(0.05, 5 / sqrt(self.count + 24) / (1 + self.count / 200))
        self.value *= exp(gain * (self.share - (sample < self.value)))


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
