"""Taking, keeping and giving up shards.

A wrong suspicion of a host costs a replay and nothing else: the head fences the old owner.
"""

import asyncio
import logging
from collections import Counter
from collections.abc import Callable, Collection, Mapping
from contextlib import suppress
from itertools import islice
from math import inf
from typing import NamedTuple, Protocol

from stoker.context import NodeContext
from stoker.host.cluster.heartbeat import HEARTBEAT_S, SUSPECT_S
from stoker.host.cluster.peers import Peers
from stoker.host.shards import placement
from stoker.host.shards.early import EarlyReplays
from stoker.host.shards.heads import VERSIONS, Heads, batches
from stoker.host.shards.offers import Offers, claimants, offered_to
from stoker.host.storage.records import Head
from stoker.ledger.interface import Items, LedgerUnavailable

logger = logging.getLogger(__name__)

SESSIONS_AN_HEIR = 16
"""A working session costs its next owner a replay. So a host that still serves hands its shards
over in rounds, with about this many for each host that takes some, and at least one shard."""
BALANCE_GAP_S = 1.0
"""Balancing begins once no shard has moved or been replayed, and no host has come or gone, for this
long. Its later rounds wait only for the replays, unless those are slow."""
DRAIN_GAP_MAX_S = 2.0
"""A round of a drain, or of a slow host, waits only for the replays, and at most this long."""
LEAVING_S = 10.0
"""Hosts send shards to other cells at their own paces, so balance waits this long after each."""
TAKES_AT_ONCE = 12
"""Transactions. What is left waits for the next heartbeat, and a new plan."""


class ShardHolder(Protocol):
    """The host, as `Ownership` sees it."""

    @property
    def early(self) -> EarlyReplays: ...
    def draining(self) -> bool: ...
    def held(self) -> Mapping[int, int]:
        """The epoch of each shard that it runs or is still letting go of."""

    def working_sessions(self, shard: int) -> int: ...
    def most_steps(self, shard: int) -> int:
        """Of any one of its sessions."""

    def acquire(self, heads: Mapping[int, Head]) -> None: ...
    def give_up(self, shard: int) -> None: ...
    def lose(self, shard: int) -> None: ...


class _HeartbeatReads(NamedTuple):
    versions: Items
    owners: set[str]
    """Those that heads were known to name before the heartbeat. A host sends one before it takes a
    shard, so only for these does the lack of a heartbeat mean that they are gone."""


