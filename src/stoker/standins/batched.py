"""A model server that works in steps, as vLLM's scheduler does.

Each step gives one token to every request that decodes, the rest of its budget to prefills that
have begun, and what is then left to waiting requests. The step that ends a prefill gives the
reply's first token, and the reply's last token is never fed back.

While nothing else happens, each decode step takes longer than the last by the same amount. So a
whole run of them is one event, which lasts until some request needs a block, ends or arrives.
"""

from bisect import bisect_right
from collections import deque
from typing import NamedTuple

from stoker.standins.core import Phase, Request, Server
from stoker.standins.spec import ModelSpec
from stoker.standins.tiers import Pool, Tier


class _Run(NamedTuple):
    """Steps in a row."""

    began_s: float
    first_s: float
    growth_s: float
    steps: int

    def end_s(self, steps: int) -> float:
        return self.began_s + steps * (self.first_s + self.growth_s * (steps - 1) / 2)

    def steps_done(self, now: float) -> int:
        """While it lasts."""
        return bisect_right(range(1, self.steps), now, key=self.end_s)


class BatchedServer(Server):
    def __init__(self, spec: ModelSpec, shared: Tier | None = None) -> None:
        super().__init__(spec, shared)
        self._loading: deque[Request] = deque()
        """The first is being loaded from the host tier, and the others wait their turn."""
        self._loaded_s = 0.0
        self._prefilling: list[Request] = []
        self._decoding: dict[Request, int] = {}
        """For each, the count of steps at which it ends or needs another block."""
        self._steps = 0
        self._offsets = 0
        """The sum of the decoders' `offset`."""
        self._run: _Run | None = None
        self._chunks: dict[Request, range] = {}
        """The tokens that this step prefills."""
        self._decoded_tokens = 0

    @property
    def wake_s(self) -> float | None:
        if self._run is None:
            return self._loaded_s if self._loading else None
        end_s = self._run.end_s(self._run.steps)
        return min(end_s, self._loaded_s) if self._loading else end_s

    @property
    def running(self) -> int:
        return len(self._prefilling) + len(self._decoding)

    @property
    def waiting(self) -> int:
        """As in vLLM, a request still waits while its blocks are loaded."""
        return len(self._queue) + len(self._loading)

    def generated_tokens(self, now: float) -> int:
        steps = self._run.steps_done(now) if self._run else 0
        return self._decoded_tokens + steps * len(self._decoding)

    def decoded_s(self, request: Request, share: float, now: float) -> float:
        if request.phase is not Phase.DECODING:
            return now
        length, next_s = request.length, self.wake_s or now
        if self._run and request in self._decoding:
            done = self._run.steps_done(now)
            length, next_s = self._steps + done + request.offset + 1, self._run.end_s(done + 1)
        missing = request.prompt_tokens + int(request.reply_tokens * share) - length
        return next_s + self._seconds((missing - 1) * self.spec.step_ms) if missing > 0 else now

    def submit(self, request: Request, now: float) -> None:
        request.length = max(1, request.prompt_tokens)
        super().submit(request, now)

    def advance(self, now: float) -> None:
        while (at := self.wake_s) is not None and at <= now:
            if self._loading and self._loaded_s == at:
                self._end_load(at)
            else:
                self._end_run(at)
            self._schedule(at)

    def _schedule(self, now: float) -> None:
        """Begin the next step, or have the steps that are under way end with this one."""
        if self._run:
            return self._cut_run(now)
        preemptions = self.preemptions
        for request in [each for each, due in self._decoding.items() if due == self._steps]:
            if request in self._decoding:
                self._next_block(request, now)
        for request in list(self._prefilling):
            if request in self._prefilling and self._budget():
                self._take_chunk(request, now)
        for request, chunk in self._chunks.items():
            self._prefill(request, chunk)
        preempted = self.preemptions > preemptions
        if not preempted or not self.running:
            while self._queue and self._budget() and self._start(self._queue.first, now):
                pass
        if self.running:
            self._begin_run(now, 1 if self._chunks or preempted else None)

    def _budget(self) -> int:
        return self.spec.step_tokens - len(self._decoding) - sum(map(len, self._chunks.values()))

    def _start(self, request: Request, now: float) -> bool:
        """It starts only if its whole prompt would fit beside those that have begun, though it
        takes blocks chunk by chunk."""
        spec = self.spec
        if self.running + len(self._loading) >= spec.slots:
            return False
        reusable = min((request.length - 1) // spec.block_tokens, len(request.names))
        hit = self.cache.longest_prefix(request.names, reusable)
        spare = spec.blocks_in(request.length) - hit.depth
        spare += sum(self._lacks(each, each.length) for each in (*self._loading, *self._prefilling))
        if not self.cache.acquire(hit, 0, None, spare):
            return False
        loaded = self._admit(request, hit, reusable, now)
        request.computed = hit.depth * spec.block_tokens
        if loaded and not isinstance(self.tier, Pool):
            request.loading_tokens = loaded * spec.block_tokens
            self._grow(request, request.computed + request.loading_tokens, now)
            self._loading.append(request)
            if len(self._loading) == 1:
                self._begin_load(now)
        else:
            self._prefilling.append(request)
            self._take_chunk(request, now)
            self._prefill(request, self._chunks[request])
        return True

    def _take_chunk(self, request: Request, now: float) -> None:
        start, size = request.computed, self.spec.block_tokens
        if isinstance(self.tier, Pool):  # Another server may have gone further in the meantime.
            names = request.names[: (request.length - 1) // size]
            if pooled := len(self.tier.read(names, start // size)):
                start = (start // size + pooled) * size
        end = min(request.length, start + self._budget())
        if self._grow(request, end, now):
            self._chunks[request] = range(start, end)

    def _prefill(self, request: Request, chunk: range) -> None:
        """As in vLLM, the chunk's blocks can serve another request in the very same step."""
        request.computed = chunk.stop
        request.prefilled_tokens += len(chunk)
        request.busy_s += self._seconds(self.spec.prefill_ms(chunk.start, chunk.stop))
        self._cache(request, chunk.stop)

    def _next_block(self, request: Request, now: float) -> None:
        computed = self._steps + request.offset
        self._cache(request, computed)
        if self._grow(request, computed + 1, now):
            self._set_due(request)

    def _grow(self, request: Request, tokens: int, now: float) -> bool:
        """Take blocks for so many tokens. False if the request itself had to be pre-empted."""
        more = self._lacks(request, tokens)
        while not self.cache.reserve(more):
            victim = max((*self._prefilling, *self._decoding), key=lambda each: each.order)
            self._stop(victim, now)
            victim.remember_states()
            victim.preemptions += 1
            self.preemptions += 1
            self._queue.push(victim)
            if victim is request:
                return False
        request.reserved += more
        return True

    def _lacks(self, request: Request, tokens: int) -> int:
        return max(0, self.spec.blocks_in(tokens) - request.tip.depth - request.reserved)

    def _begin_run(self, now: float, steps: int | None) -> None:
        spec, decoders = self.spec, len(self._decoding)
        contexts = self._offsets + decoders * (self._steps + 1)
        first_ms = spec.step_ms + spec.decode_ms(decoders, contexts)
        first_ms += sum(spec.prefill_ms(each.start, each.stop) for each in self._chunks.values())
        growth_ms = spec.decode_ms(0, decoders)
        steps = steps or min(self._decoding.values()) - self._steps
        self._run = _Run(now, self._seconds(first_ms), self._seconds(growth_ms), steps)

    def _cut_run(self, now: float) -> None:
        if (run := self._run) and run.steps > 1:
            done = run.steps_done(now)
            self._count_steps(done)
            self._run = _Run(run.end_s(done), run.first_s + done * run.growth_s, 0.0, 1)

    def _end_run(self, now: float) -> None:
        assert self._run
        run, chunks, self._run, self._chunks = self._run, self._chunks, None, {}
        self._count_steps(run.steps)
        for request, chunk in chunks.items():
            fresh = range(max(chunk.start, request.reached), chunk.stop)
            request.service_s += run.first_s * len(fresh) / len(chunk)
            if chunk.stop == request.length:
                self._decode(request, now)
        for request in [each for each, due in self._decoding.items() if due == self._steps]:
            if self._steps + request.offset >= request.total_tokens - 1:
                self._stop(request, now)
                self._end(request, Phase.FINISHED, now)

    def _count_steps(self, steps: int) -> None:
        self._steps += steps
        self._decoded_tokens += steps * len(self._decoding)

    def _decode(self, request: Request, now: float) -> None:
        self._prefilling.remove(request)
        self._decoded_tokens += 1
        request.offset, request.decoding_s = request.computed - self._steps, now
        self._offsets += request.offset
        self._set_due(request)
        if request.phase is Phase.PREFILLING:
            self._enter(request, Phase.DECODING)

    def _set_due(self, request: Request) -> None:
        room = (request.tip.depth + request.reserved) * self.spec.block_tokens
        last = max(request.computed, request.total_tokens - 1)
        self._decoding[request] = min(room, last) - request.offset

    def _begin_load(self, now: float) -> None:
        self._loaded_s = now + self._load_s(self._loading[0])

    def _end_load(self, now: float) -> None:
        request = self._loading.popleft()
        request.computed += request.loading_tokens
        request.loaded_tokens += request.loading_tokens
        if not request.preemptions:
            request.service_s += self._load_s(request)
        self._cache(request, request.computed)
        self._prefilling.append(request)
        if self._loading:
            self._begin_load(now)

    def _load_s(self, request: Request) -> float:
        return self._seconds(1000 * request.loading_tokens / self.spec.host_load_tokens_per_s)

    def _stop(self, request: Request, now: float) -> None:
        """The whole blocks that it computed stay cached. A step under way takes no less."""
        self._cut_run(now)
        if request in self._decoding:
            del self._decoding[request]
            self._offsets -= request.offset
            began, request.computed = request.computed, self._steps + request.offset
            request.length = request.computed + 1
            request.service_s += now - request.decoding_s
            request.busy_s += self._seconds(self.spec.decoding_ms(began, request.computed))
        elif request in self._prefilling:
            self._prefilling.remove(request)
            self._chunks.pop(request, None)
        else:
            was_loading = request is self._loading[0]
            self._loading.remove(request)
            if was_loading and self._loading:
                self._begin_load(now)
        request.reached = max(request.reached, request.computed)
        self._cache(request, request.computed)
        self.cache.finish(request.tip, request.reserved, None, request.tip)
        request.reserved = 0
        if self.tier:
            self.tier.touch(request.names[: request.tip.depth])

    def _cache(self, request: Request, tokens: int) -> None:
        self._extend(request, min(tokens // self.spec.block_tokens, len(request.names)))

    def _seconds(self, ms: float) -> float:
        return ms / 1000 * self.spec.time_factor
