"""`policy_options`: each one, set to 0, takes a mechanism away, to measure what it is worth.

Those that are 0 already are on trial.
"""

from collections.abc import Mapping
from dataclasses import dataclass, fields

from stoker.errors import ConfigError


@dataclass(frozen=True, slots=True)
class Options:
    admission: float = 1
    holding: float = 1
    routing: float = 1
    sharing: float = 1
    tables: float = 1
    weights: float = 1
    dependencies: float = 1
    consumers: float = 1
    directives: float = 1

    priority: float = 1
    migration: float = 1
    lifetime: float = 1
    slicing: float = 1
    yielding: float = 1
    refreshing: float = 1

    pausing: float = 1
    interrupting: float = 1
    prices: float = 1

    sandbox_pauses: float = 0
    """Where sandboxes are the limit and a tool's short calls look like its long ones, short steps
    went from 75x to 3.5x. It is off because that cost a quarter of the steps, and still misses 3x.
    Turn it on for such a fleet if prompt steps count for more. See journal/pauses.md."""

    @classmethod
    def read(cls, options: Mapping[str, float]) -> "Options":
        known = [field.name for field in fields(cls)]
        for name, value in options.items():
            if name not in known or value not in (0, 1):
                fix = f"remove it, or give 0 or 1 for {', '.join(known)}"
                raise ConfigError(f"policy_options: `{name} = {value}`: {fix}")
        return cls(**options)
