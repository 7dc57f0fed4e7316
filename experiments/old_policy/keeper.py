"""Cache lifetime on one model server: what each context is worth, and which to warm.

An engine that obeys ranks is told them. One that only evicts the least recently used is steered to
the same end: a valuable context is touched just before its turn to go.
"""

from __future__ import annotations

from collections import OrderedDict
from collections.abc import Iterable

from experiments.old_policy.estimates import Mean
from experiments.old_policy.mirror import MESSAGE_BYTES, Context, Mirror
from experiments.old_policy.signals import Instance
from experiments.old_policy.switches import Switches
from experiments.old_policy.waits import RANK_MAX, Ranks
from stoker.policy.interface import CacheOrder, Evict, Rank
from stoker.policy.queues import KeyedHeap
from stoker.protocol.transcript import Transcript

CONTEXTS_MAX = 8192
UNADVISED: Ranks = ((0.0, RANK_MAX), (8.0, 0.06), (30.0, 0.015), (120.0, 0.002), (900.0, 0.0003))
"""Without word from the host: the longer a chat has been away, the longer it will stay away."""
MARGIN = 0.03
"""A context is refreshed when this share of the cache is left to be evicted before it."""
CYCLE = 0.055
"""The share of an LRU cache that is left to worthless blocks. Less needs more refreshes."""
REFRESH_GAP_S = 3.0
REWARM_GAIN = 2.5
"""A lost context is warmed again once it ranks this many times above what it would push out."""
AMNESIA_SHARE = 0.2
"""Of the last eight or so steps. It takes two surprises close together."""
SAFE_GAIN = 2.0
"""A context that ranks this many times above the price is not evicted by a small error."""
SOON_RANK = 0.01
"""A context of this rank or more counts in full as demand for memory."""


