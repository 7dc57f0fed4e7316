"""Finds by feedback how many agents the fleet can run at once.

A quick loop moves the budget of agents to keep the busiest pool at a target load. A slow loop moves
that target to keep late short steps rare, so a burst may run hotter than a lasting overload.
"""

from __future__ import annotations

from collections.abc import Sequence
from math import exp

from experiments.old_policy.signals import Directive, Instance, Load, Summary
from stoker.config import SANDBOX_POOL
from stoker.policy.interface import Setting

AGENTS_MIN = 64
"""So many may always run."""
TARGET_MIN, TARGET_MAX = 0.4, 0.92
FILL_MIN = 0.8
"""Where contexts are large, one miss makes a step late even on an idle lane. So as the target nears
its least, the running agents' contexts are held to this share of the caches."""
IN_USE_MAX = 0.5
"""The share of the caches that running requests may hold. The rest is for the contexts that are
between two steps. Once those are evicted, steps slow down, so more run and more is evicted."""
LATE_SHARE = 0.008
"""Of short steps. The promise allows 0.01."""
TARGET_GAIN = 0.0002
"""A second, while late steps are twice as common as that. It is quicker with the door shut."""
BUDGET_GAIN = 0.005
"""A second. Near thrashing 1% more agents give 4% more load, which shows some 25 s later."""
CALM = 0.5


class Governor:
    """The planner. A host that hears from no global controller runs one for itself."""

    def __init__(self, setting: Setting) -> None:
        self._speed = setting.speed
        self._target = TARGET_MAX
        self._level: float | None = None
        self._planned_s = 0.0

    def plan(
        self,
        summaries: Sequence[Summary],
        instances: Sequence[tuple[Instance, Load]],
        last: Directive | None,
        now: float,
    ) -> Directive:
        elapsed_s, self._planned_s = min((now - self._planned_s) * self._speed, 5.0), now
        # A host that is not heard is assumed to be like the others.
        heard = sum(summary.share for summary in summaries) or 1.0
        running = sum(summary.running_agents for summary in summaries) / heard
        rates = [s.admissions_per_s for s in summaries if s.admissions_per_s is not None]
        limited = bool(rates) or any(summary.gated_agents for summary in summaries)
        late = _late_share(summaries, [load for _, load in instances], heard)
        change = TARGET_GAIN * (4 if rates else 1) * max(1 - late / LATE_SHARE, -2.0) * elapsed_s
        self._target = max(TARGET_MIN, min(self._target + change, TARGET_MAX))

        pressure, strain = self._pressure(instances)
        return Directive(
            running_agents_max=self._budget(pressure, running, limited, elapsed_s),
            admissions_per_s=sum(rates) if rates else None,
            running_agents=round(running),
            pressure=pressure,
            strain=strain,
            places_taken=sum(summary.places_taken for summary in summaries) / heard,
            # All or none: a host that alone kept its gate would get nothing of the budget.
            repairing=2 * sum(s.share for s in summaries if s.repairing) >= heard,
        )

    def _pressure(self, instances: Sequence[tuple[Instance, Load]]) -> tuple[float, float]:
        """The busiest pool's load over its target, and the highest load of any pool."""
        pools: dict[str, list[float]] = {}
        for instance, load in instances:
            sums = pools.setdefault(instance.pool, [0.0, 0.0, 0.0, 0.0])
            sums[0] += instance.slots
            sums[1] += instance.slots * load.strain
            sums[2] += instance.slots * load.cache_fill
            sums[3] += instance.slots * load.cache_in_use
        memory = (TARGET_MAX - self._target) / (TARGET_MAX - TARGET_MIN) / FILL_MIN
        pressure = highest = 0.0
        for pool, (slots, strain, fill, in_use) in pools.items():
            target = 1.0 if pool == SANDBOX_POOL else self._target
            pressure = max(
                pressure, max(strain / target, fill * memory, in_use / IN_USE_MAX) / slots
            )
            highest = max(highest, strain / slots)
        return pressure, highest

    def _budget(
        self, pressure: float, running: float, limited: bool, elapsed_s: float
    ) -> float | None:
        """None: no limit is in sight."""
        if pressure < CALM:
            self._level = None
            return None
        error = max(1 - pressure, -2.0)
        if self._level is None or (error > 0 and not limited):
            self._level = running
        level = self._level * exp(BUDGET_GAIN * error * (1 + 8 * abs(error)) * elapsed_s)
        # Tied to what really runs, so that it does not wind up while the gate cannot follow.
        self._level = max(0.8 * running, min(level, 1.05 * running))
        headroom = 0.1 * error + 4 * max(error - 0.1, 0.0) ** 2
        return max(self._level * (1 + headroom), AGENTS_MIN)


def _late_share(summaries: Sequence[Summary], loads: Sequence[Load], heard: float) -> float:
    """Fewer agents cure neither a wait at the gate nor a context that went cold over lunch, so only
    so much of that lateness counts. Short turns are shed only by refusing sessions, which is worth
    it for the promise alone: there a step is judged by its service time, not its warm time."""
    short = max(sum(summary.short_per_s for summary in summaries) / heard, 1.0)
    gated = sum(summary.gated_short_per_s for summary in summaries) / heard
    incurable = gated + sum(load.late_resuming_per_s for load in loads)
    late = sum(load.late_per_s for load in loads) + min(incurable, 0.6 * LATE_SHARE * short)
    overdue = sum(load.overdue_per_s for load in loads) + min(gated, 0.6 * LATE_SHARE * short)
    long = sum(summary.long_share * summary.share for summary in summaries) / heard
    return (long * late + (1 - long) * overdue) / short
