"""The blobs of a session's durable directories. Sandboxes write them, and the owner deletes them.

An entry lists the blobs that its call has added, and the layers that its object then needs. The
log names the added ones, and after it the row, for as long as some snapshot needs their layers.
"""

from collections.abc import Iterable, Iterator
from itertools import chain

from stoker.blobs.names import parse_layer
from stoker.host.storage.history import History
from stoker.host.storage.records import Kept, Spilled
from stoker.protocol.outcomes import Entry, Holds, Saved


def files_added(record: object) -> tuple[str, ...]:
    """The blobs that it is the first to name, without their shard."""
    return record.holds.added if isinstance(record, (Entry, Saved)) and record.holds else ()


def files_in(shard: int, records: Iterable[object]) -> tuple[str, ...]:
    outlines = (each.outline if type(each) is Spilled else each for each in records)
    return tuple(f"{shard}/{name}" for each in outlines for name in files_added(each))


def holds_of(history: History) -> Iterator[Holds]:
    for entry in history.snapshots():
        if holds := history.saved.get(entry.state_version, entry).holds:
            yield holds


def still_needed(names: tuple[str, ...], history: History) -> tuple[str, ...]:
    holders: Iterable[Holds | Kept] = chain(holds_of(history), history.kept.values())
    layers = {layer for each in holders for layer in each.layers} if names else set()
    return tuple(name for name in names if parse_layer(name).number in layers)


def warm_until(history: History) -> float:
    """The wall time until which a waiting session keeps its sandbox. 0 if it has no cause to."""
    if history.binding is None:
        return 0.0
    warm_s = max((holds.warm_s for holds in holds_of(history)), default=0.0)
    return warm_s and history.updated_at + warm_s
