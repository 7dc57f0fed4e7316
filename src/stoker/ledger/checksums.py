"""The checksum that a ledger on disk keeps with each value, and checks at each read.

It covers the key too. Callers never see it, so their guards and backups deal in bare values.
"""

from collections.abc import Sequence
from typing import TypeVar

import msgspec
import xxhash

from stoker.errors import ConfigError
from stoker.ledger.interface import Items, Ledger, LedgerUnavailable, Range
from stoker.protocol import stored

T = TypeVar("T")

_MARK = b"\x03\xc1"
"""The format that brought checksums, and a byte that starts no MessagePack value. So no single
damaged byte makes a value pass for one of an earlier format."""
_HEAD_BYTES = len(_MARK) + 8
_SET_ASIDE = b"\x06\xc1damaged:"
_EARLIER_FORMATS = (b"\x01", b"\x02")
_SUPERVISORS_PREFIX = b"ledger/"
"""These values stay bare, since supervisors of earlier releases read them during an upgrade."""


class Damaged(LedgerUnavailable):
    def __init__(self, key: bytes, data: bytes = b"") -> None:
        super().__init__(
            f"the ledger's value for {key.decode(errors='replace')!r} does not match its checksum, "
            "so the disk that it was read from is damaged"
        )
        self.key, self.data = key, data

    @property
    def item(self) -> tuple[bytes, bytes]:
        """Its value is one that nothing decodes, and that ends with the bytes as they were found.
        So a backup or a move can carry it, and it might yet be repaired."""
        return self.key, _SET_ASIDE + self.data


def is_set_aside(value: bytes) -> bool:
    return value.startswith(_SET_ASIDE)


async def read_past_damage(ledger: Ledger, ranges: Sequence[Range]) -> list[Items]:
    """Like `Ledger.read`, for a caller that can set one value aside. A damaged value of which the
    ledger has no other copy comes back as in `Damaged.item`."""
    try:
        return await ledger.read(ranges)
    except Damaged:
        return [await _range_past_damage(ledger, span) for span in ranges]


async def _range_past_damage(ledger: Ledger, span: Range) -> Items:
    found: Items = []
    while True:
        try:
            return found + (await ledger.read([span]))[0]
        except Damaged as error:
            found += *(await ledger.read([Range(span.start, error.key)]))[0], error.item
            span = Range(Range.key(error.key).end, span.end)


def seal(key: bytes, value: bytes) -> bytes:
    return value if key.startswith(_SUPERVISORS_PREFIX) else _head(key, value) + value


def is_bare(key: bytes, data: bytes) -> bool:
    """Whether it was stored in an earlier format, and is still to get its checksum."""
    earlier = data[:1] in _EARLIER_FORMATS and data[1:2] != _MARK[1:]
    return earlier and not key.startswith(_SUPERVISORS_PREFIX)


def unseal(key: bytes, data: bytes) -> bytes:
    """Raises `Damaged`."""
    if is_bare(key, data) or key.startswith(_SUPERVISORS_PREFIX):
        return data
    value = data[_HEAD_BYTES:]
    if data[:_HEAD_BYTES] != _head(key, value):
        raise Damaged(key, data)
    return value


def strip(key: bytes, data: bytes) -> bytes:
    """Remove a value's checksum, if it was copied with one. Raises `Damaged`."""
    return unseal(key, data) if data.startswith(_MARK) else data


def decode(key: bytes, value: bytes, kind: type[T]) -> T:
    """A supervisor's value, in which only damage to its form can be noticed. Raises `Damaged`."""
    try:
        return stored.decode(value, kind)
    except (IndexError, ValueError, ConfigError, msgspec.DecodeError):
        raise Damaged(key) from None


def _head(key: bytes, value: bytes) -> bytes:
    return _MARK + xxhash.xxh3_64_digest(value, seed=xxhash.xxh3_64_intdigest(key))
