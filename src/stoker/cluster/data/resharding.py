"""Rewriting a backup with more shards, so that a cluster which began with few can grow.

The new count is a multiple of the old, so each new shard is a part of one old one. It inherits that
one's head, and so its epoch, sequence numbers, uptime and cell.
"""

from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from functools import partial
from itertools import chain, groupby
from math import ceil
from pathlib import Path

from msgspec import DecodeError, Raw
from msgspec.structs import replace

from stoker.blobs.names import name_blob, parse_name
from stoker.cluster.data.backup_file import (
    End,
    Header,
    Page,
    SavedBlobs,
    creating,
    read_records,
    writing_records,
)
from stoker.cluster.data.shape import Shape
from stoker.errors import ConfigError
from stoker.gateway.ids import SPARES_KEY, mark_of
from stoker.host.moving.intents import INTENTS
from stoker.host.moving.plan import PLAN_KEY, CellPlan
from stoker.host.storage import chunks, packing
from stoker.host.storage.files import files_in
from stoker.host.storage.records import (
    HEADS,
    SHARD_KINDS,
    Head,
    Item,
    Piece,
    Record,
    Row,
    Spilled,
    head_key,
    log_key,
    log_seq,
    spilled_in,
)
from stoker.host.storage.slicing import finish
from stoker.ledger import large_values
from stoker.ledger.interface import Items, Put
from stoker.protocol import stored
from stoker.protocol.bindings import PARTINGS, Parting
from stoker.protocol.cells import TableEntry
from stoker.protocol.sharding import born_in, shard_of

_NEW, _ELSEWHERE = Head(0, "", 1), Head(0, "", 1, state="gone")


def reshard(path: Path, out: Path, shards: int) -> None:
    header = next(read_records(path))
    assert isinstance(header, Header)
    saved = SavedBlobs(path)
    cells = [_Splitter(shape, shards, saved) for shape in header.shapes]
    with creating(out) as file:
        with writing_records(file) as write:
            shapes = [replace(shape, shards=shards) for shape in header.shapes]
            write(replace(header, shards=shards, cells=shapes))
            for position, cell in enumerate(cells):
                for items in cell.split(partial(_items, path, position)):
                    write(Page(position, items))
            marks = set[str]().union(*(cell.marks for cell in cells)) - {""}
            earlier = earlier_ids([it for it in _items(path, 0) if it[0].startswith(SPARES_KEY)])
            if earlier := earlier | ({header.shards: marks} if marks else {}):
                writes = chain(*large_values.transactions(SPARES_KEY, stored.encode(earlier)))
                items = [(it.key, it.value) for it in writes if isinstance(it, Put)]
                for position in range(len(cells)):
                    write(Page(position, items))
            names = [name for it in cells for name in it.blobs]
            write(end := End(names, [len(it.blobs) for it in cells], shares=True))
        reads = {name: read for cell in cells for name, read in cell.blobs.items()}
        file.writelines(reads[name]() for name in end.written)


def earlier_ids(items: Items) -> dict[int, set[str]]:
    """Decode the items under `SPARES_KEY`."""
    value = large_values.joined(SPARES_KEY, items)
    return stored.decode(value, dict[int, set[str]]) if value else {}


def _items(path: Path, position: int) -> Iterator[tuple[bytes, bytes]]:
    pages = (record for record in read_records(path) if isinstance(record, Page))
    return chain.from_iterable(page.items for page in pages if page.position == position)


def _kind_and_shard(item: tuple[bytes, bytes]) -> tuple[bytes, int | None]:
    kind, _, rest = item[0].partition(b"/")
    return kind, int(rest[:4]) if kind in SHARD_KINDS else None


def _in_shard(shard: int, key: bytes) -> bytes:
    kind, _, rest = key.split(b"/", 2)
    return b"%s/%04d/%s" % (kind, shard, rest)


def _spans(log: Items) -> Iterator[tuple[int, list[int]]]:
    """The sequence numbers of each batch that an earlier format cut into pieces, by the last."""
    seqs: list[int] = []
    for key, value in log:
        piece = stored.decode(value, Piece)
        if not (piece.first and piece.last):
            seqs = [log_seq(key)] if piece.first else [*seqs, log_seq(key)]
            if piece.last:
                yield seqs[-1], seqs


