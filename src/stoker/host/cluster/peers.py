"""The hosts as their beats show them, and what this host says of itself in its own.

Hosts beat through every ledger, and a shard's owner is judged by its beats in that shard's ledger.
So the loss of one ledger leaves the shards of the others alone. The cluster's clock and the adopted
version of the app ride on the same beats.
"""

import asyncio
from collections.abc import Callable
from typing import NamedTuple, Protocol

from stoker.context import NodeContext
from stoker.host.cluster import adoption
from stoker.host.cluster.clocks import ClusterClock, Reading
from stoker.host.cluster.fitness import is_better
from stoker.host.cluster.heartbeat import FULL, Adoption, Heartbeat, HeartbeatMonitor
from stoker.ledger.clocks import CLOCKS, read_clocks
from stoker.ledger.interface import Items, Range, ledger_of
from stoker.membership import VERSION, Membership

BEATS_BEHIND_MAX = 4
"""Hosts notice a lost instance at slightly different times, so a difference must last."""
BEATS_CUT_OFF_MIN = 3
"""They may notice one cut two chases apart, so that counts only once it has lasted this long."""


class Candidate(NamedTuple):
    """A live host."""

    fit: bool
    """Whether it should own shards."""
    home: int
    """The ledger cluster whose shards it prefers: one large commit is cheaper than many small."""


class Condition(Protocol):
    """What a host reports of itself."""

    def draining(self) -> bool: ...
    def recovering(self) -> bool: ...
    def reach(self) -> dict[str, int]: ...
    def proven_reach(self, now: float) -> dict[str, int]: ...
    def starved_pools(self, now: float) -> list[str]: ...


