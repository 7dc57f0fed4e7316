"""The two ways in which a shard lets go of its frames: a trim, and copying its pieces to keys."""

from functools import partial

from stoker.frames.client import Frames
from stoker.host.storage.log import BackgroundWrite
from stoker.host.storage.merging import FramesMissing, merged_logs
from stoker.host.storage.sources import ShardSources
from stoker.ledger.interface import Put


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
    if (pieces := (await merged_logs(frames, {}, {shard: sources})).get(shard)) is None:
        raise FramesMissing([shard])
    copies = [BackgroundWrite([Put(key, value)], len(value)) for key, value in pieces]
    return [*copies, BackgroundWrite([], 0, sources=lambda now: now.without(sources))]
