"""A model server as a queueing system: block names and time in, starts and finishes out.

The first waiting request starts once the prefill lane, a slot and its blocks are all free; until
then it holds nothing. Only whole blocks are reused. A last, partial block takes memory while its
request runs, and is computed again by the next.
"""

from __future__ import annotations

import heapq
from collections.abc import Sequence
from enum import Enum

from stoker.standins.blocks import RELEASED, Block, BlockCache
from stoker.standins.spec import ModelSpec


class Phase(Enum):
    WAITING = "waiting"
    PREFILLING = "prefilling"
    DECODING = "decoding"
    FINISHED = "finished"
    ABORTED = "aborted"


class Request:
    """`names` are the chained hashes of the whole blocks of the prompt and then the reply."""

    hit: Block
    tip: Block
    states: Sequence[int]

    def __init__(
        self,
        names: list[int],
        prompt_tokens: int,
        reply_tokens: int,
        priority: float = 0,
        context: str | None = None,
    ) -> None:
        self.names = names
        self.prompt_tokens = prompt_tokens
        self.reply_tokens = reply_tokens
        self.priority = priority
        self.context = context
        self.phase = Phase.WAITING
        self.cached_tokens = 0
        self.reserved = 0
        self.arrived_s = self.started_s = self.decoding_s = self.ended_s = 0.0

    def decoded_tokens(self, now: float) -> int:
        """While it is decoding."""
        if now >= self.ended_s:
            return self.reply_tokens
        return int(self.reply_tokens * (now - self.decoding_s) / (self.ended_s - self.decoding_s))

    def prompt_blocks(self, block_tokens: int) -> int:
        return self.prompt_tokens // block_tokens

    def compute(self, cached: Block) -> Sequence[int]:
        """Called at the start. Returns the state of each block in `names` after the cached ones.
        A request with real text works out its reply here, and only now names the reply's blocks."""
        return [0] * (len(self.names) - cached.depth)


class ModelServer:
    """Call `advance` at `wake_s` and after each other method, then drain `changes`.

    It keeps its own exact timeline, so a late call delays what is reported and nothing else.
    """

    def __init__(self, spec: ModelSpec) -> None:
        self.spec = spec
        self.cache = BlockCache(spec.cache_tokens // spec.block_tokens)
        self.changes: list[tuple[Phase, Request]] = []
        self.waiting = 0
        self.running = 0
        self._lane: Request | None = None
        self._queue: list[tuple[float, int, Request]] = []
        self._due: list[tuple[float, int, Request]] = []
        self._count = 0
        self._ended_tokens = 0

    @property
    def wake_s(self) -> float | None:
        return self._due[0][0] if self._due else None

    def generated_tokens(self, now: float) -> int:
        decoding = (request for _, _, request in self._due if request.phase is Phase.DECODING)
        return self._ended_tokens + sum(request.decoded_tokens(now) for request in decoding)

    def fits(self, request: Request) -> bool:
        """Whether it could ever run. One that does not must not be submitted."""
        return self._blocks_for(request) <= self.cache.capacity

    def submit(self, request: Request, now: float) -> None:
        assert self.fits(request)
        self.advance(now)
        request.arrived_s = now
        self.waiting += 1
        self._push(self._queue, request.priority, request)
        self._start_next(now)

    def abort(self, request: Request, now: float) -> None:
        self.advance(now)
        if request.phase is Phase.WAITING:
            self.waiting -= 1
            request.phase = Phase.ABORTED
        elif request.phase is Phase.PREFILLING:
            self._lane = None
            self._end(request, Phase.ABORTED, request.hit, now)
        elif request.phase is Phase.DECODING:
            self._end(request, Phase.ABORTED, request.tip, now)
        self._start_next(now)

    def rank(self, context: str, rank: float) -> None:
        """Lower ranks are evicted first. A context that was never ranked goes after all others."""
        if self.spec.retention_hints:
            self.cache.rank(context, rank)

    def release(self, context: str) -> None:
        """Its blocks are the first to go, unless another context shares them."""
        self.rank(context, RELEASED)

    def drop_cache(self) -> None:
        self.cache.drop_idle()

    def advance(self, now: float) -> None:
        while self._due and self._due[0][0] <= now:
            at, _, request = heapq.heappop(self._due)
            if request.phase is Phase.PREFILLING:
                self._decode(request, at)
            elif request.phase is Phase.DECODING:
                self._extend(request, len(request.names))
                self._end(request, Phase.FINISHED, request.tip, at)
            self._start_next(at)

    def _start_next(self, now: float) -> None:
        while self._queue and self._queue[0][2].phase is Phase.ABORTED:
            heapq.heappop(self._queue)
        if not self._queue or self._lane or self.running >= self.spec.slots:
            return
        spec, request = self.spec, self._queue[0][2]
        prompt_blocks = request.prompt_blocks(spec.block_tokens)
        hit = self.cache.longest_prefix(request.names, prompt_blocks)
        more = self._blocks_for(request) - hit.depth
        if not self.cache.acquire(hit, more, self._context(request)):
            return
        heapq.heappop(self._queue)
        self.waiting -= 1
        self.running += 1
        self._lane = request
        request.hit = request.tip = hit
        request.reserved = more
        request.cached_tokens = hit.depth * spec.block_tokens
        request.states = request.compute(hit)
        self._extend(request, prompt_blocks)
        request.started_s = now
        prefill_s = (request.prompt_tokens - request.cached_tokens) / spec.prefill_tokens_per_s
        self._push(self._due, now + prefill_s * spec.time_factor, request)
        self._enter(request, Phase.PREFILLING)

    def _decode(self, request: Request, now: float) -> None:
        spec = self.spec
        self._lane = None
        token_ms = spec.decode_ms_per_token + spec.decode_ms_per_running * (self.running - 1)
        request.decoding_s = now
        request.ended_s = now + request.reply_tokens * token_ms / 1000 * spec.time_factor
        self._push(self._due, request.ended_s, request)
        self._enter(request, Phase.DECODING)

    def _extend(self, request: Request, depth: int) -> None:
        have, skipped = request.tip.depth, request.hit.depth
        if depth > have:
            states = request.states[have - skipped : depth - skipped]
            computed = zip(request.names[have:depth], states, strict=True)
            request.tip = self.cache.extend(request.tip, computed)
            request.reserved -= depth - have

    def _end(self, request: Request, phase: Phase, keep: Block, now: float) -> None:
        self.cache.finish(request.tip, request.reserved, self._context(request), keep)
        self.running -= 1
        if request.phase is Phase.DECODING:
            self._ended_tokens += request.decoded_tokens(now)
        request.ended_s = now
        self._enter(request, phase)

    def _enter(self, request: Request, phase: Phase) -> None:
        request.phase = phase
        self.changes.append((phase, request))

    def _context(self, request: Request) -> str | None:
        return request.context if self.spec.retention_hints else None

    def _blocks_for(self, request: Request) -> int:
        return -(-(request.prompt_tokens + request.reply_tokens) // self.spec.block_tokens)

    def _push(self, heap: list[tuple[float, int, Request]], key: float, request: Request) -> None:
        self._count += 1
        heapq.heappush(heap, (key, self._count, request))
