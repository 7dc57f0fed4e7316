"""A session's chunks: how they are made from its records, and read back with the shard's log."""

from collections.abc import Iterable, Iterator, Mapping, Sequence
from typing import cast

import msgspec
from msgspec import Raw

from stoker.host.storage import packing, slicing
from stoker.host.storage.history import RECORD_BYTES, History
from stoker.host.storage.log import KEY_BYTES
from stoker.host.storage.records import (
    Item,
    Opened,
    Piece,
    Record,
    Row,
    Spilled,
    chunk_key,
    chunk_prefix,
    log_seq,
)
from stoker.host.storage.slicing import Sliced
from stoker.host.storage.usage import packed_bytes
from stoker.ledger.interface import Items, Range
from stoker.limits import MIB
from stoker.protocol import stored

PART_BYTES = 4 * MIB
"""A chunk is cut into blobs of this size."""
INLINE_BYTES_MAX = 2000
"""A whole history that is no larger stays in the ledger, where it costs less than a file."""
APPLY_RECORDS = 1000
"""Applying this many takes about as long as a slice of packing."""
_UNDECODABLE = (msgspec.DecodeError, UnicodeDecodeError)


def pack(value: History | list[Record]) -> Iterator[tuple[int, list[bytes]]]:
    """The size of each slice of the work, and the parts of the chunk that it ends. A history is
    stored as it is at this call."""
    return packing.compressing(slicing.encode(value), PART_BYTES)


def fits_inline(parts: list[bytes]) -> bool:
    return len(parts) == 1 and len(parts[0]) <= INLINE_BYTES_MAX


def belongs_in_blobs(row: Row) -> bool:
    """Whether an earlier format has left more of a session in the ledger than this one would."""
    return bool(row.chunks) and packed_bytes(row) > INLINE_BYTES_MAX + KEY_BYTES


def chunks_of(shard: int, session: str) -> Range:
    return Range.prefix(chunk_prefix(shard, session))


def in_ledger(shard: int, session: str, row: Row, found: Items) -> Iterator[list[bytes]]:
    """The parts of each of a row's chunks that are in the ledger itself."""
    values = dict(found)
    for seq, parts in row.chunks:
        keys = [chunk_key(shard, session, seq, number) for number in range(parts)]
        if not all(key in values for key in keys):
            raise LookupError(f"the ledger lacks a part of its chunk {seq:x}")
        yield [stored.decode(values[key], bytes) for key in keys]


def rejoined(parts: list[bytes]) -> list[bytes]:
    """The ledger's small parts of a chunk, as a few that suit blobs."""
    step = max(PART_BYTES // len(parts[0]), 1)
    return [b"".join(parts[start : start + step]) for start in range(0, len(parts), step)]


def applying(
    records: list[Record], history: History | None, blobs: Mapping[str, bytes]
) -> Sliced[History]:
    """Apply records to a history. Without one, they must be the session's first."""
    for number, logged in enumerate(records, 1):
        record = logged
        if type(logged) is Spilled:
            (record,) = yield from records_in(blobs[name] for name in logged.blobs)
            yield min(logged.weight, packing.SLICE_BYTES)
        if history is None:
            assert isinstance(record, Opened)
            history = History.begin(record)
        history.apply(record)
        if number % APPLY_RECORDS == 0:
            yield packing.SLICE_BYTES
    assert history is not None
    return history


def unpacking(
    shard: int, session: str, row: Row, found: Items, blobs: Mapping[str, bytes]
) -> Sliced[History]:
    chunks = list(in_ledger(shard, session, row, found))
    chunks += ([blobs[name] for name in names] for names in (row.base, *row.tails) if names)
    history = None
    if row.chunks or row.base:
        history = yield from slicing.decoding_history((yield from packing.expanding(chunks.pop(0))))
    for parts in chunks:
        records = yield from records_in(parts)
        history = yield from applying(records, history, blobs)
        yield len(records) * RECORD_BYTES
    if history is None:
        raise LookupError("its row names no chunk")
    return history


def records_in(parts: Iterable[bytes]) -> Sliced[list[Record]]:
    return (yield from slicing.decoding_records((yield from packing.expanding(parts))))


def read_log(found: Items) -> Iterator[tuple[int, Sequence[tuple[str, Record | Raw]]]]:
    """Each whole batch, with the sequence number at which it ended. A batch whose owner died
    before its last piece was never acknowledged, and is passed over."""
    parts: list[bytes] = []
    for key, value in found:
        piece = stored.decode(value, Piece)
        if piece.first and piece.last:
            yield log_seq(key), _unpack_batch(piece.data)
        elif piece.first:
            parts = [piece.data]
        elif parts:
            parts.append(piece.data)
            if piece.last:
                yield log_seq(key), _unpack_batch(b"".join(parts))
                parts = []


def _unpack_batch(data: bytes) -> Sequence[tuple[str, Record | Raw]]:
    try:
        return packing.unpack(data, list[Item])
    except _UNDECODABLE:
        return [(id, decode_record(raw)) for id, raw in packing.unpack(data, list[tuple[str, Raw]])]


def decode_record(raw: Raw) -> Record | Raw:
    """One that cannot be decoded stays as it is, and so stops only its own session."""
    try:
        return packing.decode(raw, cast(type[Record], Record))
    except _UNDECODABLE:
        return raw.copy()