class _Splitter:
    """Splits the shards of one cell."""

    def __init__(self, shape: Shape, shards: int, saved: SavedBlobs) -> None:
        self.blobs: dict[str, Callable[[], bytes]] = {}
        """How to read each, by its new name."""
        self.marks: set[str] = set()
        """Of the ids that a gateway may have to look for by the old count of shards."""
        self._shape = shape
        self._shards = shards
        self._saved = saved

    def split(self, read: Callable[[], Iterator[tuple[bytes, bytes]]]) -> Iterator[Items]:
        count, born = (
            self._shape.shards,
            partial(born_in, self._shape.position, self._shape.ledgers),
        )
        heads = dict.fromkeys(born(count), _NEW)
        for key, value in read():
            if key.startswith(HEADS):
                with self._refusing_damage(number := int(key[len(HEADS) :])):
                    heads[number] = stored.decode(value, Head)
        needed = (n for n in range(self._shards) if n % count in heads or n in born(self._shards))
        yield [(head_key(n), stored.encode(heads.get(n % count, _ELSEWHERE))) for n in needed]
        for (kind, shard), items in groupby(read(), _kind_and_shard):
            if shard is None:
                yield [
                    (key, self._value(key, value))
                    for key, value in items
                    if not key.startswith((HEADS, INTENTS, SPARES_KEY))
                ]
            elif heads[shard].state == "open":
                with self._refusing_damage(shard):
                    yield list(self._split_shard(kind, shard, list(items)))

    @contextmanager
    def _refusing_damage(self, shard: int) -> Iterator[None]:
        try:
            yield
        except (DecodeError, LookupError, ConfigError) as error:
            raise ConfigError(
                f"shard {shard} has data that cannot be read ({error}), so this "
                f"backup can be restored only with `shards = {self._shape.shards}`"
            ) from None

    def _place(self, id: str) -> int:
        self.marks.add(mark_of(id))
        return shard_of(id, self._shards)

    def _value(self, key: bytes, value: bytes) -> bytes:
        """Of a key that belongs to no shard."""
        if key.startswith(PARTINGS):
            parting = stored.decode(value, Parting)
            shard = shard_of(parting.binding.session.rpartition("~")[0], self._shards)
            self._rename(shard, parting.blob_names())
            return stored.encode(replace(parting, shard=shard))
        return self._plan(value) if key == PLAN_KEY else value

    def _plan(self, value: bytes) -> bytes:
        plan = stored.decode((entry := stored.decode(value, TableEntry)).value, CellPlan)
        plan = replace(plan, cells=plan.cells * (self._shards // self._shape.shards))
        return stored.encode(TableEntry(entry.at_us, stored.encode(plan)))

    def _split_shard(self, kind: bytes, old: int, items: Items) -> Iterator[tuple[bytes, bytes]]:
        if kind == b"aside":
            raise LookupError(items[0][0])
        if kind == b"deleted":  # They hold only digests of ids, so each new shard gets them all.
            parts = range(old, self._shards, self._shape.shards)
            yield from ((_in_shard(shard, key), value) for shard in parts for key, value in items)
        elif kind == b"log":
            spans = dict(_spans(items))
            for seq, batch in chunks.read_log(items):
                yield from self._split_batch(spans.get(seq, [seq]), batch)
        else:
            for key, value in items:
                shard = self._place(key.split(b"/")[2].decode())
                yield _in_shard(shard, key), self._row(shard, value) if kind == b"row" else value

    def _split_batch(
        self, seqs: list[int], batch: Iterable[tuple[str, Record | Raw]]
    ) -> Iterator[tuple[bytes, bytes]]:
        """Each new shard's part keeps the batch's pieces, so that each fits a transaction."""
        parts = defaultdict[int, list[Item]](list)
        for id, record in batch:
            if isinstance(record, Raw):
                raise LookupError(id)
            shard = self._place(id)
            parts[shard].append((id, self._record(shard, record)))
        for shard, items in parts.items():
            records = [record for _, record in items]
            files = files_in(shard % self._shape.shards, records)
            blobs = spilled_in(records) + self._rename(shard, files)
            data = packing.pack(items)
            size = ceil(len(data) / len(seqs))
            for n, seq in enumerate(seqs):
                part, last = data[n * size : (n + 1) * size], seq == seqs[-1]
                piece = Piece(n == 0, last, part, blobs if last else ())
                yield log_key(shard, seq), stored.encode(piece)

    def _row(self, shard: int, value: bytes) -> bytes:
        row, rename = stored.decode(value, Row), partial(self._rename, shard)
        row.tails = tuple(map(partial(self._tail, shard) if row.spilled else rename, row.tails))
        row.base, row.spilled, row.files = map(rename, (row.base, row.spilled, row.files))
        row.old_events, row.old_traces = (
            tuple(replace(each, parts=rename(each.parts)) for each in segments)
            for segments in (row.old_events, row.old_traces)
        )
        return stored.encode(row)

    def _record(self, shard: int, record: Record) -> Record:
        if type(record) is Spilled:
            return replace(record, blobs=self._rename(shard, record.blobs))
        return record

    def _rename(self, shard: int, names: Iterable[str]) -> tuple[str, ...]:
        renamed = {f"{shard}/{name.partition('/')[2]}": name for name in names}
        for new, old in renamed.items():
            self.blobs.setdefault(new, partial(self._saved.__getitem__, old))
            if old not in self._saved:
                raise LookupError(old)
        return tuple(renamed)

    def _tail(self, shard: int, names: tuple[str, ...]) -> tuple[str, ...]:
        """Rename a chunk and the blobs that it names. It is packed again later, to spare memory."""

        def parts() -> list[bytes]:
            records = finish(chunks.records_in(self._saved[name] for name in names))
            packed = chunks.pack([self._record(shard, record) for record in records])
            return [part for _, some in packed for part in some]

        label = parse_name(names[0]).label
        new = tuple(name_blob(shard, f"{label}.{n}", part) for n, part in enumerate(parts()))
        self.blobs |= {name: partial(lambda n: parts()[n], n) for n, name in enumerate(new)}
        return new
