"""Asking another host, and answering when asked."""

import asyncio
import logging
from collections import Counter, defaultdict
from collections.abc import Awaitable, Callable, Collection, Coroutine, Hashable, Mapping
from dataclasses import dataclass, field
from weakref import WeakValueDictionary

import msgspec

from stoker.errors import Refused, StokerError, Unavailable, error_for
from stoker.host.serving.service import ShardMoved
from stoker.limits import MIB
from stoker.net.bulk import request_bytes
from stoker.net.interface import Endpoint
from stoker.protocol import requests as rq
from stoker.protocol.direct import CallFor
from stoker.protocol.pinning import generation_in
from stoker.protocol.requests import Answer, Chase, Chased, Forwarded, Question, Told
from stoker.timeshare import SLICE_MAX_S, SLICE_S, TimeShare

logger = logging.getLogger(__name__)

CHASE_S = 0.3
CHASES_UNANSWERED_MAX = 8
CHASES_IGNORED_MAX = 2
CHASES_ABROAD_MAX = 3
"""For a host of another cell, whose heartbeats cannot be seen. Any of its peers can take its
place."""
SILENT_PERIODS_MAX = 33
"""An asker that has sent no chase for about 10 s loses its polls, and its calls if it has died."""
PAUSED_PERIODS_MAX = 200
"""A stream cannot be asked for again, so an asker that may be only paused keeps calls for 60 s."""
STRETCH_S = 0.00005
"""About what a forwarded request costs its owner each time that it runs."""
LARGE_BYTES = MIB // 4
HUGE_BYTES = 2 * MIB
LARGE_IN_FLIGHT_MAX = 16
"""A tenant may have this many large requests out at one host, and one that is huge. Large messages
cross a connection one after another, so more would only delay other tenants' and fill memory."""
REST_MAX_S = 0.5
CHASED_BYTES = 2 * MIB
"""A chase overtakes a large message, so one is lost only if it is still missing after one more
chase for each of these."""

_UNREACHABLE = "this host cannot reach the session's host; try another"
_decode_reply = msgspec.msgpack.Decoder(Answer).decode

Serve = Callable[[Question], Awaitable[Answer]]


@dataclass(slots=True)
class _Asked:
    shard: int | None
    answer: asyncio.Future[Told]
    misses_allowed: int


@dataclass
class _ReplyWindow:
    places: asyncio.Semaphore
    last_took_s: float = 0.0


@dataclass(slots=True)
class _PeerHost:
    asked: dict[int, _Asked] = field(default_factory=dict)
    chased_id: int = 0
    """Requests up to this one have been out for a whole period."""
    unanswered: int = 0
    ignored: int = 0
    """Unanswered chases during which it sent heartbeats through the ledger, and so was running."""
    heartbeats: int | None = None
    chases_max: int = CHASES_UNANSWERED_MAX

    @property
    def unreachable(self) -> bool:
        return self.ignored > CHASES_IGNORED_MAX

    def fail(self, ids: list[int], kind: type[StokerError], message: str) -> None:
        for id in ids:
            self.resolve(Told(id, b"", kind.code, message))

    def resolve(self, told: Told) -> None:
        if (asked := self.asked.get(told.id)) is not None and not asked.answer.done():
            asked.answer.set_result(told)


