"""Which shard a session belongs to. Stored data depends on it, and clients use it too."""

from xxhash import xxh3_64_intdigest

OWNER_HEADER = "Stoker-Owner-Of-Shards"
"""On a reply from the host that owns the session's shard. Its value is the count of shards."""


def shard_of(session: str, shards: int) -> int:
    return xxh3_64_intdigest(session.encode()) % shards
