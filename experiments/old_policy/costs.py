"""What a chat costs on a model server. Hosts and peers use the same measure."""

from __future__ import annotations

from collections.abc import Collection, Iterable

from experiments.old_policy.signals import Load

PACE_NOISE = 1.1
"""An instance within this factor of its pool's pace is not slow."""
FULL_CACHE_S = 5.0
"""A full cache weighs as much as this backlog of prefill."""
MOVE_S = 0.5
"""A move must gain this much: the chat parts from its siblings, and pushes out others."""


def usual_pace(loads: Iterable[Load]) -> float:
    paces = sorted(load.pace * load.pace_doubt**0.3 for load in loads if load.pace)
    return paces[len(paces) // 3] if paces else 0.0


def slowness(load: Load, usual: float) -> float:
    """1 unless the instance is slow beyond doubt."""
    return load.pace / usual if 0 < usual * PACE_NOISE * load.pace_doubt < load.pace else 1.0


def crowding_s(load: Load, busy: float, slow: float, added: float, unit: float) -> float:
    """`unit` is the share of a cache that the usual chat takes, and that young ones will grow to.

    A slow server counts as a full one, so it is used only once the others are.
    """
    fill = (load.cache_fill + load.contexts * unit) / 2 + added * unit
    return FULL_CACHE_S * (fill + 8 * max(busy - 0.75, 0.0) ** 2 + min(4 * (slow - 1), 1.1))


def better_peer(
    mine: Load, steps: int, slots: int, staying_s: float, peers: Collection[Load]
) -> str | None:
    """The peer, if any, where a chat costs clearly less than here with `staying_s` added."""
    unit, usual = mine.cache_fill / max(mine.contexts, 1.0), usual_pace([mine, *peers])
    best = None
    best_s = staying_s + crowding_s(mine, steps / slots, slowness(mine, usual), -1, unit) - MOVE_S
    for load in peers:
        busy = (load.running + load.queued) / slots
        cost_s = load.backlog_s + crowding_s(load, busy, slowness(load, usual), 0, unit)
        if cost_s < best_s:
            best, best_s = load.instance, cost_s
    return best
