"""The encoding of every value in the ledger: one byte of format version, then MessagePack."""

from typing import TypeVar

import msgspec

from stoker.errors import ConfigError

FORMAT = 2
"""What is written. The types also read every earlier format, whose values lack later fields."""
_STAMP = bytes([FORMAT])

T = TypeVar("T")


def encode(value: object) -> bytes:
    return _STAMP + msgspec.msgpack.encode(value)


def decode(data: bytes, kind: type[T]) -> T:
    if not 1 <= data[0] <= FORMAT:
        raise ConfigError(
            f"the ledger holds format {data[0]} and this release reads 1 to {FORMAT}: "
            "upgrade Stoker"
        )
    return msgspec.msgpack.decode(memoryview(data)[1:], type=kind)
