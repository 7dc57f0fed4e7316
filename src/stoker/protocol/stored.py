"""The encoding of every value in the ledger: one byte of format version, then MessagePack."""

from typing import TypeVar

import msgspec

from stoker.errors import ConfigError

FORMAT = 6
"""The newest. The types also read every earlier format, whose values lack later fields."""

T = TypeVar("T")


def encode(value: object) -> bytes:
    """A value has format 1 unless its type gives the `stored_format` in which it last changed. So
    its bytes stay the same across releases: guards compare them, and members upgrade one by one."""
    return getattr(value, "stored_format", 1).to_bytes() + msgspec.msgpack.encode(value)


def decode(data: bytes, kind: type[T]) -> T:
    if not 1 <= data[0] <= FORMAT:
        raise ConfigError(
            f"the ledger holds format {data[0]} and this release reads 1 to {FORMAT}: "
            "upgrade Stoker"
        )
    return msgspec.msgpack.decode(memoryview(data)[1:], type=kind)
