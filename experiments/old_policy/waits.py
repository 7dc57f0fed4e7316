"""How long one kind of wait lasts, and so what a context is worth while it goes on."""

from __future__ import annotations

from math import exp, log

from experiments.old_policy import SHORT_S
from experiments.old_policy.estimates import BINS, EDGES, Histogram, Mean

Ranks = tuple[tuple[float, float], ...]

SAMPLES_MIN = 8
RANK_STEP = 1.7
"""A rank that changes by less than this factor is not worth a message."""
RANK_MAX = 1.0
HORIZON_BINS = (1, 2, 4, 7, 12, 20)
RESIDUAL_MAX = 1.5
HABIT_SAMPLES_MAX = 40
ALIKE_SAMPLES = 20.0
"""Sessions are alike at a wait if it takes more runs than this to tell one from the rest."""
SETTLED_SAMPLES, UNWATCHED_RUNS = 1000, 7


class Habit:
    """One session's record at one kind of wait: log durations, less everyone's mean."""

    __slots__ = ("count", "total")

    def __init__(self) -> None:
        self.count = 0.0
        self.total = 0.0


class Waits:
    """A tool's runs, a parent's waits for its agents, or a person's pauses."""

    def __init__(self) -> None:
        self.typical_s = 0.0
        """The geometric mean. 0 until it is known."""
        self.mean_s = 0.0
        self.ranks: Ranks = ()
        self.unwatched = 0
        """The next so many runs would teach nothing: it is well known, and brief for everyone."""
        self._brief = False
        self._begun = 0.0
        self._scaled = Histogram()
        self._seconds = Mean(1000)
        self._logs = Mean(1000)
        self._variance = Mean(2000)
        self._between_sessions = Mean(2000)
        self._prior_samples = 1e9
        self._until_review = SAMPLES_MIN

    def factor(self, habit: Habit | None) -> float:
        """How many times as long as others this session takes, as far as history tells."""
        return exp(habit.total / (habit.count + self._prior_samples)) if habit else 1.0

    def began(self) -> None:
        self._begun += 1
        if self._brief:
            self.unwatched = UNWATCHED_RUNS

    def ended(self, seconds: float, habit: Habit | None = None) -> None:
        if self._scaled.add(seconds / self.factor(habit)):
            self._begun /= 2
        logged = log(seconds + 0.001)
        self._seconds.add(seconds)
        self._logs.add(logged)
        if habit is not None:
            residual = max(-RESIDUAL_MAX, min(logged - self._logs.value, RESIDUAL_MAX))
            if habit.count:
                self._variance.add(residual * residual)
                self._between_sessions.add(residual * habit.total / habit.count)
            if habit.count >= HABIT_SAMPLES_MAX:
                habit.count, habit.total = habit.count / 2, habit.total / 2
            habit.count += 1
            habit.total += residual
        self._until_review -= 1
        if self._until_review <= 0:
            self._review()

    def _review(self) -> None:
        most = 64 if self._brief else 512
        self._until_review = max(SAMPLES_MIN, min(int(self._scaled.total / 4), most))
        self.typical_s = exp(self._logs.value)
        self.mean_s = self._seconds.value
        between = max(self._between_sessions.value, 1e-6)
        self._prior_samples = max(self._variance.value / between - 1, 0.2)
        alike = self._prior_samples > ALIKE_SAMPLES or self.typical_s * exp(RESIDUAL_MAX) < SHORT_S
        self._brief = alike and self._scaled.total >= SETTLED_SAMPLES and self.mean_s < SHORT_S / 2
        unfinished = max(self._begun - self._scaled.total, 1.0)
        self.ranks = ranks_by_age(self._scaled.counts, unfinished)


def ranks_by_age(counts: list[float], unfinished: float) -> Ranks:
    """At each age, the most hits per second held that any holding time gives: the Gittins index.

    Waits that have not ended count as endless, since some never do.
    """
    alive = [unfinished] * (BINS + 1)
    held = [0.0] * (BINS + 1)
    for n in reversed(range(BINS)):
        alive[n] = alive[n + 1] + counts[n]
        held[n] = held[n + 1] + (EDGES[n + 1] - EDGES[n]) * (alive[n] + alive[n + 1]) / 2
    ranks: list[tuple[float, float]] = []
    for n in range(BINS):
        # One imagined hit at twice the age keeps ranks falling smoothly where samples run out.
        best = 1 / (alive[n] + 1) / (2 * EDGES[n + 1] + 1)
        for bins in HORIZON_BINS:
            end = min(n + bins, BINS)
            best = max(best, (alive[n] - alive[end]) / (held[n] - held[end]))
        best = min(best, RANK_MAX)
        if not ranks or not 1 / RANK_STEP < best / ranks[-1][1] < RANK_STEP:
            ranks.append((EDGES[n], best))
    return tuple(ranks)
