"""Which cell each shard should be in. An operator's command changes it, and hosts carry it out.

It is one of the cluster's settings, and only a wish: the heads say where a shard is.
"""

from collections import Counter
from collections.abc import Mapping, Sequence
from functools import lru_cache
from typing import ClassVar

from msgspec import Struct

from stoker.ledger.replica import Replica
from stoker.membership import SETTINGS
from stoker.protocol import stored

PLAN_SETTING = "cells/plan"
PLAN_KEY = SETTINGS + PLAN_SETTING.encode()
RUN_SHARDS = 8
"""Neighbours move together, since they are read together."""
RUNS_MIN = 32


class CellPlan(Struct, frozen=True):
    stored_format: ClassVar[int] = 4
    cells: tuple[int, ...]
    """The cell of each shard."""
    capacities: dict[int, float] = {}
    """The capacities that an operator has given, by cell."""


def plan_in(settings: Replica) -> CellPlan | None:
    entry = settings.entries.get(PLAN_SETTING)
    return _decode(entry.value) if entry and entry.value else None


@lru_cache(maxsize=2)
def _decode(value: bytes) -> CellPlan:
    return stored.decode(value, CellPlan)


def shares(shards: int, capacities: Mapping[int, float]) -> dict[int, int]:
    """How many shards each cell is to have. The spare ones go by the largest remainder."""
    exact = {cell: shards * it / sum(capacities.values()) for cell, it in capacities.items()}
    counts = {cell: int(share) for cell, share in exact.items()}
    order = sorted(exact, key=lambda cell: (counts[cell] - exact[cell], cell))
    for cell in order[: shards - sum(counts.values())]:
        counts[cell] += 1
    return counts


def rebalance(cells: Sequence[int], capacities: Mapping[int, float]) -> tuple[int, ...]:
    """Plan each shard's cell, given where it is now. It moves as few as it can."""
    wanted, held, planned = Counter(shares(len(cells), capacities)), Counter(cells), list(cells)
    leaving = [
        shard
        for cell, surplus in (held - wanted).items()
        for shard in _spread([n for n, its in enumerate(cells) if its == cell], surplus)
    ]
    for shard, cell in zip(sorted(leaving), sorted((wanted - held).elements()), strict=True):
        planned[shard] = cell
    return tuple(planned)


def _spread(shards: list[int], count: int) -> list[int]:
    """Evenly spaced runs. Hosts own long runs, so each loses about as many as the next."""
    run = max(min(RUN_SHARDS, count // RUNS_MIN), 1)
    staying = len(shards) - count
    return [shards[n + (n - n % run) * staying // count] for n in range(count)]
