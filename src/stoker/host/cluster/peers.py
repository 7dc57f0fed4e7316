"""The hosts as their heartbeats show them, and what this host says of itself in its own.

The cell's clock and the adopted version of the app ride on the same heartbeats.
"""

import asyncio
from collections.abc import Callable
from math import ceil
from typing import Protocol

from stoker.context import NodeContext
from stoker.host.budget.budget import Budget
from stoker.host.budget.sharing import Peer
from stoker.host.cluster import adoption
from stoker.host.cluster.clocks import ClockReading, ClusterClock
from stoker.host.cluster.fitness import is_better
from stoker.host.cluster.heartbeat import FULL, Adoption, Heartbeat, HeartbeatMonitor
from stoker.host.cluster.weight import FULL_WEIGHT, Weight
from stoker.ledger.clocks import CLOCKS, read_clocks
from stoker.ledger.interface import Items, Range
from stoker.membership import VERSION, Membership

HEARTBEATS_BEHIND_MAX = 4
"""Hosts notice a lost instance at slightly different times, so a difference must last."""
HEARTBEATS_CUT_OFF_MIN = 3
"""They may notice one cut two chases apart, so that counts only once it has lasted this long."""
SLOW = "{} has been shorter of CPU than other hosts, so it asks for 1/{} of a share of shards."


class Condition(Protocol):
    """What a host reports of itself."""

    def draining(self) -> bool: ...
    def recovering(self) -> bool: ...
    def reach(self) -> dict[str, int]: ...
    def proven_reach(self, now: float) -> dict[str, int]: ...
    def starved_pools(self, now: float) -> list[str]: ...


