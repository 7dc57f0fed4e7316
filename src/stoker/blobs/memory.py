"""Blobs in one process's memory, for tests."""

from collections import Counter
from collections.abc import Mapping, Sequence

from stoker.blobs.bodies import Bodies
from stoker.blobs.interface import (
    BlobMissing,
    BlobsFull,
    BlobSpace,
    Check,
    MemberState,
    Names,
    Spans,
)
from stoker.blobs.names import is_whole, shard_of_prefix


class MemoryBlobs:
    """A deleted blob is gone at once, unless `pin` was called."""

    def __init__(self, quota_bytes: int = 1 << 40) -> None:
        self.items: dict[str, bytes] = {}
        self.used_bytes = 0
        self.quota_bytes = quota_bytes
        self._bodies = Bodies()
        self._pinned = False
        self._writes: Counter[str] = Counter()
        self._deleted: dict[str, bytes] = {}

    async def put(self, blobs: Mapping[str, bytes], use_reserve: bool = False) -> None:
        for name, data in blobs.items():
            if not is_whole(name, data):
                raise ValueError(f"{name} is not the name of these bytes")
            self._writes[name] += 1
            if name not in self.items:
                size = 0 if self._bodies.twin(name) else len(data)
                if self.used_bytes + size > self.quota_bytes:
                    raise BlobsFull("the blob store is full")
                self.items[name] = data
                self._bodies.add(name)
                self.used_bytes += size

    async def link(self, names: Sequence[str]) -> None:
        await self.put(dict(zip(names, await self.get(names), strict=True)))

    async def get(self, names: Sequence[str]) -> list[bytes]:
        try:
            held = (
                name if name in self.items else self._bodies.twin(name) or name for name in names
            )
            return [self.items[n] if n in self.items else self._deleted[n] for n in held]
        except KeyError as error:
            raise BlobMissing(f"there is no blob {error}") from None

    async def peek(self, name: str, spans: Spans) -> Sequence[bytes]:
        data = self.items.get(name) or self.items.get(self._bodies.twin(name))
        return [data[start:end] for start, end in spans] if data else []

    async def list(self, prefixes: Sequence[str]) -> Names:
        for prefix in prefixes:
            shard_of_prefix(prefix)
        starts = tuple(prefixes)
        return sorted(name for name in self.items if name.startswith(starts))

    async def delete(self, names: Sequence[str], check: Check | None = None) -> None:
        if check is not None:
            before = self._writes.copy()
            await check()
            names = [name for name in names if self._writes[name] == before[name]]
        for name in names:
            if (data := self.items.pop(name, None)) is not None:
                self._bodies.discard(name)
                self.used_bytes -= 0 if self._bodies.twin(name) else len(data)
                if self._pinned:
                    self._deleted[name] = data

    async def pin(self) -> None:
        self._pinned = True

    async def space(self) -> BlobSpace:
        return BlobSpace(self.used_bytes, self.quota_bytes)

    async def members(self) -> dict[str, MemberState | None]:
        return {}
