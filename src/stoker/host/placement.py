"""Which shards a host should take or give up. Every host runs this on what the ledger shows."""

from collections.abc import Mapping, Sequence
from math import ceil
from typing import NamedTuple


class Moves(NamedTuple):
    take: list[int]
    surplus: int


def plan(owners: Sequence[str], fit: Mapping[str, bool], me: str) -> Moves:
    """`owners` is by shard. `fit` has every live host, and whether it should own shards.

    Shards stay where they are but to even out the counts. Hosts with different views may both
    go for a shard; its head lets one of them win.
    """
    eligible = sorted(host for host, is_fit in fit.items() if is_fit) or sorted(fit)
    counts = {host: owners.count(host) for host in eligible}
    if me not in counts:
        return Moves([], owners.count(me))
    orphans = [shard for shard, owner in enumerate(owners) if owner not in fit]
    take = []
    for shard in orphans:
        heir = min(counts, key=counts.__getitem__)
        counts[heir] += 1
        if heir == me:
            take.append(shard)
    if orphans:
        return Moves(take, 0)
    surplus = counts[me] - ceil(len(owners) / len(eligible))
    richest = max(counts, key=counts.__getitem__)
    if surplus <= 0 and richest == me and counts[me] > min(counts.values()) + 1:
        surplus = 1
    return Moves([], max(surplus, 0))
