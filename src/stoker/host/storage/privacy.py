"""The tenants that have ever had `private_cache`. Their sessions can outlive their tables."""

from stoker.config import ClusterConfig
from stoker.ledger.interface import Guard, Ledger, Put, read_key
from stoker.protocol import stored

PRIVATE_KEY = b"cluster/private"


async def record_private(ledger: Ledger, config: ClusterConfig) -> frozenset[str]:
    """Add this file's, and return all. It is safe to repeat."""
    ours = frozenset(name for name, each in config.tenants.items() if each.private_cache)
    while True:
        before = await read_key(ledger, PRIVATE_KEY)
        known = frozenset(stored.decode(before, list[str]) if before else ())
        if ours <= known:
            return known
        after = Put(PRIVATE_KEY, stored.encode(sorted(known | ours)))
        await ledger.txn([Guard(PRIVATE_KEY, before)], [after])
