"""A host's copy of the heads in one ledger, and the transactions that take them."""

import asyncio
from collections import defaultdict
from collections.abc import Callable, Collection, Iterable, Iterator
from itertools import groupby

from stoker.host.storage.owner_versions import OWNER_VERSIONS, new_versions, version_key
from stoker.host.storage.records import HEADS, Head, head_key
from stoker.ledger.frame_keys import closings
from stoker.ledger.interface import TXN_OPS_MAX, Guard, Items, Ledger, Put, Range, Write
from stoker.protocol import stored

VERSIONS = Range.prefix(OWNER_VERSIONS)
TAKE_SHARDS_MAX = TXN_OPS_MAX - 1
"""The most heads and closings in one transaction, whose last write is their block's version."""
_UNBORN = Head(0, "", 0)


def batches(
    shards: Iterable[int], owner_of: Callable[[int], str] = lambda shard: ""
) -> Iterator[list[int]]:
    """Each leaves room to close the logs of its shards' owners."""
    for _, block in groupby(sorted(shards), version_key):
        batch, owners = list[int](), set[str]()
        for shard in block:
            owner = {owner_of(shard)} - {""}
            if len(batch) + len(owners | owner) >= TAKE_SHARDS_MAX:
                yield batch
                batch, owners = [], set()
            batch.append(shard)
            owners |= owner
        yield batch


async def read_heads(ledger: Ledger, shards: Iterable[int]) -> dict[int, bytes]:
    """These and the ones between them, in one round trip. A new owner's sessions wait for it."""
    reads = (ledger.txn([], [], [_span(batch)]) for batch in batches(shards))
    return _by_shard(reply.reads[0] for reply in await asyncio.gather(*reads))


def _by_shard(pages: Iterable[Items]) -> dict[int, bytes]:
    return {int(key[len(HEADS) :]): value for page in pages for key, value in page}


def _stage(head: Head) -> tuple[int, int]:
    """It rises with each change of owner or state."""
    return head.epoch, -1 if head.owner else head.seq


class Heads:
    def __init__(
        self,
        ledger: Ledger,
        shards: int,
        born: Collection[int],
        on_moved: Callable[[dict[int, Head]], None],
    ) -> None:
        """A shard with no head is this cell's only if it was `born` here."""
        self.here = set(born)
        """The shards that are open in this cell."""
        self.owned = defaultdict[str, set[int]](set, {"": set(born)} if born else {})
        """The shards of each incarnation that has any. Those under "" have been let go."""
        self._ledger = ledger
        self._on_moved = on_moved
        self._heads = dict.fromkeys(range(shards), _UNBORN)
        """Only their epochs, owners and states are kept up to date."""
        self._blocks = {key: _span([*its]) for key, its in groupby(range(shards), version_key)}
        self._versions: dict[bytes, bytes] = {}
        """What each block's was before its heads were last read."""

    def owner(self, shard: int) -> str:
        return self._heads[shard].owner

    def last_seen(self, shard: int) -> Head:
        return self._heads[shard]

    def other_cell(self, shard: int) -> int | None:
        """The one that the shard has left for, or is coming from."""
        return self._heads[shard].cell

    def forget_versions(self) -> None:
        self._versions.clear()

    async def refresh(self) -> None:
        """Learn of every move that has landed by now. Raises `LedgerUnavailable`, as do all."""
        await self.catch_up((await self._ledger.txn([], [], [VERSIONS])).reads[0])

    async def catch_up(self, versions: Items) -> None:
        now = dict.fromkeys(self._blocks, b"") | dict(versions)
        stale = {key: now[key] for key in self._blocks if now[key] != self._versions.get(key)}
        if stale:
            found = _by_shard(await self._ledger.read([self._blocks[key] for key in stale]))
            self._observe({shard: decode_head(value) for shard, value in found.items()})
            self._versions |= stale

    async def take(self, owners: dict[int, str], me: str) -> dict[int, Head]:
        """Take one of `batches`, each shard from the owner given. Returns the new heads.

        One failed guard fails the transaction. It is then sent again without the heads that have
        changed, so that an old owner who still writes to a few cannot hold up the rest.
        """
        found = await self._read(owners)
        old = {n: found.get(n) for n, owner in owners.items() if n in self.owned.get(owner, ())}
        while old:
            new = {n: decode_head(value).taken_by(me) for n, value in old.items()}
            guards = [Guard(head_key(n), value) for n, value in old.items()]
            puts: list[Write] = [Put(head_key(n), stored.encode(head)) for n, head in new.items()]
            puts += closings(decode_head(value).owner for value in old.values())
            if (await self._ledger.txn(guards, puts + new_versions(new.items()))).ok:
                self._observe(new)
                return new
            found = await self._read(owners)
            old = {n: value for n, value in old.items() if found.get(n) == value}
        return {}

    async def _read(self, shards: Iterable[int]) -> dict[int, bytes]:
        found = await read_heads(self._ledger, shards)
        self._observe({shard: decode_head(value) for shard, value in found.items()})
        return found

    def _observe(self, heads: dict[int, Head]) -> None:
        """Reads may overtake each other, so an older head is passed over."""
        moved = {n: head for n, head in heads.items() if _stage(head) > _stage(self._heads[n])}
        for shard, head in moved.items():
            self.owned[before := self.owner(shard)].discard(shard)
            self.here.discard(shard)
            if head.state == "open":
                self.here.add(shard)
                self.owned[head.owner].add(shard)
            if not self.owned[before]:
                del self.owned[before]
        self._heads |= moved
        if moved:
            self._on_moved(moved)


def decode_head(value: bytes | None) -> Head:
    return _UNBORN if value is None else stored.decode(value, Head)


def _span(shards: list[int]) -> Range:
    return Range(head_key(shards[0]), head_key(shards[-1] + 1))
