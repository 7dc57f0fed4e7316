"""Reads the old events and timelines that a session keeps in segments, for one request."""

from stoker.blobs.interface import BlobMissing
from stoker.host.core.state import SessionState
from stoker.host.shards.shard import Shard
from stoker.host.storage.records import EventEmitted, Record, Segment, Traced

OldEvents = dict[int, EventEmitted]
"""By their numbers."""


async def _read(shard: Shard, session: SessionState, segment: Segment) -> list[Record]:
    """Empty if a compaction has replaced it meanwhile."""
    try:
        return await shard.reader.records_in(segment.parts)
    except BlobMissing:
        if session.row and segment.parts[0] in session.row.segment_blobs():
            raise
        return []


async def old_events(shard: Shard, session: SessionState, *numbers: int) -> OldEvents:
    """On return, each of these that the session has is in its history or in the result. So are
    the events that follow it in its segment."""
    found: OldEvents = {}
    history = session.history
    while missing := [
        number
        for number in numbers
        if history.events_dropped < number <= history.events_before and number not in found
    ]:
        assert session.row is not None
        segment = next(each for each in session.row.old_events if each.through >= missing[0])
        for record in await _read(shard, session, segment):
            assert isinstance(record, EventEmitted)
            found[record.index] = record
    return found


async def old_traces(shard: Shard, session: SessionState, turn: int) -> list[Traced]:
    """Those that may have spans of this turn. The latest turn's are never in a segment."""
    history, found = session.history, dict[Segment, list[Record]]()
    back = history.turns - turn
    if not (turn and 0 < back < len(history.turn_times)):
        return []
    since = history.turn_times[-1 - back]
    while True:
        wanted = [
            it for it in (session.row.old_traces if session.row else ()) if it.through >= since
        ]
        if (segment := next((it for it in wanted if it not in found), None)) is None:
            return [each for it in wanted for each in found[it] if isinstance(each, Traced)]
        found[segment] = await _read(shard, session, segment)
