"""One shard's blobs, from their naming to their deletion. No clock has a part in it.

A blob is durable before any commit names it. No name is used twice, and one that a landed commit
has dropped is never named again. So such a blob may be deleted at any later time, even by a host
that has been deposed since.

A host that dies leaves blobs that nothing names. A sweep finds them by their epoch: an earlier
owner can commit nothing more, this one knows what it has under way, and a later owner's are left.
"""

import re
from collections.abc import Iterable, Mapping
from itertools import count

from stoker.blobs.interface import BlobsFull, BlobsUnavailable
from stoker.blobs.names import (
    LAYER_KIND,
    LINK_KIND,
    layer_prefix,
    name_blob,
    name_link,
    parse_name,
    session_mark,
)
from stoker.host.storage.batching import BatchedBlobs

KIND = "h"
"""Begins the label of every blob of a session's history."""
_EPOCH = re.compile(rf"\d+/[{KIND}{LAYER_KIND}{LINK_KIND}]\w+\.(\d+)\.")


def size_of(names: Iterable[str]) -> int:
    return sum(parse_name(name).size for name in names)


class ShardBlobs:
    def __init__(self, batched: BatchedBlobs, shard: int, epoch: int, first_serial: int) -> None:
        """`first_serial` is random, since an epoch can come again in a restored ledger."""
        self.trouble = ""
        """Why the last write failed, if it did."""
        self.freed: dict[str, int] = {}
        """Those that no row will name, each with the last sequence number at which the log may."""
        self._store, self._batched = batched.store, batched
        self._shard = shard
        self._epoch = epoch
        self._serials = count(first_serial)
        self._under_way: set[str] = set()
        """Named here, and neither in a row nor freed."""

    def name(self, uid: str, data: bytes) -> str:
        label = f"{KIND}{session_mark(uid)}.{self._epoch}.{next(self._serials):x}"
        self._under_way.add(name := name_blob(self._shard, label, data))
        return name

    def name_link(self, uid: str, body: str) -> str:
        name = name_link(self._shard, uid, self._epoch, next(self._serials), body)
        self._under_way.add(name)
        return name

    def name_in_layer(self, uid: str, layer: int, data: bytes, ending: str) -> str:
        """For a layer that this host writes itself."""
        label = f"{layer_prefix(uid, self._epoch, layer)}{next(self._serials):x}{ending}"
        self._under_way.add(name := name_blob(self._shard, label, data))
        return name

    async def put(self, blobs: Mapping[str, bytes], can_wait: bool = False) -> None:
        try:
            await (self._batched if can_wait else self._store).put(blobs)
        except BlobsUnavailable as error:
            self.trouble = str(error)
            raise
        self.trouble = ""

    async def put_chunks(self, blobs: Mapping[str, bytes], can_wait: bool = False) -> None:
        """For a write that a deletion waits for. All that the log names wait for a compaction."""
        try:
            await self.put(blobs, can_wait)
        except BlobsFull:
            await self._store.put(blobs, True)

    def keep(self, names: Iterable[str]) -> None:
        """A row in memory names them."""
        self._under_way.difference_update(names)

    def free(self, names: Iterable[str], logged_through: int = 0) -> None:
        for name in names:
            self._under_way.discard(name)
            self.freed[name] = logged_through

    async def collect(self, trimmed: int, can_wait: bool) -> None:
        """Every write that has freed a blob must have landed."""
        if names := [name for name, seq in self.freed.items() if seq <= trimmed]:
            if can_wait:
                await self._batched.delete(dict.fromkeys(names))
            else:
                await self._store.delete(names)
            for name in names:
                del self.freed[name]

    async def suspects(self) -> set[str]:
        """The stored blobs that are garbage unless a row names them, or an earlier owner's log."""
        listed = await self._store.list([f"{self._shard}/"])
        return set(listed) - self._under_way - self.freed.keys()

    def free_orphans(self, names: Iterable[str]) -> int:
        """Of suspects that nothing names. Returns how many they were."""
        orphans = [
            name
            for name in sorted(names)
            if (found := _EPOCH.match(name)) and int(found[1]) <= self._epoch
        ]
        self.free(orphans)
        return len(orphans)
