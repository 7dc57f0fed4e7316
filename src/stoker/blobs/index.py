"""The names of one member's blobs, kept so that two members can cheaply find where they differ."""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from itertools import chain

import xxhash

from stoker.blobs.names import parse_name

BUCKETS = 1024
_PAGE_NAMES = 20_000


class Index:
    def __init__(self) -> None:
        self.digests = [0] * BUCKETS
        """Each bucket's digest: the exclusive or of its names' hashes."""
        self.size_bytes = self._length = 0
        self._buckets: defaultdict[int, dict[str, int]] = defaultdict(dict)
        """Each name's generation, which is higher for newer ones."""
        self._shards: defaultdict[int, dict[str, int]] = defaultdict(dict)

    def __contains__(self, name: str) -> bool:
        return name in self._buckets.get(_hash(name) % BUCKETS, ())

    def __iter__(self) -> Iterator[str]:
        return chain.from_iterable(self._shards.values())

    def __len__(self) -> int:
        return self._length

    def add(self, name: str, generation: int = 0) -> None:
        if name not in (bucket := self._buckets[(hashed := _hash(name)) % BUCKETS]):
            self._count(name, hashed, 1)[name] = bucket[name] = generation

    def discard(self, name: str) -> None:
        if name in (bucket := self._buckets.get((hashed := _hash(name)) % BUCKETS, {})):
            del self._count(name, hashed, -1)[name], bucket[name]

    def _count(self, name: str, hashed: int, sign: int) -> dict[str, int]:
        """Returns the names of its shard."""
        parsed = parse_name(name)
        self.digests[hashed % BUCKETS] ^= hashed
        self.size_bytes += sign * parsed.size
        self._length += sign
        return self._shards[parsed.shard]

    def in_shard(self, shard: int) -> list[str]:
        return list(self._shards.get(shard, ()))

    def oldest(self) -> list[str]:
        """The first name that was added to each shard."""
        return [next(iter(names)) for names in self._shards.values() if names]

    def differences(self, digests: Sequence[int], start: int) -> tuple[dict[str, int], int]:
        """A page of the buckets that differ, and the bucket to go on from."""
        names: dict[str, int] = {}
        for bucket in range(start, BUCKETS):
            if len(names) >= _PAGE_NAMES:
                return names, bucket
            if digests[bucket] != self.digests[bucket]:
                names |= self._buckets.get(bucket, {})
        return names, BUCKETS


def _hash(name: str) -> int:
    return xxhash.xxh3_64_intdigest(name.encode())
