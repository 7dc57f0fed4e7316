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

from stoker.standins.blocks import RELEASED, Block, BlockCache
from stoker.standins.spec import ModelSpec
from stoker.standins.tiers import HostTier, Tier


class Phase(Enum):
    """The furthest that a request has come. Pre-emption does not set it back."""

    WAITING = "waiting"
    PREFILLING = "prefilling"
    DECODING = "decoding"
    FINISHED = "finished"
    ABORTED = "aborted"


class Request:
    """`names` are the chained hashes of the whole blocks of the prompt and then the reply."""

    order: tuple[float, int]
    """Its place in the queue: by priority, and then by arrival."""
    hit: Block
    """The last block that it first found in the server's own cache."""
    tip: Block
    """The last whole block that it holds."""
    reserved = 0
    """The blocks that it holds after `tip`."""
    states: Sequence[int]
    """Those of the last so many blocks of `names`."""

    arrived_s = started_s = decoding_s = ended_s = service_s = busy_s = 0.0
    cached_tokens = prefilled_tokens = loaded_tokens = preemptions = 0

    # Only a batched server uses the rest. They count tokens.
    length = 0
    """The prompt, and the part of the reply that it had when it was last pre-empted."""
    computed = 0
    """Those in its blocks. While it decodes, they are `offset` plus the server's count of steps."""
    offset = 0
    reached = 0
    """The most that it had computed before a pre-emption."""
    loading_tokens = 0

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
        self.total_tokens = prompt_tokens + reply_tokens
        self.priority = priority
        self.context = context
        self.phase = Phase.WAITING

    def prompt_blocks(self, block_tokens: int) -> int:
        return self.prompt_tokens // block_tokens

    def compute(self, depth: int, state: int) -> Sequence[int]:
        """Called at the start, with the number of blocks that were found and the last one's state.
        Returns the state of each later block in `names`. A request with real text works out its
        reply here, and only now names the reply's blocks."""
        return [0] * (len(self.names) - depth)

    def remember_states(self) -> None:
        """Its text is gone, so one that may compute its first blocks again keeps their states."""
        block, earlier = self.hit, list[int]()
        while block.parent and len(earlier) + len(self.states) < len(self.names):
            earlier.append(block.state)
            block = block.parent
        self.states = [*reversed(earlier), *self.states]


class Queue:
    """Waiting requests in their `order`. One that was removed may not be pushed again."""

    def __init__(self) -> None:
        self._heap: list[tuple[tuple[float, int], Request]] = []
        self._members: set[Request] = set()

    def __len__(self) -> int:
        return len(self._members)

    def __contains__(self, request: Request) -> bool:
        return request in self._members

    @property
    def first(self) -> Request:
        return self._heap[0][1]

    def push(self, request: Request) -> None:
        self._members.add(request)
        heapq.heappush(self._heap, (request.order, request))

    def remove(self, request: Request) -> None:
        self._members.remove(request)
        while self._heap and self.first not in self._members:
            heapq.heappop(self._heap)


class Server(ABC):
    """Call `advance` at `wake_s` and after each other method, then drain `changes`.

    It keeps its own exact timeline, so a late call delays what is reported and nothing else.
    `shared` is a tier that other servers use too, in place of a host tier of its own.
    """

    def __init__(self, spec: ModelSpec, shared: Tier | None = None) -> None:
        self.spec = spec
        self.cache = BlockCache(spec.cache_tokens // spec.block_tokens)
        self._own_tier = HostTier(spec.host_blocks)
        self.tier = shared or (self._own_tier if spec.host_blocks else None)
        self.changes: list[tuple[Phase, Request]] = []
        self.preemptions = 0
        self._queue = Queue()
        self._arrivals = 0

    @property
    @abstractmethod
    def wake_s(self) -> float | None: ...

    @property
    @abstractmethod
    def running(self) -> int: ...

    @property
    def waiting(self) -> int:
        return len(self._queue)

    @abstractmethod
    def generated_tokens(self, now: float) -> int: ...

    @abstractmethod
    def decoded_s(self, request: Request, share: float, now: float) -> float:
        """The earliest that this share of a decoding request's reply can be out."""

    @abstractmethod
    def advance(self, now: float) -> None: ...

    def fits(self, request: Request) -> bool:
        """Whether it could ever run. One that does not must not be submitted."""
        return self.spec.blocks_in(request.total_tokens) <= self.cache.capacity

    def submit(self, request: Request, now: float) -> None:
        assert self.fits(request)
        self.advance(now)
        self._arrivals += 1
        request.arrived_s, request.order = now, (request.priority, self._arrivals)
        self._queue.push(request)
        self._schedule(now)

    def abort(self, request: Request, now: float) -> None:
        self.advance(now)
        if request in self._queue:
            self._queue.remove(request)
        elif request.phase in (Phase.PREFILLING, Phase.DECODING):
            self._stop(request, now)
        if request.phase is Phase.WAITING:
            request.phase = Phase.ABORTED
        elif request.phase in (Phase.PREFILLING, Phase.DECODING):
            self._end(request, Phase.ABORTED, now)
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
        self._own_tier.blocks.clear()

    @abstractmethod
    def _schedule(self, now: float) -> None:
        """Start what can start."""

    @abstractmethod
    def _stop(self, request: Request, now: float) -> None:
        """Take its slot and its blocks."""

    def _admit(self, request: Request, hit: Block, reusable: int, now: float) -> int:
        """Take it from the queue, with the blocks up to `hit`. Returns how many more of its first
        `reusable` blocks the tier has."""
        self._queue.remove(request)
        request.tip = hit
        found = self.tier.read(request.names[:reusable], hit.depth) if self.tier else []
        if request.phase is Phase.WAITING:
            depth = hit.depth + len(found)
            request.hit, request.started_s = hit, now
            request.cached_tokens = depth * self.spec.block_tokens
            request.states = [*found, *request.compute(depth, found[-1] if found else hit.state)]
            self._enter(request, Phase.PREFILLING)
        return len(found)

    def _extend(self, request: Request, depth: int) -> None:
        """Its first `depth` blocks are computed."""
        have, skipped = request.tip.depth, len(request.names) - len(request.states)
        if depth > have:
            names = request.names[have:depth]
            states = request.states[have - skipped : depth - skipped]
            request.tip = self.cache.extend(request.tip, zip(names, states, strict=True))
            request.reserved -= depth - have
            if self.tier:
                self.tier.write(names, states)

    def _end(self, request: Request, phase: Phase, now: float) -> None:
        request.ended_s = now
        self._enter(request, phase)

    def _enter(self, request: Request, phase: Phase) -> None:
        request.phase = phase
        self.changes.append((phase, request))
