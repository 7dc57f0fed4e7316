"""Which host owns each shard, as far as one node has heard."""

from math import inf

IN_TOUCH_S = 2.5
"""Two of a host's rounds of `Sync`, and a margin."""


class Owners:
    """Shared by a node's controllers. The first to show an epoch is its owner."""

    __slots__ = ("addresses", "epochs", "synced_s")

    def __init__(self, shards: int) -> None:
        self.epochs = [-1] * shards
        self.addresses = [""] * shards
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
        return epoch >= known
