"""A model server's queue, and the pacing of its prefills.

A prefill delays every request on the server, and a turn that has only just begun can least afford
that. So a long prompt is sent in slices, and older turns' steps yield while a young one is behind.
"""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from math import inf, log2

from msgspec.structs import replace

from stoker.policy.base import BaseScheduler
from stoker.policy.default import SHORT_S
from stoker.policy.default.estimates import Mean, Rate
from stoker.policy.default.fit import SETTLED, Engine, Sent
from stoker.policy.default.moves import better_peer
from stoker.policy.default.options import Options
from stoker.policy.default.shadow import Context, ShadowCache
from stoker.policy.default.slots import Slots
from stoker.policy.interface import CacheOrder, Cut, Job, Setting, Warm
from stoker.protocol.outcomes import OK, Result, Timing
from stoker.protocol.signals import Advice, Directive, Instance, Length, Load, PoolPlan
from stoker.protocol.transcript import Transcript

SLICE_REQUESTS, SLICE_MIN_S = 15, 0.15
"""A slice is so many times as long as taking in its request, and no shorter than this."""
YOUNG_S = 20.0
"""A turn with a floor above this hardly notices one prefill. 5 to 100 s do alike."""
OLDER = 2.0
"""A step yields to a turn whose floor is this many times smaller than its own."""
CALM = 3.0
"""A turn is not behind until it has taken this many times its floor, however idle the fleet."""
SERIAL = 0.5
TARGET = 1.0
AHEAD_S = 0.1
"""It is behind already if one more slice would make it so."""
STALL_MIN = 0.2
"""Where decoding hardly waits for prefills, nobody gains by another's yielding."""
STILL_S = 8.0
"""However many young turns come, a step that yields sends something this often."""
POLL_S = 0.1
REVIEW_S = 2.0
"""Ranking every chat is too dear for each tick, and ranks change more slowly than this."""
REFRESHES_MAX = 4
WHOLE = 1.0
DUE = 2.0
LOST_S = 0.5
"""A job may move when its server would have to prefill this much of what it once had."""
_UNSENT = Sent(0.0)
_LEFT = Advice(ranks=((0.0, 0.0),), working=False)


@dataclass(slots=True, eq=False)
class _Request:
    """A job's prompt, or one that is being refreshed."""

    context: Context
    transcript: Transcript
    k: float
    done_k: float
    """How much of it the engine should have."""
    came_s: float
    idle: tuple[float, float] | None
    """Its context's last use and rank, until a reply has shown whether the engine had that."""
    yields_until_s: float = -inf
    sliced: bool = True
    slicing: bool = False
    stride: float = 1.0
    """How many slices long the next one is."""
    sent: Sent = _UNSENT
    """Its last slice, or the step itself."""


