"""A model server's scheduler.

A job with much to prefill is cold, and is sliced in its turn. Then, like any other, it waits
for a slot and for the `Pacer`. So cold work goes last, and thrash cannot feed itself.
"""

from collections.abc import Mapping, Sequence
from copy import copy
from math import inf

from msgspec.structs import replace

from stoker.policy.base import BaseScheduler
from stoker.policy.default import bequest
from stoker.policy.default.estimates import Mean, Rate
from stoker.policy.default.fit import SETTLED, Engine, Sent
from stoker.policy.default.moves import better_peer, is_crowded
from stoker.policy.default.options import Options
from stoker.policy.default.pacing import AHEAD_S, LANE_SLICES, PacedRequest, Pacer
from stoker.policy.default.shadow import ShadowCache
from stoker.policy.default.slots import Slots
from stoker.policy.default.tariff import LOOK_TOKENS, Tariff
from stoker.policy.interface import CacheOrder, Cut, Job, Setting, Warm
from stoker.policy.queues import KeyedHeap
from stoker.protocol.outcomes import OK, Result, Timing
from stoker.protocol.signals import Advice, Directive, Hint, Instance, Length, Load
from stoker.protocol.transcript import Transcript

HEAD_START_S = 30.0
"""Shared among a turn's outstanding steps, since the whole turn waits for its last ones."""
REVIEW_S = 2.0
"""Ranking every chat is too dear for each tick, and ranks change more slowly than this."""
LOOK_S = 1.0
"""How often replies are looked at. One that has taken longer to interrupt goes on here."""
REFRESHES_MAX = 6
"""At once. A host tier loads one context at a time, and steps wait behind it, so it gets one."""
LOADED_S = 20.0
"""A context that has been idle for longer may have to be loaded from the host tier."""
FEW = 2
"""With more cold jobs than this, one that went whole would make more steps late than it saved."""
LATE_S, SETBACK_MAX_S = 1.0, 120.0
"""A step that has queued so long is likely to be late, and is set back by half its turn's time."""
PAUSING_SETBACK_MAX_S = 10.0
"""Where agents can pause, pauses take the lasting waits, and no turn should stand still long."""
PASS_ON_S, MOVES_MAX = 0.6, 3
"""With a store, one that has queued so long goes to any peer that has room."""
LULL_WAIT_S = 10.0
"""A slice waits no longer for the engine to catch up, since smaller prompts may never let it."""
COLD_S = 150.0
"""After so long, no newer prompt passes a cold job, and its slices yield to no young turn."""
PRICED_COLD_S, WHOLE_S, BEHIND_S = 15.0, 30.0, 90.0
"""The same where steps have prices. After the second time it goes whole, since dear steps have
left its server by then, unless so much prefill waits there that all warm steps would be late."""
REPLY_TOKENS = 200
"""A shorter reply counts for less in the time of a token, since more of its own is waiting."""
KIN_MAX = 32
"""So many of the newest cold jobs are checked for a shared prefix."""
_LEFT = Advice(ranks=((0.0, 0.0),), working=False)


