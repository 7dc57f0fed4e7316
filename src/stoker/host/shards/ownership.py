"""Taking, keeping and giving up shards.

Hosts beat through every ledger, and a shard's owner is judged by its beats in that shard's ledger.
So the loss of one ledger leaves the shards of the others alone. A wrong suspicion costs a replay
and nothing else: the head fences the old owner.
"""

import asyncio
import logging
from collections.abc import Callable
from contextlib import suppress
from typing import Protocol

from stoker.context import NodeContext
from stoker.host.shards import adoption, placement
from stoker.host.shards.clocks import ClusterClock, Reading
from stoker.host.shards.heartbeat import (
    BEAT_S,
    FULL,
    SUSPECT_S,
    Adoption,
    Heartbeat,
    HeartbeatMonitor,
)
from stoker.host.storage.records import HEADS, Head, head_key
from stoker.ledger.clocks import CLOCKS, read_clocks
from stoker.ledger.interface import Guard, Items, LedgerUnavailable, Put, Range, ledger_of
from stoker.protocol import stored

logger = logging.getLogger(__name__)

BEATS_BEHIND_MAX = 4
"""Hosts notice a lost instance at slightly different times, so a difference must last."""
BALANCE_GAP_S = 1.0
"""A working shard costs its next owner a replay, so only one at a time moves for balance, and only
when no shard has changed hands or been replayed, and no host has come or gone, for this long."""


class Holder(Protocol):
    """The host, as `Ownership` sees it."""

    def draining(self) -> bool: ...
    def reach(self) -> dict[str, int]: ...
    def proven_reach(self, now: float) -> dict[str, int]: ...
    def starved_pools(self, now: float) -> list[str]: ...
    def held(self) -> dict[int, int]:
        """The epoch of each shard that it runs or is still letting go of."""

    def busy(self, shard: int) -> bool: ...
    def recovering(self) -> bool: ...
    def acquire(self, shard: int, head: Head) -> None: ...
    def give_up(self, shard: int) -> None: ...
    def lose(self, shard: int) -> None: ...


