"""Pushes live text from a session's owner to the hosts that hold its viewers' connections.

A viewer's long poll for events is its subscription. That has been routed and authorised like any
other request, and it ends when the shard moves or the viewer leaves. It brings the viewer's cursor,
so an owner remembers nothing of a viewer between polls. See journal/live-text.md.
"""

import asyncio
from collections import defaultdict
from collections.abc import Awaitable, Callable, Iterable, Iterator
from contextlib import contextmanager, suppress
from itertools import count, islice, takewhile
from typing import cast

from msgspec.structs import replace
from xxhash import xxh3_64_intdigest

from stoker.context import NodeContext
from stoker.errors import Unauthorized, Unavailable
from stoker.host.core import events
from stoker.host.core.live import Audience, LiveCall, first_number
from stoker.host.core.past import PastReply, is_a_reply, replies_since
from stoker.host.core.state import SessionState
from stoker.host.runtime import Runtime
from stoker.host.shards.shard import Shard
from stoker.host.storage.records import Row
from stoker.limits import MIB
from stoker.protocol import requests as rq
from stoker.protocol.entrances import entrance_of
from stoker.protocol.live import ENDED_S, START, TICK_S, Position

PUSHED_CHARS_MAX = 16_000
"""More text goes in the poll's reply, for which the viewer's host makes room first."""
UPDATE_CHARS_MAX = 4 * MIB
_PUSH_S = 0.7 * TICK_S
"""By this far into a tick, the text that controllers read at its start has come."""
_EARLY_S = 0.001
"""A timer may ring this early, and must not then be set for the same tick."""
VIEWERS_AT_ONCE = 64
"""Of one session, in one push. With more, each gets its text less often, in larger pieces."""
VIEWERS_INVITED = 8
"""A session with more leaves them spread over the hosts, which share the writing."""


class Follower:
    """One waiting poll, and how much its viewer has of each call.

    As a cursor that is `SINCE-TIME,FUTURE:OFFSET:CHECKSUM,...`. The viewer has all of the calls
    whose ends have numbers up to `SINCE`, and these starts of the others. The numbers mean little
    to the next owner, so `TIME` says the same by the session's journals, in microseconds."""

    __slots__ = (
        "agents", "audience", "credential", "cursor", "held", "id", "missed", "place", "positions",
        "seen", "shard", "since", "through_us",
    )  # fmt: skip

    def __init__(self, request: rq.ReadEvents, shard: Shard) -> None:
        self.shard, self.id = shard, ""
        self.agents, self.place = request.agents, request.push_to
        self.credential = rq.CREDENTIAL.get()
        self.audience: Audience | None = None
        self.held: rq.LiveUpdate | None = None
        """An update that cannot be pushed. It ends the poll."""
        self.cursor = request.tokens_after or ""
        self.seen, *places = self.cursor.split(",")
        since, _, through = self.seen.partition("-")
        self.since, self.through_us = int(since or "-1", 16), int(through or "0", 16)
        self.missed: list[str] = []
        """The model calls that ended while the viewer was away, and that no `LiveCall` is of."""
        self.positions: dict[str, Position] = {}
        for place in places:
            future, offset, digest = place.split(":")
            self.positions[future] = int(offset), int(digest, 16)

    def hold(self, update: rq.LiveUpdate) -> None:
        self.held = update
        self.shard.notify(self.id)

    def catch_up(self, since: int) -> None:
        """The viewer has every call that has ended, at earlier owners too. One of those may get
        the shard back while it still has them."""
        since = max(since, first_number(self.shard.state))
        if session := self.shard.sessions.get(self.id):
            self.through_us = max(self.through_us, _in_us(session.history.updated_at))
        self.since, self.seen = since, f"{since:x}-{self.through_us:x}"

    def update(self, recovered: list[LiveCall]) -> rq.LiveUpdate:
        """What the viewer lacks. It is taken to have that from now on."""
        audience, pieces, room = self.audience, list[rq.Provisional](), UPDATE_CHARS_MAX
        assert audience is not None
        for call in recovered:
            room -= self._add(call, pieces)
            self.positions.pop(call.future, None)
        since = self.since
        if audience.ended and audience.ended[-1].number > self.since:
            unseen = [*takewhile(lambda call: call.number > self.since, reversed(audience.ended))]
            while unseen and room > 0:
                room -= self._add(call := unseen.pop(), pieces)
                self.positions.pop(call.future, None)
                since = call.number
            if unseen:
                self.since, self.seen = since, f"{since:x}-{self.through_us:x}"
            else:
                self.catch_up(since)
        elif recovered:
            self.catch_up(since)
        positions = self.positions
        for future, call in audience.calls.items():
            if (
                (text := call.text) is None
                or (had := positions.get(future)) == text.end
                or room <= 0
            ):
                continue
            if had is not None and had == text.before:
                pieces.append(rq.Provisional.of(future, had[0], text.last, call.label, call.tool))
                positions[future], room = text.end, room - text.end[0] + had[0]
            else:
                room -= self._add(call, pieces)
        base, cursor = self.cursor, self.seen
        for future, (offset, digest) in positions.items():
            cursor += f",{future}:{offset}:{digest:x}"
        self.cursor = cursor
        return rq.LiveUpdate(base, cursor, pieces, UPDATE_CHARS_MAX - room)

    def _add(self, call: LiveCall, pieces: list[rq.Provisional]) -> int:
        """Returns how many characters it has added."""
        future, agents = call.future, self.agents
        had = self.positions.get(future, START)
        if agents and had is START and call.agent not in agents and call.label not in agents:
            return 0
        if (text := call.current_text() if call.reply else call.text) is None or had == text.end:
            return 0
        (offset, _), deltas = position, _ = text.read(had)
        if position != had and had != START and (not deltas or 0 < offset <= had[0]):
            pieces.append(rq.Provisional(future, 0, "", label=call.label, tool=call.tool))
        for delta in deltas[:-1]:
            pieces.append(rq.Provisional.of(future, offset, delta, call.label, call.tool))
            offset += len(delta)
        if deltas:
            pieces.append(rq.Provisional.of(future, offset, deltas[-1], call.label, call.tool))
        self.positions[future] = text.end
        return text.end[0] - position[0]