class Peers:
    def __init__(
        self,
        ctx: NodeContext,
        own: Condition,
        membership: Membership,
        versions: tuple[str, ...],
        budget: Budget,
    ) -> None:
        self.monitor = HeartbeatMonitor(ctx, ctx.ledger)
        self.cut_off = False
        """Most of them are out of this one's reach, so their clients cannot get at its shards."""
        self.has_surplus = False
        """It owns more than its share of the shards."""
        self.viewed_at = 0.0
        """When the cell last had a viewer. Heartbeats spread this, and keep it through restarts."""
        self.standby: Callable[[], tuple[tuple[int, ...], tuple[int, ...]]] = lambda: ((), ())
        """Gives its heartbeat's `standby` and `offered`."""
        self.is_copying: Callable[[], bool] = bool
        """Whether it is building copies. Like a replay, that takes spare time on purpose."""
        self.prepared: Callable[[], bool] = lambda: True
        """Whether the host has loaded the app, and heard enough of the others, to take sessions."""
        self._ctx = ctx
        self._own = own
        self._membership = membership
        self._versions, self._budget = versions, budget
        self._adopted, self._rolled_back = Adoption(), 0
        self._heartbeats_cut_off = self._heartbeats_behind = 0
        self._now = asyncio.get_running_loop().time
        self._clock = ClusterClock(ctx.node.name, self._now(), ctx.wall())
        self._weight = Weight(self._now())
        self._cpu_s = ctx.cpu_s()

    def wall(self) -> float:
        """The cluster's time of day: this host's, unless other clocks outvote it."""
        return self._clock.time(self._now(), self._ctx.wall())

    @property
    def hosts(self) -> dict[str, Heartbeat]:
        """The live hosts of the cell, by incarnation."""
        return self.monitor.hosts

    @property
    def confirmed(self) -> bool:
        """Whether the ledger has answered lately."""
        return self.monitor.confirmed

    @property
    def may_own(self) -> bool:
        return self._clock.settled and self.prepared()

    def membership_version(self) -> bytes | None:
        """Return the version of this host's copy, if its heartbeats keep that up to date."""
        return self._membership.version if self.confirmed else None

    def others(self) -> list[Heartbeat]:
        return [host for name, host in self.hosts.items() if name != self._ctx.incarnation]

    def known_alive(self) -> list[str]:
        """The incarnations of the hosts that are known to be alive."""
        watches = self.monitor.watches.values() if self.confirmed else ()
        return [watch.heartbeat.incarnation for watch in watches if watch.proven and not watch.dead]

    def candidates(self) -> dict[str, int]:
        """The weights of the hosts that may keep shards, by incarnation. An unfit one's is 0.

        A host that knows no weights plans for equal shares. While one lives, all must, or each
        would leave some shards for another to take."""
        outdated = adoption.passed_over(self._adopted, self.monitor.watches.values(), self._now())
        weighed = all(host.weight for host in self.hosts.values())
        return {
            name: host.fit * (host.weight if weighed else 1)
            for name, host in self.hosts.items()
            if name not in outdated
        }

    def heirs(self) -> dict[str, tuple[str, int]]:
        """The address and the weight of each other host that could take this one's shards."""
        others = (it for it in self.candidates().items() if it[0] != self._ctx.incarnation)
        return {name: (self.hosts[name].address, weight) for name, weight in others if weight}

    def lag_s(self) -> float:
        return self._weight.lag_s

    @property
    def is_behind(self) -> bool:
        """It lags far more than the others, and has yet to ask for less."""
        return self._weight.is_behind

    def _asks_for(self) -> int:
        return ceil(self._weight.value * self._budget.share.value)

    def gauges(self) -> tuple[int, list[Peer]]:
        """Its own weight, and the others' weights and gauges."""
        others = [(host.weight * host.fit, host.gauge) for host in self.others() if host.gauge]
        return self._asks_for(), others

    def on_tick(self, late_s: float) -> None:
        weight, before_s, self._cpu_s = self._weight, self._cpu_s, self._ctx.cpu_s()
        replay_s = (self._cpu_s - before_s) * (self._own.recovering() or self.is_copying())
        if weight.on_tick(late_s, replay_s, self._now()) and self.confirmed:
            lags_s = [h.lag_s for h in self.others() if h.fit and h.weight >= self._asks_for()]
            weight.review(lags_s, self.has_surplus)
            slow = SLOW.format(self._ctx.node.name, FULL_WEIGHT // weight.value)
            self._warn("slow", slow if weight.value < FULL_WEIGHT else "")

    async def send_heartbeat(self, read: Range) -> Items:
        """Send a heartbeat, with a read of the caller's. Raises `LedgerUnavailable`."""
        monitor = self.monitor
        if not monitor.count and (earlier := await monitor.last_heartbeat()):
            self._adopted = max(self._adopted, earlier.adopted)
            self.viewed_at = max(self.viewed_at, earlier.viewed_at)
            self._rolled_back = adoption.rolled_back(earlier, self._versions)
        asked_s, reads = self._now(), [read, Range.prefix(CLOCKS), Range.key(VERSION)]
        try:
            found, clocks, membership = await monitor.send(self._describe(), reads)
        finally:
            self._warn("ledger full", f"{FULL[0].upper()}{FULL[1:]}." if monitor.full else "")
        for _, version in membership:
            self._membership.on_version(version)
        watches = monitor.watches.values()
        self.viewed_at = max([self.viewed_at, *(each.heartbeat.viewed_at for each in watches)])
        self._adopted = adoption.review(self._adopted, self._versions, watches, self._now())
        self._observe_clocks(clocks, asked_s)
        return found

    def _describe(self) -> Heartbeat:
        ctx, own, able = self._ctx, self._own, not self._own.draining()
        reach, starved = own.reach() if able else {}, own.starved_pools(self._now())
        cut = self._heartbeats_cut_off = (self._heartbeats_cut_off + 1) * self.cut_off
        behind = any(
            is_better(
                other, reach, starved, cut > HEARTBEATS_CUT_OFF_MIN and name != ctx.incarnation
            )
            for name, other in self.hosts.items()
        )
        lag = self._heartbeats_behind = self._heartbeats_behind + 1 if behind else 0
        trusted = self._clock.settled or not self.monitor.count
        fit = able and trusted and self.prepared() and lag < HEARTBEATS_BEHIND_MAX
        proven = own.proven_reach(self._now()) if able else {}
        heartbeat = Heartbeat(
            ctx.incarnation, ctx.endpoint.address, self.monitor.count, fit, 0, proven
        )
        heartbeat.cut_off, heartbeat.recovering = self.cut_off, own.recovering()
        heartbeat.wall, heartbeat.shift_s = ctx.wall(), self._clock.shift_s
        heartbeat.versions, heartbeat.adopted = self._versions, self._adopted
        heartbeat.draining, heartbeat.writes_versions = not able, True
        heartbeat.weight, heartbeat.lag_s = self._asks_for(), self._weight.lag_s
        heartbeat.gauge = self._budget.gauge
        heartbeat.standby, heartbeat.offered = self.standby()
        heartbeat.viewed_at, heartbeat.rolled_back = self.viewed_at, self._rolled_back
        return heartbeat

    def _warn(self, topic: str, text: str) -> None:
        if text:
            self._ctx.warnings[topic] = text
        else:
            self._ctx.warnings.pop(topic, None)

    def _observe_clocks(self, members: Items, asked_s: float) -> None:
        readings = {name: ClockReading(wall, False) for name, wall in read_clocks(members).items()}
        for name, watch in self.monitor.watches.items():
            if not watch.dead and (last := watch.heartbeat).incarnation != self._ctx.incarnation:
                readings[name] = ClockReading(last.wall, True, last.count, last.shift_s)
        self._clock.observe(readings, asked_s, self._now(), self._ctx.wall())
        self._warn("clocks", self._clock.warning)
