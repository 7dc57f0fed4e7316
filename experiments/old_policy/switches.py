"""`policy_options`: each one, set to 0, takes a mechanism away, to measure what it is worth."""

from __future__ import annotations

from collections.abc import Mapping
from dataclasses import dataclass, fields

from stoker.errors import ConfigError


@dataclass(frozen=True, slots=True)
class Switches:
    door: bool = True
    gate: bool = True
    directives: bool = True
    routing: bool = True
    sharing: bool = True
    priority: bool = True
    migration: bool = True
    lifetime: bool = True
    slicing: bool = True
    rewarming: bool = True
    refreshing: bool = True

    @classmethod
    def read(cls, options: Mapping[str, float]) -> Switches:
        known = [field.name for field in fields(cls)]
        for name, value in options.items():
            if name not in known or value not in (0, 1):
                names = ", ".join(known)
                raise ConfigError(f"policy_options: `{name} = {value}`: give 0 or 1 for {names}")
        return cls(**{name: bool(value) for name, value in options.items()})