class ModelScheduler(BaseScheduler):
    """A job's notes are its `PacedRequest`."""

    def __init__(self, instance: Instance, setting: Setting) -> None:
        super().__init__(instance, setting)
        self._options = options = Options.read(setting.options)
        own = bool(instance.cache_tokens)  # Any other engine may be a hosted API.
        ranked = bool(instance.hints and options.lifetime)
        self._slices = own and bool(options.slicing)
        self._interrupts = bool(options.migration and options.interrupting)
        self._refreshes_left = 0
        if own and options.refreshing and not ranked:
            loads = instance.host_cache_tokens or instance.store_tokens
            self._refreshes_left = 1 if loads else REFRESHES_MAX
        self._slots = Slots(instance.slots, setting.weights)
        self._cache = ShadowCache(instance, ranked)
        self._engine = Engine()
        self._fit = self._engine.fit
        self._pacer = Pacer(
            self._engine, instance.cache_tokens / 1000, own and bool(options.yielding)
        )
        self._cold: KeyedHeap[Job] = KeyedHeap()
        self._ready: dict[Job, float] = {}
        """Those that have a slot, and when each next asks the `Pacer`."""
        self._fresh: dict[Job, None] = {}
        """Those that wait for a slot or for slices, and can still be on time."""
        self._leaving: dict[Job, str] = {}
        self._moving: dict[Job, str] = {}
        self._asked: dict[Job, str] = {}
        """Running jobs that are to be interrupted, and those that the controller was told of."""
        self._slicing: dict[PacedRequest, Job] = {}
        """The slices that are in the engine."""
        self._running: dict[PacedRequest, Job] = {}
        self._warming: dict[int, PacedRequest] = {}
        """By the `id` of the order, since two may be equal."""
        self._peers: Mapping[str, Load] = {}
        self._last_load = Load(instance.name)
        self._tariff = Tariff(instance, self._engine)
        self._jobs, self._jobs_k, self._reviewed_s, self._looked_s = 0, 0.0, -inf, -inf
        self._token_s, self._slowness = Mean(10, 0.02), Mean(10, 1.0)
        self._predicted, self._observed = Mean(200), Mean(200)
        self._prefill, self._recompute = Rate(8.0), Rate(30.0)

    def on_directive(self, directive: Directive, now: float) -> None:
        if plan := directive.pools.get(self.instance.pool):
            self._pacer.plan = self._tariff.plan = plan
            self._fit.follow(plan.costs)
            self._fit.pace.probes.judged(plan.slow.get(self.instance.name, 1.0), now)
            self._fit.sees_prefills = not plan.shared
            self._cache.follow(plan)

    def on_advice(
        self, chat: str, advice: Advice, transcript: Transcript | None, now: float
    ) -> None:
        if self._options.lifetime and advice.release:
            self._cache.release(chat, advice.moved)
        elif self._options.lifetime:
            self._cache.advise(chat, advice, now)

    def enqueue(self, job: Job, now: float) -> None:
        cache, transcript, hint = self._cache, job.transcript, job.hint
        assert job.chat is not None and transcript is not None
        context, declined = cache.find(job.chat, transcript, job.cache_salt), job.notes is not None
        k = context.size_k(transcript, self._fit.costs.k_per_byte) + job.made_tokens / 1000
        is_kept = job.made_tokens and (declined or self._pacer.plan.shared)
        done_k = k if is_kept else cache.cached_k(context, transcript)
        if hint.outlook:
            done_k = max(done_k, hint.outlook.stored_k)
            hint.outlook.stored_k = done_k  # A peer would not know these.
            if context.count and not declined:
                hint.outlook.kept = bool(context.held_k)
        if declined and job.made_tokens:
            hint.age_s += now - job.notes.came_s
        done_k = cache.whole(min(done_k, k))
        due_s = self._pacer.due_s(hint, self._token_s.value, now)
        job.notes = PacedRequest(context, transcript, hint, k, done_k, now, context.used_s, due_s)
        job.notes.may_slice, job.notes.sent = self._slices and not job.made_tokens, Sent(now)
        job.notes.made = job.made_tokens
        job.notes.shared = len(context.heads) if context.held_k else 0
        self._jobs, self._jobs_k = self._jobs + 1, self._jobs_k + k
        cache.pin(context)
        cache.advise(job.chat, None, now)
        if not self._options.priority:
            hint.length = Length.UNKNOWN
        if hint.outlook:
            context.shared_k = max(hint.outlook.shared_k, cache.common_k(context))
            self._tariff.add(job.notes)
        probes = self._fit.pace.probes
        if probes.left and not context.count:  # A chat that has been here is not used twice.
            probes.took(now)
            self._queue(job, now)
        elif peer := self._asked.pop(job, None) if declined else self._better_peer(job):
            self._leaving[job] = peer
        else:
            self._queue(job, now)

    def remove(self, job: Job, now: float) -> None:
        if job in self._ready:
            del self._ready[job]
            self._slots.release(job, None)
        elif job in self._leaving:
            del self._leaving[job]
        elif not self._cold.discard(job):
            self._slots.withdraw(job)
        self._forget(job, now)

    def next_job(self, now: float) -> Job | None:
        pacer, self.wake_s = self._pacer, None
        while self._cold and len(self._slicing) < pacer.window(now) and self._serve_cold(now):
            pass
        while job := self._slots.next(now):
            self._ready[job] = now
            self._fresh.pop(job, None)
        for job, look_s in self._ready.items():
            request: PacedRequest = job.notes
            if now >= look_s:
                if not pacer.yields(request, pacer.todo_s(request), now):
                    del self._ready[job]
                    job.engine_priority = self._send(request, request.k, True, now)
                    self._running[request] = job
                    if job.hint.outlook and self._interrupts:
                        job.interruptible, request.look_at = True, request.made + LOOK_TOKENS
                    self._share(request, now)
                    return job
                self._ready[job] = look_s = now + AHEAD_S
            self.wake_s = min(self.wake_s or inf, look_s)
        return None

    def finished(self, job: Job, result: Result | None, now: float) -> None:
        request: PacedRequest = job.notes
        context, transcript, costs = request.context, request.transcript, self._fit.costs
        self._engine.ended(request.sent, now)
        timing = result.timing if result and result.status is OK else None
        if timing:
            k, tokens = timing.prompt_tokens / 1000 or request.k, max(timing.output_tokens, 0)
            cached_k = self._learn(request, timing)
            self._fit.count(k - job.made_tokens / 1000, transcript.sizes[-2])
            lost_s = costs.prefill(cached_k, self._cache.whole(context.prompt_k))
            timing.recompute_s = min(lost_s, timing.service_s)
            self._cache.answered(context, transcript, k, tokens / 1000, now)
            if tokens > 20 and (decode_s := timing.service_s - costs.prefill(cached_k, k)) > 0:
                weight = min(tokens / REPLY_TOKENS, 1.0)
                self._token_s.add(decode_s / tokens, weight)
                self._slowness.add(decode_s / tokens / (costs.step_s + costs.decode(k)), weight)
        self._slots.release(job, timing.service_s if timing else None)
        self._forget(job, now)

    def orders(self, now: float) -> Sequence[CacheOrder]:
        cache = self._cache
        while self._refreshes_left and self._refreshes_pay() and (context := cache.to_refresh(now)):
            k, whole = context.k or context.held_k, context.transcript
            if whole and (done_k := cache.whole(min(context.held_k, k - 0.001))) > 0:
                transcript = whole.prefix(context.count + 1 if context.count else len(whole))
                request = PacedRequest(context, transcript, Hint(), k, done_k, now, context.used_s)
                request.sent = self._engine.send(done_k, done_k, False, now)
                if len(self._slicing) == LANE_SLICES:
                    request.behind = list(self._slicing)[1]
                self._refreshes_left -= 1
                self._warm(request, done_k, 0)
        if not cache.orders:
            return ()
        orders, cache.orders = cache.orders, []
        return orders

    def warmed(self, order: Warm, result: Result, now: float) -> None:
        piece = self._warming.pop(id(order))
        self._engine.ended(piece.sent, now)
        self._pacer.forget(piece)
        self._cache.unpin(piece.context, now)
        helped = result.status is OK and self._sliced(piece, result.timing, now)
        if (job := self._slicing.pop(piece, None)) is None:
            self._refreshes_left += 1
            if piece.behind:
                self._pacer.refreshed(piece.behind in self._slicing, now)
            return
        request: PacedRequest = job.notes
        request.slices -= 1
        request.may_slice &= helped
        request.done_k, request.stride = max(request.done_k, piece.done_k), piece.stride
        if self._cold.discard(job):
            self._queue(job, now)
        self._share(request, now)

    def load(self, now: float) -> Load:
        cache, slots, fit = self._cache, self._slots, self._fit
        self._engine.advance(now)
        slots.review(now)
        if self._leaving:  # Its last peer has gone, so nobody asks.
            self.offers({}, now)
        if self._fresh and self._pacer.plan.shared and self._options.migration:
            self._pass_on_waiting(now)
        self._set_back(now)
        for job in list(self._cold)[-1:]:  # A peer may have come back, or caught up.
            if not job.notes.slices and (peer := self._better_peer(job)):
                self._cold.discard(job)
                self._leaving[job] = peer
        if now >= self._reviewed_s + REVIEW_S:
            self._reviewed_s = now
            cache.review(fit.costs, now)
        if self._reviewed_s == now or fit.samples < 5 * SETTLED:
            self._engine.review()
        self._tariff.review(now)
        if self._tariff.requests:
            self._look_at_replies(now)
            # Hosts fill servers to the brim, so this must be fresh.
            cache.pinned_k = self._tariff.memory_k()
        settled, own = fit.samples >= SETTLED, bool(self.instance.cache_tokens)
        self._last_load = Load(
            self.instance.name,
            running=self.instance.slots - slots.free,
            queued=slots.queued + len(self._cold),
            cache_fill=own * cache.working_k / cache.capacity_k,
            prefill_busy=min(self._prefill.update(now), 1.0),
            hit_rate_predicted=self._predicted.value,
            hit_rate_observed=self._observed.value,
            pace=settled * fit.pace.value,
            probes=fit.pace.probes.wanted(self._jobs),
            pace_doubt=1.1,
            contexts=cache.working,
            backlog_s=self._backlog_s(),
            costs=fit.costs if settled else None,
            slowness=self._slowness.value,
            token_s=self._token_s.value,
            decode_s=self._jobs and self._jobs * fit.costs.decode(self._jobs_k / self._jobs),
            cache_k=own * cache.capacity_k,
            evict_age_s=cache.evict_age_s,
            recompute=self._recompute.update(now),
            memory_fill=1000 * cache.pinned_k / self.instance.cache_tokens if own else 0.0,
            price=self._tariff.total,
            stored_k=cache.stored_k,
            kept_k=cache.kept_k,
        )
        return self._last_load

    def offers(self, peers: Mapping[str, Load], now: float) -> Sequence[tuple[Job, str]]:
        self._peers = peers
        if self._moving:
            moving, self._moving = self._moving, {}
            self._asked |= moving
            return [*moving.items(), *self.offers(peers, now)]
        if not self._leaving:
            return ()
        leaving, self._leaving = self._leaving, {}
        for job, peer in leaving.items():
            if peer in peers:
                self._forget(job, now)
                self._cache.advise(job.notes.context.chat, _LEFT, now)
                if self._pacer.plan.shared:
                    self._cache.release(job.notes.context.chat, moved=True)
            else:
                self._queue(job, now)
        return [(job, peer) for job, peer in leaving.items() if peer in peers]

    def accepts(self, job: Job, now: float) -> bool:
        return self._slots.has_room(job) and not self._cold

    def bequeath(self, now: float) -> bytes:
        return bequest.pack(self._cache.held(), now)

    def inherit(self, knowledge: bytes, now: float) -> None:
        for context in bequest.unpack(knowledge):
            self._cache.adopt(context, now)

    def check_invariants(self) -> None:
        self._cache.check_invariants()
        waiting = self._slots.queued + len(self._cold) + len(self._leaving)
        assert self._jobs == self.instance.slots - self._slots.free + waiting

    def _backlog_s(self) -> float:
        return self._engine.owed_s + sum([self._pacer.todo_s(job.notes) for job in self._cold])

    def _refreshes_pay(self) -> bool:
        """A refresh blocks a host tier's one loader, which pays only if a miss could ruin a turn.
        With a store, most steps load anyway."""
        plan = self._pacer.plan
        return plan.shared or (self._slots.free > 0 and (plan.paced or not self._cache.tiered))

    def _queue(self, job: Job, now: float) -> None:
        request: PacedRequest = job.notes
        from_s, width = request.came_s + request.setback_s, max(job.hint.width, 1)
        if request.slices or self._pacer.slice_s(request):
            kin = 1 if request.context.count else width  # They wait for the same prefix.
            due_s = from_s + self._pacer.weighted_s(request) / kin
            cold_s = PRICED_COLD_S if job.hint.outlook else COLD_S
            self._cold.put(job, min(due_s, request.came_s + cold_s))
        elif self._slots.take(job, now):
            self._ready[job] = now
            self._fresh.pop(job, None)
            return
        else:
            lead_s = HEAD_START_S / width - self._pacer.weighted_s(request)
            if request in self._tariff.requests:
                lead_s = self._tariff.lead_s(request)
            self._slots.wait(job, from_s - lead_s * self._options.priority)
        if not request.setback_s and self._options.priority:
            self._fresh[job] = None

    def _pass_on_waiting(self, now: float) -> None:
        """A host prices the mean wait for a slot, but others may keep passing this step."""
        for job in [job for job in self._fresh if now > job.notes.came_s + PASS_ON_S]:
            request: PacedRequest = job.notes
            waits = not (job in self._cold or job in self._leaving)
            if waits and job.movable and job.hint.outlook and job.moves < MOVES_MAX:
                common_k = self._cache.common_k(request.context)
                if peer := self._tariff.peer_with_room(request, self._peers, common_k):
                    self._slots.withdraw(job)
                    self._leaving[job] = peer

    def _set_back(self, now: float) -> None:
        """In a lasting queue every step would be late. So those that are late already let the
        others pass, for as long as their turns can bear."""
        late_s = now - LATE_S * self._slowness.value
        for job in [job for job in self._fresh if job.notes.came_s < late_s]:
            if not job.notes.slices and job not in self._leaving:
                del self._fresh[job]
                length_s = job.hint.floor_s + job.hint.rest_s + 1
                pausing = self._pacer.plan.pausing or self._pacer.plan.lane_fill
                most_s = PAUSING_SETBACK_MAX_S if pausing else SETBACK_MAX_S
                job.notes.setback_s = min(length_s * self._slowness.value / 2, most_s)
                if not self._cold.discard(job):
                    self._slots.withdraw(job)
                self._queue(job, now)

    def _share(self, request: PacedRequest, now: float) -> None:
        """Cold jobs need not prefill the first messages that this request has just brought."""
        if (heads := len(request.context.heads)) > request.shared:
            request.shared = heads
            for job in list(self._cold)[-KIN_MAX:]:
                other: PacedRequest = job.notes
                done_k = self._cache.whole(self._cache.cached_k(other.context, other.transcript))
                if done_k > other.done_k and not other.slices:
                    other.done_k = min(done_k, other.k)
                    self._cold.discard(job)
                    self._queue(job, now)

    def _serve_cold(self, now: float) -> bool:
        """Returns whether a slice was sent."""
        pacer, engine, job = self._pacer, self._engine, self._next_cold()
        if job is None:
            return False
        request: PacedRequest = job.notes
        engine.advance(now)
        slice_s, is_lane = pacer.slice_s(request), self._fit.costs.is_lane
        is_busy = not is_lane and engine.owed_s > slice_s and now < request.sent.at_s + LULL_WAIT_S
        may_yield = now < request.came_s + COLD_S
        waits = slice_s and (is_busy or (may_yield and pacer.yields(request, slice_s, now)))
        if not waits and slice_s and (is_lane or not self._goes_whole(request, now)):
            self._slice(job, slice_s, now)
            return True
        if not waits:
            request.may_slice = False
            self._cold.discard(job)
            self._queue(job, now)
        self.wake_s = now + AHEAD_S
        return False

    def _next_cold(self) -> Job | None:
        """One that has sent all its slices only waits for their answers."""
        if not self._slicing:
            return self._cold.peek()[1]
        jobs = (it for it in self._cold if not it.notes.slices or self._pacer.slice_s(it.notes))
        return min(jobs, key=self._cold.key, default=None)

    def _slice(self, job: Job, slice_s: float, now: float) -> None:
        request: PacedRequest = job.notes
        cache, costs, piece, from_k = self._cache, self._fit.costs, copy(request), request.asked_k
        more_k = slice_s / costs.prefill(from_k, from_k + 1)
        more_k *= slice_s / costs.prefill(from_k, from_k + more_k)
        end_k = from_k + max(cache.whole(more_k), cache.block_k)
        piece.done_k, piece.slices, piece.goes_last = from_k, 0, costs.is_lane
        self._slicing[piece] = job
        self._warm(piece, end_k, self._send(piece, end_k, False, now))
        request.sent, request.idle_since_s, request.sliced_k = piece.sent, None, end_k
        request.slices += 1

    def _goes_whole(self, request: PacedRequest, now: float) -> bool:
        if request.hint.outlook and now > request.came_s + WHOLE_S:
            return self._last_load.backlog_s < BEHIND_S
        return self._pacer.is_overdue(request, now) and len(self._cold) <= FEW

    def _send(self, request: PacedRequest, end_k: float, decodes: bool, now: float) -> int:
        """Returns its priority in the engine."""
        self._cache.fill(request.context, request.transcript, end_k, request.k, now)
        request.sent = self._engine.send(request.done_k, end_k, decodes, now)
        self._pacer.protect(request)
        return self._pacer.priority(request) if self._options.priority else 0

    def _warm(self, request: PacedRequest, end_k: float, priority: int) -> None:
        """It ends just past a block's end, since an engine always computes the last token."""
        size = request.transcript.sizes[-1] * (end_k + self._cache.block_k / 16) / request.k
        cut = Cut(round(end_k * 1000) + 1, int(size) + 1)
        order = Warm(request.context.chat, request.transcript, priority, cut)
        self._warming[id(order)] = request
        self._cache.pin(request.context)
        self._cache.orders.append(order)

    def _sliced(self, request: PacedRequest, timing: Timing, now: float) -> bool:
        """Slices are of use only while each goes further, and finds the last one's work."""
        first, done_k, context = request.idle_since_s is not None, request.done_k, request.context
        cached_k = self._learn(request, timing)
        request.done_k = self._cache.whole(timing.prompt_tokens / 1000)
        # It may be cached after all, as a fork is, or the engine be faster than we have yet learnt.
        haste = request.sent.prefill_s / (now - request.sent.at_s + 1e-6)
        request.stride = min(haste, 4 * request.stride) if haste > 2 else 1.0
        if request.done_k <= done_k:
            request.done_k = request.k  # The prompt was shorter than its bytes had suggested.
        elif first and request.hint.outlook and cached_k >= request.done_k > context.shared_k:
            # A store loses a context all but at once, so it has the rest too.
            request.done_k = max(request.done_k, self._cache.whole(request.hint.outlook.known_k))
        return first or 2 * cached_k > done_k

    def _learn(self, request: PacedRequest, timing: Timing) -> float:
        """Returns how much of the prompt was cached."""
        prefill, k, told = (
            self._fit.costs.prefill,
            timing.prompt_tokens / 1000,
            timing.cached_tokens,
        )
        cached_k = min(request.done_k if told < 0 else told / 1000, k)
        since_s, request.idle_since_s = request.idle_since_s, None
        # However wrong the costs are, it took no longer than the whole request.
        self._prefill.add(prefill_s := min(prefill(cached_k, k), timing.service_s))
        # All that lies before its new text and its last, partial block is being done again.
        again_s = prefill(cached_k + self._cache.block_k, request.k) - request.hint.new_s
        self._recompute.add(min(max(again_s, 0.0), prefill_s))
        plain = timing.output_tokens > 0
        if since_s is not None:  # A first slice is also tokenised, and a context may be loaded.
            tiered = self.instance.host_cache_tokens or self._pacer.plan.shared
            loaded = tiered and request.came_s > since_s + LOADED_S
            plain = timing.output_tokens > 1 and not (loaded and cached_k)
            if k and told >= 0:
                self._predicted.add(min(request.done_k / k, 1.0))
                self._observed.add(cached_k / k)
                self._check(request, k, cached_k, since_s)
        if told >= 0:
            self._engine.computed(request.sent, cached_k, k)
        if k and told >= 0 and request.goes_last:
            self._engine.drained(request.sent, cached_k, k)
        elif k and plain:
            self._engine.note(request.sent, cached_k, k, timing.output_tokens)
        return cached_k

    def _check(self, request: PacedRequest, k: float, cached_k: float, idle_s: float) -> None:
        """Correct the picture of the cache by a context's first request since `idle_s`."""
        context, outlook = request.context, request.hint.outlook
        if not self._pacer.plan.shared:
            idle = idle_s, request.sent.at_s
            self._rebook(self._cache.check(context, request.done_k, cached_k, *idle))
        elif (kept := outlook.kept if outlook else True) is not None and not request.made:
            own_k = min(k, outlook.known_k if outlook else k) - context.shared_k
            self._cache.check_store(kept, own_k, cached_k - context.shared_k)

    def _rebook(self, emptied_s: float) -> None:
        """Requests that were sent as warm since then are cold, which hosts and peers must see."""
        for each in self._running if emptied_s > -inf else ():
            if each.idle_since_s is not None and each.idle_since_s < emptied_s <= each.sent.at_s:
                left_k = min(self._cache.common_k(each.context), each.done_k)
                more_s = self._fit.costs.prefill(left_k, each.done_k)
                each.done_k, each.sent = left_k, self._engine.underrated(each.sent, more_s)

    def _forget(self, job: Job, now: float) -> None:
        self._jobs, self._jobs_k = self._jobs - 1, self._jobs_k - job.notes.k
        self._pacer.forget(job.notes)
        if job.hint.outlook:
            self._tariff.remove(job.notes)
        self._running.pop(job.notes, None)
        if self._moving:
            self._moving.pop(job, None)
        self._fresh.pop(job, None)
        self._cache.unpin(job.notes.context, now)

    def _look_at_replies(self, now: float) -> None:
        if now < self._looked_s + LOOK_S or not self._peers:
            return
        self._looked_s, tariff = now, self._tariff
        self._asked.clear()
        for request, job in self._running.items():
            if job.interruptible and tariff.is_due(request):
                common_k = self._cache.common_k(request.context)
                mine = self._load_without(request)
                if peer := tariff.peer_for_rest(request, mine, self._peers, common_k):
                    self._moving[job] = peer

    def _load_without(self, request: PacedRequest) -> Load:
        others, others_k, costs = self._jobs - 1, self._jobs_k - request.k, self._pacer.plan.costs
        return replace(
            self._last_load, running=others, queued=0,
            price=max(self._tariff.total - self._tariff.requests[request], 0.0),
            decode_s=costs.decode_s * others + costs.decode_s_per_k * others_k,
            backlog_s=max(self._engine.owed_s, self._last_load.backlog_s),
        )  # fmt: skip

    def _better_peer(self, job: Job) -> str | None:
        """Only a job that is badly placed here is worth comparing."""
        request, plan, mine, slots = job.notes, self._pacer.plan, self._last_load, self._slots
        if not (self._peers and job.movable and self._options.migration) or job.moves:
            return None
        if request in self._tariff.requests:
            mine, common_k = self._load_without(request), self._cache.common_k(request.context)
            return self._tariff.cheaper_peer(request, mine, self._peers, common_k)
        lost = request.context.count or is_crowded(mine, self.instance.slots)
        cold = 2 * request.done_k < request.k and lost
        if slots.free and not cold and mine.instance not in plan.slow:
            return None
        kept_s = self._fit.costs.prefill(self._cache.common_k(request.context), request.done_k)
        mine = replace(mine, running=self._jobs - 1, queued=0)
        if plan.costs.is_lane:  # Its backlog comes and goes between two reports.
            mine.backlog_s = self._backlog_s() - (job in self._cold) * self._pacer.todo_s(request)
        return better_peer(mine, self._peers.values(), plan, self.instance.slots, kept_s)
