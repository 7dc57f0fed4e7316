"""A session that is not in memory, as the ledger and its blobs have it."""

from collections.abc import Mapping
from dataclasses import dataclass, field
from itertools import chain

from msgspec import Raw
from msgspec.structs import replace

from stoker.host.storage.history import weight
from stoker.host.storage.records import ENDINGS, Finished, Opened, Record, Row, outline, spilled_in
from stoker.ledger.interface import Items


@dataclass(slots=True)
class Stored:
    row: Row | None = None
    tail: list[Record] = field(default_factory=list)
    """Its records in the log that are not in its chunks."""
    chunks: Items | None = None
    """Those that are in the ledger itself. None until it has been fetched."""
    blobs: Mapping[str, bytes] = field(default_factory=dict)
    """Fetched with `chunks`."""
    seqs: list[int] = field(default_factory=list)
    """The sequence number of each record of `tail`."""
    damage: str = ""
    """Why its row or one of its records cannot be decoded, if so."""
    unsorted: list[tuple[int, Record | Raw]] = field(default_factory=list)
    """Its records from that one on, with their sequence numbers."""
    lacks: str = ""
    """What the blob store said at the last fetch, if no member had one of its blobs."""
    failure: str = ""
    """Why it could not be read at the last try."""

    @property
    def unread(self) -> bool:
        """It must be fetched before it can be rebuilt."""
        return self.chunks is None

    @property
    def is_live(self) -> bool:
        """Whether what can be read of it shows a session that has not ended."""
        row = self.parked_row()
        return bool(row.agent) and row.state not in ENDINGS

    def blob_names(self) -> list[str]:
        return list(chain(self.row.history_blobs() if self.row else (), spilled_in(self.tail)))

    def size(self) -> int:
        return (self.row.stored_bytes if self.row else 0) + sum(map(weight, self.tail))

    def records_after(self, seq: int) -> list[tuple[int, Record | Raw]]:
        records = [*zip(self.seqs, self.tail, strict=True), *self.unsorted]
        return [each for each in records if each[0] > seq]

    def parked_row(self) -> Row:
        """What stands for it in memory while it cannot be read, and is never stored. Its agent is
        empty if not even its tenant is known."""
        row = self.row or Row("", "", "", "parked", 0.0, 0.0, 0, 0, 0.0, None, 0, (), 0)
        for record in map(outline, self.tail):
            if type(record) is Opened:
                row = replace(
                    row, tenant=record.tenant, agent=record.agent, version=record.version,
                    created_at=record.at, generation=record.uid.rpartition("~")[2],
                )  # fmt: skip
            elif type(record) is Finished:
                row = replace(row, state=record.state)
        return row if row.state in ENDINGS else replace(row, state="parked")
