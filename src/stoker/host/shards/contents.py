"""Sorting what the ledger holds of a shard into sessions."""

from collections import Counter
from collections.abc import Callable, Iterable, Sequence

from msgspec import Raw

from stoker.host.storage import aside, chunks
from stoker.host.storage.bills import UsageCounts
from stoker.host.storage.blobs import size_of
from stoker.host.storage.files import bodies_linked, files_added, files_in, own_bytes
from stoker.host.storage.history import History, weight
from stoker.host.storage.records import (
    ENDINGS,
    Finished,
    Opened,
    Purged,
    Record,
    Row,
    Spilled,
    aside_prefix,
    log_prefix,
    outline,
    row_prefix,
)
from stoker.host.storage.slicing import Sliced
from stoker.host.storage.stored import Stored
from stoker.ledger.interface import Items, Range
from stoker.protocol import stored
from stoker.protocol.outcomes import Entry

RECORD_BYTES = 200
"""What decoding a row or a record of the log counts for, of a slice."""
LOG_BYTES_A_BYTE = 8
"""Unpacking this many bytes of the log counts for one more."""

Batch = tuple[int, Sequence[tuple[str, Record | Raw]]]
"""As `chunks.read_log` gives it."""


def ranges_of(shard: int) -> list[Range]:
    """Where to read the arguments of `Contents.sort`."""
    return [Range.prefix(prefix(shard)) for prefix in (row_prefix, aside_prefix, log_prefix)]


def rebuilding(shard: int, id: str, found: Stored) -> Sliced[History]:
    """Raises if any part of the session cannot be read."""
    if found.damage:
        raise ValueError(found.damage)
    if found.lacks:
        raise LookupError(found.lacks)
    row, history = found.row, None
    if row is not None:
        history = yield from chunks.unpacking(shard, id, row, found.chunks or [], found.blobs)
    return (yield from chunks.applying(found.tail, history, found.blobs))


class Contents:
    """A shard's sessions, as its rows and its log describe them."""

    def __init__(self, billed: int = 0) -> None:
        self._billed = billed
        self._tenants: dict[str, str] = {}
        self.unbilled = UsageCounts()
        """The usage of the log's steps after the sequence number `billed`."""
        self.idle: dict[str, Row] = {}
        self.active: dict[str, Stored] = {}
        """The sessions that must be replayed, each with its records that are in no chunk."""
        self.live = 0
        self.weights: Counter[str] = Counter()
        """The weight of each tenant's records in the log."""
        self.spilled_bytes: Counter[str] = Counter()
        self.links: list[tuple[str, str, str]] = []
        """The session, tenant and body of each link that the log names."""
        """The size of each tenant's blobs that the log names, and no row."""
        self.copied: dict[str, int] = {}
        """For each session with records that were copied aside: the last one's sequence number."""

    def sort(
        self, rows: Items, copies: Items, log: Items, on_row: Callable[[Row], None]
    ) -> Sliced[None]:
        """Yields the size of each piece of work. It raises only for a batch of the log that is so
        damaged that it could hold records of any session."""
        return self.sort_batches(rows, copies, chunks.read_log(log), on_row)

    def sort_batches(
        self, rows: Items, copies: Items, log: Iterable[Batch], on_row: Callable[[Row], None]
    ) -> Sliced[None]:
        """`rows` must have those of all the sessions that the other two name."""
        prefix_bytes = len(row_prefix(0))
        for key, value in rows:
            self._add_row(key[prefix_bytes:].decode(), value, on_row)
            yield RECORD_BYTES
        for id, through, parts in aside.copies_in(copies):
            self._add_copy(id, through, parts)
            yield sum(map(len, parts))
        for seq, items in log:
            self._count(seq, items)
            if self.copied:
                items = [item for item in items if seq > self.copied.get(item[0], 0)]
            size = sum(self._add(seq, id, record) for id, record in items)
            yield RECORD_BYTES * (len(items) + 1) + size // LOG_BYTES_A_BYTE

    def _count(self, seq: int, items: Iterable[tuple[str, Record | Raw]]) -> None:
        for id, logged in items:
            record = logged.outline if type(logged) is Spilled else logged
            if type(record) is Opened:
                self._tenants[id] = record.tenant
            elif seq > self._billed and type(record) is Entry and record.pool and record.timing:
                self.unbilled.count(self._tenants.get(id, ""), record.pool, record.timing)

    def _add_row(self, id: str, value: bytes, on_row: Callable[[Row], None]) -> None:
        try:
            row = stored.decode(value, Row)
        except Exception as error:
            self.active[id] = Stored(damage=f"its row cannot be decoded: {error}")
            return
        on_row(row)
        self._tenants[id] = row.tenant
        if row.wake_at == 0:
            self.active[id] = Stored(row)
        else:
            self.idle[id] = row
        self.live += row.state not in ENDINGS

    def _add_copy(self, id: str, through: int, parts: list[bytes]) -> None:
        try:
            records = aside.unpack(parts)
        except Exception as error:
            self._damaged(id, f"a copy of its records cannot be decoded: {error}")
            self.copied[id] = through
            return
        for seq, record in records:
            self._add(seq, id, chunks.decode_record(record))
            self.copied[id] = seq

    def _damaged(self, id: str, damage: str) -> Stored:
        session = self.active[id] = self.active.get(id) or Stored(self.idle.pop(id, None))
        session.damage = session.damage or damage
        return session

    def _add(self, seq: int, id: str, logged: Record | Raw) -> int:
        session = self.active.get(id)
        record = logged.outline if type(logged) is Spilled else logged
        size = len(record) if isinstance(record, Raw) else weight(record)
        row = session.row if session else self.idle.get(id)
        if row is not None and seq <= row.through:
            self.weights[row.tenant] += size
            return size
        if isinstance(logged, Raw) or (session and session.damage and type(record) is not Purged):
            self._damaged(id, "one of its records cannot be decoded").unsorted.append((seq, logged))
            return size
        if type(record) in (Opened, Purged):  # Whatever had the id before has ended.
            self.live -= bool(session or row) and (session or Stored(row)).is_live
            self.idle.pop(id, None)
            self.active.pop(id, None)
            row = session = None
        if type(record) is Opened:
            session = self.active[id] = Stored(chunks=[])
            self.live += 1
        elif session is None and row is not None:
            session = self.active[id] = Stored(self.idle.pop(id))
        if session is not None:
            session.tail.append(logged)
            session.seqs.append(seq)
            owner = row or outline(session.tail[0])
            assert isinstance(owner, Row | Opened)
            self.weights[owner.tenant] += size
            if type(logged) is Spilled:
                session.chunks = None
                self.spilled_bytes[owner.tenant] += size_of(logged.blobs)
            if files_added(record):
                self.spilled_bytes[owner.tenant] += own_bytes(files_in(0, [record]))
                self.links += ((id, owner.tenant, body) for body in bodies_linked(record))
            self.live -= type(record) is Finished and not (row and row.state in ENDINGS)
        return size
