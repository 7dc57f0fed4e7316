"""Taking shards over: reading them together, while the nodes say which of their steps they hold."""

import asyncio
import logging
from collections.abc import Callable, Coroutine, Iterator, Sequence
from contextlib import suppress
from typing import NamedTuple

from stoker.host.core.events import ShardRead
from stoker.host.runtime import Runtime
from stoker.host.shards.contents import Contents, ranges_of
from stoker.host.shards.heads import read_heads
from stoker.host.shards.reading import read_shards
from stoker.host.shards.recovery import RETRY_S, Recovery, Replayer
from stoker.host.shards.shard import Shard
from stoker.host.storage.merging import FramesMissing, merged_logs, read_tips, with_ends
from stoker.host.storage.records import Head
from stoker.host.storage.sources import NO_SOURCES, ShardSources
from stoker.ledger.frame_keys import Sources, sources_in, sources_key
from stoker.ledger.interface import Items, Ledger, LedgerUnavailable, Range
from stoker.protocol import stored

logger = logging.getLogger(__name__)

READ_SHARDS = 128
"""Shards are read this many at a time, and each batch is served at once."""
FRAMES_RETRY_S = 0.5


class _Found(NamedTuple):
    """What is stored of one shard."""

    rows: Items
    copies: Items
    log: Items
    tombstones: Items
    sources: ShardSources | Exception
    """Or why they cannot be decoded."""


async def _with_frames(ledger: Ledger, read: dict[int, list[Items]]) -> dict[int, _Found]:
    """Complete each shard's log from its frames. It leaves out those that lack any."""
    found, framed = dict[int, _Found](), dict[int, Sources]()
    for shard, (rows, copies, log, tombstones, sources) in read.items():
        found[shard] = _Found(rows, copies, log, tombstones, NO_SOURCES)
        try:
            framed |= sources_in(sources)
        except Exception as error:
            found[shard] = found[shard]._replace(sources=error)
    ended = with_ends(framed, await read_tips(ledger, framed))
    logs = await merged_logs(ledger.frames, {shard: found[shard].log for shard in ended}, ended)
    for shard in framed:
        without_frames = found.pop(shard)
        if shard in logs:
            found[shard] = without_frames._replace(log=logs[shard], sources=ended[shard])
    return found


async def read_unowned(ledger: Ledger, shard: int) -> tuple[Items, Items, Items] | None:
    """The arguments of `Contents.sort`, for a shard that its owner is still writing. They may not
    be of one moment. None if a frame cannot be read."""
    *kinds, sources = await ledger.read([*ranges_of(shard), Range.key(sources_key(shard))])
    found = (await _with_frames(ledger, {shard: [*kinds, [], sources]})).get(shard)
    return found and found[:3]


def _ranges(shard: Shard) -> list[Range]:
    return [*ranges_of(shard.number), shard.tombstones.keys, Range.key(sources_key(shard.number))]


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
        self._lacking: set[Shard] = set()
        """Those that wait for frames which no member has given."""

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
        """Returns how many sessions they have to replay. A shard that lacks a frame waits alone."""
        count = 0
        while True:
            found = await self._read(taken)
            ready = [it for it in taken if it.shard.number in found or not it.shard.owned]
            taken = [each for each in taken if each not in ready]
            self._note_lacking(ready, taken)
            await self._fill(ready, found)
            if count := count + sum(len(each.shard.backlog.sessions) for each in ready):
                await claims
            for each in ready:
                self.replayer.add(each)
            if not taken:
                return count
            await asyncio.sleep(FRAMES_RETRY_S)

    def _note_lacking(self, ready: list[Recovery], lacking: list[Recovery]) -> None:
        self._lacking.difference_update(each.shard for each in ready)
        self._lacking.update(each.shard for each in lacking)
        said = self._rt.warnings.pop("frames", None)
        if self._lacking:
            cause = FramesMissing([shard.number for shard in self._lacking])
            self._rt.warnings["frames"] = (
                f"Sessions wait, because {cause}. Start every member, or if some are lost for "
                "good, see `stoker ledger give-up-frames --help`."
            )
            if not said:
                logger.warning("%s", self._rt.warnings["frames"])

    async def _fill(self, taken: list[Recovery], found: dict[int, _Found]) -> None:
        """Fill the shards' backlogs. From then on, the sessions that are in none are served. They
        all begin in one turn of the loop, since the host then counts its tenants' space again."""
        sorted_ = {each: Contents(each.shard.log.head.billed) for each in taken}
        await self.replayer.in_slices(self._sort(sorted_, found))
        for recovery, contents in sorted_.items():
            if (shard := recovery.shard).owned and not shard.damage:
                read = ShardRead(shard.state, contents.idle, contents.active, contents.live)
                self._rt.handle(read)
            recovery.read.set()
            shard.interrupt_polls()

    async def _read(self, taken: list[Recovery]) -> dict[int, _Found]:
        """The heads have moved, so nothing that an earlier owner sent can change what is read. But
        several reads are one snapshot only if no newer owner has written in between."""
        ledger = taken[0].ledger
        while shards := [each.shard for each in taken if each.shard.owned]:
            with suppress(LedgerUnavailable):
                ranges = {shard.number: _ranges(shard) for shard in shards}
                found = await _with_frames(ledger, await read_shards(ledger, ranges, self._stride))
                heads = await read_heads(ledger, ranges)
                for shard in shards:
                    if stored.decode(heads[shard.number], Head).epoch != shard.epoch:
                        shard.log.lost()
                return found
            await asyncio.sleep(RETRY_S)
        return {}

    def _sort(self, taken: dict[Recovery, Contents], found: dict[int, _Found]) -> Iterator[int]:
        for recovery, contents in taken.items():
            shard, compactor = recovery.shard, recovery.compactor
            if not shard.owned:
                continue
            rows, copies, log, tombstones, sources = found.pop(shard.number)
            try:
                if isinstance(sources, Exception):
                    raise sources
                shard.tombstones.inherit(tombstones, self._rt.now())
                yield from contents.sort(rows, copies, log, compactor.usage.inherit_row)
            except Exception as error:  # The damage cannot be laid to one session.
                shard.damage = (
                    f"shard {shard.number} cannot be read from the ledger, so none of its sessions "
                    f"runs: {error!r}"
                )
            if shard.owned and not shard.damage:
                assert isinstance(sources, ShardSources)
                compactor.inherit(log, sources, contents)
