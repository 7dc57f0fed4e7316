"""A host's heartbeats through the ledger, and which hosts it sees alive there.

"Alive" thus means "can commit to the ledger", which is the only kind that matters to a shard.
"""

import asyncio
from collections import deque
from dataclasses import dataclass
from math import inf

from msgspec import Struct

from stoker.context import NodeContext
from stoker.host.core.failure_detector import FailureDetector, OverloadDetector
from stoker.ledger.interface import Items, Ledger, LedgerUnavailable, Put, Range
from stoker.limits import SILENCE_S
from stoker.protocol import stored
from stoker.protocol.gauge import Gauge

HEARTBEAT_S = 0.2
SUSPECT_S = 1.0
REFUSED_BEATS_MAX = 2
"""A host whose port refuses connections has ended, unless this many heartbeats have come since.
One may have been written just before its end."""
QUIET_S, QUIET_BEATS_S = 0.75, 0.35
"""A standby hears from an owner ten times a second, so it knows better when a silence began. It
gives that host up after the first of these, if the ledger shows no heartbeat for the second."""
SLOW_BEAT_S, SLOW_FOR_S, SLOW_SUSPECT_S = 0.15, 10.0, 8.0
"""A call to the ledger is first given up after twice the first of these. So if two of a host's own
heartbeats have taken that long within the second, another's may be failing for no fault of its
own. While that host still answers, it gets the third. See journal/a-slow-ledger-deposes-nobody.md.
"""
LOOK_S = 0.05
"""How often a standby looks whether an owner's port has closed."""
CONFIRMED_S = 2.0
"""A host that has not heard from the ledger for this long refuses the requests that need it."""
FULL = (
    "the ledger is out of space and takes no writes. Its members make room by themselves if their "
    "disks allow. Then delete sessions to free space, or raise `quota_bytes`"
)
HEARTBEATS = b"beat/"


class Adoption(Struct, array_like=True, frozen=True, order=True):
    """The version of the app that every host is to have, and those that it replaced."""

    serial: int = 0
    version: str = ""
    replaced: tuple[str, ...] = ()


class Heartbeat(Struct, array_like=True):
    incarnation: str
    address: str
    count: int
    fit: bool
    unused: int
    """Heartbeats that earlier releases stored have a number here."""
    reach: dict[str, int]
    """How many instances of each pool it is sure that it reaches. Empty while it drains."""
    cut_off: bool = False
    recovering: bool = False
    wall: float = 0.0
    """Its own clock, right or wrong."""
    overloaded: bool = False
    versions: tuple[str, ...] = ()
    """The versions of the app, newest first."""
    adopted: Adoption = Adoption()
    """The latest that it knows of."""
    shift_s: float | None = None
    """How far the time that it uses is ahead of `wall`, once that is settled."""
    draining: bool = False
    writes_versions: bool = False
    """It writes the owners' versions. A host of release 0.4.0 or earlier does not."""
    weight: int = 0
    """Its share of the shards is in proportion to this. A host of those releases has none."""
    lag_s: float = 0.0
    standby: tuple[int, ...] = ()
    """The shards of others that it stands by for. If their owner is lost, they go to it."""
    offered: tuple[int, ...] = ()
    """Those of them that their owners are about to let go of, for it."""
    gauge: Gauge | None = None
    viewed_at: float = 0.0
    """When the cell last had a viewer of live text, as far as it knows."""
    rolled_back: int = 0
    """The serial of an adoption whose version this node has had, and has been started without."""


@dataclass(slots=True)
class HostLiveness:
    heartbeat: Heartbeat
    fit_s: float
    """When it was last seen alive and fit, or else first seen, unless it was draining then."""
    silent_s: float = 0.0
    dead: bool = False
    proven: bool = False
    """It has been seen to send a heartbeat. Until then it may be a host that was removed long
    ago."""
    beats_while_refused: int = REFUSED_BEATS_MAX
    """In a row. A new incarnation starts at the limit, since its port was just closed."""


