"""The standby's side: it builds the copies that owners send, and gives them to a takeover."""

import asyncio
from array import array
from bisect import bisect_right
from collections.abc import Iterator
from dataclasses import dataclass, field
from math import inf

from stoker.host.cluster.peers import Peers
from stoker.host.core import copies
from stoker.host.core.events import CopyEnded, CopyGrew
from stoker.host.core.state import SessionState
from stoker.host.runtime import Runtime
from stoker.host.shards.ownership import Ownership
from stoker.host.shards.recovery import Warm
from stoker.host.shards.shard import Shard
from stoker.host.shards.takeover import Takeovers
from stoker.host.shards.tombstones import generation_of
from stoker.host.standby.choice import COPIES_LOAD_MAX, NEW_COPIES_LOAD_MAX
from stoker.host.standby.updates import (
    ANSWER_S,
    UPDATE_S,
    Begun,
    Grown,
    Incoming,
    Update,
    segments_of,
)
from stoker.host.storage import packing, slicing
from stoker.host.storage.records import Opened, outline
from stoker.host.storage.stored import Stored
from stoker.protocol.standby import FORGOTTEN, Copied, Copying

BUILDS_AT_ONCE = 3
"""A build mostly waits for a worker. Those of shards that are about to be handed over go first."""
HURRIED_YIELD_S, YIELD_S = 1.0, 20.0
"""For how long each kind gives way to a takeover."""
BUILD_LOOK_S = 0.005
FORSAKEN_S = 10.0
"""Copies outlast their owner's silence by this long, if no other host has taken their shard."""
OFFER_KEPT_S = 2.0
"""An offer ends just before the takeover."""
ENDS_AT_ONCE, END_GAP_S = 4, 0.001


@dataclass(slots=True, eq=False)
class _Copy:
    begun: Begun
    parts: list[bytes] = field(default_factory=list)
    grown: list[Grown] = field(default_factory=list)
    """These two wait for `session`."""
    session: SessionState | None = None
    seqs: "array[int]" = field(default_factory=lambda: array("Q"))
    """Of each record that it has had since it was begun."""
    is_ended: bool = False


@dataclass(slots=True, eq=False)
class _Owner:
    incarnation: str
    address: str
    stream: Incoming
    heard_s: float
    answered_s: float = -inf
    is_forgotten: bool = False
    shards: dict[int, "_Followed"] = field(default_factory=dict)
    hurried: list[int] = field(default_factory=list)
    copies: dict[int, _Copy] = field(default_factory=dict)
    """By serial number."""
    building: dict[int, None] = field(default_factory=dict)


@dataclass(slots=True, eq=False)
class _Followed:
    owner: _Owner
    through: int
    offered_s: float = -inf
    copies: dict[str, _Copy] = field(default_factory=dict)


def records_to_add(copy: _Copy, through: int, found: Stored) -> int | None:
    """How many of the last records in the ledger's log the copy lacks. None if it is unfit."""
    session, row = copy.session, found.row
    if session is None or not copies.is_sound(session) or found.damage:
        return None
    if row is not None:
        is_same = row.generation == generation_of(session.uid)
    else:
        is_same = type(first := outline(found.tail[0])) is Opened and first.uid == session.uid
    through = max(through, copy.begun.seq)
    if not (is_same and _joins_the_log(copy, through, found)):
        return None
    if segments_of(row) != copy.begun.segments:
        return None
    return len(found.tail) - bisect_right(found.seqs, through)


def _joins_the_log(copy: _Copy, through: int, found: Stored) -> bool:
    """It lacks no record that is only in a chunk, and has none that the ledger has lost."""
    seqs, compacted = found.seqs, found.row.through if found.row else 0
    in_both = seqs[bisect_right(seqs, copy.begun.seq) : bisect_right(seqs, through)]
    return compacted <= through and in_both == [*copy.seqs[bisect_right(copy.seqs, compacted) :]]


