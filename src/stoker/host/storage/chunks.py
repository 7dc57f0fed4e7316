"""A session's chunks: how they are made from its records, and read back with the shard's log."""

from collections.abc import Iterator, Sequence
from itertools import count
from typing import cast

import msgspec
from msgspec import Raw

from stoker.host.storage import log, packing, slicing
from stoker.host.storage.history import RECORD_BYTES, History
from stoker.host.storage.log import BackgroundWrite
from stoker.host.storage.records import (
    Item,
    Opened,
    Piece,
    Record,
    Row,
    chunk_key,
    chunk_prefix,
    log_seq,
)
from stoker.host.storage.slicing import Sliced
from stoker.ledger.interface import Items, Put, Range
from stoker.protocol import stored

APPLY_RECORDS = 1000
"""Applying this many takes about as long as a slice of packing."""
_UNDECODABLE = (msgspec.DecodeError, UnicodeDecodeError)


def pack(
    shard: int, session: str, seq: int, value: History | list[Record]
) -> Iterator[tuple[int, list[BackgroundWrite]]]:
    """The size of each slice of the work, and a background write for each part of the chunk that it
    ends. Parts count only once a row names them. A history is stored as it is at this call."""
    numbers = count()

    def put(part: bytes) -> BackgroundWrite:
        key = chunk_key(shard, session, seq, next(numbers))
        return BackgroundWrite([Put(key, stored.encode(part))], len(part))

    work = packing.compressing(slicing.encode(value), log.PIECE_BYTES)
    return ((size, [*map(put, parts)]) for size, parts in work)


def applying(records: list[Record], history: History | None = None) -> Sliced[History]:
    """Apply records to a history. Without one, they must be the session's first."""
    if history is None:
        assert isinstance(records[0], Opened)
        history = History.begin(records[0])
    for number, record in enumerate(records, 1):
        history.apply(record)
        if number % APPLY_RECORDS == 0:
            yield packing.SLICE_BYTES
    return history


def chunks_of(shard: int, session: str) -> Range:
    return Range.prefix(chunk_prefix(shard, session))


def unpacking(shard: int, session: str, row: Row, found: Items) -> Sliced[History]:
    values = dict(found)

    def expanding(seq: int, parts: int) -> Sliced[bytearray]:
        keys = [chunk_key(shard, session, seq, number) for number in range(parts)]
        if not all(key in values for key in keys):
            raise LookupError(f"the ledger lacks a part of its chunk {seq:x}")
        return packing.expanding(stored.decode(values[key], bytes) for key in keys)

    history = yield from slicing.decoding_history((yield from expanding(*row.chunks[0])))
    for chunk in row.chunks[1:]:
        records = yield from slicing.decoding_records((yield from expanding(*chunk)))
        yield from applying(records, history)
        yield len(records) * RECORD_BYTES
    return history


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
