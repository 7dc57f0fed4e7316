"""What a model server's controller reports about it."""

from __future__ import annotations

from experiments.old_policy import SHORT_S
from experiments.old_policy.estimates import Mean, Rate
from experiments.old_policy.keeper import Keeper
from experiments.old_policy.lane import Lane
from experiments.old_policy.signals import Instance, Load

BACKLOG_SPAN_S = 40.0
"""A backlog counts as load that is to be served within this time."""
SLOWED, LATE = 1.3, 3.0
"""Times a step's warm time."""
SLOTS_WEIGHT = 0.85
"""Full slots cost a short wait, and do not feed on themselves as a full lane does."""


class Gauges:
    def __init__(self, instance: Instance, lane: Lane, keeper: Keeper) -> None:
        self.last = Load(instance.name)
        self.predicted_hits = Mean(200)
        self.observed_hits = Mean(200)
        self._instance = instance
        self._lane = lane
        self._keeper = keeper
        self._late, self._late_resuming = Rate(30.0), Rate(30.0)
        self._overdue = Rate(30.0)
        self._slowed = Mean(100)
        self._slots_busy, self._in_use = Mean(10), Mean(10)

    def step_took(self, seconds: float, warm_s: float, service_s: float, resuming: bool) -> None:
        self._slowed.add(seconds > SLOWED * warm_s)
        if warm_s <= SHORT_S and seconds > LATE * warm_s:
            self._overdue.add(seconds > LATE * service_s)
            (self._late_resuming if resuming else self._late).add(1)

    def read(self, running: int, queued: int, waiting_s: float, in_use: float, now: float) -> Load:
        lane, keeper = self._lane, self._keeper
        backlog_s = lane.backlog_s(now) + max(waiting_s, 0.0)
        self._slots_busy.add((running + queued) / self._instance.slots)
        self._in_use.add(in_use if self._instance.cache_tokens else 0.0)
        # The lane's load is only an upper bound. It counts as far as steps are seen to suffer.
        credence = min(0.4 + 12 * self._slowed.value, 1.0)
        self.last = Load(
            self._instance.name,
            running=running,
            queued=queued,
            cache_fill=keeper.demand / keeper.mirror.capacity,
            prefill_busy=lane.busy,
            hit_rate_predicted=self.predicted_hits.value,
            hit_rate_observed=self.observed_hits.value,
            pace=lane.pace,
            pace_doubt=lane.pace_doubt,
            contexts=keeper.weight,
            backlog_s=backlog_s,
            prefill_s_per_byte=lane.prefill_s * keeper.tokens_per_byte,
            strain=max(
                (lane.busy + backlog_s / BACKLOG_SPAN_S) * credence,
                SLOTS_WEIGHT * self._slots_busy.value,
            ),
            late_per_s=self._late.update(now),
            late_resuming_per_s=self._late_resuming.update(now),
            overdue_per_s=self._overdue.update(now),
            cache_in_use=self._in_use.value,
        )
        return self.last
