"""A controller's picture of its engine's prefix cache, and which contexts are worth keeping there.

An engine that obeys ranks is told them. One that evicts the least recently used is steered to the
same end: a valuable context is refreshed just before its turn to go. A shared store evicts by the
whole pool's writes, so there the global controller says when that is, and what is valuable.
"""

from collections import OrderedDict, deque
from collections.abc import Sequence
from dataclasses import dataclass
from itertools import chain
from math import inf, pow
from operator import attrgetter

from xxhash import xxh3_64_intdigest

from stoker.policy.interface import CacheOrder, Evict, Rank
from stoker.policy.queues import KeyedHeap
from stoker.protocol.costs import PRIOR, Costs
from stoker.protocol.signals import Advice, Instance, PoolPlan
from stoker.protocol.transcript import Transcript

HEADS = 3
"""Chats may share their first messages: a system prompt, a tenant's text and a turn's brief."""
SALTED_COMMON = 16
"""A tenant with more chats than this on one server has more than one turn, and so uses others."""
CHATS_MAX = 2048
MARGIN = 0.05
"""A context is refreshed when this share of the cache is left to go before it."""
KEEP = 0.89
"""The share of the cache that is worth refreshing."""
KEEP_MORE, KEEP_MORE_AT = 0.025, (0.7, 0.85)
"""It grows by so much between these pressures on lanes. That takes half as many refreshes again,
and spares 3% of a lane."""
DEARNESS = 2.5
"""The power of a token's cost in its worth. A cheap miss spoils no turn, and a dear one may."""
REFRESH_GAP_S = 1.5
"""Without it, refreshes could go round and round a cache that is too small."""
CORRECTION_MIN, CORRECTION, CORRECTION_MAX = 0.005, 0.015, 0.25
"""How far a surprise moves the capacity: less while surprises come from both sides, and more than
the second only beyond the stated size, which has been wrong."""
LEAST = 0.85
"""The capacity stays above this share of the stated size."""
EDGE = 0.6
"""A context that was idle for this share of the age of eviction may just have been pushed out. To
take such misses for an emptied cache would stop all refreshes, and so lose many more."""
STORE_CORRECTION, STORE_LEAST = 1.04, 0.1
"""The same for a shared store, and the least share of its stated size. Often none is stated."""
HITS_KEPT = 32
REFRESH_FROM, REFRESH_BY = 0.7, 0.85
"""In a shared store's age of eviction. Until the second, a refresh waits for room in the GPU."""
UNADVISED = Advice(ranks=((0.0, 1.0), (8.0, 0.06), (30.0, 0.015), (120.0, 0.002), (900.0, 0.0003)))
"""Without word from the host: the longer a chat has been away, the longer it will stay away."""
UNADVISED_S = 8.0
"""Hosts tell of every long wait, so a chat that is silent for longer is probably over."""
WORKING_RANK = 0.005
"""A chat that is expected back less often than this a second is not counted as working."""
_K = attrgetter("k")


@dataclass(slots=True, eq=False)
class Head:
    """A message that chats may share. All its holders count it at this one size."""

    digest: int
    k: float
    holders: int = 0


@dataclass(slots=True, eq=False)
class Context:
    """A chat as this engine has had it."""

    chat: str
    transcript: Transcript | None
    """None once the chat is over or its context is lost, since only a refresh needs it."""
    salt: int = 0
    first: int = 0
    """Its tenant's salt, which keys its heads with their digests, and the key of its first."""
    count: int = 0
    digest: int = 0
    """Of its last prompt. A client may send the reply back in another form."""
    size: int = 0
    k: float = 0.0
    """The bytes and the tokens of that prompt and its reply."""
    prompt_k: float = 0.0
    """Without the reply, of which a chat template may leave out the reasoning."""
    heads: tuple[Head, ...] = ()
    shared_k: float = 0.0
    """The part that other chats have brought to a shared store."""
    held_k: float = 0.0
    """How much of it is cached, or is being computed. 0: it is lost."""
    evicted: bool = False
    """It is taken to have been pushed out, wholly or in part."""
    users: int = 0
    used_s: float = 0.0
    advice: Advice | None = None
    advised_s: float = 0.0
    rank: float = inf
    """The hits expected for each second that it is held."""
    rank_until_s: float = -inf

    def size_k(self, transcript: Transcript, k_per_byte: float) -> float:
        """Of a later prompt of this chat."""
        return max(self.k + (transcript.sizes[-1] - self.size) * k_per_byte, self.prompt_k, 1e-3)

    @property
    def stored_k(self) -> float:
        """What it adds to a shared store."""
        return max(self.held_k - self.shared_k, 0.0)

    def rank_at(self, now: float) -> float:
        ranks = (self.advice and self.advice.ranks) or UNADVISED.ranks
        found, age_s, self.rank_until_s = ranks[0][1], now - self.advised_s, inf
        for from_s, rank in ranks:
            if from_s > age_s:
                self.rank_until_s = self.advised_s + from_s
                break
            found = rank
        return found


