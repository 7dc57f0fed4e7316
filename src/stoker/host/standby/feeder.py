"""The owner's side: it names a standby for each working shard, and keeps its copies up to date."""

import asyncio
from collections import Counter
from collections.abc import Callable, Mapping
from dataclasses import dataclass, field
from itertools import count

from stoker.host.core.state import SessionState, ShardState
from stoker.host.runtime import Runtime
from stoker.host.shards.offers import Offer
from stoker.host.shards.shard import Shard
from stoker.host.standby import choice
from stoker.host.standby.updates import UPDATE_S, Begun, Grown, Outgoing, Part, Update, segments_of
from stoker.host.storage import packing, slicing
from stoker.host.storage.records import Decided, Item, Record, Row
from stoker.limits import MIB
from stoker.protocol.standby import FORGOTTEN, Copied

REVIEW_S = 0.5
EVENING_OUT_S = 2.0
"""Between two changes of a standby for the sake of an even spread. Each wastes its copies."""
RESTING_S = 30.0
"""How long a copy outlasts its session's turn, and a standby its shard's last copy."""
DEAF_S, SHUNNED_S = 3.0, 10.0
"""A standby that acknowledges nothing for the first time is left out for the second."""
PART_BYTES = 200_000
UNACKNOWLEDGED_BYTES_MAX = 8 * MIB
"""No history is sent to a standby that is this far behind."""
AHEAD_S = 0.3
"""Nor to one that has this much of replaying in hand."""
GROWTH_BYTES_MAX = 2 * MIB
"""More for one session in one update would hold both loops up, so it is sent whole later."""
AGAIN_BYTES_PER_S = 200_000
"""A session whose copy has ended waits this long for its size before it gets another."""
SLICE_GAP_S, STRETCH_S_MAX = 0.005, 0.015
"""In each turn of the loop, packing gets as much time as all else has had, up to the second. With
one slice a turn, a busy host would send only a history or two a second."""


@dataclass(slots=True, eq=False)
class _Copy:
    serial: int
    session: SessionState
    row: Row | None
    """As it was when the copy's segments were last known to be those of the session."""
    replay_s: float
    last_update: int | None = None
    """The number of the update with its history's last part, once that has been sent."""
    records: list[Record] = field(default_factory=list)
    seqs: list[int] = field(default_factory=list)
    size: int = 0
    """These three are of the records that have yet to be sent."""


@dataclass(slots=True, eq=False)
class _Link:
    """The stream to one standby."""

    heir: str
    address: str
    stream: Outgoing
    update: Update = field(default_factory=Update)
    """The next, as far as it is known."""
    unbuilt: dict[int, _Copy] = field(default_factory=dict)
    has_room: bool = False
    """As the standby last said."""
    hurried_from: int = 0
    """The number of the first update to name all its present offers."""


@dataclass(slots=True, eq=False)
class _Followed:
    shard: Shard
    link: _Link
    worked_s: float
    through: int = -1
    copies: dict[str, _Copy] = field(default_factory=dict)
    stirred: dict[_Copy, None] = field(default_factory=dict)
    """The copies that have new records, or agents that were behind at the last update."""


def _let_go(followed: _Followed) -> None:
    for copy in followed.copies.values():
        followed.link.unbuilt.pop(copy.serial, None)
    followed.copies.clear()
    followed.stirred.clear()


def _unrun(session: SessionState) -> dict[str, int]:
    """As in `Grown`."""
    if (tree := session.tree) is None:
        return {}
    journals, agents = session.history.journals, tree.live.items() if tree.unfed else ()
    unrun = {path: len(journals.get(path, ())) + 1 - it.unfed for path, it in agents if it.unfed}
    for record, _ in tree.premises:
        if type(record) is Decided:
            unrun[record.agent] = min(record.step, unrun.get(record.agent, record.step))
    return unrun


