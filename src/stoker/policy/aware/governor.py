"""Finds by feedback how many agents the fleet can run at once.

A quick loop moves the budget of agents to keep the busiest pool at a target load. A slow loop moves
that target to keep late short steps rare, so a burst may run hotter than a lasting overload.
"""

from __future__ import annotations

from collections.abc import Sequence
from math import exp

from stoker.config import SANDBOX_POOL
from stoker.policy.aware.tuning import Tuning
from stoker.policy.interface import Setting
from stoker.protocol.signals import Directive, Instance, Load, Summary

AGENTS_MIN = 64
"""So many may always run."""
TARGET_MIN = 0.55


class Governor:
    def __init__(self, tuning: Tuning) -> None:
        self._tuning = tuning
        self._target = tuning.lane_target
        self._level: float | None = None
        self._updated_s = 0.0

    def direct(
        self, summaries: Sequence[Summary], instances: Sequence[tuple[Instance, Load]], now: float
    ) -> Directive:
        # A host that is not heard is assumed to be like the others.
        heard = sum(summary.share for summary in summaries) or 1.0
        running = sum(summary.running_agents for summary in summaries) / heard
        held = any(s.gated_agents or s.waiting_sessions for s in summaries)
        rates = [s.admissions_per_s for s in summaries if s.admissions_per_s is not None]
        elapsed_s, self._updated_s = min(now - self._updated_s, 5.0), now
        short_per_s = sum(summary.short_per_s for summary in summaries) / heard
        late_per_s = sum(load.late_per_s for _, load in instances)
        self._move_target(late_per_s / max(short_per_s, 1.0), elapsed_s)
        pressure = self._pressure(instances)
        return Directive(
            running_agents_max=self._budget(pressure, running, held, elapsed_s),
            admissions_per_s=sum(rates) if rates else None,
            running_agents=round(running),
            pressure=pressure,
            extra={"target": self._target},
        )

    def _move_target(self, late_share: float, elapsed_s: float) -> None:
        error = max(1 - late_share / self._tuning.late_target, -2.0)
        target = self._target + self._tuning.late_gain * error * elapsed_s
        self._target = max(TARGET_MIN, min(target, self._tuning.lane_target))

    def _pressure(self, instances: Sequence[tuple[Instance, Load]]) -> float:
        pools: dict[str, list[float]] = {}
        for instance, load in instances:
            sums = pools.setdefault(instance.pool, [0.0, 0.0])
            sums[0] += load.strain * instance.slots
            sums[1] += instance.slots * (1.0 if instance.pool == SANDBOX_POOL else self._target)
        return max((strain / bearable for strain, bearable in pools.values()), default=0.0)

    def _budget(self, load: float, running: float, held: bool, elapsed_s: float) -> float | None:
        """None: no limit is in sight."""
        tuning = self._tuning
        if load < 0.5:
            self._level = None
            return None
        error = max(1 - load, -2.0)
        if self._level is None or (error > 0 and not held):
            self._level = running
        level = self._level * exp(tuning.gain * error * (1 + 8 * abs(error)) * elapsed_s)
        self._level = max(running / (1 + tuning.windup), min(level, running * 1.05))
        headroom = tuning.kp * error + 4 * max(error - 0.1, 0.0) ** 2
        return max(self._level * (1 + headroom), AGENTS_MIN)


class AwarePlanner:
    def __init__(self, setting: Setting) -> None:
        self._speed = setting.speed
        self._governor = Governor(Tuning.read(setting.options))

    def plan(
        self,
        summaries: Sequence[Summary],
        instances: Sequence[tuple[Instance, Load]],
        last: Directive | None,
        now: float,
    ) -> Directive:
        return self._governor.direct(summaries, instances, now * self._speed)
