"""A shard's log as one run of `log/SHARD/SEQ` items, whether its commits went as keys or in frames.

Takeovers, backups and moves between cells all read the log through this.
"""

import asyncio
from collections.abc import Mapping, Sequence
from itertools import chain

from stoker.frames import runs
from stoker.frames.client import Frames
from stoker.frames.messages import FramesUnavailable
from stoker.host.storage.records import log_key
from stoker.host.storage.sources import ShardSources
from stoker.ledger.checksums import read_past_damage
from stoker.ledger.frame_keys import (
    FRAME_KEYS,
    SOURCES,
    TIPS,
    Sources,
    runs_by_log,
    sources_in,
    sources_key,
    tips_in,
)
from stoker.ledger.interface import Items, Ledger, Range


class FramesMissing(FramesUnavailable):
    def __init__(self, shards: list[int]) -> None:
        super().__init__(
            f"no member of the ledger has given all the frames of {len(shards)} shards' logs, "
            f"such as shard {min(shards)}"
        )


async def read_tips(ledger: Ledger, sources: Mapping[int, Sources]) -> dict[str, int]:
    """Call it after the sources were read."""
    if not any(each.spans for each in sources.values()):
        return {}
    return tips_in((await ledger.txn([], [], [Range.prefix(TIPS)])).reads[0])  # One round trip.


def with_ends(sources: Mapping[int, Sources], tips: Mapping[str, int]) -> dict[int, ShardSources]:
    """It leaves out a shard with a span whose tip is gone, since its sources have changed since."""
    return {
        shard: ShardSources(
            tuple(span._replace(last=min(span.last, tips[span.log])) for span in each.spans),
            each.trimmed,
        )
        for shard, each in sources.items()
        if all(span.log in tips for span in each.spans)
    }


async def read_sources(ledger: Ledger, shard: int) -> ShardSources:
    """Of a shard that gains no piece. Raises `Unavailable`."""
    sources = {shard: Sources()} | sources_in(
        (await ledger.read([Range.key(sources_key(shard))]))[0]
    )
    if (ended := with_ends(sources, await read_tips(ledger, sources)).get(shard)) is None:
        raise FramesMissing([shard])
    return ended


async def merged_logs(
    frames: Frames, keys: Mapping[int, Items], sources: Mapping[int, ShardSources]
) -> dict[int, Items]:
    """The log of each shard in `sources`, given its keys under `log/`. It leaves out a shard if any
    frame of its spans cannot be read, since that frame may hold a piece of it."""
    own = {shard: runs_by_log(each.spans) for shard, each in sources.items()}
    wanted = runs_by_log(span for each in sources.values() for span in each.spans)
    readers = {log: {n: its[log][0][0] for n, its in own.items() if its.get(log)} for log in wanted}
    reads = await asyncio.gather(*(frames.read(log, wanted[log], readers[log]) for log in wanted))
    found = {shard: dict(keys.get(shard, ())) for shard in sources}
    for log, (pieces, _) in zip(wanted, reads, strict=True):
        for number, piece in pieces:
            if runs.contains(own[piece.shard][log], number):
                found[piece.shard][log_key(piece.shard, piece.seq)] = piece.value
    for log, (_, missing) in zip(wanted, reads, strict=True):
        for shard in readers[log]:
            if runs.intersection(own[shard][log], missing):
                found.pop(shard, None)
    floors = {shard: log_key(shard, sources[shard].trimmed) for shard in found}
    return {
        shard: sorted(item for item in items.items() if item[0] > floors[shard])
        for shard, items in found.items()
    }


async def whole_logs(
    frames: Frames,
    keys: Mapping[int, Items],
    sources: Mapping[int, Sources],
    tips: Mapping[str, int],
) -> dict[int, Items]:
    """As `merged_logs`, for a caller that needs them all. Raises `FramesMissing`."""
    logs = await merged_logs(frames, keys, with_ends(sources, tips))
    if missing := [shard for shard in sources if shard not in logs]:
        raise FramesMissing(missing)
    return logs


async def read_whole(ledger: Ledger, ranges: Sequence[Range]) -> Items:
    """Read some shards' keys and sources, as if all their commits had gone as keys.

    The sources come first, since the pieces of a sealed shard may be copied to keys meanwhile."""
    first = [span for span in ranges if span.start.startswith(SOURCES)]
    items = list(chain.from_iterable(await ledger.read(first)))
    items += chain.from_iterable(
        await read_past_damage(ledger, [it for it in ranges if it not in first])
    )
    sources = sources_in(items)
    rest, keys = set_apart(items, sources)
    logs = await whole_logs(ledger.frames, keys, sources, await read_tips(ledger, sources))
    return [*rest, *chain.from_iterable(logs.values())]


def set_apart(items: Items, sources: Mapping[int, Sources]) -> tuple[Items, dict[int, Items]]:
    """The items that have nothing to do with frames, and the log keys of shards with sources."""
    rest, keys = Items(), dict[int, Items]()
    for key, value in items:
        if key.startswith(b"log/") and (shard := int(key.split(b"/")[1])) in sources:
            keys.setdefault(shard, []).append((key, value))
        elif not key.startswith(FRAME_KEYS.start):
            rest.append((key, value))
    return rest, keys
