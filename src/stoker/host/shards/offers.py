"""Which host is to replay a working shard before its owner lets go. No I/O, no clock."""

from collections.abc import Collection, Mapping

from stoker.host.cluster.heartbeat import Heartbeat

WAIT_S_MAX = 60.0
"""After this the shard goes whether or not its heir is ready."""


class Offers:
    def __init__(self) -> None:
        self.heirs: dict[int, str] = {}
        self._made_s: dict[int, float] = {}

    def make(self, shard: int, lacks: Mapping[str, int], now: float) -> bool:
        """Offer it to the host that lacks most. False if none lacks any."""
        taken = [*self.heirs.values()]
        lack, heir = max(
            ((n - taken.count(name), name) for name, n in lacks.items()), default=(0, "")
        )
        if lack > 0:
            self.heirs[shard], self._made_s[shard] = heir, now
        return lack > 0

    def take_due(
        self,
        spare: Collection[int],
        lacks: Mapping[str, int],
        hosts: Mapping[str, Heartbeat],
        now: float,
    ) -> list[int]:
        """Return the shards to give up now. An offer that no longer fits the plan is withdrawn."""
        due = []
        for shard, heir in list(self.heirs.items()):
            if shard in spare and lacks.get(heir, 0) > 0 and heir in hosts:
                if shard not in hosts[heir].prepared and now < self._made_s[shard] + WAIT_S_MAX:
                    continue
                due.append(shard)
            del self.heirs[shard], self._made_s[shard]
        return due


def offered_to(me: str, hosts: Mapping[str, Heartbeat]) -> list[int]:
    return [shard for host in hosts.values() for shard, heir in host.offers.items() if heir == me]


def claimants(able: Collection[str], hosts: Mapping[str, Heartbeat]) -> dict[int, str]:
    """For each shard that one of the `able` hosts has replayed: that host."""
    return {shard: name for name in sorted(able) for shard in hosts[name].prepared}
