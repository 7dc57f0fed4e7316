"""A frame's bytes, which are the same on the network and on every member's disk.

They are a head, a label and the pieces. The head has the frame's size, the label's size, and a
checksum of the rest. The label names the frame, and gives each piece's shard and size. Each piece
also has a checksum of its own, so that an heir's pieces are read and checked without the others.
"""

import struct
from collections.abc import Iterator
from typing import ClassVar

from msgspec import Struct
from xxhash import xxh3_64_intdigest

from stoker.protocol import stored

_HEAD = struct.Struct("!IIQ")
_CHECKSUM = struct.Struct("!Q")
_PIECE_HEAD = struct.Struct("!IQ")
"""Its shard and sequence number."""


class Birth(Struct, array_like=True, frozen=True):
    """When a log got its tip. Revisions can be compared only within one history."""

    history: bytes
    """It changes with a start alone or a restore. An empty member has none."""
    revision: int


class ShardPiece(Struct, array_like=True, gc=False):
    """What one commit adds to one shard's log."""

    shard: int
    seq: int
    value: bytes


class Frame(Struct, gc=False):
    log: str
    birth: Birth
    number: int
    pieces: list[ShardPiece]


class Label(Struct, array_like=True, gc=False):
    """All that a member needs to know of a frame. The pieces end where the frame does."""

    stored_format: ClassVar[int] = 6
    log: str
    birth: Birth
    number: int
    shards: list[int]
    sizes: list[int]


def _seed(log: str, number: int) -> int:
    """It ties a piece to its frame, so that bytes from another place on a disk do not pass."""
    return xxh3_64_intdigest(log.encode(), number)


def encode(frame: Frame) -> bytes:
    seed, parts, sizes = _seed(frame.log, frame.number), list[bytes](), list[int]()
    for piece in frame.pieces:
        body = _PIECE_HEAD.pack(piece.shard, piece.seq) + piece.value
        parts += _CHECKSUM.pack(xxh3_64_intdigest(body, seed)), body
        sizes.append(_CHECKSUM.size + len(body))
    shards = [piece.shard for piece in frame.pieces]
    label = stored.encode(Label(frame.log, frame.birth, frame.number, shards, sizes))
    rest = b"".join([label, *parts])
    return (
        _HEAD.pack(_HEAD.size + len(rest), len(label), xxh3_64_intdigest(rest, len(label))) + rest
    )


def label_of(data: bytes | memoryview) -> Label | None:
    """None if any part of the frame is torn or damaged."""
    if len(data) <= _HEAD.size:
        return None
    view, (size, label_size, checksum) = memoryview(data), _HEAD.unpack_from(data)
    if size != len(data) or xxh3_64_intdigest(view[_HEAD.size :], label_size) != checksum:
        return None
    return stored.decode(bytes(view[_HEAD.size : _HEAD.size + label_size]), Label)


def decode_piece(data: bytes, log: str, number: int) -> ShardPiece | None:
    """None unless it is a whole piece of that frame."""
    checksum = xxh3_64_intdigest(memoryview(data)[_CHECKSUM.size :], _seed(log, number))
    if not data.startswith(_CHECKSUM.pack(checksum)):
        return None
    shard, seq = _PIECE_HEAD.unpack_from(data, _CHECKSUM.size)
    return ShardPiece(shard, seq, data[_CHECKSUM.size + _PIECE_HEAD.size :])


def frames_in(segment: bytes) -> Iterator[tuple[int, int, Label]]:
    """Each whole frame of a file, with its offset and size."""
    offset, view = 0, memoryview(segment)
    while offset + _HEAD.size < len(segment) and (size := _HEAD.unpack_from(segment, offset)[0]):
        if label := label_of(view[offset : offset + size]):
            yield offset, size, label
        offset += size
