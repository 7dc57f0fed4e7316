"""Capacity: the largest load that is served well, as are all the smaller ones."""

from collections.abc import Callable, Iterator, Sequence
from itertools import count, takewhile

from stoker.bench.curves.rows import SHORT_STEPS_MAX, RunRow

GROWTH = 1.02
_TAIL_FACTOR = 3
_WARM_FACTOR = 2
_THROUGHPUT_LEAST = 0.95


def shortfalls(row: RunRow, pooled: RunRow) -> Iterator[str]:
    """Why a run is past capacity, given `pooled`'s at the same load and seed."""
    limit = row.slowdown_limit
    limits = [
        *((f"slowdown.p99 of {kind}", p99, limit) for kind, p99 in row.p99_by_kind.items()),
        ("slowdown.p999", row.slowdown_p999, _TAIL_FACTOR * limit),
    ]
    if row.engine == "lane":
        limits.append(("short_steps.p99_warm", row.short_p99_warm, SHORT_STEPS_MAX))
    else:
        limits.append(("short_steps.p99", row.short_p99, SHORT_STEPS_MAX))
        if pooled.short_p99_warm:
            most = _WARM_FACTOR * pooled.short_p99_warm
            limits.append(("short_steps.p99_warm", row.short_p99_warm, most))
    for name, value, most in limits:
        if value is not None and value > most:
            yield f"{name} is {value:.4g}, over {most:.4g}"
    if row.turns_per_hour < _THROUGHPUT_LEAST * pooled.turns_per_hour:
        yield f"turns_per_hour is {row.turns_per_hour / pooled.turns_per_hour:.1%} of pooled's"


def loads_between(low: int, high: int, step: int | None = None) -> list[int]:
    """In steps of 2%, or else of `step` sessions."""
    loads = (low + n * step if step else round(low * GROWTH**n) for n in count())
    return list(dict.fromkeys(takewhile(lambda load: load <= high, loads)))


def search_capacity(
    holds: Callable[[Sequence[int]], list[bool]], loads: Sequence[int], width: int
) -> int | None:
    """The last of `loads` before the first that does not hold. `holds` is asked about `width` at a
    time. Bisecting would be quicker, but could jump over a load that fails."""
    best = None
    for first in range(0, len(loads), width):
        probes = loads[first : first + width]
        for probe, held in zip(probes, holds(probes), strict=True):
            if not held:
                return best
            best = probe
    return best