class Follower:
    def __init__(
        self, runtime: Runtime, takeovers: Takeovers, peers: Peers, ownership: Ownership
    ) -> None:
        self._rt, self._takeovers, self._ownership = runtime, takeovers, ownership
        self._monitor = peers.monitor
        self._owners: dict[str, _Owner] = {}
        self._shards: dict[int, _Followed] = {}
        self._unbuilt: list[tuple[_Owner, _Copy]] = []
        self._building = 0
        self._in_use: list[tuple[Shard, SessionState]] = []
        """The copies that a takeover has been given, until their sessions have woken."""
        self._ending: list[SessionState] = []
        self._stirred = asyncio.Event()
        takeovers.replayer.find_copy, peers.standby = self._give, self.shards
        takeovers.copied_ids, peers.is_copying = self._ids, lambda: self._building > 0

    def shards(self) -> tuple[tuple[int, ...], tuple[int, ...]]:
        """Those that it stands by for, and those of them that it has been offered."""
        others = [number for number in self._shards if number not in self._rt.shards]
        since_s = self._rt.now() - OFFER_KEPT_S
        return (*others,), tuple(n for n in others if self._shards[n].offered_s > since_s)

    @property
    def busy(self) -> bool:
        """It is replaying sessions that are about to be handed over."""
        return any(owner.hurried and owner.building for owner in self._owners.values())

    @property
    def count(self) -> int:
        return sum(len(owner.copies) for owner in self._owners.values())

    def sessions(self) -> Iterator[SessionState]:
        for followed in self._shards.values():
            yield from (copy.session for copy in followed.copies.values() if copy.session)

    # The stream

    def on_copying(self, address: str, message: Copying) -> None:
        owner, now = self._owners.get(message.incarnation), self._rt.now()
        if owner is not None and message.stream < owner.stream.stream:
            return
        if owner is None or message.stream > owner.stream.stream:
            if owner is not None:
                self._forget(owner)
            owner = _Owner(message.incarnation, address, Incoming(message.stream), now)
            self._owners[message.incarnation] = owner
            self._stirred.set()
        owner.heard_s = now
        try:
            for update in () if owner.is_forgotten else owner.stream.take(message):
                self._apply(owner, update)
        except Exception:
            self._rt.state.errors.report("a standby", "it dropped one host's copies")
            self._forget(owner)
        self._monitor.on_word(owner.incarnation, bool(owner.shards))
        if not message.is_routine or now >= owner.answered_s + ANSWER_S:
            self._answer(owner, message.is_routine)

    def _answer(self, owner: _Owner, is_routine: bool = False) -> None:
        count = FORGOTTEN if owner.is_forgotten else owner.stream.count
        copied = Copied(owner.stream.stream, count, [*owner.building], self._has_room(owner))
        copied.is_routine, owner.answered_s = is_routine, self._rt.now()
        self._rt.send(owner.address, copied)

    def _has_room(self, owner: _Owner) -> bool:
        """It will have to hold the sessions of a handover in any case."""
        budget = self._rt.budget
        if owner.hurried:
            return not budget.is_spent
        return budget.has_room_for(0) and budget.gauge.load < NEW_COPIES_LOAD_MAX

    def _apply(self, owner: _Owner, update: Update) -> None:
        for number in update.unfollowed:
            if number in owner.shards and number not in self._rt.shards:
                self._unfollow(number)
        for number, through in update.through.items():
            if (followed := owner.shards.get(number)) is not None:
                followed.through = through
            elif number not in self._rt.shards:
                self._unfollow(number)
                owner.shards[number] = self._shards[number] = _Followed(owner, through)
        owner.hurried = update.hurried
        for followed in filter(None, map(owner.shards.get, update.hurried)):
            followed.offered_s = self._rt.now()
        for serial in update.ended:
            if (copy := owner.copies.get(serial)) is not None:
                self._end(owner, copy)
        if (begun := update.begun) and (followed := owner.shards.get(begun.shard)):
            followed.copies[begun.id] = owner.copies[begun.serial] = _Copy(begun)
        if (part := update.part) and (copy := owner.copies.get(part.serial)):
            copy.parts.append(part.data)
            if part.is_last:
                owner.building[part.serial] = None
                self._unbuilt.append((owner, copy))
                self._stirred.set()
        for grown in update.grown:
            if (copy := owner.copies.get(grown.serial)) is not None:
                copy.seqs.extend(grown.seqs)
                if copy.session is None:
                    copy.grown.append(grown)
                else:
                    self._rt.handle(CopyGrew(copy.session, grown.records, grown.unrun))

    def _forget(self, owner: _Owner) -> None:
        owner.is_forgotten = True
        for number in [*owner.shards]:
            self._unfollow(number)

    def _unfollow(self, number: int) -> None:
        if (followed := self._shards.get(number)) is not None:
            for copy in [*followed.copies.values()]:
                self._end(followed.owner, copy)
            del self._shards[number], followed.owner.shards[number]

    def _end(self, owner: _Owner, copy: _Copy) -> None:
        self._detach(owner, copy)
        if copy.session is not None:
            self._ending.append(copy.session)
            self._stirred.set()

    def _detach(self, owner: _Owner, copy: _Copy) -> None:
        begun, copy.is_ended = copy.begun, True
        del owner.copies[begun.serial], owner.shards[begun.shard].copies[begun.id]
        owner.building.pop(begun.serial, None)

    # Building

    async def run(self) -> None:
        try:
            async with asyncio.TaskGroup() as group:
                while True:
                    await self._wait()
                    self._tidy()
                    while (due := self._take_unbuilt()) is not None:
                        self._building += 1
                        group.create_task(self._build(*due))
                    while self._ending:
                        for _ in range(min(ENDS_AT_ONCE, len(self._ending))):
                            self._rt.handle(CopyEnded(self._ending.pop()))
                        await asyncio.sleep(END_GAP_S)
        finally:
            self._building = 0
            for owner in self._owners.values():
                self._forget(owner)

    async def _wait(self) -> None:
        is_idle = not (self._owners or self._in_use)
        timer = None if is_idle else self._rt.clock.call_later(2 * UPDATE_S, self._stirred.set)
        await self._stirred.wait()
        self._stirred.clear()
        if timer is not None:
            timer.cancel()

    def _take_unbuilt(self) -> tuple[_Owner, _Copy] | None:
        self._unbuilt = [(owner, copy) for owner, copy in self._unbuilt if not copy.is_ended]
        if not self._unbuilt or self._building >= BUILDS_AT_ONCE:
            return None
        if self._takeovers.is_busy_within(HURRIED_YIELD_S):
            return None
        for place, (owner, copy) in enumerate(self._unbuilt):
            if copy.begun.shard in owner.hurried:
                return self._unbuilt.pop(place)
        is_hurried = any(owner.hurried for owner in self._owners.values())
        if is_hurried or self._takeovers.is_busy_within(YIELD_S):
            return None
        return self._unbuilt.pop(0)

    async def _build(self, owner: _Owner, copy: _Copy) -> None:
        await self._takeovers.replayer.in_slices(self._unpack(copy))
        while not copy.is_ended and copy.session and copies.is_behind(copy.session):  # noqa: ASYNC110
            await asyncio.sleep(BUILD_LOOK_S)
        if not copy.is_ended:
            del owner.building[copy.begun.serial]
            self._answer(owner)
        self._building -= 1
        self._stirred.set()

    def _unpack(self, copy: _Copy) -> Iterator[int]:
        history = yield from slicing.decoding_history((yield from packing.expanding(copy.parts)))
        if copy.is_ended:
            return
        records = [record for grown in copy.grown for record in grown.records]
        self._rt.budget.has_room_for(history.loaded_size)  # It counts before the next review.
        copy.session = copies.begin(copy.begun.id, history)
        self._rt.handle(CopyGrew(copy.session, records, copy.grown[-1].unrun))
        copy.parts, copy.grown = [], []
        self._rt.counters["copies_made"] += 1

    def _tidy(self) -> None:
        rt = self._rt
        for number, followed in [*self._shards.items()]:
            if (taken := rt.shards.get(number)) is not None:
                if not taken.recovering:
                    self._unfollow(number)
            elif self._ownership.has_gone_elsewhere(number, followed.through):
                self._unfollow(number)
        is_short = rt.budget.is_pressed or rt.budget.gauge.load > COPIES_LOAD_MAX
        is_pressed = is_short and not self._takeovers.busy
        for owner in [*self._owners.values()]:
            is_forsaken = rt.now() > owner.heard_s + FORSAKEN_S
            if is_forsaken or (is_pressed and owner.copies and not owner.hurried):
                self._forget(owner)
            if is_forsaken:
                del self._owners[owner.incarnation]
        in_use, self._in_use = self._in_use, []
        for shard, copy in in_use:
            session = shard.sessions.get(copy.id)
            if copy.id in shard.backlog.sessions or (session and session.waking):
                self._in_use.append((shard, copy))
            else:
                self._ending.append(copy)

    # A takeover

    def _ids(self, shard: int) -> list[str]:
        return [*followed.copies] if (followed := self._shards.get(shard)) else []

    def _give(self, shard: Shard, id: str, found: Stored) -> Warm | None:
        followed = self._shards.get(shard.number)
        if followed is None or (copy := followed.copies.get(id)) is None:
            return None
        if (count := records_to_add(copy, followed.through, found)) is None:
            self._rt.counters["copies_wasted"] += 1
            self._end(followed.owner, copy)
            return None
        assert copy.session is not None
        self._detach(followed.owner, copy)
        self._in_use.append((shard, copy.session))
        self._stirred.set()
        return Warm(copy.session, found.tail[len(found.tail) - count :])
