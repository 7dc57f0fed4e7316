"""How many shards each host should have. Every host works this out from what the ledger shows.

It goes by counts, so its cost does not grow with the shards. Hosts with different views may both go
for a shard; its head lets one of them win.
"""

import heapq
from collections import Counter
from collections.abc import Mapping, Sequence

HOSTS_A_GIVER = 8
"""See journal/deploys-in-a-large-cell.md."""


def needs(counts: Mapping[str, int], weights: Mapping[str, int]) -> dict[str, int]:
    """From how many shards each owner has, alive or not, and each live host's weight: how many
    more each host that should own shards is to have. Each has one, if there are enough, and
    the rest go by weight."""
    eligible = {name: each for name, each in weights.items() if each} or dict.fromkeys(weights, 1)
    shards, whole = sum(counts.values()), sum(eligible.values())
    least = int(shards >= len(eligible))
    rest = shards - least * len(eligible)
    shares = {name: least + rest * each // whole for name, each in eligible.items()}
    spare = shards - sum(shares.values())
    lacks = {name: share - counts.get(name, 0) for name, share in shares.items()}
    # Among equals the spare ones stay put. This order does not change while heirs take their parts.
    order = sorted(eligible, key=lambda name: (-eligible[name], lacks[name] >= 0, name))
    return {name: lacks[name] + (place < spare) for place, name in enumerate(order)}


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


def share_out(
    orphans: Sequence[int], heirs: Mapping[int, str], lacks: Mapping[str, int], me: str
) -> list[int]:
    """One host's part of the shards that have no live owner. Those for which their owners named
    `heirs` go there, whoever lacks most: the heirs have copies, and even shares of the work."""
    left = Counter(lacks)
    left.subtract(heirs[shard] for shard in orphans if shard in heirs)
    rest = inheritance([shard for shard in orphans if shard not in heirs], left, me)
    return [*(shard for shard in orphans if heirs.get(shard) == me), *rest]


def next_givers(lacks: Mapping[str, int]) -> list[str]:
    """The hosts whose turn it is to give working shards up. Each host of a large cell has only a
    few to spare, so one at a time would not keep up with a deploy, and the fullest go together.
    They choose the same heirs, so the last shards go from one host at a time."""
    count = min(len(lacks), max(lacks.values(), default=0)) // HOSTS_A_GIVER
    givers = sorted(name for name in lacks if lacks[name] < 0)
    return givers[:1] if count < 2 else sorted(givers, key=lacks.__getitem__)[:count]
