"""Finds by feedback how many agents the fleet can run at once."""

from __future__ import annotations

from collections.abc import Iterable, Sequence
from math import exp

from stoker.config import SANDBOX_POOL
from stoker.policy.aware.tuning import Tuning
from stoker.policy.interface import Setting
from stoker.protocol.signals import Directive, Instance, Load, Summary

AGENTS_MIN = 64
"""So many may always run."""
BACKLOG_SPAN_S = 20.0
MODEL_SLOTS_TARGET = 0.95
SANDBOX_SLOTS_TARGET = 1.25
"""A sandbox orders its own queue by slack, and wastes no slot, so some queue there is welcome."""


def pressure(instances: Iterable[tuple[Instance, Load]], lane_target: float) -> float:
    """The busiest pool's load over what it can bear. Thrash shows as busy prefill lanes."""
    pools: dict[str, list[float]] = {}
    for instance, load in instances:
        sums = pools.setdefault(instance.pool, [0.0, 0.0, 0.0, 0.0])
        target = SANDBOX_SLOTS_TARGET if instance.pool == SANDBOX_POOL else MODEL_SLOTS_TARGET
        sums[0] += load.prefill_busy + load.backlog_s / BACKLOG_SPAN_S
        sums[1] += lane_target
        sums[2] += load.running + load.queued
        sums[3] += instance.slots * target
    return max((max(s[0] / s[1], s[2] / s[3]) for s in pools.values()), default=0.0)


class Governor:
    def __init__(self, tuning: Tuning) -> None:
        self._tuning = tuning
        self._level: float | None = None
        self._updated_s = 0.0

    def budget(self, load: float, running: float, held: float, now: float) -> float | None:
        """None: no limit is in sight."""
        tuning = self._tuning
        elapsed_s, self._updated_s = min(now - self._updated_s, 5.0), now
        if load < 0.5:
            self._level = None
            return None
        error = max(1 - load, -2.0)
        if self._level is None or (error > 0 and not held):
            self._level = running
        level = self._level * exp(tuning.gain * error * (1 + 8 * abs(error)) * elapsed_s)
        self._level = max(running / (1 + 5 * tuning.over), min(level, running * 1.05))
        headroom = tuning.kp * error + 4 * max(error - 0.1, 0.0) ** 2
        return max(self._level * (1 + headroom), AGENTS_MIN)


class AwarePlanner:
    def __init__(self, setting: Setting) -> None:
        self._speed = setting.speed
        self._tuning = Tuning.read(setting.options)
        self._governor = Governor(self._tuning)

    def plan(
        self,
        summaries: Sequence[Summary],
        instances: Sequence[tuple[Instance, Load]],
        last: Directive | None,
        now: float,
    ) -> Directive:
        # A host that has fallen silent is assumed to be like the others.
        heard = sum(summary.share for summary in summaries) or 1.0
        running = round(sum(summary.running_agents for summary in summaries) / heard)
        held = sum(summary.gated_agents for summary in summaries)
        rates = [s.admissions_per_s for s in summaries if s.admissions_per_s is not None]
        shut = any(summary.waiting_sessions for summary in summaries)
        load = pressure(instances, self._tuning.door_target if shut else self._tuning.lane_target)
        return Directive(
            running_agents_max=self._governor.budget(load, running, held, now * self._speed),
            admissions_per_s=sum(rates) if rates else None,
            running_agents=running,
            pressure=load,
        )
