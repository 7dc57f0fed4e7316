"""Reading many shards at once. Their keys sort by shard, so neighbours need only one range."""

from bisect import bisect_left
from collections.abc import Mapping
from itertools import groupby

from stoker.ledger.checksums import read_past_damage
from stoker.ledger.interface import Items, Ledger, Range


async def read_shards(
    ledger: Ledger, ranges: Mapping[int, list[Range]], stride: int
) -> dict[int, list[Items]]:
    """`ranges` has as many for each shard, kind by kind. The ledger has every `stride`th shard."""
    neighbours = groupby(enumerate(sorted(ranges)), lambda each: each[1] - stride * each[0])
    runs = [[shard for _, shard in run] for _, run in neighbours]
    spans = [
        (run, kind, Range(first.start, ranges[run[-1]][kind].end))
        for run in runs
        for kind, first in enumerate(ranges[run[0]])
    ]
    pages = await read_past_damage(ledger, [span for _, _, span in spans])
    found: dict[int, list[Items]] = {shard: [] for shard in ranges}
    for (run, kind, _), items in zip(spans, pages, strict=True):
        for shard in run:
            start, end = (bisect_left(items, (key,)) for key in ranges[shard][kind])
            found[shard].append(items[start:end])
    return found
