"""Taking, keeping and giving up shards.

A wrong suspicion of a host costs a replay and nothing else: the head fences the old owner.
"""

import asyncio
import logging
from collections.abc import Callable
from contextlib import suppress
from typing import Protocol

from stoker.context import NodeContext
from stoker.host.cluster.heartbeat import BEAT_S, SUSPECT_S, HeartbeatMonitor
from stoker.host.cluster.peers import Candidate, Peers
from stoker.host.shards import placement
from stoker.host.storage.records import HEADS, Head, head_key
from stoker.ledger.interface import Guard, LedgerUnavailable, Put, Range, ledger_of
from stoker.protocol import stored

logger = logging.getLogger(__name__)

BALANCE_GAP_S = 1.0
"""A working shard costs its next owner a replay, so only one at a time moves for balance, and only
when no shard has changed hands or been replayed, and no host has come or gone, for this long."""


class Holder(Protocol):
    """The host, as `Ownership` sees it."""

    def draining(self) -> bool: ...
    def held(self) -> dict[int, int]:
        """The epoch of each shard that it runs or is still letting go of."""

    def busy(self, shard: int) -> bool: ...
    def acquire(self, shard: int, head: Head) -> None: ...
    def give_up(self, shard: int) -> None: ...
    def lose(self, shard: int) -> None: ...


class Ownership:
    def __init__(
        self, ctx: NodeContext, peers: Peers, holder: Holder, on_moved: Callable[[int], None]
    ) -> None:
        self.heads = [Head(0, "", 0)] * ctx.cluster.shards
        self._ctx = ctx
        self._peers = peers
        self._holder = holder
        self._on_moved = on_moved
        self._values: list[bytes | None] = [None] * ctx.cluster.shards
        self._moved_s = -BALANCE_GAP_S
        self._balanced: tuple[list[str], dict[str, Candidate]] | None = None
        """The owners and hosts of the last plan, if it moved nothing."""
        self._pokes = {heartbeat: asyncio.Event() for heartbeat in peers.heartbeats}
        self._now = asyncio.get_running_loop().time

    @property
    def all_owned(self) -> bool:
        """Whether it reaches a ledger, and every shard of those that it reaches has an owner."""
        shards = list(filter(self._peers.confirms, range(len(self.heads))))
        return bool(shards) and all(map(self.owner_address, shards))

    def owner_address(self, shard: int) -> str | None:
        beat = self._peers.heartbeat_of(shard).hosts.get(self.heads[shard].owner)
        return beat.address if beat else None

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
            if self._peers.may_own:
                await self._move_shards(heartbeat)
            with suppress(TimeoutError):
                async with asyncio.timeout(BEAT_S):
                    await poked.wait()

    async def _beat(self, heartbeat: HeartbeatMonitor) -> None:
        before = self._peers.hosts
        heads = await self._peers.beat(heartbeat, Range.prefix(HEADS))
        hosts = self._peers.hosts
        if before.keys() != hosts.keys() or any(beat.recovering for beat in hosts.values()):
            self._moved_s = self._now()
        for key, value in heads:
            self._observe_head(int(key[len(HEADS) :]), value)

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
        hosts = self._peers.candidates(heartbeat)
        if not unfinished and (owners, hosts) == self._balanced:
            return
        moves = placement.plan(owners, hosts, len(self._ctx.ledgers), me)
        self._balanced = None if moves.take or moves.give else (owners, hosts)
        if give := [shard for shard in moves.give if self._peers.heartbeat_of(shard) is heartbeat]:
            self._give(give, self._working_allowed(heartbeat, owners, hosts))
        wanted = sorted({*moves.take, *unfinished} - held.keys())
        await asyncio.gather(
            *(self._take(s) for s in wanted if self._peers.heartbeat_of(s) is heartbeat)
        )

    def _working_allowed(
        self, heartbeat: HeartbeatMonitor, owners: list[str], hosts: dict[str, Candidate]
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