class Peers:
    def __init__(
        self, ctx: NodeContext, own: Condition, membership: Membership, versions: tuple[str, ...]
    ) -> None:
        self.heartbeats = [HeartbeatMonitor(ctx, ledger) for ledger in ctx.ledgers]
        self.hosts: dict[str, Heartbeat] = {}
        """The hosts that are alive in some ledger that this one reaches, by incarnation."""
        self.cut_off = False
        """Most of them are out of this one's reach, so their clients cannot get at its shards."""
        self.prepared: Callable[[], bool] = lambda: True
        """Whether the host has loaded the app, and heard enough of the others, to take sessions."""
        self._ctx = ctx
        self._own = own
        self._membership = membership
        self._versions = versions
        self._adopted = Adoption()
        self._beats_cut_off = dict.fromkeys(self.heartbeats, 0)
        self._beats_behind = dict.fromkeys(self.heartbeats, 0)
        names = [node.name for node in ctx.cluster.nodes if node.role == "host"]
        self._home = [*names, ctx.node.name].index(ctx.node.name) % len(ctx.ledgers)
        self._now = asyncio.get_running_loop().time
        self._clock = ClusterClock(ctx.node.name, self._now(), ctx.wall())

    def wall(self) -> float:
        """The cluster's time of day: this host's, unless other clocks outvote it."""
        return self._clock.time(self._now(), self._ctx.wall())

    def heartbeat_of(self, shard: int) -> HeartbeatMonitor:
        return ledger_of(self.heartbeats, shard)

    def confirms(self, shard: int) -> bool:
        """Whether the shard's ledger has answered lately."""
        return self.heartbeat_of(shard).confirmed

    @property
    def all_confirmed(self) -> bool:
        return all(heartbeat.confirmed for heartbeat in self.heartbeats)

    @property
    def overdue(self) -> bool:
        return all(heartbeat.overdue for heartbeat in self.heartbeats)

    @property
    def may_own(self) -> bool:
        return self._clock.settled and self.prepared()

    def membership_version(self) -> bytes | None:
        """Of this host's copy, if its beats are keeping that up to date."""
        return self._membership.version if self.heartbeats[0].confirmed else None

    def others(self) -> list[Heartbeat]:
        return [beat for name, beat in self.hosts.items() if name != self._ctx.incarnation]

    def beating(self) -> list[str]:
        """The incarnations of the hosts that are known to be alive."""
        watches = (watch for each in self._reached() for watch in each.watches.values())
        return [watch.beat.incarnation for watch in watches if watch.proven and not watch.dead]

    def candidates(self, heartbeat: HeartbeatMonitor) -> dict[str, Candidate]:
        """The hosts that may keep shards of one ledger, by incarnation."""
        outdated = adoption.passed_over(self._adopted, heartbeat.watches.values(), self._now())
        return {
            name: Candidate(self._is_fit(beat), beat.home)
            for name, beat in heartbeat.hosts.items()
            if name not in outdated
        }

    async def beat(self, heartbeat: HeartbeatMonitor, read: Range) -> Items:
        """Beat through one ledger, with a read of the caller's. Raises `LedgerUnavailable`."""
        if not heartbeat.count:
            earlier = await heartbeat.last_adoption()
            self._adopted = max(self._adopted, earlier)
        asked_s, reads = self._now(), [read, Range.prefix(CLOCKS), Range.key(VERSION)]
        try:
            found, clocks, membership = await heartbeat.beat(self._describe(heartbeat), reads)
        finally:
            full = any(each.full for each in self.heartbeats)
            self._warn("ledger full", f"{FULL[0].upper()}{FULL[1:]}." if full else "")
        for _, version in membership:  # Only the first ledger has one.
            self._membership.on_version(version)
        reached = self._reached()
        self.hosts = {name: beat for each in reached[::-1] for name, beat in each.hosts.items()}
        watches = heartbeat.watches.values()
        self._adopted = adoption.review(self._adopted, self._versions, watches, self._now())
        if reached[:1] == [heartbeat]:
            self._observe_clocks(heartbeat, clocks, asked_s)
        return found

    def _reached(self) -> list[HeartbeatMonitor]:
        return [heartbeat for heartbeat in self.heartbeats if heartbeat.confirmed]

    def _describe(self, heartbeat: HeartbeatMonitor) -> Heartbeat:
        ctx, own, able = self._ctx, self._own, not self._own.draining()
        reach, starved = own.reach() if able else {}, own.starved_pools(self._now())
        cut = self._beats_cut_off[heartbeat] = (self._beats_cut_off[heartbeat] + 1) * self.cut_off
        behind = any(
            is_better(other, reach, starved, cut > BEATS_CUT_OFF_MIN and name != ctx.incarnation)
            for name, other in self.hosts.items()
        )
        beats = self._beats_behind[heartbeat] = self._beats_behind[heartbeat] + 1 if behind else 0
        trusted = self._clock.settled or not heartbeat.count
        fit = able and trusted and self.prepared() and beats < BEATS_BEHIND_MAX
        proven = own.proven_reach(self._now()) if able else {}
        beat = Heartbeat(
            ctx.incarnation, ctx.endpoint.address, heartbeat.count, fit, self._home, proven
        )
        beat.cut_off, beat.recovering = self.cut_off, own.recovering()
        beat.wall, beat.shift_s, beat.draining = ctx.wall(), self._clock.shift_s, not able
        beat.versions, beat.adopted, beat.writes_versions = self._versions, self._adopted, True
        return beat

    def _is_fit(self, beat: Heartbeat) -> bool:
        """A host that misses a ledger which this one reaches could not take that one's shards."""
        return beat.fit and all(beat.incarnation in each.hosts for each in self._reached())

    def _warn(self, topic: str, text: str) -> None:
        if text:
            self._ctx.warnings[topic] = text
        else:
            self._ctx.warnings.pop(topic, None)

    def _observe_clocks(self, heartbeat: HeartbeatMonitor, members: Items, asked_s: float) -> None:
        readings = {name: Reading(wall, False) for name, wall in read_clocks(members).items()}
        for name, watch in heartbeat.watches.items():
            if not watch.dead and (beat := watch.beat).incarnation != self._ctx.incarnation:
                readings[name] = Reading(beat.wall, True, beat.count, beat.shift_s)
        self._clock.observe(readings, asked_s, self._now(), self._ctx.wall())
        self._warn("clocks", self._clock.warning)
