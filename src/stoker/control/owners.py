"""Which host owns each shard, as far as one node has heard."""


class Owners:
    """Shared by a node's controllers. The first to show an epoch is its owner."""

    __slots__ = ("addresses", "epochs")

    def __init__(self, shards: int) -> None:
        self.epochs = [-1] * shards
        self.addresses = [""] * shards

    def admits(self, shard: int, epoch: int, address: str) -> bool:
        """Note a claim, and say whether it is current."""
        known = self.epochs[shard]
        if epoch > known:
            self.epochs[shard] = epoch
            self.addresses[shard] = address
        return epoch >= known