class Keeper:
    def __init__(self, instance: Instance, switches: Switches) -> None:
        self.mirror = Mirror(instance, self._trimmed)
        self.orders: list[CacheOrder] = []
        self.contexts: OrderedDict[str, Context] = OrderedDict()
        self.weight = 0.0
        self.demand = 0.0
        """The contexts that are expected back soon, and their tokens."""
        self.price = 0.0
        """The rank below which contexts do not fit."""
        self._switches = switches
        self._ranked = instance.hints and switches.lifetime
        self._tokens_per_byte = Mean(200, 0.25)
        self._changes: KeyedHeap[Context] = KeyedHeap()
        self._lost: KeyedHeap[Context] = KeyedHeap()
        self._unreviewed: OrderedDict[Context, float] = OrderedDict()
        """In an LRU engine: idle contexts and their last use, until each nears its turn to go."""
        self._doomed: dict[Context, int] = {}
        """Those that were then left to go, and their tokens."""
        self._doomed_tokens = 0
        self._priced_s = 0.0
        self._surprises = 0.0
        self._surprised_s = 0.0
        """When the first of a run of surprising misses was sent."""

    @property
    def tokens_per_byte(self) -> float:
        return self._tokens_per_byte.value

    def find(self, chat: str, transcript: Transcript) -> Context:
        context = self.contexts.get(chat)
        if context is None:
            if len(self.contexts) >= CONTEXTS_MAX:
                self.release(next(iter(self.contexts)))
            context = self.contexts[chat] = Context(chat, transcript, self.tokens_per_byte)
        elif not transcript.starts_with(context.count, context.digest):
            self.mirror.drop(context)
            context.computed = 0
        self.contexts.move_to_end(chat)
        context.transcript = transcript
        context.count, context.digest = len(transcript.messages), transcript.digests[-1]
        return context

    def calibrate(self, context: Context, count: int, tokens: int) -> None:
        """The engine counted `tokens` in the context's first `count` messages."""
        if context.transcript and tokens:
            size = context.transcript.sizes[count] - MESSAGE_BYTES * count
            context.tokens_per_byte = tokens / max(size, tokens / 4)
            self._tokens_per_byte.add(context.tokens_per_byte)

    def claim(self, context: Context) -> None:
        """A step of this chat is here."""
        self.take(context)
        context.jobs += 1
        self._changes.discard(context)
        self._set_rank(context, RANK_MAX)

    def take(self, context: Context) -> None:
        self.mirror.idle.discard(context)
        self._lost.discard(context)
        if not self._ranked:
            self._unreviewed.pop(context, None)
            self._doomed_tokens -= self._doomed.pop(context, 0)

    def rest(self, context: Context, now: float) -> None:
        """A request of this context has ended."""
        context.used_s = now
        if context.jobs or context.warming:
            return
        if self._ranked and context.transcript is None:
            self.mirror.drop(context)
        elif context.chain:
            self.mirror.idle.put(context, context.rank if self._ranked else now)
            if not self._ranked:
                self._unreviewed[context] = now
        self._note_loss(context)

    def safe(self, context: Context) -> bool:
        """Whether only the loss of the whole cache would explain its miss."""
        return context.rank >= self.price * SAFE_GAIN

    def check_hit(self, predicted: int, observed: int, sent_s: float) -> float | None:
        """When steps in a row miss against the prediction, the engine has lost its cache. Returns
        the time by which it had."""
        surprised = observed < predicted * 0.6 - 2 * self.mirror.block
        self._surprises += (surprised - self._surprises) / 8
        if surprised and self._surprises < 0.15:
            self._surprised_s = sent_s
        if not (surprised and self._surprises > AMNESIA_SHARE):
            return None
        for context in [c for c in self.mirror.idle if c.used_s < self._surprised_s]:
            self.take(context)
            self.mirror.drop(context)
            self._note_loss(context)
        return self._surprised_s

    def advise(self, context: Context, ranks: Ranks, now: float) -> None:
        if not context.jobs and context.transcript is not None:
            context.ranks, context.ranks_at, context.ranked_s = ranks, 0, now
            self._follow(context)

    def release(self, chat: str) -> None:
        if self._switches.lifetime:
            self.orders.append(Evict(chat))
        context = self.contexts.pop(chat, None)
        if context is not None:
            self._forget(context)
            if self._ranked and not (context.jobs or context.warming):
                self.take(context)
                self.mirror.drop(context)

    def advance(self, now: float) -> None:
        while self._changes and self._changes.peek()[0] <= now:
            context = self._changes.pop()
            context.ranks_at += 1
            self._follow(context)
        if now >= self._priced_s + 2.0:
            self._priced_s = now
            self._set_price()

    def to_refresh(self, now: float) -> Context | None:
        """The next context that an LRU engine would soon evict, and should not."""
        if not self._unreviewed or not self._switches.refreshing:
            return None
        mirror = self.mirror
        margin = MARGIN * mirror.capacity
        while self._unreviewed and mirror.free + self._doomed_tokens < margin:
            context, used_s = next(iter(self._unreviewed.items()))
            if now - used_s < REFRESH_GAP_S:
                break
            del self._unreviewed[context]
            if context.rank > self.price and context not in self._lost:
                return context
            self._doomed[context] = mirror.own(context)
            self._doomed_tokens += self._doomed[context]
        return None

    def to_rewarm(self) -> Context | None:
        """The best lost context, if it is worth clearly more than what it would push out."""
        if self._lost:
            context = self._lost.peek()[1]
            if context.rank > self.price * REWARM_GAIN:
                return context
        return None

    def check_invariants(self, busy: Iterable[Context]) -> None:
        live = self.contexts.values()
        self.mirror.check_invariants([*live, *busy])
        assert all(context.transcript is not None for context in live)
        assert {*self._lost, *self._changes} <= set(live)
        assert not any(context.jobs or context.warming for context in self._lost)
        assert {*self._unreviewed, *self._doomed} <= set(self.mirror.idle)
        assert self._doomed_tokens == sum(self._doomed.values())
        assert abs(self.weight - sum(context.weight for context in live)) < 1e-6

    def _follow(self, context: Context) -> None:
        ranks, at = context.ranks, context.ranks_at
        if at + 1 < len(ranks):
            self._changes.put(context, context.ranked_s + ranks[at + 1][0])
        else:
            self._changes.discard(context)
        self._set_rank(context, ranks[at][1])
        if self._ranked and context in self.mirror.idle:
            self.mirror.idle.put(context, context.rank)
        if not context.warming:
            self._note_loss(context)

    def _set_rank(self, context: Context, rank: float) -> None:
        context.rank = rank
        if self._ranked and rank != context.sent_rank:
            context.sent_rank = rank
            self.orders.append(Rank(context.chat, rank))
        chain = context.chain
        shared = chain[-1].start if len(chain) > 1 and chain[-2].holders > 1 else 0
        shared = shared or (chain[0].size if chain and chain[0].holders > 1 else 0)
        self._weigh(context, min(rank / SOON_RANK, 1.0), max(context.tokens() - shared, 0))

    def _weigh(self, context: Context, weight: float, tokens: int) -> None:
        self.weight += weight - context.weight
        self.demand += weight * tokens - context.demand
        context.weight, context.demand = weight, weight * tokens

    def _note_loss(self, context: Context) -> None:
        if context.transcript is None:
            return
        mirror = self.mirror
        if context.rank < SOON_RANK:
            self._lost.discard(context)
            later = context.ranks[context.ranks_at + 1 :]
            if not context.chain and all(rank < SOON_RANK for _, rank in later):
                self.release(context.chat)
        elif context.misses < 2 and mirror.cached(context) < context.tokens() - 2 * mirror.block:
            self._lost.put(context, -context.rank)

    def _forget(self, context: Context) -> None:
        self._weigh(context, 0.0, 0)
        self._changes.discard(context)
        self._lost.discard(context)
        context.transcript, context.rank = None, 0.0

    def _trimmed(self, context: Context) -> None:
        if not self._ranked:
            self._unreviewed.pop(context, None)
            self._doomed_tokens -= self._doomed.pop(context, 0)
            if context.chain:
                self._doomed[context] = self.mirror.own(context)
                self._doomed_tokens += self._doomed[context]
        self._note_loss(context)

    def _set_price(self) -> None:
        """Give up the cheapest contexts until some room is spare. The last one's is the price."""
        mirror, self.price = self.mirror, 0.0
        spare = 0.02 if self._ranked else MARGIN + CYCLE
        wanted = spare * mirror.capacity - mirror.free
        if wanted > 0:
            for context in sorted(mirror.idle, key=lambda context: context.rank):
                self.price = context.rank
                wanted -= mirror.own(context)
                if wanted <= 0:
                    break
        if not self._ranked:
            self.price = max(self.price, 1e-4)
