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
from stoker.host.shards import offers, placement
from stoker.host.shards.heads import VERSIONS, Heads, batches
from stoker.host.storage.records import Head, first_seq
from stoker.ledger.interface import Items, LedgerUnavailable
from stoker.system.stopping import wait_while

logger = logging.getLogger(__name__)

SESSIONS_AN_HEIR = 16
"""A working session waits while its next owner reads its log. So a host that still serves hands its
shards over in rounds, with about this many for each host that takes some, or with one shard."""
SESSIONS_OF_AN_OFFER, ROUNDS_MAX = 8, 24
"""An heir that has copies takes a round in 0.1 s, and 7 ms more for each session. So it gets only
this many, unless the handover would then take more than so many rounds."""
IDLE_BESIDE_MAX = 100
"""More idle shards would slow the takeover of working ones, so they go in a round of their own."""
ROUNDS_OFFERED = 3
"""An heir makes the copies for these first, since that work would slow a takeover beside it."""
BALANCE_GAP_S = 1.0
"""Balancing begins once no shard has moved or been replayed, and no host has come or gone, for this
long. Its later rounds wait only for the replays, unless those are slow."""
BALANCE_WAIT_S_MAX = 30.0
"""A large cell is seldom calm, so a host that has had too many shards for this long goes ahead."""
DRAIN_GAP_MAX_S = 2.0
"""A round of a drain, or of a slow host, waits only for the replays, and at most this long."""
LEAVING_S = 10.0
"""Hosts send shards to other cells at their own paces, so balance waits this long after each."""
HEAD_START_S = 0.35
"""Hundreds of idle shards would hold up the few with working sessions, so those go first."""
OWNERLESS_SHARE_MAX, SETTLED_S = 0.1, 3.0
"""In a large cell some shards are nearly always moving, and that must not make every host unready.
So a host is ready too once fewer than this share have had no owner for this long."""
TAKES_AT_ONCE = 12
"""Transactions. What is left waits for the next heartbeat, and a new plan."""


class ShardHolder(Protocol):
    """The host, as `Ownership` sees it."""

    def draining(self) -> bool: ...
    def recovering(self) -> bool: ...
    def held(self) -> Mapping[int, int]:
        """The epoch of each shard that it runs or is still letting go of."""

    def working_sessions(self, shard: int) -> int: ...
    def most_steps(self, shard: int) -> int:
        """Of any one of its sessions."""

    def waiting_out_leases(self) -> set[int]:
        """Balancing leaves these, since a new owner would begin each such wait again."""

    def acquire(self, heads: Mapping[int, Head]) -> None: ...
    def give_up(self, shard: int) -> None: ...
    def lose(self, shard: int) -> None: ...


