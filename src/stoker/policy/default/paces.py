"""How fast an instance is, for the global controller to compare within its pool.

A mean over many steps finds an instance that has always been a little slow. A sudden change is
found apart from that, within a few steps. journal/slow-instances.md has the measurements.
"""

from collections import deque
from dataclasses import dataclass
from math import exp, log, sqrt

from stoker.policy.default.estimates import Mean
from stoker.policy.interface import Job
from stoker.policy.queues import KeyedHeap

CHANGE = 2.0
"""A pace that has changed by this factor is learnt anew."""
RATIO_MAX = 6.0
"""Run times have a heavy tail, so none counts as more than this far from what was expected."""
PACE_MIN_S = 0.1
"""Shorter runs say more about the runtime than about the sandbox."""
PROOF = 10.0
"""The log likelihood ratio that shows a change. Independent runs reach it by chance less than once
in 22,000."""
ODD_AFTER_CHANGE, ODD_PRIOR, ODD_MIN, ODD_MAX = 0.85, 0.2, 0.02, 0.4
"""The share of runs that are off by `CHANGE`: after a change, and what is assumed with none."""
SLOW_REPLIES, QUICK_REPLIES = 6, 2
"""So many in a row show a model server's change. A slow reply may only have waited, but a quick
one cannot lie."""
REST_MIN_S, REST_SHARE, REST_S = 2.0, 0.1, 15.0
"""Probes are apart by the first, and by that share of the time for which the instance has been
slow. They are never apart by more than the last for each time over that its steps take."""
PROBES_MAX = 16


class Probes:
    """The steps that a slow instance asks for, to show when it has recovered. It asks for one now
    and then, and for twice as many after each quick one."""

    def __init__(self) -> None:
        self.left = 0
        self._slow, self._since_s, self._asked_s, self._count = 1.0, 0.0, 0.0, 1

    def judged(self, slow: float, now: float) -> None:
        """The global controller takes it for this many times slower than its pool."""
        rest_s = min(REST_MIN_S + REST_SHARE * (now - self._since_s), REST_S * (slow - 1))
        if slow == 1:
            self.left, self._since_s, self._asked_s, self._count = 0, now, now, 1
        elif not self.left and now >= self._asked_s + rest_s:
            self.left = 1
        self._slow = slow

    def took(self, now: float) -> None:
        if self.left:
            self.left, self._asked_s = self.left - 1, now

    def saw(self, is_quick: bool) -> None:
        self._count = min(2 * self._count, PROBES_MAX) if is_quick and self._slow > 1 else 1
        self.left = self._count if self._count > 1 else min(self.left, 1)

    def wanted(self, steps: int) -> int:
        """For `Load.probes`, when it has this many steps."""
        return self.left and steps + self.left


class ReplyPace:
    """A model server's: its quicker replies' times over what the pool's costs say."""

    def __init__(self) -> None:
        self.value = 1.0
        self.probes = Probes()
        self._kept: deque[float] = deque(maxlen=24)
        self._odd: list[float] = []
        """The latest replies, if all of them were far slower, or all far quicker."""

    def keep(self, ratio: float) -> None:
        """Of the clearest reply in a while."""
        self._kept.append(ratio)
        self.value = sorted(self._kept)[len(self._kept) // 5]

    def saw(self, ratio: float) -> None:
        """Of every reply that did not wait long."""
        is_slow, is_quick = ratio > CHANGE * self.value, CHANGE * ratio < self.value
        self.probes.saw(is_quick)
        if self._odd and (self._odd[0] > self.value) != is_slow:
            self._odd = []
        self._odd = [*self._odd, ratio] if is_slow or is_quick else []
        if len(self._odd) >= (SLOW_REPLIES if is_slow else QUICK_REPLIES):
            self._kept.clear()
            for each in self._odd:
                self.keep(each)
            self._odd = []


@dataclass(slots=True, eq=False)
class _Run:
    is_probe: bool
    """It could have run anywhere. What a session expects of its methods follows their sandbox."""
    ratio: float = RATIO_MAX**2


class _Watch:
    """A CUSUM test of whether runs have come to take over `factor` times the pace, or under it."""

    def __init__(self, factor: float) -> None:
        self.factor = factor
        self.due: KeyedHeap[_Run] = KeyedHeap()
        self._odd, self._evidence = Mean(400, ODD_PRIOR), 0.0
        self._odd.count = 10

    def shows_change(self, is_odd: bool) -> bool:
        usual = min(max(self._odd.value, ODD_MIN), ODD_MAX)
        odds = ODD_AFTER_CHANGE / usual if is_odd else (1 - ODD_AFTER_CHANGE) / (1 - usual)
        self._evidence = max(self._evidence + log(odds), 0.0)
        self._odd.add(is_odd)
        return self._evidence > PROOF


class RunPace:
    """A sandbox's: its run times over what the hosts expected.

    A run is scored at times that are fixed when it starts. Scored at its end, a sandbox that gets
    no new work would show only its longest runs, look slow, and so get no new work.
    """

    def __init__(self) -> None:
        self.probes = Probes()
        self._running: dict[Job, _Run] = {}
        self._watched: dict[tuple[str, bool], Job] = {}
        """One tool and one method of each session, whose runs tend to be long together."""
        self._begin(0.0)

    def _begin(self, guess: float) -> None:
        self._guess, self._level = guess, guess or 1.0
        self._logs, self._squares = Mean(400), Mean(400)
        self._due: KeyedHeap[_Run] = KeyedHeap()
        self._slower, self._quicker = _Watch(CHANGE), _Watch(1 / CHANGE)

    def started(self, job: Job, now: float) -> None:
        if (expected_s := job.hint.expected_s) > PACE_MIN_S:
            self._running[job] = run = _Run(job.movable)
            self._due.put(run, now + RATIO_MAX * expected_s)
            if self._watched.setdefault((job.session, run.is_probe), job) is job:
                if run.is_probe:
                    self.probes.took(now)
                for watch in self._slower, self._quicker:
                    watch.due.put(run, now + watch.factor * self._level * expected_s)

    def ended(self, job: Job, service_s: float | None) -> None:
        if (run := self._running.pop(job, None)) is None:
            return
        if self._watched.get(key := (job.session, run.is_probe)) is job:
            del self._watched[key]
        if service_s is None:
            for due in self._due, self._slower.due, self._quicker.due:
                due.discard(run)
        else:
            run.ratio = service_s / job.hint.expected_s

    def read(self, now: float) -> tuple[float, float]:
        """The pace, and the factor of three standard errors."""
        self._look_for_change(now)
        while self._due and self._due.peek()[0] <= now:
            logged = log(max(1 / RATIO_MAX, min(self._due.pop().ratio, RATIO_MAX)))
            self._logs.add(logged)
            self._squares.add(logged * logged)
        count, mean = self._logs.count, self._logs.value
        if count < 8:
            return self._guess, 1.0
        self._level = exp(mean)
        return exp(mean), exp(3 * sqrt(max(self._squares.value - mean * mean, 0.05) / count))

    def _look_for_change(self, now: float) -> None:
        slower, quicker, level = self._slower, self._quicker, self._level
        while slower.due and slower.due.peek()[0] <= now:
            if slower.shows_change(slower.due.pop().ratio > CHANGE * level):
                return self._begin(min(1.5 * CHANGE * level, RATIO_MAX))
        while quicker.due and quicker.due.peek()[0] <= now:
            run = quicker.due.pop()
            is_quick = CHANGE * run.ratio < level
            if run.is_probe:
                self.probes.saw(is_quick)
            if quicker.shows_change(is_quick):
                return self._begin(0.0)
        return None
