"""Under which key a session is stored, and in which shard. Clients use it too.

A session's key is its id. If another tenant has a session under that key, it is `ID~TENANT`, in the
same shard. Its own tenant only ever sees the id, and operators see the key.
"""

from xxhash import xxh3_64_intdigest

OWNER_HEADER = "Stoker-Owner-Of-Shards"
"""On a reply from the host that owns the session's shard. Its value is the count of shards."""


def own_key(id: str, tenant: str) -> str:
    return f"{id}~{tenant}"


def id_in(key: str) -> str:
    return key.partition("~")[0]


def shard_of(session: str, shards: int) -> int:
    return xxh3_64_intdigest(id_in(session).encode()) % shards
