"""Taking, keeping and giving up shards.

Hosts beat through the ledger, so "alive" means "can commit", which is the only kind that matters
to a shard. A wrong suspicion costs a replay and nothing else: the head fences the old owner.
"""

import asyncio
import logging
from collections import deque
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from math import inf
from typing import Protocol

from msgspec import Struct

from stoker.context import NodeContext
from stoker.host.core.patience import Patience, Strain
from stoker.host.shards import placement
from stoker.host.shards.clocks import ClusterClock, Reading
from stoker.host.storage.records import HEADS, Head, head_key
from stoker.ledger.clocks import CLOCKS
from stoker.ledger.interface import Guard, Items, LedgerUnavailable, Put, Range, ledger_of
from stoker.limits import SILENCE_S
from stoker.protocol import stored

logger = logging.getLogger(__name__)

BEAT_S = 0.2
SUSPECT_S = 1.0
CONFIRMED_S = 2.0
"""A host that has not heard from the ledger for this long refuses requests."""
BEATS_BEHIND_MAX = 4
"""Hosts notice a lost instance at slightly different times, so a difference must last."""
BALANCE_GAP_S = 1.0
"""A working shard costs its next owner a replay, so only one at a time moves for balance, and only
when no shard has changed hands or been replayed, and no host has come or gone, for this long."""
HEADS_CALM_S = 1.0
"""A beat brings the first ledger's heads. Reading the others' costs hosts times ledgers, so that
is done this seldom while nothing moves. A host that takes or frees a shard pokes the rest."""
FULL = (
    "the ledger is out of space and takes no writes. Its members make room by themselves if their "
    "disks allow. Then delete sessions to free space, or raise `quota_bytes`"
)
_BEATS = b"beat/"


class Beat(Struct, array_like=True):
    incarnation: str
    address: str
    count: int
    fit: bool
    home: int
    reach: dict[str, int]
    """How many instances of each pool it is sure that it reaches. Empty while it drains."""
    cut_off: bool = False
    recovering: bool = False
    wall: float = 0.0
    """Its own clock, right or wrong."""
    strained: bool = False
    versions: tuple[str, ...] = ()
    """Of the app, newest first."""
    needed: tuple[str, ...] = ()
    """Versions that some host has missed, and of which this one has had live sessions."""
    shift_s: float | None = None
    """How far the time that it uses is ahead of `wall`, once that is settled."""


@dataclass(slots=True)
class _Watch:
    beat: Beat
    silent_s: float = 0.0
    dead: bool = False
    proven: bool = False
    """It has been seen to beat. Until then it may be a host that was removed long ago."""


class Holder(Protocol):
    """The host, as `Ownership` sees it."""

    def draining(self) -> bool: ...
    def reach(self) -> dict[str, int]: ...
    def proven_reach(self, now: float) -> dict[str, int]: ...
    def held(self) -> dict[int, int]:
        """The epoch of each shard that it runs or is still letting go of."""

    def busy(self, shard: int) -> bool: ...
    def recovering(self) -> bool: ...
    def needs(self, version: str) -> bool: ...
    def acquire(self, shard: int, head: Head) -> None: ...
    def give_up(self, shard: int) -> None: ...
    def lose(self, shard: int) -> None: ...