class Standbys(Protocol):
    """As in `standby.feeder.Feeder`."""

    def heir_of(self, shard: int) -> str: ...
    def offer(self, offers: Mapping[int, offers.Offer]) -> None: ...
    def is_ready(self, shard: int) -> bool: ...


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
        standbys: Standbys,
        must_leave: Callable[[], bool],
        on_moved: Callable[[dict[int, Head]], None],
    ) -> None:
        """`must_leave`: the process is about to end, so no shard can wait for its heir."""
        self._ctx = ctx
        self._standbys, self._must_leave = standbys, must_leave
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
        self._most_working = 0
        """How many working sessions it had to hand over, as these rounds began."""
        self._offers: dict[int, offers.Offer] = {}
        self._poked = asyncio.Event()
        self._now = asyncio.get_running_loop().time
        self._even_s = self._short_s = self._now()
        """When it last had no more than its share, and when many shards last had no owner."""

    @property
    def all_owned(self) -> bool:
        """Whether it reaches the ledger, and every shard of the cell has an owner, or nearly every
        one has had for a while."""
        ownerless = self._note_ownerless()
        return self._peers.confirmed and (not ownerless or self._now() > self._short_s + SETTLED_S)

    def _note_ownerless(self) -> int:
        hosts = self._peers.hosts
        count = sum([len(its) for name, its in self._heads.owned.items() if name not in hosts])
        if count >= OWNERLESS_SHARE_MAX * len(self.here):
            self._short_s = self._now()
        return count

    def cell_of(self, shard: int) -> int | None:
        """The cell that has the shard, or had it when this one last knew. None if it never knew."""
        return self._ctx.node.cell if shard in self.here else self._heads.other_cell(shard)

    def owner_address(self, shard: int) -> str | None:
        heartbeat = self._peers.hosts.get(self._heads.owner(shard)) if shard in self.here else None
        return heartbeat.address if heartbeat else None

    def has_gone_elsewhere(self, shard: int, seq: int) -> bool:
        """Whether another host or cell has taken it since the commit with this sequence number."""
        head = self._heads.last_seen(shard)
        is_newer = first_seq(head.epoch) > seq and head.owner != self._ctx.incarnation
        return is_newer or shard not in self.here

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
        peers = self._peers
        while True:
            self._poked.clear()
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
            await self._await_next_heartbeat()

    async def _await_next_heartbeat(self) -> None:
        """It comes early if its answer could show that a host is lost."""
        monitor, due_s = self._peers.monitor, self._now() + HEARTBEAT_S
        while (look_s := monitor.next_look_s()) > self._now():
            with suppress(TimeoutError):
                async with asyncio.timeout_at(min(look_s, due_s)):
                    await self._poked.wait()
            if self._poked.is_set() or look_s >= due_s:
                return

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
        self._note_ownerless()
        if not self._peers.may_own or heads.owned.keys() - reads.owners - monitor.hosts.keys():
            return
        hosts = self._peers.candidates()
        lacks = placement.needs({name: len(its) for name, its in heads.owned.items()}, hosts)
        mine = heads.owned.get(me, set())
        orphans = sorted(n for name, its in heads.owned.items() if name not in hosts for n in its)
        surplus = -lacks.get(me, -len(mine))
        self._peers.has_surplus = surplus > 0
        spare = mine & self._holder.held().keys() if self._offers and surplus > 0 else ()
        self._offers = offers.still_fitting(self._offers, spare, lacks, self._holder.draining())
        self._standbys.offer(self._offers)
        if surplus <= 0:
            self._in_rounds, self._even_s = False, self._now()
        elif me not in lacks or not (orphans or self._now() < self._left_s + LEAVING_S):
            order = self._in_order_of_keeping(mine, lacks)
            weight = hosts.get(me, 0)
            if slow := weight > 0 and (weight < max(hosts.values()) or self._peers.is_behind):
                # One session may be what slows it, and would slow each next owner in turn.
                order.remove(busiest := max(order, key=self._holder.most_steps))
                order.insert(0, busiest)
            if weight and (waiting := self._holder.waiting_out_leases()):
                order = [shard for shard in order if shard not in waiting]
            allowed = self._sessions_allowed(lacks, slow)
            wait_s = offers.SLOW_WAIT_S_MAX if slow else offers.WAIT_S_MAX
            self._give(order[-surplus:], allowed, lacks if allowed < inf else {}, wait_s)
        # A head that names us but that we do not hold is a takeover whose answer was lost.
        heirs = self._heirs(orphans, lacks)
        wanted = mine.union(placement.share_out(orphans, heirs, lacks, me))
        wanted.difference_update(self._holder.held())
        if (working := wanted.intersection(heirs)) < wanted and working:
            await self._take(heads, working)
            await wait_while(self._holder.recovering, self._now() + HEAD_START_S)
            wanted -= working
        await self._take(heads, wanted)

    def _heirs(self, orphans: list[int], able: Collection[str]) -> dict[int, str]:
        """A shard that was let go with no offer has none, or balancing might never end."""
        hosts = [self._peers.hosts[name] for name in sorted(able) if orphans]
        lost = {n: it.incarnation for it in hosts for n in it.standby if self._heads.owner(n)}
        return lost | {shard: host.incarnation for host in hosts for shard in host.offered}

    def _in_order_of_keeping(self, mine: Collection[int], lacks: Mapping[str, int]) -> list[int]:
        """Last are those on offer, and before them those whose standbys lack shards."""
        places = {shard: place for place, shard in enumerate(reversed(self._offers), 1)}
        heir_of = self._standbys.heir_of
        return sorted(mine, key=lambda n: (places.get(n, 0), lacks.get(heir_of(n), 0) > 0, n))

    def _sessions_allowed(self, lacks: dict[str, int], slow: bool) -> float:
        """How many working sessions this host may hand over now."""
        me, now = self._ctx.incarnation, self._now()
        calm_s = now - max(self._stirred_s, self._round_s)
        if me in lacks and not slow:
            stretch = self._peers.monitor.detector.limit_s(now) / SUSPECT_S
            gap_s = HEARTBEAT_S / 2 if now - self._round_s < DRAIN_GAP_MAX_S else BALANCE_GAP_S
            is_overdue = now > max(self._even_s + BALANCE_WAIT_S_MAX, self._round_s + BALANCE_GAP_S)
            due = (calm_s > gap_s * stretch or is_overdue) and me in placement.next_givers(lacks)
        elif (slow or self._holder.draining()) and not self._must_leave():
            due = calm_s > HEARTBEAT_S / 2 or now - self._round_s > DRAIN_GAP_MAX_S
        else:
            return inf
        return due * SESSIONS_AN_HEIR * max(sum(count > 0 for count in lacks.values()), 1)

    def _give(
        self, shards: list[int], sessions_allowed: float, heirs: dict[str, int], wait_s: float
    ) -> None:
        """Those with no working session go at once. Any that fall quiet later wait for a round, or
        a trickle of them would never leave the calm that the others need. The others are first
        offered to the `heirs`, each of which lacks so many shards, and has `wait_s` for that."""
        if self._in_rounds and not sessions_allowed:
            return
        if heirs and not self._offers:
            self._offer(shards, ROUNDS_OFFERED * sessions_allowed, heirs)
        unready = {it.heir for n, it in self._offers.items() if not self._is_ready(n, it, wait_s)}
        working = {shard: self._holder.working_sessions(shard) for shard in shards}
        self._most_working = max(self._most_working * self._in_rounds, sum(working.values()))
        takers = max(sum(count > 0 for count in heirs.values()), 1)
        most = max(SESSIONS_OF_AN_OFFER, self._most_working / takers / ROUNDS_MAX)
        given = Counter[str]()
        if (
            heirs
            and not self._in_rounds
            and sum(not it for it in working.values()) > IDLE_BESIDE_MAX
        ):
            sessions_allowed, self._round_s = 0, self._now()
        for shard in reversed(shards):
            if sessions := working[shard]:
                offer = self._offers.get(shard)
                must_wait = bool(self._offers)
                if offer is not None:
                    must_wait = offer.heir in unready or given[offer.heir] >= most
                if sessions_allowed <= 0 or (heirs and must_wait):
                    self._in_rounds = True
                    continue
                sessions_allowed -= sessions
                given[offer.heir if offer else ""] += sessions
                self._round_s = self._now()
            self._holder.give_up(shard)

    def _offer(self, shards: list[int], sessions: float, lacks: dict[str, int]) -> None:
        for shard in reversed(shards):
            if sessions > 0 and (count := self._holder.working_sessions(shard)):
                standby = self._standbys.heir_of(shard)
                if heir := offers.heir_for(standby, self._offers, lacks, self._holder.draining()):
                    self._offers[shard] = offers.Offer(heir, self._now())
                sessions -= count
        self._standbys.offer(self._offers)

    def _is_ready(self, shard: int, offer: offers.Offer, wait_s: float) -> bool:
        """Its heir has the copies, and the other hosts know that they are to leave it alone."""
        standbys = self._standbys
        is_known = shard in self._peers.hosts[offer.heir].offered or not standbys.heir_of(shard)
        is_overdue = self._now() > offer.made_s + wait_s
        return is_overdue or (is_known and standbys.is_ready(shard))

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