class LivePusher:
    def __init__(
        self, ctx: NodeContext, runtime: Runtime, hold_lease: Callable[[], Awaitable[None]]
    ) -> None:
        self._endpoint, self._tenants, self._wall = ctx.endpoint, ctx.tenants, ctx.wall
        self._rt, self._live = runtime, runtime.live
        self._hold_lease = hold_lease
        self._entrance = entrance_of(ctx.node, ctx.incarnation)
        self._listeners: dict[int, Callable[[rq.LiveUpdate], None]] = {}
        """Those of the viewers whose connections this host holds."""
        self._serials = count(xxh3_64_intdigest(ctx.incarnation.encode()) >> 16)
        self._followers: dict[Audience, dict[Follower, None]] = {}
        """For each session, the one that has waited longest first."""
        self._owed: dict[Audience, int] = {}
        """For a session with many, how many have yet to have its latest text."""

    # At the viewer's host

    @contextmanager
    def listening(self, request: rq.ReadEvents) -> Iterator[rq.ReadEvents]:
        """Gives the request as it can be sent to another host."""
        self._listeners[serial := next(self._serials)] = request.listener
        try:
            yield replace(request, listener=None, push_to=(self._endpoint.address, serial))
        finally:
            del self._listeners[serial]

    def on_pushed(self, pushed: rq.Pushed) -> None:
        for serial, update in pushed.updates:
            if listener := self._listeners.get(serial):
                listener(update)

    # At the owner

    def attach(self, follower: Follower, id: str, found: SessionState | Row) -> None:
        if follower.audience is not None:
            return
        shard, uid = follower.shard, follower.shard.uid_of(id)
        session = found if isinstance(found, SessionState) else None
        follower.id = id
        self._rt.handle(events.Watch(uid, follower.agents, 1, session))
        audience = follower.audience = self._live.audiences[uid]
        if follower.since < 0:  # A new viewer is not shown the calls that are over.
            follower.through_us = 0 if session else _in_us(cast(Row, found).updated_at)
            follower.catch_up(self._live.last_number(shard.state))
        elif session and not session.is_gateway:
            follower.missed = _missed(follower, session, audience, self._wall() - ENDED_S)
        if follower.place is not None:
            self._followers.setdefault(audience, {})[follower] = None
            if audience.calls or audience.ended or follower.positions or follower.missed:
                self._live.stirred[audience] = None
                self._rt.text_stirred.set()

    def detach(self, follower: Follower) -> None:
        if (audience := follower.audience) is None:
            return
        self._rt.handle(events.Watch(audience.uid, follower.agents, -1))
        if follower.place is not None:
            del self._followers[audience][follower]
            if not self._followers[audience]:
                del self._followers[audience]

    def last_update(self, follower: Follower) -> rq.LiveUpdate:
        """For the poll's reply, so that no event comes before the text of the calls before it."""
        update = follower.update(self._recover(follower))
        if held := follower.held:
            pieces, chars = held.pieces + update.pieces, held.chars + update.chars
            update = rq.LiveUpdate(held.base, update.cursor, pieces, chars)
        if follower.audience and sum(follower.audience.viewers.values()) <= VIEWERS_INVITED:
            update.owner = self._entrance
        return update

    def _recover(self, follower: Follower) -> list[LiveCall]:
        """The calls that the viewer lacks some of, and that ended elsewhere or long ago."""
        audience, shard = follower.audience, follower.shard
        assert audience is not None
        if follower.positions.keys() <= audience.calls.keys() and not follower.missed:
            return []
        unknown = follower.positions.keys() - audience.calls.keys()
        for call in reversed(audience.ended):
            if call.number <= follower.since:
                break
            unknown.discard(call.future)
        missed, follower.missed = follower.missed, []
        if not (unknown or missed):
            return []
        session = shard.sessions.get(follower.id)
        under_way = self._rt.state.steps
        over = [future for future in sorted(unknown) if f"{audience.uid}/{future}" not in under_way]
        futures = dict.fromkeys(missed + over)
        calls = [_from_journal(session, future, audience.inherited) for future in futures]
        is_waking = session is not None and session.waking  # Its steps are not all known yet.
        return [call for call in calls if call.reply or not is_waking]

    async def run(self) -> None:
        stirred, hurried = self._rt.text_stirred, self._rt.text_hurried
        while True:
            await stirred.wait()
            with suppress(TimeoutError):
                async with asyncio.timeout((_PUSH_S - self._wall() - _EARLY_S) % TICK_S + _EARLY_S):
                    await hurried.wait()
            stirred.clear()
            hurried.clear()
            if updates := self._collect():
                await self._push(updates)
            if self._owed:
                stirred.set()

    def _collect(self) -> list[tuple[Follower, rq.LiveUpdate]]:
        stirred, self._live.stirred = self._live.stirred, {}
        owed, self._owed, updates = self._owed, {}, []
        for audience in owed | stirred if owed else stirred:
            if not (waiting := self._followers.get(audience)):
                continue
            followers: Iterable[Follower] = waiting
            if len(waiting) > VIEWERS_AT_ONCE:
                followers = [*islice(waiting, VIEWERS_AT_ONCE)]
                due = len(waiting) if audience in stirred else owed[audience]
                if due > VIEWERS_AT_ONCE:
                    self._owed[audience] = due - VIEWERS_AT_ONCE
                for follower in followers:
                    waiting[follower] = waiting.pop(follower)
            for follower in followers:
                if follower.held is None and (update := self._next_update(follower)):
                    updates.append((follower, update))
        return updates

    def _next_update(self, follower: Follower) -> rq.LiveUpdate | None:
        update = follower.update(self._recover(follower))
        if not update.pieces:
            follower.cursor = update.base  # The viewer hears of the new one with its next piece.
            return None
        if update.chars > PUSHED_CHARS_MAX:
            follower.hold(update)
            return None
        return update

    async def _push(self, updates: list[tuple[Follower, rq.LiveUpdate]]) -> None:
        """A token's rights are checked after the text exists. An update that may not be pushed
        ends its poll, whose reply is checked by itself. No later push might show the gap."""
        try:
            if any(follower.credential for follower, _ in updates):
                await self._hold_lease()
        except Unavailable:
            for follower, update in updates:
                follower.hold(update)
            return
        batches = defaultdict[str, list[tuple[int, rq.LiveUpdate]]](list)
        here, listeners, verify = self._endpoint.address, self._listeners, self._tenants.verify
        for follower, update in updates:
            try:
                verify(follower.credential)
            except Unauthorized:
                follower.hold(update)
                continue
            assert follower.place is not None
            address, serial = follower.place
            if address != here:
                batches[address].append((serial, update))
            elif listener := listeners.get(serial):
                listener(update)
        for address, batch in batches.items():
            self._endpoint.send(address, rq.Pushed(batch))


