"""A model server that works in steps, as vLLM's scheduler does.

Each step gives one token to every request that decodes, the rest of its budget to prefills that
have begun, and what is then left to waiting requests. The step that ends a prefill gives the
reply's first token, and the reply's last token is never fed back. A request joins the queue after
the front end's delay, and its intake lengthens the first step that computes for it.

While nothing else happens, each decode step takes longer than the last by the same amount. So a
whole run of them is one event, which lasts until some request needs a block, ends or arrives. No
event visits the other decoders: they follow one count of steps.
"""

import heapq
from collections import Counter, deque
from collections.abc import Iterable, Sequence
from math import inf
from operator import attrgetter

from stoker.standins.blocks import RadixNode
from stoker.standins.core import DECODING, FINISHED, PREFILLING, EngineCore, EngineRequest
from stoker.standins.spec import ModelSpec
from stoker.standins.tiers import PooledTier, Tier


class BatchedServer(EngineCore):
    def __init__(self, spec: ModelSpec, shared: Tier | None = None) -> None:
        super().__init__(spec, shared)
        self._ms_s = spec.time_factor / 1000
        """What a millisecond of the spec takes here."""
        self._pool = shared if isinstance(shared, PooledTier) else None
        self._arriving: list[tuple[float, tuple[float, int], EngineRequest]] = []
        """A heap of the requests in the front end, by when they join the queue."""
        self._loading: deque[EngineRequest] = deque()
        """The first is being loaded from the host tier, and the others wait their turn."""
        self._loaded_s = inf
        self._prefilling: list[EngineRequest] = []
        self._chunks: dict[EngineRequest, range] = {}
        """The tokens that this step prefills."""
        self._budget = 0
        """The tokens left in the step that is being put together."""
        self._chunk_tokens = 0
        """The most that one prefill may take of them."""
        self._step_prefills_s = self._prefills_s = 0.0
        """What prefills and intakes add to this step, and have added to those that ended."""
        self._decoding: list[tuple[int, bool, int, EngineRequest]] = []
        """A heap: the count of steps at which each ends or needs another block, whether it is the
        latter, and the order in which they began."""
        self._decodes = 0
        self._steps = 0
        self._offsets = 0
        """The sum of the decoders' `offset`."""
        self._decoded_tokens = 0
        self._readers: Counter[int] = Counter()
        self._read: dict[EngineRequest, Sequence[int]] = {}
        self._reread_blocks = 0
        """Where that is cheaper: the decoders that read each block of a prompt, the blocks that
        each reads, and how many of those readings are not a block's first."""

        # The run of steps that is under way.
        self._run_steps = 0
        self._began_s = self._first_s = self._growth_s = 0.0
        self._ends_s = inf

    def slow_down(self, factor: float) -> None:
        super().slow_down(factor)
        self._ms_s *= factor

    @property
    def running(self) -> int:
        return len(self._prefilling) + len(self._decoding)

    @property
    def waiting(self) -> int:
        """As in vLLM, a request still waits while its blocks are loaded."""
        return len(self._queue) + len(self._loading)

    def generated_tokens(self, now: float) -> int:
        return self._decoded_tokens + self._steps_done(now) * len(self._decoding)

    def decoded_tokens(self, request: EngineRequest, now: float) -> int:
        length = request.length
        if request.computed >= length and request not in self._chunks:
            length = self._steps + self._steps_done(now) + request.offset + 1
        return length - request.prompt_tokens

    def decoded_s(self, request: EngineRequest, share: float, now: float) -> float:
        if request.phase is not DECODING:
            return now
        length, next_s = request.length, self.wake_s or now
        if request.computed >= length and request not in self._chunks:
            done = self._steps_done(now)
            length, next_s = self._steps + done + request.offset + 1, self._step_ends_s(done + 1)
        missing = request.prompt_tokens + int(request.reply_tokens * share) - length
        return next_s + (missing - 1) * self.spec.step_ms * self._ms_s if missing > 0 else now

    def advance(self, now: float) -> None:
        while (at := self.wake_s) is not None and at <= now:
            if at == self._loaded_s:
                self._end_load(at)
            elif at == self._ends_s:
                self._end_run(at)
            else:
                self._enqueue(heapq.heappop(self._arriving)[2])
            self._schedule(at)

    def abort(self, request: EngineRequest, now: float) -> None:
        self.advance(now)
        self._arriving = sorted(due for due in self._arriving if due[2] is not request)
        super().abort(request, now)

    def _receive(self, request: EngineRequest, now: float) -> None:
        request.service_s = self.spec.delay_ms(request.prompt_tokens, request.as_ids) * self._ms_s
        if request.service_s:
            self._arrivals += 1
            request.order = request.priority, self._arrivals
            heapq.heappush(self._arriving, (now + request.service_s, request.order, request))
            self._set_wake()
        else:
            super()._receive(request, now)

    def _schedule(self, now: float) -> None:
        """Begin the next step, or have the steps that are under way end with this one."""
        if not self._run_steps:
            self._begin_run(now)
        elif self._run_steps > 1:
            self._cut_run(now)
        self._set_wake()

    def _set_wake(self) -> None:
        wake_s = self._ends_s if self._ends_s < self._loaded_s else self._loaded_s
        if self._arriving and self._arriving[0][0] < wake_s:
            wake_s = self._arriving[0][0]
        self.wake_s = wake_s if wake_s < inf else None

    # Runs of steps

    def _begin_run(self, now: float) -> None:
        spec, decoding, preemptions = self.spec, self._decoding, self.preemptions
        while decoding and decoding[0][0] == self._steps:
            self._next_block(now)
        first_ms = spec.step_ms
        if self._prefilling or self._queue:
            prefills_ms = self._fill_step(now, preemptions)
            first_ms, self._step_prefills_s = first_ms + prefills_ms, prefills_ms * self._ms_s
        decoders = len(decoding)
        if not decoders and not self._chunks:
            return
        first_ms += spec.decode_ms(decoders, self._offsets + decoders * (self._steps + 1))
        if self._reread_blocks:
            saved_ms = spec.decode_ms(0, self._reread_blocks * spec.block_tokens)
            first_ms -= (1 - spec.reread_share) * saved_ms
        self._began_s, self._first_s = now, first_ms * self._ms_s
        if self._chunks or self.preemptions > preemptions:
            self._run_steps, self._ends_s = 1, now + self._first_s
        else:
            self._run_steps = decoding[0][0] - self._steps
            self._growth_s = spec.decode_ms(0, decoders) * self._ms_s
            self._ends_s = self._step_ends_s(self._run_steps)

    def _step_ends_s(self, step: int) -> float:
        """Of the run's steps, which count from 1."""
        return self._began_s + step * (self._first_s + self._growth_s * (step - 1) / 2)

    def _steps_done(self, now: float) -> int:
        """Of the run, while it lasts."""
        done = self._run_steps - 1
        if done <= 0:
            return 0
        if now - self._began_s < done * self._first_s:  # No step is shorter than the first.
            done = int((now - self._began_s) / self._first_s) + 1 if now > self._began_s else 0
        while done and self._step_ends_s(done) > now:
            done -= 1
        return done

    def _cut_run(self, now: float) -> None:
        done = self._steps_done(now)
        self._steps += done
        self._decoded_tokens += done * len(self._decoding)
        self._began_s = self._step_ends_s(done)
        self._first_s += done * self._growth_s
        self._run_steps, self._ends_s = 1, self._began_s + self._first_s

    def _end_run(self, now: float) -> None:
        decoding = self._decoding
        self._steps += self._run_steps
        self._decoded_tokens += self._run_steps * len(decoding)
        self._run_steps, self._ends_s = 0, inf
        if self._chunks:
            self._prefills_s += self._step_prefills_s
            for request, chunk in self._chunks.items():
                request.prefills_s += self._step_prefills_s
                fresh = (
                    range(request.reached, chunk.stop) if request.reached > chunk.start else chunk
                )
                request.service_s += self._first_s * len(fresh) / len(chunk)
                if chunk.stop == request.length:
                    self._decode(request, now)
            self._chunks.clear()
        while decoding and decoding[0][0] == self._steps and not decoding[0][1]:
            request = heapq.heappop(decoding)[3]
            self._end_decode(request, now)
            self._release(request)
            request.ended_s = now
            self._enter(request, FINISHED)

    # Prefill

    def _fill_step(self, now: float, preemptions: int) -> float:
        """Give prefills the tokens that decoders leave. Returns the milliseconds that they add."""
        queue, added_ms = self._queue, 0.0
        self._budget = self.spec.step_tokens - len(self._decoding)
        shared = self.spec.chunk_tokens and self.running + self.waiting > 1
        self._chunk_tokens = self.spec.chunk_tokens if shared else self._budget
        if self._prefilling:
            for request in self._prefilling.copy():
                if self._budget and request in self._prefilling:
                    self._take_chunk(request, now)
            for request in self._chunks:
                added_ms += self._prefill(request)
        if self.preemptions == preemptions or not self.running:
            while queue and self._budget and self._start(request := queue[0][1], now):
                if request in self._chunks:
                    added_ms += self._prefill(request)
        return added_ms

    def _start(self, request: EngineRequest, now: float) -> bool:
        spec, loading, prefilling = self.spec, self._loading, self._prefilling
        if len(self._decoding) + len(prefilling) + len(loading) >= spec.slots:
            return False
        last_block = (request.length - 1) // spec.block_tokens
        reusable = min(last_block, len(request.names))
        hit = self.cache.longest_prefix(request.names, reusable)
        if not self._acquire(request, hit, reusable):
            return False
        request.computed = hit.end * spec.block_tokens
        if (loaded := self._admit(request, hit, reusable, now)) and not self._pool:
            assert self.tier
            request.loading_tokens = loaded * spec.block_tokens
            request.disk_tokens = self.tier.from_disks * spec.block_tokens
            self._grow(request, request.computed + request.loading_tokens, now)
            loading.append(request)
            if len(loading) == 1:
                self._begin_load(now)
        else:
            prefilling.append(request)
            self._take_chunk(request, now)
        return True

    def _acquire(self, request: EngineRequest, hit: RadixNode, reusable: int) -> bool:
        """Its whole prompt must fit beside those that load, though it takes blocks chunk by chunk.
        As in vLLM, it leaves room for prefills that have begun only if it will load too."""
        spare = self.spec.blocks_in(request.length) - hit.end + self._lacking(self._loading)
        begun = self._lacking(self._prefilling)
        if self.cache.acquire(hit, 0, None, spare + begun):
            return True
        tier = None if self._pool else self.tier
        if not begun or (tier and tier.read(request.names, hit.end, reusable)):
            return False
        return self.cache.acquire(hit, 0, None, spare)

    def _lacking(self, requests: Iterable[EngineRequest]) -> int:
        """The blocks that they have yet to take for their prompts."""
        blocks_in = self.spec.blocks_in
        return sum(max(0, blocks_in(r.length) - r.tip.end - r.reserved) for r in requests)

    def _take_chunk(self, request: EngineRequest, now: float) -> None:
        start, end = request.computed, request.length
        if self._pool:  # Another server may have gone further in the meantime.
            size = self.spec.block_tokens
            reusable = min((end - 1) // size, len(request.names))
            start = len(self._pool.read(request.names, start // size, reusable)) * size or start
        end = min(end, start + self._budget, start + self._chunk_tokens)
        if self._grow(request, end, now):
            self._chunks[request] = range(start, end)
            self._budget -= end - start

    def _prefill(self, request: EngineRequest) -> float:
        """As in vLLM, the chunk's blocks can serve another request in the very same step."""
        chunk = self._chunks[request]
        added_ms = self.spec.prefill_ms(chunk.start, chunk.stop)
        if not request.prefilled_tokens:
            added_ms += self.spec.taking_in_ms(request.prompt_tokens)
        request.computed = chunk.stop
        request.prefilled_tokens += len(chunk)
        request.busy_s += added_ms * self._ms_s
        self._cache(request, chunk.stop)
        return added_ms

    # Decode

    def _decode(self, request: EngineRequest, now: float) -> None:
        self._prefilling.remove(request)
        self._decoded_tokens += 1
        self._decodes += 1
        request.offset, request.decoding_s = request.computed - self._steps, now
        request.prefills_s -= self._prefills_s
        self._offsets += request.offset
        if self.spec.reread_share < 1:
            self._begin_reading(request)
        heapq.heappush(self._decoding, self._due(request, self._decodes))
        if request.phase is PREFILLING:
            self._enter(request, DECODING)

    def _begin_reading(self, request: EngineRequest) -> None:
        names = self._read[request] = request.names[
            : request.prompt_tokens // self.spec.block_tokens
        ]
        before = len(self._readers)
        self._readers.update(names)
        self._reread_blocks += len(names) - (len(self._readers) - before)

    def _end_reading(self, request: EngineRequest) -> None:
        for name in self._read.pop(request):
            if left := self._readers.pop(name) - 1:
                self._readers[name] = left
                self._reread_blocks -= 1

    def _next_block(self, now: float) -> None:
        _, _, place, request = self._decoding[0]
        computed = self._steps + request.offset
        self._cache(request, computed)
        if self._grow(request, computed + 1, now):
            heapq.heapreplace(self._decoding, self._due(request, place))

    def _due(self, request: EngineRequest, place: int) -> tuple[int, bool, int, EngineRequest]:
        room = (request.tip.end + request.reserved) * self.spec.block_tokens
        last = request.total_tokens - 1
        if last < request.computed:
            last = request.computed
        return (room if room < last else last) - request.offset, room < last, place, request

    def _end_decode(self, request: EngineRequest, now: float) -> None:
        if self._read:
            self._end_reading(request)
        self._offsets -= request.offset
        began, request.computed = request.computed, self._steps + request.offset
        request.length = request.computed + 1
        request.service_s += now - request.decoding_s
        request.prefills_s += self._prefills_s
        request.busy_s += self.spec.decoding_ms(began, request.computed) * self._ms_s

    # Blocks

    def _grow(self, request: EngineRequest, tokens: int, now: float) -> bool:
        """Take blocks for so many tokens. False if the request itself had to be pre-empted."""
        more = (tokens - 1) // self.spec.block_tokens + 1 - request.tip.end - request.reserved
        if more <= 0:
            return True
        while not self.cache.reserve(more):
            running = *self._prefilling, *(due[3] for due in self._decoding)
            victim = max(running, key=attrgetter("order"))
            self._stop(victim, now)
            victim.preemptions += 1
            self.preemptions += 1
            heapq.heappush(self._queue, (victim.order, victim))
            if victim is request:
                return False
        request.reserved += more
        return True

    def _stop(self, request: EngineRequest, now: float) -> None:
        """A step under way takes no less."""
        if self._run_steps > 1:
            self._cut_run(now)
        if request in self._prefilling:
            self._prefilling.remove(request)
            self._budget += len(self._chunks.pop(request, ()))
        elif request in self._loading:
            was_loading = request is self._loading[0]
            self._loading.remove(request)
            if was_loading:
                self._begin_load(now)
        else:
            self._decoding[:] = sorted(due for due in self._decoding if due[3] is not request)
            self._budget += 1
            self._end_decode(request, now)
        request.reached = max(request.reached, request.computed)
        self._release(request)

    def _release(self, request: EngineRequest) -> None:
        """The whole blocks that it computed stay cached."""
        self._cache(request, request.computed)
        self.cache.finish(request.tip, request.reserved, None, request.tip)
        request.reserved = 0
        if self.tier:
            self.tier.touch(request.names, request.tip.end)

    # Loads from the host tier

    def _begin_load(self, now: float) -> None:
        self._loaded_s = now + self._load_s(self._loading[0]) if self._loading else inf

    def _end_load(self, now: float) -> None:
        request = self._loading.popleft()
        request.computed += request.loading_tokens
        request.loaded_tokens += request.loading_tokens
        if not request.preemptions:
            request.service_s += self._load_s(request)
        self._cache(request, request.computed)
        self._prefilling.append(request)
        self._begin_load(now)

    def _load_s(self, request: EngineRequest) -> float:
        return self.spec.load_s(request.loading_tokens, request.disk_tokens) * self.spec.time_factor
