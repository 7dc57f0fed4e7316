"""The tenants that have ever had `private_cache`. Their sessions can outlive their tables."""

from stoker.config import ClusterConfig
from stoker.ledger import large_values
from stoker.ledger.interface import Ledger
from stoker.protocol import stored

PRIVATE_KEY = b"cluster/private"


async def record_private(ledger: Ledger, config: ClusterConfig) -> frozenset[str]:
    """Add this file's, and return all. It is safe to repeat."""
    ours = frozenset(name for name, each in config.tenants.items() if each.private_cache)
    while True:
        items = await large_values.read(ledger, PRIVATE_KEY)
        before = large_values.joined(PRIVATE_KEY, items)
        known = frozenset(stored.decode(before, list[str]) if before else ())
        if ours <= known:
            return known
        await large_values.swap(ledger, PRIVATE_KEY, items, stored.encode(sorted(known | ours)))
