"""Whether a cell can take shards, as its ledger shows. After the seal it is too late to ask."""

import asyncio
from collections.abc import Collection

from stoker.blobs.interface import HEADROOM
from stoker.errors import Unavailable
from stoker.host.cluster.heartbeat import HEARTBEAT_S, HEARTBEATS, SUSPECT_S, Heartbeat
from stoker.ledger.interface import Ledger, Range
from stoker.protocol import stored

TROUBLES = b"moving/trouble/"
"""By host: its incarnation, and why it cannot send shards away."""
FULL_SHARE = 0.6
"""The share of a quota beyond which a large tenant would soon be refused there."""
CALM_WAIT_S = 5.0
CLOCKS_APART_S = 10.0
"""It allows for the age of a heartbeat, and for the few seconds by which sound machines differ."""


class Unfit(Unavailable):
    """The text says why, for an operator."""


class TargetCell:
    """Its calls raise `Unavailable`."""

    def __init__(self, ledger: Ledger) -> None:
        self.hosts: list[Heartbeat] = []
        """The hosts that were alive and fit at the last look."""
        self._ledger = ledger
        self._now = asyncio.get_running_loop().time

    async def look(self) -> None:
        """A heartbeat outlasts its host, so only one that changes counts."""
        before, until_s = {it.incarnation: it.count for it in await self._heartbeats()}, self._now()
        self.hosts = []
        while len(self.hosts) < len(before) and self._now() < until_s + SUSPECT_S:
            await asyncio.sleep(HEARTBEAT_S / 2)
            heartbeats = await self._heartbeats()
            self.hosts = [
                it for it in heartbeats if it.count != before.get(it.incarnation, it.count)
            ]
        if not self.hosts:
            raise Unfit("none of its hosts is ready")

    async def await_calm(self) -> None:
        """Wait until the cell's hosts have replayed the last shards that came."""
        until_s = self._now() + CALM_WAIT_S
        await self.look()
        while any(host.recovering for host in self.hosts) and self._now() < until_s:
            await self.look()

    def require_pools(self, pools: Collection[str]) -> None:
        for pool in sorted(pools):
            if not any(host.reach.get(pool) for host in self.hosts):
                raise Unfit(f"it has no instance of the pool {pool!r}")

    def require_time(self, wall: float) -> None:
        """Timers are stored as times of day, so a cell with another time would end them wrongly."""
        apart_s = min(abs(host.wall + (host.shift_s or 0) - wall) for host in self.hosts)
        if apart_s > CLOCKS_APART_S:
            raise Unfit("its clocks differ from this cell's")

    def lacks(self, versions: Collection[str]) -> list[str]:
        """Name those of these versions of the app that some host lacks."""
        return sorted({it for it in versions for host in self.hosts if it not in host.versions})

    async def require_room(self, blob_bytes: int) -> None:
        space, health = await self._ledger.blobs.space(), await self._ledger.health()
        if space.used_bytes + blob_bytes > FULL_SHARE * space.quota_bytes / HEADROOM:
            raise Unfit(f"its blob store would be over {FULL_SHARE:.0%} full")
        used_bytes = max((member.used_bytes for member in health.members), default=0)
        if health.quota_bytes and used_bytes > FULL_SHARE * health.quota_bytes:
            raise Unfit(f"its ledger is over {FULL_SHARE:.0%} full")

    async def _heartbeats(self) -> list[Heartbeat]:
        (found,) = await self._ledger.read([Range.prefix(HEARTBEATS)])
        return [
            heartbeat for _, value in found if (heartbeat := stored.decode(value, Heartbeat)).fit
        ]
