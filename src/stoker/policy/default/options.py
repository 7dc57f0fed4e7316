"""`policy_options`: each one, set to 0, takes a mechanism away, to measure what it is worth."""

from collections.abc import Mapping
from dataclasses import dataclass, fields

from stoker.errors import ConfigError


@dataclass(frozen=True, slots=True)
class Options:
    door: float = 1
    gate: float = 1
    routing: float = 1
    sharing: float = 1
    tables: float = 1
    weights: float = 1
    dependencies: float = 1
    consumers: float = 1
    directives: float = 1
    cold: float = 1e9
    crowd: float = 1
    horizon: float = 1400
    toll: float = 10
    scarce: float = 0
    smooth: float = 0.5
    backlog: float = 2
    memory: float = 0.8
    power: float = 3
    slots: float = 1.5
    lane: float = 0.03
    span: float = 100
    g_box: float = 1
    g_slots: float = 0.88
    g_fill: float = 1.2
    g_back: float = 0.35
    g_cold: float = 15
    over: float = 1.3
    g_hot: float = 0.7
    g_tight: float = 0.95
    g_harm: float = 0.15
    long: float = 600
    again: float = 150
    g_waste: float = 0.15
    g_busy: float = 0.85

    priority: float = 1
    migration: float = 1
    lifetime: float = 1
    slicing: float = 1
    yielding: float = 1
    refreshing: float = 1

    @classmethod
    def read(cls, options: Mapping[str, float]) -> "Options":
        known = [field.name for field in fields(cls)]
        for name in options.keys() - known:
            raise ConfigError(f"policy_options: remove `{name}`. The keys are {', '.join(known)}")
        return cls(**options)