class ShadowCache:
    def __init__(self, instance: Instance, ranked: bool) -> None:
        beyond = max(instance.host_cache_tokens, instance.store_tokens)
        self._stated_k = max(instance.cache_tokens, beyond) / 1000
        self.capacity_k = self._stated_k or 32.0 * instance.slots
        self._most_k = (
            self.capacity_k if ranked else inf
        )  # Others may have a tier that is not told.
        self.block_k = max(instance.block_tokens, 1) / 1000
        self.tiered = beyond > instance.cache_tokens
        self.orders: list[CacheOrder] = []
        self.working, self.working_k, self.pinned_k, self.evict_age_s = 0, 0.0, 0.0, 3600.0
        self.stored_k = self.kept_k = 0.0
        self._ranked, self._costs, self._memory_k = ranked, PRIOR, instance.cache_tokens / 1000
        self._store: PoolPlan | None = None
        self._waste: deque[tuple[float, float]] = deque()
        """When chats ended, and what they left in a shared store."""
        self._waste_k, self._keep = 0.0, KEEP
        self._chats: OrderedDict[str, Context] = OrderedDict()
        self._heads: dict[int, Head] = {}
        self._ended: OrderedDict[Context, None] = OrderedDict()
        """Those whose chats are over, and that still take room."""
        self._used_k = self._doomed_k = self._price = 0.0
        self._correction, self._corrected_s = CORRECTION, -inf
        self._missed_s = -inf
        """When the last request that missed unexpectedly was sent."""
        self._hits: deque[tuple[float, float]] = deque(maxlen=HITS_KEPT)
        """From when and until when idle contexts are known to have lasted."""
        self._idle: KeyedHeap[Context] = KeyedHeap()
        """In the order of eviction."""
        self._doomed: dict[Context, float] = {}
        """Those that go before them, and were not worth a refresh."""

    def find(self, chat: str, transcript: Transcript, cache_salt: str = "") -> Context:
        context = self._chats.get(chat)
        if context and context.count and not transcript.starts_with(context.count, context.digest):
            self._bury(self._chats.pop(chat))
            context = None
        if context is None:
            salt = xxh3_64_intdigest(cache_salt.encode()) if cache_salt else 0
            first = transcript.digests[min(len(transcript), 1)] ^ salt
            context = self._chats[chat] = Context(chat, transcript, salt, first)
            if len(self._chats) > CHATS_MAX:
                self._bury(self._chats.popitem(last=False)[1])
        self._chats.move_to_end(chat)
        context.transcript = transcript
        return context

    def cached_k(self, context: Context, transcript: Transcript) -> float:
        """How much of a prompt should need no prefill."""
        if context.held_k and context.count:
            return min(context.held_k, context.k)
        keys = (it ^ context.salt for it in transcript.digests[1 : min(HEADS + 1, len(transcript))])
        return sum(self._heads[key].k for key in keys if key in self._heads)

    def common_k(self, context: Context) -> float:
        """Its first message, if that is a system prompt which any server is likely to have."""
        head = self._heads.get(context.first)
        return head.k if head and head.holders > (SALTED_COMMON if context.salt else 1) else 0.0

    def whole(self, k: float) -> float:
        """Engines keep only whole blocks."""
        return (k + 1e-6) // self.block_k * self.block_k

    def pin(self, context: Context) -> None:
        """A request of this chat is here, until `unpin`."""
        context.users += 1

    def unpin(self, context: Context, now: float) -> None:
        context.users -= 1
        context.used_s = now
        if context.held_k:
            self._touch(context, now)
        elif not context.users:
            context.transcript = None

    def fill(
        self, context: Context, transcript: Transcript, k: float, whole_k: float, now: float
    ) -> None:
        """The engine is to hold `k` of this prompt's `whole_k`, and evicts others to fit it."""
        if not context.held_k:
            context.heads = ()
        sizes = transcript.sizes
        for n in range(len(context.heads) + 1, min(HEADS + 1, len(transcript))):
            if whole_k * sizes[n] > k * sizes[-1]:
                break
            digest = transcript.digests[n] ^ context.salt
            if (head := self._heads.get(digest)) is None:
                head_k = whole_k * (sizes[n] - sizes[n - 1]) / sizes[-1]
                head = self._heads[digest] = Head(digest, head_k)
            else:
                self._used_k -= head.k
            head.holders += 1
            context.heads += (head,)
        self._fit_heads(context.heads, sizes, whole_k)
        self._used_k += k - context.held_k
        context.held_k = k
        self._touch(context, now)
        while (excess_k := self._used_k - self.capacity_k) > 0 and (victim := self._next_to_go()):
            if victim is context or self._store:
                break
            victim.evicted = True
            if self._own_k(victim) > excess_k + self.block_k:  # A context goes from its tail.
                victim.held_k -= excess_k
                self._used_k = self.capacity_k
                if victim in self._doomed:
                    self._doomed[victim] -= excess_k
                    self._doomed_k -= excess_k
            else:
                self.evict_age_s += 0.1 * (now - victim.used_s - self.evict_age_s)
                self._drop(victim)

    def answered(
        self, context: Context, transcript: Transcript, prompt_k: float, reply_k: float, now: float
    ) -> None:
        context.count, context.digest = len(transcript) - 1, transcript.digests[-2]
        context.size, context.prompt_k, context.k = (
            transcript.sizes[-1],
            prompt_k,
            prompt_k + reply_k,
        )
        self.fill(context, transcript, context.k, context.k, now)
        self.advise(context.chat, None, now)

    def advise(self, chat: str, advice: Advice | None, now: float) -> None:
        if context := self._chats.get(chat):
            context.advice, context.advised_s = advice, now
            self._rank(context, now)

    def release(self, chat: str, moved: bool = False) -> None:
        """A shared store has one copy of a context, which counts where its chat has `moved`."""
        self.orders.append(Evict(chat))
        if context := self._chats.pop(chat, None):
            if moved and not context.users:
                self._drop(context)
            self._bury(context)

    def follow(self, plan: PoolPlan) -> None:
        """With a shared store, this is the picture of the chats that were last on this server."""
        self._store, (low, high) = plan if plan.shared else None, KEEP_MORE_AT
        hot = min(max((plan.pressure - low) / (high - low), 0.0), 1.0) if plan.lane_fill else 0.0
        self._keep = KEEP + KEEP_MORE * hot

    def check(
        self, context: Context, expected_k: float, cached_k: float, used_s: float, sent_s: float
    ) -> float:
        """Correct the picture by what the engine had of a context that was idle in that time.

        Returns a time by which the cache was emptied: two contexts were gone, and none lasted."""
        error_k = 2 * self.block_k + context.k / 8
        missed = cached_k < min(expected_k, context.prompt_k) - error_k
        if missed:
            self._correct(-1, used_s, sent_s)
        elif context.evicted and min(cached_k, context.prompt_k) > expected_k + error_k:
            self._correct(1, used_s, sent_s)
        context.evicted = False
        if not missed:
            if cached_k > error_k + sum(map(_K, context.heads)):
                self._hits.append((used_s, sent_s))
            return -inf
        if sent_s - used_s > EDGE * self.evict_age_s:
            return -inf
        emptied_s, self._missed_s = min(self._missed_s, sent_s), sent_s
        if any(from_s < emptied_s < until_s for from_s, until_s in self._hits):
            return -inf
        for other in [*self._doomed, *self._idle]:
            if other.used_s <= emptied_s:
                self._drop(other)
        return emptied_s

    def check_store(self, kept: bool, own_k: float, found_k: float) -> None:
        """A shared store had `found_k` of the `own_k` that a chat had brought. Only the sum of the
        servers' capacities counts, so it need not be this one that expected it to be `kept`."""
        if own_k > 4 * self.block_k and kept != (2 * found_k > own_k):
            factor = 1 / STORE_CORRECTION if kept else STORE_CORRECTION
            self.capacity_k = max(self.capacity_k * factor, self._stated_k * STORE_LEAST)

    def to_refresh(self, now: float) -> Context | None:
        """The next context that the engine would soon evict, and should not."""
        while self._idle and self._is_next_due(now):
            context = self._idle.pop()
            self._doomed[context] = self._own_k(context)
            self._doomed_k += self._doomed[context]
            if context.users or self._worth(context) > self._price:
                return context
        return None

    def review(self, costs: Costs, now: float) -> None:
        """Rank the chats again, count the working ones, and find what a kept one must be worth."""
        working = []
        for context in self._chats.values():
            if now >= context.rank_until_s:
                self._rank(context, now)
            if context.users or (
                context.rank > WORKING_RANK
                and (
                    context.advice.working if context.advice else now < context.used_s + UNADVISED_S
                )
            ):
                working.append(context)
        self.working, self.working_k = len(working), together_k(working)
        self.pinned_k = together_k([context for context in working if context.users])
        self._price, self._costs = 0.0, costs
        if self._store:
            return self._review_store(self._store, working, now)
        excess_k = max(self._used_k, (1 - MARGIN) * self.capacity_k) - self._keep * self.capacity_k
        if self._used_k > KEEP**2 * self.capacity_k and not self._ranked:
            idle = [
                (self._worth(c), self._own_k(c))
                for c in (*self._doomed, *self._idle)
                if not c.users
            ]
            for worth, own_k in sorted(idle):
                self._price, excess_k = worth, excess_k - own_k
                if excess_k <= 0:
                    break

    def held(self) -> list[Context]:
        return [context for context in self._chats.values() if context.held_k]

    def adopt(self, context: Context, now: float) -> None:
        """Add one that the node's last process had `held`."""
        heads = tuple(self._heads.setdefault(head.digest, head) for head in context.heads)
        self._used_k += context.held_k - sum(head.k for head in heads if head.holders)
        for head in heads:
            head.holders += 1
        context.heads, self._chats[context.chat] = heads, context
        self._rank(context, now)
        self._touch(context, context.used_s)

    def check_invariants(self) -> None:
        assert all(context.held_k for context in (*self._idle, *self._doomed))
        assert all(head.holders > 0 for head in self._heads.values())
        assert self._used_k > -1e-3 and self.working_k >= 0 and self.pinned_k >= 0
        assert abs(self._doomed_k - sum(self._doomed.values())) < 1e-3

    def _correct(self, sign: int, used_s: float, sent_s: float) -> None:
        """One error surprises many, so a context that was idle at the last change says nothing."""
        if used_s < self._corrected_s:
            return
        self._corrected_s = sent_s
        size = abs(self._correction) * (1.5 if sign * self._correction >= 0 else 0.5)
        most = CORRECTION_MAX if self.capacity_k >= self._stated_k else CORRECTION
        self._correction = sign * min(max(size, CORRECTION_MIN), most)
        least_k = max(self._stated_k * LEAST, 1.0)
        self.capacity_k = min(max(self.capacity_k * (1 + self._correction), least_k), self._most_k)

    def _is_next_due(self, now: float) -> bool:
        if not (store := self._store):
            is_full = self._used_k - self._doomed_k > (1 - MARGIN) * self.capacity_k
            return is_full and now >= self._idle.peek()[0] + REFRESH_GAP_S
        used_s, context = self._idle.peek()
        fits = context.users or self.pinned_k + context.held_k < self._memory_k
        return now > used_s + (REFRESH_FROM if fits else REFRESH_BY) * store.store_age_s

    def _review_store(self, store: PoolPlan, working: list[Context], now: float) -> None:
        gone_s, self._price = now - store.store_age_s, store.least_worth
        while self._waste and self._waste[0][0] < gone_s:
            self._waste_k -= self._waste.popleft()[1]
        for context in (*self._doomed, *self._idle):
            if context.used_s < gone_s and not context.users:
                self._drop(context)
        for context in [context for context in self._ended if not context.users]:
            self._waste_k += (left_k := context.stored_k)
            if self._waste and self._waste[-1][0] == now:
                left_k += self._waste.pop()[1]
            self._waste.append((now, left_k))
            self._drop(context)
        held = [*self._idle, *self._doomed]
        self.stored_k = self._waste_k + sum([context.stored_k for context in held])
        self.kept_k = sum([c.stored_k for c in self._idle if self._worth(c) > self._price])
        self.working_k = sum([max(c.k - c.shared_k, c.stored_k) for c in working])

    def _fit_heads(self, heads: tuple[Head, ...], sizes: Sequence[int], whole_k: float) -> None:
        """A head's size is a guess from its bytes. If the guesses leave too little for the rest of
        a prompt, they are too high, and each new holder would seem to take no room, or to free it.
        """
        if not heads or len(heads) >= len(sizes):
            return
        heads_k, share_k = sum(map(_K, heads)), whole_k * sizes[len(heads)] / sizes[-1]
        if heads_k > (share_k + whole_k) / 2:
            for head in heads:
                excess_k = head.k * (1 - share_k / heads_k)
                head.k -= excess_k
                self._used_k += excess_k * (head.holders - 1)

    def _touch(self, context: Context, now: float) -> None:
        """A request keeps its blocks in the first tier. In the host's they age while it runs."""
        self._doomed_k -= self._doomed.pop(context, 0.0)
        if context.users and not (self.tiered or self._store):
            self._idle.discard(context)
        else:
            self._idle.put(context, context.rank if self._ranked else now)

    def _worth(self, context: Context) -> float:
        """The harm that it is expected to save, for each k and second that it is held."""
        per_k_s = self._costs.prefill_s_per_k + self._costs.prefill_s_per_k2 * context.k / 2
        return context.rank * pow(per_k_s, DEARNESS)

    def _rank(self, context: Context, now: float) -> None:
        if (rank := context.rank_at(now)) != context.rank:
            context.rank = rank
            if self._ranked:
                self.orders.append(Rank(context.chat, rank))
                if context in self._idle:
                    self._idle.put(context, rank)

    def _own_k(self, context: Context) -> float:
        own_k = context.held_k
        for head in context.heads:
            if head.holders < 2:
                break
            own_k -= head.k
        return own_k

    def _next_to_go(self) -> Context | None:
        return next(iter(self._doomed), None) or (self._idle.peek()[1] if self._idle else None)

    def _bury(self, context: Context) -> None:
        context.transcript, context.rank = None, 0.0
        if self._ranked and not context.users:
            self._drop(context)
        elif context.held_k or context.users:
            self._ended[context] = None
            if len(self._ended) > CHATS_MAX:  # Tiny ones could be millions before a cache is full.
                self._drop(next(iter(self._ended)))

    def _drop(self, context: Context) -> None:
        if not context.users:
            context.transcript = None
        self._ended.pop(context, None)
        self._idle.discard(context)
        self._doomed_k -= self._doomed.pop(context, 0.0)
        if context.held_k:
            self._used_k -= self._own_k(context)
            context.held_k = 0.0
            for head in context.heads:
                head.holders -= 1
                if not head.holders:
                    del self._heads[head.digest]


def together_k(contexts: list[Context]) -> float:
    """With what they share counted once. A context that is lost may be less than its heads."""
    own_k = sum([max(max(c.k, c.held_k) - sum(map(_K, c.heads)), 0.0) for c in contexts])
    heads = dict.fromkeys(chain.from_iterable([c.heads for c in contexts]))
    return float(own_k + sum(map(_K, heads)))
