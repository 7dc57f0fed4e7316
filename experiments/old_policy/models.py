"""A model server's queue. Small prefills go first, and a large one is warmed in slices, so that
it never holds the lane for long."""

from __future__ import annotations

from bisect import bisect_left
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, replace
from itertools import islice

from experiments.old_policy import MOVES_MAX, SHORT_S
from experiments.old_policy.costs import better_peer
from experiments.old_policy.estimates import Mean
from experiments.old_policy.gauges import Gauges
from experiments.old_policy.keeper import UNADVISED, Keeper
from experiments.old_policy.lane import Lane
from experiments.old_policy.mirror import Context
from experiments.old_policy.reserve import Reserve
from experiments.old_policy.signals import Advice, Instance, Load, Record
from experiments.old_policy.slots import FairQueue, Place
from experiments.old_policy.switches import Switches
from stoker.policy.base import BaseScheduler
from stoker.policy.interface import CacheOrder, Cut, Job, Setting, Warm
from stoker.policy.queues import KeyedHeap
from stoker.protocol.outcomes import OutcomeStatus, Result
from stoker.protocol.transcript import Transcript

PATIENCE = 8.0
WARM_PATIENCE = 20.0
"""A prefill lets smaller ones pass for this many times its own length."""
SLICE_SHARE = 0.6
"""Of the time of the shortest replies."""
SLICE_MIN_S = 0.03
"""In real seconds, so that a request's own cost stays small beside it."""
LAST_SHARE, COLD_SHARE = 0.6, 0.005
"""Slicing makes a cold short step late itself. Where that would befall over `COLD_SHARE` of the
steps, each sends the last part of its prompt whole."""
LATE_S, PUT_OFF_S = 1.5, 10.0
"""A cold job that has waited this long is late already. It lets those pass that need not be."""
SHED_S = 5.0
"""With this much prefill waiting, cold jobs are offered to peers again."""
REWARM_BUSY_MAX = 0.75
WARMS_MAX = 5
JITTER_S = 0.01
"""In real seconds: what the network and a busy process may add to a request."""


@dataclass(slots=True, eq=False)
class Request:
    """A job or a warming, as the scheduler sees it."""

    context: Context
    count: int
    tokens: int
    known: int = 0
    """Tokens that the engine should have had already."""
    waiting_s: float = 0.0
    """Its part of the backlog, until it is sent."""
    safe: bool = False
    """Its context was far from eviction."""
    cold_s: float = 0.0
    """The prefill that it needed when it came."""
    unsliced: float = 0.0
    """Tokens at its end that need no warming."""
    put_off_s: float = 0.0
    cached: int = 0
    """Predicted, when it is sent."""
    held: int = 0
    evicted: int = 0
    """Its tokens that the mirror had then, and those after them that it had given up."""
    sent_s: float = 0.0
    lane_s: float = 0.0
    """Predicted: the lane's backlog then, with its own prefill."""


