"""A frame's bytes, which are the same on the network and on every member's disk.

They are a length, a checksum, and that much of a stored value.
"""

import struct
from collections.abc import Iterator
from typing import ClassVar

from msgspec import Struct
from xxhash import xxh3_64_intdigest

from stoker.protocol import stored

_HEAD = struct.Struct("!IQ")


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


class Frame(Struct, array_like=True, gc=False):
    stored_format: ClassVar[int] = 6
    log: str
    birth: Birth
    number: int
    pieces: list[ShardPiece]


def encode(frame: Frame) -> bytes:
    body = stored.encode(frame)
    return _HEAD.pack(len(body), xxh3_64_intdigest(body)) + body


def decode(data: bytes) -> Frame | None:
    """None if it is torn or damaged."""
    body = data[_HEAD.size :]
    if not body or _HEAD.unpack_from(data) != (len(body), xxh3_64_intdigest(body)):
        return None
    return stored.decode(body, Frame)


def frames_in(segment: bytes) -> Iterator[tuple[int, int, Frame]]:
    """Each whole frame of a file, with its offset and size."""
    offset = 0
    while offset + _HEAD.size < len(segment) and (length := _HEAD.unpack_from(segment, offset)[0]):
        size = _HEAD.size + length
        if frame := decode(segment[offset : offset + size]):
            yield offset, size, frame
        offset += size