class Feeder:
    def __init__(
        self,
        runtime: Runtime,
        incarnation: str,
        hosts: Callable[[], Mapping[str, tuple[str, int]]],
        cpu_s: Callable[[], float],
    ) -> None:
        """`hosts` gives the address and the weight of each other host that may take shards."""
        self._rt, self._incarnation, self._hosts = runtime, incarnation, hosts
        self._cpu_s, self._stretch_ends_s = cpu_s, 0.0
        self._links: dict[str, _Link] = {}
        self._shards: dict[ShardState, _Followed] = {}
        self._offers: dict[int, Offer] = {}
        self._shunned_s: dict[str, float] = {}
        self._resting_s: dict[SessionState, float] = {}
        """Until when each session whose copy was ended in mid-turn gets no other."""
        self._wanted: list[SessionState] = []
        """The sessions that are to be sent, the most urgent last."""
        self._stirred = asyncio.Event()
        self._serials = count(1)
        self._reviewed_s = self._evened_s = runtime.now()
        runtime.on_commit = self._on_commit

    # For a handover

    def heir_of(self, shard: int) -> str:
        owned = self._rt.shards.get(shard)
        followed = self._shards.get(owned.state) if owned else None
        return followed.link.heir if followed else ""

    def offer(self, offers: Mapping[int, Offer]) -> None:
        """These shards are about to be handed over, so each working session there gets a copy."""
        if offers != self._offers:
            is_more, self._offers = offers.keys() - self._offers.keys(), dict(offers)
            self._review()
            for link in self._links.values() if is_more else ():
                link.hurried_from = link.stream.sent
                self._send(link)

    def is_ready(self, shard: int) -> bool:
        """Whether a longer wait would gain the offered shard's sessions nothing."""
        heir, owned = self._offers[shard].heir, self._rt.shards.get(shard)
        if owned is None or heir in self._shunned_s:
            return True
        if (followed := self._shards.get(owned.state)) is None or followed.link.heir != heir:
            return False
        link, copies = followed.link, followed.copies
        is_told = link.stream.acknowledged > link.hurried_from
        if not is_told or any(copy.serial in link.unbuilt for copy in copies.values()):
            return False
        lacking = (it for id, it in owned.sessions.items() if id not in copies)
        return not (link.has_room and any(map(self._wants_copy, lacking)))

    # Updates

    async def run(self) -> None:
        try:
            async with asyncio.TaskGroup() as group:
                group.create_task(self._send_histories())
                while True:
                    await asyncio.sleep(UPDATE_S if self._links else REVIEW_S)
                    gap_s = UPDATE_S if self._offers else REVIEW_S
                    if self._rt.now() > self._reviewed_s + gap_s - UPDATE_S / 2:
                        self._review()
                    self._send_updates()
        finally:
            for link in [*self._links.values()]:
                self._close(link)

    def _on_commit(self, batches: list[tuple[ShardState, list[Item], list[int]]]) -> None:
        for shard, items, weights in batches if self._shards else ():
            if (followed := self._shards.get(shard)) is None or not followed.copies:
                continue
            seq = followed.shard.log.applied
            for number, (id, record) in enumerate(items):
                if (copy := followed.copies.get(id)) is not None:
                    copy.records.append(record)
                    copy.seqs.append(seq)
                    copy.size += weights[number]
                    followed.stirred[copy] = None

    def _send_updates(self) -> None:
        for followed in self._shards.values():
            if followed.copies and followed.shard.owned:
                self._add_news(followed)
        now = self._rt.now()
        for link in [*self._links.values()]:
            if now > link.stream.moved_s + DEAF_S:
                self._shunned_s[link.heir] = now + SHUNNED_S
                self._close(link)
                continue
            for message in link.stream.overdue(now):
                self._rt.send(link.address, message)
            self._send(link)

    def _add_news(self, followed: _Followed) -> None:
        update, stirred, followed.stirred = followed.link.update, followed.stirred, {}
        for copy in stirred:
            if copy.size > GROWTH_BYTES_MAX:
                self._end(followed, copy)
                continue
            update.grown.append(
                Grown(copy.serial, copy.records, copy.seqs, unrun := _unrun(copy.session))
            )
            copy.records, copy.seqs, copy.size = [], [], 0
            if unrun:
                followed.stirred[copy] = None
        if followed.through != (applied := followed.shard.log.applied):
            update.through[followed.shard.number] = followed.through = applied

    def _send(self, link: _Link) -> None:
        update, link.update = link.update, Update()
        update.hurried = [shard for shard, it in self._offers.items() if it.heir == link.heir]
        self._rt.send(link.address, link.stream.add(update))

    def on_copied(self, copied: Copied) -> None:
        link = next((it for it in self._links.values() if it.stream.stream == copied.stream), None)
        if link is None:
            return
        if copied.count == FORGOTTEN:
            self._shunned_s[link.heir] = self._rt.now() + SHUNNED_S
            return self._close(link)
        if not link.stream.acknowledged <= copied.count <= link.stream.sent:
            return
        link.stream.acknowledge(copied.count, self._rt.now())
        link.has_room, building = copied.has_room, set(copied.building)
        link.unbuilt = {
            serial: copy
            for serial, copy in link.unbuilt.items()
            if serial in building or copy.last_update is None or copy.last_update >= copied.count
        }
        if self._wanted:
            self._stirred.set()

    # Choosing

    def _review(self) -> None:
        rt, now = self._rt, self._rt.now()
        self._reviewed_s = now
        self._shunned_s = {name: s for name, s in self._shunned_s.items() if s > now}
        self._resting_s = {it: s for it, s in self._resting_s.items() if s > now and it.turn}
        hosts = {name: it for name, it in self._hosts().items() if name not in self._shunned_s}
        for link in [it for name, it in self._links.items() if name not in hosts]:
            self._close(link)
        work = Counter[ShardState]()
        for session in rt.state.working.values() if hosts else ():
            if (
                session.turn
                and now > session.turn.began_s + choice.WORKED_S
                and session.shard.owned
            ):
                work[session.shard] += 1 + (session.tree.steps if session.tree else 0)
        for followed in [*self._shards.values()]:
            self._tidy(followed, is_working=followed.shard.state in work)
        self._place(work, hosts)
        has_room = any(link.has_room for link in self._links.values())
        self._wanted = self._lacking_copies() if has_room or self._offers else []
        if self._wanted:
            self._stirred.set()

    def _tidy(self, followed: _Followed, is_working: bool) -> None:
        shard, now = followed.shard, self._rt.now()
        if shard.owned and (is_working or shard.number in self._offers):
            followed.worked_s = now
        # The standby of a shard that has left needs its copies until it has taken that over.
        is_back = not shard.owned and shard.number in self._rt.shards
        if is_back or now > followed.worked_s + RESTING_S:
            return self._unfollow(followed)
        if not shard.owned:
            _let_go(followed)
        for id, copy in [*followed.copies.items()]:
            session = copy.session
            is_resting = session.turn is None and now > session.touched_s + RESTING_S
            if session.row is not copy.row and segments_of(session.row) == segments_of(copy.row):
                copy.row = session.row
            is_stale = session.row is not copy.row or shard.sessions.get(id) is not session
            if is_stale or is_resting or session.finishing or session.parked:
                self._end(followed, copy)

    def _place(self, work: Counter[ShardState], hosts: Mapping[str, tuple[str, int]]) -> None:
        rt, weights = self._rt, {name: weight for name, (_, weight) in hosts.items()}
        for number, (heir, _) in self._offers.items():
            if number in rt.shards and heir in hosts and heir != self.heir_of(number):
                self._follow(rt.shards[number], heir, hosts[heir][0])
        heirs = {shard: it.link.heir for shard, it in self._shards.items() if shard.owned}
        if not self._offers and self._has_time() and rt.now() > self._evened_s + EVENING_OUT_S:
            self._evened_s = rt.now()
            if (moved := choice.misplaced(heirs, work, weights)) is not None:
                del heirs[moved]
        loads = choice.loads_of(heirs, work)
        for shard, its_work in work.most_common():
            if shard not in heirs and shard.number in rt.shards:
                heir = choice.lightest(loads, weights, its_work)
                loads[heir] = loads.get(heir, 0) + its_work
                self._follow(rt.shards[shard.number], heir, hosts[heir][0])

    def _follow(self, shard: Shard, heir: str, address: str) -> None:
        now = self._rt.now()
        if (earlier := self._shards.get(shard.state)) is not None:
            self._unfollow(earlier)
        if (link := self._links.get(heir)) is None:
            stream = Outgoing(self._incarnation, next(self._serials), now)
            link = self._links[heir] = _Link(heir, address, stream)
        self._shards[shard.state] = followed = _Followed(shard, link, now)
        link.update.through[shard.number] = followed.through = shard.log.applied

    def _unfollow(self, followed: _Followed) -> None:
        link, number = followed.link, followed.shard.number
        del self._shards[followed.shard.state]
        link.update.through.pop(number, None)
        link.update.unfollowed.append(number)
        _let_go(followed)
        if not any(each.link is link for each in self._shards.values()):
            self._send(link)
            del self._links[link.heir]

    def _close(self, link: _Link) -> None:
        for followed in [it for it in self._shards.values() if it.link is link]:
            self._unfollow(followed)

    def _end(self, followed: _Followed, copy: _Copy) -> None:
        session, link = copy.session, followed.link
        del followed.copies[session.id]
        followed.stirred.pop(copy, None)
        link.unbuilt.pop(copy.serial, None)
        link.update.ended.append(copy.serial)
        if copy.size > GROWTH_BYTES_MAX:
            size = session.history.loaded_size
            self._resting_s[session] = self._rt.now() + size / AGAIN_BYTES_PER_S

    def _wants_copy(self, session: SessionState) -> bool:
        if session.turn is None or session.tree is None or session.finishing:
            return False
        if session in self._resting_s or not session.history.journals:
            return False
        offer = self._offers.get(session.shard.number)
        if offer is not None and session.turn.began_s < offer.made_s:  # Later ones may never end.
            return True
        if offer is None and not self._has_time():
            return False
        has_worked = self._rt.now() > session.turn.began_s + choice.WORKED_S
        return has_worked and choice.replay_s(session.history) > choice.DEAR_S

    def _has_time(self) -> bool:
        return self._rt.budget.gauge.load < choice.NEW_COPIES_LOAD_MAX

    def _lacking_copies(self) -> list[SessionState]:
        wanted = [
            session
            for session in reversed(self._rt.state.working.values())
            if (followed := self._shards.get(session.shard)) is not None
            and session.id not in followed.copies
            and self._wants_copy(session)
        ]
        places = {shard: place for place, shard in enumerate(reversed(self._offers))}
        return sorted(wanted, key=lambda session: places.get(session.shard.number, -1))

    # Histories

    async def _send_histories(self) -> None:
        while await self._stirred.wait():
            self._stirred.clear()
            while (session := self._take_wanted()) is not None:
                await self._send_history(self._shards[session.shard], session)

    def _is_due(self, session: SessionState) -> bool:
        """During a handover, the sessions that are staying wait."""
        return not self._offers or session.shard.number in self._offers

    def _take_wanted(self) -> SessionState | None:
        free = [
            link
            for link in self._links.values()
            if link.has_room
            and link.stream.unacknowledged_bytes < UNACKNOWLEDGED_BYTES_MAX
            and sum([it.replay_s for it in link.unbuilt.values() if self._is_due(it.session)])
            < AHEAD_S
        ]
        for place in reversed(range(len(self._wanted))) if free else ():
            session = self._wanted[place]
            followed = self._shards.get(session.shard)
            if followed and followed.link in free and self._is_due(session) and not session.waking:
                del self._wanted[place]
                is_here = session.shard.sessions.get(session.id) is session
                if is_here and session.id not in followed.copies:
                    return session
        return None

    async def _breathe(self, is_hurried: bool) -> None:
        """A copy that can wait gets a quarter of that time."""
        if (left_s := self._cpu_s()) >= self._stretch_ends_s:
            await asyncio.sleep(0 if is_hurried else SLICE_GAP_S)
            others_s = (self._cpu_s() - left_s) / (1 if is_hurried else 4)
            self._stretch_ends_s = self._cpu_s() + min(others_s, STRETCH_S_MAX)

    async def _send_history(self, followed: _Followed, session: SessionState) -> None:
        """The records that commit meanwhile go out as usual, and wait for it at the standby."""
        link, shard, history = followed.link, followed.shard, session.history
        copy = _Copy(next(self._serials), session, session.row, choice.replay_s(history))
        followed.copies[session.id] = link.unbuilt[copy.serial] = copy
        segments = segments_of(session.row)
        link.update.begun = Begun(
            copy.serial, shard.number, session.id, shard.log.applied, segments
        )
        link.update.grown.append(Grown(copy.serial, [], [], _unrun(session)))
        followed.stirred[copy] = None
        self._send(link)
        self._rt.counters["copies_sent"] += 1
        for size, parts in packing.compressing(slicing.encode(history), PART_BYTES):
            for place, data in enumerate(parts, 1):
                link.update.part = Part(copy.serial, data, not size and place == len(parts))
                self._send(link)
            if not size:
                copy.last_update = link.stream.sent - 1
            await self._breathe(is_hurried=shard.number in self._offers)
            while link.stream.unacknowledged_bytes > UNACKNOWLEDGED_BYTES_MAX:
                if followed.copies.get(session.id) is not copy:
                    return
                await asyncio.sleep(UPDATE_S)
            if followed.copies.get(session.id) is not copy:
                return
