"""The options of `aware`."""

from __future__ import annotations

from collections.abc import Mapping
from dataclasses import dataclass, fields

from stoker.errors import ConfigError

SHORT_S = 2.0
"""A step of at most this long is short."""
LATE = 3.0
"""A short step that takes more than this many times as long as it needs is late."""


@dataclass(frozen=True, slots=True)
class Tuning:
    door: float = 1
    gate: float = 1
    lifetime: float = 1
    routing: float = 1
    priority: float = 1
    migration: float = 1
    slicing: float = 1
    rewarming: float = 1
    refreshing: float = 1
    sharing: float = 8
    directives: float = 1

    allowance: float = 0.15
    steps_q: float = 0.2
    lane_target: float = 0.92
    gain: float = 0.005
    kp: float = 0.1
    over: float = 0.04
    hyst: float = 0.01
    first_soft: float = 0.1
    first_hard: float = 0.1
    turn_soft: float = 0.0
    turn_hard: float = 0.04
    agent_hard: float = 0.2
    long_soft: float = 0.1
    long_hard: float = 0.2
    hold_min: float = 10.0
    windup: float = 0.25
    own: float = 0.8
    late_target: float = 0.008
    late_gain: float = 0.0002
    door_held: float = 0.12
    door_keep: float = 0.6
    mem_w: float = 5.0
    count_w: float = 0.25
    move_s: float = 0.15
    slice_k: float = 0.6
    keep_share: float = 0.0
    rewarm_ratio: float = 4.0
    rewarm_busy: float = 0.6
    rewarm_min: float = 0.01
    margin: float = 0.035
    spare: float = 0.09
    size_pow: float = -0.4
    reserve_z: float = 1.5
    fresh_s: float = 20.0
    lead: float = 0.4
    small_w: float = 1.0
    short_inside: float = -0.1
    box_tau: float = 8.0

    @classmethod
    def read(cls, options: Mapping[str, float]) -> Tuning:
        known = [field.name for field in fields(cls)]
        for name in options:
            if name not in known:
                raise ConfigError(f"policy_options: `{name}` is not one of {', '.join(known)}")
        return cls(**options)
