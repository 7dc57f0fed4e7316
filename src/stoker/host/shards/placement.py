"""How many shards each host should have. Every host works this out from what the ledger shows.

It goes by counts, so its cost does not grow with the shards. Hosts with different views may both go
for a shard; its head lets one of them win.
"""

import heapq
from collections import Counter
from collections.abc import Mapping, Sequence
from itertools import product

from stoker.host.cluster.peers import Candidate


def needs(
    counts: Sequence[Mapping[str, int]], hosts: Mapping[str, Candidate]
) -> list[dict[str, int]]:
    """For each ledger, from how many of its shards each owner has, alive or not: how many more each
    host that should own shards is to have. Shards move only to even the counts out or to go home.
    """
    eligible = sorted(name for name, host in hosts.items() if host.fit) or sorted(hosts)
    left = [sum(owners.values()) for owners in counts]
    share, spare = divmod(sum(left), len(eligible) or 1)
    # The spare ones stay where they are. This order does not change while heirs take their parts.
    order = sorted(eligible, key=lambda name: sum(c.get(name, 0) for c in counts) <= share)
    room = {name: share + (place < spare) for place, name in enumerate(order)}
    lacking = [{name: -owners.get(name, 0) for name in eligible} for owners in counts]
    for only_home, only_held in product((True, False), repeat=2):
        for (ledger, lacks), name in product(enumerate(lacking), eligible):
            if hosts[name].home == ledger or not only_home:
                count = min(room[name], left[ledger])
                count = min(count, max(-lacks[name], 0)) if only_held else count
                lacks[name] += count
                room[name] -= count
                left[ledger] -= count
    return lacking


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


def next_giver(lacking: Sequence[Mapping[str, int]]) -> str | None:
    """The one host whose turn it is to give working shards up."""
    return min((name for lacks in lacking for name in lacks if lacks[name] < 0), default=None)
