"""A small table of which every cell's ledger has a copy.

Any cell may change an entry, so no cell depends on another. Copies are merged entry by entry, and
the later change wins. A removed entry leaves a tombstone, which wins in the same way.
"""

import time
from collections.abc import Callable, Mapping

from xxhash import xxh3_64_digest

from stoker.ledger.interface import TXN_OPS_MAX, Guard, Items, Ledger, Put, Range, read_key
from stoker.protocol import stored
from stoker.protocol.cells import TableEntry


def newer(
    entries: Mapping[str, TableEntry], than: Mapping[str, TableEntry]
) -> dict[str, TableEntry]:
    return {name: it for name, it in entries.items() if name not in than or it > than[name]}


class Replica:
    def __init__(self, ledger: Ledger, prefix: bytes, new_version: Callable[[], Put]) -> None:
        """Each change also writes `new_version()`, which tells readers to look again."""
        self.span = Range.prefix(prefix)
        self.stamp = Range.key(prefix.rstrip(b"/"))
        """The version that its last change wrote."""
        self.entries: dict[str, TableEntry] = {}
        self.digest = b""
        """The same for two copies that agree."""
        self._ledger = ledger
        self._new_version = new_version

    def under(self, prefix: str) -> dict[str, bytes]:
        """The values whose names begin so, by the rest of the name."""
        return {
            name.removeprefix(prefix): entry.value
            for name, entry in self.entries.items()
            if entry.value and name.startswith(prefix)
        }

    def on_read(self, items: Items) -> None:
        skip = len(self.span.start)
        self.entries = {
            key[skip:].decode(): stored.decode(value, TableEntry) for key, value in items
        }
        self.digest = xxh3_64_digest(stored.encode(self.entries)) if items else b""

    async def read(self) -> None:
        """Raises `LedgerUnavailable`, as do the others."""
        self.on_read((await self._ledger.read([self.span]))[0])

    async def change(self, name: str, value: bytes | None, at: float | None = None) -> None:
        """It supersedes what this ledger has, whatever the clocks say. Read it back to see it."""
        key, at_us = self._key(name), int((time.time() if at is None else at) * 1e6)
        while True:
            before = await read_key(self._ledger, key)
            last_us = stored.decode(before, TableEntry).at_us if before else 0
            put = Put(key, stored.encode(TableEntry(max(at_us, last_us + 1), value or b"")))
            if (await self._ledger.txn([Guard(key, before)], [put, *self._versions()])).ok:
                return

    async def put_if(self, guard: Guard, entries: Mapping[str, TableEntry], *more: Guard) -> bool:
        puts = [Put(self._key(name), stored.encode(entry)) for name, entry in entries.items()]
        return (await self._ledger.txn([guard, *more], [*puts, *self._versions()])).ok

    async def merge(self, theirs: Mapping[str, TableEntry]) -> None:
        wanted = [(self._key(name), entry) for name, entry in newer(theirs, self.entries).items()]
        while batch := wanted[: TXN_OPS_MAX - 2]:
            found = await self._ledger.read([Range.key(key) for key, _ in batch])
            held = dict(item for items in found for item in items)
            puts = [
                Put(key, stored.encode(entry))
                for key, entry in batch
                if key not in held or entry > stored.decode(held[key], TableEntry)
            ]
            guards = [Guard(put.key, held.get(put.key)) for put in puts]
            if not puts or (await self._ledger.txn(guards, [*puts, *self._versions()])).ok:
                del wanted[: len(batch)]

    def _versions(self) -> tuple[Put, Put]:
        version = self._new_version()
        return version, Put(self.stamp.start, version.value)

    def _key(self, name: str) -> bytes:
        return self.span.start + name.encode()
