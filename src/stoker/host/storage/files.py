"""The blobs of a session's durable directories and kept files, which its owner deletes.

A record lists the blobs that it is the first to name, and the layers that its object or name then
needs. The log names the added ones, and after it the row, for as long as a snapshot, a name or a
pin needs their layers. Another session's blobs are held through links, which are names like any
other. See journal/shared-checkpoints.md.
"""

from collections.abc import Iterable, Iterator
from itertools import chain

from stoker.blobs.names import body_of, is_link, parse_layer, parse_name
from stoker.host.storage.history import History
from stoker.host.storage.records import Kept, Pinned, Row, Spilled
from stoker.protocol.outcomes import Entry, Holds, Saved, manifest_in

Named = dict[str, tuple[str, float]]
"""For each name: its manifest, and when that was set."""


def files_added(record: object) -> tuple[str, ...]:
    """The blobs that it is the first to name, without their shard."""
    if type(record) is Entry or type(record) is Saved:
        return record.holds.added if record.holds else ()
    if type(record) is Pinned:
        return record.files.added
    return record.added if type(record) is Kept else ()


def files_in(shard: int, records: Iterable[object]) -> tuple[str, ...]:
    outlines = (each.outline if type(each) is Spilled else each for each in records)
    return tuple(f"{shard}/{name}" for each in outlines for name in files_added(each))


def own_bytes(names: Iterable[str]) -> int:
    """A link takes no room of its own."""
    return sum(parse_name(name).size for name in names if not is_link(name))


def bodies_linked(record: object) -> list[str]:
    return [body_of(name) for name in files_in(0, [record]) if is_link(name)]


def holds_of(history: History) -> Iterator[Holds]:
    for entry in history.snapshots():
        if holds := history.saved.get(entry.state_version, entry).holds:
            yield holds


def kept_layers(history: History) -> Iterator[int]:
    """Those that its names and its pins hold."""
    pinned = (pin.files for pins in history.pins.values() for pin in pins.values())
    return (layer for each in chain(history.kept.values(), pinned) for layer in each.layers)


def of_layers(names: Iterable[str], layers: set[int]) -> tuple[str, ...]:
    """The blobs of these layers. Of several names for one body, only the first is needed."""
    firsts: dict[str, str] = {}
    for name in names:
        if parse_layer(name).number in layers:
            firsts.setdefault(body_of(name), name)
    return tuple(firsts.values())


def still_needed(names: tuple[str, ...], history: History) -> tuple[str, ...]:
    if not names:
        return ()
    live = (layer for holds in holds_of(history) for layer in holds.layers)
    return of_layers(names, {*live, *kept_layers(history)})


def named_in(history: History) -> Named:
    """What a client can read: the kept names, and the live objects that no name follows."""
    found: Named = {}
    lent = set[str]()
    for entry in history.snapshots():
        if (holds := entry.holds) and holds.object and holds.object not in lent:
            found[holds.object] = manifest_in(history.newest_version(entry.state_version)), entry.at
            if entry.lent:  # A loan's entry comes first, and is newer than any in a journal.
                lent.add(holds.object)
    for kept in history.kept.values():
        found.pop(kept.follows, None)
        found[kept.name] = kept.manifest, kept.at
    return found


def names_for_row(files: tuple[str, ...], history: History) -> dict[str, tuple[int, float]] | None:
    """Return `Row.names`. One that a later record has set is left to the next row."""
    places = {body_of(name): place for place, name in enumerate(files)}
    named = named_in(history).items() if files else ()
    return {name: (places[it], at) for name, (it, at) in named if it in places} or None


def named_in_row(row: Row) -> Named:
    return {name: (body_of(row.files[it]), at) for name, (it, at) in (row.names or {}).items()}


def warm_until(history: History) -> float:
    """The wall time until which a waiting session keeps its sandbox. 0 if it has no cause to."""
    if history.binding is None:
        return 0.0
    warm_s = max((holds.warm_s for holds in holds_of(history)), default=0.0)
    return warm_s and history.updated_at + warm_s
