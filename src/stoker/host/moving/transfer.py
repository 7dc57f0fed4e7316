"""The protocol that moves shards from one cell's ledger to another's. Any step can be repeated.

    source   target
    open     importing   The owner copies the blobs while it still serves.
    sealed   importing   That was its last commit. Any host copies the keys and the other blobs.
    sealed   open        With the next epoch. The target's hosts take it as they take any shard.
    gone     open        The keys went with that write, and the blobs follow.

Why a shard is never open twice: only a sealed head lets one open, nothing undoes a seal, and a seal
is spent once the target's epoch has passed it. Every write compares the head of its own ledger, and
no head has the same value twice. So a host that wakes late changes nothing, even if the shard has
come back. See journal/moving-shards.md.
"""

import asyncio
from collections.abc import Collection, Iterable, Mapping
from contextlib import suppress
from itertools import chain
from math import inf

from msgspec.structs import replace

from stoker.blobs.interface import BlobMissing
from stoker.blobs.names import parse_name
from stoker.blobs.sharing import link_or_put
from stoker.errors import Unavailable
from stoker.host.shards.heads import decode_head, read_heads
from stoker.host.storage.log import ROOM_BYTES
from stoker.host.storage.merging import read_whole
from stoker.host.storage.owner_versions import new_versions
from stoker.host.storage.reader import blobs_named, blobs_needed
from stoker.host.storage.records import Head, HeadState, head_key, shard_prefixes
from stoker.host.storage.uptime import STEP_MAX_S, read_uptime
from stoker.ledger.batching import in_batches
from stoker.ledger.checksums import is_set_aside
from stoker.ledger.frame_keys import closings, sources_key
from stoker.ledger.interface import TXN_OPS_MAX, Guard, Items, Ledger, Put, Range, Write
from stoker.protocol import stored
from stoker.protocol.sharding import id_in

SHARDS_MAX = 32
"""The most shards in one transfer, so that a transaction can guard and write their heads."""
CLEAR_SHARDS = 8
"""How many shards are cleared in one transaction."""

Found = Mapping[int, bytes | None]
"""Heads as they were read, by shard."""


class Overtaken(Unavailable):
    """A head has changed since it was read."""


class ShardTransfer:
    """Up to `SHARDS_MAX` shards on their way. Its calls raise `Unavailable`, to be repeated."""

    def __init__(self, source: Ledger, source_cell: int, target: Ledger, target_cell: int) -> None:
        self._source, self._source_cell = source, source_cell
        self._target, self._target_cell = target, target_cell
        self._importing: dict[int, bytes | None] = {}
        self.unreadable: dict[int, str] = {}
        """For each shard with a blob that the last copy could not read: which, and whose."""
        self.damaged: list[bytes] = []
        """The keys whose values had no sound copy at the last `prepare`. They move as they are."""
        self._copied: set[str] = set()
        """The blobs that the target has confirmed. It keeps them while it has those heads."""

    async def prepare(self, epochs: Mapping[int, int], bytes_per_s: float = inf) -> list[int]:
        """Copy the blobs that the shards name now. Returns those that the target can take whole."""
        await self._expect(epochs)
        expected = [shard for shard in epochs if shard in self._importing]
        await self._copy_blobs(items := await self._read(expected), bytes_per_s)
        self.damaged = [key for key, value in items if is_set_aside(value)]
        return [shard for shard in expected if shard not in self.unreadable]

    async def finish(self, shards: Collection[int]) -> None:
        """Open in the target those that are sealed for it, and delete the source's keys."""
        found = await find_heads(self._source, shards)
        heads = {shard: decode_head(value) for shard, value in found.items()}
        wanted = ("sealed", self._target_cell)
        sealed = {n: head for n, head in heads.items() if (head.state, head.cell) == wanted}
        if unopened := await self._expect({n: head.epoch for n, head in sealed.items()}):
            await self._import({shard: sealed[shard] for shard in unopened})
        await clear(self._source, {shard: found[shard] for shard in sealed})

    async def _expect(self, epochs: Mapping[int, int]) -> list[int]:
        """Returns those that the target has not opened since. Each gets an importing head, unless
        the target has yet to clear it after an earlier stay."""
        found = await find_heads(self._target, epochs)
        heads = {n: head for n in epochs if (head := decode_head(found[n])).epoch < epochs[n]}
        absent = {n: found[n] for n in heads if found[n] is None or heads[n].state == "gone"}
        new = {n: _marked(heads[n], "importing", self._source_cell) for n in absent}
        await _write(self._target, absent, new)
        # An earlier release's head would not encode to the bytes that a guard must have.
        values = {n: found[n] for n, head in heads.items() if head.state == "importing"}
        values |= {n: stored.encode(head) for n, head in new.items()}
        if not values.items() <= self._importing.items():
            self._copied.clear()
        self._importing = {n: v for n, v in self._importing.items() if n not in epochs} | values
        return list(heads)

    async def _import(self, sealed: Mapping[int, Head]) -> None:
        if not sealed.keys() <= self._importing.keys():
            raise Overtaken("the other cell's ledger has gone back to before a shard left it")
        importing = {shard: self._importing[shard] for shard in sealed}
        items = await self._read(sealed)
        await self._copy_blobs(items, inf)
        if self.unreadable:
            raise Unavailable(min(self.unreadable.values()))
        await self._drop_strays(importing, items)
        for puts in in_batches(items, TXN_OPS_MAX, ROOM_BYTES):
            await _write(self._target, importing, {}, puts)
        # The target's uptime may be a step behind, and no session may seem older than it is.
        shift_s = await read_uptime(self._source) - await read_uptime(self._target) - STEP_MAX_S
        await _write(self._target, importing, {n: _opened(h, shift_s) for n, h in sealed.items()})

    async def _drop_strays(self, importing: Found, items: Items) -> None:
        """A target that has gone back in time may have part of an earlier import. Only keys that
        the source lacks are deleted, since another host may be writing the rest."""
        found = chain.from_iterable(await self._target.read(_ranges_of(importing)))
        strays = sorted(dict(found).keys() - dict(items).keys())
        for start in range(0, len(strays), TXN_OPS_MAX):
            keys = map(Range.key, strays[start : start + TXN_OPS_MAX])
            await _write(self._target, importing, {}, keys)

    async def _read(self, shards: Iterable[int]) -> Items:
        """Their logs arrive in the target as keys."""
        return await read_whole(self._source, _ranges_of(shards))

    async def _copy_blobs(self, items: Items, bytes_per_s: float) -> None:
        names = sorted(set(await blobs_needed(self._source, items)) - self._copied)
        self.unreadable.clear()
        pause_s = 0.0

        async def read(batch: list[str]) -> dict[str, bytes]:
            nonlocal pause_s
            await asyncio.sleep(pause_s)
            blobs = await self._get(batch)
            pause_s = sum(map(len, blobs.values())) / bytes_per_s
            return blobs

        await link_or_put(self._target.blobs, names, read, self._copied)
        await asyncio.sleep(pause_s)
        for name in names:
            if (
                name not in self._copied
                and (shard := parse_name(name).shard) not in self.unreadable
            ):
                self.unreadable[shard] = _say_lost(name, items)

    async def _get(self, names: list[str]) -> dict[str, bytes]:
        """One that no member can read may have been freed, or may come back. Its shard waits,
        since the source deletes all the blobs of a shard that has left."""
        try:
            return dict(zip(names, await self._source.blobs.get(names), strict=True))
        except BlobMissing:
            if half := len(names) // 2:
                return await self._get(names[:half]) | await self._get(names[half:])
        with suppress(BlobMissing):  # An earlier transfer may have copied it.
            return dict(zip(names, await self._target.blobs.get(names), strict=True))
        return {}


