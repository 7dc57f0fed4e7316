"""Taking shards over: reading them together, while the nodes say which of their steps they hold."""

import asyncio
import logging
from collections.abc import Callable, Collection, Coroutine, Iterator, Sequence
from typing import NamedTuple

from stoker.host.core.events import ShardRead
from stoker.host.runtime import Runtime
from stoker.host.shards.contents import RECORD_BYTES, Batch, Contents, ranges_of
from stoker.host.shards.reading import read_shards
from stoker.host.shards.recovery import Recovery, Replayer
from stoker.host.shards.rows import RowReader, look_up, while_owned
from stoker.host.shards.shard import Shard
from stoker.host.storage import aside, chunks
from stoker.host.storage.merging import FramesMissing, merged_logs, read_tips, with_ends
from stoker.host.storage.sources import NO_SOURCES, ShardSources
from stoker.ledger.frame_keys import Sources, sources_in, sources_key
from stoker.ledger.interface import Items, Ledger, Range
from stoker.protocol.sharding import id_in

logger = logging.getLogger(__name__)

READ_SHARDS = 128
"""Shards are read this many at a time, and each batch is served at once."""
FRAMES_RETRY_S = 0.5


class _Found(NamedTuple):
    """What is stored of one shard, besides its rows."""

    copies: Items
    log: Items
    tombstones: Items
    sources: ShardSources | Exception
    """Or why they cannot be decoded."""


async def _with_frames(ledger: Ledger, read: dict[int, list[Items]]) -> dict[int, _Found]:
    """Complete each shard's log from its frames. It leaves out those that lack any."""
    found, framed = dict[int, _Found](), dict[int, Sources]()
    for shard, (copies, log, tombstones, sources) in read.items():
        found[shard] = _Found(copies, log, tombstones, NO_SOURCES)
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


def _ranges(shard: Shard) -> list[Range]:
    _, copies, log = ranges_of(shard.number)
    return [copies, log, shard.tombstones.keys, Range.key(sources_key(shard.number))]


