"""Under which key a session is stored, and in which shard. Clients use it too.

A session's key is its id. If another tenant has a session under that key, it is `ID~TENANT`, in the
same shard. Its own tenant only ever sees the id, and operators see the key.

An id of the form `GROUP,NAME` belongs to that group. All of a group's sessions are in one shard.
"""

from collections.abc import Container

from xxhash import xxh3_64_intdigest

OWNER_HEADER = "Stoker-Owner-Of-Shards"
"""On a reply from the host that owns the session's shard. Its value is the count of shards."""
OWNED_HEADER = "Stoker-Owned-Shards"
"""A request that has it, with any value, gets all the host's shards in the same of its reply."""


def own_key(id: str, tenant: str) -> str:
    return f"{id}~{tenant}"


def id_in(key: str) -> str:
    return key.partition("~")[0]


def group_of(key: str) -> str:
    """Empty if it is in none."""
    return key.rpartition(",")[0]


def shard_of(session: str, shards: int) -> int:
    return xxh3_64_intdigest((group_of(session) or id_in(session)).encode()) % shards


def born_in(cell: int, founders: int, shards: int) -> range:
    """The cells that found a cluster deal its shards among them. A later one begins with none."""
    return range(cell, shards, founders) if founders else range(0)


def encode_owned(owned: Container[int], shards: int) -> str:
    """The count of shards, and a hexadecimal number whose bit N is set if shard N is owned."""
    bits = "".join("01"[shard in owned] for shard in reversed(range(shards)))
    return f"{shards} {int(bits, 2):x}"


def decode_owned(header: str) -> tuple[int, set[int]]:
    """Raises `ValueError`."""
    shards, number = header.split()
    bits = reversed(f"{int(number, 16):b}")
    return max(int(shards), 1), {shard for shard, bit in enumerate(bits) if bit == "1"}
