"""A model server's queue. Small prefills go first, and a large one is warmed in slices, so that
it never holds the lane for long."""

from __future__ import annotations

from bisect import bisect_left
from collections.abc import Mapping, Sequence
from dataclasses import dataclass

from stoker.policy.aware.estimates import Mean, Rate
from stoker.policy.aware.keeper import UNADVISED, Keeper
from stoker.policy.aware.lane import Lane
from stoker.policy.aware.mirror import Context
from stoker.policy.aware.routing import crowding_s, slowness, usual_pace
from stoker.policy.aware.tuning import SHORT_S, Tuning
from stoker.policy.base import BaseScheduler
from stoker.policy.interface import CacheOrder, Job, Setting, Warm
from stoker.policy.queues import KeyedHeap
from stoker.protocol.outcomes import Result, Status
from stoker.protocol.signals import Advice, Instance, Load
from stoker.protocol.transcript import Transcript

PATIENCE = 8.0
"""A prefill lets smaller ones pass for this many times its own length."""
WARMS_MAX = 4
JITTER_S = 0.01
"""In real seconds: what the network and a busy process may add to a request."""
BACKLOG_SPAN_S = 40.0
SLICE_MIN_S = 0.05


@dataclass(slots=True, eq=False)
class Request:
    """A job or a warming, as the scheduler sees it."""

    context: Context
    count: int
    tokens: int
    cached: int = 0
    sent_s: float = 0.0
    waiting_s: float = 0.0
    """Its part of the backlog, until it is sent."""
    last_piece: float = 0.0
    sliceable: bool = True
    known: int = 0
    """Tokens that the engine had before, or should have had."""


