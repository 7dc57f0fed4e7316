"""Which sessions are worth a copy, and which host stands by for a shard. No I/O, no clock."""

from collections.abc import Hashable, Mapping
from typing import TypeVar

from stoker.host.storage.history import History

S = TypeVar("S", bound=Hashable)

ENTRY_S, BYTE_S = 80e-6, 13e-9
"""About what a plain agent's replay costs, for each entry and each byte."""
DEAR_S = 0.002
"""A cheaper replay costs a takeover no more than going on from a copy does."""
WORKED_S = 1.0
"""A shorter turn is unlikely to meet a fault, and would be over before its copy was made."""
NEW_COPIES_LOAD_MAX, COPIES_LOAD_MAX = 0.6, 0.85
"""A host's own sessions come first. Above the first it sends and takes copies only for a handover,
and above the second it drops those that it has. The gap keeps it from doing both in turn."""
UNEVEN = 1.25
"""A shard changes its standby if that has this many times the work that another would then have."""


def replay_s(history: History) -> float:
    return ENTRY_S * sum(map(len, history.journals.values())) + BYTE_S * history.loaded_size


def lightest(loads: Mapping[str, float], weights: Mapping[str, int], work: float) -> str:
    """The host that would have the least for its weight, with this work."""
    return min(weights, key=lambda name: ((loads.get(name, 0) + work) / weights[name], name))


def misplaced(
    heirs: Mapping[S, str], work: Mapping[S, float], weights: Mapping[str, int]
) -> S | None:
    """A shard that should have another standby, so that a loss of this host is spread evenly."""
    if not heirs:
        return None
    loads = loads_of(heirs, work)
    heaviest = max(loads, key=lambda name: loads[name] / weights[name])
    shards = [shard for shard, heir in heirs.items() if heir == heaviest and work.get(shard)]
    if not shards:
        return None
    shard = min(shards, key=work.__getitem__)
    other = lightest(loads, weights, work[shard])
    then = (loads.get(other, 0) + work[shard]) / weights[other]
    return shard if loads[heaviest] / weights[heaviest] > UNEVEN * then else None


def loads_of(heirs: Mapping[S, str], work: Mapping[S, float]) -> dict[str, float]:
    loads: dict[str, float] = {}
    for shard, heir in heirs.items():
        loads[heir] = loads.get(heir, 0) + work.get(shard, 0)
    return loads