def _in_us(at: float) -> int:
    return round(at * 1e6)


def _missed(follower: Follower, session: SessionState, audience: Audience, at: float) -> list[str]:
    """The calls that have replied since `at` and since the viewer's cursor, oldest first."""
    at = max(at, follower.through_us / 1e6 - 1e-6)
    replies = audience.inherited | replies_since(session.history, at)
    for call in audience.ended if replies else ():
        replies.pop(call.future, None)
    times = sorted((_in_us(reply.at), future) for future, reply in replies.items())
    return [future for at_us, future in times if at_us > follower.through_us]


def _from_journal(
    session: SessionState | None, future: str, inherited: dict[str, PastReply]
) -> LiveCall:
    """The journal has a model's reply for as long as its agent lives."""
    path, _, index = future.rpartition(".")
    call = LiveCall(future, path, "", "")
    if session is None or session.is_gateway:
        return call
    if session.tree and (agent := session.tree.live.get(path)):
        call.label = agent.label
    if kept := session.history.last_replies.get(future):
        call.reply, call.label = kept.value, kept.label or ""
    elif past := inherited.get(future):
        call.reply, call.label = past.value, past.label or call.label
    for entry in reversed(session.history.journals.get(path, ())):
        if entry.index == int(index):
            if is_a_reply(entry):
                call.reply, call.label = bytes(entry.value), entry.label or call.label
            break
    return call