class ModelScheduler(BaseScheduler):
    def __init__(self, instance: Instance, setting: Setting) -> None:
        super().__init__(instance, setting)
        self._speed = setting.speed
        self._switches = Switches.read(setting.options)
        if not instance.cache_tokens:
            # It may have no cache at all, or bill by the token.
            off = {"slicing": False, "rewarming": False, "refreshing": False}
            self._switches = replace(self._switches, **off)
        self._lane = Lane()
        self._keeper = Keeper(instance, self._switches)
        self._mirror = self._keeper.mirror
        self._gauges = Gauges(instance, self._lane, self._keeper)
        self._reserve = Reserve(instance.slots)
        """For the sessions whose replies have been brief."""
        self._ready = FairQueue(self._reserve.holdings, favours_brief=True)
        self._cold: KeyedHeap[Job] = KeyedHeap()
        """Jobs that are being warmed in slices, or are to be."""
        self._late_if_sliced = Mean(1000)
        self._queued = 0
        """In both queues."""
        self._warms: dict[Warm, Request] = {}
        self._sent: dict[Request, None] = {}
        """Those of jobs."""
        self._slicing: Request | None = None
        self._waiting_s = 0.0
        self._peers: Mapping[str, Load] = {}
        self._offers: dict[Job, str] = {}
        self._born_s: float | None = None
        """The zero of the engine's priorities."""
        self._passing_s = 0.0

    def on_advice(
        self, chat: str, advice: Advice, transcript: Transcript | None, now: float
    ) -> None:
        if advice.release:
            self._keeper.release(chat)
        elif transcript and advice.ranks:
            context = self._keeper.find(chat, transcript)
            self._keeper.advise(context, advice.ranks, now * self._speed)

    def enqueue(self, job: Job, now: float) -> None:
        assert job.chat is not None and job.transcript is not None
        context = self._keeper.find(job.chat, job.transcript)
        count, cached = context.count, self._mirror.reusable(context)
        free_to_go = job.movable and not (job.moves or job.notes) and self._switches.migration
        request = job.notes = Request(context, count, context.tokens())
        request.known = context.tokens(max(count - 1, 0))
        if free_to_go and (peer := self._better_peer(request, cached, now * self._speed)):
            self._offers[job] = peer
            self._keeper.release(job.chat)
            return
        request.safe = self._keeper.safe(context)
        self._keeper.claim(context)
        cold = max(request.tokens - cached, 0)
        request.cold_s = cold * self._lane.prefill_s
        common = self._late_if_sliced.value > COLD_SHARE
        if common and LAST_SHARE * request.cold_s < self._lane.usual_decode_s:
            request.unsliced = LAST_SHARE * cold
        queue = self._cold if self._needs_slice(request, cold) else self._ready
        queue.put(job, self._count_waiting(job, cold))
        self._queued += 1

    def remove(self, job: Job, now: float) -> None:
        if self._ready.discard(job) or self._cold.discard(job):
            self._queued -= 1
            self._waiting_s -= job.notes.waiting_s
            self._leave(job.notes.context, now * self._speed)
        else:
            del self._offers[job]

    def next_job(self, now: float) -> Job | None:
        if not self._queued:
            return None
        time, free = now * self._speed, self.instance.slots - self.running
        while self._cold and free > 0 and not self._slicing:
            key, job = self._cold.peek()
            if not self._needs_slice(job.notes, self._cold_tokens(job)):
                self._ready.put(self._cold.pop(), key)
            elif self._may_put_off(job, time):
                job.notes.put_off_s = PUT_OFF_S
                self._cold.put(job, self._count_waiting(job, self._cold_tokens(job)))
            elif free == 1 and (first := self._first_ready(free)) and first[0][2] < key:
                break
            else:
                self._slice(job.notes.context, time)
                self._cold.put(job, self._count_waiting(job, self._cold_tokens(job)))
                free -= 1
        if free <= 0 or not (first := self._first_ready(free)):
            return None
        self._ready.discard(job := first[1])
        self._reserve.holdings.started(job)
        if job.hint.record is Record.BRIEF:
            self._reserve.tool(job).running += 1
        self._queued -= 1
        self._waiting_s -= job.notes.waiting_s
        self._sent[job.notes] = None
        job.engine_priority = self._send(job.notes, job.arrived_s * self._speed, PATIENCE, time)
        return job

    def finished(self, job: Job, result: Result | None, now: float) -> None:
        request: Request = job.notes
        context, lane, time = request.context, self._lane, now * self._speed
        del self._sent[request]
        self._reserve.holdings.ended(job)
        if job.hint.record is Record.BRIEF:
            self._reserve.tool(job).ended(result.timing.service_s * self._speed if result else None)
        if self._ended(request, result, time) and result:
            timing = result.timing
            cached = timing.cached_tokens if timing.cached_tokens >= 0 else request.cached
            if request.safe:
                lost_s = self._keeper.check_hit(request.cached, cached, request.sent_s)
                if lost_s is not None:
                    self._rebook(lost_s, cached, time)
            lost = max(self._mirror.whole(request.known) - cached, 0)
            timing.recompute_s = min(lost * lane.prefill_s / self._speed, timing.service_s)
            decode_s = max(timing.output_tokens, 0) * lane.pace
            warm_s = decode_s + (request.tokens - request.known) * lane.prefill_s
            service_s = decode_s + (request.tokens - cached) * lane.prefill_s
            # Delay that the lane cannot explain is the network's or a busy process's.
            explained_s = request.sent_s + request.lane_s + lost * lane.prefill_s
            ended_s = min(time, explained_s + decode_s)
            took_s = ended_s - (job.arrived_s + JITTER_S) * self._speed
            self._gauges.step_took(took_s, warm_s, service_s, job.hint.resuming)
            bearable_s = 2 * decode_s + 3 * SLICE_SHARE * lane.brief_decode_s
            self._late_if_sliced.add(warm_s <= SHORT_S and request.cold_s > bearable_s)
            if context.transcript is job.transcript:
                self._keeper.calibrate(context, request.count, timing.prompt_tokens)
                self._mirror.fill(context, context.tokens())
        self._leave(context, time)

    def warmed(self, order: Warm, result: Result, now: float) -> None:
        request = self._warms.pop(order)
        if request is self._slicing:
            self._slicing = None
        context, time = request.context, now * self._speed
        # Warming is of use only while each request finds the last one's work in the cache.
        served = self._ended(request, result, time)
        if not served or 0 <= result.timing.cached_tokens < request.cached / 2:
            context.misses += 1
        context.warming -= 1
        self._keeper.rest(context, time)

    def orders(self, now: float) -> Sequence[CacheOrder]:
        keeper, time, slots = self._keeper, now * self._speed, self.instance.slots
        self.wake_s = None
        if not self._slicing and self.running < slots and (lost := self._to_rewarm()):
            if backlog_s := self._lane.backlog_s(time):
                self.wake_s = (time + backlog_s + 1e-3) / self._speed
            else:
                self._slice(lost, time)
        while self.running < slots and len(self._warms) < WARMS_MAX:
            if not (context := keeper.to_refresh(time)):
                break
            self._warm(context, context.tokens(), time)
        if not keeper.orders:
            return ()
        orders, keeper.orders = keeper.orders, []
        return orders

    def load(self, now: float) -> Load:
        time = now * self._speed
        if self._offers:
            self.offers({}, now)
        self._keeper.advance(time)
        self._lane.review(time)
        self._reserve.review(self._queued, time)
        if self._waiting_s > SHED_S and self._switches.migration:
            self._shed(now)
        in_use = self._mirror.in_use(request.context for request in self._sent)
        return self._gauges.read(self.running, self._queued, self._waiting_s, in_use, time)

    def offers(self, peers: Mapping[str, Load], now: float) -> Sequence[tuple[Job, str]]:
        self._peers = peers
        if not self._offers:
            return ()
        offers, self._offers = self._offers, {}
        for job, peer in offers.items():
            if peer not in peers:
                self.enqueue(job, now)
        return [(job, peer) for job, peer in offers.items() if peer in peers]

    def accepts(self, job: Job, now: float) -> bool:
        return self.running + len(self._ready) < self.instance.slots

    def check_invariants(self, running: Sequence[Job]) -> None:
        warms = self._warms.values()
        requests = [*warms, *(job.notes for job in [*self._ready, *self._cold, *running])]
        self._keeper.check_invariants(request.context for request in requests)
        assert set(self._sent) == {job.notes for job in running}
        assert self._queued == len(self._ready) + len(self._cold)
        assert self.running == len(running) + len(warms) <= self.instance.slots

    def _first_ready(self, free: int) -> tuple[Place, Job] | None:
        return self._ready.first(favoured_only=not self._reserve.spares(free))

    def _rebook(self, lost_s: float, common: int, time: float) -> None:
        """Steps that went as warm ones since the cache was lost have only `common` tokens of it.
        The backlog must show them, and new requests must pass them as they would any cold step."""
        longest = 0
        for request in self._sent:
            if request.context.used_s < lost_s <= request.sent_s and request.cached > common:
                self._lane.send(request.cached - common, time)
                longest = max(longest, request.cached - common)
                request.cached = common
        if longest and time > self._passing_s and self._born_s is not None:
            patience_s = longest * self._lane.prefill_s * PATIENCE
            self._born_s += patience_s
            self._passing_s = time + patience_s

    def _better_peer(self, request: Request, cached: int, time: float) -> str | None:
        """Only a job that finds no slot, or much to prefill, is worth moving."""
        context, lane = request.context, self._lane
        steps = self.running + len(self._ready)
        lost = request.count > 4 and cached < request.known * 0.8
        huge = (request.tokens - cached) * lane.prefill_s > 1.0
        slot_wait_s = (steps / self.instance.slots - 1) * lane.reply_tokens * lane.pace
        stuck = slot_wait_s > 0 and slot_wait_s > 8 * self._kept_s(context)
        if context.jobs or context.warming or not (lost or huge or stuck):
            return None
        return self._peer_for(context, self._waiting_s, time)

    def _shed(self, now: float) -> None:
        """Offer one cold job that still waits to a peer that has since become the better place."""
        for job in islice(self._cold, self.instance.slots):
            context: Context = job.notes.context
            if job.movable and job.moves < MOVES_MAX and context.jobs == 1 and not context.warming:
                others_s = self._waiting_s - job.notes.waiting_s
                if peer := self._peer_for(context, others_s, now * self._speed):
                    self.remove(job, now)
                    self._offers[job] = peer
                    self._keeper.release(context.chat)
                return

    def _peer_for(self, context: Context, waiting_s: float, time: float) -> str | None:
        staying_s = self._lane.backlog_s(time) + waiting_s - 2 * self._kept_s(context)
        steps, slots = self.running + len(self._ready), self.instance.slots
        return better_peer(self._gauges.last, steps, slots, staying_s, self._peers.values())

    def _kept_s(self, context: Context) -> float:
        """The prefill that a move would have to do again."""
        if not (chain := context.chain):
            return 0.0
        common = chain[0].size if len(chain) > 1 else 0
        return (self._mirror.reusable(context) - common) * self._lane.prefill_s

    def _may_put_off(self, job: Job, time: float) -> bool:
        late = time > job.arrived_s * self._speed + LATE_S
        return late and not job.notes.put_off_s and job.hint.priority >= 0

    def _count_waiting(self, job: Job, cold_tokens: int) -> float:
        """Bring the job's part of the backlog up to date, and return its place in the order."""
        request: Request = job.notes
        self._waiting_s -= request.waiting_s
        request.waiting_s = cold_tokens * self._lane.prefill_s
        self._waiting_s += request.waiting_s
        patience_s = request.waiting_s * PATIENCE + request.put_off_s + job.hint.priority
        return job.arrived_s * self._speed + patience_s * self._switches.priority

    def _cold_tokens(self, job: Job) -> int:
        context: Context = job.notes.context
        if context.transcript is not job.transcript:
            return 0
        return max(context.tokens() - self._mirror.reusable(context), 0)

    def _needs_slice(self, request: Request, cold_tokens: int) -> bool:
        if not self._switches.slicing or request.context.misses > 1:
            return False
        return cold_tokens > request.unsliced and cold_tokens > 1.5 * self._slice_tokens()

    def _slice_tokens(self) -> float:
        """So few that even the shortest steps can wait for them."""
        slice_s = max(self._lane.brief_decode_s * SLICE_SHARE, SLICE_MIN_S * self._speed)
        return max(slice_s / self._lane.prefill_s, 4 * self._mirror.block, 256)

    def _to_rewarm(self) -> Context | None:
        spare = self._lane.busy < REWARM_BUSY_MAX and not self._mirror.tiered
        return self._keeper.to_rewarm() if spare and self._switches.rewarming else None

    def _slice(self, context: Context, time: float) -> None:
        mirror = self._mirror
        cached = mirror.reusable(context)
        self._slicing = self._warm(context, int(cached + self._slice_tokens()), time)
        if mirror.cached(context) <= cached:
            context.misses += 1

    def _warm(self, context: Context, tokens: int, time: float) -> Request:
        transcript, chars = context.transcript, None
        assert transcript is not None
        count, whole = len(transcript), context.tokens()
        # Ending just past a block's edge wastes least, since only whole blocks are kept.
        tokens = min(self._mirror.whole(min(tokens, whole)) + self._mirror.block // 16 + 1, whole)
        if tokens < whole:
            count = bisect_left(range(count), tokens, key=context.tokens)
            chars = max(round((tokens - context.tokens(count - 1)) / context.tokens_per_byte), 1)
        request = Request(context, count, tokens)
        self._keeper.take(context)
        priority = self._send(request, time, WARM_PATIENCE, time)
        cut = None if chars is None else Cut(tokens, transcript.sizes[count - 1] + chars)
        order = Warm(context.chat, transcript.prefix(count), priority, cut)
        context.warming += 1
        self._warms[order] = request
        self._keeper.orders.append(order)
        return request

    def _send(self, request: Request, since_s: float, patience: float, time: float) -> int:
        """Book a slot, the lane and memory. Returns the request's priority in the engine."""
        mirror, lane, context = self._mirror, self._lane, request.context
        self._occupy(1)
        if context.transcript is not None:
            whole = mirror.whole(request.tokens)
            request.held = min(mirror.cached(context), whole)
            request.evicted = min(context.computed, whole) - request.held
            request.cached = min(mirror.reusable(context), whole)
            mirror.fill(context, request.tokens)
        request.sent_s = time
        lane.send(request.tokens - request.cached, time)
        request.lane_s = lane.backlog_s(time)
        if self._born_s is None:
            self._born_s = time
        patience_s = (request.tokens - request.cached) * lane.prefill_s * patience
        priority = int((since_s - self._born_s + patience_s) * 100)
        # A request must not overtake the warming that it builds on.
        context.priority = max(priority, context.priority + 1) if context.warming else priority
        return context.priority if self._switches.priority else 0

    def _ended(self, request: Request, result: Result | None, time: float) -> bool:
        booked = request.tokens - request.cached
        self._occupy(-1)
        self._lane.ended(booked, time)
        if result is None or result.status is not OutcomeStatus.OK:
            return False
        timing = result.timing
        cached, prompt = timing.cached_tokens, timing.prompt_tokens or request.tokens
        if cached < 0:
            cached = min(request.cached, prompt)
        else:
            self._gauges.predicted_hits.add(request.cached / max(request.tokens, 1))
            self._gauges.observed_hits.add(cached / max(prompt, 1))
            self._mirror.correct(min(request.held, request.cached), cached)
            self._mirror.check_evicted(request.held, request.evicted, cached)
        context = request.context
        context.computed = max(context.computed, self._mirror.whole(request.tokens))
        made = max(timing.output_tokens, 0)
        self._lane.observe(booked, prompt - cached, made, time - request.sent_s)
        return True

    def _occupy(self, slots: int) -> None:
        self.running += slots
        self._mirror.reserved = self.running * (self._lane.reply_tokens + self._mirror.block)

    def _leave(self, context: Context, time: float) -> None:
        context.jobs -= 1
        context.misses = 0
        self._keeper.advise(context, UNADVISED, time)
        self._keeper.rest(context, time)