class Ownership:
    def __init__(
        self,
        ctx: NodeContext,
        holder: Holder,
        on_moved: Callable[[int], None],
        versions: tuple[str, ...] = (),
    ) -> None:
        self.hosts: dict[str, Beat] = {}
        """The live hosts, by incarnation."""
        self.cut_off = False
        """Most of them are out of this one's reach, so their clients cannot get at its shards."""
        self.heads = [Head(0, "", 0)] * ctx.cluster.shards
        self._ctx = ctx
        self._holder = holder
        self._on_moved = on_moved
        self._versions = versions
        self._needed: tuple[str, ...] = ()
        self.informed: Callable[[], bool] = lambda: True
        """Whether the host has heard enough of the other nodes to be given sessions."""
        self._values: list[bytes | None] = [None] * ctx.cluster.shards
        self._watches: dict[bytes, _Watch] = {}
        self._patience = Patience(SUSPECT_S)
        self._strain = Strain()
        self._moved_s = -BALANCE_GAP_S
        self._heads_read_s = -inf
        self._count = 0
        self._beats_behind = 0
        self._balanced: tuple[list[str], dict[str, placement.Candidate]] | None = None
        """The owners and hosts of the last plan, if it moved nothing."""
        names = [node.name for node in ctx.cluster.nodes if node.role == "host"]
        self._home = [*names, ctx.node.name].index(ctx.node.name) % len(ctx.ledgers)
        self._confirmed_s = -1e9
        self._gaps_s = deque([0.0], maxlen=3)
        """Between the ledger's latest answers."""
        self._whole = True
        """Whether every ledger cluster answered last time."""
        self._poked = asyncio.Event()
        self._now = asyncio.get_running_loop().time
        self._clock = ClusterClock(ctx.node.name, self._now(), ctx.wall())
        self._full = False
        self._beaten = (self._now(), ctx.cpu_s())
        """When the last beat that landed was sent, and the CPU time used by then."""

    def wall(self) -> float:
        """The cluster's time of day: this host's, unless other clocks outvote it."""
        return self._clock.time(self._now(), self._ctx.wall())

    @property
    def trouble(self) -> str:
        """Why the ledger takes no writes, if it takes none."""
        return FULL if self._full else "this host cannot reach a majority of the ledger"

    @property
    def silent_s(self) -> float:
        """How long ago the ledger last answered."""
        return self._now() - self._confirmed_s

    @property
    def overdue(self) -> bool:
        """The ledger is silent for longer than usual, so this host may be cut off from everyone."""
        return self.silent_s > max(SILENCE_S / 2, 2 * min(self._gaps_s)) or not self.confirmed

    @property
    def confirmed(self) -> bool:
        return self.silent_s < CONFIRMED_S

    def owner_address(self, shard: int) -> str | None:
        beat = self.hosts.get(self.heads[shard].owner)
        return beat.address if beat else None

    def poke(self) -> None:
        self._poked.set()

    async def run(self) -> None:
        while True:
            poked = self._poked.is_set()
            self._poked.clear()
            try:
                await self._beat()
                if poked or self._heads_due():
                    await self._read_other_heads()
                if self._clock.settled and self.informed():
                    await self._move_shards()
            except LedgerUnavailable as error:
                # While members restart to make room, the cause is still that it was full.
                self._set_full(self._full or error.full)
                # The others are probably stalled too, so their silence means nothing yet.
                for watch in self._watches.values():
                    watch.silent_s = 0.0
                await asyncio.sleep(BEAT_S / 4)
                continue
            with suppress(TimeoutError):
                async with asyncio.timeout(BEAT_S):
                    await self._poked.wait()

    async def _beat(self) -> None:
        ctx, heads = self._ctx, Range.prefix(HEADS)
        able = self._whole and not self._holder.draining()
        asked_s = self._now()
        reach = self._holder.reach() if able else {}
        behind = any(self._is_better(other, reach) for other in self.hosts.values())
        self._beats_behind = self._beats_behind + 1 if behind else 0
        trusted = self._clock.settled or not self._count
        fit = able and trusted and self.informed() and self._beats_behind < BEATS_BEHIND_MAX
        proven = self._holder.proven_reach(self._now()) if able else {}
        beat = Beat(ctx.incarnation, ctx.endpoint.address, self._count, fit, self._home, proven)
        beat.cut_off, beat.recovering = self.cut_off, self._holder.recovering()
        cpu_s, gap_s = ctx.cpu_s(), asked_s - self._beaten[0]
        if self._count:
            self._strain.on_work(gap_s, cpu_s - self._beaten[1])
        beat.wall, beat.strained = ctx.wall(), self._strain.strained
        beat.versions, beat.needed = self._versions, self._needed_versions()
        beat.shift_s = self._clock.shift_s
        put = Put(_BEATS + ctx.node.name.encode(), stored.encode(beat))
        reads = [Range.prefix(_BEATS), heads, Range.prefix(CLOCKS)]
        beats, found, clocks = (await ctx.ledgers[0].txn([], [put], reads)).reads
        self._count += 1  # only now, so that a host which hears no answers looks dead
        self._beaten = (asked_s, cpu_s)
        self._strain.on_beat(gap_s)
        self._observe_beats(beats)
        self._gaps_s.append(min(self.silent_s, CONFIRMED_S))
        self._confirmed_s = self._now()
        self._observe_heads(found)
        self._observe_clocks(clocks, asked_s)
        self._set_full(False)

    def _needed_versions(self) -> tuple[str, ...]:
        """Hosts that are silent count too, since one may come back as it was."""
        lists = sorted({watch.beat.versions for watch in self._watches.values()})
        for newer in lists:
            missed = any(placement.outdated(older, newer) for older in lists)
            if missed and newer[0] not in self._needed and self._holder.needs(newer[0]):
                self._needed += newer[:1]
        return self._needed

    def beating(self) -> list[str]:
        """The incarnations of the hosts that are known to be alive."""
        return [w.beat.incarnation for w in self._watches.values() if w.proven and not w.dead]

    def _is_fit(self, beat: Beat) -> bool:
        """A host that missed a deploy would park the sessions that have begun since."""
        needed = {version for other in self.hosts.values() for version in other.needed}
        ahead = (b for b in self.hosts.values() if b.fit and needed.intersection(b.versions[:1]))
        return beat.fit and not any(placement.outdated(beat.versions, b.versions) for b in ahead)

    def _set_full(self, full: bool) -> None:
        self._full = full
        self._warn("ledger full", f"{FULL[0].upper()}{FULL[1:]}." if full else "")

    def _warn(self, topic: str, text: str) -> None:
        if text:
            self._ctx.warnings[topic] = text
        else:
            self._ctx.warnings.pop(topic, None)

    def _observe_clocks(self, members: Items, asked_s: float) -> None:
        readings = {
            key[len(CLOCKS) :].decode(): Reading(stored.decode(value, float), is_host=False)
            for key, value in members
        }
        for key, watch in self._watches.items():
            if not watch.dead and (beat := watch.beat).incarnation != self._ctx.incarnation:
                name = key[len(_BEATS) :].decode()
                readings[name] = Reading(beat.wall, True, beat.count, beat.shift_s)
        self._clock.observe(readings, asked_s, self._now(), self._ctx.wall())
        self._warn("clocks", self._clock.warning)

    def _heads_due(self) -> bool:
        now = self._now()
        calm = self._whole and all(head.owner in self.hosts for head in self.heads)
        return not (calm and now - self._heads_read_s < HEADS_CALM_S < now - self._moved_s)

    async def _read_other_heads(self) -> None:
        self._heads_read_s, heads = self._now(), Range.prefix(HEADS)
        others = await asyncio.gather(
            *(ledger.read([heads]) for ledger in self._ctx.ledgers[1:]), return_exceptions=True
        )
        self._whole = True
        for answer in others:
            if isinstance(answer, LedgerUnavailable):
                self._whole = False
            elif isinstance(answer, BaseException):
                raise answer
            else:
                self._observe_heads(answer[0])

    def _observe_heads(self, found: list[tuple[bytes, bytes]]) -> None:
        for key, value in found:
            self._observe_head(int(key[len(HEADS) :]), value)

    def _is_better(self, other: Beat, reach: dict[str, int]) -> bool:
        """Reaching instances comes first: without them a session makes no progress at all."""
        better_placed = self.cut_off and other.fit and not other.cut_off
        if better_placed and other.incarnation != self._ctx.incarnation:
            return not placement.lacks(other.reach, reach)
        return placement.outreached(reach, other.reach)

    def _observe_beats(self, beats: list[tuple[bytes, bytes]]) -> None:
        now = self._now()
        gap_s = self.silent_s
        if self.hosts and self._strain.strained:
            self._patience.heard_after(gap_s, now)  # what slowed our beat may slow theirs
        elapsed_s = min(gap_s, 1.5 * BEAT_S)
        before, self.hosts = self.hosts, {}
        for key, value in beats:
            beat, watch = stored.decode(value, Beat), self._watches.get(key)
            if watch is None or watch.beat.incarnation != beat.incarnation:
                watch = self._watches[key] = _Watch(beat)
            elif watch.beat.count != beat.count:
                if (watch.silent_s or watch.dead) and self._may_be_starved(beat):
                    self._patience.heard_after(inf if watch.dead else watch.silent_s, now)
                watch.silent_s, watch.dead, watch.proven = 0.0, False, True
            else:
                watch.silent_s += elapsed_s
                watch.dead = watch.dead or watch.silent_s > self._limit_s(beat, now)
            watch.beat = beat
            if not watch.dead:
                self.hosts[beat.incarnation] = beat
        if before.keys() != self.hosts.keys() or any(b.recovering for b in self.hosts.values()):
            self._moved_s = now

    def _may_be_starved(self, beat: Beat) -> bool:
        """A replay can starve a host with no warning, and so can what slows two others."""
        strained = sum(w.beat.strained and not w.dead for w in self._watches.values())
        return beat.strained or beat.recovering or strained > 1

    def _limit_s(self, beat: Beat, now: float) -> float:
        """How long a host may be silent. One that was prompt until then is absent, not slow."""
        if self._may_be_starved(beat) and not self._ctx.endpoint.refused(beat.address):
            return self._patience.limit_s(now)
        return SUSPECT_S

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

    async def _move_shards(self) -> None:
        me, held = self._ctx.incarnation, self._holder.held()
        # A head that names us but that we do not hold is a takeover whose answer was lost.
        owners = [
            "" if head.owner == me and shard not in held else head.owner
            for shard, head in enumerate(self.heads)
        ]
        unfinished = [s for s, head in enumerate(self.heads) if head.owner == me and s not in held]
        hosts = {
            name: placement.Candidate(self._is_fit(b), b.home) for name, b in self.hosts.items()
        }
        if not unfinished and (owners, hosts) == self._balanced:
            return
        moves = placement.plan(owners, hosts, len(self._ctx.ledgers), me)
        self._balanced = None if moves.take or moves.give else (owners, hosts)
        if moves.give:
            self._give(moves.give, self._working_allowed(owners, hosts))
        wanted = [shard for shard in sorted({*moves.take, *unfinished}) if shard not in held]
        await asyncio.gather(*map(self._take, wanted))

    def _working_allowed(self, owners: list[str], hosts: dict[str, placement.Candidate]) -> int:
        """How many working shards this host may give up now."""
        me, now = self._ctx.incarnation, self._now()
        if me in hosts and not hosts[me].fit:
            return 1 if self._holder.draining() else len(owners)
        calm = now - self._moved_s > BALANCE_GAP_S * self._patience.limit_s(now) / SUSPECT_S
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
