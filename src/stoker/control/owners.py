"""Which host owns each shard, as far as one node has heard."""

from collections import defaultdict
from math import inf

IN_TOUCH_S = 2.5
"""Two of a host's rounds of `Sync`, and a margin."""
ORPHANED_S = 10.0
"""A host that is silent for this long has lost its clients, or will send their calls again."""


class Owners:
    """Shared by a node's controllers. The first to show an epoch is its owner."""

    __slots__ = ("addresses", "epochs", "private_s", "synced_s")

    def __init__(self, shards: int) -> None:
        self.epochs = defaultdict(lambda: -1, dict.fromkeys(range(shards), -1))
        self.addresses = defaultdict[int, str](str)
        self.private_s: dict[int, float] = {}
        """When each host's private shard, which has its direct calls, was last claimed."""
        self.synced_s: dict[str, float] = {}
        """When each host, by address, last showed that it is in touch with this node."""

    def in_touch(self, shard: int, now: float) -> bool:
        return now - self.synced_s.get(self.addresses[shard], -inf) < IN_TOUCH_S

    def admits(self, shard: int, epoch: int, address: str) -> bool:
        """Note a claim, and say whether it is current."""
        known = self.epochs[shard]
        if epoch > known:
            self.epochs[shard] = epoch
            self.addresses[shard] = address
            if shard < 0:
                self.private_s[shard] = inf
        return epoch >= known

    def orphaned(self, now: float) -> list[int]:
        """The private shards that nobody asks about. No other host will ever take one over."""
        self.private_s = {shard: min(at_s, now) for shard, at_s in self.private_s.items()}
        return [shard for shard, at_s in self.private_s.items() if now - at_s > ORPHANED_S]

    def forget(self, shard: int) -> None:
        del self.epochs[shard], self.addresses[shard], self.private_s[shard]
