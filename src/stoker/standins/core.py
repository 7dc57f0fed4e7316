"""What both kinds of model server share: requests, their queue, and the blocks that they compute.

A server is a queueing system: block names and time go in, and starts and finishes come out. Only
whole blocks are reused. A last, partial block takes memory while its request runs, and is computed
again by the next.
"""

from __future__ import annotations

import heapq
from abc import ABC, abstractmethod
from collections.abc import Sequence
from enum import Enum

from msgspec.structs import replace

from stoker.standins.blocks import RELEASED, BlockCache, RadixNode
from stoker.standins.spec import ModelSpec
from stoker.standins.tiers import HostTier, Tier


class RequestPhase(Enum):
    """The furthest that a request has come. Pre-emption does not set it back."""

    WAITING = "waiting"
    PREFILLING = "prefilling"
    DECODING = "decoding"
    FINISHED = "finished"
    ABORTED = "aborted"


# A member is slow to fetch from its class.
WAITING, PREFILLING, DECODING, FINISHED, ABORTED = RequestPhase


class EngineRequest:
    """`names` are the chained hashes of the whole blocks of the prompt and then the reply."""

    __slots__ = (
        "arrived_s",
        "as_ids",
        "busy_s",
        "cached_tokens",
        "computed",
        "context",
        "decoding_s",
        "disk_tokens",
        "ended_s",
        "hit_blocks",
        "length",
        "loaded_tokens",
        "loading_tokens",
        "names",
        "offset",
        "order",
        "phase",
        "preemptions",
        "prefilled_tokens",
        "prefills_s",
        "priority",
        "prompt_tokens",
        "reached",
        "reply_tokens",
        "reserved",
        "service_s",
        "started_s",
        "states",
        "tag",
        "tip",
        "total_tokens",
    )  # fmt: skip

    order: tuple[float, int]
    """Its place in the queue: by priority, and then by arrival."""
    hit_blocks: int
    """How many it first found in the server's own cache."""
    tip: RadixNode
    """It ends with the last whole block that the request holds."""
    states: Sequence[int]
    """One for each of `names`, once it has started."""

    def __init__(
        self,
        names: Sequence[int],
        prompt_tokens: int,
        reply_tokens: int,
        priority: float = 0,
        context: str | None = None,
    ) -> None:
        self.names = names
        self.prompt_tokens = prompt_tokens
        self.reply_tokens = reply_tokens
        self.total_tokens = prompt_tokens + reply_tokens
        self.priority = priority
        self.context = context
        self.tag = ""
        """Names it in the server's records."""
        self.as_ids = False
        """Its prompt came as token ids, and not as text."""
        self.phase = WAITING
        self.reserved = 0
        """The blocks that it holds after `tip`."""
        self.arrived_s = self.started_s = self.decoding_s = self.ended_s = 0.0
        self.service_s = self.busy_s = 0.0
        self.prefills_s = 0.0
        """What all prefills and intakes, its own too, added to its batched steps."""
        self.cached_tokens = self.prefilled_tokens = self.loaded_tokens = self.preemptions = 0

        # Only a batched server uses the rest. They count tokens.
        self.length = prompt_tokens or 1
        """The prompt, and the part of the reply that it had when it was last pre-empted."""
        self.computed = 0
        """Those in its blocks. While it decodes, they are `offset` plus the count of steps."""
        self.offset = 0
        self.reached = 0
        """The most that it had computed before a pre-emption."""
        self.loading_tokens = self.disk_tokens = 0
        """Those of its last load, and the part of them that was on disks."""

    def prompt_blocks(self, block_tokens: int) -> int:
        """Before it starts."""
        return self.prompt_tokens // block_tokens

    def compute(self, cached: Sequence[int], blocks: int) -> Sequence[int]:
        """Called at the start, with the states of its first `blocks`, as they were found. Returns
        `states`. A request with real text works out its reply here, and only now names the reply's
        blocks."""
        return bytes(len(self.names))


