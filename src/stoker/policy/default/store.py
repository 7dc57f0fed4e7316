"""Finds out whether a pool's servers share a store of KV blocks, and how long contexts last.

No engine says so. But `cached_tokens` counts the blocks that were loaded from a store, so a chat
that changes server shows whether the new one found what only the old one had computed.
"""

from collections import OrderedDict
from collections.abc import Sequence
from math import exp, log2

from stoker.policy.default.tables import remember
from stoker.protocol.outcomes import Timing
from stoker.protocol.signals import UNLIMITED, Demand, Load, PoolPlan

PROBE_SHARE, PROBE_MAX_S = 0.001, 2.0
"""A probe moves a chat just to see. Those that miss may take this share of the pool's time, and
none is of a context that takes longer than this to compute."""
FRESH_S = 60.0
"""A context that has been idle for longer may be gone from a store too, so it proves nothing."""
FRESH_BLOCKS, BLOCK_TOKENS_MIN = 2, 16
"""Only whole blocks are stored, so less new text than this proves nothing."""
CHATS_MAX = 4096
FOUND_MIN, MOVES_MIN = 0.8, 2.5
"""A pool shares a store while so many of its moved chats are found, among at least so many."""
FADING = 0.97
"""Each sample leaves this much of the weight of those before it."""
FULL, KEPT = 0.97, 0.8
"""The share of a store that contexts are taken to fill, and the share that is refreshed. The rest
is what ended chats leave behind, and the less there is of that, the more often refreshes come."""
AGE_MIN_S, OVERFILL = 20.0, 0.01
"""For each such share of the store too much, the age of eviction falls by a second a second."""
WORTH_GAIN, WORTH_MIN = 1.5, 1e-10


class StorePlan:
    """The global controller's books of one store, which evicts the least recently used."""

    def __init__(self, now: float) -> None:
        self._age_s, self._worth, self._read_s = AGE_MIN_S, WORTH_MIN, now
        self._has_filled = False

    def update(self, plan: PoolPlan, loads: Sequence[Load], now: float) -> None:
        passed_s, self._read_s = min(now - self._read_s, 2.0), now
        capacity_k = sum(load.cache_k for load in loads) + 1e-3
        over = sum(load.stored_k for load in loads) / capacity_k - FULL
        self._has_filled |= over > 0
        self._age_s += passed_s * min(max(-over / OVERFILL, -self._age_s / 100), 1.0)
        self._age_s = max(self._age_s, AGE_MIN_S)
        kept = sum(load.kept_k for load in loads) / capacity_k
        self._worth = min(
            max(self._worth * exp(WORTH_GAIN * passed_s * (kept - KEPT)), WORTH_MIN), 1
        )
        plan.store_age_s = self._age_s if self._has_filled else UNLIMITED
        plan.least_worth = self._worth


class StoreWatch:
    """One host's evidence on one pool."""

    def __init__(self) -> None:
        self.moves = self.found = 0.0
        """Recent chats that changed server, and those whose context the new one had."""
        self._probe_s = 0.0
        self._telling: OrderedDict[str, tuple[int, float]] = OrderedDict()
        """For each chat whose last step computed enough to tell by: a place in that text, and when.
        They go by chat, since each request to the gateway is an agent of its own."""
        self._lost: dict[int, tuple[float, float]] = {}
        """For each length of idleness: the chats that came back, and what they had lost."""

    def probes(self, chat: str, miss_s: float, servers: float, now: float) -> bool:
        """Whether to move this chat. `servers` is this host's part of the pool."""
        if now < self._probe_s or miss_s > PROBE_MAX_S:
            return False
        if probes := chat in self._telling and now < self._telling[chat][1] + FRESH_S:
            self._probe_s = now + max(miss_s, PROBE_MAX_S / 10) / (PROBE_SHARE * servers)
        return probes

    def answered(
        self, chat: str, timing: Timing, moved: bool, block_tokens: int, now: float
    ) -> None:
        """`moved`: the step ran on another server than its chat's last."""
        last = self._telling.pop(chat, None)
        if last and moved and now - timing.service_s < last[1] + FRESH_S:
            found = timing.cached_tokens > last[0]
            self.moves, self.found = FADING * self.moves + 1, FADING * self.found + found
            if found:
                self._probe_s = 0.0
        fresh = timing.prompt_tokens - timing.cached_tokens
        if fresh >= FRESH_BLOCKS * max(block_tokens, BLOCK_TOKENS_MIN):
            remember(self._telling, chat, (timing.cached_tokens + fresh // 2, now), CHATS_MAX)

    def came_back(self, idle_s: float, lost_share: float) -> None:
        """A step has ended on a server that could have had its context."""
        came, lost = self._lost.get(_bin(idle_s), (0.0, 0.0))
        self._lost[_bin(idle_s)] = FADING * came + 1, FADING * lost + lost_share

    def lost(self, idle_s: float) -> float:
        """The share of a context that is expected to be gone when it has been idle so long."""
        came, lost = self._lost.get(_bin(idle_s), (0.0, 0.0))
        return lost / (came + 1)


def is_shared(demands: Sequence[Demand]) -> bool:
    moves = sum(demand.moves for demand in demands)
    return moves >= MOVES_MIN and sum(demand.found for demand in demands) >= FOUND_MIN * moves


def _bin(idle_s: float) -> int:
    return int(2 * log2(1 + max(idle_s, 0.0) / 8))
