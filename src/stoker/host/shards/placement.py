"""How many shards each host should have. Every host works this out from what the ledger shows.

It goes by counts, so its cost does not grow with the shards. Hosts with different views may both go
for a shard; its head lets one of them win.
"""

import heapq
from collections import Counter
from collections.abc import Mapping, Sequence


def needs(counts: Mapping[str, int], fit: Mapping[str, bool]) -> dict[str, int]:
    """From how many shards each owner has, alive or not, and whether each live host is fit: how
    many more each host that should own shards is to have."""
    eligible = sorted(name for name in fit if fit[name]) or sorted(fit)
    share, spare = divmod(sum(counts.values()), len(eligible) or 1)
    # The spare ones stay where they are. This order does not change while heirs take their parts.
    order = sorted(eligible, key=lambda name: counts.get(name, 0) <= share)
    return {name: share + (place < spare) - counts.get(name, 0) for place, name in enumerate(order)}


def inheritance(orphans: Sequence[int], lacks: Mapping[str, int], me: str) -> Sequence[int]:
    """One host's part of the shards that have no live owner. Each goes to whoever lacks most. The
    parts are runs in the order of the hosts' names, so they stay the same as others take theirs."""
    if me not in lacks:
        return []
    neediest, parts = sorted((-count, name) for name, count in lacks.items()), Counter[str]()
    for _ in orphans:
        surplus, name = neediest[0]
        heapq.heapreplace(neediest, (surplus + 1, name))
        parts[name] += 1
    start = sum(count for name, count in parts.items() if name < me)
    return orphans[start : start + parts[me]]


def next_giver(lacks: Mapping[str, int]) -> str | None:
    """The one host whose turn it is to give working shards up."""
    return min((name for name in lacks if lacks[name] < 0), default=None)
