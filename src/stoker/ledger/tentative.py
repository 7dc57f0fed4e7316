"""Changes to a `Replica` that were made while some cell could not be asked.

Such a change stands only if what it relied on had not been changed there already. Each is noted in
the table itself, so all cells come to the same verdict. See journal/tokens-at-use.md.
"""

from collections.abc import Mapping
from typing import ClassVar

from msgspec import Struct

from stoker.protocol import stored
from stoker.protocol.cells import TableEntry

TENTATIVE = "tentative/"
"""Then a name that no other change has. The entry has the time of those that the change wrote."""
ABSENT = TableEntry(0, b"")


class TentativeChange(Struct, frozen=True):
    stored_format: ClassVar[int] = 5
    relied_on: dict[str, TableEntry]
    replaced: dict[str, TableEntry]
    wrote: dict[str, bytes | None]


def standing(table: Mapping[str, TableEntry], prefix: str) -> dict[str, TableEntry]:
    """Return the entries under a prefix, as if the changes that do not stand were never made."""
    void: set[tuple[str, TableEntry]] = set()
    sound: dict[str, list[TableEntry]] = {}
    noted = (entry for name, entry in table.items() if name.startswith(TENTATIVE))
    for note in sorted(noted):
        change = stored.decode(note.value, TentativeChange)
        is_void = any(
            (name, seen) in void
            or any(
                seen.at_us < other.at_us < note.at_us and other.value != seen.value
                for other in (*sound.get(name, ()), table.get(name, ABSENT))
                if (name, other) not in void
            )
            for name, seen in change.relied_on.items()
        )
        for name, value in change.wrote.items():
            entry = TableEntry(note.at_us, value or b"")
            if is_void:
                void.add((name, entry))
            versions = (change.replaced[name], entry)
            sound.setdefault(name, []).extend(it for it in versions if (name, it) not in void)
    undone = {name: max(sound[name], default=ABSENT) for name, it in void if table.get(name) == it}
    return {
        name.removeprefix(prefix): entry
        for name, entry in {**table, **undone}.items()
        if entry.value and name.startswith(prefix)
    }
