"""A controller's picture of its engine's prefix cache, corrected from the replies."""

from __future__ import annotations

from collections import Counter
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from math import inf

from experiments.old_policy.estimates import Mean
from experiments.old_policy.signals import Instance
from experiments.old_policy.waits import Ranks
from stoker.policy.queues import KeyedHeap
from stoker.protocol.transcript import Transcript

MESSAGE_BYTES = 30
"""About the JSON around a message's text."""
CORRECTION, CORRECTION_MAX = 0.4, 0.007
"""A wrong prediction moves the capacity by this share of the error, and at most this of itself."""
UPWARD = 0.25
"""Of that, for a hit that was not expected. It costs little, and such a miss holds the lane."""
FOUND_SAMPLES, FOUND_SHARE = 30, 0.8
"""An engine that still has this share of the contexts that it evicted keeps them somewhere else."""
GUESSED_SLOT_TOKENS = 32_768


def prefix_counts(transcript: Transcript) -> list[int]:
    """After how many messages a chat may part from others: a system prompt, a brief, a fork."""
    last = len(transcript) - 1
    return [*range(1, min(last, 3) + 1), *([last] if last > 3 else [])]


@dataclass(slots=True, eq=False)
class Segment:
    """A run of cached tokens. One with a digest may be shared."""

    digest: int | None
    start: int
    size: int = 0
    holders: int = 0


@dataclass(slots=True, eq=False)
class Context:
    chat: str
    transcript: Transcript | None
    """None once the chat is over."""
    tokens_per_byte: float
    chain: list[Segment] = field(default_factory=list)
    count: int = 0
    digest: int = 0
    """Of the messages that the chain was made from."""
    computed: int = 0
    """The most of its tokens that this engine has had."""
    jobs: int = 0
    warming: int = 0
    """Its steps that are here, and its warmings in flight."""
    misses: int = 0
    """Warmings since its last step that were of no use."""
    priority: int = 0
    """Of its last request."""
    used_s: float = 0.0
    rank: float = inf
    sent_rank: float = inf
    ranks: Ranks = ()
    ranks_at: int = 0
    ranked_s: float = 0.0
    weight: float = 0.0
    demand: float = 0.0

    def tokens(self, count: int = -1) -> int:
        """Estimated, in its first `count` messages or in all."""
        assert self.transcript is not None
        sizes = self.transcript.sizes
        messages = count if count >= 0 else len(sizes) - 1
        size = sizes[count] - MESSAGE_BYTES * messages
        return round(size * self.tokens_per_byte) if size > 0 else 0


class Mirror:
    def __init__(self, instance: Instance, trimmed: Callable[[Context], None]) -> None:
        self.block = max(instance.block_tokens, 1)
        self.capacity = float(instance.cache_tokens or instance.slots * GUESSED_SLOT_TOKENS)
        self.used = 0
        self.reserved = 0.0
        """Taken by replies that are being written."""
        self.idle: KeyedHeap[Context] = KeyedHeap()
        """The contexts that may be evicted, in the engine's order."""
        self._stated = self.capacity
        self._found = Mean(FOUND_SAMPLES)
        self._shared: dict[int, Segment] = {}
        self._trimmed = trimmed

    @property
    def free(self) -> float:
        return self.capacity - self.used - self.reserved

    def whole(self, tokens: int) -> int:
        return tokens - tokens % self.block

    def cached(self, context: Context) -> int:
        if context.chain:
            return context.chain[-1].start + context.chain[-1].size
        assert context.transcript is not None
        for count in reversed(prefix_counts(context.transcript)):
            if segment := self._shared.get(context.transcript.digests[count]):
                return segment.start + segment.size
        return 0

    @property
    def tiered(self) -> bool:
        """Whether evicted contexts come back with no prefill, as they do from a host's memory."""
        return self._found.count >= FOUND_SAMPLES / 6 and self._found.value > FOUND_SHARE

    def reusable(self, context: Context) -> int:
        """The tokens that need no prefill."""
        return max(self.cached(context), context.computed * self.tiered)

    def check_evicted(self, held: int, evicted: int, observed: int) -> None:
        """A request had `held` tokens in the cache, and then `evicted` that had been there."""
        if evicted >= 2 * self.block:
            self._found.add(observed > held + evicted / 2)

    def in_use(self, contexts: Iterable[Context]) -> float:
        """The share of the stated cache that these hold between them."""
        held = {segment for context in contexts for segment in context.chain}
        return sum(segment.size for segment in held) / self._stated

    def own(self, context: Context) -> int:
        """The cached tokens that no other context holds."""
        return sum(segment.size for segment in context.chain if segment.holders == 1)

    def fill(self, context: Context, tokens: int) -> None:
        """The engine now holds the context's first `tokens`, and evicts others to fit them."""
        tokens, chain = self.whole(tokens), context.chain
        if not chain or chain[-1].digest is not None:
            self.drop(context)
            self._link(context, tokens)
        if chain[-1].digest is None:
            self._resize(chain[-1], tokens - chain[-1].start)
        while self.free < 0 and self.idle:
            self._trim(self.idle.peek()[1], self.whole(int(-self.free)) + self.block)

    def drop(self, context: Context) -> None:
        while context.chain:
            self._unlink(context)

    def correct(self, predicted: int, observed: int) -> None:
        """Stated capacities have been wrong, and replies take room that we cannot see."""
        error = observed - predicted
        if abs(error) <= max(self.block, predicted / 8):
            return
        limit = self._stated * CORRECTION_MAX
        change = min(abs(error) * CORRECTION, limit)
        self.capacity += UPWARD * change if error > 0 else -change
        self.capacity = max(self._stated / 4, min(self.capacity, self._stated * 4))

    def check_invariants(self, contexts: Iterable[Context]) -> None:
        holders = Counter(
            segment for context in {*contexts, *self.idle} for segment in context.chain
        )
        assert all(segment.holders == count for segment, count in holders.items())
        assert self.used == sum(segment.size for segment in holders)
        assert set(self._shared.values()) == {s for s in holders if s.digest is not None}
        assert not any(context.jobs or context.warming for context in self.idle)

    def _link(self, context: Context, tokens: int) -> None:
        assert context.transcript is not None
        start = 0
        for count in prefix_counts(context.transcript):
            digest, end = context.transcript.digests[count], self.whole(context.tokens(count))
            segment = self._shared.setdefault(digest, Segment(digest, start))
            segment.holders += 1
            context.chain.append(segment)
            self._resize(segment, max(segment.size, min(end, tokens) - segment.start))
            if end > tokens:
                return
            start = segment.start + segment.size
        context.chain.append(Segment(None, start, holders=1))

    def _unlink(self, context: Context) -> None:
        segment = context.chain.pop()
        segment.holders -= 1
        if not segment.holders:
            self._resize(segment, 0)
            if segment.digest is not None:
                del self._shared[segment.digest]

    def _resize(self, segment: Segment, size: int) -> None:
        size = max(size, 0)
        self.used += size - segment.size
        segment.size = size

    def _trim(self, context: Context, wanted: int) -> None:
        chain = context.chain
        while chain and chain[-1].holders == 1 and chain[-1].size <= wanted:
            wanted -= chain[-1].size
            self._unlink(context)
        if chain and chain[-1].holders == 1:
            self._resize(chain[-1], chain[-1].size - wanted)
        else:
            self.drop(context)
            self.idle.discard(context)
        self._trimmed(context)
