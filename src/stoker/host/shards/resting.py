"""Rewrites a session that has long been at rest as one chunk.

Each of a session's blobs costs a file on every member, and a name in a row that its host keeps in
memory. See journal/sessions-at-rest.md.
"""

import logging
from math import inf

from stoker.host.shards.compaction import Compactor
from stoker.host.shards.contents import rebuilding
from stoker.host.shards.shard import Shard
from stoker.host.storage.records import Row
from stoker.host.storage.slicing import Breathe, drive
from stoker.host.storage.stored import Stored

logger = logging.getLogger(__name__)

REST_S = 86_400.0
REST_S_MIN = 3600.0
RETRY_S = 3600.0


def rewrite_due_s(row: Row) -> float:
    """The uptime at which to rewrite it. The fewer blobs that would save, the longer it must have
    rested, so a conversation that goes on is not written whole for each turn."""
    pieces = bool(row.base or row.chunks) + len(row.tails) + len(row.spilled)
    if pieces < 2 or row.wake_at == 0:
        return inf
    return row.since_s + max(REST_S / (pieces - 1), REST_S_MIN)


async def rewrite(shard: Shard, compactor: Compactor, id: str, row: Row, breathe: Breathe) -> bool:
    """Returns whether it did. A session that cannot be read is left as it is."""
    await shard.reader.fetch(id, found := Stored(row))
    try:
        history = await drive(rebuilding(shard.number, id, found), breathe)
    except Exception as error:
        logger.warning("session %s cannot be rewritten: %r", id, error)
        return False
    return await compactor.consolidate(id, row, history, breathe)
