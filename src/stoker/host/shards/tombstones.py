"""Which ids a shard has lately deleted, so that a late copy of a request cannot act on their reuse.

A generation names one life of an id, and is the end of its session's uid. It is made before the
session is opened, from a random part and the shard's count of tombstones. It can open a session
only while the id is known not to have been deleted since that count, so it opens at most one.

The ledger keeps them under `deleted/SHARD/`. A clock decides only when one is forgotten. That
refuses more of the requests that name a generation, and lets those that name none in again.
"""

from collections import deque
from collections.abc import Iterable
from random import Random
from typing import ClassVar

from msgspec import Struct
from xxhash import xxh3_64_intdigest

from stoker.ledger.interface import Items, Put, Range, Write
from stoker.limits import RETRY_AFTER_MAX_S
from stoker.protocol import stored
from stoker.protocol.sharding import own_key

TOMBSTONES_MAX = 16_384
"""A shard keeps those of the last `DAY_S`, up to so many. More are kept only for `KEPT_S`."""
PACKED_MIN, PACKED_MAX = 4, 64
"""So many new ones are worth packing, and so many share a key, which costs more than any."""
DAY_S = 86_400.0
KEPT_S = 5 * RETRY_AFTER_MAX_S
"""A client that waits in line renews its generation well within this."""
_RANDOM_DIGITS = 10
UNKNOWN_GENERATION = "0" * _RANDOM_DIGITS
"""Stands for that of a session whose row cannot be read, so that it can be named in a deletion."""


class Tombstone(Struct, array_like=True, gc=False):
    """Written in the transaction that deletes some sessions."""

    stored_format: ClassVar[int] = 3
    number: int
    digests: list[int]
    """Of `names_of` and the uid of each, which tell another tenant nothing. In format 2, of
    their ids."""


class _Pack(Tombstone):
    """A tombstone with those before it. A single one reads as a pack."""

    stored_format: ClassVar[int] = 5
    earlier: list[list[int]] = []

    def unpacked(self) -> list[Tombstone]:
        first = self.number - len(self.earlier)
        return [Tombstone(*each) for each in enumerate([*self.earlier, self.digests], first)]


def _digest(id: str) -> int:
    return xxh3_64_intdigest(id.encode())


def _count_in(generation: str) -> int:
    return int(generation[_RANDOM_DIGITS:] or "0", 16)


def uid_of(id: str, generation: str) -> str:
    return f"{id}~{generation}"


def names_of(id: str, tenant: str) -> list[str]:
    """What a tombstone calls an id: for its tenant, and for an operator who names no tenant."""
    return [own_key(id, tenant), own_key(id, "")]


def generation_of(uid: str) -> str:
    return uid.rpartition("~")[2]


class Tombstones:
    def __init__(self, shard: int) -> None:
        self._prefix = b"deleted/%04d/" % shard
        self.keys = Range.prefix(self._prefix)
        self.count = 0
        """How many have ever committed."""
        self._kept: deque[tuple[Tombstone, float]] = deque()
        """The latest, with no gap, and when this host came to know each."""
        self._first_key = self._prefix
        self._last_in_ring = 0
        """Format 2 has them in a ring of keys, which sort first and go all at once."""
        self._packed = self._sealed = 0
        """Those after the first each have a key. Those after the second are in no full pack."""
        self._latest: dict[int, int] = {}
        """The number of each id's last tombstone, by its digest."""

    def inherit(self, found: Items, now_s: float) -> None:
        packs = {key: stored.decode(value, _Pack) for key, value in found}
        for key, pack in sorted(packs.items(), key=lambda item: item[1].number):
            for tombstone in pack.unpacked():
                self.on_committed(tombstone, now_s)
            if key != self._key(pack.number):
                self._last_in_ring = pack.number
            if pack.earlier or pack.number == self._last_in_ring:
                self._packed = pack.number
            if len(pack.earlier) + 1 >= PACKED_MAX or pack.number == self._last_in_ring:
                self._sealed = pack.number

    def prepare(self, number: int, ids: Iterable[str]) -> tuple[Tombstone, Put]:
        """Tombstones must commit in the order of their numbers, which go on from `count`."""
        tombstone = Tombstone(number, [*map(_digest, ids)])
        return tombstone, Put(self._key(number), stored.encode(tombstone))

    def make_room(self, number: int, now_s: float) -> list[Write]:
        """Forget those that are old enough to give way to this one, which stays."""
        kept, last = self._kept, 0
        for tombstone, since_s in kept:
            later, age_s = number - tombstone.number, now_s - since_s
            if not (later and age_s >= (KEPT_S if later >= TOMBSTONES_MAX else DAY_S)):
                break
            last = tombstone.number
        if last < max(self._last_in_ring, 1):
            return []
        while kept and kept[0][0].number <= last:
            for digest in kept.popleft()[0].digests:
                if self._latest.get(digest, 0) <= last:
                    self._latest.pop(digest, None)
        start, self._first_key = self._first_key, self._key(last + 1)
        return [Range(start, self._first_key)]

    def is_untidy(self, now_s: float) -> bool:
        may_go = len(self._kept) > 1 and self.count > self._last_in_ring
        has_old = may_go and now_s - self._kept[0][1] >= DAY_S
        return has_old or min(self.count - self._packed, len(self._kept)) >= PACKED_MIN

    def tidy(self, now_s: float) -> list[list[Write]]:
        """The writes that forget the old ones and pack the rest. No deletion may be under way.

        A pack has the key of its last tombstone, so it goes only when that one does."""
        writes = [self.make_room(self.count, now_s)]
        unsealed = [each for each, _ in self._kept if each.number > self._sealed]
        for start in range(0, len(unsealed) if self.count > self._packed else 0, PACKED_MAX):
            *earlier, last = part = unsealed[start : start + PACKED_MAX]
            pack = _Pack(last.number, last.digests, [each.digests for each in earlier])
            key, self._packed = self._key(last.number), last.number
            self._sealed = last.number if len(part) == PACKED_MAX else self._sealed
            if earlier:
                writes.append(
                    [Range(self._key(part[0].number), key), Put(key, stored.encode(pack))]
                )
        return list(filter(None, writes))

    def _key(self, number: int) -> bytes:
        return b"%sn%012x" % (self._prefix, number)

    def on_committed(self, tombstone: Tombstone, now_s: float) -> None:
        if tombstone.number != self.count + 1:
            self._kept.clear()
        self.count = tombstone.number
        self._kept.append((tombstone, now_s))
        self._latest |= dict.fromkeys(tombstone.digests, self.count)

    def new_generation(self, rng: Random) -> str:
        count = f"{self.count:x}" if self.count else ""
        return f"{rng.getrandbits(4 * _RANDOM_DIGITS):0{_RANDOM_DIGITS}x}{count}"

    def was_deleted(self, id: str, since: str = "") -> bool:
        """Whether a tombstone names the id: any, or one that is later than a generation."""
        return self._latest.get(_digest(id), 0) > _count_in(since)

    def is_unused(self, id: str, generation: str) -> bool:
        """Whether it is certain that the id has not been deleted since the generation was made."""
        remembered = self.count - len(self._kept) <= _count_in(generation) <= self.count
        return remembered and not self.was_deleted(id, generation)