def _say_lost(blob: str, items: Items) -> str:
    rows = (key for key, value in items if blob in (blobs_named(key, value) or ()))
    ids = [id_in(key.split(b"/")[2].decode()) for key in rows if key.startswith(b"row/")]
    way_out = f"session {ids[0]} is deleted" if ids else "its session is deleted"
    return f"no member can read the blob {blob}, so its shard stays until it is back or {way_out}"


async def find_heads(ledger: Ledger, shards: Collection[int]) -> Found:
    found = await read_heads(ledger, shards)
    return {shard: found.get(shard) for shard in shards}


async def clear(ledger: Ledger, found: Found, cell: int | None = None) -> None:
    """Delete the keys of shards that have opened elsewhere, or whose import is given up.
    `cell` is where they are, if their heads do not say."""
    shards = list(found)
    for start in range(0, len(shards), CLEAR_SHARDS):
        heads = {n: decode_head(found[n]) for n in shards[start : start + CLEAR_SHARDS]}
        gone = {
            n: _marked(it, "gone", it.cell if cell is None else cell) for n, it in heads.items()
        }
        await _write(ledger, {n: found[n] for n in heads}, gone, _ranges_of(heads))


async def sweep(ledger: Ledger, shards: Collection[int]) -> None:
    """Delete the blobs of those that are gone."""
    found = await find_heads(ledger, shards)
    gone = {n: value for n, value in found.items() if decode_head(value).state == "gone"}

    async def check() -> None:
        if await find_heads(ledger, gone) != gone:
            raise Overtaken("a shard is coming back")

    if gone and (names := await ledger.blobs.list([f"{shard}/" for shard in gone])):
        await ledger.blobs.delete(names, check)


def _marked(head: Head, state: HeadState, cell: int | None) -> Head:
    return replace(head, owner="", seq=head.seq + 1, state=state, cell=cell)


def _opened(sealed: Head, shift_s: float) -> Head:
    return replace(sealed.taken_by(""), uptime_s=sealed.uptime_s + shift_s, moves=sealed.moves + 1)


def _ranges_of(shards: Iterable[int]) -> list[Range]:
    return [
        span
        for shard in shards
        for span in (*map(Range.prefix, shard_prefixes(shard)), Range.key(sources_key(shard)))
    ]


async def _write(
    ledger: Ledger, found: Found, heads: Mapping[int, Head], more: Iterable[Write] = ()
) -> None:
    guards = [Guard(head_key(shard), value) for shard, value in found.items()]
    puts = [Put(head_key(shard), stored.encode(head)) for shard, head in heads.items()]
    closed = closings(decode_head(found.get(shard)).owner for shard in heads)
    writes = [*more, *puts, *closed, *new_versions(heads.items())]
    if writes and not (await ledger.txn(guards, writes)).ok:
        raise Overtaken("another host is moving the same shards")