class Forwarder:
    """A long poll may rightly go unanswered for a minute, so silence cannot show that it was lost.
    The asker lists what it is waiting for instead, and the other host says what it lacks."""

    def __init__(self, endpoint: Endpoint, first_id: int, shared: bool = True) -> None:
        """`shared`: the cluster has several tenants."""
        self._endpoint = endpoint
        self._last_id = first_id
        self._peers: defaultdict[str, _PeerHost] = defaultdict(_PeerHost)
        self._serving: set[int] = set()
        self._polls: defaultdict[str, dict[int, asyncio.Timeout]] = defaultdict(dict)
        """The long polls being served, by their asker's address and their id."""
        self._calls: set[int] = set()
        """Which of those are model calls."""
        self._windows: WeakValueDictionary[Hashable, _ReplyWindow] = WeakValueDictionary()
        # The loop's clock stands still within a turn, but keeps a simulation repeatable.
        clock, slice_s = asyncio.get_running_loop().time, SLICE_S if shared else SLICE_MAX_S
        self._timeshare = TimeShare(clock, slice_s, least_s=STRETCH_S)
        self._moves = Counter[int | None]()
        self._silent_periods = Counter[str]()

    async def ask(
        self, address: str, request: Question, shard: int | None = None, of_cell: bool = False
    ) -> Answer:
        """With `of_cell`, that host answers for its whole cell."""
        if isinstance(request, CallFor):  # It lasts too long to hold a place.
            misses = (size := request_bytes(request)) // CHASED_BYTES + (size > LARGE_BYTES)
            return await self._ask(address, request, None, misses, of_cell)
        if (size := _bytes_moved(request)) <= LARGE_BYTES:
            return await self._ask(address, request, shard, 0, of_cell)
        assert isinstance(request, rq.SessionRequest)
        huge = size > HUGE_BYTES
        window = _ReplyWindow(asyncio.Semaphore(1 if huge else LARGE_IN_FLIGHT_MAX))
        window = self._windows.setdefault((address, request.tenant, huge), window)
        moves, now = self._moves[shard], asyncio.get_running_loop().time
        async with window.places:
            if huge and window.last_took_s:
                # Copying it stops both hosts, so one that had to queue lets them catch up first.
                await asyncio.sleep(min(window.last_took_s, REST_MAX_S))
            if self._moves[shard] != moves:
                raise ShardMoved(f"shard {shard} has moved")
            began_s = now()
            try:
                return await self._ask(address, request, shard, 1 + size // CHASED_BYTES, of_cell)
            finally:
                window.last_took_s = now() - began_s

    async def _ask(
        self, address: str, request: Question, shard: int | None, misses_allowed: int, of_cell: bool
    ) -> Answer:
        peer = self._peers[address]
        if peer.unreachable:
            raise Unavailable(_UNREACHABLE)
        peer.chases_max = CHASES_ABROAD_MAX if of_cell else CHASES_UNANSWERED_MAX
        self._last_id = id = self._last_id + 1
        answer: asyncio.Future[Told] = asyncio.get_running_loop().create_future()
        peer.asked[id] = _Asked(shard, answer, misses_allowed)
        self._endpoint.send(address, Forwarded(id, request, of_cell, rq.CREDENTIAL.get()))
        try:
            told = await answer
        finally:
            del peer.asked[id]
        if told.code == Refused.code:
            raise Refused(told.message, told.retry_after_s, told.ticket)
        if told.code:
            raise error_for(told.code, told.message)
        reply: Answer = told.large or _decode_reply(told.reply)
        return reply

    def chase(self, counts: Mapping[str, int], stalled: bool) -> int:
        """Call it every `CHASE_S`, with the count of each live host's heartbeats by address.
        Returns how many of them are unreachable. After a stall here, their answers may just be
        unread."""
        if not stalled:
            self._end_polls_of_dead_askers()
        for address in dict.fromkeys([*self._peers, *counts]):
            peer = self._peers[address]
            if address not in counts and not peer.asked:
                self._endpoint.send(address, Chase([], self._last_id))  # ends what was given up
                del self._peers[address]
                continue
            chase = Chase([id for id in peer.asked if id <= peer.chased_id], peer.chased_id)
            if not stalled:
                peer.ignored += (
                    peer.unanswered > 0 and counts.get(address, peer.heartbeats) != peer.heartbeats
                )
                peer.unanswered += 1
            peer.chased_id, peer.heartbeats = self._last_id, counts.get(address)
            if peer.unreachable:
                peer.fail(list(peer.asked), Unavailable, _UNREACHABLE)
            elif peer.unanswered > peer.chases_max:
                peer.fail(chase.ids, Unavailable, "the session's host did not answer")
            self._endpoint.send(address, chase)
        return sum(self._peers[address].unreachable for address in counts)

    def _end_polls_of_dead_askers(self) -> None:
        for address, polls in self._polls.items():
            self._silent_periods[address] = self._silent_periods[address] + 1 if polls else 0
            if (periods := self._silent_periods[address]) <= SILENT_PERIODS_MAX:
                continue
            is_gone = periods > PAUSED_PERIODS_MAX
            for id in list(polls):
                if is_gone or id not in self._calls or self._endpoint.refused(address):
                    polls.pop(id).reschedule(0)
            if polls:  # This ends nothing there, but only a try to connect can be refused.
                self._endpoint.send(address, Chase([], 0))

    def on_told(self, address: str, told: Told) -> None:
        if (peer := self._peers.get(address)) is not None:
            peer.resolve(told)

    def on_chase(self, address: str, chase: Chase) -> None:
        self._endpoint.send(address, Chased([id for id in chase.ids if id not in self._serving]))
        del self._silent_periods[address]
        if polls := self._polls.get(address):
            # Or a client that leaves each long poll at once could pile them up here.
            awaited = set(chase.ids)
            for id in [id for id in polls if id <= chase.last_id and id not in awaited]:
                polls.pop(id).reschedule(0)

    def on_chased(self, address: str, chased: Chased) -> None:
        if (peer := self._peers.get(address)) is not None:
            peer.unanswered = peer.ignored = 0
            for id in chased.missing:
                if (asked := peer.asked.get(id)) and asked.misses_allowed:
                    asked.misses_allowed -= 1
                else:
                    peer.fail([id], ShardMoved, "the request was lost")

    def on_moved(self, moved: Collection[int]) -> None:
        """The old owner may be dead, so stop waiting for it."""
        self._moves.update(iter(moved))
        for peer in self._peers.values():
            ids = [id for id, asked in peer.asked.items() if asked.shard in moved]
            peer.fail(ids, ShardMoved, "the shard has moved")

    def answer(self, address: str, ask: Forwarded, serve: Serve) -> Coroutine[None, None, None]:
        """The request counts as held from now: after a stall, its chase is in the same read."""
        self._serving.add(ask.id)
        return self._answer_in_turn(address, ask, serve)

    async def _answer_in_turn(self, address: str, ask: Forwarded, serve: Serve) -> None:
        """Every other host may be passing on one tenant's flood, each at its own full pace."""
        tenant = getattr(ask.request, "tenant", None) or ""
        await self._timeshare.run(tenant, self._answer(address, ask, serve))

    async def _answer(self, address: str, ask: Forwarded, serve: Serve) -> None:
        id = ask.id
        try:
            told = _told(ask, await self._serve(address, ask, serve))
        except Refused as refusal:
            told = Told(id, b"", refusal.code, str(refusal), refusal.retry_after_s, refusal.ticket)
        except StokerError as error:
            told = Told(id, b"", error.code, str(error))
        except Exception:  # as the HTTP server does: one request must not stop a host
            logger.exception("a forwarded %s failed", type(ask.request).__name__)
            told = Told(id, b"", StokerError.code, "the session's host failed; see its log")
        self._serving.discard(id)
        self._endpoint.send(address, told)

    async def _serve(self, address: str, ask: Forwarded, serve: Serve) -> Answer:
        request = ask.request
        polls = isinstance(request, rq.Describe | rq.ReadEvents) and request.wait_s
        if not (polls or isinstance(request, CallFor)):
            return await serve(request)
        if not polls:
            self._calls.add(ask.id)
        try:
            async with asyncio.timeout(None) as self._polls[address][ask.id]:
                return await serve(request)
        except TimeoutError:
            raise ShardMoved("the poll was given up") from None
        finally:
            self._polls[address].pop(ask.id, None)
            self._calls.discard(ask.id)


def _told(ask: Forwarded, reply: Answer) -> Told:
    if isinstance(ask.request, rq.SessionRequest) and isinstance(
        reply, rq.SessionStatus | rq.Events
    ):
        size, limit = rq.value_bytes(reply), ask.request.reply_bytes_max
        if limit is not None and size > limit:
            reply = rq.Oversize(size, generation_in(reply))
        elif size > LARGE_BYTES:
            return Told(ask.id, b"", large=reply)
    return Told(ask.id, msgspec.msgpack.encode(reply))


def _bytes_moved(request: Question) -> int:
    if not isinstance(request, rq.SessionRequest):
        return 0
    return (request.reply_bytes_max or 0) + request_bytes(request)
