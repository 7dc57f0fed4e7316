"""Keeps directories' saves within their tenants' shares of the blob store.

Hosts charge a tenant for a save only once it commits. Until then they cannot tell whose its bytes
are, so a save counts all that nobody is charged for as its own tenant's.
"""

import asyncio
from dataclasses import dataclass
from math import inf

from stoker.blobs.interface import HEADROOM, BlobSpace
from stoker.protocol.steps import BlobShares
from stoker.workspace.directory import Need

CHARGED_WITHIN_S = 15.0
"""By then the hosts' figures include a save that has ended. Its owner stores them every 5 s,
another host reads them as often, and that one's next `Sync` brings them here."""
RESERVE_ENDS_AT = 1.1
"""Of the quota. It is below the level at which hosts pause every tenant."""


@dataclass(slots=True, eq=False)
class Claim:
    """What one save has written, or is about to."""

    tenant: str
    size: int = 0
    until_s: float = inf


class SaveRoom:
    def __init__(self) -> None:
        self.shares: BlobShares | None = None
        """As a host last told this node."""
        self._claims: set[Claim] = set()

    def admits(self, claim: Claim, space: BlobSpace, need: Need) -> bool:
        """Whether the save may write more. If so, that is added to its claim."""
        now = asyncio.get_running_loop().time()
        self._claims = {it for it in self._claims if it.until_s > now and it is not claim}
        if fits := self._fits(claim.tenant, space, need):
            claim.size = need.written + need.more
            self._claims.add(claim)
        return fits

    def settle(self, claim: Claim) -> None:
        claim.until_s = asyncio.get_running_loop().time() + CHARGED_WITHIN_S

    def _fits(self, tenant: str, space: BlobSpace, need: Need) -> bool:
        if (shares := self.shares) is None:
            return space.fits(need.more)
        quota, used = space.quota_bytes / HEADROOM, space.used_bytes + need.more
        charged = shares.largest.get(tenant, 0)
        claimed = sum(it.size for it in self._claims if it.tenant == tenant)
        if charged + claimed + need.written + need.more - need.replaced <= shares.reserved_bytes:
            return used <= RESERVE_ENDS_AT * quota
        used_after = used - need.replaced
        held_after = used_after - (shares.charged_bytes - charged)
        return used <= quota and held_after <= shares.times_free * (quota - used_after)
