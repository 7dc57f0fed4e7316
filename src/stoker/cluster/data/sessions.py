"""The live sessions in a ledger that no host is writing to, read as a new owner would read them."""

from collections.abc import Iterator
from typing import NamedTuple

from stoker.host.core.upgrades import was_at_rest
from stoker.host.shards.contents import Contents, ranges_of, rebuilding
from stoker.host.storage.chunks import chunks_of
from stoker.host.storage.history import History
from stoker.host.storage.records import ENDINGS
from stoker.host.storage.slicing import finish
from stoker.host.storage.stored import Stored
from stoker.ledger.memory import MemoryLedger


class LiveSession(NamedTuple):
    key: str
    history: History
    was_at_rest: bool


class Damage(NamedTuple):
    """A session that cannot be read, or with an empty key a whole shard."""

    key: str
    reason: str


def live_sessions(ledger: MemoryLedger, shards: int) -> Iterator[LiveSession | Damage]:
    """Yield them one at a time, since a history is several times the size of its chunks."""
    for shard in range(shards):
        contents, (rows, copies, log) = Contents(), map(ledger.scan, ranges_of(shard))
        try:
            finish(contents.sort(rows, copies, log, lambda _: None))
        except Exception as error:
            yield Damage("", f"shard {shard} cannot be read: {error!r}")
            continue
        idle = {key: Stored(row) for key, row in contents.idle.items() if row.state not in ENDINGS}
        for key, found in (idle | contents.active).items():
            found.chunks = ledger.scan(chunks_of(shard, key))
            found.blobs = ledger.blobs.items
            try:
                history = finish(rebuilding(shard, key, found))
            except Exception as error:
                yield Damage(key, f"it cannot be read: {error!r}")
                continue
            if history.finished is None:
                yield LiveSession(key, history, was_at_rest(found.row, found.tail))
