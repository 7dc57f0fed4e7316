"""Reading the rows of shards that have been taken over: first those that are wanted, then the rest.

A shard may have tens of thousands, nearly all of resting sessions. No row changes before all have
been read, since a shard does not compact or delete until then. See journal/rows-last.md.
"""

import asyncio
from collections.abc import Awaitable, Callable, Collection, Mapping, Sequence
from contextlib import suppress
from functools import partial
from itertools import chain
from typing import TypeVar

from stoker.host.core.events import ShardRead
from stoker.host.runtime import Runtime
from stoker.host.shards.contents import Contents
from stoker.host.shards.heads import read_heads
from stoker.host.shards.reading import read_shards
from stoker.host.shards.recovery import RETRY_S, Recovery, Replayer
from stoker.host.storage.records import Head, row_key, row_prefix
from stoker.host.storage.slicing import finish
from stoker.ledger.checksums import Damaged, read_past_damage
from stoker.ledger.interface import TXN_OPS_MAX, Items, Ledger, LedgerUnavailable, Range
from stoker.protocol import stored
from stoker.protocol.sharding import id_in, own_key

T = TypeVar("T")

ROWS_A_READ, ROWS_A_SLICE = 4000, 100
READS_AT_ONCE = 2
HEAD_START_S, HEAD_START_LOOK_S = 0.5, 0.005
"""The rest of the rows wait at most this long for the sessions that something waits for."""


async def while_owned(
    taken: Sequence[Recovery], read: Callable[[list[Recovery]], Awaitable[dict[int, T]]]
) -> dict[int, T]:
    """Read what is wanted of those shards that are still owned, however long that takes."""
    while owned := [each for each in taken if each.shard.owned]:
        with suppress(LedgerUnavailable):
            return await read(owned)
        await asyncio.sleep(RETRY_S)
    return {}


async def _confirm(taken: list[Recovery]) -> None:
    """The heads have moved, so nothing that an earlier owner sent can change what is read. But
    several reads are one snapshot only if no newer owner has written in between."""
    heads = await read_heads(taken[0].ledger, [each.shard.number for each in taken])
    for shard in (each.shard for each in taken):
        if stored.decode(heads[shard.number], Head).epoch != shard.epoch:
            shard.log.lost()


async def _read_keys(ledger: Ledger, ranges: list[Range]) -> list[Items]:
    try:
        return (await ledger.txn([], [], ranges)).reads
    except Damaged:
        return await read_past_damage(ledger, ranges)


async def look_up(ids: Mapping[Recovery, Collection[str]]) -> dict[int, Items]:
    """Every tenant's rows of these ids. It confirms the earlier reads of the same shards too."""

    async def read(taken: list[Recovery]) -> dict[int, Items]:
        asked = [
            (number, span)
            for each in taken
            for number, id in ((each.shard.number, id) for id in ids[each])
            for span in (
                Range.key(row_key(number, id)),
                Range.prefix(row_key(number, own_key(id, ""))),
            )
        ]
        parts = (asked[at : at + TXN_OPS_MAX] for at in range(0, len(asked), TXN_OPS_MAX))
        reads = (_read_keys(taken[0].ledger, [span for _, span in part]) for part in parts)
        found: dict[int, Items] = {each.shard.number: [] for each in taken}
        for (number, _), items in zip(asked, chain(*await asyncio.gather(*reads)), strict=True):
            found[number] += items
        await _confirm(taken)
        return found

    return await while_owned([*ids], read)


class RowReader:
    def __init__(self, runtime: Runtime, replayer: Replayer, stride: int) -> None:
        """The cell was born with every `stride`th shard."""
        self._rt, self._replayer, self._stride = runtime, replayer, stride
        self._room = asyncio.Semaphore(READS_AT_ONCE)

    async def read_rest(
        self, taken: list[Recovery], on_found: Callable[[Recovery, Collection[str]], None]
    ) -> None:
        """`on_found` gets the further sessions that must be replayed."""
        async with asyncio.TaskGroup() as group:
            look_ups = group.create_task(self._look_up_wanted(taken, on_found))
            until_s, count = self._rt.now() + HEAD_START_S, 1
            while self._replayer.has_urgent_work and self._rt.now() < until_s:  # noqa: ASYNC110
                await asyncio.sleep(HEAD_START_LOOK_S)
            while taken:
                part, taken = taken[:count], taken[count:]
                async with self._room:
                    found = await while_owned(part, self._read_all)
                    await self._add_all(part, found, on_found)
                count = max(ROWS_A_READ * len(part) // (sum(map(len, found.values())) + 1), 1)
                for each in part:  # in one turn of the loop, which then counts the tenants' space
                    self._add(each, [], None, on_found)
                    each.read.set()
            look_ups.cancel()

    async def _read_all(self, taken: list[Recovery]) -> dict[int, Items]:
        ranges = {it.shard.number: [Range.prefix(row_prefix(it.shard.number))] for it in taken}
        found = await read_shards(taken[0].ledger, ranges, self._stride)
        await _confirm(taken)
        return {shard: rows for shard, (rows,) in found.items()}

    async def _add_all(
        self,
        taken: list[Recovery],
        found: dict[int, Items],
        on_found: Callable[[Recovery, Collection[str]], None],
    ) -> None:
        """A live session's step takes a dozen turns of the loop, so each has only a few rows."""
        count = 0
        for each in taken:
            rows = found.get(each.shard.number, [])
            for at in range(0, len(rows), ROWS_A_SLICE):
                self._add(each, part := rows[at : at + ROWS_A_SLICE], (), on_found)
                if (count := count + len(part)) >= ROWS_A_SLICE:
                    count = 0
                    await asyncio.sleep(0)

    async def _look_up_wanted(
        self, taken: list[Recovery], on_found: Callable[[Recovery, Collection[str]], None]
    ) -> None:
        stirred = dict.fromkeys(taken)
        is_stirred = asyncio.Event()

        def stir(recovery: Recovery) -> None:
            stirred[recovery] = None
            is_stirred.set()

        for each in taken:
            each.shard.backlog.on_wanted = partial(stir, each)
        try:
            while True:
                wanted = {
                    each: ids for each in stirred if (ids := each.shard.backlog.take_wanted())
                }
                stirred.clear()
                is_stirred.clear()
                found = await look_up(wanted)
                for each, ids in wanted.items():
                    self._add(each, found.get(each.shard.number, []), ids, on_found)
                await is_stirred.wait()
        finally:
            for each in taken:
                each.shard.backlog.on_wanted = None

    def _add(
        self,
        recovery: Recovery,
        rows: Items,
        ids: Collection[str] | None,
        on_found: Callable[[Recovery, Collection[str]], None],
    ) -> None:
        """`ids` is as in `ShardRead`."""
        shard, contents = recovery.shard, Contents()
        if not shard.owned or shard.backlog.known:
            return
        start, looked_up = len(row_prefix(0)), shard.backlog.looked_up
        keyed = ((row[0][start:].decode(), row) for row in rows)
        new = [row for key, row in keyed if not (id_in(key) in looked_up or shard.has(key))]
        finish(contents.sort(new, [], [], recovery.compactor.usage.inherit_row))
        self._rt.handle(ShardRead(shard.state, contents.idle, contents.active, contents.live, ids))
        if contents.active or ids is None:
            on_found(recovery, contents.active)
        if ids or ids is None:
            shard.interrupt_polls()