class ModelScheduler(BaseScheduler):
    def __init__(self, instance: Instance, setting: Setting) -> None:
        super().__init__(instance, setting)
        self._options = options = Options.read(setting.options)
        # An engine of unknown cache may have none, or bill by the token.
        self._slices = bool(instance.cache_tokens and options.slicing)
        self._yields = bool(instance.cache_tokens and options.yielding)
        ranked = bool(instance.hints and options.lifetime)
        self._refreshes = bool(instance.cache_tokens and options.refreshing and not ranked)
        self._slots = Slots(instance.slots, setting.weights)
        self._cache = ShadowCache(instance, ranked)
        self._engine = Engine()
        self._fit = self._engine.fit
        self._plan, self._last_load = PoolPlan(), Load(instance.name)
        self._paced: list[Job] = []
        """They have a slot and have not been sent, youngest turn first."""
        self._young: dict[Job, None] = {}
        """The running jobs of young turns."""
        self._warming: dict[int, _Request] = {}
        """By the `id` of the order, since two may be equal."""
        self._refreshing = 0
        self._leaving: dict[Job, str] = {}
        self._peers: Mapping[str, Load] = {}
        self._jobs, self._jobs_k, self._reviewed_s = 0, 0.0, -inf
        self._token_s, self._slowness = Mean(10, 0.02), Mean(10, 1.0)
        self._predicted, self._observed = Mean(200), Mean(200)
        self._prefill, self._recompute = Rate(8.0), Rate(30.0)

    def on_directive(self, directive: Directive, now: float) -> None:
        if plan := directive.pools.get(self.instance.pool):
            self._plan = plan
            self._fit.follow(plan.costs)

    def on_advice(
        self, chat: str, advice: Advice, transcript: Transcript | None, now: float
    ) -> None:
        if self._options.lifetime and advice.release:
            self._cache.release(chat)
        elif self._options.lifetime:
            self._cache.advise(chat, advice, now)

    def enqueue(self, job: Job, now: float) -> None:
        cache, transcript, costs = self._cache, job.transcript, self._fit.costs
        assert job.chat is not None and transcript is not None
        context, declined = cache.find(job.chat, transcript), job.notes is not None
        k = context.k + (transcript.sizes[-1] - context.size) * costs.k_per_byte + 1e-6
        done_k = cache.whole(min(cache.cached_k(context, transcript), k))
        idle = context.used_s, context.rank
        job.notes = _Request(context, transcript, k, done_k, now, idle, sliced=self._slices)
        self._jobs, self._jobs_k = self._jobs + 1, self._jobs_k + k
        cache.pin(context)
        cache.advise(job.chat, None, now)
        if not self._options.priority:
            job.hint.length = Length.UNKNOWN
        if not declined and (peer := self._better_peer(job)):
            self._leaving[job] = peer
        elif self._slots.take(job, now):
            self._admit(job, now)
        else:
            self._slots.wait(job, now + self._urgency(job) - 30 / job.hint.width)

    def remove(self, job: Job, now: float) -> None:
        if job in self._paced:
            self._paced.remove(job)
            self._slots.release(job, None)
        elif not self._leaving.pop(job, None):
            self._slots.withdraw(job)
        self._forget(job, now)

    def next_job(self, now: float) -> Job | None:
        while job := self._slots.next(now):
            self._admit(job, now)
        self.wake_s = None
        if not self._paced:
            return None
        costs, (slack_s, frail_s) = self._fit.costs, self._frailest(now)
        for job in self._paced:
            request: _Request = job.notes
            if request.slicing:
                continue
            todo_s, intake_s = (
                costs.prefill(request.done_k, request.k),
                costs.request(request.done_k),
            )
            slice_s = request.stride * max(SLICE_REQUESTS * intake_s, SLICE_MIN_S)
            large = request.sliced and todo_s > 1.5 * slice_s
            queues = large and self._engine.owed_s > SERIAL * slice_s
            sliced = large and (queues or now < request.yields_until_s + WHOLE * todo_s)
            harms = self._engine.owed_s + intake_s + (slice_s if sliced else todo_s) > slack_s
            harms = harms and job.hint.floor_s + todo_s + 0.1 > OLDER * frail_s
            yields = queues or (harms and now < request.yields_until_s)
            if yields and now < request.sent.at_s + STILL_S:
                self.wake_s = now + POLL_S
                continue
            # Smith's rule: the least work goes first, weighted by how much its turn can bear.
            job.engine_priority = round(log2(1 + 10 * todo_s * self._urgency(job)))
            if job.hint.floor_s < YOUNG_S and self._plan.paced and self._yields:
                self._young[job] = None
            if sliced:
                self._slice(request, slice_s, job.engine_priority, now)
            else:
                self._paced.remove(job)
                request.sent = self._engine.send(request.done_k, request.k, True, now)
                return job
        return None

    def finished(self, job: Job, result: Result | None, now: float) -> None:
        request: _Request = job.notes
        context, transcript, costs = request.context, request.transcript, self._fit.costs
        self._engine.ended(request.sent, now)
        timing = result.timing if result and result.status is OK else None
        if timing:
            k, tokens = timing.prompt_tokens / 1000 or request.k, max(timing.output_tokens, 0)
            cached_k = self._check(request, timing)
            self._fit.count(k, transcript.sizes[-2])
            lost_s = costs.prefill(cached_k, self._cache.whole(context.prompt_k))
            timing.recompute_s = min(lost_s, timing.service_s)
            context.count, context.digest = len(transcript) - 1, transcript.digests[-2]
            context.size, context.prompt_k, context.k = transcript.sizes[-1], k, k + tokens / 1000
            context.used_s = now
            self._cache.fill(context, transcript, context.k)
            self._cache.advise(context.chat, None, now)
            if tokens > 20 and (decode_s := timing.service_s - costs.prefill(cached_k, k)) > 0:
                self._token_s.add(decode_s / tokens)
                self._slowness.add(decode_s / tokens / (costs.step_s + costs.decode(k)))
        self._slots.release(job, timing.service_s if timing else None)
        self._forget(job, now)

    def orders(self, now: float) -> Sequence[CacheOrder]:
        cache = self._cache
        most = (
            1 if self.instance.host_cache_tokens else REFRESHES_MAX
        )  # A tier loads one at a time.
        while self._refreshes and self._refreshing < min(most, self._slots.free):
            if not (context := cache.to_refresh(now)):
                break
            assert context.transcript is not None
            done_k = cache.whole(min(context.held_k, context.k - 0.001))
            if done_k > 0:
                transcript = context.transcript.prefix(context.count + 1)
                idle = context.used_s, context.rank
                self._refreshing += 1
                self._warm(
                    _Request(context, transcript, context.k, done_k, now, idle), done_k, 0, now
                )
        if not cache.orders:
            return ()
        orders, cache.orders = cache.orders, []
        return orders

    def warmed(self, order: Warm, result: Result, now: float) -> None:
        request, timing = self._warming.pop(id(order)), result.timing
        self._refreshing -= not request.slicing
        request.slicing = False
        self._cache.unpin(request.context, now)
        self._engine.ended(request.sent, now)
        if result.status is not OK or not timing.prompt_tokens:
            request.sliced = False
            return
        first, reached_k = request.idle, self._cache.whole(timing.prompt_tokens / 1000)
        cached_k = self._check(request, timing)
        # Slices are of use only while each goes further, and finds the last one's work.
        request.sliced = reached_k > request.done_k and bool(first or 2 * cached_k > request.done_k)
        # It may be cached after all, as a fork is, or the engine be faster than we have yet learnt.
        haste = self._fit.costs.prefill(request.done_k, reached_k) / (
            now - request.sent.at_s + 1e-6
        )
        request.stride = min(haste, 4 * request.stride) if haste > 2 else 1.0
        if reached_k <= request.done_k:  # The prompt is shorter than its bytes had suggested.
            request.k = timing.prompt_tokens / 1000
        request.done_k = min(reached_k, request.k)

    def load(self, now: float) -> Load:
        cache, slots, fit = self._cache, self._slots, self._fit
        self._engine.advance(now)
        slots.review(now)
        if self._leaving:
            self.offers({}, now)
        if now >= self._reviewed_s + REVIEW_S:
            self._reviewed_s = now
            cache.review(fit.costs, now)
        settled = fit.samples >= SETTLED
        if self._reviewed_s == now or fit.samples < 5 * SETTLED:
            self._engine.review()
        self._last_load = Load(
            self.instance.name,
            running=self.instance.slots - slots.free,
            queued=slots.queued,
            cache_fill=cache.working_k / cache.capacity_k if self.instance.cache_tokens else 0.0,
            prefill_busy=self._prefill.update(now),
            hit_rate_predicted=self._predicted.value,
            hit_rate_observed=self._observed.value,
            pace=fit.pace if settled else 0.0,
            pace_doubt=1.1,
            contexts=cache.working,
            backlog_s=self._backlog_s(),
            costs=fit.costs if settled else None,
            slowness=self._slowness.value,
            token_s=self._token_s.value,
            decode_s=self._decode_s(),
            cache_k=cache.capacity_k if self.instance.cache_tokens else 0.0,
            evict_age_s=cache.evict_age_s,
            recompute=self._recompute.update(now),
        )
        return self._last_load

    def offers(self, peers: Mapping[str, Load], now: float) -> Sequence[tuple[Job, str]]:
        self._peers = peers
        if not self._leaving:
            return ()
        leaving, self._leaving = self._leaving, {}
        for job, peer in leaving.items():
            self._forget(job, now)
            if peer in peers:
                self._cache.advise(job.notes.context.chat, _LEFT, now)
            else:
                self.enqueue(job, now)
        return [(job, peer) for job, peer in leaving.items() if peer in peers]

    def accepts(self, job: Job, now: float) -> bool:
        return self._slots.has_room(job)

    def check_invariants(self) -> None:
        self._cache.check_invariants()
        slots = self._slots
        assert self._jobs == self.instance.slots - slots.free + slots.queued + len(self._leaving)

    def _urgency(self, job: Job) -> float:
        return min(job.hint.floor_s, YOUNG_S) * self._options.priority

    def _admit(self, job: Job, now: float) -> None:
        """It has a slot. It may wait twice as long as the shortest reply would take here, which
        keeps it within three times its service time. One with much new text is not short."""
        request: _Request = job.notes
        reply_s = self._plan.short_reply_tokens * self._token_s.value
        request.yields_until_s = inf if job.hint.new_s > SHORT_S else request.came_s + DUE * reply_s
        request.context.used_s, request.sent = now, Sent(now)
        self._cache.fill(request.context, request.transcript, request.k)
        unfinished_k = request.k - self._cache.block_k  # The last block is always computed again.
        extra_s = self._fit.costs.prefill(request.done_k, unfinished_k) - job.hint.new_s
        self._recompute.add(max(extra_s, 0.0))
        self._paced.append(job)
        self._paced.sort(key=self._urgency)

    def _frailest(self, now: float) -> tuple[float, float]:
        """The least slack among the young turns that the engine is working for, and that turn's
        floor. Slack is what a turn may still lose before it is slower than the fleet's tokens."""
        least, costs, target = (inf, inf), self._fit.costs, max(CALM, TARGET * self._plan.slowness)
        self._engine.advance(now)
        for job in list(self._young):
            request: _Request = job.notes
            decodes = bool(request.sent.decoding_k)
            tokens = (self._engine.steps - request.sent.before.steps) * decodes
            floor_s = job.hint.floor_s + costs.alone(request.k, 0.0, tokens)
            if floor_s >= YOUNG_S or costs.stall < STALL_MIN:
                del self._young[job]
            elif decodes or request.slicing:
                age_s = job.hint.age_s + now - request.came_s
                least = min(least, (target * floor_s - age_s - AHEAD_S, floor_s))
        return least

    def _slice(self, request: _Request, slice_s: float, priority: int, now: float) -> None:
        cache, done_k = self._cache, request.done_k
        more_k = slice_s / self._fit.costs.prefill(done_k, done_k + 1)
        more_k *= slice_s / self._fit.costs.prefill(done_k, done_k + more_k)
        request.slicing = True
        self._warm(request, done_k + max(cache.whole(more_k), cache.block_k), priority, now)

    def _warm(self, request: _Request, end_k: float, priority: int, now: float) -> None:
        """It ends just past a block's end, since an engine always computes the last token."""
        transcript = request.transcript
        size = transcript.sizes[-1] * (end_k + self._cache.block_k / 16) / request.k
        cut = Cut(round(end_k * 1000) + 1, int(size) + 1)
        order = Warm(request.context.chat, transcript, priority, cut)
        self._warming[id(order)] = request
        self._cache.pin(request.context)
        self._cache.orders.append(order)
        request.sent = self._engine.send(request.done_k, end_k, False, now)

    def _check(self, request: _Request, timing: Timing) -> float:
        """Learn from a reply. Returns how much of its prompt was cached."""
        cache, k = self._cache, timing.prompt_tokens / 1000
        cached_k = min(
            request.done_k if timing.cached_tokens < 0 else timing.cached_tokens / 1000, k
        )
        self._prefill.add(self._fit.costs.prefill(cached_k, k))
        if request.idle is not None and timing.cached_tokens >= 0 and k:
            self._predicted.add(min(request.done_k / k, 1.0))
            self._observed.add(cached_k / k)
            self._recompute.add(self._fit.costs.prefill(cached_k, min(request.done_k, k)))
            cache.check(request.context, request.done_k, cached_k, request.idle[0])
        first, request.idle = request.idle, None
        # A first slice is also tokenised, and an idle context may be loaded from the host tier.
        loaded = first and self.instance.host_cache_tokens and request.came_s > first[0] + YOUNG_S
        if k and timing.output_tokens > bool(first) and not loaded:
            self._engine.note(request.sent, cached_k, k, timing.output_tokens)
        return cached_k

    def _forget(self, job: Job, now: float) -> None:
        self._young.pop(job, None)
        self._jobs, self._jobs_k = self._jobs - 1, self._jobs_k - job.notes.k
        self._cache.unpin(job.notes.context, now)

    def _decode_s(self) -> float:
        costs = self._fit.costs
        return costs.decode_s * self._jobs + costs.decode_s_per_k * max(self._jobs_k, 0.0)

    def _backlog_s(self) -> float:
        prefill = self._fit.costs.prefill
        return self._engine.owed_s + sum(prefill(j.notes.done_k, j.notes.k) for j in self._paced)

    def _better_peer(self, job: Job) -> str | None:
        """Only a job that is badly placed here is worth comparing."""
        request, costs, mine = job.notes, self._fit.costs, self._last_load
        lost = costs.prefill(request.done_k, request.context.prompt_k) > LOST_S
        waits = not self._slots.free or mine.backlog_s > 2 * SHORT_S
        may_move = job.movable and not job.moves and self._options.migration and self._peers
        if not (may_move and (lost or waits or mine.instance in self._plan.slow)):
            return None
        mine = replace(
            mine, running=self.instance.slots - self._slots.free, queued=self._slots.queued
        )
        kept_s = costs.prefill(self._cache.common_k(request.transcript), request.done_k)
        return better_peer(mine, self._peers.values(), self._plan, self.instance.slots, kept_s)