class Ownership:
    def __init__(
        self,
        ctx: NodeContext,
        holder: Holder,
        on_moved: Callable[[int], None],
        versions: tuple[str, ...],
    ) -> None:
        self.heartbeats = [HeartbeatMonitor(ctx, ledger) for ledger in ctx.ledgers]
        self.hosts: dict[str, Heartbeat] = {}
        """The hosts that are alive in some ledger that this one reaches, by incarnation."""
        self.cut_off = False
        """Most of them are out of this one's reach, so their clients cannot get at its shards."""
        self.heads = [Head(0, "", 0)] * ctx.cluster.shards
        self._ctx = ctx
        self._holder = holder
        self._on_moved = on_moved
        self._versions = versions
        self._adopted = Adoption()
        self.prepared: Callable[[], bool] = lambda: True
        """Whether the host has loaded the app, and heard enough of the others, to take sessions."""
        self._values: list[bytes | None] = [None] * ctx.cluster.shards
        self._moved_s = -BALANCE_GAP_S
        self._beats_behind = dict.fromkeys(self.heartbeats, 0)
        self._balanced: tuple[list[str], dict[str, placement.Candidate]] | None = None
        """The owners and hosts of the last plan, if it moved nothing."""
        names = [node.name for node in ctx.cluster.nodes if node.role == "host"]
        self._home = [*names, ctx.node.name].index(ctx.node.name) % len(ctx.ledgers)
        self._pokes = {heartbeat: asyncio.Event() for heartbeat in self.heartbeats}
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
    def overdue(self) -> bool:
        return all(heartbeat.overdue for heartbeat in self.heartbeats)

    @property
    def all_owned(self) -> bool:
        """Whether it reaches a ledger, and every shard of those that it reaches has an owner."""
        shards = list(filter(self.confirms, range(len(self.heads))))
        return bool(shards) and all(map(self.owner_address, shards))

    def owner_address(self, shard: int) -> str | None:
        beat = self.heartbeat_of(shard).hosts.get(self.heads[shard].owner)
        return beat.address if beat else None

    def beating(self) -> list[str]:
        """The incarnations of the hosts that are known to be alive."""
        watches = (watch for each in self._reached() for watch in each.watches.values())
        return [watch.beat.incarnation for watch in watches if watch.proven and not watch.dead]

    def poke(self) -> None:
        for poked in self._pokes.values():
            poked.set()

    async def run(self, heartbeat: HeartbeatMonitor) -> None:
        """Tend the shards of one ledger."""
        poked = self._pokes[heartbeat]
        while True:
            poked.clear()
            try:
                await self._beat(heartbeat)
            except LedgerUnavailable:
                await asyncio.sleep(BEAT_S / 4)
                continue
            if self._clock.settled and self.prepared():
                await self._move_shards(heartbeat)
            with suppress(TimeoutError):
                async with asyncio.timeout(BEAT_S):
                    await poked.wait()

    def _reached(self) -> list[HeartbeatMonitor]:
        return [heartbeat for heartbeat in self.heartbeats if heartbeat.confirmed]

    async def _beat(self, heartbeat: HeartbeatMonitor) -> None:
        if not heartbeat.count:
            earlier = await heartbeat.last_adoption()
            self._adopted = max(self._adopted, earlier)
        asked_s, reads = self._now(), [Range.prefix(HEADS), Range.prefix(CLOCKS)]
        try:
            heads, clocks = await heartbeat.beat(self._describe(heartbeat), reads)
        finally:
            full = any(each.full for each in self.heartbeats)
            self._warn("ledger full", f"{FULL[0].upper()}{FULL[1:]}." if full else "")
        reached, before = self._reached(), self.hosts
        self.hosts = {name: beat for each in reached[::-1] for name, beat in each.hosts.items()}
        if before.keys() != self.hosts.keys() or any(b.recovering for b in self.hosts.values()):
            self._moved_s = self._now()
        watches = heartbeat.watches.values()
        self._adopted = adoption.review(self._adopted, self._versions, watches, self._now())
        for key, value in heads:
            self._observe_head(int(key[len(HEADS) :]), value)
        if reached[:1] == [heartbeat]:
            self._observe_clocks(heartbeat, clocks, asked_s)

    def _describe(self, heartbeat: HeartbeatMonitor) -> Heartbeat:
        ctx, able = self._ctx, not self._holder.draining()
        reach = self._holder.reach() if able else {}
        starved = self._holder.starved_pools(self._now())
        behind = any(self._is_better(other, reach, starved) for other in self.hosts.values())
        beats = self._beats_behind[heartbeat] = self._beats_behind[heartbeat] + 1 if behind else 0
        trusted = self._clock.settled or not heartbeat.count
        fit = able and trusted and self.prepared() and beats < BEATS_BEHIND_MAX
        proven = self._holder.proven_reach(self._now()) if able else {}
        beat = Heartbeat(
            ctx.incarnation, ctx.endpoint.address, heartbeat.count, fit, self._home, proven
        )
        beat.cut_off, beat.recovering = self.cut_off, self._holder.recovering()
        beat.wall, beat.shift_s, beat.draining = ctx.wall(), self._clock.shift_s, not able
        beat.versions, beat.adopted = self._versions, self._adopted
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

    def _is_better(self, other: Heartbeat, reach: dict[str, int], starved: list[str]) -> bool:
        """Reaching instances comes first: without them a session makes no progress at all."""
        theirs = other.reach
        if placement.outreached(reach, theirs) or placement.relieves(reach, theirs, starved):
            return True
        better_placed = self.cut_off and other.fit and not other.cut_off
        is_another = other.incarnation != self._ctx.incarnation
        return better_placed and is_another and not placement.lacks(other.reach, reach)

    def _observe_head(self, shard: int, value: bytes) -> None:
        if value == self._values[shard]:
            return
        old, new = self.heads[shard], stored.decode(value, Head)
        self.heads[shard], self._values[shard] = new, value
        if (old.epoch, old.owner) != (new.epoch, new.owner):
            if self._holder.held().get(shard, new.epoch) < new.epoch:
                self._holder.lose(shard)
            self._moved_s = self._now()
            self._on_moved(shard)

    async def _move_shards(self, heartbeat: HeartbeatMonitor) -> None:
        """The plan is for all shards, and each ledger's heartbeat carries out its own part."""
        me, held = self._ctx.incarnation, self._holder.held()
        # A head that names us but that we do not hold is a takeover whose answer was lost.
        unfinished = [s for s, head in enumerate(self.heads) if head.owner == me and s not in held]
        owners = [
            head.owner if self.owner_address(shard) and shard not in unfinished else ""
            for shard, head in enumerate(self.heads)
        ]
        outdated = adoption.passed_over(self._adopted, heartbeat.watches.values(), self._now())
        hosts = {
            name: placement.Candidate(self._is_fit(beat), beat.home)
            for name, beat in heartbeat.hosts.items()
            if name not in outdated
        }
        if not unfinished and (owners, hosts) == self._balanced:
            return
        moves = placement.plan(owners, hosts, len(self._ctx.ledgers), me)
        self._balanced = None if moves.take or moves.give else (owners, hosts)
        if give := [shard for shard in moves.give if self.heartbeat_of(shard) is heartbeat]:
            self._give(give, self._working_allowed(heartbeat, owners, hosts))
        wanted = sorted({*moves.take, *unfinished} - held.keys())
        await asyncio.gather(*(self._take(s) for s in wanted if self.heartbeat_of(s) is heartbeat))

    def _working_allowed(
        self, heartbeat: HeartbeatMonitor, owners: list[str], hosts: dict[str, placement.Candidate]
    ) -> int:
        """How many working shards this host may give up now."""
        me, now = self._ctx.incarnation, self._now()
        if me not in hosts or not hosts[me].fit:
            return 1 if self._holder.draining() else len(owners)
        calm = now - self._moved_s > BALANCE_GAP_S * heartbeat.patience.limit_s(now) / SUSPECT_S
        return int(calm and placement.next_giver(owners, hosts, len(self._ctx.ledgers)) == me)

    def _give(self, shards: list[int], working_allowed: int) -> None:
        busy = [shard for shard in shards if self._holder.busy(shard)]
        if busy[:working_allowed]:
            self._moved_s = self._now()
        for shard in shards:
            if shard not in busy[working_allowed:]:
                self._holder.give_up(shard)

    async def _take(self, shard: int) -> None:
        old, key = self.heads[shard], head_key(shard)
        head = old.taken_by(self._ctx.incarnation)
        value, ledger = stored.encode(head), ledger_of(self._ctx.ledgers, shard)
        with suppress(LedgerUnavailable):
            if (await ledger.txn([Guard(key, self._values[shard])], [Put(key, value)])).ok:
                if old.owner:
                    self._ctx.counters["takeovers"] += 1
                    logger.info("took shard %d over from %s", shard, old.owner)
                self._holder.acquire(shard, head)
                self._observe_head(shard, value)
