"""Taking shards over: reading them together, while the nodes say which of their steps they hold."""

import asyncio
import logging
from collections.abc import Callable, Coroutine, Iterator, Sequence
from contextlib import suppress

from stoker.host.core.events import ShardRead
from stoker.host.runtime import Runtime
from stoker.host.shards.contents import Contents, ranges_of
from stoker.host.shards.heads import read_heads
from stoker.host.shards.reading import read_shards
from stoker.host.shards.recovery import RETRY_S, Recovery, Replayer
from stoker.host.shards.shard import Shard
from stoker.host.storage.records import Head
from stoker.ledger.interface import Items, LedgerUnavailable
from stoker.protocol import stored

logger = logging.getLogger(__name__)

READ_SHARDS = 128
"""Shards are read this many at a time, and each batch is served at once."""


class Takeovers:
    def __init__(
        self,
        runtime: Runtime,
        await_claims: Callable[[Sequence[Shard]], Coroutine[None, None, None]],
        stride: int,
        cpu_s: Callable[[], float],
    ) -> None:
        """The cell was born with every `stride`th shard."""
        self._stride = stride
        self.replayer = Replayer(runtime, cpu_s)
        self._rt = runtime
        self._await_claims = await_claims
        self._unfinished: list[Shard] = []

    @property
    def busy(self) -> bool:
        self._unfinished = [s for s in self._unfinished if s.recovering and not s.damage]
        return bool(self._unfinished)

    def recover(self, taken: list[Recovery]) -> Coroutine[None, None, None]:
        """Recover shards whose heads have just moved. It is `busy` from now."""
        for each in taken:
            self._unfinished.append(each.shard)
            self.replayer.watch(each.shard)
        return self._recover(taken)

    async def _recover(self, taken: list[Recovery]) -> None:
        began_s = self._rt.now()
        async with asyncio.TaskGroup() as group:
            claims = group.create_task(self._await_claims([each.shard for each in taken]))
            parts = (taken[at : at + READ_SHARDS] for at in range(0, len(taken), READ_SHARDS))
            count = sum(await asyncio.gather(*(self._queue(part, claims) for part in parts)))
            claims.cancel()
        read_s = self._rt.now() - began_s
        if count:
            for each in taken:
                await each.replayed.wait()
            logger.info(
                "read %d shards in %.1f s, and had resumed their %d sessions after %.1f s",
                len(taken), read_s, count, self._rt.now() - began_s,
            )  # fmt: skip

    async def _queue(self, taken: list[Recovery], claims: asyncio.Task[None]) -> int:
        """Returns how many sessions they have to replay."""
        await self._fill(taken)
        if count := sum(len(each.shard.backlog.sessions) for each in taken):
            await claims
        for each in taken:
            self.replayer.add(each)
        return count

    async def _fill(self, taken: list[Recovery]) -> None:
        """Fill the shards' backlogs. From then on, the sessions that are in none are served. They
        all begin in one turn of the loop, since the host then counts its tenants' space again."""
        sorted_ = {each: Contents(each.shard.log.head.billed) for each in taken}
        await self.replayer.in_slices(self._sort(sorted_, await self._read(taken)))
        for recovery, contents in sorted_.items():
            if (shard := recovery.shard).owned and not shard.damage:
                read = ShardRead(shard.state, contents.idle, contents.active, contents.live)
                self._rt.handle(read)
            recovery.read.set()
            shard.interrupt_polls()

    async def _read(self, taken: list[Recovery]) -> dict[int, list[Items]]:
        """The heads have moved, so nothing that an earlier owner sent can change what is read. But
        several reads are one snapshot only if no newer owner has written in between."""
        ledger = taken[0].ledger
        while shards := [each.shard for each in taken if each.shard.owned]:
            with suppress(LedgerUnavailable):
                ranges = {s.number: [*ranges_of(s.number), s.tombstones.keys] for s in shards}
                found = await read_shards(ledger, ranges, self._stride)
                heads = await read_heads(ledger, ranges)
                for shard in shards:
                    if stored.decode(heads[shard.number], Head).epoch != shard.epoch:
                        shard.log.lost()
                return found
            await asyncio.sleep(RETRY_S)
        return {}

    def _sort(
        self, taken: dict[Recovery, Contents], found: dict[int, list[Items]]
    ) -> Iterator[int]:
        for recovery, contents in taken.items():
            shard, compactor = recovery.shard, recovery.compactor
            if not shard.owned:
                continue
            rows, copies, log, tombstones = found.pop(shard.number)
            try:
                shard.tombstones.inherit(tombstones, self._rt.now())
                yield from contents.sort(rows, copies, log, compactor.usage.inherit_row)
            except Exception as error:  # The damage cannot be laid to one session.
                shard.damage = (
                    f"shard {shard.number} cannot be read from the ledger, so none of its sessions "
                    f"runs: {error!r}"
                )
            if shard.owned and not shard.damage:
                compactor.inherit(log, contents)
