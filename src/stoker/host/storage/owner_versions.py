"""The keys that tell a host when to read heads again.

`owners/BLOCK` changes in every transaction that changes the owner of a shard in that block. With
one key for all shards, each move would make every host read every head.
"""

from collections.abc import Iterable

from stoker.host.storage.records import Head
from stoker.ledger.interface import Put
from stoker.protocol import stored

BLOCK_SHARDS = 256
OWNER_VERSIONS = b"owners/"


def version_key(shard: int) -> bytes:
    return b"%s%02d" % (OWNER_VERSIONS, shard // BLOCK_SHARDS)


def new_versions(moves: Iterable[tuple[int, Head]]) -> list[Put]:
    """A shard's sequence number only rises, so no value ever comes back."""
    last = {version_key(shard): (shard, head.epoch, head.seq) for shard, head in moves}
    return [Put(key, stored.encode(move)) for key, move in last.items()]
