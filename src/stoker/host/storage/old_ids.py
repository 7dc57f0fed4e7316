"""The ids of a session's older messages, packed so that loading them costs only a copy.

Every new message must be looked for among them, so they cannot stay in a blob that is not read.
"""

from struct import Struct

from xxhash import xxh3_64_digest

_ITEM = Struct("8sq")
"""A hash of the id, and the message's digest."""
ITEM_BYTES = _ITEM.size


def pack(ids: dict[str, int]) -> bytes:
    return b"".join(_ITEM.pack(xxh3_64_digest(id.encode()), digest) for id, digest in ids.items())


def find(packed: bytes, id: str) -> int | None:
    """The digest of the message with this id."""
    key, at = xxh3_64_digest(id.encode()), -1
    while (at := packed.find(key, at + 1)) >= 0:
        if at % ITEM_BYTES == 0:
            digest: int = _ITEM.unpack_from(packed, at)[1]
            return digest
    return None
