"""Copies of the log's records of a session that cannot be read.

Such a session cannot be compacted, and its row and chunks must stay as they are. But the log is
shared, and has to be trimmed. So its records are first copied aside, where every later owner reads
them as a part of the log.
"""

from collections.abc import Iterator
from itertools import groupby

from msgspec import Raw

from stoker.host.storage import packing
from stoker.host.storage.files import files_in
from stoker.host.storage.log import BackgroundWrite
from stoker.host.storage.records import Piece, Record, aside_key, spilled_in
from stoker.ledger.interface import Items, Put
from stoker.protocol import stored

PIECE_BYTES = 200_000


def pack(
    shard: int, session: str, records: list[tuple[int, Record | Raw]]
) -> Iterator[BackgroundWrite]:
    """Each record comes with its sequence number. The copy is named after the last of those."""
    parts = packing.split(packing.pack(records), PIECE_BYTES)
    plain = [record for _, record in records]
    blobs = spilled_in(plain) + files_in(shard, plain)
    for number, data in enumerate(parts):
        last = number == len(parts) - 1
        value = stored.encode(Piece(not number, last, data, blobs if last else ()))
        key = aside_key(shard, session, records[-1][0], number)
        yield BackgroundWrite([Put(key, value)], len(value))


def copies_in(found: Items) -> Iterator[tuple[str, int, list[bytes]]]:
    """The session, last sequence number and parts of each copy. A session's oldest comes first."""
    for name, items in groupby(found, lambda item: item[0].rpartition(b".")[0]):
        _, _, session, seq = name.split(b"/")
        yield session.decode(), int(seq, 16), [value for _, value in items]


def unpack(parts: list[bytes]) -> list[tuple[int, Raw]]:
    """Empty if the copy's writer died before its last part. The log then still has it all."""
    data = []
    for part in parts:
        piece = stored.decode(part, Piece)
        data.append(piece.data)
        if piece.last:
            return packing.unpack(b"".join(data), list[tuple[int, Raw]])
    return []
