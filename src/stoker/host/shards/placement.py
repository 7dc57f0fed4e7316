"""Which shards a host should take or give up. Every host runs this on what the ledger shows."""

from collections import Counter
from collections.abc import Mapping, Sequence
from math import ceil
from typing import NamedTuple

from stoker.host.cluster.peers import Candidate
from stoker.ledger.interface import ledger_of


class Moves(NamedTuple):
    take: list[int]
    give: list[int]


def plan(owners: Sequence[str], hosts: Mapping[str, Candidate], ledgers: int, me: str) -> Moves:
    """`owners` is by shard. Shards stay where they are, but to even out the counts or to go home.

    Hosts with different views may both go for a shard; its head lets one of them win.
    """
    eligible = sorted(name for name, host in hosts.items() if host.fit) or sorted(hosts)
    mine = [shard for shard, owner in enumerate(owners) if owner == me]
    if me not in eligible:
        return Moves([], mine)
    counts, share = Counter(owners), len(owners) / len(eligible)
    stored_in = [ledger_of(range(ledgers), shard) for shard in range(len(owners))]
    at_home = Counter(
        o for s, o in enumerate(owners) if o in hosts and hosts[o].home == stored_in[s]
    )

    def homes(shard: int) -> list[str]:
        """The hosts that prefer this shard, and have less than their share of such."""
        ledger = stored_in[shard]
        return [n for n in eligible if hosts[n].home == ledger and at_home[n] < int(share)]

    if orphans := [shard for shard, owner in enumerate(owners) if owner not in hosts]:
        take = []
        for shard in orphans:
            heir = min(homes(shard) or eligible, key=counts.__getitem__)
            counts[heir] += 1
            at_home[heir] += hosts[heir].home == stored_in[shard]
            if heir == me:
                take.append(shard)
        return Moves(take, [])

    foreign = [shard for shard in mine if stored_in[shard] != hosts[me].home]
    surplus = counts[me] - ceil(share)
    poorest = min(counts[name] for name in eligible)
    if max(eligible, key=counts.__getitem__) == me and counts[me] > poorest + 1:
        surplus = max(surplus, 1)
    if surplus > 0:
        return Moves([], sorted(mine, key=lambda shard: shard not in foreign)[:surplus])
    return Moves([], [shard for shard in foreign if homes(shard)][:1])


def next_giver(owners: Sequence[str], hosts: Mapping[str, Candidate], ledgers: int) -> str | None:
    """The one host whose turn it is to give a working shard up."""
    return next((name for name in sorted(hosts) if plan(owners, hosts, ledgers, name).give), None)
