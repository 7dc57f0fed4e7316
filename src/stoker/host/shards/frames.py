"""The two ways in which a shard lets go of its frames: a trim, and copying its pieces to keys.

A frame holds other shards' pieces too, and a file other hosts' frames. So a shard that cannot trim
must copy, or it would keep the records of deleted sessions on the members' disks.
"""

from functools import partial

from stoker.frames.client import Frames
from stoker.host.storage.log import ROOM_BYTES, BackgroundWrite
from stoker.host.storage.merging import FramesMissing, merged_logs, read_sources
from stoker.host.storage.records import head_key
from stoker.host.storage.sources import ShardSources
from stoker.ledger.batching import in_batches
from stoker.ledger.interface import TXN_OPS_MAX, Guard, Items, Ledger, Put

FRAMED_S_MAX = 120.0
"""A shard that has not compacted for this long copies its pieces to keys."""


def trimming(
    deletes: list[BackgroundWrite], sources: ShardSources, through: int
) -> list[BackgroundWrite]:
    """Make the deletes of a shard's log keys trim its `sources` too, as of the same commit.

    The first delete drops the spans, and hides the keys that the later ones have yet to delete. A
    reader could otherwise see a session's opening in a key, and miss its deletion in a frame.
    """

    def cut(now: ShardSources, hidden: int) -> ShardSources:
        return now.without(sources)._replace(trimmed=hidden)

    first, *rest = deletes
    if rest:
        rest[-1] = rest[-1]._replace(sources=lambda now: now._replace(trimmed=0))
    return [first._replace(sources=partial(cut, hidden=through if rest else 0)), *rest]


async def copies_as_keys(
    frames: Frames, shard: int, sources: ShardSources
) -> list[BackgroundWrite]:
    """No trim may come between this call and their landing. Raises `FramesMissing`."""
    pieces = await _pieces(frames, shard, sources)
    copies = [BackgroundWrite([Put(key, value)], len(value)) for key, value in pieces]
    return [*copies, BackgroundWrite([], 0, sources=lambda now: now.without(sources))]


async def copy_sealed_to_keys(ledger: Ledger, shard: int, head: bytes | None) -> bool:
    """Any host may, since it adds nothing to the log. Returns whether it has freed any frame.
    Raises `Unavailable`."""
    if not (sources := await read_sources(ledger, shard)).spans:
        return False
    guards = [Guard(head_key(shard), head)]
    for puts in in_batches(await _pieces(ledger.frames, shard, sources), TXN_OPS_MAX, ROOM_BYTES):
        if not (await ledger.txn(guards, puts)).ok:
            return False
    return (await ledger.txn(guards, [sources.without(sources).write(shard)])).ok


async def _pieces(frames: Frames, shard: int, sources: ShardSources) -> Items:
    if (pieces := (await merged_logs(frames, {}, {shard: sources})).get(shard)) is None:
        raise FramesMissing([shard])
    return pieces
