"""Which ids a shard has lately deleted, so that a late copy of a request cannot act on their reuse.

A generation names one life of an id, and is the end of its session's uid. It is made before the
session is opened, from a random part and the shard's count of tombstones. It can open a session
only while the id is known not to have been deleted since that count, so it opens at most one.

The ledger keeps the last `TOMBSTONES_MAX` under `deleted/SHARD/SLOT`. No clock enters any of this.
"""

from collections import OrderedDict
from collections.abc import Iterable
from random import Random
from typing import ClassVar

from msgspec import Struct
from xxhash import xxh3_64_intdigest

from stoker.ledger.interface import Items, Put, Range
from stoker.protocol import stored

TOMBSTONES_MAX = 1024
WATCHED_MAX = 16_384
_RANDOM_DIGITS = 10


class Tombstone(Struct, array_like=True, gc=False):
    """Written in the transaction that deletes some sessions."""

    stored_format: ClassVar[int] = 3
    number: int
    digests: list[int]
    """Of the `own_key` and the uid of each, which tell another tenant nothing. In format 2, of
    their ids."""


def _digest(id: str) -> int:
    return xxh3_64_intdigest(id.encode())


def _count_in(generation: str) -> int:
    return int(generation[_RANDOM_DIGITS:] or "0", 16)


def uid_of(id: str, generation: str) -> str:
    return f"{id}~{generation}"


def generation_of(uid: str) -> str:
    return uid.rpartition("~")[2]


class Tombstones:
    def __init__(self, shard: int) -> None:
        self._prefix = b"deleted/%04d/" % shard
        self.keys = Range.prefix(self._prefix)
        self.count = 0
        """How many have ever committed."""
        self._kept: dict[int, Tombstone] = {}
        self._latest: dict[int, int] = {}
        """The number of each id's last tombstone, by its digest."""
        self._watched: OrderedDict[int, int] = OrderedDict()
        """By an id's digest, a count after which no tombstone that named it has been forgotten."""

    def inherit(self, found: Items) -> None:
        tombstones = [stored.decode(value, Tombstone) for _, value in found]
        for tombstone in sorted(tombstones, key=lambda tombstone: tombstone.number):
            self.on_committed(tombstone)

    def prepare(self, number: int, ids: Iterable[str]) -> tuple[Tombstone, Put]:
        """Tombstones must commit in the order of their numbers, which go on from `count`."""
        tombstone = Tombstone(number, [*map(_digest, ids)])
        key = b"%s%04x" % (self._prefix, number % TOMBSTONES_MAX)
        return tombstone, Put(key, stored.encode(tombstone))

    def on_committed(self, tombstone: Tombstone) -> None:
        self.count = tombstone.number
        self._kept[self.count] = tombstone
        self._latest |= dict.fromkeys(tombstone.digests, self.count)
        if oldest := self._kept.pop(self.count - TOMBSTONES_MAX, None):
            for digest in oldest.digests:
                self._watched.pop(digest, None)
                if self._latest.get(digest) == oldest.number:
                    del self._latest[digest]

    def new_generation(self, rng: Random) -> str:
        count = f"{self.count:x}" if self.count else ""
        return f"{rng.getrandbits(4 * _RANDOM_DIGITS):0{_RANDOM_DIGITS}x}{count}"

    def was_deleted(self, id: str, since: str = "") -> bool:
        """Whether a tombstone names the id: any, or one that is later than a generation."""
        return self._latest.get(_digest(id), 0) > _count_in(since)

    def watch(self, id: str) -> None:
        """Keep this id's generations from expiring, however many other ids are deleted."""
        digest = _digest(id)
        self._watched[digest] = self._known_since(digest)
        self._watched.move_to_end(digest)
        if len(self._watched) > WATCHED_MAX:
            self._watched.popitem(last=False)

    def _known_since(self, digest: int) -> int:
        return self._watched.get(digest, self.count - len(self._kept))

    def is_unused(self, id: str, generation: str) -> bool:
        """Whether it is certain that the id has not been deleted since the generation was made."""
        remembered = self._known_since(_digest(id)) <= _count_in(generation) <= self.count
        return remembered and not self.was_deleted(id, generation)