class Ownership:
    def __init__(
        self,
        ctx: NodeContext,
        peers: Peers,
        holder: ShardHolder,
        on_moved: Callable[[dict[int, Head]], None],
    ) -> None:
        self._ctx = ctx
        self._peers = peers
        self._holder = holder
        self._on_moved = on_moved
        self._heads = Heads(ctx.ledger, ctx.cluster.shards, ctx.born, self._observe)
        self.here = self._heads.here
        """The shards that are open in this cell."""
        self._stirred_s = self._round_s = -inf
        """When a shard or a host last moved or replayed, and when this one last gave a round."""
        self._left_s = -inf
        """When a shard last left the cell."""
        self._in_rounds = False
        """It has kept shards back for a later round."""
        self._offers = Offers()
        peers.handovers = lambda: (dict(self._offers.heirs), holder.early.ready)
        self._poked = asyncio.Event()
        self._now = asyncio.get_running_loop().time

    @property
    def all_owned(self) -> bool:
        """Whether it reaches the ledger, and every shard of the cell has an owner."""
        return self._peers.confirmed and self._heads.owned.keys() <= self._peers.hosts.keys()

    def cell_of(self, shard: int) -> int | None:
        """The cell that has the shard, or had it when this one last knew. None if it never knew."""
        return self._ctx.node.cell if shard in self.here else self._heads.other_cell(shard)

    def owner_address(self, shard: int) -> str | None:
        heartbeat = self._peers.hosts.get(self._heads.owner(shard)) if shard in self.here else None
        return heartbeat.address if heartbeat else None

    async def prove(self, wait_s: float) -> bool:
        """Whether the ledger has shown in time that the shards which this host then still runs
        were its own after now. It writes to none of them."""
        with suppress(LedgerUnavailable, TimeoutError):
            if self._peers.confirmed:
                await asyncio.wait_for(self._heads.refresh(), wait_s)
                return True
        return False

    def poke(self) -> None:
        self._poked.set()

    async def run(self) -> None:
        """Send heartbeats, and tend the shards. Reading or taking thousands of heads can outlast
        the others' timeouts, so the heartbeats never wait for that."""
        latest: asyncio.Queue[_HeartbeatReads] = asyncio.Queue(1)
        async with asyncio.TaskGroup() as group:
            group.create_task(self._send_heartbeats(latest))
            while True:
                with suppress(LedgerUnavailable):
                    await self._tend(await latest.get())

    async def _send_heartbeats(self, latest: asyncio.Queue[_HeartbeatReads]) -> None:
        peers, poked = self._peers, self._poked
        while True:
            poked.clear()
            before, owners = peers.hosts, {"", *self._heads.owned}
            try:
                found = await peers.send_heartbeat(VERSIONS)
            except LedgerUnavailable:
                await asyncio.sleep(HEARTBEAT_S / 4)
                continue
            hosts = peers.hosts
            if before.keys() != hosts.keys() or any(
                heartbeat.recovering for heartbeat in hosts.values()
            ):
                self._stirred_s = self._now()
            if latest.full():
                latest.get_nowait()
            latest.put_nowait(_HeartbeatReads(found, owners))
            with suppress(TimeoutError):
                async with asyncio.timeout(HEARTBEAT_S):
                    await poked.wait()

    def _observe(self, moved: dict[int, Head]) -> None:
        held = self._holder.held()
        for shard, head in moved.items():
            if held.get(shard, inf) < head.epoch:
                self._holder.lose(shard)
            if head.state in ("sealed", "gone") and held:
                self._left_s = self._now()
        self._stirred_s = self._now()
        self._on_moved(moved)

    async def _tend(self, reads: _HeartbeatReads) -> None:
        me, heads = self._ctx.incarnation, self._heads
        monitor = self._peers.monitor
        if not all(heartbeat.writes_versions for heartbeat in monitor.hosts.values()):
            heads.forget_versions()
        await heads.catch_up(reads.versions)
        self._holder.early.follow(offered_to(me, monitor.hosts))
        if not self._peers.may_own or heads.owned.keys() - reads.owners - monitor.hosts.keys():
            return
        hosts = self._peers.candidates()
        lacks = placement.needs({name: len(its) for name, its in heads.owned.items()}, hosts)
        mine = heads.owned.get(me, set())
        orphans = sorted(n for name, its in heads.owned.items() if name not in hosts for n in its)
        surplus = -lacks.get(me, -len(mine))
        self._peers.has_surplus = surplus > 0
        spare = mine if surplus > 0 else ()
        for shard in self._offers.take_due(spare, lacks, monitor.hosts, self._now()):
            self._holder.give_up(shard)
            self._round_s = self._now()
        if surplus <= 0:
            self._in_rounds = False
        elif self._offers.heirs:
            pass  # Its last round is not over.
        elif me not in lacks or not (orphans or self._now() < self._left_s + LEAVING_S):
            order = sorted(mine)
            if slow := 0 < hosts.get(me, 0) < max(hosts.values()):
                # One session may be what slows it, and would slow each next owner in turn.
                order.remove(busiest := max(order, key=self._holder.most_steps))
                order.insert(0, busiest)
            allowed = self._sessions_allowed(lacks, slow)
            may_wait = self._ctx.cluster.replay_early and allowed < inf and not slow
            self._give(order[-surplus:], allowed, lacks if may_wait else {})
        # A head that names us but that we do not hold is a takeover whose answer was lost.
        claimed = claimants(lacks, monitor.hosts)
        unclaimed = [shard for shard in orphans if shard not in claimed]
        wanted = mine.union(placement.inheritance(unclaimed, lacks, me))
        wanted.update(shard for shard in orphans if claimed.get(shard) == me)
        await self._take(heads, wanted.difference(self._holder.held()))

    def _sessions_allowed(self, lacks: dict[str, int], slow: bool) -> float:
        """How many working sessions this host may hand over now."""
        me, now = self._ctx.incarnation, self._now()
        calm_s = now - max(self._stirred_s, self._round_s)
        if me in lacks and not slow:
            stretch = self._peers.monitor.detector.limit_s(now) / SUSPECT_S
            gap_s = HEARTBEAT_S / 2 if now - self._round_s < DRAIN_GAP_MAX_S else BALANCE_GAP_S
            due = calm_s > gap_s * stretch and placement.next_giver(lacks) == me
        elif slow or self._holder.draining():
            due = calm_s > HEARTBEAT_S / 2 or now - self._round_s > DRAIN_GAP_MAX_S
        else:
            return inf
        return due * SESSIONS_AN_HEIR * max(sum(count > 0 for count in lacks.values()), 1)

    def _give(self, shards: list[int], sessions_allowed: float, heirs: dict[str, int]) -> None:
        """Those with no working session go at once. Any that fall quiet later wait for a round, or
        a trickle of them would never leave the calm that the others need. The others are first
        offered to the `heirs`, each of which lacks so many shards."""
        if self._in_rounds and not sessions_allowed:
            return
        for shard in reversed(shards):
            if sessions := self._holder.working_sessions(shard):
                if sessions_allowed <= 0:
                    self._in_rounds = True
                    continue
                sessions_allowed -= sessions
                self._round_s = self._now()
                if self._offers.make(shard, heirs, self._now()):
                    self.poke()
                    continue
            self._holder.give_up(shard)

    async def _take(self, heads: Heads, shards: Collection[int]) -> None:
        owners = {shard: heads.owner(shard) for shard in shards}
        taken: dict[int, Head] = {}

        async def take(batch: list[int]) -> None:
            with suppress(LedgerUnavailable):
                taken.update(await heads.take({n: owners[n] for n in batch}, self._ctx.incarnation))

        await asyncio.gather(*map(take, islice(batches(shards, owners.__getitem__), TAKES_AT_ONCE)))
        if taken:
            self._holder.acquire(dict(sorted(taken.items())))
        for owner, count in Counter(filter(None, map(owners.get, taken))).items():
            self._ctx.counters["takeovers"] += count
            logger.info("took %d shards over from %s", count, owner)