def _note_damage(shard: Shard, error: Exception) -> None:
    """For damage that cannot be laid to one session."""
    shard.damage = (
        f"shard {shard.number} cannot be read from the ledger, so none of its sessions runs: "
        f"{error!r}"
    )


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
        self._rows = RowReader(runtime, self.replayer, stride)
        self.copied_ids: Callable[[int], list[str]] = lambda _: []
        """The sessions of a shard that this host has copies of."""
        self._rt = runtime
        self._await_claims = await_claims
        self._began_s = 0.0
        self._unfinished: list[Shard] = []
        self._lacking: set[Shard] = set()
        """Those that wait for frames which no member has given."""

    @property
    def busy(self) -> bool:
        if not self._unfinished:
            return False
        self._unfinished = [s for s in self._unfinished if s.recovering and not s.damage]
        return not all(shard.backlog.is_stuck for shard in self._unfinished)

    def is_busy_within(self, seconds: float) -> bool:
        """It is busy, and began its last takeover no longer ago than this."""
        return self._rt.now() < self._began_s + seconds and self.busy

    def recover(self, taken: list[Recovery]) -> Coroutine[None, None, None]:
        """Recover shards whose heads have just moved. It is `busy` from now."""
        self._began_s = self._rt.now()
        for each in taken:
            self._unfinished.append(each.shard)
            self.replayer.watch(each.shard)
            for id in self.copied_ids(each.shard.number):
                each.shard.backlog.want(id)
        return self._recover(taken)

    async def _recover(self, taken: list[Recovery]) -> None:
        began_s, count = self._rt.now(), 0

        def on_found(recovery: Recovery, ids: Collection[str]) -> None:
            """No session is replayed before the nodes have said which steps they hold."""
            nonlocal count
            count += len(ids)
            if ids and not claims.done():
                claims.add_done_callback(lambda _: self.replayer.add(recovery, ids))
            else:
                self.replayer.add(recovery, ids)

        async with asyncio.TaskGroup() as group:
            claims = group.create_task(self._await_claims([each.shard for each in taken]))
            parts = (taken[at : at + READ_SHARDS] for at in range(0, len(taken), READ_SHARDS))
            await asyncio.gather(*(self._read(part, on_found) for part in parts))
            if not count:
                claims.cancel()
        read_s = self._rt.now() - began_s
        if count:
            for each in taken:
                await each.replayed.wait()
            logger.info(
                "read %d shards in %.2f s, and had resumed their %d sessions after %.2f s. "
                "%d went on from copies, the last after %.2f s, and %d working ones were replayed",
                len(taken), read_s, count, self._rt.now() - began_s,
                sum(it.warm for it in taken), max(began_s, *(it.warm_s for it in taken)) - began_s,
                sum(it.cold for it in taken),
            )  # fmt: skip

    async def _read(
        self, taken: list[Recovery], on_found: Callable[[Recovery, Collection[str]], None]
    ) -> None:
        """A shard that lacks a frame waits alone."""
        async with asyncio.TaskGroup() as group:
            while True:
                found = await while_owned(taken, self._read_logs)
                ready = [it for it in taken if it.shard.number in found or not it.shard.owned]
                taken = [each for each in taken if each not in ready]
                self._note_lacking(ready, taken)
                await self._fill(ready, found)
                for each in ready:
                    on_found(each, [*each.shard.backlog.sessions])
                    if each.shard.damage:
                        each.read.set()
                sound = [each for each in ready if not each.shard.damage]
                group.create_task(self._rows.read_rest(sound, on_found))
                if not taken:
                    return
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

    async def _read_logs(self, taken: list[Recovery]) -> dict[int, _Found]:
        ledger, ranges = taken[0].ledger, {it.shard.number: _ranges(it.shard) for it in taken}
        return await _with_frames(ledger, await read_shards(ledger, ranges, self._stride))

    async def _fill(self, taken: list[Recovery], found: dict[int, _Found]) -> None:
        """Begin the shards' backlogs, with the sessions that their logs name or that are wanted."""
        logs = {each: list[Batch]() for each in taken if each.shard.owned}
        ids = {each: dict[str, None]() for each in logs}
        await self.replayer.at_once_or_in_slices(self._unpack(logs, ids, found))
        for each, its in ids.items():
            its |= dict.fromkeys(each.shard.backlog.take_wanted())
        rows = await look_up(ids)
        sorted_ = {each: Contents(each.shard.log.head.billed) for each in logs}
        await self.replayer.in_slices(self._sort(sorted_, rows, logs, found))
        for recovery, it in sorted_.items():
            if (shard := recovery.shard).owned and not shard.damage:
                self._rt.handle(ShardRead(shard.state, it.idle, it.active, it.live, ids[recovery]))
            shard.interrupt_polls()

    def _unpack(
        self,
        logs: dict[Recovery, list[Batch]],
        ids: dict[Recovery, dict[str, None]],
        found: dict[int, _Found],
    ) -> Iterator[int]:
        for recovery, batches in logs.items():
            copies, log, _, _ = found[recovery.shard.number]
            try:
                keys = {key: None for key, _, _ in aside.copies_in(copies)}
                for batch in chunks.read_log(log):
                    batches.append(batch)
                    for key, _ in batch[1]:
                        keys[key] = None
                    yield RECORD_BYTES * (len(batch[1]) + 1)
                ids[recovery] |= dict.fromkeys(map(id_in, keys))
            except Exception as error:
                _note_damage(recovery.shard, error)

    def _sort(
        self,
        taken: dict[Recovery, Contents],
        rows: dict[int, Items],
        logs: dict[Recovery, list[Batch]],
        found: dict[int, _Found],
    ) -> Iterator[int]:
        for recovery, contents in taken.items():
            shard, compactor = recovery.shard, recovery.compactor
            if not shard.owned or shard.damage:
                continue
            copies, log, tombstones, sources = found.pop(shard.number)
            try:
                if isinstance(sources, Exception):
                    raise sources
                shard.tombstones.inherit(tombstones, self._rt.now())
                its_rows, on_row = rows[shard.number], compactor.usage.inherit_row
                yield from contents.sort_batches(its_rows, copies, logs[recovery], on_row)
            except Exception as error:
                _note_damage(shard, error)
            if shard.owned and not shard.damage:
                assert isinstance(sources, ShardSources)
                compactor.inherit(log, sources, contents)
