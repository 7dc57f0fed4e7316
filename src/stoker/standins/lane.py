"""A model server with one prefill lane, beside which requests decode undisturbed.

The first waiting request starts once the lane, a slot and all its blocks are free; until then it
holds nothing.
"""

import heapq

from stoker.standins.core import DECODING, FINISHED, PREFILLING, EngineCore, EngineRequest
from stoker.standins.spec import ModelSpec
from stoker.standins.tiers import Tier


class LaneServer(EngineCore):
    def __init__(self, spec: ModelSpec, shared: Tier | None = None) -> None:
        super().__init__(spec, shared)
        self._running = 0
        self._lane: EngineRequest | None = None
        self._due: list[tuple[float, int, EngineRequest]] = []
        self._pushes = 0
        self._ended_tokens = 0

    @property
    def running(self) -> int:
        return self._running

    def generated_tokens(self, now: float) -> int:
        decoding = (request for _, _, request in self._due if request.phase is DECODING)
        return self._ended_tokens + sum(self.decoded_tokens(request, now) for request in decoding)

    def decoded_tokens(self, request: EngineRequest, now: float) -> int:
        if now >= request.ended_s:
            return request.reply_tokens
        decode_s = request.ended_s - request.decoding_s
        return int(request.reply_tokens * (now - request.decoding_s) / decode_s)

    def decoded_s(self, request: EngineRequest, share: float, now: float) -> float:
        return request.decoding_s + (request.ended_s - request.decoding_s) * share

    def advance(self, now: float) -> None:
        while self._due and self._due[0][0] <= now:
            at, _, request = heapq.heappop(self._due)
            if request.phase is PREFILLING:
                self._decode(request, at)
            elif request.phase is DECODING:
                self._cache(request, request.total_tokens)
                self._stop(request, at)
                self._enter(request, FINISHED)
            self._schedule(at)

    def _schedule(self, now: float) -> None:
        if self._queue and not self._lane and self._running < self.spec.slots:
            self._start(self._queue[0][1], now)
        self.wake_s = self._due[0][0] if self._due else None

    def _start(self, request: EngineRequest, now: float) -> None:
        spec = self.spec
        prompt_blocks = request.prompt_blocks(spec.block_tokens)
        hit = self.cache.longest_prefix(request.names, prompt_blocks)
        more = spec.blocks_in(request.total_tokens) - hit.end
        if not self.cache.acquire(hit, more, self._context(request)):
            return
        self._running += 1
        self._lane = request
        request.reserved = more
        self._admit(request, hit, prompt_blocks, now)
        self._cache(request, prompt_blocks * spec.block_tokens)
        request.prefilled_tokens = request.prompt_tokens - request.cached_tokens
        request.busy_s = request.prefilled_tokens / spec.prefill_tokens_per_s * spec.time_factor
        self._wake_at(now + request.busy_s, request)

    def _decode(self, request: EngineRequest, now: float) -> None:
        spec = self.spec
        self._lane = None
        token_ms = spec.decode_ms_per_token + spec.decode_ms_per_running * (self._running - 1)
        request.decoding_s = now
        request.ended_s = now + request.reply_tokens * token_ms / 1000 * spec.time_factor
        self._wake_at(request.ended_s, request)
        self._enter(request, DECODING)

    def _stop(self, request: EngineRequest, now: float) -> None:
        request.service_s, keep = now - request.started_s, request.tip
        if request is self._lane:
            self._lane, keep = None, self.cache.longest_prefix(request.names, request.hit_blocks)
            share = request.service_s / request.busy_s
            request.prefilled_tokens = int(request.prefilled_tokens * share)
            request.busy_s = request.service_s
        else:
            self._ended_tokens += self.decoded_tokens(request, now)
        self.cache.finish(request.tip, request.reserved, self._context(request), keep)
        self._running -= 1

    def _context(self, request: EngineRequest) -> str | None:
        return request.context if self.spec.retention_hints else None

    def _wake_at(self, at: float, request: EngineRequest) -> None:
        self._pushes += 1
        heapq.heappush(self._due, (at, self._pushes, request))
