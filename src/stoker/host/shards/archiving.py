"""Keeps what a long conversation has to read at each waking small, and its blobs few.

A rewrite of the session moves its old events and timelines to segments, which only their readers
fetch. Small chunks and segments are merged with their neighbours, so that their number stays
bounded without a rewrite. See journal/waking-with-little.md.
"""

import logging
from collections.abc import Awaitable, Callable, Iterator, Sequence

from stoker.blobs.interface import BlobsUnavailable
from stoker.host.storage.history import RECORD_BYTES, TRACES_BYTES_MAX, History, Seal, weight
from stoker.host.storage.records import EventEmitted, Record, Row, Segment, Traced
from stoker.limits import MIB
from stoker.protocol.requests import GATEWAY_AGENT

logger = logging.getLogger(__name__)

DUE_BYTES = 128_000
"""A session is rewritten to shed this much, if that is also half of what it would keep."""
WORTH_BYTES = 32_000
"""A rewrite for another reason sheds this much, if the session restarts. Any other has its whole
past to replay, so it would gain too little."""
RECENT_EVENTS, RECENT_BYTES = 32, 32_000
"""The latest events stay, up to either limit, since a client that returns reads from among them."""
TAILS_MAX, SEGMENTS_MAX = 12, 8
TAIL_BYTES_MAX, SEGMENT_BYTES_MAX = MIB, 2 * MIB
"""Larger ones are merged no further. A tail's size is after compression, and a segment's before."""

Read = Callable[[tuple[str, ...]], Awaitable[list[Record]]]
Write = Callable[[list[Record]], Awaitable[tuple[str, ...]]]


def plan(history: History) -> tuple[Seal, int]:
    """What could be shed now, and its size."""
    if history.opened.agent == GATEWAY_AGENT:
        return Seal(), 0
    through, recent = history.event_count - 1, 0
    for _, value in reversed(history.events[-RECENT_EVENTS:-1]):
        if (recent := recent + len(value)) > RECENT_BYTES:
            break
        through -= 1
    through = max(min(through, min(history.questions, default=through + 1) - 1), 0)
    seal = Seal(through, history.turn_times[-2:][0])
    size = sum(RECORD_BYTES + len(value) for _, value in history.events_up_to(through))
    return seal, size + sum(map(weight, history.traces_before(seal.traces_before)))


def is_due(history: History, size: int) -> bool:
    return size > max(DUE_BYTES, (history.loaded_size - size) // 2)


def count_to_merge(sizes: Sequence[int], added: int, most: int, large: int) -> int:
    """How many of the last pieces to merge with a new one. Each is taken if it is no larger than
    all after it, so a byte is written three or four times in 400 additions."""
    if sum(size < large for size in sizes) < most:
        return 0
    count = 0
    for size in reversed(sizes):
        if size >= large or (count and size > added) or added > large:
            break
        count, added = count + 1, added + size
    return count


async def read_to_merge(read: Read, pieces: Sequence[tuple[str, ...]]) -> list[Record] | None:
    """None if one cannot be read. Merging can wait, and the session's other writes must not."""
    try:
        return [record for parts in pieces for record in await read(parts)]
    except BlobsUnavailable as error:
        logger.warning("chunks of a session cannot be merged: %r", error)
        return None


async def with_sealed(
    history: History, row: Row | None, seal: Seal, read: Read, write: Write
) -> tuple[tuple[Segment, ...], tuple[Segment, ...]]:
    """Write what the seal covers. Return all the session's segments of events, and of traces."""
    events: list[Record] = [
        EventEmitted("", number, 0, at, value, replaces=history.replaced.get(number, ""))
        for number, (at, value) in enumerate(
            history.events_up_to(seal.events_through), history.events_before + 1
        )
    ]
    traces: list[Record] = [*history.traces_before(seal.traces_before)]
    old_events = await _extended(row.old_events if row else (), events, read, write)
    old_traces = await _extended(row.old_traces if row else (), traces, read, write)
    while sum(each.size for each in old_traces[1:]) > TRACES_BYTES_MAX:
        old_traces = old_traces[1:]
    return old_events, old_traces


async def _extended(
    segments: tuple[Segment, ...], records: list[Record], read: Read, write: Write
) -> tuple[Segment, ...]:
    for run in _runs(records):
        sizes, size = [each.size for each in segments], sum(map(weight, run))
        count = count_to_merge(sizes, size, SEGMENTS_MAX, SEGMENT_BYTES_MAX)
        merged = segments[len(segments) - count :]
        if (earlier := await read_to_merge(read, [each.parts for each in merged])) is not None:
            segments, run = segments[: len(segments) - count], earlier + run
        segments += (Segment(await write(run), max(map(_place, run)), sum(map(weight, run))),)
    return segments


def _runs(records: list[Record]) -> Iterator[list[Record]]:
    start = size = 0
    for end, record in enumerate(records, 1):
        if (size := size + weight(record)) >= SEGMENT_BYTES_MAX or end == len(records):
            yield records[start:end]
            start, size = end, 0


def _place(record: Record) -> float:
    """As in `Segment.through`."""
    assert isinstance(record, EventEmitted | Traced)
    return record.index if isinstance(record, EventEmitted) else record.at
