"""Where a client can reach one particular host, so that its live text need not be relayed."""

from msgspec import Struct
from xxhash import xxh3_64_hexdigest

from stoker.config import NodeConfig, split_address

HOST_HEADER = "Stoker-Host"
"""On the reply to `/ready`: the `id` of that host's entrance."""


class Entrance(Struct, array_like=True, frozen=True, gc=False):
    address: str
    """`host:port` of its HTTP server."""
    id: str
    """Tells this process from whatever else a client may find at that address."""


def entrance_of(node: NodeConfig, incarnation: str) -> Entrance | None:
    """A host that listens on every interface is named as the other nodes know it."""
    if not (address := node.http):
        return None
    host, port = split_address(address)
    if host in ("0.0.0.0", "::"):
        address = f"{node.address.rpartition(':')[0]}:{port}"
    return Entrance(address, xxh3_64_hexdigest(incarnation.encode()))