class HeartbeatMonitor:
    def __init__(self, ctx: NodeContext, ledger: Ledger) -> None:
        self.hosts: dict[str, Heartbeat] = {}
        """The live hosts, by incarnation."""
        self.watches: dict[str, HostLiveness] = {}
        """The liveness of every host that has ever sent a heartbeat here, by name."""
        self.count = 0
        """How many of its own heartbeats are known to have landed."""
        self.lapses = 0
        """How often the ledger has answered while this host was not `confirmed`."""
        self.full = False
        self.detector = FailureDetector(SUSPECT_S)
        self._ctx = ctx
        self._ledger = ledger
        self._key = HEARTBEATS + ctx.node.name.encode()
        self._overload = OverloadDetector()
        self._words_s: dict[str, float] = {}
        """When each owner that this host stands by for was last heard directly, by incarnation."""
        self._answered_s: dict[str, float] = {}
        """When each host, by address, last answered this one directly."""
        self._slow_beats_s = deque([-inf] * 2, maxlen=2)
        self._looked_s = -inf
        """When the last heartbeat that was answered had been sent."""
        self._confirmed_s = -1e9
        self._gaps_s = deque([0.0], maxlen=3)
        """Between the ledger's latest answers."""
        self._now = asyncio.get_running_loop().time
        self._last_sent = (self._now(), ctx.cpu_s())
        """When the last heartbeat that landed was sent, and the CPU time used by then."""

    @property
    def trouble(self) -> str:
        """Why the ledger takes no writes, if it takes none."""
        return FULL if self.full else "this host cannot reach a majority of the ledger"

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

    def on_word(self, incarnation: str, is_more_due: bool) -> None:
        if is_more_due:
            self._words_s[incarnation] = self._now()
        else:
            self._words_s.pop(incarnation, None)

    def on_answer(self, address: str) -> None:
        self._answered_s[address] = self._now()

    def next_look_s(self) -> float:
        """When to ask again whether a heartbeat is due. If that is now or earlier, one is."""
        now, look_s = self._now(), inf
        for incarnation, word_s in self._words_s.items():
            if (heartbeat := self.hosts.get(incarnation)) is None:
                continue
            if self._has_ended(heartbeat):
                return now
            if (quiet_s := word_s + QUIET_S) > self._looked_s:
                look_s = min(look_s, now + LOOK_S, quiet_s)
        return look_s

    async def last_heartbeat(self) -> Heartbeat | None:
        """Read that of this node's earlier process."""
        (found,) = (await self._ledger.txn([], [], [Range.key(self._key)])).reads
        return stored.decode(found[0][1], Heartbeat) if found else None

    async def send(self, heartbeat: Heartbeat, reads: list[Range]) -> list[Items]:
        """Write the heartbeat, and read the other hosts' with `reads`. Raises
        `LedgerUnavailable`."""
        asked_s, cpu_s = self._now(), self._ctx.cpu_s()
        gap_s = asked_s - self._last_sent[0]
        if self.count:
            self._overload.on_work(gap_s, cpu_s - self._last_sent[1])
        heartbeat.overloaded = self._overload.overloaded
        put = Put(self._key, stored.encode(heartbeat))
        try:
            reply = await self._ledger.txn([], [put], [Range.prefix(HEARTBEATS), *reads])
        except LedgerUnavailable as error:
            # While members restart to make room, the cause is still that it was full.
            self.full = self.full or error.full
            # The others are probably stalled too, so their silence means nothing yet.
            for watch in self.watches.values():
                watch.silent_s = 0.0
            self._slow_beats_s.append(self._now())
            raise
        if self._now() > asked_s + SLOW_BEAT_S:
            self._slow_beats_s.append(self._now())
        self.count += 1  # only now, so that a host which hears no answers looks dead
        self._last_sent = (asked_s, cpu_s)
        self._overload.on_heartbeat(gap_s)
        self._observe(reply.reads[0], asked_s)
        self._gaps_s.append(min(self.silent_s, CONFIRMED_S))
        self.lapses += not self.confirmed
        self._confirmed_s, self.full = self._now(), False
        return reply.reads[1:]

    def _observe(self, heartbeats: Items, asked_s: float) -> None:
        now, self._looked_s = self._now(), asked_s
        gap_s = self.silent_s
        if self.hosts and self._overload.overloaded:
            self.detector.heard_after(gap_s, now)  # what slowed our heartbeat may slow theirs
        elapsed_s = min(gap_s, 1.5 * HEARTBEAT_S)
        self.hosts = {}
        for key, value in heartbeats:
            name = key[len(HEARTBEATS) :].decode()
            heartbeat, watch = stored.decode(value, Heartbeat), self.watches.get(name)
            if watch is None or watch.heartbeat.incarnation != heartbeat.incarnation:
                watch = self.watches[name] = HostLiveness(
                    heartbeat, -inf if heartbeat.draining else now
                )
            elif watch.heartbeat.count != heartbeat.count:
                if (watch.silent_s or watch.dead) and self._may_be_starved(heartbeat):
                    self.detector.heard_after(inf if watch.dead else watch.silent_s, now)
                watch.silent_s, watch.dead, watch.proven = 0.0, False, True
                is_refused = self._ctx.endpoint.refused(heartbeat.address)
                watch.beats_while_refused = (watch.beats_while_refused + 1) * is_refused
                if now > self._words_s.get(heartbeat.incarnation, inf) + QUIET_S:
                    del self._words_s[heartbeat.incarnation]  # Only its words have stopped.
            else:
                watch.silent_s += elapsed_s
                watch.dead = watch.dead or watch.silent_s > self._limit_s(watch, now)
            watch.heartbeat = heartbeat
            watch.dead = watch.dead or self._has_ended(heartbeat)
            if not watch.dead:
                self.hosts[heartbeat.incarnation] = heartbeat
                watch.fit_s = now if heartbeat.fit else watch.fit_s
        self._words_s = {name: s for name, s in self._words_s.items() if name in self.hosts}
        self._answered_s = {it: s for it, s in self._answered_s.items() if now < s + SUSPECT_S}

    def _has_ended(self, heartbeat: Heartbeat) -> bool:
        """It was writing to this host a moment ago, and now its port is closed."""
        word_s = self._words_s.get(heartbeat.incarnation)
        return word_s is not None and self._ctx.endpoint.refused(heartbeat.address)

    def _may_be_starved(self, heartbeat: Heartbeat) -> bool:
        """A replay can starve a host with no warning, and so can what slows two others."""
        overloaded = sum(w.heartbeat.overloaded and not w.dead for w in self.watches.values())
        return heartbeat.overloaded or heartbeat.recovering or overloaded > 1

    def _limit_s(self, watch: HostLiveness, now: float) -> float:
        """How long a host may be silent. One that was prompt until then is absent, not slow."""
        if self._ctx.endpoint.refused(watch.heartbeat.address):
            return HEARTBEAT_S / 2 if watch.beats_while_refused < REFUSED_BEATS_MAX else SUSPECT_S
        answers = now < self._answered_s.get(watch.heartbeat.address, -inf) + SUSPECT_S
        if answers and now < self._slow_beats_s[0] + SLOW_FOR_S:
            return SLOW_SUSPECT_S
        if self._may_be_starved(watch.heartbeat):
            return self.detector.limit_s(now)
        # The ledger's answer may have been held up with the owner's words, and be as old as they.
        is_quiet = self._looked_s >= self._words_s.get(watch.heartbeat.incarnation, inf) + QUIET_S
        return QUIET_BEATS_S if is_quiet else SUSPECT_S