class EngineCore(ABC):
    """Call `advance` at `wake_s` and after each other method, then drain `changes`.

    It keeps its own exact timeline, so a late call delays what is reported and nothing else.
    `shared` is a tier that other servers use too, in place of a host tier of its own.
    """

    def __init__(self, spec: ModelSpec, shared: Tier | None = None) -> None:
        self.spec = spec
        self.cache = BlockCache(spec.cache_tokens // spec.block_tokens)
        self._own_tier = HostTier(spec.host_blocks)
        self.tier = shared or (self._own_tier if spec.host_blocks else None)
        self.changes: list[tuple[RequestPhase, EngineRequest]] = []
        self.preemptions = 0
        self.wake_s: float | None = None
        self._queue: list[tuple[tuple[float, int], EngineRequest]] = []
        """A heap of the waiting requests."""
        self._arrivals = 0

    def slow_down(self, factor: float) -> None:
        """Work that begins from now on takes this many times as long."""
        self.spec = replace(self.spec, time_factor=self.spec.time_factor * factor)

    @property
    @abstractmethod
    def running(self) -> int: ...

    @property
    def waiting(self) -> int:
        return len(self._queue)

    @abstractmethod
    def generated_tokens(self, now: float) -> int: ...

    @abstractmethod
    def decoded_tokens(self, request: EngineRequest, now: float) -> int:
        """How many of a decoding request's tokens are out."""

    @abstractmethod
    def decoded_s(self, request: EngineRequest, share: float, now: float) -> float:
        """The earliest that this share of a decoding request's reply can be out."""

    @abstractmethod
    def advance(self, now: float) -> None: ...

    def fits(self, request: EngineRequest) -> bool:
        """Whether it could ever run. One that does not must not be submitted."""
        return request.total_tokens <= self.cache.capacity * self.spec.block_tokens

    def submit(self, request: EngineRequest, now: float) -> None:
        assert self.fits(request)
        if self.wake_s is not None and self.wake_s <= now:
            self.advance(now)
        request.arrived_s = now
        self._receive(request, now)

    def abort(self, request: EngineRequest, now: float) -> None:
        self.advance(now)
        if (request.order, request) in self._queue:
            self._queue.remove((request.order, request))
            heapq.heapify(self._queue)
        elif request.phase in (PREFILLING, DECODING):
            self._stop(request, now)
        if request.phase is WAITING:
            request.phase = ABORTED
        elif request.phase in (PREFILLING, DECODING):
            request.ended_s = now
            self._enter(request, ABORTED)
        self._schedule(now)

    def rank(self, context: str, rank: float) -> None:
        """Lower ranks are evicted first. A context that was never ranked goes after all others."""
        if self.spec.takes_hints:
            self.cache.rank(context, rank)

    def release(self, context: str) -> None:
        """Its blocks are the first to go, unless another context shares them."""
        self.rank(context, RELEASED)

    def drop_cache(self) -> None:
        self.cache.drop_idle()
        self._own_tier.clear()

    @abstractmethod
    def _schedule(self, now: float) -> None:
        """Start what can start, and set `wake_s`."""

    @abstractmethod
    def _stop(self, request: EngineRequest, now: float) -> None:
        """Take its slot and its blocks."""

    def _receive(self, request: EngineRequest, now: float) -> None:
        self._enqueue(request)
        self._schedule(now)

    def _enqueue(self, request: EngineRequest) -> None:
        self._arrivals += 1
        request.order = request.priority, self._arrivals
        heapq.heappush(self._queue, (request.order, request))

    def _admit(self, request: EngineRequest, hit: RadixNode, reusable: int, now: float) -> int:
        """Take it from the head of the queue, with the blocks up to `hit`. Returns how many more of
        its first `reusable` blocks the tier has."""
        heapq.heappop(self._queue)
        request.tip, states, blocks = hit, hit.states, hit.end
        if self.tier and (found := self.tier.read(request.names, blocks, reusable)):
            states, blocks = found, len(found)
        if request.phase is WAITING:
            # The front end's delay is service, so it is dated to just before the rest of that.
            request.started_s = max(request.arrived_s, now - request.service_s)
            request.hit_blocks = hit.end
            request.cached_tokens = blocks * self.spec.block_tokens
            request.states = request.compute(states, blocks)
            self._enter(request, PREFILLING)
        return blocks - hit.end

    def _cache(self, request: EngineRequest, tokens: int) -> None:
        """Its first `tokens` are computed."""
        names, start, end = request.names, request.tip.end, tokens // self.spec.block_tokens
        if end > len(names):
            end = len(names)
        if end > start:
            request.tip = self.cache.extend(request.tip, names, request.states, end)
            request.reserved -= end - start
            if self.tier:
                self.tier.write(names, request.states, start, end)

    def _enter(self, request: EngineRequest, phase: RequestPhase) -> None:
        request.phase = phase
        self.changes.append((phase, request))
