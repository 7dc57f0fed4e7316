"""Which host is to get a working shard, once it has copies of its sessions. No I/O, no clock."""

from collections import Counter
from collections.abc import Collection, Mapping
from typing import NamedTuple

WAIT_S_MAX, SLOW_WAIT_S_MAX = 60.0, 4.0
"""After this the shard goes whether or not its heir is ready. The second is for an owner that is
short of CPU or memory, whose sessions are late meanwhile."""


class Offer(NamedTuple):
    heir: str
    made_s: float


def still_fitting(
    offers: Mapping[int, Offer], spare: Collection[int], lacks: Mapping[str, int], drains: bool
) -> dict[int, Offer]:
    """A host that `drains` has no time to make copies again, so any fit heir will do."""
    kept, taken = dict[int, Offer](), Counter[str]()
    for shard, offer in offers.items():
        has_room = offer.heir in lacks and (drains or taken[offer.heir] < lacks[offer.heir])
        if shard in spare and has_room:
            kept[shard] = offer
            taken[offer.heir] += 1
    return kept


def heir_for(
    standby: str, offers: Mapping[int, Offer], lacks: Mapping[str, int], drains: bool
) -> str:
    """The shard's standby, if that lacks a shard or the owner `drains`. Or else the host that lacks
    most, if any does."""
    if drains and standby in lacks:
        return standby
    left = Counter(lacks)
    left.subtract(offer.heir for offer in offers.values())
    lack, neediest = max(((count, name) for name, count in left.items()), default=(0, ""))
    return standby if left[standby] > 0 else neediest if lack > 0 else ""