class ModelScheduler(BaseScheduler):
    def __init__(self, instance: Instance, setting: Setting) -> None:
        super().__init__(instance, setting)
        self._speed = setting.speed
        self._tuning = Tuning.read(setting.options)
        self._lane = Lane()
        self._keeper = Keeper(instance, self._tuning)
        self._mirror = self._keeper.mirror
        self._cold: KeyedHeap[Job] = KeyedHeap()
        self._behind: dict[Context, list[Job]] = {}
        """Jobs that wait for a warming of their own context."""
        self._warms: dict[Warm, Request] = {}
        self._slicing: Request | None = None
        self._waiting_s = 0.0
        self._peers: Mapping[str, Load] = {}
        self._offers: list[tuple[Job, str]] = []
        self._load = Load(instance.name)
        self._predicted, self._observed = Mean(200), Mean(200)
        self._late = Rate(30.0)
        self._slots_busy = 0.0
        self._slowed = Mean(100)
        self._born_s: float | None = None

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
        count, tokens = len(job.transcript), context.tokens()
        request = Request(context, count, tokens, known=context.tokens(max(count - 1, 0)))
        if job.movable and not job.moves and job.notes is None and self._offer(job, request, now):
            job.notes = request
            return
        job.notes = request
        request.last_piece = (tokens - self._mirror.cached(context)) * self._tuning.keep_share
        self._keeper.claim(context)
        self._file(job)

    def remove(self, job: Job, now: float) -> None:
        request: Request = job.notes
        if any(job is offered for offered, _ in self._offers):
            self._offers = [offer for offer in self._offers if offer[0] is not job]
            return
        if not (self.queue.discard(job) or self._cold.discard(job)):
            self._behind[request.context].remove(job)
        self._waiting_s -= request.waiting_s
        self._leave(request.context, now * self._speed)

    def next_job(self, now: float) -> Job | None:
        if not self.queue or self.running >= self.instance.slots:
            return None
        job = self.queue.pop()
        self._waiting_s -= job.notes.waiting_s
        job.engine_priority = self._send(job.notes, job.arrived_s * self._speed, now * self._speed)
        return job

    def finished(self, job: Job, result: Result | None, now: float) -> None:
        request: Request = job.notes
        context, time = request.context, now * self._speed
        if self._ended(request, result, time) and result:
            timing = result.timing
            cached = timing.cached_tokens if timing.cached_tokens >= 0 else request.cached
            lost = max(self._mirror.whole(request.known) - cached, 0)
            timing.recompute_s = min(lost * self._lane.prefill_s / self._speed, timing.service_s)
            warm_s = (request.tokens - request.known) * self._lane.prefill_s
            warm_s += timing.output_tokens * self._lane.pace
            took_s = time - (job.arrived_s + JITTER_S) * self._speed
            self._slowed.add(took_s > 1.3 * warm_s)
            if warm_s <= SHORT_S and took_s > 3 * warm_s:
                self._late.add(1)
            if context.transcript is job.transcript:
                self._keeper.calibrate(context, request.count, timing.prompt_tokens)
                self._mirror.fill(context, context.tokens())
        self._leave(context, time)

    def warmed(self, order: Warm, result: Result, now: float) -> None:
        request, time = self._warms.pop(order), now * self._speed
        context = request.context
        # Slices are of use only while each one finds the last in the cache.
        kept = self._ended(request, result, time) and request.cached < self._mirror.whole(
            request.tokens
        )
        kept = kept and not 0 <= result.timing.cached_tokens < request.cached / 2
        context.warming = False
        if self._slicing is request:
            self._slicing = None
        for job in self._behind.pop(context, ()):
            self._waiting_s -= job.notes.waiting_s
            job.notes.sliceable &= kept
            self._file(job)
        self._keeper.rest(context, time)

    def orders(self, now: float) -> Sequence[CacheOrder]:
        keeper, time = self._keeper, now * self._speed
        self.wake_s = None
        while self.running < self.instance.slots and len(self._warms) < WARMS_MAX:
            if not self._slicing and self._slice(time):
                continue
            context = keeper.to_refresh(time) if self._tuning.refreshing else None
            if context is None:
                break
            self._warm(context, context.tokens(), time, time)
        if not keeper.orders:
            return ()
        orders, keeper.orders = keeper.orders, []
        return orders

    def load(self, now: float) -> Load:
        time, lane, keeper = now * self._speed, self._lane, self._keeper
        keeper.advance(time)
        if self._offers:
            self.offers({}, now)
        lane.review(time)
        backlog_s = lane.backlog_s(time) + max(self._waiting_s, 0.0)
        self._slots_busy += 0.1 * (
            (self.running + len(self.queue)) / self.instance.slots - self._slots_busy
        )
        # The lane's load is only an upper bound. It counts as far as steps are seen to suffer.
        lane_strain = (lane.busy + backlog_s / BACKLOG_SPAN_S) * min(
            0.4 + 12 * self._slowed.value, 1
        )
        self._load = Load(
            self.instance.name,
            running=self.running,
            queued=len(self.queue) + len(self._cold),
            cache_fill=keeper.demand / self._mirror.capacity,
            prefill_busy=lane.busy,
            hit_rate_predicted=self._predicted.value,
            hit_rate_observed=self._observed.value,
            pace=lane.pace,
            pace_doubt=lane.pace_doubt,
            contexts=keeper.weight,
            backlog_s=backlog_s,
            strain=max(lane_strain, self._slots_busy),
            late_per_s=self._late.update(time),
            prefill_s_per_byte=lane.prefill_s * keeper.tokens_per_byte,
        )
        return self._load

    def offers(self, peers: Mapping[str, Load], now: float) -> Sequence[tuple[Job, str]]:
        self._peers = peers
        if not self._offers:
            return ()
        offers, self._offers = self._offers, []
        for job, peer in offers:
            if peer not in peers:
                self.enqueue(job, now)
        return [offer for offer in offers if offer[1] in peers]

    def check_invariants(self, running: Sequence[Job]) -> None:
        waiting = [*self.queue, *self._cold, *(j for jobs in self._behind.values() for j in jobs)]
        requests = [*self._warms.values(), *(job.notes for job in [*waiting, *running])]
        self._keeper.check_invariants(request.context for request in requests)
        assert self.running == len(running) + len(self._warms) <= self.instance.slots
        assert all(context.warming for context in self._behind)

    def _offer(self, job: Job, request: Request, now: float) -> bool:
        """Offer the job to a peer, if it would lose little cache and gain more than that."""
        context, tuning, lane = request.context, self._tuning, self._lane
        cached, slots = self._mirror.cached(context), self.instance.slots
        ahead = self.running + len(self.queue) - slots
        if not tuning.migration or context.jobs or context.warming:
            return False
        lost = request.count > 4 and cached < request.known * 0.8
        if ahead < 0 and not lost and (request.tokens - cached) * lane.prefill_s < 1.0:
            return False
        mine, shared = self._load, context.chain[0].size if len(context.chain) > 1 else 0
        unit = mine.cache_fill / max(mine.contexts, 1.0)
        usual = usual_pace([mine, *self._peers.values()])
        slow = slowness(mine, usual)
        best, best_s = None, lane.backlog_s(now * self._speed) + self._waiting_s - tuning.move_s
        best_s += crowding_s(mine, (ahead + slots) / slots, slow, -1, unit, tuning)
        best_s -= 2 * (cached - shared if context.chain else 0) * lane.prefill_s
        for load in self._peers.values():
            busy, slow = (load.running + load.queued) / slots, slowness(load, usual)
            cost_s = load.backlog_s + crowding_s(load, busy, slow, 0, unit, tuning)
            if cost_s < best_s:
                best, best_s = load.instance, cost_s
        if best is not None:
            self._offers.append((job, best))
            self._keeper.release(context.chat)
        return best is not None

    def _slice_tokens(self) -> float:
        lane = self._lane
        slice_s = max(lane.brief_decode_s * self._tuning.slice_k, SLICE_MIN_S)
        return max(slice_s / lane.prefill_s, 4 * self._mirror.block)

    def _file(self, job: Job) -> None:
        request: Request = job.notes
        context = request.context
        cold = max(request.tokens - self._mirror.cached(context), 0) if context.transcript else 0
        request.waiting_s = cold * self._lane.prefill_s
        self._waiting_s += request.waiting_s
        key = (
            job.arrived_s * self._speed
            + request.waiting_s * self._tuning.patience * self._tuning.priority
        )
        if context.warming:
            self._behind.setdefault(context, []).append(job)
        elif (
            cold > max(1.5 * self._slice_tokens(), request.last_piece)
            and request.sliceable
            and context.jobs == 1
            and self._tuning.slicing
        ):
            self._cold.put(job, key)
        else:
            self.queue.put(job, key)

    def _slice(self, time: float) -> bool:
        """Warm the next piece of a waiting job or, if the lane is idle, of a lost context."""
        if self._cold:
            job = self._cold.pop()
            context, since_s = job.notes.context, time
            if context.transcript is not job.transcript:
                self.queue.put(job, time)
                self.wake_s = time / self._speed
                return True
            self._behind.setdefault(context, []).append(job)
        else:
            context, since_s = self._keeper.to_rewarm(), time
            if context is None or not self._tuning.rewarming or self.queue:
                return False
            if self._lane.busy > self._tuning.rewarm_busy:
                return False
            if (backlog_s := self._lane.backlog_s(time)) > 1e-3:
                self.wake_s = (time + backlog_s) / self._speed
                return False
        mirror = self._mirror
        # Ending just past a block's edge wastes least, since only whole blocks are kept.
        end = mirror.whole(int(mirror.cached(context) + self._slice_tokens())) + mirror.block // 8
        self._slicing = self._warm(context, min(end, context.tokens()), since_s, time)
        return True

    def _warm(self, context: Context, tokens: int, since_s: float, time: float) -> Request:
        transcript, chars = context.transcript, None
        assert transcript is not None
        count = len(transcript)
        if tokens < context.tokens():
            count = bisect_left(range(count), tokens, key=context.tokens)
            chars = max(round((tokens - context.tokens(count - 1)) / context.tokens_per_byte), 1)
        request = Request(context, count, tokens)
        self._keeper.take(context)
        context.warming = True
        priority = self._send(request, since_s, time)
        order = Warm(context.chat, transcript.prefix(count), priority, chars)
        self._warms[order] = request
        self._keeper.orders.append(order)
        return request

    def _send(self, request: Request, since_s: float, time: float) -> int:
        """Book a slot, the lane and memory. Returns the request's priority in the engine."""
        mirror, lane, context = self._mirror, self._lane, request.context
        self.running += 1
        self._reserve()
        if context.transcript is not None:
            request.cached = min(mirror.cached(context), mirror.whole(request.tokens))
            mirror.fill(context, request.tokens)
        request.sent_s = time
        lane.send(request.tokens - request.cached, time)
        if self._born_s is None:
            self._born_s = time
        due_s = (
            since_s
            - self._born_s
            + (request.tokens - request.cached) * lane.prefill_s * self._tuning.patience
        )
        return int(due_s * 100) if self._tuning.priority else 0

    def _ended(self, request: Request, result: Result | None, time: float) -> bool:
        self.running -= 1
        self._reserve()
        self._lane.ended(request.tokens - request.cached, time)
        if result is None or result.status is not Status.OK:
            return False
        timing = result.timing
        cached, prompt = timing.cached_tokens, timing.prompt_tokens or request.tokens
        if cached < 0:
            cached = min(request.cached, prompt)
        else:
            self._predicted.add(request.cached / max(request.tokens, 1))
            self._observed.add(cached / max(prompt, 1))
            self._mirror.correct(request.cached, cached)
        booked, seconds = request.tokens - request.cached, time - request.sent_s
        self._lane.observe(booked, prompt - cached, timing.output_tokens, seconds)
        return True

    def _reserve(self) -> None:
        self._mirror.reserved = self.running * (self._lane.reply_tokens + self._mirror.block)

    def _leave(self, context: Context, time: float) -> None:
        context.jobs -= 1
        self._keeper.advise(context, UNADVISED, time)
        self._keeper.rest(context, time)
